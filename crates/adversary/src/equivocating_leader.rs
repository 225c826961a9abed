//! A leader that sends its real blocks to some peers, and a second chain to the others.

use std::{collections::VecDeque, sync::Arc};

use meridel_replica::{Interceptor, Message, Now, Proposal, Routed};
use meridel_types::{BankId, Hash, Payload, Statement, api::NodeStatus};
use rand::RngExt;

use crate::context::{Context, NO_DEADLINE, find_proposal, push_bounded};

pub struct EquivocatingLeader {
    context: Context,
    /// The peers that get the second chain.
    deceived_peers: Vec<BankId>,
    /// The hash of each recent real block, with the block that replaces it.
    replacements: VecDeque<(Hash, Arc<Proposal>)>,
}

impl EquivocatingLeader {
    pub fn new(mut context: Context) -> Self {
        let mut deceived_peers = context.peers.clone();
        deceived_peers.rotate_left(context.random.random_range(0..context.peers.len()));
        deceived_peers.truncate(context.peers.len() / 2);
        Self { context, deceived_peers, replacements: VecDeque::new() }
    }

    fn find_replacement(&self, block_hash: Hash) -> Option<&Arc<Proposal>> {
        self.replacements.iter().rev().find(|(hash, _)| *hash == block_hash).map(|(_, proposal)| proposal)
    }

    /// The first replacement of a view adds a read marker, which changes the block hash but not
    /// the execution. Its descendants also omit all items, so both chains execute correctly.
    fn build_replacement(&mut self, real: &Proposal) -> Proposal {
        let mut proposal = real.clone();
        let parent = self.find_replacement(real.header.parent_hash).map(|parent| parent.header);
        if let Some(parent) = parent.filter(|parent| parent.view == real.header.view) {
            proposal.payload = Payload::default();
            proposal.header.parent_hash = parent.compute_hash();
            proposal.header.payload_hash = proposal.payload.compute_hash();
            proposal.header.ledger = parent.ledger;
        }
        proposal.payload.read_markers.push(self.context.generate_hash());
        proposal.header.read_root = proposal.payload.build_read_tree().compute_root();
        proposal.header.read_count = proposal.payload.read_markers.len() as u32;
        proposal.signature = self.context.sign_header(&proposal.header);
        proposal
    }

    fn replace_message(&mut self, mut message: Message) -> Message {
        if let Message::Vote(vote) = &message
            && let Some(replacement) = self.find_replacement(vote.statement.block_hash)
        {
            let statement = Statement { block_hash: replacement.header.compute_hash(), ..vote.statement };
            return self.context.build_vote(statement, replacement.signature);
        }
        // A block that this node only relays has the signature of another leader.
        if let Some(proposal) = find_proposal(&mut message)
            && proposal.signature == self.context.sign_header(&proposal.header)
        {
            let real_hash = proposal.header.compute_hash();
            if self.find_replacement(real_hash).is_none() {
                let replacement = Arc::new(self.build_replacement(proposal));
                push_bounded(&mut self.replacements, (real_hash, replacement));
            }
            self.find_replacement(real_hash)
                .into_iter()
                .for_each(|replacement| proposal.clone_from(replacement));
        }
        message
    }
}

impl Interceptor for EquivocatingLeader {
    fn handle_message(&mut self, _now: Now, message: Routed, routed: &mut Vec<Routed>) {
        routed.push(match message {
            Routed::Outgoing { recipient, message } if self.deceived_peers.contains(&recipient) => {
                Routed::Outgoing { recipient, message: self.replace_message(message) }
            }
            message => message,
        });
    }

    fn poll(&mut self, _now: Now, _get_status: &dyn Fn() -> NodeStatus, _routed: &mut Vec<Routed>) -> u64 {
        NO_DEADLINE
    }
}
