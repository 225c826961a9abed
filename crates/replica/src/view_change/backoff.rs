//! The factor by which a timeout grows while it keeps expiring in one view after another.

const MAX_DOUBLING_COUNT: u32 = 4;
/// Up to f faulty leaders can follow each other, so this many doublings are spread over f + 1 views or more.
const SLOW_DOUBLING_COUNT: u32 = 2;
const MIN_VIEWS_PER_SLOW_DOUBLING: u32 = 4;
const STEPS_PER_DOUBLING: u32 = 1 << 16;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ViewBackoff {
    step_count: u32,
}

impl ViewBackoff {
    pub fn get_factor(&self) -> u64 {
        1 << (self.step_count / STEPS_PER_DOUBLING)
    }

    /// Counts a view in which the timeout expired. `fault_bound` is 0 if the leader was not the cause.
    pub fn extend(&mut self, fault_bound: u32) {
        let view_count = match self.step_count / STEPS_PER_DOUBLING {
            ..SLOW_DOUBLING_COUNT => {
                MIN_VIEWS_PER_SLOW_DOUBLING.max((fault_bound + 1).div_ceil(SLOW_DOUBLING_COUNT))
            }
            _ => 1,
        };
        self.step_count += STEPS_PER_DOUBLING.div_ceil(view_count);
        self.step_count = self.step_count.min(MAX_DOUBLING_COUNT * STEPS_PER_DOUBLING);
    }

    pub fn halve(&mut self) {
        self.step_count = self.step_count.saturating_sub(STEPS_PER_DOUBLING);
    }

    /// Takes back a part of a doubling.
    pub fn reduce(&mut self) {
        self.step_count = self.step_count.saturating_sub(STEPS_PER_DOUBLING / MIN_VIEWS_PER_SLOW_DOUBLING);
    }
}
