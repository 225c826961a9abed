//! Paces all merges of a store together, so that they take only what the log's syncs leave of the device.

use std::{
    sync::{Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

const MIN_BYTES_PER_S: f64 = 24e6;
const MAX_BYTES_PER_S: f64 = 240e6;
/// A sync is slow if it takes twice the usual time and this margin.
const SLOW_MARGIN: Duration = Duration::from_millis(2);
/// A slow sync multiplies the rate by the factor, and any other adds the step. At 100 MB/s, 1 in 60 is then slow.
const SLOW_FACTOR: f64 = 0.7;
const STEP_BYTES_PER_S: f64 = 0.5e6;
/// The usual time falls by one part in the first divisor of its distance to a sample, and rises by one in the second.
const USUAL_DIVISORS: (u32, u32) = (8, 512);
/// Without a sync for this long, a merge delays nobody.
const IDLE_TIME: Duration = Duration::from_secs(1);

struct State {
    bytes_per_s: f64,
    usual_sync_time: Option<Duration>,
    last_sync_time: Option<Instant>,
    waiting_group_count: u32,
    next_write_time: Instant,
}

pub struct MergePace(Mutex<State>);

impl Default for MergePace {
    fn default() -> Self {
        Self(Mutex::new(State {
            bytes_per_s: MAX_BYTES_PER_S,
            usual_sync_time: None,
            last_sync_time: None,
            waiting_group_count: 0,
            next_write_time: Instant::now(),
        }))
    }
}

impl MergePace {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn record_sync(&self, duration: Duration, now: Instant) {
        let mut state = self.lock_state();
        let usual = state.usual_sync_time.unwrap_or(duration);
        let bytes_per_s = match duration > 2 * usual + SLOW_MARGIN {
            true => state.bytes_per_s * SLOW_FACTOR,
            false => state.bytes_per_s + STEP_BYTES_PER_S,
        };
        state.bytes_per_s = bytes_per_s.clamp(MIN_BYTES_PER_S, MAX_BYTES_PER_S);
        let (fall, rise) = (usual.saturating_sub(duration), duration.saturating_sub(usual));
        state.usual_sync_time = Some(usual - fall / USUAL_DIVISORS.0 + rise / USUAL_DIVISORS.1);
        state.last_sync_time = Some(now);
    }

    /// Each further group that waits for its merge doubles the least rate, because every run slows the lookups.
    pub fn set_waiting_group_count(&self, count: u32) {
        self.lock_state().waiting_group_count = count;
    }

    /// Accounts for `byte_count` merged bytes, and returns how long the merge must pause.
    pub fn record_write(&self, byte_count: usize, now: Instant) -> Duration {
        let mut state = self.lock_state();
        let is_idle = state.last_sync_time.is_none_or(|time| now >= time + IDLE_TIME);
        let min_bytes_per_s =
            MIN_BYTES_PER_S * 2_f64.powi(state.waiting_group_count.saturating_sub(1) as i32);
        let bytes_per_s = if is_idle { MAX_BYTES_PER_S } else { state.bytes_per_s.max(min_bytes_per_s) };
        let duration = Duration::from_secs_f64(byte_count as f64 / bytes_per_s.min(MAX_BYTES_PER_S));
        // The time that these bytes have taken counts toward their pause.
        state.next_write_time = (state.next_write_time + duration).max(now);
        state.next_write_time - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rate_follows_the_syncs_and_the_backlog() {
        // The counts and durations of the syncs, the waiting groups, the time since the last sync, and the expected MB/s.
        let cases = [
            (&[(100, 3)][..], 0, 0, 240),
            (&[(100, 3), (1, 8)], 0, 0, 240),
            (&[(100, 3), (1, 9)], 0, 0, 168),
            (&[(100, 3), (1, 9), (20, 3)], 0, 0, 178),
            (&[(100, 3), (20, 60)], 1, 0, 24),
            (&[(100, 3), (20, 60)], 3, 0, 96),
            (&[(100, 3), (20, 60)], u32::MAX / 2, 0, 240),
            (&[(100, 3), (20, 60)], 0, 1000, 240),
            (&[(100, 3), (1000, 60)], 0, 0, 240),
        ];
        for (syncs, group_count, idle_ms, expected) in cases {
            let pace = MergePace::default();
            let start = Instant::now();
            for &(count, duration_ms) in syncs {
                (0..count).for_each(|_| pace.record_sync(Duration::from_millis(duration_ms), start));
            }
            pace.set_waiting_group_count(group_count);
            let now = start + Duration::from_millis(idle_ms);
            // Two merges share the rate.
            let [first, second] = [0, 1].map(|_| pace.record_write(1_000_000_000, now));
            let measured = (1e3 / (second - first).as_secs_f64()).round() as u64;
            assert_eq!(measured, expected, "{syncs:?} {group_count} {idle_ms}");
        }
    }
}
