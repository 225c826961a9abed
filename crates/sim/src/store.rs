//! A [`meridel_replica::Store`] in memory that keeps exactly what the contract promises across a crash, and no more.

mod table;

use std::{cell::RefCell, collections::BTreeSet, ops::Range, rc::Rc};

use meridel_replica::{
    Checkpoint, DuplicateTable, EncodedEntries, History, Recovered, RepairStep, StoreError, StoredRange,
    SyncId, TableReader, WriteAheadLog,
};
use meridel_types::{
    BankId, BatchKey, BatchRecord, DAY_MS, Entry, EpochLink, ExecutedEntry, Hash, SignedBatch, Uetr,
    merkle::{self, Frontier, ProofSource, Tree},
};
use rand::RngExt;

use self::table::Table;
use crate::{Coverage, Mark, Random};

const MAX_RECORD_BYTES: usize = 16 << 20;
const PAGE_BYTES: usize = 4 << 10;
/// The damaged bytes of an entry. Its pages are requested one by one, and can be verified only together.
const MAX_DAMAGED_BYTES: usize = 2 * PAGE_BYTES;

/// The message of the error that ends a node at a planned write.
pub(crate) const INJECTED_FAILURE: &str = "injected write failure";

#[derive(Clone, Debug, Default)]
struct Gap {
    start: u64,
    end: Frontier,
}

impl Gap {
    fn get_range(&self) -> Option<Range<u64>> {
        Some(self.start..self.end.get_size()).filter(|range| !range.is_empty())
    }
}

/// A node's data directory. A clone is a backup.
#[derive(Clone, Debug, Default)]
pub struct Disk {
    /// `None` in the gap. An entry that filled a gap has no index updates.
    pub(crate) entries: Vec<Option<ExecutedEntry>>,
    gap: Gap,
    pub(crate) links: Vec<EpochLink>,
    /// The tree of the entries before the gap.
    tree: Tree,
    table: Table,
    checkpoint: Option<Checkpoint>,
    checkpoint_gap: Gap,
    /// A checkpoint that is not yet durable, with the number of records before it.
    pending_checkpoint: Option<(Checkpoint, Gap, usize)>,
    /// The records after `checkpoint`.
    pub(crate) records: Vec<Vec<u8>>,
    /// The number of records before `checkpoint`. Other counts include them.
    discarded_count: usize,
    synced_count: usize,
    has_lost_data: bool,
    /// Since the last opening.
    has_had_gap: bool,
    /// The positions of entries that are known to be damaged, each of which stands for one page.
    damaged: BTreeSet<u64>,
    /// The position from which the next damaged entry is selected.
    repair_cursor: u64,
    /// The supplied bytes of that entry that are not verified yet.
    unverified_bytes: Vec<u8>,
    is_repair_rejected: bool,
    /// The table's rebuild waits until no entry is damaged.
    pub(crate) is_table_damaged: bool,
    /// The entries in an archive that hangs.
    pub(crate) hung_positions: Range<u64>,
    /// The next entry of a restore that has met one of them.
    restore_position: Option<u64>,
}

impl Disk {
    /// Returns a disk without its initial record.
    pub(crate) fn new_empty() -> Self {
        Self { has_lost_data: true, ..Self::default() }
    }

    /// Returns true if a crash now would lose nothing.
    pub(crate) fn is_durable(&self) -> bool {
        !self.has_lost_data
            && self.synced_count == self.get_record_count()
            && self.damaged.is_empty()
            && self.gap.get_range().is_none()
            && self.checkpoint_gap.get_range().is_none()
            && self.pending_checkpoint.as_ref().is_none_or(|(_, gap, _)| gap.get_range().is_none())
    }

    pub(crate) fn has_gap(&self) -> bool {
        self.gap.get_range().is_some()
    }

    /// Does nothing unless the disk holds that entry.
    pub(crate) fn damage_entry(&mut self, position: u64) {
        self.damaged.extend(self.find_entry(position).map(|_| position));
    }

    fn find_entry(&self, position: u64) -> Option<&ExecutedEntry> {
        self.entries.get(position as usize)?.as_ref().filter(|_| !self.damaged.contains(&position))
    }

    fn extend_tree(&mut self) {
        let next_entries = self.entries[self.tree.get_size() as usize..].iter().map_while(Option::as_ref);
        next_entries.for_each(|executed| self.tree.push(executed.leaf_hash));
    }

