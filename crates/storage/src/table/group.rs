//! The newest runs of one kind, which share a summary filter and are not merged yet.
//!
//! An absent key costs one cache miss for the whole group, so its runs can wait for a single merge.
//! The summary is only in memory: after a start, those runs are merged like any others.

use std::sync::Arc;

use meridel_types::BloomFilter;

use super::{Key, merge::MAX_SMALL_MERGE_RECORDS};

const MAX_RUN_COUNT: usize = if cfg!(test) { 2 } else { 16 };

pub fn get_summary_hash(key: Key) -> u64 {
    (key >> 64) as u64
}

#[derive(Default)]
pub struct Group {
    pub summary: Arc<BloomFilter>,
    free_run_count: usize,
    free_record_count: usize,
}

impl Group {
    /// Adds the keys of a new run, and returns their summary. If they do not fit, a new group starts.
    pub fn add_run(&mut self, keys: impl ExactSizeIterator<Item = Key>) -> Option<Arc<BloomFilter>> {
        if self.free_run_count == 0 || self.free_record_count < keys.len() {
            let capacity = (MAX_RUN_COUNT * keys.len()).min(MAX_SMALL_MERGE_RECORDS as usize);
            if capacity < 2 * keys.len() {
                *self = Self::default();
                return None;
            }
            // The filter is full only briefly, so it may be too small by then.
            let summary = Arc::new(BloomFilter::new(capacity / 4 * 3));
            *self = Self { summary, free_run_count: MAX_RUN_COUNT, free_record_count: capacity };
        }
        self.free_run_count -= 1;
        self.free_record_count -= keys.len();
        keys.for_each(|key| self.summary.insert(get_summary_hash(key)));
        Some(self.summary.clone())
    }
}
