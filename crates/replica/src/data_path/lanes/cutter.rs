//! The leader's choice of ranges: what a quorum has acknowledged, and a little more of a prompt lane.

use meridel_types::Hash;

use super::{
    Lanes, Quorums, RangeContent, VoterMap,
    lane::{Lane, compute_checksum},
};
use crate::{
    Acknowledgments, LaneId, LaneRange, SizeClass,
    data_path::{
        load_meter::MIN_OPTIMISTIC_BYTES,
        timing::{Timing, select_reached_value},
    },
};

/// A busy lane's advance is a third of what was proposed of it in about this time, so that it covers a round trip.
const RECENT_US: u64 = 200_000;
/// The greater of these bounds what the leader must send in place of a busy owner that withholds its lane: a fixed
/// size, and what the other lanes together have recently had proposed in that time.
const MAX_BUSY_OPTIMISTIC_BYTES: u64 = 64 << 10;
const MAX_BUSY_OPTIMISTIC_US: u64 = 16_000;
/// A lane is not prompt once its acknowledgments take this much longer than a round trip.
const PROMPT_MARGIN_US: u64 = 40_000;
const LATE_PENALTY_US: u64 = 250_000;
/// For each byte that the leader has had to send in an owner's place. It limits that traffic to 20 kB/s.
const PENALTY_US_PER_PULLED_BYTE: u64 = 50;
/// Well below the time for which a voter keeps what it has acknowledged.
const MAX_ACKNOWLEDGMENT_AGE_US: u64 = super::RETENTION_US / 2;
/// An owner that ignores its credit gets at most this many times as much ordered.
const UNPREPARED_CREDIT_COUNT: u64 = 2;

#[derive(Clone, Copy, Debug, Default)]
struct Holder {
    /// The acknowledged positions whose checksum has matched.
    start: u64,
    end: u64,
    received_us: u64,
    /// Acknowledgments beyond the leader's own copy: the oldest, so that one is checked in the end, and the newest.
    unchecked: [Option<(LaneRange, [u8; 16])>; 2],
}

#[derive(Clone, Debug, Default)]
struct LaneState {
    generation: u32,
    holders: Vec<Holder>,
    prompt_from_us: u64,
    /// When its last range was proposed, and that range's length. A large batch uses up the credit for some time.
    last_range: (u64, u64),
    /// The lengths of its ranges up to the last one, faded over `RECENT_US`.
    recent_bytes: u64,
}

/// The limits of one block.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CutLimits {
    pub credit_bytes: u64,
    pub optimistic_bytes: u64,
    pub block_bytes: u64,
    pub prepare_us: u64,
    /// Acknowledgments go to this node only from here on.
    pub view_started_us: u64,
}

#[derive(Debug)]
pub(crate) struct Cutter {
    quorums: Quorums,
    states: Vec<LaneState>,
    /// The lane that goes first in the next block.
    first_index: usize,
}

impl LaneState {
    fn compute_recent_bytes(&self, now_us: u64) -> u64 {
        self.recent_bytes * RECENT_US.saturating_sub(now_us.saturating_sub(self.last_range.0)) / RECENT_US
    }

    fn record_range(&mut self, length: u64, now_us: u64) {
        (self.recent_bytes, self.last_range) = (self.compute_recent_bytes(now_us) + length, (now_us, length));
    }

    fn compute_quorum_end(&mut self, lane: &Lane, own_index: usize, quorum: usize, now_us: u64) -> u64 {
        if std::mem::replace(&mut self.generation, lane.get_generation()) != lane.get_generation() {
            self.holders.iter_mut().for_each(|holder| (holder.start, holder.end) = (0, 0));
        }
        for holder in &mut self.holders {
            for unchecked in &mut holder.unchecked {
                if let Some((range, salt)) =
                    unchecked.take_if(|(range, _)| range.get_end() <= lane.get_verified_end())
                    && lane
                        .find_hash(range.get_end())
                        .is_some_and(|hash| compute_checksum(&hash, &salt) == range.checksum)
                {
                    (holder.start, holder.end) = (range.start, range.get_end());
                }
            }
        }
        let others = self.holders.iter().enumerate().filter(|(voter, _)| *voter != own_index);
        let ends = others
            .filter(|(_, holder)| {
                holder.start <= lane.get_ordered_end()
                    && now_us < holder.received_us + MAX_ACKNOWLEDGMENT_AGE_US
            })
            .map(|(_, holder)| holder.end);
        select_reached_value(ends, quorum - 1).max(lane.get_resolved_end())
    }
}

