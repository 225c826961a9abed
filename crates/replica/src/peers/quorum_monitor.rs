//! Decides whether the quorum is lost. The voters' states are unverified claims, and a commit refutes them.

/// A block that was in flight when a voter failed can commit this much later.
const IN_FLIGHT_US: u64 = 500_000;
/// How long a later commit is awaited. A monitor's request starts a read within a second.
const CONFIRMATION_DELAY_US: u64 = 1_500_000;

#[derive(Debug, Default)]
pub(crate) struct QuorumMonitor {
    /// Since when fewer than a quorum of voters can vote.
    shortfall_since_us: Option<u64>,
}

impl QuorumMonitor {
    pub fn record_voter_count(&mut self, has_quorum: bool, now_us: u64) {
        self.shortfall_since_us = (!has_quorum).then(|| self.shortfall_since_us.unwrap_or(now_us));
    }

    pub fn is_quorum_lost(&self, last_commit_us: Option<u64>, now_us: u64) -> bool {
        self.shortfall_since_us.is_some_and(|since_us| {
            now_us >= since_us + CONFIRMATION_DELAY_US && last_commit_us < Some(since_us + IN_FLIGHT_US)
        })
    }
}

#[test]
fn only_a_commit_after_the_shortfall_refutes_it() {
    // The time in milliseconds, whether a quorum can vote, the time of the last commit, and the result.
    let steps = [
        (0, false, None, false),
        (1500, false, None, true),
        (2000, true, None, false),
        (3000, false, Some(2900), false),
        (4499, false, Some(3499), false),
        (4500, false, Some(3499), true),
        (9000, false, Some(8000), false),
        (10_000, true, Some(8000), false),
        (11_000, false, Some(8000), false),
        (12_500, false, Some(8000), true),
    ];
    let mut monitor = QuorumMonitor::default();
    for (now_ms, has_quorum, last_commit_ms, expected) in steps {
        monitor.record_voter_count(has_quorum, 1000 * now_ms);
        let last_commit_us = last_commit_ms.map(|time_ms| 1000 * time_ms);
        assert_eq!(monitor.is_quorum_lost(last_commit_us, 1000 * now_ms), expected, "at {now_ms} ms");
    }
}
