//! A Bloom filter over the keys of many runs, so that an absent key costs one cache miss for all of them.
//!
//! It is only in memory. A merge keeps it if all inputs share it.

use std::sync::{Arc, PoisonError, RwLock};

use memmap2::MmapMut;
use meridel_types::BloomFilter;

use super::{Key, filter::allocate_huge_pages, lookup::split_passes};
use crate::error::{Error, Result};

const WORD_BYTES: usize = size_of::<u64>();
const BYTES_PER_KEY: u64 = 2;
/// The most keys that are inserted under one lock, which bounds the wait of a lookup.
const LOCKED_KEY_COUNT: usize = 512;
/// A new summary has room for this many times the records of its kind, so few summaries cover them all.
const GROWTH_FACTOR: u64 = 4;
/// A new summary also has room for this many runs.
const MIN_RUN_COUNT: u64 = if cfg!(test) { 4 } else { 64 };
/// The limits on its size, which otherwise is an eighth of the memory that the filters leave.
const SIZE_LIMITS: (u64, u64) = (24 << 20, 256 << 20);

pub struct Summary(RwLock<MmapMut>);

fn locate_bits(key: Key, word_count: usize) -> (usize, u64) {
    BloomFilter::compute_address((key >> 64) as u64, word_count)
}

/// Loads the words of `keys` in a loop so tight that many cache misses are in flight at once.
fn load_words(words: &[[u8; WORD_BYTES]], keys: &[Key]) {
    std::hint::black_box(keys.iter().fold(0, |sum, key| sum ^ words[locate_bits(*key, words.len()).0][0]));
}

impl Summary {
    fn allocate(capacity: u64) -> Result<Self> {
        let byte_count = (capacity * BYTES_PER_KEY).next_multiple_of(WORD_BYTES as u64);
        let mut memory = allocate_huge_pages(byte_count).map_err(|error| {
            Error::Failed(format!("cannot allocate a summary of {byte_count} bytes: {error}"))
        })?;
        // Page faults under the lock would stall lookups.
        memory.fill(0);
        Ok(Self(RwLock::new(memory)))
    }

    fn insert_keys(&self, keys: &[Key]) {
        for keys in keys.chunks(LOCKED_KEY_COUNT) {
            // The cache misses happen under the shared lock.
            load_words(self.0.read().unwrap_or_else(PoisonError::into_inner).as_chunks().0, keys);
            let mut memory = self.0.write().unwrap_or_else(PoisonError::into_inner);
            let (words, _) = memory.as_chunks_mut::<WORD_BYTES>();
            for key in keys {
                let (index, bits) = locate_bits(*key, words.len());
                words[index] = (u64::from_ne_bytes(words[index]) | bits).to_ne_bytes();
            }
        }
    }

    /// Returns the indexes of the keys that are not ruled out.
    pub fn select_keys(&self, keys: &[Key]) -> Vec<usize> {
        let mut indexes = Vec::new();
        for (start, keys) in split_passes(keys) {
            let memory = self.0.read().unwrap_or_else(PoisonError::into_inner);
            let (words, _) = memory.as_chunks::<WORD_BYTES>();
            load_words(words, keys);
            for (key_index, key) in std::iter::zip(start.., keys) {
                let (index, bits) = locate_bits(*key, words.len());
                if u64::from_ne_bytes(words[index]) & bits == bits {
                    indexes.push(key_index);
                }
            }
        }
        indexes
    }
}

/// The summary that takes the new runs of one kind.
#[derive(Default)]
pub struct OpenSummary {
    summary: Option<Arc<Summary>>,
    free_count: u64,
}

impl OpenSummary {
    /// Adds the `keys` of a new run, and returns their summary. If they do not fit, a new one starts, whose size
    /// follows the `record_count` of the kind and the `spare_bytes` of the filters' memory.
    pub fn add_run(
        &mut self,
        keys: &[Key],
        record_count: u64,
        spare_bytes: u64,
    ) -> Result<Option<Arc<Summary>>> {
        let key_count = keys.len() as u64;
        if self.free_count < key_count {
            let max_count = (spare_bytes / 8).clamp(SIZE_LIMITS.0, SIZE_LIMITS.1) / BYTES_PER_KEY;
            let capacity = (MIN_RUN_COUNT * key_count).max(GROWTH_FACTOR * record_count).min(max_count);
            *self = match capacity >= 2 * key_count {
                true => Self { summary: Some(Arc::new(Summary::allocate(capacity)?)), free_count: capacity },
                false => Self::default(),
            };
        }
        self.free_count = self.free_count.saturating_sub(key_count);
        self.summary.iter().for_each(|summary| summary.insert_keys(keys));
        Ok(self.summary.clone())
    }
}
