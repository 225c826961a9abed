//! Detects a frozen or cut-off leader or carrier long before a view timer expires. See journal/silent-leaders.md.
//!
//! While work waits, a quiet leader or carrier is pinged, and is silent if it does not answer in time. A voter
//! reports a silent leader, and one whose view stalls. One stalled connection and f liars must not end a view, so
//! that takes 2f + 1 reports.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use meridel_types::BankId;

use super::context::{Leaders, ViewContext};
use crate::{data_path::timing::select_reached_value, peers::rate_limit::RateLimit, timers::TICK_US};

const MIN_QUIET_US: u64 = 20_000;
/// The time for an answer to a ping, beyond its round trip.
const ANSWER_MARGIN_US: u64 = 20_000;
/// An ordering thread's turns grow with its load: this adds 4 ms at 2,000 batches/s, and 220 ms at 100,000.
const BYTES_PER_S_PER_ALLOWED_US: u64 = 250;
const LOAD_WINDOW_US: u64 = 250_000;
/// A pause is remembered for one to two of these.
const PAUSE_WINDOW_US: u64 = 15_000_000;
/// The share of the usual pause that a peer may be silent for.
const ALLOWED_PAUSE_PERCENT: u64 = 250;
/// The share of the view timeout from which a voter reports a leader that answers, but gets nothing committed.
const STALL_PERCENT: u64 = 60;
const REPORT_LIFETIME_US: u64 = 100_000;
/// Reports cause no backoff, so without a budget a first cut that fills a slow link would end every view.
/// A voter reports this many leaders at once, and one more in each interval.
const REPORT_BURST: u64 = 3;
const REPORT_INTERVAL_US: u64 = 10_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SilenceAction {
    Ping(BankId),
    ReportLeader,
    /// Places the batches again that this carrier holds.
    ReplaceCarrier(BankId),
}

/// The greatest value of the current window of time and of the one before.
#[derive(Clone, Copy, Debug, Default)]
struct WindowedMax {
    window: u64,
    values: [u64; 2],
}

impl WindowedMax {
    fn advance(&mut self, window: u64) {
        match window - std::mem::replace(&mut self.window, window) {
            0 => {}
            1 => self.values = [0, self.values[0]],
            _ => self.values = [0; 2],
        }
    }

    fn get_max(&self) -> u64 {
        self.values[0].max(self.values[1])
    }
}

#[derive(Clone, Copy, Debug)]
struct Probe {
    sent_us: u64,
    /// Since when the peer has been quiet although work waited.
    quiet_since_us: u64,
    /// A later answer shows a pause.
    expected_us: u64,
    /// Follows the load when the ping left, because the load ends if the leader pauses.
    load_allowance_us: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Activity {
    heard_us: u64,
    probe: Option<Probe>,
    is_silent: bool,
    longest_pause_us: WindowedMax,
}

#[derive(Debug, Default)]
pub(super) struct SilenceDetector {
    voters: BTreeMap<BankId, Activity>,
    work_since_us: Option<u64>,
    next_review_us: u64,
    /// The end of this node's own last pause, before which no missing answer counts.
    resumed_us: u64,
    /// The first and the last of the prepare certificates that have followed each other without a gap.
    certified_us: (u64, u64),
    /// The view timeout. The view timers cover a longer silence, which is thus no pause.
    max_pause_us: u64,
    committed_bytes: u64,
    window_bytes: WindowedMax,
    /// When each voter, this node included, last reported the current leader.
    reports_us: BTreeMap<BankId, u64>,
    has_seen_stall: bool,
    /// The allowance for the load before the current stall.
    stall_allowance_us: u64,
    budget: RateLimit,
}

fn compute_quiet_us(context: &ViewContext) -> u64 {
    MIN_QUIET_US.max(2 * context.block_interval_us)
}

impl SilenceDetector {
    /// Runs for every message of a voter.
    pub fn record_message(&mut self, voter: BankId, now_us: u64) {
        let (activity, (first_us, last_us)) = (self.voters.entry(voter).or_default(), self.certified_us);
        // Each voter votes on each block, so a gap while others were certifying blocks is a pause.
        let mut pause_us = last_us.saturating_sub(activity.heard_us.max(first_us));
        if let Some(probe) = activity.probe.take().filter(|probe| now_us > probe.expected_us) {
            pause_us = pause_us.max(now_us - probe.quiet_since_us);
        }
        (activity.heard_us, activity.is_silent) = (now_us, false);
        if pause_us > 0 {
            self.record_pause(voter, pause_us, now_us);
        }
    }

