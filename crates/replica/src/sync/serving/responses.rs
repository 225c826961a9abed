//! Builds the response to a peer that catches up: a snapshot, or pages and then the uncommitted blocks.

use std::sync::Arc;

use meridel_types::{Certificate, TimeoutCertificate, Verified};

use super::compute_response_limit;
use crate::{
    CertifiedSnapshot, EntryRequest, Fallible, History, HistoryPrefix, Progress, Settings, SnapshotRequest,
    SyncRequest, SyncResponse,
    ordering::chain::{BlockKey, Chain},
    persistence::{certified_history::CertifiedHistory, history::PAGE_BYTES, store::ignore_missing_data},
    queries::reads::Reads,
};

/// What an epoch adds to the distance of a peer. It costs about as much to replay as this many batches.
const ENTRIES_PER_EPOCH: u64 = 100;
/// With its links. The rest of a message's limit is for the other fields of the response.
const MAX_SNAPSHOT_BYTES: usize = 15 << 20;

/// What this node can give to a peer, read-only.
pub(in crate::sync) struct Responder<'a, H> {
    pub history: CertifiedHistory<'a, H>,
    pub chain: &'a Chain,
    /// The highest prepare certificate, and its block. Without a certificate that is the epoch's genesis.
    pub highest: Option<&'a Verified<Certificate>>,
    pub highest_key: BlockKey,
    pub timeout_certificate: Option<&'a Verified<TimeoutCertificate>>,
    pub progress: Progress,
    pub reads: &'a Reads,
    pub settings: &'a Settings,
}

impl<H: History> Responder<'_, H> {
    /// `held_commit` is a recent commit certificate that the requester lacks, on a block that it holds.
    pub fn build_sync_response(
        &self,
        request: &SyncRequest,
        held_commit: Option<Arc<Certificate>>,
    ) -> Fallible<SyncResponse> {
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
            progress: self.progress,
        };
        let mut byte_count = 0;
        if ignore_missing_data(self.add_snapshot(request, &mut response))? != Some(true)
            && self.add_committed_state(request, held_commit, &mut response, &mut byte_count)?
        {
            self.add_uncommitted_state(request, &mut response, &mut byte_count);
            response.marked_blocks = self.reads.collect_marked_blocks(&request.awaited_markers);
        }
        Ok(response)
    }

    /// Adds links and a snapshot to `response` if the requester is far behind, and returns true then.
    fn add_snapshot(&self, request: &SyncRequest, response: &mut SyncResponse) -> Fallible<bool> {
        let (own, requester) = (response.progress, request.progress);
        let (Some(SnapshotRequest { first_link_epoch: first_epoch, anchor_size }), Some(certificate)) =
            (request.snapshot, &self.chain.commit)
        else {
            return Ok(false);
        };
        let entry_count = own.ledger_size.saturating_sub(requester.ledger_size);
        let distance = entry_count + own.epoch.saturating_sub(requester.epoch) * ENTRIES_PER_EPOCH;
        if entry_count == 0 || distance < self.settings.snapshot_distance || self.chain.is_detached() {
            return Ok(false);
        }
        let links = self.history.read_epoch_links(first_epoch, compute_response_limit(self.settings))?;
        if first_epoch.saturating_add(links.len() as u64) >= own.epoch {
            let Some(prefix) = self.build_prefix(requester.ledger_size, anchor_size)? else {
                return Ok(false);
            };
            let ledger = self.chain.ledger.to_snapshot();
            // Damaged entries that are being fetched again can hide the start of the window.
            let (size, Some(first)) =
                (own.ledger_size, self.history.stored.find_window_start(&self.chain.ledger)?)
            else {
                return Ok(false);
            };
            let build_range = |start, end| {
                self.history
                    .build_entry_range(EntryRequest { start, end, size, commit_epoch: None }, usize::MAX)
            };
            let (window_start, window_end) =
                (build_range(first.saturating_sub(1), first + 1)?, build_range(size - 1, size)?);
            // Damage can leave a range empty, and the requester would reject that snapshot as invalid.
            if window_start.entries.is_empty() || window_end.entries.is_empty() {
                return Ok(false);
            }
            let certificate = certificate.to_arc();
            let snapshot = CertifiedSnapshot { certificate, ledger, prefix, window_start, window_end };
            if !borsh::object_length(&(&snapshot, &links)).is_ok_and(|count| count <= MAX_SNAPSHOT_BYTES) {
                return Ok(false);
            }
            response.snapshot = Some(Box::new(snapshot));
        }
        response.links = links;
        Ok(true)
    }

    /// The gap, damage or a hung archive can hide the end of the requester's history.
    fn build_prefix(&self, requester_size: u64, anchor_size: Option<u64>) -> Fallible<Option<HistoryPrefix>> {
        let stored = &self.history.stored;
        let sizes = [requester_size].into_iter().chain(anchor_size.filter(|size| *size <= stored.get_size()));
        sizes.map(|size| stored.build_prefix(size)).find_map(Result::transpose).transpose()
    }

    /// Returns true if the requester will then be at this node's root or beyond.
    fn add_committed_state(
        &self,
        request: &SyncRequest,
        held_commit: Option<Arc<Certificate>>,
        response: &mut SyncResponse,
        byte_count: &mut usize,
    ) -> Fallible<bool> {
        let (requester, own_epoch) = (request.progress, self.progress.epoch);
        let mut position = requester.ledger_size;
        for epoch in requester.epoch..=own_epoch {
            let Some(certificate) = self.history.find_commit_certificate(epoch)? else { break };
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
            if held_commit.is_some() {
                response.commit = held_commit;
                return Ok(false);
            }
            if position > size
                || size > self.history.stored.get_size()
                || *byte_count >= compute_response_limit(self.settings)
            {
                return Ok(false);
            }

            let page = self.history.stored.build_page(
                position,
                u64::MAX,
                compute_response_limit(self.settings) - *byte_count,
                certificate,
            );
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
            response.highest = self.highest.map(Verified::to_arc);
            let branch: Vec<_> = self.chain.get_branch(self.highest_key).collect();
            let is_committed_there = |height| is_same_epoch && height <= requester.committed_rank.height;
            for block in branch.into_iter().rev() {
                if *byte_count < 2 * compute_response_limit(self.settings)
                    && !is_committed_there(block.proposal.header.height)
                    && !request.held_blocks.contains(&block.reference.get_hash())
                {
                    *byte_count += block.byte_count;
                    response.proposals.push(Arc::clone(&block.proposal));
                }
            }
        }
        if !is_same_epoch || own.view > requester.view {
            response.timeout_certificate = self.timeout_certificate.map(Verified::to_arc);
        }
    }
}
