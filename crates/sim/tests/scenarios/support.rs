//! The steps that scenarios share.

use std::{cell::Cell, rc::Rc};

use meridel_consensus::LeaderSchedule;
use meridel_replica::{Message, Settings, VoteRouting};
use meridel_sim::{
    Cluster, ClusterConfig, Envelope, MILLISECOND_US, MessageGroup, NodeIndex, OperationId, Retry,
    RuleAction, RuleId, Violation, get_bank,
};
use meridel_types::{
    Entry, EntryBody, ErrorCode, Item, MotionAction, RULES_VERSION, Receipt, RuleSet, VoterIndex,
    api::{NodeStatus, Request, Response},
};

pub type TestResult = Result<(), Violation>;

pub const COMMIT_MESSAGES: &[MessageGroup] =
    &[MessageGroup::CommitVote, MessageGroup::CommitCertificate, MessageGroup::Sync];

/// Selects lanes, with which votes go to every voter, so that a rule can decide which nodes complete a certificate.
pub fn build_config(voter_count: usize, fault_bound: u16) -> ClusterConfig {
    let settings = Settings { vote_routing: Some(VoteRouting::All), ..Settings::default() };
    ClusterConfig { settings, ..ClusterConfig::new(voter_count, fault_bound) }
}

/// Returns the leader of `view` in epoch 0.
pub fn find_view_leader(voter_count: usize, fault_bound: u16, view: u64) -> NodeIndex {
    LeaderSchedule::new(0, voter_count, fault_bound, RuleSet::from_version(RULES_VERSION))
        .find_leader(view)
        .into()
}

pub fn create_cluster(voter_count: usize, fault_bound: u16) -> Cluster {
    Cluster::new(build_config(voter_count, fault_bound), 1)
}

pub fn start_cluster(voter_count: usize, fault_bound: u16) -> Result<Cluster, Violation> {
    let mut cluster = create_cluster(voter_count, fault_bound);
    cluster.start_and_settle()?;
    Ok(cluster)
}

fn find_voter_node(cluster: &Cluster, voter: VoterIndex) -> NodeIndex {
    let bank = cluster.checker.get_membership().get_voter(voter).expect("the index is a voter's").bank;
    (0..).find(|&index| get_bank(index) == bank).expect("the voter is a simulated bank")
}