    fn record_pause(&mut self, voter: BankId, pause_us: u64, now_us: u64) {
        if pause_us < self.max_pause_us {
            let longest = &mut self.voters.entry(voter).or_default().longest_pause_us;
            longest.advance(now_us / PAUSE_WINDOW_US);
            longest.values[0] = longest.values[0].max(pause_us);
        }
    }

    pub fn record_certificate(&mut self, context: &ViewContext) {
        let (first_us, last_us) = self.certified_us;
        let has_gap = context.now_us > last_us + compute_quiet_us(context);
        self.certified_us = (if has_gap { context.now_us } else { first_us }, context.now_us);
    }

    /// Runs for a voter's report against the leader of the current view.
    pub fn record_report(&mut self, voter: BankId, now_us: u64) {
        self.reports_us.insert(voter, now_us);
    }

    /// Returns true if `voter` has ignored a ping, while blocks were certified or 2f + 1 voters reported it.
    pub fn is_silent(&self, voter: BankId) -> bool {
        self.voters.get(&voter).is_some_and(|activity| activity.is_silent)
    }

    /// Returns true if 2f + 1 voters report the leader, and thus more than f correct ones.
    pub fn is_leader_reported(&self, context: &ViewContext) -> bool {
        let reports =
            self.reports_us.values().filter(|time_us| context.now_us < **time_us + REPORT_LIFETIME_US);
        reports.count() > 2 * usize::from(context.fault_bound)
    }

    pub fn end_view(&mut self, context: &ViewContext) {
        let is_recent = |time_us: &u64| context.now_us < time_us + context.base_timeout_us;
        if self.is_leader_reported(context) || self.reports_us.get(&context.own_bank).is_some_and(is_recent) {
            self.budget.try_acquire(context.now_us, REPORT_INTERVAL_US, REPORT_BURST);
        }
    }

    pub fn reset_view(&mut self) {
        (self.reports_us, self.has_seen_stall) = Default::default();
    }

    /// Returns when [`Self::review_peers`] must run again, or `None` if no work waited at the last review.
    pub fn get_deadline_us(&self) -> Option<u64> {
        self.work_since_us.map(|_| self.next_review_us)
    }

    /// Runs while no work waits.
    pub fn stop_watching(&mut self) {
        self.work_since_us = None;
    }

    /// Runs while work waits. `carriers` hold batches of this node. `can_report` is false on slow links.
    pub fn review_peers(
        &mut self,
        context: &ViewContext,
        leaders: &impl Leaders,
        carriers: &[BankId],
        can_report: bool,
    ) -> Vec<SilenceAction> {
        let (now_us, mut actions) = (context.now_us, Vec::new());
        self.record_review(context);
        let mut watched = [&[context.leader], carriers].concat();
        let is_suspected = |carrier: &&BankId| leaders.is_suspected(**carrier, context.base_timeout_us);
        actions.extend(
            carriers.iter().filter(is_suspected).map(|carrier| SilenceAction::ReplaceCarrier(*carrier)),
        );
        let leader_probe = self.voters.get(&context.leader).and_then(|activity| activity.probe);
        if leader_probe.is_some_and(|probe| now_us > probe.expected_us) {
            // The next leaders may be at the same site.
            watched.extend((1..REPORT_BURST).map(|offset| leaders.find_leader(context.view + offset)));
        }
        for voter in watched.into_iter().filter(|voter| *voter != context.own_bank) {
            let round_trip_us = context.loaded_round_trip_us.max(leaders.get_round_trip_us(voter));
            let Some(Probe { sent_us, quiet_since_us, load_allowance_us, .. }) =
                self.probe_if_quiet(context, voter, round_trip_us, &mut actions)
            else {
                continue;
            };
            let answer_us = round_trip_us.max(context.prepare_us) + ANSWER_MARGIN_US + load_allowance_us;
            let silent_us = (sent_us.max(self.resumed_us) + answer_us)
                .max(quiet_since_us + self.compute_allowed_pause_us(context));
            if !self.has_passed(silent_us, now_us) {
                continue;
            }
            // From the view timeout on, this node complains instead.
            if voter == context.leader && can_report && now_us < sent_us + context.base_timeout_us {
                actions.extend(self.poll_report(context));
            }
            // Otherwise this node's own link may have stalled, or all links may have filled.
            let is_passed_over = self.certified_us.1 > sent_us + round_trip_us;
            if is_passed_over || (voter == context.leader && self.is_leader_reported(context)) {
                self.voters.entry(voter).or_default().is_silent = true;
                actions.extend(carriers.contains(&voter).then_some(SilenceAction::ReplaceCarrier(voter)));
            }
        }
        actions
    }

