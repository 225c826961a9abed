//! The controller behind most budgets: a size that grows while a queueing delay is under its target,
//! and shrinks otherwise. It never estimates a rate.

/// The largest change in one step, in thousandths.
const GAIN_PERMILLE: i64 = 100;
/// Until the delay has first reached half its target, a step is this many times as large.
const START_FACTOR: i64 = 3;
/// With a delay of at most 15% of the target, a ramping window adds three times its size, and stays below the target.
const RAMP_ERROR_PERMILLE: i64 = 850;
const MAX_RAMP_PERMILLE: u64 = 3_000;
/// A window that tolerates jitter ramps below half the target, to the size that would meet this part of it.
const TOLERANT_TARGET_PERMILLE: u64 = 800;
const SMOOTHED_STEP_COUNT: u64 = 16;
/// No ramp follows half the target delay for this long, because a full link has samples without a delay too.
const RAMP_PAUSE_US: u64 = 1_000_000;
/// Two steps in a round trip overshoot by a fifth at most before the delay shows them.
const STEPS_PER_ROUND_TRIP: u64 = 2;
const MIN_STEP_US: u64 = 3_000;
/// A window that limits nothing returns to its initial size by one part in this many at each step.
const DECAY_DIVISOR: u64 = 200;
/// From one and a half times its target on, a window shrinks so fast that a queue of its own would follow.
const YIELD_ERROR_PERMILLE: i64 = -500;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Window {
    size: u64,
    min: u64,
    initial: u64,
    max: u64,
    next_step_us: u64,
    /// The most that the next step may add.
    max_growth: u64,
    is_starting: bool,
    can_ramp: bool,
    was_full: bool,
    /// What the next step adds to a full window, or 0 if the delay allows no ramp.
    ramp_permille: u64,
    is_jitter_tolerated: bool,
    smoothed_delay_us: u64,
    next_ramp_us: u64,
    /// The sender has used the whole window since the last step.
    is_exhausted: bool,
    held_us: u64,
}

impl Window {
    pub fn new(min: u64, initial: u64, max: u64) -> Self {
        assert!(min <= initial && initial <= max, "the sizes {min}, {initial} and {max} do not ascend");
        Self {
            size: initial,
            min,
            initial,
            max,
            next_step_us: 0,
            max_growth: 0,
            is_starting: true,
            can_ramp: false,
            was_full: false,
            ramp_permille: MAX_RAMP_PERMILLE,
            is_jitter_tolerated: false,
            smoothed_delay_us: 0,
            next_ramp_us: 0,
            is_exhausted: false,
            held_us: 0,
        }
    }

    /// For a window whose growth is bound to acknowledgments, which arrive together with the delay that they had.
    pub fn with_ramp(self, can_ramp: bool) -> Self {
        Self { can_ramp, ..self }
    }

    /// A window that is partly used paces its bytes, so their delay says nothing about a multiple of it.
    pub fn mark_full(&mut self) {
        self.was_full = true;
    }

    pub fn mark_exhausted(&mut self) {
        self.is_exhausted = true;
    }

    /// Returns when the window has last limited its sender without yielding to the delay, which may thus be its queue.
    pub fn get_held_us(&self) -> u64 {
        self.held_us
    }

    /// Has no effect on a window that tolerates jitter.
    pub fn pause_ramp(&mut self, now_us: u64) {
        self.next_ramp_us = now_us + RAMP_PAUSE_US;
    }

    /// Returns true if the window multiplies as soon as it has been full.
    pub fn is_ramping(&self) -> bool {
        self.can_ramp && self.ramp_permille > 0 && self.size < self.max
    }

    pub fn get_size(&self) -> u64 {
        self.size
    }

    pub fn reset_size(&mut self) {
        (self.size, self.max_growth) = (self.initial, 0);
    }

    pub fn raise_size(&mut self, size: u64) {
        self.size = self.size.max(size.min(self.max));
    }

    /// Busy hosts delay packets on idle links. Slow links must not tolerate that: their queues are as uneven.
    pub fn set_jitter_tolerance(&mut self, is_tolerated: bool) {
        self.is_jitter_tolerated = is_tolerated;
    }

    /// Sets the size that the window has while it limits nothing. A higher one takes effect at once.
    pub fn set_initial(&mut self, initial: u64) {
        let initial = initial.min(self.max);
        if initial > std::mem::replace(&mut self.initial, initial) {
            self.size = self.size.max(initial);
        }
    }

    pub fn set_max(&mut self, max: u64) {
        self.max = max.max(self.initial);
        self.size = self.size.min(self.max);
    }

    /// Allows the next step to grow the window.
    pub fn mark_limiting(&mut self) {
        self.allow_growth(self.max);
    }

    /// Allows the next step to add `size` more.
    pub fn allow_growth(&mut self, size: u64) {
        self.max_growth = self.max.min(self.max_growth + size);
    }

