//! The store as the replica sees it.

use std::{
    cell::Cell,
    ops::Range,
    path::Path,
    sync::{Arc, Weak, atomic::Ordering, mpsc},
    time::{Duration, Instant},
};

use meridel_replica::{
    Checkpoint, DuplicateTable, EncodedEntries, RecordEncoder, Recovered, RepairStep, StoreError,
    StoredRange, SyncId, TableReader, WriteAheadLog,
};
use meridel_types::{
    BankId, BatchKey, BatchRecord, Entry, EpochLink, ExecutedEntry, Hash, SignedBatch, TableKeyHasher, Uetr,
    merkle::{Frontier, ProofSource},
};

use crate::{
    StoreOptions,
    error::{Error, Result},
    file_system::{Directory, Lock},
    health::{Health, SyncCallback, Worker},
    history::{
        ArchiveReader, Archiver, Damage, HISTORY_DIRECTORY, History, Repair, Scrubber, StreamKind,
        StreamWriter, decode_entry,
    },
    log::{Log, MAX_WRITE_DELAY, Segments},
    maintenance::{CheckpointJob, Job, Maintenance},
    manifest::{Identity, MANIFEST_NAME},
    recovery::{Recovery, initialize_store, recover_store},
    table::{Frozen, Table, get_day},
    table_reader::DiskTableReader,
    write_barrier::WriteBarrier,
};

/// The history goes to its files in parts of about this size.
const CHUNK_BYTES: usize = if cfg!(test) { 16 << 10 } else { 256 << 10 };
/// Each append copies this much of the suffix to the prefix, plus twice its own size.
const ABSORB_BYTES: usize = if cfg!(test) { 1 << 10 } else { 32 << 10 };

const SCRUB_PAUSE: Duration = Duration::from_secs(10);
const ARCHIVE_READ_TIMEOUT: Duration = Duration::from_millis(100);

/// The rebuild of a damaged duplicate table that waits for the repair of a page.
#[derive(Clone, Copy)]
struct PendingRebuild {
    first_position: u64,
    day: u32,
    /// The entries from `first_position` up to this one are known to be intact.
    readable_end: u64,
}

/// A reading of the duplicate window into the table.
#[derive(Clone, Copy, PartialEq, Eq)]
struct WindowRead {
    first_position: u64,
    history_size: u64,
    day: u32,
}

/// A store in a directory. Its writes run on three threads of its own. Dropping it waits for them.
pub struct DiskStore {
    root: Directory,
    health: Arc<Health>,
    history: History,
    damage: Damage,
    repair: Repair,
    scrubber: Arc<Scrubber>,
    history_read_time: Cell<Duration>,
    table: Table,
    table_reader: DiskTableReader,
    pending_rebuild: Option<PendingRebuild>,
    /// A reading that the archive's timeout has interrupted, and its next position.
    interrupted_read: Option<(WindowRead, u64)>,
    checkpoint_interval_bytes: u64,
    /// The growth that makes the next checkpoint due.
    checkpoint_threshold: u64,
    /// The size of the history at the last checkpoint.
    checkpoint_history_bytes: u64,
    /// Each checkpoint in progress holds a clone.
    checkpoint_token: Arc<()>,
    /// Set from the end of a gap until the next checkpoint takes it. The observer outlasts that checkpoint.
    fill_token: Option<Arc<()>>,
    fill_observer: Weak<()>,
    chunk_threshold: usize,
    /// `None` on a simulated disk.
    write_barrier: Option<WriteBarrier>,
    // The rest is dropped in this order: each thread stops after those that send to it.
    jobs: mpsc::Sender<Job>,
    _maintenance: Worker<()>,
    log: Log,
    _lock: Lock,
}

/// Returns 75% to 100% of `limit`. All nodes append the same bytes, and without this they would
/// all be slow at the same moment.
fn apply_jitter(limit: u64) -> u64 {
    limit - rand::random_range(0..=limit / 4)
}

