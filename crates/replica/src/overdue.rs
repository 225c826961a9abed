//! Times the work that this node watches, which reveals a slow or a censoring leader.
//!
//! A backlog is not censorship. Late work is *starved* only if no batch of its debtor commits, and only
//! then goes to the other voters. Otherwise it adds no traffic, and counts against the leader slowly.

use crate::{
    Fallible, Message, Replica, Store, Work,
    leader::HIGH_BYTES_PER_S,
    mempool::{Class, Head, QUANTUM_BYTES},
    uplink::Traffic,
};

const SECOND_US: u64 = 1_000_000;
/// A follower cannot measure the leader's processor or disk, so it expects no leader to order more.
const MAX_EXPECTED_BYTES_PER_S: usize = 3 * HIGH_BYTES_PER_S;
/// A round may take this many times its time on the link: with small blocks, a correct leader orders
/// a third of what its link allows, and the estimate of a link that has just slowed is too high.
const ROUND_TOLERANCE: usize = 5;
const MIN_DETOUR_BYTES: usize = 4 << 10;
const MAX_DETOUR_BYTES: usize = 64 << 10;
/// A longer gap between two reviews is this node's own pause.
const MAX_STEP_US: u64 = 20_000;
/// Starved work counts this many times as much as other late work, which a new leader also inherits.
const STARVED_WEIGHT: u64 = 5;
/// Lateness fades this many times more slowly than it grows.
const FADE_DIVISOR: u64 = 16;
/// The backoff falls by a step for this much time in which work is not late without it.
const RECOVERY_STEP_US: u64 = 500_000;

/// The state of one view.
#[derive(Debug, Default)]
pub(crate) struct Lateness {
    /// The weighted time for which some work has been late, less what has faded.
    late_us: u64,
    /// The time for which this node has complained without a pause, or been on time.
    overdue_us: u64,
    on_time_us: u64,
    reviewed_us: u64,
    needs_handover: bool,
    /// When this node may next send work to every voter.
    next_broadcast_us: u64,
}

impl Lateness {
    pub fn is_overdue(&self) -> bool {
        self.overdue_us > 0
    }

    /// Returns true if work was late at the last review, by the timeout without its backoff.
    pub fn was_late(&self) -> bool {
        self.on_time_us == 0 && self.reviewed_us > 0
    }

    /// Returns true if too few other voters share this node's complaint.
    pub fn needs_handover(&self) -> bool {
        self.needs_handover
    }
}

impl<S: Store> Replica<S> {
    fn compute_wait_us(&self, head: &Head) -> u64 {
        self.now.monotonic_us - head.arrival_us.max(self.view.started_us)
    }

    fn compute_unserved_us(&self, head: &Head) -> u64 {
        self.compute_wait_us(head).min(self.now.monotonic_us - head.served_us)
    }

    fn is_starved(&self, head: &Head, wait_us: u64) -> bool {
        let unserved_us = self.compute_unserved_us(head);
        unserved_us >= wait_us && unserved_us >= wait_us + self.estimate_round_us(head)
    }

    /// A fair leader serves every other debtor once before `head`. Returns the time that this node's link
    /// allows for the part of that round which has committed while the debtor of `head` has had nothing.
    fn estimate_round_us(&self, head: &Head) -> u64 {
        let ordered_bytes = self.mempool.get_service().estimate_ordered_bytes(SECOND_US);
        // A ledger that leaves the link nearly idle has no round to wait for.
        if head.queue_id.get_class() != Class::Batch
            || 2 * ROUND_TOLERANCE * ordered_bytes < self.estimate_link_capacity()
        {
            return 0;
        }
        let max_bytes = head.work.compute_encoded_length() + QUANTUM_BYTES;
        let byte_count = self
            .mempool
            .get_service()
            .count_round_bytes(self.now.monotonic_us - self.compute_unserved_us(head), max_bytes);
        self.uplink.estimate_duration_us(ROUND_TOLERANCE * byte_count * self.count_block_copies())
    }

    /// Returns the first work of each watched queue that can be ordered now and has waited for `wait_us`.
    fn collect_waiting_heads(&mut self, wait_us: u64, retry_interval_us: u64) -> Fallible<Vec<Head>> {
        loop {
            let is_waiting = |head: &Head| {
                let is_halted = head.queue_id.get_class() != Class::Control && self.chain.ledger.is_halted();
                !is_halted && self.compute_wait_us(head) >= wait_us
            };
            let heads: Vec<_> = self.mempool.get_watched_heads().filter(is_waiting).collect();
            let held_count = self.mempool.get_count();
            for head in &heads {
                // Proofs and motions cost signature checks.
                let is_due = head.queue_id.get_class() != Class::Control
                    || self.now.monotonic_us >= head.retried_us + retry_interval_us;
                if let Work::Item(item) = &head.work
                    && is_due
                {
                    self.recheck_item(item)?;
                }
            }
            if self.mempool.get_count() == held_count {
                return Ok(heads);
            }
        }
    }

