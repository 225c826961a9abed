//! Puts staged batches into the leader's blocks, and names them by hash in its proposals.

use std::sync::Arc;

use meridel_types::{Hash, Item, Payload};

use super::{
    RECHECK_DELAY_US, Staging,
    cache::{CachedBatch, MAX_STAGED_COUNT, State, compute_batch_hash},
};
use crate::{Proposal, Relayed, SizeClass, StagedProposal};

/// Returns `proposal`, which must lack a justification, with the batches of `hashes` named instead of included.
pub(crate) fn omit_staged_batches(proposal: &Arc<Proposal>, hashes: &[Hash]) -> Relayed {
    if hashes.is_empty() {
        return Relayed::Proposal(Arc::clone(proposal));
    }
    let (mut items, mut batches) = (Vec::new(), Vec::new());
    for (index, item) in std::iter::zip(0.., &proposal.payload.items) {
        let large_batch = item.as_batch().filter(|batch| SizeClass::from_batch(batch) == SizeClass::Large);
        match large_batch.map(compute_batch_hash).filter(|hash| hashes.contains(hash)) {
            Some(hash) => batches.push((index, hash)),
            None => items.push(item.clone()),
        }
    }
    let payload = Payload { items, read_markers: proposal.payload.read_markers.clone() };
    let proposal = Proposal { payload, justification: None, ..**proposal };
    Relayed::StagedProposal(Arc::new(StagedProposal { proposal, batches }))
}

impl Relayed {
    pub(crate) fn list_staged_hashes(&self) -> Vec<Hash> {
        let Self::StagedProposal(staged) = self else { return Vec::new() };
        staged.batches.iter().take(MAX_STAGED_COUNT).map(|(_, hash)| *hash).collect()
    }
}

impl StagedProposal {
    pub(crate) fn is_bounded(&self) -> bool {
        self.batches.len() <= MAX_STAGED_COUNT
    }
}

impl Staging {
    /// Returns the proposal with its staged batches included, or `None` if this node lacks one.
    pub fn restore_proposal(
        &self,
        StagedProposal { proposal, batches }: &StagedProposal,
    ) -> Option<Proposal> {
        let mut whole = proposal.clone();
        for (index, hash) in batches {
            let items = &mut whole.payload.items;
            items.insert(items.len().min(*index as usize), Item::Batch(self.find_batch(hash)?.clone()));
        }
        Some(whole)
    }

    pub fn has_due_batch(&self, now_us: u64) -> bool {
        self.cache.find_due_index(now_us).is_some()
    }

    /// Appends the due batches to the `items` of the block at `height`, until they reach `max_bytes`.
    pub fn select_batches(&mut self, height: u64, max_bytes: usize, items: &mut Vec<Item>, now_us: u64) {
        let mut byte_count = 0;
        while byte_count < max_bytes
            && let Some(index) = self.cache.find_due_index(now_us)
        {
            let cached = &mut self.cache.batches[index];
            cached.state = State::Proposed { height };
            byte_count += cached.batch.get_encoded_length();
            items.push(Item::Batch(cached.batch.clone()));
        }
    }

    /// Deactivates the selected batches that `proposal` has skipped, and returns the hashes of the others.
    pub fn record_proposal(&mut self, proposal: &Proposal, now_us: u64) -> Vec<Hash> {
        let (selected, mut hashes) = (State::Proposed { height: proposal.header.height }, Vec::new());
        for cached in self.cache.batches.iter_mut().filter(|cached| cached.state == selected) {
            if proposal.payload.items.iter().any(|item| item.as_batch() == Some(&cached.batch)) {
                hashes.push(cached.hash);
            } else {
                cached.state = State::Inactive { until_us: now_us + RECHECK_DELAY_US };
            }
        }
        hashes
    }

    /// Returns the bytes of the staged batches of `payload`, which its proposal has only named, and those of the
    /// largest other batch, if that is large.
    pub fn measure_batches(&self, payload: &Payload) -> (usize, usize) {
        let batches = payload.items.iter().filter_map(Item::as_batch);
        let large_batches = batches.filter(|batch| SizeClass::from_batch(batch) == SizeClass::Large);
        large_batches.fold((0, 0), |(staged_bytes, largest_bytes), batch| {
            let is_copy = |cached: &CachedBatch| cached.batch.get_content_hash() == batch.get_content_hash();
            match self.cache.batches.iter().any(is_copy) {
                true => (staged_bytes + batch.get_encoded_length(), largest_bytes),
                false => (staged_bytes, largest_bytes.max(batch.get_encoded_length())),
            }
        })
    }
}
