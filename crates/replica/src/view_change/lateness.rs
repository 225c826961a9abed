//! Sums the time for which the leader has left work late, so that neither one hiccup nor a run of faulty
//! leaders costs more than it must.

use crate::timers::MAX_TICK_GAP_US;

/// Lateness fades this many times more slowly than it grows.
const FADE_DIVISOR: u64 = 16;
/// The backoff falls by a step for this much time in which work is not late without it.
const RECOVERY_STEP_US: u64 = 500_000;

#[derive(Debug, Default)]
pub(crate) struct Lateness {
    /// The sum outlasts a view, so that the next of several faulty leaders has little tolerance left.
    late_us: u64,
    is_overdue: bool,
    /// The time for which work has been on time without a pause.
    on_time_us: u64,
    /// The time for which work has been overdue in this view. It only fades, so a leader gains nothing by a pause.
    overdue_us: u64,
    reviewed_us: u64,
    /// Work counts as on time only from here on.
    recovery_start_us: u64,
    was_late: bool,
}

/// What a review has found.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Review {
    pub wait_us: u64,
    /// Work is late from `limit_us` on, and overdue once it has been late for `tolerance_us` in all.
    pub limit_us: u64,
    pub tolerance_us: u64,
    pub backoff_factor: u64,
}

impl Lateness {
    pub fn is_overdue(&self) -> bool {
        self.is_overdue
    }

    pub fn get_overdue_us(&self) -> u64 {
        self.overdue_us
    }

    /// Returns true if work was late at the last review, by the limit without its backoff.
    pub fn was_late(&self) -> bool {
        self.was_late
    }

    /// Leaves the next leader the same tolerance as after a view that overdue work has ended.
    pub fn exhaust_tolerance(&mut self, tolerance_us: u64) {
        self.late_us = self.late_us.max(tolerance_us);
    }

    pub fn enter_view(&mut self) {
        *self = Self { late_us: self.late_us * 7 / 8, reviewed_us: self.reviewed_us, ..Self::default() };
    }

    /// Keeps the backoff until `time_us`, unless the view ends.
    pub fn delay_recovery(&mut self, time_us: u64) {
        self.recovery_start_us = time_us;
    }

    /// Returns true if the backoff may fall by a step.
    pub fn record_review(&mut self, review: Review, now_us: u64) -> bool {
        let Review { wait_us, limit_us, tolerance_us, backoff_factor } = review;
        let elapsed_us = now_us - std::mem::replace(&mut self.reviewed_us, now_us);
        let (step_us, tolerance_us) = (elapsed_us.clamp(1, MAX_TICK_GAP_US), tolerance_us * backoff_factor);
        let is_late = wait_us >= limit_us * backoff_factor;
        self.late_us = match is_late {
            true => tolerance_us.min(self.late_us + step_us),
            false => self.late_us.saturating_sub(elapsed_us / FADE_DIVISOR),
        };
        self.is_overdue = is_late && self.late_us == tolerance_us;
        self.overdue_us = match self.is_overdue {
            false => self.overdue_us.saturating_sub(elapsed_us / FADE_DIVISOR),
            true => self.overdue_us + step_us,
        };
        self.was_late = wait_us >= limit_us;
        let recovered_count = self.on_time_us / RECOVERY_STEP_US;
        self.on_time_us =
            if self.was_late || now_us < self.recovery_start_us { 0 } else { self.on_time_us + step_us };
        self.on_time_us / RECOVERY_STEP_US > recovered_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the milliseconds until work that is late in `late_ms` of each 100 is overdue, up to 5,000.
    fn measure_overdue_ms(lateness: &mut Lateness, late_ms: u64, backoff_factor: u64) -> u64 {
        let start_us = lateness.reviewed_us;
        let is_overdue = |time_ms: &u64| {
            let wait_us = if (time_ms - 1) % 100 < late_ms { 200_000 } else { 0 };
            let review = Review { wait_us, limit_us: 100_000, tolerance_us: 160_000, backoff_factor };
            lateness.record_review(review, start_us + 1000 * time_ms);
            lateness.is_overdue()
        };
        (1..5_000).find(is_overdue).unwrap_or(5_000)
    }

    #[test]
    fn lasting_lateness_is_overdue_and_rare_lateness_is_not() {
        for (late_ms, backoff_factor, expected_ms) in
            [(100, 1, 160), (100, 2, 320), (100, 4, 5_000), (50, 1, 320), (5, 1, 5_000)]
        {
            assert_eq!(
                measure_overdue_ms(&mut Lateness::default(), late_ms, backoff_factor),
                expected_ms,
                "{late_ms} ms"
            );
        }
    }

    #[test]
    fn overdue_time_outlasts_a_pause_but_not_a_view() {
        let mut lateness = Lateness::default();
        for time_ms in 1..=1_000 {
            let wait_us = if time_ms % 100 < 50 { 200_000 } else { 0 };
            let review = Review { wait_us, limit_us: 100_000, tolerance_us: 160_000, backoff_factor: 1 };
            lateness.record_review(review, 1000 * time_ms);
        }
        assert!((250_000..350_000).contains(&lateness.get_overdue_us()), "{lateness:?}");
        lateness.enter_view();
        assert_eq!(lateness.get_overdue_us(), 0);
    }

    #[test]
    fn the_next_leader_has_an_eighth_of_the_tolerance() {
        let mut lateness = Lateness::default();
        measure_overdue_ms(&mut lateness, 100, 1);
        lateness.enter_view();
        assert_eq!(measure_overdue_ms(&mut lateness, 100, 1), 20);
    }
}
