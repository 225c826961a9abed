//! Passes the replica's events and measurements to the pacemaker and the timeouts, and carries out their actions.

use std::sync::Arc;

use meridel_consensus::Fence;
use meridel_types::{
    BankId, ExecutedEntry, Rank, SignatureScheme, TimeoutCertificate, TimeoutStatement, Verified,
};

use super::{
    context::{Leaders, ViewContext},
    delays::{Delays, compute_first_cut_allowance_us},
    handover::Grant,
    pacemaker::{PendingVote, RequestContext, ViewAction},
    silence::SilenceAction,
    timeouts::find_collectors,
};
use crate::{
    Fallible, Message, Progress, Replica, Store, Timeout,
    data_path::inline_work::InlineWork,
    ordering::chain::get_block_key,
    peers::{Peer, Peers, distance::CommitWaits},
    persistence::records::Record,
    state::{EpochState, ViewState},
};

struct KnownLeaders<'a> {
    epoch: &'a EpochState,
    peers: &'a Peers,
    inline_work: &'a InlineWork,
    now_us: u64,
}

impl Leaders for KnownLeaders<'_> {
    fn find_leader(&self, view: u64) -> BankId {
        self.epoch.find_leader(view)
    }

    fn is_suspected(&self, bank: BankId, timeout_us: u64) -> bool {
        let Some(peer) = self.peers.find_peer(bank) else { return false };
        // With more than f proofs waiting, skipping the accused could skip every leader.
        let has_pending_proof = self.inline_work.has_proof(bank)
            && self.inline_work.get_proof_count() <= self.epoch.get_fault_bound();
        has_pending_proof || peer.is_unavailable(self.now_us, timeout_us) || peer.is_catching_up()
    }

    fn get_round_trip_us(&self, bank: BankId) -> u64 {
        self.peers.find_peer(bank).and_then(Peer::get_round_trip_us).unwrap_or(0)
    }
}

impl<S: Store> Replica<S> {
    fn build_view_context(&self) -> ViewContext {
        let (view, membership) = (self.view.number, &self.epoch.membership);
        let (is_root_in_view, delays) = (self.chain.root.get_rank().view == view, self.measure_delays());
        let has_large_first_cut =
            view > 0 && self.has_lanes() && membership.get_scheme() == SignatureScheme::Ed25519;
        ViewContext {
            now_us: self.now.monotonic_us,
            own_bank: self.config.bank,
            fault_bound: membership.get_fault_bound(),
            has_lanes: self.has_lanes(),
            uses_relays: self.uses_relays(),
            view,
            leader: self.view.leader,
            view_started_us: self.view.started_us,
            first_cut_allowance_us: u64::from(has_large_first_cut)
                * compute_first_cut_allowance_us(membership.get_voter_count()),
            is_certified: self.epoch.highest.as_ref().is_some_and(|highest| highest.header.view == view),
            is_root_in_view,
            has_commit: is_root_in_view && self.chain.commit.is_some(),
            has_pending_block: self.chain.find_oldest_block(view).is_some(),
            is_following: self.is_following(),
            can_lead: self.view.can_lead(&self.epoch, &self.chain),
            is_slow_leader: self.is_slow_leader(),
            has_timed_out: self.epoch.signer.has_timed_out(),
            has_waiting_work: self.has_waiting_work(),
            base_timeout_us: self.compute_base_timeout_us(),
            round_trip_us: self.peers.get_round_trip_us(),
            loaded_round_trip_us: delays.estimate_round_trip_us(),
            has_queues: delays.has_queues(),
            committed_bytes: self.peers.get_committed_bytes(),
            block_interval_us: self.choose_block_interval_us(),
            prepare_us: self.pacing.get_prepare_us(),
            resend_interval_us: self.epoch.compute_resend_interval_us(),
            term_us: 1000 * self.config.settings.leader_term_ms,
        }
    }

    /// Runs for committed `entries`. With lanes, the leader's bank has the same credit as any other.
    pub(crate) fn measure_padding(&mut self, entries: &[ExecutedEntry]) {
        if self.has_lanes() || !self.is_following() {
            return;
        }
        let (mut leader_bytes, mut other_bytes) = (0, 0);
        for batch in entries.iter().filter_map(|executed| executed.entry.as_batch()) {
            let byte_count =
                if batch.debtor == self.view.leader { &mut leader_bytes } else { &mut other_bytes };
            *byte_count += batch.get_encoded_length() as u64;
        }
        let timeout_us = self.compute_base_timeout_us();
        self.pacemaker.record_batches(leader_bytes, other_bytes, timeout_us, self.now.monotonic_us);
    }

