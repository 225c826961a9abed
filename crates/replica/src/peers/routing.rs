//! Passes the peers' messages through the inbound filter, and carries out what the components of `peers` decide.

use std::sync::Arc;

use meridel_types::{
    BankId, VoterIndex,
    api::{MemberState, find_copy_defect},
};

use super::{
    BAN_US,
    health::{HealthAction, OwnCondition},
    inbound::{Reassembly, Sender, compute_cost_bytes},
};
use crate::{
    Channel, Fallible, Fragment, Message, Output, Progress, Replica, Store,
    ordering::{chain::compute_block_key, deferred::DeferredMessage},
    queries::status::compute_phase,
    replica::Disposition,
};

/// The inbound filter.
impl<S: Store> Replica<S> {
    pub(crate) fn receive_message(&mut self, sender: BankId, message: Message) -> Fallible {
        if let Message::Fragment(fragment) = &message {
            return self.receive_fragment(sender, fragment);
        }
        let is_voter = self.epoch.is_voter(sender);
        let cost_bytes = compute_cost_bytes(&message, is_voter, self.epoch.membership.get_voter_count());
        let is_read = self.charge_peer(sender, message.get_channel(), cost_bytes);
        // A voter's block that has left it over its budget, with the message's size and the debt.
        let block = match &message {
            Message::Proposal(proposal) if is_voter && sender != self.view.leader => self
                .inbound
                .find_excess_debt_bytes(sender)
                .map(|debt_bytes| (Arc::clone(proposal), message.compute_encoded_length(), debt_bytes)),
            _ => None,
        };
        if is_read {
            self.refund_pull_response(sender, &message);
            self.read_message(sender, message)?;
        }
        // A block that was new has been refunded by now.
        if let Some((proposal, byte_count, debt_bytes)) = block
            && self.inbound.find_excess_debt_bytes(sender) == Some(debt_bytes)
            && self.epoch.is_authentic_copy(&proposal)
        {
            self.inbound.discount_block(sender, &proposal.header, byte_count, self.view.number);
        }
        Ok(())
    }

    fn read_message(&mut self, sender: BankId, message: Message) -> Fallible {
        let sync_bytes = matches!(message, Message::SyncResponse(_) | Message::EntryResponse(_)).then(|| {
            (message.compute_encoded_length(), self.get_progress(), self.entry_transfer.is_active())
        });
        if let Message::Status(status) = &message
            && self.peers.record_echo(sender, status.echo_us, self.now.monotonic_us)
        {
            self.send_ping(sender);
        }
        if self.dispatch_message(sender, &message)? == Disposition::Deferred {
            self.deferred.push_message(sender, DeferredMessage::new(message, self.now.monotonic_us));
            self.schedule_tick();
        }
        if let Some((byte_count, progress, was_fetching)) = sync_bytes
            && (was_fetching || self.is_recovering() || self.get_progress() != progress)
        {
            self.inbound.refund_message(sender, Channel::Payload, byte_count);
        }
        Ok(())
    }

    fn receive_fragment(&mut self, sender: BankId, fragment: &Fragment) -> Fallible {
        self.record_staged_fragment(sender, fragment);
        match self.inbound.push_fragment(sender, fragment, &self.epoch, self.now.monotonic_us) {
            Reassembly::Incomplete => {}
            Reassembly::Complete(message) => self.receive_message(sender, message)?,
            Reassembly::Discarded { bank, byte_count } => {
                _ = self.charge_peer(bank, Channel::Payload, byte_count)
            }
        }
        Ok(())
    }

    /// Returns false if `bank` is throttled.
    pub(crate) fn charge_peer(&mut self, bank: BankId, channel: Channel, byte_count: usize) -> bool {
        let sender = Sender {
            bank,
            is_voter: self.epoch.is_voter(bank),
            is_leader: bank == self.view.leader,
            committed_bytes: self.peers.get_committed_bytes(),
        };
        self.inbound.charge_bytes(sender, channel, byte_count, self.now.monotonic_us)
    }

    /// Charges received bytes that have not become a message.
    pub(crate) fn charge_discarded_bytes(&mut self, bank: BankId, channel: Channel, byte_count: usize) {
        if !self.inbound.exempt_interruption(bank, channel, byte_count, self.now.monotonic_us) {
            self.charge_peer(bank, channel, byte_count);
        }
    }
}

/// Pings, claims and bans.
impl<S: Store> Replica<S> {
    pub(crate) fn send_ping(&mut self, bank: BankId) {
        let now_us = self.now.monotonic_us;
        if !self.log.is_replay_suspended() && self.peers.record_ping(bank, now_us) {
            self.send_to(bank, Message::Ping { id: now_us, progress: self.get_progress() });
        }
    }

