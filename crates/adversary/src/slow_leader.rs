//! A leader that answers pings at once, but delays its proposals and certificates.

use std::collections::VecDeque;

use meridel_replica::{Interceptor, Message, Now, Routed};
use meridel_types::api::NodeStatus;

use crate::context::NO_DEADLINE;

pub struct SlowLeader {
    delay_us: u64,
    /// Each message with the `monotonic_us` of its release.
    delayed: VecDeque<(u64, Routed)>,
}

impl SlowLeader {
    pub fn new(delay_ms: u64) -> Self {
        Self { delay_us: delay_ms.saturating_mul(1000), delayed: VecDeque::new() }
    }
}

impl Interceptor for SlowLeader {
    fn handle_message(&mut self, now: Now, message: Routed, routed: &mut Vec<Routed>) {
        if matches!(
            message,
            Routed::Outgoing {
                message: Message::Proposal(_)
                    | Message::StagedProposal(_)
                    | Message::Cut(_)
                    | Message::Certificate(_)
                    | Message::Relay(_),
                ..
            }
        ) {
            self.delayed.push_back((now.monotonic_us.saturating_add(self.delay_us), message));
        } else {
            routed.push(message);
        }
    }

    fn poll(&mut self, now: Now, _get_status: &dyn Fn() -> NodeStatus, routed: &mut Vec<Routed>) -> u64 {
        let due_count = self.delayed.partition_point(|(release_us, _)| *release_us <= now.monotonic_us);
        routed.extend(self.delayed.drain(..due_count).map(|(_, message)| message));
        self.delayed.front().map_or(NO_DEADLINE, |(release_us, _)| *release_us)
    }
}
