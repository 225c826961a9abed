//! Builds and proposes blocks.

use std::sync::Arc;

use meridel_consensus::{Basis, BlockRef};
use meridel_ledger::{ExecutedBlock, Execution, Unorderable, Wait};
use meridel_types::{Header, Item, Payload};

use crate::{
    Fallible, Justification, Message, Proposal, Relayed, Replica, Store, VoteRouting, Work,
    block_window::MAX_PART_COUNT,
    chain::{Block, BlockKey, MAX_BRANCH_BYTES, MAX_VIEW_DEPTH, compute_block_key, get_block_key},
    mempool::{Class, Condition, Mempool, WorkId},
    proposals::MAX_BLOCK_BYTES,
};

/// From this round trip on, waiting for each certificate costs more than overlapping blocks does.
const WIDE_AREA_ROUND_TRIP_US: u64 = 8_000;
/// With votes to all, a block costs each node time in proportion to the voters. See journal/routing.md.
pub(crate) const INTERVAL_PER_VOTER_US: u64 = 150;
/// The votes that a block draws from one node to another, with their packets' headers and acknowledgments.
const VOTE_BYTES_PER_VOTER: usize = 600;
/// Votes may take one part in this many of a link.
const VOTE_SHARE: usize = 3;
const WIDE_AREA_WINDOW: u64 = 12;
const WIDE_AREA_BLOCKS_PER_ROUND_TRIP: u64 = 3;
/// About 3,700 batches of 10 transfers a second. From here on, processors and disks may be the limit.
pub(crate) const HIGH_BYTES_PER_S: usize = 5_000_000 / 3;
const BACKLOG_BYTES: usize = 192 << 10;
const BACKLOG_WINDOW: u64 = 3;
const MIN_BLOCKS_IN_FLIGHT: usize = 2;
/// With more voters, a relay needs most of a block's time, so consecutive blocks overlap on different relays.
const VOTERS_PER_OVERLAPPING_BLOCK: u64 = 400;
const FIRST_WINDOW_BYTES: usize = 16 << 10;
const MIN_CONTROL_BYTES: usize = 16 << 10;
/// Markers are free to make, so they count for more than their 32 bytes.
const MARKER_WEIGHT: usize = 4;
const MAX_CONTROL_BYTES: usize = 256 << 10;

struct Pacing {
    routing: VoteRouting,
    window: u64,
    interval_us: u64,
}

impl<S: Store> Replica<S> {
    pub(crate) fn is_wide_area(&self) -> bool {
        self.peers.distance_us >= WIDE_AREA_ROUND_TRIP_US
    }

    fn choose_pacing(&self) -> Pacing {
        let (settings, distance_us) = (&self.config.settings, self.peers.distance_us);
        let voter_count = self.epoch.membership.get_voter_count();
        let vote_count = if self.is_large_cluster() { self.count_block_copies() } else { voter_count };
        let link_interval_us =
            self.uplink.estimate_duration_us(VOTE_SHARE * VOTE_BYTES_PER_VOTER * vote_count);
        let min_interval_us = link_interval_us.max(INTERVAL_PER_VOTER_US * voter_count as u64);
        // Overlapping small blocks costs more than it gains. Large ones overlap sending and executing.
        let choose_window = |window: u64| {
            let block_bytes = self.compute_in_flight_limit_bytes() / MIN_BLOCKS_IN_FLIGHT;
            let has_backlog = self.mempool.compute_unsent_batch_bytes() >= BACKLOG_BYTES.min(block_bytes);
            if has_backlog { window.max(BACKLOG_WINDOW) } else { window }
        };
        let default = if self.is_large_cluster() {
            let window = choose_window(1 + voter_count as u64 / VOTERS_PER_OVERLAPPING_BLOCK);
            Pacing { routing: VoteRouting::Relays, window, interval_us: min_interval_us }
        } else if self.is_wide_area() {
            let interval_us = min_interval_us.max(distance_us / WIDE_AREA_BLOCKS_PER_ROUND_TRIP);
            Pacing { routing: VoteRouting::All, window: WIDE_AREA_WINDOW, interval_us }
        } else {
            Pacing { routing: VoteRouting::All, window: choose_window(1), interval_us: min_interval_us }
        };
        Pacing {
            routing: settings.vote_routing.unwrap_or(default.routing),
            window: settings.window.unwrap_or(default.window).max(1),
            interval_us: settings.block_interval_us.unwrap_or(default.interval_us),
        }
    }

