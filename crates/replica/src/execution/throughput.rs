//! Measures how long each execution job takes, and how many bytes the executor finishes in that time.

use std::collections::VecDeque;

const WINDOW_US: u64 = 200_000;

#[derive(Debug, Default)]
pub(crate) struct Throughput {
    window_start_us: u64,
    /// When each outstanding job went to another thread, the oldest first.
    issue_times_us: VecDeque<u64>,
    last_result_us: u64,
    /// The jobs that have ended in this window, without their waits for each other.
    busy_us: u64,
    byte_count: u64,
    /// The speed while busy, in the last window in which a job has ended.
    bytes_per_ms: Option<u64>,
}

impl Throughput {
    /// Returns `None` until a job has run on another thread.
    pub fn get_bytes_per_ms(&self) -> Option<u64> {
        self.bytes_per_ms
    }

    /// Runs for each job that goes to another thread.
    pub fn record_start(&mut self, now_us: u64) {
        self.issue_times_us.push_back(now_us);
    }

    /// Returns the time since the job's issue, or `None` if it has run inline.
    pub fn record_result(&mut self, byte_count: u64, now_us: u64) -> Option<u64> {
        let issued_us = self.issue_times_us.pop_front()?;
        self.busy_us += now_us - issued_us.max(std::mem::replace(&mut self.last_result_us, now_us));
        self.byte_count += byte_count;
        if now_us >= self.window_start_us + WINDOW_US && self.byte_count > 0 {
            self.bytes_per_ms = Some(1000 * self.byte_count / self.busy_us.max(1));
            (self.window_start_us, self.busy_us, self.byte_count) = (now_us, 0, 0);
        }
        Some(now_us - issued_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_speed_omits_inline_jobs_and_the_wait_for_a_parent() {
        let mut throughput = Throughput::default();
        assert_eq!(throughput.record_result(9_000, 10_000), None);
        throughput.record_start(100_000);
        throughput.record_start(120_000);
        assert_eq!(throughput.record_result(1_000, 150_000), Some(50_000));
        assert_eq!(throughput.get_bytes_per_ms(), None);
        assert_eq!(throughput.record_result(3_000, 200_000), Some(80_000));
        assert_eq!(throughput.get_bytes_per_ms(), Some(40));
        assert_eq!(throughput.record_result(9_000, 900_000), None);
    }
}
