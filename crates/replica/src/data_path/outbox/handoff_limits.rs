//! Limits the bytes that this node has at other nodes, where it can no longer refuse them.

use super::placement::MAX_HANDOFF_AGE_US;
use crate::data_path::leader_budgets::HandoffWindow;

const MIN_CONGESTED_HANDOFF_BYTES: u64 = 4 << 10;
/// While lanes have queues, all origins together may also hand off this many times `load_bytes`: about a second.
const LOAD_SHARE_COUNT: u64 = 5;
/// Without lanes, the blocks of each size class that an origin without recent commits may have at the leader.
const UNPROVEN_BLOCK_COUNT: u64 = 2;
/// Longer than the failure of one leader lasts.
const TIMEOUTS_PER_HALVING: u64 = 4;

/// A handoff that has been through a committed block.
#[derive(Clone, Copy, Debug)]
pub(super) struct ResolvedHandoff {
    pub batch_bytes: u64,
    /// What counted against the window, this batch included.
    pub open_bytes: u64,
    pub latency_us: u64,
    /// The leader has carried it, and no lane. The recent rate then bounds how far the window shrinks.
    pub is_at_leader: bool,
}

#[derive(Debug, Default)]
pub(super) struct HandoffLimits {
    window: HandoffWindow,
    /// The last result of [`Self::count_recent_bytes`], and its time.
    recent_bytes: u64,
    counted_us: u64,
}

impl HandoffLimits {
    /// Returns a moving sum of the handoffs that have committed in about the last `MAX_HANDOFF_AGE_US`.
    fn count_recent_bytes(&self, now_us: u64) -> u64 {
        self.recent_bytes * (self.counted_us + MAX_HANDOFF_AGE_US).saturating_sub(now_us) / MAX_HANDOFF_AGE_US
    }

    /// Returns what commits in 1.5 timeouts at the rate before `time_us`. That is within the window's target.
    fn compute_proven_bytes(&self, timeout_us: u64, time_us: u64) -> u64 {
        self.count_recent_bytes(time_us).saturating_mul(timeout_us * 3 / 2) / MAX_HANDOFF_AGE_US
    }

    pub fn raise_window(&mut self, byte_count: u64) {
        self.window.raise_to(byte_count);
    }

    pub fn record_resolution(&mut self, handoff: ResolvedHandoff, timeout_us: u64, now_us: u64) {
        let ResolvedHandoff { batch_bytes, open_bytes, latency_us, is_at_leader } = handoff;
        (self.recent_bytes, self.counted_us) = (self.count_recent_bytes(now_us) + batch_bytes, now_us);
        let proven_bytes = if is_at_leader { self.compute_proven_bytes(timeout_us, now_us) } else { 0 };
        self.window.record_commit(batch_bytes, open_bytes, proven_bytes, latency_us, timeout_us);
    }

    /// Runs when a view without lanes ends, and work has waited since `since_us`.
    pub fn record_stall(
        &mut self,
        since_us: u64,
        origin_count: usize,
        is_ledger_running: bool,
        timeout_us: u64,
        now_us: u64,
    ) {
        // The rate before the stall. It fades while the stall lasts, in case the links have become slower.
        let proven_bytes = self.compute_proven_bytes(timeout_us, since_us.max(self.counted_us))
            >> ((now_us - since_us) / (TIMEOUTS_PER_HALVING * timeout_us).max(1)).min(63);
        self.window.record_stall(origin_count, proven_bytes, is_ledger_running);
    }

    /// Returns the limit for the small batches at all `carrier_count` carriers together. The window shrinks only with
    /// commits. By then, the windows of all origins hold many seconds of a slow link.
    pub fn compute_total_bytes(
        &self,
        load_bytes: u64,
        carrier_count: usize,
        is_congested: bool,
        now_us: u64,
    ) -> u64 {
        let share_bytes = LOAD_SHARE_COUNT * load_bytes / carrier_count.max(1) as u64;
        let window_bytes = self.window.get_byte_count().max(load_bytes);
        match is_congested {
            true => {
                window_bytes.min(MIN_CONGESTED_HANDOFF_BYTES + self.count_recent_bytes(now_us) + share_bytes)
            }
            false => window_bytes,
        }
    }

    /// Returns the limit of each size class at the leader of an epoch without lanes. The window is sized for blocks that grow. If
    /// `block_bytes` keeps them small, it would hold a minute of this node's share under overload.
    pub fn compute_leader_bytes(&self, block_bytes: u64, now_us: u64) -> u64 {
        let window_bytes = self.window.get_byte_count();
        let unproven_bytes = UNPROVEN_BLOCK_COUNT * block_bytes.clamp(1, window_bytes);
        window_bytes.min(unproven_bytes + self.count_recent_bytes(now_us))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::data_path::leader_budgets::INITIAL_WINDOW_BYTES;

    /// Returns the limits after a handoff of 10 kB has committed at time 0, too small to grow the window.
    fn build_limits() -> HandoffLimits {
        let mut limits = HandoffLimits::default();
        let handoff =
            ResolvedHandoff { batch_bytes: 10_000, open_bytes: 10_000, latency_us: 0, is_at_leader: false };
        limits.record_resolution(handoff, 200_000, 0);
        limits
    }

    #[test]
    fn congested_carriers_get_only_what_has_recently_committed() {
        for (load_bytes, is_congested, now_us, expected) in [
            (0, false, 0, INITIAL_WINDOW_BYTES),
            (1 << 20, false, 0, 1 << 20),
            (0, true, 0, MIN_CONGESTED_HANDOFF_BYTES + 10_000),
            (0, true, 500_000, MIN_CONGESTED_HANDOFF_BYTES + 5_000),
            (6_000, true, 1_000_000, MIN_CONGESTED_HANDOFF_BYTES + 1_000),
        ] {
            let byte_count = build_limits().compute_total_bytes(load_bytes, 30, is_congested, now_us);
            assert_eq!(byte_count, expected, "{load_bytes} {is_congested} {now_us}");
        }
    }

    #[test]
    fn small_blocks_limit_the_batches_at_the_leader() {
        for (block_bytes, now_us, expected) in
            [(1_000, 0, 12_000), (1_000, 1_000_000, 2_000), (1 << 20, 0, INITIAL_WINDOW_BYTES)]
        {
            assert_eq!(
                build_limits().compute_leader_bytes(block_bytes, now_us),
                expected,
                "{block_bytes} {now_us}"
            );
        }
    }
}