pub trait Script {
    fn start_and_settle(&mut self) -> TestResult;
    /// Waits for all responses, and until every correct node is current and can vote.
    fn settle(&mut self) -> TestResult;
    fn get_status(&self, node: NodeIndex) -> NodeStatus;
    fn get_leader(&self) -> NodeIndex;
    /// Returns every voter once, in the order in which they next lead. The current leader is the first.
    fn list_next_leaders(&self) -> Vec<NodeIndex>;
    /// Returns the nodes of genesis that do not lead.
    fn list_followers(&self) -> Vec<NodeIndex>;
    fn get_epoch(&self) -> u64;
    fn get_ledger_size(&self) -> usize;
    /// Returns the ids of the committed batches, in their order.
    fn list_batch_ids(&self) -> Vec<String>;
    fn is_voter(&self, node: NodeIndex) -> bool;
    /// Submits a new batch of the node's own bank.
    fn submit_batch(&mut self, node: NodeIndex, batch_id: &str) -> OperationId;
    fn commit_batch(&mut self, node: NodeIndex, batch_id: &str) -> Result<Receipt, Violation>;
    fn submit_proof(&mut self, node: NodeIndex, offender: NodeIndex) -> OperationId;
    /// Convicts `nodes`, and settles.
    fn exclude_members(&mut self, nodes: &[NodeIndex]) -> TestResult;
    fn submit_motion(&mut self, node: NodeIndex, action: MotionAction) -> OperationId;
    fn get_receipt(&self, operation: OperationId) -> Receipt;
    fn find_error_code(&self, operation: OperationId) -> Option<ErrorCode>;
    /// Submits `item` without a retry, so that a refusal is its result.
    fn submit_once(&mut self, node: NodeIndex, item: Item) -> OperationId;
    /// Requires a receipt for each of `operations` within `limit_us` of its start.
    fn wait_for_receipts(&mut self, operations: &[OperationId], limit_us: u64) -> TestResult;
    /// Delivers `message` at once to each of `recipients`.
    fn inject_copies(&mut self, sender: NodeIndex, recipients: &[NodeIndex], message: &Message);
    /// Applies `action` to the messages of `groups` that are sent to any of `recipients`.
    fn block_groups(
        &mut self,
        action: RuleAction,
        groups: &'static [MessageGroup],
        recipients: &[NodeIndex],
    ) -> RuleId;
    /// Drops all messages between `side` and the other nodes, and leaves the connections open.
    fn isolate_nodes(&mut self, side: &[NodeIndex]) -> RuleId;
    fn wait_until(&mut self, description: &str, condition: impl Fn(&Cluster) -> bool) -> TestResult;
    /// Adds up `measure` over the messages from now on, except those that an earlier rule takes.
    fn sum_messages(&mut self, measure: impl Fn(&Envelope) -> usize + 'static) -> Rc<Cell<usize>>;
    fn count_messages(&mut self, predicate: impl Fn(&Envelope) -> bool + 'static) -> Rc<Cell<usize>>;
    fn get_counter(&self, node: NodeIndex, name: &str) -> u64;
    /// Adds up a counter of the correct, running nodes.
    fn sum_counter(&self, name: &str) -> u64;
}

impl Script for Cluster {
    fn start_and_settle(&mut self) -> TestResult {
        self.start()?;
        self.settle()
    }

    fn settle(&mut self) -> TestResult {
        self.wait_for_responses()?;
        self.wait_for_convergence()?;
        self.check_statuses()
    }

    fn get_status(&self, node: NodeIndex) -> NodeStatus {
        self.find_status(node).expect("the node is running")
    }

    fn get_leader(&self) -> NodeIndex {
        let statuses = (0..self.config.voter_count).filter_map(|node| self.find_status(node));
        let leader =
            statuses.max_by_key(|status| (status.epoch, status.view)).expect("a node is running").leader;
        (0..).find(|&index| get_bank(index) == leader).expect("the leader is a simulated bank")
    }

    fn list_next_leaders(&self) -> Vec<NodeIndex> {
        let statuses = (0..self.config.voter_count).filter_map(|node| self.find_status(node));
        let (_, view) = statuses.map(|status| (status.epoch, status.view)).max().expect("a node is running");
        let leaders = self.checker.get_leader_schedule().list_next_leaders(view);
        leaders.into_iter().map(|voter| find_voter_node(self, voter)).collect()
    }

    fn list_followers(&self) -> Vec<NodeIndex> {
        let leader = self.get_leader();
        (0..self.config.voter_count).filter(|&node| node != leader).collect()
    }

    fn get_epoch(&self) -> u64 {
        self.checker.get_membership().get_epoch()
    }

    fn get_ledger_size(&self) -> usize {
        self.checker.get_entries().len()
    }

    fn list_batch_ids(&self) -> Vec<String> {
        let find_id = |entry: &Entry| match &entry.body {
            EntryBody::Batch { batch, .. } => Some(batch.batch_id.clone()),
            _ => None,
        };
        self.checker.get_entries().iter().filter_map(find_id).collect()
    }

    fn is_voter(&self, node: NodeIndex) -> bool {
        self.checker.get_membership().find_index(get_bank(node)).is_some()
    }

    fn submit_batch(&mut self, node: NodeIndex, batch_id: &str) -> OperationId {
        self.submit_item(node, self.sign_batch(self.build_batch(node, batch_id, 1)))
    }

    fn commit_batch(&mut self, node: NodeIndex, batch_id: &str) -> Result<Receipt, Violation> {
        let operation = self.submit_batch(node, batch_id);
        self.wait_until("the batch has a receipt", |cluster| cluster.find_response(operation).is_some())?;
        Ok(self.get_receipt(operation))
    }

    fn submit_proof(&mut self, node: NodeIndex, offender: NodeIndex) -> OperationId {
        let proof = self.build_proof(offender);
        self.submit_item(node, Item::Proof(Box::new(proof)))
    }

    fn exclude_members(&mut self, nodes: &[NodeIndex]) -> TestResult {
        let leader = self.get_leader();
        nodes.iter().for_each(|&node| _ = self.submit_proof(leader, node));
        self.settle()?;
        assert!(!nodes.iter().any(|&node| self.is_voter(node)));
        Ok(())
    }

    fn submit_motion(&mut self, node: NodeIndex, action: MotionAction) -> OperationId {
        let motion = self.build_motion(action);
        self.submit_item(node, Item::Motion(motion))
    }

    fn get_receipt(&self, operation: OperationId) -> Receipt {
        match self.find_response(operation) {
            Some(Response::Receipt(receipt)) => receipt.clone(),
            other => panic!("operation {operation} has the response {other:?}, expected a receipt"),
        }
    }

    fn find_error_code(&self, operation: OperationId) -> Option<ErrorCode> {
        match self.find_response(operation) {
            Some(Response::Error(error)) => Some(error.code),
            _ => None,
        }
    }

    fn submit_once(&mut self, node: NodeIndex, item: Item) -> OperationId {
        self.send_request(node, Request::Submit(item), Retry::Never)
    }

    #[track_caller]
    fn wait_for_receipts(&mut self, operations: &[OperationId], limit_us: u64) -> TestResult {
        for &operation in operations {
            while self.find_response(operation).is_none() && self.get_wait_us(operation) <= limit_us {
                self.run_for(MILLISECOND_US)?;
            }
            let is_timely = self.get_wait_us(operation) <= limit_us;
            assert!(is_timely, "operation {operation} waits over {limit_us} us: {}", self.describe_status(0));
            self.get_receipt(operation);
        }
        Ok(())
    }

    fn inject_copies(&mut self, sender: NodeIndex, recipients: &[NodeIndex], message: &Message) {
        for &recipient in recipients {
            self.inject_message(Envelope { sender, recipient, message: message.clone() });
        }
    }

    fn block_groups(
        &mut self,
        action: RuleAction,
        groups: &'static [MessageGroup],
        recipients: &[NodeIndex],
    ) -> RuleId {
        let recipients = recipients.to_vec();
        self.add_rule(action, move |envelope| {
            recipients.contains(&envelope.recipient) && groups.contains(&envelope.get_group())
        })
    }

    fn isolate_nodes(&mut self, side: &[NodeIndex]) -> RuleId {
        let side = side.to_vec();
        self.add_rule(RuleAction::Drop, move |envelope| {
            side.contains(&envelope.sender) != side.contains(&envelope.recipient)
        })
    }

    fn wait_until(&mut self, description: &str, condition: impl Fn(&Cluster) -> bool) -> TestResult {
        let describe = || format!("it is still false that {description}");
        self.wait_until_clear(meridel_sim::PROGRESS_TIMEOUT_US, |cluster| {
            (!condition(cluster)).then(describe)
        })
    }

    fn sum_messages(&mut self, measure: impl Fn(&Envelope) -> usize + 'static) -> Rc<Cell<usize>> {
        let sum = Rc::new(Cell::new(0));
        let shared_sum = Rc::clone(&sum);
        self.add_rule(RuleAction::Drop, move |envelope| {
            shared_sum.set(shared_sum.get() + measure(envelope));
            false
        });
        sum
    }

    fn count_messages(&mut self, predicate: impl Fn(&Envelope) -> bool + 'static) -> Rc<Cell<usize>> {
        self.sum_messages(move |envelope| predicate(envelope).into())
    }

    fn get_counter(&self, node: NodeIndex, name: &str) -> u64 {
        self.get_status(node).counters.get(name).copied().unwrap_or(0)
    }

    fn sum_counter(&self, name: &str) -> u64 {
        self.list_correct_statuses().iter().filter_map(|status| status.counters.get(name)).sum()
    }
}
