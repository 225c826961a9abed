//! Each behavior in isolation. The simulator's tests run them against real replicas.

use std::{collections::BTreeSet, sync::Arc};

use meridel_adversary::{Behavior, build_interceptor, find_proposal};
use meridel_replica::{
    Acknowledgments, Cut, Interceptor, LaneData, LaneId, LaneRange, Message, Now, Proposal, PullRequest,
    PullResponse, Routed, SizeClass, Status, Vote, VoteRouting, Work,
};
use meridel_types::{
    Accusation, BankId, EquivocationProof, Hash, Header, Item, LedgerCommitment, Payload, SignedBatch,
    SignedStatement, StatementKind, decode, encode, testing::TestConsortium,
};

const RANGE: LaneRange =
    LaneRange { lane: LaneId { owner: 1, class: SizeClass::Small }, start: 100, length: 200, checksum: 3 };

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
        Message::Vote(Box::new(Vote::from(self.consortium.build_proof(index).first)))
    }

    fn build_proposal(&self, payload: Payload) -> Proposal {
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
            payload_hash: payload.compute_hash(),
            read_root: zero,
            read_count: 0,
            ledger,
        };
        let statement = header.build_statement(self.consortium.chain_id, StatementKind::Proposal);
        let signature = self.consortium.secrets[0].voting_key.sign(&statement.compute_digest());
        Proposal { header, signature, routing: VoteRouting::All, justification: None, payload }
    }

    fn build_cut(&self, payload: Payload) -> Message {
        Message::Cut(Arc::new(Cut {
            proposal: self.build_proposal(payload),
            ranges: vec![RANGE; 2],
            credit_bytes: 8192,
        }))
    }

    /// Returns a block in its two forms.
    fn build_blocks(&self, payload: Payload) -> [Message; 2] {
        [Message::Proposal(Arc::new(self.build_proposal(payload.clone()))), self.build_cut(payload)]
    }

    fn sign_batch(&self, debtor: usize) -> SignedBatch {
        self.consortium.sign_batch(debtor, "id", &[(0, 1)])
    }

    fn build_pull_response(&self) -> Message {
        let ranges = vec![(RANGE, vec![self.sign_batch(1), self.sign_batch(2)])];
        Message::PullResponse(Arc::new(PullResponse { height: 1, hash: Hash::ZERO, ranges }))
    }

    /// Returns true if any two of `messages` prove that bank 0 equivocated.
    fn has_proof(&self, messages: &[Message]) -> bool {
        let extract_statement = |message: &Message| match message {
            Message::Vote(vote) => SignedStatement {
                statement: vote.to_statement(self.consortium.genesis.compute_chain_id()),
                signature: vote.signature,
            },
            block => {
                let Proposal { header, signature, .. } = find_proposal(block).expect("a vote or a block");
                SignedStatement {
                    statement: header.build_statement(self.consortium.chain_id, StatementKind::Proposal),
                    signature: *signature,
                }
            }
        };
        let membership = self.consortium.genesis.build_membership().unwrap();
        let first = extract_statement(&messages[0]);
        let build_proof = |second| EquivocationProof { offender: get_bank(0), first, second };
        messages.iter().map(extract_statement).any(|second| build_proof(second).verify(&membership).is_ok())
    }
}

fn build_lane_data(start: usize, prefix_hash: Option<Hash>, bytes: &[u8]) -> Message {
    let (start, bytes) = (start as u64, bytes.to_vec());
    Message::LaneData(Arc::new(LaneData { epoch: 0, class: SizeClass::Small, start, prefix_hash, bytes }))
}

fn build_acknowledgments() -> Message {
    Message::Acknowledgments(Arc::new(Acknowledgments { epoch: 0, salt: [1; 16], ranges: vec![RANGE] }))
}

fn build_status() -> Message {
    Message::Status(Box::new(Status { lanes: Some(Default::default()), ..Status::default() }))
}

fn build_pull_request() -> Message {
    Message::PullRequest(Box::new(PullRequest { height: 1, hash: Hash::ZERO, ranges: vec![RANGE] }))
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
    for block in node.build_blocks(Payload::default()) {
        let sent: Vec<_> = (1..4).flat_map(|index| node.send(index, &block)).collect();
        assert!(node.has_proof(&sent));
        assert!(sent.iter().all(|message| std::mem::discriminant(message) == std::mem::discriminant(&block)));
    }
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
    let blocks = node.build_blocks(Payload::default());
    blocks.iter().for_each(|block| assert_eq!(node.send(1, block), []));
    assert_eq!(node.poll(39_999), []);
    assert_eq!(node.poll(40_000), blocks);
}

