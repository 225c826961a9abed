//! The two timers that reveal a slow or censoring leader, and their backoffs: one for a proposed block to
//! commit, and one for waiting work to be proposed.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use meridel_types::BankId;

use super::{
    backoff::ViewBackoff,
    context::ViewContext,
    lateness::{Lateness, Review},
};
use crate::data_path::{
    timing::select_reached_value,
    waits::{WaitLimits, Waits},
};

/// A view has stalled if a block stays uncommitted for this long beyond two view timeouts. Voters that hold a
/// slow block thus complain, and back off, first.
const STALL_MARGIN_US: u64 = 1_500_000;
/// A node whose own links have queues may cause its delays itself, so it waits this many times longer for a handover.
const QUEUED_HANDOVER_FACTOR: u64 = 8;
/// The same queues lengthen its timeout, so the factor raises that wait only up to this.
const MAX_QUEUED_HANDOVER_US: u64 = 1_000_000;
/// A run of failed views also ends with an epoch that closes this long after its last view.
const FAILURE_MEMORY_US: u64 = 2_000_000;

/// The timers that have expired at one review.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Expiry {
    pub has_overdue_commit: bool,
    pub has_overdue_work: bool,
    /// No timer has expired earlier in this view.
    pub is_first: bool,
}

/// What the end of a view says about its leader.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ViewOutcome {
    pub has_entries: bool,
    pub has_invalid_proposal: bool,
    /// Reports have ended the view before a timer could.
    pub has_stalled: bool,
    pub has_inline_batches: bool,
}

#[derive(Debug, Default)]
pub(super) struct ViewTimers {
    /// Since when this node has expected a commit in this view.
    waiting_since_us: Option<u64>,
    has_commit_timer_expired: bool,
    has_work_timer_expired: bool,
    /// When the first timer of the current view expired.
    expiry_us: u64,
    commit_backoff: ViewBackoff,
    work_backoff: ViewBackoff,
    lateness: Lateness,
    /// The length of the current run of short views, which a failed view begins.
    failed_view_count: u64,
    /// When the last view ended within its epoch.
    view_ended_us: u64,
    /// The time of the last commit, if that came within half a timeout.
    quick_commit_us: Option<u64>,
    /// How long each leader's last view has waited for its first cut, whose certificates take long on a slow link.
    first_cut_waits_us: BTreeMap<BankId, u64>,
    /// The median of `first_cut_waits_us`, so that one leader's late cut buys the next ones no time.
    first_cut_us: u64,
    /// A view timeout after this node's links last had queues.
    queued_until_us: u64,
}

impl ViewTimers {
    /// A view starts with a running commit timer, because its leader must propose at once.
    pub fn reset_view(&mut self, now_us: u64) {
        (self.waiting_since_us, self.has_commit_timer_expired, self.has_work_timer_expired) =
            (Some(now_us), false, false);
    }

    /// Runs when this node begins to take part in the view of `context`.
    pub fn start_view(&mut self, context: &ViewContext) {
        self.lateness.enter_view();
        if !context.has_lanes {
            // The timers restart, so the backlog that ended the last view looks on time for three timeouts.
            self.lateness.delay_recovery(context.now_us + 4 * context.base_timeout_us);
        }
    }

    /// Runs after a closing block's commit. Short epochs have no established view and no end of a view, so they would
    /// keep the backoffs of an earlier outage forever.
    pub fn start_epoch(&mut self) {
        let Some(commit_us) = self.quick_commit_us.take() else { return };
        self.commit_backoff.halve();
        self.work_backoff.halve();
        if commit_us >= self.view_ended_us + FAILURE_MEMORY_US {
            self.failed_view_count = 0;
        }
    }

    pub fn is_committing_quickly(&self) -> bool {
        self.quick_commit_us.is_some()
            && self.commit_backoff.get_factor() * self.work_backoff.get_factor() == 1
    }

    pub fn is_awaiting_commit(&self) -> bool {
        self.waiting_since_us.is_some()
    }

    pub fn has_commit_timer_expired(&self) -> bool {
        self.has_commit_timer_expired
    }

    /// Returns true if either timer has expired in this view.
    pub fn has_expired(&self) -> bool {
        self.has_commit_timer_expired || self.has_work_timer_expired
    }

    pub fn follows_failed_view(&self) -> bool {
        self.failed_view_count > 0
    }

    /// Returns true if this view follows a failed one, or if a backoff remains.
    pub fn has_recent_failure(&self) -> bool {
        self.follows_failed_view()
            || self.commit_backoff.get_factor() > 1
            || self.work_backoff.get_factor() > 1
    }

    pub fn get_commit_backoff_factor(&self) -> u64 {
        self.commit_backoff.get_factor()
    }

    pub fn compute_view_timeout_us(&self, context: &ViewContext) -> u64 {
        context.base_timeout_us * self.commit_backoff.get_factor()
    }

    /// Starts the commit timer for a block or a cut of the current view, unless an earlier one has.
    pub fn record_proposal(&mut self, now_us: u64) {
        self.waiting_since_us.get_or_insert(now_us);
    }

