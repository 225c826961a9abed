//! Gives each batch of the backlog a carrier, and takes back the placements that are known to be lost.

use std::collections::BTreeSet;

use meridel_types::{BankId, SignedBatch};

use super::{Outbox, Route, State, chains::AllowedCarriers};
use crate::{SizeClass, data_path::carrier::MIN_SHARE_BYTES};

/// A small batch of this age is repeated in the own lane, since another carrier could delay it as long again.
/// Without a timely own lane, it changes its carrier.
pub(super) const MAX_HANDOFF_AGE_US: u64 = 1_000_000;
/// Ranks an avoided route behind all others.
const AVOIDED_PENALTY_BYTES: u64 = 1 << 40;

impl Outbox {
    /// Returns the other carriers that hold an old small batch. Under overload, one that drops its handoffs
    /// has the only free lane, and would get many more before the first is late.
    pub(super) fn list_slow_carriers(&self) -> BTreeSet<BankId> {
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
                .handoff_limits
                .compute_total_bytes(
                    self.load_bytes,
                    self.carriers.get_count(),
                    self.is_congested(now_us),
                    now_us,
                )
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

    /// Returns the voters, this node included, that hold a small batch of this node.
    pub fn list_carriers(&self) -> Vec<BankId> {
        self.carriers.list_holders(SizeClass::Small)
    }

    /// Repeats, in their order, the placements whose carrier `is_lost`.
    pub fn repeat_placements(&mut self, is_lost: impl Fn(BankId) -> bool, now_us: u64) {
        SizeClass::ALL.into_iter().for_each(|class| self.repeat_class_placements(class, &is_lost, now_us));
    }

    pub(super) fn repeat_class_placements(
        &mut self,
        class: SizeClass,
        is_lost: impl Fn(BankId) -> bool,
        now_us: u64,
    ) {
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

    /// Repeats all placements for the next leader of an epoch without lanes.
    pub fn change_leader(&mut self, origin_count: usize, timeout_us: u64, now_us: u64) {
        let oldest =
            self.classes[0].placements.iter().find(|placement| self.find_placed(placement).is_some());
        let since_us =
            oldest.map(|(placed_us, _)| *placed_us).into_iter().chain(self.find_unserved_since_us()).min();
        if let Some(since_us) = since_us.filter(|since_us| now_us >= since_us + timeout_us) {
            let is_ledger_running = now_us < self.last_commit_us + timeout_us;
            self.handoff_limits.record_stall(since_us, origin_count, is_ledger_running, timeout_us, now_us);
        }
        self.repeat_placements(|_| true, now_us);
    }
}
