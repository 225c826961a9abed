//! The work that travels inside a proposal: proofs, motions, read markers and watched batches.
//!
//! Progress rests on this path, and lanes only make it fast. Work that the leader leaves out goes to every
//! voter, who forwards it and times it too. Each member's part is small and fixed.

use std::collections::BTreeMap;

use meridel_ledger::Unorderable;
use meridel_types::{BankId, Hash, Item, Payload, compute_proof_key};

use crate::{Work, data_path::context::Action, message::compute_marker_key, peers::rate_limit::RateLimit};

/// The limit for the proofs and motions of each source.
const MAX_GOVERNANCE_BYTES: usize = 1 << 20;
/// A node folds further reads into its next marker.
const OWN_MARKER_INTERVAL_US: u64 = 5_000;
const OWN_MARKER_BURST: u64 = 4;
const MAX_OWN_MARKER_COUNT: usize = 16;
/// The leader allows a member its own markers, and those that it watches for others.
const FORWARDED_MARKER_INTERVAL_US: u64 = 4_000;
const WATCHED_MARKER_INTERVAL_US: u64 = 500_000;
/// A watched batch waits this long for each byte and voter, so that a debtor cannot take more than
/// 2 Mbit/s of the leader's link this way.
const DELAY_US_PER_SENT_BYTE: u64 = 4;
const MAX_BATCH_DELAY_US: u64 = 1_000_000;
/// A voter forwards a watched batch only this long after it was due. The origin has sent the leader a copy, and
/// those of all voters at once would fill a slow link.
const WATCH_DELAY_US: u64 = 150_000;
/// Without lanes, an origin pauses for this many times a batch's delay after it has sent that to every voter.
/// All origins do so at once in a stall, and must leave the links free for the next view.
const BROADCAST_DELAY_COUNT: u64 = 8;
/// A voter repeats about this many items at once: its own, and one watched of each kind.
const REPETITION_DELAY_COUNT: u64 = 4;
const MAX_BLOCK_BYTES: usize = 32 << 10;
/// The copies of the proofs and motions in unprepared cuts take 10 Mbit/s about 100 ms. More would queue before
/// the leader's votes, and be lost with its view.
const MAX_UNPREPARED_COPY_BYTES: usize = 4 * MAX_BLOCK_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Duty {
    /// This node forwards it, times it, and sends it to every voter if it is overdue.
    Own,
    /// This node forwards it and times it.
    Watched,
    /// This node holds it as the leader, and its source still has it.
    Forwarded,
}

#[derive(Debug)]
struct Element {
    key: Hash,
    work: Work,
    source: BankId,
    duty: Duty,
    /// When it may be ordered.
    due_us: u64,
    /// When it was last forwarded or proposed in the current view.
    sent_us: Option<u64>,
    /// A block of the current view has it.
    is_ordered: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct SourceState {
    governance_bytes: usize,
    marker_count: usize,
    /// By `Duty`.
    marker_rates: [RateLimit; 3],
}

#[derive(Debug, Default)]
pub(crate) struct InlineWork {
    /// In the order of arrival.
    elements: BTreeMap<u64, Element>,
    sequences: BTreeMap<Hash, u64>,
    next_sequence: u64,
    sources: BTreeMap<BankId, SourceState>,
    proof_count: usize,
    byte_count: usize,
    voter_count: usize,
    is_without_lanes: bool,
    /// Only these watched items are forwarded and timed: one proof or motion and, without lanes, one batch. A stall
    /// makes every member's work overdue, and n copies from each of n voters would end the next view too.
    watched_sequences: [Option<u64>; 2],
    /// An own motion is forwarded and timed only up to this sequence number. More than one block takes would fill
    /// the leader's link, and again in each view and epoch.
    last_motion_sequence: u64,
    timers_started_us: u64,
    next_broadcast_us: u64,
    next_batch_broadcast_us: u64,
    next_governance_broadcast_us: u64,
}

/// All batches of a debtor share a key: one is watched at a time, until any commits.
pub(crate) fn compute_debtor_key(debtor: BankId) -> Hash {
    Hash::digest_value("meridel/watched-debtor/1", &debtor)
}

fn compute_key(work: &Work) -> Hash {
    if let Work::Item(Item::Batch(batch)) = work {
        compute_debtor_key(batch.debtor)
    } else {
        work.compute_key()
    }
}

/// Returns the time that a copy from or to each voter takes on 2 Mbit/s.
fn compute_copy_time_us(work: &Work, voter_count: usize) -> u64 {
    MAX_BATCH_DELAY_US.min(DELAY_US_PER_SENT_BYTE * (work.compute_encoded_length() * voter_count) as u64)
}

fn compute_delay_us(work: &Work, voter_count: usize) -> u64 {
    if matches!(work, Work::Item(Item::Batch(_))) { compute_copy_time_us(work, voter_count) } else { 0 }
}

impl Element {
    fn is_batch(&self) -> bool {
        matches!(self.work, Work::Item(Item::Batch(_)))
    }

