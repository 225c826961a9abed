//! What limits the load on the leader in an epoch without lanes. Both budgets react within one round trip,
//! because a block or a backlog that outlasts the view timeout is sent again in the next view.

use crate::data_path::timing::Timing;

pub(crate) const MIN_BLOCK_BYTES: u64 = 8 << 10;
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

/// A block that has got its prepare certificate.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PreparedBlock {
    pub height: u64,
    pub byte_count: u64,
    pub wait_us: u64,
    /// Only the leader's wait includes the way to the voters.
    pub is_own: bool,
}

/// The size of the leader's blocks in one view. It follows the time that they take to be prepared.
/// See journal/busy-processors.md.
#[derive(Debug)]
pub(crate) struct BlockBudget {
    byte_count: u64,
    /// The part of a wait that no smaller block removes.
    min_wait_us: u64,
    /// 0 until the view's first certificate.
    last_wait_us: u64,
    last_block_bytes: u64,
    /// How many full blocks may lack their certificate.
    depth: u64,
    /// Busy processors delay pings too.
    min_distance_us: u64,
    /// The greatest depth that the distance has justified for the wait of any block. A load lengthens both.
    explained_depth: Option<u64>,
    /// The height of the block whose commit votes are being timed, and the time of its prepare certificate.
    timed_block: Option<(u64, u64)>,
    /// The last such time. That phase carries no payload, so only processors or queues make it exceed the distance.
    commit_phase_us: Option<u64>,
}

impl Default for BlockBudget {
    fn default() -> Self {
        Self {
            byte_count: INITIAL_BLOCK_BYTES,
            min_wait_us: u64::MAX,
            last_wait_us: 0,
            last_block_bytes: 0,
            depth: 1,
            min_distance_us: u64::MAX,
            explained_depth: None,
            timed_block: None,
            commit_phase_us: None,
        }
    }
}

/// Returns how many blocks may overlap if a phase of votes takes `phase_us`, of which `distance_us` is distance.
fn compute_depth(distance_us: u64, phase_us: u64) -> u64 {
    2 * MAX_DEPTH * distance_us / phase_us.max(1)
}

impl BlockBudget {
    /// Returns the budget of the view after a timely one. Short views leave no time to regain the size.
    pub fn build_successor(&self) -> Self {
        Self { byte_count: self.byte_count.max(INITIAL_BLOCK_BYTES), ..Self::default() }
    }

    /// The view timeout's `backoff_factor` divides the size with which a view starts.
    pub fn get_byte_count(&self, backoff_factor: u64) -> u64 {
        if self.last_wait_us == 0 { self.byte_count / backoff_factor } else { self.byte_count }
    }

    pub fn get_depth(&self) -> u64 {
        self.depth
    }

    /// Returns how many full blocks `distance_us` justifies at once. Overlap hides distance, but on busy processors each
    /// block delays the others, and so shrinks the budget or ends the view.
    pub fn compute_max_depth(&self, distance_us: u64, now_us: u64) -> u64 {
        let open_us = self.timed_block.map_or(0, |(_, prepared_us)| now_us - prepared_us);
        let phase_us = self.commit_phase_us.unwrap_or(0).max(open_us);
        let depth = compute_depth(distance_us, phase_us).min(self.explained_depth.unwrap_or(MAX_DEPTH));
        // Distant voters have processors of their own, which two blocks keep busy.
        let is_distant = self.min_distance_us / 2 >= self.min_wait_us / 3;
        depth.clamp(1 + u64::from(is_distant), MAX_DEPTH)
    }

    /// Returns the time that a block of `block_bytes` takes to be prepared if bytes are the bottleneck.
    pub fn estimate_wait_us(&self, block_bytes: u64) -> u64 {
        self.last_wait_us * (block_bytes + MIN_BLOCK_BYTES) / (self.last_block_bytes + MIN_BLOCK_BYTES)
    }

    pub fn record_commit(&mut self, height: u64, now_us: u64) {
        let timed_block = self.timed_block.take_if(|(timed_height, _)| *timed_height <= height);
        self.commit_phase_us =
            timed_block.map(|(_, prepared_us)| now_us - prepared_us).or(self.commit_phase_us);
    }

