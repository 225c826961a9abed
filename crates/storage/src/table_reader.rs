//! The handle through which any thread reads the duplicate table of a store.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use meridel_replica::{StoreError, TableReader};
use meridel_types::{BankId, BatchKey, BatchRecord, SignedBatch, Uetr};

use crate::{
    error::{Error, Result},
    health::Health,
    table::SharedTable,
};

/// A lookup sees every entry whose append has returned before it began.
#[derive(Clone)]
pub struct DiskTableReader {
    table: SharedTable,
    health: Arc<Health>,
    /// False while the rebuild of a damaged table waits for the repair of a page.
    is_complete: Arc<AtomicBool>,
}

impl DiskTableReader {
    pub(crate) fn new(table: &SharedTable, health: &Arc<Health>, is_complete: bool) -> Self {
        Self { table: table.clone(), health: Arc::clone(health), is_complete: Arc::new(is_complete.into()) }
    }

    /// Does the work that `append_shared_entries` has left, which the next lookup would otherwise do.
    pub fn finish_appends(&self) {
        self.table.insert_pending_uetrs();
    }

    pub(crate) fn mark_complete(&self) {
        self.is_complete.store(true, Ordering::Release);
    }

    pub(crate) fn check_table(&self) -> Result<(), StoreError> {
        if self.is_complete.load(Ordering::Acquire) {
            return self.health.check();
        }
        Err(StoreError::Missing("the duplicate table waits for the repair of a damaged page".into()))
    }

    /// A damaged run fails the store, whichever thread reads it, and the next start rebuilds the table.
    fn run_lookup<T>(&self, lookup: impl FnOnce(&SharedTable) -> Result<T>) -> Result<T, StoreError> {
        self.check_table()?;
        lookup(&self.table).map_err(|error| match error {
            Error::Damaged(..) => self.health.fail(error),
            error => error.into(),
        })
    }
}

impl TableReader for DiskTableReader {
    fn find_batch_record(&self, key: &BatchKey) -> Result<Option<BatchRecord>, StoreError> {
        self.run_lookup(|table| table.find_record(key))
    }

    fn find_batch_records(&self, keys: &[BatchKey]) -> Result<Vec<Option<BatchRecord>>, StoreError> {
        self.run_lookup(|table| table.find_records(keys))
    }

    fn find_settled_uetrs(
        &self,
        debtor: BankId,
        uetrs: &[Uetr],
        time_ms: u64,
    ) -> Result<Vec<bool>, StoreError> {
        self.run_lookup(|table| table.find_uetrs(debtor, uetrs, time_ms))
    }

    fn screen_batches(&self, batches: &[&SignedBatch]) -> Vec<bool> {
        if self.is_complete.load(Ordering::Acquire) {
            self.table.screen_batches(batches)
        } else {
            vec![false; batches.len()]
        }
    }
}
