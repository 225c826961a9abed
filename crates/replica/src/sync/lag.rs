//! Finds that this node follows the ledger too late to give receipts, as on links that overload fills.

use std::collections::VecDeque;

/// Longer than a view change or the repair of a few blocks takes.
const MAX_LAG_US: u64 = 1_000_000;
const CLAIM_INTERVAL_US: u64 = 50_000;

#[derive(Debug, Default)]
pub(crate) struct Lag {
    /// Ascending ledger sizes that a correct voter has committed, each with the time since which this node has known that.
    targets: VecDeque<(u64, u64)>,
}

impl Lag {
    /// Returns true while `own_size` is below an old target that the ledger has passed. `claimed_size` must come from more than f voters.
    pub fn record_sizes(&mut self, own_size: u64, claimed_size: u64, now_us: u64) -> bool {
        // A claim that voters no longer make may have been false.
        self.targets.retain(|(size, _)| own_size < *size && own_size < claimed_size);
        let is_new =
            |&(size, since_us): &(u64, u64)| claimed_size > size && now_us >= since_us + CLAIM_INTERVAL_US;
        if claimed_size > own_size && self.targets.back().is_none_or(is_new) {
            self.targets.push_back((claimed_size, now_us));
        }
        let is_missed =
            |&(size, since_us): &(u64, u64)| now_us >= since_us + MAX_LAG_US && claimed_size > size;
        // The newest target that is missed implies the older ones.
        while self.targets.get(1).is_some_and(is_missed) {
            self.targets.pop_front();
        }
        self.targets.front().is_some_and(is_missed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_node_that_stays_a_second_behind_lags() {
        // The own size and the claimed one in each half second, and whether the node lags in the last.
        let cases: [(&[(u64, u64)], bool); 7] = [
            (&[(0, 10), (0, 10), (0, 10)], false),
            (&[(5, 5), (5, 5), (5, 5)], false),
            (&[(0, 10), (10, 20), (20, 30), (30, 40)], false),
            (&[(0, 10), (4, 20)], false),
            (&[(0, 10), (5, 20), (10, 30), (15, 40)], true),
            (&[(0, 10), (4, 20), (8, 30)], true),
            (&[(0, 10), (4, 20), (8, 30), (35, 40)], false),
        ];
        for (sizes, expected) in cases {
            let (mut lag, mut is_lagging) = (Lag::default(), false);
            for (step, &(own_size, claimed_size)) in std::iter::zip(0.., sizes) {
                is_lagging = lag.record_sizes(own_size, claimed_size, step * 500_000);
            }
            assert_eq!(is_lagging, expected, "{sizes:?}");
        }
    }
}