    pub fn record_prepared_block(&mut self, block: PreparedBlock, backoff_factor: u64, timing: &Timing) {
        let &Timing { now_us, round_trip_us: distance_us, timeout_us, .. } = timing;
        let (block_bytes, wait_us) = (block.byte_count, block.wait_us.max(1));
        let budget_bytes = self.get_byte_count(backoff_factor);
        (self.last_block_bytes, self.last_wait_us) = (block_bytes, wait_us);
        self.min_wait_us = self.min_wait_us.min(wait_us);
        self.min_distance_us = self.min_distance_us.min(distance_us);
        self.explained_depth = self.explained_depth.max(Some(compute_depth(distance_us, wait_us)));
        let max_depth = self.compute_max_depth(distance_us, now_us);
        self.timed_block.get_or_insert((block.height, now_us));
        // On a slow link even the bytes of a small block explain its wait, so only the commit phase shows the rest.
        let fixed_wait_us = self.commit_phase_us.filter(|_| max_depth == 1).unwrap_or(0).min(wait_us);
        // A batch takes three block times, which must be within the target of `HandoffWindow`. But half of each
        // wait must serve the payload, as far as the commit timer allows.
        let target_us = (timeout_us * 3 / 5)
            .max(self.min_wait_us * 5 / 4)
            .max((2 * fixed_wait_us).min(timeout_us * backoff_factor * 9 / 10));
        let is_timely = wait_us <= target_us;
        self.depth = max_depth.min(self.depth + u64::from(is_timely && 2 * block_bytes >= budget_bytes));
        // With overlap, the depth grows too.
        let has_headroom = block.is_own && max_depth == 1 && 4 * wait_us <= target_us;
        let growth_factor = if has_headroom { 4 } else { 2 };
        let fitting_bytes = (block_bytes * target_us / wait_us).min(growth_factor * block_bytes);
        let byte_count = match is_timely {
            true => budget_bytes.max(fitting_bytes),
            false => fitting_bytes.clamp(budget_bytes / 2, budget_bytes),
        };
        self.byte_count = byte_count.clamp(MIN_BLOCK_BYTES / backoff_factor, MAX_BLOCK_BYTES);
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
    /// Each may still send its `proven_bytes`, and together they may send one initial window.
    /// But if `is_ledger_running`, the work has waited in a queue, and any more than the former would do so again.
    pub fn record_stall(&mut self, origin_count: usize, proven_bytes: u64, is_ledger_running: bool) {
        let share_bytes = INITIAL_WINDOW_BYTES / origin_count.max(1) as u64;
        let unproven_bytes = match is_ledger_running {
            true => 0,
            false => share_bytes.max(self.byte_count.min(INITIAL_WINDOW_BYTES) / 4),
        };
        self.byte_count = self.byte_count.min(MIN_WINDOW_BYTES.max(unproven_bytes).max(proven_bytes));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records a leader's block that is prepared after `wait_us`, and commits `commit_us` later.
    fn record_block(
        budget: &mut BlockBudget,
        byte_count: u64,
        [wait_us, commit_us]: [u64; 2],
        timing: Timing,
    ) {
        budget.record_prepared_block(
            PreparedBlock { height: 1, byte_count, wait_us, is_own: true },
            1,
            &timing,
        );
        budget.record_commit(1, commit_us);
    }

    fn build_timing(round_trip_us: u64, timeout_us: u64) -> Timing {
        Timing { round_trip_us, timeout_us, ..Timing::default() }
    }

    #[test]
    fn a_block_budget_follows_the_prepare_time() {
        // The distance, the size and the wait of a block after an empty one that took 40 ms, and the expected budget.
        for (distance_us, block_bytes, wait_us, expected) in [
            (0, 1_000, 40_000, INITIAL_BLOCK_BYTES),
            (0, 16_000, 20_000, 64_000),
            (0, 16_000, 40_000, 32_000),
            (30_000, 16_000, 40_000, 32_000),
            (0, 16_000, 80_000, 20_000),
            (0, 16_000, 160_000, 10_000),
            (0, 1_000, 900_000, INITIAL_BLOCK_BYTES / 2),
        ] {
            let (mut budget, timing) = (BlockBudget::default(), build_timing(distance_us, 166_667));
            record_block(&mut budget, 0, [40_000; 2], timing);
            record_block(&mut budget, block_bytes, [wait_us; 2], timing);
            assert_eq!(budget.get_byte_count(1), expected, "{block_bytes} {wait_us}");
        }
    }

    /// Returns the bytes a second of a backlogged leader, if a block waits for the processing of all that overlap.
    /// `idle_us` is the processing of the first block.
    fn measure_rate(distance_us: u64, idle_us: u64, processing_us: u64) -> u64 {
        let (mut budget, mut rate, timing) = (BlockBudget::default(), 0, build_timing(distance_us, 450_000));
        record_block(&mut budget, 0, [2 * distance_us + idle_us; 2], timing);
        for _ in 0..100 {
            let (depth, block_bytes) = (budget.get_depth(), budget.get_byte_count(1));
            let wait_us = 2 * distance_us + depth * (processing_us + block_bytes);
            record_block(
                &mut budget,
                block_bytes,
                [wait_us, 2 * distance_us + depth * processing_us],
                timing,
            );
            rate = (7 * rate + depth * block_bytes * 1_000_000 / wait_us) / 8;
        }
        rate
    }

    #[test]
    fn overlapping_blocks_do_not_shrink_the_budget_of_busy_processors() {
        for (distance_us, idle_us, processing_us) in
            [(5_000, 70_000, 70_000), (30_000, 1_000, 1_000), (10_000, 5_000, 70_000)]
        {
            let rate = measure_rate(distance_us, idle_us, processing_us);
            assert!(rate >= 600_000, "{rate} bytes a second at {distance_us} and {processing_us} us");
        }
    }

    #[test]
    fn a_fixed_wait_above_the_target_does_not_shrink_the_budget() {
        let rate = measure_rate(0, 40_000, 280_000);
        assert!(rate >= 300_000, "{rate} bytes a second");
    }

    #[test]
    fn the_bytes_of_a_small_block_on_a_slow_link_do_not_raise_the_target() {
        // The link carries 80 kB/s, so the target of 102 ms allows only the least size.
        let (mut budget, timing) = (BlockBudget::default(), build_timing(0, 170_000));
        record_block(&mut budget, 0, [12_000; 2], timing);
        for _ in 0..8 {
            record_block(&mut budget, MIN_BLOCK_BYTES, [110_000, 12_000], timing);
        }
        assert_eq!(budget.get_byte_count(1), MIN_BLOCK_BYTES);
    }

    #[test]
    fn blocks_overlap_only_as_far_as_distance_explains_their_wait() {
        // The distance before a load and under it, and the expected depth. Busy processors delay pings too.
        for (idle_distance_us, distance_us, expected) in
            [(500, 18_000, 1), (500, 500, 1), (18_000, 18_000, 4)]
        {
            let build_block =
                |byte_count, wait_us| PreparedBlock { height: 1, byte_count, wait_us, is_own: true };
            let mut budget = BlockBudget::default();
            budget.record_prepared_block(build_block(0, 36_000), 1, &build_timing(idle_distance_us, 450_000));
            for round in 1..=8 {
                let block = build_block(budget.get_byte_count(1), 150_000);
                budget.record_prepared_block(block, 1, &build_timing(distance_us, 450_000));
                assert_eq!(budget.get_depth(), expected.min(round + 1), "{distance_us} us: {budget:?}");
            }
        }
    }

    #[test]
    fn blocks_overlap_only_as_far_as_distance_explains_their_commit_phase() {
        // The distance before a load and under it, the commit phase, and the expected depth. Busy processors delay pings too.
        for (idle_distance_us, distance_us, commit_us, expected) in [
            (500, 18_000, 36_000, 1),
            (500, 18_000, 150_000, 1),
            (500, 500, 36_000, 1),
            (18_000, 18_000, 36_000, 4),
            (18_000, 18_000, 150_000, 1),
            (30_000, 30_000, 300_000, 2),
            (30_000, 2_000, 300_000, 1),
        ] {
            let mut budget = BlockBudget::default();
            record_block(&mut budget, 0, [36_000, commit_us], build_timing(idle_distance_us, 450_000));
            for round in 1..=8 {
                let block_bytes = budget.get_byte_count(1);
                record_block(
                    &mut budget,
                    block_bytes,
                    [150_000, commit_us],
                    build_timing(distance_us, 450_000),
                );
                assert_eq!(budget.get_depth(), expected.min(round + 1), "{distance_us} us: {budget:?}");
            }
        }
    }

    #[test]
    fn a_backoff_reduces_only_the_first_and_the_least_size() {
        let mut budget = BlockBudget::default();
        assert_eq!(budget.get_byte_count(4), INITIAL_BLOCK_BYTES / 4);
        // The wait of a full block, and the expected budget after eight of them.
        for (wait_us, expected) in
            [(100_000, 1 << 20), (9_000_000, 4 << 10), (9_000_000, MIN_BLOCK_BYTES / 4)]
        {
            for _ in 0..8 {
                let block =
                    PreparedBlock { height: 1, byte_count: budget.get_byte_count(4), wait_us, is_own: false };
                budget.record_prepared_block(block, 4, &build_timing(0, 450_000));
            }
            assert_eq!(budget.get_byte_count(4), expected, "{wait_us} us");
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
    fn only_an_outage_leaves_few_origins_their_share_of_the_initial_window() {
        for (is_ledger_running, expected) in [(false, INITIAL_WINDOW_BYTES / 2), (true, 3_000)] {
            let mut window = HandoffWindow::default();
            window.record_stall(2, 3_000, is_ledger_running);
            assert_eq!(window.get_byte_count(), expected, "{is_ledger_running}");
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