impl Cutter {
    pub fn new(lanes: &Lanes) -> Self {
        let state =
            LaneState { holders: vec![Holder::default(); lanes.quorums.voter_count], ..LaneState::default() };
        Self { quorums: lanes.quorums, states: vec![state; lanes.lanes.len()], first_index: 0 }
    }

    pub fn enter_next_epoch(&mut self, quorums: Quorums, voter_map: &VoterMap) {
        let new_state =
            LaneState { holders: vec![Holder::default(); self.quorums.voter_count], ..LaneState::default() };
        let mut states =
            voter_map.translate_values(std::mem::take(&mut self.states), 2, || new_state.clone());
        for state in &mut states {
            state.holders =
                voter_map.translate_values(std::mem::take(&mut state.holders), 1, Holder::default);
        }
        *self = Self { quorums, states, first_index: 0 };
    }

    pub fn record_acknowledgments(&mut self, voter: usize, acknowledgments: &Acknowledgments, now_us: u64) {
        for range in acknowledgments.ranges.iter().take(self.states.len()) {
            if let Some(state) = self.states.get_mut(range.lane.get_index()) {
                let holder = &mut state.holders[voter];
                if range.start > holder.end || range.get_end() < holder.end {
                    (holder.start, holder.end) = (0, 0);
                }
                holder.received_us = now_us;
                let [oldest, newest] = &mut holder.unchecked;
                let previous = newest.replace((*range, acknowledgments.salt));
                *oldest = oldest.or(previous).filter(|(oldest, _)| oldest.get_end() < range.get_end());
            }
        }
    }

    /// Runs for a range that more than f voters have pulled from this node, once for each further voter.
    pub fn penalize_owner(&mut self, range: &LaneRange, now_us: u64) {
        if let Some(state) = self.states.get_mut(range.lane.get_index()) {
            let byte_count = range.length.min(MIN_OPTIMISTIC_BYTES);
            state.prompt_from_us = state.prompt_from_us.max(now_us) + PENALTY_US_PER_PULLED_BYTE * byte_count;
        }
    }

    /// The next block names only the acknowledged bytes of `owners`.
    pub fn suspend_optimism(&mut self, owners: &[usize], now_us: u64) {
        for &owner in owners {
            if let Some(state) = self.states.get_mut(LaneId::new(owner, SizeClass::Small).get_index()) {
                state.prompt_from_us = state.prompt_from_us.max(now_us + 1);
            }
        }
    }

    /// The pause follows the current `limits`, which an outage distorts until further blocks correct them. It ends
    /// once no lane has had a range for a view timeout, since it then protects none.
    fn is_lane_paused(&self, index: usize, limits: &CutLimits, timing: &Timing) -> bool {
        let (proposed_us, byte_count) = self.states[index].last_range;
        timing.now_us < proposed_us + compute_metering_us(byte_count, limits.credit_bytes, limits.prepare_us)
            && self.states.iter().any(|state| timing.now_us < state.last_range.0 + timing.timeout_us)
    }

