//! The safety properties of the protocol model, and the situations that it must reach.

use meridel_consensus::Fence;
use meridel_types::StatementKind;

use super::{Node, Protocol, State};
use crate::search::{Milestones, Violation};

impl Protocol {
    pub(super) fn check_histories(
        &self,
        state: &State,
        milestones: &mut Milestones,
    ) -> Result<(), Violation> {
        let universe = &self.universe;
        let finals = self.get_set(state.formed).intersection(universe.final_certificates);
        let list_finals = || finals.iter().filter_map(|id| Some((id, universe.find_block(id)?)));
        for (id, (block, certificate)) in list_finals() {
            for (other_id, (other, other_certificate)) in list_finals() {
                if let Some(position) = block.find_divergence(other) {
                    let kinds = [certificate.kind, other_certificate.kind];
                    let name = if kinds == [StatementKind::Commit; 2] { "fork" } else { "false receipt" };
                    let [first, second] = [id, other_id].map(|id| universe.describe_subject(id));
                    return Err(format!("{name}: {first} and {second} differ at position {position}"));
                }
                if id != other_id && block.next_epoch_index.is_some() && other.next_epoch_index.is_some() {
                    milestones.insert("two epoch certificates");
                }
            }
            let parent_view = block.parent.map(|index| universe.blocks[index].header.view);
            let reached = [
                ("commit", true),
                ("commit after a view change", block.header.view > 0),
                (
                    "commit of an earlier view's block",
                    parent_view.is_some_and(|view| view < block.header.view),
                ),
                ("commit in the next epoch", block.epoch_index > 0),
            ];
            milestones
                .extend(reached.into_iter().filter(|(_, is_reached)| *is_reached).map(|(name, _)| name));
        }
        Ok(())
    }

    pub(super) fn check_node(
        &mut self,
        state: &State,
        node: &Node,
        milestones: &mut Milestones,
    ) -> Result<(), Violation> {
        let (options, evidence) = (self.find_options(state, node), self.get_set(node.evidence));
        for id in evidence.iter() {
            if let Some(other_id) = self.universe.conflicts[id].intersection(options.signable).iter().next() {
                let [first, second] = [id, other_id].map(|id| self.universe.describe_subject(id));
                return Err(format!(
                    "proof against an honest voter: it signed {first}, and now signs {second}"
                ));
            }
        }
        if node.restart_count > 0 {
            let voter = self.graph.get_voter(node.voter);
            let fence = voter.signer.get_fence();
            let reached = [
                ("vote after a restart", voter.signer.get_prepared().is_some()),
                ("fence on a closing state", options.can_fence_on_closing_state),
                ("fence in the next epoch", voter.epoch_index > 0 && matches!(fence, Fence::Set { .. })),
                ("repair", options.can_repair),
            ];
            milestones
                .extend(reached.into_iter().filter(|(_, is_reached)| *is_reached).map(|(name, _)| name));
        }
        Ok(())
    }
}