    fn is_slow_leader(&self) -> bool {
        self.is_leader() && self.job_latency.is_slow(self.now.monotonic_us)
    }

    fn measure_delays(&self) -> Delays {
        let (inbound_queue_us, outbound_queue_us) = self.packets.get_median_queues_us();
        Delays {
            round_trip_us: self.peers.get_round_trip_us(),
            distance_us: self.peers.get_distance_us(),
            queue_us: inbound_queue_us + outbound_queue_us,
            sync_us: self.log.estimate_sync_time_us(self.now.monotonic_us),
        }
    }

    pub(crate) fn compute_base_timeout_us(&self) -> u64 {
        let voter_count = self.epoch.membership.get_voter_count();
        self.measure_delays().compute_base_timeout_us(self.config.settings.min_view_timeout_ms, voter_count)
    }

    /// Runs for a commit in the current view, whose block has arrived at `received_us`.
    pub(crate) fn record_commit_wait(&mut self, received_us: u64) {
        let (now_us, voter_count) = (self.now.monotonic_us, self.epoch.membership.get_voter_count());
        let overhead_us = self.measure_delays().estimate_phase_overhead_us(voter_count);
        // A commit vote may wait for the next packet.
        let spacing_us = if self.has_lanes() { self.compute_spacing_us() } else { 0 };
        let total_us = now_us - received_us;
        let half_us = total_us.saturating_sub(spacing_us) / 2;
        // Late votes can put the whole wait into the first phase.
        let phase_us = self.pacing.get_last_prepare_us().clamp(half_us, total_us);
        let [total_us, phase_us] = [total_us, phase_us].map(|us| us.saturating_sub(overhead_us));
        self.peers.record_commit(self.view.leader, CommitWaits { total_us, phase_us }, now_us);
    }

    pub(crate) fn compute_view_timeout_us(&self) -> u64 {
        self.compute_base_timeout_us() * self.pacemaker.get_commit_backoff_factor()
    }

    /// Returns the interval at which inline work is sent to the leader again.
    pub(crate) fn compute_forward_interval_us(&self) -> u64 {
        self.pacemaker.compute_forward_interval_us(&self.build_view_context())
    }

    /// Runs for the first cut of `view`, even if this node has just left that view.
    pub(crate) fn record_first_cut(&mut self, view: u64) {
        self.pacemaker.record_first_cut(&self.build_view_context(), view, self.epoch.find_leader(view));
    }

    /// Runs before a prepare certificate of `view` becomes the highest.
    pub(crate) fn record_prepare_certificate(&mut self, view: u64) {
        if view == self.view.number {
            let is_first = self.epoch.signer.get_highest().get_rank() < Rank { view, height: 1 };
            self.pacemaker.record_certificate(&self.build_view_context(), is_first);
        }
    }

    /// Runs after a commit in the current view.
    pub(crate) fn restart_view_timer(&mut self) {
        let oldest = self.chain.find_oldest_block(self.view.number);
        let oldest_us =
            oldest.map(|block| block.received_us).or(self.pulls.find_oldest_cut_us(self.view.number));
        self.pacemaker.record_commit(&self.build_view_context(), oldest_us);
    }

    /// Compares the waits that the data path measures with their limits, which reveals a slow or a censoring leader.
    pub(crate) fn review_waiting_work(&mut self) -> Fallible {
        let context = self.build_view_context();
        let waits = self.review_waits(self.pacemaker.compute_wait_limits(&context))?;
        self.pacemaker
            .record_waits(&context, waits)
            .into_iter()
            .for_each(|action| self.perform_silence_action(action));
        Ok(())
    }

