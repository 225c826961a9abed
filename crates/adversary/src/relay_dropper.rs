//! A voter that votes on what the leader sends it, and passes nothing on for others.

use meridel_replica::{Interceptor, Message, Now, Routed};
use meridel_types::api::NodeStatus;

use crate::context::NO_DEADLINE;

pub struct RelayDropper;

impl Interceptor for RelayDropper {
    fn handle_message(&mut self, _now: Now, message: Routed, routed: &mut Vec<Routed>) {
        if let Routed::Incoming { message: Message::PullRequest(_) | Message::Handoff { .. }, .. }
        | Routed::Outgoing { message: Message::ChildCut(_), .. } = message
        {
            return;
        }
        routed.push(message);
    }

    fn poll(&mut self, _now: Now, _get_status: &dyn Fn() -> NodeStatus, _routed: &mut Vec<Routed>) -> u64 {
        NO_DEADLINE
    }
}