    pub(crate) fn can_lead(&self) -> bool {
        self.epoch.signer.check_can_vote().is_ok()
            && !self.chain.is_detached()
            && (self.view.number == 0 || self.epoch.opener.is_some())
    }

    /// Proposes what the window allows, and returns when the block interval allows more.
    pub(crate) fn propose_blocks(&mut self) -> Fallible<Option<u64>> {
        while self.is_leader() && self.can_lead() {
            self.mempool.wake_batches(Condition::Time(self.now.unix_ms));
            let pacing = self.choose_pacing();
            let parent_key = match self.view.last_proposal {
                None => get_block_key(self.epoch.signer.get_highest()),
                Some((key, _)) if !self.can_extend_block(key, pacing.window) => break,
                Some((_, time_us)) if self.now.monotonic_us < time_us.saturating_add(pacing.interval_us) => {
                    return Ok(Some(time_us.saturating_add(pacing.interval_us)));
                }
                Some((key, _)) => key,
            };
            if !self.propose_block(parent_key, pacing.routing)? {
                break;
            }
        }
        Ok(None)
    }

    fn can_extend_block(&self, key: BlockKey, window: u64) -> bool {
        let Some((_, ledger)) = self.chain.find_state(key) else { return false };
        let has_batch = self.mempool.has_unsent_work(Class::Batch) || self.has_staged_batch();
        let has_work = self.mempool.has_unsent_work(Class::Control) || (has_batch && !ledger.is_halted());
        has_work
            && !ledger.is_closing()
            // A view's empty first block does not hold up the work behind it.
            && (self.get_uncertified_blocks(key).filter(|block| !block.proposal.payload.is_empty()).count() as u64) < window
            && self.has_capacity_for_work(key)
            && self.choose_batch_bytes(key) > 0
    }

    fn get_uncertified_blocks(&self, tip: BlockKey) -> impl Iterator<Item = &Block> {
        let highest_rank = self.epoch.signer.get_highest().get_rank();
        self.chain.get_branch(tip).take_while(move |block| block.reference.get_rank() > highest_rank)
    }

    fn count_uncertified_bytes(&self, tip: BlockKey) -> usize {
        self.get_uncertified_blocks(tip).map(|block| block.wire_bytes).sum()
    }

    /// Runs before a prepare certificate on `header` is adopted.
    pub(crate) fn adjust_block_window(&mut self, header: &Header) {
        if let Some((tip, _)) = self.view.last_proposal
            && let Some(block) = self.chain.find_block(compute_block_key(header))
        {
            // Busy processors need large blocks, and voters allow twice the time at such a rate.
            let is_rate_high =
                self.mempool.get_service().estimate_demand_bytes(1_000_000) >= HIGH_BYTES_PER_S;
            let target_us = self.compute_base_timeout_us() / 5 * if is_rate_high { 2 } else { 1 };
            // A certificate may wait for voters that pull the block.
            let target_us = target_us.max(self.peers.round_trip_us * 7 / 2);
            let in_flight_bytes = self.count_uncertified_bytes(tip);
            let (block_bytes, now_us) = (block.wire_bytes, self.now.monotonic_us);
            self.view.block_window.record_certificate(
                block_bytes,
                in_flight_bytes,
                block.received_us,
                target_us,
                now_us,
            );
        }
    }

