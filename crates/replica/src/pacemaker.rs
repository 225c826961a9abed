//! Decides when to leave a view. It affects progress only: the signer alone guards safety.
//!
//! A voter first complains, which binds nobody and expires. It signs a timeout, and so stops voting
//! in the view, only when f + 1 voters or the leader itself want to leave.

use meridel_consensus::{Fence, compute_leader};
use meridel_types::{BankId, SignerSet, TimeoutCertificate, Verified, compute_proof_key};

use crate::{
    Fallible, Message, Replica, Store,
    log::Record,
    state::{Complaint, ViewState},
};

const MAX_MEASURED_ALLOWANCE_US: u64 = 2_000_000;
/// The timeout doubles after this many views in which it expired. See `extend_backoff`.
const VIEWS_PER_DOUBLING: u32 = 4;
const MAX_DOUBLING_COUNT: u32 = 4;
const BACKOFF_PER_DOUBLING: u32 = 1 << 16;
const BYTES_PER_ALLOWED_US: u64 = 4;
const LOAD_MEMORY_US: u64 = 2_000_000;
/// After a block of this size, a wait is blamed on the load and not on the leader.
const BUSY_BLOCK_BYTES: usize = 64 << 10;
const MIN_HANDOVER_INTERVAL_US: u64 = 100_000;
const MAX_HANDOVER_INTERVAL_US: u64 = 2_000_000;

#[derive(Debug, Default)]
pub(crate) struct Pacemaker {
    /// The bytes in flight at the last peak, and its time.
    peak_load: (u64, u64),
    /// The last complaint that this node sent.
    pub own_complaint: Option<Complaint>,
    backoff: u32,
    /// When the timer of the current view expired.
    expiry_us: u64,
}

impl<S: Store> Replica<S> {
    /// A leader cannot stretch it, except by the payload that it really sends.
    pub(crate) fn compute_base_timeout_us(&self) -> u64 {
        let measured_us = 4 * self.peers.round_trip_us
            + 4 * self.log.estimate_sync_time_us(self.now.monotonic_us)
            + self.estimate_load_bytes() / BYTES_PER_ALLOWED_US;
        let size_allowance_us = 1000 * self.epoch.membership.get_voter_count().saturating_sub(32) as u64;
        1000 * self.config.settings.min_view_timeout_ms
            + measured_us.min(MAX_MEASURED_ALLOWANCE_US)
            + size_allowance_us
    }

    /// Returns the payload in flight, or what is left of a recent peak. A busy cluster is slow in the
    /// next view too, before any block shows it.
    fn estimate_load_bytes(&self) -> u64 {
        let chain_bytes = self.compute_remaining_peak_bytes().max(self.chain.compute_byte_count() as u64);
        chain_bytes + self.mempool.get_own_byte_count() as u64 / 4
    }

    fn compute_remaining_peak_bytes(&self) -> u64 {
        let (peak_bytes, peak_us) = self.pacemaker.peak_load;
        peak_bytes * LOAD_MEMORY_US.saturating_sub(self.now.monotonic_us - peak_us) / LOAD_MEMORY_US
    }

    pub(crate) fn is_busy_block(&self, byte_count: usize) -> bool {
        byte_count >= BUSY_BLOCK_BYTES.min(self.config.settings.target_block_bytes)
    }

    pub(crate) fn compute_view_timeout_us(&self) -> u64 {
        self.compute_base_timeout_us()
            << (self.pacemaker.backoff / BACKOFF_PER_DOUBLING).min(MAX_DOUBLING_COUNT)
    }

    /// Returns the interval at which a message to all voters is repeated.
    pub(crate) fn compute_resend_interval_us(&self) -> u64 {
        1000 * self.epoch.membership.get_voter_count().max(100) as u64
    }

    /// Runs after a commit in the current view.
    pub(crate) fn restart_view_timer(&mut self) {
        let now_us = self.now.monotonic_us;
        let is_quick = |since_us: u64| now_us - since_us < self.compute_base_timeout_us() / 2;
        // The first blocks of a view are quick even under overload, so they prove nothing.
        let is_established = now_us - self.view.started_us >= 2 * self.compute_view_timeout_us();
        if is_established && !self.view.has_overdue_work && self.view.waiting_since_us.is_some_and(is_quick) {
            self.pacemaker.backoff = 0;
        }
        let has_uncommitted =
            self.chain.get_blocks().any(|block| block.proposal.header.view == self.view.number);
        self.view.waiting_since_us = has_uncommitted.then_some(now_us);
    }

    pub(crate) fn handle_complaint(&mut self, sender: BankId, through_view: u64) {
        if let Some(voter) = self.epoch.membership.find_index(sender)
            && through_view >= self.view.number
        {
            self.epoch.complaints.insert(voter, Complaint { through_view, time_us: self.now.monotonic_us });
            self.due.view_review = true;
        }
    }

