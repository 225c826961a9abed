//! Sends watched work to the leader.

use foldhash::HashSet;
use meridel_types::{BankId, Hash, Item, VoterIndex};

use crate::{Message, Replica, Store, chain::get_block_key, mempool::Class};

const TARGET_FORWARD_BYTES: usize = 32 << 10;
/// In a large cluster, a node forwards batches at most twice for each block.
const FORWARD_INTERVAL_PER_VOTER_US: u64 = 75;
const MAX_RELAYED_BYTES: usize = 8 << 10;

/// The state of one view.
#[derive(Debug, Default)]
pub(crate) struct Forwarding {
    /// The items of certified blocks, which a new leader extends and need not be sent.
    certified_keys: HashSet<Hash>,
    next_forward_us: u64,
    has_used_relay: bool,
    has_relay_failed: bool,
}

impl<S: Store> Replica<S> {
    pub(crate) fn restart_forwarding(&mut self) {
        let branch = self.chain.get_branch(get_block_key(self.epoch.signer.get_highest()));
        let items = branch.flat_map(|block| &block.proposal.payload.items);
        self.view.forwarding.certified_keys = items.map(Item::compute_key).collect();
        self.mempool.rewind_queues(self.is_leader());
    }

    /// Forwards what is due, and returns when more is.
    pub(crate) fn forward_work(&mut self) -> Option<u64> {
        let (leader, now_us) = (self.view.leader, self.now.monotonic_us);
        if !self.peers.is_connected(leader) || !self.mempool.has_watched_work() {
            return None;
        }
        if !self.is_large_cluster() {
            self.forward_classes(&[Class::Control, Class::Batch], leader);
            return None;
        }
        self.forward_classes(&[Class::Control], leader);
        if !self.mempool.has_unsent_work(Class::Batch) {
            return None;
        }
        if now_us < self.view.forwarding.next_forward_us {
            return Some(self.view.forwarding.next_forward_us);
        }
        let voter_count = self.epoch.membership.get_voter_count() as u64;
        self.view.forwarding.next_forward_us = now_us + FORWARD_INTERVAL_PER_VOTER_US * voter_count;
        let recipient = self.choose_forward_relay().unwrap_or(leader);
        self.forward_classes(&[Class::Batch], recipient);
        None
    }

    fn forward_classes(&mut self, classes: &[Class], recipient: BankId) {
        let is_overdue = recipient != self.view.leader;
        let (mut work, mut byte_count) = (Vec::new(), 0);
        for &class in classes {
            while let Some(next) = self.mempool.take_unsent_work(class) {
                // If the leader extends a lower certificate, a retry sends the item after all.
                let certified_keys = &mut self.view.forwarding.certified_keys;
                if !certified_keys.is_empty() && certified_keys.remove(&next.compute_key()) {
                    continue;
                }
                byte_count += next.compute_encoded_length();
                work.push(next);
                if byte_count >= TARGET_FORWARD_BYTES {
                    self.send_to(recipient, Message::Forward { work: std::mem::take(&mut work), is_overdue });
                    byte_count = 0;
                }
            }
        }
        if !work.is_empty() {
            self.send_to(recipient, Message::Forward { work, is_overdue });
        }
    }

    /// Nodes with little work share a voter that watches it and forwards it with its own, because
    /// a leader's time goes into the number of messages more than into their size.
    fn choose_forward_relay(&mut self) -> Option<BankId> {
        if self.view.forwarding.has_relay_failed
            || self.mempool.count_watched_bytes() > MAX_RELAYED_BYTES
            || self.mempool.is_watching_for_peers()
        {
            return None;
        }
        let group_size = self.epoch.membership.get_voter_count().div_ceil(self.get_relay_count().max(1));
        let group_start = usize::from(self.epoch.signer.get_index()?) / group_size * group_size;
        // The first members of a group relay the blocks.
        let offset = group_size - 1 - self.view.number as usize % group_size.div_ceil(2);
        let index = (group_start + offset).min(self.epoch.membership.get_voter_count() - 1);
        let relay =
            Some(self.epoch.get_bank(index as VoterIndex)).filter(|bank| self.peers.is_connected(*bank));
        self.view.forwarding.has_used_relay |= relay.is_some();
        relay
    }

    /// Gives up a relay before its delay can count against the leader.
    pub(crate) fn abandon_forward_relay(&mut self) {
        let forwarding = &mut self.view.forwarding;
        if forwarding.has_used_relay && !std::mem::replace(&mut forwarding.has_relay_failed, true) {
            self.mempool.rewind_queues(false);
            self.count_event("failed_forward_relays");
        }
    }
}
