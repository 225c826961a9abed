//! Blocks that this node cannot rebuild yet, and the requests for what they lack.

mod server;

use std::{collections::BTreeMap, sync::Arc};

use meridel_consensus::VerifiedJustification;
use meridel_ledger::Ledger;
use meridel_types::{BankId, SignedBatch};
pub(crate) use server::KEPT_BLOCK_COUNT;
use server::{KEPT_BYTES, KeptBlock, PullServer};

use crate::{
    Cut, LaneId, LaneRange, Message, Proposal, PullRequest, PullResponse,
    data_path::{
        lanes::{LENGTH_PREFIX_BYTES, Lanes, Quorums, RangeContent, find_forged_batches},
        timing::Timing,
    },
    ordering::chain::BlockKey,
};

/// A range is normally on its way, and a pull would only add a copy.
const PULL_DELAY_US: u64 = 20_000;
/// For a withheld lane: the time in which a voter of the own site votes, and so becomes a source.
const WITHHELD_PULL_DELAY_US: u64 = 4_000;
/// A pulled range raises its lane's score by two, and a held one lowers it by one.
const WITHHELD_SCORE: u8 = 4;
const MAX_SCORE: u8 = 16;
/// A response may take this much longer than a round trip, and the time of its bytes at 100 Mbit/s and of the downlink's
/// queue. All double with each attempt, so none assumes a rate.
const RESPONSE_MARGIN_US: u64 = 20_000;
const RESPONSE_BYTES_PER_US: u64 = 12;
const MAX_DOUBLING_COUNT: u32 = 5;
/// The blocks of several round trips, so that one slow source does not hold up the requests for later ones.
const MAX_PULLED_BLOCK_COUNT: usize = 32;
/// For a block above one that is being pulled. On a full link each further request would only add a copy.
const MAX_EARLY_ATTEMPT_COUNT: u32 = 2;
/// With this queue on the own downlink, a late response is probably in it, and such a block is requested once.
const FULL_DOWNLINK_QUEUE_US: u64 = 50_000;

/// A cut with the batches of each of its ranges.
type CompleteCut = (BlockKey, Arc<Cut>, Option<VerifiedJustification>, Vec<RangeContent>);

/// A pulled range has another length than its cut names, or has a forged batch.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct InvalidRange;

#[derive(Debug, Default)]
struct MissingBlock {
    cut: Option<(Arc<Cut>, Option<VerifiedJustification>)>,
    pulled: Vec<(LaneRange, Vec<SignedBatch>)>,
    /// The cut is absent, or its ranges have not given the block.
    needs_whole: bool,
    /// The voters of the block that have not been asked.
    sources: Vec<BankId>,
    vote_count: usize,
    /// When the cut had arrived, or a correct voter had voted.
    known_us: Option<u64>,
    /// The source of the open request, and its deadline.
    request: Option<(BankId, u64)>,
    asked: Vec<BankId>,
    attempt_count: u32,
}

impl MissingBlock {
    fn list_absent_ranges<'a>(&'a self, lanes: &'a Lanes) -> impl Iterator<Item = &'a LaneRange> {
        self.cut.iter().flat_map(move |(cut, _)| {
            cut.ranges.iter().filter(move |range| {
                !lanes.has_range(range, &cut.proposal.header.parent_hash) && self.find_pulled(range).is_none()
            })
        })
    }

