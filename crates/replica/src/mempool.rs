//! Verified work that waits for a commit, in bounded queues that are fair by bytes.

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use meridel_types::{BankId, Hash, Item, SignedBatch, encode};

use crate::Work;

const OWN_BANK_QUEUE_BYTES: usize = 4 << 20;
const OTHER_QUEUE_BYTES: usize = 1 << 20;
const OWN_SOURCE_BYTES: usize = 8 << 20;
/// Overdue work of one peer, which sends only the first of each queue.
const OVERDUE_SOURCE_BYTES: usize = 256 << 10;
const TOTAL_BYTES: usize = 128 << 20;
/// Approximates the memory of an element beyond its encoding.
const OVERHEAD_BYTES: usize = 256;
const BUSY_TIMEOUT_FACTOR: u64 = 16;
/// About one ordinary batch, so that a small block still serves many queues.
const QUANTUM_BYTES: usize = 1 << 10;
/// What a queue of proofs, motions or markers may hold although the shared limits are reached.
const RESERVED_CONTROL_BYTES: usize = 4 << 10;
/// The batches of one queue that may be at the leader at first, if the debtor is this node's bank.
/// The window grows with each commit, so that a backlog cannot swamp a new leader.
const OWN_BANK_WINDOW_BYTES: usize = 256 << 10;
/// Bounds the sum of these first windows over all voters.
const CLUSTER_WINDOW_BYTES: usize = 16 << 20;
const OTHER_WINDOW_BYTES: usize = 8 << 10;
const MAX_WINDOW_GROWTH_BYTES: usize = 2 << 20;
/// How long a node that does not lead keeps forwarded work, in case its view is about to begin.
const MAX_UNWATCHED_AGE_US: u64 = 2_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Class {
    Batch,
    /// Proofs, motions and read markers, which go on during a halt.
    Control,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Proof,
    Motion,
    ReadMarker,
    Batch { debtor: BankId },
}

/// The node that work came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Source {
    /// This node forwards watched work, and complains when it is overdue. Its own work is watched.
    pub is_watched: bool,
    pub bank: BankId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct QueueId {
    pub source: Source,
    kind: Kind,
}

impl QueueId {
    fn new(source: Source, work: &Work) -> Self {
        let kind = match work {
            Work::Item(Item::Batch(batch)) => Kind::Batch { debtor: batch.debtor },
            Work::Item(Item::Proof(_)) => Kind::Proof,
            Work::Item(Item::Motion(_)) => Kind::Motion,
            Work::ReadMarker(_) => Kind::ReadMarker,
        };
        Self { source, kind }
    }

    pub fn get_class(&self) -> Class {
        if matches!(self.kind, Kind::Batch { .. }) { Class::Batch } else { Class::Control }
    }
}

#[derive(Debug)]
struct Element {
    work: Work,
    queue_id: QueueId,
    sequence: u64,
    byte_count: usize,
    arrival_us: u64,
}

#[derive(Debug, Default)]
struct Queue {
    keys: BTreeMap<u64, Hash>,
    byte_count: usize,
    /// Work before this sequence number has been forwarded or proposed in the current view.
    cursor: u64,
    /// The bytes before the cursor.
    sent_bytes: usize,
    window_growth_bytes: usize,
    credit_bytes: usize,
    is_scheduled: bool,
    /// When a busy leader last served the queue.
    served_us: u64,
    escalated_us: u64,
}

#[derive(Debug)]
pub(crate) struct Overdue {
    pub queue_id: QueueId,
    pub first: Work,
    /// Set at most once per timeout.
    pub is_escalation_due: bool,
}

/// Tells apart the copies of one batch that have different UETR checks.
fn compute_variant_key(batch: &SignedBatch) -> Hash {
    Hash::digest_parts(&[b"meridel/variant/1\0", &batch.get_content_hash().0, &encode(&batch.uetr_check)])
}

#[derive(Debug)]
pub(crate) struct Mempool {
    own_bank: BankId,
    elements: HashMap<Hash, Element>,
    queues: BTreeMap<QueueId, Queue>,
    /// The queues with unsent work, in deficit round-robin order, by class.
    schedules: [VecDeque<QueueId>; 2],
    source_bytes: BTreeMap<Source, usize>,
    byte_count: usize,
    proof_count: usize,
    next_sequence: u64,
    is_leading: bool,
    own_window_bytes: usize,
    /// When a busy block last committed.
    busy_us: Option<u64>,
}

impl Mempool {
    pub fn new(own_bank: BankId) -> Self {
        Self {
            own_bank,
            elements: HashMap::default(),
            queues: BTreeMap::new(),
            schedules: Default::default(),
            source_bytes: BTreeMap::new(),
            byte_count: 0,
            proof_count: 0,
            next_sequence: 0,
            is_leading: false,
            own_window_bytes: OWN_BANK_WINDOW_BYTES,
            busy_us: None,
        }
    }

