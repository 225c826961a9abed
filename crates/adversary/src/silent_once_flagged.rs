//! A voter that stops sending as soon as it is accused, so that its exclusion must commit without it.

use meridel_replica::{Interceptor, Message, Now, Routed, Work};
use meridel_types::{BankId, Item, api::NodeStatus};

use crate::{blocks::find_proposal, context::NO_DEADLINE};

pub struct SilentOnceFlagged {
    bank: BankId,
    is_flagged: bool,
}

impl SilentOnceFlagged {
    pub fn new(bank: BankId) -> Self {
        Self { bank, is_flagged: false }
    }

    fn is_accused_in(&self, message: &Message) -> bool {
        let is_own_proof = |item: &Item| matches!(item, Item::Proof(proof) if proof.offender == self.bank);
        match message {
            Message::Flag(flag) => flag.accusation.accused == self.bank,
            Message::Forward { work, .. } => {
                work.iter().any(|work| matches!(work, Work::Item(item) if is_own_proof(item)))
            }
            message => {
                find_proposal(message).is_some_and(|proposal| proposal.payload.items.iter().any(is_own_proof))
            }
        }
    }
}

impl Interceptor for SilentOnceFlagged {
    fn handle_message(&mut self, _now: Now, message: Routed, routed: &mut Vec<Routed>) {
        let (Routed::Incoming { message: inner, .. } | Routed::Outgoing { message: inner, .. }) = &message;
        self.is_flagged = self.is_flagged || self.is_accused_in(inner);
        if !self.is_flagged {
            routed.push(message);
        }
    }

    fn poll(&mut self, _now: Now, _get_status: &dyn Fn() -> NodeStatus, _routed: &mut Vec<Routed>) -> u64 {
        NO_DEADLINE
    }
}
