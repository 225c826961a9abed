//! The lanes: those that this node receives, and its own two, which it streams.
//!
//! No rule here decides who may vote for what. See docs/protocol.md#lanes.

mod assembly;
mod continuity;
mod cutter;
mod forwarding;
mod lane;
mod parking;
mod referenced;
mod references;
mod sender;
#[cfg(test)]
mod tests;
mod verification;
mod withdrawals;

use std::{collections::BTreeMap, sync::Arc};

pub(crate) use assembly::{Assembly, Skip, assemble_block};
pub(crate) use continuity::{Continuity, VoterMap};
pub(crate) use cutter::{CutLimits, Cutter, compute_metering_us};
pub(crate) use forwarding::{Content, Demand, ForgedChunks, Forwarding, Sources};
pub(crate) use lane::LENGTH_PREFIX_BYTES;
use lane::{Lane, Record};
pub use lane::{compute_checksum, extend_hash};
use meridel_ledger::{Ledger, Unorderable, Wait};
use meridel_types::{BatchKey, Hash, Membership, SignedBatch};
use parking::Parking;
use referenced::DueReference;
use sender::Sender;
use verification::Slice;
pub(crate) use verification::find_forged_batches;
pub use verification::{VerificationJob, VerificationResult};
pub(crate) use withdrawals::Withdrawals;

use crate::{
    Acknowledgments, LaneData, LaneId, LaneRange, LaneStatus, MAX_SMALL_BATCH_BYTES, SizeClass, Status,
    data_path::{load_meter::LoadLimits, timing::Timing},
    ordering::chain::{BlockKey, Chain},
};

/// Above 10,000 transfers with the longest references.
pub(crate) const MAX_LARGE_BATCH_BYTES: usize = 2 << 20;
/// An owner may always have this much beyond its ordered end, and the leader must order at this pace.
pub(crate) const MIN_CREDIT_BYTES: u64 = 8 << 10;
/// The limit for the credits of all lanes together follows the ledger's rate, between these bounds.
const MAX_TOTAL_BYTES: std::ops::RangeInclusive<u64> = 8 << 20..=32 << 20;
/// An owner has at most this many times the largest credit uncommitted, and a receiver keeps twice that.
const UNRESOLVED_CREDIT_COUNT: u64 = 4;
/// Takes a thread about a millisecond.
const TARGET_JOB_BYTES: usize = 48 << 10;
/// A lane that its owner restarts is kept this long, since the leader may yet name what was acknowledged.
const RETENTION_US: u64 = 1_000_000;
/// Covers the length, the debtor and the id of an encoded batch.
const COMPARED_PREFIX_BYTES: usize = 256;
const MAX_POSITION: u64 = 1 << 62;
/// Besides one range of each lane, a cut may name this many parked batches.
const MAX_SUCCESSOR_COUNT: usize = 1024;
/// The interval at which unanswered lane data is asked about, and acknowledgments are repeated.
const REPEAT_INTERVAL_US: u64 = 100_000;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Quorums {
    pub voter_count: usize,
    pub quorum: usize,
    pub fault_bound: usize,
}

impl From<&Membership> for Quorums {
    fn from(membership: &Membership) -> Self {
        let (voter_count, fault_bound) = (membership.get_voter_count(), membership.get_fault_bound().into());
        Self { voter_count, quorum: membership.get_quorum(), fault_bound }
    }
}

impl Quorums {
    /// Returns the largest credit, which is also the largest send window, if the load needs `total_bytes` in all lanes.
    pub fn compute_max_credit_bytes(&self, total_bytes: u64) -> u64 {
        let [idle_bytes, loaded_bytes] = [*MAX_TOTAL_BYTES.start(), total_bytes.min(*MAX_TOTAL_BYTES.end())]
            .map(|bytes| bytes / self.voter_count as u64);
        idle_bytes.clamp(128 << 10, 1 << 20).max(loaded_bytes)
    }
}

