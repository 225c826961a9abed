//! A leader that sends its real blocks to some peers, and a second chain to the others.

use meridel_replica::{Interceptor, Message, Now, Routed};
use meridel_types::{BankId, api::NodeStatus};
use rand::RngExt;

use crate::{
    blocks::{Replacements, find_proposal},
    context::{Context, NO_DEADLINE},
};

pub struct EquivocatingLeader {
    context: Context,
    /// The peers that get the second chain.
    deceived_peers: Vec<BankId>,
    replacements: Replacements,
}

impl EquivocatingLeader {
    pub fn new(mut context: Context) -> Self {
        let mut deceived_peers = context.peers.clone();
        deceived_peers.rotate_left(context.random.random_range(0..context.peers.len()));
        deceived_peers.truncate(context.peers.len() / 2);
        Self { context, deceived_peers, replacements: Replacements::default() }
    }

    /// The first replacement of a view adds a read marker, which changes the block hash but not
    /// the execution. Its descendants also omit all items, so both chains execute correctly.
    fn replace_message(&mut self, message: &mut Message) {
        // A block that this node only passes on has the signature of another leader.
        if let Some(real) = find_proposal(message)
            && real.signature == self.context.sign_header(&real.header)
            && !self.replacements.is_replaced(real.header.compute_hash())
        {
            let markers = vec![self.context.generate_hash()];
            self.replacements.insert_block(&self.context, real, markers, true);
        }
        self.replacements.replace_outgoing(&self.context, message);
    }
}

impl Interceptor for EquivocatingLeader {
    fn handle_message(&mut self, _now: Now, mut message: Routed, routed: &mut Vec<Routed>) {
        match &mut message {
            Routed::Outgoing { recipient, message } if self.deceived_peers.contains(recipient) => {
                self.replace_message(message)
            }
            Routed::Outgoing { .. } => {}
            Routed::Incoming { message, .. } => self.replacements.restore_incoming(message),
        }
        routed.push(message);
    }

    fn poll(&mut self, _now: Now, _get_status: &dyn Fn() -> NodeStatus, _routed: &mut Vec<Routed>) -> u64 {
        NO_DEADLINE
    }
}
