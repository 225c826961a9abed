//! What limits the load on the leader in an epoch without lanes. Both budgets react within one round trip,
//! because a block or a backlog that outlasts the view timeout is sent again in the next view.

const MIN_BLOCK_BYTES: u64 = 8 << 10;
/// The next leader knows nothing about its link, so a failed view leads back here.
const INITIAL_BLOCK_BYTES: u64 = 16 << 10;
const MAX_BLOCK_BYTES: u64 = 4 << 20;
/// Full blocks overlap, so that the leader's link is busy while the relays send and the voters vote.
const MAX_DEPTH: u64 = 4;
/// One batch may exceed a window, so each origin can always have one at the leader.
const MIN_WINDOW_BYTES: u64 = 512;
pub(crate) const INITIAL_WINDOW_BYTES: u64 = 64 << 10;
/// The leader accepts as much of each origin.
pub(crate) const MAX_WINDOW_BYTES: u64 = 2 << 20;

/// The size of the leader's blocks in one view. It follows the time that they take to be prepared.
#[derive(Debug)]
pub(crate) struct BlockBudget {
    byte_count: u64,
    /// The part of a wait that no smaller block removes.
    min_wait_us: u64,
    last_wait_us: u64,
    last_block_bytes: u64,
    /// How many full blocks may lack their certificate.
    depth: u64,
    /// Overlap hides distance, but the processing of each block delays the others, and so shrinks the budget or ends
    /// the view. This follows the greatest part of any wait that the distance at that time has explained.
    max_depth: u64,
}

impl Default for BlockBudget {
    fn default() -> Self {
        Self {
            byte_count: INITIAL_BLOCK_BYTES,
            min_wait_us: u64::MAX,
            last_wait_us: 0,
            last_block_bytes: 0,
            depth: 1,
            max_depth: 1,
        }
    }
}

impl BlockBudget {
    /// Returns the budget of the view after a timely one. Short views leave no time to regain the size.
    pub fn build_successor(&self) -> Self {
        Self { byte_count: self.byte_count.max(INITIAL_BLOCK_BYTES), ..Self::default() }
    }

    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    pub fn get_depth(&self) -> u64 {
        self.depth.min(self.max_depth)
    }

    /// Returns the time that a block of `block_bytes` takes to be prepared if bytes are the bottleneck.
    pub fn estimate_wait_us(&self, block_bytes: u64) -> u64 {
        self.last_wait_us * (block_bytes + MIN_BLOCK_BYTES) / (self.last_block_bytes + MIN_BLOCK_BYTES)
    }

    pub fn record_prepared_block(
        &mut self,
        block_bytes: u64,
        wait_us: u64,
        distance_us: u64,
        timeout_us: u64,
    ) {
        let wait_us = wait_us.max(1);
        self.max_depth = self.max_depth.max(2 * MAX_DEPTH * distance_us / wait_us);
        (self.min_wait_us, self.last_wait_us) = (self.min_wait_us.min(wait_us), wait_us);
        // A batch takes three block times, which must be within the target of `HandoffWindow`.
        let target_us = (timeout_us * 3 / 5).max(self.min_wait_us * 5 / 4);
        self.last_block_bytes = block_bytes;
        if 2 * block_bytes >= self.byte_count && wait_us <= target_us {
            self.depth = MAX_DEPTH.min(self.depth + 1);
        }
        let fitting_bytes = (block_bytes * target_us / wait_us).min(2 * block_bytes);
        let byte_count = match wait_us <= target_us {
            true => self.byte_count.max(fitting_bytes),
            false => fitting_bytes.clamp(self.byte_count / 2, self.byte_count),
        };
        self.byte_count = byte_count.clamp(MIN_BLOCK_BYTES, MAX_BLOCK_BYTES);
    }
}

/// The bytes that an origin may have at the leader, or at all carriers together. They serve origins in turn,
/// so a long wait shows that this one exceeds its share.
#[derive(Debug)]
pub(crate) struct HandoffWindow {
    byte_count: u64,
}

impl Default for HandoffWindow {
    fn default() -> Self {
        Self { byte_count: INITIAL_WINDOW_BYTES }
    }
}

impl HandoffWindow {
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    pub fn raise_to(&mut self, byte_count: u64) {
        self.byte_count = self.byte_count.max(byte_count.min(MAX_WINDOW_BYTES));
    }

    /// `open_bytes` include the `batch_bytes` that have committed after `latency_us`. All batches of a window are
    /// late together, so it shrinks only to `proven_bytes`, which would commit in time at this origin's recent rate.
    pub fn record_commit(
        &mut self,
        batch_bytes: u64,
        open_bytes: u64,
        proven_bytes: u64,
        latency_us: u64,
        timeout_us: u64,
    ) {
        // An origin complains after three timeouts.
        let target_us = (2 * timeout_us).max(1);
        let change_bytes = batch_bytes * target_us.abs_diff(latency_us).min(target_us) / target_us;
        if latency_us > target_us {
            let reduced_bytes = self.byte_count.min(2 * open_bytes).saturating_sub(change_bytes);
            self.byte_count = proven_bytes.clamp(reduced_bytes, self.byte_count);
        } else if 2 * open_bytes >= self.byte_count || self.byte_count < INITIAL_WINDOW_BYTES {
            // The latency shows a queue one round trip late, so doubling would overshoot into a complaint.
            let has_headroom = latency_us <= target_us / 2 && 2 * proven_bytes >= self.byte_count;
            self.byte_count += if has_headroom { change_bytes } else { change_bytes / 2 };
        }
        self.byte_count = self.byte_count.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }

