//! When blocks were proposed and voted on, and when views ended, as the replicas' messages show it.

use std::collections::{BTreeMap, BTreeSet};

use meridel_replica::Message;
use meridel_types::{Hash, Header, Receipt, StatementKind};

use crate::NodeIndex;

/// The times at which nodes first took one step, in ascending order.
#[derive(Default)]
pub(super) struct Step {
    nodes: BTreeSet<NodeIndex>,
    pub times_us: Vec<u64>,
}

impl Step {
    fn record_node(&mut self, node: NodeIndex, time_us: u64) {
        if self.nodes.insert(node) {
            self.times_us.push(time_us);
        }
    }
}

pub(super) struct ProposedBlock {
    pub time_us: u64,
    pub leader: NodeIndex,
    pub header: Header,
    /// The position of the block's first entry, if the parent's proposal was recorded.
    pub first_position: Option<u64>,
    pub prepare_votes: Step,
    pub commit_votes: Step,
}

#[derive(Default)]
pub(crate) struct Timeline {
    /// In the order of their proposals.
    pub(super) blocks: Vec<ProposedBlock>,
    block_indexes: BTreeMap<Hash, usize>,
    /// By epoch, view and the name of the message.
    pub(super) view_steps: BTreeMap<(u64, u64, &'static str), Step>,
}

impl Timeline {
    /// Records a message that the replica of `node` sends.
    pub fn record_message(&mut self, time_us: u64, node: NodeIndex, message: &Message) {
        let key = match message {
            Message::Cut(cut) => return self.record_proposal(time_us, node, &cut.proposal.header),
            Message::Proposal(proposal) => return self.record_proposal(time_us, node, &proposal.header),
            Message::Relay(relay) => return self.record_message(time_us, node, &relay.message.to_message()),
            Message::Vote(vote) => {
                let Some(&index) = self.block_indexes.get(&vote.statement.block_hash) else { return };
                let ProposedBlock { prepare_votes, commit_votes, .. } = &mut self.blocks[index];
                let is_commit = vote.statement.kind == StatementKind::Commit;
                return if is_commit { commit_votes } else { prepare_votes }.record_node(node, time_us);
            }
            &Message::Complaint { epoch, through_view } => {
                (epoch, through_view, "complaints through this view")
            }
            &Message::HandoverGrant { epoch, through_view, .. } => (epoch, through_view, "handover grants"),
            &Message::LeaderReport { epoch, view } => (epoch, view, "reports against the leader"),
            Message::Timeout(timeout) => (timeout.statement.epoch, timeout.statement.view, "timeouts"),
            _ => return,
        };
        self.view_steps.entry(key).or_default().record_node(node, time_us);
    }

    fn record_proposal(&mut self, time_us: u64, leader: NodeIndex, header: &Header) {
        let parent = self.block_indexes.get(&header.parent_hash).map(|index| &self.blocks[*index]);
        let first_position = parent.map(|parent| parent.header.ledger.size);
        self.block_indexes.entry(header.compute_hash()).or_insert_with(|| {
            let (header, (prepare_votes, commit_votes)) = (*header, Default::default());
            self.blocks.push(ProposedBlock {
                time_us,
                leader,
                header,
                first_position,
                prepare_votes,
                commit_votes,
            });
            self.blocks.len() - 1
        });
    }

    /// Returns the block that holds the entry of `receipt`: the certified one, or one of its ancestors.
    pub(super) fn find_block(&self, receipt: &Receipt) -> Option<&ProposedBlock> {
        let find_by_hash = |hash: &Hash| self.block_indexes.get(hash).map(|index| &self.blocks[*index]);
        let certified = find_by_hash(&receipt.certificate.header.compute_hash());
        std::iter::successors(certified, |block| find_by_hash(&block.header.parent_hash))
            .take_while(|block| block.header.ledger.size > receipt.position)
            .last()
    }
}
