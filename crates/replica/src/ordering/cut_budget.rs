//! The limit on the ranges of the leader's next cut, where `target_block_bytes` is too small or too large for progress.

use crate::data_path::{lanes::MIN_CREDIT_BYTES, timing::Timing};

const MAX_SKIP_ALLOWANCE_BYTES: u64 = 16 << 10;
/// The leader and then the voters execute a cut, and both must be done before its work is late.
const EXECUTIONS_PER_TIMEOUT: u64 = 6;

/// Returns what an executor of `bytes_per_ms` finishes in time, and at least the least credit of each owner.
/// A backlog in one block would end the view of each next leader. See journal/bugs/backlog-ends-views.md.
pub(crate) fn compute_executable_bytes(
    bytes_per_ms: Option<u64>,
    owner_count: usize,
    timing: &Timing,
) -> u64 {
    let duration_ms = timing.timeout_us / EXECUTIONS_PER_TIMEOUT / 1000;
    bytes_per_ms.map_or(u64::MAX, |speed| (speed * duration_ms).max(owner_count as u64 * MIN_CREDIT_BYTES))
}

#[derive(Debug, Default)]
pub(crate) struct CutBudget {
    last_skipped_bytes: u64,
    /// Since when each cut has reached its limit.
    full_since_us: Option<u64>,
}

impl CutBudget {
    pub fn choose_limit_bytes(&self, target_bytes: u64, owner_count: usize, timing: &Timing) -> u64 {
        // Each copy of a committed batch would otherwise take a block of its own.
        let skip_bytes = MAX_SKIP_ALLOWANCE_BYTES.min(2 * self.last_skipped_bytes);
        // Owners expect the least credit of both their lanes within two fifths of a view timeout.
        let is_late =
            self.full_since_us.is_some_and(|since_us| timing.now_us >= since_us + timing.timeout_us / 4);
        target_bytes.max(skip_bytes).max(u64::from(is_late) * 2 * owner_count as u64 * MIN_CREDIT_BYTES)
    }

    pub fn record_cut(&mut self, is_full: bool, now_us: u64) {
        self.full_since_us = is_full.then(|| self.full_since_us.unwrap_or(now_us));
    }

    pub fn record_skipped_bytes(&mut self, byte_count: usize) {
        self.last_skipped_bytes = byte_count as u64;
    }
}
