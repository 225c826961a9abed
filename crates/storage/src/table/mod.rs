//! The duplicate table: the batches and the UETRs since the last checkpoint in memory, and the rest in runs.
//!
//! A record is replaced only once it is dead, or by one that lives at least as long. So deleting
//! a dead record never exposes a live one, and no tombstone is needed.

mod filter;
mod keys;
mod lookup;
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
use foldhash::HashMap;
use keys::{Key, KeyHasher};
use lookup::{IndexedRun, load_filters, visit_records};
use meridel_types::{
    BankId, BatchKey, BatchRecord, BatchResult, DAY_MS, DUPLICATE_WINDOW_MS, Entry, EntryBody, IndexUpdates,
    Uetr, compute_uetr_end_day, derive_index_updates, list_settled_uetrs,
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
}

#[derive(Default)]
struct Memtable {
    batches: HashMap<Key, BatchRecord>,
    /// The end days. The alignment of a `Key` would add 12 bytes to each.
    uetrs: HashMap<[u8; 16], u32>,
}

impl Memtable {
    /// Growing a large map would stall the caller for 10 ms, so it starts with room for a checkpoint interval.
    fn new(batch_count: usize, uetr_count: usize) -> Self {
        let mut memtable = Self::default();
        memtable.batches.reserve(batch_count);
        memtable.uetrs.reserve(uetr_count);
        memtable
    }

    /// Returns the records of `kind` in the format of a run, in no order.
    fn encode_records(&self, kind: Kind) -> Vec<u8> {
        let mut bytes = Vec::new();
        match kind {
            Kind::Batch => self.batches.iter().for_each(|(key, record)| {
                bytes.extend(key.to_le_bytes());
                bytes.extend(record.end_day.to_le_bytes());
                bytes.extend(record.content_key.0);
                bytes.extend(record.position.to_le_bytes());
            }),
            Kind::Uetr => self.uetrs.iter().for_each(|(key, end_day)| {
                bytes.extend(key);
                bytes.extend(end_day.to_le_bytes());
            }),
        }
        bytes
    }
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
    frozen: VecDeque<Arc<Memtable>>,
    runs: Vec<IndexedRun>,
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
    records: Arc<Memtable>,
    window: Window,
}

pub struct Table {
    hasher: KeyHasher,
    window: Window,
    memtable: Memtable,
    /// The most UETRs that a checkpoint interval holds, up to those of the default one.
    interval_uetr_count: usize,
    view: SharedView,
}

impl Table {
    pub fn open(state: &TableState, runs: &[Arc<Run>], options: &StoreOptions) -> Result<Self> {
        let runs = load_filters(runs, &[], options.filter_memory_bytes)?;
        let view = SharedView(Arc::new(Mutex::new(View { frozen: VecDeque::new(), runs })));
        let (hasher, window) = (KeyHasher::new(&state.secret), state.window.clone());
        let interval_bytes =
            options.checkpoint_interval_bytes.min(StoreOptions::default().checkpoint_interval_bytes);
        let interval_uetr_count = (interval_bytes / MIN_TRANSFER_BYTES) as usize;
        Ok(Self {
            hasher,
            window,
            memtable: Memtable::new(0, interval_uetr_count),
            interval_uetr_count,
            view,
        })
    }

    pub fn get_day(&self) -> u32 {
        self.window.day
    }

    /// Applies the updates of the newest entry, and records its settled UETRs.
    pub fn apply(&mut self, position: u64, entry: &Entry, updates: &IndexUpdates) {
        self.window.record_entry(position, entry.time_ms, get_day(entry.time_ms));
        self.insert_records(entry, updates);
    }

    fn insert_records(&mut self, entry: &Entry, updates: &IndexUpdates) {
        for (key, record) in updates.iter().flatten() {
            self.memtable.batches.insert(self.hasher.derive_batch_key(key), *record);
        }
        let end_day = compute_uetr_end_day(entry.time_ms);
        // With no hashing between them, the cache misses of the insertions overlap.
        let keys: Vec<_> = list_settled_uetrs(entry)
            .map(|(debtor, uetr)| self.hasher.derive_uetr_key(debtor, uetr))
            .collect();
        for key in keys {
            self.memtable.uetrs.insert(key.to_le_bytes(), end_day);
        }
    }

