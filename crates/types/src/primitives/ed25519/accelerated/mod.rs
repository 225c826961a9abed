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

use curve25519_dalek::{constants::ED25519_BASEPOINT_POINT, edwards::CompressedEdwardsY};

use self::{
    backend::Backend,
    table::{BaseTable, KeyTable, Table, select_terms},
};
use super::{TableResult, Verifier};
use crate::SignatureCheck;

/// A key gets its table at this many signatures, which cost about as much as building the table.
const MISSES_PER_BUILD: u32 = 16;
/// The signatures that share one field inversion.
const CHUNK_LENGTH: usize = 64;
/// The limit on the memory of all key tables in a process.
const MAX_CACHE_BYTES: usize = 128 << 20;

/// `None` on a processor without AVX2.
pub static TABLE_CACHE: LazyLock<Option<TableCache>> =
    LazyLock::new(|| Backend::detect_all().next().map(|backend| TableCache::new(backend, MAX_CACHE_BYTES)));

struct KeyTables {
    by_key: HashMap<[u8; 32], Arc<KeyTable>>,
    /// Oldest first. Evicting the oldest discards the keys of past epochs.
    build_order: VecDeque<[u8; 32]>,
}

pub struct TableCache {
    backend: Backend,
    max_table_count: usize,
    base_table: OnceLock<BaseTable>,
    key_tables: RwLock<KeyTables>,
}

impl TableCache {
    fn new(backend: Backend, max_bytes: usize) -> Self {
        Self {
            backend,
            max_table_count: max_bytes / KeyTable::BYTE_COUNT,
            base_table: OnceLock::new(),
            key_tables: RwLock::new(KeyTables { by_key: HashMap::new(), build_order: VecDeque::new() }),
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
        // All voting keys become due in the same certificate, and a table takes a millisecond.
        let mut may_build = true;
        let key_tables: Vec<_> =
            checks.iter().map(|check| self.find_or_build_table(&check.key.0, &mut may_build)).collect();
        let (mut sums, mut indexes) = (Vec::with_capacity(checks.len()), Vec::with_capacity(checks.len()));
        for (index, key_table) in key_tables.iter().enumerate() {
            let Some(key_table) = key_table else { continue };
            results[index] = TableResult::Mismatch;
            if let Some(terms) = select_terms(self.get_base_table(), key_table, &checks[index]) {
                sums.push(terms);
                indexes.push(index);
            }
        }
        if sums.is_empty() {
            return;
        }
        for (index, encoding) in std::iter::zip(indexes, self.backend.compute_sums(&sums)) {
            if encoding == checks[index].signature.0[..32] {
                results[index] = TableResult::Valid;
            }
        }
    }

    fn get_base_table(&self) -> &BaseTable {
        self.base_table.get_or_init(|| Table::build(&self.backend, ED25519_BASEPOINT_POINT))
    }

    fn find_table(&self, key: &[u8; 32]) -> Option<Arc<KeyTable>> {
        self.key_tables.read().unwrap_or_else(PoisonError::into_inner).by_key.get(key).cloned()
    }

    /// Clears `may_build` when it builds a table.
    fn find_or_build_table(&self, verifier: &Verifier, may_build: &mut bool) -> Option<Arc<KeyTable>> {
        let key = verifier.get_bytes();
        if let Some(table) = self.find_table(&key) {
            return Some(table);
        }
        let miss_count = verifier.0.miss_count.fetch_add(1, Ordering::Relaxed).wrapping_add(1);
        if miss_count < MISSES_PER_BUILD || !std::mem::take(may_build) {
            return None;
        }
        verifier.0.miss_count.store(0, Ordering::Relaxed);
        self.build_table(key)
    }

    pub(super) fn precompute_table(&self, key: [u8; 32]) {
        self.get_base_table();
        if self.find_table(&key).is_none() {
            self.build_table(key);
        }
    }

    fn build_table(&self, key: [u8; 32]) -> Option<Arc<KeyTable>> {
        let table = Arc::new(Table::build(&self.backend, -CompressedEdwardsY(key).decompress()?));
        let mut tables = self.key_tables.write().unwrap_or_else(PoisonError::into_inner);
        if tables.by_key.insert(key, Arc::clone(&table)).is_none() {
            tables.build_order.push_back(key);
        }
        if tables.by_key.len() > self.max_table_count
            && let Some(oldest) = tables.build_order.pop_front()
        {
            tables.by_key.remove(&oldest);
        }
        Some(table)
    }
}
