//! A voter that looks alive but contributes to no quorum of another node.

use meridel_replica::{Interceptor, Message, Now, Routed};
use meridel_types::api::NodeStatus;

use crate::context::NO_DEADLINE;

pub struct VoteWithholder;

impl Interceptor for VoteWithholder {
    fn handle_message(&mut self, _now: Now, message: Routed, routed: &mut Vec<Routed>) {
        let is_withheld = matches!(
            message,
            Routed::Outgoing {
                message: Message::Vote(_)
                    | Message::Aggregate(_)
                    | Message::Acknowledgments(_)
                    | Message::Complaint { .. }
                    | Message::Timeout(_),
                ..
            }
        );
        if !is_withheld {
            routed.push(message);
        }
    }

    fn poll(&mut self, _now: Now, _get_status: &dyn Fn() -> NodeStatus, _routed: &mut Vec<Routed>) -> u64 {
        NO_DEADLINE
    }
}
