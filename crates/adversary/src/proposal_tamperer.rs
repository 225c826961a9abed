//! A peer that passes on the leader's blocks with changes to the fields that no signature covers.

use std::sync::Arc;

use meridel_replica::{Cut, Interceptor, Message, Now, Proposal, Routed};
use meridel_types::api::NodeStatus;

use crate::{
    blocks::find_proposal,
    context::{Context, NO_DEADLINE},
};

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
            && let Some(real) = find_proposal(message)
            && let position = (real.header.epoch, real.header.view, real.header.height)
            && position > self.newest
        {
            self.newest = position;
            let copy = Proposal { justification: None, ..real.clone() };
            if let Message::Cut(cut) = message {
                let ranges = cut.ranges.iter().skip(1).copied().collect();
                let altered = Cut { proposal: copy.clone(), ranges, credit_bytes: 0 };
                self.context.broadcast(&Message::Cut(Arc::new(altered)), routed);
            }
            // A copy that lacks its payload would only get this peer muted.
            if copy.payload.compute_hash() == copy.header.payload_hash {
                self.context.broadcast(&Message::Proposal(Arc::new(copy)), routed);
            }
        }
        routed.push(message);
    }

    fn poll(&mut self, _now: Now, _get_status: &dyn Fn() -> NodeStatus, _routed: &mut Vec<Routed>) -> u64 {
        NO_DEADLINE
    }
}