    pub(crate) fn handle_handover_request(&mut self, sender: BankId, fence: u64) {
        let now_us = self.now.monotonic_us;
        if (self.view.number..=self.view.number + 1).contains(&fence)
            && self.epoch.handover_view < Some(fence)
            && self.epoch.membership.find_index(sender).is_some()
            && let Some(peer) = self.peers.by_bank.get_mut(&sender)
            && now_us >= peer.handover_backoff.until_us
        {
            peer.handover_backoff.extend(now_us, MIN_HANDOVER_INTERVAL_US, MAX_HANDOVER_INTERVAL_US);
            self.epoch.handover_view = Some(fence);
            self.due.view_review = true;
            self.count_event("handovers");
        }
    }

    pub(crate) fn review_view(&mut self) -> Fallible {
        let chain_bytes = self.chain.compute_byte_count() as u64;
        if chain_bytes >= self.compute_remaining_peak_bytes() {
            self.pacemaker.peak_load = (chain_bytes, self.now.monotonic_us);
        }
        self.build_opener()?;
        if self.epoch.signer.get_index().is_none() {
            return Ok(());
        }
        self.request_handover();
        self.send_complaint();
        let signer = &self.epoch.signer;
        if !signer.has_timed_out()
            && !signer.has_lost_data()
            && !self.is_recovering()
            && self.is_view_abandoned()
        {
            self.epoch.signer.begin_timeout(self.view.number);
            self.append_record(&Record::Timeout { view: self.view.number })?;
            self.log.is_sync_needed = true;
            self.count_event("timeouts");
        }
        self.send_timeout();
        Ok(())
    }

    pub(crate) fn is_view_abandoned(&self) -> bool {
        let max_age_us = 3 * self.compute_resend_interval_us();
        let mut voters: SignerSet = self.epoch.timeouts.collect_voters(self.view.number);
        for (&voter, complaint) in &self.epoch.complaints {
            if complaint.through_view >= self.view.number
                && self.now.monotonic_us < complaint.time_us + max_age_us
            {
                voters.insert(voter);
            }
        }
        let membership = &self.epoch.membership;
        voters.count() > membership.get_fault_bound().into()
            || voters.contains(compute_leader(membership, self.view.number))
    }

    fn request_handover(&mut self) {
        let (view, now_us) = (self.view.number, self.now.monotonic_us);
        if let Fence::Set { view: fence, .. } = self.epoch.signer.get_fence()
            && view <= fence
            && self.view.next_handover_request_us.is_none_or(|next_us| now_us >= next_us)
        {
            let (mut recipients, mut delay_us) =
                (self.epoch.other_voters.clone(), self.compute_resend_interval_us());
            // Correct leaders step down by themselves, which spares a complaint from every voter.
            if self.is_large_cluster() && self.view.next_handover_request_us.is_none() {
                recipients.retain(|bank| (view..=fence).any(|view| self.epoch.find_leader(view) == *bank));
                delay_us = 3 * self.compute_base_timeout_us();
            }
            if !self.is_large_cluster() || self.view.next_handover_request_us.is_some() {
                self.epoch.handover_view = self.epoch.handover_view.max(Some(fence));
            }
            self.view.next_handover_request_us = Some(now_us + delay_us);
            self.send_message(
                recipients,
                Message::HandoverRequest { epoch: self.epoch.membership.get_epoch(), fence },
            );
        }
    }

    fn send_complaint(&mut self) {
        let (view, now_us) = (self.view.number, self.now.monotonic_us);
        let timeout_us = self.compute_base_timeout_us();
        // Many restarts then share one handover, and batches commit between handovers.
        let is_postponed = self.is_large_cluster()
            && self.view.first_entry_us.is_some_and(|since_us| now_us < since_us + timeout_us);
        let handover_view = self.epoch.handover_view.filter(|fence| *fence >= view && !is_postponed);
        let Some(cause) = handover_view.map(|_| "handover").or_else(|| self.find_cause_to_leave()) else {
            return;
        };
        let first_view = handover_view.unwrap_or(view);
        let fault_bound = self.epoch.membership.get_fault_bound().into();
        let next_leaders = (first_view + 1..).map(|view| self.epoch.find_leader(view)).take(fault_bound);
        let through_view = first_view
            + next_leaders.take_while(|leader| self.is_suspected(*leader, timeout_us)).count() as u64;
        // The timeout says as much, and reaches every voter unless the view ends soon.
        if self.is_large_cluster()
            && self.epoch.signer.has_timed_out()
            && through_view == view
            && !self.is_leader()
        {
            return;
        }
        let resend_us = self.compute_resend_interval_us();
        if self
            .pacemaker
            .own_complaint
            .is_none_or(|sent| through_view > sent.through_view || now_us >= sent.time_us + resend_us)
        {
            if self.pacemaker.own_complaint.is_none_or(|sent| sent.through_view < view) {
                tracing::info!(view, leader = %self.view.leader, cause, timeout_us, "asking for a new leader");
            }
            self.pacemaker.own_complaint = Some(Complaint { through_view, time_us: now_us });
            self.send_to_voters(Message::Complaint {
                epoch: self.epoch.membership.get_epoch(),
                through_view,
            });
            self.handle_complaint(self.config.bank, through_view);
            self.count_event("complaints");
        }
    }

