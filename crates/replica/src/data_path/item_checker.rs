//! Checks waiting items against the committed ledger and its duplicate table.

use meridel_ledger::{Ledger, Unorderable, Wait};
use meridel_types::{DAY_MS, Date, Item, MAX_MOTION_VALIDITY_MS, SignedBatch, health::MAX_CLOCK_SKEW_MS};

use crate::{BranchIndex, Fallible, TableReader, data_path::lanes::find_forged_batches};

pub(crate) type Verdict = Result<(), Unorderable>;

/// A read-only view of the committed state.
pub(crate) struct ItemChecker<'a, T> {
    ledger: &'a Ledger,
    table: &'a T,
    unix_ms: u64,
}

impl<'a, T: TableReader> ItemChecker<'a, T> {
    /// `unix_ms` is this node's wall clock.
    pub fn new(ledger: &'a Ledger, table: &'a T, unix_ms: u64) -> Self {
        Self { ledger, table, unix_ms }
    }

    pub fn get_unix_ms(&self) -> u64 {
        self.unix_ms
    }

    pub fn get_ledger_time_ms(&self) -> u64 {
        self.ledger.get_time_ms()
    }

    fn get_next_block_time_ms(&self) -> u64 {
        self.unix_ms.max(self.ledger.get_time_ms())
    }

    fn check_at(&self, item: &Item, time_ms: u64) -> Fallible<Verdict> {
        Ok(self.ledger.check_item(item, time_ms, &BranchIndex::from_table(self.table))?)
    }

    /// Checks `item` at the time that a new block would have. A batch's signature is not checked.
    pub fn check_item(&self, item: &Item) -> Fallible<Verdict> {
        let time_ms = self.get_next_block_time_ms();
        // A sender takes the date of its history check from the leader's clock, which may be before midnight.
        let time_ms = match item.as_batch().and_then(|batch| batch.history_check) {
            Some(check) if check.date == Date::from_unix_ms(self.ledger.get_time_ms()) => {
                let last_ms = check.date.get_start_ms() + DAY_MS - 1;
                if time_ms <= last_ms + MAX_CLOCK_SKEW_MS { time_ms.min(last_ms) } else { time_ms }
            }
            _ => time_ms,
        };
        self.check_at(item, time_ms)
    }

    /// Checks `batch` at the committed ledger time, which shows the leader's clock.
    pub fn check_at_ledger_time(&self, batch: &SignedBatch) -> Fallible<Verdict> {
        self.check_at(&Item::Batch(batch.clone()), self.ledger.get_time_ms())
    }

    /// The ledger defers a batch in a halt and at a boundary without looking for its predecessor.
    pub fn lacks_predecessor(&self, batch: &SignedBatch, verdict: &Verdict) -> Fallible<bool> {
        if *verdict == Err(Unorderable::Deferred)
            && let Some(key) = batch.get_predecessor_key()
        {
            let record = self.table.find_batch_record(&key)?;
            return Ok(!record.is_some_and(|record| record.is_live(self.get_next_block_time_ms())));
        }
        Ok(matches!(verdict, Err(Unorderable::Waiting(Wait::Predecessor(_)))))
    }

    /// Returns false if only a decision can change the verdict on `item`, which has passed an earlier check.
    pub fn can_verdict_expire(&self, item: &Item) -> bool {
        let time_ms = self.get_next_block_time_ms();
        let valid_expiries_ms = time_ms..=time_ms.saturating_add(MAX_MOTION_VALIDITY_MS);
        match item {
            Item::Batch(_) => true,
            Item::Proof(_) => false,
            Item::Motion(signed) => !valid_expiries_ms.contains(&signed.motion.expires_at_ms),
        }
    }

    /// Returns the ascending indexes of the batches that their debtor's payment key did not sign.
    pub fn find_forged_batches(&self, batches: &[&SignedBatch]) -> Vec<usize> {
        find_forged_batches(self.ledger, batches.iter().copied())
    }
}
