//! The batches of this node's clients, from their verification to their commit or refusal.
//!
//! A backlog waits here, where it can still be refused. A batch that a lane loses or delays is placed again.

mod abandoned;
mod bypass;
mod carriers;
mod chains;
mod checks;
mod entries;
mod handoff_limits;
mod lateness;
mod outage;
mod overload;
mod placement;
mod routes;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use abandoned::AbandonedBatches;
use carriers::Carriers;
pub(crate) use carriers::Route;
pub(crate) use entries::EntryId;
use entries::{Entries, Entry, State};
use handoff_limits::{HandoffLimits, ResolvedHandoff};
pub(crate) use lateness::QUEUED_TIMEOUT_US;
use lateness::TIMEOUT_COUNT;
use meridel_types::{BankId, ExecutedEntry, SignedBatch};
pub(crate) use outage::MIN_OUTAGE_US;
use outage::OutageAllowance;
pub(crate) use overload::build_overload_error;
pub(crate) use routes::Reliability;

use crate::{
    LaneStatus, SizeClass, data_path::fair_queue::FairQueue, peers::Backoff, queries::latency::BatchSample,
};

/// Waits for a lane count only while batches commit, so a view change refuses nothing.
const MAX_COMMIT_GAP_US: u64 = 100_000;
/// About this many entries of a block are looked up to measure latency.
const LATENCY_SAMPLE_COUNT: usize = 64;

/// The state of one size class.
#[derive(Debug, Default)]
struct ClassState {
    /// Both may name entries that have left the state since.
    backlog: FairQueue<BankId, EntryId>,
    placements: VecDeque<(u64, EntryId)>,
    /// The time of the newest placement that has been through a commit.
    resolved_placement_us: u64,
    smoothed_latency_us: u64,
    /// Until then, lanes are taken to have queues.
    queued_until_us: u64,
    /// By debtor. See `OVERLOAD_MEMORY_US`.
    overloaded_until_us: BTreeMap<BankId, u64>,
}

#[derive(Debug)]
pub(crate) struct Outbox {
    own_bank: BankId,
    /// See `LoadLimits::origin_bytes`.
    load_bytes: u64,
    entries: Entries,
    classes: [ClassState; 2],
    carriers: Carriers,
    /// The last result of [`Self::list_slow_carriers`].
    slow_carriers: BTreeSet<BankId>,
    handoff_limits: HandoffLimits,
    split_backoffs: BTreeMap<BankId, Backoff>,
    /// The entries that follow another copy of their predecessor than the committed one.
    unchecked_links: BTreeSet<EntryId>,
    /// The entries that are not due by the leader's clock, with the time of their next placement.
    postponed: BTreeMap<EntryId, u64>,
    next_release_us: u64,
    abandoned: AbandonedBatches,
    outage_allowance: OutageAllowance,
    has_lanes: bool,
    owns_lane: bool,
    fault_bound: usize,
    /// The target of the handoff window follows this.
    view_timeout_us: Option<u64>,
    /// Advances only while batches commit.
    clock_us: u64,
    last_commit_us: u64,
    /// When a small batch of this node last left its own lane through a commit.
    own_lane_resolved_us: u64,
    /// Until then, no small batch takes the own lane.
    bypass_until_us: u64,
    /// When a quorum last received more of the own large lane.
    own_large_progress_us: u64,
    backlog_reviewed_us: u64,
    timers_started_us: u64,
    /// No placement is late for its wait before then.
    last_outage_us: u64,
    next_orphan_scan_us: u64,
}

