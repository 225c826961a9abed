//! Lookups in the duplicate table that include uncommitted blocks.

use meridel_ledger::{BatchIndex, BatchRecords, Workers};
use meridel_types::{BankId, BatchKey, BatchRecord, SignedBatch, Uetr};

use crate::{StoreError, TableReader};

/// The duplicate table as of the tip of a branch.
pub struct BranchIndex<'a, T> {
    branch: Vec<&'a BatchRecords>,
    table: &'a T,
}

impl<'a, T> BranchIndex<'a, T> {
    /// `branch` has the records of the uncommitted blocks, children first.
    pub fn new(branch: Vec<&'a BatchRecords>, table: &'a T) -> Self {
        Self { branch, table }
    }

    pub fn from_table(table: &'a T) -> Self {
        Self::new(Vec::new(), table)
    }
}

impl<T: TableReader> BatchIndex for BranchIndex<'_, T> {
    type Error = StoreError;

    fn find_batch_record(&self, key: &BatchKey) -> Result<Option<BatchRecord>, StoreError> {
        match self.branch.iter().find_map(|records| records.get(key)) {
            Some(record) => Ok(Some(*record)),
            None => self.table.find_batch_record(key),
        }
    }

    fn find_batch_records(&self, keys: &[BatchKey]) -> Result<Vec<Option<BatchRecord>>, StoreError> {
        let mut found = self.table.find_batch_records(keys)?;
        self.branch.iter().rev().for_each(|records| records.replace_found_records(keys, &mut found));
        Ok(found)
    }

    fn find_settled_uetrs(
        &self,
        debtor: BankId,
        uetrs: &[Uetr],
        time_ms: u64,
    ) -> Result<Vec<bool>, StoreError> {
        let mut are_settled = self.table.find_settled_uetrs(debtor, uetrs, time_ms)?;
        for records in &self.branch {
            records.mark_settled_uetrs(debtor, uetrs, time_ms, &mut are_settled);
        }
        Ok(are_settled)
    }

    fn screen_batches(&self, batches: &[&SignedBatch]) -> Vec<bool> {
        let mut are_absent = self.table.screen_batches(batches);
        let layers = &self.branch;
        self.get_workers().process_chunks(&mut are_absent, |start, are_absent| {
            BatchRecords::screen_layers(layers, &batches[start..], are_absent)
        });
        are_absent
    }

    fn get_workers(&self) -> &dyn Workers {
        self.table.get_workers()
    }
}