    /// Returns `None` for a subtree that needs an entry of the gap.
    fn find_subtree_hash(&self, level: u32, index: u64) -> Option<Hash> {
        if index < self.tree.get_size().unbounded_shr(level) {
            return self.tree.get_subtree_hash(level, index).ok();
        }
        self.gap.end.find_peak(level, index).or_else(|| match level.checked_sub(1) {
            None => Some(self.entries.get(index as usize)?.as_ref()?.leaf_hash),
            Some(level) => Some(merkle::hash_children(
                &self.find_subtree_hash(level, 2 * index)?,
                &self.find_subtree_hash(level, 2 * index + 1)?,
            )),
        })
    }

    fn get_record_count(&self) -> usize {
        self.discarded_count + self.records.len()
    }

    pub(crate) fn complete_sync(&mut self, record_count: usize) {
        self.synced_count = self.synced_count.max(record_count);
    }

    pub(crate) fn complete_checkpoint(&mut self) {
        if let Some((checkpoint, gap, record_count)) = self.pending_checkpoint.take() {
            self.checkpoint_gap = gap;
            self.table.complete_checkpoint();
            self.records.drain(..record_count - self.discarded_count);
            (self.checkpoint, self.discarded_count, self.has_lost_data) =
                (Some(checkpoint), record_count, false);
            self.complete_sync(record_count);
        }
    }

    /// Keeps or loses each write that is not durable.
    pub(crate) fn lose_power(&mut self, random: &mut Random, coverage: &mut Coverage) {
        if random.random_bool(0.3) {
            self.complete_checkpoint();
        }
        coverage.record_if(self.pending_checkpoint.take().is_some(), Mark::CheckpointInterrupted);
        let record_count = self.get_record_count();
        let kept_count = if random.random() {
            self.synced_count
        } else {
            random.random_range(self.synced_count..=record_count)
        };
        coverage.record_if(kept_count < record_count, Mark::UnsyncedRecordsLost);
        self.truncate_records(kept_count);
    }

    /// Destroys synced records, as a checksum would detect at the next opening.
    pub(crate) fn damage_records(&mut self, random: &mut Random) {
        self.truncate_records(random.random_range(self.discarded_count..=self.get_record_count()));
        self.has_lost_data = true;
    }

    fn truncate_records(&mut self, record_count: usize) {
        self.records.truncate(record_count - self.discarded_count);
        self.synced_count = record_count;
    }

    /// Resets the history to the checkpoint.
    pub(crate) fn open(&mut self) -> Recovered {
        let (ledger_size, epoch) =
            self.checkpoint.as_ref().map_or((0, 0), |checkpoint| (checkpoint.ledger_size, checkpoint.epoch));
        self.entries.truncate(ledger_size as usize);
        self.links.truncate(epoch as usize);
        (self.gap, self.tree) = (self.checkpoint_gap.clone(), Tree::default());
        self.gap
            .get_range()
            .into_iter()
            .flatten()
            .for_each(|position| self.entries[position as usize] = None);
        self.damaged.retain(|position| self.entries.get(*position as usize).is_some_and(Option::is_some));
        self.unverified_bytes.clear();
        self.restore_position = None;
        self.extend_tree();
        self.has_had_gap = self.has_gap();
        self.table.recover(&self.entries);
        Recovered {
            checkpoint: self.checkpoint.clone(),
            records: self.records.clone(),
            has_lost_data: self.has_lost_data,
        }
    }
}

/// A write whose completion the driver must schedule.
#[derive(Clone, Copy, Debug)]
pub(crate) enum PendingWrite {
    Sync { id: SyncId, record_count: usize },
    Checkpoint,
}

/// The state of one opening of a disk, shared with the driver so that it outlives a failed start.
#[derive(Debug, Default)]
pub(crate) struct StoreState {
    pub disk: Disk,
    pub pending_writes: Vec<PendingWrite>,
    /// The number of writes that succeed before all others fail.
    pub write_budget: Option<u32>,
    pub has_failed: bool,
    pub is_ignoring_checkpoints: bool,
    /// The first read from each of these positions times out.
    pub slow_positions: BTreeSet<u64>,
    pub timeout_count: u64,
    pub checkpoint_record_count: usize,
    pub is_deleting_expired_records: bool,
    pub last_sync_id: SyncId,
}

#[derive(Clone, Debug, Default)]
pub struct MemoryStore(pub(crate) Rc<RefCell<StoreState>>);

fn build_contract_error(message: String) -> StoreError {
    StoreError::Failed(format!("store contract broken: {message}"))
}

