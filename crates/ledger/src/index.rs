//! The duplicate table as execution sees it: the batch ids and the UETRs that are taken.

use std::{
    convert::Infallible,
    hash::BuildHasher,
    sync::{Arc, LazyLock},
};

use foldhash::{HashMap, fast::RandomState};
use hashbrown::HashTable;
use meridel_types::{BankId, BatchKey, BatchPart, BatchRecord, BloomFilter, DAY_MS, SignedBatch, Uetr};

use crate::{SerialWorkers, Workers};

/// The duplicate table as of the state that an item is checked against.
pub trait BatchIndex {
    type Error;

    fn find_batch_record(&self, key: &BatchKey) -> Result<Option<BatchRecord>, Self::Error>;

    /// Like [`Self::find_batch_record`] for each of `keys`. A table on disk reads them together.
    fn find_batch_records(&self, keys: &[BatchKey]) -> Result<Vec<Option<BatchRecord>>, Self::Error> {
        keys.iter().map(|key| self.find_batch_record(key)).collect()
    }

    /// Returns for each of `uetrs` whether `debtor` has settled it within the window that ends at `time_ms`.
    fn find_settled_uetrs(
        &self,
        debtor: BankId,
        uetrs: &[Uetr],
        time_ms: u64,
    ) -> Result<Vec<bool>, Self::Error>;

    /// Returns true for each batch whose id and UETRs certainly have no record. It reads no disk, so it may
    /// return false for any batch.
    fn screen_batches(&self, batches: &[&SignedBatch]) -> Vec<bool>;

    /// Returns the threads of the execution that reads this index.
    fn get_workers(&self) -> &dyn Workers {
        &SerialWorkers
    }
}

/// All blocks share one seed, so that one hash of a UETR serves for a whole branch.
static UETR_HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);

/// A debtor's UETR with its hash.
#[derive(Clone, Copy)]
pub(crate) struct UetrKey {
    debtor: BankId,
    uetr: Uetr,
    hash: u64,
}

impl UetrKey {
    #[inline]
    pub fn new(debtor: BankId, uetr: Uetr) -> Self {
        Self { debtor, uetr, hash: UETR_HASHER.hash_one((debtor, u128::from_le_bytes(uetr.0))) }
    }

    #[inline]
    fn matches(&self, record: &UetrRecord) -> bool {
        self.uetr == record.uetr && self.debtor == record.debtor
    }
}

#[derive(Clone, Copy, Debug)]
struct UetrRecord {
    uetr: Uetr,
    debtor: BankId,
    /// The first day on which the UETR is free again.
    end_day: u32,
}

impl UetrRecord {
    fn to_key(self) -> UetrKey {
        UetrKey::new(self.debtor, self.uetr)
    }

    fn is_live(&self, time_ms: u64) -> bool {
        time_ms / DAY_MS < u64::from(self.end_day)
    }
}

/// Records of the duplicate table in memory.
#[derive(Clone, Debug, Default)]
pub struct BatchRecords {
    pub(crate) batches: HashMap<BatchKey, BatchRecord>,
    /// Appending here misses the processor's cache less often than inserting whole records at random.
    uetrs: Vec<UetrRecord>,
    uetr_indexes: HashTable<u32>,
    /// Rules out most absent UETRs without an unpredictable branch.
    uetr_filter: BloomFilter,
}

impl BatchRecords {
    pub fn get(&self, key: &BatchKey) -> Option<&BatchRecord> {
        self.batches.get(key)
    }

    /// Replaces each of `found`, a result of [`BatchIndex::find_batch_records`] for earlier entries, that has a record here.
    pub fn replace_found_records(&self, keys: &[BatchKey], found: &mut [Option<BatchRecord>]) {
        for (key, found) in std::iter::zip(keys, found) {
            *found = self.get(key).copied().or(*found);
        }
    }

    /// Adds the records of later entries.
    pub fn extend(&mut self, later: Arc<Self>) {
        self.batches.extend(&later.batches);
        // A reverted transfer leaves an end day of 0, which must not replace an earlier record.
        later
            .uetrs
            .iter()
            .filter(|record| record.end_day > 0)
            .for_each(|record| _ = self.replace_uetr(record.to_key(), record.end_day));
    }

    /// Deletes the records that have no effect from `time_ms` on.
    pub fn delete_expired(&mut self, time_ms: u64) {
        self.batches.retain(|_, record| record.is_live(time_ms));
        self.uetr_indexes.clear();
        let live_records =
            std::mem::take(&mut self.uetrs).into_iter().filter(|record| record.is_live(time_ms));
        live_records.for_each(|record| _ = self.replace_uetr(record.to_key(), record.end_day));
    }