/// Waits for the flush, which bounds the memory of a restore.
fn flush_records(jobs: &mpsc::Sender<Job>, health: &Health, records: Frozen) -> Result<()> {
    let (sender, receiver) = mpsc::channel();
    let _ = jobs.send(Job::Flush(records, sender));
    let _ = receiver.recv();
    health.check().map_err(|error| Error::Failed(error.to_string()))
}

impl DiskStore {
    /// Writes the initial record of a new node. Fails if `directory` already holds a store.
    pub fn create(directory: impl AsRef<Path>, chain_id: Hash, bank: BankId) -> Result<(), StoreError> {
        Ok(Self::create_in(&Directory::from_os_path(directory.as_ref())?, Identity::new(chain_id, bank))?)
    }

    /// Like [`Self::create`], with history segments of `page_count` pages of 4 KiB, so that a test soon seals one.
    #[doc(hidden)]
    pub fn create_with_segment_pages(
        directory: &Path,
        chain_id: Hash,
        bank: BankId,
        page_count: u64,
    ) -> Result<(), StoreError> {
        let identity = Identity { history_segment_pages: page_count, ..Identity::new(chain_id, bank) };
        Ok(Self::create_in(&Directory::from_os_path(directory)?, identity)?)
    }

    pub(crate) fn create_in(root: &Directory, identity: Identity) -> Result<()> {
        root.create()?;
        let (root, _lock) = &root.lock()?;
        if root.list()?.iter().any(|name| name == MANIFEST_NAME || name == HISTORY_DIRECTORY) {
            return Err(Error::Failed(format!("{} already holds a store", root.path.display())));
        }
        initialize_store(root, identity, false).map(drop)
    }

    /// Opens the store and repairs it if necessary. A missing or empty directory opens with
    /// `has_lost_data`.
    ///
    /// `on_synced` receives the greatest completed sync id on the log's thread, and the store's
    /// first failure on whichever thread meets it, including the caller's. It must not block.
    pub fn open(
        directory: impl AsRef<Path>,
        chain_id: Hash,
        bank: BankId,
        options: StoreOptions,
        on_synced: impl Fn(Result<SyncId, StoreError>) + Send + Sync + 'static,
    ) -> Result<(Self, Recovered), StoreError> {
        options.validate()?;
        let root = Directory::from_os_path(directory.as_ref())?;
        let (mut store, recovered) =
            Self::open_in(&root, Identity::new(chain_id, bank), &options, Box::new(on_synced))?;
        store.start_scrubber(SCRUB_PAUSE)?;
        store.set_archive_timeout(ARCHIVE_READ_TIMEOUT);
        store.write_barrier = Some(WriteBarrier::open(&root.path)?);
        Ok((store, recovered))
    }

    /// Starts to write the log records that no sync has covered within 500 ms, and makes a backup wait for all
    /// unwritten ones. Returns the time after which it must be called again.
    pub fn write_overdue_records(&mut self) -> Result<Option<Duration>, StoreError> {
        let delay =
            self.log.write_overdue_records()?.or(self.health.has_backlog().then_some(MAX_WRITE_DELAY));
        if let Some(barrier) = &mut self.write_barrier {
            barrier.set_locked(delay.is_some());
        }
        Ok(delay)
    }

    pub(crate) fn start_scrubber(&self, pause: Duration) -> Result<()> {
        self.scrubber.start(&self.root, &self.history, &self.damage, pause)
    }

    pub(crate) fn set_archive_timeout(&mut self, timeout: Duration) {
        let [entries, ..] = self.history.get_streams_mut();
        entries.close_files();
        entries.archive_reader = entries.files.archive.is_some().then(|| ArchiveReader::new(timeout));
    }

    /// A checkpoint starts no move while the archiver still runs, as it does after each opening.
    #[cfg(test)]
    pub(crate) fn wait_for_archiver(&self) {
        let (sender, receiver) = mpsc::channel();
        self.send_job(Job::JoinArchiver(sender)).unwrap();
        let _ = receiver.recv();
    }

    fn get_archive_reader(&self) -> Option<&ArchiveReader> {
        self.history.get_streams()[StreamKind::Entries as usize].archive_reader.as_ref()
    }

