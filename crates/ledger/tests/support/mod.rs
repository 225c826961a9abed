#![allow(dead_code)]

use meridel_ledger::{BatchRecords, Execution, Ledger, Unorderable};
use meridel_types::{
    BankId, BatchResult, Decision, EntryBody, ErrorCode, Item, MotionAction, SignedBatch,
    testing::{TEST_TIME_MS, TestConsortium},
};

/// A ledger that commits one item per block.
pub struct Fixture {
    pub consortium: TestConsortium,
    pub ledger: Ledger,
    pub time_ms: u64,
    records: BatchRecords,
    motion_count: u128,
}

pub fn get_bank(index: usize) -> BankId {
    BankId::from_devnet_index(index)
}

pub fn get_error_code<T: std::fmt::Debug>(outcome: Result<T, Unorderable>) -> ErrorCode {
    match outcome {
        Err(Unorderable::Invalid(error)) => error.code,
        other => panic!("expected an invalid item, found {other:?}"),
    }
}

impl Fixture {
    pub fn new(voter_count: usize, fault_bound: u16) -> Self {
        let consortium = TestConsortium::new(voter_count, fault_bound);
        let ledger = Ledger::new(consortium.genesis.clone()).unwrap();
        Self { consortium, ledger, time_ms: TEST_TIME_MS, records: BatchRecords::default(), motion_count: 0 }
    }

    pub fn apply_item(&mut self, item: Item) -> Result<EntryBody, Unorderable> {
        let mut execution = Execution::new(&self.ledger);
        execution.advance_time(self.time_ms);
        let Ok(outcome) = execution.apply_item(&item, &self.records);
        let mut block = execution.finish();
        self.ledger = block.ledger;
        self.records.extend(block.records);
        outcome.map(|()| block.entries.remove(0).entry.body)
    }

    pub fn apply_batch(&mut self, batch: SignedBatch) -> Result<BatchResult, Unorderable> {
        self.apply_item(Item::Batch(batch)).map(|body| match body {
            EntryBody::Batch { result, .. } => result,
            other => panic!("expected a batch entry, found {other:?}"),
        })
    }

    pub fn decide_item(&mut self, item: Item) -> Result<Decision, Unorderable> {
        self.apply_item(item).map(|body| match body {
            EntryBody::Proof { decision, .. } | EntryBody::Motion { decision, .. } => decision,
            other => panic!("expected a decision, found {other:?}"),
        })
    }

    pub fn apply_proof(&mut self, index: usize) -> Result<Decision, Unorderable> {
        self.decide_item(Item::Proof(Box::new(self.consortium.build_proof(index))))
    }

    pub fn apply_motion(&mut self, action: MotionAction) -> Result<Decision, Unorderable> {
        self.motion_count += 1;
        self.decide_item(Item::Motion(Box::new(self.consortium.approve_motion(action, self.motion_count))))
    }

    pub fn cross_boundary(&mut self) {
        let (next, delta) = self.ledger.open_next_epoch().expect("the state closes the epoch");
        let derived = self.ledger.get_membership().apply_delta(&delta).unwrap();
        assert_eq!(Some(derived.get_hash()), self.ledger.compute_commitment().next_membership);
        assert_eq!(derived.get_hash(), next.get_membership().get_hash());
        self.ledger = next;
    }

    pub fn get_balances(&self) -> Vec<i64> {
        self.ledger
            .get_accounts()
            .map(|bank| bank.accounts.first().map_or(0, |account| account.balance))
            .collect()
    }
}