    pub fn adjust(&mut self, now_us: u64, round_trip_us: u64, delay_us: u64, target_us: u64) {
        if now_us < self.next_step_us {
            return;
        }
        self.next_step_us = now_us + MIN_STEP_US.max(round_trip_us / STEPS_PER_ROUND_TRIP);
        let error_permille = 1000 - (1000 * delay_us.min(2 * target_us) / target_us.max(1)) as i64;
        self.is_starting &= error_permille > 500;
        if std::mem::take(&mut self.is_exhausted)
            && error_permille > YIELD_ERROR_PERMILLE
            && self.size > self.min
        {
            self.held_us = now_us;
        }
        let max_growth = std::mem::take(&mut self.max_growth);
        if error_permille <= 500 {
            self.pause_ramp(now_us);
        }
        self.smoothed_delay_us = ((SMOOTHED_STEP_COUNT - 1) * self.smoothed_delay_us
            + delay_us.min(2 * target_us))
            / SMOOTHED_STEP_COUNT;
        self.ramp_permille = if self.is_jitter_tolerated {
            let delay_us = delay_us.max(self.smoothed_delay_us).max(1);
            let fitting_permille = (TOLERANT_TARGET_PERMILLE * target_us / delay_us).saturating_sub(1000);
            if 2 * delay_us <= target_us { fitting_permille.min(MAX_RAMP_PERMILLE) } else { 0 }
        } else {
            u64::from(error_permille >= RAMP_ERROR_PERMILLE && now_us >= self.next_ramp_us)
                * MAX_RAMP_PERMILLE
        };
        if max_growth > 0 && std::mem::take(&mut self.was_full) && self.is_ramping() {
            self.size = self.max.min(self.size + self.ramp_permille * self.size.min(max_growth) / 1000);
        } else if max_growth > 0 || error_permille < 0 {
            let gain_permille = GAIN_PERMILLE * if self.is_starting { START_FACTOR } else { 1 };
            let change = self.size as i64 * gain_permille * error_permille / 1_000_000;
            self.size =
                self.size.saturating_add_signed(change.min(max_growth as i64)).clamp(self.min, self.max);
        } else if self.size > self.initial {
            self.size = self.initial.max(self.size - self.size / DECAY_DIVISOR);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_size_follows_the_delay_within_its_limits() {
        // The delay against a target of 10 ms, whether the window limits, the steps, and the expected size.
        for (delay_us, is_limiting, step_count, expected) in [
            (0, true, 1, 13_000),
            (5_000, true, 1, 10_500),
            (0, false, 1, 10_000),
            (10_000, true, 1, 10_000),
            (15_000, false, 1, 9_500),
            (u64::MAX, true, 1, 9_000),
            (0, true, 100, 50_000),
            (20_000, true, 100, 2_000),
        ] {
            let mut window = Window::new(2_000, 10_000, 50_000);
            for index in 0..2 * step_count {
                if is_limiting {
                    window.mark_limiting();
                }
                window.adjust(index * 10_000, 40_000, delay_us, 10_000);
            }
            assert_eq!(window.get_size(), expected, "{delay_us} {is_limiting} {step_count}");
        }
    }

    #[test]
    fn a_window_ramps_only_by_what_was_used_without_delay() {
        // The delay against a target of 10 ms, the acknowledged bytes, the maximum, and the expected size.
        for (delay_us, used_bytes, max, expected) in [
            (1_500, 10_000, 50_000, 40_000),
            (1_500, 50_000, 50_000, 40_000),
            (0, 1_000, 50_000, 13_000),
            (0, 0, 50_000, 10_000),
            (0, 10_000, 20_000, 20_000),
            (2_000, 10_000, 50_000, 12_400),
        ] {
            let mut window = Window::new(2_000, 10_000, 10_000).with_ramp(true);
            window.set_max(max);
            window.allow_growth(used_bytes);
            window.mark_full();
            window.adjust(0, 40_000, delay_us, 10_000);
            assert_eq!(window.get_size(), expected, "{delay_us} {used_bytes} {max}");
        }
    }

    #[test]
    fn only_a_window_that_tolerates_jitter_ramps_after_a_late_sample() {
        // The tolerance, the delay that follows one of 8 ms against a target of 10 ms, and the expected size.
        for (is_tolerated, delay_us, expected) in
            [(false, 0, 11_000), (true, 0, 40_000), (true, 4_000, 20_000), (true, 6_000, 10_400)]
        {
            let mut window = Window::new(2_000, 10_000, 50_000).with_ramp(true);
            window.set_jitter_tolerance(is_tolerated);
            window.adjust(0, 40_000, 8_000, 10_000);
            window.allow_growth(10_000);
            window.mark_full();
            window.adjust(20_000, 40_000, delay_us, 10_000);
            assert_eq!(window.get_size(), expected, "{is_tolerated} {delay_us}");
        }
    }
}
