//! Hands off all small batches while the leader omits the own lane.

use super::Outbox;
use crate::{
    SizeClass,
    data_path::{leader_budgets::INITIAL_WINDOW_BYTES, waits::WaitLimits},
};

/// Without a commit for this long, the leader may be late with every lane.
const MAX_BYPASS_COMMIT_GAP_US: u64 = 30_000;
/// A bypass of the own lane outlasts its cause by this. The next leader may be faulty too.
const BYPASS_US: u64 = 1_000_000;

impl Outbox {
    /// Hands off all small batches for a while if the leader omits the own lane, which has waited `wait_us` of
    /// `limits`. Returns true if that starts now.
    pub fn review_own_lane(
        &mut self,
        wait_us: u64,
        limits: WaitLimits,
        lacks_cuts: bool,
        now_us: u64,
    ) -> bool {
        // A leader that delays every lane is replaced before this. An earlier bypass would hide its delay from the timers.
        let is_omitted = wait_us >= limits.timeout_us * 5 / 4
            || (lacks_cuts
                && self.measure_wait_us(now_us) >= Some(limits.proposal_us * 5 / 4)
                && now_us >= self.own_lane_resolved_us + limits.proposal_us
                && now_us < self.last_commit_us + MAX_BYPASS_COMMIT_GAP_US);
        let (was_bypassing, own_bank) = (self.is_bypassing(now_us), self.own_bank);
        if (is_omitted && !self.is_congested(now_us)) || (was_bypassing && lacks_cuts) {
            self.bypass_until_us = now_us + BYPASS_US;
            // This node sees commits late, which the window takes for a queue at the carriers.
            self.handoff_limits.raise_window(INITIAL_WINDOW_BYTES);
        }
        let is_new = !was_bypassing && self.is_bypassing(now_us);
        if is_new {
            self.repeat_class_placements(SizeClass::Small, |carrier| carrier == own_bank, now_us);
        }
        is_new
    }

    /// Runs while the leader's cuts name the own small lane.
    pub fn end_bypass(&mut self) {
        self.bypass_until_us = 0;
    }

    pub fn is_bypassing(&self, now_us: u64) -> bool {
        now_us < self.bypass_until_us
    }

    /// Returns the longest wait of a small batch for a lane, or in one.
    pub fn measure_service_wait_us(&self, now_us: u64) -> u64 {
        let debtors = self.classes[0].backlog.list_keys().into_iter();
        let ages_us = debtors.map(|debtor| self.measure_backlog_age_us(SizeClass::Small, debtor));
        ages_us.max().unwrap_or(0) + self.measure_wait_us(now_us).unwrap_or(0)
    }
}