    pub(crate) fn open_in(
        root: &Directory,
        identity: Identity,
        options: &StoreOptions,
        on_synced: SyncCallback,
    ) -> Result<(Self, Recovered)> {
        root.create()?;
        let (locked_root, lock) = root.lock()?;
        let root = &locked_root;
        let Recovery {
            manifest,
            history,
            damage,
            table,
            table_writer,
            unindexed_window,
            log: scan,
            log_segments,
        } = recover_store(root, identity, options)?;
        let health = Health::new(root.clone(), on_synced);
        let (log, releaser) = Log::start(
            Segments::new(root, &manifest.identity),
            log_segments,
            manifest.log_start.position..scan.last_group.end,
            options.checkpoint_interval_bytes.saturating_mul(2),
            &health,
        )?;
        let (jobs, job_receiver) = mpsc::channel();
        let entry_files = history.get_streams()[StreamKind::Entries as usize].files.clone();
        let mut archiver =
            Archiver::new(entry_files, options.local_segment_count, health.clone(), damage.clone());
        archiver.start(manifest.history.streams[StreamKind::Entries as usize].page_count)?;
        let scrubber = Arc::<Scrubber>::default();
        scrubber.set_durable_state(&manifest.history);
        let mut maintenance = Maintenance {
            root: root.clone(),
            identity: manifest.identity,
            health: health.clone(),
            jobs: job_receiver,
            streams: history.get_streams().map(|stream| StreamWriter::new(stream.files.clone())),
            table: table_writer,
            releaser,
            archiver,
            scrubber: scrubber.clone(),
            copied_page_counts: StreamKind::LINKS
                .map(|kind| manifest.history.streams[kind as usize].page_count),
        };
        let store = Self {
            root: root.clone(),
            _maintenance: health.spawn("store-write", move || maintenance.run())?,
            table_reader: DiskTableReader::new(table.get_shared(), &health, unindexed_window.is_none()),
            health,
            checkpoint_interval_bytes: options.checkpoint_interval_bytes,
            checkpoint_threshold: apply_jitter(options.checkpoint_interval_bytes),
            checkpoint_history_bytes: history.get_byte_count(),
            checkpoint_token: Arc::default(),
            fill_token: None,
            fill_observer: Weak::new(),
            chunk_threshold: apply_jitter(CHUNK_BYTES as u64) as usize,
            pending_rebuild: unindexed_window.map(|window| {
                let first_position = window.get_rebuild_start(&history);
                PendingRebuild { first_position, day: window.day, readable_end: first_position }
            }),
            history,
            damage,
            interrupted_read: None,
            write_barrier: None,
            repair: Repair::default(),
            scrubber,
            history_read_time: Cell::default(),
            table,
            jobs,
            log,
            _lock: lock,
        };
        let (checkpoint, has_lost_data) = (manifest.checkpoint, manifest.has_lost_data);
        Ok((store, Recovered { checkpoint, records: scan.records, has_lost_data }))
    }

    fn send_job(&self, job: Job) -> Result<(), StoreError> {
        // Fail while the job is alive, for the reason given in `Maintenance::run`.
        self.jobs
            .send(job)
            .map_err(|_job| self.health.fail(Error::Failed("the history thread has stopped".into())))
    }

    fn submit_chunks(&mut self, min_bytes: usize) -> Result<(), StoreError> {
        for chunk in
            self.history.get_streams_mut().map(|stream| stream.take_chunk(min_bytes)).into_iter().flatten()
        {
            self.health.reserve_backlog(chunk.data.len())?;
            self.send_job(Job::Write(chunk))?;
        }
        Ok(())
    }

    fn append_to_history(
        &mut self,
        entries: &[ExecutedEntry],
        tree_nodes: &[Hash],
    ) -> Result<(), StoreError> {
        self.history.append_entries(entries, tree_nodes);
        let byte_count: usize = entries.iter().map(|entry| entry.encoded.len()).sum();
        let result = self.history.absorb_suffix((ABSORB_BYTES + 2 * byte_count) as u64);
        self.ignore_missing_data(result)?;
        self.submit_chunks(self.chunk_threshold)
    }

