//! What the replica needs from a disk.

use std::{ops::Range, sync::Arc};

use meridel_ledger::{SerialWorkers, Workers};
use meridel_types::{
    BankId, BatchKey, BatchRecord, Entry, EpochLink, ExecutedEntry, Hash, SignedBatch, TableKeyHasher, Uetr,
    merkle::{Frontier, ProofSource},
};

use crate::{EncodedEntries, Fallible, FatalError};

#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    /// A failed or damaged disk. It stops the node.
    #[error("{0}")]
    Failed(String),
    /// A read needs entries of the gap, a damaged page whose repair is scheduled, or a slow archive. The store stays usable.
    #[error("{0}")]
    Missing(String),
}

/// Returns `None` for a read that failed with [`StoreError::Missing`].
pub(crate) fn ignore_missing_data<T>(result: Fallible<T>) -> Fallible<Option<T>> {
    match result {
        Err(FatalError::Store(StoreError::Missing(_))) => Ok(None),
        result => result.map(Some),
    }
}

/// Bytes of the entries in their stored form, which is the same on every node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct StoredRange {
    /// The entry from whose first byte `offset` counts.
    pub position: u64,
    pub offset: u64,
    pub length: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RepairStep {
    /// No damage is known.
    Complete,
    Working,
    /// The repair waits for these bytes from a peer.
    Needs(StoredRange),
    /// Some of the supplied bytes were false, and the repair needs all of them again.
    Rejected,
    /// A page depends on too many other damaged ones, and has been postponed.
    Blocked,
}

/// Identifies a call of [`WriteAheadLog::request_sync`]. Later calls return greater values.
pub type SyncId = u64;

/// The replica's whole state at one point of the log.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Checkpoint {
    /// The number of entries appended or skipped before the checkpoint.
    pub ledger_size: u64,
    /// The number of epoch links appended before the checkpoint.
    pub epoch: u64,
    /// Opaque to the store.
    pub state: Vec<u8>,
}

/// What a store found on disk. Its history, epoch links and duplicate table are then exactly as
/// they were at the checkpoint (empty without one); the replica replays `records` to append the rest.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Recovered {
    pub checkpoint: Option<Checkpoint>,
    /// A prefix of the records appended after the checkpoint that includes every synced one.
    pub records: Vec<Vec<u8>>,
    /// True if the disk lacked its initial record, or synced data was damaged. It must stay true
    /// in later openings until a checkpoint is durable.
    pub has_lost_data: bool,
}

pub type RecordEncoder = Box<dyn FnOnce() -> Vec<u8> + Send>;

/// The records since the last checkpoint. No method waits for a sync.
pub trait WriteAheadLog {
    /// Appends an opaque record of at most 16 MiB to the log.
    fn append_record(&mut self, record: Vec<u8>) -> Result<(), StoreError>;

    /// Like [`Self::append_record`] for a record of about `byte_count` bytes, which any thread may encode.
    fn append_lazy_record(&mut self, _byte_count: usize, encode: RecordEncoder) -> Result<(), StoreError> {
        self.append_record(encode())
    }

    /// Starts to make all records appended so far durable. The driver reports completion to
    /// `Replica::handle_synced`, and may report only the greatest id that is complete.
    fn request_sync(&mut self) -> Result<SyncId, StoreError>;

    /// Returns true if the log has grown enough to be cut, and no checkpoint is in progress.
    fn is_checkpoint_due(&self) -> bool;

    /// Returns true from [`Self::write_checkpoint`] until that checkpoint is durable or the store has failed.
    fn is_checkpoint_in_progress(&self) -> bool;

    /// Starts a checkpoint that replaces all records appended so far. They are kept until the
    /// checkpoint, and the history, links and duplicate table before it, are durable.
    fn write_checkpoint(&mut self, checkpoint: Checkpoint) -> Result<(), StoreError>;

    /// Returns the age of the log's write in progress, or 0. That write may be one that no sync has requested.
    fn measure_log_write_us(&self) -> u64 {
        0
    }
}

/// The committed entries and the epoch links. `ProofSource` covers the leaves of all appended entries.
///
/// The history can have one gap, and damaged pages. A read that needs them fails with [`StoreError::Missing`].
pub trait History: ProofSource<Error = StoreError> {
    /// Appends committed entries, applies their `index_updates` in order, and records their settled UETRs.
    fn append_entries(&mut self, entries: &[ExecutedEntry]) -> Result<(), StoreError>;

    /// Like [`Self::append_entries`], but the store may keep `entries` and leave work to other threads. `tree_nodes`
    /// are the interior nodes that they complete, in post-order.
    fn append_shared_entries(
        &mut self,
        entries: &Arc<Vec<ExecutedEntry>>,
        _tree_nodes: &[Hash],
    ) -> Result<(), StoreError> {
        self.append_entries(entries)
    }

    /// Returns true if the history has had no gap since the store was opened.
    fn can_skip_history(&self) -> bool;

    /// Opens a gap from the end of the history to the greater size of `frontier`, where the next
    /// appended entry goes. [`Self::can_skip_history`] must be true.
    fn skip_history(&mut self, frontier: &Frontier) -> Result<(), StoreError>;

    /// Returns the positions of the gap, or `None`.
    fn get_history_gap(&self) -> Option<Range<u64>>;

    /// Stores the first entries of the gap, without changing the duplicate table. They are durable
    /// with the next checkpoint.
    fn fill_history_gap(&mut self, entries: &[Entry]) -> Result<(), StoreError>;

    /// Returns the time that reads of the history have taken since the opening.
    fn get_read_time_us(&self) -> u64 {
        0
    }

