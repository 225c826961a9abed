//! The progress of the large requests and responses of one call.
//!
//! Copies of a frame share the client's link, so a call keeps only one. It cannot tell a slow link from a slow
//! node, so it still asks another node now and then, and compares them. See journal/large-downloads.md.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use tokio::time::Instant;

/// A shorter frame is no download, and no upload.
pub(crate) const MIN_DOWNLOAD_BYTES: usize = 64 << 10;
pub(crate) const RATE_INTERVAL: Duration = Duration::from_millis(500);
/// A socket takes a request in steps of 64 KiB.
const UPLOAD_RATE_INTERVAL: Duration = Duration::from_secs(1);
/// An upload lasts as long again after its last byte is written, up to this time: the link still carries it, and the
/// node may need the same link to pass it on.
const MAX_UPLOAD_EXTENSION: Duration = Duration::from_secs(4);
/// A slower frame delays no hedge, and ends no other copy.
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

#[derive(Clone, Copy, PartialEq, Eq)]
#[cfg_attr(test, derive(serde::Deserialize), serde(rename_all = "snake_case"))]
pub(crate) enum Direction {
    Download,
    Upload,
}

#[derive(Clone, Copy)]
pub(crate) struct FrameProgress {
    direction: Direction,
    pub remaining_bytes: usize,
    /// The time of the start, and the bytes that remained then.
    start: (Instant, usize),
    /// The same for the current interval.
    interval_start: (Instant, usize),
    /// In bytes per second, during the last complete interval and up to its end.
    rates: Option<(f64, f64)>,
    /// Set once no byte remains.
    end_time: Option<Instant>,
}

impl FrameProgress {
    pub fn new(direction: Direction, now: Instant, remaining_bytes: usize) -> Self {
        let start = (now, remaining_bytes);
        Self { direction, remaining_bytes, start, interval_start: start, rates: None, end_time: None }
    }

    /// Ends the current interval if it is complete.
    pub fn update_rate(&mut self, now: Instant) {
        let compute_rate = |(start_time, start_bytes): (Instant, usize)| {
            (start_bytes - self.remaining_bytes) as f64 / (now - start_time).as_secs_f64()
        };
        let interval = if self.direction == Direction::Upload { UPLOAD_RATE_INTERVAL } else { RATE_INTERVAL };
        if self.remaining_bytes == 0 {
            self.end_time.get_or_insert(now + (now - self.start.0).min(MAX_UPLOAD_EXTENSION));
        } else if now >= self.interval_start.0 + interval {
            self.rates = Some((compute_rate(self.interval_start), compute_rate(self.start)));
            self.interval_start = (now, self.remaining_bytes);
        }
    }

    pub fn has_ended(&self, now: Instant) -> bool {
        self.end_time.is_some_and(|time| now >= time)
    }

    /// A frame has its first interval to show its rate.
    pub fn is_progressing(&self) -> bool {
        self.rates.is_none_or(|(rate, _)| rate >= MIN_BYTES_PER_SECOND)
    }

    /// The copy that is closest to its end is never superseded, so a pause loses no bytes. To supersede a correct
    /// node, a liar must have kept half its rate from the start, and so uses up its smaller remainder.
    pub fn supersedes(&self, other: &Self) -> bool {
        let (Some((rate, mean_rate)), Some((other_rate, _))) = (self.rates, other.rates) else {
            return false;
        };
        self.direction == other.direction
            && self.remaining_bytes < other.remaining_bytes
            && rate.min(mean_rate) >= MIN_BYTES_PER_SECOND.max(other_rate / 2.0)
    }

    /// Whether the rest takes so long that a new connection is cheaper than completing it.
    pub fn is_far_from_end(&self) -> bool {
        self.rates.is_some_and(|(rate, _)| self.remaining_bytes as f64 > rate * RATE_INTERVAL.as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn measure_download((remaining_kb, kb_per_second): (usize, usize)) -> FrameProgress {
        let now = Instant::now();
        let mut download =
            FrameProgress::new(Direction::Download, now, 1000 * (remaining_kb + kb_per_second));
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
        assert!(!measure_download((1, 100)).supersedes(&FrameProgress::new(
            Direction::Download,
            Instant::now(),
            1 << 20
        )));
        assert_eq!([16, 17].map(|rate| measure_download((1, rate)).is_progressing()), [false, true]);
    }

    /// The Python client has the same cases. A frame has samples of the time in ms and the remaining kB.
    #[test]
    fn frames_are_compared_as_in_the_shared_cases() {
        type Frame = (Direction, Vec<(u64, usize)>);
        #[derive(serde::Deserialize)]
        struct Case {
            name: String,
            first: Frame,
            second: Frame,
            first_is_progressing: bool,
            first_supersedes: bool,
        }
        let cases: Vec<Case> = serde_json::from_str(include_str!("../tests/frame-progress.json")).unwrap();
        let start_time = Instant::now();
        let replay_samples = |(direction, samples): Frame| {
            let mut samples =
                samples.into_iter().map(|(ms, kb)| (start_time + Duration::from_millis(ms), 1000 * kb));
            let (mut now, byte_count) = samples.next().unwrap();
            let mut progress = FrameProgress::new(direction, now, byte_count);
            for sample in samples {
                (now, progress.remaining_bytes) = sample;
                progress.update_rate(now);
            }
            Some(progress).filter(|progress| !progress.has_ended(now))
        };
        for Case { name, first, second, first_is_progressing, first_supersedes } in cases {
            let (first, second) = (replay_samples(first), replay_samples(second).unwrap());
            assert_eq!(first.is_some_and(|first| first.is_progressing()), first_is_progressing, "{name}");
            assert_eq!(first.is_some_and(|first| first.supersedes(&second)), first_supersedes, "{name}");
        }
    }
}
