//! What the origin of batches knows about each lane that could carry them.

use std::collections::{BTreeMap, VecDeque};

use meridel_types::BankId;

use crate::{
    LaneStatus, SizeClass,
    data_path::carrier::{MAX_OPEN_LARGE_BYTES, MIN_SHARE_BYTES},
    peers::Backoff,
};

/// An older grant gives way to the least one, because an idle carrier sends no status.
const MAX_GRANT_AGE_US: u64 = 200_000;
/// A handoff that no status has covered in this time is taken for lost.
const MAX_FLIGHT_US: u64 = 1_000_000;
pub(super) const QUEUE_MEMORY_US: u64 = 500_000;
const MIN_AVOIDANCE_US: u64 = 1_000_000;
const MAX_AVOIDANCE_US: u64 = 64_000_000;
/// How much shorter than the own lane a near one, and a far one, must be to get a batch.
const NEAR_PENALTY_BYTES: u64 = 15 << 10;
const FAR_PENALTY_BYTES: u64 = 25 << 10;
/// Among equal lanes, one that has never been late is chosen.
const FAILED_PENALTY_BYTES: u64 = 1 << 10;
const SATURATED_PENALTY_BYTES: u64 = 1 << 20;

/// A lane that can take batches now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Route {
    pub carrier: BankId,
    /// The lane with the lowest is chosen.
    pub cost_bytes: u64,
    /// One batch may exceed it.
    pub grant_bytes: u64,
}

#[derive(Debug, Default)]
struct CarrierState {
    /// The newest status, and when it arrived.
    status: Option<([LaneStatus; 2], u64)>,
    /// The times and the sizes of the small handoffs that this status does not cover.
    in_flight: VecDeque<(u64, u64)>,
    in_flight_bytes: u64,
    /// The bytes placed there that have not been through a commit, by class.
    open_bytes: [u64; 2],
    /// What has arrived of its large lane since it last had no large batch of this node.
    large_growth_bytes: u64,
    /// By class. Until then, its lane is taken to have a queue.
    queued_until_us: [u64; 2],
    avoidance: Backoff,
}

#[derive(Debug, Default)]
pub(super) struct Carriers(BTreeMap<BankId, CarrierState>);

impl CarrierState {
    fn drop_handoffs_before(&mut self, time_us: u64) {
        while let Some((_, byte_count)) = self.in_flight.pop_front_if(|(sent_us, _)| *sent_us < time_us) {
            self.in_flight_bytes -= byte_count;
        }
    }
}

impl Carriers {
    pub fn record_status(&mut self, bank: BankId, lanes: [LaneStatus; 2], echo_us: u64, now_us: u64) {
        let state = self.0.entry(bank).or_default();
        state.status = Some((lanes, now_us));
        for (queued_until_us, _) in
            std::iter::zip(&mut state.queued_until_us, lanes).filter(|(_, lane)| lane.is_saturated)
        {
            *queued_until_us = now_us + QUEUE_MEMORY_US;
        }
        state.drop_handoffs_before(echo_us);
    }

    pub fn record_placement(&mut self, bank: BankId, class: SizeClass, byte_count: u64, now_us: u64) {
        let state = self.0.entry(bank).or_default();
        if class == SizeClass::Large && state.open_bytes[class as usize] == 0 {
            state.large_growth_bytes = 0;
        }
        state.open_bytes[class as usize] += byte_count;
        state.drop_handoffs_before(now_us.saturating_sub(MAX_FLIGHT_US));
        if class == SizeClass::Small {
            state.in_flight.push_back((now_us, byte_count));
            state.in_flight_bytes += byte_count;
        }
    }

    pub fn record_removal(&mut self, bank: BankId, class: SizeClass, byte_count: u64) {
        self.0.entry(bank).or_default().open_bytes[class as usize] -= byte_count;
    }

    pub fn record_large_growth(&mut self, bank: BankId, byte_count: u64) {
        self.0.entry(bank).or_default().large_growth_bytes += byte_count;
    }