impl Outbox {
    pub fn new(own_bank: BankId) -> Self {
        let (entries, classes, carriers) = Default::default();
        Self {
            own_bank,
            load_bytes: 0,
            entries,
            classes,
            carriers,
            slow_carriers: BTreeSet::new(),
            handoff_limits: HandoffLimits::default(),
            view_timeout_us: None,
            split_backoffs: BTreeMap::new(),
            unchecked_links: BTreeSet::new(),
            postponed: BTreeMap::new(),
            next_release_us: u64::MAX,
            abandoned: AbandonedBatches::default(),
            outage_allowance: OutageAllowance::default(),
            has_lanes: true,
            owns_lane: false,
            fault_bound: 0,
            clock_us: 0,
            last_commit_us: 0,
            own_lane_resolved_us: 0,
            bypass_until_us: 0,
            own_large_progress_us: 0,
            backlog_reviewed_us: 0,
            timers_started_us: 0,
            last_outage_us: 0,
            next_orphan_scan_us: 0,
        }
    }

    pub fn get_batch_count(&self) -> usize {
        self.entries.get_count()
    }

    pub fn get_byte_count(&self) -> usize {
        self.entries.get_byte_count()
    }

    pub fn has_backlog(&self, class: SizeClass) -> bool {
        !self.classes[class as usize].backlog.is_empty()
    }

    /// Returns the times of some of the `entries` of the block at `height` that this outbox still holds.
    pub fn sample_latencies(&self, entries: &[ExecutedEntry], height: u64) -> Vec<BatchSample> {
        let stride = entries.len() / LATENCY_SAMPLE_COUNT + 1;
        let find_sample = |executed: &ExecutedEntry| {
            let id = self.entries.find_content(executed.entry.as_batch()?.get_content_hash())?;
            let &Entry { state, inserted_us: admitted_us, .. } = self.entries.find_entry(&id)?;
            let placed_us = if let State::Placed { placed_us, .. } = state { placed_us } else { admitted_us };
            Some(BatchSample { admitted_us, placed_us, weight: stride as u64 })
        };
        // Entries are ordered by lane, so a fixed offset would always miss the same short ranges.
        entries.iter().skip(height as usize % stride).step_by(stride).filter_map(find_sample).collect()
    }

    pub fn find_batch(&self, id: &EntryId) -> Option<&SignedBatch> {
        self.entries.find_entry(id).map(|entry| &entry.batch)
    }

    fn has_successors(&self, batch: &SignedBatch) -> bool {
        self.entries.list_successors(batch.get_id_key()).next().is_some()
    }

    /// `batch` must be verified. `lacks_predecessor` is true if the ledger has not committed that.
    pub fn insert_batch(&mut self, id: EntryId, batch: SignedBatch, lacks_predecessor: bool, now_us: u64) {
        if self.entries.find_entry(&id).is_none() {
            self.entries.insert_entry(id, batch, self.clock_us, now_us);
            self.entries.set_lacks_predecessor(id, lacks_predecessor);
            self.schedule_entry(id, now_us);
        }
    }

    /// Keeps the first placement of an entry in the own lane, because another lane carries it already.
    pub fn mark_copy(&mut self, id: EntryId) {
        self.entries.mark_copy(id);
    }

    /// `None` removes the entry.
    fn set_state(&mut self, id: EntryId, state: Option<State>, now_us: u64) -> Option<SignedBatch> {
        let (batch, previous) = self.entries.set_state(id, state, now_us)?;
        let (class, byte_count) = (SizeClass::from_batch(&batch), batch.get_encoded_length());
        if let State::Placed { carrier, .. } = previous {
            self.carriers.record_removal(carrier, class, byte_count as u64);
        }
        let ClassState { backlog, placements, .. } = &mut self.classes[class as usize];
        let find_sequence = |id| self.entries.find_entry(id).map(|entry| entry.sequence);
        let is_oldest = || find_sequence(&id) < backlog.find_first(batch.debtor).and_then(find_sequence);
        match state {
            Some(State::Queued { .. }) if previous.is_active() || is_oldest() => {
                backlog.push_front(batch.debtor, id, byte_count)
            }
            Some(State::Queued { .. }) => backlog.push_back(batch.debtor, id, byte_count, 1),
            Some(State::Placed { carrier, placed_us, .. }) => {
                self.entries.count_attempt(id);
                placements.push_back((placed_us, id));
                self.carriers.record_placement(carrier, class, byte_count as u64, placed_us);
            }
            Some(State::Blocked | State::Parked) => {}
            None => _ = self.unchecked_links.remove(&id),
        }
        Some(batch)
    }

