//! Lets a voter submit and time the overdue large batch of a member without a vote, whose own word ends no view.
//!
//! The voter treats it like a client's batch, so the sender gains nothing that the voter's API does not give it.

use std::collections::BTreeMap;

use meridel_types::{BankId, SignedBatch};

use super::{cache::State, sources::compute_order_factor};
use crate::{
    Channel, Fallible, Replica, StagingMessage, Store, lanes::MAX_LARGE_BATCH_BYTES, outbox::EntryId,
};

/// In allowances of the batch's timer. A correct voter needs one to replace the leader.
const VOTER_TIMEOUT_FACTOR: u64 = 2;

#[derive(Clone, Copy, Debug)]
pub(super) struct SentEscalation {
    id: EntryId,
    /// In `other_voters`.
    voter_index: usize,
    /// From then on, the next voter gets the batch.
    expiry_us: u64,
}

#[derive(Debug, Default)]
pub(super) struct Escalations {
    /// The last one of this view.
    pub sent: Option<SentEscalation>,
    /// The last one of each member. The outbox holds one at a time.
    received: BTreeMap<BankId, EntryId>,
}

impl<S: Store> Replica<S> {
    /// `id` is the oldest large batch. After a late one, the view's later ones go to the same voter at once.
    pub(super) fn escalate_batch(&mut self, id: EntryId, is_late: bool, allowance_us: u64) {
        let (now_us, voters) = (self.now.monotonic_us, &self.epoch.other_voters);
        let first_index = match self.staging.escalations.sent {
            Some(sent) if sent.id != id => sent.voter_index,
            Some(sent) if is_late && now_us >= sent.expiry_us => sent.voter_index + 1,
            None if is_late && self.find_voter(self.config.bank).is_none() => {
                (compute_order_factor(&id.content_hash) >> 48) as usize
            }
            _ => return,
        };
        let is_eligible = |index: &usize| {
            let bank = voters[*index];
            bank != self.view.leader && self.peers.is_connected(bank) && !self.bulk.has_queued(bank)
        };
        let mut indexes = (0..voters.len()).map(|offset| (first_index + offset) % voters.len());
        if let Some(voter_index) = indexes.find(is_eligible)
            && let Some(batch) = self.outbox.find_batch(&id).cloned()
        {
            self.bulk.enqueue_message(voters[voter_index], StagingMessage::Escalation(batch).into());
            let expiry_us = now_us + VOTER_TIMEOUT_FACTOR * allowance_us;
            self.staging.escalations.sent = Some(SentEscalation { id, voter_index, expiry_us });
        }
    }

    pub(super) fn receive_escalation(&mut self, sender: BankId, batch: &SignedBatch) -> Fallible {
        let (byte_count, previous) =
            (batch.get_encoded_length(), self.staging.escalations.received.get(&sender));
        let is_accepted = !self.has_lanes()
            && self.find_voter(sender).is_none()
            && self.find_voter(self.config.bank).is_some()
            && byte_count <= MAX_LARGE_BATCH_BYTES
            && previous.is_none_or(|id| self.outbox.find_batch(id).is_none())
            && self.outbox.has_capacity(batch, false)
            && matches!(self.check_staged_batch(batch)?, State::Spreading { .. });
        if is_accepted {
            let id = EntryId::from_batch(batch);
            self.outbox.insert_batch(id, batch.clone(), false, self.now.monotonic_us);
            self.staging.escalations.received.insert(sender, id);
        }
        // The batch may have committed during its transfer.
        if is_accepted || self.exempt_interruption(sender, Channel::Payload, byte_count) {
            self.refund_peer(sender, Channel::Payload, byte_count);
        }
        Ok(())
    }
}
