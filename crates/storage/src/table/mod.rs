//! The duplicate table: the batches and the UETRs since the last checkpoint in memory, and the rest in runs.
//!
//! A record is replaced only once it is dead, or by one that lives at least as long. So deleting
//! a dead record never exposes a live one, and no tombstone is needed.

mod filter;
mod group;
mod lookup;
mod memtable;
mod merge;
mod run;
#[cfg(test)]
mod tests;
mod writer;

use std::{
    collections::VecDeque,
    mem,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use borsh::{BorshDeserialize, BorshSerialize};
use lookup::{IndexedRun, apply_filters, load_filters, visit_records};
use memtable::Memtable;
use meridel_types::{
    BankId, BatchKey, BatchRecord, BatchResult, DAY_MS, DUPLICATE_WINDOW_MS, Entry, EntryBody, ExecutedEntry,
    IndexUpdates, SignedBatch, TableKey as Key, TableKeyHasher, Uetr, compute_uetr_end_day,
    derive_index_updates,
};
use run::{Kind, get_end_day};
pub use run::{Run, RunBuilder, RunInfo};
pub use writer::TableWriter;

use crate::{
    StoreOptions,
    checksum::get_array,
    error::Result,
    history::{History, decode_entry},
};

pub const TABLE_DIRECTORY: &str = "duplicates";
/// The number of records that a rebuild holds in memory.
const REBUILD_RECORD_COUNT: usize = if cfg!(test) { 200 } else { 400_000 };

/// The size in the history of a transfer that has a UETR and no reference.
const MIN_TRANSFER_BYTES: u64 = 39;
/// The size in the history of a batch of one such transfer.
const MIN_BATCH_BYTES: u64 = 190;

/// The encoding of `TableState` in format version 1, whose runs hold no UETRs.
pub type Version1TableState = (u128, u32, u64, Vec<(u64, u64, u64, u32)>);

pub fn get_day(time_ms: u64) -> u32 {
    u32::try_from(time_ms / DAY_MS).unwrap_or(u32::MAX)
}

/// Which records are live, and which entries they derive from. Ledger time can be turned back, so
/// no search of the history could tell.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Window {
    /// The day of the newest entry, or the day to which time was reset since.
    pub day: u32,
    /// The first position of each day of entries that has live records, with the day on which all are dead.
    starts: Vec<(u64, u32)>,
}

impl Window {
    fn record_entry(&mut self, position: u64, time_ms: u64, day: u32) {
        let end_day = compute_uetr_end_day(time_ms);
        if self.starts.last().is_none_or(|last| last.1 != end_day) {
            self.starts.push((position, end_day));
        }
        self.set_day(day);
    }

    fn set_day(&mut self, day: u32) {
        self.day = day;
        self.starts.retain(|start| day < start.1);
    }

    pub fn get_first_position(&self) -> Option<u64> {
        self.starts.first().map(|start| start.0)
    }