    /// Removes an entry without its commit, and blocks the chain behind it.
    pub fn remove_entry(&mut self, id: EntryId, now_us: u64) {
        if self.entries.find_entry(&id).is_some_and(|entry| entry.attempt_count > 0) {
            self.abandoned.insert_hash(id.content_hash);
        }
        if let Some(batch) = self.set_state(id, None, now_us) {
            self.block_successors(batch, now_us);
        }
    }

    /// Puts a placed entry at the front of the backlog, or behind its predecessor.
    pub fn repeat_entry(&mut self, id: EntryId, now_us: u64) {
        if self.entries.find_entry(&id).is_some_and(|entry| matches!(entry.state, State::Placed { .. })) {
            self.schedule_entry(id, now_us);
        }
    }

    /// Takes back a placed entry for `delay_us`, or until the next view, and blocks the chain behind it.
    pub fn postpone_entry(&mut self, id: EntryId, delay_us: u64, now_us: u64) {
        if let Some(batch) = self.set_state(id, Some(State::Blocked), now_us) {
            self.postponed.insert(id, now_us + delay_us);
            self.next_release_us = self.next_release_us.min(now_us + delay_us);
            self.block_successors(batch, now_us);
        }
    }

    /// Queues the entries that are postponed to `time_us` at most.
    pub fn release_postponed(&mut self, time_us: u64, now_us: u64) {
        if time_us < self.next_release_us {
            return;
        }
        for (id, _) in Vec::from_iter(self.postponed.extract_if(.., |_, until_us| *until_us <= time_us)) {
            if self.entries.find_entry(&id).is_some_and(|entry| entry.state == State::Blocked) {
                self.schedule_entry(id, now_us);
            }
        }
        self.next_release_us = self.postponed.values().copied().min().unwrap_or(u64::MAX);
    }

    /// Notes that a placement of `id` has been through a committed block. Returns false if it has none.
    pub fn record_resolution(&mut self, id: EntryId, now_us: u64) -> bool {
        let Some(Entry { batch, state: State::Placed { carrier, placed_us, .. }, attempt_count, .. }) =
            self.entries.find_entry(&id)
        else {
            return false;
        };
        let class = SizeClass::from_batch(batch);
        if let Some(timeout_us) = self.view_timeout_us {
            let (latency_us, is_at_leader) = (now_us - placed_us, !self.has_lanes);
            let open_bytes = if is_at_leader {
                // The window limits large batches too. A long latency may be their download, and shows no queue.
                (class == SizeClass::Small || latency_us < TIMEOUT_COUNT * timeout_us)
                    .then(|| self.carriers.get_open_bytes(*carrier, class))
            } else {
                (class == SizeClass::Small && *carrier != self.own_bank)
                    .then(|| self.carriers.sum_foreign_bytes(self.own_bank, class))
            };
            if let Some(open_bytes) = open_bytes {
                let batch_bytes = batch.get_encoded_length() as u64;
                let handoff = ResolvedHandoff { batch_bytes, open_bytes, latency_us, is_at_leader };
                self.handoff_limits.record_resolution(handoff, timeout_us, now_us);
            }
        }
        if (*carrier, class) == (self.own_bank, SizeClass::Small) {
            self.own_lane_resolved_us = now_us;
        }
        // After a repetition, nothing says which placement it was.
        if *attempt_count == 1 {
            let class = &mut self.classes[SizeClass::from_batch(batch) as usize];
            let latency_us = now_us - self.timers_started_us.max(*placed_us);
            class.resolved_placement_us = class.resolved_placement_us.max(*placed_us);
            class.smoothed_latency_us = (15 * class.smoothed_latency_us + latency_us) / 16;
        }
        true
    }

