//! The duplicate table of a simulated disk. It deletes each record as early as the contract allows.

use foldhash::HashMap;
use meridel_types::{
    BankId, BatchKey, BatchRecord, DAY_MS, Entry, ExecutedEntry, IndexUpdates, Uetr, compute_uetr_end_day,
    derive_index_updates, derive_transaction_records, list_settled_uetrs,
};

/// A call of `DuplicateTable::restore_records` on a history of `size` entries.
#[derive(Clone, Copy, Debug)]
struct Reset {
    size: usize,
    first_position: usize,
    time_ms: u64,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Table {
    pub time_ms: u64,
    pub batch_records: HashMap<BatchKey, BatchRecord>,
    /// What a store that deletes late would still find.
    pub dead_batch_records: HashMap<BatchKey, BatchRecord>,
    pub uetr_end_days: HashMap<(BankId, Uetr), u32>,
    resets: Vec<Reset>,
    /// The numbers of resets before the newest checkpoint, and before the durable one.
    pending_reset_count: usize,
    durable_reset_count: usize,
}

impl Table {
    fn set_time(&mut self, time_ms: u64) {
        if std::mem::replace(&mut self.time_ms, time_ms) / DAY_MS != time_ms / DAY_MS {
            self.dead_batch_records
                .extend(self.batch_records.extract_if(|_, record| !record.is_live(time_ms)));
            self.uetr_end_days.retain(|_, end_day| time_ms / DAY_MS < u64::from(*end_day));
        }
    }

    fn insert_records(&mut self, entry: &Entry, position: u64, updates: IndexUpdates) {
        self.batch_records
            .extend(updates.into_iter().flatten().chain(derive_transaction_records(entry, position)));
        self.uetr_end_days
            .extend(list_settled_uetrs(entry).map(|key| (key, compute_uetr_end_day(entry.time_ms))));
    }

    /// A batch that filled a gap has no index updates, and leaves no UETR either.
    pub fn append_entry(&mut self, position: u64, executed: &ExecutedEntry) {
        self.set_time(executed.entry.time_ms);
        if executed.index_updates[0].is_some() || executed.entry.as_batch().is_none() {
            self.insert_records(&executed.entry, position, executed.index_updates);
        }
    }

    pub fn restore_records(
        &mut self,
        entries: &[Option<ExecutedEntry>],
        first_position: usize,
        time_ms: u64,
    ) {
        self.resets.push(Reset { size: entries.len(), first_position, time_ms });
        self.set_time(time_ms);
        for (position, executed) in entries.iter().enumerate().skip(first_position) {
            let Some(ExecutedEntry { entry, .. }) = executed else { continue };
            let id_key = derive_index_updates(entry, 0, None)[0].map(|(key, _)| key);
            let previous = id_key.and_then(|key| self.batch_records.get(&key).copied());
            self.insert_records(
                entry,
                position as u64,
                derive_index_updates(entry, position as u64, previous),
            );
        }
    }

    pub fn begin_checkpoint(&mut self) {
        self.pending_reset_count = self.resets.len();
    }

    pub fn complete_checkpoint(&mut self) {
        self.durable_reset_count = self.pending_reset_count;
    }

    /// Returns to the durable checkpoint, whose history is `entries`.
    pub fn recover(&mut self, entries: &[Option<ExecutedEntry>]) {
        let Self { resets, durable_reset_count, .. } = std::mem::take(self);
        let mut resets = resets.into_iter().take(durable_reset_count).peekable();
        for size in 0..=entries.len() {
            while let Some(reset) = resets.next_if(|reset| reset.size == size) {
                self.restore_records(&entries[..size], reset.first_position, reset.time_ms);
            }
            entries
                .get(size)
                .into_iter()
                .flatten()
                .for_each(|executed| self.append_entry(size as u64, executed));
        }
        self.begin_checkpoint();
        self.complete_checkpoint();
    }
}
