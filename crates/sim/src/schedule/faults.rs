//! The faults that a schedule draws from. Each one is repaired after a random time.

use meridel_types::DAY_MS;
use rand::{RngExt, seq::SliceRandom};

use super::{Schedule, WeightedAction, plan::FaultModel};
use crate::{
    Capacity, DiskFault, Envelope, LinkFaults, MILLISECOND_US, Mark, MessageGroup, NodeIndex, RuleAction,
    RuleId, Violation, trace::trace,
};

pub(super) const FAULTS: &[WeightedAction] = &[
    (Schedule::crash_node, 3),
    (Schedule::crash_at_write, 3),
    (Schedule::crash_several_nodes, 1),
    (Schedule::pause_node, 2),
    (Schedule::close_connections, 2),
    (Schedule::block_traffic, 3),
    (Schedule::block_message_kinds, 5),
    (Schedule::degrade_links, 2),
    (Schedule::throttle_node, 2),
    (Schedule::skew_clock, 1),
    (Schedule::skip_days, 1),
    (Schedule::break_disk, 4),
    (Schedule::break_several_disks, 1),
    (Schedule::damage_entries, 1),
    (Schedule::raise_storm, 1),
];

const BLOCKED_KINDS: &[&[MessageGroup]] = &[
    &[MessageGroup::Proposal],
    &[MessageGroup::PrepareVote, MessageGroup::PrepareCertificate],
    &[MessageGroup::CommitVote],
    &[MessageGroup::CommitVote, MessageGroup::CommitCertificate],
    &[MessageGroup::CommitCertificate],
    &[MessageGroup::Complaint],
    &[MessageGroup::Timeout],
    &[MessageGroup::Forward],
    &[MessageGroup::Recovery],
];

pub(super) enum Repair {
    Restart(NodeIndex),
    Resume(NodeIndex),
    Reconnect(Vec<NodeIndex>),
    RemoveRule(RuleId),
    RestoreLinks,
    RestoreCapacity(NodeIndex, Capacity),
    CorrectClock(NodeIndex),
}

impl Schedule {
    pub(super) fn add_repair(&mut self, repair: Repair) {
        let max_duration_us = self.plan.max_fault_duration_us;
        let max_duration_us = self.choose(&[max_duration_us / 20, max_duration_us, max_duration_us]);
        let time_us = self.cluster.now_us + self.cluster.draw_delay(max_duration_us);
        self.repairs.push((time_us, repair));
    }

    pub(super) fn apply_repairs(&mut self, until_us: u64) -> Result<(), Violation> {
        let due: Vec<_> = self.repairs.extract_if(.., |(time_us, _)| *time_us <= until_us).collect();
        let cluster = &mut self.cluster;
        for (_, repair) in due {
            match repair {
                Repair::Restart(node) if self.plan.dead_nodes.contains(&node) => {}
                Repair::Restart(node) => {
                    cluster.set_write_budget(node, None);
                    cluster.start_node(node)?;
                }
                Repair::Resume(node) => cluster.resume_node(node)?,
                Repair::Reconnect(side) => cluster.set_partition(&side, false),
                Repair::RemoveRule(id) => cluster.remove_rule(id),
                Repair::RestoreLinks => cluster.set_link_faults(None),
                Repair::RestoreCapacity(node, capacity) => cluster.set_capacity(node, capacity),
                Repair::CorrectClock(node) => cluster.set_clock_offset(node, 0),
            }
        }
        Ok(())
    }

    /// Prefers the node that has just taken a protocol step, and the leader.
    pub(super) fn choose_target(&mut self) -> NodeIndex {
        let preferred = match self.cluster.random.random_range(0..4) {
            0 | 1 => self.triggering_node,
            2 => self.find_leader().filter(|leader| self.started_nodes.contains(leader)),
            _ => None,
        };
        preferred.unwrap_or_else(|| super::choose(&mut self.cluster.random, &self.started_nodes))
    }

    /// Returns the target and up to half of the other nodes.
    fn choose_side(&mut self) -> Vec<NodeIndex> {
        let mut side = self.started_nodes.clone();
        side.shuffle(&mut self.cluster.random);
        side.truncate(self.cluster.random.random_range(0..=side.len() / 2));
        let target = self.choose_target();
        side.extend(Some(target).filter(|target| !side.contains(target)));
        side
    }

    fn crash_node(&mut self) -> Result<(), Violation> {
        let node = self.choose_target();
        self.cluster.crash_node(node);
        self.add_repair(Repair::Restart(node));
        Ok(())
    }