    /// Returns the batch bytes a second that this node's link would allow it as the leader.
    fn estimate_link_capacity(&self) -> usize {
        (self.uplink.estimate_bytes(SECOND_US) / self.count_block_copies()).min(MAX_EXPECTED_BYTES_PER_S)
    }

    /// With votes and a short queue, a correct leader orders about two thirds of what its link would allow.
    /// One that orders half of that on this node's link is not worth replacing.
    fn is_link_full(&self) -> bool {
        3 * self.mempool.get_service().estimate_ordered_bytes(SECOND_US) >= self.estimate_link_capacity()
    }

    /// The estimate is in doubt if work is late on a link that is not full, or the ledger orders more than it allows.
    fn measure_link(&mut self, has_late_work: bool) {
        if self.is_recovering() || self.epoch.signer.get_index().is_none() {
            return;
        }
        let is_exceeded =
            self.mempool.get_service().estimate_ordered_bytes(SECOND_US) > 2 * self.estimate_link_capacity();
        let is_in_doubt = match self.is_link_full() {
            true => self.uplink.is_reduced() && is_exceeded,
            false => self.uplink.is_reduced() || has_late_work,
        };
        let needs_estimate = is_in_doubt || self.may_gain_direct_route();
        if self.uplink.is_measurement_due(needs_estimate, self.now.monotonic_us) {
            let voters = Vec::from_iter(
                self.epoch.other_voters.iter().copied().filter(|bank| self.peers.is_connected(*bank)),
            );
            self.uplink.measure_link(voters, self.now.monotonic_us, &mut self.outputs);
        }
    }

    /// A full link has a queue, which doubles `limit_us`, and lets a debtor that gets its share wait.
    fn is_late(&self, head: &Head, limit_us: u64) -> bool {
        let wait_us = self.compute_wait_us(head).saturating_sub(self.estimate_round_us(head));
        let has_share = || {
            head.queue_id.get_class() == Class::Batch
                && self.mempool.get_service().has_fair_share(head.queue_id.owner)
        };
        // A peer can fill a debtor's queue at the leader, so this node expects only that the queue moves.
        let is_slow_allowed = head.source != self.config.bank && !self.is_starved(head, limit_us);
        wait_us >= limit_us
            && !is_slow_allowed
            && (!self.is_link_full()
                || self.is_starved(head, 2 * limit_us)
                || (wait_us >= 2 * limit_us && !has_share()))
    }

    /// Only work that can be ordered now is overdue, and its timer restarts in each view.
    pub(crate) fn review_waiting_work(&mut self) -> Fallible {
        let now_us = self.now.monotonic_us;
        let step_us =
            (now_us - std::mem::replace(&mut self.view.lateness.reviewed_us, now_us)).clamp(1, MAX_STEP_US);
        // In a large cluster, work and votes pass through relays.
        let base_us = self.compute_base_timeout_us() * if self.is_large_cluster() { 2 } else { 1 };
        let timeout_us = base_us * self.pacemaker.work_backoff.get_factor();
        let (base_limit_us, limit_us) = (base_us * 3 / 5, timeout_us * 3 / 5);
        let heads = match self.is_recovering() || self.chain.is_detached() {
            true => Vec::new(),
            false => self.collect_waiting_heads(base_us * 2 / 5, base_us)?,
        };
        if heads.iter().any(|head| head.source == self.config.bank) {
            self.abandon_forward_relay();
        }
        let (large, mut heads): (Vec<_>, Vec<_>) =
            heads.into_iter().partition(|head| head.queue_id.get_class() == Class::LargeBatch);
        let is_large_batch_late = large.iter().any(|head| self.is_large_batch_late(head, timeout_us));
        heads.retain(|head| self.compute_wait_us(head) >= base_limit_us);
        self.measure_link(!heads.is_empty());
        self.repeat_work(&heads, base_us);
        let is_on_time = !heads.iter().any(|head| self.is_late(head, base_limit_us));
        heads.retain(|head| self.is_late(head, limit_us));
        let is_own_late = heads.iter().any(|head| head.queue_id.owner == self.config.bank);
        let (starved, slow): (Vec<_>, Vec<_>) =
            heads.into_iter().partition(|head| self.is_starved(head, limit_us));

        // Work that is starved from its arrival on is overdue after one timeout.
        let tolerance_us = STARVED_WEIGHT * (timeout_us - limit_us);
        let has_committed = self.chain.root.get_rank().view == self.view.number;
        let lateness = &mut self.view.lateness;
        let weight = if starved.is_empty() { u64::from(!slow.is_empty()) } else { STARVED_WEIGHT };
        let faded_us = if weight == 0 { step_us / FADE_DIVISOR } else { 0 };
        lateness.late_us = (lateness.late_us + weight * step_us).saturating_sub(faded_us).min(tolerance_us);
        let is_overdue = weight > 0 && lateness.late_us == tolerance_us;
        lateness.overdue_us = if is_overdue { lateness.overdue_us + step_us } else { 0 };
        lateness.needs_handover = is_large_batch_late || (is_own_late && lateness.overdue_us >= timeout_us);
        let recovered_count = lateness.on_time_us / RECOVERY_STEP_US;
        lateness.on_time_us = if is_on_time { lateness.on_time_us + step_us } else { 0 };
        if has_committed && lateness.on_time_us / RECOVERY_STEP_US > recovered_count {
            self.pacemaker.work_backoff.reduce();
        }
        if is_overdue {
            self.broadcast_starved_work(starved, timeout_us);
        }
        Ok(())
    }