    /// Runs a read. Damage that cannot be repaired in place fails the store for good.
    fn run_read<T>(&self, read: impl FnOnce() -> Result<T>) -> Result<T, StoreError> {
        self.health.check()?;
        read().map_err(|error| self.report_read_error(error))
    }

    fn read_history<T>(&self, read: impl FnOnce(&History) -> Result<T>) -> Result<T, StoreError> {
        let start_time = Instant::now();
        let result = self.run_read(|| read(&self.history));
        self.history_read_time.update(|time| time + start_time.elapsed());
        result
    }

    /// Returns a handle through which other threads read the duplicate table.
    pub fn get_table_reader(&self) -> DiskTableReader {
        self.table_reader.clone()
    }

    fn index_entries(&mut self, first_position: u64, day: u32) -> Result<(), StoreError> {
        let read = WindowRead { first_position, history_size: self.history.get_size(), day };
        let interrupted_read = self.interrupted_read.take().filter(|(interrupted, _)| *interrupted == read);
        let mut next_position = interrupted_read.map_or(first_position, |(_, position)| position);
        let flush = |records| flush_records(&self.jobs, &self.health, records);
        let result = self.table.restore_records(&self.history, &mut next_position, day, flush);
        result.map_err(|error| match error {
            Error::Missing(_) if first_position >= self.history.get_complete_start() => {
                self.interrupted_read = Some((read, next_position));
                error.into()
            }
            Error::Damaged(..) => self.report_read_error(error),
            error => self.health.fail(error),
        })
    }

    fn ignore_missing_data(&self, result: Result<()>) -> Result<(), StoreError> {
        match result.map_err(|error| self.report_read_error(error)) {
            Err(StoreError::Missing(_)) => Ok(()),
            result => result,
        }
    }

    fn report_read_error(&self, error: Error) -> StoreError {
        match error {
            Error::Damaged(..) => match self.damage.schedule_repair(error.clone()) {
                Ok(()) => StoreError::Missing(error.to_string()),
                Err(error) => self.health.fail(error),
            },
            error => error.into(),
        }
    }
}

impl ProofSource for DiskStore {
    type Error = StoreError;

    fn get_subtree_hash(&self, level: u32, index: u64) -> Result<Hash, StoreError> {
        self.read_history(|history| history.get_subtree_hash(level, index))
    }

    /// Reads the clock for the whole path, and not for each node.
    fn build_inclusion_path(&self, index: u64, size: u64) -> Result<Vec<Hash>, StoreError> {
        self.read_history(|history| history.build_inclusion_path(index, size))
    }
}

impl WriteAheadLog for DiskStore {
    fn append_record(&mut self, record: Vec<u8>) -> Result<(), StoreError> {
        self.append_lazy_record(record.len(), Box::new(|| record))
    }

    fn append_lazy_record(&mut self, byte_count: usize, encode: RecordEncoder) -> Result<(), StoreError> {
        self.health.check()?;
        self.log.append(byte_count, encode)
    }

    fn request_sync(&mut self) -> Result<SyncId, StoreError> {
        self.health.check()?;
        self.log.request_sync()
    }

    /// The growth of the history counts too, because catch-up can append entries without records.
    fn is_checkpoint_due(&self) -> bool {
        let history_bytes = self.history.get_byte_count().abs_diff(self.checkpoint_history_bytes);
        let growth = self.log.get_bytes_since_cut().max(history_bytes);
        growth > self.checkpoint_threshold && !self.is_checkpoint_in_progress()
    }

    fn is_checkpoint_in_progress(&self) -> bool {
        Arc::strong_count(&self.checkpoint_token) > 1
    }

