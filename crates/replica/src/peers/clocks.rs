//! Compares this node's wall clock with those that its peers report.

use std::collections::BTreeMap;

use meridel_types::{BankId, health::MAX_CLOCK_SKEW_MS};

use crate::{Now, peers::Peers, state::EpochState};

/// How far a correct clock may be from the true time, and a new block's time from a correct clock.
const MAX_CLOCK_ERROR_MS: u64 = 30_000;
/// The transit time that is allowed for a block's time or a reported clock.
const MAX_CLOCK_TRANSIT_MS: u64 = MAX_CLOCK_SKEW_MS - 2 * MAX_CLOCK_ERROR_MS;
/// A larger step of the wall clock is reported at once.
const MAX_CLOCK_STEP_MS: u128 = 1000;
/// After such a step, peers whose clocks made it too get this long to report.
const CLOCK_CHECK_DELAY_US: u64 = 1_000_000;

/// Each offset is a wall clock minus this node's monotonic clock.
#[derive(Debug, Default)]
pub(crate) struct Clocks {
    /// As of each peer's last report.
    peer_offsets_ms: BTreeMap<BankId, i128>,
    own_offset_ms: i128,
    next_check_us: Option<u64>,
    is_own_clock_wrong: bool,
}

fn compute_offset_ms(clock_ms: u64, now: Now) -> i128 {
    i128::from(clock_ms) - i128::from(now.monotonic_us / 1000)
}

fn is_beyond_skew(offset_ms: i128, now: Now) -> bool {
    offset_ms.abs_diff(compute_offset_ms(now.unix_ms, now)) > MAX_CLOCK_SKEW_MS.into()
}

impl Clocks {
    pub fn record_report(&mut self, sender: BankId, clock_ms: u64, now: Now) {
        let offset_ms = compute_offset_ms(clock_ms, now);
        self.peer_offsets_ms.insert(sender, offset_ms);
        if self.is_own_clock_wrong || is_beyond_skew(offset_ms, now) {
            self.next_check_us = Some(now.monotonic_us);
        }
    }

    /// Returns true if this node's wall clock has made a step since the last call.
    pub fn review_own_clock(&mut self, epoch: &EpochState, peers: &Peers, now: Now) -> bool {
        let offset_ms = compute_offset_ms(now.unix_ms, now);
        let has_stepped = offset_ms.abs_diff(self.own_offset_ms) > MAX_CLOCK_STEP_MS;
        if has_stepped {
            self.own_offset_ms = offset_ms;
            self.next_check_us.get_or_insert(now.monotonic_us + CLOCK_CHECK_DELAY_US);
        }
        if self.next_check_us.take_if(|check_us| now.monotonic_us >= *check_us).is_some() {
            let offsets = self.get_connected_offsets_ms(epoch, peers);
            let skewed_count =
                offsets.clone().filter(|(_, offset_ms)| is_beyond_skew(*offset_ms, now)).count();
            let reported_count = offsets.count();
            self.is_own_clock_wrong =
                skewed_count > epoch.get_fault_bound() && 2 * skewed_count > reported_count;
        }
        has_stepped
    }

    /// Returns true if this node would refuse the blocks of more than f voters, and of half of the connected ones.
    pub fn is_own_clock_wrong(&self) -> bool {
        self.is_own_clock_wrong
    }

    /// Correct clocks can be too far apart for any leader to satisfy a quorum of them, so a voter defers to
    /// f + 1 others. Of 2f + 1 correct clocks, f + 1 are always within `MAX_CLOCK_ERROR_MS` of each other.
    pub fn is_near_correct_clock(&self, time_ms: u64, epoch: &EpochState, now: Now) -> bool {
        let distance_ms = time_ms.abs_diff(now.unix_ms);
        if distance_ms <= MAX_CLOCK_ERROR_MS {
            return true;
        }
        // A clock that agrees with this node's gets no allowance for transit, which would widen the limit.
        let limit_ms = (distance_ms - MAX_CLOCK_TRANSIT_MS)
            .clamp(MAX_CLOCK_ERROR_MS, MAX_CLOCK_ERROR_MS + MAX_CLOCK_TRANSIT_MS);
        let expected_ms = compute_offset_ms(time_ms, now);
        let offsets_ms = epoch.other_voters.iter().filter_map(|bank| self.peer_offsets_ms.get(bank));
        let near_offsets_ms =
            offsets_ms.filter(|offset_ms| offset_ms.abs_diff(expected_ms) <= limit_ms.into());
        distance_ms <= MAX_CLOCK_SKEW_MS && near_offsets_ms.count() > epoch.get_fault_bound()
    }

