//! Fetches a block whose relay has failed from a voter that has voted for it, without the leader.
//!
//! A voter that lacks one block cannot vote on any later one, so the leader's repair comes too late.
//! Only a few voters serve each requester and height, which bounds the copies that a member can cause.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use meridel_types::{BankId, Hash, Statement};

use crate::{
    Message, Proposal, Replica, Store,
    chain::{Block, BlockKey},
};

const SOURCE_COUNT: u64 = 5;
/// A source may have committed a block by the time that the request arrives.
const KEPT_BLOCK_COUNT: usize = 32;
const MAX_KEPT_BLOCK_BYTES: usize = 256 << 10;
const MAX_PARALLEL_PULLS: usize = 4;
const MIN_WAIT_US: u64 = 5_000;
/// The newest blocks, whose largest shows how long a correct relay may take.
const SAMPLED_BLOCK_COUNT: usize = 12;

#[derive(Debug, Default)]
struct MissingBlock {
    vote_count: usize,
    /// The sources that have voted for the block and have not been asked.
    sources: Vec<BankId>,
    asked_source: Option<BankId>,
    /// Set once a correct voter holds the block.
    due_us: Option<u64>,
}

#[derive(Debug)]
struct KeptBlock {
    key: BlockKey,
    proposal: Arc<Proposal>,
    byte_count: usize,
    served_peers: BTreeSet<BankId>,
}

/// The state of one view.
#[derive(Debug, Default)]
pub(crate) struct BlockPull {
    missing: BTreeMap<BlockKey, MissingBlock>,
    /// The blocks that this node has voted for, the newest first.
    kept: VecDeque<KeptBlock>,
}

impl BlockPull {
    pub fn keep_block(&mut self, key: BlockKey, block: &Block) {
        if block.byte_count <= MAX_KEPT_BLOCK_BYTES {
            let (proposal, byte_count) = (Arc::clone(&block.proposal), block.byte_count);
            self.kept.truncate(KEPT_BLOCK_COUNT - 1);
            self.kept.push_front(KeptBlock { key, proposal, byte_count, served_peers: BTreeSet::new() });
        }
    }
}

impl<S: Store> Replica<S> {
    /// The leader is never a source, because its link is the busiest.
    fn is_pull_source(&self, source: BankId, requester: BankId, height: u64) -> bool {
        let membership = &self.epoch.membership;
        let indexes = membership.find_index(source).zip(membership.find_index(requester));
        let period = (membership.get_voter_count() as u64 / SOURCE_COUNT).max(1);
        source != self.view.leader
            && indexes.is_some_and(|(source, requester)| {
                (u64::from(source + requester) + height % period).is_multiple_of(period)
            })
    }

    /// Votes pass payload, so a correct leader and relay get the time to send their copies.
    fn compute_pull_wait_us(&self) -> u64 {
        let sizes = self.view.block_pull.kept.iter().take(SAMPLED_BLOCK_COUNT).map(|block| block.byte_count);
        MIN_WAIT_US
            .max(self.uplink.estimate_duration_us(2 * self.count_block_copies() * sizes.max().unwrap_or(0)))
    }

    /// Counts the first prepare vote of `voter` at a height, which names a block that this node lacks.
    pub(crate) fn record_vote_on_missing_block(&mut self, voter: BankId, statement: &Statement) {
        // Without relays, no other voter is a quicker source than the leader.
        if statement.view != self.view.number || self.get_relay_count() == 0 {
            return;
        }
        let is_source = self.is_pull_source(voter, self.config.bank, statement.height);
        let due_us = self.now.monotonic_us + self.compute_pull_wait_us();
        let block = self.view.block_pull.missing.entry((statement.height, statement.block_hash)).or_default();
        block.vote_count += 1;
        block.sources.extend(is_source.then_some(voter));
        if block.vote_count > self.epoch.membership.get_fault_bound().into() {
            block.due_us.get_or_insert(due_us);
        }
    }

    /// Many absent blocks are more likely queued on this node's downlink than lost, and copies would
    /// lengthen that queue. Returns the last block to pull then, which is the first absent one.
    fn find_pull_limit(&self, missing: &BTreeMap<BlockKey, MissingBlock>) -> Option<BlockKey> {
        missing.values().find(|block| block.due_us.is_some_and(|due_us| self.now.monotonic_us >= due_us))?;
        if self.chain.is_detached() {
            return Some((0, Hash::ZERO));
        }
        let mut absent =
            missing.iter().filter(|(key, block)| block.due_us.is_some() && !self.has_deferred_block(**key));
        let (first_key, _) = absent.next()?;
        absent.nth(MAX_PARALLEL_PULLS - 1).map(|_| *first_key)
    }

    /// Sends the requests that are due, and returns when the next one is.
    pub(crate) fn pull_missing_blocks(&mut self) -> Option<u64> {
        let (now_us, root_height) = (self.now.monotonic_us, self.chain.root.get_rank().height);
        let mut missing = std::mem::take(&mut self.view.block_pull.missing);
        missing.retain(|key, _| key.0 > root_height && self.chain.find_block(*key).is_none());
        let max_key = self.find_pull_limit(&missing);
        for (&(height, hash), block) in &mut missing {
            if block.due_us.is_none_or(|due_us| now_us < due_us) {
                continue;
            }
            let asked_source = block.asked_source.take();
            // A copy waits for its parent. It may be forged, so it only delays the request.
            if self.has_deferred_block((height, hash)) || max_key.is_some_and(|key| (height, hash) > key) {
                block.due_us = Some(now_us + MIN_WAIT_US);
                continue;
            }
            if let Some(peer) = asked_source.and_then(|bank| self.peers.by_bank.get_mut(&bank)) {
                peer.failed_pull_us = now_us;
            }
            let rate_source = |bank: &BankId| {
                self.peers.by_bank.get(bank).map(|peer| (peer.failed_pull_us, peer.round_trip_us))
            };
            block.sources.sort_by_key(|bank| std::cmp::Reverse(rate_source(bank)));
            block.asked_source = block.sources.pop();
            block.due_us = block.asked_source.map(|_| now_us + self.compute_base_timeout_us() / 6);
            if let Some(source) = block.asked_source {
                self.send_to(source, Message::BlockRequest { height, hash });
                self.count_event("block_pulls");
            }
        }
        self.view.block_pull.missing = missing;
        self.view.block_pull.missing.values().filter_map(|block| block.due_us).min()
    }

    pub(crate) fn serve_block_pull(&mut self, requester: BankId, key: BlockKey) {
        if self.is_pull_source(self.config.bank, requester, key.0)
            && let Some(block) = self.view.block_pull.kept.iter_mut().find(|block| block.key == key)
            && block.served_peers.insert(requester)
        {
            let message = Message::Proposal(Arc::clone(&block.proposal));
            self.send_to(requester, message);
        }
    }
}