fn get_max_batch_bytes(class: SizeClass) -> usize {
    [MAX_SMALL_BATCH_BYTES, MAX_LARGE_BATCH_BYTES][class as usize]
}

impl LaneId {
    pub(crate) fn new(owner: usize, class: SizeClass) -> Self {
        Self { owner: owner as u8, class }
    }

    fn get_index(self) -> usize {
        2 * usize::from(self.owner) + self.class as usize
    }

    fn from_index(index: usize) -> Self {
        Self::new(index / 2, SizeClass::ALL[index % 2])
    }
}

/// A range of a cut, with its verified batches.
#[derive(Clone, Debug)]
pub(crate) struct RangeContent {
    pub range: LaneRange,
    pub batches: Vec<SignedBatch>,
    /// False if they were pulled. They then change no lane, because nothing shows that they are the owner's.
    pub is_held: bool,
}

#[derive(Debug)]
pub(crate) struct Lanes {
    /// What was verified or reported from `first_epoch` to `epoch` is valid for these lanes.
    first_epoch: u64,
    epoch: u64,
    /// The last generation given to a lane. No two have the same, so it identifies one whose index has changed.
    generation: u32,
    quorums: Quorums,
    max_credit_bytes: u64,
    /// A lane has one verification job at a time, so this and the job's round trip bound its rate.
    max_job_bytes: usize,
    /// Empty if the epoch has no lanes, or this node is no voter in it.
    lanes: Vec<Lane>,
    /// By index, the restarted lanes that had unused bytes, and when they were replaced.
    replaced: BTreeMap<usize, (Lane, u64)>,
    own_index: usize,
    senders: Vec<Sender>,
    are_acknowledgments_new: bool,
    parking: Parking,
    /// The voter that last got this node's acknowledgments, the ends in those, and when all are repeated.
    reported: (Option<usize>, Vec<u64>),
    next_report_us: u64,
    next_reminder_us: u64,
    salt: [u8; 16],
}

impl Lanes {
    /// `seed` must be secret and fresh. Without `own_index` there are no lanes.
    pub fn new(epoch: u64, quorums: Quorums, own_index: Option<usize>, seed: Hash) -> Self {
        let lane_count = own_index.map_or(0, |_| 2 * quorums.voter_count);
        // A change of the data path replaces the lanes within an epoch, while their verification jobs may still run.
        let generation = u32::from_le_bytes(std::array::from_fn(|index| seed.0[20 + index]));
        let mut lanes = Self {
            first_epoch: epoch,
            epoch,
            generation,
            quorums,
            max_credit_bytes: quorums.compute_max_credit_bytes(0),
            max_job_bytes: 4 * TARGET_JOB_BYTES,
            lanes: Vec::new(),
            replaced: BTreeMap::new(),
            own_index: own_index.unwrap_or(0),
            senders: Vec::new(),
            are_acknowledgments_new: false,
            parking: Parking::default(),
            reported: (None, vec![0; lane_count]),
            next_report_us: 0,
            next_reminder_us: 0,
            salt: std::array::from_fn(|index| seed.0[index]),
        };
        lanes.lanes = (0..lane_count).map(|_| lanes.build_lane(0, Hash::ZERO)).collect();
        // Positions of an earlier start of this node are unlikely to be taken for these.
        let start = 1 + u64::from(u32::from_le_bytes(std::array::from_fn(|index| seed.0[16 + index])));
        for class in SizeClass::ALL.into_iter().filter(|_| own_index.is_some()) {
            let lane = lanes.build_lane(start, Hash::ZERO);
            lanes.lanes[LaneId::new(lanes.own_index, class).get_index()] = lane;
            lanes.senders.push(Sender::new(class, start, lanes.own_index, quorums));
        }
        lanes
    }