    /// Watches the leader and this node's carriers while work waits, and returns the time of the next review.
    pub(crate) fn review_silence(&mut self) -> Option<u64> {
        if let Some(due_us) =
            self.pacemaker.get_silence_deadline_us().filter(|us| self.now.monotonic_us < *us)
        {
            return Some(due_us);
        }
        let has_work = self.has_waiting_work()
            || self.pacemaker.is_awaiting_commit()
            || self.lanes.has_unordered_batches();
        // The margins are shorter than a block's way through relays, and than the queues of single links under congestion.
        let has_short_paths = !self.uses_relays()
            && !self.measure_delays().has_queues()
            && !self.outbox.is_congested(self.now.monotonic_us);
        if !has_work || !has_short_paths || !self.lanes.is_active() || !self.is_following() {
            self.pacemaker.stop_watching_silence();
            return None;
        }
        let (context, carriers) = (self.build_view_context(), self.outbox.list_carriers());
        let Self { pacemaker, epoch, peers, inline_work, .. } = self;
        let leaders = KnownLeaders { epoch, peers, inline_work, now_us: context.now_us };
        pacemaker
            .review_silence(&context, &leaders, &carriers)
            .into_iter()
            .for_each(|action| self.perform_silence_action(action));
        self.pacemaker.get_silence_deadline_us()
    }

    fn perform_silence_action(&mut self, action: SilenceAction) {
        match action {
            SilenceAction::Ping(bank) => {
                self.send_ping(bank);
                self.count_event("silence_probes");
            }
            SilenceAction::ReportLeader => {
                let epoch = self.epoch.membership.get_epoch();
                self.send_to_voters(Message::LeaderReport { epoch, view: self.view.number });
                self.due.view_review = true;
                self.count_event("leader_reports");
            }
            SilenceAction::ReplaceCarrier(bank) => {
                self.outbox.repeat_placements(|carrier| carrier == bank, self.now.monotonic_us);
                self.count_event("silent_carriers");
            }
        }
    }

    /// `message` is a complaint, a leader report, or a request or a grant of a handover.
    pub(crate) fn handle_view_request(&mut self, sender: BankId, message: &Message) {
        let context = RequestContext {
            now_us: self.now.monotonic_us,
            view: self.view.number,
            has_lanes: self.has_lanes(),
        };
        let is_voter = |bank| self.epoch.is_voter(bank);
        self.due.view_review |= self.pacemaker.handle_request(&context, sender, message, is_voter);
    }

    pub(crate) fn review_view(&mut self) -> Fallible {
        self.build_timeout_certificate()?;
        let is_voter = self.epoch.signer.get_index().is_some();
        // Voters can watch only the small batches of a member without a vote.
        if is_voter || (self.pacemaker.needs_handover() && !self.has_lanes()) {
            let fence = match self.epoch.signer.get_fence() {
                Fence::Set { view, .. } => Some(view),
                Fence::Unknown | Fence::Absent => None,
            };
            let request = self.pacemaker.poll_handover_request(&self.build_view_context(), fence);
            request.into_iter().for_each(|action| self.perform_view_action(action));
        }
        if !is_voter {
            return Ok(());
        }
        self.send_complaint();
        let signer = &self.epoch.signer;
        if !signer.has_timed_out()
            && !signer.has_lost_data()
            && !self.is_recovering()
            && self.is_view_abandoned()
            && !self.delay_timeout()
        {
            self.epoch.signer.begin_timeout(self.view.number);
            self.append_record(&Record::Timeout { view: self.view.number })?;
            self.log.require_sync();
            self.packets.expedite_packets();
            self.schedule_acknowledgments();
            self.count_event("timeouts");
        }
        self.send_timeout();
        Ok(())
    }

    fn delay_timeout(&mut self) -> bool {
        let (context, signer) = (self.build_view_context(), &self.epoch.signer);
        let vote_us = self.peers.get_distance_us() + self.log.estimate_sync_time_us(context.now_us);
        let block = signer.get_prepared().and_then(|prepared| self.chain.find_block(get_block_key(prepared)));
        let vote = block.map(|block| PendingVote {
            height: block.proposal.header.height,
            expected_us: block.received_us + vote_us,
        });
        self.pacemaker.delay_timeout(&context, vote.unwrap_or_default(), signer.get_commit_height())
    }

    fn is_view_abandoned(&self) -> bool {
        let banks = self
            .epoch
            .timeouts
            .list_voters(self.view.number)
            .into_iter()
            .map(|voter| self.epoch.get_bank(voter));
        self.pacemaker.is_view_abandoned(&self.build_view_context(), banks)
    }

