//! Verified work that waits for a commit, in bounded queues that are fair by bytes.

mod limits;
mod service;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use meridel_types::{BankId, BatchKey, Hash, Item, SignedBatch};

use crate::Work;
use limits::{Account, Limits};
use service::Service;

/// A larger batch would hold up the blocks behind it, so it reaches the voters ahead of its block.
pub const MAX_SMALL_BATCH_BYTES: usize = 64 << 10;
/// Approximates the memory of an element beyond its encoding.
const OVERHEAD_BYTES: usize = 256;
/// About one ordinary batch, so that a small block still serves many queues.
pub(crate) const QUANTUM_BYTES: usize = 1 << 10;
/// A debtor has a backlog once its oldest batch has waited this long while others committed.
const BACKLOG_WAIT_US: u64 = 500_000;
const MAX_PARKED_US: u64 = 2_000_000;
const EXCESS_WAIT_US: u64 = 1_000_000;
/// A queue then keeps only what its recent rate orders before its oldest batch is this old.
const MAX_WAIT_US: u64 = 3_000_000;
/// The window of a queue beyond what has lately committed. The own bank's is larger for a burst.
const MIN_WINDOW_BYTES: usize = 2 << 10;
const OWN_WINDOW_BYTES: usize = 12 << 10;
/// Batches that arrive further apart, while the first still waits, are no burst.
const MAX_BURST_US: u64 = 150_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Class {
    Batch,
    /// Proofs, motions and read markers, which go on during a halt.
    Control,
    LargeBatch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash)]
enum Kind {
    Proof,
    Motion,
    ReadMarker,
    Batch { debtor: BankId },
    LargeBatch { debtor: BankId },
}

impl Kind {
    fn from_work(work: &Work) -> Self {
        match work {
            Work::Item(Item::Batch(batch)) if is_large_batch(batch) => {
                Self::LargeBatch { debtor: batch.debtor }
            }
            Work::Item(Item::Batch(batch)) => Self::Batch { debtor: batch.debtor },
            Work::Item(Item::Proof(_)) => Self::Proof,
            Work::Item(Item::Motion(_)) => Self::Motion,
            Work::ReadMarker(_) => Self::ReadMarker,
        }
    }
}

pub(crate) fn is_large_batch(batch: &SignedBatch) -> bool {
    batch.get_encoded_length() > MAX_SMALL_BATCH_BYTES
}

/// The node that work came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash)]
pub(crate) struct Source {
    /// This node forwards watched work, and complains when it is overdue. Its own work is watched.
    pub is_watched: bool,
    pub bank: BankId,
}

/// Copies of a batch with different signed conditions are different work, so that one which cannot
/// be ordered hides none that can. A commit removes all work with its `key`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash)]
pub(crate) struct WorkId {
    pub key: Hash,
    pub variant: Hash,
}

impl WorkId {
    pub fn from_key(key: Hash) -> Self {
        Self { key, variant: Hash::ZERO }
    }

    pub fn from_batch(batch: &SignedBatch) -> Self {
        Self { key: batch.get_content_hash(), variant: batch.compute_signing_digest() }
    }

    pub fn from_item(item: &Item) -> Self {
        if let Item::Batch(batch) = item {
            Self::from_batch(batch)
        } else {
            Self::from_key(item.compute_key())
        }
    }

    pub fn from_work(work: &Work) -> Self {
        if let Work::Item(item) = work { Self::from_item(item) } else { Self::from_key(work.compute_key()) }
    }
}

/// A debtor has one queue, whoever sends its batches, so that more senders gain it no larger share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct QueueId {
    is_watched: bool,
    kind: Kind,
    /// The debtor of batches, and the sender of other work.
    pub owner: BankId,
}

impl QueueId {
    fn new(source: Source, kind: Kind) -> Self {
        let owner = match kind {
            Kind::Batch { debtor } | Kind::LargeBatch { debtor } => debtor,
            _ => source.bank,
        };
        Self { is_watched: source.is_watched, kind, owner }
    }