    fn build_lane(&mut self, start: u64, start_hash: Hash) -> Lane {
        self.generation = self.generation.wrapping_add(1);
        Lane::new(start, start_hash, self.generation)
    }

    /// Keeps the lanes of the remaining voters, with their running jobs, for the next epoch.
    pub fn enter_next_epoch(&mut self, quorums: Quorums, own_index: usize, voter_map: &VoterMap) {
        let lanes = std::mem::take(&mut self.lanes);
        self.lanes = voter_map.translate_values(lanes, 2, || self.build_lane(0, Hash::ZERO));
        self.senders.iter_mut().for_each(|sender| sender.translate_voters(own_index, voter_map));
        (self.replaced, self.parking) = Default::default();
        self.reported = (None, vec![0; self.lanes.len()]);
        (self.epoch, self.quorums, self.own_index) = (self.epoch + 1, quorums, own_index);
    }

    pub fn is_active(&self) -> bool {
        !self.lanes.is_empty()
    }

    pub fn set_limits(&mut self, limits: &LoadLimits) {
        self.max_credit_bytes = limits.max_credit_bytes;
        self.max_job_bytes = (4 * TARGET_JOB_BYTES).max(limits.optimistic_bytes as usize);
        self.senders.iter_mut().for_each(|sender| sender.set_limits(limits));
    }

    fn compute_max_unresolved_bytes(&self, class: SizeClass) -> u64 {
        UNRESOLVED_CREDIT_COUNT * self.max_credit_bytes + get_max_batch_bytes(class) as u64
    }

    fn get_own_lane(&self, class: SizeClass) -> &Lane {
        &self.lanes[LaneId::new(self.own_index, class).get_index()]
    }

    fn list_own_lanes(&self) -> impl Iterator<Item = (&Sender, &Lane)> {
        std::iter::zip(&self.senders, self.lanes.iter().skip(2 * self.own_index))
    }

    fn list_own_lanes_mut(&mut self) -> impl Iterator<Item = (&mut Sender, &mut Lane)> {
        std::iter::zip(&mut self.senders, self.lanes.iter_mut().skip(2 * self.own_index))
    }

    pub fn count_unresolved_bytes(&self, lane: LaneId) -> u64 {
        self.lanes.get(lane.get_index()).map_or(0, |lane| lane.get_received_end() - lane.get_resolved_end())
    }

    pub fn has_own_large_work(&self) -> bool {
        self.count_unresolved_bytes(LaneId::new(self.own_index, SizeClass::Large)) > 0
    }

    pub fn has_unused_batch(&self, id: LaneId) -> bool {
        self.lanes
            .get(id.get_index())
            .is_some_and(|lane| lane.has_unused_batch(get_max_batch_bytes(id.class)))
    }

    /// Returns true if a lane seems to carry the large `batch`. An owner can feign that.
    pub fn carries_batch(&self, batch: &SignedBatch) -> bool {
        let mut prefix = [0; COMPARED_PREFIX_BYTES];
        // The write fails once `prefix` is full.
        _ = borsh::to_writer(&mut prefix[..], batch);
        self.lanes
            .iter()
            .skip(SizeClass::Large as usize)
            .step_by(2)
            .any(|lane| lane.carries_batch(batch, &prefix))
    }

    pub fn has_own_work(&self) -> bool {
        self.list_own_lanes().any(|(_, lane)| lane.get_resolved_end() < lane.get_received_end())
    }

    pub fn has_unordered_batches(&self) -> bool {
        self.lanes.iter().any(|lane| lane.get_ordered_end() < lane.get_verified_end())
    }

