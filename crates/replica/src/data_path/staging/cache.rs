//! The staged batches that this node holds, and the leader's state of each.

use meridel_types::{BatchKey, Hash, SignedBatch};

use crate::data_path::lanes::LARGE_BATCH_RETENTION_US;

/// The leader spreads at most this many batches at once, so every voter has room for them.
pub(super) const MAX_STAGED_COUNT: usize = 8;

/// Names a staged batch. It covers the conditions and the signature too, because a block's payload hash does.
pub fn compute_batch_hash(batch: &SignedBatch) -> Hash {
    crate::extend_hash(&Hash::ZERO, &batch.compute_signing_digest(), batch)
}

/// The state lasts for one view. At a follower every batch is `Unchecked`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    Unchecked,
    /// `due_us` is when it may be proposed, once a quorum holds it.
    Spreading {
        since_us: u64,
        due_us: Option<u64>,
    },
    Proposed {
        height: u64,
    },
    /// The batch has committed or has been refused. If it is still offered at `until_us`, it is checked again.
    Inactive {
        until_us: u64,
    },
}

#[derive(Debug)]
pub(super) struct CachedBatch {
    pub hash: Hash,
    pub batch: SignedBatch,
    pub state: State,
    /// The leader's inventory lists it.
    pub is_listed: bool,
    listed_us: u64,
}

#[derive(Debug, Default)]
pub(super) struct Cache {
    /// In the order of arrival.
    pub batches: Vec<CachedBatch>,
}

impl Cache {
    pub fn find_batch(&self, hash: &Hash) -> Option<&SignedBatch> {
        self.batches.iter().find(|cached| cached.hash == *hash).map(|cached| &cached.batch)
    }

    pub fn is_listed(&self, hash: &Hash) -> bool {
        self.batches.iter().any(|cached| cached.is_listed && cached.hash == *hash)
    }

    /// Returns true if the leader spreads a batch with the id `key`, or has proposed it.
    pub fn is_in_progress(&self, key: &BatchKey) -> bool {
        self.batches.iter().any(|cached| {
            cached.is_listed
                && matches!(cached.state, State::Spreading { .. } | State::Proposed { .. })
                && cached.batch.get_id_key() == *key
        })
    }

    pub fn has_capacity(&self) -> bool {
        self.batches.iter().filter(|cached| cached.is_listed).count() < MAX_STAGED_COUNT
    }

    /// Evicts an unlisted batch if necessary. Returns false if `batch` is held already, or if all are listed.
    pub fn insert_batch(&mut self, hash: Hash, batch: SignedBatch, state: State, now_us: u64) -> bool {
        if !self.has_capacity() || self.find_batch(&hash).is_some() {
            return false;
        }
        if self.batches.len() == MAX_STAGED_COUNT {
            let oldest = self.batches.iter().min_by_key(|cached| (cached.is_listed, cached.listed_us));
            let oldest_hash = oldest.map(|cached| cached.hash);
            self.batches.retain(|cached| Some(cached.hash) != oldest_hash);
        }
        self.batches.push(CachedBatch { hash, batch, state, is_listed: true, listed_us: now_us });
        true
    }

    pub fn update_listing(&mut self, is_listed: impl Fn(&CachedBatch) -> bool, now_us: u64) {
        self.batches.retain_mut(|cached| {
            cached.is_listed = is_listed(cached);
            if cached.is_listed {
                cached.listed_us = now_us;
            }
            now_us < cached.listed_us + LARGE_BATCH_RETENTION_US
        });
    }

    /// Returns the index of the first batch that may be proposed now, and whose predecessor is not still spreading.
    pub fn find_due_index(&self, now_us: u64) -> Option<usize> {
        let mut spreading_keys = Vec::new();
        self.batches.iter().position(|CachedBatch { batch, state, is_listed, .. }| {
            let (State::Spreading { due_us, .. }, true) = (state, is_listed) else { return false };
            let is_waiting = batch.get_predecessor_key().is_some_and(|key| spreading_keys.contains(&key));
            spreading_keys.push(batch.get_id_key());
            !is_waiting && due_us.is_some_and(|due_us| now_us >= due_us)
        })
    }
}
