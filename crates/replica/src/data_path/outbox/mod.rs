//! The batches of this node's clients, from their verification to their commit or refusal.
//!
//! A backlog waits here, where it can still be refused. A batch that a lane loses or delays is placed again.

mod abandoned;
mod carriers;
mod chains;
mod checks;
mod entries;
mod routes;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use abandoned::AbandonedBatches;
pub(crate) use carriers::Route;
use carriers::{Carriers, QUEUE_MEMORY_US};
use chains::AllowedCarriers;
pub(crate) use entries::EntryId;
use entries::{Debtor, Entries, Entry, State};
use meridel_ledger::Wait;
use meridel_types::{BankId, Error, ErrorCode, ExecutedEntry, Hash, SignedBatch};
pub(crate) use routes::Reliability;

use crate::{
    LaneStatus, SizeClass,
    data_path::{
        carrier::MIN_SHARE_BYTES, fair_queue::FairQueue, leader_budgets::HandoffWindow, waits::WaitLimits,
    },
    peers::Backoff,
    queries::latency::BatchSample,
};

/// By class: what the own bank may have open, and what any other may.
const MAX_OWN_BYTES: [usize; 2] = [16 << 20, 6 << 20];
const MAX_OTHER_BYTES: [usize; 2] = [1 << 20, 1 << 20];
/// By class: a debtor's new batches are refused once its oldest has waited this long for a lane.
const MAX_ADMISSION_WAIT_US: [u64; 2] = [250_000, 1_000_000];
/// One that has never left this node is itself refused after this many times as long.
const MAX_WAIT_FACTOR: u64 = 3;
/// Waits for a lane count only while batches commit, so a view change refuses nothing.
const MAX_COMMIT_GAP_US: u64 = 100_000;
/// Without a commit for this long, the leader may be late with every lane.
const MAX_BYPASS_COMMIT_GAP_US: u64 = 30_000;
/// A bypass of the own lane outlasts its cause by this. The next leader may be faulty too.
const BYPASS_US: u64 = 1_000_000;
const BYPASS_WINDOW_BYTES: u64 = 64 << 10;
/// For this long after a debtor's backlog was over its limit, all time counts. Overload can end one view after another.
const OVERLOAD_MEMORY_US: u64 = 3_000_000;
/// A small batch of this age is repeated in the own lane, since another carrier could delay it as long again.
/// Without a timely own lane, it changes its carrier.
const MAX_HANDOFF_AGE_US: u64 = 1_000_000;
const MIN_CONGESTED_HANDOFF_BYTES: u64 = 4 << 10;
/// While lanes have queues, all origins together may also hand off this many times `load_bytes`: about a second.
const LOAD_SHARE_COUNT: u64 = 5;
/// A placement is late once one that is this much younger, beyond the usual latency, has committed.
const OVERTAKING_MARGIN_US: u64 = 40_000;
/// Overtaking is no evidence while a backlog is this old: lanes then have queues, and a copy would lengthen them.
const MAX_HEDGED_BACKLOG_US: u64 = 50_000;
/// Without such evidence it gets this many view timeouts, for each started multiple of these bytes,
/// and at least this long while lanes have queues.
const TIMEOUT_COUNT: u64 = 2;
const QUEUED_TIMEOUT_US: u64 = 2_500_000;
const BYTES_PER_TIMEOUT: u64 = 64 << 10;
const HANDOFF_BYTES_PER_TIMEOUT: u64 = 1 << 20;
/// While the own lane advances, a large batch there may take the time of its copies on 0.5 Mbit/s.
const MAX_UPLOAD_US_PER_BYTE: u64 = 16;
const MIN_GROWTH_BYTES: u64 = 16 << 10;
const MAX_DOUBLING_COUNT: u32 = 4;
/// Longer than the failure of one leader lasts.
const TIMEOUTS_PER_HALVING: u64 = 4;
/// A scan visits every entry that lacks its predecessor.
const ORPHAN_SCANS_PER_TIMEOUT: u64 = 4;
/// About this many entries of a block are looked up to measure latency.
const LATENCY_SAMPLE_COUNT: usize = 64;
/// Ranks an avoided route behind all others.
const AVOIDED_PENALTY_BYTES: u64 = 1 << 40;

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
    handoff_window: HandoffWindow,
    /// The last result of [`Self::count_recent_handoff_bytes`], and its time.
    recent_handoffs: (u64, u64),
    split_backoffs: BTreeMap<BankId, Backoff>,
    /// The entries that follow another copy of their predecessor than the committed one.
    unchecked_links: BTreeSet<EntryId>,
    /// The entries that are not due by the leader's clock, with the time of their next placement.
    postponed: BTreeMap<EntryId, u64>,
    next_release_us: u64,
    abandoned: AbandonedBatches,
    has_lanes: bool,
    owns_lane: bool,
    fault_bound: usize,
    /// The target of `handoff_window` follows it.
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
    next_orphan_scan_us: u64,
}

