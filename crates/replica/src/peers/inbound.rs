//! What happens to a peer's message before it is dispatched: its sender's budget, and reassembly.

use std::sync::Arc;

use meridel_types::{BankId, decode};

use crate::{
    Channel, Fallible, Fragment, Message, Output, Proposal, Replica, Store,
    data_path::pacing::INTERVAL_PER_VOTER_US,
    ordering::{deferred::DeferredMessage, proposals::MAX_BLOCK_BYTES},
    peers::{
        Peers,
        fragments::Assembled,
        waste::{BYTES_PER_MS, MESSAGE_COSTS},
    },
    replica::Disposition,
};

/// Twice the cost of what a voter sends for each block: votes, statuses, acknowledgments and headers.
const ROUTINE_BYTES_PER_BLOCK: u64 = 6_000;
const MAX_ACKNOWLEDGMENTS_BYTES: usize = 1_000;
/// Less than any batch. Only the edge of a send window gives a shorter message.
const MIN_ROUTINE_DATA_BYTES: usize = 100;
const MIN_THROTTLE_US: u64 = 100_000;
const RECEIVING_TIMEOUT_US: u64 = 1_000_000;
/// The limit for the incomplete messages of all peers together.
const MAX_INCOMPLETE_BYTES: usize = 128 << 20;

impl Peers {
    /// Returns true while a large message of `bank` is arriving.
    pub fn is_receiving_from(&self, bank: BankId, now_us: u64) -> bool {
        let last_us = self.by_bank.get(&bank).and_then(|peer| peer.assembler.get_last_fragment_us());
        last_us.is_some_and(|last_us| now_us < last_us + RECEIVING_TIMEOUT_US)
    }
}

impl<S: Store> Replica<S> {
    pub(crate) fn receive_message(&mut self, sender: BankId, message: Message) -> Fallible {
        if let Message::Fragment(fragment) = &message {
            return self.receive_fragment(sender, fragment);
        }
        let is_read =
            self.charge_peer(sender, message.get_channel(), self.compute_cost_bytes(sender, &message));
        let block = self.find_block_beyond_budget(sender, &message);
        if is_read {
            self.refund_pull_response(sender, &message);
            self.read_message(sender, message)?;
        }
        // A block that was new has been refunded by now.
        if let Some((proposal, byte_count, debt_bytes)) = block
            && self.peers.by_bank[&sender].waste[Channel::Payload as usize].get_byte_count() == debt_bytes
            && self.is_authentic_copy(&proposal)
            && let Some(peer) = self.peers.by_bank.get_mut(&sender)
        {
            let block = (proposal.header.epoch, proposal.header.get_rank());
            peer.waste[Channel::Payload as usize].discount_block(block, byte_count, self.view.number);
        }
        Ok(())
    }

    /// A voter's routine messages are priced so that the fastest blocks would just use up its allowance.
    fn compute_cost_bytes(&self, sender: BankId, message: &Message) -> usize {
        let cost_bytes = message.compute_encoded_length() + MESSAGE_COSTS[message.get_channel() as usize];
        let routine_bytes = match message {
            _ if self.epoch.membership.find_index(sender).is_none() => 0,
            Message::Vote(_) | Message::Status(_) => cost_bytes,
            Message::Acknowledgments(_) => cost_bytes.min(MESSAGE_COSTS[0] + MAX_ACKNOWLEDGMENTS_BYTES),
            Message::LaneData(data) if data.bytes.len() >= MIN_ROUTINE_DATA_BYTES => {
                cost_bytes - data.bytes.len()
            }
            Message::Handoff { .. } => MESSAGE_COSTS[message.get_channel() as usize],
            _ => 0,
        };
        let interval_us = INTERVAL_PER_VOTER_US * self.epoch.membership.get_voter_count() as u64;
        let allowed_bytes = ROUTINE_BYTES_PER_BLOCK.min(BYTES_PER_MS * interval_us / 1000);
        cost_bytes - routine_bytes
            + (routine_bytes as u64 * allowed_bytes).div_ceil(ROUTINE_BYTES_PER_BLOCK) as usize
    }