fn check_contract(condition: bool, build_message: impl FnOnce() -> String) -> Result<(), StoreError> {
    if condition { Ok(()) } else { Err(build_contract_error(build_message())) }
}

impl MemoryStore {
    fn begin_write(&self) -> Result<std::cell::RefMut<'_, StoreState>, StoreError> {
        let mut state = self.0.borrow_mut();
        check_contract(!state.disk.is_table_damaged, || "a write precedes the rebuild of the table".into())?;
        if state.write_budget == Some(0) {
            state.has_failed = true;
            return Err(StoreError::Failed(INJECTED_FAILURE.into()));
        }
        state.write_budget = state.write_budget.map(|budget| budget - 1);
        Ok(state)
    }
}

impl ProofSource for MemoryStore {
    type Error = StoreError;

    fn get_subtree_hash(&self, level: u32, index: u64) -> Result<Hash, StoreError> {
        let (disk, describe) =
            (&self.0.borrow().disk, || format!("subtree {index} of level {level} is not stored"));
        check_contract(index < (disk.entries.len() as u64).unbounded_shr(level), describe)?;
        disk.find_subtree_hash(level, index).ok_or_else(|| StoreError::Missing(describe()))
    }
}

impl WriteAheadLog for MemoryStore {
    fn append_record(&mut self, record: Vec<u8>) -> Result<(), StoreError> {
        check_contract(record.len() <= MAX_RECORD_BYTES, || format!("a record has {} bytes", record.len()))?;
        self.begin_write()?.disk.records.push(record);
        Ok(())
    }

    fn request_sync(&mut self) -> Result<SyncId, StoreError> {
        let state = &mut *self.begin_write()?;
        state.last_sync_id += 1;
        let record_count = state.disk.get_record_count();
        state.pending_writes.push(PendingWrite::Sync { id: state.last_sync_id, record_count });
        Ok(state.last_sync_id)
    }

    fn is_checkpoint_due(&self) -> bool {
        let state = self.0.borrow();
        state.disk.pending_checkpoint.is_none() && state.disk.records.len() >= state.checkpoint_record_count
    }

    fn is_checkpoint_in_progress(&self) -> bool {
        self.0.borrow().disk.pending_checkpoint.is_some()
    }

    fn write_checkpoint(&mut self, checkpoint: Checkpoint) -> Result<(), StoreError> {
        let StoreState { disk, pending_writes, is_ignoring_checkpoints: false, .. } =
            &mut *self.begin_write()?
        else {
            return Ok(());
        };
        let expected = (disk.entries.len() as u64, disk.links.len() as u64);
        check_contract((checkpoint.ledger_size, checkpoint.epoch) == expected, || {
            format!(
                "a checkpoint has size {} and epoch {}, expected {expected:?}",
                checkpoint.ledger_size, checkpoint.epoch
            )
        })?;
        disk.table.begin_checkpoint();
        if disk.pending_checkpoint.replace((checkpoint, disk.gap.clone(), disk.get_record_count())).is_none()
        {
            pending_writes.push(PendingWrite::Checkpoint);
        }
        Ok(())
    }
}

impl History for MemoryStore {
    fn append_entries(&mut self, entries: &[ExecutedEntry]) -> Result<(), StoreError> {
        let disk = &mut self.begin_write()?.disk;
        for executed in entries {
            disk.table.append_entry(disk.entries.len() as u64, executed);
            disk.entries.push(Some(executed.clone()));
        }
        disk.extend_tree();
        Ok(())
    }

    fn can_skip_history(&self) -> bool {
        !self.0.borrow().disk.has_had_gap
    }

    fn skip_history(&mut self, frontier: &Frontier) -> Result<(), StoreError> {
        let disk = &mut self.begin_write()?.disk;
        let gap = Gap { start: disk.entries.len() as u64, end: frontier.clone() };
        check_contract(!disk.has_had_gap && gap.get_range().is_some(), || {
            format!("{gap:?} cannot be opened")
        })?;
        disk.entries.resize(frontier.get_size() as usize, None);
        (disk.gap, disk.has_had_gap) = (gap, true);
        Ok(())
    }

    fn get_history_gap(&self) -> Option<Range<u64>> {
        self.0.borrow().disk.gap.get_range()
    }

