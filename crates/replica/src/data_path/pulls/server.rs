//! Keeps the newest blocks, and answers pulls for them within an allowance for each requester.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use meridel_types::{BankId, Hash};

use crate::{
    LaneRange, Message, Proposal, PullRequest, PullResponse,
    data_path::lanes::{Quorums, RangeContent},
    ordering::chain::BlockKey,
};

/// A source may have committed a block by the time that the request arrives.
pub(crate) const KEPT_BLOCK_COUNT: usize = 64;
/// At 100 MB/s these last for a view timeout, after which a requester catches up instead.
pub(super) const KEPT_BYTES: usize = 32 << 20;
/// Over all sources, a voter can pull this many copies of the ledger's traffic. The few of its own site must suffice.
const COPY_COUNT: u64 = 12;
const BURST_BYTES: u64 = 256 << 10;
const SERVED_BYTES_PER_MS: u64 = 32;

#[derive(Debug)]
pub(crate) struct KeptBlock {
    key: BlockKey,
    /// With its justification.
    proposal: Arc<Proposal>,
    /// Each with the number of requests for it.
    contents: Vec<(RangeContent, usize)>,
    byte_count: usize,
    /// Each requester is served ranges once, and the whole block once.
    served: Vec<(BankId, bool)>,
}

#[derive(Debug)]
pub(super) struct PullServer {
    quorums: Quorums,
    /// The newest first.
    kept: VecDeque<KeptBlock>,
    kept_bytes: usize,
    /// What the ledger's traffic has allowed each requester.
    earned_bytes: u64,
    /// The allowance up to which each requester has been served.
    served_bytes: BTreeMap<BankId, u64>,
}

impl PullServer {
    pub fn new(quorums: Quorums) -> Self {
        Self { quorums, kept: VecDeque::new(), kept_bytes: 0, earned_bytes: 0, served_bytes: BTreeMap::new() }
    }

    /// Returns the blocks that this one displaces, and their size.
    pub fn keep_block(
        &mut self,
        key: BlockKey,
        proposal: Arc<Proposal>,
        contents: Vec<RangeContent>,
        byte_count: usize,
    ) -> (Vec<KeptBlock>, usize) {
        self.earned_bytes += COPY_COUNT * byte_count as u64 / self.quorums.voter_count as u64;
        // The ranges also hold the batches that the block has skipped.
        let byte_count = byte_count.max(contents.iter().map(|content| content.range.length as usize).sum());
        self.kept_bytes += byte_count;
        let contents = contents.into_iter().map(|content| (content, 0)).collect();
        self.kept.push_front(KeptBlock { key, proposal, contents, byte_count, served: Vec::new() });
        let (mut displaced, previous_bytes) = (Vec::new(), self.kept_bytes);
        while (self.kept.len() > KEPT_BLOCK_COUNT || self.kept_bytes > KEPT_BYTES)
            && let Some(block) = self.kept.pop_back()
        {
            self.kept_bytes -= block.byte_count;
            displaced.push(block);
        }
        (displaced, previous_bytes - self.kept_bytes)
    }

    /// Returns the response to a voter, and the ranges in it that more than f others have pulled too.
    pub fn serve_request(
        &mut self,
        requester: BankId,
        request: &PullRequest,
        now_us: u64,
    ) -> (Message, Vec<LaneRange>) {
        let &PullRequest { height, hash, .. } = request;
        let build_response =
            |hash: Hash, ranges| Message::PullResponse(Arc::new(PullResponse { height, hash, ranges }));
        let allowance_bytes = self.earned_bytes + now_us / 1000 * SERVED_BYTES_PER_MS;
        let served_bytes = self.served_bytes.entry(requester).or_default();
        *served_bytes = allowance_bytes.max(*served_bytes);
        let block = self.kept.iter_mut().find(|block| block.key == (height, hash));
        let service = (requester, request.ranges.is_empty());
        let Some(block) = block.filter(|block| {
            *served_bytes < allowance_bytes + BURST_BYTES && !block.served.contains(&service)
        }) else {
            return (build_response(hash, Vec::new()), Vec::new());
        };
        block.served.push(service);
        let (mut ranges, mut popular) = (Vec::new(), Vec::new());
        let requested = &request.ranges[..request.ranges.len().min(block.contents.len())];
        for (content, request_count) in
            block.contents.iter_mut().filter(|(content, _)| requested.contains(&content.range))
        {
            *request_count += 1;
            popular.extend((*request_count > self.quorums.fault_bound).then_some(content.range));
            ranges.push((content.range, content.batches.clone()));
        }
        let message = match ranges.len() {
            count if count > 0 && count == request.ranges.len() => build_response(hash, ranges),
            _ => Message::Proposal(Arc::clone(&block.proposal)),
        };
        *served_bytes += message.compute_encoded_length() as u64;
        (message, popular)
    }
}
