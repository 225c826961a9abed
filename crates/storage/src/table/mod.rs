//! The duplicate table: the batches and the UETRs since the last checkpoint in memory, and the rest in runs.
//!
//! A record is replaced only once it is dead, or by one that lives at least as long. So deleting
//! a dead record never exposes a live one, and no tombstone is needed.

mod filter;
mod lookup;
mod memtable;
mod merge;
mod pace;
mod run;
mod shared;
mod summary;
#[cfg(test)]
mod tests;
mod writer;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use lookup::load_filters;
use memtable::Memtable;
use meridel_types::{
    BatchKey, BatchRecord, BatchResult, DAY_MS, DUPLICATE_WINDOW_MS, EntryBody, ExecutedEntry,
    TableKey as Key, TableKeyHasher, compute_uetr_end_day, derive_index_updates,
};
pub use pace::MergePace;
use run::{Kind, get_end_day};
pub use run::{Run, RunBuilder, RunInfo};
pub use shared::SharedTable;
use shared::View;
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

/// The records of one checkpoint interval, on their way to [`TableWriter::flush`].
pub struct Frozen {
    records: Arc<Memtables>,
    window: Window,
}

/// The one thread that inserts records owns this.
pub struct Table {
    shared: SharedTable,
    window: Window,
    /// The checkpoint interval, up to the default one.
    interval_bytes: u64,
}

impl Table {
    pub fn open(state: &TableState, runs: &[Arc<Run>], options: &StoreOptions) -> Result<Self> {
        let runs = Arc::new(load_filters(runs, &[], options.filter_memory_bytes)?);
        let (hasher, window) = (TableKeyHasher::new(&state.secret), state.window.clone());
        let interval_bytes =
            options.checkpoint_interval_bytes.min(StoreOptions::default().checkpoint_interval_bytes);
        let shared = SharedTable::new(hasher, Memtables::new(interval_bytes, None), runs, window.day);
        Ok(Self { shared, window, interval_bytes })
    }

    pub fn get_hasher(&self) -> TableKeyHasher {
        self.shared.hasher
    }

    pub fn get_shared(&self) -> &SharedTable {
        &self.shared
    }

    pub fn get_day(&self) -> u32 {
        self.window.day
    }

    /// Applies the updates of the newest entries, and records their settled UETRs.
    pub fn apply(&mut self, first_position: u64, entries: &[ExecutedEntry]) {
        self.apply_updates(first_position, entries);
        self.shared.insert_uetrs(entries.iter().map(|executed| &executed.entry));
    }

    /// Like [`Self::apply`], but leaves the UETRs to [`SharedTable::insert_pending_uetrs`].
    pub fn apply_shared(&mut self, first_position: u64, entries: &Arc<Vec<ExecutedEntry>>) {
        self.apply_updates(first_position, entries);
        self.shared.defer_uetrs(entries);
    }

    fn apply_updates(&mut self, first_position: u64, entries: &[ExecutedEntry]) {
        let mut last_time_ms = None;
        for (position, ExecutedEntry { entry, .. }) in std::iter::zip(first_position.., entries) {
            if last_time_ms.replace(entry.time_ms) != Some(entry.time_ms) {
                self.window.record_entry(position, entry.time_ms, get_day(entry.time_ms));
            }
        }
        let updates = entries.iter().map(|executed| (&executed.entry, &executed.index_updates));
        self.shared.insert_updates(first_position, updates, self.window.day);
    }

    pub fn freeze(&mut self) -> Frozen {
        Frozen { records: self.shared.freeze_memtables(self.interval_bytes), window: self.window.clone() }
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
        self.shared.write_view().day = day;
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
        self.shared.write_view().day = self.window.day;
        // Only a batch from after `day` can have displaced a record that is live on `day`.
        let is_ahead = get_day(entry.time_ms) > day;
        let previous = match &entry.body {
            EntryBody::Batch { batch, result } if is_ahead || *result == BatchResult::Conflict => {
                self.shared.find_record(&batch.get_id_key())?
            }
            _ => None,
        };
        let updates = derive_index_updates(&entry, position, previous);
        self.shared.insert_updates(position, [(&entry, &updates)].into_iter(), self.window.day);
        self.shared.insert_uetrs([&entry].into_iter());
        *next_position = position + 1;
        if self.shared.count_active_records() >= REBUILD_RECORD_COUNT {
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
