//! Decides when to leave a view. It affects progress only: the signer alone guards safety.
//!
//! A voter first complains, which binds nobody and expires. It signs a timeout, and so stops voting
//! in the view, only when f + 1 voters or the leader itself want to leave.

use std::collections::BTreeMap;

use meridel_consensus::Fence;
use meridel_types::{BankId, Rank, SignerSet, TimeoutCertificate, Verified};

use crate::{
    Fallible, Message, Replica, Store,
    data_path::timing::select_reached_value,
    persistence::log::Record,
    state::{Complaint, ViewState},
    view_change::{
        backoff::ViewBackoff,
        handover::{Grant, Handovers, ViewSummary},
        lateness::Lateness,
    },
};

const MAX_MEASURED_ALLOWANCE_US: u64 = 2_000_000;
/// The ledger is busy while blocks with entries commit at most this far apart, on average.
const BUSY_INTERVAL_US: u64 = 100_000;
/// Long enough to clear the backlog of the previous view change.
const MIN_BUSY_TERM_US: u64 = 1_000_000;
/// Without lanes, the time in which a correct leader commits the work that it has been given.
const MIN_TERM_TIMEOUT_COUNT: u64 = 4;
/// A restarted voter waits for the minimum term, and a backoff does not fall while nothing commits, as in a halt.
const MAX_EXTENDED_TERM_US: u64 = 2_000_000;
/// A view change takes about four round trips, so a shorter term would leave little time for blocks.
const MIN_TERM_ROUND_TRIPS: u64 = 16;
const BUSY_BLOCK_COUNT: u64 = 10;
/// A view has stalled if a block stays uncommitted for this long beyond two view timeouts. Voters that hold a
/// slow block thus complain, and back off, first.
const STALL_MARGIN_US: u64 = 1_500_000;

#[derive(Debug, Default)]
pub(crate) struct Pacemaker {
    /// The last complaint that this node sent.
    pub own_complaint: Option<Complaint>,
    pub handovers: Handovers,
    /// The backoffs of the timer for a commit, and of the one for waiting work.
    pub commit_backoff: ViewBackoff,
    pub work_backoff: ViewBackoff,
    pub lateness: Lateness,
    /// The length of the current run of short views, which a failed view begins.
    failed_view_count: u64,
    /// How long each leader's last view has waited for its first cut, whose certificates take long on a slow link.
    first_cut_waits_us: BTreeMap<BankId, u64>,
    /// The median of `first_cut_waits_us`, so that one leader's late cut buys the next ones no time.
    first_cut_us: u64,
    previous_view_started_us: u64,
    /// When a timer of the current view expired.
    expiry_us: u64,
    /// Each block with entries moves this time ahead by `BUSY_INTERVAL_US`.
    busy_until_us: u64,
}

impl Pacemaker {
    /// Returns true if this view follows a failed one, or if a backoff remains.
    pub fn has_recent_failure(&self) -> bool {
        self.failed_view_count > 0
            || self.commit_backoff.get_factor() > 1
            || self.work_backoff.get_factor() > 1
    }

    pub fn record_entries(&mut self, now_us: u64) {
        let limit_us = now_us + 2 * BUSY_BLOCK_COUNT * BUSY_INTERVAL_US;
        self.busy_until_us = limit_us.min(self.busy_until_us.max(now_us) + BUSY_INTERVAL_US);
    }
}

impl<S: Store> Replica<S> {
    /// The timeout follows only what this node measures, so a leader cannot buy time with bytes.
    pub(crate) fn compute_base_timeout_us(&self) -> u64 {
        let (inbound_queue_us, outbound_queue_us) = self.packets.get_median_queues_us();
        // Pings show a new queue only after a round over all voters.
        let round_trip_us =
            self.peers.round_trip_us.max(self.peers.distance_us + inbound_queue_us + outbound_queue_us);
        let measured_us = 4 * (round_trip_us + self.log.estimate_sync_time_us(self.now.monotonic_us));
        let size_allowance_us = 1000 * self.epoch.membership.get_voter_count().saturating_sub(32) as u64;
        1000 * self.config.settings.min_view_timeout_ms
            + measured_us.min(MAX_MEASURED_ALLOWANCE_US)
            + size_allowance_us
    }