    fn send_complaint(&mut self) {
        let context = self.build_view_context();
        let Self { pacemaker, epoch, peers, inline_work, .. } = self;
        let leaders = KnownLeaders { epoch, peers, inline_work, now_us: context.now_us };
        pacemaker
            .poll_complaint(&context, &leaders)
            .into_iter()
            .for_each(|action| self.perform_view_action(action));
    }

    fn perform_view_action(&mut self, action: ViewAction) {
        let (epoch, view) = (self.epoch.membership.get_epoch(), self.view.number);
        match action {
            ViewAction::Complain { through_view, cause, is_first, is_handover } => {
                if is_first {
                    let (cause, timeout_us) = (cause.get_description(), self.compute_base_timeout_us());
                    tracing::info!(view, leader = %self.view.leader, cause, timeout_us, "asking for a new leader");
                    self.add_to_counter("handovers", is_handover.into());
                    self.add_to_counter("slow_leader_resignations", self.is_slow_leader().into());
                }
                self.send_to_voters(Message::Complaint { epoch, through_view });
                self.due.view_review = true;
                self.count_event("complaints");
            }
            ViewAction::RequestHandover { fence, is_for_leaders } => {
                let mut recipients = self.epoch.other_voters.clone();
                if is_for_leaders {
                    recipients
                        .retain(|bank| (view..=fence).any(|view| self.epoch.find_leader(view) == *bank));
                }
                self.send_message(recipients, Message::HandoverRequest { epoch, fence });
            }
            ViewAction::GrantHandover(Grant { requester, through_view }) => {
                self.send_to_voters(Message::HandoverGrant { epoch, through_view, requester })
            }
            ViewAction::Ping(bank) => self.send_ping(bank),
            ViewAction::RestartInlineTimers => self.inline_work.mark_unordered(),
        }
    }

    /// Replaces the view's state by that of the signer's view.
    pub(crate) fn reset_view(&mut self) {
        self.view = ViewState::new(&self.epoch, self.now.monotonic_us);
        self.pacemaker.reset_view(self.now.monotonic_us);
    }

    /// Resets the view's state if the signer has entered a new view.
    pub(crate) fn follow_view(&mut self, timeout_certificate: Option<&Verified<TimeoutCertificate>>) {
        if self.epoch.signer.get_view() == self.view.number {
            return;
        }
        let context = self.build_view_context();
        self.pacemaker.end_view(&context, !self.inline_work.list_debtors().is_empty());
        self.count_event(if timeout_certificate.is_some() {
            "view_changes"
        } else {
            "views_entered_by_certificate"
        });
        self.epoch.timeout_certificate = timeout_certificate.cloned();
        let block_budget = self.view.block_budget.build_successor();
        // If only a backlog has ended the view, smaller blocks would end the next one too.
        let had_timely_blocks = !self.pacemaker.has_commit_timer_expired()
            && self.health.compute_commit_age_us(context.now_us) < context.base_timeout_us;
        self.reset_view();
        self.view.follows_timely_view = !self.pacemaker.follows_failed_view();
        if self.view.follows_timely_view || had_timely_blocks {
            self.view.block_budget = block_budget;
        }
        self.epoch.tally.prune_below(self.view.build_vote_window(&self.chain).compute_floor());
        self.epoch.timeouts.start_view(self.view.number);
        self.start_view();
    }

    pub(crate) fn start_first_view(&mut self) {
        self.pacemaker.start_epoch();
        self.start_view();
    }

    fn start_view(&mut self) {
        tracing::debug!(epoch = self.epoch.membership.get_epoch(), view = self.view.number, leader = %self.view.leader, "entered a view");
        self.outputs.extend(self.inbound.release_leader(self.view.leader, self.now.monotonic_us));
        self.pacemaker.start_view(&self.build_view_context());
        self.enter_data_path_view();
        (self.due.deferred_retry, self.due.view_review, self.due.prepare_votes) = (true, true, true);
    }
}

/// Timeouts and their certificates.
impl<S: Store> Replica<S> {
    fn find_timeout_collectors(&self, view: u64) -> [BankId; 2] {
        let Self { epoch, peers, inline_work, now, .. } = self;
        let leaders = KnownLeaders { epoch, peers, inline_work, now_us: now.monotonic_us };
        find_collectors(&self.build_view_context(), &leaders, view, epoch.membership.get_voter_count())
    }