    /// The budget may also run out during the start, or during the recovery that follows it.
    fn crash_at_write(&mut self) -> Result<(), Violation> {
        let node = self.choose_target();
        if self.draw_bool(0.3) {
            self.cluster.crash_node(node);
        }
        let write_count = self.cluster.random.random_range(0..12);
        self.cluster.set_write_budget(node, Some(write_count));
        self.add_repair(Repair::Restart(node));
        self.cluster.start_node(node)
    }

    fn crash_several_nodes(&mut self) -> Result<(), Violation> {
        let is_total = self.draw_bool(0.5);
        self.cluster.checker.coverage.record_if(is_total, Mark::RestartOfAllNodes);
        for node in if is_total { self.started_nodes.clone() } else { self.choose_side() } {
            self.cluster.crash_node(node);
            self.add_repair(Repair::Restart(node));
        }
        Ok(())
    }

    fn pause_node(&mut self) -> Result<(), Violation> {
        let node = self.choose_target();
        self.cluster.pause_node(node);
        self.add_repair(Repair::Resume(node));
        Ok(())
    }

    fn close_connections(&mut self) -> Result<(), Violation> {
        let side = self.choose_side();
        self.cluster.set_partition(&side, true);
        self.add_repair(Repair::Reconnect(side));
        Ok(())
    }

    fn block_traffic(&mut self) -> Result<(), Violation> {
        self.block_messages(None);
        Ok(())
    }

    /// Catch-up would repair the loss at once, so it is usually blocked as well.
    fn block_message_kinds(&mut self) -> Result<(), Violation> {
        let mut kinds = self.choose(BLOCKED_KINDS).to_vec();
        kinds.extend(Some(MessageGroup::Sync).filter(|_| self.draw_bool(0.7)));
        self.block_messages(Some(kinds));
        Ok(())
    }

    /// Drops or holds messages into, out of, across or outside of a side. Connections stay open.
    fn block_messages(&mut self, kinds: Option<Vec<MessageGroup>>) {
        let (side, action) = (self.choose_side(), self.choose(&[RuleAction::Drop, RuleAction::Hold]));
        let direction = self.choose(&["into", "out of", "across", "across", "not into"]);
        trace!(self.cluster, "{action:?} {kinds:?} {direction} {side:?}");
        let id = self.cluster.add_rule(action, move |envelope: &Envelope| {
            let (is_from_side, is_to_side) =
                (side.contains(&envelope.sender), side.contains(&envelope.recipient));
            let is_on_path = match direction {
                "into" => is_to_side && !is_from_side,
                "out of" => is_from_side && !is_to_side,
                "across" => is_from_side != is_to_side,
                _ => !is_to_side,
            };
            is_on_path && kinds.as_ref().is_none_or(|kinds| kinds.contains(&envelope.get_group()))
        });
        self.add_repair(Repair::RemoveRule(id));
    }

    fn degrade_links(&mut self) -> Result<(), Violation> {
        let faults = LinkFaults {
            loss: self.choose(&[0.0, 0.05, 0.3]),
            replay: self.choose(&[0.0, 0.05, 0.3]),
            reordering: self.choose(&[0.0, 0.1, 0.9]),
            max_delay_us: self.choose(&[2, 30, 300]) * MILLISECOND_US,
        };
        self.cluster.set_link_faults(Some(faults));
        if self.draw_bool(0.7) {
            self.add_repair(Repair::RestoreLinks);
        }
        Ok(())
    }

    fn skew_clock(&mut self) -> Result<(), Violation> {
        let offset_ms = self.choose(&[100, 3_000, 600_000, 8 * DAY_MS as i64]) * self.choose(&[-1, 1]);
        // An error of all clocks enters ledger time. Only a motion takes it back.
        let is_shared = offset_ms >= -600_000 && self.draw_bool(0.3);
        for node in if is_shared { self.started_nodes.clone() } else { vec![self.choose_target()] } {
            self.cluster.set_clock_offset(node, offset_ms);
            self.add_repair(Repair::CorrectClock(node));
        }
        Ok(())
    }

    fn skip_days(&mut self) -> Result<(), Violation> {
        let duration_ms = self.choose(&[DAY_MS / 12, DAY_MS, 3 * DAY_MS, 7 * DAY_MS, 8 * DAY_MS]);
        self.cluster.skip_time(duration_ms);
        Ok(())
    }

