//! A voter that votes on what the leader sends it, and passes nothing on for others.

use meridel_replica::{Interceptor, Message, Now, Routed};
use meridel_types::api::NodeStatus;

use crate::context::NO_DEADLINE;

#[derive(Default)]
pub struct RelayDropper {
    /// Without lanes, a handoff is work for a leader.
    has_lanes: bool,
}

impl Interceptor for RelayDropper {
    fn handle_message(&mut self, _now: Now, mut message: Routed, routed: &mut Vec<Routed>) {
        match &mut message {
            Routed::Incoming { message: Message::Relay(relay), .. } => relay.recipients.clear(),
            Routed::Incoming { message: Message::PullRequest(_), .. } => return,
            Routed::Incoming { message: Message::Handoff { .. }, .. } if self.has_lanes => return,
            Routed::Outgoing { message: Message::Status(status), .. } => {
                self.has_lanes = status.lanes.is_some()
            }
            _ => {}
        }
        routed.push(message);
    }

    fn poll(&mut self, _now: Now, _get_status: &dyn Fn() -> NodeStatus, _routed: &mut Vec<Routed>) -> u64 {
        NO_DEADLINE
    }
}