#[test]
fn censoring_leader_drops_only_the_named_bank() {
    let mut node = FaultyNode::new("censor-bank:B002ZZT0");
    let [censored, other] =
        [1, 2].map(|debtor| Work::Item(Item::Batch(node.consortium.sign_batch(debtor, "id", &[(0, 1)]))));
    let delivered = node.receive(Message::Forward { work: vec![censored, other.clone()], is_overdue: false });
    assert_eq!(delivered, [Message::Forward { work: vec![other], is_overdue: false }]);
}

#[test]
fn censoring_leader_stalls_a_lane_or_passes_over_the_censored_batch() {
    let mut node = FaultyNode::new("censor-bank:B002ZZT0");
    let [censored, other] = [1, 2].map(|debtor| node.sign_batch(debtor));
    let delivered =
        node.receive(Message::Handoff { epoch: 0, batches: vec![censored.clone(), other.clone()] });
    assert_eq!(delivered, [Message::Handoff { epoch: 0, batches: vec![other.clone()] }]);
    assert_eq!(node.send(1, &node.build_pull_response()), []);

    let (censored, other) = (encode(&censored), encode(&other));
    let (bytes, split_index) = ([&other[..], &censored, &other].concat(), other.len() + 10);
    let mut stall_count = 0;
    for start in (1..=20).map(|index| 10_000 * index) {
        // The censored batch spans both messages.
        let first = build_lane_data(start, Some(Hash::ZERO), &bytes[..split_index]);
        assert_eq!(node.receive(first.clone()), [first]);
        let second = build_lane_data(start + split_index, None, &bytes[split_index..]);
        match &node.receive(second.clone())[..] {
            [] => stall_count += 1,
            [Message::LaneData(data)] => {
                assert!(data.prefix_hash.is_some() && data.bytes == other, "{data:?}")
            }
            delivered => panic!("expected at most one message of lane data, found {delivered:?}"),
        }
        assert_eq!(node.receive(second), [], "a retransmission passes");
    }
    assert!((1..20).contains(&stall_count), "{stall_count} stalls");
}

#[test]
fn a_proof_in_a_block_silences_its_offender_and_is_censored() {
    for (behavior, is_incoming) in [("silent-once-flagged", true), ("censor-proofs", false)] {
        for form_index in 0..2 {
            let mut node = FaultyNode::new(behavior);
            let items = vec![Item::Proof(Box::new(node.consortium.build_proof(0)))];
            let block = &node.build_blocks(Payload { items, read_markers: Vec::new() })[form_index];
            let passed = if is_incoming { node.receive(block.clone()) } else { node.send(1, block) };
            assert_eq!(passed, [], "{behavior}");
        }
    }
}

#[test]
fn proposal_tamperer_passes_on_altered_cuts() {
    let mut node = FaultyNode::new("proposal-tamperer");
    let cut = node.build_cut(Payload::default());
    let is_altered = |message: &&Message| matches!(message, Message::Cut(_)) && **message != cut;
    assert_eq!(node.receive(cut.clone()).iter().filter(is_altered).count(), 3);
}

#[test]
fn withholders_contribute_nothing_to_lanes() {
    let mut node = FaultyNode::new("vote-withholder+relay-dropper");
    let handoff = Message::Handoff { epoch: 0, batches: vec![node.sign_batch(1)] };
    assert_eq!(node.receive(handoff.clone()).len(), 1, "without lanes, a handoff is for the leader");
    assert_eq!(node.send(1, &build_status()), [build_status()]);
    assert_eq!(
        [node.receive(handoff), node.receive(build_pull_request()), node.send(1, &build_acknowledgments())],
        [[], [], []]
    );
}

#[test]
fn lying_server_answers_no_pull_correctly() {
    let mut node = FaultyNode::new("lying-server");
    let response = node.build_pull_response();
    let sent: Vec<_> = (0..20).flat_map(|_| node.send(1, &response)).collect();
    assert!(!sent.is_empty() && !sent.contains(&response));
}

#[test]
fn extreme_values_cover_each_message_of_lanes() {
    let mut node = FaultyNode::new("extreme-values");
    let messages = [
        node.build_cut(Payload::default()),
        build_status(),
        build_lane_data(1, None, &encode(&node.sign_batch(1))),
        build_acknowledgments(),
        Message::Handoff { epoch: 0, batches: vec![node.sign_batch(1)] },
        build_pull_request(),
        node.build_pull_response(),
    ];
    for message in messages {
        let copies: BTreeSet<_> =
            (0..200).flat_map(|_| node.send(1, &message)).map(|copy| encode(&copy)).collect();
        assert!(copies.len() > 8, "{} variants of {message:?}", copies.len());
        assert!(
            copies.iter().all(|bytes| decode::<Message>(bytes).is_ok()),
            "a copy of {message:?} does not decode"
        );
    }
}
