//! What the own lanes can take, for this node's batches and for handoffs.

use meridel_types::BankId;

use crate::{
    LaneStatus, SizeClass,
    data_path::{carrier::Carrier, context::Context, lanes::Lanes, outbox::Outbox, pacing::Pacing},
};

/// A read-only view of the components that limit the own lanes.
pub(crate) struct LaneCapacity<'a> {
    pub lanes: &'a Lanes,
    pub carrier: &'a Carrier,
    pub pacing: &'a Pacing,
}

impl LaneCapacity<'_> {
    pub fn is_saturated(&self, class: SizeClass) -> bool {
        !self.lanes.has_capacity(class, self.pacing.get_granted_bytes())
    }

    /// Returns the share of `sender` in what the own lane takes in a round trip.
    pub fn compute_grant_bytes(&self, sender: BankId, class: SizeClass, now_us: u64) -> u64 {
        let window_bytes = self.lanes.get_window_bytes(class).min(self.pacing.get_granted_bytes());
        self.carrier.compute_grant_bytes(sender, class, window_bytes, now_us)
    }

    /// The lanes must be active.
    pub fn build_statuses(&self, recipient: BankId, outbox: &Outbox, context: &Context) -> [LaneStatus; 2] {
        let (voter, now_us) = (context.find_voter(recipient), context.timing.now_us);
        SizeClass::ALL.map(|class| LaneStatus {
            // A bank with a backlog needs its own lane, but a member without a vote has none.
            handoff_bytes: if (voter.is_some() && outbox.has_backlog(class)) || outbox.is_bypassing(now_us) {
                0
            } else {
                self.compute_grant_bytes(recipient, class, now_us)
            },
            // Origins remember a queue, and would hand off little for long after a cold start.
            is_saturated: self.is_saturated(class)
                && !self.lanes.is_ramping(class, self.pacing.get_granted_bytes()),
            ..voter.map_or_else(LaneStatus::default, |voter| self.lanes.build_status(voter, class))
        })
    }
}