    /// Returns the new bytes, and those that the owner has abandoned unused.
    pub fn receive_data(&mut self, owner: usize, data: &LaneData, now_us: u64) -> (usize, u64) {
        let (index, mut abandoned_bytes) = (LaneId::new(owner, data.class).get_index(), 0);
        let max_bytes = 2 * self.compute_max_unresolved_bytes(data.class);
        let Some(lane) = self.lanes.get_mut(index).filter(|_| data.start < MAX_POSITION) else {
            return (0, 0);
        };
        if let Some(prefix_hash) = data.prefix_hash.filter(|hash| lane.find_hash(data.start) != Some(*hash)) {
            abandoned_bytes = lane.count_unused_bytes() + lane.references.count_waiting_bytes();
            if abandoned_bytes > 0 && self.replaced.contains_key(&index) {
                return (0, 0);
            }
            self.generation = self.generation.wrapping_add(1);
            let previous = std::mem::replace(lane, Lane::new(data.start, prefix_hash, self.generation));
            self.replaced.extend((abandoned_bytes > 0).then_some((index, (previous, now_us))));
        }
        (lane.receive_data(data, max_bytes), abandoned_bytes)
    }

    /// Returns false for ranges that no correct leader names, whose lookup alone would be costly.
    pub fn are_ranges_bounded(&self, ranges: &[LaneRange], max_bytes: u64) -> bool {
        ranges.len() <= 2 * self.quorums.voter_count + MAX_SUCCESSOR_COUNT
            && ranges.iter().fold(0, |sum: u64, range| sum.saturating_add(range.length)) <= max_bytes
    }

    pub fn has_unverified_batches(&self) -> bool {
        let mut lanes = self.lanes.iter().enumerate();
        lanes.any(|(index, lane)| {
            lane.measure_unverified(1, get_max_batch_bytes(LaneId::from_index(index).class)) > 0
        })
    }

    pub fn take_jobs(&mut self, ledger: &Ledger) -> Vec<VerificationJob> {
        let (mut jobs, mut byte_count) = (Vec::<VerificationJob>::new(), TARGET_JOB_BYTES);
        for (index, lane) in self.lanes.iter_mut().enumerate() {
            let id = LaneId::from_index(index);
            let Some(bytes) = lane.take_unverified(self.max_job_bytes, get_max_batch_bytes(id.class)) else {
                continue;
            };
            if byte_count + bytes.len() > TARGET_JOB_BYTES {
                jobs.push(VerificationJob { ledger: ledger.clone(), key_hasher: None, slices: Vec::new() });
                byte_count = 0;
            }
            byte_count += bytes.len();
            let slice = Slice {
                lane: id,
                generation: lane.get_generation(),
                content: (lane.get_verified_hash(), bytes),
            };
            jobs.last_mut().expect("the first slice opens a job").slices.push(slice);
        }
        jobs
    }

    /// Returns the owners of invalid batches, each with the bytes that it has wasted.
    pub fn finish_job(&mut self, result: VerificationResult, now_us: u64) -> Vec<(usize, u64)> {
        let mut rejections = Vec::new();
        for Slice { generation, content, .. } in
            result.slices.into_iter().filter(|_| result.epoch >= self.first_epoch)
        {
            if let Some(index) = self.lanes.iter().position(|lane| lane.get_generation() == generation) {
                let dropped_bytes = self.lanes[index].finish_verification(content, now_us);
                rejections.extend((dropped_bytes > 0).then_some((index / 2, dropped_bytes)));
            }
        }
        rejections
    }

    pub fn record_status(&mut self, voter: usize, status: &Status, now_us: u64) {
        if !self.is_active() || !(self.first_epoch..=self.epoch).contains(&status.epoch) {
            return;
        }
        // A voter in an earlier epoch has deferred the newest data, and has not lost it.
        let echo_us = if status.epoch == self.epoch { status.echo_us } else { 0 };
        for class in SizeClass::ALL {
            let sender = &mut self.senders[class as usize];
            sender.set_paused(voter, status.lanes.is_none());
            if let Some(lane_status) = status.lanes.map(|lanes| lanes[class as usize]) {
                sender.record_status(voter, &lane_status, echo_us, now_us);
                self.lanes[LaneId::new(voter, class).get_index()].raise_resolved_end(lane_status.floor);
            }
        }
        self.are_acknowledgments_new = true;
    }

