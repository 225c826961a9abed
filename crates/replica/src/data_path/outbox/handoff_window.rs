//! Limits the bytes that an origin may have at all carriers together. They serve origins in turn, so a long wait
//! shows that this one exceeds its share.

/// One batch may exceed a window, so each origin can always have one at a carrier.
const MIN_WINDOW_BYTES: u64 = 512;
const INITIAL_WINDOW_BYTES: u64 = 64 << 10;
const MAX_WINDOW_BYTES: u64 = 2 << 20;

#[derive(Debug)]
pub(super) struct HandoffWindow {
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

    /// `open_bytes` include the `batch_bytes` that have committed after `latency_us`.
    pub fn record_commit(&mut self, batch_bytes: u64, open_bytes: u64, latency_us: u64, timeout_us: u64) {
        // An origin complains after three timeouts.
        let target_us = (2 * timeout_us).max(1);
        let change_bytes = batch_bytes * target_us.abs_diff(latency_us).min(target_us) / target_us;
        if latency_us > target_us {
            self.byte_count = self.byte_count.min(2 * open_bytes).saturating_sub(change_bytes);
        } else if 2 * open_bytes >= self.byte_count || self.byte_count < INITIAL_WINDOW_BYTES {
            // The latency shows a queue one round trip late, so doubling would overshoot into a complaint.
            self.byte_count += change_bytes / 2;
        }
        self.byte_count = self.byte_count.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_handoff_window_follows_the_latency() {
        // The open bytes and the latency of a batch of 1,000 bytes, and the expected window.
        for (open_bytes, latency_us, expected) in [
            (1_000, 100_000, INITIAL_WINDOW_BYTES),
            (60_000, 100_000, INITIAL_WINDOW_BYTES + 375),
            (60_000, 600_000, INITIAL_WINDOW_BYTES - 500),
            (5_000, 9_000_000, 9_000),
            (500, 9_000_000, MIN_WINDOW_BYTES),
        ] {
            let mut window = HandoffWindow::default();
            window.record_commit(1_000, open_bytes, latency_us, 200_000);
            assert_eq!(window.get_byte_count(), expected, "{open_bytes} {latency_us}");
        }
    }
}
