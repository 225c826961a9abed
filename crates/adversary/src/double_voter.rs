//! A voter that signs a second block at every rank at which it votes.

use std::collections::VecDeque;

use meridel_replica::{Interceptor, Message, Now, Routed, Vote};
use meridel_types::{Hash, SignedStatement, Statement, StatementKind, api::NodeStatus};

use crate::{
    blocks::find_proposal,
    context::{Context, NO_DEADLINE, push_bounded},
};

pub struct DoubleVoter {
    context: Context,
    /// Recent proposals, so that the second vote supports a real block if the leader equivocates.
    proposals: VecDeque<SignedStatement>,
}

impl DoubleVoter {
    pub fn new(context: Context) -> Self {
        Self { context, proposals: VecDeque::new() }
    }

    fn build_conflicting_vote(&self, vote: &Vote) -> Message {
        let statement @ Statement { epoch, view, height, block_hash, .. } =
            vote.to_statement(self.context.chain_id);
        let competitor = self.proposals.iter().find(|SignedStatement { statement, .. }| {
            (statement.epoch, statement.view, statement.height) == (epoch, view, height)
                && statement.block_hash != block_hash
        });
        let block_hash = competitor
            .map_or_else(|| Hash::digest_parts(&[&block_hash.0]), |proposal| proposal.statement.block_hash);
        self.context.build_vote(Statement { block_hash, ..statement })
    }
}

impl Interceptor for DoubleVoter {
    fn handle_message(&mut self, _now: Now, message: Routed, routed: &mut Vec<Routed>) {
        routed.push(message.clone());
        match message {
            Routed::Incoming { message, .. } => {
                let Some(proposal) = find_proposal(&message) else { return };
                let statement =
                    proposal.header.build_statement(self.context.chain_id, StatementKind::Proposal);
                push_bounded(
                    &mut self.proposals,
                    SignedStatement { statement, signature: proposal.signature },
                );
            }
            Routed::Outgoing { recipient, message: Message::Vote(vote) } => {
                routed.push(Routed::Outgoing { recipient, message: self.build_conflicting_vote(&vote) });
            }
            // A relay's own vote is part of a sum, in which no proof could name it.
            Routed::Outgoing { recipient, message: Message::Aggregate(aggregate) } => {
                let message = self.context.build_vote(aggregate.statement);
                let Message::Vote(vote) = &message else { return };
                let messages = [self.build_conflicting_vote(vote), message];
                routed.extend(messages.map(|message| Routed::Outgoing { recipient, message }));
            }
            Routed::Outgoing { .. } => {}
        }
    }

    fn poll(&mut self, _now: Now, _get_status: &dyn Fn() -> NodeStatus, _routed: &mut Vec<Routed>) -> u64 {
        NO_DEADLINE
    }
}