    /// Returns the part of a status for `voter` that is not about handoffs.
    pub fn build_status(&self, voter: usize, class: SizeClass) -> LaneStatus {
        let (own, lane) = (self.get_own_lane(class), &self.lanes[LaneId::new(voter, class).get_index()]);
        LaneStatus {
            floor: own.get_resolved_end(),
            received_end: lane.get_received_end(),
            resolved_end: lane.get_resolved_end(),
            ..LaneStatus::default()
        }
    }

    pub fn reset_peer(&mut self, voter: usize) {
        self.list_own_lanes_mut().for_each(|(sender, lane)| sender.reset_cursor(voter, lane));
        self.reported.0.take_if(|reported| *reported == voter);
    }

    /// Runs once in each poll, before the own lanes are filled.
    pub fn update_window(&mut self, interval_us: u64, timing: &Timing) {
        let (quorums, are_new) = (self.quorums, std::mem::take(&mut self.are_acknowledgments_new));
        for (sender, lane) in
            self.list_own_lanes_mut().filter(|(_, lane)| lane.get_resolved_end() < lane.get_received_end())
        {
            if are_new {
                lane.raise_resolved_end(sender.count_acknowledgments(quorums));
            }
            sender.adjust_window(lane, interval_us, timing);
        }
        self.parking.drop_expired_records(timing.now_us);
        self.replaced.retain(|_, (_, time_us)| timing.now_us < *time_us + RETENTION_US);
    }

    /// Returns when a quorum last received more of the own large lane.
    pub fn get_large_progress_us(&self) -> u64 {
        self.senders.get(SizeClass::Large as usize).map_or(0, |sender| sender.progress_us)
    }

    /// Returns how much longer than another lane the own small one may be, because its uplink has room.
    pub fn get_preferred_bytes(&self) -> u64 {
        self.senders.first().map_or(0, Sender::get_preferred_bytes)
    }

    pub fn get_window_bytes(&self, class: SizeClass) -> u64 {
        self.senders.get(class as usize).map_or(0, Sender::get_window_bytes)
    }

    /// Returns true if only a send window that is about to multiply can limit the own lane.
    pub fn is_ramping(&self, class: SizeClass, credit_bytes: u64) -> bool {
        self.list_own_lanes().nth(class as usize).is_some_and(|(sender, lane)| {
            sender.is_window_ramping()
                && lane.get_received_end() < lane.get_ordered_end() + credit_bytes.max(MIN_CREDIT_BYTES)
        })
    }

    /// Returns true if the send window and `credit_bytes` allow one more batch in the own lane.
    pub fn has_capacity(&self, class: SizeClass, credit_bytes: u64) -> bool {
        self.list_own_lanes().nth(class as usize).is_some_and(|(sender, lane)| {
            let max_end = sender
                .compute_window_end(lane)
                .min(lane.get_ordered_end() + credit_bytes.max(MIN_CREDIT_BYTES))
                .min(lane.get_start() + UNRESOLVED_CREDIT_COUNT * self.max_credit_bytes);
            lane.get_received_end() < max_end
        })
    }

    /// `batch` must be verified.
    pub fn append_batch(&mut self, batch: SignedBatch, now_us: u64) {
        if let Some((sender, lane)) = self.list_own_lanes_mut().nth(SizeClass::from_batch(&batch) as usize) {
            sender.append_batch(&batch, lane, now_us);
            lane.append_batch(batch, now_us);
        }
    }

    /// Returns the voters that have not been sent all that they may get now.
    pub fn list_waiting_voters(&self) -> impl Iterator<Item = usize> {
        let voter_count = if self.has_own_work() { self.quorums.voter_count } else { 0 };
        (0..voter_count).filter(|voter| {
            self.list_own_lanes().any(|(sender, lane)| sender.find_sendable(*voter, lane).is_some())
        })
    }

