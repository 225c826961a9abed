//! Prototype: the node that admits a batch sends it to every voter, and proposals name digests.
//!
//! It is correct in fault-free runs only. See journal/routing.md for what it leaves out.

use std::{collections::VecDeque, sync::Arc};

use foldhash::HashMap;
use meridel_types::{BankId, Hash, Item, Payload, SignedBatch};

use crate::{
    DigestProposal, Fallible, ItemReference, Message, Proposal, Replica, Store, Work,
    chain::compute_block_key, deferred::DeferredMessage, mempool::Class, replica::Disposition,
};

const TARGET_MESSAGE_BYTES: usize = 256 << 10;
/// A missing batch is normally on its way from its origin, so a voter waits before it fetches it.
const FETCH_DELAY_US: u64 = 10_000;
const MAX_AGE_US: u64 = 5_000_000;

/// A proposal with the prefix of its items that this node has resolved.
#[derive(Debug)]
struct PendingProposal {
    sender: BankId,
    proposal: Arc<DigestProposal>,
    items: Vec<Item>,
    arrival_us: u64,
    is_requested: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Origin {
    /// Other nodes' batches with verified signatures, by content hash.
    pub batches: HashMap<Hash, SignedBatch>,
    arrivals: VecDeque<(u64, Hash)>,
    unverified: Vec<SignedBatch>,
    pending: Vec<PendingProposal>,
    /// Set if this poll sends a prepare vote to every voter, whose write the batches can share.
    pub has_voted: bool,
    next_send_us: u64,
}

impl<S: Store> Replica<S> {
    /// Sends this node's unsent batches to every voter, and returns when the next send is due.
    pub(crate) fn broadcast_batches(&mut self) -> Option<u64> {
        let (now_us, leader) = (self.now.monotonic_us, self.view.leader);
        let has_voted = std::mem::take(&mut self.origin.has_voted);
        if !has_voted {
            if !self.mempool.has_unsent_work(Class::Batch) {
                return None;
            }
            if now_us < self.origin.next_send_us {
                return Some(self.origin.next_send_us);
            }
        }
        self.origin.next_send_us = now_us + self.config.settings.origin_interval_us;
        while self.mempool.has_unsent_work(Class::Batch) {
            let (mut batches, mut byte_count) = (Vec::new(), 0);
            while byte_count < TARGET_MESSAGE_BYTES
                && let Some(Work::Item(Item::Batch(batch))) = self.mempool.take_unsent_work(Class::Batch)
            {
                byte_count += batch.get_encoded_length();
                batches.push(batch);
            }
            if !batches.is_empty() {
                let mut recipients = self.epoch.other_voters.clone();
                recipients.sort_by_key(|bank| *bank != leader);
                self.send_message(recipients, Message::Batches { leader: Some(leader), batches });
                self.count_event("origin_broadcasts");
            }
        }
        None
    }

    pub(crate) fn handle_batches(&mut self, sender: BankId, leader: Option<BankId>, batches: &[SignedBatch]) {
        if leader == Some(self.config.bank) {
            let work: Vec<_> = batches.iter().map(|batch| Work::Item(Item::Batch(batch.clone()))).collect();
            self.handle_forward(sender, &work, false);
        } else {
            self.origin.unverified.extend_from_slice(batches);
        }
    }

    pub(crate) fn handle_batch_request(&mut self, sender: BankId, keys: &[Hash]) {
        let batches = keys.iter().filter_map(|key| self.find_held_batch(key).cloned()).collect();
        self.send_to(sender, Message::Batches { leader: None, batches });
    }

    pub(crate) fn find_held_batch(&self, key: &Hash) -> Option<&SignedBatch> {
        self.origin.batches.get(key).or_else(|| self.mempool.find_batch(key))
    }