    pub(crate) fn reserve(&mut self, batch_count: usize, uetr_count: usize) {
        if self.uetrs.is_empty() {
            self.uetr_filter = BloomFilter::new(uetr_count);
        }
        self.batches.reserve(batch_count);
        self.uetrs.reserve(uetr_count);
        self.uetr_indexes.reserve(uetr_count, |index| self.uetrs[*index as usize].to_key().hash);
    }

    #[inline(always)]
    fn find_uetr_index(&self, key: UetrKey) -> Option<usize> {
        if self.uetr_filter.may_contain(key.hash) { self.search_uetr(key) } else { None }
    }

    #[cold]
    fn search_uetr(&self, key: UetrKey) -> Option<usize> {
        self.uetr_indexes
            .find(key.hash, |index| key.matches(&self.uetrs[*index as usize]))
            .map(|index| *index as usize)
    }

    #[inline(always)]
    pub(crate) fn has_settled_uetr(&self, key: UetrKey, time_ms: u64) -> bool {
        self.find_uetr_index(key).is_some_and(|index| self.uetrs[index].is_live(time_ms))
    }

    /// Sets the end day of a UETR, and returns the previous one. An end day of 0 is the same as no record.
    #[inline(always)]
    pub(crate) fn replace_uetr(&mut self, key: UetrKey, end_day: u32) -> u32 {
        if let Some(index) = self.find_uetr_index(key) {
            return std::mem::replace(&mut self.uetrs[index].end_day, end_day);
        }
        self.uetr_filter.insert(key.hash);
        self.uetr_indexes.insert_unique(key.hash, self.uetrs.len() as u32, |index| {
            self.uetrs[*index as usize].to_key().hash
        });
        self.uetrs.push(UetrRecord { uetr: key.uetr, debtor: key.debtor, end_day });
        0
    }

    /// Adds `layers` to `are_absent`, a result of [`BatchIndex::screen_batches`] for earlier entries.
    pub fn screen_layers(layers: &[&Self], batches: &[&SignedBatch], are_absent: &mut [bool]) {
        let mut layers = layers
            .iter()
            .filter(|records| !records.batches.is_empty() || !records.uetrs.is_empty())
            .peekable();
        if layers.peek().is_none() {
            return;
        }
        let batches = &batches[..are_absent.len()];
        let (mut id_keys, mut uetr_keys) =
            (Vec::with_capacity(batches.len()), Vec::with_capacity(10 * batches.len()));
        for (index, batch) in batches.iter().enumerate() {
            BatchPart::Uetrs.prefetch_after(index, |index| batches.get(index).copied());
            id_keys.push(batch.get_id_key());
            let uetrs = batch.transfers.iter().filter_map(|transfer| transfer.uetr);
            uetr_keys.extend(uetrs.map(|uetr| (UetrKey::new(batch.debtor, uetr), index)));
        }
        // No lookup of a layer depends on another, so their cache misses overlap.
        for records in layers {
            for (key, is_absent) in std::iter::zip(&id_keys, &mut *are_absent) {
                *is_absent &= records.get(key).is_none();
            }
            for (key, index) in &uetr_keys {
                if records.find_uetr_index(*key).is_some() {
                    are_absent[*index] = false;
                }
            }
        }
    }

    /// Adds these records to `are_settled`, a result of [`BatchIndex::find_settled_uetrs`] for earlier entries.
    pub fn mark_settled_uetrs(&self, debtor: BankId, uetrs: &[Uetr], time_ms: u64, are_settled: &mut [bool]) {
        for (uetr, is_settled) in std::iter::zip(uetrs, are_settled) {
            *is_settled |= self.has_settled_uetr(UetrKey::new(debtor, *uetr), time_ms);
        }
    }
}

impl BatchIndex for BatchRecords {
    type Error = Infallible;

    fn find_batch_record(&self, key: &BatchKey) -> Result<Option<BatchRecord>, Infallible> {
        Ok(self.get(key).copied())
    }

    fn find_settled_uetrs(
        &self,
        debtor: BankId,
        uetrs: &[Uetr],
        time_ms: u64,
    ) -> Result<Vec<bool>, Infallible> {
        Ok(uetrs.iter().map(|uetr| self.has_settled_uetr(UetrKey::new(debtor, *uetr), time_ms)).collect())
    }

    fn screen_batches(&self, batches: &[&SignedBatch]) -> Vec<bool> {
        let mut are_absent = vec![true; batches.len()];
        Self::screen_layers(&[self], batches, &mut are_absent);
        are_absent
    }
}