    fn find_cause_to_leave(&mut self) -> Option<&'static str> {
        let now_us = self.now.monotonic_us;
        let term_us = 1000 * self.config.settings.leader_term_ms;
        let leading_us = self.view.first_entry_us.map_or(0, |since_us| now_us - since_us);
        if self.is_leader() {
            return (!self.can_lead() || leading_us > term_us).then_some("this node gives up the lead");
        }
        if self.is_recovering() || self.chain.is_detached() {
            return None;
        }
        let timeout_us = self.compute_view_timeout_us();
        let has_expired = self.view.has_overdue_work
            || self.view.waiting_since_us.is_some_and(|since_us| now_us >= since_us + timeout_us);
        if has_expired && !std::mem::replace(&mut self.view.has_timer_expired, true) {
            self.pacemaker.expiry_us = now_us;
            // If the next leaders are silent too, one more timeout reveals all of them.
            for offset in 1..=u64::from(self.epoch.membership.get_fault_bound()).min(16) {
                self.send_ping(self.epoch.find_leader(self.view.number + offset));
            }
        }
        let causes = [
            (self.view.has_overdue_work, "overdue work"),
            (has_expired, "no commit"),
            (self.view.has_invalid_proposal, "invalid block"),
            (leading_us > term_us + timeout_us, "the term is over"),
            (self.is_suspected(self.view.leader, timeout_us), "the leader is unreachable or guilty"),
        ];
        causes.into_iter().find_map(|(applies, cause)| applies.then_some(cause))
    }

    pub(crate) fn is_suspected(&self, bank: BankId, timeout_us: u64) -> bool {
        let Some(peer) = self.peers.by_bank.get(&bank) else { return false };
        // With more than f proofs waiting, skipping the guilty could skip every leader.
        let is_guilty = self.mempool.contains_key(&compute_proof_key(bank))
            && self.mempool.get_proof_count() <= self.epoch.membership.get_fault_bound().into();
        is_guilty
            || !peer.is_connected
            || self.now.monotonic_us < peer.restoring_until_us
            || peer.silent_since_us.is_some_and(|since_us| self.now.monotonic_us >= since_us + timeout_us)
    }

    /// A quick view change under a light load shows that the leader was slow and the network was not.
    /// Up to f faulty
    /// leaders can follow each other, so such views must not double the timeout more than twice.
    fn extend_backoff(&mut self) {
        let is_quick = self.now.monotonic_us - self.pacemaker.expiry_us < self.compute_base_timeout_us() / 2;
        let faulty_view_count = if is_quick && !self.view.has_busy_block {
            u32::from(self.epoch.membership.get_fault_bound()) / 2
        } else {
            0
        };
        let step = BACKOFF_PER_DOUBLING.div_ceil(VIEWS_PER_DOUBLING.max(faulty_view_count));
        self.pacemaker.backoff = self.pacemaker.backoff.saturating_add(step);
    }

    /// Resets the view's state if the signer has entered a new view.
    pub(crate) fn follow_view(&mut self, opener: Option<&Verified<TimeoutCertificate>>) {
        if self.epoch.signer.get_view() == self.view.number {
            return;
        }
        if self.view.has_timer_expired {
            self.extend_backoff();
        } else if self.view.first_entry_us.is_some() {
            // A view that is handed over early never lasts long enough to reset the backoff.
            self.pacemaker.backoff =
                self.pacemaker.backoff.saturating_sub(BACKOFF_PER_DOUBLING / VIEWS_PER_DOUBLING);
        }
        self.count_event(if opener.is_some() { "view_changes" } else { "views_entered_by_certificate" });
        self.epoch.opener = opener.cloned();
        self.view = ViewState::new(&self.epoch, self.now.monotonic_us);
        self.epoch.tally.prune_below(self.compute_tally_floor());
        self.epoch.timeouts.prune_below(self.view.number);
        self.start_view();
    }

    pub(crate) fn start_view(&mut self) {
        tracing::debug!(epoch = self.epoch.membership.get_epoch(), view = self.view.number, leader = %self.view.leader, "entered a view");
        self.mempool.rewind_queues(self.is_leader());
        (self.due.deferred_retry, self.due.view_review, self.due.prepare_votes) = (true, true, true);
    }
}
