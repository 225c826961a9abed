//! The inputs that the tests of components share.

use std::sync::LazyLock;

use meridel_ledger::Ledger;
use meridel_types::{BankId, Batch, SignedBatch, testing::TestConsortium};

use crate::data_path::{lanes::Quorums, timing::Timing};

pub const QUORUMS: Quorums = Quorums { voter_count: 4, quorum: 3, fault_bound: 1 };
/// Enough for `SizeClass::Large`.
pub const LARGE_TRANSFER_COUNT: usize = 1_000;

pub static CONSORTIUM: LazyLock<TestConsortium> = LazyLock::new(|| TestConsortium::new(4, 1));

pub fn get_bank(index: usize) -> BankId {
    BankId::from_devnet_index(index)
}

pub fn build_ledger() -> Ledger {
    Ledger::new(CONSORTIUM.genesis.clone()).unwrap()
}

pub fn build_batch(debtor: usize, batch_id: &str, transfer_count: usize) -> SignedBatch {
    CONSORTIUM.sign_batch(debtor, batch_id, &vec![((debtor + 1) % 4, 1); transfer_count])
}

/// Returns a batch of bank 0.
pub fn build_successor(batch_id: &str, predecessor: &str) -> SignedBatch {
    let batch =
        Batch { predecessor: Some(predecessor.into()), ..CONSORTIUM.build_batch(0, batch_id, &[(1, 1)]) };
    batch.sign(&CONSORTIUM.secrets[0].payment_key)
}

pub fn join_ids<'a>(batches: impl IntoIterator<Item = &'a SignedBatch>) -> String {
    batches.into_iter().map(|batch| batch.batch_id.as_str()).collect()
}

/// Returns the delays of a wide-area network without queues.
pub fn build_timing(now_us: u64) -> Timing {
    Timing { now_us, round_trip_us: 30_000, timeout_us: 200_000, ..Timing::default() }
}