pub(crate) fn build_overload_error() -> Error {
    ErrorCode::Overloaded.with("the queue for this request is full; repeat it later or through another node")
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
            handoff_window: HandoffWindow::default(),
            recent_handoffs: (0, 0),
            view_timeout_us: None,
            split_backoffs: BTreeMap::new(),
            unchecked_links: BTreeSet::new(),
            postponed: BTreeMap::new(),
            next_release_us: u64::MAX,
            abandoned: AbandonedBatches::default(),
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
            next_orphan_scan_us: 0,
        }
    }

    pub fn get_batch_count(&self) -> usize {
        self.entries.get_count()
    }

    pub fn get_byte_count(&self) -> usize {
        self.entries.get_debtors().values().flat_map(|debtor| debtor.byte_counts).sum()
    }

    pub fn has_backlog(&self, class: SizeClass) -> bool {
        !self.classes[class as usize].backlog.is_empty()
    }

    /// Returns the answer for a batch without room. `overloaded` states that this node has sent no copy of its content.
    pub fn build_capacity_error(&self, content_hash: Hash) -> Error {
        if self.entries.find_content(content_hash).is_none() && !self.abandoned.contains_hash(content_hash) {
            return build_overload_error();
        }
        ErrorCode::Unavailable.with(
            "the queue for this batch is full, and an earlier copy may still commit; repeat it later or through another node",
        )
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

    /// Returns the time since which the longest-waiting debtor has had small batches, and no commit.
    pub fn find_unserved_since_us(&self) -> Option<u64> {
        let debtors = self.entries.get_debtors().values();
        debtors.filter(|debtor| debtor.active_counts[0] > 0).map(|debtor| debtor.unserved_since_us).min()
    }

    fn is_overloaded(&self, batch: &SignedBatch) -> bool {
        self.classes[SizeClass::from_batch(batch) as usize].overloaded_until_us.contains_key(&batch.debtor)
    }

    /// Returns how long `batch` has waited since `since_us`, which is `since_clock_us` on the clock of commits.
    fn measure_age_us(&self, batch: &SignedBatch, since_us: u64, since_clock_us: u64) -> u64 {
        match self.is_overloaded(batch) {
            true => self.backlog_reviewed_us.saturating_sub(since_us),
            false => self.clock_us - since_clock_us,
        }
    }

    fn measure_entry_age_us(&self, entry: &Entry) -> u64 {
        self.measure_age_us(&entry.batch, entry.inserted_us, entry.inserted_clock_us)
    }

    fn is_old_repetition(&self, entry: &Entry) -> bool {
        self.has_lanes
            && entry.attempt_count > 0
            && SizeClass::from_batch(&entry.batch) == SizeClass::Small
            && self.measure_entry_age_us(entry) >= MAX_HANDOFF_AGE_US
    }

    fn find_queue_wait_us(&self, class: SizeClass, debtor: BankId) -> Option<(u64, &Entry)> {
        let entry = self.entries.find_entry(self.classes[class as usize].backlog.find_first(debtor)?)?;
        let State::Queued { clock_us } = entry.state else { return None };
        // A repeated entry is first in the backlog, and must not hide the age of those behind it.
        match (self.is_overloaded(&entry.batch) && entry.batch.predecessor.is_none())
            || self.is_old_repetition(entry)
        {
            true => Some((self.measure_entry_age_us(entry), entry)),
            false => Some((self.clock_us - clock_us, entry)),
        }
    }

    /// A successor is queued only once its predecessor has left, but has been part of the backlog since it arrived.
    fn measure_backlog_age_us(&self, class: SizeClass, debtor: BankId) -> u64 {
        self.find_queue_wait_us(class, debtor).map_or(0, |(wait_us, entry)| match entry.batch.predecessor {
            Some(_) => self.clock_us - entry.inserted_clock_us,
            None => wait_us,
        })
    }

    /// A limit may be exceeded by one batch, so that the largest fits. One that lacks its predecessor must stay below
    /// it, or batches that all wait for the same one would leave that no room.
    pub fn has_capacity(&self, batch: &SignedBatch, lacks_predecessor: bool) -> bool {
        let (class, bank) = (SizeClass::from_batch(batch), batch.debtor);
        let open_bytes =
            self.entries.get_debtors().get(&bank).map_or(0, |debtor| debtor.byte_counts[class as usize]);
        let byte_count = open_bytes + usize::from(lacks_predecessor) * batch.get_encoded_length();
        // The refusal of one link would end the rest of its chain, and no other node could order it sooner.
        let is_link = || lacks_predecessor || self.has_successors(batch);
        self.is_within_byte_limit(bank, class, byte_count)
            && (self.measure_backlog_age_us(class, bank) < MAX_ADMISSION_WAIT_US[class as usize] || is_link())
    }

    /// A large bank whose own node is down needs more than `MAX_OTHER_BYTES` at a high load.
    fn is_within_byte_limit(&self, bank: BankId, class: SizeClass, byte_count: usize) -> bool {
        let own_bytes = MAX_OWN_BYTES[class as usize];
        byte_count < if bank == self.own_bank { own_bytes } else { MAX_OTHER_BYTES[class as usize] }
            || (class == SizeClass::Small
                && byte_count < own_bytes.min(self.load_bytes as usize)
                && self.get_byte_count() < 2 * own_bytes)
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
        if let Some(timeout_us) = self.view_timeout_us.filter(|timeout_us| match class {
            SizeClass::Small => *carrier != self.own_bank || !self.has_lanes,
            // The window limits these too. A long latency may be their download, and shows no queue.
            SizeClass::Large => !self.has_lanes && now_us - placed_us < TIMEOUT_COUNT * timeout_us,
        }) {
            let open_bytes = if self.has_lanes {
                self.carriers.sum_foreign_bytes(self.own_bank, SizeClass::Small)
            } else {
                self.carriers.get_open_bytes(*carrier, class)
            };
            let batch_bytes = batch.get_encoded_length() as u64;
            self.recent_handoffs = (self.count_recent_handoff_bytes(now_us) + batch_bytes, now_us);
            let proven_bytes = if self.has_lanes { 0 } else { self.compute_proven_bytes(timeout_us, now_us) };
            let latency_us = now_us - placed_us;
            self.handoff_window.record_commit(batch_bytes, open_bytes, proven_bytes, latency_us, timeout_us);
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

    pub fn record_own_large_progress(&mut self, time_us: u64) {
        self.own_large_progress_us = time_us;
    }

    /// Returns true if most lanes have a queue, which no f voters can feign.
    pub fn is_congested(&self, now_us: u64) -> bool {
        self.carriers.is_congested(SizeClass::Small, now_us)
    }

    pub fn enter_epoch(&mut self, owns_lane: bool, fault_bound: usize) {
        // An excluded bank hands off all that its lane has carried, and each batch then takes longer.
        if self.owns_lane && !owns_lane && self.has_lanes {
            self.handoff_window.raise_to(
                2 * self
                    .entries
                    .get_debtors()
                    .values()
                    .map(|debtor| debtor.byte_counts[0] as u64)
                    .sum::<u64>(),
            );
        }
        (self.owns_lane, self.fault_bound) = (owns_lane, fault_bound);
    }

    pub fn set_conditions(&mut self, has_lanes: bool, view_timeout_us: u64) {
        (self.has_lanes, self.view_timeout_us) = (has_lanes, Some(view_timeout_us));
    }

    pub fn set_load_bytes(&mut self, byte_count: u64) {
        self.load_bytes = byte_count;
    }

    /// Repeats all placements for the next leader of an epoch without lanes.
    pub fn change_leader(&mut self, member_count: usize, timeout_us: u64, now_us: u64) {
        let oldest =
            self.classes[0].placements.iter().find(|placement| self.find_placed(placement).is_some());
        let since_us =
            oldest.map(|(placed_us, _)| *placed_us).into_iter().chain(self.find_unserved_since_us()).min();
        if let Some(since_us) = since_us.filter(|since_us| now_us >= since_us + timeout_us) {
            // The rate before the stall. It fades while the stall lasts, in case the links have become slower.
            let proven_bytes = self.compute_proven_bytes(timeout_us, since_us.max(self.recent_handoffs.1))
                >> ((now_us - since_us) / (TIMEOUTS_PER_HALVING * timeout_us).max(1)).min(63);
            self.handoff_window.record_stall(
                member_count,
                proven_bytes,
                now_us < self.last_commit_us + timeout_us,
            );
        }
        self.repeat_placements(|_| true, now_us);
    }

    /// Returns the other carriers that hold an old small batch. Under overload, one that drops its handoffs
    /// has the only free lane, and would get many more before the first is late.
    fn list_slow_carriers(&self) -> BTreeSet<BankId> {
        let placed = self.classes[0].placements.iter().filter_map(|placement| self.find_placed(placement));
        let old = placed.take_while(|(entry, _)| {
            self.has_lanes && matches!(entry.state, State::Placed { clock_us, .. } if self.clock_us >= clock_us + MAX_HANDOFF_AGE_US)
        });
        old.map(|(_, carrier)| carrier).filter(|carrier| *carrier != self.own_bank).collect()
    }

    /// Drops the routes through late carriers. They stay as a last resort while all others may be those of faulty
    /// voters, and the own lane always does.
    fn apply_avoidance(&self, routes: &mut Vec<Route>, now_us: u64) {
        let is_avoided = |route: &Route| {
            self.carriers.is_avoided(route.carrier, now_us) || self.slow_carriers.contains(&route.carrier)
        };
        let has_correct_route = routes.iter().filter(|route| !is_avoided(route)).count() > self.fault_bound;
        routes.retain_mut(|route| {
            route.cost_bytes += u64::from(is_avoided(route)) * AVOIDED_PENALTY_BYTES;
            !is_avoided(route) || !has_correct_route || route.carrier == self.own_bank
        });
    }

    /// Returns a moving sum of the handoffs that have committed in about the last `MAX_HANDOFF_AGE_US`.
    fn count_recent_handoff_bytes(&self, now_us: u64) -> u64 {
        let (byte_count, counted_us) = self.recent_handoffs;
        byte_count * (counted_us + MAX_HANDOFF_AGE_US).saturating_sub(now_us) / MAX_HANDOFF_AGE_US
    }

    /// Returns what commits in 1.5 timeouts at the rate before `time_us`. That is within the handoff window's target.
    fn compute_proven_bytes(&self, timeout_us: u64, time_us: u64) -> u64 {
        self.count_recent_handoff_bytes(time_us).saturating_mul(timeout_us * 3 / 2) / MAX_HANDOFF_AGE_US
    }

    /// The window shrinks only with commits. By then, the windows of all origins hold many seconds of a slow link.
    fn compute_handoff_limit_bytes(&self, now_us: u64) -> u64 {
        let share_bytes = LOAD_SHARE_COUNT * self.load_bytes / self.carriers.get_count().max(1) as u64;
        let window_bytes = self.handoff_window.get_byte_count().max(self.load_bytes);
        match self.is_congested(now_us) {
            true => window_bytes
                .min(MIN_CONGESTED_HANDOFF_BYTES + self.count_recent_handoff_bytes(now_us) + share_bytes),
            false => window_bytes,
        }
    }

    /// Gives each batch of the backlog the cheapest of `routes` that its predecessor allows, while they have grants.
    pub fn place_batches(
        &mut self,
        class: SizeClass,
        mut routes: Vec<Route>,
        now_us: u64,
    ) -> Vec<(BankId, SignedBatch)> {
        let is_bypassed = class == SizeClass::Small && self.is_bypassing(now_us);
        routes.retain(|route| !is_bypassed || route.carrier != self.own_bank);
        self.apply_avoidance(&mut routes, now_us);
        let is_own_lane_timely = self.owns_lane
            && !is_bypassed
            && (!self.carriers.is_avoided(self.own_bank, now_us)
                || now_us < self.own_lane_resolved_us + MAX_HANDOFF_AGE_US);
        let has_alternative = routes.len() > self.fault_bound + 1;
        let are_grants_strict = class == SizeClass::Small && is_own_lane_timely && self.is_congested(now_us);
        // A handoff cannot be refused any more, so all carriers together get only what commits in time.
        let mut free_bytes = match class {
            SizeClass::Small => self
                .compute_handoff_limit_bytes(now_us)
                .saturating_sub(self.carriers.sum_foreign_bytes(self.own_bank, class)),
            SizeClass::Large => u64::MAX,
        };
        let (mut placed, mut stalled_debtors) = (Vec::new(), Vec::new());
        while let backlog = &self.classes[class as usize].backlog
            && let Some(debtor) = backlog.find_next_key(|debtor| !stalled_debtors.contains(debtor))
            && let Some(&id) = backlog.find_first(debtor)
        {
            routes
                .retain(|route| route.grant_bytes > 0 && (free_bytes > 0 || route.carrier == self.own_bank));
            if routes.is_empty() {
                break;
            }
            let entry =
                self.entries.find_entry(&id).filter(|entry| matches!(entry.state, State::Queued { .. }));
            let old_entry = entry.filter(|entry| self.is_old_repetition(entry));
            let can_use_own_lane = old_entry.is_some()
                && (is_own_lane_timely || routes.iter().any(|route| route.carrier == self.own_bank));
            let is_eligible = |route: &&mut Route| match old_entry {
                Some(entry)
                    if can_use_own_lane
                        && (is_own_lane_timely || entry.last_carrier != Some(self.own_bank)) =>
                {
                    route.carrier == self.own_bank
                }
                Some(entry) => !has_alternative || entry.last_carrier != Some(route.carrier),
                None => true,
            };
            // Every origin has the least grant of each carrier, and all would exceed it at the few with a free lane.
            let batch_bytes = entry.map_or(0, |entry| entry.batch.get_encoded_length() as u64);
            let has_capacity = |route: &&mut Route| {
                !are_grants_strict
                    || route.carrier == self.own_bank
                    || batch_bytes.saturating_sub(MIN_SHARE_BYTES) <= route.grant_bytes
            };
            let route = match entry.map(|entry| self.find_allowed_carriers(entry, now_us)) {
                Some(AllowedCarriers::Any) => routes
                    .iter_mut()
                    .filter(is_eligible)
                    .filter(has_capacity)
                    .min_by_key(|route| route.cost_bytes),
                Some(AllowedCarriers::Only(bank)) => routes.iter_mut().find(|route| route.carrier == bank),
                Some(AllowedCarriers::None) => {
                    self.schedule_entry(id, now_us);
                    continue;
                }
                None => {
                    self.classes[class as usize].backlog.discard_first(debtor);
                    continue;
                }
            };
            let Some(route) = route else {
                stalled_debtors.push(debtor);
                continue;
            };
            self.classes[class as usize].backlog.pop_first(debtor);
            let state = State::Placed { carrier: route.carrier, placed_us: now_us, clock_us: self.clock_us };
            let batch = self.set_state(id, Some(state), now_us).expect("the entry is queued");
            let byte_count = batch.get_encoded_length() as u64;
            route.cost_bytes += byte_count;
            route.grant_bytes = route.grant_bytes.saturating_sub(byte_count);
            if route.carrier != self.own_bank {
                free_bytes = free_bytes.saturating_sub(byte_count);
            }
            self.release_successors(&batch, now_us);
            placed.push((route.carrier, batch));
        }
        placed
    }

    /// Returns the entry of a placement, with its carrier, if that is still the current one.
    fn find_placed(&self, (time_us, id): &(u64, EntryId)) -> Option<(&Entry, BankId)> {
        let entry = self.entries.find_entry(id)?;
        let State::Placed { carrier, placed_us, .. } = entry.state else { return None };
        (placed_us == *time_us).then_some((entry, carrier))
    }

    /// Returns the voters, this node included, that hold a small batch of this node.
    pub fn list_carriers(&self) -> Vec<BankId> {
        self.carriers.list_holders(SizeClass::Small)
    }

    /// Repeats, in their order, the placements whose carrier `is_lost`.
    pub fn repeat_placements(&mut self, is_lost: impl Fn(BankId) -> bool, now_us: u64) {
        SizeClass::ALL.into_iter().for_each(|class| self.repeat_class_placements(class, &is_lost, now_us));
    }

    fn repeat_class_placements(&mut self, class: SizeClass, is_lost: impl Fn(BankId) -> bool, now_us: u64) {
        let lost = self.classes[class as usize]
            .placements
            .iter()
            .rev()
            .filter(|placement| self.find_placed(placement).is_some_and(|(_, carrier)| is_lost(carrier)));
        for (_, id) in Vec::from_iter(lost.copied()) {
            // A known loss is no sign of a short timeout, and must not double the next.
            self.entries.reset_attempts(id);
            self.repeat_entry(id, now_us);
        }
    }

    /// Hands off all small batches for a while if the leader omits the own lane, which has waited `wait_us` of
    /// `limits`. Returns true if that starts now.
    pub fn review_own_lane(
        &mut self,
        wait_us: u64,
        limits: WaitLimits,
        lacks_cuts: bool,
        now_us: u64,
    ) -> bool {
        // A leader that delays every lane is replaced before this. An earlier bypass would hide its delay from the timers.
        let is_omitted = wait_us >= limits.timeout_us * 5 / 4
            || (lacks_cuts
                && self.measure_wait_us(now_us) >= Some(limits.proposal_us * 5 / 4)
                && now_us >= self.own_lane_resolved_us + limits.proposal_us
                && now_us < self.last_commit_us + MAX_BYPASS_COMMIT_GAP_US);
        let (was_bypassing, own_bank) = (self.is_bypassing(now_us), self.own_bank);
        if (is_omitted && !self.is_congested(now_us)) || (was_bypassing && lacks_cuts) {
            self.bypass_until_us = now_us + BYPASS_US;
            // This node sees commits late, which the window takes for a queue at the carriers.
            self.handoff_window.raise_to(BYPASS_WINDOW_BYTES);
        }
        let is_new = !was_bypassing && self.is_bypassing(now_us);
        if is_new {
            self.repeat_class_placements(SizeClass::Small, |carrier| carrier == own_bank, now_us);
        }
        is_new
    }

    /// Runs while the leader's cuts name the own small lane.
    pub fn end_bypass(&mut self) {
        self.bypass_until_us = 0;
    }

    pub fn is_bypassing(&self, now_us: u64) -> bool {
        now_us < self.bypass_until_us
    }

    /// Returns the longest wait of a small batch for a lane, or in one.
    pub fn measure_service_wait_us(&self, now_us: u64) -> u64 {
        let debtors = self.classes[0].backlog.list_keys().into_iter();
        let ages_us = debtors.map(|debtor| self.measure_backlog_age_us(SizeClass::Small, debtor));
        ages_us.max().unwrap_or(0) + self.measure_wait_us(now_us).unwrap_or(0)
    }

    /// Nothing is late for a wait that a view change or a halt explains.
    pub fn restart_timers(&mut self, now_us: u64) {
        self.timers_started_us = now_us;
    }

    /// A view that has committed until its end explains no wait. Short terms would otherwise stop the timers for ever.
    pub fn enter_view(&mut self, now_us: u64) {
        self.release_postponed(u64::MAX, now_us);
        if now_us >= self.last_commit_us + MAX_COMMIT_GAP_US {
            self.restart_timers(now_us);
        }
    }

    /// Returns the age of the oldest small placement.
    pub fn measure_wait_us(&self, now_us: u64) -> Option<u64> {
        let (placed_us, _) =
            self.classes[0].placements.iter().find(|placement| self.find_placed(placement).is_some())?;
        Some(now_us - self.timers_started_us.max(*placed_us))
    }

    /// Returns the late placements, the newest first, and avoids their carriers. The caller repeats or removes each.
    pub fn collect_late_entries(&mut self, timeout_us: u64, now_us: u64) -> Vec<EntryId> {
        let mut late = Vec::new();
        for class in SizeClass::ALL {
            while self.classes[class as usize]
                .placements
                .front()
                .is_some_and(|first| self.find_placed(first).is_none())
            {
                self.classes[class as usize].placements.pop_front();
            }
            let is_old = |debtor| self.measure_backlog_age_us(class, debtor) >= MAX_HEDGED_BACKLOG_US;
            if self.carriers.is_congested(class, now_us)
                || self.classes[class as usize].backlog.list_keys().into_iter().any(is_old)
            {
                self.classes[class as usize].queued_until_us = now_us + QUEUE_MEMORY_US;
            }
            let ClassState { placements, resolved_placement_us, smoothed_latency_us, .. } =
                &self.classes[class as usize];
            let has_queue = now_us < self.classes[class as usize].queued_until_us;
            let margin_us = smoothed_latency_us + OVERTAKING_MARGIN_US;
            for placement in placements {
                let since_us = placement.0.max(self.timers_started_us);
                let is_overtaken = class == SizeClass::Small && *resolved_placement_us > since_us + margin_us;
                let Some((entry @ Entry { state: State::Placed { clock_us, .. }, .. }, carrier)) =
                    self.find_placed(placement)
                else {
                    continue;
                };
                // A series of view changes must not hide a lost batch while others commit.
                let age_us = self.measure_age_us(&entry.batch, placement.0, *clock_us).max(now_us - since_us);
                if !is_overtaken && age_us < TIMEOUT_COUNT * timeout_us {
                    break;
                }
                // A carrier cannot excuse itself while the others have no queue.
                let is_queued = has_queue
                    && (carrier == self.own_bank || self.carriers.has_queue(carrier, class, now_us));
                let (is_overtaken, min_wait_us) =
                    if is_queued { (false, QUEUED_TIMEOUT_US) } else { (is_overtaken, 0) };
                // A large batch gets more time only while its carrier's lane grows.
                let byte_count = entry.batch.get_encoded_length() as u64;
                // A handoff would share the full uplink, and then fill another.
                if (carrier, class) == (self.own_bank, SizeClass::Large)
                    && self.has_lanes
                    && now_us < self.own_large_progress_us + QUEUED_TIMEOUT_US
                    && age_us < byte_count * self.carriers.get_count() as u64 * MAX_UPLOAD_US_PER_BYTE
                {
                    continue;
                }
                let grown_bytes = if carrier == self.own_bank {
                    u64::MAX
                } else {
                    self.carriers.get_large_growth_bytes(carrier)
                };
                let size_factor = 1
                    + (byte_count / BYTES_PER_TIMEOUT)
                        .min(grown_bytes / MIN_GROWTH_BYTES + byte_count / HANDOFF_BYTES_PER_TIMEOUT);
                let wait_us = min_wait_us.max(TIMEOUT_COUNT * timeout_us * size_factor)
                    << ((entry.attempt_count - 1) / 2).min(MAX_DOUBLING_COUNT);
                late.extend((is_overtaken || age_us >= wait_us).then_some((placement.1, carrier)));
            }
        }
        self.slow_carriers = self.list_slow_carriers();
        late.iter().for_each(|(_, carrier)| self.carriers.avoid_carrier(*carrier, now_us));
        late.into_iter().rev().map(|(id, _)| id).collect()
    }

    /// Takes the entries that no lane has taken in time from the backlog, except those that have left this node
    /// before, and those whose refusal would end a chain.
    fn take_overdue_entries(&mut self, now_us: u64) -> Vec<EntryId> {
        let mut overdue = Vec::new();
        self.backlog_reviewed_us = now_us;
        for class in SizeClass::ALL {
            self.classes[class as usize].overloaded_until_us.retain(|_, until_us| now_us < *until_us);
            let max_wait_us = MAX_WAIT_FACTOR * MAX_ADMISSION_WAIT_US[class as usize];
            for debtor in self.classes[class as usize].backlog.list_keys() {
                if self.measure_backlog_age_us(class, debtor) >= MAX_ADMISSION_WAIT_US[class as usize] {
                    self.classes[class as usize]
                        .overloaded_until_us
                        .insert(debtor, now_us + OVERLOAD_MEMORY_US);
                }
                let mut kept = Vec::new();
                while self.find_queue_wait_us(class, debtor).is_none_or(|(wait_us, _)| wait_us >= max_wait_us)
                {
                    let first = self.find_queue_wait_us(class, debtor).map(|(_, entry)| {
                        let is_kept = entry.attempt_count > 0 || self.has_successors(&entry.batch);
                        (is_kept, entry.batch.get_encoded_length())
                    });
                    let Some(id) = self.classes[class as usize].backlog.discard_first(debtor) else { break };
                    match first {
                        Some((false, _)) => overdue.push(id),
                        Some((true, byte_count)) => kept.push((id, byte_count)),
                        None => {}
                    }
                }
                for (id, byte_count) in kept.into_iter().rev() {
                    self.classes[class as usize].backlog.push_front(debtor, id, byte_count);
                }
            }
        }
        overdue
    }

    /// Removes what cannot commit soon, each with its answer: batches that no lane has taken in time, and those of
    /// [`Self::list_orphans`].
    pub fn take_refusals(&mut self, timeout_us: u64, now_us: u64) -> Vec<(EntryId, Error)> {
        let mut refusals = Vec::new();
        for id in self.list_orphans(timeout_us, now_us) {
            let Some(Entry { batch, awaited_key: Some(key), attempt_count, .. }) =
                self.entries.find_entry(&id)
            else {
                continue;
            };
            refusals.push((id, Wait::Predecessor(*key).to_error()));
            if *attempt_count > 0 {
                self.suspend_splitting(batch.debtor, now_us);
            }
            self.remove_entry(id, now_us);
        }
        if now_us >= self.next_orphan_scan_us {
            self.next_orphan_scan_us = now_us + timeout_us / ORPHAN_SCANS_PER_TIMEOUT;
        }
        for id in self.take_overdue_entries(now_us) {
            self.remove_entry(id, now_us);
            refusals.push((id, self.build_capacity_error(id.content_hash)));
        }
        refusals
    }

    /// Returns the oldest orderable small batch of the own bank, and of one other, if the debtor has had no commit for `timeout_us`.
    pub fn find_starved_entries(&self, timeout_us: u64, now_us: u64) -> Vec<EntryId> {
        let is_starved = |debtor: &Debtor| {
            debtor.active_counts[0] > 0
                && now_us >= debtor.unserved_since_us.max(self.timers_started_us) + timeout_us
        };
        let starved = self.entries.get_debtors().iter().filter(|(_, debtor)| is_starved(debtor));
        let (own, others): (Vec<_>, Vec<_>) = starved.partition(|(bank, _)| **bank == self.own_bank);
        let other = others.into_iter().min_by_key(|(_, debtor)| debtor.unserved_since_us);
        let find_oldest = |(bank, _): (&BankId, _)| {
            let entries = self.entries.list_entries().filter(|(_, Entry { batch, awaited_key, .. })| {
                batch.debtor == *bank
                    && SizeClass::from_batch(batch) == SizeClass::Small
                    && awaited_key.is_none()
            });
            entries.min_by_key(|(_, entry)| entry.sequence).map(|(id, _)| id)
        };
        own.into_iter().chain(other).filter_map(find_oldest).collect()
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