    pub fn restart_commit_timer(&mut self, now_us: u64) {
        self.waiting_since_us = Some(now_us);
    }

    /// `wait_us` is the time from the start of the view of `leader` to its first cut.
    pub fn record_first_cut(&mut self, leader: BankId, wait_us: u64) {
        let waits_us = &mut self.first_cut_waits_us;
        waits_us.insert(leader, wait_us);
        self.first_cut_us = select_reached_value(waits_us.values().copied(), waits_us.len() / 2 + 1);
    }

    /// Runs after a commit in the current view. `oldest_pending_us` is the arrival of its oldest uncommitted block.
    pub fn record_commit(&mut self, context: &ViewContext, oldest_pending_us: Option<u64>) {
        let is_within_half_timeout = |since_us: u64| context.now_us - since_us < context.base_timeout_us / 2;
        // The first blocks of a view are quick even under overload, so they prove nothing.
        let is_established = context.get_view_age_us() >= 2 * self.compute_view_timeout_us(context);
        let is_quick = self.waiting_since_us.is_some_and(is_within_half_timeout);
        self.quick_commit_us = is_quick.then_some(context.now_us);
        if is_established && is_quick {
            match context.has_lanes {
                true => self.commit_backoff = ViewBackoff::default(),
                // The time of a block follows its size, so one quick block says little about the next.
                false => self.commit_backoff.reduce(),
            }
        }
        // Otherwise a leader could keep many blocks waiting, and commit one in each timeout.
        let grace_us = if context.has_lanes { self.compute_view_timeout_us(context) / 4 } else { u64::MAX };
        self.waiting_since_us =
            oldest_pending_us.map(|since_us| context.now_us.min(since_us.saturating_add(grace_us)));
    }

    pub fn measure_commit_wait_us(&self, now_us: u64) -> u64 {
        self.waiting_since_us.map_or(0, |since_us| now_us - since_us)
    }

    fn has_waited_for(&self, timeout_us: u64, now_us: u64) -> bool {
        self.waiting_since_us.is_some_and(|since_us| now_us >= since_us + timeout_us)
    }

    /// Returns true if a block has neither committed nor ended the view, as when at most f voters hold it.
    pub fn is_view_stalled(&self, context: &ViewContext) -> bool {
        self.has_waited_for(2 * self.compute_view_timeout_us(context) + STALL_MARGIN_US, context.now_us)
    }

    /// Runs at a follower.
    pub fn poll_expiry(&mut self, context: &ViewContext) -> Expiry {
        let timeout_us = self.compute_view_timeout_us(context);
        // Everything after a view's first block passes through relays, which the leader may have to replace twice.
        let limit_us =
            if context.uses_relays && context.is_certified { timeout_us * 3 / 2 } else { timeout_us };
        let has_overdue_commit = self.has_waited_for(limit_us, context.now_us)
            && find_timed_age_us(context).is_none_or(|age_us| age_us >= limit_us);
        let has_overdue_work = self.lateness.is_overdue();
        let is_first = (has_overdue_commit || has_overdue_work) && !self.has_expired();
        self.has_commit_timer_expired |= has_overdue_commit;
        self.has_work_timer_expired |= has_overdue_work;
        if is_first {
            self.expiry_us = context.now_us;
        }
        Expiry { has_overdue_commit, has_overdue_work, is_first }
    }

    /// Returns true while neither the links nor earlier views suggest that the network is slow.
    pub fn is_network_timely(&self, context: &ViewContext) -> bool {
        self.has_fast_links(context) && self.commit_backoff.get_factor() * self.work_backoff.get_factor() == 1
    }

    fn has_fast_links(&self, context: &ViewContext) -> bool {
        self.first_cut_us < context.base_timeout_us / 6
    }

    /// Returns the time that the leader may take to propose, early in a view that follows a failed one.
    /// There is none on slow links, or after f failures: of f + 1 leaders one is correct.
    fn find_reduced_limit_us(&self, context: &ViewContext) -> Option<u64> {
        let is_reduced = (1..=context.fault_bound.into()).contains(&self.failed_view_count)
            && context.has_lanes
            && is_view_recent(context)
            && self.work_backoff.get_factor() == 1
            && self.has_fast_links(context);
        is_reduced.then(|| context.base_timeout_us / 8 + context.block_interval_us + 2 * self.first_cut_us)
    }

    /// Without lanes a wait ends with the commit, so work needs the commit timer's backoff too.
    fn compute_work_backoff_factor(&self, context: &ViewContext) -> u64 {
        let commit_factor = if context.has_lanes { 1 } else { self.commit_backoff.get_factor() };
        self.work_backoff.get_factor().max(commit_factor)
    }

    /// Returns the interval at which inline work is sent to the leader again.
    pub fn compute_forward_interval_us(&self, context: &ViewContext) -> u64 {
        let factor = if context.has_lanes { 1 } else { self.compute_work_backoff_factor(context) };
        factor * compute_proposal_limit_us(context)
    }

