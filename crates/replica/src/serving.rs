//! Serves peers that catch up, in turn and at a pace that leaves most of the time for voting.

use std::{collections::VecDeque, mem::discriminant, sync::Arc};

use meridel_types::{BankId, Verified};

use crate::{
    EntryRequest, Fallible, Message, Replica, Store, SyncRequest, SyncResponse, chain::get_block_key,
    reads::MAX_AWAITED_MARKER_COUNT, requests::PAGE_BYTES,
};

const PAUSE_PER_RESPONSE_US: u64 = 200;
const BYTES_PER_US: u64 = 40;
const MAX_HELD_BLOCK_COUNT: usize = 1024;

#[derive(Debug)]
enum PeerRequest {
    Sync(SyncRequest),
    Entries(EntryRequest),
}

#[derive(Debug, Default)]
pub(crate) struct Serving {
    /// The newest request of each peer and kind.
    requests: VecDeque<(BankId, PeerRequest)>,
    next_response_us: u64,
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
        self.replace_request(sender, PeerRequest::Entries(request));
    }

    fn replace_request(&mut self, sender: BankId, request: PeerRequest) {
        let kind = discriminant(&request);
        match self.requests.iter_mut().find(|(bank, queued)| *bank == sender && discriminant(queued) == kind)
        {
            Some((_, queued)) => *queued = request,
            None => self.requests.push_back((sender, request)),
        }
    }
}

impl<S: Store> Replica<S> {
    /// Returns when the next request can be served, if one waits.
    pub(crate) fn serve_next_sync_request(&mut self) -> Fallible<Option<u64>> {
        if self.now.monotonic_us >= self.serving.next_response_us
            && let Some((bank, request)) = self.serving.requests.pop_front()
        {
            let message = match request {
                PeerRequest::Sync(request) => {
                    self.record_progress(bank, request.progress);
                    Message::SyncResponse(Arc::new(self.build_sync_response(&request)?))
                }
                PeerRequest::Entries(request) => Message::EntryResponse(Arc::new(
                    self.build_entry_range(request, self.get_response_limit())?,
                )),
            };
            let byte_count = borsh::object_length(&message).unwrap_or(PAGE_BYTES);
            self.serving.next_response_us =
                self.now.monotonic_us + PAUSE_PER_RESPONSE_US + byte_count as u64 / BYTES_PER_US;
            self.send_to(bank, message);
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
            view_opener: None,
            progress: self.get_progress(),
        };
        let mut byte_count = 0;
        if !self.add_snapshot(request, &mut response)?
            && self.add_committed_state(request, &mut response, &mut byte_count)?
        {
            self.add_uncommitted_state(request, &mut response, &mut byte_count);
            response.marked_blocks = self.reads.collect_marked_blocks(&request.awaited_markers);
        }
        Ok(response)
    }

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
            if is_current && request.held_blocks.contains(&self.chain.root.get_hash()) {
                response.commit = Some(certificate);
                break;
            }
            if position > size
                || position < self.get_first_served_position()
                || size > self.log.stored_size
                || *byte_count >= self.get_response_limit()
            {
                return Ok(false);
            }

            let page =
                self.build_page(position, u64::MAX, self.get_response_limit() - *byte_count, certificate)?;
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
            response.view_opener = self.epoch.opener.as_ref().map(Verified::to_arc);
        }
    }
}