    /// Returns the block in a voter's `message` that has left it over its budget, with the message's size and the debt.
    fn find_block_beyond_budget(
        &self,
        sender: BankId,
        message: &Message,
    ) -> Option<(Arc<Proposal>, usize, u64)> {
        let Message::Proposal(proposal) = message else { return None };
        let waste = self.peers.by_bank.get(&sender)?.waste[Channel::Payload as usize];
        waste.find_excess_us().filter(|_| sender != self.view.leader)?;
        self.epoch.membership.find_index(sender)?;
        Some((Arc::clone(proposal), message.compute_encoded_length(), waste.get_byte_count()))
    }

    /// A correct node passes on only valid blocks, and without their justification.
    fn is_authentic_copy(&self, proposal: &Proposal) -> bool {
        proposal.header.epoch == self.epoch.membership.get_epoch()
            && proposal.justification.is_none()
            && proposal.payload.compute_encoded_length() <= MAX_BLOCK_BYTES
            && self.is_signed_by_leader(proposal)
    }

    fn read_message(&mut self, sender: BankId, message: Message) -> Fallible {
        let sync_bytes = matches!(message, Message::SyncResponse(_) | Message::EntryResponse(_)).then(|| {
            (message.compute_encoded_length(), self.get_progress(), self.entry_transfer.is_active())
        });
        if self.dispatch_message(sender, &message)? == Disposition::Deferred {
            self.deferred.push_message(sender, DeferredMessage::new(message, self.now.monotonic_us));
            self.schedule_tick();
        }
        if let Some((byte_count, progress, was_fetching)) = sync_bytes
            && (was_fetching || self.is_recovering() || self.get_progress() != progress)
        {
            self.refund_peer(sender, Channel::Payload, byte_count);
        }
        Ok(())
    }

    /// A message is charged as a whole, so that the budget never cuts off a solicited one.
    fn receive_fragment(&mut self, sender: BankId, fragment: &Fragment) -> Fallible {
        let now_us = self.now.monotonic_us;
        self.record_staged_fragment(sender, fragment);
        let Some(peer) = self.peers.by_bank.get_mut(&sender) else { return Ok(()) };
        let wasted_bytes = match peer.assembler.push_fragment(fragment, now_us) {
            Assembled::Incomplete => {
                self.limit_incomplete_messages();
                return Ok(());
            }
            Assembled::Abandoned(byte_count) => byte_count,
            Assembled::Complete(encoded) => match decode(&encoded) {
                Ok(Message::Fragment(_)) | Err(_) => encoded.len(),
                Ok(message) => return self.receive_message(sender, message),
            },
        };
        self.charge_peer(sender, Channel::Payload, wasted_bytes);
        Ok(())
    }

    /// Beyond `MAX_INCOMPLETE_BYTES`, drops the largest message. Those of members without a vote go first.
    fn limit_incomplete_messages(&mut self) {
        let peers = &mut self.peers.by_bank;
        if peers.values().map(|peer| peer.assembler.get_byte_count()).sum::<usize>() <= MAX_INCOMPLETE_BYTES {
            return;
        }
        let senders = peers.iter_mut().filter(|(_, peer)| peer.assembler.get_byte_count() > 0);
        let largest = senders.max_by_key(|(bank, peer)| {
            (self.epoch.membership.find_index(**bank).is_none(), peer.assembler.get_byte_count())
        });
        if let Some((&bank, peer)) = largest {
            let byte_count = std::mem::take(&mut peer.assembler).get_byte_count();
            self.charge_peer(bank, Channel::Payload, byte_count);
        }
    }

    /// Charges received bytes that have not become a message.
    pub(crate) fn charge_discarded_bytes(&mut self, bank: BankId, channel: Channel, byte_count: usize) {
        if !self.exempt_interruption(bank, channel, byte_count) {
            self.charge_peer(bank, channel, byte_count);
        }
    }

    /// Returns true if `byte_count` unused bytes of an interrupted transfer are not to be charged.
    pub(crate) fn exempt_interruption(&mut self, bank: BankId, channel: Channel, byte_count: usize) -> bool {
        let (now_us, peer) = (self.now.monotonic_us, self.peers.by_bank.get_mut(&bank));
        peer.is_some_and(|peer| peer.waste[channel as usize].exempt_interruption(byte_count, now_us))
    }