    /// Returns true if a cut names bytes of an own lane that `voter` has not been sent.
    pub fn has_unsent_named_bytes(&self, voter: usize) -> bool {
        self.senders.iter().any(|sender| sender.has_unsent_named_bytes(voter))
    }

    /// Returns true at intervals while an own lane is uncommitted. Replies then reveal losses and missed commits.
    pub fn is_reminder_due(&mut self, now_us: u64) -> bool {
        let is_due = now_us >= self.next_reminder_us;
        if is_due || !self.has_own_work() {
            self.next_reminder_us = now_us + REPEAT_INTERVAL_US;
        }
        is_due && self.has_own_work()
    }

    /// Returns the data that `voters` may get now, each message with its recipients.
    pub fn take_data(&mut self, voters: &[usize], now_us: u64) -> Vec<(Vec<usize>, Arc<LaneData>)> {
        let (epoch, mut messages) = (self.epoch, Vec::new());
        for (sender, lane) in self.list_own_lanes_mut() {
            let mut groups = BTreeMap::<_, Vec<usize>>::new();
            for &voter in voters {
                if let Some(positions) = sender.find_sendable(voter, lane) {
                    let prefix_hash = sender.record_sent(voter, &positions, lane, now_us);
                    let end = sender.queue_references(voter, &positions);
                    if positions.start < end || prefix_hash.is_some() {
                        groups.entry((positions.start, end, prefix_hash)).or_default().push(voter);
                    }
                }
            }
            messages.extend(groups.into_iter().map(|((start, end, prefix_hash), recipients)| {
                (recipients, Arc::new(sender.build_data(epoch, start..end, prefix_hash)))
            }));
        }
        messages
    }

    /// The leader forgets acknowledgments, and may have lost some.
    pub fn is_report_due(&self, now_us: u64) -> bool {
        now_us >= self.next_report_us && self.has_unordered_batches()
    }

    /// Returns what `leader` has not been told yet.
    pub fn take_acknowledgments(&mut self, leader: usize, now_us: u64) -> Option<Acknowledgments> {
        if self.reported.0.replace(leader) != Some(leader) || now_us >= self.next_report_us {
            self.reported.1.fill(0);
            self.next_report_us = now_us + REPEAT_INTERVAL_US;
        }
        let mut ranges = Vec::new();
        for (index, (lane, reported_end)) in std::iter::zip(&self.lanes, &mut self.reported.1).enumerate() {
            let (start, end) = (lane.get_start(), lane.get_verified_end());
            if std::mem::replace(reported_end, end) != end && end > lane.get_resolved_end() {
                let checksum = compute_checksum(&lane.get_verified_hash(), &self.salt);
                ranges.push(LaneRange {
                    lane: LaneId::from_index(index),
                    start,
                    length: end - start,
                    checksum,
                });
            }
        }
        (!ranges.is_empty()).then_some(Acknowledgments { epoch: self.epoch, salt: self.salt, ranges })
    }

    /// Returns the records of a range, if this node holds the version that the leader has.
    fn find_records(&self, range: &LaneRange, salt: &Hash) -> Option<impl Iterator<Item = &Record>> {
        let (index, start, end) = (range.lane.get_index(), range.start, range.get_end());
        let is_named = |hash: &Hash| compute_checksum(hash, &salt.0) == range.checksum;
        let parked = self.parking.find_record((range.lane, end));
        let parked = parked.filter(|record| record.get_start() == start && is_named(&record.hash));
        let mut versions =
            self.lanes.get(index).into_iter().chain(self.replaced.get(&index).map(|(lane, _)| lane));
        let lane = versions.find(|lane| {
            parked.is_none()
                && lane.find_hash(end).as_ref().is_some_and(is_named)
                && lane.find_hash(start).is_some()
        });
        let records = lane
            .into_iter()
            .flat_map(move |lane| lane.list_records(start).take_while(move |record| record.end <= end));
        (lane.is_some() || parked.is_some()).then(|| records.chain(parked))
    }

