//! The changes that are in the log and in no run yet.

use std::{
    collections::{BTreeMap, btree_map},
    ops::{Bound, Range},
};

use foldhash::HashMap;
use smallvec::SmallVec;

use super::{
    entry::{Key, Kind, write_entry},
    filter::KeyHash,
};
use crate::journal::keys::{get_search_key, is_hashed};

/// The memory of a key in its index, with the index's unused space.
const KEY_OVERHEAD_BYTES: usize = 64;

/// The range of a value in `Memtable::log`, or `None` for a tombstone.
type Slot = Option<Range<u32>>;
/// A key, and its value unless it is deleted.
pub type MemoryEntry<'a> = (&'a [u8], Option<&'a [u8]>);

/// The keys of one table.
#[derive(Clone, Default)]
struct Index {
    ordered: BTreeMap<Key, Slot>,
    /// For a table of random keys, where a tree would take several cache misses: each search key's last change.
    last_changes: HashMap<KeyHash, u32>,
    changes: Vec<Change>,
}

#[derive(Clone)]
struct Change {
    key: Range<u32>,
    slot: Slot,
    /// The one before it with the same hash.
    previous: Option<u32>,
}

pub struct Memtable {
    /// Every change in its order, as the log stores it.
    log: Vec<u8>,
    /// By the first byte of the key.
    indexes: Vec<Index>,
    key_count: usize,
}

/// Entries in the order of their keys.
pub enum MemoryEntries<'a> {
    Ordered(&'a Memtable, btree_map::Range<'a, Key, Slot>),
    Sorted(smallvec::IntoIter<[MemoryEntry<'a>; 1]>),
}

impl<'a> Iterator for MemoryEntries<'a> {
    type Item = MemoryEntry<'a>;

    fn next(&mut self) -> Option<Self::Item> {
        match self {
            Self::Ordered(memtable, range) => {
                range.next().map(|(key, slot)| (&key[..], memtable.get_value(slot)))
            }
            Self::Sorted(entries) => entries.next(),
        }
    }
}

impl Default for Memtable {
    fn default() -> Self {
        Self { log: Vec::new(), indexes: vec![Index::default(); 256], key_count: 0 }
    }
}

fn convert_range(Range { start, end }: Range<usize>) -> Range<u32> {
    start as u32..u32::try_from(end).expect("the store replaces a memtable long before 4 GiB")
}

impl Memtable {
    /// Returns an empty one that can grow as large as this one without a reallocation.
    pub fn build_successor(&self) -> Self {
        let add_margin = |length: usize| length + length / 4;
        let build_index = |index: &Index| Index {
            ordered: BTreeMap::new(),
            last_changes: HashMap::with_capacity_and_hasher(index.last_changes.len(), Default::default()),
            changes: Vec::with_capacity(add_margin(index.changes.len())),
        };
        let indexes = self.indexes.iter().map(build_index).collect();
        Self { log: Vec::with_capacity(add_margin(self.log.len())), indexes, key_count: 0 }
    }

    pub fn get_log(&self) -> &[u8] {
        &self.log
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        self.log.len() + self.key_count * KEY_OVERHEAD_BYTES
    }

    fn get_bytes(&self, range: &Range<u32>) -> &[u8] {
        &self.log[range.start as usize..range.end as usize]
    }

    fn get_value(&self, slot: &Slot) -> Option<&[u8]> {
        slot.as_ref().map(|range| self.get_bytes(range))
    }

    /// Returns the changes whose search keys have `hash`, the newest first.
    fn list_changes<'a>(&'a self, index: &'a Index, hash: KeyHash) -> impl Iterator<Item = MemoryEntry<'a>> {
        let get_change = |number: u32| &index.changes[number as usize];
        let last = index.last_changes.get(&hash).copied().map(get_change);
        std::iter::successors(last, move |change| change.previous.map(get_change))
            .map(|change| (self.get_bytes(&change.key), self.get_value(&change.slot)))
    }

    /// The inner `None` is a tombstone. `hash` is that of the search key.
    pub fn find_value(&self, key: &[u8], hash: KeyHash) -> Option<Option<&[u8]>> {
        let index = &self.indexes[usize::from(key[0])];
        if index.changes.is_empty() {
            return index.ordered.get(key).map(|slot| self.get_value(slot));
        }
        self.list_changes(index, hash).find(|&(other, _)| other == key).map(|(_, value)| value)
    }

    /// Whether a hashed table has a key whose search key has `hash`.
    pub fn has_hash(&self, table: u8, hash: KeyHash) -> bool {
        self.indexes[usize::from(table)].last_changes.contains_key(&hash)
    }

    /// Returns the entries of one table from `start` on. With `hash`, those with other search keys may be
    /// missing. Without it, a hashed table is sorted for the call.
    pub fn list_entries(&self, start: &[u8], hash: Option<KeyHash>) -> Option<MemoryEntries<'_>> {
        let index = &self.indexes[usize::from(start[0])];
        if !index.ordered.is_empty() {
            let range = index.ordered.range::<[u8], _>((Bound::Included(start), Bound::Unbounded));
            return Some(MemoryEntries::Ordered(self, range));
        }
        if hash.is_some_and(|hash| !index.last_changes.contains_key(&hash)) {
            return None;
        }
        let is_included = |&(key, _): &MemoryEntry| key >= start;
        let mut entries: SmallVec<_> = match hash {
            Some(hash) => self.list_changes(index, hash).filter(is_included).collect(),
            None => {
                let convert = |change: &Change| (self.get_bytes(&change.key), self.get_value(&change.slot));
                index.changes.iter().rev().map(convert).filter(is_included).collect()
            }
        };
        // The sort is stable, so the newest change of each key remains.
        entries.sort_by_key(|&(key, _)| key);
        entries.dedup_by_key(|&mut (key, _)| key);
        Some(MemoryEntries::Sorted(entries.into_iter()))
    }

    /// `None` inserts a tombstone.
    pub fn insert_value(&mut self, key: &[u8], value: Option<&[u8]>) {
        let kind = if value.is_some() { Kind::Inline } else { Kind::Tombstone };
        let range = write_entry(&mut self.log, key, kind, value.unwrap_or_default());
        let key_range = convert_range(range.start - key.len()..range.start);
        let (index, slot) = (&mut self.indexes[usize::from(key[0])], value.map(|_| convert_range(range)));
        if is_hashed(key) {
            let previous =
                index.last_changes.insert(KeyHash::new(get_search_key(key)), index.changes.len() as u32);
            index.changes.push(Change { key: key_range, slot, previous });
            self.key_count += 1;
        } else {
            self.key_count += usize::from(index.ordered.insert(Key::from_slice(key), slot).is_none());
        }
    }

    /// Deletes a key of a table that is not hashed. No older layer may have it.
    pub fn erase_key(&mut self, key: &[u8]) {
        if self.indexes[usize::from(key[0])].ordered.remove(key).is_some() {
            write_entry(&mut self.log, key, Kind::Tombstone, &[]);
            self.key_count -= 1;
        }
    }
}
