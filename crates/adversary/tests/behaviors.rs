//! Each behavior in isolation. The simulator's tests run them against real replicas.

use std::sync::Arc;

use meridel_adversary::{Behavior, build_interceptor};
use meridel_replica::{Interceptor, Message, Now, Proposal, Routed, Vote, VoteRouting, Work};
use meridel_types::{
    Accusation, BankId, EquivocationProof, Hash, Header, Item, LedgerCommitment, Payload, SignedStatement,
    StatementKind, testing::TestConsortium,
};

/// The node of bank 0 in a consortium of four.
struct FaultyNode {
    consortium: TestConsortium,
    interceptor: Box<dyn Interceptor>,
}

fn get_bank(index: usize) -> BankId {
    BankId::from_devnet_index(index)
}

impl FaultyNode {
    fn new(behavior: &str) -> Self {
        let consortium = TestConsortium::new(4, 1);
        let secrets = consortium.secrets[0].clone();
        let (behavior, genesis) = (behavior.parse().unwrap(), Arc::clone(&consortium.genesis));
        let interceptor =
            build_interceptor(behavior, genesis, secrets.bank, secrets.voting_key, secrets.transport_key, 1);
        Self { consortium, interceptor }
    }

    fn route(&mut self, message: Routed) -> Vec<Message> {
        let mut routed = Vec::new();
        self.interceptor.handle_message(Now::default(), message, &mut routed);
        extract_messages(routed)
    }

    fn send(&mut self, recipient_index: usize, message: &Message) -> Vec<Message> {
        self.route(Routed::Outgoing { recipient: get_bank(recipient_index), message: message.clone() })
    }

    fn receive(&mut self, message: Message) -> Vec<Message> {
        self.route(Routed::Incoming { sender: get_bank(1), message })
    }

    fn poll(&mut self, monotonic_us: u64) -> Vec<Message> {
        let mut routed = Vec::new();
        self.interceptor.poll(Now { monotonic_us, unix_ms: 0 }, &|| unreachable!(), &mut routed);
        extract_messages(routed)
    }

    fn build_vote(&self, index: usize) -> Message {
        let SignedStatement { statement, signature } = self.consortium.build_proof(index).first;
        Message::Vote(Box::new(Vote { statement, signature, leader_signature: signature }))
    }

    fn build_proposal(&self) -> Message {
        let zero = Hash::ZERO;
        let ledger = LedgerCommitment {
            size: 0,
            history_root: zero,
            state_root: zero,
            time_ms: 0,
            next_membership: None,
        };
        let header = Header {
            epoch: 0,
            view: 0,
            height: 1,
            parent_hash: zero,
            payload_hash: zero,
            read_root: zero,
            read_count: 0,
            ledger,
        };
        let statement = header.build_statement(self.consortium.chain_id, StatementKind::Proposal);
        let signature = self.consortium.secrets[0].voting_key.sign(&statement.compute_digest());
        let (routing, payload) = (VoteRouting::All, Payload::default());
        Message::Proposal(Arc::new(Proposal { header, signature, routing, justification: None, payload }))
    }

    /// Returns true if any two of `messages` prove that bank 0 equivocated.
    fn has_proof(&self, messages: &[Message]) -> bool {
        let extract_statement = |message: &Message| match message {
            Message::Vote(vote) => SignedStatement { statement: vote.statement, signature: vote.signature },
            Message::Proposal(proposal) => SignedStatement {
                statement: proposal.header.build_statement(self.consortium.chain_id, StatementKind::Proposal),
                signature: proposal.signature,
            },
            other => panic!("expected a vote or a proposal, found {other:?}"),
        };
        let membership = self.consortium.genesis.build_membership().unwrap();
        let first = extract_statement(&messages[0]);
        let build_proof = |second| EquivocationProof { offender: get_bank(0), first, second };
        messages.iter().map(extract_statement).any(|second| build_proof(second).verify(&membership).is_ok())
    }
}

fn extract_messages(routed: Vec<Routed>) -> Vec<Message> {
    let extract = |(Routed::Incoming { message, .. } | Routed::Outgoing { message, .. })| message;
    routed.into_iter().map(extract).collect()
}

#[test]
fn text_form_round_trips() {
    for text in ["double-voter", "slow-leader:40", "censor-bank:B002ZZT0", "lying-server+censor-proofs"] {
        assert_eq!(text.parse::<Behavior>().unwrap().to_string(), text);
    }
    let error = "slow-leader:x".parse::<Behavior>().unwrap_err();
    assert!(error.to_string().contains("equivocating-leader"));
}

#[test]
fn equivocating_leader_yields_proof() {
    let mut node = FaultyNode::new("equivocating-leader");
    let proposal = node.build_proposal();
    let sent: Vec<_> = (1..4).flat_map(|index| node.send(index, &proposal)).collect();
    assert!(node.has_proof(&sent));
}

#[test]
fn double_voter_yields_proof_until_flagged() {
    let mut node = FaultyNode::new("double-voter+silent-once-flagged");
    let vote = node.build_vote(0);
    let sent = node.send(1, &vote);
    assert!(node.has_proof(&sent));
    let accusation = Accusation { accused: get_bank(0), evidence: None };
    let flag =
        accusation.sign(node.consortium.chain_id, get_bank(1), &node.consortium.secrets[1].transport_key);
    node.receive(Message::Flag(Box::new(flag)));
    assert_eq!(node.send(1, &vote), []);
}

#[test]
fn flag_forger_yields_no_proof() {
    let mut node = FaultyNode::new("flag-forger");
    node.receive(node.build_vote(1));
    let membership = node.consortium.genesis.build_membership().unwrap();
    let sent: Vec<_> = (0..100).flat_map(|second| node.poll(second * 1_000_000)).collect();
    assert_eq!(sent.len(), 300);
    for message in sent {
        if let Message::Flag(flag) = message {
            assert!(flag.accusation.to_proof().and_then(|proof| proof.verify(&membership)).is_err());
        }
    }
}

#[test]
fn slow_leader_releases_proposals_after_its_delay() {
    let mut node = FaultyNode::new("slow-leader:40");
    let proposal = node.build_proposal();
    assert_eq!(node.send(1, &proposal), []);
    assert_eq!(node.poll(39_999), []);
    assert_eq!(node.poll(40_000), [proposal]);
}

#[test]
fn censoring_leader_drops_only_the_named_bank() {
    let mut node = FaultyNode::new("censor-bank:B002ZZT0");
    let [censored, other] =
        [1, 2].map(|debtor| Work::Item(Item::Batch(node.consortium.sign_batch(debtor, "id", &[(0, 1)]))));
    let delivered = node.receive(Message::Forward { work: vec![censored, other.clone()], is_overdue: false });
    assert_eq!(delivered, [Message::Forward { work: vec![other], is_overdue: false }]);
}
