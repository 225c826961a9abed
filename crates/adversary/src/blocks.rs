//! Reads and replaces blocks in any of their forms: whole, relayed, staged or as a cut.

use std::{collections::VecDeque, sync::Arc};

use meridel_replica::{Cut, Message, Proposal, Relayed, StagedProposal};
use meridel_types::{Hash, Header, Payload, Statement, VoteSignature};

use crate::context::{Context, push_bounded};

/// Returns the block in `message`. That of a cut has only its inline work as payload, and a staged one lacks
/// the batches that it names.
pub fn find_proposal(message: &Message) -> Option<&Proposal> {
    match message {
        Message::Proposal(proposal) => Some(proposal),
        Message::Cut(cut) => Some(&cut.proposal),
        Message::StagedProposal(staged) => Some(&staged.proposal),
        Message::Relay(relay) => match &relay.message {
            Relayed::Proposal(proposal) => Some(proposal),
            Relayed::StagedProposal(staged) => Some(&staged.proposal),
            Relayed::Certificate(_) => None,
        },
        Message::Vote(_)
        | Message::CutPreview(_)
        | Message::Certificate(_)
        | Message::Complaint { .. }
        | Message::Timeout(_)
        | Message::HandoverRequest { .. }
        | Message::Forward { .. }
        | Message::Flag(_)
        | Message::Ping { .. }
        | Message::Pong { .. }
        | Message::SyncRequest(_)
        | Message::SyncResponse(_)
        | Message::RecoveryRequest { .. }
        | Message::RecoveryAnswer(_)
        | Message::EntryRequest(_)
        | Message::EntryResponse(_)
        | Message::Aggregate(_)
        | Message::TimeoutCertificate(_)
        | Message::HandoverGrant { .. }
        | Message::LeaderReport { .. }
        | Message::Fragment(_)
        | Message::Site(_)
        | Message::LinkProbe(_)
        | Message::JobLatency { .. }
        | Message::Staging(_)
        | Message::Status(_)
        | Message::LaneData(_)
        | Message::LaneReference(_)
        | Message::ChunkRequest(_)
        | Message::Chunks(_)
        | Message::Acknowledgments(_)
        | Message::Handoff { .. }
        | Message::PullRequest(_)
        | Message::PullResponse(_)
        | Message::LeaderStatement(_)
        | Message::RepairRequest(_)
        | Message::RepairResponse { .. }
        | Message::HealthReport { .. } => None,
    }
}

pub(crate) fn find_staged_proposal(message: &mut Message) -> Option<&mut Arc<StagedProposal>> {
    match message {
        Message::StagedProposal(staged) => Some(staged),
        Message::Relay(relay) => match &mut relay.message {
            Relayed::StagedProposal(staged) => Some(staged),
            _ => None,
        },
        _ => None,
    }
}

/// Puts `proposal` in place of the block in `message`, in the same form. A cut then names no range.
/// A staged proposal still names its batches if `proposal` has the same payload hash.
pub fn set_proposal(message: &mut Message, proposal: Arc<Proposal>) {
    if let Some(staged) = find_staged_proposal(message)
        && staged.proposal.header.payload_hash == proposal.header.payload_hash
    {
        Arc::make_mut(staged).proposal = Arc::unwrap_or_clone(proposal);
        return;
    }
    match message {
        Message::Cut(cut) => {
            let proposal = Arc::unwrap_or_clone(proposal);
            *cut = Arc::new(Cut { proposal, ranges: Vec::new(), credit_bytes: cut.credit_bytes });
        }
        Message::Relay(relay) => relay.message = Relayed::Proposal(proposal),
        _ => *message = Message::Proposal(proposal),
    }
}

/// Adds read markers, which leave the execution as it is, and signs the block again.
pub fn pad_block(context: &Context, proposal: &mut Proposal, markers: Vec<Hash>) {
    proposal.payload.read_markers.extend(markers);
    proposal.header.read_root = proposal.payload.build_read_tree().compute_root();
    proposal.header.read_count = proposal.payload.read_markers.len() as u32;
    proposal.signature = context.sign_header(&proposal.header);
}

