//! Lookups in the duplicate table, from any thread.

use std::{
    collections::VecDeque,
    sync::{Arc, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard},
};

use meridel_types::{BankId, BatchKey, BatchRecord, SignedBatch, TableKey as Key, TableKeyHasher, Uetr};

use super::{
    Memtables, decode_batch_record, get_day,
    lookup::{IndexedRun, apply_filters, visit_records},
    run::{Kind, get_end_day},
};
use crate::error::Result;

/// The most keys that are screened or inserted under one lock, which bounds the wait of other threads.
pub(super) const LOCKED_KEY_COUNT: usize = 1024;

/// All records. No thread holds the lock while it reads the disk or frees a table.
pub(super) struct View {
    pub active: Memtables,
    /// The oldest first.
    pub frozen: VecDeque<Arc<Memtables>>,
    /// The oldest first.
    pub runs: Arc<Vec<IndexedRun>>,
    /// The tables that were flushed last. Their memory is reused.
    pub retired: Option<Arc<Memtables>>,
    /// As `Window::day`.
    pub day: u32,
}

impl View {
    /// Returns the newest first.
    fn list_memtables(&self) -> impl Iterator<Item = &Memtables> {
        std::iter::once(&self.active).chain(self.frozen.iter().rev().map(Arc::as_ref))
    }
}

fn select_runs(runs: &[IndexedRun], kind: Kind) -> impl Iterator<Item = &IndexedRun> {
    runs.iter().filter(move |run| run.run.info.kind == kind)
}

/// Clones share the table. A lookup sees every record that was inserted before it began.
#[derive(Clone)]
pub struct SharedTable {
    pub(super) hasher: TableKeyHasher,
    view: Arc<RwLock<View>>,
}

impl SharedTable {
    pub(super) fn new(hasher: TableKeyHasher, view: View) -> Self {
        Self { hasher, view: Arc::new(RwLock::new(view)) }
    }

    pub(super) fn read_view(&self) -> RwLockReadGuard<'_, View> {
        self.view.read().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn write_view(&self) -> RwLockWriteGuard<'_, View> {
        self.view.write().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns only a live record, so that the result does not depend on the progress of merges.
    pub fn find_record(&self, key: &BatchKey) -> Result<Option<BatchRecord>> {
        let (key, view) = (self.hasher.derive_batch_key(key), self.read_view());
        let newest = view.list_memtables().find_map(|tables| tables.batches.find(key));
        let (mut newest, runs, day) =
            (newest.map(|record| decode_batch_record(record)), Arc::clone(&view.runs), view.day);
        drop(view);
        if newest.is_none() {
            let runs = Vec::from_iter(select_runs(&runs, Kind::Batch));
            visit_records(&runs, &[key], |_, record| newest = Some(decode_batch_record(record)))?;
        }
        Ok(newest.filter(|record| day < record.end_day))
    }

    /// Passes the records that the memtables have for `keys` to `visit`, and returns the runs that hold all others.
    fn visit_memtables(
        &self,
        kind: Kind,
        keys: &[Key],
        mut visit: impl FnMut(usize, &[u8]),
    ) -> Arc<Vec<IndexedRun>> {
        for (start, keys) in std::iter::zip((0..).step_by(LOCKED_KEY_COUNT), keys.chunks(LOCKED_KEY_COUNT)) {
            let mut visit = |index: usize, record: &[u8]| visit(start + index, record);
            self.read_view().list_memtables().for_each(|tables| match kind {
                Kind::Batch => tables.batches.visit_records(keys, &mut visit),
                Kind::Uetr => tables.uetrs.visit_records(keys, &mut visit),
            });
        }
        // A flush publishes its runs before it drops its memtables, so the runs must be read last.
        Arc::clone(&self.read_view().runs)
    }

    pub fn find_uetrs(&self, debtor: BankId, uetrs: &[Uetr], time_ms: u64) -> Result<Vec<bool>> {
        let keys: Vec<_> = uetrs.iter().map(|uetr| self.hasher.derive_uetr_key(debtor, *uetr)).collect();
        let (day, mut answers) = (get_day(time_ms), vec![false; keys.len()]);
        let mut visit = |index: usize, record: &[u8]| answers[index] |= day < get_end_day(record);
        let runs = self.visit_memtables(Kind::Uetr, &keys, &mut visit);
        let runs = select_runs(&runs, Kind::Uetr).filter(|run| day < run.run.info.end_day);
        visit_records(&Vec::from_iter(runs), &keys, visit)?;
        Ok(answers)
    }

    /// As [`meridel_replica::TableReader::screen_batches`].
    pub fn screen_batches(&self, batches: &[&SignedBatch]) -> Vec<bool> {
        let mut id_keys = Vec::with_capacity(batches.len());
        let (mut uetr_keys, mut uetr_ends) =
            (Vec::with_capacity(10 * batches.len()), Vec::with_capacity(batches.len()));
        for keys in batches.iter().map(|batch| batch.get_table_keys(&self.hasher)) {
            id_keys.push(keys[0]);
            uetr_keys.extend_from_slice(&keys[1..]);
            uetr_ends.push(uetr_keys.len());
        }
        let mut are_absent = vec![true; batches.len()];
        for (kind, keys) in [(Kind::Batch, id_keys), (Kind::Uetr, uetr_keys)] {
            let mut mark_key = |index: usize| match kind {
                Kind::Batch => are_absent[index] = false,
                Kind::Uetr => are_absent[uetr_ends.partition_point(|end| *end <= index)] = false,
            };
            let runs = self.visit_memtables(kind, &keys, |index, _| mark_key(index));
            apply_filters(&Vec::from_iter(select_runs(&runs, kind)), &keys, |_, index| mark_key(index));
        }
        are_absent
    }
}
