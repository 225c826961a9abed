//! Measures how long work has waited for the leader or in a lane, and repeats or refuses what is overdue.

use meridel_types::{ErrorCode, Item};

use crate::{
    Fallible, LaneId, Message, Replica, SizeClass, Store, Work,
    data_path::{inline_work::Duty, lanes::compute_metering_us, timing::select_reached_value},
    ordering::chain::{Block, Chain},
};

/// An own lane that has stalled for this many timeouts of waiting work starts again.
const RESTART_TIMEOUT_COUNT: u64 = 3;
/// On full links of 10 Mbit/s, one of 31 lanes can take this long for a few batches.
const MIN_CONGESTED_STARVATION_US: u64 = 2_500_000;
/// A batch waits this many view timeouts for a predecessor that this node has not seen.
const PREDECESSOR_TIMEOUT_COUNT: u64 = 2;
/// A backoff does not fall while the ledger is idle.
const MAX_PREDECESSOR_TIMEOUT_US: u64 = 3_000_000;

fn compute_predecessor_timeout_us(timeout_us: u64) -> u64 {
    MAX_PREDECESSOR_TIMEOUT_US.min(PREDECESSOR_TIMEOUT_COUNT * timeout_us)
}

/// Returns true if the newest block of `view` had to be pulled whole.
fn lacks_cuts(chain: &Chain, view: u64) -> bool {
    chain.get_blocks().last().is_some_and(|block| block.proposal.header.view == view && block.lanes.is_none())
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct WaitLimits {
    /// The time that the leader may take to propose work, without the backoff.
    pub proposal_us: u64,
    /// The time after which work is overdue, with the backoff.
    pub timeout_us: u64,
}

/// The longest waits of the work that the leader could propose.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Waits {
    /// Includes the work that this node watches for other members.
    pub longest_us: u64,
    pub own_us: u64,
}