    fn break_disk(&mut self) -> Result<(), Violation> {
        let node = self.choose_target();
        let fault = match self.cluster.random.random_range(0..4) {
            0 => DiskFault::Empty,
            1 => DiskFault::Damaged,
            _ => {
                let backups: Vec<_> = self.backups.iter().filter(|(owner, _)| *owner == node).collect();
                if backups.is_empty() {
                    self.back_up_disks()?;
                    return Ok(());
                }
                DiskFault::Old(super::choose(&mut self.cluster.random, &backups).1.clone())
            }
        };
        if self.cluster.is_faulty(node)
            || self.is_exempt_loss(&fault)
            || self.has_capacity_for_disk_loss(node)
        {
            self.apply_disk_fault(node, fault);
            // The next batch moves the history out of the duplicate window, so a sync leaves a gap.
            if self.draw_bool(0.5) {
                self.cluster.skip_time(8 * DAY_MS);
                self.submit_batch()?;
                let duration_us = self.cluster.random.random_range(0..200_000);
                self.cluster.run_for(duration_us)?;
                self.interrupt_state_sync(node)?;
            }
            self.add_repair(Repair::Restart(node));
        }
        Ok(())
    }

    /// A loss that the node knows of never endangers safety, whatever the number of liars and lost disks.
    fn is_exempt_loss(&self, fault: &DiskFault) -> bool {
        self.plan.fault_model == FaultModel::ExcessLiars && !matches!(fault, DiskFault::Old(_))
    }

    pub(super) fn apply_disk_fault(&mut self, node: NodeIndex, fault: DiskFault) {
        let is_counted = self.list_counted_losses().contains(&node);
        self.known_losses.retain(|&other| other != node);
        if self.is_exempt_loss(&fault) && !is_counted && !self.cluster.is_faulty(node) {
            self.known_losses.push(node);
            self.cluster
                .checker
                .coverage
                .record_if(self.plan.disk_loss_limit == 0, Mark::KnownLossBeyondLimit);
        }
        self.cluster.break_disk(node, fault);
    }

    /// Returns the correct nodes whose lost disks count against the limit.
    fn list_counted_losses(&mut self) -> Vec<NodeIndex> {
        let mut lost = self.cluster.list_lost_disks();
        lost.retain(|node| !self.cluster.is_faulty(*node) && !self.known_losses.contains(node));
        lost
    }

    /// Starts `node`, and crashes it shortly after its disk has a gap.
    fn interrupt_state_sync(&mut self, node: NodeIndex) -> Result<(), Violation> {
        self.cluster.start_node(node)?;
        let step_us = self.cluster.config.max_latency_us.max(1_000);
        for _ in 0..30 {
            self.cluster.run_for(step_us)?;
            if self.cluster.nodes[node].store.0.borrow().disk.has_gap() && self.draw_bool(0.4) {
                self.cluster.crash_node(node);
                break;
            }
        }
        Ok(())
    }

    fn break_several_disks(&mut self) -> Result<(), Violation> {
        self.triggering_node = None;
        (0..2 * self.plan.disk_loss_limit.min(8)).try_for_each(|_| self.break_disk())
    }

    /// Damages an entry on every node. Each position belongs to one node, so others keep it.
    fn damage_entries(&mut self) -> Result<(), Violation> {
        let (size, node_count) = (self.cluster.checker.get_entries().len(), self.cluster.nodes.len());
        if self.plan.allows_damaged_entries {
            let start = self.cluster.random.random_range(0..=size);
            (start..start + node_count)
                .for_each(|position| self.cluster.damage_entry(position % node_count, position as u64));
        }
        Ok(())
    }

    fn has_capacity_for_disk_loss(&mut self, node: NodeIndex) -> bool {
        self.list_counted_losses().iter().filter(|&&other| other != node).count() < self.plan.disk_loss_limit
    }

    pub(super) fn back_up_disks(&mut self) -> Result<(), Violation> {
        for &node in self.started_nodes.iter().take(8) {
            self.backups.push((node, self.cluster.copy_disk(node)));
        }
        Ok(())
    }

    /// Fills the pipeline, and then flags up to eight voters while leaders fail.
    fn raise_storm(&mut self) -> Result<(), Violation> {
        if self.plan.fault_model != FaultModel::WithinFaultBound {
            return Ok(());
        }
        let is_commit_vote = |envelope: &Envelope| envelope.get_group() == MessageGroup::CommitVote;
        let rule = self.cluster.add_rule(RuleAction::Hold, is_commit_vote);
        self.add_repair(Repair::RemoveRule(rule));
        for _ in 0..self.cluster.random.random_range(2..=self.cluster.config.voter_count.min(8)) {
            self.submit_batch()?;
            self.choose(&[Self::raise_true_flag, Self::raise_true_flag, Self::raise_false_flag])(self)?;
            let delay_us = self.cluster.draw_delay(4 * self.cluster.config.max_latency_us);
            self.cluster.run_for(delay_us)?;
            if self.draw_bool(0.3) {
                self.choose(&[Self::crash_node, Self::pause_node])(self)?;
            }
        }
        Ok(())
    }
}
