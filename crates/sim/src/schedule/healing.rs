//! The end of a schedule: all faults but the faulty voters stop, and progress must resume.

use meridel_replica::Settings;
use meridel_types::{
    Item, MotionAction, RecoveryOrder, SignedRecoveryOrder,
    api::{Request, Response},
};

use super::{Schedule, plan::FaultModel, workload::RANDOM_SPARE_COUNT};
use crate::{MILLISECOND_US, Mark, NodeIndex, Retry, SECOND_US, Violation, trace::trace, violation::require};

/// Reading every bank's accounts is left to small clusters.
const MAX_FINAL_READ_COUNT: usize = 12;

impl Schedule {
    pub(super) fn heal_and_check(&mut self) -> Result<(), Violation> {
        self.heal()?;
        match self.plan.fault_model {
            FaultModel::WithinFaultBound => {}
            FaultModel::ExcessLiars => {
                self.cluster.run_for(SECOND_US / 2)?;
                return self.cluster.check_statuses();
            }
            FaultModel::ExcessDiskLoss => self.issue_recovery_orders()?,
        }
        let load_interval_us = self.draw_load_interval();
        self.cluster.set_load(load_interval_us);
        let healed_us = self.cluster.now_us;
        self.cluster.wait_for_responses()?;
        self.recovery_us = self.cluster.now_us - healed_us;
        if load_interval_us.is_some() {
            self.cluster.checker.coverage.record(Mark::HealingUnderLoad);
            self.cluster.wait_for_catch_up()?;
            self.cluster.set_load(None);
        }
        self.end_halts()?;
        let needs_reset = self.is_ledger_time_ahead();
        self.reset_ledger_time()?;
        self.restore_allowances()?;
        // A block from before the clocks were corrected may have committed only now.
        if !needs_reset {
            self.reset_ledger_time()?;
            self.cluster.wait_for_responses()?;
        }
        require!(!self.is_ledger_time_ahead(), Progress, "ledger time is still ahead after a reset");
        let node = self.choose_voter();
        let batch = self.cluster.build_batch(node, "after-healing", 1);
        self.cluster.submit_item(node, self.cluster.sign_batch(batch));
        self.cluster.wait_for_responses()?;
        if self.is_overload_checked() {
            self.check_overload()?;
        }
        self.check_final_reads()?;
        self.cluster.wait_for_convergence()?;
        self.cluster.check_statuses()
    }

    /// The required share holds for production settings. The check costs as much as ten schedules.
    fn is_overload_checked(&self) -> bool {
        self.cluster.config.settings == Settings::default()
            && !self.cluster.checker.model.is_halted()
            && self.plan.is_overload_checked
    }

    /// Returns a load that the drawn settings can sustain, in one schedule of ten that allow it.
    fn draw_load_interval(&mut self) -> Option<u64> {
        let config = &self.cluster.config;
        let interval_us = config.max_latency_us.max(config.max_sync_latency_us).max(3 * MILLISECOND_US);
        (config.settings.target_block_bytes >= 2_000 && self.draw_bool(0.1)).then_some(interval_us)
    }

    fn heal(&mut self) -> Result<(), Violation> {
        trace!(self.cluster, "healing");
        self.cluster.check_statuses()?;
        for &node in &self.started_nodes {
            self.cluster.set_write_budget(node, None);
        }
        self.apply_repairs(u64::MAX)?;
        self.cluster.set_link_faults(None);
        for &node in &self.started_nodes {
            if self.plan.dead_nodes.contains(&node) {
                self.cluster.crash_node(node);
            } else {
                self.cluster.start_node(node)?;
            }
        }
        Ok(())
    }

