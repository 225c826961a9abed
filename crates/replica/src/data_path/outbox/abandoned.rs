//! The batches that have left this node and that it no longer holds. They may still commit.

use std::collections::{BTreeSet, VecDeque};

use meridel_types::Hash;

/// More than the own bank can have open.
const MAX_BATCH_COUNT: usize = 65_536;

/// The content hashes of the newest ones.
#[derive(Debug, Default)]
pub(super) struct AbandonedBatches {
    hashes: BTreeSet<Hash>,
    insertion_order: VecDeque<Hash>,
}

impl AbandonedBatches {
    pub fn insert_hash(&mut self, content_hash: Hash) {
        if self.hashes.insert(content_hash) {
            self.insertion_order.push_back(content_hash);
        }
        if let Some(oldest) = self.insertion_order.pop_front_if(|_| self.hashes.len() > MAX_BATCH_COUNT) {
            self.hashes.remove(&oldest);
        }
    }

    pub fn contains_hash(&self, content_hash: Hash) -> bool {
        self.hashes.contains(&content_hash)
    }
}