    pub fn get_rebuild_start(&self, history: &History) -> u64 {
        self.get_first_position().unwrap_or(history.get_size()).max(history.get_complete_start())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TableState {
    secret: [u8; 16],
    pub window: Window,
    next_run_id: u64,
    /// Within each kind, the oldest first.
    pub runs: Vec<RunInfo>,
}

impl TableState {
    pub fn generate() -> Self {
        Self { secret: rand::random(), window: Window::default(), next_run_id: 0, runs: Vec::new() }
    }

    /// Returns an empty table, none of whose runs can be mistaken for one of `self`.
    pub fn generate_successor(&self) -> Self {
        Self { next_run_id: self.next_run_id, ..Self::generate() }
    }
}

const BATCH_RECORD_BYTES: usize = Kind::Batch.get_record_bytes();
const UETR_RECORD_BYTES: usize = Kind::Uetr.get_record_bytes();

struct Memtables {
    batches: Memtable<BATCH_RECORD_BYTES>,
    uetrs: Memtable<UETR_RECORD_BYTES>,
}

impl Memtables {
    /// Returns empty tables for `interval_bytes` of history, in the memory of `retired` if there is one.
    fn new(interval_bytes: u64, retired: Option<Self>) -> Self {
        let [batch_count, uetr_count] =
            [MIN_BATCH_BYTES, MIN_TRANSFER_BYTES].map(|bytes| (interval_bytes / bytes) as usize);
        let Some(mut tables) = retired else {
            return Self { batches: Memtable::new(batch_count), uetrs: Memtable::new(uetr_count) };
        };
        tables.batches.clear(batch_count);
        tables.uetrs.clear(uetr_count);
        tables
    }
}

/// Returns a record that is zero after its end day.
#[inline]
fn encode_record<const N: usize>(key: Key, end_day: u32) -> [u8; N] {
    let mut bytes = [0; N];
    bytes[..16].copy_from_slice(&key.to_le_bytes());
    bytes[16..20].copy_from_slice(&end_day.to_le_bytes());
    bytes
}

fn encode_batch_record(key: Key, record: &BatchRecord) -> [u8; BATCH_RECORD_BYTES] {
    let mut bytes = encode_record(key, record.end_day);
    bytes[20..36].copy_from_slice(&record.content_key.0);
    bytes[36..].copy_from_slice(&record.position.to_le_bytes());
    bytes
}

fn decode_batch_record(record: &[u8]) -> BatchRecord {
    BatchRecord {
        end_day: get_end_day(record),
        content_key: BatchKey(get_array(record, 20)),
        position: u64::from_le_bytes(get_array(record, 36)),
    }
}

/// Everything but the active memtable, the oldest first. The writer holds the lock only to swap
/// pointers, and frees what it replaced afterwards.
#[derive(Default)]
struct View {
    frozen: VecDeque<Arc<Memtables>>,
    runs: Vec<IndexedRun>,
    /// The tables that were flushed last. Their memory is reused.
    retired: Option<Arc<Memtables>>,
}

impl View {
    fn list_runs(&self, kind: Kind) -> impl Iterator<Item = &IndexedRun> {
        self.runs.iter().filter(move |run| run.run.info.kind == kind)
    }
}

#[derive(Clone, Default)]
struct SharedView(Arc<Mutex<View>>);

impl SharedView {
    fn lock(&self) -> MutexGuard<'_, View> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The records of one checkpoint interval, on their way to [`TableWriter::flush`].
pub struct Frozen {
    records: Arc<Memtables>,
    window: Window,
}

pub struct Table {
    hasher: TableKeyHasher,
    window: Window,
    memtables: Memtables,
    /// The checkpoint interval, up to the default one.
    interval_bytes: u64,
    view: SharedView,
}

impl Table {
    pub fn open(state: &TableState, runs: &[Arc<Run>], options: &StoreOptions) -> Result<Self> {
        let runs = load_filters(runs, &[], options.filter_memory_bytes)?;
        let view = SharedView(Arc::new(Mutex::new(View { runs, ..View::default() })));
        let (hasher, window) = (TableKeyHasher::new(&state.secret), state.window.clone());
        let interval_bytes =
            options.checkpoint_interval_bytes.min(StoreOptions::default().checkpoint_interval_bytes);
        Ok(Self { hasher, window, memtables: Memtables::new(interval_bytes, None), interval_bytes, view })
    }

    pub fn get_hasher(&self) -> TableKeyHasher {
        self.hasher
    }

    pub fn get_day(&self) -> u32 {
        self.window.day
    }

    /// Applies the updates of the newest entries, and records their settled UETRs.
    pub fn apply(&mut self, first_position: u64, entries: &[ExecutedEntry]) {
        for (position, executed) in std::iter::zip(first_position.., entries) {
            self.window.record_entry(position, executed.entry.time_ms, get_day(executed.entry.time_ms));
        }
        self.insert_records(entries.iter().map(|executed| (&executed.entry, &executed.index_updates)));
    }

    fn insert_records<'a>(&mut self, entries: impl ExactSizeIterator<Item = (&'a Entry, &'a IndexUpdates)>) {
        let (mut batches, mut uetrs) =
            (Vec::with_capacity(entries.len()), Vec::with_capacity(10 * entries.len()));
        for (entry, updates) in entries {
            let end_day = compute_uetr_end_day(entry.time_ms);
            self.hasher.visit_settled_uetr_keys(entry, |key| uetrs.push(encode_record(key, end_day)));
            let Some(batch) = entry.as_batch() else { continue };
            let keys = batch.get_table_keys(&self.hasher);
            for (key, record) in updates.iter().flatten() {
                let key =
                    if *key == batch.get_id_key() { keys[0] } else { self.hasher.derive_batch_key(key) };
                batches.push(encode_batch_record(key, record));
            }
        }
        self.memtables.batches.insert_all(&batches);
        self.memtables.uetrs.insert_all(&uetrs);
    }

    /// Returns only a live record, so that the result does not depend on the progress of merges.
    pub fn find(&self, key: &BatchKey) -> Result<Option<BatchRecord>> {
        let (key, view) = (self.hasher.derive_batch_key(key), self.view.lock());
        let newest = self.list_memtables(&view).find_map(|tables| tables.batches.find(key));
        let mut newest = newest.map(|record| decode_batch_record(record));
        if newest.is_none() {
            let runs = Vec::from_iter(view.list_runs(Kind::Batch));
            visit_records(&runs, &[key], |_, record| newest = Some(decode_batch_record(record)))?;
        }
        Ok(newest.filter(|record| self.window.day < record.end_day))
    }

    pub fn find_uetrs(&self, debtor: BankId, uetrs: &[Uetr], time_ms: u64) -> Result<Vec<bool>> {
        let keys: Vec<_> = uetrs.iter().map(|uetr| self.hasher.derive_uetr_key(debtor, *uetr)).collect();
        let (day, view, mut answers) = (get_day(time_ms), self.view.lock(), vec![false; keys.len()]);
        let mut visit = |index: usize, record: &[u8]| answers[index] |= day < get_end_day(record);
        self.list_memtables(&view).for_each(|tables| tables.uetrs.visit_records(&keys, &mut visit));
        let runs = view.list_runs(Kind::Uetr).filter(|run| day < run.run.info.end_day);
        visit_records(&Vec::from_iter(runs), &keys, visit)?;
        Ok(answers)
    }

    /// As [`meridel_replica::DuplicateTable::screen_batches`].
    pub fn screen_batches(&self, batches: &[&SignedBatch]) -> Vec<bool> {
        let mut id_keys = Vec::with_capacity(batches.len());
        let (mut uetr_keys, mut uetr_ends) =
            (Vec::with_capacity(10 * batches.len()), Vec::with_capacity(batches.len()));
        for keys in batches.iter().map(|batch| batch.get_table_keys(&self.hasher)) {
            id_keys.push(keys[0]);
            uetr_keys.extend_from_slice(&keys[1..]);
            uetr_ends.push(uetr_keys.len());
        }
        let (view, mut are_absent) = (self.view.lock(), vec![true; batches.len()]);
        for (kind, keys) in [(Kind::Batch, id_keys), (Kind::Uetr, uetr_keys)] {
            let mut mark_key = |index: usize| match kind {
                Kind::Batch => are_absent[index] = false,
                Kind::Uetr => are_absent[uetr_ends.partition_point(|end| *end <= index)] = false,
            };
            for tables in self.list_memtables(&view) {
                match kind {
                    Kind::Batch => tables.batches.visit_records(&keys, |index, _| mark_key(index)),
                    Kind::Uetr => tables.uetrs.visit_records(&keys, |index, _| mark_key(index)),
                }
            }
            apply_filters(&Vec::from_iter(view.list_runs(kind)), &keys, |_, index| mark_key(index));
        }
        are_absent
    }

    /// Returns the newest first.
    fn list_memtables<'a>(&'a self, view: &'a View) -> impl Iterator<Item = &'a Memtables> {
        std::iter::once(&self.memtables).chain(view.frozen.iter().rev().map(Arc::as_ref))
    }

    pub fn freeze(&mut self) -> Frozen {
        let retired = self.view.lock().retired.take().and_then(Arc::into_inner);
        let records =
            Arc::new(mem::replace(&mut self.memtables, Memtables::new(self.interval_bytes, retired)));
        self.view.lock().frozen.push_back(records.clone());
        Frozen { records, window: self.window.clone() }
    }

    /// Makes `day` the current day, and records the entries from `first_position` on, whether or not
    /// the table has them. `flush` must pass its argument to [`TableWriter::flush`].
    pub fn restore_records(
        &mut self,
        history: &History,
        next_position: &mut u64,
        day: u32,
        mut flush: impl FnMut(Frozen) -> Result<()>,
    ) -> Result<()> {
        self.window.starts.retain(|start| start.0 < *next_position);
        history.scan_entries(*next_position..history.get_size(), |_, encoded| {
            self.restore_entry(encoded, next_position, day, &mut flush)
        })?;
        self.window.set_day(day);
        Ok(())
    }

    /// Takes one step of [`Self::restore_records`], with the `encoded` entry at `next_position`.
    pub fn restore_entry(
        &mut self,
        encoded: &[u8],
        next_position: &mut u64,
        day: u32,
        mut flush: impl FnMut(Frozen) -> Result<()>,
    ) -> Result<()> {
        let (entry, position) = (decode_entry(encoded)?, *next_position);
        self.window.record_entry(position, entry.time_ms, day.min(get_day(entry.time_ms)));
        // Only a batch from after `day` can have displaced a record that is live on `day`.
        let is_ahead = get_day(entry.time_ms) > day;
        let previous = match &entry.body {
            EntryBody::Batch { batch, result } if is_ahead || *result == BatchResult::Conflict => {
                self.find(&batch.get_id_key())?
            }
            _ => None,
        };
        self.insert_records([(&entry, &derive_index_updates(&entry, position, previous))].into_iter());
        *next_position = position + 1;
        if self.memtables.batches.count_records() + self.memtables.uetrs.count_records()
            >= REBUILD_RECORD_COUNT
        {
            flush(self.freeze())?;
        }
        Ok(())
    }

    /// Fills an empty table from the entries of `window`.
    pub fn rebuild(
        &mut self,
        writer: &mut TableWriter,
        history: &History,
        window: &Window,
    ) -> Result<TableState> {
        self.restore_records(history, &mut window.get_rebuild_start(history), window.day, |frozen| {
            writer.flush(&frozen)?;
            writer.collect_garbage()
        })?;
        writer.flush(&self.freeze())
    }
}

/// Returns the window of a history in which time never decreases. It has only its first start.
pub fn find_window(history: &History) -> Result<Window> {
    let mut low = history.get_complete_start();
    let Some(mut high) = history.get_size().checked_sub(1).filter(|last| *last >= low) else {
        return Ok(Window::default());
    };
    let time_ms = history.read_entry(high)?.time_ms;
    let start_ms = time_ms.saturating_sub(DUPLICATE_WINDOW_MS);
    while low < high {
        let middle = low.midpoint(high);
        if history.read_entry(middle)?.time_ms < start_ms { low = middle + 1 } else { high = middle }
    }
    Ok(Window { day: get_day(time_ms), starts: vec![(low, compute_uetr_end_day(time_ms))] })
}
