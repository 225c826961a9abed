//! A peer that passes on the leader's blocks with changes to the fields that no signature covers.

use std::sync::Arc;

use meridel_replica::{Interceptor, Message, Now, Proposal, Routed, VoteRouting};
use meridel_types::api::NodeStatus;

use crate::context::{Context, NO_DEADLINE, unwrap_relay};

pub struct ProposalTamperer {
    context: Context,
    /// The epoch, view and height of the newest block passed on, so that two such peers do not loop.
    newest: (u64, u64, u64),
}

impl ProposalTamperer {
    pub fn new(context: Context) -> Self {
        Self { context, newest: (0, 0, 0) }
    }
}

impl Interceptor for ProposalTamperer {
    fn handle_message(&mut self, _now: Now, message: Routed, routed: &mut Vec<Routed>) {
        if let Routed::Incoming { message, .. } = &message
            && let Message::Proposal(real) = &*unwrap_relay(message)
            && let position = (real.header.epoch, real.header.view, real.header.height)
            && position > self.newest
        {
            self.newest = position;
            let routing =
                if real.routing == VoteRouting::All { VoteRouting::Collector } else { VoteRouting::All };
            let copy = Proposal { routing, justification: None, ..Proposal::clone(real) };
            self.context.broadcast(&Message::Proposal(Arc::new(copy)), routed);
        }
        routed.push(message);
    }

    fn poll(&mut self, _now: Now, _get_status: &dyn Fn() -> NodeStatus, _routed: &mut Vec<Routed>) -> u64 {
        NO_DEADLINE
    }
}
