//! The inputs that the tests of components share.

use std::sync::{Arc, LazyLock};

use meridel_ledger::{BatchIndex, BatchRecords, Execution, Ledger, Unorderable};
use meridel_types::{
    BankId, Batch, BatchKey, BatchRecord, Hash, Header, Item, SignedBatch, Uetr,
    testing::{TEST_TIME_MS, TestConsortium},
};

use crate::{
    Message, StagingMessage, StoreError, TableReader,
    data_path::{
        context::{Action, Context, PeerView},
        item_checker::ItemChecker,
        lanes::Quorums,
        timing::Timing,
    },
};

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

/// Returns the header of an empty block in view 0.
pub fn build_header(height: u64) -> Header {
    let (parent_hash, payload_hash, read_root) = (Hash::ZERO, Hash::ZERO, Hash::ZERO);
    let ledger = build_ledger().compute_commitment();
    Header { epoch: 0, view: 0, height, parent_hash, payload_hash, read_root, read_count: 0, ledger }
}

/// Returns the context of bank 0, in a view that `leader` has led since time 0.
pub fn build_context(leader: usize, has_lanes: bool, now_us: u64) -> Context {
    Context {
        timing: build_timing(now_us),
        own_bank: get_bank(0),
        has_lanes,
        membership: Arc::clone(build_ledger().get_membership()),
        node_count: QUORUMS.voter_count,
        active_node_count: QUORUMS.voter_count,
        leader: get_bank(leader),
        view_started_us: 0,
        has_timed_out: false,
        committed_height: 0,
        is_halted: false,
    }
}

/// A committed ledger with its duplicate table.
pub struct Committed {
    pub ledger: Ledger,
    records: Arc<BatchRecords>,
}

impl Committed {
    /// Returns the state after one block with `batches`, at `TEST_TIME_MS`.
    pub fn new(batches: &[SignedBatch]) -> Self {
        let mut execution = Execution::new(&build_ledger());
        execution.advance_time(TEST_TIME_MS);
        for batch in batches {
            assert_eq!(
                execution.apply_item(&Item::Batch(batch.clone()), &BatchRecords::default()),
                Ok(Ok(()))
            );
        }
        let executed = execution.finish();
        Self { ledger: executed.ledger, records: executed.records }
    }

    pub fn build_checker(&self) -> ItemChecker<'_, Self> {
        ItemChecker::new(&self.ledger, self, TEST_TIME_MS)
    }
}

impl TableReader for Committed {
    fn find_batch_record(&self, key: &BatchKey) -> Result<Option<BatchRecord>, StoreError> {
        Ok(self.records.get(key).copied())
    }

    fn find_settled_uetrs(
        &self,
        debtor: BankId,
        uetrs: &[Uetr],
        time_ms: u64,
    ) -> Result<Vec<bool>, StoreError> {
        let Ok(are_settled) = self.records.find_settled_uetrs(debtor, uetrs, time_ms);
        Ok(are_settled)
    }

    fn screen_batches(&self, batches: &[&SignedBatch]) -> Vec<bool> {
        self.records.screen_batches(batches)
    }
}

/// The peers of bank 0 on a wide-area network.
pub struct TestPeers {
    other_voters: [BankId; 3],
    pub disconnected: Vec<BankId>,
    pub near: Vec<BankId>,
}

impl Default for TestPeers {
    fn default() -> Self {
        Self { other_voters: [1, 2, 3].map(get_bank), disconnected: Vec::new(), near: Vec::new() }
    }
}

impl PeerView for TestPeers {
    fn get_other_voters(&self) -> &[BankId] {
        &self.other_voters
    }

    fn is_connected(&self, bank: BankId) -> bool {
        self.other_voters.contains(&bank) && !self.disconnected.contains(&bank)
    }

    fn is_near(&self, bank: BankId) -> bool {
        self.near.contains(&bank)
    }

    fn is_wide_area(&self) -> bool {
        true
    }

    fn is_receiving_from(&self, _bank: BankId) -> bool {
        false
    }

    fn get_distance_us(&self, _bank: BankId) -> u64 {
        self.get_round_trip_us()
    }

    fn get_round_trip_us(&self) -> u64 {
        build_timing(0).round_trip_us
    }
}

/// Returns the name of the enum variant that `value` is.
fn get_variant_name<T: std::fmt::Debug>(value: &T) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphanumeric).collect()
}

/// Returns a short text for each action, separated by commas. A counter that does not change has none.
pub fn describe_actions<'a>(actions: impl IntoIterator<Item = &'a Action>) -> String {
    let describe_action = |action: &Action| {
        Some(match action {
            Action::Send { recipients, message } => {
                let indexes = (0..8).filter(|index| recipients.contains(&get_bank(*index)));
                let name = match message {
                    Message::Staging(message) => get_variant_name::<StagingMessage>(message),
                    _ => get_variant_name(message),
                };
                format!("{name} to {}", String::from_iter(indexes.map(|index| index.to_string())))
            }
            Action::AddToCounter { name, amount } => (*amount > 0).then(|| name.to_string())?,
            Action::Refuse { error, .. }
            | Action::AnswerEntry { reason: Unorderable::Invalid(error), .. }
            | Action::AnswerItem { reason: Unorderable::Invalid(error), .. } => format!("{:?}", error.code),
            Action::AnswerEntry { reason, .. } | Action::AnswerItem { reason, .. } => {
                get_variant_name(reason)
            }
            Action::RefundMessage { is_useful: false, .. } => "RefundInterruption".into(),
            _ => get_variant_name(action),
        })
    };
    Vec::from_iter(actions.into_iter().filter_map(describe_action)).join(", ")
}