    /// Removes the entries of committed batches, and queues those that waited for them.
    pub fn record_commit<'a>(&mut self, batches: impl Iterator<Item = &'a SignedBatch> + Clone, now_us: u64) {
        let gap_us = now_us - std::mem::replace(&mut self.last_commit_us, now_us);
        // Proofs and motions commit during a halt too.
        if batches.clone().next().is_some() {
            self.clock_us += MAX_COMMIT_GAP_US.min(gap_us);
            // Without lanes, the commits of an overloaded ledger can be as far apart as an outage lasts.
            let waiting_since_us = self.find_unserved_since_us().filter(|_| self.has_lanes);
            let has_backlog = self.has_backlog(SizeClass::Small);
            let measure_mean_age_us = || {
                let ages_us = self.entries.list_entries().map(|(_, entry)| now_us - entry.inserted_us);
                // What the lanes have taken is never refused, and needs no allowance.
                if has_backlog { ages_us.sum::<u64>() / self.entries.get_count().max(1) as u64 } else { 0 }
            };
            self.outage_allowance.record_commit(waiting_since_us, measure_mean_age_us, now_us);
        }
        for batch in batches.clone() {
            while self.entries.record_service(batch.debtor, now_us)
                && let Some(id) = self.entries.find_content(batch.get_content_hash())
            {
                self.record_resolution(id, now_us);
                self.set_state(id, None, now_us);
            }
        }
        batches.for_each(|batch| self.resolve_successors(batch, now_us));
    }

    pub fn record_status(&mut self, carrier: BankId, lanes: [LaneStatus; 2], echo_us: u64, now_us: u64) {
        self.carriers.record_status(carrier, lanes, echo_us, now_us);
    }

    pub fn record_large_lane_growth(&mut self, carrier: BankId, byte_count: u64) {
        self.carriers.record_large_growth(carrier, byte_count);
    }

    /// Returns true if most lanes have a queue, which no f voters can feign.
    pub fn is_congested(&self, now_us: u64) -> bool {
        self.carriers.is_congested(SizeClass::Small, now_us)
    }

    pub fn enter_epoch(&mut self, owns_lane: bool, fault_bound: usize) {
        // An excluded bank hands off all that its lane has carried, and each batch then takes longer.
        if self.owns_lane && !owns_lane && self.has_lanes {
            let open_bytes: usize =
                self.entries.get_debtors().values().map(|debtor| debtor.byte_counts[0]).sum();
            self.handoff_limits.raise_window(2 * open_bytes as u64);
        }
        (self.owns_lane, self.fault_bound) = (owns_lane, fault_bound);
    }

    pub fn set_conditions(&mut self, has_lanes: bool, view_timeout_us: u64) {
        (self.has_lanes, self.view_timeout_us) = (has_lanes, Some(view_timeout_us));
    }

    pub fn set_load_bytes(&mut self, byte_count: u64) {
        self.load_bytes = byte_count;
    }

    /// Returns the entry of a placement, with its carrier, if that is still the current one.
    fn find_placed(&self, (time_us, id): &(u64, EntryId)) -> Option<(&Entry, BankId)> {
        let entry = self.entries.find_entry(id)?;
        let State::Placed { carrier, placed_us, .. } = entry.state else { return None };
        (placed_us == *time_us).then_some((entry, carrier))
    }

    /// Returns `unchecked_links`, and a few of the entries that are older than `timeout_us`: others in each call.
    pub fn scan_old_entries(&mut self, timeout_us: u64, now_us: u64) -> Vec<EntryId> {
        const SCANNED_COUNT: usize = 32;
        let old_ids = self.entries.scan_old_entries(SCANNED_COUNT, now_us.saturating_sub(timeout_us));
        std::mem::take(&mut self.unchecked_links).into_iter().chain(old_ids).collect()
    }

    /// Runs before an entry leaves this node other than by a placement.
    pub fn record_sharing(&mut self, id: EntryId) {
        if self.entries.find_entry(&id).is_some_and(|entry| entry.attempt_count == 0) {
            self.entries.count_attempt(id);
        }
    }
}
