//! A store in memory whose faults a test sets directly.

use std::{cell::Cell, collections::BTreeMap, ops::Range};

use meridel_types::{
    BankId, BatchKey, BatchRecord, Entry, EpochLink, ExecutedEntry, Hash, SignedBatch, Uetr,
    merkle::{Frontier, ProofSource, Tree},
};

use crate::{
    Checkpoint, DuplicateTable, EncodedEntries, History, RepairStep, StoreError, StoredRange, SyncId,
    TableReader, WriteAheadLog,
};

#[derive(Default)]
pub(crate) struct TestStore {
    pub records: Vec<Vec<u8>>,
    /// The number of records at each requested sync.
    pub sync_lengths: Vec<usize>,
    pub checkpoint: Option<Checkpoint>,
    pub entries: Vec<Entry>,
    pub links: Vec<EpochLink>,
    pub table: BTreeMap<BatchKey, BatchRecord>,
    /// The positions that cannot be read, by cause.
    pub gap: Range<u64>,
    pub damaged: Range<u64>,
    pub archived: Range<u64>,
    /// The first position and the time of the last complete restore.
    pub restore: Option<(u64, u64)>,
    restore_position: Option<u64>,
    timeout_count: Cell<u64>,
    tree: Tree,
}

impl TestStore {
    fn check_position(&self, position: u64) -> Result<(), StoreError> {
        self.timeout_count.update(|count| count + u64::from(self.archived.contains(&position)));
        match [&self.gap, &self.damaged, &self.archived].iter().any(|range| range.contains(&position)) {
            true => Err(StoreError::Missing(format!("entry {position}"))),
            false => Ok(()),
        }
    }
}

impl WriteAheadLog for TestStore {
    fn append_record(&mut self, record: Vec<u8>) -> Result<(), StoreError> {
        self.records.push(record);
        Ok(())
    }

    fn request_sync(&mut self) -> Result<SyncId, StoreError> {
        self.sync_lengths.push(self.records.len());
        Ok(self.sync_lengths.len() as SyncId)
    }

    fn is_checkpoint_due(&self) -> bool {
        false
    }

    fn is_checkpoint_in_progress(&self) -> bool {
        false
    }

    fn write_checkpoint(&mut self, checkpoint: Checkpoint) -> Result<(), StoreError> {
        (self.checkpoint, self.records) = (Some(checkpoint), Vec::new());
        Ok(())
    }
}

impl ProofSource for TestStore {
    type Error = StoreError;

    fn get_subtree_hash(&self, level: u32, index: u64) -> Result<Hash, StoreError> {
        let Ok(hash) = self.tree.get_subtree_hash(level, index);
        Ok(hash)
    }
}

impl History for TestStore {
    fn append_entries(&mut self, entries: &[ExecutedEntry]) -> Result<(), StoreError> {
        self.entries.extend(entries.iter().map(|executed| executed.entry.clone()));
        self.table
            .extend(entries.iter().flat_map(|executed| executed.index_updates.iter().flatten().copied()));
        entries.iter().for_each(|executed| self.tree.push(executed.leaf_hash));
        Ok(())
    }

    fn can_skip_history(&self) -> bool {
        self.gap.is_empty()
    }

    fn skip_history(&mut self, frontier: &Frontier) -> Result<(), StoreError> {
        self.gap = self.entries.len() as u64..frontier.get_size();
        Ok(())
    }

    fn get_history_gap(&self) -> Option<Range<u64>> {
        (!self.gap.is_empty()).then(|| self.gap.clone())
    }

    fn fill_history_gap(&mut self, entries: &[Entry]) -> Result<(), StoreError> {
        self.gap.start += entries.len() as u64;
        Ok(())
    }

    fn count_archive_timeouts(&self) -> u64 {
        self.timeout_count.get()
    }

    fn count_gap_entries(&self) -> u64 {
        self.gap.clone().count() as u64
    }

    fn count_damaged_pages(&self) -> u64 {
        u64::from(!self.damaged.is_empty())
    }

    fn advance_repair(&mut self) -> Result<RepairStep, StoreError> {
        Ok(RepairStep::Blocked)
    }

    fn supply_stored_bytes(&mut self, _: StoredRange, _: &[u8]) {}

    fn postpone_repair(&mut self) {}

    fn read_stored_bytes(&self, _: StoredRange) -> Result<Vec<u8>, StoreError> {
        Ok(Vec::new())
    }

    fn read_entries(&self, start: u64, end: u64, max_bytes: usize) -> Result<Vec<Entry>, StoreError> {
        let (mut entries, mut byte_count) = (Vec::new(), 0);
        for position in start..end {
            self.check_position(position)?;
            entries.push(self.entries[position as usize].clone());
            byte_count += borsh::object_length(&self.entries[position as usize]).unwrap();
            if byte_count >= max_bytes {
                break;
            }
        }
        Ok(entries)
    }

    fn append_epoch_link(&mut self, link: &EpochLink) -> Result<(), StoreError> {
        self.links.push(link.clone());
        Ok(())
    }

    fn read_epoch_link(&self, epoch: u64) -> Result<EpochLink, StoreError> {
        Ok(self.links[epoch as usize].clone())
    }
}

impl TableReader for TestStore {
    fn find_batch_record(&self, key: &BatchKey) -> Result<Option<BatchRecord>, StoreError> {
        Ok(self.table.get(key).copied())
    }

    /// No test settles a UETR twice.
    fn find_settled_uetrs(&self, _: BankId, uetrs: &[Uetr], _: u64) -> Result<Vec<bool>, StoreError> {
        Ok(vec![false; uetrs.len()])
    }

    fn screen_batches(&self, batches: &[&SignedBatch]) -> Vec<bool> {
        vec![false; batches.len()]
    }
}

impl DuplicateTable for TestStore {
    fn restore_records(&mut self, first_position: u64, time_ms: u64) -> Result<(), StoreError> {
        for position in self.restore_position.unwrap_or(first_position)..self.entries.len() as u64 {
            self.restore_position = Some(position);
            self.check_position(position)?;
        }
        (self.restore_position, self.restore) = (None, Some((first_position, time_ms)));
        Ok(())
    }

    fn get_restore_position(&self) -> Option<u64> {
        self.restore_position
    }

    fn restore_fetched_records(&mut self, entries: &EncodedEntries) -> Result<(), StoreError> {
        self.restore_position = self.restore_position.map(|position| position + entries.len() as u64);
        Ok(())
    }
}