    /// Returns only a live record, so that the result does not depend on the progress of merges.
    pub fn find(&self, key: &BatchKey) -> Result<Option<BatchRecord>> {
        let (key, view) = (self.hasher.derive_batch_key(key), self.view.lock());
        let mut newest = self.list_memtables(&view).find_map(|memtable| memtable.batches.get(&key)).copied();
        if newest.is_none() {
            let runs: Vec<_> = view.runs.iter().filter(|run| run.run.info.kind == Kind::Batch).collect();
            visit_records(&runs, &[key], |_, record| newest = Some(decode_batch_record(record)))?;
        }
        Ok(newest.filter(|record| self.window.day < record.end_day))
    }

    pub fn find_uetrs(&self, debtor: BankId, uetrs: &[Uetr], time_ms: u64) -> Result<Vec<bool>> {
        let keys: Vec<_> = uetrs.iter().map(|uetr| self.hasher.derive_uetr_key(debtor, *uetr)).collect();
        let (day, view, mut answers) = (get_day(time_ms), self.view.lock(), vec![false; keys.len()]);
        for memtable in self.list_memtables(&view) {
            for (key, is_live) in std::iter::zip(&keys, &mut answers) {
                *is_live |= memtable.uetrs.get(&key.to_le_bytes()).is_some_and(|end_day| day < *end_day);
            }
        }
        let runs =
            view.runs.iter().filter(|run| run.run.info.kind == Kind::Uetr && day < run.run.info.end_day);
        visit_records(&Vec::from_iter(runs), &keys, |index, record| {
            answers[index] |= day < get_end_day(record)
        })?;
        Ok(answers)
    }

    /// Returns the newest first.
    fn list_memtables<'a>(&'a self, view: &'a View) -> impl Iterator<Item = &'a Memtable> {
        std::iter::once(&self.memtable).chain(view.frozen.iter().rev().map(Arc::as_ref))
    }

    pub fn freeze(&mut self) -> Frozen {
        let next = Memtable::new(self.memtable.batches.len() * 3 / 2, self.interval_uetr_count);
        let records = Arc::new(mem::replace(&mut self.memtable, next));
        self.view.lock().frozen.push_back(records.clone());
        Frozen { records, window: self.window.clone() }
    }

    /// Makes `day` the current day, and records the entries from `first_position` on, whether or not
    /// the table has them. `flush` must pass its argument to [`TableWriter::flush`].
    pub fn restore_records(
        &mut self,
        history: &History,
        first_position: u64,
        day: u32,
        mut flush: impl FnMut(Frozen) -> Result<()>,
    ) -> Result<()> {
        self.window.starts.retain(|start| start.0 < first_position);
        history.scan_entries(first_position..history.get_size(), |position, encoded| {
            let entry = decode_entry(encoded)?;
            self.window.record_entry(position, entry.time_ms, day.min(get_day(entry.time_ms)));
            // Only a batch from after `day` can have displaced a record that is live on `day`.
            let is_ahead = get_day(entry.time_ms) > day;
            let previous = match &entry.body {
                EntryBody::Batch { batch, result } if is_ahead || *result == BatchResult::Conflict => {
                    self.find(&batch.get_id_key())?
                }
                _ => None,
            };
            self.insert_records(&entry, &derive_index_updates(&entry, position, previous));
            if self.memtable.batches.len() + self.memtable.uetrs.len() >= REBUILD_RECORD_COUNT {
                flush(self.freeze())?;
            }
            Ok(())
        })?;
        self.window.set_day(day);
        Ok(())
    }

    /// Fills an empty table from the entries of `window`.
    pub fn rebuild(
        &mut self,
        writer: &mut TableWriter,
        history: &History,
        window: &Window,
    ) -> Result<TableState> {
        let first_position = window.get_first_position().unwrap_or(history.get_size());
        self.restore_records(
            history,
            first_position.max(history.get_complete_start()),
            window.day,
            |frozen| {
                writer.flush(&frozen)?;
                writer.collect_garbage()
            },
        )?;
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
