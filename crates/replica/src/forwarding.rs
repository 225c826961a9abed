//! Sends work to the leader, and to every voter once the leader has left it out for too long.

use crate::{
    Fallible, Message, Replica, Store, Work,
    mempool::{Class, Overdue, QueueId},
};

const TARGET_FORWARD_BYTES: usize = 256 << 10;
const MAX_DETOUR_BYTES: usize = 64 << 10;

impl<S: Store> Replica<S> {
    pub(crate) fn forward_work(&mut self) {
        if !self.peers.is_connected(self.view.leader) {
            return;
        }
        let (mut work, mut byte_count) = (Vec::new(), 0);
        for class in [Class::Control, Class::Batch] {
            while let Some(next) = self.mempool.take_unsent_work(class) {
                byte_count += next.compute_encoded_length();
                work.push(next);
                if byte_count >= TARGET_FORWARD_BYTES {
                    self.send_to(
                        self.view.leader,
                        Message::Forward { work: std::mem::take(&mut work), is_overdue: false },
                    );
                    byte_count = 0;
                }
            }
        }
        if !work.is_empty() {
            self.send_to(self.view.leader, Message::Forward { work, is_overdue: false });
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
        if now_us < self.view.started_us + timeout_us || self.is_recovering() || self.chain.is_detached() {
            return Ok(());
        }
        let mut own_work = Vec::new();
        for Overdue { queue_id, first, is_escalation_due } in self.mempool.collect_overdue(now_us, timeout_us)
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
            if self.now.monotonic_us < self.view.next_broadcast_us {
                return;
            }
            self.view.next_broadcast_us = self.now.monotonic_us + timeout_us;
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