    /// Returns the offset of this node and of each connected voter.
    pub fn list_offsets_ms(&self, epoch: &EpochState, peers: &Peers, now: Now) -> BTreeMap<BankId, i128> {
        let own = (epoch.own_bank, compute_offset_ms(now.unix_ms, now));
        self.get_connected_offsets_ms(epoch, peers).chain([own]).collect()
    }

    fn get_connected_offsets_ms(
        &self,
        epoch: &EpochState,
        peers: &Peers,
    ) -> impl Iterator<Item = (BankId, i128)> + Clone {
        let voters = epoch.other_voters.iter().filter(|bank| peers.is_connected(**bank));
        voters.filter_map(|bank| Some((*bank, *self.peer_offsets_ms.get(bank)?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Fixture, get_bank};

    const NOW: Now = Now { monotonic_us: 5_000_000, unix_ms: 1_000_000 };

    /// The voters from index 1 on report clocks that are `offsets_ms` ahead of `NOW`.
    fn build_clocks(offsets_ms: &[u64]) -> Clocks {
        let mut clocks = Clocks::default();
        for (index, offset_ms) in offsets_ms.iter().enumerate() {
            clocks.record_report(get_bank(index + 1), NOW.unix_ms + offset_ms, NOW);
        }
        clocks
    }

    #[test]
    fn a_block_time_needs_the_own_clock_or_more_than_f_others() {
        let epoch = Fixture::new(4, 1).epoch;
        // The peers' offsets, the offset of the block's time, and the result.
        let cases: [(&[u64], u64, bool); 8] = [
            (&[], 30_000, true),
            (&[], 30_001, false),
            (&[0, 0, 0], 30_001, false),
            (&[40_000], 40_000, false),
            (&[40_000, 5_000], 40_000, true),
            (&[40_000, 4_999], 40_000, false),
            (&[65_000, 65_000], 65_000, true),
            (&[65_001, 65_001], 65_001, false),
        ];
        for (offsets_ms, block_offset_ms, expected) in cases {
            let time_ms = NOW.unix_ms + block_offset_ms;
            let is_near = build_clocks(offsets_ms).is_near_correct_clock(time_ms, &epoch, NOW);
            assert_eq!(is_near, expected, "{offsets_ms:?} {block_offset_ms}");
        }
    }

    #[test]
    fn the_own_clock_is_wrong_if_most_and_more_than_f_voters_disagree() {
        let Fixture { epoch, peers, .. } = Fixture::new(7, 1);
        let cases: [(&[u64], bool); 5] = [
            (&[65_001], false),
            (&[65_001, 65_001], true),
            (&[65_001, 65_000], false),
            (&[65_001, 65_001, 0], true),
            (&[65_001, 65_001, 0, 0], false),
        ];
        for (offsets_ms, expected) in cases {
            let mut clocks = build_clocks(offsets_ms);
            clocks.review_own_clock(&epoch, &peers, NOW);
            assert_eq!(clocks.is_own_clock_wrong(), expected, "{offsets_ms:?}");
        }
    }

    #[test]
    fn a_step_of_the_own_clock_is_judged_after_a_delay() {
        let Fixture { epoch, peers, .. } = Fixture::new(4, 1);
        let mut clocks = build_clocks(&[0, 0, 0]);
        // The elapsed time, the error of the own clock, whether that is a step, and whether the clock is wrong.
        for (elapsed_ms, error_ms, expected_step, expected_wrong) in [
            (0, 0, true, false),
            (1_000, 1_000, false, false),
            (2_000, 70_000, true, false),
            (2_999, 70_000, false, false),
            (3_000, 70_000, false, true),
            (4_000, 0, true, true),
            (5_000, 0, false, false),
        ] {
            let monotonic_us = NOW.monotonic_us + 1000 * elapsed_ms;
            let now = Now { monotonic_us, unix_ms: NOW.unix_ms + elapsed_ms + error_ms };
            let result = (clocks.review_own_clock(&epoch, &peers, now), clocks.is_own_clock_wrong());
            assert_eq!(result, (expected_step, expected_wrong), "after {elapsed_ms} ms");
        }
    }
}
