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
    /// The stalls since then that were too short to add to the allowance. Nothing drained in them.
    later_stalls_us: u64,
    last_commit_us: u64,
    last_activity_us: u64,
    /// The end of this node's last pause, during which the backlog stayed with its clients.
    resumed_us: u64,
}

impl OutageAllowance {
    /// Runs for each tick, also in a halt.
    pub fn record_activity(&mut self, now_us: u64) {
        if now_us >= std::mem::replace(&mut self.last_activity_us, now_us) + MIN_OUTAGE_US {
            self.resumed_us = now_us;
        }
    }

    /// Runs for each commit with batches. `waiting_since_us` is set if batches of this node have waited for it.
    pub fn record_commit(
        &mut self,
        waiting_since_us: Option<u64>,
        measure_mean_age_us: impl FnOnce() -> u64,
        now_us: u64,
    ) {
        self.record_activity(now_us);
        let last_commit_us = std::mem::replace(&mut self.last_commit_us, now_us);
        let stall_us = waiting_since_us.map_or(0, |since_us| now_us - since_us.max(last_commit_us));
        // On slow links the backlog itself causes gaps of a second, which would renew the allowance for ever.
        let min_outage_us = MIN_OUTAGE_US.max(self.allowance_us / 2);
        if stall_us < MIN_OUTAGE_US {
            return;
        }
        self.later_stalls_us += stall_us;
        // A steady load has waited half of the outage on average. A few old batches excuse no burst at its end.
        let has_paused = self.resumed_us > now_us - stall_us;
        let outage_us = if has_paused { stall_us } else { stall_us.min(2 * measure_mean_age_us()) };
        if outage_us >= min_outage_us {
            (self.allowance_us, self.end_us) = (MAX_ALLOWANCE_US.min(self.allowance_us + outage_us), now_us);
            self.later_stalls_us = 0;
        }
    }

    /// Ends the allowance once the backlog has drained, or has had the time to.
    pub fn review_backlog(&mut self, is_empty: bool, now_us: u64) {
        self.record_activity(now_us);
        // A node that has paused commits before it has read its clients' backlog, and a falling credit refills one.
        let duration_us = if is_empty { MIN_OUTAGE_US } else { DRAIN_FACTOR * self.allowance_us };
        if now_us >= self.end_us + duration_us {
            self.allowance_us = 0;
        }
    }

    /// Returns true if a batch that arrived at `inserted_us` may go on waiting, although it has reached `limit_us`.
    /// The allowance is in real time, since the clock of commits is slower on slow links.
    pub fn covers_wait(&self, inserted_us: u64, limit_us: u64, now_us: u64) -> bool {
        self.allowance_us > 0
            && now_us < inserted_us.max(self.end_us + self.later_stalls_us) + limit_us + self.allowance_us
    }

    #[cfg(test)]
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
            allowance.record_commit(None, || 0, 5_000_000);
            allowance.record_commit(since_ms.map(|ms: u64| 1000 * ms), || 0, 10_000_000);
            allowance.review_backlog(is_empty, 1000 * review_ms);
            assert_eq!(allowance.get_us(), 1000 * expected_ms, "{since_ms:?} {review_ms} {is_empty}");
        }
    }

    #[test]
    fn the_gaps_of_an_overloaded_ledger_renew_no_allowance_but_a_second_outage_does() {
        // The stalls that follow an outage of 8 s, and the expected allowance 32 s after that outage, in ms.
        for (stalls_ms, expected_ms) in [
            (vec![1_200; 20], 0),
            (vec![3_999], 0),
            (vec![4_000], 12_000),
            (vec![4_000, 4_000, 4_000], 12_000),
        ] {
            let mut allowance = OutageAllowance::default();
            let mut now_us = 0;
            for stall_ms in [8_000].iter().chain(&stalls_ms) {
                now_us += 1000 * stall_ms;
                allowance.record_commit(Some(0), || 0, now_us);
            }
            allowance.review_backlog(false, 40_000_000);
            assert_eq!(allowance.get_us(), 1000 * expected_ms, "{stalls_ms:?}");
        }
    }

    #[test]
    fn a_node_that_has_not_paused_allows_only_for_the_backlog_that_it_holds() {
        // The mean age of the backlog after an outage of 6 s, and the expected allowance, in ms.
        for (mean_age_ms, expected_ms) in [(3_000, 6_000), (5_000, 6_000), (500, 1_000), (499, 0)] {
            let mut allowance = OutageAllowance::default();
            (0..600).for_each(|index| allowance.record_activity(10_000 * index));
            allowance.record_commit(Some(0), || 1000 * mean_age_ms, 6_000_000);
            assert_eq!(allowance.get_us(), 1000 * expected_ms, "{mean_age_ms}");
        }
    }

    #[test]
    fn a_wait_counts_from_the_end_of_the_outage_or_the_later_arrival() {
        let mut allowance = OutageAllowance::default();
        assert!(!allowance.covers_wait(0, 250_000, 1));
        allowance.record_commit(Some(0), || 2_000_000, 4_000_000);
        for (inserted_us, end_us) in [(1_000_000, 8_250_000), (5_000_000, 9_250_000)] {
            let covers_wait = |now_us| allowance.covers_wait(inserted_us, 250_000, now_us);
            assert!(covers_wait(end_us - 1) && !covers_wait(end_us), "{inserted_us}");
        }
    }

    #[test]
    fn a_shorter_outage_uses_up_no_allowance() {
        let mut allowance = OutageAllowance::default();
        for now_us in [8_000_000, 11_000_000, 14_000_000] {
            allowance.record_commit(Some(0), || 4_000_000, now_us);
        }
        assert!(
            allowance.covers_wait(0, 250_000, 22_249_999) && !allowance.covers_wait(0, 250_000, 22_250_000)
        );
    }
}
