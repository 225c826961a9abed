//! Serves peers that catch up, within a share of the time that leaves the rest for voting.
//!
//! Each voter gets an equal part of that share, and all members without a vote together get one.

pub(super) mod responses;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, VecDeque},
    mem::discriminant,
    sync::Arc,
};

use meridel_types::{BankId, Certificate, Hash, Membership, Verified};

use self::responses::Responder;
use crate::{
    EntryRequest, Fallible, History, Message, Progress, Settings, StoredRange, SyncRequest,
    persistence::history::PAGE_BYTES, queries::reads::MAX_AWAITED_MARKER_COUNT,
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

/// The request that is being served.
#[derive(Debug)]
pub(super) struct Turn {
    pub bank: BankId,
    flow: Flow,
    request: PeerRequest,
}

impl Turn {
    /// Returns the progress that the request states.
    pub fn find_progress(&self) -> Option<Progress> {
        if let PeerRequest::Sync(request) = &self.request { Some(request.progress) } else { None }
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct ResponseCost {
    pub byte_count: u64,
    pub read_us: u64,
    /// The archive was too slow, so the response is not sent.
    pub has_timed_out: bool,
}

/// Limits the pages that this node serves, and the ranges that it requests.
pub(super) fn compute_response_limit(settings: &Settings) -> usize {
    settings.target_block_bytes.clamp(1, PAGE_BYTES)
}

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

    pub(super) fn record_commit(&mut self, hash: Hash, certificate: &Verified<Certificate>) {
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

    /// Returns the earliest time of the next response, while requests wait.
    pub(super) fn find_deadline_us(&self) -> Option<u64> {
        (!self.requests.is_empty()).then_some(self.next_response_us)
    }

    /// Removes the next request. A peer gets no response while `is_queued` says that its last one waits for the link,
    /// so a repeated request repeats no bytes.
    pub(super) fn take_turn(
        &mut self,
        membership: &Membership,
        is_queued: impl Fn(BankId) -> bool,
        now_us: u64,
    ) -> Option<Turn> {
        let find_flow = |bank: BankId| membership.find_index(bank).map(|_| bank);
        let banks = self.requests.iter().map(|(bank, _)| *bank);
        let due_observer = banks.clone().find(|bank| find_flow(*bank).is_none()).filter(|bank| {
            !self.served_observer.is_some_and(&is_queued)
                && (self.served_observer == Some(*bank) || now_us >= self.observer_drained_us)
        });
        let (index, flow) = (banks.enumerate())
            .filter(|(_, bank)| {
                !is_queued(*bank) && (find_flow(*bank).is_some() || due_observer == Some(*bank))
            })
            .map(|(index, bank)| (index, find_flow(bank)))
            .min_by_key(|(_, flow)| self.get_start_tag(*flow))?;
        let (bank, request) = self.requests.remove(index)?;
        Some(Turn { bank, flow, request })
    }

    pub(super) fn build_response(
        &self,
        turn: &Turn,
        responder: &Responder<impl History>,
    ) -> Fallible<Message> {
        Ok(match turn.request {
            PeerRequest::Sync(ref request) => {
                let held_commit = self.find_commit_on_held_block(request);
                Message::SyncResponse(Arc::new(responder.build_sync_response(request, held_commit)?))
            }
            PeerRequest::Entries(ref queue) => {
                Message::EntryResponse(Arc::new(responder.history.build_entry_range(queue[0], PAGE_BYTES)?))
            }
            PeerRequest::Repair(range) => Message::RepairResponse {
                range,
                bytes: responder.history.stored.read_stored_bytes(range)?.into(),
            },
        })
    }

    /// Charges `cost` to the flow of `turn`, and queues what is left of its request. `server_count` is the number of
    /// other voters.
    pub(super) fn finish_turn(&mut self, turn: Turn, cost: ResponseCost, server_count: u64, now_us: u64) {
        let Turn { bank, flow, mut request } = turn;
        let pause_us =
            PAUSE_PER_RESPONSE_US + cost.byte_count / MIN_BYTES_PER_US.max(TOTAL_BYTES_PER_US / server_count);
        let cost_us = pause_us.max(READ_TIME_FACTOR * MAX_READ_TIME_US.min(cost.read_us));
        self.start_tag = self.get_start_tag(flow);
        self.finish_tags.insert(flow, self.start_tag + cost_us);
        self.next_response_us = self.next_response_us.max(now_us.saturating_sub(BURST_US)) + cost_us;
        if flow.is_none() {
            let drained_us = self.observer_drained_us.max(now_us) + cost.byte_count / OBSERVER_BYTES_PER_US;
            self.observer_drained_us = drained_us.min(now_us + MAX_OBSERVER_DRAIN_US);
            self.served_observer = Some(bank);
        }
        let is_open = match &mut request {
            // After an empty response the peer would ask another node, whose archive would start anew.
            _ if cost.has_timed_out => true,
            PeerRequest::Entries(queue) => {
                queue.pop_front();
                !queue.is_empty()
            }
            _ => false,
        };
        if is_open {
            self.requests.push_back((bank, request));
        }
    }
}