    fn fill_history_gap(&mut self, entries: &[Entry]) -> Result<(), StoreError> {
        let disk = &mut self.begin_write()?.disk;
        for entry in entries {
            check_contract(disk.has_gap(), || "an entry follows the end of the gap".into())?;
            let executed = ExecutedEntry::new(entry.clone(), disk.gap.start, None);
            disk.entries[disk.gap.start as usize] =
                Some(ExecutedEntry { index_updates: [None; 2], ..executed });
            disk.gap.start += 1;
        }
        disk.extend_tree();
        check_contract(
            disk.has_gap() || disk.tree.build_frontier(disk.gap.start).as_ref() == Ok(&disk.gap.end),
            || "the entries of the gap do not yield its frontier".into(),
        )
    }

    fn count_gap_entries(&self) -> u64 {
        let disk = &self.0.borrow().disk;
        let is_unsynced = disk.pending_checkpoint.is_some() && disk.checkpoint_gap.get_range().is_some();
        disk.gap.get_range().map_or(is_unsynced.into(), |gap| gap.end - gap.start)
    }

    fn count_archive_timeouts(&self) -> u64 {
        self.0.borrow().timeout_count
    }

    fn is_archive_hung(&self) -> bool {
        !self.0.borrow().disk.hung_positions.is_empty()
    }

    fn count_damaged_pages(&self) -> u64 {
        self.0.borrow().disk.damaged.len() as u64
    }

    fn advance_repair(&mut self) -> Result<RepairStep, StoreError> {
        let disk = &mut self.0.borrow_mut().disk;
        if std::mem::take(&mut disk.is_repair_rejected) {
            return Ok(RepairStep::Rejected);
        }
        let next = disk.damaged.range(disk.repair_cursor..).next().or(disk.damaged.first());
        let Some(&position) = next else { return Ok(RepairStep::Complete) };
        let length = disk.entries[position as usize].as_ref().map_or(0, |executed| executed.encoded.len());
        if std::mem::replace(&mut disk.repair_cursor, position) != position {
            disk.unverified_bytes.clear();
        }
        let offset = disk.unverified_bytes.len();
        let length = (length - offset).min(PAGE_BYTES) as u32;
        Ok(RepairStep::Needs(StoredRange { position, offset: offset as u64, length }))
    }

    fn supply_stored_bytes(&mut self, range: StoredRange, bytes: &[u8]) {
        let disk = &mut self.0.borrow_mut().disk;
        if let Some(Some(executed)) = disk.entries.get(range.position as usize)
            && let Some(page) = bytes.get(..range.length as usize)
            && (range.position, range.offset) == (disk.repair_cursor, disk.unverified_bytes.len() as u64)
        {
            disk.unverified_bytes.extend(page);
            if disk.unverified_bytes.len() < executed.encoded.len().min(MAX_DAMAGED_BYTES) {
                return;
            }
            disk.is_repair_rejected =
                !executed.encoded.starts_with(&std::mem::take(&mut disk.unverified_bytes));
            disk.damaged.retain(|position| *position != range.position || disk.is_repair_rejected);
        }
    }

    fn postpone_repair(&mut self) {
        let disk = &mut self.0.borrow_mut().disk;
        disk.repair_cursor += 1;
        disk.unverified_bytes.clear();
    }

    fn read_stored_bytes(&self, range: StoredRange) -> Result<Vec<u8>, StoreError> {
        let disk = &self.0.borrow().disk;
        let bytes = disk.find_entry(range.position).into_iter().flat_map(|executed| &executed.encoded);
        Ok(bytes.skip(range.offset as usize).take(range.length as usize).copied().collect())
    }

    fn read_entries(&self, start: u64, end: u64, max_bytes: usize) -> Result<Vec<Entry>, StoreError> {
        if self.0.borrow().slow_positions.contains(&start) {
            let state = &mut *self.0.borrow_mut();
            state.slow_positions.remove(&start);
            state.timeout_count += 1;
            return Err(StoreError::Missing(format!("the read of entry {start} has timed out")));
        }
        let disk = &self.0.borrow().disk;
        let entries = &disk.entries;
        check_contract(start < end && end <= entries.len() as u64, || {
            format!("range {start}..{end} is not within the {} entries", entries.len())
        })?;
        let (mut page, mut page_bytes) = (Vec::new(), 0);
        for position in start..end {
            let executed = disk
                .find_entry(position)
                .filter(|_| !disk.hung_positions.contains(&position))
                .ok_or_else(|| {
                    StoreError::Missing(format!(
                        "entry {position} is damaged, in the gap or in a hung archive"
                    ))
                })?;
            page.push(executed.entry.clone());
            page_bytes += executed.encoded.len();
            if page_bytes >= max_bytes {
                break;
            }
        }
        Ok(page)
    }