    pub fn list_holders(&self, class: SizeClass) -> Vec<BankId> {
        self.0
            .iter()
            .filter(|(_, state)| state.open_bytes[class as usize] > 0)
            .map(|(bank, _)| *bank)
            .collect()
    }

    pub fn get_count(&self) -> usize {
        self.0.len()
    }

    pub fn get_large_growth_bytes(&self, bank: BankId) -> u64 {
        self.0.get(&bank).map_or(0, |state| state.large_growth_bytes)
    }

    pub fn get_open_bytes(&self, bank: BankId, class: SizeClass) -> u64 {
        self.0.get(&bank).map_or(0, |state| state.open_bytes[class as usize])
    }

    pub fn has_queue(&self, bank: BankId, class: SizeClass, now_us: u64) -> bool {
        self.0.get(&bank).is_some_and(|state| now_us < state.queued_until_us[class as usize])
    }

    /// Returns true if most carriers report a queue.
    pub fn is_congested(&self, class: SizeClass, now_us: u64) -> bool {
        2 * self.0.values().filter(|state| now_us < state.queued_until_us[class as usize]).count()
            > self.0.len()
    }

    /// Returns the open bytes at all carriers but `own_bank`.
    pub fn sum_foreign_bytes(&self, own_bank: BankId, class: SizeClass) -> u64 {
        self.0
            .iter()
            .filter(|(bank, _)| **bank != own_bank)
            .map(|(_, state)| state.open_bytes[class as usize])
            .sum()
    }

    pub fn is_avoided(&self, bank: BankId, now_us: u64) -> bool {
        self.0.get(&bank).is_some_and(|state| now_us < state.avoidance.until_us)
    }

    pub fn avoid_carrier(&mut self, bank: BankId, now_us: u64) {
        if !self.is_avoided(bank, now_us) {
            self.0.entry(bank).or_default().avoidance.extend(now_us, MIN_AVOIDANCE_US, MAX_AVOIDANCE_US);
        }
    }

    pub fn build_own_route(
        &self,
        bank: BankId,
        class: SizeClass,
        grant_bytes: u64,
        is_saturated: bool,
    ) -> Route {
        let cost_bytes = self.get_open_bytes(bank, class) + u64::from(is_saturated) * SATURATED_PENALTY_BYTES;
        Route { carrier: bank, cost_bytes, grant_bytes }
    }

    /// `lane_bytes` are the uncommitted bytes that this node holds of the lane.
    pub fn build_route(
        &mut self,
        bank: BankId,
        class: SizeClass,
        lane_bytes: u64,
        is_near: bool,
        now_us: u64,
    ) -> Route {
        let state = self.0.entry(bank).or_default();
        state.drop_handoffs_before(now_us.saturating_sub(MAX_FLIGHT_US));
        let status = state.status.filter(|(_, time_us)| now_us < time_us + MAX_GRANT_AGE_US);
        let open_bytes = state.open_bytes[class as usize];
        let idle =
            LaneStatus { handoff_bytes: MIN_SHARE_BYTES.saturating_sub(open_bytes), ..LaneStatus::default() };
        let LaneStatus { handoff_bytes, is_saturated, .. } =
            status.map_or(idle, |(lanes, _)| lanes[class as usize]);
        let (grant_bytes, pending_bytes) = match class {
            SizeClass::Small => (handoff_bytes.saturating_sub(state.in_flight_bytes), state.in_flight_bytes),
            SizeClass::Large => (handoff_bytes.min(MAX_OPEN_LARGE_BYTES.saturating_sub(open_bytes)), 0),
        };
        let penalty_bytes = if is_near { NEAR_PENALTY_BYTES } else { FAR_PENALTY_BYTES }
            + u64::from(state.avoidance.until_us > 0) * FAILED_PENALTY_BYTES
            + u64::from(is_saturated) * SATURATED_PENALTY_BYTES;
        // A carrier that drops its handoffs has a short lane, but they stay open.
        Route {
            carrier: bank,
            cost_bytes: open_bytes.max(lane_bytes + pending_bytes) + penalty_bytes,
            grant_bytes,
        }
    }
}
