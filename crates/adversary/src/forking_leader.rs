//! A leader that opens its view on an old certificate, in an attempt to undo later blocks.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use meridel_replica::{Interceptor, Justification, Message, Now, Proposal, Routed};
use meridel_types::{
    BankId, Certificate, Hash, Header, Payload, StatementKind, VoteSignature, VoterIndex, api::NodeStatus,
};

use crate::{
    blocks::{find_proposal, set_proposal},
    context::{Context, NO_DEADLINE, push_bounded, unwrap_relay},
};

/// A recent block, with its prepare votes.
struct VotedBlock {
    header: Header,
    hash: Hash,
    votes: BTreeMap<VoterIndex, VoteSignature>,
}

pub struct ForkingLeader {
    context: Context,
    certificates: VecDeque<Arc<Certificate>>,
    /// With lanes, nobody sends certificates unasked, so this node combines the votes itself.
    blocks: VecDeque<VotedBlock>,
}

impl ForkingLeader {
    pub fn new(context: Context) -> Self {
        Self { context, certificates: VecDeque::new(), blocks: VecDeque::new() }
    }

    fn record_certificates(&mut self, message: &Message) {
        let certificate = match message {
            Message::Certificate(certificate) => Some(certificate),
            Message::SyncResponse(response) => response.highest.as_ref(),
            message => {
                find_proposal(message).and_then(|proposal| proposal.justification.as_ref()?.parent.as_ref())
            }
        };
        if let Some(certificate) = certificate.filter(|&new| self.certificates.back() != Some(new)) {
            push_bounded(&mut self.certificates, Arc::clone(certificate));
        }
    }

    fn record_votes(&mut self, sender: BankId, message: &Message) {
        if let Message::Cut(cut) = message
            && let header = cut.proposal.header
            && self.blocks.back().is_none_or(|block| block.header != header)
        {
            push_bounded(
                &mut self.blocks,
                VotedBlock { header, hash: header.compute_hash(), votes: BTreeMap::new() },
            );
        } else if let Message::Vote(vote) = message
            && vote.statement.kind == StatementKind::Prepare
            && let Some(block) =
                self.blocks.iter_mut().rev().find(|block| block.hash == vote.statement.block_hash)
            && let Some(voter) = self.context.membership.find_index(sender)
        {
            block.votes.insert(voter, vote.signature);
        }
    }

    /// Fails once the voters' indexes or keys differ from those of genesis.
    fn build_certificate(&self, block: &VotedBlock) -> Option<Arc<Certificate>> {
        let (kind, header, membership) = (StatementKind::Prepare, block.header, &self.context.membership);
        let votes = Vec::from_iter(block.votes.iter().map(|(voter, signature)| (*voter, *signature)));
        let digest = header.build_statement(self.context.chain_id, kind).compute_digest();
        let votes =
            membership.aggregate_votes(&digest, votes.get(..membership.get_quorum())?.to_vec()).ok()?;
        Some(Arc::new(Certificate { kind, header, votes }))
    }

    /// Returns an empty block on the highest known certificate that the timeouts do not allow.
    fn build_fork(&self, real: &Proposal) -> Option<Proposal> {
        let timeouts = Arc::clone(&real.justification.as_ref()?.timeouts);
        let is_too_low = |header: &Header| {
            header.epoch == real.header.epoch && header.get_rank() < timeouts.get_highest_rank()
        };
        let built = self
            .blocks
            .iter()
            .rev()
            .filter(|block| is_too_low(&block.header))
            .find_map(|block| self.build_certificate(block));
        let candidates =
            self.certificates.iter().chain(&built).filter(|certificate| is_too_low(&certificate.header));
        let parent = candidates.max_by_key(|certificate| certificate.header.get_rank())?;
        let payload = Payload::default();
        let header = Header {
            height: parent.header.height.checked_add(1)?,
            parent_hash: parent.header.compute_hash(),
            payload_hash: payload.compute_hash(),
            read_root: payload.build_read_tree().compute_root(),
            read_count: 0,
            ledger: parent.header.ledger,
            ..real.header
        };
        Some(Proposal {
            header,
            signature: self.context.sign_header(&header),
            routing: real.routing,
            justification: Some(Justification { timeouts, parent: Some(Arc::clone(parent)) }),
            payload,
        })
    }
}

impl Interceptor for ForkingLeader {
    fn handle_message(&mut self, _now: Now, mut message: Routed, routed: &mut Vec<Routed>) {
        let (sender, inner) = match &message {
            Routed::Incoming { sender, message } => (*sender, message),
            Routed::Outgoing { message, .. } => (self.context.bank, message),
        };
        self.record_votes(sender, inner);
        self.record_certificates(&unwrap_relay(inner));
        if let Routed::Outgoing { message, .. } = &mut message
            && let Some(proposal) = find_proposal(message)
            && let Some(fork) = self.build_fork(proposal)
        {
            set_proposal(message, Arc::new(fork));
        }
        routed.push(message);
    }

    fn poll(&mut self, _now: Now, _get_status: &dyn Fn() -> NodeStatus, _routed: &mut Vec<Routed>) -> u64 {
        NO_DEADLINE
    }
}
