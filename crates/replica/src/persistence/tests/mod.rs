//! The owners of the store's parts, and a committed history without a cluster for the tests of other components.

mod history;
mod log;
mod store;
mod table_restore;

use std::sync::Arc;

use meridel_consensus::BlockRef;
use meridel_ledger::{Execution, Ledger};
use meridel_types::{
    EpochLink, Header, Item, Membership, MotionAction, Payload, StatementKind, Verified,
    testing::{TEST_TIME_MS, TestConsortium},
};

pub(crate) use self::store::TestStore;
use super::{certified_history::CertifiedHistory, storage::Storage};
use crate::{BranchIndex, MarkedBlock, Progress, ordering::chain::Chain};

fn start_chain(ledger: Ledger) -> Chain {
    let genesis = BlockRef::from_epoch_start(ledger.get_membership(), ledger.compute_commitment());
    Chain::new(ledger, genesis)
}

/// The committed state of one of four voters. Equal calls give equal histories.
pub(crate) struct TestNode {
    pub consortium: TestConsortium,
    pub chain: Chain,
    pub storage: Storage<TestStore>,
    /// The time of the next block.
    pub time_ms: u64,
}

impl TestNode {
    /// Commits one block for each of `batch_counts`.
    pub fn new(batch_counts: &[u64]) -> Self {
        let consortium = TestConsortium::new(4, 1);
        let chain = start_chain(Ledger::new(Arc::clone(&consortium.genesis)).unwrap());
        let mut node =
            Self { consortium, chain, storage: Storage::new(TestStore::default(), 0), time_ms: TEST_TIME_MS };
        batch_counts.iter().for_each(|count| node.commit_batches(*count, 1));
        node
    }

    pub fn get_store_mut(&mut self) -> &mut TestStore {
        self.storage.lend_to_driver_mut()
    }

    pub fn get_membership(&self) -> &Arc<Membership> {
        self.chain.ledger.get_membership()
    }

    pub fn get_certified_history(&self) -> CertifiedHistory<'_, TestStore> {
        CertifiedHistory::new(&self.storage, &self.chain)
    }

    pub fn get_progress(&self) -> Progress {
        let (epoch, rank) = (self.get_membership().get_epoch(), self.chain.root.get_rank());
        let ledger_size = self.storage.get_history().get_size();
        Progress { epoch, view: 0, highest_rank: rank, committed_rank: rank, ledger_size }
    }

    /// Each batch pays `amount`, and has its position as its id.
    pub fn commit_batches(&mut self, count: u64, amount: u64) {
        let positions = (self.chain.ledger.get_size()..).take(count as usize);
        let sign = |position: u64| self.consortium.sign_batch(0, &position.to_string(), &[(1, amount)]);
        let items = positions.map(sign).map(Item::Batch).collect();
        self.commit_block(Payload { items, read_markers: Vec::new() });
    }

    /// Commits a reset of ledger time by one second, which closes the epoch.
    pub fn reset_time(&mut self) {
        let action = MotionAction::ResetTime { from_ms: self.time_ms, to_ms: self.time_ms - 1000 };
        let motion = self.consortium.approve_motion(action, self.chain.ledger.get_size().into());
        self.commit_block(Payload { items: vec![Item::Motion(motion.into())], read_markers: Vec::new() });
        let (ledger, delta) = self.chain.ledger.open_next_epoch().unwrap();
        let link = EpochLink { certificate: self.chain.commit.as_ref().unwrap().to_arc(), delta };
        self.storage.get_history_mut().append_epoch_link(&link).unwrap();
        self.chain = start_chain(ledger);
    }

    pub fn commit_block(&mut self, payload: Payload) -> MarkedBlock {
        let mut execution = Execution::new(&self.chain.ledger);
        execution.advance_time(self.time_ms);
        for item in &payload.items {
            execution.apply_item(item, &BranchIndex::from_table(self.storage.get_table())).unwrap().unwrap();
        }
        let executed = execution.finish();
        let header = Header {
            epoch: self.get_membership().get_epoch(),
            view: 0,
            height: self.chain.root.get_rank().height + 1,
            parent_hash: self.chain.root.get_hash(),
            payload_hash: payload.compute_hash(),
            read_root: payload.build_read_tree().compute_root(),
            read_count: payload.read_markers.len() as u32,
            ledger: executed.ledger.compute_commitment(),
        };
        let certificate = self.consortium.certify(self.get_membership(), StatementKind::Commit, header);
        self.chain.move_root(Verified::assume_verified(certificate));
        self.storage.get_history_mut().append_entries(&executed.entries).unwrap();
        self.chain.ledger = executed.ledger;
        MarkedBlock { header, read_markers: payload.read_markers }
    }
}
