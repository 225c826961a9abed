//! With trees, only the hubs and the leader hold small lanes. Large lanes reach every voter.

use super::{Lanes, RETENTION_US, sender::Role};
use crate::{LaneId, MAX_DIRECT_BATCH_BYTES, MAX_SMALL_BATCH_BYTES, SizeClass, overlay::table::OverlayTable};
use meridel_types::Hash;

impl Lanes {
    pub fn set_table(&mut self, table: OverlayTable) {
        (self.table, self.leaders) = (table, [None; 2]);
        self.assign_roles();
    }

    /// A leaf that is none of `leaders` drops its small lanes, once their owners have stopped sending them.
    pub fn set_leaders(&mut self, leaders: [Option<usize>; 2], now_us: u64) {
        if std::mem::replace(&mut self.leaders, leaders) != leaders {
            self.assign_roles();
        }
        if self.table.is_hub(self.own_index) || leaders.contains(&Some(self.own_index)) {
            return;
        }
        let own_index = self.own_index;
        for index in (0..self.lanes.len()).step_by(2).filter(|index| index / 2 != own_index) {
            if self.lanes[index]
                .list_records(0)
                .next()
                .is_some_and(|first| now_us >= first.verified_us + RETENTION_US)
            {
                self.lanes[index] = self.build_lane(0, Hash::ZERO);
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
    }

    /// Returns the uncommitted bytes of the own lane.
    pub fn count_own_bytes(&self, class: SizeClass) -> u64 {
        self.count_unresolved_bytes(LaneId::new(self.own_index, class))
    }
}
