//! Routes admitted work onwards: to a lane or the leader, through the reviews of its wait, and out at its commit.

use meridel_types::{ErrorCode, ExecutedEntry};

use super::KnownPeers;
use crate::{
    Fallible, LaneId, Message, Replica, SizeClass, Store,
    data_path::{
        carrier::SenderRole,
        context::{Action, Context},
        inline_work::compute_debtor_key,
        item_checker::ItemChecker,
        lane_capacity::LaneCapacity,
        outbox::{Reliability, Route},
        staging::TransferProgress,
        timing::select_reached_value,
        waits::{WaitContext, WaitLimits, WaitingWork, Waits},
    },
    message::compute_marker_key,
    ordering::chain::{Block, get_block_key},
    peers::Peer,
};

impl<S: Store> Replica<S> {
    /// Gives the backlog to lanes, and fills the own ones. Nothing advances in a halt.
    pub(crate) fn place_batches(&mut self) {
        let now_us = self.now.monotonic_us;
        self.packets.update_medians(now_us);
        self.follow_longer_route();
        self.packets.detect_stalls(self.compute_spacing_us(), now_us);
        let (context, interval_us) = (self.build_data_path_context(), self.choose_block_interval_us());
        let limits = self.pacing.compute_limits();
        self.lanes.set_limits(&limits);
        self.outbox.set_load_bytes(limits.origin_bytes);
        self.carrier.set_min_allowance_bytes(limits.allowance_bytes);
        self.lanes.update_window(interval_us, &context.timing);
        self.pacing.set_congested(self.outbox.is_congested(now_us));
        self.outbox.set_conditions(context.has_lanes, context.timing.timeout_us);
        self.outbox.release_postponed(now_us, now_us);
        self.carrier.drop_expired_records(now_us);
        if context.is_halted {
            return self.continuity.record_halt();
        } else if self.chain.is_detached() {
            return;
        }
        let (credit_bytes, mut actions) = (self.pacing.get_granted_bytes(), Vec::new());
        for class in SizeClass::ALL {
            self.carrier.fill_lane(&mut self.lanes, class, credit_bytes, now_us);
            if !self.outbox.has_backlog(class) {
                continue;
            }
            let (routes, peers) = (
                self.list_routes(class, &context),
                KnownPeers::new(&self.epoch, &self.peers, &self.inbound, now_us),
            );
            let mut handoff_count = 0;
            for (carrier, batch) in self.outbox.place_batches(class, routes, now_us) {
                if self.staging.needs_offer(&batch, &context) {
                    self.staging.offer_batch(batch);
                } else if carrier == context.own_bank {
                    self.carrier.push_batch(carrier, SenderRole::Own, batch, now_us);
                } else {
                    handoff_count += 1;
                    actions.extend(self.packets.hand_off_batch(
                        carrier,
                        batch,
                        interval_us,
                        &peers,
                        &context,
                    ));
                }
            }
            actions.extend(
                (handoff_count > 0)
                    .then_some(Action::AddToCounter { name: "handoffs", amount: handoff_count }),
            );
            self.carrier.fill_lane(&mut self.lanes, class, credit_bytes, now_us);
        }
        self.perform_data_path_actions(actions);
    }

    fn follow_longer_route(&mut self) {
        let (distance_us, now_us) = (self.peers.get_distance_us(), self.now.monotonic_us);
        let find_held_us = || {
            self.lanes
                .find_held_us()
                .max(self.forwarding.find_held_us())
                .max(self.bulk.get_held_us())
                .max(self.staging.get_held_us())
        };
        if let Some(start_us) = self.packets.detect_longer_route(find_held_us, distance_us, now_us) {
            self.peers.drop_round_trips_before(start_us);
            self.count_event("longer_routes");
        }
    }

    fn list_routes(&mut self, class: SizeClass, context: &Context) -> Vec<Route> {
        let now_us = context.timing.now_us;
        let peers = KnownPeers::new(&self.epoch, &self.peers, &self.inbound, now_us);
        if !context.has_lanes {
            let block_bytes = self.config.settings.target_block_bytes as u64;
            let build_route = || self.outbox.build_leader_route(context.leader, class, block_bytes, now_us);
            return Vec::from_iter(context.has_leader_route(&peers).then(build_route));
        }
        let rate_owner = |bank, lane| {
            // Its placements are taken back at each review.
            let is_catching_up = self.peers.find_peer(bank).is_some_and(Peer::is_catching_up);
            if self.inline_work.has_proof(bank) || self.pacemaker.is_silent(bank) || is_catching_up {
                Reliability::Unusable
            } else if self.packets.is_stalling(bank, now_us) || self.pulls.is_withheld(lane) {
                Reliability::Unreliable
            } else {
                Reliability::Reliable
            }
        };
        let capacity = LaneCapacity { lanes: &self.lanes, carrier: &self.carrier, pacing: &self.pacing };
        self.outbox.list_lane_routes(class, &capacity, rate_owner, &peers, context)
    }

    /// Sends the inline work that is new to the leader, and repeats what it may have dropped.
    pub(crate) fn forward_inline_work(&mut self) {
        if self.inline_work.get_count() > 0 && self.peers.is_connected(self.view.leader) {
            let (interval_us, has_failure) =
                (self.compute_forward_interval_us(), self.pacemaker.has_recent_failure());
            let work = self.inline_work.take_forwards(interval_us, has_failure, self.now.monotonic_us);
            if !work.is_empty() {
                self.send_to(self.view.leader, Message::Forward { work, is_overdue: false });
            }
        }
    }