    /// The leader is the origin of its own clients' batches, so these stay in the proposal.
    pub(crate) fn build_digest_proposal(&self, proposal: &Proposal) -> DigestProposal {
        let build_reference = |item: &Item| match item {
            Item::Batch(batch)
                if self.mempool.find_source(&batch.get_content_hash()) != Some(self.config.bank) =>
            {
                ItemReference::Digest(batch.get_content_hash())
            }
            _ => ItemReference::Inline(item.clone()),
        };
        DigestProposal {
            header: proposal.header,
            signature: proposal.signature,
            routing: proposal.routing,
            items: proposal.payload.items.iter().map(build_reference).collect(),
            read_markers: proposal.payload.read_markers.clone(),
        }
    }

    pub(crate) fn handle_digest_proposal(&mut self, sender: BankId, proposal: &Arc<DigestProposal>) {
        self.origin.pending.push(PendingProposal {
            sender,
            proposal: Arc::clone(proposal),
            items: Vec::with_capacity(proposal.items.len()),
            arrival_us: self.now.monotonic_us,
            is_requested: false,
        });
    }

    /// Signatures are verified on arrival, which is before the proposal and so off a block's path.
    fn store_received_batches(&mut self) {
        let (received, now_us) = (std::mem::take(&mut self.origin.unverified), self.now.monotonic_us);
        if received.is_empty() {
            return;
        }
        let forged = self.find_forged_batches(&received.iter().collect::<Vec<_>>());
        for (_, batch) in received.into_iter().enumerate().filter(|(index, _)| !forged.contains(index)) {
            self.origin.arrivals.push_back((now_us, batch.get_content_hash()));
            self.origin.batches.insert(batch.get_content_hash(), batch);
        }
        while let Some((_, key)) =
            self.origin.arrivals.pop_front_if(|(time_us, _)| now_us >= *time_us + MAX_AGE_US)
        {
            self.origin.batches.remove(&key);
        }
    }

    /// Handles the proposals whose batches are all held, and returns when the next fetch is due.
    pub(crate) fn resolve_digest_proposals(&mut self) -> Fallible<Option<u64>> {
        self.store_received_batches();
        let now_us = self.now.monotonic_us;
        for mut pending in std::mem::take(&mut self.origin.pending) {
            let DigestProposal { header, signature, routing, items, read_markers } = &*pending.proposal;
            if now_us >= pending.arrival_us + MAX_AGE_US
                || header.height <= self.chain.root.get_rank().height
                || self.chain.find_block(compute_block_key(header)).is_some()
            {
                continue;
            }
            let resolve_item = |reference: &ItemReference| match reference {
                ItemReference::Digest(key) => self.find_held_batch(key).cloned().map(Item::Batch),
                ItemReference::Inline(item) => Some(item.clone()),
            };
            pending.items.extend(items[pending.items.len()..].iter().map_while(resolve_item));
            if pending.items.len() < items.len() {
                self.request_missing_batches(&mut pending);
                self.origin.pending.push(pending);
                continue;
            }
            self.add_to_counter("payload_wait_us", now_us - pending.arrival_us);
            let message = Message::Proposal(Arc::new(Proposal {
                header: *header,
                signature: *signature,
                routing: *routing,
                justification: None,
                payload: Payload { items: pending.items, read_markers: read_markers.clone() },
            }));
            if self.dispatch_message(pending.sender, &message)? == Disposition::Deferred {
                self.deferred.push_message(pending.sender, DeferredMessage::new(message, now_us));
                self.schedule_tick();
            }
        }
        let unrequested = self.origin.pending.iter().filter(|pending| !pending.is_requested);
        Ok(unrequested.map(|pending| pending.arrival_us + FETCH_DELAY_US).min())
    }

    /// Asks the leader once. If that fails, catch-up fetches the certified block.
    fn request_missing_batches(&mut self, pending: &mut PendingProposal) {
        if pending.is_requested || self.now.monotonic_us < pending.arrival_us + FETCH_DELAY_US {
            return;
        }
        pending.is_requested = true;
        let find_missing_key = |reference: &ItemReference| match reference {
            ItemReference::Digest(key) if self.find_held_batch(key).is_none() => Some(*key),
            _ => None,
        };
        let keys: Vec<_> = pending.proposal.items.iter().filter_map(find_missing_key).collect();
        self.add_to_counter("fetched_batches", keys.len() as u64);
        self.send_to(pending.sender, Message::BatchRequest(keys));
    }
}
