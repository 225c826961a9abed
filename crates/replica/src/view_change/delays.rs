//! Derives the view timeout from this node's own measurements, so that a leader cannot buy time with bytes.

/// A shorter queueing delay, in both directions together, is jitter.
const MIN_QUEUE_US: u64 = 10_000;
const MAX_MEASURED_ALLOWANCE_US: u64 = 2_000_000;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Delays {
    /// The median of the last pings, and at least `distance_us`.
    pub round_trip_us: u64,
    /// The round trip to the working quorum, without queueing.
    pub distance_us: u64,
    /// The median queueing delay, in both directions together.
    pub queue_us: u64,
    pub sync_us: u64,
}

impl Delays {
    pub fn has_queues(&self) -> bool {
        self.queue_us >= MIN_QUEUE_US
    }

    /// Pings show a new queue only after a round over all voters.
    pub fn estimate_round_trip_us(&self) -> u64 {
        self.round_trip_us.max(self.distance_us + self.queue_us)
    }

    /// Returns what a phase of votes may take beyond the distance of its voters.
    pub fn estimate_phase_overhead_us(&self, voter_count: usize) -> u64 {
        let queue_us = self.estimate_round_trip_us() - self.distance_us;
        queue_us + (self.sync_us + compute_size_allowance_us(voter_count)) / 2
    }

    /// Returns the view timeout without its backoff.
    pub fn compute_base_timeout_us(&self, min_timeout_ms: u64, voter_count: usize) -> u64 {
        let measured_us = 4 * (self.estimate_round_trip_us() + self.sync_us);
        1000 * min_timeout_ms
            + measured_us.min(MAX_MEASURED_ALLOWANCE_US)
            + compute_size_allowance_us(voter_count)
    }
}

/// Returns the time that 10 Mbit/s need for the copies of a first cut's two Ed25519 quorums, beyond that for 32 voters.
/// A cut has no relays. See journal/bugs/first-block-outlasts-view.md.
pub(super) fn compute_first_cut_allowance_us(voter_count: usize) -> u64 {
    /// For each pair of voters: twice 64 bytes, for a quorum of up to four fifths.
    const US_PER_PAIR: u64 = 82;
    US_PER_PAIR * (voter_count * voter_count).saturating_sub(32 * 32) as u64
}

fn compute_size_allowance_us(voter_count: usize) -> u64 {
    1000 * voter_count.saturating_sub(32) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_timeout_grows_with_bounded_delays_and_with_the_voter_count() {
        let wide_area = Delays { round_trip_us: 30_000, distance_us: 25_000, queue_us: 0, sync_us: 1_000 };
        for (delays, voter_count, expected_ms) in [
            (Delays::default(), 32, 150),
            (Delays::default(), 151, 269),
            (wide_area, 31, 274),
            (Delays { queue_us: 5_000, ..wide_area }, 31, 274),
            (Delays { queue_us: 15_000, ..wide_area }, 31, 314),
            (Delays { sync_us: 60_000_000, ..wide_area }, 31, 2_150),
        ] {
            assert_eq!(delays.compute_base_timeout_us(150, voter_count), 1000 * expected_ms, "{delays:?}");
        }
    }
}
