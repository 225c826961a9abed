//! Measures how long work has waited for the leader or in a lane, and repeats or refuses what is overdue.

mod omissions;
#[cfg(test)]
mod tests;

use meridel_types::Item;
use omissions::Omissions;
pub(crate) use omissions::ProposedBlock;

use crate::{
    Fallible, Message, SizeClass, TableReader, Work,
    data_path::{
        context::{Action, Context, PeerView},
        inline_work::{Duty, InlineWork},
        item_checker::ItemChecker,
        lanes::{Lanes, MAX_LARGE_BATCH_BYTES, compute_metering_us},
        outbox::{Outbox, QUEUED_TIMEOUT_US},
        pacing::Pacing,
        staging::{Staging, TransferProgress},
        timing::Timing,
    },
};

/// An own lane that has stalled for this many timeouts of waiting work starts again.
const RESTART_TIMEOUT_COUNT: u64 = 3;
/// On full links a handover is due after three timeouts too. It must come first, because a restart withdraws its
/// cause, and sends again what a quorum holds.
const CONGESTED_RESTART_FACTOR: u64 = 2;
/// A batch waits this many view timeouts for a predecessor that this node has not seen.
const PREDECESSOR_TIMEOUT_COUNT: u64 = 2;
/// A backoff does not fall while the ledger is idle.
const MAX_PREDECESSOR_TIMEOUT_US: u64 = 3_000_000;

#[derive(Clone, Copy, Debug)]
pub(crate) struct WaitLimits {
    /// The time that the leader may take to propose work, without the backoff.
    pub proposal_us: u64,
    /// The time after which work is overdue, with the backoff.
    pub timeout_us: u64,
}

impl WaitLimits {
    fn compute_predecessor_timeout_us(&self) -> u64 {
        MAX_PREDECESSOR_TIMEOUT_US.min(PREDECESSOR_TIMEOUT_COUNT * self.timeout_us)
    }
}

/// The longest waits of the work that the leader could propose.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Waits {
    /// Includes the work that this node watches for other members.
    pub longest_us: u64,
    pub own_us: u64,
}

/// The components that hold waiting work.
pub(crate) struct WaitingWork<'a> {
    pub outbox: &'a mut Outbox,
    pub lanes: &'a mut Lanes,
    pub staging: &'a mut Staging,
    pub inline_work: &'a mut InlineWork,
}

/// What a review reads besides the waiting work.
pub(crate) struct WaitContext<'a> {
    pub context: &'a Context,
    pub limits: WaitLimits,
    pub pacing: &'a Pacing,
    pub transfer: TransferProgress,
    pub block_interval_us: u64,
    /// This node has completed its recovery, and holds every committed entry that it knows of.
    pub is_following: bool,
    /// A block awaits its commit, or a faulty relay may have withheld one.
    pub is_block_under_way: bool,
    /// The last commit was quick, no backoff remains, and no peer is ahead.
    pub are_commits_timely: bool,
    /// The newest block of the view had to be pulled whole.
    pub lacks_cuts: bool,
    /// An uncommitted block names the own small lane.
    pub is_own_lane_named: bool,
}

/// The state of one view.
#[derive(Debug, Default)]
pub(crate) struct WaitMonitor {
    /// With lanes, since when this node has had a backlog while the leader withholds credit.
    credit_withheld_since_us: Option<u64>,
    /// Used without lanes.
    omissions: Omissions,
    next_starvation_check_us: u64,
    next_recheck_us: u64,
}

fn refuse_overdue_entries(outbox: &mut Outbox, limits: WaitLimits, now_us: u64, actions: &mut Vec<Action>) {
    for (id, error) in outbox.take_refusals(limits.compute_predecessor_timeout_us(), now_us) {
        actions.extend([Action::count_refusal(&error), Action::AnswerEntry { id, reason: error.into() }]);
    }
}

impl WaitMonitor {
    /// Runs at a follower without lanes.
    pub fn record_block(&mut self, block: &ProposedBlock, outbox: &Outbox, now_us: u64) {
        self.omissions.record_block(block, outbox, now_us);
    }

