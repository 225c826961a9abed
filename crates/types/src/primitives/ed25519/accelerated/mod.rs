//! Verification with AVX-512 IFMA or AVX2, from tables of the keys in frequent use, within a memory limit.

mod avx2;
mod backend;
mod ifma;
mod sums;
mod table;
#[cfg(test)]
mod tests;

use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, LazyLock, OnceLock, PoisonError, RwLock, atomic::Ordering},
};

use curve25519_dalek::edwards::CompressedEdwardsY;

use self::{
    backend::Backend,
    table::{Table, count_terms, select_terms},
};
use super::{TableResult, Verifier};
use crate::{SignatureCheck, TableSize};

/// A key gets its table at this many signatures, which cost about as much as building the table.
const MISSES_PER_BUILD: u32 = 16;
/// The signatures that share one field inversion.
const CHUNK_LENGTH: usize = 64;
/// The limit on the memory of all key tables in a process.
const MAX_CACHE_BYTES: usize = 128 << 20;

/// `None` on a processor without AVX2.
pub static TABLE_CACHE: LazyLock<Option<TableCache>> =
    LazyLock::new(|| Backend::detect_all().next().map(|backend| TableCache::new(backend, MAX_CACHE_BYTES)));

#[derive(Default)]
struct KeyTables {
    byte_count: usize,
    by_key: HashMap<[u8; 32], Arc<Table>>,
    /// Oldest first. Evicting the oldest discards the keys of past epochs.
    build_order: VecDeque<[u8; 32]>,
}

pub struct TableCache {
    backend: Backend,
    max_bytes: usize,
    /// By `TableSize`.
    base_tables: [OnceLock<Table>; 2],
    key_tables: RwLock<KeyTables>,
}

impl TableCache {
    fn new(backend: Backend, max_bytes: usize) -> Self {
        Self { backend, max_bytes, base_tables: Default::default(), key_tables: RwLock::default() }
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
        // All voting keys become due in the same certificate, and a table takes a millisecond.
        let mut may_build = true;
        let key_tables: Vec<_> =
            checks.iter().map(|check| self.find_or_build_table(&check.key.0, &mut may_build)).collect();
        let mut terms = Vec::with_capacity(checks.len() * count_terms(TableSize::Small));
        let (mut ranges, mut indexes) = (Vec::with_capacity(checks.len()), Vec::with_capacity(checks.len()));
        for (index, key_table) in key_tables.iter().enumerate() {
            let Some(key_table) = key_table else { continue };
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

    fn find_table(&self, key: &[u8; 32]) -> Option<Arc<Table>> {
        self.key_tables.read().unwrap_or_else(PoisonError::into_inner).by_key.get(key).cloned()
    }

    /// Clears `may_build` when it builds a table.
    fn find_or_build_table(&self, verifier: &Verifier, may_build: &mut bool) -> Option<Arc<Table>> {
        let key = verifier.get_bytes();
        if let Some(table) = self.find_table(&key) {
            return Some(table);
        }
        let miss_count = verifier.0.miss_count.fetch_add(1, Ordering::Relaxed).wrapping_add(1);
        if miss_count < MISSES_PER_BUILD || !std::mem::take(may_build) {
            return None;
        }
        verifier.0.miss_count.store(0, Ordering::Relaxed);
        self.build_table(key, TableSize::Small)
    }

    pub(super) fn precompute_table(&self, key: [u8; 32], size: TableSize) {
        self.get_base_table(size);
        if self.find_table(&key).is_none_or(|table| table.get_size() < size) {
            self.build_table(key, size);
        }
    }

    fn build_table(&self, key: [u8; 32], size: TableSize) -> Option<Arc<Table>> {
        let table =
            Arc::new(Table::build_for_key(&self.backend, CompressedEdwardsY(key).decompress()?, size));
        let mut tables = self.key_tables.write().unwrap_or_else(PoisonError::into_inner);
        if tables.by_key.get(&key).is_some_and(|other| other.get_size() >= size) {
            return Some(table);
        }
        tables.byte_count += table.get_byte_count();
        match tables.by_key.insert(key, Arc::clone(&table)) {
            Some(smaller) => tables.byte_count -= smaller.get_byte_count(),
            None => tables.build_order.push_back(key),
        }
        while tables.byte_count > self.max_bytes
            && let Some(oldest) = tables.build_order.pop_front()
        {
            tables.byte_count -= tables.by_key.remove(&oldest).map_or(0, |table| table.get_byte_count());
        }
        Some(table)
    }
}
