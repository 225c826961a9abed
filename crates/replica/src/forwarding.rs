//! Sends work to the leader, and to every voter once the leader has left it out for too long.

use meridel_types::{BankId, VoterIndex};

use crate::{
    Fallible, Message, Replica, Store, Work,
    mempool::{Class, Overdue, QueueId},
};

const TARGET_FORWARD_BYTES: usize = 256 << 10;
const MAX_DETOUR_BYTES: usize = 64 << 10;

/// In a large cluster, a node forwards batches at most twice for each block.
const FORWARD_INTERVAL_PER_VOTER_US: u64 = 75;
const MAX_RELAYED_BYTES: usize = 8 << 10;

/// The state of one view in a large cluster.
#[derive(Debug, Default)]
pub(crate) struct Forwarding {
    next_forward_us: u64,
    has_used_relay: bool,
    has_relay_failed: bool,
    /// When this node may next send overdue work to every voter.
    next_broadcast_us: u64,
}

impl<S: Store> Replica<S> {
    /// Forwards what is due, and returns when more is.
    pub(crate) fn forward_work(&mut self) -> Option<u64> {
        let (leader, now_us) = (self.view.leader, self.now.monotonic_us);
        if !self.peers.is_connected(leader) {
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
            || self.mempool.get_own_byte_count() > MAX_RELAYED_BYTES
            || self.mempool.is_watching_for_peers()
        {
            return None;
        }
        let group_size = self.epoch.membership.get_voter_count().div_ceil(self.choose_relay_count(0).max(1));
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
    fn check_forward_relay(&mut self, timeout_us: u64) {
        let forwarding = &mut self.view.forwarding;
        if forwarding.has_used_relay
            && !forwarding.has_relay_failed
            && let Some(arrival_us) = self.mempool.find_oldest_own_arrival_us()
            && self.now.monotonic_us >= arrival_us.max(self.view.started_us) + timeout_us / 2
        {
            forwarding.has_relay_failed = true;
            self.mempool.rewind_queues(false);
            self.count_event("failed_forward_relays");
        }
    }

    /// Only the first of a queue goes to every voter, so a leader that ignores this node would order
    /// one item per timeout and never be replaced. One random voter watches the following ones.
    fn forward_through_peer(&mut self, queue_id: QueueId) {
        let work = self.mempool.collect_successors(queue_id, MAX_DETOUR_BYTES);
        let offset = self.draw_index(self.epoch.other_voters.len());
        let voters = &self.epoch.other_voters;
        let mut candidates = voters.iter().copied().cycle().skip(offset).take(voters.len());
        if let Some(peer) = candidates.find(|&bank| bank != self.view.leader && self.peers.is_connected(bank))
            && !work.is_empty()
        {
            self.send_to(peer, Message::Forward { work, is_overdue: true });
        }
    }

    /// Only work that can be ordered now is overdue, and its timer restarts in each view.
    pub(crate) fn escalate_overdue_work(&mut self) -> Fallible {
        let (now_us, timeout_us) = (self.now.monotonic_us, self.compute_overdue_timeout_us());
        self.view.has_overdue_work = false;
        self.check_forward_relay(timeout_us);
        if now_us < self.view.started_us + timeout_us || self.is_recovering() || self.chain.is_detached() {
            return Ok(());
        }
        let mut own_work = Vec::new();
        for Overdue { queue_id, first, is_escalation_due } in
            self.mempool.collect_overdue(now_us, timeout_us, self.compute_view_timeout_us())
        {
            if queue_id.get_class() == Class::Batch && self.chain.ledger.is_halted() {
                continue;
            }
            if is_escalation_due {
                if let Work::Item(item) = &first
                    && !self.recheck_item(item)?
                {
                    // Its successors are often invalid too, as when a date window has closed.
                    for item in self.mempool.collect_queue_items(queue_id) {
                        self.recheck_item(&item)?;
                    }
                    continue;
                }
                // The forward may have been lost.
                if !self.is_leader() {
                    self.mempool.rewind_queue(queue_id);
                }
                if queue_id.source.bank == self.config.bank {
                    own_work.push((queue_id, first));
                }
            }
            self.view.has_overdue_work = true;
        }
        self.broadcast_overdue_work(own_work, timeout_us);
        Ok(())
    }

    /// In a large cluster one round of all queues takes several blocks, and more under a backlog.
    fn compute_overdue_timeout_us(&self) -> u64 {
        let factor = match (self.is_large_cluster(), self.view.has_busy_block) {
            (false, _) => 1,
            (true, false) => 2,
            (true, true) => 4,
        };
        factor * self.compute_view_timeout_us()
    }

    fn broadcast_overdue_work(&mut self, mut work: Vec<(QueueId, Work)>, timeout_us: u64) {
        if self.is_large_cluster() && !work.is_empty() {
            // When every node has overdue work, more broadcasts would delay the next leader too.
            if self.now.monotonic_us < self.view.forwarding.next_broadcast_us {
                return;
            }
            self.view.forwarding.next_broadcast_us = self.now.monotonic_us + timeout_us;
            work = vec![work.swap_remove(self.draw_index(work.len()))];
        }
        for (queue_id, first) in work {
            self.send_to_voters(Message::Forward { work: vec![first], is_overdue: true });
            self.count_event("overdue_broadcasts");
            self.forward_through_peer(queue_id);
        }
    }

    fn draw_index(&mut self, count: usize) -> usize {
        let nonce = self.generate_nonce().0;
        usize::from(u16::from_le_bytes([nonce[0], nonce[1]])) % count
    }
}
