//! A voter that accuses others with evidence that proves nothing.

use std::collections::{BTreeMap, VecDeque};

use meridel_replica::{Interceptor, Message, Now, Routed, Work};
use meridel_types::{Accusation, BankId, Item, SignedStatement, Statement, StatementKind, api::NodeStatus};
use rand::RngExt;

use crate::{
    blocks::find_proposal,
    context::{Context, push_bounded},
};

const FLAG_INTERVAL_US: u64 = 100_000;

pub struct FlagForger {
    context: Context,
    /// Real statements of each peer, to replay as evidence.
    statements: BTreeMap<BankId, VecDeque<SignedStatement>>,
    next_flag_us: u64,
}

impl FlagForger {
    pub fn new(context: Context) -> Self {
        Self { context, statements: BTreeMap::new(), next_flag_us: 0 }
    }

    /// Returns a real statement of `accused`, or a forged one if none was observed.
    fn choose_statement(&mut self, accused: BankId) -> SignedStatement {
        if let Some(statements) = self.statements.get(&accused) {
            return statements[self.context.random.random_range(0..statements.len())];
        }
        let (chain_id, block_hash) = (self.context.chain_id, self.context.generate_hash());
        let kind = StatementKind::Prepare;
        self.context.sign_statement(Statement { chain_id, epoch: 0, view: 1, height: 1, kind, block_hash })
    }

    fn build_accusation(&mut self) -> Accusation {
        let accused = self.context.choose_peer();
        let first = self.choose_statement(accused);
        let conflicting = Statement { block_hash: self.context.generate_hash(), ..first.statement };
        let second = match self.context.random.random_range(0..6) {
            0 => None,
            1 => Some(first),
            2 => Some(SignedStatement { statement: conflicting, ..first }),
            3 => Some(self.context.sign_statement(conflicting)),
            _ => Some(self.choose_statement(accused)),
        };
        Accusation { accused, evidence: second.map(|second| [first, second]) }
    }

    fn send_accusation(&mut self, routed: &mut Vec<Routed>) {
        let accusation = self.build_accusation();
        let message = match (accusation.to_proof(), self.context.random.random_range(0..8)) {
            (Ok(proof), choice @ (0 | 1)) => Message::Forward {
                work: vec![Work::Item(Item::Proof(Box::new(proof)))],
                is_overdue: choice == 0,
            },
            (_, choice) => {
                let accuser = if choice == 2 { self.context.choose_peer() } else { self.context.bank };
                let flag = accusation.sign(self.context.chain_id, accuser, &self.context.transport_key);
                Message::Flag(Box::new(flag))
            }
        };
        self.context.broadcast(&message, routed);
    }
}

impl Interceptor for FlagForger {
    fn handle_message(&mut self, _now: Now, message: Routed, routed: &mut Vec<Routed>) {
        if let Routed::Incoming { sender, message } = &message {
            let signed = match message {
                Message::Vote(vote) => Some(SignedStatement {
                    statement: vote.to_statement(self.context.chain_id),
                    signature: vote.signature,
                }),
                message => find_proposal(message).map(|proposal| SignedStatement {
                    statement: proposal
                        .header
                        .build_statement(self.context.chain_id, StatementKind::Proposal),
                    signature: proposal.signature,
                }),
            };
            if let Some(signed) = signed {
                push_bounded(self.statements.entry(*sender).or_default(), signed);
            }
        }
        routed.push(message);
    }

    fn poll(&mut self, now: Now, _get_status: &dyn Fn() -> NodeStatus, routed: &mut Vec<Routed>) -> u64 {
        if now.monotonic_us >= self.next_flag_us {
            self.next_flag_us = now.monotonic_us + FLAG_INTERVAL_US;
            self.send_accusation(routed);
        }
        self.next_flag_us
    }
}
