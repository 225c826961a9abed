//! Moves a large batch to the voters ahead of its block, with the bandwidth that blocks leave.
//!
//! Each hop offers the batch's id first, so no node is sent what it holds, also in a later view. The
//! block then names the batch. Every block is thus small, and no timeout depends on a size.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use meridel_types::{BankId, Hash, Item, SignedBatch};

use crate::{
    CompactProposal, Fallible, Message, Proposal, Relayed, Replica, Store, Work,
    mempool::{Class, Head, Source, WorkId, is_large_batch},
    replica::Disposition,
    uplink::Traffic,
};

const MAX_CACHED_BATCH_COUNT: usize = 8;
/// About the largest batch.
const UNKNOWN_BATCH_BYTES: usize = 2 << 20;
/// A request without an answer is forgotten after this time.
const REQUEST_TIMEOUT_US: u64 = 1_000_000;

/// The unverified batches that leaders have sent. They outlast a view.
#[derive(Debug, Default)]
pub(crate) struct StagedBatches(VecDeque<(Hash, SignedBatch)>);

impl StagedBatches {
    fn find_batch(&self, id: Hash) -> Option<&SignedBatch> {
        self.0.iter().find(|(held_id, _)| *held_id == id).map(|(_, batch)| batch)
    }

    fn insert_batch(&mut self, id: Hash, batch: SignedBatch) {
        self.0.retain(|(held_id, _)| *held_id != id);
        self.0.truncate(MAX_CACHED_BATCH_COUNT - 1);
        self.0.push_front((id, batch));
    }
}

/// Covers the signature too, because the block's payload hash does.
fn compute_batch_id(batch: &SignedBatch) -> Hash {
    Hash::digest_parts(&[&batch.compute_signing_digest().0, &batch.get_signature().0])
}

/// The batch that the leader is distributing.
#[derive(Debug)]
struct Distribution {
    id: Hash,
    batch: SignedBatch,
    started_us: u64,
    next_offer_us: u64,
    holders: BTreeSet<BankId>,
    /// When a quorum first held the batch.
    quorum_us: Option<u64>,
}

/// The state of one view.
#[derive(Debug, Default)]
pub(crate) struct Staging {
    distribution: Option<Distribution>,
    /// The last offer to the leader for each debtor, and its time.
    offers: BTreeMap<BankId, (Hash, u64)>,
    /// The batch that the leader has last offered to this node, and its debtor.
    leader_offer: Option<(Hash, BankId)>,
    /// When each peer was last sent each batch, which it may ask for again after a timeout.
    sent_us: BTreeMap<(BankId, Hash), u64>,
    /// The batch that each peer has been asked for, with its debtor and the time.
    requests: BTreeMap<BankId, (Hash, BankId, u64)>,
}

impl Proposal {
    fn find_large_batch(&self) -> Option<(usize, &SignedBatch)> {
        self.payload.items.iter().enumerate().find_map(|(index, item)| match item {
            Item::Batch(batch) if is_large_batch(batch) => Some((index, batch)),
            _ => None,
        })
    }

    pub(crate) fn has_large_batch(&self) -> bool {
        self.find_large_batch().is_some()
    }

    /// Returns the payload that travels with the block.
    pub(crate) fn compute_wire_bytes(&self) -> usize {
        let staged_bytes = self.find_large_batch().map_or(0, |(_, batch)| batch.get_encoded_length());
        self.payload.compute_encoded_length() - staged_bytes
    }
}

impl Relayed {
    /// Leaves out the large batch of the block, if it has one.
    pub(crate) fn from_proposal(proposal: &Arc<Proposal>) -> Self {
        let Some((index, batch)) = proposal.find_large_batch() else {
            return Self::Proposal(Arc::clone(proposal));
        };
        let batch_id = compute_batch_id(batch);
        let mut proposal = Proposal::clone(proposal);
        proposal.payload.items.remove(index);
        Self::CompactProposal(Arc::new(CompactProposal { proposal, index: index as u32, batch_id }))
    }
}

impl<S: Store> Replica<S> {
    /// The leader distributes one large batch at a time, and debtors take turns. So `head` is allowed twice the
    /// time that a link like this node's needs to copy it, and one batch of each other debtor, to each member.
    pub(crate) fn is_large_batch_late(&self, head: &Head, timeout_us: u64) -> bool {
        let (service, debtor) = (self.mempool.get_service(), head.queue_id.owner);
        let start_us = head.arrival_us.max(self.view.started_us).max(service.get_large_commit_us(debtor));
        let offered_bytes = match self.view.staging.leader_offer {
            Some((id, other)) if other != debtor => self
                .staged_batches
                .find_batch(id)
                .map_or(UNKNOWN_BATCH_BYTES, SignedBatch::get_encoded_length),
            _ => 0,
        };
        let byte_count =
            head.work.compute_encoded_length() + offered_bytes + service.count_large_bytes(start_us);
        let staging_us = self.uplink.estimate_duration_us(byte_count * self.epoch.members.len());
        self.now.monotonic_us >= start_us + timeout_us + 2 * staging_us
    }