    fn write_checkpoint(&mut self, checkpoint: Checkpoint) -> Result<(), StoreError> {
        self.table_reader.check_table()?;
        let (size, link_count) = (self.history.get_size(), self.history.get_link_count());
        if (checkpoint.ledger_size, checkpoint.epoch) != (size, link_count) {
            return Err(StoreError::Failed(format!(
                "a checkpoint has ledger_size {} and epoch {}, but the store has {size} entries and {link_count} links",
                checkpoint.ledger_size, checkpoint.epoch
            )));
        }
        self.submit_chunks(0)?;
        self.checkpoint_history_bytes = self.history.get_byte_count();
        self.checkpoint_threshold = apply_jitter(self.checkpoint_interval_bytes);
        let history = self.history.get_state()?;
        let job = CheckpointJob {
            checkpoint,
            is_suffix_obsolete: self.history.has_used_suffix() && history.suffix_base.get_size() == 0,
            history,
            records: self.table.freeze(),
            log_start: self.log.cut()?,
            _closed_files: self.history.get_streams()[StreamKind::Entries as usize].close_files(),
            _token: self.checkpoint_token.clone(),
            _fill_token: self.fill_token.take(),
        };
        self.send_job(Job::Checkpoint(Box::new(job)))
    }

    fn measure_log_write_us(&self) -> u64 {
        self.health.measure_log_write().as_micros() as u64
    }
}

impl meridel_replica::History for DiskStore {
    fn append_entries(&mut self, entries: &[ExecutedEntry]) -> Result<(), StoreError> {
        self.table_reader.check_table()?;
        self.table.apply(self.history.get_size(), entries);
        self.append_to_history(entries, &[])
    }

    fn append_shared_entries(
        &mut self,
        entries: &Arc<Vec<ExecutedEntry>>,
        tree_nodes: &[Hash],
    ) -> Result<(), StoreError> {
        self.table_reader.check_table()?;
        self.table.apply_shared(self.history.get_size(), entries);
        self.append_to_history(entries, tree_nodes)
    }

    fn can_skip_history(&self) -> bool {
        !self.history.has_used_suffix()
    }

    fn skip_history(&mut self, frontier: &Frontier) -> Result<(), StoreError> {
        self.health.check()?;
        Ok(self.history.open_gap(frontier)?)
    }

    fn get_history_gap(&self) -> Option<Range<u64>> {
        self.history.get_gap()
    }

    fn fill_history_gap(&mut self, entries: &[Entry]) -> Result<(), StoreError> {
        self.health.check()?;
        self.history.fill_gap(entries)?;
        if self.history.get_gap().is_none() {
            self.fill_observer = Arc::downgrade(self.fill_token.insert(Arc::default()));
        }
        self.submit_chunks(self.chunk_threshold)
    }

    fn get_read_time_us(&self) -> u64 {
        self.history_read_time.get().as_micros() as u64
    }

    fn count_gap_entries(&self) -> u64 {
        self.history.get_gap().map_or(self.fill_observer.strong_count() as u64, |gap| gap.end - gap.start)
    }

    fn count_damaged_pages(&self) -> u64 {
        self.damage.count_pages()
    }

    fn has_unreadable_pages(&self) -> bool {
        self.scrubber.has_read_failure() || self.is_archive_hung()
    }

    fn is_archive_hung(&self) -> bool {
        self.get_archive_reader().is_some_and(|reader| reader.watchdog.is_hung())
    }

    fn count_archive_timeouts(&self) -> u64 {
        self.get_archive_reader().map_or(0, ArchiveReader::count_timeouts)
    }

    fn advance_repair(&mut self) -> Result<RepairStep, StoreError> {
        self.health.check()?;
        self.repair.advance(&mut self.history, &self.damage).map_err(|error| self.health.fail(error))
    }

    fn supply_stored_bytes(&mut self, range: StoredRange, bytes: &[u8]) {
        self.repair.supply_bytes(range, bytes);
    }

    fn postpone_repair(&mut self) {
        self.repair.select_next_target();
    }

    fn read_stored_bytes(&self, range: StoredRange) -> Result<Vec<u8>, StoreError> {
        let mut bytes = Vec::new();
        self.ignore_missing_data(
            self.read_history(|history| Ok(history.read_stored_bytes(range, &mut bytes)))?,
        )?;
        Ok(bytes)
    }

