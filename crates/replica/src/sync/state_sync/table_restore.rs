//! Restores the records that the store deleted or replaced while ledger time was ahead.
//!
//! The chain is detached until a checkpoint holds the result. So no logged block depends on entries
//! that a replay could find damaged, or in the gap.
//!
//! Rule: docs/architecture.md#the-ledger. Test: crates/sim/tests/scenarios/time_resets.rs.

use std::{collections::BTreeMap, ops::Range};

use crate::{
    EncodedEntries, Fallible, Replica, Store,
    persistence::{log::Record, store::ignore_missing_data},
};

const CHECKPOINT_POLL_INTERVAL_US: u64 = 2_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum TableRestore {
    #[default]
    Complete,
    Due,
    /// The duplicate window has a damaged page, or starts in the history's gap.
    Blocked,
    CheckpointDue,
    CheckpointInProgress,
}

/// The read at which the last attempt of a restore has failed, with its position.
#[derive(Clone, Copy, Debug)]
enum FailedRead {
    /// The search for the window's start needs the time of this entry.
    Time(u64),
    /// The store needs the entries from this one on.
    Entries(u64),
}

/// Peers supply what a slow or hung archive does not.
#[derive(Debug, Default)]
pub(crate) struct WindowDownload {
    /// The times that the search has read or downloaded, by position.
    times_ms: BTreeMap<u64, u64>,
    failed_read: Option<FailedRead>,
}

impl<S: Store> Replica<S> {
    /// Returns true while the store has all entries since the gap, and nothing can be executed yet.
    pub(crate) fn is_awaiting_table(&self) -> bool {
        self.chain.is_restoring && self.log.stored_size == self.chain.ledger.get_size()
    }

    /// Returns the record with which a checkpoint states that its table needs no restore.
    pub(crate) fn build_table_record(&self) -> Option<Record> {
        let is_pending = matches!(self.state_sync.table_restore, TableRestore::Due | TableRestore::Blocked);
        (self.chain.ledger.has_time_reset() && !is_pending).then_some(Record::TableRestored)
    }

    /// Runs at a start, with the `records` of the checkpoint whose ledger the chain has.
    pub(crate) fn load_table_state(&mut self, records: &[Record]) -> Fallible {
        self.chain.is_restoring = self.log.stored_size < self.chain.ledger.get_size();
        let is_restored = records.iter().any(|record| matches!(record, Record::TableRestored));
        if self.chain.ledger.has_time_reset() && !is_restored && !self.chain.is_restoring {
            self.state_sync.table_restore = TableRestore::Due;
            // Otherwise a table of release 0.2.0 lacks only displaced records, which no replay needs.
            self.chain.is_restoring = self.is_window_in_gap()?;
        }
        Ok(())
    }

    fn is_window_in_gap(&self) -> Fallible<bool> {
        let is_hidden = || {
            Ok(self.find_restore_time_ms(&mut WindowDownload::default())?.is_some()
                && self.find_window_start()?.is_none())
        };
        Ok(self.store.get_history_gap().is_some() && ignore_missing_data(is_hidden())? == Some(true))
    }

    fn read_time_ms(&self, download: &mut WindowDownload, position: u64) -> Fallible<u64> {
        if let Some(time_ms) = download.times_ms.get(&position) {
            return Ok(*time_ms);
        }
        let entry = self
            .read_entry(position)
            .inspect_err(|_| download.failed_read = Some(FailedRead::Time(position)))?;
        download.times_ms.insert(position, entry.time_ms);
        Ok(entry.time_ms)
    }

    /// Returns the time for the table, if the duplicate window reaches back over a reset of ledger time.
    fn find_restore_time_ms(&self, download: &mut WindowDownload) -> Fallible<Option<u64>> {
        let ledger = &self.chain.ledger;
        if !ledger.has_time_reset() {
            return Ok(None);
        }
        let last_entry_ms = self.read_time_ms(download, self.log.stored_size - 1)?;
        let has_time_reset = ledger.get_duplicate_window(last_entry_ms).has_time_reset;
        Ok(has_time_reset.then_some(ledger.get_time_ms().min(last_entry_ms)))
    }

    fn restore_window_records(&mut self, download: &mut WindowDownload) -> Fallible<TableRestore> {
        download.failed_read = None;
        let Some(time_ms) = self.find_restore_time_ms(download)? else { return Ok(TableRestore::Complete) };
        let first_position = self.search_window_start(|position| self.read_time_ms(download, position))?;
        let Some(first_position) = first_position else { return Ok(TableRestore::Blocked) };
        self.executor.invalidate_jobs();
        self.catch_up.replay.invalidate_jobs();
        let result = self.store.restore_records(first_position, time_ms);
        download.failed_read = self.store.get_restore_position().map(FailedRead::Entries);
        result?;
        Ok(TableRestore::CheckpointDue)
    }