impl<S: Store> Replica<S> {
    /// Only work that can be ordered now waits, and its timer restarts in each view.
    pub(crate) fn review_waits(&mut self, limits: WaitLimits) -> Fallible<Waits> {
        let (now_us, is_halted) = (self.now.monotonic_us, self.chain.ledger.is_halted());
        self.packets.record_tick(self.has_waiting_work(), now_us);
        self.release_batches_if_lagging();
        let (is_following, mut waits) = (self.is_following(), Waits::default());
        if is_halted || !is_following {
            self.outbox.restart_timers(now_us);
            self.lanes.restart_timers();
            self.restart_large_batch_timer();
            if !is_halted {
                self.refuse_overdue_entries(limits.timeout_us);
            }
        } else {
            self.review_outbox(limits)?;
            waits.own_us = self.measure_batch_wait_us(limits);
        }
        if is_following && self.inline_work.get_count() > 0 {
            self.review_inline_work(limits)?;
            let (longest_us, own_us) = self.inline_work.measure_waits_us(is_halted, now_us);
            waits = Waits { longest_us, own_us: waits.own_us.max(own_us) };
        }
        if is_following && !is_halted {
            waits.longest_us =
                waits.longest_us.max(limits.proposal_us * self.measure_omission_percent() / 100);
        }
        waits.longest_us = waits.longest_us.max(waits.own_us);
        // While other lanes serve this node, it only complains. A handover costs it a catch-up, and everybody a pause.
        if self.outbox.is_bypassing(now_us)
            && lacks_cuts(&self.chain, self.view.number)
            && self.inline_work.get_count() == 0
            && !self.lanes.has_own_large_work()
        {
            waits.own_us =
                self.outbox.measure_service_wait_us(now_us).saturating_sub(self.compute_base_timeout_us());
        }
        Ok(waits)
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

    /// Returns how long the own batches have waited for a proposal. A correct leader spaces large ones.
    fn measure_batch_wait_us(&mut self, limits: WaitLimits) -> u64 {
        let now_us = self.now.monotonic_us;
        if !self.has_lanes() {
            // That wait ends with the commit, which the view timer covers once the batch has been proposed.
            let wait_us =
                self.outbox.measure_wait_us(now_us).unwrap_or(0).max(self.measure_large_batch_wait_us());
            return wait_us.saturating_sub(self.compute_base_timeout_us());
        }
        let metering_us =
            compute_metering_us(2 << 20, self.pacing.get_credit_bytes(), self.pacing.get_prepare_us());
        let waits_us =
            [(SizeClass::Small, 0), (SizeClass::Large, metering_us)].map(|(class, allowance_us)| {
                let wait_us =
                    self.lanes.measure_wait_us(class, now_us).unwrap_or(0).saturating_sub(allowance_us);
                if wait_us >= RESTART_TIMEOUT_COUNT * limits.timeout_us {
                    self.count_event("lane_restarts");
                    self.lanes.restart_own_lane(class);
                    self.outbox.repeat_placements(|carrier| carrier == self.config.bank, now_us);
                }
                wait_us
            });
        let own_lane = self.find_voter(self.config.bank).map(|voter| LaneId::new(voter, SizeClass::Small));
        let is_named =
            |block: &Block| block.get_held_ranges().iter().any(|range| Some(range.lane) == own_lane);
        if waits_us[0] < limits.proposal_us && self.chain.get_blocks().any(is_named) {
            self.outbox.end_bypass();
        } else if self.outbox.review_own_lane(
            waits_us[0],
            limits,
            lacks_cuts(&self.chain, self.view.number),
            now_us,
        ) {
            self.count_event("bypassed_lanes");
        }
        waits_us[0].max(waits_us[1]).max(self.measure_credit_wait_us())
    }

    /// Returns how long the leader has withheld the credit that this node's backlog needs. The least credit keeps
    /// every timer quiet, and can leave the links idle.
    fn measure_credit_wait_us(&mut self) -> u64 {
        let timing = self.get_timing();
        let is_withheld = !self.is_leader()
            && self.lanes.is_active()
            && self.outbox.has_backlog(SizeClass::Small)
            && self.pacing.is_credit_withheld(self.lanes.get_window_bytes(SizeClass::Small), &timing);
        let since_us = &mut self.view.credit_withheld_since_us;
        *since_us = is_withheld.then(|| since_us.unwrap_or(timing.now_us));
        // A correct leader needs a few round trips to restore its credit after a pause.
        since_us.map_or(0, |since_us| (timing.now_us - since_us).saturating_sub(timing.timeout_us))
    }

    /// A backlog that has expired, or has committed elsewhere, would otherwise cost a timeout for each window of it.
    fn remove_unorderable_entries(&mut self, timeout_us: u64) -> Fallible {
        for id in self.outbox.scan_old_entries(timeout_us, self.now.monotonic_us) {
            self.check_entry(id)?;
        }
        Ok(())
    }

    fn refuse_overdue_entries(&mut self, timeout_us: u64) {
        let now_us = self.now.monotonic_us;
        for (id, error) in self.outbox.take_refusals(compute_predecessor_timeout_us(timeout_us), now_us) {
            self.add_to_counter("overload_refusals", (error.code == ErrorCode::Overloaded).into());
            self.answer_waiters(id, error.into());
        }
    }

    fn review_outbox(&mut self, WaitLimits { proposal_us, timeout_us }: WaitLimits) -> Fallible {
        let now_us = self.now.monotonic_us;
        self.remove_unorderable_entries(proposal_us)?;
        self.outbox.record_own_large_progress(self.lanes.get_large_progress_us());
        for id in self.outbox.collect_late_entries(timeout_us, now_us) {
            if self.recheck_entry(id, true)? {
                self.count_event("late_placements");
                self.outbox.repeat_entry(id, now_us);
            }
        }
        // A state sync commits entries that the outbox does not see.
        for id in self.outbox.list_orphans(compute_predecessor_timeout_us(timeout_us), now_us) {
            self.check_entry(id)?;
        }
        self.refuse_overdue_entries(timeout_us);
        if now_us >= self.view.next_starvation_check_us {
            // A copy for every voter helps against neither a silent leader nor full links.
            let mut starved_us = timeout_us.max(self.compute_base_timeout_us() * 3 / 2);
            if self.outbox.is_congested(now_us) {
                starved_us = MIN_CONGESTED_STARVATION_US.max(3 * starved_us);
            }
            for id in self.outbox.find_starved_entries(starved_us, now_us) {
                self.view.next_starvation_check_us = now_us + timeout_us / 4;
                if self.recheck_entry(id, false)?
                    && let Some(batch) = self.outbox.find_batch(&id).cloned()
                {
                    self.outbox.record_sharing(id);
                    self.inline_work.insert_work(
                        Work::Item(Item::Batch(batch)),
                        self.config.bank,
                        Duty::Own,
                        now_us,
                    );
                }
            }
        }
        Ok(())
    }

    /// Sends the clients of a node that lags to another one. Their batches may still commit.
    fn release_batches_if_lagging(&mut self) {
        let now_us = self.now.monotonic_us;
        let voters = self.epoch.other_voters.iter().filter_map(|bank| self.peers.by_bank.get(bank));
        let sizes = voters.filter(|peer| peer.is_connected).map(|peer| peer.progress.ledger_size);
        let claimed_size =
            select_reached_value(sizes, usize::from(self.epoch.membership.get_fault_bound()) + 1);
        if self.catch_up.lag.record_sizes(self.chain.ledger.get_size(), claimed_size, now_us) {
            let error = ErrorCode::Unavailable.with("the node is over a second behind the ledger, and the request may still take effect; repeat it through another node");
            self.refuse_waiting_receipts(&error);
            let mut ids = self.outbox.list_entries();
            // One missed staged batch causes such a lag, and a withdrawn offer wastes every copy of its batch.
            ids.retain(|id| !self.staging.has_offer(id));
            for id in ids {
                self.outbox.remove_entry(id, now_us);
                self.answer_waiters(id, error.clone().into());
            }
        }
    }

    fn review_inline_work(&mut self, WaitLimits { proposal_us, timeout_us }: WaitLimits) -> Fallible {
        let (now_us, is_halted) = (self.now.monotonic_us, self.chain.ledger.is_halted());
        // Proofs and motions cost signature checks.
        if now_us >= self.view.next_recheck_us {
            for item in self.inline_work.collect_waiting_items(proposal_us / 2, is_halted, now_us) {
                self.view.next_recheck_us = now_us + proposal_us / 2;
                self.recheck_inline_item(&item)?;
            }
        }
        let work = self.inline_work.take_overdue(timeout_us, is_halted, now_us);
        if !work.is_empty() {
            self.count_event("overdue_broadcasts");
            self.send_to_voters(Message::Forward { work, is_overdue: true });
        }
        Ok(())
    }
}