    fn get_offered_batches(&self) -> impl Iterator<Item = SignedBatch> {
        self.mempool.get_watched_heads().filter_map(|head| match head.work {
            Work::Item(Item::Batch(batch)) if head.queue_id.get_class() == Class::LargeBatch => Some(batch),
            _ => None,
        })
    }

    fn find_large_batch(&self, id: Hash) -> Option<SignedBatch> {
        let distribution =
            self.view.staging.distribution.as_ref().filter(|distribution| distribution.id == id);
        let cached =
            distribution.map(|distribution| &distribution.batch).or(self.staged_batches.find_batch(id));
        cached.cloned().or_else(|| self.get_offered_batches().find(|batch| compute_batch_id(batch) == id))
    }

    pub(crate) fn advance_staging(&mut self) {
        if self.is_leader() {
            self.advance_distribution();
        } else if self.mempool.has_unsent_work(Class::LargeBatch) && !self.chain.ledger.is_halted() {
            self.offer_batches_to_leader();
        }
    }

    fn offer_batches_to_leader(&mut self) {
        let (now_us, interval_us) = (self.now.monotonic_us, self.compute_resend_interval_us());
        for batch in self.get_offered_batches().collect::<Vec<_>>() {
            let (id, debtor) = (compute_batch_id(&batch), batch.debtor);
            let last_offer = self.view.staging.offers.get(&debtor);
            if last_offer.is_none_or(|&(last_id, time_us)| last_id != id || now_us >= time_us + interval_us) {
                self.view.staging.offers.insert(debtor, (id, now_us));
                self.send_to(self.view.leader, Message::BatchOffer { id, debtor });
            }
        }
    }

    fn advance_distribution(&mut self) {
        let now_us = self.now.monotonic_us;
        if self.view.staging.distribution.is_none()
            && !self.chain.ledger.is_halted()
            && let Some(Work::Item(Item::Batch(batch))) = self.mempool.take_unsent_work(Class::LargeBatch)
        {
            let (id, holders) = (compute_batch_id(&batch), BTreeSet::from([self.config.bank]));
            self.staged_batches.insert_batch(id, batch.clone());
            self.view.staging.distribution = Some(Distribution {
                id,
                batch,
                started_us: now_us,
                next_offer_us: 0,
                holders,
                quorum_us: None,
            });
            self.count_event("staged_batches");
        }
        let interval_us = self.compute_resend_interval_us();
        let Some(distribution) = &mut self.view.staging.distribution else { return };
        if now_us >= distribution.next_offer_us {
            distribution.next_offer_us = now_us + interval_us;
            let mut recipients = self.epoch.collect_other_members();
            recipients.retain(|bank| {
                !distribution.holders.contains(bank) && !self.uplink.has_queued(Traffic::Background, *bank)
            });
            let offer = Message::BatchOffer { id: distribution.id, debtor: distribution.batch.debtor };
            self.send_message(recipients, offer);
        }
        self.schedule_tick();
    }

    /// Faulty voters can claim the batch and then not vote, so the leader also waits a while for the others.
    pub(crate) fn has_staged_batch(&self) -> bool {
        self.view.staging.distribution.as_ref().is_some_and(
            |Distribution { started_us, holders, quorum_us, .. }| {
                let is_served = |bank: &BankId| holders.contains(bank) || !self.peers.is_connected(*bank);
                quorum_us.is_some_and(|quorum_us| {
                    let grace_us = (quorum_us - started_us).max(self.compute_base_timeout_us() / 4);
                    self.now.monotonic_us >= quorum_us + grace_us
                        || self.epoch.other_voters.iter().all(is_served)
                })
            },
        )
    }

    pub(crate) fn take_staged_batch(&mut self) -> Option<Work> {
        let is_ready = self.has_staged_batch();
        let batch = self.view.staging.distribution.take_if(|_| is_ready)?.batch;
        // The mempool vouches for the signature only while it holds the batch.
        self.mempool.contains_batch(&batch).then_some(Work::Item(Item::Batch(batch)))
    }

