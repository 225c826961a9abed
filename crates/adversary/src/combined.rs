//! Several behaviors in layers. Outgoing messages pass them first to last, incoming ones in reverse.

use meridel_replica::{Interceptor, Now, Routed};
use meridel_types::api::{NodeStatus, Response};

use crate::context::NO_DEADLINE;

pub struct Combined {
    layers: Vec<Box<dyn Interceptor>>,
}

impl Combined {
    pub fn new(layers: Vec<Box<dyn Interceptor>>) -> Self {
        Self { layers }
    }

    /// Routes `message` onwards from `position`, the number of layers between it and the replica.
    fn route(&mut self, now: Now, position: usize, message: Routed, routed: &mut Vec<Routed>) {
        let index = match message {
            Routed::Outgoing { .. } => Some(position).filter(|&index| index < self.layers.len()),
            Routed::Incoming { .. } => position.checked_sub(1),
        };
        let Some(index) = index else { return routed.push(message) };
        let mut emitted = Vec::new();
        self.layers[index].handle_message(now, message, &mut emitted);
        self.route_emitted(now, index, emitted, routed);
    }

    fn route_emitted(&mut self, now: Now, index: usize, emitted: Vec<Routed>, routed: &mut Vec<Routed>) {
        for message in emitted {
            let position = index + usize::from(matches!(message, Routed::Outgoing { .. }));
            self.route(now, position, message, routed);
        }
    }
}

impl Interceptor for Combined {
    fn handle_message(&mut self, now: Now, message: Routed, routed: &mut Vec<Routed>) {
        let position = if matches!(message, Routed::Outgoing { .. }) { 0 } else { self.layers.len() };
        self.route(now, position, message, routed);
    }

    fn handle_response(&mut self, now: Now, response: &mut Response) {
        self.layers.iter_mut().for_each(|layer| layer.handle_response(now, response));
    }

    fn poll(&mut self, now: Now, get_status: &dyn Fn() -> NodeStatus, routed: &mut Vec<Routed>) -> u64 {
        let mut deadline_us = NO_DEADLINE;
        for index in 0..self.layers.len() {
            let mut emitted = Vec::new();
            deadline_us = deadline_us.min(self.layers[index].poll(now, get_status, &mut emitted));
            self.route_emitted(now, index, emitted, routed);
        }
        deadline_us
    }
}