    pub(crate) fn compute_view_timeout_us(&self) -> u64 {
        self.compute_base_timeout_us() * self.pacemaker.commit_backoff.get_factor()
    }

    /// Returns the time that the leader may take to propose, early in a view that follows a failed one.
    /// There is none on slow links, or after f failures: of f + 1 leaders one is correct.
    pub(crate) fn find_reduced_limit_us(&self) -> Option<u64> {
        let Pacemaker { failed_view_count, first_cut_us, work_backoff, .. } = &self.pacemaker;
        let timeout_us = self.compute_base_timeout_us();
        let is_reduced = (1..=self.epoch.membership.get_fault_bound().into()).contains(failed_view_count)
            && self.has_lanes()
            && self.is_view_recent()
            && work_backoff.get_factor() == 1
            && *first_cut_us < timeout_us / 6;
        is_reduced.then(|| timeout_us / 8 + self.choose_block_interval_us() + 2 * first_cut_us)
    }

    /// Runs for the first cut of `view`, even if this node has just left that view.
    pub(crate) fn record_first_cut(&mut self, view: u64) {
        let started_us = if view == self.view.number {
            self.view.started_us
        } else {
            self.pacemaker.previous_view_started_us
        };
        let waits_us = &mut self.pacemaker.first_cut_waits_us;
        waits_us.insert(self.epoch.find_leader(view), self.now.monotonic_us - started_us);
        self.pacemaker.first_cut_us =
            select_reached_value(waits_us.values().copied(), waits_us.len() / 2 + 1);
    }

    fn is_view_recent(&self) -> bool {
        self.now.monotonic_us < self.view.started_us + 2 * self.compute_base_timeout_us()
    }

    /// Returns the interval at which a message to all voters is repeated.
    pub(crate) fn compute_resend_interval_us(&self) -> u64 {
        1000 * self.epoch.membership.get_voter_count().max(100) as u64
    }

    /// Runs before a prepare certificate of `view` becomes the highest. With relays, the n copies of a view's
    /// first block, with its justification, can take most of a timeout.
    pub(crate) fn restart_timer_at_first_certificate(&mut self, view: u64) {
        if self.uses_relays()
            && view == self.view.number
            && self.epoch.signer.get_highest().get_rank() < (Rank { view, height: 1 })
        {
            self.view.commit_timer.waiting_since_us = Some(self.now.monotonic_us);
        }
    }

    /// Runs after a commit in the current view.
    pub(crate) fn restart_view_timer(&mut self) {
        let now_us = self.now.monotonic_us;
        let is_within_half_timeout = |since_us: u64| now_us - since_us < self.compute_base_timeout_us() / 2;
        // The first blocks of a view are quick even under overload, so they prove nothing.
        let is_established = now_us - self.view.started_us >= 2 * self.compute_view_timeout_us();
        if is_established && self.view.commit_timer.waiting_since_us.is_some_and(is_within_half_timeout) {
            match self.has_lanes() {
                true => self.pacemaker.commit_backoff = ViewBackoff::default(),
                // The time of a block follows its size, so one quick block says little about the next.
                false => self.pacemaker.commit_backoff.reduce(),
            }
        }
        let oldest = self.chain.get_blocks().find(|block| block.proposal.header.view == self.view.number);
        let oldest_us =
            oldest.map(|block| block.received_us).or(self.pulls.find_oldest_cut_us(self.view.number));
        // Otherwise a leader could keep many blocks waiting, and commit one in each timeout.
        let grace_us = if self.has_lanes() { self.compute_view_timeout_us() / 4 } else { u64::MAX };
        self.view.commit_timer.waiting_since_us =
            oldest_us.map(|since_us| now_us.min(since_us.saturating_add(grace_us)));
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
        if self.epoch.membership.find_index(sender).is_none() {
            // Any number of them may be hostile, so their request only starts the term, as any batch of theirs would.
            if fence == self.view.number && !self.has_lanes() {
                self.view.first_observer_request_us.get_or_insert(self.now.monotonic_us);
            }
        } else if (self.view.number..=self.view.number + 1).contains(&fence) {
            self.pacemaker.handovers.record_request(sender, fence);
            self.due.view_review = true;
        }
    }

