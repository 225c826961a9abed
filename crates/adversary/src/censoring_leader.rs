//! A leader that orders everything except one bank's batches, or except proofs.

use meridel_replica::{Interceptor, Message, Now, Routed, Work};
use meridel_types::{BankId, Item, api::NodeStatus};

use crate::context::{NO_DEADLINE, find_proposal};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CensoredWork {
    Batches(BankId),
    Proofs,
}

pub struct CensoringLeader {
    censored: CensoredWork,
}

impl CensoringLeader {
    pub fn new(censored: CensoredWork) -> Self {
        Self { censored }
    }

    fn is_censored(&self, item: &Item) -> bool {
        match item {
            Item::Batch(batch) => self.censored == CensoredWork::Batches(batch.debtor),
            Item::Proof(_) => self.censored == CensoredWork::Proofs,
            Item::Motion(_) => false,
        }
    }
}

impl Interceptor for CensoringLeader {
    fn handle_message(&mut self, _now: Now, mut message: Routed, routed: &mut Vec<Routed>) {
        let is_dropped = match &mut message {
            Routed::Incoming { message: Message::Forward { work, .. }, .. } => {
                work.retain(|work| !matches!(work, Work::Item(item) if self.is_censored(item)));
                work.is_empty()
            }
            Routed::Incoming { message: Message::Flag(_), .. } => self.censored == CensoredWork::Proofs,
            // The replica also gets work from its own clients and its own monitor.
            Routed::Outgoing { message, .. } => find_proposal(message)
                .is_some_and(|proposal| proposal.payload.items.iter().any(|item| self.is_censored(item))),
            _ => false,
        };
        if !is_dropped {
            routed.push(message);
        }
    }

    fn poll(&mut self, _now: Now, _get_status: &dyn Fn() -> NodeStatus, _routed: &mut Vec<Routed>) -> u64 {
        NO_DEADLINE
    }
}
