//! Applies items to a ledger, and yields their entries.

use std::{convert::Infallible, sync::Arc};

use foldhash::HashMap;
use meridel_types::{
    BatchKey, BatchRecord, BatchResult, Decision, Entry, EntryBody, ExclusionCause, ExecutedEntry, Item,
    Motion, Outcome, SignedBatch,
};

use crate::{
    BatchIndex, Ledger, Unorderable,
    accounts::Accounts,
    governance::{ExecutedMotion, Governance},
    motions::MotionExecutor,
    state::Registry,
};

/// Records of the duplicate table in memory.
pub type BatchRecords = HashMap<BatchKey, BatchRecord>;

impl BatchIndex for BatchRecords {
    type Error = Infallible;

    fn find_batch_record(&self, key: &BatchKey) -> Result<Option<BatchRecord>, Infallible> {
        Ok(self.get(key).copied())
    }
}

struct Overlay<'a, I>(&'a BatchRecords, &'a I);

impl<I: BatchIndex> BatchIndex for Overlay<'_, I> {
    type Error = I::Error;

    fn find_batch_record(&self, key: &BatchKey) -> Result<Option<BatchRecord>, I::Error> {
        self.0.get(key).map_or_else(|| self.1.find_batch_record(key), |record| Ok(Some(*record)))
    }
}

#[derive(Debug)]
pub struct ExecutedBlock {
    pub ledger: Ledger,
    pub entries: Vec<ExecutedEntry>,
    /// The block's writes to the duplicate table.
    pub records: BatchRecords,
}

/// A block under execution.
#[derive(Debug)]
pub struct Execution(ExecutedBlock);

impl Execution {
    pub fn new(parent: &Ledger) -> Self {
        Self(ExecutedBlock { ledger: parent.clone(), entries: Vec::new(), records: BatchRecords::default() })
    }

    /// Sets the time of the following entries. Ledger time never decreases.
    pub fn advance_time(&mut self, time_ms: u64) {
        self.0.ledger.time_ms = self.0.ledger.time_ms.max(time_ms);
    }

    /// Appends the entry for `item`, or changes nothing. `index` is the duplicate table as of the
    /// parent. The caller verifies a batch's signature.
    pub fn apply_item<I: BatchIndex>(
        &mut self,
        item: &Item,
        index: &I,
    ) -> Result<Result<(), Unorderable>, I::Error> {
        let ledger = &self.0.ledger;
        let verdict = match item {
            Item::Batch(_) => Ok(()),
            Item::Proof(proof) => ledger.check_proof(proof),
            Item::Motion(signed) => ledger.check_motion(signed, ledger.time_ms),
        };
        if verdict.is_ok() { self.apply_certified_item(item, index) } else { Ok(verdict) }
    }

    /// Like [`Self::apply_item`], but does not check a proof or a motion. The caller must have
    /// verified that a commit certificate covers `item` at this position.
    pub fn apply_certified_item<I: BatchIndex>(
        &mut self,
        item: &Item,
        index: &I,
    ) -> Result<Result<(), Unorderable>, I::Error> {
        let ExecutedBlock { ledger, records, .. } = &mut self.0;
        let outcome = match item {
            Item::Batch(batch) => {
                ledger.check_batch(batch, ledger.time_ms, &Overlay(records, index))?.map(|new| {
                    let result = ledger.execute_batch(batch, new.conflicting.is_some());
                    (EntryBody::Batch { batch: batch.clone(), result }, new.conflicting)
                })
            }
            Item::Proof(proof) => {
                let position = ledger.get_size();
                let decision = ledger.update_governance(|governance, _| {
                    governance.exclude_voter(proof.offender, ExclusionCause::Proof, position)
                });
                Ok((EntryBody::Proof { proof: proof.clone(), decision }, None))
            }
            Item::Motion(signed) => {
                let decision = ledger.execute_motion(&signed.motion);
                Ok((EntryBody::Motion { motion: signed.clone(), decision }, None))
            }
        };
        Ok(outcome.map(|(body, previous)| self.append_entry(body, previous)))
    }

    fn append_entry(&mut self, body: EntryBody, previous: Option<BatchRecord>) {
        let ExecutedBlock { ledger, entries, records } = &mut self.0;
        let entry = Entry { epoch: ledger.membership.get_epoch(), time_ms: ledger.time_ms, body };
        let executed = ExecutedEntry::new(entry, ledger.get_size(), previous);
        ledger.frontier.push(executed.leaf_hash);
        records.extend(executed.index_updates.into_iter().flatten());
        entries.push(executed);
    }

    pub fn finish(self) -> ExecutedBlock {
        let mut block = self.0;
        if !block.entries.is_empty() {
            block.ledger.account_tree = Arc::new(block.ledger.accounts.build_tree());
        }
        block
    }
}

impl Ledger {
    fn execute_batch(&mut self, batch: &SignedBatch, is_conflict: bool) -> BatchResult {
        if let Some(check) = batch.uetr_check {
            let position = self.get_size();
            Arc::make_mut(&mut self.journals).record_batch(batch.debtor, check.journal_id, position);
        }
        if is_conflict {
            return BatchResult::Conflict;
        }
        if self.time_ms > batch.expires_at_ms {
            return BatchResult::Expired;
        }
        let debtor = self.registry.find_member_index(batch.debtor).expect("check_batch has found the debtor");
        let accounts = Arc::make_mut(&mut self.accounts);
        let mut outcomes = Vec::with_capacity(batch.transfers.len());
        for transfer in &batch.transfers {
            let Some(creditor) = self.registry.find_member_index(transfer.creditor) else {
                outcomes.push(Outcome::UnknownCreditor);
                continue;
            };
            outcomes.push(
                match accounts.apply_transfer(debtor, creditor, transfer.currency, transfer.amount) {
                    Outcome::UnknownAccount if self.genesis.find_exponent(transfer.currency).is_none() => {
                        Outcome::UnknownCurrency
                    }
                    outcome => outcome,
                },
            );
        }
        if batch.atomic && outcomes.iter().any(|outcome| *outcome != Outcome::Settled) {
            for (transfer, outcome) in std::iter::zip(&batch.transfers, &mut outcomes).rev() {
                if *outcome == Outcome::Settled {
                    let creditor =
                        self.registry.find_member_index(transfer.creditor).expect("it was credited");
                    accounts.revert_transfer(debtor, creditor, transfer.currency, transfer.amount);
                    *outcome = Outcome::AtomicBatchRejected;
                }
            }
        }
        BatchResult::Executed(outcomes)
    }

    fn execute_motion(&mut self, motion: &Motion) -> Decision {
        let (genesis, position, time_ms) = (Arc::clone(&self.genesis), self.get_size(), self.time_ms);
        self.update_governance(|governance, accounts| {
            governance.executed_motions.retain(|_, executed| executed.expires_at_ms >= time_ms);
            let executed = ExecutedMotion { position, expires_at_ms: motion.expires_at_ms };
            governance.executed_motions.insert(motion.compute_digest(), executed);
            let executor = MotionExecutor { genesis: &genesis, governance, accounts, position };
            executor.apply_action(&motion.action).unwrap_or_else(Decision::Rejected)
        })
    }

    fn update_governance(
        &mut self,
        update: impl FnOnce(&mut Governance, &mut Accounts) -> Decision,
    ) -> Decision {
        let mut governance = self.registry.governance.clone();
        let decision = update(&mut governance, Arc::make_mut(&mut self.accounts));
        self.registry = Arc::new(Registry::new(governance, &self.membership, Some(&self.registry)));
        decision
    }
}