    pub fn get_class(&self) -> Class {
        match self.kind {
            Kind::Batch { .. } => Class::Batch,
            Kind::LargeBatch { .. } => Class::LargeBatch,
            _ => Class::Control,
        }
    }
}

#[derive(Debug)]
struct Element {
    work: Work,
    source: Source,
    queue_id: QueueId,
    sequence: u64,
    byte_count: usize,
    arrival_us: u64,
    /// The arrival on the clock of `Service`.
    arrival_clock_us: u64,
    is_proposed: bool,
    /// Another node or a block has had the work, in any view, so it may still commit.
    is_shared: bool,
}

#[derive(Debug, Default)]
struct Queue {
    ids: BTreeMap<u64, WorkId>,
    byte_count: usize,
    /// Work before this sequence number has been forwarded or proposed in the current view.
    cursor: u64,
    /// The bytes before the cursor, and those among them that have left the leader's queue for a block.
    sent_bytes: usize,
    proposed_bytes: usize,
    credit_bytes: usize,
    is_scheduled: bool,
    retried_us: u64,
}

/// The first work of a watched queue.
#[derive(Clone, Debug)]
pub(crate) struct Head {
    pub queue_id: QueueId,
    pub work: Work,
    pub source: BankId,
    pub arrival_us: u64,
    /// When a batch of the same debtor last committed. It is 0 for other work.
    pub served_us: u64,
    pub retried_us: u64,
}

/// What a batch at the leader waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Condition {
    Time(u64),
    Predecessor(BatchKey),
}

#[derive(Debug)]
pub(crate) struct Mempool {
    own_bank: BankId,
    elements: BTreeMap<WorkId, Element>,
    queues: BTreeMap<QueueId, Queue>,
    /// The queues with unsent work, in deficit round-robin order, by class.
    schedules: [VecDeque<QueueId>; 3],
    /// Work that this leader has passed over. It may have been removed since.
    parked: BTreeSet<(Condition, WorkId)>,
    limits: Limits,
    service: Service,
    byte_count: usize,
    proof_count: usize,
    next_sequence: u64,
    is_leading: bool,
}

impl Mempool {
    pub fn new(own_bank: BankId) -> Self {
        Self {
            own_bank,
            elements: BTreeMap::new(),
            queues: BTreeMap::new(),
            schedules: Default::default(),
            parked: BTreeSet::new(),
            limits: Limits::new(own_bank),
            service: Service::default(),
            byte_count: 0,
            proof_count: 0,
            next_sequence: 0,
            is_leading: false,
        }
    }

    pub fn set_member_count(&mut self, member_count: usize) {
        self.limits.set_member_count(member_count);
    }

