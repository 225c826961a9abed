//! The duplicate table as execution sees it: the batch ids and the UETRs that are taken.

use std::convert::Infallible;

use foldhash::HashMap;
use meridel_types::{BankId, BatchKey, BatchRecord, DAY_MS, Uetr};

/// The duplicate table as of the state that an item is checked against.
pub trait BatchIndex {
    type Error;

    fn find_batch_record(&self, key: &BatchKey) -> Result<Option<BatchRecord>, Self::Error>;

    /// Returns for each of `uetrs` whether `debtor` has settled it within the window that ends at `time_ms`.
    fn find_settled_uetrs(
        &self,
        debtor: BankId,
        uetrs: &[Uetr],
        time_ms: u64,
    ) -> Result<Vec<bool>, Self::Error>;
}

/// Records of the duplicate table in memory.
#[derive(Clone, Debug, Default)]
pub struct BatchRecords {
    pub(crate) batches: HashMap<BatchKey, BatchRecord>,
    /// The first day on which each UETR is free again.
    pub(crate) uetrs: HashMap<(BankId, Uetr), u32>,
}

impl BatchRecords {
    pub fn get(&self, key: &BatchKey) -> Option<&BatchRecord> {
        self.batches.get(key)
    }

    /// Adds the records of later entries.
    pub fn extend(&mut self, later: Self) {
        self.batches.extend(later.batches);
        self.uetrs.extend(later.uetrs);
    }

    /// Deletes the records that have no effect from `time_ms` on.
    pub fn delete_expired(&mut self, time_ms: u64) {
        self.batches.retain(|_, record| record.is_live(time_ms));
        self.uetrs.retain(|_, end_day| time_ms / DAY_MS < u64::from(*end_day));
    }

    pub(crate) fn has_settled_uetr(&self, debtor: BankId, uetr: Uetr, time_ms: u64) -> bool {
        self.uetrs.get(&(debtor, uetr)).is_some_and(|end_day| time_ms / DAY_MS < u64::from(*end_day))
    }

    /// Adds these records to `are_settled`, a result of [`BatchIndex::find_settled_uetrs`] for earlier entries.
    pub fn mark_settled_uetrs(&self, debtor: BankId, uetrs: &[Uetr], time_ms: u64, are_settled: &mut [bool]) {
        for (uetr, is_settled) in std::iter::zip(uetrs, are_settled) {
            *is_settled |= self.has_settled_uetr(debtor, *uetr, time_ms);
        }
    }
}

impl BatchIndex for BatchRecords {
    type Error = Infallible;

    fn find_batch_record(&self, key: &BatchKey) -> Result<Option<BatchRecord>, Infallible> {
        Ok(self.get(key).copied())
    }

    fn find_settled_uetrs(
        &self,
        debtor: BankId,
        uetrs: &[Uetr],
        time_ms: u64,
    ) -> Result<Vec<bool>, Infallible> {
        Ok(uetrs.iter().map(|uetr| self.has_settled_uetr(debtor, *uetr, time_ms)).collect())
    }
}

/// The records of a block under execution, over the table as of its parent.
pub(crate) struct Overlay<'a, I>(pub &'a BatchRecords, pub &'a I);

impl<I: BatchIndex> BatchIndex for Overlay<'_, I> {
    type Error = I::Error;

    fn find_batch_record(&self, key: &BatchKey) -> Result<Option<BatchRecord>, I::Error> {
        self.0.get(key).map_or_else(|| self.1.find_batch_record(key), |record| Ok(Some(*record)))
    }

    fn find_settled_uetrs(
        &self,
        debtor: BankId,
        uetrs: &[Uetr],
        time_ms: u64,
    ) -> Result<Vec<bool>, I::Error> {
        let mut are_settled = self.1.find_settled_uetrs(debtor, uetrs, time_ms)?;
        self.0.mark_settled_uetrs(debtor, uetrs, time_ms, &mut are_settled);
        Ok(are_settled)
    }
}