    fn send_timeout(&mut self) {
        let Some(timeout) = self.epoch.timeouts.sign_due_timeout(&self.epoch.signer, self.now.monotonic_us)
        else {
            return;
        };
        let context = self.build_view_context();
        let collectors =
            self.epoch.timeouts.needs_collector(&context).then(|| self.find_timeout_collectors(context.view));
        let recipients =
            self.epoch.timeouts.select_recipients(&context, collectors, &self.epoch.other_voters);
        // A voter of another block answers this vote, which exposes a leader that split the voters.
        if let Some(vote) = self.view.unpublished_vote.take()
            && vote.statement.get_rank() > self.chain.root.get_rank()
        {
            let others = recipients.iter().copied().filter(|bank| *bank != self.view.leader);
            self.send_message(others.collect(), Message::Vote(Box::new(vote)));
        }
        self.send_message(recipients, Message::Timeout(timeout));
        self.handle_timeout(self.config.bank, &timeout);
    }

    /// Runs when `bank` has connected. After a partition, the next view waits for this timeout.
    pub(crate) fn repeat_timeout(&mut self, bank: BankId) {
        if self.epoch.is_voter(bank)
            && let Some(timeout) = self.epoch.timeouts.sign_sent_timeout(&self.epoch.signer)
        {
            self.send_to(bank, Message::Timeout(timeout));
        }
    }

    pub(crate) fn handle_timeout(&mut self, sender: BankId, timeout: &Timeout) {
        let Some(voter) = self.epoch.membership.find_index(sender) else { return };
        let fault_bound = self.epoch.membership.get_fault_bound();
        self.due.view_review |=
            self.epoch.timeouts.record_timeout(voter, timeout, self.view.number, fault_bound);
        let TimeoutStatement { epoch, view, highest_rank } = timeout.statement;
        self.peers.record_timeout(sender, highest_rank, self.chain.root.get_rank());
        self.record_claim(sender, Progress { epoch, view, highest_rank, ..Progress::default() });
    }

    /// Enters the next view if the collected timeouts allow it.
    fn build_timeout_certificate(&mut self) -> Fallible {
        let highest_rank = self.epoch.signer.get_highest().get_rank();
        match self.epoch.timeouts.build_certificate(&self.epoch.membership, highest_rank) {
            Ok(Some(certificate)) => {
                self.adopt_timeout_certificate(&certificate)?;
                if self.is_leader() {
                    self.send_complaint();
                }
                let will_propose = self.is_leader()
                    && self.view.can_lead(&self.epoch, &self.chain)
                    && !self.is_view_abandoned();
                if self.uses_relays()
                    && !will_propose
                    && self.find_timeout_collectors(certificate.view).contains(&self.config.bank)
                {
                    self.send_to_voters(Message::TimeoutCertificate(certificate.to_arc()));
                    self.count_event("sent_view_openers");
                }
            }
            Ok(None) => {}
            Err(voters) => {
                self.ban_voters(voters, "invalid timeout");
                self.due.view_review = true;
            }
        }
        Ok(())
    }

    pub(crate) fn handle_timeout_certificate(
        &mut self,
        sender: BankId,
        certificate: &Arc<TimeoutCertificate>,
    ) -> Fallible {
        if !self.epoch.is_usable_timeout_certificate(certificate, self.view.number) {
            let (epoch, view) = (certificate.epoch, certificate.view.saturating_add(1));
            self.record_claim(sender, Progress { epoch, view, ..Progress::default() });
            return Ok(());
        }
        match self.epoch.membership.verify_timeout_certificate(certificate) {
            Ok(certificate) => self.adopt_timeout_certificate(&certificate)?,
            Err(error) => self.ban_peer(sender, &error.message),
        }
        Ok(())
    }

    /// Enters the view after that of `certificate`, if this node holds the block of its highest rank.
    pub(crate) fn adopt_timeout_certificate(
        &mut self,
        certificate: &Verified<TimeoutCertificate>,
    ) -> Fallible {
        if self.epoch.is_usable_timeout_certificate(certificate, self.view.number) {
            self.append_record(&Record::TimeoutCertificate(certificate.to_arc()))?;
            self.epoch.adopt_timeouts(certificate);
            self.follow_view(Some(certificate));
        }
        Ok(())
    }
}
