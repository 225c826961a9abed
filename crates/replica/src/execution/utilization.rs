//! Finds a leader that executes much more slowly than most voters, as on a host that has lost some of its cores.
//!
//! A leader executes one block at a time, so its executor limits the whole ledger. Every voter executes the same
//! blocks, so the shares of time in which their executors are busy can be compared.
//!
//! Rule: docs/protocol.md#slow-leaders. Test: crates/sim/tests/scenarios/execution_jobs.rs.

use std::collections::BTreeSet;

use meridel_types::BankId;

const WINDOW_US: u64 = 200_000;
/// From this utilization on, batches wait for the leader's executor.
const SATURATED_PERCENT: u8 = 80;
/// The leader resigns once it has had this many more slow windows than other ones, so one pause does not suffice.
const SLOW_WINDOW_LIMIT: u8 = 3;

/// The share of time in which an execution job is outstanding.
#[derive(Debug, Default)]
pub(crate) struct Utilization {
    window_start_us: u64,
    updated_us: u64,
    is_busy: bool,
    busy_us: u64,
    /// The result of the last complete window.
    percent: u8,
    /// The bytes of the jobs that have ended in this window.
    byte_count: u64,
    /// The speed while busy, in the last window in which a job has ended.
    bytes_per_ms: Option<u64>,
}

impl Utilization {
    /// Returns `None` until a job has run on another thread.
    pub fn get_bytes_per_ms(&self) -> Option<u64> {
        self.bytes_per_ms
    }

    /// Runs for each result, before [`Self::record_state`]. A job that has run inline has no measured time.
    pub fn record_result(&mut self, byte_count: u64) {
        self.byte_count += u64::from(self.is_busy) * byte_count;
    }

    pub fn get_percent(&self) -> u8 {
        self.percent
    }

    /// Records that `is_busy` holds from `now_us` on. Returns true if a window has ended.
    pub fn record_state(&mut self, is_busy: bool, now_us: u64) -> bool {
        let elapsed_us = now_us - std::mem::replace(&mut self.updated_us, now_us);
        self.busy_us += u64::from(std::mem::replace(&mut self.is_busy, is_busy)) * elapsed_us;
        let window_us = now_us - self.window_start_us;
        if window_us < WINDOW_US {
            return false;
        }
        if self.byte_count > 0 {
            self.bytes_per_ms = Some(1000 * std::mem::take(&mut self.byte_count) / self.busy_us.max(1));
        }
        self.percent = (100 * std::mem::take(&mut self.busy_us) / window_us) as u8;
        self.window_start_us = now_us;
        true
    }
}

/// Compares the leader's utilization with that of the voters, during one view.
#[derive(Debug, Default)]
pub(crate) struct SpeedComparison {
    /// The leader's utilization in the last window.
    own_percent: u8,
    /// The voters that have reported at most two thirds of `own_percent` since that window.
    faster_voters: BTreeSet<BankId>,
    slow_window_count: u8,
    is_window_slow: bool,
}

impl SpeedComparison {
    pub fn is_leader_slow(&self) -> bool {
        self.slow_window_count >= SLOW_WINDOW_LIMIT
    }

    /// Returns true if the leader should ask the voters for their utilization.
    pub fn record_window(&mut self, own_percent: u8) -> bool {
        if !std::mem::take(&mut self.is_window_slow) {
            self.slow_window_count = self.slow_window_count.saturating_sub(1);
        }
        self.own_percent = own_percent;
        self.faster_voters.clear();
        own_percent >= SATURATED_PERCENT
    }

    /// A window is slow if more than half of the `asked_count` voters are faster, so that a successor probably is.
    /// A voter that reports 0 does not execute the leader's blocks.
    pub fn record_report(&mut self, voter: BankId, percent: u8, asked_count: usize) {
        let is_faster = percent > 0 && 3 * u32::from(percent) <= 2 * u32::from(self.own_percent);
        if is_faster && self.own_percent >= SATURATED_PERCENT && !self.is_window_slow {
            self.faster_voters.insert(voter);
            self.is_window_slow = 2 * self.faster_voters.len() > asked_count;
            self.slow_window_count = self.slow_window_count.saturating_add(self.is_window_slow.into());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn utilization_is_the_busy_share_of_the_last_window() {
        let mut utilization = Utilization::default();
        for (is_busy, time_ms, expected) in [
            (true, 50, None),
            (false, 100, None),
            (true, 150, None),
            (true, 200, Some(50)),
            (false, 900, Some(100)),
        ] {
            let has_ended = utilization.record_state(is_busy, 1000 * time_ms);
            assert_eq!(has_ended.then(|| utilization.get_percent()), expected, "at {time_ms} ms");
        }
    }

    #[test]
    fn a_leader_is_slow_if_it_stays_saturated_and_most_voters_are_faster() {
        for (own_percents, reports, expected) in [
            (&[90, 90, 90][..], [(1, 60), (2, 60), (3, 99)], true),
            (&[90, 90, 10, 90, 90], [(1, 60), (2, 60), (3, 60)], true),
            (&[90, 90, 10, 90], [(1, 60), (2, 60), (3, 60)], false),
            (&[79, 79, 79], [(1, 10), (2, 10), (3, 10)], false),
            (&[90, 90, 90], [(1, 60), (2, 61), (3, 61)], false),
            (&[90, 90, 90], [(1, 60), (1, 60), (1, 60)], false),
            (&[90, 90, 90], [(1, 60), (2, 0), (3, 0)], false),
        ] {
            let mut comparison = SpeedComparison::default();
            for own_percent in own_percents {
                comparison.record_window(*own_percent);
                for (index, percent) in reports {
                    comparison.record_report(BankId::from_devnet_index(index), percent, 3);
                }
            }
            assert_eq!(comparison.is_leader_slow(), expected, "{own_percents:?} against {reports:?}");
        }
    }
}
