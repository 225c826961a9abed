//! Restores the records of the duplicate table that the store deleted or replaced while ledger time was ahead.
//!
//! The chain is detached until a checkpoint holds the result. So no logged block depends on entries
//! that a replay could find damaged, or in the gap.
//!
//! Rule: docs/ledger.md#ledger-time. Test: crates/sim/tests/scenarios/time_resets.rs.

use std::{collections::BTreeMap, ops::Range};

use meridel_ledger::Ledger;

use super::{history::HistoryReader, records::Record, storage::Storage, store::ignore_missing_data};
use crate::{DuplicateTable, EncodedEntries, Fallible, History, ordering::chain::Chain};

const CHECKPOINT_POLL_INTERVAL_US: u64 = 2_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum RestorePhase {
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
struct WindowDownload {
    /// The times that the search has read or downloaded, by position.
    times_ms: BTreeMap<u64, u64>,
    failed_read: Option<FailedRead>,
}

impl WindowDownload {
    fn read_time_ms(&mut self, history: &HistoryReader<impl History>, position: u64) -> Fallible<u64> {
        if let Some(time_ms) = self.times_ms.get(&position) {
            return Ok(*time_ms);
        }
        let entry = history
            .read_entry(position)
            .inspect_err(|_| self.failed_read = Some(FailedRead::Time(position)))?;
        self.times_ms.insert(position, entry.time_ms);
        Ok(entry.time_ms)
    }

    /// Returns the time for the table, if the duplicate window reaches back over a reset of ledger time.
    fn find_restore_time_ms(
        &mut self,
        history: &HistoryReader<impl History>,
        ledger: &Ledger,
    ) -> Fallible<Option<u64>> {
        if !ledger.has_time_reset() {
            return Ok(None);
        }
        let last_entry_ms = self.read_time_ms(history, history.get_size() - 1)?;
        let has_time_reset = ledger.get_duplicate_window(last_entry_ms).has_time_reset;
        Ok(has_time_reset.then_some(ledger.get_time_ms().min(last_entry_ms)))
    }
}

/// Returns true while `history` has all entries of `chain` since the gap, and nothing can be executed yet.
pub(crate) fn is_awaiting_table(chain: &Chain, history: &HistoryReader<impl History>) -> bool {
    chain.is_restoring && history.get_size() == chain.ledger.get_size()
}

/// Rebuilds a table that was damaged when the store opened. Returns false while a damaged page prevents that.
pub(super) fn complete_table(storage: &mut Storage<impl DuplicateTable>) -> Fallible<bool> {
    Ok(ignore_missing_data(storage.get_table_mut().complete_table().map_err(Into::into))?.is_some())
}

#[derive(Debug, Default)]
pub(crate) struct TableRestore {
    phase: RestorePhase,
    download: WindowDownload,
}

impl TableRestore {
    pub(super) fn get_phase(&self) -> RestorePhase {
        self.phase
    }

    /// Returns the record with which a checkpoint of `ledger` states that its table needs no restore.
    pub(super) fn build_record(&self, ledger: &Ledger) -> Option<Record> {
        let is_pending = matches!(self.phase, RestorePhase::Due | RestorePhase::Blocked);
        (ledger.has_time_reset() && !is_pending).then_some(Record::TableRestored)
    }

    /// Runs at a start, with the `ledger` and the `records` of the checkpoint. Returns true if the table lacks
    /// records that a replay needs.
    pub(super) fn load_checkpoint(
        &mut self,
        history: &HistoryReader<impl History>,
        ledger: &Ledger,
        records: &[Record],
    ) -> Fallible<bool> {
        if history.get_size() < ledger.get_size() {
            return Ok(true);
        }
        if !ledger.has_time_reset() || records.iter().any(|record| matches!(record, Record::TableRestored)) {
            return Ok(false);
        }
        self.phase = RestorePhase::Due;
        // Otherwise a table of release 0.2.0 lacks only displaced records, which no replay needs.
        let is_window_hidden = || {
            Ok(WindowDownload::default().find_restore_time_ms(history, ledger)?.is_some()
                && history.find_window_start(ledger)?.is_none())
        };
        Ok(history.get_gap().is_some() && ignore_missing_data(is_window_hidden())? == Some(true))
    }

    /// Makes one attempt, and returns true if the table may have changed. `chain` is detached while
    /// the restore is incomplete. Its last entry must be stored.
    pub(super) fn restore_records(
        &mut self,
        storage: &mut Storage<impl History + DuplicateTable>,
        chain: &mut Chain,
        is_replaying: bool,
    ) -> Fallible<bool> {
        let (earlier_cost, mut has_changed) = (storage.get_history().get_read_cost(), false);
        let (download, ledger) = (&mut self.download, &chain.ledger);
        download.failed_read = None;
        let mut attempt_restore = || {
            let history = storage.get_history();
            let Some(time_ms) = download.find_restore_time_ms(&history, ledger)? else {
                return Ok(RestorePhase::Complete);
            };
            let first_position =
                history.search_window_start(ledger, |position| download.read_time_ms(&history, position))?;
            let Some(first_position) = first_position else { return Ok(RestorePhase::Blocked) };
            has_changed = true;
            let result = storage.get_table_mut().restore_records(first_position, time_ms);
            download.failed_read = storage.get_table().get_restore_position().map(FailedRead::Entries);
            result?;
            Ok(RestorePhase::CheckpointDue)
        };
        self.phase = match ignore_missing_data(attempt_restore())? {
            Some(phase) => phase,
            // No event announces that the archive answers again.
            None if storage.get_history().is_failure_temporary(earlier_cost) => RestorePhase::Due,
            None => RestorePhase::Blocked,
        };
        if self.phase != RestorePhase::Due {
            self.download = WindowDownload::default();
        }
        if self.phase == RestorePhase::Blocked {
            tracing::warn!("ledger time has been reset; this node votes again once its history is complete");
        }
        chain.is_restoring = match self.phase {
            RestorePhase::Complete => false,
            // In a log of release 0.2.0, blocks follow at once.
            RestorePhase::CheckpointDue => !is_replaying,
            _ => true,
        };
        Ok(has_changed)
    }

    /// Returns the positions for which the restore waits on the archive.
    pub fn find_missing_range(
        &self,
        chain: &Chain,
        history: &HistoryReader<impl History>,
    ) -> Option<Range<u64>> {
        let range = match self.download.failed_read.filter(|_| is_awaiting_table(chain, history))? {
            FailedRead::Time(position) => position..position + 1,
            FailedRead::Entries(position) => position..history.get_size(),
        };
        (!range.is_empty()).then_some(range)
    }

    /// The verified `entries` start at [`Self::find_missing_range`]. The next attempt continues after them.
    pub fn store_entries(
        &mut self,
        storage: &mut Storage<impl DuplicateTable>,
        entries: &EncodedEntries,
    ) -> Fallible {
        if let Some(FailedRead::Time(position)) = self.download.failed_read.take() {
            let first_time_ms = entries.decode_entries()?.first().map(|entry| entry.time_ms);
            self.download.times_ms.extend(first_time_ms.map(|time_ms| (position, time_ms)));
        } else {
            storage.get_table_mut().restore_fetched_records(entries)?;
            self.download.failed_read = storage.get_table().get_restore_position().map(FailedRead::Entries);
        }
        Ok(())
    }

    /// Runs when the history has gained entries or pages.
    pub fn retry_if_blocked(&mut self) {
        if self.phase == RestorePhase::Blocked {
            self.phase = RestorePhase::Due;
        }
    }

    /// Runs when a snapshot replaces the ledger. The last entry below the snapshot starts the next restore.
    pub fn cancel_restore(&mut self) {
        self.phase = RestorePhase::Complete;
    }

    /// Returns true if the caller must now write the checkpoint that holds the restored table.
    pub(super) fn start_checkpoint(&mut self, chain: &mut Chain) -> bool {
        let is_due = self.phase == RestorePhase::CheckpointDue;
        if is_due {
            (self.phase, chain.is_restoring) = (RestorePhase::CheckpointInProgress, true);
        }
        is_due
    }

    /// Runs while no checkpoint is in progress. Returns true if that completes the restore.
    pub(super) fn finish_checkpoint(&mut self, chain: &mut Chain) -> bool {
        let was_started = self.phase == RestorePhase::CheckpointInProgress;
        if was_started {
            (self.phase, chain.is_restoring) = (RestorePhase::Complete, false);
        }
        was_started
    }

    /// Returns when an unfinished restore is reviewed again. A blocked one waits for [`Self::retry_if_blocked`].
    pub(super) fn find_deadline_us(&self, now_us: u64) -> Option<u64> {
        (self.phase != RestorePhase::Blocked).then_some(now_us + CHECKPOINT_POLL_INTERVAL_US)
    }
}