    pub(crate) fn handle_batch_offer(&mut self, sender: BankId, id: Hash, debtor: BankId) {
        let now_us = self.now.monotonic_us;
        let held = self.find_large_batch(id);
        if sender == self.view.leader {
            self.view.staging.leader_offer = Some((id, debtor));
        }
        if self.is_leader() {
            let source = Source { is_watched: false, bank: sender };
            if !self.mempool.has_capacity_for_large_batch(source, debtor) {
                return;
            }
            if let Some(batch) = held {
                return self.admit_large_batch(sender, batch);
            }
        } else if sender != self.view.leader {
            return;
        } else if let Some(batch) = held {
            self.staged_batches.insert_batch(id, batch);
            return self.send_to(sender, Message::BatchHeld { id });
        }
        let mut requests = std::mem::take(&mut self.view.staging.requests);
        requests.retain(|peer, (.., time_us)| {
            now_us < *time_us + REQUEST_TIMEOUT_US || self.is_receiving_from(*peer)
        });
        // A debtor's batches come from its own node, and from one other node at a time.
        let is_competing =
            |(peer, (requested_id, requested_debtor, _)): (&BankId, &(Hash, BankId, u64))| match self
                .is_leader()
            {
                true => *peer == sender || (*requested_debtor == debtor && sender != debtor),
                false => *requested_id == id,
            };
        if !requests.iter().any(is_competing) {
            requests.insert(sender, (id, debtor, now_us));
            self.send_to(sender, Message::BatchRequest { id });
        }
        self.view.staging.requests = requests;
    }

    fn admit_large_batch(&mut self, sender: BankId, batch: SignedBatch) {
        if self.mempool.find_work(&WorkId::from_batch(&batch)).is_none() {
            self.queue_forwarded_item(Source { is_watched: false, bank: sender }, Item::Batch(batch));
        }
    }

    pub(crate) fn handle_batch_request(&mut self, sender: BankId, id: Hash) {
        let (now_us, staging) = (self.now.monotonic_us, &mut self.view.staging);
        staging.sent_us.retain(|_, time_us| now_us < *time_us + REQUEST_TIMEOUT_US / 2);
        let is_offered = match &staging.distribution {
            Some(distribution) => distribution.id == id && !distribution.holders.contains(&sender),
            None => {
                sender == self.view.leader && staging.offers.values().any(|(offered_id, _)| *offered_id == id)
            }
        };
        if is_offered
            && !staging.sent_us.contains_key(&(sender, id))
            && !self.uplink.has_queued(Traffic::Background, sender)
            && let Some(batch) = self.find_large_batch(id)
        {
            self.view.staging.sent_us.insert((sender, id), now_us);
            self.send_to(sender, Message::LargeBatch(batch));
        }
    }

    pub(crate) fn handle_large_batch(&mut self, sender: BankId, batch: &SignedBatch) {
        let id = compute_batch_id(batch);
        let requests = &mut self.view.staging.requests;
        if requests.get(&sender).is_none_or(|(requested_id, ..)| *requested_id != id)
            || batch.validate().is_err()
        {
            return;
        }
        requests.remove(&sender);
        if self.is_leader() {
            // This node has asked two peers for the batch, which is no waste of the slower one.
            if self.mempool.contains_batch(batch) {
                self.refund_payload(sender, batch.get_encoded_length());
            }
            self.admit_large_batch(sender, batch.clone());
        } else {
            self.refund_payload(sender, batch.get_encoded_length());
            self.staged_batches.insert_batch(id, batch.clone());
            self.send_to(sender, Message::BatchHeld { id });
        }
    }

    pub(crate) fn handle_batch_held(&mut self, sender: BankId, id: Hash) {
        let membership = &self.epoch.membership;
        if let Some(distribution) = self.view.staging.distribution.as_mut().filter(|held| held.id == id) {
            distribution.holders.insert(sender);
            let voters = distribution.holders.iter().filter(|bank| membership.find_index(**bank).is_some());
            if voters.count() >= membership.get_quorum() {
                distribution.quorum_us.get_or_insert(self.now.monotonic_us);
            }
        }
    }

    /// A node that lacks the batch asks for the whole block.
    pub(crate) fn handle_compact_proposal(
        &mut self,
        sender: BankId,
        compact: &CompactProposal,
    ) -> Fallible<Disposition> {
        match self.expand_proposal(compact) {
            Some(proposal) => self.dispatch_message(sender, &Message::Proposal(proposal)),
            None => Ok(self.handle_block_offer(sender, &compact.proposal.header)),
        }
    }

    fn expand_proposal(&self, compact: &CompactProposal) -> Option<Arc<Proposal>> {
        let batch = self.find_large_batch(compact.batch_id)?;
        let mut proposal = compact.proposal.clone();
        let items = &mut proposal.payload.items;
        items.insert(items.len().min(compact.index as usize), Item::Batch(batch));
        Some(Arc::new(proposal))
    }
}