    pub fn has_range(&self, range: &LaneRange, salt: &Hash) -> bool {
        self.find_records(range, salt).is_some()
    }

    pub fn find_range(&self, range: &LaneRange, salt: &Hash) -> Option<RangeContent> {
        let batches = self.find_records(range, salt)?.map(|record| record.batch.clone()).collect();
        Some(RangeContent { range: *range, batches, is_held: true })
    }

    /// Returns the part of the pulled `content` that its lane holds. A leader can name again what this node has seen
    /// commit and has dropped, and the lane would never pass the rest of that range.
    pub fn find_held_part(&self, content: &RangeContent, salt: &Hash) -> Option<LaneRange> {
        let RangeContent { range, batches, .. } = content;
        let lane = self.lanes.get(range.lane.get_index())?;
        let (start, end) = (lane.get_start().max(range.start), range.get_end());
        lane.find_hash(end).filter(|hash| compute_checksum(hash, &salt.0) == range.checksum)?;
        let records = Vec::from_iter(lane.list_records(start).take_while(|record| record.end <= end));
        let suffix = batches.get(batches.len().checked_sub(records.len())?..)?;
        let is_equal = std::iter::zip(records, suffix).all(|(record, batch)| record.batch == *batch);
        is_equal.then_some(LaneRange { start, length: end - start, ..*range })
    }

    /// Returns true if the end of `range` has arrived, and only waits for its verification.
    pub fn is_verifying(&self, range: &LaneRange) -> bool {
        let lane = self.lanes.get(range.lane.get_index());
        lane.is_some_and(|lane| {
            (lane.get_verified_end() + 1..=lane.get_received_end()).contains(&range.get_end())
        })
    }

    /// Returns the parked batches that can follow those with the id `keys`.
    pub fn collect_successors(
        &self,
        keys: impl Iterator<Item = BatchKey>,
        salt: &Hash,
        max_bytes: usize,
    ) -> Vec<RangeContent> {
        if self.parking.is_empty() {
            return Vec::new();
        }
        let build_content = |(lane, record): (LaneId, &Record)| {
            let (start, checksum) = (record.get_start(), compute_checksum(&record.hash, &salt.0));
            let range = LaneRange { lane, start, length: record.end - start, checksum };
            RangeContent { range, batches: vec![record.batch.clone()], is_held: true }
        };
        self.parking
            .collect_successors(keys.collect(), max_bytes)
            .into_iter()
            .take(MAX_SUCCESSOR_COUNT)
            .map(build_content)
            .collect()
    }

    /// Runs when a cut arrives, so that the own data that it names leaves whatever the window.
    pub fn record_cut(&mut self, ranges: &[LaneRange]) {
        for range in ranges {
            self.lanes
                .get_mut(range.lane.get_index())
                .into_iter()
                .for_each(|lane| lane.references.record_named(range.get_end()));
        }
        for range in ranges.iter().filter(|range| usize::from(range.lane.owner) == self.own_index) {
            self.senders
                .get_mut(range.lane.class as usize)
                .into_iter()
                .for_each(|sender| sender.record_named(range.get_end()));
        }
    }

