//! The verified batches that wait for this node's lane or, without lanes, for its next block.
//!
//! Senders take turns. Each is granted only its share of the send window, so a backlog stays at its origin.

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use meridel_types::{BankId, Hash, SignedBatch};

use crate::{SizeClass, fair_queue::FairQueue, rate_limit::RateLimit};

/// Two ordinary batches. An idle sender gets no more, because all of them may start at once.
pub(crate) const MIN_SHARE_BYTES: u64 = 1_100;
/// A sender shares the window for this long after its last handoff.
const ACTIVE_US: u64 = 200_000;
/// The own bank gets this many turns for each of another voter's.
const OWN_WEIGHT: u64 = 3;
/// A sender acts on older grants too, so it may have this many shares waiting, or these bytes.
const TOLERATED_SHARE_COUNT: u64 = 3;
const MIN_TOLERATED_BYTES: u64 = 4 << 10;
/// Without lanes, what all members together may have waiting at the leader.
const MAX_LEADER_BYTES: usize = 64 << 20;
/// Beyond this, a member without a vote may add no large batch.
const MAX_OBSERVER_BYTES: usize = 1 << 20;
/// A sender may waste this much of the lane at once, and one byte in each of these intervals.
const JUNK_BURST_BYTES: u64 = 32 << 10;
const JUNK_INTERVAL_US: u64 = 500;
/// A carried batch that has waited this long for its predecessor is junk.
const MAX_CARRIED_US: u64 = 2_000_000;

#[derive(Clone, Copy, Debug)]
struct Carried {
    sender: BankId,
    byte_count: u64,
    is_skipped: bool,
}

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
    /// The recent handoffs by content hash, and their times of arrival.
    carried: HashMap<Hash, Carried>,
    arrivals: VecDeque<(u64, Hash)>,
    junk_limits: BTreeMap<BankId, RateLimit>,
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

    pub fn drop_expired_records(&mut self, now_us: u64) {
        self.senders.retain(|_, (_, time_us)| now_us < *time_us + ACTIVE_US);
        while let Some((_, hash)) =
            self.arrivals.pop_front_if(|(time_us, _)| now_us >= *time_us + MAX_CARRIED_US)
        {
            if let Some(carried) = self.carried.remove(&hash).filter(|carried| carried.is_skipped) {
                self.charge_junk(carried, now_us);
            }
        }
    }

    fn charge_junk(&mut self, carried: Carried, now_us: u64) {
        let limit = self.junk_limits.entry(carried.sender).or_default();
        limit.pay(now_us, carried.byte_count * JUNK_INTERVAL_US, 4 * JUNK_BURST_BYTES * JUNK_INTERVAL_US);
    }

    /// Runs for a batch of the own lane that a committed block has skipped.
    pub fn record_skip(&mut self, content_hash: Hash, is_parked: bool, now_us: u64) {
        if is_parked {
            self.carried.entry(content_hash).and_modify(|carried| carried.is_skipped = true);
        } else if let Some(carried) = self.carried.remove(&content_hash) {
            self.charge_junk(carried, now_us);
        }
    }

    pub fn record_commit(&mut self, content_hash: Hash) {
        if !self.carried.is_empty() {
            self.carried.remove(&content_hash);
        }
    }

    fn compute_share_bytes(&self, sender: BankId, window_bytes: u64, now_us: u64) -> u64 {
        let limit = self.junk_limits.get(&sender);
        match self.senders.contains_key(&sender) {
            _ if limit
                .is_some_and(|limit| !limit.can_pay(now_us, 0, JUNK_BURST_BYTES * JUNK_INTERVAL_US)) =>
            {
                0
            }
            true => MIN_SHARE_BYTES.max(window_bytes / self.senders.len() as u64),
            false => MIN_SHARE_BYTES,
        }
    }

    /// Returns what `sender` may hand off now, if the lane takes `window_bytes` in a round trip.
    pub fn compute_grant_bytes(
        &self,
        sender: BankId,
        class: SizeClass,
        window_bytes: u64,
        now_us: u64,
    ) -> u64 {
        let waiting_bytes = self.queues[class as usize].get_flow_bytes(sender) as u64;
        self.compute_share_bytes(sender, window_bytes, now_us).saturating_sub(waiting_bytes)
    }

    /// Returns false if `sender` is far beyond any grant. A limit may be exceeded by one batch.
    pub fn has_capacity(
        &self,
        sender: BankId,
        role: SenderRole,
        class: SizeClass,
        window_bytes: u64,
        now_us: u64,
    ) -> bool {
        let (queue, share_bytes) =
            (&self.queues[class as usize], self.compute_share_bytes(sender, window_bytes, now_us));
        share_bytes > 0
            && (queue.get_flow_bytes(sender) as u64)
                < MIN_TOLERATED_BYTES.max(TOLERATED_SHARE_COUNT * share_bytes)
            && (role != SenderRole::Observer
                || class == SizeClass::Small
                || queue.get_byte_count() < MAX_OBSERVER_BYTES)
    }

    /// The limit of an epoch without lanes, where senders have no grants.
    pub fn has_leader_capacity(&self, sender: BankId, class: SizeClass, member_count: usize) -> bool {
        let queue = &self.queues[class as usize];
        queue.get_flow_bytes(sender) < MAX_LEADER_BYTES / member_count
            && (class == SizeClass::Small || queue.get_byte_count() < MAX_LEADER_BYTES)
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
        let (hash, carried) =
            (batch.get_content_hash(), Carried { sender, byte_count: byte_count as u64, is_skipped: false });
        // A commit shows only one of several copies.
        if role != SenderRole::Own {
            match self.carried.insert(hash, carried) {
                Some(earlier) => self.charge_junk(earlier, now_us),
                None => self.arrivals.push_back((now_us, hash)),
            }
        }
        self.queues[class as usize].push_back(sender, batch, byte_count, cost_per_byte);
    }

    pub fn pop_batch(&mut self, class: SizeClass) -> Option<SignedBatch> {
        self.queues[class as usize].pop_next()
    }
}