    /// Runs when a view has ended with old work of this origin, because all origins now send at once.
    /// Together they may still send one initial window, and each its `proven_bytes`.
    /// If `is_ledger_running`, the work has waited in a queue, and any more would do so again.
    pub fn record_stall(&mut self, origin_count: usize, proven_bytes: u64, is_ledger_running: bool) {
        let share_bytes = MIN_WINDOW_BYTES.max(INITIAL_WINDOW_BYTES / origin_count.max(1) as u64);
        let unproven_bytes =
            if is_ledger_running { 0 } else { self.byte_count.min(INITIAL_WINDOW_BYTES) / 4 };
        self.byte_count = self.byte_count.min(share_bytes.max(unproven_bytes).max(proven_bytes));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_budget_follows_the_prepare_time() {
        // The size and the wait of a block after an empty one that took 40 ms, and the expected budget.
        for (block_bytes, wait_us, expected) in [
            (1_000, 40_000, INITIAL_BLOCK_BYTES),
            (16_000, 40_000, 32_000),
            (16_000, 80_000, 20_000),
            (16_000, 160_000, 10_000),
            (1_000, 900_000, INITIAL_BLOCK_BYTES / 2),
        ] {
            let mut budget = BlockBudget::default();
            budget.record_prepared_block(0, 40_000, 0, 166_667);
            budget.record_prepared_block(block_bytes, wait_us, 0, 166_667);
            assert_eq!(budget.get_byte_count(), expected, "{block_bytes} {wait_us}");
        }
    }

    /// Returns the bytes a second of a backlogged leader, if a block waits for the processing of all that overlap.
    fn measure_rate(distance_us: u64, processing_us: u64) -> u64 {
        let (mut budget, mut rate) = (BlockBudget::default(), 0);
        budget.record_prepared_block(0, 2 * distance_us + processing_us, distance_us, 450_000);
        for _ in 0..100 {
            let (depth, block_bytes) = (budget.get_depth(), budget.get_byte_count());
            let wait_us = 2 * distance_us + depth * (processing_us + block_bytes);
            budget.record_prepared_block(block_bytes, wait_us, distance_us, 450_000);
            rate = (7 * rate + depth * block_bytes * 1_000_000 / wait_us) / 8;
        }
        rate
    }

    #[test]
    fn overlapping_blocks_do_not_shrink_the_budget_of_busy_processors() {
        for (distance_us, processing_us) in [(5_000, 70_000), (30_000, 1_000)] {
            let rate = measure_rate(distance_us, processing_us);
            assert!(rate >= 600_000, "{rate} bytes a second at {distance_us} and {processing_us} us");
        }
    }

    #[test]
    fn blocks_overlap_only_as_far_as_distance_explains_their_wait() {
        // The distance before a load and under it, and the expected depth. Busy processors delay pings too.
        for (idle_distance_us, distance_us, expected) in
            [(500, 18_000, 1), (500, 500, 1), (18_000, 18_000, 4)]
        {
            let mut budget = BlockBudget::default();
            budget.record_prepared_block(0, 36_000, idle_distance_us, 450_000);
            for round in 1..=8 {
                budget.record_prepared_block(budget.get_byte_count(), 150_000, distance_us, 450_000);
                assert_eq!(budget.get_depth(), expected.min(round + 1), "{distance_us} us: {budget:?}");
            }
        }
    }

    #[test]
    fn a_handoff_window_keeps_its_proven_bytes() {
        let mut window = HandoffWindow::default();
        for open_count in (1..=64).rev() {
            window.record_commit(1_000, 1_000 * open_count, 24_000, 800_000, 200_000);
        }
        assert_eq!(window.get_byte_count(), 24_000);
        for (proven_bytes, is_ledger_running, expected) in [
            (40_000, false, 40_000),
            (3_000, false, 16 << 10),
            (3_000, true, 3_000),
            (90_000, true, 64 << 10),
        ] {
            let mut window = HandoffWindow::default();
            window.record_stall(151, proven_bytes, is_ledger_running);
            assert_eq!(window.get_byte_count(), expected, "{proven_bytes} {is_ledger_running}");
        }
    }

    #[test]
    fn a_handoff_window_follows_the_latency_and_shrinks_after_a_stall() {
        // The open bytes and the latency of a batch of 1,000 bytes, and the expected window.
        for (open_bytes, latency_us, expected) in [
            (1_000, 100_000, INITIAL_WINDOW_BYTES),
            (60_000, 100_000, INITIAL_WINDOW_BYTES + 375),
            (60_000, 600_000, INITIAL_WINDOW_BYTES - 500),
            (5_000, 9_000_000, 9_000),
        ] {
            let mut window = HandoffWindow::default();
            window.record_commit(1_000, open_bytes, 0, latency_us, 200_000);
            assert_eq!(window.get_byte_count(), expected, "{open_bytes} {latency_us}");
            (0..4).for_each(|_| window.record_stall(151, 0, false));
            assert_eq!(window.get_byte_count(), MIN_WINDOW_BYTES);
        }
    }
}
