//! Decides whether the node is under load. See journal/node-stages.md.
//!
//! At light load, a thread for the peers' sockets costs more in wake-ups than it saves. CPU time alone does not
//! show load: on a local network, tiny blocks follow each other as fast as the ordering thread allows.

const WINDOW_US: u64 = 100_000;
/// Load begins after one window with both these rates.
const LOADED_RATES: Usage = Usage { cpu_us: 450_000, peer_bytes: 12_000_000 };
/// Load ends after `IDLE_DURATION_US` below either of these. The CPU time no longer includes the sockets.
const IDLE_RATES: Usage = Usage { cpu_us: 150_000, peer_bytes: 8_000_000 };
const IDLE_DURATION_US: u64 = 2_000_000;

/// Totals since the start, or amounts for each second.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Usage {
    /// The ordering thread's.
    pub cpu_us: u64,
    /// Sent and received.
    pub peer_bytes: u64,
}

#[derive(Debug, Default)]
pub(crate) struct LoadMonitor {
    window_start_us: u64,
    window_start_totals: Usage,
    /// The end of the last window that was not idle.
    last_busy_us: u64,
    is_loaded: bool,
}

impl LoadMonitor {
    /// Returns whether the node is under load. `read_totals` runs once for each window.
    pub fn update_load(&mut self, now_us: u64, read_totals: impl FnOnce() -> Usage) -> bool {
        let duration_us = now_us - self.window_start_us;
        if duration_us < WINDOW_US {
            return self.is_loaded;
        }
        let (start, end) = (self.window_start_totals, read_totals());
        let reaches_rate = |amount: u64, rate: u64| amount as f64 * 1e6 >= rate as f64 * duration_us as f64;
        let reaches_rates = |rates: Usage| {
            reaches_rate(end.cpu_us - start.cpu_us, rates.cpu_us)
                && reaches_rate(end.peer_bytes - start.peer_bytes, rates.peer_bytes)
        };
        (self.window_start_us, self.window_start_totals) = (now_us, end);
        if reaches_rates(IDLE_RATES) {
            self.last_busy_us = now_us;
        }
        self.is_loaded =
            reaches_rates(LOADED_RATES) || (self.is_loaded && now_us < self.last_busy_us + IDLE_DURATION_US);
        self.is_loaded
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_begins_after_one_busy_window_and_ends_after_a_long_idle_time() {
        let (mut monitor, mut now_us, mut totals) = (LoadMonitor::default(), 0, Usage::default());
        // The number of windows, their CPU share and MB/s, and the expected result after each.
        let cases = [
            (30, 44, 100, false),
            (30, 100, 11, false),
            (1, 45, 12, true),
            (30, 15, 8, true),
            (19, 14, 100, true),
            (1, 20, 10, true),
            (19, 100, 7, true),
            (5, 100, 7, false),
            (5, 30, 100, false),
        ];
        for (window_count, percent, megabytes_per_s, expected) in cases {
            for _ in 0..window_count {
                now_us += WINDOW_US;
                totals.cpu_us += WINDOW_US * percent / 100;
                totals.peer_bytes += WINDOW_US * megabytes_per_s;
                assert_eq!(monitor.update_load(now_us, || totals), expected, "{percent}% at {now_us} us");
                assert_eq!(monitor.update_load(now_us + 1, || unreachable!("the window is open")), expected);
            }
        }
    }
}
