//! When a node sends padding to learn its link. One that does not lead sends too little to know it.

use super::rate::SHAPER_BURST_BYTES;

const MAX_BYTES: u64 = 2 << 20;
const MIN_INTERVAL_US: u64 = 250_000;
const MAX_INTERVAL_US: u64 = 64_000_000;
/// A measurement takes the link for about this long, so it can show up to twice the estimate.
const DURATION_MS: u64 = 20;

#[derive(Debug, Default)]
pub(super) struct Measurements {
    /// The time of the last one, and the estimate in bytes per millisecond before it.
    last: Option<(u64, u64)>,
    interval_us: u64,
}

impl Measurements {
    /// Measurements follow each other quickly while they raise the estimate, and ever more slowly otherwise.
    fn compute_interval_us(&self, bytes_per_ms: u64) -> u64 {
        let is_rising =
            self.last.is_none_or(|(_, last_bytes_per_ms)| 2 * bytes_per_ms > 3 * last_bytes_per_ms);
        if is_rising { MIN_INTERVAL_US } else { (4 * self.interval_us).min(MAX_INTERVAL_US) }
    }

    pub fn is_due(&self, is_needed: bool, bytes_per_ms: u64, now_us: u64) -> bool {
        self.last.is_none_or(|(last_us, _)| {
            is_needed && now_us >= last_us + self.compute_interval_us(bytes_per_ms)
        })
    }

    /// Returns the size of the measurement.
    pub fn start_measurement(&mut self, bytes_per_ms: u64, now_us: u64) -> usize {
        self.interval_us = self.compute_interval_us(bytes_per_ms);
        // The first one only has to tell a slow link from the initial estimate.
        let probing_bytes =
            self.last.replace((now_us, bytes_per_ms)).map_or(0, |_| bytes_per_ms * DURATION_MS);
        (SHAPER_BURST_BYTES + probing_bytes.clamp(SHAPER_BURST_BYTES, MAX_BYTES)) as usize
    }
}