    /// Returns the end up to which a lane's batches may be proposed.
    fn compute_proposable_end(
        &mut self,
        lanes: &Lanes,
        index: usize,
        total_recent_bytes: u64,
        limits: &CutLimits,
        timing: &Timing,
    ) -> u64 {
        let (lane, state) = (&lanes.lanes[index], &mut self.states[index]);
        let quorum_end = state.compute_quorum_end(lane, lanes.own_index, self.quorums.quorum, timing.now_us);
        let late_us = timing.round_trip_us + PROMPT_MARGIN_US;
        let unacknowledged = lane.list_records(quorum_end).next();
        if unacknowledged
            .is_some_and(|record| timing.now_us > record.verified_us.max(limits.view_started_us) + late_us)
        {
            state.prompt_from_us = state.prompt_from_us.max(timing.now_us + LATE_PENALTY_US);
        }
        match LaneId::from_index(index).class {
            SizeClass::Small if timing.now_us >= state.prompt_from_us => {
                let recent_bytes = state.compute_recent_bytes(timing.now_us);
                let load_bytes = (total_recent_bytes - recent_bytes) * MAX_BUSY_OPTIMISTIC_US / RECENT_US;
                let busy_bytes = (recent_bytes / 3).min(load_bytes.max(MAX_BUSY_OPTIMISTIC_BYTES));
                // A credit at its least shows full links, on which a pull only adds a copy.
                quorum_end
                    + limits
                        .optimistic_bytes
                        .max(busy_bytes)
                        .min(limits.credit_bytes.saturating_sub(super::MIN_CREDIT_BYTES))
            }
            // A liar that omits this lane's acknowledgments and one voter that lags would otherwise stop it.
            SizeClass::Small
                if limits.credit_bytes > super::MIN_CREDIT_BYTES
                    && timing.now_us > state.last_range.0 + late_us =>
            {
                // The owner's acknowledgment stays unchecked while its window holds back the end of the lane.
                let owner = &mut state.holders[usize::from(LaneId::from_index(index).owner)];
                if owner.unchecked.iter().any(Option::is_some) {
                    (owner.start, owner.end) = (lane.get_start(), lane.get_verified_end());
                }
                let held_end = state.compute_quorum_end(
                    lane,
                    lanes.own_index,
                    self.quorums.quorum - self.quorums.fault_bound,
                    timing.now_us,
                );
                quorum_end.max(held_end.min(lane.get_ordered_end() + super::MIN_CREDIT_BYTES))
            }
            SizeClass::Large if self.is_lane_paused(index, limits, timing) => 0,
            _ => quorum_end,
        }
    }

    /// Returns the ranges of the next block. `unprepared` are those of its ancestors without a certificate.
    pub fn select_ranges<'a>(
        &mut self,
        lanes: &Lanes,
        unprepared: impl Iterator<Item = &'a LaneRange>,
        salt: &Hash,
        limits: &CutLimits,
        timing: &Timing,
    ) -> Vec<RangeContent> {
        let unprepared_limit = UNPREPARED_CREDIT_COUNT * limits.credit_bytes;
        let mut budgets = vec![unprepared_limit; self.states.len()];
        for range in unprepared {
            budgets
                .get_mut(range.lane.get_index())
                .into_iter()
                .for_each(|bytes| *bytes = bytes.saturating_sub(range.length));
        }
        let total_recent_bytes: u64 =
            self.states.iter().map(|state| state.compute_recent_bytes(timing.now_us)).sum();
        let mut candidates = Vec::new();
        for index in (self.first_index..self.states.len()).chain(0..self.first_index) {
            let lane = &lanes.lanes[index];
            if let Some(first) =
                lane.list_records(lane.get_ordered_end()).next().filter(|_| budgets[index] > 0)
            {
                let end = self.compute_proposable_end(lanes, index, total_recent_bytes, limits, timing);
                candidates.extend((first.end <= end).then_some((index, end)));
            }
        }
        // Short ranges leave their part of the block to the lanes that follow.
        let (mut contents, mut free_bytes) = (Vec::new(), limits.block_bytes.max(1));
        for (&(index, end), remaining_count) in
            std::iter::zip(&candidates, (1..=candidates.len() as u64).rev())
        {
            let (lane, id) = (&lanes.lanes[index], LaneId::from_index(index));
            let start =
                lane.list_records(lane.get_ordered_end()).next().map_or(0, |record| record.get_start());
            let max_start = start + budgets[index].min(free_bytes.div_ceil(remaining_count));
            let records = lane
                .list_records(start)
                .take_while(|record| record.end <= end && record.get_start() < max_start);
            let records = Vec::from_iter(records);
            let Some(last) = records.last().filter(|_| free_bytes > 0) else { break };
            let range = LaneRange {
                lane: id,
                start,
                length: last.end - start,
                checksum: compute_checksum(&last.hash, &salt.0),
            };
            free_bytes = free_bytes.saturating_sub(range.length);
            self.states[index].record_range(range.length, timing.now_us);
            let batches = records.into_iter().map(|record| record.batch.clone()).collect();
            contents.push(RangeContent { range, batches, is_held: true });
        }
        if let Some(last) = contents.last() {
            let next = if contents.len() < candidates.len() {
                last.range.lane.get_index()
            } else {
                self.first_index
            };
            self.first_index = (next + 1) % self.states.len();
        }
        contents
    }
}

/// Returns how long a lane's credit takes to pay for `byte_count` beyond what may be unprepared at once.
pub(crate) fn compute_metering_us(byte_count: u64, credit_bytes: u64, prepare_us: u64) -> u64 {
    byte_count / (UNPREPARED_CREDIT_COUNT * credit_bytes) * prepare_us
}
