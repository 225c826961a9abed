//! The checks on progress, for a cluster whose faults have ended.

use meridel_replica::SizeClass;
use meridel_types::{
    Entry, EntryBody,
    api::{NodePhase, NodeStatus},
};

use crate::{
    Check, Checker, Cluster, ClusterConfig, MILLISECOND_US, NodeIndex, REQUIRED_SHARE_PERCENT, SECOND_US,
    Violation, node::Node, overload::get_size_class, processor::estimate_block_cost_ns,
};

/// The "few seconds" within which progress must resume.
pub const PROGRESS_TIMEOUT_US: u64 = 5 * SECOND_US;
/// The view timeout at the longest one-way delay for which `PROGRESS_TIMEOUT_US` holds, which is 20 ms.
const REFERENCE_VIEW_TIMEOUT_US: u64 = 310 * MILLISECOND_US;

impl Cluster {
    /// Allows as many view timeouts at the longest current delay between `nodes` as `PROGRESS_TIMEOUT_US` does at 20 ms.
    pub(crate) fn scale_progress_timeout(&mut self, nodes: &[NodeIndex]) {
        let pairs = nodes.iter().flat_map(|&sender| nodes.iter().map(move |&recipient| (sender, recipient)));
        let latencies_us = pairs.map(|(sender, recipient)| self.network.get_latency_us(sender, recipient));
        self.config.max_latency_us = latencies_us.max().expect("`nodes` is not empty");
        let view_timeout_us = 150 * MILLISECOND_US + 8 * self.config.max_latency_us;
        self.progress_timeout_us =
            PROGRESS_TIMEOUT_US * view_timeout_us.max(REFERENCE_VIEW_TIMEOUT_US) / REFERENCE_VIEW_TIMEOUT_US;
    }

    /// Returns the delays of one block, and the processor time of the slowest correct node.
    fn compute_block_time_us(&self) -> u64 {
        let ClusterConfig { settings, max_latency_us, signature_scheme, voter_count, .. } = &self.config;
        let correct_nodes = (0..self.nodes.len()).filter(|&node| !self.is_faulty(node));
        let cost_percent =
            correct_nodes.map(|node| self.get_capacity(node).processor_cost_percent).max().unwrap_or(0);
        let processor_us =
            estimate_block_cost_ns(*signature_scheme, *voter_count) * cost_percent / 100 / 1_000;
        4 * max_latency_us + settings.block_interval_us.unwrap_or(0) + processor_us
    }

    /// Returns the time that `entries` may take: their bytes at the required rate, and the blocks that
    /// `target_block_bytes` or the end of an epoch forces.
    fn compute_transfer_time_us(&self, entries: &[Entry]) -> u64 {
        let (block_us, target_bytes) =
            (self.compute_block_time_us(), self.config.settings.target_block_bytes as u64);
        let required_bytes_per_s = SizeClass::ALL.map(|class| {
            self.compute_allowed_bytes_per_s(class).map(|rate| rate * REQUIRED_SHARE_PERCENT / 100)
        });
        let compute_time_us = |entry: &Entry| {
            let byte_count =
                borsh::object_length(entry).expect("an entry has fewer than 2^32 elements") as u64;
            let link_us = required_bytes_per_s[get_size_class(byte_count) as usize]
                .map_or(0, |rate| byte_count * SECOND_US / rate);
            let is_batch = matches!(entry.body, EntryBody::Batch { .. });
            link_us + if is_batch { block_us * byte_count / byte_count.max(target_bytes) } else { block_us }
        };
        entries.iter().map(compute_time_us).sum()
    }

    /// Runs until `find_obstacle` returns `None`. After `timeout_us` its result is the violation.
    /// Earlier entries that a node gains meanwhile add their transfer time, so a backlog must shrink at that rate.
    pub fn wait_until_clear(
        &mut self,
        timeout_us: u64,
        mut find_obstacle: impl FnMut(&Self) -> Option<String>,
    ) -> Result<(), Violation> {
        let (start_us, start_sizes) =
            (self.now_us, self.nodes.iter().map(Node::get_ledger_size).collect::<Vec<_>>());
        let backlog_limit = self.checker.get_entries().len() + self.clients.get_operation_count();
        while let Some(obstacle) = find_obstacle(self) {
            let ranges = std::iter::zip(&self.nodes, &start_sizes)
                .map(|(node, &size)| size..node.get_ledger_size().clamp(size, size + backlog_limit));
            let gained_entries =
                &self.checker.get_entries()[ranges.max_by_key(|range| range.len()).unwrap_or_default()];
            let timeout_us = timeout_us + self.compute_transfer_time_us(gained_entries);
            let elapsed_us = self.now_us - start_us;
            if elapsed_us >= timeout_us {
                return Err(
                    Check::Progress.with(format!("after {} ms, {obstacle}", elapsed_us / MILLISECOND_US))
                );
            }
            self.run_for((elapsed_us / 8).max(2 * self.config.max_latency_us).min(timeout_us - elapsed_us))?;
        }
        Ok(())
    }

    /// Waits until every operation has its response.
    pub fn wait_for_responses(&mut self) -> Result<(), Violation> {
        self.wait_until_clear(self.progress_timeout_us, Self::find_unfinished_operation)
    }

    /// Waits until every correct, running member holds the whole history, has emptied its queues,
    /// and votes if it is a voter.
    pub fn wait_for_convergence(&mut self) -> Result<(), Violation> {
        let start_size = self.checker.get_entries().len();
        self.wait_for_statuses(|checker, status| {
            // A faulty bank may never stop submitting, so only its batches do not raise the required size.
            let is_required = |entry: &Entry| {
                !matches!(&entry.body, EntryBody::Batch { batch, .. } if checker.model.faulty_banks.contains(&batch.debtor))
            };
            let new_entries = &checker.get_entries()[start_size..];
            let size = start_size + new_entries.iter().rposition(is_required).map_or(0, |index| index + 1);
            let must_be_empty = checker.model.faulty_banks.is_empty() && !checker.model.is_halted();
            status.ledger_size >= size as u64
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
        self.wait_until_clear(self.progress_timeout_us, |cluster| {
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