    pub(crate) fn handle_handover_grant(&mut self, sender: BankId, requester: BankId, through_view: u64) {
        let is_voter = |bank| self.epoch.membership.find_index(bank).is_some();
        if is_voter(sender) && is_voter(requester) && through_view >= self.view.number {
            self.pacemaker.handovers.record_grant(sender, Grant { requester, through_view });
            self.due.view_review = true;
        }
    }

    fn has_commit_of_view(&self) -> bool {
        self.chain.commit.is_some() && self.chain.root.get_rank().view == self.view.number
    }

    fn summarize_view(&self) -> ViewSummary {
        let now_us = self.now.monotonic_us;
        let mut has_work = self.view.first_entry_us.is_some() || self.has_waiting_work();
        let is_busy = self.pacemaker.busy_until_us >= now_us + BUSY_BLOCK_COUNT * BUSY_INTERVAL_US;
        let mut min_term_us = if is_busy { MIN_BUSY_TERM_US } else { 0 }.max(self.compute_base_timeout_us());
        // Without lanes a view's first block is empty, and after a failure the whole backlog is sent again.
        if !self.has_lanes() && (self.view.first_entry_us.is_none() || self.pacemaker.has_recent_failure()) {
            has_work |= self.view.commit_timer.is_running();
            min_term_us = min_term_us
                .max(MAX_EXTENDED_TERM_US.min(MIN_TERM_TIMEOUT_COUNT * self.compute_view_timeout_us()));
        }
        ViewSummary {
            number: self.view.number,
            leader: self.view.leader,
            is_leading: self.is_leader(),
            fault_bound: self.epoch.membership.get_fault_bound().into(),
            term_us: 1000 * self.config.settings.leader_term_ms,
            // Many restarts thus share one handover, and batches commit between handovers.
            has_min_term_elapsed: self.has_commit_of_view()
                && (!has_work || now_us >= self.view.started_us + min_term_us),
            is_busy,
        }
    }

