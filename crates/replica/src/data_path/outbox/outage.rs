//! Tells the backlog of an outage from that of an overload. See journal/recovery-after-outages.md.
//!
//! A ledger that carries the load drains the former in less time than the outage has lasted. Refusing it would only
//! let newer batches overtake its repetitions.

/// Longer than a failed view, and than the time between two commits of an overloaded ledger.
pub(crate) const MIN_OUTAGE_US: u64 = 1_000_000;
/// A node's default `request_timeout_ms`, after which no client awaits a batch.
const MAX_ALLOWANCE_US: u64 = 30_000_000;
/// A ledger at 80% of its highest rate needs this many times the outage for the backlog.
const DRAIN_FACTOR: u64 = 4;

/// The time that batches may wait for a lane beyond the usual limits.
#[derive(Debug, Default)]
pub(super) struct OutageAllowance {
    allowance_us: u64,
    /// The first commit after the outage.
    end_us: u64,
    last_commit_us: u64,
}

impl OutageAllowance {
    /// Runs for each commit with batches. `waiting_since_us` is set if batches of this node have waited for it.
    pub fn record_commit(&mut self, waiting_since_us: Option<u64>, now_us: u64) {
        let last_commit_us = std::mem::replace(&mut self.last_commit_us, now_us);
        let stall_us = waiting_since_us.map_or(0, |since_us| now_us - since_us.max(last_commit_us));
        if stall_us >= MIN_OUTAGE_US {
            (self.allowance_us, self.end_us) = (MAX_ALLOWANCE_US.min(self.allowance_us + stall_us), now_us);
        }
    }

    /// Ends the allowance once the backlog has drained, or has had the time to.
    pub fn review_backlog(&mut self, is_empty: bool, now_us: u64) {
        // A node that has paused commits before it has read its clients' backlog.
        let duration_us = if is_empty { MIN_OUTAGE_US } else { DRAIN_FACTOR * self.allowance_us };
        if now_us >= self.end_us + duration_us {
            self.allowance_us = 0;
        }
    }

    pub fn get_us(&self) -> u64 {
        self.allowance_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_stall_of_waiting_batches_gives_an_allowance_until_they_have_drained() {
        // Since when batches have waited for the commit at 10 s, which follows one at 5 s; the time of a review,
        // and whether the backlog is empty then; and the expected allowance. All times are in ms.
        for (since_ms, review_ms, is_empty, expected_ms) in [
            (None, 10_000, false, 0),
            (Some(9_001), 10_000, false, 0),
            (Some(9_000), 10_000, false, 1_000),
            (Some(0), 10_999, true, 5_000),
            (Some(0), 11_000, true, 0),
            (Some(0), 29_999, false, 5_000),
            (Some(0), 30_000, false, 0),
        ] {
            let mut allowance = OutageAllowance::default();
            allowance.record_commit(None, 5_000_000);
            allowance.record_commit(since_ms.map(|ms: u64| 1000 * ms), 10_000_000);
            allowance.review_backlog(is_empty, 1000 * review_ms);
            assert_eq!(allowance.get_us(), 1000 * expected_ms, "{since_ms:?} {review_ms} {is_empty}");
        }
    }
}