    pub(crate) fn review_waits(&mut self, limits: WaitLimits) -> Fallible<Waits> {
        let now_us = self.now.monotonic_us;
        self.packets.record_tick(self.has_waiting_work(), now_us);
        self.release_batches_if_lagging();
        let is_commit_overdue =
            self.pacemaker.measure_commit_wait_us(now_us) >= self.compute_base_timeout_us();
        if self.outbox.excuse_outage(is_commit_overdue || self.epoch.signer.has_timed_out(), now_us) {
            // A restart of the own lane would discard what the other voters hold of it.
            self.lanes.restart_timers();
        }
        let own_lane = self.find_voter(self.config.bank).map(|voter| LaneId::new(voter, SizeClass::Small));
        let is_named =
            |block: &Block| block.get_held_ranges().iter().any(|range| Some(range.lane) == own_lane);
        let is_pulled_whole =
            |block: &Block| block.proposal.header.view == self.view.number && block.lanes.is_none();
        let input = WaitContext {
            context: &self.build_data_path_context(),
            limits,
            pacing: &self.pacing,
            transfer: TransferProgress {
                committed_bytes: self.peers.get_committed_bytes(),
                is_uploading_to_leader: self.bulk.has_queued(self.view.leader),
            },
            block_interval_us: self.choose_block_interval_us(),
            is_following: self.is_following(),
            is_block_under_way: self.pacemaker.is_awaiting_commit() || self.catch_up.is_behind(),
            are_commits_timely: self.pacemaker.is_committing_quickly() && !self.catch_up.is_behind(),
            lacks_cuts: self.chain.get_blocks().last().map_or(self.view.is_root_pulled, is_pulled_whole),
            is_own_lane_named: self.chain.get_blocks().any(is_named),
        };
        let checker = ItemChecker::new(&self.chain.ledger, self.storage.get_table(), self.now.unix_ms);
        let peers = KnownPeers::new(&self.epoch, &self.peers, &self.inbound, now_us);
        let Self { outbox, lanes, staging, inline_work, .. } = self;
        let work = WaitingWork { outbox, lanes, staging, inline_work };
        let (waits, actions) = self.view.waits.review_work(work, &checker, &peers, &input)?;
        self.perform_data_path_actions(actions);
        Ok(waits)
    }

    /// Sends the clients of a node that lags to another one. Their batches may still commit.
    fn release_batches_if_lagging(&mut self) {
        let now_us = self.now.monotonic_us;
        let sizes = self.peers.get_connected_voters(&self.epoch).map(|peer| peer.get_progress().ledger_size);
        let claimed_size =
            select_reached_value(sizes, usize::from(self.epoch.membership.get_fault_bound()) + 1);
        if self.catch_up.record_sizes(self.chain.ledger.get_size(), claimed_size, now_us) {
            let error = ErrorCode::Unavailable.with("the node is over a second behind the ledger, and the request may still take effect; repeat it through another node");
            if self.chain.is_detached() {
                self.outputs.extend(self.requests.refuse_ready_receipts(&error));
            }
            // One missed staged batch causes such a lag, and a withdrawn offer wastes every copy of its batch.
            let answers = self.outbox.refuse_entries(|id, _| !self.staging.has_offer(id), &error, now_us);
            self.perform_data_path_actions(answers);
        }
    }

    /// Must run before the outbox releases the batches of the committed `block`.
    pub(crate) fn measure_latency(&mut self, block: &Block) {
        let key = get_block_key(&block.reference);
        let samples = self.outbox.sample_latencies(&block.executed.entries, key.0);
        self.latency.record_commit(key, block.received_us, &samples, self.now.monotonic_us);
    }

    pub(crate) fn release_committed_batches(&mut self, entries: &[ExecutedEntry]) {
        let watched_debtors = self.inline_work.list_debtors();
        let batches = entries.iter().filter_map(|executed| executed.entry.as_batch());
        for batch in batches.clone() {
            if watched_debtors.contains(&batch.debtor) {
                self.inline_work.remove_key(&compute_debtor_key(batch.debtor));
            }
            self.carrier.record_commit(batch.get_content_hash(), self.now.monotonic_us);
        }
        self.outbox.record_commit(batches, self.now.monotonic_us);
    }

    /// Must run after [`Self::release_committed_batches`] for `block`, so that a carrier knows which
    /// skipped batches are copies of its entries.
    pub(crate) fn release_committed_block(&mut self, block: &Block) {
        let own_index = self.find_voter(self.config.bank);
        for (batch, lane, cause) in block.lanes.iter().flat_map(|lanes| &lanes.skipped) {
            if Some(lane.owner.into()) == own_index {
                self.carrier.record_skip(batch.get_content_hash(), *cause, self.now.monotonic_us);
            }
        }
        for marker in &block.proposal.payload.read_markers {
            self.inline_work.remove_key(&compute_marker_key(marker));
        }
        match &block.lanes {
            Some(lanes) => self.lanes.record_committed(&lanes.held_ranges),
            None => self.lanes.record_unknown_commit(),
        }
    }

    /// Answers, or places again, the own batches that the committed `blocks` have skipped.
    pub(crate) fn resolve_skipped_batches(&mut self, blocks: &[Block]) -> Fallible {
        let (checker, mut actions) =
            (ItemChecker::new(&self.chain.ledger, self.storage.get_table(), self.now.unix_ms), Vec::new());
        for (batch, _, cause) in blocks.iter().flat_map(|block| &block.lanes).flat_map(|lanes| &lanes.skipped)
        {
            actions.push(Action::count_event("skipped_batches"));
            self.outbox.resolve_skip(batch, *cause, &checker, self.now.monotonic_us, &mut actions)?;
        }
        self.perform_data_path_actions(actions);
        Ok(())
    }
}