    /// Returns the positions for which the restore waits on the archive.
    pub(crate) fn find_missing_window_range(&self) -> Option<Range<u64>> {
        let failed_read = self.state_sync.window_download.failed_read.filter(|_| self.is_awaiting_table())?;
        Some(match failed_read {
            FailedRead::Time(position) => position..position + 1,
            FailedRead::Entries(position) => position..self.log.stored_size,
        })
        .filter(|range| !range.is_empty())
    }

    /// The verified `entries` start at [`Self::find_missing_window_range`]. The next attempt continues after them.
    pub(crate) fn store_window_entries(&mut self, entries: &EncodedEntries) -> Fallible {
        let download = &mut self.state_sync.window_download;
        if let Some(FailedRead::Time(position)) = download.failed_read.take() {
            download
                .times_ms
                .extend(entries.decode_entries()?.first().map(|entry| (position, entry.time_ms)));
        } else {
            self.store.restore_fetched_records(entries)?;
            download.failed_read = self.store.get_restore_position().map(FailedRead::Entries);
        }
        self.add_to_counter("fetched_entries", entries.len() as u64);
        Ok(())
    }

    /// Runs when a reset takes effect, when a state sync has stored its entries, and when the history has
    /// gained entries that a restore may lack. The store must have the last entry of the ledger.
    pub(crate) fn restore_duplicate_table(&mut self) -> Fallible {
        let earlier_timeout_count = self.store.count_archive_timeouts();
        let mut download = std::mem::take(&mut self.state_sync.window_download);
        let state = ignore_missing_data(self.restore_window_records(&mut download))?.unwrap_or_else(|| {
            // No event announces that the archive answers again.
            let has_timed_out =
                self.store.count_archive_timeouts() > earlier_timeout_count || self.store.is_archive_hung();
            if has_timed_out || self.is_history_intact() { TableRestore::Due } else { TableRestore::Blocked }
        });
        if state == TableRestore::Due {
            self.state_sync.window_download = download;
        }
        if state == TableRestore::Blocked {
            tracing::warn!("ledger time has been reset; this node votes again once its history is complete");
        }
        self.set_table_restore(state);
        Ok(())
    }

    /// If so, a read fails with `StoreError::Missing` only because of the archive's timeout.
    fn is_history_intact(&self) -> bool {
        self.store.count_damaged_pages() == 0 && self.store.get_history_gap().is_none()
    }

    fn set_table_restore(&mut self, state: TableRestore) {
        self.state_sync.table_restore = state;
        self.chain.is_restoring = match state {
            TableRestore::Complete => false,
            // In a log of release 0.2.0, blocks follow at once.
            TableRestore::CheckpointDue => !self.log.is_replaying,
            _ => true,
        };
        if !self.chain.is_restoring {
            (self.due.view_review, self.due.deferred_retry) = (true, true);
        }
    }

    /// Returns false while a replay can execute nothing.
    pub(crate) fn prepare_table_for_replay(&mut self) -> Fallible<bool> {
        if self.is_awaiting_table() && self.state_sync.table_restore == TableRestore::Due {
            self.restore_duplicate_table()?;
        }
        Ok(!self.is_awaiting_table())
    }

    pub(crate) fn retry_blocked_restore(&mut self) {
        if self.state_sync.table_restore == TableRestore::Blocked {
            self.state_sync.table_restore = TableRestore::Due;
        }
    }

    /// Returns when it must run again, unless the restore is blocked or was complete.
    pub(crate) fn advance_table_restore(&mut self) -> Fallible<Option<u64>> {
        if self.state_sync.table_restore == TableRestore::Complete {
            return Ok(None);
        }
        if self.state_sync.table_restore == TableRestore::Due {
            self.restore_duplicate_table()?;
        }
        if self.state_sync.table_restore == TableRestore::CheckpointDue {
            self.set_table_restore(TableRestore::CheckpointInProgress);
            self.write_checkpoint()?;
        }
        if self.state_sync.table_restore == TableRestore::CheckpointInProgress
            && !self.store.is_checkpoint_in_progress()
        {
            self.set_table_restore(TableRestore::Complete);
        }
        // A closing block that the log held at the start can have committed meanwhile.
        if let Some(commit) = self.chain.commit.clone().filter(|commit| commit.header.ledger.is_closing()) {
            self.finish_commit(&commit)?;
        }
        let is_blocked = self.state_sync.table_restore == TableRestore::Blocked;
        Ok((!is_blocked).then_some(self.now.monotonic_us + CHECKPOINT_POLL_INTERVAL_US))
    }
}