    fn find_pulled(&self, range: &LaneRange) -> Option<&Vec<SignedBatch>> {
        self.pulled.iter().find(|(pulled, _)| pulled == range).map(|(_, batches)| batches)
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct PeerState {
    /// The requests of this node that it has not answered.
    open_count: usize,
    asked_us: u64,
    /// The sources with the fewest recent failures are asked first.
    failure_count: u32,
}

impl PeerState {
    fn record_failure(&mut self) {
        self.failure_count = self.failure_count.saturating_add(1);
    }
}

#[derive(Debug)]
pub(crate) struct Pulls {
    quorums: Quorums,
    /// By voter index.
    owners: Vec<BankId>,
    missing: BTreeMap<BlockKey, MissingBlock>,
    server: PullServer,
    peers: BTreeMap<BankId, PeerState>,
    /// The leader has sent this node a false cut, so its blocks are pulled whole and in parallel.
    are_cuts_false: bool,
    /// See `WITHHELD_SCORE`.
    pull_scores: BTreeMap<LaneId, u8>,
}

fn is_withheld(scores: &BTreeMap<LaneId, u8>, lane: LaneId) -> bool {
    scores.get(&lane).is_some_and(|score| *score >= WITHHELD_SCORE)
}

impl Pulls {
    pub fn new(quorums: Quorums) -> Self {
        let (missing, peers) = Default::default();
        Self {
            quorums,
            owners: Vec::new(),
            missing,
            server: PullServer::new(quorums),
            peers,
            are_cuts_false: false,
            pull_scores: BTreeMap::new(),
        }
    }

    pub fn set_owners(&mut self, owners: Vec<BankId>) {
        self.owners = owners;
    }

    /// Returns true if this node has had to pull most of the lane's recent ranges.
    pub fn is_withheld(&self, lane: LaneId) -> bool {
        is_withheld(&self.pull_scores, lane)
    }

    pub fn has_cut(&self, key: BlockKey) -> bool {
        self.missing.get(&key).is_some_and(|block| block.cut.is_some())
    }

    /// `cut` must have the leader's signature.
    pub fn insert_cut(
        &mut self,
        key: BlockKey,
        cut: Arc<Cut>,
        justification: Option<VerifiedJustification>,
        now_us: u64,
    ) {
        let block = self.missing.entry(key).or_default();
        (block.cut, block.needs_whole) = (Some((cut, justification)), self.are_cuts_false);
        block.known_us.get_or_insert(now_us);
    }

    /// Counts the first prepare vote of `voter` at a height, which names a block that this node lacks.
    pub fn record_vote(&mut self, key: BlockKey, voter: BankId, now_us: u64) {
        let block = self
            .missing
            .entry(key)
            .or_insert_with(|| MissingBlock { needs_whole: true, ..Default::default() });
        block.sources.push(voter);
        block.vote_count += 1;
        if block.vote_count > self.quorums.fault_bound {
            block.known_us.get_or_insert(now_us);
        }
    }

    /// Returns when the block became known.
    pub fn remove_block(&mut self, key: BlockKey) -> Option<u64> {
        self.missing.remove(&key)?.known_us
    }

    /// Returns the ranges of the cuts above `height`.
    pub fn list_ranges_above(&self, height: u64) -> impl Iterator<Item = &LaneRange> {
        let cuts = self.missing.iter().filter(move |(key, _)| key.0 > height);
        cuts.flat_map(|(_, block)| &block.cut).flat_map(|(cut, _)| &cut.ranges)
    }

    pub fn prune_through(&mut self, committed_height: u64) {
        self.missing.retain(|(height, _), _| *height > committed_height);
    }

    /// Keeps only cuts of the previous view, on which the new one may build.
    pub fn enter_view(&mut self, view: u64) {
        self.are_cuts_false = false;
        self.missing.retain(|_, block| {
            block.request = None;
            block.cut.as_ref().is_some_and(|(cut, _)| cut.proposal.header.view + 1 >= view)
        });
    }

    pub fn find_oldest_cut_us(&self, view: u64) -> Option<u64> {
        let is_of_view = |block: &&MissingBlock| {
            block.cut.as_ref().is_some_and(|(cut, _)| cut.proposal.header.view == view)
        };
        self.missing.values().find(is_of_view)?.known_us
    }

    /// Returns the first cut that `can_attach` and whose batches are all here.
    pub fn find_complete_cut(&self, lanes: &Lanes, can_attach: impl Fn(&Cut) -> bool) -> Option<CompleteCut> {
        self.missing.iter().filter(|(_, block)| !block.needs_whole).find_map(|(key, block)| {
            let (cut, justification) = block.cut.as_ref().filter(|(cut, _)| can_attach(cut))?;
            if block.list_absent_ranges(lanes).next().is_some() {
                return None;
            }
            let find_content = |range: &LaneRange| {
                let pulled = || {
                    Some(RangeContent {
                        range: *range,
                        batches: block.find_pulled(range)?.clone(),
                        is_held: false,
                    })
                };
                lanes.find_range(range, &cut.proposal.header.parent_hash).or_else(pulled)
            };
            Some((
                *key,
                Arc::clone(cut),
                justification.clone(),
                cut.ranges.iter().map(find_content).collect::<Option<_>>()?,
            ))
        })
    }

    /// Runs if the ranges have given another block. The owner, a source or the leader has lied, so nobody is banned.
    pub fn require_whole_block(&mut self, key: BlockKey) {
        if let Some(block) = self.missing.get_mut(&key) {
            block.needs_whole = true;
            block.pulled.clear();
            if let Some((source, _)) = block.request.take() {
                self.peers.entry(source).or_default().record_failure();
            }
        }
    }

    /// Runs if a cut of the current leader has given another block from ranges that were all held.
    pub fn distrust_cuts(&mut self) {
        self.are_cuts_false = true;
        self.missing.values_mut().for_each(|block| block.needs_whole = true);
    }

    /// Returns true if a block at `height` has been requested.
    pub fn is_pulling(&self, height: u64) -> bool {
        self.missing.iter().any(|(key, block)| key.0 == height && block.request.is_some())
    }

    /// Returns true if `sender` owed a response.
    pub fn record_response(&mut self, sender: BankId) -> bool {
        let peer = self.peers.get_mut(&sender).filter(|peer| peer.open_count > 0);
        peer.map(|peer| (peer.open_count, peer.failure_count) = (peer.open_count - 1, peer.failure_count / 2))
            .is_some()
    }

    /// Keeps the ranges of `response` that its block still lacks, if they are valid under the payment keys of `ledger`.
    pub fn handle_response(
        &mut self,
        sender: BankId,
        response: &PullResponse,
        lanes: &Lanes,
        ledger: &Ledger,
    ) -> Result<(), InvalidRange> {
        let ranges = Vec::from_iter(self.select_absent(sender, response, lanes).into_iter().cloned());
        let has_named_length = |(range, batches): &(LaneRange, Vec<SignedBatch>)| {
            let lengths =
                batches.iter().map(|batch| (LENGTH_PREFIX_BYTES + batch.get_encoded_length()) as u64);
            lengths.sum::<u64>() == range.length
        };
        let batches = ranges.iter().flat_map(|(_, batches)| batches);
        if !ranges.iter().all(has_named_length) || !find_forged_batches(ledger, batches).is_empty() {
            return Err(InvalidRange);
        }
        if !ranges.is_empty() || response.ranges.is_empty() {
            self.insert_ranges((response.height, response.hash), sender, ranges);
        }
        Ok(())
    }

    /// Returns the ranges of `response` that its block still lacks.
    pub fn select_absent<'a>(
        &self,
        sender: BankId,
        response: &'a PullResponse,
        lanes: &Lanes,
    ) -> Vec<&'a (LaneRange, Vec<SignedBatch>)> {
        let Some(block) =
            self.missing.get(&(response.height, response.hash)).filter(|block| block.asked.contains(&sender))
        else {
            return Vec::new();
        };
        let find_supplied = |range| response.ranges.iter().find(|(supplied, _)| supplied == range);
        block.list_absent_ranges(lanes).filter_map(find_supplied).collect()
    }