    fn read_entries(&self, start: u64, end: u64, max_bytes: usize) -> Result<Vec<Entry>, StoreError> {
        let mut entries = Vec::new();
        let push_entry = |encoded: &[u8]| decode_entry(encoded).map(|entry| entries.push(entry));
        self.read_history(|history| history.visit_entries(start..end, max_bytes as u64, push_entry))?;
        Ok(entries)
    }

    fn read_encoded_entries(
        &self,
        start: u64,
        end: u64,
        max_bytes: usize,
    ) -> Result<EncodedEntries, StoreError> {
        let mut entries = EncodedEntries::default();
        let push_entry = |encoded: &[u8]| {
            entries.push(encoded);
            Ok(())
        };
        self.read_history(|history| history.visit_entries(start..end, max_bytes as u64, push_entry))?;
        Ok(entries)
    }

    fn append_epoch_link(&mut self, link: &EpochLink) -> Result<(), StoreError> {
        self.health.check()?;
        self.history.append_link(link);
        self.submit_chunks(self.chunk_threshold)
    }

    fn read_epoch_link(&self, epoch: u64) -> Result<EpochLink, StoreError> {
        self.read_history(|history| history.read_link(epoch))
    }
}

impl TableReader for DiskStore {
    fn find_batch_record(&self, key: &BatchKey) -> Result<Option<BatchRecord>, StoreError> {
        self.table_reader.find_batch_record(key)
    }

    fn find_batch_records(&self, keys: &[BatchKey]) -> Result<Vec<Option<BatchRecord>>, StoreError> {
        self.table_reader.find_batch_records(keys)
    }

    fn find_settled_uetrs(
        &self,
        debtor: BankId,
        uetrs: &[Uetr],
        time_ms: u64,
    ) -> Result<Vec<bool>, StoreError> {
        self.table_reader.find_settled_uetrs(debtor, uetrs, time_ms)
    }

    fn screen_batches(&self, batches: &[&SignedBatch]) -> Vec<bool> {
        self.table_reader.screen_batches(batches)
    }
}

impl DuplicateTable for DiskStore {
    fn get_key_hasher(&self) -> Option<TableKeyHasher> {
        Some(self.table.get_hasher())
    }

    fn get_filter_bytes(&self) -> (u64, u64) {
        let load = &self.health.table_load;
        [&load.filter_bytes, &load.filter_limit_bytes].map(|bytes| bytes.load(Ordering::Relaxed)).into()
    }

    fn complete_table(&mut self) -> Result<(), StoreError> {
        let Some(mut rebuild) = self.pending_rebuild else { return self.health.check() };
        let result = self.run_read(|| {
            self.history.scan_entries(rebuild.readable_end..self.history.get_size(), |position, _| {
                rebuild.readable_end = position + 1;
                Ok(())
            })
        });
        self.pending_rebuild = Some(rebuild);
        result?;
        self.index_entries(rebuild.first_position, rebuild.day)?;
        self.pending_rebuild = None;
        self.table_reader.mark_complete();
        Ok(())
    }

    fn restore_records(&mut self, first_position: u64, time_ms: u64) -> Result<(), StoreError> {
        self.complete_table()?;
        if self.interrupted_read.is_none() {
            tracing::info!(
                first_position,
                time_ms,
                "restoring the duplicate table after a reset of ledger time"
            );
        }
        self.index_entries(first_position, get_day(time_ms))
    }

    fn get_restore_position(&self) -> Option<u64> {
        self.interrupted_read.map(|(_, position)| position)
    }

    fn restore_fetched_records(&mut self, entries: &EncodedEntries) -> Result<(), StoreError> {
        self.health.check()?;
        let Some((read, next_position)) = &mut self.interrupted_read else {
            return Err(StoreError::Failed("no restore of the duplicate table waits for entries".into()));
        };
        let flush = |records| flush_records(&self.jobs, &self.health, records);
        let restore_entry = |encoded| self.table.restore_entry(encoded, next_position, read.day, flush);
        entries.iter().try_for_each(restore_entry).map_err(|error| self.health.fail(error))
    }
}
