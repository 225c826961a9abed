//! Lists the routes on which the backlog can leave: the lanes, or without those the leader.

use meridel_types::BankId;

use super::{EntryId, Outbox, Route};
use crate::{
    LaneId, SizeClass,
    data_path::{
        context::{Context, PeerView},
        lane_capacity::LaneCapacity,
        load_meter::{MIN_OPTIMISTIC_BYTES, compute_distance_bytes},
    },
};

/// On a local network a handoff costs a hop and a verification, and gains nothing until the own lane is saturated.
const LOCAL_PENALTY_BYTES: u64 = 512 << 10;
/// The hop of one handoff delays every later batch of its chain, so a chain may prefer the own lane at any load.
const CHAIN_PREFERENCE_BYTES: u64 = 128 << 10;
/// Ranks a carrier that stalls or withholds its lane behind a saturated one.
const UNRELIABLE_PENALTY_BYTES: u64 = 4 << 20;

/// What this node knows against the owner of a lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reliability {
    Reliable,
    /// The owner stalls, or withholds its lane.
    Unreliable,
    /// The owner is silent or catching up, or a proof against it waits. The lane of a proven liar ends with the epoch.
    Unusable,
}

impl Outbox {
    /// Returns the route through the own lane, if there is one, and those through the connected voters' lanes.
    pub fn list_lane_routes(
        &mut self,
        class: SizeClass,
        capacity: &LaneCapacity,
        rate_owner: impl Fn(BankId, LaneId) -> Reliability,
        peers: &impl PeerView,
        context: &Context,
    ) -> Vec<Route> {
        let (lanes, limits, now_us) =
            (capacity.lanes, capacity.pacing.compute_limits(), context.timing.now_us);
        let voter_count = context.membership.get_voter_count();
        let mut routes = Vec::with_capacity(voter_count);
        if lanes.is_active() {
            let (grant_bytes, is_saturated) =
                (capacity.compute_grant_bytes(self.own_bank, class, now_us), capacity.is_saturated(class));
            // A lane with capacity takes a batch before the next is placed.
            let grant_bytes =
                if is_saturated { grant_bytes } else { grant_bytes.max(lanes.get_window_bytes(class)) };
            routes.push(self.carriers.build_own_route(self.own_bank, class, grant_bytes, is_saturated));
        }
        let penalty_bytes = match (peers.is_wide_area(), class) {
            (false, _) => LOCAL_PENALTY_BYTES,
            (true, SizeClass::Small) => {
                let distance_bytes = compute_distance_bytes(context.timing.round_trip_us);
                let chain_bytes = u64::from(self.entries.has_dependencies()) * CHAIN_PREFERENCE_BYTES;
                lanes.get_preferred_bytes().min(chain_bytes.max(limits.origin_bytes + distance_bytes))
            }
            (true, SizeClass::Large) => 0,
        };
        // Lanes grow with the load, and so does the difference in bytes that outweighs a hop between sites.
        let far_penalty_bytes = limits.optimistic_bytes - MIN_OPTIMISTIC_BYTES;
        // The first of equal routes is chosen, and all origins start to hand off small batches at the same time.
        let first_index =
            context.find_voter(self.own_bank).filter(|_| class == SizeClass::Small).unwrap_or(0);
        for voter in (first_index..voter_count).chain(0..first_index) {
            let (bank, lane) = (context.get_bank(voter), LaneId::new(voter, class));
            let reliability = rate_owner(bank, lane);
            if peers.is_connected(bank) && reliability != Reliability::Unusable {
                let is_near = peers.is_near(bank);
                let lane_bytes = lanes.count_unresolved_bytes(lane)
                    + penalty_bytes
                    + u64::from(reliability == Reliability::Unreliable) * UNRELIABLE_PENALTY_BYTES
                    + u64::from(!is_near) * far_penalty_bytes;
                routes.push(self.carriers.build_route(bank, class, lane_bytes, is_near, now_us));
            }
        }
        routes
    }

    /// Returns the first large entry that waits for a route, and for no predecessor.
    pub fn find_queued_large_entry(&self) -> Option<EntryId> {
        let backlog = &self.classes[SizeClass::Large as usize].backlog;
        let mut ids =
            backlog.list_keys().into_iter().filter_map(|debtor| backlog.find_first(debtor).copied());
        ids.find(|id| self.entries.find_entry(id).is_some_and(|entry| entry.awaited_key.is_none()))
    }

    /// Returns the only route of an epoch without lanes, whose blocks have at most `block_bytes`.
    pub fn build_leader_route(
        &self,
        leader: BankId,
        class: SizeClass,
        block_bytes: u64,
        now_us: u64,
    ) -> Route {
        let limit_bytes = self.handoff_limits.compute_leader_bytes(block_bytes, now_us);
        let grant_bytes = limit_bytes.saturating_sub(self.carriers.get_open_bytes(leader, class));
        Route { carrier: leader, cost_bytes: 0, grant_bytes }
    }
}
