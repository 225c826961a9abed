//! The newest signed table that this node holds, and the limits on what a peer can make it send.

use std::{collections::BTreeMap, sync::Arc};

use meridel_types::{BankId, Rank};

use crate::{SignedTable, TableVersion, peers::rate_limit::RateLimit};

const TABLE_INTERVAL_US: u64 = 200_000;
const TABLE_BURST: u64 = 2;
const RESPONSE_INTERVAL_US: u64 = 100_000;
const RESPONSE_BURST: u64 = 4;
/// One failure delays many batches or blocks, and must count once.
const BLAME_INTERVAL_US: u64 = 200_000;

/// The state of one epoch.
#[derive(Debug, Default)]
pub(crate) struct TableExchange {
    table: Option<Arc<SignedTable>>,
    table_limits: BTreeMap<BankId, RateLimit>,
    /// The newest block that each voter has been sent on request.
    served_ranks: BTreeMap<BankId, Rank>,
    response_limits: BTreeMap<BankId, RateLimit>,
    blame_limits: BTreeMap<BankId, RateLimit>,
}

impl TableExchange {
    pub fn get_version(&self) -> Option<TableVersion> {
        self.table.as_ref().map(|table| table.version)
    }

    /// `table` must be verified, and newer than the last.
    pub fn record_table(&mut self, table: Arc<SignedTable>) {
        self.table = Some(table);
    }

    /// Returns the table for a `peer` that has reported an older one.
    pub fn take_update(
        &mut self,
        peer: BankId,
        version: Option<TableVersion>,
        now_us: u64,
    ) -> Option<Arc<SignedTable>> {
        let table = self.table.as_ref().filter(|table| version < Some(table.version))?;
        let limit = self.table_limits.entry(peer).or_default();
        limit.try_acquire(now_us, TABLE_INTERVAL_US, TABLE_BURST).then(|| Arc::clone(table))
    }

    /// Returns false if `voter` asks for blocks more often than repairs can move it.
    pub fn acquire_response(&mut self, voter: BankId, now_us: u64) -> bool {
        self.response_limits.entry(voter).or_default().try_acquire(
            now_us,
            RESPONSE_INTERVAL_US,
            RESPONSE_BURST,
        )
    }

    /// Returns false if this node has just blamed `parent`.
    pub fn acquire_blame(&mut self, parent: BankId, now_us: u64) -> bool {
        self.blame_limits.entry(parent).or_default().try_acquire(now_us, BLAME_INTERVAL_US, 1)
    }

    /// Returns the rank above which `voter` is sent the blocks up to `tip_rank`. It gets each of them only once.
    pub fn take_unserved_rank(&mut self, voter: BankId, held_rank: Rank, tip_rank: Rank) -> Rank {
        let served_rank = self.served_ranks.entry(voter).or_default();
        std::mem::replace(served_rank, tip_rank.max(*served_rank)).max(held_rank)
    }
}

#[cfg(test)]
mod tests {
    use meridel_types::Signature;

    use super::*;

    #[test]
    fn a_peer_gets_a_newer_table_at_a_limited_rate() {
        let build_version = |view, sequence| TableVersion { epoch: 1, view, sequence };
        let (mut exchange, peer) = (TableExchange::default(), BankId::from_devnet_index(1));
        assert_eq!(exchange.take_update(peer, None, 0), None);
        let table =
            SignedTable { version: build_version(2, 1), trees: Vec::new(), signature: Signature([0; 64]) };
        exchange.record_table(Arc::new(table));
        for (version, now_us, expected) in [
            (Some(build_version(2, 1)), 1_000_000, false),
            (Some(build_version(3, 0)), 1_000_000, false),
            (Some(build_version(2, 0)), 1_000_000, true),
            (Some(build_version(1, 5)), 1_000_000, true),
            (None, 1_199_000, false),
            (None, 1_200_000, true),
        ] {
            assert_eq!(
                exchange.take_update(peer, version, now_us).is_some(),
                expected,
                "{version:?} at {now_us}"
            );
        }
    }

    #[test]
    fn a_flood_of_block_requests_gets_a_burst_of_responses() {
        let (mut exchange, voter) = (TableExchange::default(), BankId::from_devnet_index(1));
        assert_eq!((0..1_000).filter(|time_ms| exchange.acquire_response(voter, 1000 * time_ms)).count(), 13);
    }

    #[test]
    fn a_voter_is_served_each_block_once() {
        let (mut exchange, voter) = (TableExchange::default(), BankId::from_devnet_index(1));
        for (held_height, tip_height, expected_height) in [(3, 9, 3), (0, 9, 9), (0, 12, 9), (14, 15, 14)] {
            let [held, tip] = [held_height, tip_height].map(|height| Rank { view: 0, height });
            assert_eq!(exchange.take_unserved_rank(voter, held, tip).height, expected_height);
        }
    }
}