    pub fn compute_wait_limits(&self, context: &ViewContext) -> WaitLimits {
        let proposal_us = compute_proposal_limit_us(context);
        let timeout_us =
            (proposal_us + context.base_timeout_us / 2) * self.compute_work_backoff_factor(context);
        WaitLimits { proposal_us, timeout_us }
    }

    /// Runs at each tick. Returns true if own work has been overdue for long: too few voters share that complaint.
    pub fn record_waits(&mut self, context: &ViewContext, waits: Waits) -> bool {
        let limits = self.compute_wait_limits(context);
        let mut review = Review {
            wait_us: waits.longest_us,
            limit_us: limits.proposal_us,
            tolerance_us: context.base_timeout_us / 2,
            backoff_factor: self.compute_work_backoff_factor(context),
        };
        if context.is_following
            && let Some(reduced_us) = self.find_reduced_limit_us(context)
        {
            review.limit_us = limits.proposal_us.min(reduced_us);
            // Every voter expects the first block, whether or not it has work.
            if !context.is_root_in_view && !context.has_pending_block {
                review.wait_us = context.get_view_age_us();
            }
        }
        review.wait_us = review.wait_us.min(find_timed_age_us(context).unwrap_or(u64::MAX));
        if self.lateness.record_review(review, context.now_us) && context.is_root_in_view {
            self.work_backoff.reduce();
        }
        if context.has_lanes && context.has_queues {
            self.queued_until_us = context.now_us + context.base_timeout_us;
        }
        let factor = if context.now_us < self.queued_until_us { QUEUED_HANDOVER_FACTOR } else { 1 };
        // Without lanes, an earlier handover keeps staged batches on slow links from being ordered.
        let idle_limit_us = limits.timeout_us / if context.has_lanes { 4 } else { 2 };
        let overdue_limit_us = idle_limit_us.max(MAX_QUEUED_HANDOVER_US.min(factor * idle_limit_us));
        waits.own_us >= limits.proposal_us && self.lateness.get_overdue_us() >= overdue_limit_us
    }

    /// Adjusts the backoffs. A quick view change shows that the leader was slow and the network was not.
    pub fn end_view(&mut self, context: &ViewContext, outcome: ViewOutcome) {
        let was_slow = self.has_expired() && context.now_us - self.expiry_us >= context.base_timeout_us / 2;
        (self.view_ended_us, self.quick_commit_us) = (context.now_us, None);
        let was_late = self.lateness.was_late();
        let has_failed =
            self.has_expired() || was_late || outcome.has_invalid_proposal || outcome.has_stalled;
        if outcome.has_stalled {
            self.lateness.exhaust_tolerance(context.base_timeout_us / 2);
        }
        // A missed reduced limit says nothing about the regular one.
        let needs_backoff = was_slow || self.find_reduced_limit_us(context).is_none();
        let earlier_count = if is_view_recent(context) { self.failed_view_count } else { 0 };
        self.failed_view_count = if has_failed || earlier_count > 0 { earlier_count + 1 } else { 0 };
        if !needs_backoff {
            return;
        }
        let fault_bound = context.fault_bound.into();
        // Without lanes the next view gets the whole backlog again, so it must not have less time.
        let keeps_backoff = !context.has_lanes && (has_failed || outcome.has_inline_batches);
        // The last recipients of a slow block see its view end long before their own timer does.
        let is_unproductive = !context.has_lanes && !outcome.has_entries && context.has_pending_block;
        // The first f + 1 complaints end a view, so the voters that were about to complain back off too.
        for (backoff, was_late, was_slow) in [
            (&mut self.commit_backoff, self.has_commit_timer_expired || is_unproductive, was_slow),
            (&mut self.work_backoff, was_late, false),
        ] {
            if was_late {
                backoff.extend(fault_bound, was_slow);
            } else if outcome.has_entries && !keeps_backoff {
                // A view that is handed over early never lasts long enough to reset the backoff.
                backoff.reduce();
            }
        }
    }
}

/// Returns the time for which the view's timers have run, if they have started after the view.
fn find_timed_age_us(context: &ViewContext) -> Option<u64> {
    let allowance_us = context.first_cut_allowance_us;
    (allowance_us > 0).then(|| context.get_view_age_us().saturating_sub(allowance_us))
}

fn is_view_recent(context: &ViewContext) -> bool {
    context.get_view_age_us() < 2 * context.base_timeout_us
}

/// Returns the time that the leader may take to propose work, without the backoff.
fn compute_proposal_limit_us(context: &ViewContext) -> u64 {
    if !context.has_lanes {
        // Work and blocks pass through relays, and only a commit shows that a batch was ordered.
        return 2 * context.base_timeout_us;
    }
    // A leader waits for certificates. It can also delay them, so they count only up to a limit.
    let prepare_us = (2 * context.prepare_us).saturating_sub(2 * context.round_trip_us);
    context.base_timeout_us * 2 / 5 + context.block_interval_us + prepare_us.min(context.base_timeout_us)
}
