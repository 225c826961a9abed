//! The fault by which liars coordinate: each is a pair of twins, and shows one state to each side.

use rand::{RngExt, seq::SliceRandom};

use super::{Schedule, faults::Repair};
use crate::{
    DiskFault, Envelope, MILLISECOND_US, Mark, MessageGroup, NodeIndex, RuleAction, RuleId, Violation,
};

impl Schedule {
    /// Applies `action` to the messages between `side` and the other nodes that are of `kinds`.
    fn block_across(
        &mut self,
        action: RuleAction,
        side: &[NodeIndex],
        kinds: &'static [MessageGroup],
    ) -> RuleId {
        let side = side.to_vec();
        self.cluster.add_rule(action, move |envelope: &Envelope| {
            side.contains(&envelope.sender) != side.contains(&envelope.recipient)
                && kinds.contains(&envelope.get_group())
        })
    }

    fn run_for_view_timeouts(&mut self, max_count: u64) -> Result<(), Violation> {
        let config = &self.cluster.config;
        let timeout_us = config.settings.min_view_timeout_ms * MILLISECOND_US
            + 8 * config.max_latency_us
            + 2 * config.max_sync_latency_us;
        let duration_us = self.cluster.random.random_range(timeout_us..=max_count * timeout_us);
        self.cluster.run_for(duration_us)
    }

    /// Leaves f correct voters and every second twin behind, while the others change views and commit.
    /// One of those then loses its disk and restarts on the stale side, where the old timeouts arrive late.
    pub(super) fn split_twins(&mut self) -> Result<(), Violation> {
        let voter_count = self.cluster.config.voter_count;
        let mut stale_side: Vec<_> = self.cluster.nodes.iter().filter_map(|node| node.twin).collect();
        self.cluster.checker.coverage.record(Mark::LostDiskBetweenTwins);
        let mut correct_nodes: Vec<_> =
            (0..voter_count).filter(|&node| !self.cluster.is_faulty(node)).collect();
        correct_nodes.shuffle(&mut self.cluster.random);
        let current_nodes = correct_nodes.split_off(self.cluster.config.fault_bound.into());
        stale_side.extend(correct_nodes);

        let timeout_rule = self.block_across(RuleAction::Hold, &stale_side, &[MessageGroup::Timeout]);
        let partition = self.block_across(RuleAction::Drop, &stale_side, &MessageGroup::ALL);
        for _ in 0..self.cluster.random.random_range(1..=2) {
            // A restarted voter asks for a later view.
            let node = self.choose(&current_nodes);
            self.cluster.crash_node(node);
            self.cluster.start_node(node)?;
            self.run_for_view_timeouts(3)?;
        }
        self.submit_batch()?;
        self.run_for_view_timeouts(2)?;

        let node = self.choose(&current_nodes);
        let fault = self.choose(&[DiskFault::Empty, DiskFault::Damaged]);
        self.apply_disk_fault(node, fault);
        let timeouts = self.cluster.take_rule(timeout_rule);
        self.cluster.take_rule(partition);
        stale_side.push(node);
        let partition = self.block_across(RuleAction::Drop, &stale_side, &MessageGroup::ALL);
        self.run_for_view_timeouts(3)?;
        self.cluster.start_node(node)?;
        self.run_for_view_timeouts(2)?;

        for envelope in timeouts.into_iter().filter(|envelope| stale_side.contains(&envelope.recipient)) {
            self.cluster.inject_message(envelope);
        }
        self.submit_burst()?;
        self.run_for_view_timeouts(3)?;
        self.add_repair(Repair::RemoveRule(partition));
        Ok(())
    }
}
