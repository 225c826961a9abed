//! Lowers the size from which batches are staged, while the links cannot carry one inside a block in time.
//!
//! Only the leader's wait for a block includes its way to the voters, so the leader tells the origins.

use super::{MAX_UNSTAGED_BATCH_BYTES, Staging};
use crate::{
    StagingMessage,
    data_path::{leader_budgets::PreparedBlock, timing::Timing},
};

/// Staged batches say nothing about blocks, so the leader then measures again.
pub(super) const LIMIT_DURATION_US: u64 = 10_000_000;

/// The state of one view, so that a faulty leader cannot slow the next one.
#[derive(Debug, Default)]
pub(super) struct InlineLimit {
    byte_count: usize,
    expiry_us: u64,
    /// At the leader: when the first of a run of late blocks with a large batch was prepared.
    late_since_us: Option<u64>,
}

impl InlineLimit {
    /// Returns the size of the largest batch that is handed off instead of staged.
    pub fn get_byte_count(&self, now_us: u64) -> usize {
        if now_us < self.expiry_us { self.byte_count } else { MAX_UNSTAGED_BATCH_BYTES }
    }

    pub fn set_byte_count(&mut self, byte_count: u32, now_us: u64) {
        self.byte_count = MAX_UNSTAGED_BATCH_BYTES.min(byte_count as usize);
        self.expiry_us = now_us + LIMIT_DURATION_US;
    }
}

impl Staging {
    /// Returns the message for all members if `block` lowers the limit. `largest_bytes` is the size of the largest
    /// batch inside it, or 0 if all are small.
    pub fn review_inline_limit(
        &mut self,
        largest_bytes: usize,
        block: PreparedBlock,
        &Timing { now_us, timeout_us, .. }: &Timing,
    ) -> Option<StagingMessage> {
        let limit = &mut self.inline_limit;
        if !block.is_own || largest_bytes == 0 {
            return None;
        }
        let fitting_bytes = block.byte_count * timeout_us / block.wait_us.max(1);
        if largest_bytes as u64 <= fitting_bytes {
            limit.late_since_us = None;
            return None;
        }
        // One pause makes all overlapping blocks late, so this one must have begun after the first.
        let is_confirmed = *limit.late_since_us.get_or_insert(now_us) + block.wait_us <= now_us;
        (is_confirmed && largest_bytes <= limit.get_byte_count(now_us)).then(|| {
            limit.set_byte_count(fitting_bytes as u32, now_us);
            StagingMessage::InlineLimit(fitting_bytes as u32)
        })
    }
}