    /// The leader stays well below the limits of voters, whose commits may lag behind its own.
    fn has_capacity_for_work(&self, parent_key: BlockKey) -> bool {
        let (depth, byte_count) = self.chain.measure_branch(parent_key, self.view.number);
        depth < MAX_VIEW_DEPTH / 2 && byte_count < MAX_BRANCH_BYTES / 4
    }

    /// Returns false if there was nothing to propose. A view's first block may be empty.
    fn propose_block(&mut self, parent_key: BlockKey, routing: VoteRouting) -> Fallible<bool> {
        // A view starts with what the cluster has shown that it can carry, and with less if views keep failing.
        let first_bytes = self
            .mempool
            .get_service()
            .estimate_demand_bytes(self.compute_base_timeout_us() / 3)
            .max(FIRST_WINDOW_BYTES);
        self.view.block_window.open(first_bytes / self.pacemaker.commit_backoff.get_factor() as usize);
        let Some((parent, payload, executed)) = self.fill_block(parent_key)? else { return Ok(false) };
        let is_first = self.view.last_proposal.is_none();
        if payload.is_empty() && !is_first {
            return Ok(false);
        }
        let header = Header {
            epoch: self.epoch.membership.get_epoch(),
            view: self.view.number,
            height: parent.get_rank().height + 1,
            parent_hash: parent.get_hash(),
            payload_hash: payload.compute_hash(),
            read_root: payload.build_read_tree().compute_root(),
            read_count: payload.read_markers.len() as u32,
            ledger: executed.ledger.compute_commitment(),
        };
        let Ok(signed) = self.epoch.signer.sign_proposal(&header) else { return Ok(false) };
        let opener = self.epoch.opener.clone().filter(|_| is_first);
        let basis = opener.map(|timeouts| Basis { timeouts, parent: self.epoch.highest.clone() });
        let justification = basis.as_ref().map(|Basis { timeouts, parent }| Justification {
            timeouts: timeouts.to_arc(),
            parent: parent.as_ref().map(|parent| parent.to_arc()),
        });
        let proposal =
            Arc::new(Proposal { header, signature: signed.signature, routing, justification, payload });
        let recipients = self.epoch.collect_other_members();
        if is_first {
            self.send_message(recipients, Message::Proposal(Arc::clone(&proposal)));
        } else {
            self.disseminate_message(recipients, Relayed::from_proposal(&proposal));
        }
        self.view.last_proposal = Some((compute_block_key(&header), self.now.monotonic_us));
        self.count_event(if parent.get_ledger().is_closing() {
            "proposed_closing_descendants"
        } else {
            "proposed_blocks"
        });
        self.store_block(&proposal, basis, executed)?;
        Ok(true)
    }

    pub(crate) fn choose_block_interval_us(&self) -> u64 {
        self.choose_pacing().interval_us
    }

    fn compute_in_flight_limit_bytes(&self) -> usize {
        let budget_bytes = self.uplink.compute_budget_bytes() as usize / self.count_block_copies();
        self.view.block_window.get_byte_count().min(budget_bytes)
    }

    /// Returns what the send budget and the block window leave for a child of `parent_key`.
    fn choose_batch_bytes(&self, parent_key: BlockKey) -> usize {
        let (copy_count, window_bytes) = (self.count_block_copies(), self.view.block_window.get_byte_count());
        let free_bytes = (self.uplink.compute_free_bytes(self.now.monotonic_us) / copy_count)
            .min(window_bytes.saturating_sub(self.count_uncertified_bytes(parent_key)));
        // Even blocks keep the leader's hop and the relays' busy at once.
        let interval_count = self.peers.distance_us / self.choose_block_interval_us().max(1);
        let block_count = (1 + interval_count as usize).clamp(MIN_BLOCKS_IN_FLIGHT, MAX_PART_COUNT);
        let even_bytes = (self.compute_in_flight_limit_bytes() / block_count)
            .min(self.config.settings.target_block_bytes.min(MAX_BLOCK_BYTES / 2))
            .max(1);
        // Under a backlog, a sliver of a block is not worth its votes.
        let is_sliver = 2 * free_bytes < even_bytes.min(self.mempool.compute_unsent_batch_bytes());
        if is_sliver { 0 } else { free_bytes.min(even_bytes) }
    }