    /// Runs when a block has been assembled from `contents`, with `skips`.
    pub fn record_assembly(&mut self, contents: &[RangeContent], skips: &[Skip], salt: &Hash, now_us: u64) {
        let (mut parked, mut records) = (Vec::new(), BTreeMap::new());
        for Skip { location, reason, .. } in skips {
            if let (&Some((range_index, batch_index)), &Unorderable::Waiting(Wait::Predecessor(key))) =
                (location, reason)
            {
                let RangeContent { range, is_held, .. } = &contents[range_index];
                let range_records: &mut Vec<_> = records.entry(range_index).or_insert_with(|| {
                    self.find_records(range, salt).filter(|_| *is_held).into_iter().flatten().collect()
                });
                parked
                    .extend(range_records.get(batch_index).map(|&record| (range.lane, record.clone(), key)));
            }
        }
        for RangeContent { range, .. } in contents {
            self.parking.remove_record((range.lane, range.get_end()));
            let max_bytes = self.compute_max_unresolved_bytes(range.lane.class);
            self.lanes
                .get_mut(range.lane.get_index())
                .into_iter()
                .for_each(|lane| lane.record_used(range.get_end(), max_bytes));
        }
        parked
            .into_iter()
            .for_each(|(lane, record, key)| self.parking.insert_record(lane, record, key, now_us));
    }

    /// Counts the held ranges of the next block of the current branch.
    pub fn record_ordered(&mut self, ranges: &[LaneRange]) {
        for range in ranges {
            self.lanes
                .get_mut(range.lane.get_index())
                .into_iter()
                .for_each(|lane| lane.record_ordered(range.start, range.get_end()));
        }
    }

    pub fn record_committed(&mut self, ranges: &[LaneRange]) {
        for range in ranges {
            self.lanes
                .get_mut(range.lane.get_index())
                .into_iter()
                .for_each(|lane| lane.record_committed(range.start, range.get_end()));
        }
    }

    /// Runs after a commit whose cut this node has not used. Any held batch may have been in it.
    pub fn record_unknown_commit(&mut self) {
        self.lanes.iter_mut().for_each(|lane| lane.record_used(lane.get_received_end(), 0));
    }

    /// Runs after a catch-up has skipped blocks. Keeps what `later_ranges` name, and what later cuts may name.
    pub fn record_skipped_blocks<'a>(&mut self, later_ranges: impl Iterator<Item = &'a LaneRange>) {
        let mut kept_starts = Vec::from_iter(self.lanes.iter().map(Lane::get_resolved_end));
        for range in later_ranges {
            if let Some(start) = kept_starts.get_mut(range.lane.get_index()) {
                *start = range.start.min(*start);
            }
        }
        std::iter::zip(&mut self.lanes, kept_starts).for_each(|(lane, start)| lane.record_skip(start));
    }

    /// Ordered ends fall back to the committed ones. The caller then records the new branch.
    pub fn rewind_ordered_ends(&mut self) {
        self.lanes.iter_mut().for_each(Lane::rewind_ordered_end);
    }

    /// Marks what the branch of `tip` has ordered, and nothing else.
    pub fn follow_branch(&mut self, chain: &Chain, tip: BlockKey) {
        self.rewind_ordered_ends();
        for block in Vec::from_iter(chain.get_branch(tip)).into_iter().rev() {
            self.record_ordered(block.get_held_ranges());
        }
    }

    pub fn restart_timers(&mut self) {
        self.senders.iter_mut().for_each(Sender::restart_expectation);
    }

    /// Returns how long the leader has kept an own lane of `class` below the least credit's pace.
    pub fn measure_wait_us(&mut self, class: SizeClass, now_us: u64) -> Option<u64> {
        let (sender, lane) = self.list_own_lanes_mut().nth(class as usize)?;
        sender.measure_wait_us(lane, MIN_CREDIT_BYTES, now_us)
    }

    /// Drops an own lane's batches, which their origins place again. This ends any disagreement about it.
    pub fn restart_own_lane(&mut self, class: SizeClass) {
        self.generation = self.generation.wrapping_add(1);
        let (own_index, quorums, generation) = (self.own_index, self.quorums, self.generation);
        if let Some((sender, lane)) = self.list_own_lanes_mut().nth(class as usize) {
            let start = lane.get_received_end() + 1;
            *lane = Lane::new(start, Hash::ZERO, generation);
            *sender = Sender::new(class, start, own_index, quorums);
        }
    }
}
