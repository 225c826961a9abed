//! What happens to a peer's message before it is dispatched: its sender's budget, and reassembly.

use std::sync::Arc;

use meridel_types::{BankId, decode};

use crate::{
    Channel, Fallible, Fragment, Message, Output, Proposal, Replica, Store, deferred::DeferredMessage,
    fragments::Assembled, pacing::INTERVAL_PER_VOTER_US, proposals::MAX_BLOCK_BYTES, replica::Disposition,
    waste::MESSAGE_COSTS,
};

/// Three times the cost of a vote: a voter sends two for each block.
const VOTE_BYTES_PER_BLOCK: u64 = 1_500;
const MIN_THROTTLE_US: u64 = 100_000;
const RECEIVING_TIMEOUT_US: u64 = 1_000_000;

impl<S: Store> Replica<S> {
    pub(crate) fn receive_message(&mut self, sender: BankId, message: Message) -> Fallible {
        if let Message::Fragment(fragment) = &message {
            return self.receive_fragment(sender, fragment);
        }
        let is_read = self.charge_peer(sender, message.get_channel(), message.compute_encoded_length());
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
        let sync_bytes = matches!(message, Message::SyncResponse(_) | Message::EntryResponse(_))
            .then(|| (message.compute_encoded_length(), self.get_progress(), self.fetcher.target.is_some()));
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
        let Some(peer) = self.peers.by_bank.get_mut(&sender) else { return Ok(()) };
        let wasted_bytes = match peer.assembler.push_fragment(fragment, now_us) {
            Assembled::Incomplete => return Ok(()),
            Assembled::Abandoned(byte_count) => byte_count,
            Assembled::Complete(encoded) => match decode(&encoded) {
                Ok(Message::Fragment(_)) | Err(_) => encoded.len(),
                Ok(message) => return self.receive_message(sender, message),
            },
        };
        self.charge_peer(sender, Channel::Payload, wasted_bytes);
        Ok(())
    }

    /// Returns true while a large message of `bank` is arriving.
    pub(crate) fn is_receiving_from(&self, bank: BankId) -> bool {
        let last_us = self.peers.by_bank.get(&bank).and_then(|peer| peer.assembler.get_last_fragment_us());
        last_us.is_some_and(|last_us| self.now.monotonic_us < last_us + RECEIVING_TIMEOUT_US)
    }

    /// Returns false if the peer is throttled. The leader never is: it can waste its view anyway.
    fn charge_peer(&mut self, bank: BankId, channel: Channel, byte_count: usize) -> bool {
        let (now_us, membership) = (self.now.monotonic_us, &self.epoch.membership);
        if bank == self.view.leader {
            return true;
        }
        // A correct voter sends votes for every block, and copies of batches that clients send to several nodes.
        let (vote_bytes_per_ms, earned_bytes) = match channel {
            _ if membership.find_index(bank).is_none() => (0, 0),
            Channel::Control => (
                1000 * VOTE_BYTES_PER_BLOCK / (INTERVAL_PER_VOTER_US * membership.get_voter_count() as u64),
                0,
            ),
            Channel::Payload => (0, self.peers.committed_bytes / 2),
        };
        let Some(peer) = self.peers.by_bank.get_mut(&bank) else { return false };
        let waste = &mut peer.waste[channel as usize];
        waste.charge_bytes(
            byte_count + MESSAGE_COSTS[channel as usize],
            vote_bytes_per_ms,
            earned_bytes,
            now_us,
        );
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
            // The peer's view may have begun during the turn.
            if bank != self.view.leader
                && let Some(peer) = self.peers.by_bank.get_mut(&bank)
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

    pub(crate) fn refund_peer(&mut self, bank: BankId, channel: Channel, byte_count: usize) {
        if let Some(peer) = self.peers.by_bank.get_mut(&bank) {
            // Also for the status that precedes lane data.
            peer.waste[channel as usize].refund_bytes(byte_count + 2 * MESSAGE_COSTS[channel as usize] + 32);
        }
    }

    /// Charges lane data that was refunded on arrival, and has proved useless.
    pub(crate) fn charge_waste(&mut self, bank: BankId, byte_count: u64) {
        if byte_count > 0 {
            self.charge_peer(bank, Channel::Control, byte_count as usize);
        }
    }
}