    fn fill_block(&mut self, parent_key: BlockKey) -> Fallible<Option<(BlockRef, Payload, ExecutedBlock)>> {
        let mut staged_batch = self.view.last_proposal.and_then(|_| self.take_staged_batch());
        let Some((&parent, ledger)) = self.chain.find_state(parent_key) else { return Ok(None) };
        let (mut execution, mut payload) = (Execution::new(ledger), Payload::default());
        if ledger.is_closing() {
            return Ok(Some((parent, payload, execution.finish())));
        }
        execution.advance_time(self.now.unix_ms);
        // Relays drop a justification, so a view's first block goes to everyone and must be small.
        let is_sent_directly = self.view.last_proposal.is_none() && self.get_relay_count() > 0;
        let has_capacity = self.has_capacity_for_work(parent_key) && !is_sent_directly;
        let block_bytes = self.choose_batch_bytes(parent_key);
        let control_bytes = block_bytes.clamp(MIN_CONTROL_BYTES, MAX_CONTROL_BYTES);
        let batch_bytes = if ledger.is_halted() { 0 } else { block_bytes };
        let index = self.chain.build_index(parent_key, &self.store);
        if let Some(upgrade) = ledger.build_due_upgrade()
            && execution.apply_item(&upgrade, &index)?.is_ok()
        {
            payload.items.push(upgrade);
        }
        let mut unorderable = Vec::new();
        // Batches go first, because none may follow an entry that halts the ledger or closes the epoch.
        'classes: for (class, max_bytes) in [(Class::Batch, batch_bytes), (Class::Control, control_bytes)] {
            let mut byte_count = 0;
            while has_capacity && byte_count < max_bytes {
                let is_staged = staged_batch.is_some();
                let Some(work) = staged_batch.take().or_else(|| self.mempool.take_unsent_work(class)) else {
                    break;
                };
                let weight = if let Work::ReadMarker(_) = work { MARKER_WEIGHT } else { 1 };
                let length = weight * work.compute_encoded_length();
                match work {
                    Work::ReadMarker(marker) => payload.read_markers.push(marker),
                    Work::Item(item) => {
                        if let Err(reason) = execution.apply_item(&item, &index)? {
                            unorderable.extend(park_item(&mut self.mempool, &item, reason));
                            continue;
                        }
                        if let Item::Batch(batch) = &item {
                            self.mempool.wake_batches(Condition::Predecessor(batch.get_id_key()));
                        }
                        payload.items.push(item);
                    }
                }
                // Relays pass on a block with a large batch at once only if it holds nothing else.
                if is_staged {
                    break 'classes;
                }
                byte_count += length;
            }
        }
        for (id, reason) in unorderable {
            // A duplicate of an uncommitted entry waits for that entry's commit, or for the next view.
            if !matches!(reason, Unorderable::Duplicate { position } if position >= self.chain.ledger.get_size())
            {
                self.resolve_item(&id, reason);
            }
        }
        Ok(Some((parent, payload, execution.finish())))
    }
}

/// Returns the item's id and `reason`, unless the item only has to wait.
fn park_item(mempool: &mut Mempool, item: &Item, reason: Unorderable) -> Option<(WorkId, Unorderable)> {
    let id = WorkId::from_item(item);
    match reason {
        Unorderable::Waiting(Wait::Time(time_ms)) => mempool.park_batch(id, Condition::Time(time_ms)),
        Unorderable::Waiting(Wait::Predecessor(key)) => mempool.park_batch(id, Condition::Predecessor(key)),
        reason => return Some((id, reason)),
    }
    None
}
