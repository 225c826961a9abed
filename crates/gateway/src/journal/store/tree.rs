//! The layers of the store as one ordered map: two memtables and the runs.

use std::{ops::Range, sync::Arc};

use anyhow::Result;
use smallvec::SmallVec;

use super::{
    block::BlockCache,
    cursor::{LayerCursor, visit_entries},
    entry::{Key, Kind, read_entry},
    filter::KeyHash,
    memtable::Memtable,
    run::Run,
    run_set::RunSet,
};
use crate::journal::keys::{find_search_key, get_search_key, is_hashed};

const CACHE_BYTES: usize = 64 << 20;
/// A scan that starts with this many tombstones remembers them.
const MIN_SKIPPED_COUNT: usize = if cfg!(test) { 2 } else { 32 };

pub struct Tree {
    pub active: Memtable,
    /// The memtable before `active`. It stays after its run is written, since it has the payments in flight.
    pub frozen: Arc<Memtable>,
    pub runs: RunSet,
    cache: BlockCache,
    /// By table: keys of which none has a value. Pruning would otherwise scan all its earlier tombstones.
    empty_ranges: Vec<Option<Range<Key>>>,
}

impl Tree {
    pub fn new(runs: Vec<Arc<Run>>) -> Self {
        let (cache, empty_ranges) = (BlockCache::new(CACHE_BYTES), vec![None; 256]);
        Self {
            active: Memtable::default(),
            frozen: Arc::default(),
            runs: RunSet::new(runs),
            cache,
            empty_ranges,
        }
    }

    /// Passes the value of `key` to `visit`, if it has one.
    pub fn find_value<T>(&self, key: &[u8], visit: impl FnOnce(&[u8]) -> T) -> Result<Option<T>> {
        let hash = KeyHash::new(get_search_key(key));
        for memtable in [&self.active, &self.frozen] {
            if let Some(value) = memtable.find_value(key, hash) {
                return Ok(value.map(visit));
            }
        }
        for run in self.runs.select_runs(key, Some(hash))? {
            if let Some(cursor) = run.seek(key, &self.cache)?.filter(|cursor| cursor.get_key() == key) {
                return Ok(cursor.read_value()?.map(|value| visit(&value)));
            }
        }
        Ok(None)
    }

    /// Passes the records whose keys start with `prefix` to `visit`, in the order of their keys.
    pub fn visit_prefix(
        &self,
        prefix: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<()>,
    ) -> Result<()> {
        let visit_entry = |cursor: &LayerCursor| {
            let key = cursor.get_key();
            if !key.starts_with(prefix) {
                return Ok(false);
            }
            cursor.visit_value(|value| visit(key, value))?.transpose().map(|_| true)
        };
        self.visit_layers(prefix, find_search_key(prefix).map(KeyHash::new), visit_entry)
    }

    /// Passes the records of `start..end` in the table of `start` to `visit`, while it returns true.
    pub fn visit_range(
        &mut self,
        start: &[u8],
        end: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<bool>,
    ) -> Result<()> {
        let known = self.empty_ranges[usize::from(start[0])].as_ref();
        let known = known.filter(|range| range.start.as_slice() <= start && start < range.end.as_slice());
        let (mut skipped_count, mut empty_end, mut has_value) = (0, Key::new(), false);
        let visit_entry = |cursor: &LayerCursor| {
            let key = cursor.get_key();
            has_value |= !cursor.is_tombstone();
            if !has_value {
                (skipped_count, empty_end) = (skipped_count + 1, Key::from_slice(key));
            }
            Ok(key < end && cursor.visit_value(|value| visit(key, value))?.unwrap_or(Ok(true))?)
        };
        self.visit_layers(known.map_or(start, |range| &range.end), None, visit_entry)?;
        if skipped_count >= MIN_SKIPPED_COUNT {
            let empty_start = known.map_or_else(|| Key::from_slice(start), |range| range.start.clone());
            self.empty_ranges[usize::from(start[0])] = Some(empty_start..empty_end);
        }
        Ok(())
    }

    fn visit_layers(
        &self,
        start: &[u8],
        hash: Option<KeyHash>,
        visit: impl FnMut(&LayerCursor) -> Result<bool>,
    ) -> Result<()> {
        let (runs, mut cursors) = (self.runs.select_runs(start, hash)?, SmallVec::new());
        for memtable in [&self.active, &self.frozen] {
            if let Some(cursor) = memtable.list_entries(start, hash).and_then(LayerCursor::from_entries) {
                cursors.push(cursor);
            }
        }
        for run in runs {
            cursors.extend(run.seek(start, &self.cache)?.map(LayerCursor::Run));
        }
        visit_entries(&mut cursors, visit)
    }

    pub fn put_value(&mut self, key: &[u8], value: &[u8]) {
        if let Some(range) = &mut self.empty_ranges[usize::from(key[0])]
            && (range.start.as_slice()..range.end.as_slice()).contains(&key)
        {
            range.end = Key::from_slice(key);
        }
        self.active.insert_value(key, Some(value));
    }

    /// Reads no block of a run, so it may leave a tombstone for a key that had no value.
    pub fn remove_key(&mut self, key: &[u8]) -> Result<()> {
        let hash = KeyHash::new(get_search_key(key));
        if is_hashed(key) {
            let is_in_memory = self.active.has_hash(key[0], hash) || self.frozen.has_hash(key[0], hash);
            if is_in_memory || !self.runs.select_runs(key, Some(hash))?.is_empty() {
                self.active.insert_value(key, None);
            }
            return Ok(());
        }
        let needs_tombstone = match self.frozen.find_value(key, hash) {
            Some(value) => value.is_some(),
            None => !self.runs.select_runs(key, Some(hash))?.is_empty(),
        };
        if !needs_tombstone {
            self.active.erase_key(key);
        } else if self.active.find_value(key, hash) != Some(None) {
            self.active.insert_value(key, None);
        }
        Ok(())
    }

    /// Applies a part of [`Memtable::get_log`].
    pub fn apply_log(&mut self, log: &[u8]) -> Result<()> {
        let mut offset = 0;
        while let Some(entry) = read_entry(log, offset)? {
            offset = entry.value.end;
            match entry.kind {
                Kind::Tombstone => self.remove_key(&log[entry.key])?,
                Kind::Inline | Kind::Pointer => self.put_value(&log[entry.key], &log[entry.value]),
            }
        }
        Ok(())
    }
}