    pub(crate) fn is_receiving_from(&self, bank: BankId) -> bool {
        self.peers.is_receiving_from(bank, self.now.monotonic_us)
    }

    /// Returns false if the peer is throttled. The leader never is: it can waste its view anyway.
    fn charge_peer(&mut self, bank: BankId, channel: Channel, byte_count: usize) -> bool {
        let (now_us, membership) = (self.now.monotonic_us, &self.epoch.membership);
        if bank == self.view.leader {
            return true;
        }
        // A correct voter also sends blocks and responses that turn out to be copies.
        let is_earning = channel == Channel::Payload && membership.find_index(bank).is_some();
        let earned_bytes = if is_earning { self.peers.committed_bytes / 2 } else { 0 };
        let Some(peer) = self.peers.by_bank.get_mut(&bank) else { return false };
        let waste = &mut peer.waste[channel as usize];
        waste.charge_bytes(byte_count, earned_bytes, now_us);
        if now_us < peer.throttled_until_us[channel as usize] {
            return false;
        }
        if waste.find_excess_us().is_some() && !self.peers.indebted.contains(&(bank, channel)) {
            self.peers.indebted.push((bank, channel));
        }
        true
    }

    /// Runs once the messages of a turn have earned their refunds.
    pub(crate) fn throttle_indebted_peers(&mut self) {
        for (bank, channel) in std::mem::take(&mut self.peers.indebted) {
            let Some(peer) = self.peers.by_bank.get_mut(&bank) else { continue };
            peer.waste[channel as usize].spend_credit(self.now.monotonic_us);
            // The peer's view may have begun during the turn.
            if bank != self.view.leader
                && let Some(excess_us) = peer.waste[channel as usize].find_excess_us()
            {
                let duration_us = excess_us.max(MIN_THROTTLE_US);
                peer.throttled_until_us[channel as usize] = self.now.monotonic_us + duration_us;
                self.outputs.push(Output::Throttle { bank, channel, duration_us });
                self.count_event("throttled_peers");
            }
        }
    }

    /// A correct voter can be throttled too, as after many stale forwards, and must still be able to lead.
    pub(crate) fn release_leader_throttle(&mut self) {
        let Some(peer) = self.peers.by_bank.get_mut(&self.view.leader) else { return };
        for channel in [Channel::Control, Channel::Payload] {
            if std::mem::take(&mut peer.throttled_until_us[channel as usize]) > self.now.monotonic_us {
                self.outputs.push(Output::Throttle { bank: self.view.leader, channel, duration_us: 0 });
            }
        }
    }

    /// Runs when a catch-up skips blocks of about `skipped_bytes`, which the voters have also sent as lane data.
    pub(crate) fn credit_skipped_traffic(&mut self, skipped_bytes: u64) {
        let now_us = self.now.monotonic_us;
        for &bank in &self.epoch.other_voters {
            let Some(peer) = self.peers.by_bank.get_mut(&bank) else { continue };
            for channel in [Channel::Control, Channel::Payload] {
                let (waste, until_us) =
                    (&mut peer.waste[channel as usize], &mut peer.throttled_until_us[channel as usize]);
                waste.grant_credit(skipped_bytes, now_us);
                if now_us < *until_us && waste.find_excess_us().is_none() {
                    *until_us = 0;
                    self.outputs.push(Output::Throttle { bank, channel, duration_us: 0 });
                }
            }
        }
    }

    /// Refunds a message that has proved useful.
    pub(crate) fn refund_peer(&mut self, bank: BankId, channel: Channel, byte_count: usize) {
        self.refund_bytes(bank, channel, byte_count + MESSAGE_COSTS[channel as usize]);
    }

    pub(crate) fn refund_bytes(&mut self, bank: BankId, channel: Channel, byte_count: usize) {
        if let Some(peer) = self.peers.by_bank.get_mut(&bank) {
            peer.waste[channel as usize].refund_bytes(byte_count);
        }
    }

    /// Charges lane data that was refunded on arrival, and has proved useless.
    pub(crate) fn charge_waste(&mut self, bank: BankId, byte_count: u64) {
        if byte_count > 0 {
            self.charge_peer(bank, Channel::Control, byte_count as usize);
        }
    }
}
