//! The factor by which a timeout grows while it keeps expiring in one view after another.

const MAX_DOUBLING_COUNT: u32 = 4;
/// Up to f faulty leaders can follow each other, so f + 1 views or more have only this many doublings.
const SLOW_DOUBLING_COUNT: u32 = 2;
const MIN_VIEWS_PER_SLOW_DOUBLING: u32 = 4;
const STEPS_PER_DOUBLING: u32 = 1 << 16;
const SLOW_STEP_COUNT: u32 = SLOW_DOUBLING_COUNT * STEPS_PER_DOUBLING;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ViewBackoff {
    step_count: u32,
    /// The views in which the timeout has expired since `step_count` was 0.
    view_count: u32,
}

impl ViewBackoff {
    pub fn get_factor(&self) -> u64 {
        1 << (self.step_count / STEPS_PER_DOUBLING)
    }

    /// Counts a view in which the timeout expired. `was_change_slow` suggests that the leader was not the cause. A leader
    /// can feign that, so it speeds up only the slow doublings.
    pub fn extend(&mut self, fault_bound: u32, was_change_slow: bool) {
        let spread_view_count = if was_change_slow { 0 } else { fault_bound + 1 };
        if self.step_count < SLOW_STEP_COUNT {
            let view_count = MIN_VIEWS_PER_SLOW_DOUBLING.max(spread_view_count.div_ceil(SLOW_DOUBLING_COUNT));
            self.step_count += STEPS_PER_DOUBLING.div_ceil(view_count);
        } else if self.view_count > fault_bound {
            self.step_count =
                (self.step_count + STEPS_PER_DOUBLING).min(MAX_DOUBLING_COUNT * STEPS_PER_DOUBLING);
        }
        self.view_count = self.view_count.saturating_add(1);
    }

    pub fn halve(&mut self) {
        self.take_back_steps(STEPS_PER_DOUBLING);
    }

    /// Takes back a part of a doubling.
    pub fn reduce(&mut self) {
        self.take_back_steps(STEPS_PER_DOUBLING / MIN_VIEWS_PER_SLOW_DOUBLING);
    }

    fn take_back_steps(&mut self, step_count: u32) {
        self.step_count = self.step_count.saturating_sub(step_count);
        if self.step_count == 0 {
            self.view_count = 0;
        }
    }
}