    fn is_watched_batch(&self) -> bool {
        self.duty == Duty::Watched && self.is_batch()
    }

    fn is_own_motion(&self) -> bool {
        self.duty == Duty::Own && matches!(self.work, Work::Item(Item::Motion(_)))
    }

    fn is_watched_item(&self) -> bool {
        self.duty == Duty::Watched && matches!(self.work, Work::Item(_))
    }

    fn is_timed(&self, is_halted: bool) -> bool {
        self.duty != Duty::Forwarded && !(is_halted && self.is_batch())
    }
}

impl InlineWork {
    pub fn set_voter_count(&mut self, voter_count: usize) {
        self.voter_count = voter_count;
    }

    pub fn set_lanes(&mut self, has_lanes: bool) {
        self.is_without_lanes = !has_lanes;
    }

    /// Returns a predicate for the elements, by sequence number, that do not wait for their turn to be watched.
    fn build_turn_filter(&self) -> impl Fn(u64, &Element) -> bool + use<> {
        let (has_lanes, sequences) = (!self.is_without_lanes, self.watched_sequences);
        let last_motion_sequence = self.last_motion_sequence;
        move |sequence, element| match element.is_own_motion() {
            true => sequence <= last_motion_sequence,
            false => {
                (has_lanes && element.is_batch())
                    || !element.is_watched_item()
                    || sequences.contains(&Some(sequence))
            }
        }
    }

    /// Returns the limit on a block's items. After a failed view it covers all copies of the cut, since the same
    /// backlog could otherwise end each next view.
    pub fn compute_item_budget_bytes(&self, has_recent_failure: bool) -> usize {
        MAX_BLOCK_BYTES / if has_recent_failure { self.voter_count.max(1) } else { 1 }
    }

    /// With lanes, returns true if a cut may add items to `unprepared`, which are those of its unprepared ancestors.
    pub fn can_propose_items<'a>(&self, unprepared: impl Iterator<Item = &'a Item>) -> bool {
        let lengths = unprepared.filter(|item| item.as_batch().is_none()).map(Item::compute_encoded_length);
        self.get_count() > 0 && lengths.sum::<usize>() * self.voter_count < MAX_UNPREPARED_COPY_BYTES
    }

    /// Gives the oldest `max_bytes` of the unordered own motions their turn, and starts the timers of the new ones.
    fn advance_own_motions(&mut self, max_bytes: usize, now_us: u64) {
        let (previous_sequence, mut byte_count) = (std::mem::take(&mut self.last_motion_sequence), 0);
        let motions = self.elements.iter_mut().filter(|(_, element)| element.is_own_motion());
        for (&sequence, element) in motions {
            if byte_count >= max_bytes {
                break;
            }
            byte_count += usize::from(!element.is_ordered) * element.work.compute_encoded_length();
            self.last_motion_sequence = sequence;
            if sequence > previous_sequence {
                element.due_us = now_us;
            }
        }
    }

    /// Starts the timer of the oldest watched item of each kind when its turn begins.
    fn advance_watched_items(&mut self, now_us: u64) {
        for is_batch in [false, true].into_iter().filter(|is_batch| self.is_without_lanes || !is_batch) {
            let mut watched = self.elements.iter_mut().filter(|(_, element)| element.is_watched_item());
            if let Some((&sequence, element)) = watched.find(|(_, element)| element.is_batch() == is_batch)
                && self.watched_sequences[usize::from(is_batch)].replace(sequence) != Some(sequence)
            {
                element.due_us = now_us + compute_delay_us(&element.work, self.voter_count);
            }
        }
    }

    pub fn get_count(&self) -> usize {
        self.elements.len()
    }