    /// Clears the data loss marks for as long as more than f voters have one.
    fn issue_recovery_orders(&mut self) -> Result<(), Violation> {
        let mut cleared_nodes = Vec::new();
        for _ in 0..4 {
            if self.cluster.list_lost_disks().len() <= usize::from(self.cluster.config.fault_bound) {
                break;
            }
            self.cluster.run_for(500 * MILLISECOND_US)?;
            let find_mark = |&node: &NodeIndex| Some((node, self.cluster.find_status(node)?.data_loss_id?));
            let marks: Vec<_> = self
                .started_nodes
                .iter()
                .filter(|&&node| !self.cluster.is_faulty(node))
                .filter_map(find_mark)
                .collect();
            // Operators see the nodes' epoch. A later one may have been known only to a lost disk.
            let epochs = marks.iter().filter_map(|&(node, _)| Some(self.cluster.find_status(node)?.epoch));
            let order = RecoveryOrder {
                chain_id: self.cluster.chain_id,
                epoch: epochs.max().unwrap_or_default(),
                marks: marks.iter().map(|&(node, id)| (self.cluster.nodes[node].bank, id)).collect(),
            };
            let signed = SignedRecoveryOrder {
                approvals: self.cluster.approve_digest(&order.compute_digest()),
                order,
            };
            for (node, _) in marks {
                require!(
                    !cleared_nodes.contains(&node),
                    Progress,
                    "node {node} has a new mark after its recovery order"
                );
                self.cluster.checker.forget_commit_votes(node);
                let request = Request::ApplyRecoveryOrder(Box::new(signed.clone()));
                let id = self.cluster.send_request(node, request, Retry::Never);
                self.cluster.run_for(30 * MILLISECOND_US)?;
                let is_applied = match self.cluster.find_response(id) {
                    Some(response) => matches!(response, Response::NodeStatus(_)),
                    // The response waits for a sync.
                    None => {
                        self.cluster.find_status(node).is_some_and(|status| status.data_loss_id.is_none())
                    }
                };
                self.cluster.checker.coverage.record_if(is_applied, Mark::RecoveryOrderApplied);
                cleared_nodes.extend(is_applied.then_some(node));
            }
        }
        Ok(())
    }

    /// Readmits correct banks and replaces faulty ones, so that the waiting batches must settle.
    fn end_halts(&mut self) -> Result<(), Violation> {
        let config = &self.cluster.config;
        let mut spares = config.voter_count + RANDOM_SPARE_COUNT..self.plan.hostile_members.start;
        while let Some(&bank) = self.cluster.checker.model.state.refused.first() {
            let mut refused = self.cluster.checker.model.state.refused.iter().copied();
            let bank =
                refused.find(|bank| !self.cluster.checker.model.faulty_banks.contains(bank)).unwrap_or(bank);
            let index = self.cluster.checker.find_bank_index(bank).expect("every voter is a simulated bank");
            let action =
                match self.cluster.find_next_voting_key(index).filter(|_| !self.cluster.is_faulty(index)) {
                    Some(voting_key) => MotionAction::Readmit { bank, voting_key },
                    None => {
                        let Some(spare) = spares.next() else { break };
                        self.start_spare(spare)?;
                        MotionAction::Admit { member: self.cluster.build_member(spare) }
                    }
                };
            let (node, motion) = (self.choose_voter(), self.cluster.build_motion(action));
            self.cluster.submit_item(node, Item::Motion(motion));
            self.cluster.wait_for_responses()?;
        }
        Ok(())
    }

    /// Reads each bank's accounts at its own node, and checks that they add up to the money supply.
    fn check_final_reads(&mut self) -> Result<(), Violation> {
        let checker = &self.cluster.checker;
        let members: Vec<_> =
            checker.model.members.keys().filter_map(|&bank| checker.find_bank_index(bank)).collect();
        let size = checker.get_entries().len();
        let read = |&index: &usize| self.cluster.read_accounts(index, index, Retry::SameNode);
        let operations: Vec<_> = members.iter().take(MAX_FINAL_READ_COUNT).map(read).collect();
        self.cluster.wait_for_responses()?;
        if operations.len() < members.len() || self.cluster.checker.get_entries().len() > size {
            return Ok(());
        }
        let accounts = operations.iter().filter_map(|&id| match self.cluster.find_response(id) {
            Some(Response::Read(proof)) => proof.accounts.as_ref(),
            _ => None,
        });
        let total: i128 =
            accounts.flat_map(|(leaf, _)| &leaf.accounts).map(|account| i128::from(account.balance)).sum();
        let supply = self.cluster.checker.model.state.accounts.get_total_supply();
        require!(total == supply, Conservation, "the balances add up to {total}, expected {supply}");
        Ok(())
    }

    pub(super) fn trace_statuses(&self) {
        for &node in &self.started_nodes {
            trace!(self.cluster, "status of {node}: {}", self.cluster.describe_status(node));
        }
    }
}
