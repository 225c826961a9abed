//! With trees, only the hubs and the leader hold small lanes. Large lanes reach every voter.

use std::collections::BTreeMap;

use meridel_types::Hash;

use super::{Lane, LaneSet, Lanes, RETENTION_US, sender::Role};
use crate::{LaneId, MAX_DIRECT_BATCH_BYTES, MAX_SMALL_BATCH_BYTES, SizeClass, overlay::table::OverlayTable};

impl Lanes {
    /// Keeps the lanes of the voters that remain hubs. If this node is no hub any more, it drops its own batches.
    pub fn set_table(&mut self, table: OverlayTable, now_us: u64) {
        (self.quorums.hub_count, self.table) = (table.count_hubs(), table);
        if self.is_active() {
            let lanes = std::mem::take(&mut self.lanes).into_lanes().collect();
            self.arrange_lanes(lanes, now_us);
            if !self.table.is_hub(self.own_index) && self.has_own_work() {
                SizeClass::ALL.into_iter().for_each(|class| self.restart_own_lane(class));
            }
            self.assign_roles();
        }
    }

    /// Takes the lanes of the hubs and of this node from `lanes`, or builds them. The others serve the open cuts.
    pub(super) fn arrange_lanes(&mut self, mut lanes: BTreeMap<LaneId, Lane>, now_us: u64) {
        let Self { table, own_index, generation, .. } = self;
        let is_owner = |voter| table.is_hub(voter) || voter == *own_index;
        self.lanes = LaneSet::new(self.quorums.voter_count, is_owner, |id| {
            lanes.remove(&id).unwrap_or_else(|| {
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
