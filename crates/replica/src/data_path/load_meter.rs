//! The ledger's recent rate of bytes, from which the ceilings of the data path's budgets follow.
//!
//! Every voter has received and executed those bytes, so no member can raise the rate beyond what links and
//! processors have carried. A slow cluster therefore keeps the small ceilings that bound floods.

use crate::data_path::lanes::Quorums;

/// The rate is a moving average over about this time.
const AVERAGING_US: u64 = 200_000;
/// The highest rate fades over about this time, so that it outlasts a view change or a gap between bursts.
const MEMORY_US: u64 = 8_000_000;

/// Each limit is what the ledger orders in one of these times. See journal/windows-follow-load.md.
const CREDIT_US: u64 = 400_000;
const OPTIMISTIC_US: u64 = 64_000;
const ORIGIN_US: u64 = 200_000;
const ALLOWANCE_US: u64 = 150_000;
/// Up to this rate, of about 20 Mbit/s, a few full origins would queue for seconds, so the handoff window alone decides.
const SLOW_ORIGIN_BYTES: u64 = 512 << 10;
/// The target delays of the credit and the send windows are multiplied by the rate in these units, so they first
/// double beyond what 100 Mbit/s carries. Processors limit such a ledger, and their stalls look like queues.
const TOLERANCE_STEP_BYTES_PER_S: u64 = 7_000_000;
const MAX_DELAY_TOLERANCE: u64 = 3;
const USUAL_ROUND_TRIP_US: u64 = 40_000;
const MAX_EXCESS_ROUND_TRIP_US: u64 = 120_000;
pub(crate) const MIN_OPTIMISTIC_BYTES: u64 = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LoadLimits {
    /// The largest credit, and the largest send window.
    pub max_credit_bytes: u64,
    /// What is proposed of a prompt lane before a quorum holds it. It saves one message delay.
    pub optimistic_bytes: u64,
    /// What an origin may hand off while lanes have no queue, and what it may hold for another bank.
    pub origin_bytes: u64,
    /// What a sender without junk may have uncommitted at each carrier, whatever it has earned there.
    pub allowance_bytes: u64,
    /// The rate is beyond what the slowest supported links carry.
    pub are_links_fast: bool,
    /// Multiplies the target delays of the credit, and of a small lane's send window and preference.
    pub delay_tolerance: u64,
    /// The send window of a small lane that has been idle, if that is above the usual one.
    pub idle_window_bytes: u64,
}

/// Returns what a busy lane has in flight beyond what it would at `USUAL_ROUND_TRIP_US`, at the same rate.
pub(crate) fn compute_distance_bytes(round_trip_us: u64) -> u64 {
    2 * MIN_OPTIMISTIC_BYTES * round_trip_us.saturating_sub(USUAL_ROUND_TRIP_US).min(MAX_EXCESS_ROUND_TRIP_US)
        / USUAL_ROUND_TRIP_US
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LoadMeter {
    recent_bytes: u64,
    /// The highest `recent_bytes`, faded.
    peak_bytes: u64,
    updated_us: u64,
}

impl LoadMeter {
    pub fn record_block(&mut self, byte_count: u64, now_us: u64) {
        let elapsed_us = now_us - std::mem::replace(&mut self.updated_us, now_us);
        let fade = |bytes: u64, period_us: u64| bytes * period_us.saturating_sub(elapsed_us) / period_us;
        self.recent_bytes = fade(self.recent_bytes, AVERAGING_US) + byte_count;
        self.peak_bytes = fade(self.peak_bytes, MEMORY_US).max(self.recent_bytes);
    }

    /// Returns a meter whose peak rate is at least `bytes_per_us`.
    pub fn with_min_rate(self, bytes_per_us: u64) -> Self {
        Self { peak_bytes: self.peak_bytes.max(bytes_per_us * AVERAGING_US), ..self }
    }

    /// Returns what the ledger orders in `duration_us` at its recent peak rate.
    fn compute_bytes(&self, duration_us: u64) -> u64 {
        self.peak_bytes * duration_us / AVERAGING_US
    }

    pub fn compute_limits(&self, quorums: Quorums) -> LoadLimits {
        let compute_lane_bytes = |duration_us| self.compute_bytes(duration_us) / quorums.voter_count as u64;
        LoadLimits {
            max_credit_bytes: quorums.compute_max_credit_bytes(self.compute_bytes(CREDIT_US)),
            optimistic_bytes: MIN_OPTIMISTIC_BYTES.max(compute_lane_bytes(OPTIMISTIC_US)),
            origin_bytes: self.compute_bytes(ORIGIN_US).saturating_sub(SLOW_ORIGIN_BYTES),
            allowance_bytes: compute_lane_bytes(ALLOWANCE_US),
            are_links_fast: self.compute_bytes(ORIGIN_US) > SLOW_ORIGIN_BYTES,
            delay_tolerance: (self.compute_bytes(1_000_000) / TOLERANCE_STEP_BYTES_PER_S)
                .clamp(1, MAX_DELAY_TOLERANCE),
            idle_window_bytes: 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rate_rises_at_once_and_fades_slowly() {
        // The blocks of 100 kB, 10 ms apart, the empty ones that follow, and the expected MB a second.
        for (full_count, empty_count, expected) in
            [(0, 10, 0..1), (20, 0, 6..7), (100, 0, 9..10), (100, 100, 8..9), (100, 3_000, 0..1)]
        {
            let mut meter = LoadMeter::default();
            for index in 0..full_count + empty_count {
                meter.record_block(100_000 * u64::from(index < full_count), 10_000 * index);
            }
            let rate = meter.compute_bytes(1_000_000) / 1_000_000;
            assert!(expected.contains(&rate), "{rate} MB/s after {full_count} and {empty_count} blocks");
        }
    }

    #[test]
    fn delays_are_tolerated_only_beyond_100_mbit_s() {
        let quorums = Quorums { voter_count: 31, quorum: 24, fault_bound: 7 };
        for (bytes_per_us, expected) in [(0, 1), (13, 1), (14, 2), (21, 3), (500, 3)] {
            let limits = LoadMeter::default().with_min_rate(bytes_per_us).compute_limits(quorums);
            assert_eq!(limits.delay_tolerance, expected, "{bytes_per_us} MB/s");
        }
    }

    #[test]
    fn only_a_high_rate_raises_the_credit_and_the_optimistic_range() {
        let quorums = Quorums { voter_count: 31, quorum: 24, fault_bound: 7 };
        // The MB a second, and the expected KiB of credit and of an optimistic range.
        for (rate, expected) in [(0, (264, 16)), (7, (264, 16)), (55, (693, 110)), (500, (1_057, 1_008))] {
            let meter = LoadMeter { peak_bytes: rate * AVERAGING_US, ..LoadMeter::default() };
            let limits = meter.compute_limits(quorums);
            assert_eq!(
                (limits.max_credit_bytes >> 10, limits.optimistic_bytes >> 10),
                expected,
                "{rate} MB/s"
            );
        }
    }
}