    pub fn count_markers(&self) -> usize {
        self.sources.values().map(|state| state.marker_count).sum()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn get_proof_count(&self) -> usize {
        self.proof_count
    }

    pub fn has_proof(&self, offender: BankId) -> bool {
        self.proof_count > 0 && self.sequences.contains_key(&compute_proof_key(offender))
    }

    fn find_element(&self, key: &Hash) -> Option<&Element> {
        self.elements.get(self.sequences.get(key)?)
    }

    /// Returns true if `work` needs no verification, because a verified copy is held.
    pub fn contains_work(&self, work: &Work) -> bool {
        self.find_element(&compute_key(work))
            .is_some_and(|element| !element.is_batch() || element.work == *work)
    }

    pub fn find_source(&self, key: &Hash) -> Option<BankId> {
        self.find_element(key).map(|element| element.source)
    }

    fn get_marker_limits(&self, duty: Duty) -> (u64, u64, usize) {
        let forwarded_count = 2 * MAX_OWN_MARKER_COUNT + self.voter_count;
        match duty {
            Duty::Own => (OWN_MARKER_INTERVAL_US, OWN_MARKER_BURST, MAX_OWN_MARKER_COUNT),
            Duty::Watched => (WATCHED_MARKER_INTERVAL_US, 2, 1),
            Duty::Forwarded => (FORWARDED_MARKER_INTERVAL_US, forwarded_count as u64, forwarded_count),
        }
    }

    pub fn can_take_marker(&self, source: BankId, duty: Duty, now_us: u64) -> bool {
        let (interval_us, burst, max_count) = self.get_marker_limits(duty);
        let state = self.sources.get(&source).copied().unwrap_or_default();
        state.marker_count < max_count
            && state.marker_rates[duty as usize].can_pay(now_us, interval_us, burst * interval_us)
    }

    pub fn has_capacity(&self, work: &Work, source: BankId, duty: Duty, now_us: u64) -> bool {
        match work {
            Work::ReadMarker(_) => self.can_take_marker(source, duty, now_us),
            // A smaller batch is due earlier, so a peer cannot hold up a debtor with a large one.
            Work::Item(Item::Batch(_)) => self
                .find_element(&compute_key(work))
                .is_none_or(|held| held.work.compute_encoded_length() > work.compute_encoded_length()),
            Work::Item(_) => {
                self.sources.get(&source).is_none_or(|state| state.governance_bytes < MAX_GOVERNANCE_BYTES)
            }
        }
    }

    /// `work` must be verified, or known. Returns false if there is no room. Known work only gains a stricter duty.
    pub fn insert_work(&mut self, work: Work, source: BankId, duty: Duty, now_us: u64) -> bool {
        let key = compute_key(&work);
        if self.contains_work(&work) {
            let element = self.elements.get_mut(&self.sequences[&key]).expect("each key has its element");
            element.duty = if (duty as u8) < element.duty as u8 { duty } else { element.duty };
            return true;
        }
        if !self.has_capacity(&work, source, duty, now_us) {
            return false;
        }
        self.remove_key(&key);
        let (byte_count, due_us) =
            (work.compute_encoded_length(), now_us + compute_delay_us(&work, self.voter_count));
        let ((interval_us, burst, _), state) =
            (self.get_marker_limits(duty), self.sources.entry(source).or_default());
        match &work {
            Work::ReadMarker(_) => {
                state.marker_count += 1;
                state.marker_rates[duty as usize].pay(now_us, interval_us, burst * interval_us);
            }
            Work::Item(Item::Batch(_)) => {}
            Work::Item(item) => {
                state.governance_bytes += byte_count;
                self.proof_count += usize::from(matches!(item, Item::Proof(_)));
            }
        }
        self.byte_count += byte_count;
        self.next_sequence += 1;
        self.sequences.insert(key, self.next_sequence);
        self.elements.insert(
            self.next_sequence,
            Element { key, work, source, duty, due_us, sent_us: None, is_ordered: false },
        );
        true
    }

    pub fn remove_key(&mut self, key: &Hash) {
        let Some(element) = self.sequences.remove(key).and_then(|sequence| self.elements.remove(&sequence))
        else {
            return;
        };
        let (byte_count, state) =
            (element.work.compute_encoded_length(), self.sources.entry(element.source).or_default());
        self.byte_count -= byte_count;
        match &element.work {
            Work::ReadMarker(_) => state.marker_count -= 1,
            Work::Item(Item::Batch(_)) => {}
            Work::Item(item) => {
                state.governance_bytes -= byte_count;
                self.proof_count -= usize::from(matches!(item, Item::Proof(_)));
            }
        }
    }

    /// Removes a proof or a motion, or this very batch.
    pub fn remove_item(&mut self, item: &Item) {
        let work = Work::Item(item.clone());
        if self.contains_work(&work) {
            self.remove_key(&compute_key(&work));
        }
    }

    /// Removes `item` unless it can be ordered after a halt or a boundary, and returns the answer to its requests.
    /// The outbox answers for a batch.
    pub fn refuse_item(&mut self, item: &Item, reason: Unorderable) -> Option<Action> {
        if reason == Unorderable::Deferred {
            return None;
        }
        self.remove_item(item);
        item.as_batch().is_none().then(|| Action::AnswerItem { item: item.clone(), reason })
    }

    /// Returns the debtors with a watched batch.
    pub fn list_debtors(&self) -> Vec<BankId> {
        let find_debtor = |item: &Item| if let Item::Batch(batch) = item { Some(batch.debtor) } else { None };
        self.list_items().filter_map(find_debtor).collect()
    }

    pub fn list_items(&self) -> impl Iterator<Item = &Item> {
        self.elements
            .values()
            .filter_map(|element| if let Work::Item(item) = &element.work { Some(item) } else { None })
    }

    /// Stops the timer of work that a block of the current view has.
    pub fn mark_ordered(&mut self, key: &Hash) {
        if let Some(element) = self.sequences.get(key).and_then(|sequence| self.elements.get_mut(sequence)) {
            element.is_ordered = true;
        }
    }

    /// Runs [`Self::mark_ordered`] for all work in `payload`. Any batch of a debtor counts for its watched one.
    pub fn record_ordered_payload(&mut self, payload: &Payload) {
        if self.elements.is_empty() {
            return;
        }
        let debtors = self.list_debtors();
        let item_keys = payload.items.iter().filter_map(|item| match item {
            Item::Batch(batch) => debtors.contains(&batch.debtor).then(|| compute_debtor_key(batch.debtor)),
            _ => Some(item.compute_key()),
        });
        item_keys
            .chain(payload.read_markers.iter().map(compute_marker_key))
            .for_each(|key| self.mark_ordered(&key));
    }

    /// Lets the timers of all work run again, from their old start.
    pub fn mark_unordered(&mut self) {
        self.elements.values_mut().for_each(|element| element.is_ordered = false);
    }

    /// Marks all work as unsent. A node that does not lead drops forwarded work.
    pub fn enter_view(&mut self, is_leading: bool, now_us: u64) {
        let forwarded =
            self.elements.values().filter(|element| element.duty == Duty::Forwarded && !is_leading);
        for key in Vec::from_iter(forwarded.map(|element| element.key)) {
            self.remove_key(&key);
        }
        self.elements.values_mut().for_each(|element| (element.sent_us, element.is_ordered) = (None, false));
        // After a pause every debtor has a watched batch. The lanes order those without a copy in the first cut.
        for element in self.elements.values_mut().filter(|element| element.is_batch()) {
            element.due_us = now_us + compute_delay_us(&element.work, self.voter_count);
        }
        self.advance_watched_items(now_us);
        self.timers_started_us = now_us;
    }

    /// Makes this node forward again what the leader may have lost.
    pub fn mark_unsent(&mut self) {
        self.elements.values_mut().for_each(|element| element.sent_us = None);
    }

    /// Returns what a follower must send to the leader: new work, and that which is `interval_us` old.
    pub fn take_forwards(&mut self, interval_us: u64, has_recent_failure: bool, now_us: u64) -> Vec<Work> {
        self.advance_own_motions(self.compute_item_budget_bytes(has_recent_failure), now_us);
        self.advance_watched_items(now_us);
        let has_turn = self.build_turn_filter();
        let is_due = |element: &&mut Element| {
            let first_us = if element.is_watched_batch() { element.due_us + WATCH_DELAY_US } else { 0 };
            // Without lanes, the repetitions of all voters could leave the leader's link no room for votes.
            let delay_us = match self.is_without_lanes {
                true => REPETITION_DELAY_COUNT * compute_copy_time_us(&element.work, self.voter_count),
                false => compute_delay_us(&element.work, self.voter_count),
            };
            !element.is_ordered
                && now_us >= element.sent_us.map_or(first_us, |sent_us| sent_us + delay_us + interval_us)
        };
        let mut byte_count = 0;
        let take_work = |element: &mut Element| {
            (byte_count < 4 * MAX_BLOCK_BYTES).then(|| {
                (byte_count, element.sent_us) =
                    (byte_count + element.work.compute_encoded_length(), Some(now_us));
                element.work.clone()
            })
        };
        let elements = self.elements.iter_mut().filter(|(sequence, element)| has_turn(**sequence, element));
        elements.map(|(_, element)| element).filter(is_due).map_while(take_work).collect()
    }

    /// Returns the work of the leader's next block, the oldest first. Items are added only up to `max_item_bytes`.
    pub fn take_proposable(&mut self, max_item_bytes: usize, is_halted: bool, now_us: u64) -> Vec<Work> {
        let (mut work, mut byte_count) = (Vec::new(), 0);
        for element in self.elements.values_mut() {
            let is_due =
                !element.is_ordered && now_us >= element.due_us && !(is_halted && element.is_batch());
            if is_due
                && byte_count < MAX_BLOCK_BYTES
                && (byte_count < max_item_bytes || matches!(element.work, Work::ReadMarker(_)))
            {
                (byte_count, element.is_ordered) = (byte_count + element.work.compute_encoded_length(), true);
                work.push(element.work.clone());
            }
        }
        work
    }

    fn list_waits_us(&self, is_halted: bool, now_us: u64) -> impl Iterator<Item = (&Element, u64)> {
        let has_turn = self.build_turn_filter();
        let unordered = self.elements.iter().filter(move |(sequence, element)| {
            element.is_timed(is_halted) && !element.is_ordered && has_turn(**sequence, element)
        });
        unordered.map(move |(_, element)| {
            // The leader delays this node's copy too.
            let forward_us = u64::from(element.is_watched_batch())
                * (WATCH_DELAY_US + compute_delay_us(&element.work, self.voter_count));
            (element, now_us.saturating_sub(element.due_us.max(self.timers_started_us) + forward_us))
        })
    }

    /// Returns the longest wait for a proposal in this view, of any work and of this node's own.
    pub fn measure_waits_us(&self, is_halted: bool, now_us: u64) -> (u64, u64) {
        self.list_waits_us(is_halted, now_us).fold((0, 0), |(any_us, own_us), (element, wait_us)| {
            (any_us.max(wait_us), own_us.max(if element.duty == Duty::Own { wait_us } else { 0 }))
        })
    }

    /// Returns the items that have waited `wait_us` for a proposal.
    pub fn collect_waiting_items(&self, wait_us: u64, is_halted: bool, now_us: u64) -> Vec<Item> {
        let waiting = self.list_waits_us(is_halted, now_us).filter(|(_, waited_us)| *waited_us >= wait_us);
        waiting
            .filter_map(
                |(element, _)| if let Work::Item(item) = &element.work { Some(item.clone()) } else { None },
            )
            .collect()
    }

    /// Returns since when the oldest read marker, and the oldest item, have waited for a commit.
    pub fn find_oldest_us(&self, is_halted: bool) -> [Option<u64>; 2] {
        [true, false].map(|is_marker| {
            let mut timed = self.elements.values().filter(|element| element.is_timed(is_halted));
            timed
                .find(|element| matches!(element.work, Work::ReadMarker(_)) == is_marker)
                .map(|element| element.due_us)
        })
    }

    /// Once in each `timeout_us`, returns the own work that every voter should watch: each batch, and the
    /// oldest marker and the oldest other item that have waited that long.
    pub fn take_overdue(&mut self, timeout_us: u64, is_halted: bool, now_us: u64) -> Vec<Work> {
        let (mut work, mut is_taken) = (Vec::new(), [false; 2]);
        for (element, wait_us) in
            self.list_waits_us(is_halted, now_us).filter(|_| now_us >= self.next_broadcast_us)
        {
            let is_marker = matches!(element.work, Work::ReadMarker(_));
            let is_due = wait_us >= timeout_us && (is_marker || now_us >= self.next_governance_broadcast_us);
            let mut is_overdue = || is_due && !std::mem::replace(&mut is_taken[usize::from(is_marker)], true);
            if element.duty == Duty::Own
                && if element.is_batch() { now_us >= self.next_batch_broadcast_us } else { is_overdue() }
            {
                work.push(element.work.clone());
            }
        }
        if !work.is_empty() {
            self.next_broadcast_us = now_us + timeout_us;
        }
        let delay_us: u64 = work.iter().map(|work| compute_delay_us(work, self.voter_count)).sum();
        if self.is_without_lanes && delay_us > 0 {
            self.next_batch_broadcast_us = now_us + BROADCAST_DELAY_COUNT * delay_us;
        }
        let mut governance =
            work.iter().filter(|work| matches!(work, Work::Item(Item::Proof(_) | Item::Motion(_))));
        if let Some(item) = governance.next().filter(|_| self.is_without_lanes) {
            self.next_governance_broadcast_us = now_us + compute_copy_time_us(item, self.voter_count);
        }
        work
    }
}