    /// Only work that can be ordered now waits, and its timer restarts in each view.
    pub fn review_work(
        &mut self,
        mut work: WaitingWork,
        checker: &ItemChecker<impl TableReader>,
        peers: &impl PeerView,
        input: &WaitContext,
    ) -> Fallible<(Waits, Vec<Action>)> {
        let (&WaitContext { context, limits, .. }, mut actions) = (input, Vec::new());
        let (Timing { now_us, timeout_us: base_timeout_us, .. }, is_halted) =
            (context.timing, context.is_halted);
        let (is_timed, mut waits) = (input.is_following && !is_halted, Waits::default());
        if is_timed {
            self.review_outbox(&mut work, checker, input, &mut actions)?;
            waits.own_us = if context.has_lanes {
                self.review_own_lanes(&mut work, input, &mut actions)
            } else {
                // That wait ends with the commit, which the view timer covers once the batch has been proposed.
                let large_wait_us = work.staging.measure_wait_us(work.outbox, input.transfer, peers, context);
                work.outbox
                    .measure_wait_us(now_us)
                    .unwrap_or(0)
                    .max(large_wait_us)
                    .saturating_sub(base_timeout_us)
            };
        } else {
            work.outbox.restart_timers(now_us);
            work.lanes.restart_timers();
            work.staging.restart_timer();
            if !is_halted {
                refuse_overdue_entries(work.outbox, limits, now_us, &mut actions);
            }
        }
        if input.is_following && work.inline_work.get_count() > 0 {
            self.recheck_inline_items(work.inline_work, checker, input, &mut actions)?;
            let overdue = work.inline_work.take_overdue(limits.timeout_us, is_halted, now_us);
            if !overdue.is_empty() {
                let message = Message::Forward { work: overdue, is_overdue: true };
                let recipients = peers.get_other_voters().to_vec();
                actions.extend([
                    Action::count_event("overdue_broadcasts"),
                    Action::Send { recipients, message },
                ]);
            }
            let (longest_us, own_us) = work.inline_work.measure_waits_us(is_halted, now_us);
            waits = Waits { longest_us, own_us: waits.own_us.max(own_us) };
        }
        if is_timed && !context.has_lanes && !context.is_leader() {
            let percent =
                self.omissions.measure_percent(work.outbox, input.is_block_under_way, &context.timing);
            waits.longest_us = waits.longest_us.max(limits.proposal_us * percent / 100);
            waits.own_us = waits.own_us.max(self.measure_throttling_us(work.outbox, peers, input));
        }
        waits.longest_us = waits.longest_us.max(waits.own_us);
        // While other lanes serve this node, it only complains. A handover costs it a catch-up, and everybody a pause.
        if work.outbox.is_bypassing(now_us)
            && input.lacks_cuts
            && work.inline_work.get_count() == 0
            && !work.lanes.has_own_large_work()
        {
            waits.own_us = work.outbox.measure_service_wait_us(now_us).saturating_sub(base_timeout_us);
        }
        Ok((waits, actions))
    }

    /// Returns a wait of own work, scaled to `limits.proposal_us`, that neither a queue at the leader nor a slow
    /// network explains. Too few voters may share it, so it leads to a handover. See journal/bugs/throttling-leader.md.
    fn measure_throttling_us(&self, outbox: &Outbox, peers: &impl PeerView, input: &WaitContext) -> u64 {
        let Context { timing, leader, .. } = input.context;
        let has_queues = peers.get_round_trip_us() >= timing.round_trip_us + timing.timeout_us / 8;
        if !input.are_commits_timely || has_queues {
            return 0;
        }
        // The leader can delay its pongs.
        let distance_us = peers.get_distance_us(*leader).min(timing.timeout_us / 2);
        // The block that follows a handoff's arrival may just miss it.
        let min_wait_us = outbox.estimate_upload_us(*leader) + 2 * input.block_interval_us;
        input.limits.proposal_us
            * self.omissions.measure_throttling_percent(outbox, distance_us, min_wait_us, timing)
            / 100
    }

