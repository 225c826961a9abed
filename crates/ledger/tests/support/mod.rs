#![allow(dead_code)]

use meridel_ledger::{BatchRecords, Execution, Ledger, Unorderable};
use meridel_types::{
    Approval, BankId, Batch, BatchResult, DEFAULT_VALIDITY_MS, Date, Decision, EntryBody, ErrorCode, Item,
    MOTION_VERSION, MotionAction, Outcome, RULES_VERSION, SignedBatch, SignedMotion, Uetr, decode, encode,
    testing::{TEST_TIME_MS, TestConsortium},
};

/// A ledger that commits one item per block.
pub struct Fixture {
    pub consortium: TestConsortium,
    pub ledger: Ledger,
    pub time_ms: u64,
    pub records: BatchRecords,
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
        Self::with_rules(voter_count, fault_bound, RULES_VERSION)
    }

    pub fn with_rules(voter_count: usize, fault_bound: u16, version: u8) -> Self {
        let consortium = TestConsortium::new(voter_count, fault_bound).with_rules_version(version);
        let ledger = Ledger::new(consortium.genesis.clone()).unwrap();
        Self { consortium, ledger, time_ms: TEST_TIME_MS, records: BatchRecords::default(), motion_count: 0 }
    }

    pub fn apply_item(&mut self, item: Item) -> Result<EntryBody, Unorderable> {
        let mut execution = Execution::new(&self.ledger);
        execution.advance_time(self.time_ms);
        let mut unscreened = Execution::new(&self.ledger);
        unscreened.advance_time(self.time_ms);
        execution.screen_batches(item.as_batch().into_iter(), &self.records);
        let Ok(outcome) = execution.apply_item(&item, &self.records);
        assert_eq!(unscreened.apply_item(&item, &self.records), Ok(outcome.clone()));
        let mut block = execution.finish();
        assert_eq!(unscreened.finish().ledger.compute_commitment(), block.ledger.compute_commitment());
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

    /// Builds a batch of the current time from triples of creditor index, amount and UETR byte.
    pub fn build_batch(&self, debtor: usize, batch_id: &str, payments: &[(usize, u64, u8)]) -> Batch {
        let pairs = Vec::from_iter(payments.iter().map(|&(creditor, amount, _)| (creditor, amount)));
        let mut batch = self.consortium.build_batch(debtor, batch_id, &pairs);
        for (transfer, &(.., byte)) in std::iter::zip(&mut batch.transfers, payments) {
            transfer.uetr = (byte > 0).then_some(Uetr([byte; 16]));
        }
        Batch {
            date: Date::from_unix_ms(self.time_ms),
            expires_at_ms: self.time_ms + DEFAULT_VALIDITY_MS,
            ..batch
        }
    }

    pub fn submit_batch(&mut self, batch: Batch) -> Result<BatchResult, Unorderable> {
        let secrets = self.consortium.secrets.iter().find(|secrets| secrets.bank == batch.debtor).unwrap();
        self.apply_batch(batch.sign(&secrets.payment_key))
    }

    /// Executes a batch with a new id. `payments` is as for [`Self::build_batch`].
    #[track_caller]
    pub fn execute_payments(
        &mut self,
        debtor: usize,
        atomic: bool,
        payments: &[(usize, u64, u8)],
    ) -> Vec<Outcome> {
        let batch = self.build_batch(debtor, &self.ledger.get_size().to_string(), payments);
        match self.submit_batch(Batch { atomic, ..batch }) {
            Ok(BatchResult::Executed(outcomes)) => outcomes,
            other => panic!("expected outcomes, found {other:?}"),
        }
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
        let motion = self.build_motion(action);
        self.decide_item(motion)
    }

    /// Builds an approved motion that expires an hour after the current time.
    pub fn build_motion(&mut self, action: MotionAction) -> Item {
        self.build_versioned_motion(action, self.ledger.get_rules_version().min(MOTION_VERSION))
    }

    pub fn build_versioned_motion(&mut self, action: MotionAction, version: u8) -> Item {
        self.motion_count += 1;
        let mut motion = self.consortium.approve_motion(action, self.motion_count).motion;
        motion.version = version;
        motion.expires_at_ms = self.time_ms + DEFAULT_VALIDITY_MS;
        let digest = motion.compute_digest();
        let secrets = self.consortium.secrets.iter();
        let approvals = secrets.map(|secrets| Approval::new(secrets.bank, &secrets.governance_key, &digest));
        Item::Motion(Box::new(SignedMotion { motion, approvals: approvals.collect() }))
    }

    pub fn cross_boundary(&mut self) {
        let (next, delta) = self.ledger.open_next_epoch().expect("the state closes the epoch");
        let derived = self.ledger.get_membership().apply_delta(&delta).unwrap();
        assert_eq!(Some(derived.get_hash()), self.ledger.compute_commitment().next_membership);
        assert_eq!(derived.get_hash(), next.get_membership().get_hash());
        self.ledger = next;
    }

    /// Replaces the ledger by the one that its encoded snapshot yields.
    pub fn restore_from_snapshot(&mut self) {
        let snapshot = decode(&encode(&self.ledger.to_snapshot())).unwrap();
        let restored = Ledger::from_snapshot(self.consortium.genesis.clone(), snapshot).unwrap();
        assert_eq!(restored.compute_commitment(), self.ledger.compute_commitment());
        self.ledger = restored;
    }

    pub fn get_balances(&self) -> Vec<i64> {
        self.ledger
            .get_accounts()
            .map(|bank| bank.accounts.first().map_or(0, |account| account.balance))
            .collect()
    }
}
