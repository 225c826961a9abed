//! The lanes: those that this node receives, and its own two, which it streams.
//!
//! No rule here decides who may vote for what. See docs/protocol.md#lanes.

mod acknowledgments;
mod assembly;
mod continuity;
mod cutter;
mod forwarding;
mod lane;
mod own;
mod parking;
mod ranges;
mod receiving;
mod referenced;
mod references;
mod sender;
#[cfg(test)]
mod tests;
mod verification;
mod withdrawals;

use std::collections::BTreeMap;

use acknowledgments::Acknowledger;
pub(crate) use assembly::{Assembly, Skip, assemble_block};
pub(crate) use continuity::{Continuity, VoterMap};
pub(crate) use cutter::{CutLimits, Cutter, compute_metering_us};
pub(crate) use forwarding::{Content, Demand, ForgedChunks, Forwarding, Sources};
pub(crate) use lane::LENGTH_PREFIX_BYTES;
use lane::Lane;
pub use lane::{compute_checksum, extend_hash};
use meridel_types::{Hash, Membership, SignedBatch};
use parking::Parking;
use referenced::DueReference;
use sender::Sender;
pub(crate) use verification::find_forged_batches;
pub use verification::{VerificationJob, VerificationResult};
pub(crate) use withdrawals::Withdrawals;

use crate::{
    LaneId, LaneRange, LaneStatus, MAX_SMALL_BATCH_BYTES, SizeClass, Status,
    data_path::{load_meter::LoadLimits, timing::Timing},
};

/// Above 10,000 transfers with the longest references.
pub(crate) const MAX_LARGE_BATCH_BYTES: usize = 2 << 20;
/// A large batch that nothing needs is kept this long, for slower voters, a later copy and the next epoch.
pub(crate) const LARGE_BATCH_RETENTION_US: u64 = 30_000_000;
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
    acknowledger: Acknowledger,
    next_reminder_us: u64,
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
            acknowledger: Acknowledger::new(std::array::from_fn(|index| seed.0[index])),
            next_reminder_us: 0,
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
        self.acknowledger.forget_reports(|_| true);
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

    pub fn count_unresolved_bytes(&self, lane: LaneId) -> u64 {
        self.lanes.get(lane.get_index()).map_or(0, |lane| lane.get_received_end() - lane.get_resolved_end())
    }

    pub fn has_unordered_batches(&self) -> bool {
        self.lanes.iter().any(|lane| lane.get_ordered_end() < lane.get_verified_end())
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
        self.acknowledger.forget_reports(|leader| leader == voter);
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
}