    /// Runs at each tick. `stall_us` is the longest wait of a block for its commit, or of own work for a block.
    pub fn review_stall(&mut self, context: &ViewContext, stall_us: u64) -> Option<SilenceAction> {
        if stall_us < context.base_timeout_us / 4 {
            self.stall_allowance_us = self.compute_load_allowance_us();
        }
        let limit_us = (context.base_timeout_us * STALL_PERCENT / 100 + self.stall_allowance_us)
            .max(context.loaded_round_trip_us + self.compute_allowed_pause_us(context));
        let watched_us = context.now_us - self.work_since_us?.max(self.resumed_us);
        // From the view timeout on, this node complains instead.
        if context.is_leader() || stall_us.min(watched_us) < limit_us || stall_us >= context.base_timeout_us {
            return None;
        }
        self.has_seen_stall = true;
        self.poll_report(context)
    }

    /// Returns true if the view ends by reports, and this node has seen it stall.
    pub fn has_reported_stall(&self, context: &ViewContext) -> bool {
        self.has_seen_stall && self.is_leader_reported(context)
    }

    fn record_review(&mut self, context: &ViewContext) {
        let now_us = context.now_us;
        self.max_pause_us = context.base_timeout_us;
        if self.work_since_us.is_some() && now_us > self.next_review_us + TICK_US {
            // Answers may be unread, and peers on the same host have paused too.
            self.record_pause(context.own_bank, now_us - self.next_review_us, now_us);
            self.resumed_us = now_us;
        }
        self.work_since_us.get_or_insert(now_us);
        self.next_review_us = now_us + TICK_US;
        self.window_bytes.advance(now_us / LOAD_WINDOW_US);
        self.window_bytes.values[0] +=
            context.committed_bytes - std::mem::replace(&mut self.committed_bytes, context.committed_bytes);
    }

    /// Schedules a review for `time_us` if that is still ahead.
    fn has_passed(&mut self, time_us: u64, now_us: u64) -> bool {
        if now_us < time_us {
            self.next_review_us = self.next_review_us.min(time_us);
        }
        now_us >= time_us
    }

    /// Returns the unanswered ping of `voter`, if an earlier review has sent one.
    fn probe_if_quiet(
        &mut self,
        context: &ViewContext,
        voter: BankId,
        round_trip_us: u64,
        actions: &mut Vec<SilenceAction>,
    ) -> Option<Probe> {
        let (now_us, activity) = (context.now_us, *self.voters.entry(voter).or_default());
        if activity.probe.is_some() {
            return activity.probe;
        }
        let (quiet_us, (first_us, last_us)) = (compute_quiet_us(context), self.certified_us);
        let quiet_since_us = activity.heard_us.max(self.work_since_us?);
        // Between single blocks, a voter's next message is a round trip away.
        let has_steady_blocks = last_us >= first_us + quiet_us && last_us + quiet_us >= quiet_since_us;
        let due_us = quiet_since_us + quiet_us + if has_steady_blocks { 0 } else { round_trip_us };
        if self.has_passed(due_us, now_us) {
            let expected_us = now_us + round_trip_us + ANSWER_MARGIN_US / 2;
            let probe = Probe {
                sent_us: now_us,
                quiet_since_us: now_us - quiet_us,
                expected_us,
                load_allowance_us: self.compute_load_allowance_us(),
            };
            self.voters.entry(voter).or_default().probe = Some(probe);
            actions.push(SilenceAction::Ping(voter));
        }
        None
    }

    fn compute_load_allowance_us(&self) -> u64 {
        self.window_bytes.get_max() * (1_000_000 / LOAD_WINDOW_US) / BYTES_PER_S_PER_ALLOWED_US
    }

    /// Where many hosts pause, the next leader would too. A few slow hosts buy no time, for themselves or for others.
    fn compute_allowed_pause_us(&mut self, context: &ViewContext) -> u64 {
        let pauses_us = self.voters.values_mut().map(|activity| {
            activity.longest_pause_us.advance(context.now_us / PAUSE_WINDOW_US);
            activity.longest_pause_us.get_max()
        });
        select_reached_value(pauses_us, usize::from(context.fault_bound) / 2 + 1) * ALLOWED_PAUSE_PERCENT
            / 100
    }

    fn poll_report(&mut self, context: &ViewContext) -> Option<SilenceAction> {
        let last_us = self.reports_us.get(&context.own_bank);
        let is_due = last_us.is_none_or(|last_us| context.now_us >= last_us + REPORT_LIFETIME_US / 2)
            && self.budget.can_pay(context.now_us, REPORT_INTERVAL_US, REPORT_BURST * REPORT_INTERVAL_US);
        is_due.then(|| {
            self.record_report(context.own_bank, context.now_us);
            SilenceAction::ReportLeader
        })
    }
}
