//! The payload that a leader may have without a certificate.
//!
//! The send budget sees only the leader's own link. This window also covers the relays' links and the
//! voters' processors, because it follows the time that a quorum takes to vote.

const MIN_BYTES: usize = 4 << 10;
/// The window is divided evenly among at most this many blocks.
pub(crate) const MAX_PART_COUNT: usize = 4;

/// The state of one view.
#[derive(Debug, Default)]
pub(crate) struct BlockWindow {
    /// Set by the view's first block.
    byte_count: Option<usize>,
    reduced_us: u64,
    /// The part of a wait that no smaller window removes, as on a slow processor.
    min_wait_us: Option<u64>,
}

impl BlockWindow {
    pub fn open(&mut self, byte_count: usize) {
        self.byte_count.get_or_insert(byte_count.max(MIN_BYTES));
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count.unwrap_or(MIN_BYTES)
    }

    /// Counts the certificate on a block of `block_bytes`. `in_flight_bytes` include that block. The window
    /// grows while certificates take less than `target_us`.
    pub fn record_certificate(
        &mut self,
        block_bytes: usize,
        in_flight_bytes: usize,
        proposed_us: u64,
        target_us: u64,
        now_us: u64,
    ) {
        let Some(byte_count) = &mut self.byte_count else { return };
        let wait_us = now_us - proposed_us;
        let min_wait_us =
            *self.min_wait_us.insert(self.min_wait_us.map_or(wait_us, |min_us| min_us.min(wait_us)));
        let target_us = target_us.max(min_wait_us * 5 / 4);
        // A block takes only its part of the window, which limits a leader whose certificates come early.
        let is_limiting = (2 * in_flight_bytes).max(MAX_PART_COUNT * block_bytes) >= *byte_count;
        if wait_us < target_us && is_limiting {
            *byte_count += block_bytes;
        } else if wait_us > target_us * 3 / 2 && proposed_us >= self.reduced_us {
            (*byte_count, self.reduced_us) = ((*byte_count * 2 / 3).max(MIN_BYTES), now_us);
        }
    }
}
