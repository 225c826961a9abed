//! Verification with AVX-512 IFMA or AVX2, from tables of the keys in frequent use, within a memory limit.

mod avx2;
mod backend;
mod ifma;
mod region;
mod sums;
mod table;
#[cfg(test)]
mod tests;

use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, LazyLock, Mutex, OnceLock, PoisonError, RwLock, atomic::Ordering},
};

use curve25519_dalek::edwards::CompressedEdwardsY;

use self::{
    backend::Backend,
    region::Region,
    table::{Table, count_terms, select_terms},
};
use super::{TableResult, Verifier};
use crate::{PreparedKey, SignatureCheck, TableSize};

/// A key gets its table at this many signatures, which cost about as much as building the table.
const MISSES_PER_BUILD: u32 = 16;
/// The signatures that share one field inversion.
const CHUNK_LENGTH: usize = 64;
/// The limit on the memory of all key tables in a process.
const MAX_CACHE_BYTES: usize = 128 << 20;

/// `None` on a processor without AVX2 and FMA.
pub static TABLE_CACHE: LazyLock<Option<TableCache>> =
    LazyLock::new(|| Backend::detect_all().next().map(|backend| TableCache::new(backend, MAX_CACHE_BYTES)));

#[derive(Default)]
struct KeyTables {
    byte_count: usize,
    by_key: HashMap<[u8; 32], Table>,
    /// Each with the keys that it was built for, oldest first. Evicting the oldest discards the keys of past epochs.
    regions: VecDeque<(Arc<Region>, Vec<[u8; 32]>)>,
}

pub struct TableCache {
    backend: Backend,
    max_bytes: usize,
    /// By `TableSize`.
    base_tables: [OnceLock<Table>; 2],
    key_tables: RwLock<KeyTables>,
    /// Keeps epochs in quick succession from building the same tables.
    precomputation: Mutex<()>,
}

impl TableCache {
    fn new(backend: Backend, max_bytes: usize) -> Self {
        Self {
            backend,
            max_bytes,
            base_tables: Default::default(),
            key_tables: RwLock::default(),
            precomputation: Mutex::default(),
        }
    }

    /// Returns one result for each of `checks`.
    pub(super) fn check(&self, checks: &[SignatureCheck<'_>]) -> Vec<TableResult> {
        let mut results = vec![TableResult::NoTable; checks.len()];
        for (checks, results) in std::iter::zip(checks.chunks(CHUNK_LENGTH), results.chunks_mut(CHUNK_LENGTH))
        {
            self.check_chunk(checks, results);
        }
        results
    }

    fn check_chunk(&self, checks: &[SignatureCheck<'_>], results: &mut [TableResult]) {
        // All voting keys become due in the same certificate, and a table takes 0.2 ms.
        let mut may_build = true;
        // A lookup writes to memory that all verifying threads share, so consecutive checks of one key share it.
        let mut key_tables: Vec<(&Verifier, Option<Table>)> = Vec::new();
        let mut table_indexes = Vec::with_capacity(checks.len());
        for SignatureCheck { key: PreparedKey(verifier), .. } in checks {
            if !matches!(key_tables.last(), Some((last, Some(_))) if Arc::ptr_eq(&last.0, &verifier.0)) {
                key_tables.push((verifier, self.find_or_build_table(verifier, &mut may_build)));
            }
            table_indexes.push(key_tables.len() - 1);
        }
        let mut terms = Vec::with_capacity(checks.len() * count_terms(TableSize::Small));
        let (mut ranges, mut indexes) = (Vec::with_capacity(checks.len()), Vec::with_capacity(checks.len()));
        for (index, table_index) in table_indexes.into_iter().enumerate() {
            let Some(key_table) = &key_tables[table_index].1 else { continue };
            results[index] = TableResult::Mismatch;
            let start = terms.len();
            if select_terms(self.get_base_table(key_table.get_size()), key_table, &checks[index], &mut terms)
            {
                ranges.push(start..terms.len());
                indexes.push(index);
            }
        }
        let sums = Vec::from_iter(ranges.into_iter().map(|range| &terms[range]));
        if sums.is_empty() {
            return;
        }
        for (index, encoding) in std::iter::zip(indexes, self.backend.compute_sums(&sums)) {
            if encoding == checks[index].signature.0[..32] {
                results[index] = TableResult::Valid;
            }
        }
    }

    fn get_base_table(&self, size: TableSize) -> &Table {
        self.base_tables[size as usize].get_or_init(|| Table::build_for_base(&self.backend, size))
    }

    fn find_table(&self, key: &[u8; 32]) -> Option<Table> {
        self.key_tables.read().unwrap_or_else(PoisonError::into_inner).by_key.get(key).cloned()
    }

    /// Clears `may_build` when it builds a table.
    fn find_or_build_table(&self, verifier: &Verifier, may_build: &mut bool) -> Option<Table> {
        let key = verifier.get_bytes();
        if let Some(table) = self.find_table(&key) {
            return Some(table);
        }
        let miss_count = verifier.0.miss_count.fetch_add(1, Ordering::Relaxed).wrapping_add(1);
        if miss_count < MISSES_PER_BUILD || !std::mem::take(may_build) {
            return None;
        }
        verifier.0.miss_count.store(0, Ordering::Relaxed);
        self.build_tables(&[key], TableSize::Small).pop()
    }

    pub(super) fn precompute_tables(&self, keys: &[[u8; 32]], size: TableSize) {
        let _guard = self.precomputation.lock().unwrap_or_else(PoisonError::into_inner);
        self.get_base_table(size);
        let is_missing = |key: &[u8; 32]| self.find_table(key).is_none_or(|table| table.get_size() < size);
        self.build_tables(&Vec::from_iter(keys.iter().copied().filter(is_missing)), size);
    }

    /// Skips a key that is no curve point.
    fn build_tables(&self, keys: &[[u8; 32]], size: TableSize) -> Vec<Table> {
        let (keys, points): (Vec<_>, Vec<_>) =
            keys.iter().filter_map(|key| Some((*key, CompressedEdwardsY(*key).decompress()?))).unzip();
        if keys.is_empty() {
            return Vec::new();
        }
        let built_tables = Table::build_for_keys(&self.backend, &points, size);
        let tables = &mut *self.key_tables.write().unwrap_or_else(PoisonError::into_inner);
        for (key, table) in std::iter::zip(&keys, &built_tables) {
            if tables.by_key.get(key).is_none_or(|other| other.get_size() < size) {
                tables.by_key.insert(*key, table.clone());
            }
        }
        let region = built_tables[0].get_region();
        tables.byte_count += region.get_byte_count();
        tables.regions.push_back((Arc::clone(region), keys));
        while tables.byte_count > self.max_bytes
            && let Some((region, keys)) = tables.regions.pop_front()
        {
            tables.byte_count -= region.get_byte_count();
            for key in keys {
                if tables.by_key.get(&key).is_some_and(|table| Arc::ptr_eq(table.get_region(), &region)) {
                    tables.by_key.remove(&key);
                }
            }
        }
        built_tables
    }
}
