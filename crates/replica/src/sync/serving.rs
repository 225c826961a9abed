//! Serves peers that catch up, within a share of the time that leaves the rest for voting.
//!
//! Each voter gets an equal part of that share, and all members without a vote together get one.

use std::{
    collections::{BTreeMap, VecDeque},
    mem::discriminant,
    sync::Arc,
};

use meridel_types::{BankId, Certificate, Hash, Verified};

use crate::{
    EntryRequest, Fallible, Message, Replica, Store, StoredRange, SyncRequest, SyncResponse,
    ordering::chain::get_block_key,
    persistence::store::ignore_missing_data,
    queries::{reads::MAX_AWAITED_MARKER_COUNT, requests::PAGE_BYTES},
    sync::fetcher::MAX_REQUESTS_PER_PEER,
};

const PAUSE_PER_RESPONSE_US: u64 = 200;
/// All other voters together serve at least this rate, which must exceed the ledger's.
const TOTAL_BYTES_PER_US: u64 = 600;
const MIN_BYTES_PER_US: u64 = 40;
/// A late poll loses no time up to this much.
const BURST_US: u64 = 2_000;
/// A few bytes can take long to read, so the next response also waits for this many times the reading.
const READ_TIME_FACTOR: u64 = 5;
/// A longer read is a stall of the process.
const MAX_READ_TIME_US: u64 = 200_000;
const RETRY_INTERVAL_US: u64 = 10_000;
/// A link that is fair to each connection shows no queue to the voters, however many others are busy. So the
/// responses to one member without a vote get the time to leave at this rate before another's follow.
const OBSERVER_BYTES_PER_US: u64 = 2;
const MAX_OBSERVER_DRAIN_US: u64 = 2_000_000;
const MAX_HELD_BLOCK_COUNT: usize = 1024;
const RECENT_COMMIT_COUNT: usize = 64;
const MAX_REPAIR_BYTES: u32 = 64 << 10;

#[derive(Debug)]
enum PeerRequest {
    Sync(SyncRequest),
    /// Never empty, and answered in order.
    Entries(VecDeque<EntryRequest>),
    Repair(StoredRange),
}

/// A voter, or `None` for all other members.
type Flow = Option<BankId>;

#[derive(Debug, Default)]
pub(crate) struct Serving {
    /// At most one of each peer and kind.
    requests: VecDeque<(BankId, PeerRequest)>,
    next_response_us: u64,
    /// Start-time fair queueing: the service up to the end of each flow's last response, and up to
    /// the start of the newest.
    finish_tags: BTreeMap<Flow, u64>,
    start_tag: u64,
    /// The last member without a vote that got a response.
    served_observer: Option<BankId>,
    observer_drained_us: u64,
    /// With their blocks' hashes, the newest last.
    recent_commits: VecDeque<(Hash, Arc<Certificate>)>,
}

impl Serving {
    pub fn enqueue_request(&mut self, sender: BankId, request: &SyncRequest) {
        let held_blocks = request.held_blocks.iter().take(MAX_HELD_BLOCK_COUNT).copied().collect();
        let awaited_markers =
            request.awaited_markers.iter().take(MAX_AWAITED_MARKER_COUNT).copied().collect();
        self.replace_request(
            sender,
            PeerRequest::Sync(SyncRequest { held_blocks, awaited_markers, ..*request }),
        );
    }

    pub fn enqueue_entry_request(&mut self, sender: BankId, request: EntryRequest) {
        let queue = self.requests.iter_mut().find_map(|(bank, queued)| match queued {
            PeerRequest::Entries(queue) if *bank == sender => Some(queue),
            _ => None,
        });
        let Some(queue) = queue else {
            return self.requests.push_back((sender, PeerRequest::Entries([request].into())));
        };
        queue.retain(|earlier| earlier.start != request.start);
        if queue.len() == MAX_REQUESTS_PER_PEER {
            queue.pop_front();
        }
        queue.push_back(request);
    }

    pub fn enqueue_repair_request(&mut self, sender: BankId, range: StoredRange) {
        if range.length <= MAX_REPAIR_BYTES {
            self.replace_request(sender, PeerRequest::Repair(range));
        }
    }

    fn replace_request(&mut self, sender: BankId, request: PeerRequest) {
        let kind = discriminant(&request);
        match self.requests.iter_mut().find(|(bank, queued)| *bank == sender && discriminant(queued) == kind)
        {
            Some((_, queued)) => *queued = request,
            None => self.requests.push_back((sender, request)),
        }
    }