    pub fn set_voter_count(&mut self, voter_count: usize) {
        self.own_window_bytes = OWN_BANK_WINDOW_BYTES.min(CLUSTER_WINDOW_BYTES / voter_count);
    }

    pub fn get_count(&self) -> usize {
        self.elements.len()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn get_own_byte_count(&self) -> usize {
        self.source_bytes.get(&Source { is_watched: true, bank: self.own_bank }).copied().unwrap_or(0)
    }

    pub fn get_proof_count(&self) -> usize {
        self.proof_count
    }

    pub fn contains_key(&self, key: &Hash) -> bool {
        self.elements.contains_key(key)
    }

    /// Returns true if this very batch, with its signature, has been verified.
    pub fn contains_batch(&self, batch: &SignedBatch) -> bool {
        let work = self.elements.get(&batch.get_content_hash()).map(|element| &element.work);
        matches!(work, Some(Work::Item(Item::Batch(held))) if held == batch)
    }

    /// Returns `key`, or a second key for a forwarded batch whose held copy has another UETR check.
    /// That copy may become stale, and the sender would then blame the leader for leaving out its own.
    pub fn choose_key(&self, key: Hash, source: Source, item: &Item) -> Hash {
        match (item, self.elements.get(&key).map(|element| &element.work)) {
            (Item::Batch(batch), Some(Work::Item(Item::Batch(held))))
                if !source.is_watched && held.uetr_check != batch.uetr_check =>
            {
                compute_variant_key(batch)
            }
            _ => key,
        }
    }

    /// Removes `item` from its second key, which no commit does, and returns true if it had no other.
    /// Its sender keeps it until it commits.
    pub fn remove_variant(&mut self, item: &Item) -> bool {
        let Item::Batch(batch) = item else { return false };
        self.remove_work(&compute_variant_key(batch), None).is_some() && !self.contains_batch(batch)
    }

    pub fn find_source(&self, key: &Hash) -> Option<BankId> {
        self.elements.get(key).map(|element| element.queue_id.source.bank)
    }

    pub fn compute_unsent_batch_bytes(&self) -> usize {
        let queues = self.schedules[Class::Batch as usize].iter().filter_map(|id| self.queues.get(id));
        queues.map(|queue| queue.byte_count - queue.sent_bytes).sum()
    }

    pub fn has_watched_work(&self) -> bool {
        self.queues.last_key_value().is_some_and(|(id, _)| id.source.is_watched)
    }

    fn get_watched_queues(&self) -> impl Iterator<Item = (&QueueId, &Queue)> {
        self.queues.iter().rev().take_while(|(id, _)| id.source.is_watched)
    }

    /// Returns the first batch of each watched queue that starts with one.
    pub fn get_first_watched_batches(&self) -> impl Iterator<Item = &SignedBatch> {
        self.get_watched_queues().filter_map(|(_, queue)| {
            match &self.elements[queue.keys.first_key_value()?.1].work {
                Work::Item(Item::Batch(batch)) => Some(batch),
                _ => None,
            }
        })
    }

    pub fn is_watching_for_peers(&self) -> bool {
        self.get_watched_queues().any(|(id, _)| id.source.bank != self.own_bank)
    }

    pub fn find_oldest_own_arrival_us(&self) -> Option<u64> {
        let own = self.get_watched_queues().filter(|(id, _)| id.source.bank == self.own_bank);
        own.filter_map(|(_, queue)| Some(self.elements[queue.keys.first_key_value()?.1].arrival_us)).min()
    }

    pub fn has_unsent_work(&self, class: Class) -> bool {
        !self.schedules[class as usize].is_empty()
    }

    /// A limit may be exceeded by one element, so that the largest batch fits.
    pub fn has_capacity(&self, source: Source, work: &Work) -> bool {
        let id = QueueId::new(source, work);
        let queue_bytes = self.queues.get(&id).map_or(0, |queue| queue.byte_count);
        let source_bytes = self.source_bytes.get(&source).copied().unwrap_or(0);
        let queue_limit = if id.kind == (Kind::Batch { debtor: source.bank }) {
            OWN_BANK_QUEUE_BYTES
        } else {
            OTHER_QUEUE_BYTES
        };
        let (queue_limit, source_limit) = match source {
            Source { is_watched: true, bank } if bank == self.own_bank => (queue_limit, OWN_SOURCE_BYTES),
            Source { is_watched: true, .. } => (queue_limit, OVERDUE_SOURCE_BYTES),
            // A peer's own limits must bind first, or its work would be dropped and become overdue.
            Source { is_watched: false, .. } => (2 * queue_limit, 2 * OWN_SOURCE_BYTES),
        };
        let is_within_shared_limits =
            source_bytes < source_limit && (self.byte_count < TOTAL_BYTES || source_bytes == 0);
        queue_bytes < queue_limit
            && (is_within_shared_limits
                || (id.get_class() == Class::Control && queue_bytes < RESERVED_CONTROL_BYTES))
    }

    /// Returns false if there is no room. Known work keeps its queue, unless it becomes watched.
    pub fn insert_work(&mut self, key: Hash, source: Source, work: Work, now_us: u64) -> bool {
        let known_source = self.elements.get(&key).map(|element| element.queue_id.source);
        let is_promoted = |known: Source| {
            source.is_watched
                && known.bank != self.own_bank
                && (!known.is_watched || source.bank == self.own_bank)
        };
        if known_source.is_some_and(|known| !is_promoted(known)) {
            return true;
        }
        if !self.has_capacity(source, &work) {
            return false;
        }
        // The caller does not verify work whose key is known, so the held copy is the one to keep.
        let work = self.remove_work(&key, None).unwrap_or(work);
        let (queue_id, sequence) = (QueueId::new(source, &work), self.next_sequence);
        let byte_count = work.compute_encoded_length() + OVERHEAD_BYTES;
        self.next_sequence += 1;
        self.byte_count += byte_count;
        self.proof_count += usize::from(queue_id.kind == Kind::Proof);
        *self.source_bytes.entry(source).or_default() += byte_count;
        let queue = self.queues.entry(queue_id).or_default();
        queue.keys.insert(sequence, key);
        queue.byte_count += byte_count;
        self.elements.insert(key, Element { work, queue_id, sequence, byte_count, arrival_us: now_us });
        self.schedule_queue(queue_id);
        true
    }

    fn schedule_queue(&mut self, id: QueueId) {
        if (self.is_leading || id.source.is_watched)
            && let Some(queue) = self.queues.get_mut(&id)
            && !std::mem::replace(&mut queue.is_scheduled, true)
        {
            self.schedules[id.get_class() as usize].push_back(id);
        }
    }

    /// `served_us` restarts the queue's timer, if the work was its first.
    pub fn remove_work(&mut self, key: &Hash, served_us: Option<u64>) -> Option<Work> {
        self.busy_us = served_us.or(self.busy_us);
        let Element { work, queue_id, sequence, byte_count, .. } = self.elements.remove(key)?;
        self.byte_count -= byte_count;
        self.proof_count -= usize::from(queue_id.kind == Kind::Proof);
        *self.source_bytes.get_mut(&queue_id.source)? -= byte_count;
        let queue = self.queues.get_mut(&queue_id)?;
        if queue.keys.first_key_value().is_some_and(|(first, _)| *first == sequence) {
            queue.served_us = served_us.unwrap_or(queue.served_us);
        }
        queue.keys.remove(&sequence);
        queue.byte_count -= byte_count;
        if sequence < queue.cursor {
            queue.sent_bytes -= byte_count;
            queue.window_growth_bytes = MAX_WINDOW_GROWTH_BYTES.min(queue.window_growth_bytes + byte_count);
        }
        if queue.sent_bytes < queue.byte_count {
            self.schedule_queue(queue_id);
        } else if queue.keys.is_empty() && self.queues.remove(&queue_id)?.is_scheduled {
            self.schedules[queue_id.get_class() as usize].retain(|id| *id != queue_id);
        }
        Some(work)
    }

    /// Returns the next work to forward or propose. It stays in its queue until it is removed.
    pub fn take_unsent_work(&mut self, class: Class) -> Option<Work> {
        let schedule = &mut self.schedules[class as usize];
        loop {
            let id = schedule.front()?;
            let queue = self.queues.get_mut(id)?;
            let has_window = match id.kind {
                Kind::Batch { debtor } if !self.is_leading => {
                    let initial =
                        if debtor == self.own_bank { self.own_window_bytes } else { OTHER_WINDOW_BYTES };
                    queue.sent_bytes < initial + queue.window_growth_bytes
                }
                _ => true,
            };
            let mut unsent = queue.keys.range(queue.cursor..).take_while(|_| has_window);
            let (next, has_more) =
                (unsent.next().map(|(_, key)| &self.elements[key]), unsent.next().is_some());
            if next.is_some_and(|element| element.byte_count > queue.credit_bytes) {
                queue.credit_bytes += QUANTUM_BYTES;
                schedule.rotate_left(1);
                continue;
            }
            queue.credit_bytes -= next.map_or(0, |element| element.byte_count);
            if !has_more {
                (queue.is_scheduled, queue.credit_bytes) = (false, 0);
                schedule.pop_front();
            }
            if let Some(element) = next {
                queue.cursor = element.sequence + 1;
                queue.sent_bytes += element.byte_count;
                return Some(element.work.clone());
            }
        }
    }

    /// Marks all work as unsent. A node that does not lead sends only watched work.
    pub fn rewind_queues(&mut self, is_leading: bool) {
        self.is_leading = is_leading;
        self.schedules.iter_mut().for_each(VecDeque::clear);
        self.queues.values_mut().for_each(|queue| queue.is_scheduled = false);
        // The oldest work goes first, so that short views do not keep serving the same queues.
        let mut ids: Vec<_> = self.queues.keys().copied().collect();
        ids.sort_by_cached_key(|id| self.queues[id].keys.keys().next().copied());
        for id in ids {
            self.rewind_queue(id);
        }
    }

    pub fn rewind_queue(&mut self, id: QueueId) {
        if let Some(queue) = self.queues.get_mut(&id) {
            (queue.cursor, queue.sent_bytes, queue.window_growth_bytes) = (0, 0, 0);
            self.schedule_queue(id);
        }
    }

    pub fn rewind_read_markers(&mut self) {
        let source = Source { is_watched: true, bank: self.own_bank };
        self.rewind_queue(QueueId { source, kind: Kind::ReadMarker });
    }

    /// The sender of forwarded work still holds it, and forwards it to each new leader.
    pub fn drop_stale_work(&mut self, now_us: u64) {
        if self.is_leading {
            return;
        }
        let is_stale = |key: &&Hash| now_us >= self.elements[*key].arrival_us + MAX_UNWATCHED_AGE_US;
        let unwatched = self.queues.iter().take_while(|(id, _)| !id.source.is_watched);
        let stale: Vec<Hash> =
            unwatched.flat_map(|(_, queue)| queue.keys.values().take_while(is_stale)).copied().collect();
        stale.iter().for_each(|key| _ = self.remove_work(key, None));
    }

    /// Returns the first work of each watched queue that has waited for `timeout_us`, or, if it may be
    /// a second copy under load, for a multiple of `view_timeout_us`.
    pub fn collect_overdue(&mut self, now_us: u64, timeout_us: u64, view_timeout_us: u64) -> Vec<Overdue> {
        let watched = self.queues.iter_mut().rev().take_while(|(id, _)| id.source.is_watched);
        let check_queue = |(&queue_id, queue): (&QueueId, &mut Queue)| {
            let first = &self.elements[queue.keys.first_key_value()?.1];
            // A client's second copy waits at the leader in the long queue of the debtor's own node.
            let may_be_copy =
                matches!(queue_id.kind, Kind::Batch { debtor } if debtor != queue_id.source.bank);
            let is_busy = self.busy_us.is_some_and(|busy_us| now_us < busy_us + timeout_us);
            let allowance_us =
                if may_be_copy && is_busy { BUSY_TIMEOUT_FACTOR * view_timeout_us } else { timeout_us };
            (now_us >= first.arrival_us.max(queue.served_us) + allowance_us).then(|| {
                let is_escalation_due = now_us >= queue.escalated_us + timeout_us;
                if is_escalation_due {
                    queue.escalated_us = now_us;
                }
                Overdue { queue_id, first: first.work.clone(), is_escalation_due }
            })
        };
        watched.filter_map(check_queue).collect()
    }

    fn collect_items(&self, is_selected: impl Fn(&QueueId) -> bool) -> Vec<Item> {
        let queues = self.queues.iter().filter(|(id, _)| is_selected(id));
        let work = queues.flat_map(|(_, queue)| queue.keys.values()).map(|key| &self.elements[key].work);
        work.filter_map(|work| if let Work::Item(item) = work { Some(item.clone()) } else { None }).collect()
    }

    /// Returns the work after the first of a queue, up to `max_bytes` and one element.
    pub fn collect_successors(&self, queue_id: QueueId, max_bytes: usize) -> Vec<Work> {
        let keys = self.queues.get(&queue_id).into_iter().flat_map(|queue| queue.keys.values().skip(1));
        let mut byte_count = 0;
        let has_capacity = |element: &&Element| {
            byte_count += element.byte_count;
            byte_count - element.byte_count < max_bytes
        };
        keys.map(|key| &self.elements[key])
            .take_while(has_capacity)
            .map(|element| element.work.clone())
            .collect()
    }

    pub fn collect_queue_items(&self, queue_id: QueueId) -> Vec<Item> {
        self.collect_items(|id| *id == queue_id)
    }

    pub fn collect_governance_items(&self) -> Vec<Item> {
        self.collect_items(|id| matches!(id.kind, Kind::Proof | Kind::Motion))
    }

    pub fn collect_batches(&self, debtor: BankId) -> Vec<Item> {
        self.collect_items(|id| id.kind == Kind::Batch { debtor })
    }
}
