//! The duplicate table's records, which several threads read and insert.
//!
//! A record moves from the pending entries to an active memtable, a frozen one and a run, and appears in each before
//! it leaves the one before. Lookups search in the same order, so none misses a record that moves meanwhile.

use std::{
    collections::VecDeque,
    mem,
    sync::{Arc, Mutex, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard},
};

use meridel_types::{
    BankId, BatchKey, BatchPart, BatchRecord, Entry, ExecutedEntry, IndexUpdates, SignedBatch,
    TableKey as Key, TableKeyHasher, Uetr, compute_uetr_end_day, derive_transaction_records,
};

use super::{
    BATCH_RECORD_BYTES, Memtables, UETR_RECORD_BYTES, decode_batch_record, encode_batch_record,
    encode_record, get_day,
    lookup::{IndexedRun, apply_filters, visit_newest_records, visit_records},
    memtable::Memtable,
    run::{Kind, get_end_day},
};
use crate::error::Result;

/// The most keys that are screened or inserted under one lock, which bounds the wait of other threads.
const LOCKED_KEY_COUNT: usize = 1024;

/// All records but the newest UETRs. No thread holds the lock while it reads the disk or frees a table.
pub(super) struct View {
    active_batches: Memtable<BATCH_RECORD_BYTES>,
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
    fn list_batch_memtables(&self) -> impl Iterator<Item = &Memtable<BATCH_RECORD_BYTES>> {
        std::iter::once(&self.active_batches).chain(self.frozen.iter().rev().map(|tables| &tables.batches))
    }
}

/// Only execution looks UETRs up. They have their own locks, so that their insertion delays no lookup of an id.
struct NewestUetrs {
    /// Appended entries whose UETRs are in no memtable yet, the oldest first.
    pending: Mutex<VecDeque<Arc<Vec<ExecutedEntry>>>>,
    active: RwLock<Memtable<UETR_RECORD_BYTES>>,
}

fn select_runs(runs: &[IndexedRun], kind: Kind) -> impl Iterator<Item = &IndexedRun> {
    runs.iter().filter(move |run| run.run.info.kind == kind)
}

/// Clones share the table. A lookup sees every record that was inserted before it began.
#[derive(Clone)]
pub struct SharedTable {
    pub(super) hasher: TableKeyHasher,
    view: Arc<RwLock<View>>,
    uetrs: Arc<NewestUetrs>,
}

impl SharedTable {
    pub(super) fn new(
        hasher: TableKeyHasher,
        active: Memtables,
        runs: Arc<Vec<IndexedRun>>,
        day: u32,
    ) -> Self {
        let view = View { active_batches: active.batches, frozen: VecDeque::new(), runs, retired: None, day };
        let uetrs = NewestUetrs { pending: Mutex::default(), active: RwLock::new(active.uetrs) };
        Self { hasher, view: Arc::new(RwLock::new(view)), uetrs: Arc::new(uetrs) }
    }