    fn record_commit(&mut self, hash: Hash, certificate: &Verified<Certificate>) {
        if self.recent_commits.back().is_none_or(|(last_hash, _)| *last_hash != hash) {
            if self.recent_commits.len() == RECENT_COMMIT_COUNT {
                self.recent_commits.pop_front();
            }
            self.recent_commits.push_back((hash, certificate.to_arc()));
        }
    }

    /// A voter that gets its blocks late, and too few votes, needs only this. A page would put it further behind.
    fn find_commit_on_held_block(&self, request: &SyncRequest) -> Option<Arc<Certificate>> {
        let (_, certificate) =
            self.recent_commits.iter().rfind(|(hash, _)| request.held_blocks.contains(hash))?;
        Some(Arc::clone(certificate)).filter(|certificate| {
            certificate.header.epoch == request.progress.epoch
                && certificate.header.get_rank() > request.progress.committed_rank
        })
    }

    fn get_start_tag(&self, flow: Flow) -> u64 {
        self.finish_tags.get(&flow).map_or(self.start_tag, |tag| self.start_tag.max(*tag))
    }
}

impl<S: Store> Replica<S> {
    /// Returns the index and the flow of the next request. A peer gets no response while its last
    /// one waits for the link, so a repeated request repeats no bytes.
    fn select_request(&self) -> Option<(usize, Flow)> {
        if self.has_unconfirmed_members() {
            return None;
        }
        let is_queued = |bank| self.bulk.has_queued(bank);
        let Serving { served_observer, observer_drained_us, .. } = self.serving;
        let next_observer =
            self.serving.requests.iter().map(|(bank, _)| *bank).find(|bank| self.find_voter(*bank).is_none());
        let due_observer = next_observer.filter(|bank| {
            !served_observer.is_some_and(is_queued)
                && (served_observer == Some(*bank) || self.now.monotonic_us >= observer_drained_us)
        });
        let requests = self.serving.requests.iter().enumerate().filter(|(_, (bank, _))| !is_queued(*bank));
        requests
            .filter(|(_, (bank, _))| self.find_voter(*bank).is_some() || due_observer == Some(*bank))
            .map(|(index, (bank, _))| (index, self.find_voter(*bank).map(|_| *bank)))
            .min_by_key(|(_, flow)| self.serving.get_start_tag(*flow))
    }

    /// Returns when it must run again.
    pub(crate) fn serve_next_sync_request(&mut self) -> Fallible<Option<u64>> {
        let (now_us, server_count) = (self.now.monotonic_us, self.epoch.other_voters.len().max(1) as u64);
        self.bulk.record_traffic(self.peers.committed_bytes, server_count, now_us);
        if let Some(certificate) = self.chain.commit.as_ref().filter(|_| self.has_lanes()) {
            self.serving.record_commit(self.chain.root.get_hash(), certificate);
        }
        if self.serving.requests.is_empty() || now_us < self.serving.next_response_us {
            return Ok((!self.serving.requests.is_empty()).then_some(self.serving.next_response_us));
        }
        let Some((index, flow)) = self.select_request() else {
            return Ok(Some(
                self.bulk.find_deadline_us().unwrap_or(u64::MAX).min(now_us + RETRY_INTERVAL_US),
            ));
        };
        let (bank, mut request) =
            self.serving.requests.remove(index).expect("the index is that of a request");
        let earlier_read_us = self.store.get_read_time_us();
        let earlier_timeout_count = self.store.count_archive_timeouts();
        let message = match request {
            PeerRequest::Sync(ref request) => {
                self.record_progress(bank, request.progress);
                Message::SyncResponse(Arc::new(self.build_sync_response(request)?))
            }
            PeerRequest::Entries(ref queue) => {
                Message::EntryResponse(Arc::new(self.build_entry_range(queue[0], PAGE_BYTES)?))
            }
            PeerRequest::Repair(range) => {
                Message::RepairResponse { range, bytes: self.store.read_stored_bytes(range)?.into() }
            }
        };
        let byte_count = message.compute_encoded_length() as u64;
        let pause_us =
            PAUSE_PER_RESPONSE_US + byte_count / MIN_BYTES_PER_US.max(TOTAL_BYTES_PER_US / server_count);
        self.serving.start_tag = self.serving.get_start_tag(flow);
        let read_us = MAX_READ_TIME_US.min(self.store.get_read_time_us() - earlier_read_us);
        let cost_us = pause_us.max(READ_TIME_FACTOR * read_us);
        self.serving.finish_tags.insert(flow, self.serving.start_tag + cost_us);
        self.serving.next_response_us =
            self.serving.next_response_us.max(now_us.saturating_sub(BURST_US)) + cost_us;
        if flow.is_none() {
            let drained_us =
                self.serving.observer_drained_us.max(now_us) + byte_count / OBSERVER_BYTES_PER_US;
            self.serving.observer_drained_us = drained_us.min(now_us + MAX_OBSERVER_DRAIN_US);
            self.serving.served_observer = Some(bank);
        }
        if self.store.count_archive_timeouts() == earlier_timeout_count {
            self.bulk.enqueue_message(bank, message);
            if let PeerRequest::Entries(queue) = &mut request
                && queue.len() > 1
            {
                queue.pop_front();
                self.serving.requests.push_back((bank, request));
            }
        } else {
            // After an empty response the peer would ask another node, whose archive would start anew.
            self.serving.requests.push_back((bank, request));
        }
        Ok((!self.serving.requests.is_empty()).then_some(self.serving.next_response_us))
    }

