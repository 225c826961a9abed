//! Decides from the ordering thread's CPU time whether the node is under load. See journal/node-stages.md.
//!
//! At light load, a thread for the peers' sockets costs more in wake-ups than it saves.

const WINDOW_US: u64 = 100_000;
/// Load begins after one window above this share of a core.
const LOADED_PERCENT: u64 = 45;
/// Load ends after `IDLE_DURATION_US` below this share, which no longer includes the sockets.
const IDLE_PERCENT: u64 = 15;
const IDLE_DURATION_US: u64 = 2_000_000;

#[derive(Debug, Default)]
pub(crate) struct LoadMonitor {
    window_start_us: u64,
    /// The thread's CPU time at `window_start_us`.
    window_start_cpu_us: u64,
    /// The end of the last window that was not idle.
    last_busy_us: u64,
    is_loaded: bool,
}

impl LoadMonitor {
    /// Returns whether the node is under load. `read_cpu_us` runs once for each window.
    pub fn update_load(&mut self, now_us: u64, read_cpu_us: impl FnOnce() -> u64) -> bool {
        let duration_us = now_us - self.window_start_us;
        if duration_us >= WINDOW_US {
            let cpu_us = read_cpu_us();
            let percent = 100 * (cpu_us - self.window_start_cpu_us) / duration_us;
            (self.window_start_us, self.window_start_cpu_us) = (now_us, cpu_us);
            if percent >= IDLE_PERCENT {
                self.last_busy_us = now_us;
            }
            self.is_loaded = percent >= LOADED_PERCENT
                || (self.is_loaded && now_us < self.last_busy_us + IDLE_DURATION_US);
        }
        self.is_loaded
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_begins_after_one_busy_window_and_ends_after_a_long_idle_time() {
        let (mut monitor, mut now_us, mut cpu_us) = (LoadMonitor::default(), 0, 0);
        // The number of windows, their CPU share, and the expected result after each.
        for (window_count, percent, expected) in [
            (30, 44, false),
            (1, 45, true),
            (30, 15, true),
            (19, 14, true),
            (1, 20, true),
            (19, 0, true),
            (5, 0, false),
            (5, 30, false),
        ] {
            for _ in 0..window_count {
                (now_us, cpu_us) = (now_us + WINDOW_US, cpu_us + WINDOW_US * percent / 100);
                assert_eq!(monitor.update_load(now_us, || cpu_us), expected, "{percent}% at {now_us} us");
                assert_eq!(monitor.update_load(now_us + 1, || unreachable!("the window is open")), expected);
            }
        }
    }
}
