//! Holds the store, and lends each of its three parts only to the owner of that part.
//!
//! | Part | Writes | Reads |
//! |---|---|---|
//! | [`WriteAheadLog`] | [`Log`](super::log::Log) | `Log` |
//! | [`History`] | [`HistoryWriter`] | [`HistoryReader`] |
//! | [`DuplicateTable`] | [`TableRestore`](super::table_restore::TableRestore) | [`Storage::get_table`] |

use super::history::{HistoryReader, HistoryWriter};
use crate::{DuplicateTable, History, WriteAheadLog};

pub(crate) struct Storage<S> {
    store: S,
    /// The number of entries that the history has gained or skipped.
    history_size: u64,
}

impl<S> Storage<S> {
    /// `history_size` is the ledger size of the checkpoint at which `store` has opened, or 0.
    pub fn new(store: S, history_size: u64) -> Self {
        Self { store, history_size }
    }

    pub(super) fn lend_to_driver(&self) -> &S {
        &self.store
    }

    pub(super) fn lend_to_driver_mut(&mut self) -> &mut S {
        &mut self.store
    }
}

impl<S: WriteAheadLog> Storage<S> {
    pub(super) fn get_wal(&self) -> &impl WriteAheadLog {
        &self.store
    }

    pub(super) fn get_wal_mut(&mut self) -> &mut impl WriteAheadLog {
        &mut self.store
    }
}

impl<S: History> Storage<S> {
    pub fn get_history(&self) -> HistoryReader<'_, S> {
        HistoryReader::new(&self.store, self.history_size)
    }

    pub fn get_history_mut(&mut self) -> HistoryWriter<'_, S> {
        HistoryWriter::new(&mut self.store, &mut self.history_size)
    }
}

impl<S: DuplicateTable> Storage<S> {
    /// Returns the table as of the last stored entry, read-only.
    pub fn get_table(&self) -> &impl DuplicateTable {
        &self.store
    }

    pub(super) fn get_table_mut(&mut self) -> &mut impl DuplicateTable {
        &mut self.store
    }
}