    fn build_sync_response(&self, request: &SyncRequest) -> Fallible<SyncResponse> {
        let mut response = SyncResponse {
            id: request.id,
            links: Vec::new(),
            snapshot: None,
            pages: Vec::new(),
            marked_blocks: Vec::new(),
            proposals: Vec::new(),
            commit: None,
            highest: None,
            timeout_certificate: None,
            progress: self.get_progress(),
        };
        let mut byte_count = 0;
        if ignore_missing_data(self.add_snapshot(request, &mut response))? != Some(true)
            && self.add_committed_state(request, &mut response, &mut byte_count)?
        {
            self.add_uncommitted_state(request, &mut response, &mut byte_count);
            response.marked_blocks = self.reads.collect_marked_blocks(&request.awaited_markers);
        }
        Ok(response)
    }

    /// Limits the pages that this node serves, and the ranges that it requests.
    pub(crate) fn get_response_limit(&self) -> usize {
        self.config.settings.target_block_bytes.clamp(1, PAGE_BYTES)
    }

    /// Returns true if the requester will then be at this node's root or beyond.
    fn add_committed_state(
        &self,
        request: &SyncRequest,
        response: &mut SyncResponse,
        byte_count: &mut usize,
    ) -> Fallible<bool> {
        let (requester, own_epoch) = (request.progress, self.epoch.membership.get_epoch());
        let mut position = requester.ledger_size;
        for epoch in requester.epoch..=own_epoch {
            let Some(certificate) = self.find_commit_certificate(epoch)? else { break };
            let (size, is_current) = (certificate.header.ledger.size, epoch == own_epoch);
            let has_certificate =
                epoch == requester.epoch && requester.committed_rank >= certificate.header.get_rank();
            if is_current && has_certificate && position >= size {
                break;
            }
            // Even a detached node serves this: it may be the only correct node with the certificate.
            // That also holds for a closed epoch, whose entries may be damaged here.
            if epoch == requester.epoch && request.held_blocks.contains(&certificate.header.compute_hash()) {
                response.commit = Some(certificate);
                return Ok(is_current);
            }
            if let Some(commit) = self.serving.find_commit_on_held_block(request) {
                response.commit = Some(commit);
                return Ok(false);
            }
            if position > size || size > self.log.stored_size || *byte_count >= self.get_response_limit() {
                return Ok(false);
            }

            let page =
                self.build_page(position, u64::MAX, self.get_response_limit() - *byte_count, certificate);
            let Some(page) = ignore_missing_data(page)? else { return Ok(false) };
            position += page.entries.len() as u64;
            *byte_count += borsh::object_length(&page).unwrap_or(PAGE_BYTES);
            response.pages.push(page);
            if position < size {
                return Ok(false);
            }
        }
        Ok(requester.epoch <= own_epoch)
    }

    fn add_uncommitted_state(
        &self,
        request: &SyncRequest,
        response: &mut SyncResponse,
        byte_count: &mut usize,
    ) {
        let (own, requester) = (response.progress, request.progress);
        let is_same_epoch = requester.epoch == own.epoch;
        if !is_same_epoch || own.highest_rank > requester.highest_rank {
            response.highest = self.epoch.highest.as_ref().map(Verified::to_arc);
            let branch: Vec<_> =
                self.chain.get_branch(get_block_key(self.epoch.signer.get_highest())).collect();
            let is_committed_there = |height| is_same_epoch && height <= requester.committed_rank.height;
            for block in branch.into_iter().rev() {
                if *byte_count < 2 * self.get_response_limit()
                    && !is_committed_there(block.proposal.header.height)
                    && !request.held_blocks.contains(&block.reference.get_hash())
                {
                    *byte_count += block.byte_count;
                    response.proposals.push(Arc::clone(&block.proposal));
                }
            }
        }
        if !is_same_epoch || own.view > requester.view {
            response.timeout_certificate = self.epoch.timeout_certificate.as_ref().map(Verified::to_arc);
        }
    }
}
