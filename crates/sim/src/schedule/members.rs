//! Hostile members without a vote. No promise limits their number, so they do not count among the f.

use meridel_types::{Item, MotionAction};

use super::{Schedule, plan::FaultModel};
use crate::{SECOND_US, Violation};

impl Schedule {
    /// Registers and starts the hostile members of the plan, before any other request or fault.
    pub(super) fn register_hostile_members(&mut self) -> Result<(), Violation> {
        if self.plan.hostile_members.is_empty() {
            return Ok(());
        }
        for bank_index in self.plan.hostile_members.clone() {
            let member = self.cluster.build_member(bank_index);
            let (node, motion) =
                (self.choose_voter(), self.cluster.build_motion(MotionAction::Register { member }));
            self.cluster.submit_item(node, Item::Motion(motion));
            self.start_spare(bank_index)?;
        }
        // Progress is not promised with excess liars.
        match self.plan.fault_model {
            FaultModel::ExcessLiars => self.cluster.run_for(SECOND_US / 2),
            _ => self.cluster.wait_for_responses(),
        }
    }
}