    pub(crate) fn review_view(&mut self) -> Fallible {
        self.build_timeout_certificate()?;
        if self.epoch.signer.get_index().is_none() {
            // Voters can watch only its small batches.
            if self.view.needs_handover && !self.has_lanes() {
                self.request_handover();
            }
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
            self.packets.expedite_packets();
            self.schedule_acknowledgments();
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
            || voters.contains(self.epoch.find_leader_index(self.view.number))
    }

    /// Asks to move past this node's fence, or past a leader that delays only this node's work.
    fn request_handover(&mut self) {
        let (view, now_us) = (self.view.number, self.now.monotonic_us);
        let fence = match self.epoch.signer.get_fence() {
            Fence::Set { view: fence, .. } if view <= fence => fence,
            _ if self.view.needs_handover && !self.is_leader() => view,
            _ => return,
        };
        if self.view.next_handover_request_us.is_some_and(|next_us| now_us < next_us) {
            return;
        }
        let (mut recipients, mut delay_us) =
            (self.epoch.other_voters.clone(), self.compute_resend_interval_us());
        // Correct leaders step down by themselves, which spares a complaint from every voter.
        if self.uses_relays() && self.view.next_handover_request_us.is_none() {
            recipients.retain(|bank| (view..=fence).any(|view| self.epoch.find_leader(view) == *bank));
            delay_us = 3 * self.compute_base_timeout_us();
        } else {
            self.pacemaker.handovers.record_request(self.config.bank, fence);
        }
        self.view.next_handover_request_us = Some(now_us + delay_us);
        self.send_message(
            recipients,
            Message::HandoverRequest { epoch: self.epoch.membership.get_epoch(), fence },
        );
    }

    /// Sends this node's grant, and returns the last view that a handover ends.
    fn review_handovers(&mut self) -> Option<u64> {
        let (summary, now_us) = (self.summarize_view(), self.now.monotonic_us);
        let grant = self.pacemaker.handovers.decide_grant(&summary, now_us);
        let is_due =
            |(sent, time_us)| Some(sent) != grant || now_us >= time_us + self.compute_resend_interval_us();
        if let Some(grant @ Grant { requester, through_view }) = grant
            && self.view.sent_grant.is_none_or(is_due)
        {
            self.view.sent_grant = Some((grant, now_us));
            self.pacemaker.handovers.record_grant(self.config.bank, grant);
            self.send_to_voters(Message::HandoverGrant {
                epoch: self.epoch.membership.get_epoch(),
                through_view,
                requester,
            });
        }
        let own_view = grant.filter(|_| self.is_leader()).map(|grant| grant.through_view);
        self.pacemaker.handovers.find_agreed_view(&summary).max(own_view)
    }

    pub(crate) fn send_complaint(&mut self) {
        let (view, now_us) = (self.view.number, self.now.monotonic_us);
        let timeout_us = self.compute_base_timeout_us();
        let handover_view = self.review_handovers();
        let own_cause = self.find_cause_to_leave();
        let Some(cause) = own_cause.or(handover_view.map(|_| "handover")) else { return };
        let first_view = handover_view.unwrap_or(view);
        let fault_bound = self.epoch.membership.get_fault_bound().into();
        let next_leaders = (first_view + 1..).map(|view| self.epoch.find_leader(view)).take(fault_bound);
        let through_view = first_view
            + next_leaders.take_while(|leader| self.is_suspected(*leader, timeout_us)).count() as u64;
        // The timeout says as much, and reaches every voter unless the view ends soon.
        if self.uses_relays()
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
                self.add_to_counter("handovers", handover_view.is_some().into());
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

    /// Returns true if a block has neither committed nor ended the view, as when at most f voters hold it.
    fn is_view_stalled(&self) -> bool {
        let limit_us = 2 * self.compute_view_timeout_us() + STALL_MARGIN_US;
        self.view.commit_timer.has_expired(limit_us, self.now.monotonic_us)
    }

    fn find_cause_to_leave(&mut self) -> Option<&'static str> {
        let now_us = self.now.monotonic_us;
        let term_us =
            (1000 * self.config.settings.leader_term_ms).max(MIN_TERM_ROUND_TRIPS * self.peers.round_trip_us);
        let term_start_us =
            self.view.first_entry_us.into_iter().chain(self.view.first_observer_request_us).min();
        let leading_us = term_start_us.map_or(0, |since_us| now_us - since_us);
        if self.is_leader() {
            return (!self.can_lead() || leading_us > term_us || self.is_view_stalled())
                .then_some("this node gives up the lead");
        }
        if !self.is_following() {
            return None;
        }
        if self.is_view_stalled() {
            // The work becomes overdue again, so that the voters without the block time it too.
            self.inline_work.mark_unordered();
        }
        let timeout_us = self.compute_view_timeout_us();
        let has_overdue_work = self.pacemaker.lateness.is_overdue();
        // Everything after a view's first block passes through relays, which the leader may have to replace twice.
        let is_certified =
            self.epoch.highest.as_ref().is_some_and(|highest| highest.header.view == self.view.number);
        let limit_us = if self.uses_relays() && is_certified { timeout_us * 3 / 2 } else { timeout_us };
        let has_expired = self.view.commit_timer.has_expired(limit_us, now_us);
        let had_expired = self.view.has_commit_timer_expired || self.view.has_work_timer_expired;
        self.view.has_commit_timer_expired |= has_expired;
        self.view.has_work_timer_expired |= has_overdue_work;
        if (has_expired || has_overdue_work) && !had_expired {
            self.pacemaker.expiry_us = now_us;
            // If the next leaders are silent too, one more timeout reveals all of them.
            for offset in 1..=u64::from(self.epoch.membership.get_fault_bound()).min(16) {
                self.send_ping(self.epoch.find_leader(self.view.number + offset));
            }
        }
        let causes = [
            (has_expired, "no commit"),
            (has_overdue_work, "overdue work"),
            (self.view.has_invalid_proposal, "invalid block"),
            (leading_us > term_us + timeout_us, "the term is over"),
            (self.is_suspected(self.view.leader, timeout_us), "the leader is unreachable or guilty"),
        ];
        causes.into_iter().find_map(|(applies, cause)| applies.then_some(cause))
    }

    pub(crate) fn is_suspected(&self, bank: BankId, timeout_us: u64) -> bool {
        let Some(peer) = self.peers.by_bank.get(&bank) else { return false };
        // With more than f proofs waiting, skipping the accused could skip every leader.
        let has_pending_proof = self.inline_work.has_proof(bank)
            && self.inline_work.get_proof_count() <= self.epoch.membership.get_fault_bound().into();
        has_pending_proof
            || !peer.is_connected
            || self.now.monotonic_us < peer.restoring_until_us
            || peer.silent_since_us.is_some_and(|since_us| self.now.monotonic_us >= since_us + timeout_us)
    }

    /// A quick view change shows that the leader was slow and the network was not.
    fn adjust_backoffs(&mut self) {
        let view = &self.view;
        let has_expired = view.has_commit_timer_expired || view.has_work_timer_expired;
        let was_slow = has_expired
            && self.now.monotonic_us - self.pacemaker.expiry_us >= self.compute_base_timeout_us() / 2;
        let was_late = self.pacemaker.lateness.was_late();
        let has_failed = has_expired || was_late || view.has_invalid_proposal;
        // A missed reduced limit says nothing about the regular one.
        let needs_backoff = was_slow || self.find_reduced_limit_us().is_none();
        let earlier_count = if self.is_view_recent() { self.pacemaker.failed_view_count } else { 0 };
        self.pacemaker.failed_view_count =
            if has_failed || earlier_count > 0 { earlier_count + 1 } else { 0 };
        if !needs_backoff {
            return;
        }
        let fault_bound = self.epoch.membership.get_fault_bound().into();
        // Without lanes the next view gets the whole backlog again, so it must not have less time.
        let keeps_backoff = !self.has_lanes() && (has_failed || !self.inline_work.list_debtors().is_empty());
        // The last recipients of a slow block see its view end long before their own timer does.
        let is_unproductive = !self.has_lanes()
            && view.first_entry_us.is_none()
            && self.chain.get_blocks().any(|block| block.proposal.header.view == view.number);
        // The first f + 1 complaints end a view, so the voters that were about to complain back off too.
        for (backoff, was_late, fault_bound) in [
            (
                &mut self.pacemaker.commit_backoff,
                view.has_commit_timer_expired || is_unproductive,
                if was_slow { 0 } else { fault_bound },
            ),
            (&mut self.pacemaker.work_backoff, was_late, fault_bound),
        ] {
            if was_late {
                backoff.extend(fault_bound);
            } else if view.first_entry_us.is_some() && !keeps_backoff {
                // A view that is handed over early never lasts long enough to reset the backoff.
                backoff.reduce();
            }
        }
    }

    /// Resets the view's state if the signer has entered a new view.
    pub(crate) fn follow_view(&mut self, timeout_certificate: Option<&Verified<TimeoutCertificate>>) {
        if self.epoch.signer.get_view() == self.view.number {
            return;
        }
        self.adjust_backoffs();
        self.pacemaker.previous_view_started_us = self.view.started_us;
        self.pacemaker.handovers.end_view(&self.summarize_view(), self.now.monotonic_us);
        self.count_event(if timeout_certificate.is_some() {
            "view_changes"
        } else {
            "views_entered_by_certificate"
        });
        self.epoch.timeout_certificate = timeout_certificate.cloned();
        let block_budget = self.view.block_budget.build_successor();
        // If only a backlog has ended the view, smaller blocks would end the next one too.
        let had_timely_blocks = !self.view.has_commit_timer_expired
            && self.compute_commit_age_us(self.now.monotonic_us) < self.compute_base_timeout_us();
        self.view = ViewState::new(&self.epoch, self.now.monotonic_us);
        self.view.follows_timely_view = self.pacemaker.failed_view_count == 0;
        if self.view.follows_timely_view || had_timely_blocks {
            self.view.block_budget = block_budget;
        }
        self.epoch.tally.prune_below(self.compute_tally_floor());
        self.epoch.timeouts.prune_below(self.view.number);
        self.start_view();
    }

    pub(crate) fn start_view(&mut self) {
        tracing::debug!(epoch = self.epoch.membership.get_epoch(), view = self.view.number, leader = %self.view.leader, "entered a view");
        self.release_leader_throttle();
        self.pacemaker.lateness.enter_view();
        if !self.has_lanes() {
            // The timers restart, so the backlog that ended the last view looks on time for three timeouts.
            self.pacemaker
                .lateness
                .delay_recovery(self.now.monotonic_us + 4 * self.compute_base_timeout_us());
        }
        self.enter_data_path_view();
        (self.due.deferred_retry, self.due.view_review, self.due.prepare_votes) = (true, true, true);
    }
}