    /// Sends the pings that are due, with the transport keys that are to be tried, and returns when the next are.
    pub(crate) fn ping_next_peers(&mut self) -> u64 {
        let (now_us, epoch) = (self.now.monotonic_us, &mut self.epoch);
        if let Some(banks) = self.peers.poll_pings(epoch, self.config.settings.ping_interval_ms, now_us) {
            let highest = epoch.highest.as_ref().map(|highest| compute_block_key(&highest.header));
            let closing =
                highest.and_then(|key| self.chain.find_ledger(key)).filter(|ledger| ledger.is_closing());
            let closing = closing.map_or(&[][..], |ledger| ledger.get_members());
            let records =
                epoch.pending_keys.review_keys(&epoch.members, closing, epoch.own_bank, &self.peers, now_us);
            self.outputs.extend(records.map(|records| Output::Members(Arc::new(records))));
            banks.into_iter().for_each(|bank| self.send_ping(bank));
            self.survey_sites();
        }
        self.peers.next_ping_us
    }

    pub(crate) fn handle_ping(&mut self, sender: BankId, id: u64) {
        if self.log.is_replay_suspended() {
            return;
        }
        self.send_to(sender, Message::Pong { id, progress: self.get_progress() });
        if self.peers.is_wide_area() && self.uses_relays() {
            self.send_to(sender, Message::Site(self.peers.get_site()));
        }
    }

    pub(crate) fn handle_pong(&mut self, sender: BankId, id: u64) {
        let has_jumped = self.peers.record_pong(sender, id, &self.epoch, self.now.monotonic_us);
        // Only lanes measure the queues between pings.
        if has_jumped && !self.has_lanes() {
            let banks =
                self.peers.select_jump_pings(sender, &self.epoch, self.config.settings.ping_interval_ms);
            banks.into_iter().for_each(|bank| self.send_ping(bank));
        }
    }

    pub(crate) fn record_progress(&mut self, sender: BankId, progress: Progress) {
        self.peers.record_progress(sender, progress, &self.get_progress(), self.health.is_lagging(&progress));
        self.record_claim(sender, progress);
    }

    pub(crate) fn record_claim(&mut self, sender: BankId, claim: Progress) {
        if self.peers.record_claim(sender, claim, &self.get_progress(), self.now.monotonic_us) {
            self.schedule_tick();
        }
    }

    pub(crate) fn ban_voters(&mut self, voters: Vec<VoterIndex>, reason: &str) {
        voters.into_iter().for_each(|voter| self.ban_peer(self.epoch.get_bank(voter), reason));
    }

    /// Bounds the signature checks that a faulty peer can waste.
    pub(crate) fn ban_peer(&mut self, bank: BankId, reason: &str) {
        if self.peers.ban_peer(bank, self.now.monotonic_us) {
            tracing::warn!(peer = %bank, reason, "ignoring a peer for {} ms", BAN_US / 1000);
            self.count_event("peers_muted");
        }
    }
}

/// Health.
impl<S: Store> Replica<S> {
    pub(crate) fn build_own_condition(&self) -> OwnCondition {
        let is_recovering = self.is_recovering();
        let count_defects = || self.storage.get_history().count_defects(self.chain.root.get_ledger().size);
        let observer_key = self.epoch.find_observer_key(&self.config.voting_keys);
        OwnCondition {
            progress: self.get_progress(),
            phase: compute_phase(&self.chain, &self.epoch.signer),
            is_recovering,
            has_lost_data: self.recovery.get_data_loss_id().is_some(),
            has_full_history: !is_recovering
                && find_copy_defect(self.recovery.has_lost_data(), count_defects()).is_none(),
            is_key_unavailable: self.epoch.signer.is_key_unavailable()
                || observer_key.flatten().is_some_and(|key| !key.is_available()),
            is_observer_key_missing: observer_key.is_some_and(|key| key.is_none()),
            disk_wait_us: self.log.measure_disk_wait_us(&self.storage, self.now.monotonic_us),
        }
    }

    pub(crate) fn review_health(&mut self) {
        for action in
            self.health.review_condition(&self.build_own_condition(), &self.epoch, &self.peers, self.now)
        {
            match action {
                HealthAction::SyncLog => self.log.require_sync(),
                HealthAction::CountEvent(name) => self.count_event(name),
                HealthAction::SendReport => self.send_health_report(self.epoch.collect_other_members()),
            }
        }
    }

    pub(crate) fn send_health_report(&mut self, recipients: Vec<BankId>) {
        if let Some((state, is_full)) = self.health.get_report() {
            let (prefers_lanes, clock_ms) = (self.config.settings.prefers_lanes(), self.now.unix_ms);
            self.send_message(recipients, Message::HealthReport { state, is_full, prefers_lanes, clock_ms });
        }
    }

    pub(crate) fn handle_health_report(
        &mut self,
        sender: BankId,
        state: MemberState,
        is_full: bool,
        prefers_lanes: bool,
        clock_ms: u64,
    ) {
        if self.peers.record_health_report(sender, state, is_full)
            && self.path_selector.record_preference(sender, prefers_lanes)
        {
            self.review_data_path();
        }
        self.health.record_clock_report(sender, clock_ms, self.now);
    }
}
