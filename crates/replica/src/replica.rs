//! The replica's entry points, and the order in which it works.

use std::{collections::BTreeMap, sync::Arc};

use meridel_consensus::{BlockRef, Signer};
use meridel_ledger::Ledger;
use meridel_types::{BankId, Hash, StatementKind, api::Request};

use crate::{
    Channel, ExecutionResult, Fallible, FatalError, Message, Now, Output, Progress, Recovered, ReplicaConfig,
    RequestId, Store, SyncId, VerificationResult,
    data_path::{
        admission::Admission,
        carrier::Carrier,
        inline_work::InlineWork,
        lanes::{Continuity, Cutter, Forwarding, Lanes, Quorums, Withdrawals},
        outbox::Outbox,
        pacing::Pacing,
        packets::Packets,
        pulls::Pulls,
        selection::PathSelector,
        staging::Staging,
    },
    execution::{Executor, JobLatency, Previews},
    jobs::{JobResult, TableJobResult},
    nonces::Nonces,
    ordering::{
        chain::Chain,
        deferred::Deferred,
        monitor::{Monitor, RaisedFlag},
    },
    overlay::{activity::Activity, survey::SiteSurvey},
    peers::{Peers, health::Health, inbound::InboundFilter},
    persistence::{log::Log, storage::Storage, table_restore::TableRestore},
    queries::{latency::LatencyMeter, reads::Reads, requests::Requests},
    state::{EpochState, ViewState},
    sync::{
        bulk::Bulk, catch_up::CatchUp, entry_transfer::EntryTransfer, page_repair::PageRepair,
        recovery::Recovery, rejoin::Rejoin, replay::Replay, serving::Serving, state_sync::StateSync,
    },
    timers::{TICK_US, Timer, TimerTable},
    view_change::pacemaker::Pacemaker,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Disposition {
    Done,
    /// The message depends on a block, a view or an epoch that this node has not reached.
    Deferred,
}

/// Work that an event has made necessary, and that the next poll does once for all events.
#[derive(Debug, Default)]
pub(crate) struct Due {
    pub deferred_retry: bool,
    pub prepare_votes: bool,
    pub view_review: bool,
}

/// One node's logic. The driver calls any number of `handle_*` methods, then [`Self::poll`], then
/// [`Self::drain_outputs`], and polls again at the deadline that `poll` returns.
pub struct Replica<S> {
    pub(crate) config: ReplicaConfig,
    pub(crate) storage: Storage<S>,
    pub(crate) now: Now,
    pub(crate) chain: Chain,
    pub(crate) executor: Executor,
    pub(crate) job_latency: JobLatency,
    pub(crate) previews: Previews,
    pub(crate) epoch: EpochState,
    pub(crate) view: ViewState,
    pub(crate) log: Log,
    pub(crate) table_restore: TableRestore,
    pub(crate) recovery: Recovery,
    pub(crate) pacemaker: Pacemaker,
    pub(crate) peers: Peers,
    pub(crate) inbound: InboundFilter,
    pub(crate) activity: Activity,
    pub(crate) survey: SiteSurvey,
    pub(crate) outbox: Outbox,
    pub(crate) carrier: Carrier,
    pub(crate) lanes: Lanes,
    pub(crate) continuity: Continuity,
    pub(crate) cutter: Cutter,
    pub(crate) forwarding: Forwarding,
    pub(crate) pulls: Pulls,
    pub(crate) staging: Staging,
    pub(crate) inline_work: InlineWork,
    pub(crate) pacing: Pacing,
    pub(crate) packets: Packets,
    pub(crate) bulk: Bulk,
    pub(crate) path_selector: PathSelector,
    pub(crate) withdrawals: Withdrawals,
    pub(crate) deferred: Deferred,
    pub(crate) catch_up: CatchUp,
    pub(crate) state_sync: StateSync,
    pub(crate) entry_transfer: EntryTransfer,
    pub(crate) replay: Replay,
    pub(crate) rejoin: Rejoin,
    pub(crate) page_repair: PageRepair,
    pub(crate) health: Health,
    pub(crate) serving: Serving,
    pub(crate) admission: Admission,
    pub(crate) requests: Requests,
    pub(crate) reads: Reads,
    pub(crate) monitor: Monitor,
    pub(crate) latency: LatencyMeter,
    pub(crate) due: Due,
    pub(crate) counters: BTreeMap<&'static str, u64>,
    pub(crate) outputs: Vec<Output>,
    pub(crate) nonces: Nonces,
    timers: TimerTable,
    fatal_error: Option<FatalError>,
}

impl<S: Store> Replica<S> {
    pub fn new(config: ReplicaConfig, store: S, recovered: Recovered, now: Now) -> Result<Self, FatalError> {
        let ledger = Ledger::new(Arc::clone(&config.genesis))?;
        let genesis = BlockRef::from_epoch_start(ledger.get_membership(), ledger.compute_commitment());
        let signer = Signer::new(
            Arc::clone(ledger.get_membership()),
            ledger.get_epoch_rule_set(),
            genesis,
            &config.voting_keys,
        );
        let epoch = EpochState::new(&ledger, signer, config.bank);
        let quorums = Quorums::from(&*epoch.membership);
        let lanes = Lanes::new(0, quorums, None, Hash::ZERO);
        let mut replica = Self {
            view: ViewState::new(&epoch, now.monotonic_us),
            activity: Activity::default(),
            survey: SiteSurvey::default(),
            outbox: Outbox::new(config.bank),
            carrier: Carrier::default(),
            continuity: Continuity::default(),
            cutter: Cutter::new(&lanes),
            lanes,
            forwarding: Forwarding::default(),
            pulls: Pulls::new(quorums),
            staging: Staging::default(),
            inline_work: InlineWork::default(),
            pacing: Pacing::new(quorums, true),
            packets: Packets::default(),
            bulk: Bulk::default(),
            path_selector: PathSelector::new(config.bank, config.settings.prefers_lanes()),
            withdrawals: Withdrawals::default(),
            nonces: Nonces::new(config.random_seed),
            config,
            storage: Storage::new(store, recovered.get_history_size()),
            now,
            chain: Chain::new(ledger, genesis),
            executor: Executor::default(),
            job_latency: JobLatency::default(),
            previews: Previews::default(),
            epoch,
            log: Log::default(),
            table_restore: TableRestore::default(),
            recovery: Recovery::default(),
            pacemaker: Pacemaker::new(now.monotonic_us),
            peers: Peers::default(),
            inbound: InboundFilter::default(),
            deferred: Deferred::default(),
            catch_up: CatchUp::default(),
            state_sync: StateSync::default(),
            entry_transfer: EntryTransfer::default(),
            replay: Replay::default(),
            rejoin: Rejoin::default(),
            page_repair: PageRepair::default(),
            health: Health::default(),
            serving: Serving::default(),
            admission: Admission::default(),
            requests: Requests::default(),
            reads: Reads::default(),
            monitor: Monitor::default(),
            latency: LatencyMeter::default(),
            due: Due::default(),
            counters: BTreeMap::new(),
            outputs: Vec::new(),
            timers: TimerTable::default(),
            fatal_error: None,
        };
        replica.timers.set_deadline(Timer::Tick, Some(0));
        replica.replay_log(recovered)?;
        Ok(replica)
    }

    /// Runs `step` unless the replica has stopped. [`Self::poll`] reports its failure.
    fn run_step(&mut self, now: Now, step: impl FnOnce(&mut Self) -> Fallible) {
        self.now = Now { monotonic_us: now.monotonic_us.max(self.now.monotonic_us), ..now };
        if self.fatal_error.is_none()
            && let Err(error) = step(self)
        {
            self.fatal_error = Some(error);
            self.outputs.clear();
        }
    }

    /// `sender` must be authenticated.
    pub fn handle_message(&mut self, now: Now, sender: BankId, message: Message) {
        self.run_step(now, |replica| {
            if !replica.peers.record_message(sender, now.monotonic_us) {
                return Ok(());
            }
            if replica.lanes.is_active() && replica.epoch.is_voter(sender) {
                replica.pacemaker.record_message(sender, replica.now.monotonic_us);
            }
            replica.receive_message(sender, message)
        });
    }

    /// All peers start disconnected. The driver may connect a bank that becomes a member in a later epoch.
    pub fn handle_connection(&mut self, now: Now, bank: BankId, is_connected: bool) {
        self.run_step(now, |replica| {
            if is_connected {
                replica.peers.add_peer(bank);
                replica.inbound.add_peer(bank);
            }
            if !replica.peers.record_connection(bank, is_connected) {
                return Ok(());
            }
            let discarded_bytes = replica.inbound.discard_incomplete_message(bank);
            replica.due.view_review = true;
            if is_connected {
                replica.catch_up.reset_backoff(bank);
                replica.entry_transfer.forget_source(bank);
                replica.survey.record_connection(bank, now.monotonic_us);
                replica.send_ping(bank);
                replica.request_recovery_answers(&[bank]);
                replica.send_health_report(vec![bank]);
                replica.repeat_timeout(bank);
            }
            replica.charge_discarded_bytes(bank, Channel::Payload, discarded_bytes);
            replica.handle_data_path_connection(bank, is_connected);
            Ok(())
        });
    }

    /// Charges `bank` for `byte_count` bytes that the transport has read without delivering a message.
    pub fn handle_discarded_bytes(&mut self, now: Now, bank: BankId, channel: Channel, byte_count: usize) {
        self.run_step(now, |replica| {
            replica.charge_discarded_bytes(bank, channel, byte_count);
            Ok(())
        });
    }

    pub fn handle_synced(&mut self, now: Now, id: SyncId) {
        self.run_step(now, |replica| {
            replica.complete_sync(id);
            replica.cast_commit_votes()
        });
    }

    pub fn handle_verified(&mut self, now: Now, result: VerificationResult) {
        self.run_step(now, |replica| {
            match result.0 {
                JobResult::Lanes(result) => replica.finish_verification(result),
                JobResult::Range(result) => replica.finish_entry_response(result)?,
            }
            Ok(())
        });
    }

    pub fn handle_executed(&mut self, now: Now, result: ExecutionResult) {
        self.run_step(now, |replica| match result.0 {
            TableJobResult::Block(result) => replica.finish_execution(*result).map(drop),
            TableJobResult::Replay(result) => replica.finish_replay_job(result),
        });
    }

    /// Leads to at most one response, which may never come: the driver times out and cancels.
    pub fn handle_request(&mut self, now: Now, id: RequestId, request: Request) {
        self.run_step(now, |replica| replica.dispatch_request(id, request));
    }

    pub fn cancel_request(&mut self, id: RequestId) {
        self.requests.close_request(id);
    }

    /// Does the work that is due, and returns the `monotonic_us` of the next deadline.
    pub fn poll(&mut self, now: Now) -> Result<u64, FatalError> {
        let mut deadline_us = 0;
        self.run_step(now, |replica| replica.run_due_work().map(|next_us| deadline_us = next_us));
        self.fatal_error.clone().map_or(Ok(deadline_us), Err)
    }

    pub fn drain_outputs(&mut self) -> std::vec::Drain<'_, Output> {
        self.outputs.drain(..)
    }

    pub(crate) fn dispatch_message(&mut self, sender: BankId, message: &Message) -> Fallible<Disposition> {
        if self.log.is_ignored_until_replay(message) {
            return Ok(Disposition::Done);
        }
        // A consensus message counts only in the epoch that it names.
        match message.get_epoch().map(|epoch| epoch.cmp(&self.epoch.membership.get_epoch())) {
            Some(std::cmp::Ordering::Less) if !self.continuity.covers_message(message) => {
                return Ok(Disposition::Done);
            }
            Some(std::cmp::Ordering::Greater) => return Ok(Disposition::Deferred),
            _ => {}
        }
        match message {
            Message::Proposal(proposal) => {
                let disposition = self.handle_proposal(sender, proposal)?;
                self.record_return_path(sender, &proposal.header, StatementKind::Prepare);
                return Ok(disposition);
            }
            Message::Relay(relay) => return self.handle_relay(sender, relay),
            Message::Vote(vote) => return self.handle_vote(sender, vote),
            Message::Certificate(certificate) => {
                if certificate.kind == StatementKind::Prepare {
                    self.record_return_path(sender, &certificate.header, StatementKind::Commit);
                }
                return self.relay_certificate(sender, certificate, Vec::new());
            }
            Message::Aggregate(aggregate) => return self.handle_aggregate(sender, aggregate),
            Message::TimeoutCertificate(timeouts) => self.handle_timeout_certificate(sender, timeouts)?,
            Message::Timeout(timeout) => self.handle_timeout(sender, timeout),
            Message::Complaint { .. }
            | Message::LeaderReport { .. }
            | Message::HandoverRequest { .. }
            | Message::HandoverGrant { .. } => self.handle_view_request(sender, message),
            Message::Forward { work, is_overdue } => {
                return Ok(self.handle_forward(sender, work, *is_overdue));
            }
            // `receive_message` reassembles fragments.
            Message::Fragment(_) => {}
            &Message::Site(site) => self.peers.record_site(sender, site),
            Message::Cut(cut) => return self.handle_cut(sender, cut),
            Message::CutPreview(preview) => self.handle_preview(sender, preview),
            Message::Status(status) => self.handle_status(sender, status),
            Message::LinkProbe(probe) => self.handle_link_probe(sender, probe),
            &Message::JobLatency { latency_ms } => self.handle_job_latency(sender, latency_ms),
            Message::LaneData(data) => self.handle_lane_data(sender, data),
            Message::LaneReference(reference) => self.handle_lane_reference(sender, reference),
            Message::ChunkRequest(request) => self.handle_chunk_request(sender, request),
            Message::Chunks(chunks) => self.handle_chunks(sender, chunks),
            Message::Acknowledgments(acknowledgments) => self.handle_acknowledgments(sender, acknowledgments),
            Message::Staging(message) => self.handle_staging_message(sender, message)?,
            Message::StagedProposal(staged) => return self.handle_staged_proposal(sender, staged),
            Message::Handoff { batches, .. } => return Ok(self.handle_handoff(sender, batches)),
            Message::PullRequest(request) => self.handle_pull_request(sender, request),
            Message::PullResponse(response) => self.handle_pull_response(sender, response),
            Message::LeaderStatement(signed) => self.handle_leader_statement(sender, signed),
            Message::Flag(flag) => self.raise_flag(RaisedFlag::from_peer(sender, flag)),
            &Message::Ping { id, progress } => {
                self.record_progress(sender, progress);
                self.handle_ping(sender, id);
            }
            &Message::Pong { id, progress } => {
                self.record_progress(sender, progress);
                self.handle_pong(sender, id);
            }
            Message::SyncRequest(request) => self.serving.enqueue_request(sender, request),
            Message::SyncResponse(response) => self.handle_sync_response(sender, response)?,
            &Message::EntryRequest(request) => self.serving.enqueue_entry_request(sender, request),
            Message::EntryResponse(range) => self.handle_entry_response(sender, range)?,
            &Message::RepairRequest(range) => self.serving.enqueue_repair_request(sender, range),
            Message::RepairResponse { range, bytes } => self.handle_repair_response(sender, *range, bytes),
            &Message::HealthReport { state, is_full, prefers_lanes, clock_ms } => {
                self.handle_health_report(sender, state, is_full, prefers_lanes, clock_ms)
            }
            &Message::RecoveryRequest { nonce, progress, needs_witnesses } => {
                self.handle_recovery_request(sender, nonce, progress, needs_witnesses)
            }
            Message::RecoveryAnswer(answer) => self.handle_recovery_answer(sender, answer),
        }
        Ok(Disposition::Done)
    }

    /// Runs `step`, and sets `timer` to the time that it returns for its next run.
    fn run_timed_step(
        &mut self,
        timer: Timer,
        step: impl FnOnce(&mut Self) -> Fallible<Option<u64>>,
    ) -> Fallible {
        let deadline_us = step(self)?;
        self.timers.set_deadline(timer, deadline_us);
        Ok(())
    }

    fn run_due_work(&mut self) -> Fallible<u64> {
        if self.log.is_replay_suspended() {
            return self.advance_suspended_replay();
        }
        self.admit_submissions()?;
        self.submit_read_marker();
        self.run_timed_step(Timer::Chunks, |replica| Ok(replica.forward_chunks()))?;
        self.verify_lane_data();
        self.advance_consensus()?;
        if self.timers.has_expired(Timer::Tick, self.now.monotonic_us) {
            self.run_timers()?;
        }
        self.run_timed_step(Timer::Silence, |replica| Ok(replica.review_silence()))?;
        self.run_timed_step(Timer::Monitor, Self::check_next_flag)?;
        self.advance_consensus()?;
        self.place_batches();
        self.adjust_credit();
        self.run_timed_step(Timer::Staging, Self::review_staging)?;
        self.run_timed_step(Timer::Proposal, Self::propose_blocks)?;
        self.advance_consensus()?;
        self.forward_inline_work();
        self.run_timed_step(Timer::EntryFetch, Self::request_missing_entries)?;
        self.run_timed_step(Timer::PageRepair, Self::repair_damaged_pages)?;
        self.run_timed_step(Timer::TableRestore, Self::advance_table_restore)?;
        self.review_health();
        self.flush_log()?;
        self.run_timed_step(Timer::Receipts, Self::send_ready_receipts)?;
        self.run_timed_step(Timer::Serving, Self::serve_next_sync_request)?;
        self.run_timed_step(Timer::Certificates, |replica| Ok(replica.publish_remaining_certificates()))?;
        self.run_timed_step(Timer::Deliveries, |replica| Ok(replica.repair_deliveries()))?;
        self.run_timed_step(Timer::Pulls, |replica| Ok(replica.pull_missing_blocks()))?;
        self.run_timed_step(Timer::Aggregates, |replica| Ok(replica.send_aggregates()))?;
        self.run_timed_step(Timer::Bulk, |replica| Ok(replica.send_bulk()))?;
        self.run_timed_step(Timer::Packets, |replica| Ok(replica.send_packets()))?;
        // Deferred messages arrive after admission and verification have run.
        if self.admission.has_pending() || self.lanes.has_unverified_batches() {
            return Ok(self.now.monotonic_us);
        }
        for throttle in self.inbound.poll_throttles(self.view.leader, self.now.monotonic_us) {
            self.outputs.push(throttle);
            self.count_event("throttled_peers");
        }
        let is_waiting_to_propose = self.is_leader() && self.lanes.has_unordered_batches();
        if self.pacemaker.is_awaiting_commit()
            || self.has_waiting_work()
            || is_waiting_to_propose
            || self.reads.has_unmarked_reads()
        {
            self.schedule_tick();
        }
        Ok(self.timers.get_next_deadline_us())
    }

    fn advance_consensus(&mut self) -> Fallible {
        loop {
            if std::mem::take(&mut self.due.deferred_retry) {
                for (sender, deferred) in self.deferred.take_all() {
                    if self.dispatch_message(sender, &deferred.message)? == Disposition::Deferred {
                        self.deferred.push_message(sender, deferred);
                    }
                }
            } else if std::mem::take(&mut self.due.view_review) {
                self.advance_recovery()?;
                self.review_view()?;
            } else if std::mem::take(&mut self.due.prepare_votes) {
                self.cast_prepare_votes()?;
            } else if !self.rebuild_next_block()? {
                return Ok(());
            }
        }
    }

    pub(crate) fn has_waiting_work(&self) -> bool {
        self.outbox.get_batch_count() > 0 || self.inline_work.get_count() > 0 || self.lanes.has_own_work()
    }

    fn run_timers(&mut self) -> Fallible {
        let next_ping_us = self.ping_next_peers();
        self.timers.set_deadline(Timer::Tick, Some(next_ping_us));
        self.deferred.drop_expired(self.now.monotonic_us);
        self.review_waiting_work()?;
        self.request_sync_if_behind();
        (self.due.view_review, self.due.prepare_votes) = (true, true);
        if !self.deferred.is_empty() || self.is_recovering() {
            self.schedule_tick();
        }
        Ok(())
    }

    pub(crate) fn schedule_tick(&mut self) {
        self.timers.limit_deadline(Timer::Tick, self.now.monotonic_us + TICK_US);
    }

    pub(crate) fn get_progress(&self) -> Progress {
        Progress {
            epoch: self.epoch.membership.get_epoch(),
            view: self.view.number,
            highest_rank: self.epoch.signer.get_highest().get_rank(),
            committed_rank: self.chain.root.get_rank(),
            ledger_size: self.storage.get_history().get_size(),
        }
    }

    /// Returns true if this node has completed its recovery, and holds every committed entry that it knows of.
    pub(crate) fn is_following(&self) -> bool {
        !self.is_recovering() && !self.chain.is_detached()
    }

    pub(crate) fn is_leader(&self) -> bool {
        self.view.leader == self.config.bank
    }

    pub(crate) fn send_message(&mut self, recipients: Vec<BankId>, message: Message) {
        if !recipients.is_empty() {
            self.outputs.push(Output::Send { recipients, message });
        }
    }

    pub(crate) fn send_to(&mut self, recipient: BankId, message: Message) {
        self.send_message(vec![recipient], message);
    }

    pub(crate) fn send_to_voters(&mut self, message: Message) {
        self.send_message(self.epoch.other_voters.clone(), message);
    }

    pub(crate) fn count_event(&mut self, name: &'static str) {
        self.add_to_counter(name, 1);
    }

    pub(crate) fn add_to_counter(&mut self, name: &'static str, amount: u64) {
        *self.counters.entry(name).or_default() += amount;
    }
}
