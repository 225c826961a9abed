//! Finds that this node's jobs take much longer than those of most voters, as on a host that has lost some of its cores.
//!
//! Every batch waits for the leader's verification and execution, so such a node must not lead. Every voter verifies
//! and executes the same batches, so their latencies can be compared, also before a node's turn.
//!
//! Rule: docs/protocol.md#slow-leaders. Test: crates/sim/tests/scenarios/execution_jobs.rs.

use std::collections::BTreeMap;

use meridel_types::BankId;

const WINDOW_US: u64 = 100_000;
/// A voter is faster if this node takes twice as long, and this much longer. A smaller gain pays for no handover.
const MARGIN_MS: u64 = 15;
/// A node is slow once it has had this many more slow windows than other ones, so one pause does not suffice.
const SLOW_WINDOW_LIMIT: u8 = 3;
/// As many other windows end that state, however long it has lasted.
const MAX_SLOW_WINDOW_COUNT: u8 = 2 * SLOW_WINDOW_LIMIT - 1;
/// An older window, of this node or of a voter, is of another load.
const MAX_AGE_US: u64 = 1_000_000;

#[derive(Debug, Default)]
struct Mean {
    sum_us: u64,
    count: u64,
}

impl Mean {
    fn add_sample(&mut self, duration_us: u64) {
        (self.sum_us, self.count) = (self.sum_us + duration_us, self.count + 1);
    }

    fn take_mean_us(&mut self) -> u64 {
        let Self { sum_us, count } = std::mem::take(self);
        sum_us / count.max(1)
    }
}

#[derive(Debug, Default)]
pub(crate) struct JobLatency {
    window_start_us: u64,
    verification: Mean,
    execution: Mean,
    /// Each voter's newest latency in milliseconds, and when it arrived.
    reports: BTreeMap<BankId, (u8, u64)>,
    slow_window_count: u8,
}

impl JobLatency {
    pub fn is_slow(&self, now_us: u64) -> bool {
        self.slow_window_count >= SLOW_WINDOW_LIMIT && now_us < self.window_start_us + MAX_AGE_US
    }

    /// `voter` must be a voter of the current epoch.
    pub fn record_report(&mut self, voter: BankId, latency_ms: u8, now_us: u64) {
        self.reports.insert(voter, (latency_ms, now_us));
    }

    pub fn record_verification(&mut self, duration_us: u64) {
        self.verification.add_sample(duration_us);
    }

    /// If a window ends, returns its mean time of a verification plus that of an execution, which the voters must get.
    pub fn record_execution(&mut self, duration_us: u64, other_voters: &[BankId], now_us: u64) -> Option<u8> {
        self.execution.add_sample(duration_us);
        if now_us < self.window_start_us + WINDOW_US {
            return None;
        }
        let own_ms = (self.verification.take_mean_us() + self.execution.take_mean_us()) / 1000;
        // Without this limit, every voter that takes over twice the largest report would be slow.
        let latency_ms = u8::try_from(own_ms).unwrap_or(u8::MAX);
        self.reports.retain(|_, (_, time_us)| now_us < *time_us + MAX_AGE_US);
        let reports = other_voters.iter().filter_map(|voter| self.reports.get(voter));
        let is_faster = |other_ms: u64| u64::from(latency_ms) >= other_ms + other_ms.max(MARGIN_MS);
        // With a majority of faster voters, the successor probably is one.
        let is_slow = 2 * reports.filter(|(ms, _)| is_faster(u64::from(*ms))).count() > other_voters.len();
        let was_idle = now_us >= std::mem::replace(&mut self.window_start_us, now_us) + MAX_AGE_US;
        let count = if was_idle { 0 } else { self.slow_window_count };
        self.slow_window_count =
            if is_slow { MAX_SLOW_WINDOW_COUNT.min(count + 1) } else { count.saturating_sub(1) };
        Some(latency_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The index of each voter, and its latency.
    type Reports = &'static [(usize, u8)];

    /// Returns the state after a window for each of `own_ms`, of which a third is verification, and its time.
    fn run_windows(own_ms: &[u64], reports: Reports) -> (JobLatency, u64) {
        let (mut latency, voters) = (JobLatency::default(), [1, 2, 3].map(BankId::from_devnet_index));
        let mut now_us = 0;
        for own_ms in own_ms {
            now_us += WINDOW_US;
            for &(index, latency_ms) in reports {
                latency.record_report(BankId::from_devnet_index(index), latency_ms, now_us);
            }
            latency.record_verification(own_ms / 3 * 1000);
            let reported_ms = latency.record_execution((own_ms - own_ms / 3) * 1000, &voters, now_us);
            assert_eq!(reported_ms.map(u64::from), Some(*own_ms.min(&255)));
        }
        (latency, now_us)
    }

    #[test]
    fn a_node_is_slow_if_most_voters_stay_much_faster() {
        let cases: [(&[u64], Reports, bool); 14] = [
            (&[40, 40, 40], &[(1, 20), (2, 20), (3, 99)], true),
            (&[40, 40, 10, 40, 40], &[(1, 20), (2, 20), (3, 20)], true),
            (&[40, 40, 10, 40], &[(1, 20), (2, 20), (3, 20)], false),
            (&[40, 40, 40], &[(1, 20), (2, 21), (3, 21)], false),
            (&[16, 16, 16], &[(1, 1), (2, 1), (3, 1)], true),
            (&[15, 15, 15], &[(1, 1), (2, 1), (3, 1)], false),
            // A report of 0 is a latency below 1 ms. A voter without jobs sends none, and one liar's is no majority.
            (&[15, 15, 15], &[(1, 0), (2, 0), (3, 0)], true),
            (&[14, 14, 14], &[(1, 0), (2, 0), (3, 0)], false),
            (&[40, 40, 40], &[(1, 0), (2, 40), (3, 40)], false),
            (&[40, 40, 40], &[(1, 20), (1, 20), (1, 20)], false),
            (&[40, 40, 40], &[(1, 20), (4, 20), (5, 20)], false),
            (&[900, 900, 900], &[(1, 255), (2, 255), (3, 255)], false),
            (&[40, 40, 40, 40, 40, 40, 40, 10, 10], &[(1, 20), (2, 20), (3, 20)], true),
            (&[40, 40, 40, 40, 40, 40, 40, 10, 10, 10], &[(1, 20), (2, 20), (3, 20)], false),
        ];
        for (own_ms, reports, expected) in cases {
            let (latency, now_us) = run_windows(own_ms, reports);
            assert_eq!(latency.is_slow(now_us), expected, "{own_ms:?} against {reports:?}");
        }
    }

    #[test]
    fn the_windows_and_the_reports_of_an_earlier_load_do_not_count() {
        let (mut latency, now_us) = run_windows(&[40; 5], &[(1, 20), (2, 20), (3, 20)]);
        assert!(latency.is_slow(now_us + MAX_AGE_US - 1) && !latency.is_slow(now_us + MAX_AGE_US));
        let voters = [1, 2, 3].map(BankId::from_devnet_index);
        for now_us in (0..5).map(|index| now_us + MAX_AGE_US + index * WINDOW_US) {
            latency.record_execution(40_000, &voters, now_us);
            assert!(!latency.is_slow(now_us), "at {now_us} us");
        }
    }
}
