//! The duplicate table: the records since the last checkpoint in memory, and the rest in runs.
//!
//! A record is replaced only once it is dead, or by one that lives at least as long. So deleting
//! a dead record never exposes a live one, and no tombstone is needed.

mod merge;
mod run;
mod writer;

use std::{
    collections::VecDeque,
    mem,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{
    BankId, BatchKey, BatchRecord, DAY_MS, DUPLICATE_WINDOW_MS, Entry, Hash, IndexUpdates, Uetr,
    compute_uetr_end_day, derive_index_updates, list_settled_uetrs,
};
use run::{Filter, Key};
pub use run::{Run, RunBuilder, RunInfo};
pub use writer::TableWriter;

use crate::{
    error::Result,
    history::{History, decode_entry},
};

pub const TABLE_DIRECTORY: &str = "duplicates";
/// The number of records that a rebuild holds in memory.
const REBUILD_RECORD_COUNT: usize = if cfg!(test) { 64 } else { 400_000 };

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TableState {
    /// A random odd factor of all keys, so that no bank can choose batch ids that share a bucket.
    multiplier: u128,
    /// The day of the newest entry.
    day: u32,
    next_run_id: u64,
    /// The oldest first.
    pub runs: Vec<RunInfo>,
}

/// The encoding of `TableState` in format version 1, whose runs hold no UETRs.
pub type Version1TableState = (u128, u32, u64, Vec<(u64, u64, u64, u32)>);

impl TableState {
    pub fn generate() -> Self {
        Self { multiplier: rand::random::<u128>() | 1, day: 0, next_run_id: 0, runs: Vec::new() }
    }
}

type Memtable = foldhash::HashMap<Key, BatchRecord>;

/// Everything but the active memtable, the oldest first. The writer holds the lock only to swap
/// pointers, and frees what it replaced afterwards.
#[derive(Default)]
struct View {
    frozen: VecDeque<Arc<Memtable>>,
    runs: Vec<Arc<Run>>,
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
    day: u32,
}

pub struct Table {
    multiplier: u128,
    day: u32,
    memtable: Memtable,
    view: SharedView,
}

impl Table {
    pub fn new(state: &TableState, runs: Vec<Arc<Run>>) -> Self {
        let view = SharedView(Arc::new(Mutex::new(View { frozen: VecDeque::new(), runs })));
        Self { multiplier: state.multiplier, day: state.day, memtable: Memtable::default(), view }
    }

    fn permute_key(&self, key: &BatchKey) -> Key {
        u128::from_le_bytes(key.0).wrapping_mul(self.multiplier)
    }

    /// Applies the updates of `entry`, and records its settled UETRs.
    pub fn apply(&mut self, entry: &Entry, updates: &IndexUpdates) {
        self.day = u32::try_from(entry.time_ms / DAY_MS).unwrap_or(u32::MAX);
        let record = BatchRecord {
            content_key: BatchKey([0; 16]),
            position: 0,
            end_day: compute_uetr_end_day(entry.time_ms),
        };
        for (debtor, uetr) in list_settled_uetrs(entry) {
            self.memtable.insert(self.derive_uetr_key(debtor, &uetr), record);
        }
        for (key, record) in updates.iter().flatten() {
            self.memtable.insert(self.permute_key(key), *record);
        }
    }

    /// Returns only a live record, so that the result does not depend on the progress of merges.
    pub fn find(&self, key: &BatchKey) -> Result<Option<BatchRecord>> {
        Ok(self.find_newest(self.permute_key(key))?.filter(|record| self.day < record.end_day))
    }

    fn derive_uetr_key(&self, debtor: BankId, uetr: &Uetr) -> Key {
        let hash = Hash::digest_parts(&[&self.multiplier.to_le_bytes(), &uetr.0, debtor.as_bytes()]);
        Key::from_le_bytes(crate::checksum::get_array(&hash.0, 0))
    }

    pub fn find_uetrs(&self, debtor: BankId, uetrs: &[Uetr], time_ms: u64) -> Result<Vec<bool>> {
        let find = |uetr| self.find_newest(self.derive_uetr_key(debtor, uetr));
        uetrs.iter().map(|uetr| Ok(find(uetr)?.is_some_and(|record| record.is_live(time_ms)))).collect()
    }

    fn find_newest(&self, key: Key) -> Result<Option<BatchRecord>> {
        let view = self.view.lock();
        let mut memtables = std::iter::once(&self.memtable).chain(view.frozen.iter().rev().map(Arc::as_ref));
        if let Some(record) = memtables.find_map(|memtable| memtable.get(&key)) {
            return Ok(Some(*record));
        }
        let bits = Filter::from_key(key);
        for run in view.runs.iter().rev().filter(|run| run.may_contain(key, &bits)) {
            if let Some(record) = run.find(key, &bits)? {
                return Ok(Some(record));
            }
        }
        Ok(None)
    }

    pub fn freeze(&mut self) -> Frozen {
        // Sized like the last one, since growing a large table stalls the caller.
        let next = Memtable::with_capacity_and_hasher(self.memtable.len(), Default::default());
        let records = Arc::new(mem::replace(&mut self.memtable, next));
        self.view.lock().frozen.push_back(records.clone());
        Frozen { records, day: self.day }
    }

    /// Fills an empty table from the entries of the duplicate window.
    pub fn rebuild(&mut self, writer: &mut TableWriter, history: &History) -> Result<TableState> {
        history.scan_entries(find_window_start(history)?..history.get_size(), |position, encoded| {
            let entry = decode_entry(encoded)?;
            let mut updates = derive_index_updates(&entry, position, None);
            // Only a conflict has two updates, and only it depends on the previous record.
            if let [Some((id_key, _)), Some(_)] = updates {
                updates = derive_index_updates(&entry, position, self.find(&id_key)?);
            }
            self.apply(&entry, &updates);
            if self.memtable.len() >= REBUILD_RECORD_COUNT {
                writer.flush(&self.freeze())?;
                writer.collect_garbage()?;
            }
            Ok(())
        })?;
        writer.flush(&self.freeze())
    }
}

/// Returns the first position whose records can be live at the time of the newest entry.
pub fn find_window_start(history: &History) -> Result<u64> {
    let mut low = history.get_complete_start();
    let Some(mut high) = history.get_size().checked_sub(1).filter(|last| *last >= low) else {
        return Ok(low);
    };
    let start_ms = history.read_entry(high)?.time_ms.saturating_sub(DUPLICATE_WINDOW_MS);
    while low < high {
        let middle = low.midpoint(high);
        if history.read_entry(middle)?.time_ms < start_ms { low = middle + 1 } else { high = middle }
    }
    Ok(low)
}
