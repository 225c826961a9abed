//! With trees, only the hubs own small lanes, and only they and the leader hold them. Large lanes reach every voter.
//!
//! A leaf owns a large lane too, because a handoff on a slow link would be repeated before it has arrived.

use std::collections::BTreeMap;

use meridel_types::Hash;

use super::{Lane, LaneSet, Lanes, RETENTION_US, sender::Role};
use crate::{LaneId, MAX_DIRECT_BATCH_BYTES, MAX_SMALL_BATCH_BYTES, SizeClass, overlay::table::OverlayTable};

/// Bounds the memory and the work for each poll. A further leaf's batch is late, and goes to a hub.
const MAX_LEAF_OWNER_COUNT: usize = 32;

fn is_busy(lane: &Lane) -> bool {
    lane.get_resolved_end() < lane.get_received_end() || lane.references.has_references()
}

impl Lanes {
    /// Keeps the small lanes of the voters that remain hubs. If this node is no hub any more, it drops its own batches.
    pub fn set_table(&mut self, table: OverlayTable, now_us: u64) {
        let was_hub = self.table.is_hub(self.own_index);
        (self.quorums.hub_count, self.table) = (table.count_hubs(), table);
        if self.is_active() {
            let lanes = self.take_lanes(self.count_leaf_owners(|_| true) > MAX_LEAF_OWNER_COUNT);
            self.arrange_lanes(lanes, now_us);
            self.restart_if_demoted(was_hub);
            self.assign_roles();
        }
    }

    pub(super) fn restart_if_demoted(&mut self, was_hub: bool) {
        if was_hub && !self.table.is_hub(self.own_index) {
            SizeClass::ALL.into_iter().for_each(|class| self.restart_own_lane(class));
        }
    }

    /// Returns true if the large lane of the leaf `owner` has been added. It may replace idle ones.
    pub fn try_add_leaf(&mut self, owner: usize, now_us: u64) -> bool {
        let id = LaneId::new(owner, SizeClass::Large);
        if !self.is_active()
            || self.lanes.get(id).is_some()
            || self.count_leaf_owners(is_busy) >= MAX_LEAF_OWNER_COUNT
        {
            return false;
        }
        let mut lanes = self.take_lanes(self.count_leaf_owners(|_| true) >= MAX_LEAF_OWNER_COUNT);
        lanes.insert(id, self.build_lane(0, Hash::ZERO));
        self.arrange_lanes(lanes, now_us);
        true
    }

    fn is_other_leaf_lane(&self, id: LaneId) -> bool {
        id.class == SizeClass::Large
            && !self.table.is_hub(id.owner.into())
            && usize::from(id.owner) != self.own_index
    }

    fn count_leaf_owners(&self, is_counted: fn(&Lane) -> bool) -> usize {
        self.lanes.iter().filter(|(id, lane)| self.is_other_leaf_lane(*id) && is_counted(lane)).count()
    }

    fn take_lanes(&mut self, drops_idle_leaves: bool) -> BTreeMap<LaneId, Lane> {
        let lanes = std::mem::take(&mut self.lanes).into_lanes();
        lanes
            .filter(|(id, lane)| !drops_idle_leaves || !self.is_other_leaf_lane(*id) || is_busy(lane))
            .collect()
    }

    /// Keeps the large `lanes`, and the small ones of the hubs and of this node. The others serve the open cuts.
    pub(super) fn arrange_lanes(&mut self, mut lanes: BTreeMap<LaneId, Lane>, now_us: u64) {
        let Self { table, own_index, generation, .. } = self;
        let is_hub_or_own = |voter| table.is_hub(voter) || voter == *own_index;
        let is_kept =
            |id: &LaneId, _: &mut Lane| id.class == SizeClass::Large || is_hub_or_own(id.owner.into());
        let mut kept = BTreeMap::from_iter(lanes.extract_if(.., is_kept));
        let owners = Vec::from_iter(kept.keys().map(|id| usize::from(id.owner)));
        let is_owner = |voter| is_hub_or_own(voter) || owners.binary_search(&voter).is_ok();
        self.lanes = LaneSet::new(self.quorums.voter_count, is_owner, |id| {
            kept.remove(&id).unwrap_or_else(|| {
                *generation = generation.wrapping_add(1);
                Lane::new(0, Hash::ZERO, *generation)
            })
        });
        let unused = lanes.into_iter().filter(|(_, lane)| lane.count_unused_bytes() > 0);
        self.replaced.extend(unused.map(|(id, lane)| (id, (lane, now_us))));
        self.pulled_commits.retain(|id, _| self.lanes.get(*id).is_some());
        self.reported = (None, vec![0; self.lanes.get_count()]);
    }

    /// A leaf that is none of `leaders` drops its small lanes, once their owners have stopped sending them.
    pub fn set_leaders(&mut self, leaders: [Option<usize>; 2], now_us: u64) {
        if std::mem::replace(&mut self.leaders, leaders) != leaders {
            self.assign_roles();
        }
        if self.table.is_hub(self.own_index) || leaders.contains(&Some(self.own_index)) {
            return;
        }
        for (id, lane) in self.lanes.iter_mut() {
            let is_old =
                lane.list_records(0).next().is_some_and(|first| now_us >= first.verified_us + RETENTION_US);
            if is_old && id.class == SizeClass::Small && usize::from(id.owner) != self.own_index {
                self.generation = self.generation.wrapping_add(1);
                *lane = Lane::new(0, Hash::ZERO, self.generation);
            }
        }
    }

    pub(super) fn assign_roles(&mut self) {
        let [small, large] = &mut self.senders[..] else { return };
        // A copy for each of so many voters would take long even of a batch of 64 KiB.
        large.max_direct_bytes =
            if self.table.has_trees() { MAX_SMALL_BATCH_BYTES } else { MAX_DIRECT_BATCH_BYTES };
        small.set_roles(|voter| match self.table.is_hub(voter) {
            true => Role::Counted,
            false if self.leaders.contains(&Some(voter)) => Role::Uncounted,
            false => Role::Omitted,
        });
        let is_holder = |voter: &usize| self.table.is_hub(*voter) || self.leaders.contains(&Some(*voter));
        self.small_holders = (0..self.quorums.voter_count).filter(is_holder).collect();
    }

    /// Returns the uncommitted bytes of the own lane.
    pub fn count_own_bytes(&self, class: SizeClass) -> u64 {
        self.count_unresolved_bytes(LaneId::new(self.own_index, class))
    }
}
