//! The identity, keys and random numbers that the behaviors share.

use std::{borrow::Cow, collections::VecDeque, sync::Arc};

use meridel_replica::{Message, Routed, Vote};
use meridel_types::{
    BankId, Batch, Genesis, Hash, Header, Membership, SecretKey, SignedBatch, SignedStatement, Statement,
    StatementKind, VoteSignature, VotingSecretKey,
};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

/// The result of `Interceptor::poll` for a behavior without timers.
pub const NO_DEADLINE: u64 = u64::MAX;

#[derive(Clone)]
pub struct Context {
    pub chain_id: Hash,
    pub bank: BankId,
    /// The other members of genesis.
    pub peers: Vec<BankId>,
    /// The membership of genesis.
    pub membership: Arc<Membership>,
    pub voting_key: VotingSecretKey,
    pub transport_key: SecretKey,
    pub random: Xoshiro256PlusPlus,
}

impl Context {
    pub fn new(
        genesis: &Genesis,
        bank: BankId,
        voting_key: VotingSecretKey,
        transport_key: SecretKey,
        seed: u64,
    ) -> Self {
        Self {
            chain_id: genesis.compute_chain_id(),
            bank,
            peers: genesis.members.iter().map(|member| member.bank).filter(|peer| *peer != bank).collect(),
            membership: Arc::new(genesis.build_membership().expect("genesis has been verified")),
            voting_key,
            transport_key,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
        }
    }

    /// Returns a copy with an independent sequence of random numbers.
    pub fn fork(&mut self) -> Self {
        Self { random: Xoshiro256PlusPlus::seed_from_u64(self.random.random()), ..self.clone() }
    }

    pub fn choose_peer(&mut self) -> BankId {
        self.peers[self.random.random_range(0..self.peers.len())]
    }

    pub fn generate_hash(&mut self) -> Hash {
        Hash(self.random.random())
    }

    pub fn sign_statement(&self, statement: Statement) -> SignedStatement {
        SignedStatement { statement, signature: self.voting_key.sign(&statement.compute_digest()) }
    }

    pub fn sign_header(&self, header: &Header) -> VoteSignature {
        self.sign_statement(header.build_statement(self.chain_id, StatementKind::Proposal)).signature
    }

    pub fn build_vote(&self, statement: Statement) -> Message {
        Message::Vote(Box::new(Vote::from(self.sign_statement(statement))))
    }

    pub fn broadcast(&self, message: &Message, routed: &mut Vec<Routed>) {
        let route = |&recipient: &BankId| Routed::Outgoing { recipient, message: message.clone() };
        routed.extend(self.peers.iter().map(route));
    }
}

/// Returns the message without its request to relay it.
pub fn unwrap_relay(message: &Message) -> Cow<'_, Message> {
    match message {
        Message::Relay(relay) => Cow::Owned(relay.message.to_message()),
        _ => Cow::Borrowed(message),
    }
}

/// Changes the batch and keeps its signature.
pub fn forge_batch(signed: &mut SignedBatch) {
    let batch = Batch { expires_at_ms: signed.expires_at_ms ^ 1, ..Batch::clone(signed) };
    *signed = SignedBatch::new(batch, *signed.get_signature());
}

/// Appends `value`, and drops the oldest value once `values` holds more than 64.
pub fn push_bounded<T>(values: &mut VecDeque<T>, value: T) {
    values.push_back(value);
    if values.len() > 64 {
        values.pop_front();
    }
}