    fn review_outbox(
        &mut self,
        work: &mut WaitingWork,
        checker: &ItemChecker<impl TableReader>,
        &WaitContext { context, limits, .. }: &WaitContext,
        actions: &mut Vec<Action>,
    ) -> Fallible {
        let (outbox, now_us) = (&mut *work.outbox, context.timing.now_us);
        // A backlog that has expired, or has committed elsewhere, would otherwise cost a timeout for each window of it.
        for id in outbox.scan_old_entries(limits.proposal_us, now_us) {
            outbox.check_entry(id, checker, now_us, actions)?;
        }
        outbox.record_own_large_progress(work.lanes.get_large_progress_us());
        for id in outbox.collect_late_entries(limits.timeout_us, now_us) {
            if outbox.check_entry(id, checker, now_us, actions)?.is_some() {
                actions.push(Action::count_event("late_placements"));
                outbox.repeat_entry(id, now_us);
            }
        }
        // A state sync commits entries that the outbox does not see.
        for id in outbox.list_orphans(limits.compute_predecessor_timeout_us(), now_us) {
            outbox.check_entry(id, checker, now_us, actions)?;
        }
        refuse_overdue_entries(outbox, limits, now_us, actions);
        if now_us < self.next_starvation_check_us {
            return Ok(());
        }
        // A copy for every voter helps against neither a silent leader nor full links.
        let mut starved_us = limits.timeout_us.max(context.timing.timeout_us * 3 / 2);
        if outbox.is_congested(now_us) {
            starved_us = QUEUED_TIMEOUT_US.max(3 * starved_us);
        }
        for id in outbox.find_starved_entries(starved_us, now_us) {
            self.next_starvation_check_us = now_us + limits.timeout_us / 4;
            if outbox.check_or_park_entry(id, checker, now_us, actions)?
                && let Some(batch) = outbox.find_batch(&id).cloned()
            {
                outbox.record_sharing(id);
                work.inline_work.insert_work(
                    Work::Item(Item::Batch(batch)),
                    context.own_bank,
                    Duty::Own,
                    now_us,
                );
            }
        }
        Ok(())
    }

    /// Restarts or bypasses an own lane that stalls. Returns how long the own lanes have waited for a proposal.
    fn review_own_lanes(
        &mut self,
        work: &mut WaitingWork,
        input: &WaitContext,
        actions: &mut Vec<Action>,
    ) -> u64 {
        let &WaitContext { context, limits, pacing, .. } = input;
        let Timing { now_us, timeout_us: base_timeout_us, .. } = context.timing;
        // A correct leader spaces large batches.
        let metering_us = compute_metering_us(
            MAX_LARGE_BATCH_BYTES as u64,
            pacing.get_credit_bytes(),
            pacing.get_prepare_us(),
        );
        let factor = if work.outbox.is_congested(now_us) { CONGESTED_RESTART_FACTOR } else { 1 };
        let [small_wait_us, large_wait_us] =
            [(SizeClass::Small, 0), (SizeClass::Large, metering_us)].map(|(class, allowance_us)| {
                let wait_us =
                    work.lanes.measure_wait_us(class, now_us).unwrap_or(0).saturating_sub(allowance_us);
                if wait_us >= factor * RESTART_TIMEOUT_COUNT * limits.timeout_us {
                    actions.push(Action::count_event("lane_restarts"));
                    work.lanes.restart_own_lane(class);
                    work.outbox.repeat_placements(|carrier| carrier == context.own_bank, now_us);
                }
                wait_us
            });
        if small_wait_us < limits.proposal_us && input.is_own_lane_named {
            work.outbox.end_bypass();
        } else if work.outbox.review_own_lane(small_wait_us, limits, input.lacks_cuts, now_us) {
            actions.push(Action::count_event("bypassed_lanes"));
        }
        // The least credit keeps every timer quiet, and can leave the links idle.
        let is_credit_withheld = !context.is_leader()
            && work.lanes.is_active()
            && work.outbox.has_backlog(SizeClass::Small)
            && pacing.is_credit_withheld(work.lanes.get_window_bytes(SizeClass::Small), &context.timing);
        let since_us = is_credit_withheld.then(|| self.credit_withheld_since_us.unwrap_or(now_us));
        self.credit_withheld_since_us = since_us;
        // A correct leader needs a few round trips to restore its credit after a pause.
        let credit_wait_us =
            since_us.map_or(0, |since_us| (now_us - since_us).saturating_sub(base_timeout_us));
        small_wait_us.max(large_wait_us).max(credit_wait_us)
    }

    /// Proofs and motions cost signature checks, and those of a backlog would leave no time to order it.
    fn recheck_inline_items(
        &mut self,
        inline_work: &mut InlineWork,
        checker: &ItemChecker<impl TableReader>,
        &WaitContext { context, limits, .. }: &WaitContext,
        actions: &mut Vec<Action>,
    ) -> Fallible {
        let (now_us, interval_us) = (context.timing.now_us, limits.proposal_us / 2);
        if now_us < self.next_recheck_us {
            return Ok(());
        }
        let item_count = inline_work.get_count();
        for item in inline_work.collect_waiting_items(interval_us, context.is_halted, now_us) {
            self.next_recheck_us = now_us + interval_us;
            if checker.can_verdict_expire(&item)
                && let Err(reason) = checker.check_item(&item)?
            {
                actions.extend(inline_work.refuse_item(&item, reason));
            }
        }
        // Items expire together, and each watched one would first wait for its turn.
        actions.extend((inline_work.get_count() < item_count).then_some(Action::CheckGovernance));
        Ok(())
    }
}
