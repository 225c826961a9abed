//! The checks on progress, for a cluster whose faults have ended.

use meridel_types::api::{NodePhase, NodeStatus};

use crate::{Checker, Cluster, NodeIndex, SECOND_US, Violation};

/// The "few seconds" within which progress must resume.
pub const PROGRESS_TIMEOUT_US: u64 = 5 * SECOND_US;

impl Cluster {
    /// Waits until every operation has its response.
    pub fn wait_for_responses(&mut self) -> Result<(), Violation> {
        self.wait_until_clear(PROGRESS_TIMEOUT_US, Self::find_unfinished_operation)
    }

    /// Waits until every correct, running member holds the whole history, has emptied its queues,
    /// and votes if it is a voter.
    pub fn wait_for_convergence(&mut self) -> Result<(), Violation> {
        self.wait_for_statuses(|checker, status| {
            let must_be_empty = checker.model.faulty_banks.is_empty() && !checker.model.is_halted();
            status.ledger_size == checker.get_entries().len() as u64
                && status.missing_entry_count == 0
                && (status.mempool_count == 0 || !must_be_empty)
        })
    }

    /// Waits until every correct, running member holds the history as of now, and can vote if it is a
    /// voter. It suits a cluster under load.
    pub fn wait_for_catch_up(&mut self) -> Result<(), Violation> {
        let size = self.checker.get_entries().len() as u64;
        self.wait_for_statuses(|_, status| status.ledger_size >= size)
    }

    fn wait_for_statuses(
        &mut self,
        is_current: impl Fn(&Checker, &NodeStatus) -> bool,
    ) -> Result<(), Violation> {
        self.wait_until_clear(PROGRESS_TIMEOUT_US, |cluster| {
            let node = (0..cluster.nodes.len()).find(|&node| !cluster.has_converged(node, &is_current))?;
            Some(format!("node {node} has not converged: {}", cluster.describe_status(node)))
        })
    }

    fn has_converged(&self, node: NodeIndex, is_current: impl Fn(&Checker, &NodeStatus) -> bool) -> bool {
        let (checker, bank) = (&self.checker, self.nodes[node].bank);
        if self.is_faulty(node) || !checker.model.members.contains_key(&bank) {
            return true;
        }
        let is_voter = checker.get_membership().find_index(bank).is_some();
        self.find_status(node).is_none_or(|status| {
            status.phase == if is_voter { NodePhase::Voting } else { NodePhase::Observing }
                && (status.data_loss_id.is_none() || !is_voter)
                && status.epoch == checker.get_membership().get_epoch()
                && is_current(checker, &status)
        })
    }

    /// Checks what each running replica says about the fault bound, the history and the halt.
    pub fn check_statuses(&self) -> Result<(), Violation> {
        let is_polled = |&node: &NodeIndex| self.has_checked_disk(node);
        let mut statuses = (0..self.nodes.len()).filter(is_polled).filter_map(|node| self.find_status(node));
        statuses.try_for_each(|status| self.checker.observe_status(&status))
    }

    pub fn describe_status(&self, node: NodeIndex) -> String {
        let Some(status) = self.find_status(node) else { return "down".into() };
        let NodeStatus { phase, epoch, view, leader, ledger_size, mempool_count, view_timeout_us, .. } =
            status;
        format!(
            "{phase:?} epoch={epoch} view={view} leader={leader} size={ledger_size} mempool={mempool_count} \
             timeout_us={view_timeout_us} has_lost_data={} is_halted={}",
            status.data_loss_id.is_some(),
            status.halt.is_some()
        )
    }
}