struct Replacement {
    real_hash: Hash,
    hash: Hash,
    header: Header,
    signature: VoteSignature,
    read_markers: Vec<Hash>,
    is_emptied: bool,
    /// All recipients share one copy of each form.
    cut: Option<Arc<Cut>>,
    whole: Option<Arc<Proposal>>,
}

impl Replacement {
    fn build_proposal(&self, real: &Proposal) -> Proposal {
        let items = if self.is_emptied { Vec::new() } else { real.payload.items.clone() };
        Proposal {
            header: self.header,
            signature: self.signature,
            routing: real.routing,
            justification: real.justification.clone(),
            payload: Payload { items, read_markers: self.read_markers.clone() },
        }
    }

    fn replace_block(&mut self, message: &mut Message) {
        if let Message::Cut(real) = message {
            let cut = self.cut.take().unwrap_or_else(|| {
                let ranges = if self.is_emptied { Vec::new() } else { real.ranges.clone() };
                let proposal = self.build_proposal(&real.proposal);
                Arc::new(Cut { proposal, ranges, credit_bytes: real.credit_bytes })
            });
            real.clone_from(self.cut.insert(cut));
        } else if let Some(real) = find_proposal(message) {
            let whole = self.whole.take().unwrap_or_else(|| Arc::new(self.build_proposal(real)));
            set_proposal(message, Arc::clone(self.whole.insert(whole)));
        }
    }
}

/// A second chain of valid blocks, which some peers get in place of the replica's.
#[derive(Default)]
pub struct Replacements(VecDeque<Replacement>);

impl Replacements {
    fn find_replacement(&mut self, real_hash: Hash) -> Option<&mut Replacement> {
        self.0.iter_mut().rev().find(|replacement| replacement.real_hash == real_hash)
    }

    pub fn is_replaced(&self, real_hash: Hash) -> bool {
        self.0.iter().any(|replacement| replacement.real_hash == real_hash)
    }

    /// Adds a copy of `real` with `markers`, as a child of its parent's replacement. With
    /// `is_child_emptied`, such a child has no items, so that the two chains reach different states.
    pub fn insert_block(
        &mut self,
        context: &Context,
        real: &Proposal,
        markers: Vec<Hash>,
        is_child_emptied: bool,
    ) {
        let (mut block, mut is_emptied) = (real.clone(), false);
        let parent = self.find_replacement(real.header.parent_hash);
        if let Some(parent) = parent.filter(|parent| parent.header.view == real.header.view) {
            (block.header.parent_hash, is_emptied) = (parent.hash, is_child_emptied);
            if is_emptied {
                block.payload = Payload::default();
                block.header.payload_hash = block.payload.compute_hash();
                block.header.ledger = parent.header.ledger;
            }
        }
        pad_block(context, &mut block, markers);
        let replacement = Replacement {
            real_hash: real.header.compute_hash(),
            hash: block.header.compute_hash(),
            header: block.header,
            signature: block.signature,
            read_markers: block.payload.read_markers,
            is_emptied,
            cut: None,
            whole: None,
        };
        push_bounded(&mut self.0, replacement);
    }

    /// Makes a block, a vote or a pull response of the replica refer to the second chain.
    pub fn replace_outgoing(&mut self, context: &Context, message: &mut Message) {
        if let Message::Vote(vote) = message
            && let Some(block) = self.find_replacement(vote.statement.block_hash)
        {
            let statement = Statement { block_hash: block.hash, ..vote.to_statement(context.chain_id) };
            *message = context.build_vote(statement);
        } else if let Message::PullResponse(response) = message
            && let Some(block) = self.find_replacement(response.hash)
        {
            Arc::make_mut(response).hash = block.hash;
        } else if let Some(real) = find_proposal(message)
            && let Some(block) = self.find_replacement(real.header.compute_hash())
        {
            block.replace_block(message);
        }
    }

    /// Makes a pull of a replacement ask for the block that the replica holds.
    pub fn restore_incoming(&self, message: &mut Message) {
        if let Message::PullRequest(request) = message
            && let Some(block) = self.0.iter().find(|block| block.hash == request.hash)
        {
            request.hash = block.real_hash;
        }
    }
}