    fn append_epoch_link(&mut self, link: &EpochLink) -> Result<(), StoreError> {
        let links = &mut self.begin_write()?.disk.links;
        let epoch = link.certificate.header.epoch;
        check_contract(epoch == links.len() as u64, || {
            format!("link {epoch} follows {} links", links.len())
        })?;
        links.push(link.clone());
        Ok(())
    }

    fn read_epoch_link(&self, epoch: u64) -> Result<EpochLink, StoreError> {
        let links = &self.0.borrow().disk.links;
        check_contract(epoch < links.len() as u64, || format!("link {epoch} is not among {}", links.len()))?;
        Ok(links[epoch as usize].clone())
    }
}

impl TableReader for MemoryStore {
    fn find_batch_record(&self, key: &BatchKey) -> Result<Option<BatchRecord>, StoreError> {
        let StoreState { disk, is_deleting_expired_records, .. } = &*self.0.borrow();
        let dead_record = disk
            .table
            .dead_batch_records
            .get(key)
            .filter(|record| !is_deleting_expired_records && !record.is_live(disk.table.time_ms));
        Ok(disk.table.batch_records.get(key).or(dead_record).copied())
    }

    fn find_settled_uetrs(
        &self,
        debtor: BankId,
        uetrs: &[Uetr],
        time_ms: u64,
    ) -> Result<Vec<bool>, StoreError> {
        let disk = &self.0.borrow().disk;
        check_contract(disk.table.time_ms <= time_ms, || {
            format!("time_ms {time_ms} precedes the newest entry")
        })?;
        let is_settled = |uetr: &Uetr| {
            let end_day = disk.table.uetr_end_days.get(&(debtor, *uetr));
            end_day.is_some_and(|end_day| time_ms / DAY_MS < u64::from(*end_day))
        };
        Ok(uetrs.iter().map(is_settled).collect())
    }

    /// Like a filter with false positives, it leaves some absent batches to the exact lookups.
    fn screen_batches(&self, batches: &[&SignedBatch]) -> Vec<bool> {
        let table = &self.0.borrow().disk.table;
        let is_absent = |batch: &&SignedBatch| {
            let (key, mut uetrs) =
                (batch.get_id_key(), batch.transfers.iter().filter_map(|transfer| transfer.uetr));
            !key.0[0].is_multiple_of(8)
                && !table.batch_records.contains_key(&key)
                && !table.dead_batch_records.contains_key(&key)
                && !uetrs.any(|uetr| table.uetr_end_days.contains_key(&(batch.debtor, uetr)))
        };
        batches.iter().map(is_absent).collect()
    }
}

impl DuplicateTable for MemoryStore {
    fn complete_table(&mut self) -> Result<(), StoreError> {
        let disk = &mut self.0.borrow_mut().disk;
        disk.is_table_damaged &= !disk.damaged.is_empty();
        if disk.is_table_damaged { Err(StoreError::Missing("an entry is damaged".into())) } else { Ok(()) }
    }

    fn restore_records(&mut self, first_position: u64, time_ms: u64) -> Result<(), StoreError> {
        let Disk { table, entries, damaged, hung_positions, restore_position, .. } =
            &mut self.begin_write()?.disk;
        let is_readable = entries.iter().skip(first_position as usize).all(Option::is_some);
        check_contract(is_readable, || format!("the entries from {first_position} on meet the gap"))?;
        let next_position = restore_position.take().unwrap_or(first_position);
        if next_position < hung_positions.end {
            let position = restore_position.insert(next_position.max(hung_positions.start));
            return Err(StoreError::Missing(format!("entry {position} is in a hung archive")));
        }
        if let Some(position) = damaged.range(next_position..).next() {
            return Err(StoreError::Missing(format!("entry {position} is damaged")));
        }
        table.restore_records(entries, first_position as usize, time_ms);
        Ok(())
    }

    fn get_restore_position(&self) -> Option<u64> {
        self.0.borrow().disk.restore_position
    }

    fn restore_fetched_records(&mut self, entries: &EncodedEntries) -> Result<(), StoreError> {
        let disk = &mut self.begin_write()?.disk;
        for encoded in entries.iter() {
            let position = disk.restore_position;
            let expected = position.and_then(|position| disk.entries.get(position as usize)?.as_ref());
            check_contract(expected.is_some_and(|executed| executed.encoded == encoded), || {
                format!("a fetched entry is not the one at restore_position {position:?}")
            })?;
            disk.restore_position = position.map(|position| position + 1);
        }
        Ok(())
    }
}
