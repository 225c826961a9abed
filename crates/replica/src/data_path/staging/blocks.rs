//! Puts staged batches into the leader's blocks, and names them by hash in its proposals.

use std::sync::Arc;

use meridel_types::{BankId, Hash, Item, Payload, StatementKind};

use super::{
    RECHECK_DELAY_US, Staging,
    cache::{MAX_STAGED_COUNT, State, compute_batch_hash},
};
use crate::{
    Fallible, Message, Proposal, Relayed, Replica, SizeClass, StagedProposal, Store, replica::Disposition,
};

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

impl Staging {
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

    /// Returns the bytes that this leader's proposal at `height` has named instead of included.
    pub fn count_proposed_bytes(&self, height: u64) -> usize {
        let proposed = self.cache.batches.iter().filter(|cached| cached.state == State::Proposed { height });
        proposed.map(|cached| cached.batch.get_encoded_length()).sum()
    }
}

impl<S: Store> Replica<S> {
    /// Restores the whole proposal, which then takes every check of one that has arrived whole.
    pub(crate) fn handle_staged_proposal(
        &mut self,
        sender: BankId,
        StagedProposal { proposal, batches }: &StagedProposal,
    ) -> Fallible<Disposition> {
        if self.has_lanes() || batches.len() > MAX_STAGED_COUNT {
            return Ok(Disposition::Done);
        }
        if self.is_obsolete(sender, proposal) {
            self.record_return_path(sender, &proposal.header, StatementKind::Prepare);
            return Ok(Disposition::Done);
        }
        let mut whole = proposal.clone();
        for (index, hash) in batches {
            let Some(batch) = self.staging.find_batch(hash) else { return Ok(Disposition::Deferred) };
            let items = &mut whole.payload.items;
            items.insert(items.len().min(*index as usize), Item::Batch(batch.clone()));
        }
        self.dispatch_message(sender, &Message::Proposal(Arc::new(whole)))
    }
}