    /// `ranges` must be verified. Without any, another source is asked at once.
    pub fn insert_ranges(
        &mut self,
        key: BlockKey,
        sender: BankId,
        ranges: Vec<(LaneRange, Vec<SignedBatch>)>,
    ) {
        let Some(block) = self.missing.get_mut(&key) else { return };
        if let Some((_, deadline_us)) = block
            .request
            .as_mut()
            .filter(|(source, _)| *source == sender && ranges.is_empty() && !block.sources.is_empty())
        {
            *deadline_us = 0;
        }
        if ranges.is_empty() {
            self.peers.entry(sender).or_default().record_failure();
        }
        block.pulled.extend(ranges);
    }

    /// Returns the requests that are due, and when the next one may be. `is_near` selects quick sources.
    pub fn take_requests(
        &mut self,
        lanes: &Lanes,
        (view, leader): (u64, BankId),
        is_near: impl Fn(BankId) -> bool,
        timing: &Timing,
    ) -> (Vec<(BankId, PullRequest)>, Option<u64>) {
        let (now_us, mut requests, mut deadline_us) = (timing.now_us, Vec::new(), u64::MAX);
        let known_blocks = self.missing.iter_mut().filter(|(_, block)| {
            // Catch-up brings what a new view needs of an earlier one.
            block.known_us.is_some()
                && block.cut.as_ref().is_none_or(|(cut, _)| cut.proposal.header.view == view)
        });
        for (&(height, hash), block) in known_blocks.take(MAX_PULLED_BLOCK_COUNT) {
            let has_voter = block.sources.iter().any(|bank| *bank != leader);
            let mut ranges = block.cut.iter().flat_map(|(cut, _)| &cut.ranges);
            let has_withheld_lane = ranges.any(|range| is_withheld(&self.pull_scores, range.lane));
            let delay_us = if has_withheld_lane { WITHHELD_PULL_DELAY_US } else { PULL_DELAY_US };
            let first_us = block.known_us.unwrap_or(0) + delay_us + 2 * timing.inbound_queue_us;
            let first_us = if block.needs_whole && block.cut.is_some() && has_voter { 0 } else { first_us };
            let due_us = block.request.map_or(first_us, |(_, deadline_us)| deadline_us);
            if now_us < due_us {
                deadline_us = deadline_us.min(due_us);
                continue;
            }
            // The end of a download follows the quorum's closely, unless its owner withholds it.
            let awaits_downloads = now_us < block.known_us.unwrap_or(0) + timing.timeout_us / 2;
            let absent = block.list_absent_ranges(lanes).filter(|range| {
                !(block.needs_whole
                    || lanes.is_verifying(range)
                    || awaits_downloads && lanes.is_downloading(range))
            });
            let ranges = Vec::from_iter(absent.copied());
            if ranges.is_empty() && !block.needs_whole {
                continue;
            }
            let is_early = deadline_us < u64::MAX;
            let is_full = timing.inbound_queue_us >= FULL_DOWNLINK_QUEUE_US;
            if is_early && block.attempt_count >= if is_full { 1 } else { MAX_EARLY_ATTEMPT_COUNT } {
                continue;
            }
            if let Some((source, _)) = block.request {
                self.peers.entry(source).or_default().record_failure();
            }
            // Sources take turns, because each serves only a part of the ledger's traffic.
            let rate_source = |bank: &BankId| {
                let peer = self.peers.get(bank).copied().unwrap_or_default();
                (
                    peer.failure_count,
                    now_us < peer.asked_us + timing.timeout_us / 2,
                    !is_near(*bank),
                    peer.asked_us,
                )
            };
            // An owner that served only pulls would delay every block, and the leader would never learn of it.
            let is_owner = |bank: &BankId| {
                ranges.iter().any(|range| self.owners.get(usize::from(range.lane.owner)) == Some(bank))
            };
            let voter = block
                .sources
                .iter()
                .copied()
                .filter(|bank| *bank != leader && !is_owner(bank))
                .min_by_key(rate_source);
            let source = voter
                .filter(|bank| rate_source(bank).0 <= rate_source(&leader).0 || block.attempt_count % 2 == 1)
                .unwrap_or(leader);
            block.sources.retain(|bank| *bank != source && *bank != leader);
            if !block.asked.contains(&source) {
                block.asked.push(source);
            }
            let named = block.cut.iter().flat_map(|(cut, _)| &cut.ranges);
            let pulled = named.filter(|range| block.needs_whole || ranges.contains(range));
            let byte_count =
                pulled.fold(0, |sum: u64, range| sum.saturating_add(range.length)).min(KEPT_BYTES as u64);
            let wait_us =
                RESPONSE_MARGIN_US + byte_count / RESPONSE_BYTES_PER_US + 2 * timing.inbound_queue_us;
            let due_us = now_us
                + timing.round_trip_us
                + 2 * timing.inbound_queue_us
                + (wait_us << block.attempt_count.min(MAX_DOUBLING_COUNT));
            (block.request, block.attempt_count) = (Some((source, due_us)), block.attempt_count + 1);
            deadline_us = deadline_us.min(due_us);
            let peer = self.peers.entry(source).or_default();
            (peer.asked_us, peer.open_count) = (now_us, MAX_PULLED_BLOCK_COUNT.min(peer.open_count + 1));
            requests.push((source, PullRequest { height, hash, ranges }));
        }
        (requests, (deadline_us < u64::MAX).then_some(deadline_us))
    }

    /// Returns the blocks that this one displaces, and their size.
    pub fn keep_block(
        &mut self,
        key: BlockKey,
        proposal: Arc<Proposal>,
        contents: Vec<RangeContent>,
        byte_count: usize,
    ) -> (Vec<KeptBlock>, usize) {
        for RangeContent { range, is_held, .. } in &contents {
            match (self.pull_scores.get_mut(&range.lane), is_held) {
                (Some(score), true) => *score = score.saturating_sub(1),
                (Some(score), false) => *score = MAX_SCORE.min(*score + 2),
                (None, true) => {}
                (None, false) => _ = self.pull_scores.insert(range.lane, 2),
            }
        }
        self.server.keep_block(key, proposal, contents, byte_count)
    }

    /// See [`PullServer::serve_request`].
    pub fn serve_request(
        &mut self,
        requester: BankId,
        request: &PullRequest,
        now_us: u64,
    ) -> (Message, Vec<LaneRange>) {
        self.server.serve_request(requester, request, now_us)
    }
}
