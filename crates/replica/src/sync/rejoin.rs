//! Decides how a replay under load ends.
//!
//! The ledger grows during a replay, so the node keeps moving its root to newer commits. Once the rest is short, it
//! takes lane data again, and then keeps its root: the blocks above that root are rebuilt from the lanes.

use super::fetcher::MAX_ENTRIES_PER_REQUEST;

/// The rest of a replay is short if it takes at most this long, and `NEAR_ROUND_TRIP_COUNT` round trips.
/// The lanes must hold the traffic of that time.
const NEAR_MARGIN_US: u64 = 60_000;
const NEAR_ROUND_TRIP_COUNT: u64 = 3;
/// On a slow link the rest can stay above that. So each root that leaves no less than an earlier one raises the
/// limit by half its first value, up to this many times.
const MAX_STAGNANT_COUNT: u64 = 16;
/// A node that takes lane data stops only if the rest is this many times as long.
const FAR_FACTOR: u64 = 3;
/// The rate is that of the last one or two such intervals of replay.
const RATE_INTERVAL_US: u64 = 500_000;
/// An older rate says nothing about the link and the processor.
const MAX_RATE_AGE_US: u64 = 2_000_000;

#[derive(Debug, Default)]
pub(crate) struct Rejoin {
    /// The entries that have been replayed, and the time that they took.
    entry_count: u64,
    duration_us: u64,
    /// When the replay last made progress, or started.
    progress_us: u64,
    /// The shortest rest of this replay, and the number of roots that have left no less.
    least_missing_count: u64,
    stagnant_count: u64,
    /// Since when the rest of the replay has been short.
    near_us: Option<u64>,
}

impl Rejoin {
    /// Runs when the root has moved `missing_count` entries beyond the ledger. Returns true if the voters must be pinged:
    /// only one that has claimed the new root is asked, and it sends votes only to a node that is near.
    pub fn handle_root(
        &mut self,
        was_detached: bool,
        missing_count: u64,
        round_trip_us: u64,
        now_us: u64,
    ) -> bool {
        if !was_detached {
            self.start_replay(missing_count, round_trip_us, now_us);
            return missing_count > MAX_ENTRIES_PER_REQUEST;
        }
        let was_near = self.is_near();
        self.record_root(missing_count, round_trip_us, now_us);
        self.is_near() && !was_near
    }

    /// Under heavy load even a recent ledger can lack seconds of replay.
    pub fn is_replay_ending(&self, missing_count: u64) -> bool {
        missing_count <= MAX_ENTRIES_PER_REQUEST || self.is_near()
    }

    /// Runs when the chain becomes detached, with `missing_count` entries to replay.
    fn start_replay(&mut self, missing_count: u64, round_trip_us: u64, now_us: u64) {
        if now_us >= self.progress_us + MAX_RATE_AGE_US {
            *self = Self::default();
        }
        (self.progress_us, self.near_us) = (now_us, None);
        (self.least_missing_count, self.stagnant_count) = (u64::MAX, 0);
        self.record_root(missing_count, round_trip_us, now_us);
    }

    pub fn record_entries(&mut self, entry_count: u64, now_us: u64) {
        if self.duration_us >= 2 * RATE_INTERVAL_US {
            (self.entry_count, self.duration_us) = (self.entry_count / 2, self.duration_us / 2);
        }
        self.entry_count += entry_count;
        self.duration_us += now_us - std::mem::replace(&mut self.progress_us, now_us);
    }

    /// Runs when the root has moved, and leaves `missing_count` entries to replay.
    fn record_root(&mut self, missing_count: u64, round_trip_us: u64, now_us: u64) {
        let is_stagnant = missing_count >= self.least_missing_count;
        self.stagnant_count = MAX_STAGNANT_COUNT.min(self.stagnant_count + u64::from(is_stagnant));
        self.least_missing_count = self.least_missing_count.min(missing_count);
        let near_us =
            (NEAR_MARGIN_US + NEAR_ROUND_TRIP_COUNT * round_trip_us) * (2 + self.stagnant_count) / 2;
        let limit_us = if self.near_us.is_some() { FAR_FACTOR * near_us } else { near_us };
        let is_near = self.entry_count > 0
            && missing_count.saturating_mul(self.duration_us) <= self.entry_count.saturating_mul(limit_us);
        self.near_us = is_near.then(|| self.near_us.unwrap_or(now_us));
    }

    /// Returns true if the node should take lane data although it is detached.
    pub fn is_near(&self) -> bool {
        self.near_us.is_some()
    }

    /// An owner starts its lane at its own commit, half a round trip after this node has become near. A root that is
    /// requested a little later is at least that new, so the lanes hold every block above it.
    pub fn needs_newer_root(&self, round_trip_us: u64, now_us: u64) -> bool {
        self.near_us.is_none_or(|near_us| now_us <= near_us + 3 * round_trip_us / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP_US: u64 = 30_000;

    /// Returns the state after 1 s of replay at 100,000 entries/s.
    fn replay_for_one_second() -> Rejoin {
        let mut rejoin = Rejoin::default();
        rejoin.start_replay(200_000, ROUND_TRIP_US, 10_000_000);
        assert!(!rejoin.is_near(), "the rate is unknown");
        (1..=10).for_each(|step| rejoin.record_entries(10_000, 10_000_000 + step * 100_000));
        rejoin
    }

    #[test]
    fn a_node_is_near_while_the_rest_of_its_replay_is_short() {
        // The missing entries at each new root, and whether the node is near at the last.
        let cases: [(&[u64], bool); 8] = [
            (&[15_000], true),
            (&[15_001], false),
            (&[40_000, 30_000, 20_000, 15_001], false),
            (&[20_000, 22_500], true),
            (&[15_000, 67_500], true),
            (&[15_000, 67_501], false),
            (&[135_001; 40], false),
            (&[u64::MAX], false),
        ];
        for (missing_counts, expected) in cases {
            let mut rejoin = replay_for_one_second();
            missing_counts.iter().for_each(|count| rejoin.record_root(*count, ROUND_TRIP_US, 11_000_000));
            assert_eq!(rejoin.is_near(), expected, "{missing_counts:?}");
        }
    }

    #[test]
    fn the_root_stays_once_the_lanes_have_started() {
        let mut rejoin = replay_for_one_second();
        assert!(rejoin.needs_newer_root(ROUND_TRIP_US, 11_000_000));
        rejoin.record_root(5_000, ROUND_TRIP_US, 11_000_000);
        rejoin.record_root(5_000, ROUND_TRIP_US, 11_040_000);
        assert!(rejoin.needs_newer_root(ROUND_TRIP_US, 11_045_000));
        assert!(!rejoin.needs_newer_root(ROUND_TRIP_US, 11_045_001));
    }

    #[test]
    fn only_a_recent_rate_counts_for_the_next_replay() {
        for (start_us, expected) in [(12_999_999, true), (13_000_000, false)] {
            let mut rejoin = replay_for_one_second();
            rejoin.start_replay(1_000, ROUND_TRIP_US, start_us);
            assert_eq!(rejoin.is_near(), expected, "{start_us}");
        }
    }
}
