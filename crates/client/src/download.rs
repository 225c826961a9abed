//! The progress of the large responses to one call.
//!
//! Copies of a response share the client's link, so a call keeps only one. It cannot tell a slow link from a node
//! that sends slowly, so it still asks another node now and then, and compares them. See journal/large-downloads.md.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use tokio::time::Instant;

/// A shorter frame is no download.
pub(crate) const MIN_DOWNLOAD_BYTES: usize = 64 << 10;
pub(crate) const RATE_INTERVAL: Duration = Duration::from_millis(500);
/// A slower download delays no hedge, and ends no other download.
const MIN_BYTES_PER_SECOND: f64 = (16 << 10) as f64;

tokio::task_local! {
    /// The call whose attempt is being polled. A connection attributes its requests to it.
    pub(crate) static CURRENT_CALL: CallId;
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct CallId(u64);

impl CallId {
    pub fn allocate() -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Self(NEXT_ID.fetch_add(1, Ordering::Relaxed))
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Download {
    pub remaining_bytes: usize,
    /// The start of the current interval, and the bytes that remained then.
    interval_start: (Instant, usize),
    /// In bytes per second, during the last complete interval.
    rate: Option<f64>,
}

impl Download {
    pub fn new(now: Instant, remaining_bytes: usize) -> Self {
        Self { remaining_bytes, interval_start: (now, remaining_bytes), rate: None }
    }

    /// Ends the current interval if it is complete.
    pub fn update_rate(&mut self, now: Instant) {
        let (start_time, start_bytes) = self.interval_start;
        if now >= start_time + RATE_INTERVAL {
            self.rate = Some((start_bytes - self.remaining_bytes) as f64 / (now - start_time).as_secs_f64());
            self.interval_start = (now, self.remaining_bytes);
        }
    }

    /// A download has its first interval to show its rate.
    pub fn is_progressing(&self) -> bool {
        self.rate.is_none_or(|rate| rate >= MIN_BYTES_PER_SECOND)
    }

    /// The download that is closest to its end is never superseded, so a pause loses no bytes. To supersede a
    /// correct node, a liar must keep sending at half its rate, and so use up its smaller remainder.
    pub fn supersedes(&self, other: &Self) -> bool {
        let (Some(rate), Some(other_rate)) = (self.rate, other.rate) else { return false };
        self.remaining_bytes < other.remaining_bytes && rate >= MIN_BYTES_PER_SECOND.max(other_rate / 2.0)
    }

    /// Whether the rest takes so long that a new connection is cheaper than reading it.
    pub fn is_far_from_end(&self) -> bool {
        self.rate.is_some_and(|rate| self.remaining_bytes as f64 > rate * RATE_INTERVAL.as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn measure_download((remaining_kb, kb_per_second): (usize, usize)) -> Download {
        let now = Instant::now();
        let mut download = Download::new(now, 1000 * (remaining_kb + kb_per_second));
        download.remaining_bytes = 1000 * remaining_kb;
        download.update_rate(now + Duration::from_secs(1));
        download
    }

    #[test]
    fn only_a_shorter_remainder_at_a_comparable_rate_supersedes_a_download() {
        let other = measure_download((1000, 100));
        for (sample, expected) in [
            ((900, 100), true),
            ((900, 50), true),
            ((1, 49), false),
            ((1000, 100), false),
            ((1001, 900), false),
        ] {
            assert_eq!(measure_download(sample).supersedes(&other), expected, "{sample:?}");
        }
        assert!(!measure_download((1, 16)).supersedes(&measure_download((1000, 0))));
        assert!(!measure_download((1, 100)).supersedes(&Download::new(Instant::now(), 1 << 20)));
        assert_eq!([16, 17].map(|rate| measure_download((1, rate)).is_progressing()), [false, true]);
    }
}
