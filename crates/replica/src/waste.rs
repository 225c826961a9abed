//! Bounds the link and processor time that one member can take with messages that are of no use.
//!
//! Each message is charged when it arrives, and refunded once it proves useful. A correct peer thus
//! pays only for copies and stale messages, at any load. See docs/architecture.md#limits-of-a-node.

/// The cost of a message apart from its bytes, by lane.
pub(crate) const MESSAGE_COSTS: [usize; 2] = [256, 64];
const BYTES_PER_MS: u64 = 128;
const BURST_BYTES: u64 = 1 << 20;

/// The unrefunded bytes of one peer on one lane.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Waste {
    byte_count: u64,
    /// The allowance that has been subtracted.
    allowance_bytes: u64,
}

impl Waste {
    /// `earned_bytes` never decreases: it is what the ledger's traffic allows on top of the fixed rate.
    pub fn charge_bytes(&mut self, byte_count: usize, earned_bytes: u64, now_us: u64) {
        let allowance_bytes = (now_us / 1000 * BYTES_PER_MS + earned_bytes).max(self.allowance_bytes);
        let debt_bytes = self.byte_count.saturating_sub(allowance_bytes - self.allowance_bytes);
        *self = Self { byte_count: debt_bytes + byte_count as u64, allowance_bytes };
    }

    /// Returns the time until the peer is within its budget again, unless it is.
    pub fn find_excess_us(&self) -> Option<u64> {
        self.byte_count.checked_sub(BURST_BYTES).map(|excess_bytes| excess_bytes * 1000 / BYTES_PER_MS)
    }

    pub fn refund_bytes(&mut self, byte_count: usize) {
        self.byte_count = self.byte_count.saturating_sub(byte_count as u64);
    }
}