    /// The leader may have dropped the first of a queue, as when it could not be ordered yet. The rest is
    /// sent again only if none of it commits.
    fn repeat_work(&mut self, heads: &[Head], interval_us: u64) {
        let (now_us, leader) = (self.now.monotonic_us, self.view.leader);
        for head in heads.iter().filter(|head| now_us >= head.retried_us + interval_us) {
            self.mempool.record_retry(head.queue_id, now_us);
            if self.is_leader()
                || self.uplink.is_stalled(leader, now_us)
                || self.uplink.has_queued(Traffic::Work, leader)
            {
                continue;
            }
            if self.is_starved(head, interval_us) {
                self.mempool.rewind_queue(head.queue_id);
            } else {
                self.send_to(leader, Message::Forward { work: vec![head.work.clone()], is_overdue: false });
            }
        }
    }

    /// Sends the first of a queue to every voter, who then watch it too. A leader that ignores this node
    /// would thus order one item per timeout, so one random voter watches the following ones.
    fn broadcast_starved_work(&mut self, mut heads: Vec<Head>, timeout_us: u64) {
        let now_us = self.now.monotonic_us;
        heads.retain(|head| head.source == self.config.bank);
        if heads.is_empty() || now_us < self.view.lateness.next_broadcast_us {
            return;
        }
        self.view.lateness.next_broadcast_us = now_us + timeout_us;
        // Clients choose the debtors of the other queues, so only one of those is sent at a time.
        let own_count = heads.iter().filter(|head| head.queue_id.owner == self.config.bank).count();
        heads.sort_by_key(|head| (head.queue_id.owner != self.config.bank, head.arrival_us));
        heads.truncate(own_count + 1);
        let mut voters = self.epoch.other_voters.clone();
        voters.retain(|bank| {
            self.peers.is_connected(*bank) && !self.uplink.has_queued(Traffic::Background, *bank)
        });
        let watchers: Vec<_> = voters.iter().copied().filter(|bank| *bank != self.view.leader).collect();
        for head in heads {
            let message = Message::Forward { work: vec![head.work], is_overdue: true };
            self.uplink.enqueue_message(Traffic::Background, &voters, &message, now_us);
            self.count_event("overdue_broadcasts");
            // These batches can no longer be refused, and the link's estimate may be out of date.
            let ordered_bytes = self.mempool.get_service().estimate_demand_bytes(timeout_us / 8);
            let max_bytes = MAX_DETOUR_BYTES
                .min(self.uplink.estimate_bytes(timeout_us / 16))
                .min(MIN_DETOUR_BYTES + ordered_bytes);
            let work = self.mempool.collect_successors(head.queue_id, max_bytes);
            if !work.is_empty() && !watchers.is_empty() {
                let nonce = self.generate_nonce().0;
                let watcher =
                    watchers[usize::from(u16::from_le_bytes([nonce[0], nonce[1]])) % watchers.len()];
                let message = Message::Forward { work, is_overdue: true };
                self.uplink.enqueue_message(Traffic::Background, &[watcher], &message, now_us);
            }
        }
    }
}