    /// Returns how many reads have failed with [`StoreError::Missing`] only because the archive is slow, so that a retry will get further.
    fn count_archive_timeouts(&self) -> u64 {
        0
    }

    /// Returns the entries of the gap, or 1 until a checkpoint holds those that filled it.
    fn count_gap_entries(&self) -> u64;

    /// Returns the number of pages that are known to be damaged.
    fn count_damaged_pages(&self) -> u64;

    /// Returns true while a part of the history can be neither read nor repaired.
    fn has_unreadable_pages(&self) -> bool {
        false
    }

    /// Works on the repair of damaged pages for a few milliseconds.
    fn advance_repair(&mut self) -> Result<RepairStep, StoreError>;

    /// Passes a peer's answer to [`RepairStep::Needs`]. It may be short or false: the store verifies it.
    fn supply_stored_bytes(&mut self, range: StoredRange, bytes: &[u8]);

    /// Turns to the next damaged page, because no peer has supplied this one.
    fn postpone_repair(&mut self);

    /// Returns the bytes of `range` up to the first that the store lacks.
    fn read_stored_bytes(&self, range: StoredRange) -> Result<Vec<u8>, StoreError>;

    /// Returns the entries of `start..end`, which must be a non-empty range of appended entries.
    /// It stops early, after at least one, once their encodings reach `max_bytes`.
    fn read_entries(&self, start: u64, end: u64, max_bytes: usize) -> Result<Vec<Entry>, StoreError>;

    /// Like [`Self::read_entries`]. A store that holds the encodings need not decode them.
    fn read_encoded_entries(
        &self,
        start: u64,
        end: u64,
        max_bytes: usize,
    ) -> Result<EncodedEntries, StoreError> {
        Ok(EncodedEntries::from_entries(&self.read_entries(start, end, max_bytes)?))
    }

    /// Returns true while reads of the archive fail without counting in [`Self::count_archive_timeouts`].
    fn is_archive_hung(&self) -> bool {
        false
    }

    /// Appends the link that closes the next epoch, starting with epoch 0.
    fn append_epoch_link(&mut self, link: &EpochLink) -> Result<(), StoreError>;

    /// Returns the appended link that closes `epoch`.
    fn read_epoch_link(&self, epoch: u64) -> Result<EpochLink, StoreError>;
}

/// Lookups of the batch ids and UETRs of the duplicate window. A failed read is an error, and never "absent".
pub trait TableReader {
    /// Returns the newest record for `key`. A record that is not live at the time of the newest
    /// entry may have been deleted.
    fn find_batch_record(&self, key: &BatchKey) -> Result<Option<BatchRecord>, StoreError>;

    /// Like [`Self::find_batch_record`] for each of `keys`. A table on disk reads them together.
    fn find_batch_records(&self, keys: &[BatchKey]) -> Result<Vec<Option<BatchRecord>>, StoreError> {
        keys.iter().map(|key| self.find_batch_record(key)).collect()
    }

    /// Returns for each of `uetrs` whether an appended entry settled it for `debtor`, and its end day
    /// is still ahead at `time_ms`. `time_ms` must not precede the newest entry. The answer is exact.
    fn find_settled_uetrs(
        &self,
        debtor: BankId,
        uetrs: &[Uetr],
        time_ms: u64,
    ) -> Result<Vec<bool>, StoreError>;

    /// Returns true for each batch whose id and UETRs certainly have no record. It reads no disk, so it may
    /// return false for any batch.
    fn screen_batches(&self, batches: &[&SignedBatch]) -> Vec<bool>;

    /// Returns the threads that a job with this reader may use.
    fn get_workers(&self) -> &dyn Workers {
        &SerialWorkers
    }
}

/// The batch ids and UETRs of the duplicate window. [`History::append_entries`] adds them.
pub trait DuplicateTable: TableReader {
    /// Returns the hasher with which the store calls [`SignedBatch::get_table_keys`], so that another thread can call it first.
    fn get_key_hasher(&self) -> Option<TableKeyHasher> {
        None
    }

    /// Returns the memory that the table's filters need, and the most that they get.
    fn get_filter_bytes(&self) -> (u64, u64) {
        (0, 0)
    }

    /// Rebuilds a damaged duplicate table, if a damaged page kept the opening from that. Until this succeeds, it
    /// and all that needs the table fail with [`StoreError::Missing`]. The result is durable with the next checkpoint.
    fn complete_table(&mut self) -> Result<(), StoreError> {
        Ok(())
    }

    /// Follows a reset of ledger time to `time_ms`, which then counts as the time of the newest entry.
    /// Restores the records and UETRs of the entries from `first_position` on, which must be past the gap,
    /// with the live records that they displaced. It blocks while it reads them. The result is durable with
    /// the next checkpoint. After [`StoreError::Missing`], the table is unusable until a call succeeds.
    fn restore_records(&mut self, first_position: u64, time_ms: u64) -> Result<(), StoreError>;

    /// Returns the entry at which the last [`Self::restore_records`] failed with [`StoreError::Missing`].
    fn get_restore_position(&self) -> Option<u64>;

    /// Advances that restore by verified `entries` that start there. A repeated call of [`Self::restore_records`]
    /// continues after them.
    fn restore_fetched_records(&mut self, entries: &EncodedEntries) -> Result<(), StoreError>;
}

/// One disk, whose checkpoints cover all three parts. Reads see all earlier writes at once.
pub trait Store: WriteAheadLog + History + DuplicateTable {}

impl<S: WriteAheadLog + History + DuplicateTable> Store for S {}