    pub(super) fn read_view(&self) -> RwLockReadGuard<'_, View> {
        self.view.read().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn write_view(&self) -> RwLockWriteGuard<'_, View> {
        self.view.write().unwrap_or_else(PoisonError::into_inner)
    }

    fn read_active_uetrs(&self) -> RwLockReadGuard<'_, Memtable<UETR_RECORD_BYTES>> {
        self.uetrs.active.read().unwrap_or_else(PoisonError::into_inner)
    }

    /// Inserts the pending UETRs first, which must precede all later ones.
    fn write_active_uetrs(&self) -> RwLockWriteGuard<'_, Memtable<UETR_RECORD_BYTES>> {
        let mut active = self.uetrs.active.write().unwrap_or_else(PoisonError::into_inner);
        // A reader that finds nothing pending waits for the lock, which is held until these entries are inserted.
        let pending = mem::take(&mut *self.uetrs.pending.lock().unwrap_or_else(PoisonError::into_inner));
        for entries in pending {
            active.insert_all(&self.encode_uetrs(entries.iter().map(|executed| &executed.entry)));
        }
        active
    }

    fn encode_uetrs<'a>(
        &self,
        entries: impl ExactSizeIterator<Item = &'a Entry>,
    ) -> Vec<[u8; UETR_RECORD_BYTES]> {
        let mut records = Vec::with_capacity(10 * entries.len());
        for entry in entries {
            let end_day = compute_uetr_end_day(entry.time_ms);
            self.hasher.visit_settled_uetr_keys(entry, |key| records.push(encode_record(key, end_day)));
        }
        records
    }

    pub(super) fn insert_uetrs<'a>(&self, entries: impl ExactSizeIterator<Item = &'a Entry>) {
        let records = self.encode_uetrs(entries);
        self.write_active_uetrs().insert_all(&records);
    }

    pub(super) fn defer_uetrs(&self, entries: &Arc<Vec<ExecutedEntry>>) {
        self.uetrs.pending.lock().unwrap_or_else(PoisonError::into_inner).push_back(Arc::clone(entries));
    }

    /// Each lookup of a UETR and each checkpoint does this first, so an idle thread can save them the work.
    pub fn insert_pending_uetrs(&self) {
        if !self.uetrs.pending.lock().unwrap_or_else(PoisonError::into_inner).is_empty() {
            drop(self.write_active_uetrs());
        }
    }

    /// Inserts the records of the entries from `first_position` on, and makes `day` the current day.
    pub(super) fn insert_updates<'a>(
        &self,
        first_position: u64,
        entries: impl ExactSizeIterator<Item = (&'a Entry, &'a IndexUpdates)>,
        day: u32,
    ) {
        let mut records = Vec::with_capacity(entries.len());
        let mut add_record = |(key, record): (BatchKey, BatchRecord)| {
            records.push(encode_batch_record(self.hasher.derive_batch_key(&key), &record))
        };
        let entries = Vec::from_iter(entries);
        for (index, &(entry, updates)) in entries.iter().enumerate() {
            BatchPart::Records.prefetch_after(index, |index| entries.get(index)?.0.as_batch());
            let position = first_position + index as u64;
            updates.iter().flatten().copied().for_each(&mut add_record);
            derive_transaction_records(entry, position).for_each(&mut add_record);
        }
        for records in records.chunks(LOCKED_KEY_COUNT) {
            self.write_view().active_batches.insert_all(records);
        }
        self.write_view().day = day;
    }

    pub(super) fn count_active_records(&self) -> usize {
        let uetr_count = self.read_active_uetrs().count_records();
        uetr_count + self.read_view().active_batches.count_records()
    }

    /// Replaces the active memtables with empty ones for `interval_bytes` of history, and returns them.
    pub(super) fn freeze_memtables(&self, interval_bytes: u64) -> Arc<Memtables> {
        let retired = self.write_view().retired.take().and_then(Arc::into_inner);
        let mut tables = Memtables::new(interval_bytes, retired);
        let (mut uetrs, mut view) = (self.write_active_uetrs(), self.write_view());
        mem::swap(&mut tables.uetrs, &mut uetrs);
        mem::swap(&mut tables.batches, &mut view.active_batches);
        let tables = Arc::new(tables);
        view.frozen.push_back(Arc::clone(&tables));
        tables
    }

    /// Returns only a live record, so that the result does not depend on the progress of merges.
    pub fn find_record(&self, key: &BatchKey) -> Result<Option<BatchRecord>> {
        let (key, view) = (self.hasher.derive_batch_key(key), self.read_view());
        let newest = view.list_batch_memtables().find_map(|table| table.find(key));
        let (mut newest, runs, day) =
            (newest.map(|record| decode_batch_record(record)), Arc::clone(&view.runs), view.day);
        drop(view);
        if newest.is_none() {
            let runs = Vec::from_iter(select_runs(&runs, Kind::Batch));
            visit_newest_records(&runs, &[key], |_, record| newest = Some(decode_batch_record(record)))?;
        }
        Ok(newest.filter(|record| day < record.end_day))
    }

    /// Like [`Self::find_record`] for each of `keys`.
    pub fn find_records(&self, keys: &[BatchKey]) -> Result<Vec<Option<BatchRecord>>> {
        let keys = Vec::from_iter(keys.iter().map(|key| self.hasher.derive_batch_key(key)));
        let (mut found, day) = (vec![None; keys.len()], self.read_view().day);
        let runs = self.visit_memtables(Kind::Batch, &keys, |index, record| {
            found[index].get_or_insert_with(|| decode_batch_record(record));
        });
        let (indexes, keys): (Vec<usize>, Vec<Key>) =
            keys.into_iter().enumerate().filter(|(index, _)| found[*index].is_none()).unzip();
        visit_newest_records(&Vec::from_iter(select_runs(&runs, Kind::Batch)), &keys, |index, record| {
            found[indexes[index]] = Some(decode_batch_record(record))
        })?;
        Ok(found.into_iter().map(|record| record.filter(|record| day < record.end_day)).collect())
    }

    /// Passes the records that the memtables have for `keys` to `visit`, and returns the runs that hold all others.
    fn visit_memtables(
        &self,
        kind: Kind,
        keys: &[Key],
        mut visit: impl FnMut(usize, &[u8]),
    ) -> Arc<Vec<IndexedRun>> {
        if kind == Kind::Uetr {
            self.insert_pending_uetrs();
        }
        for (start, keys) in std::iter::zip((0..).step_by(LOCKED_KEY_COUNT), keys.chunks(LOCKED_KEY_COUNT)) {
            let mut visit = |index: usize, record: &[u8]| visit(start + index, record);
            if kind == Kind::Batch {
                self.read_view()
                    .list_batch_memtables()
                    .for_each(|table| table.visit_records(keys, &mut visit));
            } else {
                self.read_active_uetrs().visit_records(keys, &mut visit);
                self.read_view()
                    .frozen
                    .iter()
                    .for_each(|tables| tables.uetrs.visit_records(keys, &mut visit));
            }
        }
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
        for (index, batch) in batches.iter().enumerate() {
            BatchPart::TableKeys.prefetch_after(index, |index| batches.get(index).copied());
            let keys = batch.get_table_keys(&self.hasher);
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
