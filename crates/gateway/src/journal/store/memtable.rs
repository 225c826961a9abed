//! The changes that are in the log and in no run yet.

use std::{
    collections::{BTreeMap, btree_map},
    ops::{Bound, Range},
};

use foldhash::HashSet;

use super::{
    entry::{Key, Kind, write_entry},
    filter::KeyHash,
};
use crate::journal::keys::get_search_key;

/// The memory of a key in its map, with the map's unused space.
const KEY_OVERHEAD_BYTES: usize = 128;

/// The range of a value in `Memtable::log`, or `None` for a tombstone.
pub type Slot = Option<Range<u32>>;

pub struct Memtable {
    /// Every change in its order, as the log stores it.
    log: Vec<u8>,
    /// By the first byte of the key.
    tables: Vec<BTreeMap<Key, Slot>>,
    /// Has the hash of each search key, which saves a search for an absent one its cache misses.
    hashes: HashSet<KeyHash>,
    key_count: usize,
}

impl Default for Memtable {
    fn default() -> Self {
        Self { log: Vec::new(), tables: vec![BTreeMap::new(); 256], hashes: HashSet::default(), key_count: 0 }
    }
}

impl Memtable {
    /// Returns an empty one that can grow as large as this one without a reallocation.
    pub fn build_successor(&self) -> Self {
        let hashes = HashSet::with_capacity_and_hasher(self.hashes.len(), Default::default());
        Self { log: Vec::with_capacity(self.log.len() + self.log.len() / 4), hashes, ..Self::default() }
    }

    pub fn get_log(&self) -> &[u8] {
        &self.log
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        self.log.len() + self.key_count * KEY_OVERHEAD_BYTES
    }

    pub fn get_value(&self, range: &Range<u32>) -> &[u8] {
        &self.log[range.start as usize..range.end as usize]
    }

    /// Returns the tables that have a key, in the order of their keys.
    pub fn list_tables(&self) -> impl Iterator<Item = &BTreeMap<Key, Slot>> {
        self.tables.iter().filter(|table| !table.is_empty())
    }

    /// `hash` is that of the search key.
    pub fn find_slot(&self, key: &[u8], hash: KeyHash) -> Option<&Slot> {
        self.select_table(key, Some(hash))?.get(key)
    }

    /// Returns the keys of one table from `start` on, unless none can have the search key with `hash`.
    pub fn find_range(&self, start: &[u8], hash: Option<KeyHash>) -> Option<btree_map::Range<'_, Key, Slot>> {
        Some(self.select_table(start, hash)?.range::<[u8], _>((Bound::Included(start), Bound::Unbounded)))
    }

    fn select_table(&self, key: &[u8], hash: Option<KeyHash>) -> Option<&BTreeMap<Key, Slot>> {
        let table = &self.tables[usize::from(key[0])];
        (!table.is_empty() && hash.is_none_or(|hash| self.hashes.contains(&hash))).then_some(table)
    }

    /// `None` inserts a tombstone.
    pub fn insert_value(&mut self, key: &[u8], value: Option<&[u8]>) {
        let kind = if value.is_some() { Kind::Inline } else { Kind::Tombstone };
        let Range { start, end } = write_entry(&mut self.log, key, kind, value.unwrap_or_default());
        let convert =
            |offset| u32::try_from(offset).expect("the store replaces a memtable long before 4 GiB");
        let slot = value.map(|_| convert(start)..convert(end));
        if self.tables[usize::from(key[0])].insert(Key::from_slice(key), slot).is_none() {
            self.hashes.insert(KeyHash::new(get_search_key(key)));
            self.key_count += 1;
        }
    }

    /// Deletes a key that no older layer has, and so needs no tombstone.
    pub fn erase_key(&mut self, key: &[u8]) {
        if self.tables[usize::from(key[0])].remove(key).is_some() {
            write_entry(&mut self.log, key, Kind::Tombstone, &[]);
            self.key_count -= 1;
        }
    }
}