    pub fn get_count(&self) -> usize {
        self.elements.len()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn count_watched_bytes(&self) -> usize {
        self.get_watched_queues().map(|(_, queue)| queue.byte_count).sum()
    }

    pub fn get_proof_count(&self) -> usize {
        self.proof_count
    }

    fn get_variants(&self, key: &Hash) -> impl Iterator<Item = (&WorkId, &Element)> {
        self.elements.range(WorkId::from_key(*key)..).take_while(move |(id, _)| id.key == *key)
    }

    pub fn contains_key(&self, key: &Hash) -> bool {
        self.get_variants(key).next().is_some()
    }

    pub fn is_watching_key(&self, key: &Hash) -> bool {
        self.get_variants(key).any(|(_, element)| element.source.is_watched)
    }

    pub fn find_work(&self, id: &WorkId) -> Option<&Work> {
        self.elements.get(id).map(|element| &element.work)
    }

    /// Returns true if this very batch, with its signature, has been verified.
    pub fn contains_batch(&self, batch: &SignedBatch) -> bool {
        self.get_variants(&batch.get_content_hash())
            .any(|(_, element)| matches!(&element.work, Work::Item(Item::Batch(held)) if held == batch))
    }

    pub fn find_source(&self, key: &Hash) -> Option<BankId> {
        self.get_variants(key).next().map(|(_, element)| element.source.bank)
    }

    pub fn compute_unsent_batch_bytes(&self) -> usize {
        let queues = self.schedules[Class::Batch as usize].iter().filter_map(|id| self.queues.get(id));
        queues.map(|queue| queue.byte_count - queue.sent_bytes).sum()
    }

    pub fn has_watched_work(&self) -> bool {
        self.get_watched_queues().next().is_some()
    }

    fn get_watched_queues(&self) -> impl Iterator<Item = (&QueueId, &Queue)> {
        self.queues.iter().rev().take_while(|(id, _)| id.is_watched)
    }

    fn find_first(&self, queue: &Queue) -> Option<&Element> {
        self.elements.get(queue.ids.first_key_value()?.1)
    }

    pub fn get_watched_heads(&self) -> impl Iterator<Item = Head> {
        self.get_watched_queues().filter_map(|(&queue_id, queue)| {
            let first = self.find_first(queue)?;
            let is_batch = queue_id.get_class() != Class::Control;
            Some(Head {
                queue_id,
                work: first.work.clone(),
                source: first.source.bank,
                arrival_us: first.arrival_us,
                served_us: if is_batch { self.service.get_served_us(queue_id.owner) } else { 0 },
                retried_us: queue.retried_us,
            })
        })
    }

    pub fn is_watching_for_peers(&self) -> bool {
        let mut heads = self.get_watched_queues().filter_map(|(_, queue)| self.find_first(queue));
        heads.any(|first| first.source.bank != self.own_bank)
    }

    pub fn has_unsent_work(&self, class: Class) -> bool {
        !self.schedules[class as usize].is_empty()
    }

    /// A queue has at the leader what the ledger lately took of it, so a backlog waits at its origin.
    fn compute_window_bytes(&self, queue_id: QueueId) -> usize {
        let is_own = queue_id.owner == self.own_bank;
        let is_burst = is_own && self.compute_arrival_span_us(queue_id) < Some(MAX_BURST_US);
        let initial_bytes =
            if is_burst && !self.has_backlog(queue_id) { OWN_WINDOW_BYTES } else { MIN_WINDOW_BYTES };
        let max_bytes = self.limits.get_forwarded_bytes() / if is_own { 2 } else { 8 };
        max_bytes.min(initial_bytes + self.service.get_recent_bytes(queue_id.owner))
    }

    /// Returns the time between the arrivals of the first and the last work of a queue.
    fn compute_arrival_span_us(&self, queue_id: QueueId) -> Option<u64> {
        let queue = self.queues.get(&queue_id)?;
        let last = self.elements.get(queue.ids.last_key_value()?.1)?;
        Some(last.arrival_us.saturating_sub(self.find_first(queue)?.arrival_us))
    }

    /// Returns true if the ledger orders batches, but would not reach a further one of the queue soon.
    fn has_backlog(&self, queue_id: QueueId) -> bool {
        let Some(queue) = self.queues.get(&queue_id) else { return false };
        let waited_us = |first: &Element| self.service.get_clock_us() - first.arrival_clock_us;
        self.find_first(queue).is_some_and(|first| waited_us(first) >= BACKLOG_WAIT_US)
            && queue.byte_count > MIN_WINDOW_BYTES + self.service.get_recent_bytes(queue_id.owner) * 5 / 4
    }

    pub fn has_capacity(&self, source: Source, work: &Work) -> bool {
        self.has_capacity_for_kind(source, Kind::from_work(work))
    }

    pub fn has_capacity_for_marker(&self, source: Source) -> bool {
        self.has_capacity_for_kind(source, Kind::ReadMarker)
    }

    pub fn has_capacity_for_large_batch(&self, source: Source, debtor: BankId) -> bool {
        self.has_capacity_for_kind(source, Kind::LargeBatch { debtor })
    }

    fn has_capacity_for_kind(&self, source: Source, kind: Kind) -> bool {
        let is_from_client = source.bank == self.own_bank && matches!(kind, Kind::Batch { .. });
        self.limits.has_capacity(self.limits.select_account(source, kind))
            && !(is_from_client && self.has_backlog(QueueId::new(source, kind)))
    }

    fn select_account(&self, element: &Element) -> Account {
        self.limits.select_account(element.source, element.queue_id.kind)
    }

    /// Returns false if there is no room. Known work keeps its queue, unless it becomes watched or own.
    pub fn insert_work(&mut self, id: WorkId, source: Source, work: Work, now_us: u64) -> bool {
        let is_promoted = |known: Source| {
            source.is_watched
                && known.bank != self.own_bank
                && (!known.is_watched || source.bank == self.own_bank)
        };
        if self.elements.get(&id).is_some_and(|known| !is_promoted(known.source)) {
            return true;
        }
        if !self.has_capacity(source, &work) {
            return false;
        }
        // The caller does not verify work whose id is known, so the held copy is the one to keep.
        let held = self.remove_work(&id);
        let (is_shared, work) = (held.is_some(), held.unwrap_or(work));
        let (queue_id, sequence) = (QueueId::new(source, Kind::from_work(&work)), self.next_sequence);
        let byte_count = work.compute_encoded_length() + OVERHEAD_BYTES;
        let arrival_clock_us = self.service.get_clock_us();
        let element = Element {
            work,
            source,
            queue_id,
            sequence,
            byte_count,
            arrival_us: now_us,
            arrival_clock_us,
            is_proposed: false,
            is_shared,
        };
        self.next_sequence += 1;
        self.byte_count += byte_count;
        self.proof_count += usize::from(queue_id.kind == Kind::Proof);
        self.limits.add_bytes(self.select_account(&element), byte_count);
        let queue = self.queues.entry(queue_id).or_default();
        queue.ids.insert(sequence, id);
        queue.byte_count += byte_count;
        self.elements.insert(id, element);
        self.schedule_queue(queue_id);
        true
    }

    fn schedule_queue(&mut self, id: QueueId) {
        if let Some(queue) = self.queues.get_mut(&id)
            && !std::mem::replace(&mut queue.is_scheduled, true)
        {
            self.schedules[id.get_class() as usize].push_back(id);
        }
    }

    pub fn remove_work(&mut self, id: &WorkId) -> Option<Work> {
        let element = self.elements.remove(id)?;
        self.limits.remove_bytes(self.select_account(&element), element.byte_count);
        let Element { work, queue_id, sequence, byte_count, is_proposed, .. } = element;
        self.byte_count -= byte_count;
        self.proof_count -= usize::from(queue_id.kind == Kind::Proof);
        let queue = self.queues.get_mut(&queue_id)?;
        queue.ids.remove(&sequence);
        queue.byte_count -= byte_count;
        if sequence < queue.cursor {
            queue.sent_bytes -= byte_count;
            queue.proposed_bytes -= if is_proposed { byte_count } else { 0 };
        }
        if queue.sent_bytes < queue.byte_count {
            self.schedule_queue(queue_id);
        } else if queue.ids.is_empty() && self.queues.remove(&queue_id)?.is_scheduled {
            self.schedules[queue_id.get_class() as usize].retain(|id| *id != queue_id);
        }
        Some(work)
    }

    /// Removes every variant, and returns the bytes of those that were watched.
    pub fn remove_key(&mut self, key: &Hash) -> usize {
        let mut watched_bytes = 0;
        loop {
            let Some((&id, element)) = self.get_variants(key).next() else { return watched_bytes };
            watched_bytes += if element.source.is_watched { element.byte_count } else { 0 };
            self.remove_work(&id);
        }
    }

    /// Runs at a node that does not lead. The batch makes room in its queue's window.
    pub fn record_proposed_batch(&mut self, batch: &SignedBatch) {
        let queue_id =
            QueueId { is_watched: true, kind: Kind::Batch { debtor: batch.debtor }, owner: batch.debtor };
        if let Some(queue) = self.queues.get_mut(&queue_id)
            && let Some(element) = self.elements.get_mut(&WorkId::from_batch(batch))
            && element.queue_id == queue_id
            && element.sequence < queue.cursor
            && !std::mem::replace(&mut element.is_proposed, true)
        {
            queue.proposed_bytes += element.byte_count;
            if queue.sent_bytes < queue.byte_count {
                self.schedule_queue(queue_id);
            }
        }
    }

    pub fn remove_committed_batch(&mut self, batch: &SignedBatch, now_us: u64) {
        let watched_bytes = self.remove_key(&batch.get_content_hash());
        if is_large_batch(batch) {
            self.service.record_large_commit(batch.debtor, batch.get_encoded_length(), now_us);
        }
        let byte_count = if is_large_batch(batch) { 0 } else { batch.get_encoded_length() };
        self.service.record_commit(
            batch.debtor,
            byte_count,
            watched_bytes.min(MAX_SMALL_BATCH_BYTES),
            now_us,
        );
    }

    pub fn get_service(&self) -> &Service {
        &self.service
    }

    /// Returns the newest batch of a queue that accepted more than the ledger then ordered, if it has never
    /// left this node. The first of a queue may have, as overdue work.
    pub fn find_excess_batch(&self) -> Option<WorkId> {
        let mut queues = self.get_watched_queues().filter(|(id, _)| id.get_class() == Class::Batch);
        queues.find_map(|(id, queue)| {
            let newest = queue.ids.values().next_back().filter(|_| queue.ids.len() > 1)?;
            let waited_us = self.service.get_clock_us() - self.find_first(queue)?.arrival_clock_us;
            let remaining_us = MAX_WAIT_US.saturating_sub(waited_us);
            let max_bytes = MIN_WINDOW_BYTES + self.service.estimate_held_bytes(id.owner, remaining_us);
            (waited_us >= EXCESS_WAIT_US && queue.byte_count > max_bytes && !self.elements[newest].is_shared)
                .then_some(*newest)
        })
    }

    /// Returns the next work to forward or propose. It stays in its queue until it is removed.
    pub fn take_unsent_work(&mut self, class: Class) -> Option<Work> {
        loop {
            let id = *self.schedules[class as usize].front()?;
            let window_bytes = match id.kind {
                Kind::Batch { .. } if !self.is_leading => self.compute_window_bytes(id),
                _ => usize::MAX,
            };
            let (schedule, queue) = (&mut self.schedules[class as usize], self.queues.get_mut(&id)?);
            let has_window = queue.sent_bytes - queue.proposed_bytes < window_bytes;
            let mut unsent = queue.ids.range(queue.cursor..).take_while(|_| has_window);
            let next = unsent.next().and_then(|(_, id)| self.elements.get_mut(id));
            let has_more = unsent.next().is_some();
            if next.as_ref().is_some_and(|element| element.byte_count > queue.credit_bytes) {
                queue.credit_bytes +=
                    if class == Class::LargeBatch { MAX_SMALL_BATCH_BYTES } else { QUANTUM_BYTES };
                schedule.rotate_left(1);
                continue;
            }
            queue.credit_bytes -= next.as_ref().map_or(0, |element| element.byte_count);
            if !has_more {
                (queue.is_scheduled, queue.credit_bytes) = (false, 0);
                schedule.pop_front();
            }
            if let Some(element) = next {
                element.is_shared = true;
                queue.cursor = element.sequence + 1;
                queue.sent_bytes += element.byte_count;
                return Some(element.work.clone());
            }
        }
    }

    /// Sets aside a batch that the leader has taken but cannot order yet. The sender's account pays
    /// for it, so once that is half full the leader drops the batch, which its sender then repeats.
    pub fn park_batch(&mut self, id: WorkId, condition: Condition) {
        let Some(element) = self.elements.get(&id) else { return };
        let used_bytes = self.limits.get_used_bytes(self.select_account(element));
        let is_large = element.queue_id.get_class() == Class::LargeBatch;
        if !element.source.is_watched && (is_large || used_bytes > self.limits.get_forwarded_bytes() / 2) {
            self.remove_work(&id);
        } else {
            self.parked.insert((condition, id));
        }
    }

    /// By now the sender has refused the batch to its client, or will repeat it.
    pub fn drop_expired_parked_batches(&mut self, now_us: u64) {
        let is_expired =
            |element: &Element| !element.source.is_watched && now_us >= element.arrival_us + MAX_PARKED_US;
        let expired = self.parked.extract_if(.., |(_, id)| self.elements.get(id).is_none_or(is_expired));
        for (_, id) in expired.collect::<Vec<_>>() {
            self.remove_work(&id);
        }
    }

    /// Queues the batches again that waited for the predecessor, or for the time or an earlier one.
    pub fn wake_batches(&mut self, condition: Condition) {
        let first = if let Condition::Time(_) = condition { Condition::Time(0) } else { condition };
        let start = (first, WorkId::from_key(Hash::ZERO));
        while let Some(&(parked_on, id)) =
            self.parked.range(start..).next().filter(|(on, _)| *on <= condition)
        {
            self.parked.remove(&(parked_on, id));
            let Some(element) = self.elements.get_mut(&id) else { continue };
            let Some(queue) = self.queues.get_mut(&element.queue_id) else { continue };
            if element.sequence < queue.cursor {
                queue.ids.remove(&std::mem::replace(&mut element.sequence, self.next_sequence));
                queue.ids.insert(self.next_sequence, id);
                queue.sent_bytes -= element.byte_count;
                self.next_sequence += 1;
                let queue_id = element.queue_id;
                self.schedule_queue(queue_id);
            }
        }
    }

    /// Marks all work as unsent. A node that does not lead drops forwarded work, whose sender still holds it.
    pub fn rewind_queues(&mut self, is_leading: bool) {
        self.is_leading = is_leading;
        self.parked.clear();
        let forwarded = self.queues.iter().take_while(|(id, _)| !is_leading && !id.is_watched);
        for id in forwarded.flat_map(|(_, queue)| queue.ids.values()).copied().collect::<Vec<_>>() {
            self.remove_work(&id);
        }
        self.schedules.iter_mut().for_each(VecDeque::clear);
        self.queues.values_mut().for_each(|queue| queue.is_scheduled = false);
        // The oldest work goes first, so that short views do not keep serving the same queues.
        let mut ids: Vec<_> = self.queues.keys().copied().collect();
        ids.sort_by_cached_key(|id| self.queues[id].ids.keys().next().copied());
        for id in ids {
            self.rewind_queue(id);
        }
    }

    pub fn rewind_queue(&mut self, id: QueueId) {
        if let Some(queue) = self.queues.get_mut(&id) {
            for (_, work_id) in queue.ids.range(..queue.cursor) {
                self.elements.get_mut(work_id).into_iter().for_each(|element| element.is_proposed = false);
            }
            (queue.cursor, queue.sent_bytes, queue.proposed_bytes) = (0, 0, 0);
            self.schedule_queue(id);
        }
    }

    pub fn record_retry(&mut self, id: QueueId, now_us: u64) {
        self.queues.entry(id).and_modify(|queue| queue.retried_us = now_us);
    }

    pub fn rewind_read_markers(&mut self) {
        self.rewind_queue(QueueId { is_watched: true, kind: Kind::ReadMarker, owner: self.own_bank });
    }

    fn collect_items(&self, is_selected: impl Fn(&QueueId) -> bool) -> Vec<Item> {
        let queues = self.queues.iter().filter(|(id, _)| is_selected(id));
        let work = queues.flat_map(|(_, queue)| queue.ids.values()).map(|id| &self.elements[id].work);
        work.filter_map(|work| if let Work::Item(item) = work { Some(item.clone()) } else { None }).collect()
    }

    /// Returns the work after the first of a queue, up to `max_bytes`, which the caller sends to another node.
    pub fn collect_successors(&mut self, queue_id: QueueId, max_bytes: usize) -> Vec<Work> {
        let ids = self.queues.get(&queue_id).into_iter().flat_map(|queue| queue.ids.values().skip(1));
        let mut byte_count = 0;
        let share_work = |id| {
            let element = self.elements.get_mut(id)?;
            byte_count += element.byte_count;
            element.is_shared |= byte_count <= max_bytes;
            (byte_count <= max_bytes).then(|| element.work.clone())
        };
        ids.map_while(share_work).collect()
    }

    pub fn collect_governance_items(&self) -> Vec<Item> {
        self.collect_items(|id| matches!(id.kind, Kind::Proof | Kind::Motion))
    }

    pub fn collect_batches(&self, debtor: BankId) -> Vec<Item> {
        self.collect_items(|id| id.owner == debtor && id.get_class() != Class::Control)
    }
}
