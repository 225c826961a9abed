//! The verified batches that wait for this node's lane or, without lanes, for its next block.
//!
//! Senders take turns. Each is granted only its share of the send window, so a backlog stays at its origin.

use std::collections::BTreeMap;

use meridel_types::{BankId, SignedBatch};

use crate::{SizeClass, fair_queue::FairQueue};

/// Two ordinary batches. An idle sender gets no more, because all of them may start at once.
pub(crate) const MIN_SHARE_BYTES: u64 = 1_100;
/// A sender shares the window for this long after its last handoff.
const ACTIVE_US: u64 = 200_000;
/// The own bank gets this many turns for each of another voter's.
const OWN_WEIGHT: u64 = 3;
/// What all members together may have waiting, in each class, apart from one batch of each voter.
const MAX_TOTAL_BYTES: usize = 32 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SenderRole {
    Own,
    Voter,
    /// Any number of them may be hostile, so together they have one voter's share.
    Observer,
}

#[derive(Debug, Default)]
pub(crate) struct Carrier {
    queues: [FairQueue<BankId, SignedBatch>; 2],
    /// When each active sender last handed off a batch.
    senders: BTreeMap<BankId, (SenderRole, u64)>,
}

impl Carrier {
    pub fn get_batch_count(&self) -> usize {
        self.queues.iter().map(FairQueue::get_element_count).sum()
    }

    pub fn get_byte_count(&self) -> usize {
        self.queues.iter().map(FairQueue::get_byte_count).sum()
    }

    pub fn has_batches(&self, class: SizeClass) -> bool {
        !self.queues[class as usize].is_empty()
    }

    pub fn forget_idle_senders(&mut self, now_us: u64) {
        self.senders.retain(|_, (_, time_us)| now_us < *time_us + ACTIVE_US);
    }

    /// Returns what `sender` may hand off now, if the lane takes `window_bytes` in a round trip.
    pub fn compute_grant_bytes(&self, sender: BankId, class: SizeClass, window_bytes: u64) -> u64 {
        let is_active = self.senders.contains_key(&sender);
        let share_bytes = if is_active { window_bytes / self.senders.len() as u64 } else { 0 };
        share_bytes
            .max(MIN_SHARE_BYTES)
            .saturating_sub(self.queues[class as usize].get_flow_bytes(sender) as u64)
    }

    /// Returns false if `sender` is far beyond any grant. A limit may be exceeded by one batch.
    pub fn has_capacity(
        &self,
        sender: BankId,
        role: SenderRole,
        class: SizeClass,
        member_count: usize,
    ) -> bool {
        let queue = &self.queues[class as usize];
        queue.get_flow_bytes(sender) < MAX_TOTAL_BYTES / member_count
            && (role != SenderRole::Observer || queue.get_byte_count() < MAX_TOTAL_BYTES / 4)
    }

    pub fn push_batch(&mut self, sender: BankId, role: SenderRole, batch: SignedBatch, now_us: u64) {
        self.senders.insert(sender, (role, now_us));
        let cost_per_byte = match role {
            SenderRole::Own => 1,
            SenderRole::Voter => OWN_WEIGHT,
            SenderRole::Observer => {
                OWN_WEIGHT * self.senders.values().filter(|(other, _)| *other == role).count() as u64
            }
        };
        let (class, byte_count) = (SizeClass::from_batch(&batch), batch.get_encoded_length());
        self.queues[class as usize].push_back(sender, batch, byte_count, cost_per_byte);
    }

    pub fn pop_batch(&mut self, class: SizeClass) -> Option<SignedBatch> {
        self.queues[class as usize].pop_next()
    }
}
