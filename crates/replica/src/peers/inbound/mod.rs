//! What happens to a peer's message before it is dispatched: its sender's budget, and reassembly.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use meridel_types::{BankId, Header, decode};

use crate::{
    Channel, Fragment, Message, Output,
    data_path::pacing::INTERVAL_PER_VOTER_US,
    peers::{
        fragments::{Assembled, Assembler},
        waste::{BYTES_PER_MS, MESSAGE_COSTS, Waste},
    },
    state::EpochState,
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

/// What decides the allowance of the peer that is charged.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sender {
    pub bank: BankId,
    pub is_voter: bool,
    pub is_leader: bool,
    /// The bytes of all batches that this run has committed.
    pub committed_bytes: u64,
}

/// What a fragment has led to. A message is charged as a whole, so that the budget never cuts off a solicited one.
#[derive(Debug)]
pub(super) enum Reassembly {
    Incomplete,
    Complete(Message),
    /// The filter has dropped `byte_count` bytes of `bank`, which need not be the fragment's sender.
    Discarded {
        bank: BankId,
        byte_count: usize,
    },
}

#[derive(Debug, Default)]
struct ChannelBudget {
    waste: Waste,
    throttled_until_us: u64,
}

#[derive(Debug, Default)]
struct InboundPeer {
    /// By `Channel`.
    budgets: [ChannelBudget; 2],
    assembler: Assembler,
}

/// Charges each message when it arrives, refunds it once it proves useful, and throttles a peer in debt.
#[derive(Debug, Default)]
pub(crate) struct InboundFilter {
    peers: BTreeMap<BankId, InboundPeer>,
    /// The channels that have been over their budget of waste during this turn.
    indebted: Vec<(BankId, Channel)>,
}

/// A voter's routine messages are priced so that the fastest blocks would just use up its allowance.
pub(super) fn compute_cost_bytes(message: &Message, is_from_voter: bool, voter_count: usize) -> usize {
    let cost_bytes = message.compute_encoded_length() + MESSAGE_COSTS[message.get_channel() as usize];
    let routine_bytes = match message {
        _ if !is_from_voter => 0,
        Message::Vote(_) | Message::Status(_) => cost_bytes,
        Message::Acknowledgments(_) => cost_bytes.min(MESSAGE_COSTS[0] + MAX_ACKNOWLEDGMENTS_BYTES),
        Message::LaneData(data) if data.bytes.len() >= MIN_ROUTINE_DATA_BYTES => {
            cost_bytes - data.bytes.len()
        }
        Message::Handoff { .. } => MESSAGE_COSTS[message.get_channel() as usize],
        _ => 0,
    };
    let interval_us = INTERVAL_PER_VOTER_US * voter_count as u64;
    let allowed_bytes = ROUTINE_BYTES_PER_BLOCK.min(BYTES_PER_MS * interval_us / 1000);
    cost_bytes - routine_bytes
        + (routine_bytes as u64 * allowed_bytes).div_ceil(ROUTINE_BYTES_PER_BLOCK) as usize
}

/// Budgets.
impl InboundFilter {
    pub fn add_peer(&mut self, bank: BankId) {
        self.peers.entry(bank).or_default();
    }

    fn find_budget(&mut self, bank: BankId, channel: Channel) -> Option<&mut ChannelBudget> {
        Some(&mut self.peers.get_mut(&bank)?.budgets[channel as usize])
    }

    /// Returns false if `sender` is throttled. The leader never is: it can waste its view anyway.
    pub(super) fn charge_bytes(
        &mut self,
        sender: Sender,
        channel: Channel,
        byte_count: usize,
        now_us: u64,
    ) -> bool {
        if sender.is_leader {
            return true;
        }
        // A correct voter also sends blocks and responses that turn out to be copies.
        let is_earning = channel == Channel::Payload && sender.is_voter;
        let earned_bytes = if is_earning { sender.committed_bytes / 2 } else { 0 };
        let Some(budget) = self.find_budget(sender.bank, channel) else { return false };
        budget.waste.charge_bytes(byte_count, earned_bytes, now_us);
        if now_us < budget.throttled_until_us {
            return false;
        }
        if budget.waste.find_excess_us().is_some() && !self.indebted.contains(&(sender.bank, channel)) {
            self.indebted.push((sender.bank, channel));
        }
        true
    }

    /// Refunds a message of `byte_count` bytes that has proved useful.
    pub fn refund_message(&mut self, bank: BankId, channel: Channel, byte_count: usize) {
        self.refund_bytes(bank, channel, byte_count + MESSAGE_COSTS[channel as usize]);
    }

    pub fn refund_bytes(&mut self, bank: BankId, channel: Channel, byte_count: usize) {
        if let Some(budget) = self.find_budget(bank, channel) {
            budget.waste.refund_bytes(byte_count);
        }
    }

    /// Returns true if `byte_count` unused bytes of an interrupted transfer are not to be charged.
    pub fn exempt_interruption(
        &mut self,
        bank: BankId,
        channel: Channel,
        byte_count: usize,
        now_us: u64,
    ) -> bool {
        self.find_budget(bank, channel)
            .is_some_and(|budget| budget.waste.exempt_interruption(byte_count, now_us))
    }

    /// Returns the debt of `bank` on the payload channel, if that exceeds its budget.
    pub(super) fn find_excess_debt_bytes(&self, bank: BankId) -> Option<u64> {
        let waste = &self.peers.get(&bank)?.budgets[Channel::Payload as usize].waste;
        waste.find_excess_us().map(|_| waste.get_byte_count())
    }

    /// Runs for an authentic copy of a held block, which has just been charged `byte_count` in `view`.
    pub(super) fn discount_block(&mut self, bank: BankId, header: &Header, byte_count: usize, view: u64) {
        if let Some(budget) = self.find_budget(bank, Channel::Payload) {
            budget.waste.discount_block((header.epoch, header.get_rank()), byte_count, view);
        }
    }

    /// Runs once the messages of a turn have earned their refunds, and returns a throttle for each debt that remains.
    pub fn poll_throttles(&mut self, leader: BankId, now_us: u64) -> Vec<Output> {
        let mut throttles = Vec::new();
        for (bank, channel) in std::mem::take(&mut self.indebted) {
            let Some(budget) = self.find_budget(bank, channel) else { continue };
            budget.waste.spend_credit(now_us);
            // The peer's view may have begun during the turn.
            if let Some(excess_us) = budget.waste.find_excess_us().filter(|_| bank != leader) {
                let duration_us = excess_us.max(MIN_THROTTLE_US);
                budget.throttled_until_us = now_us + duration_us;
                throttles.push(Output::Throttle { bank, channel, duration_us });
            }
        }
        throttles
    }

    /// Ends the throttles of `leader`. A correct voter can be throttled too, as after many stale forwards, and
    /// must still be able to lead.
    pub fn release_leader(&mut self, leader: BankId, now_us: u64) -> Vec<Output> {
        let mut releases = Vec::new();
        for channel in [Channel::Control, Channel::Payload] {
            let Some(budget) = self.find_budget(leader, channel) else { continue };
            if std::mem::take(&mut budget.throttled_until_us) > now_us {
                releases.push(Output::Throttle { bank: leader, channel, duration_us: 0 });
            }
        }
        releases
    }

    /// Runs when a catch-up skips blocks of about `skipped_bytes`, which `voters` have also sent as lane data.
    /// Returns the ends of the throttles that the credit pays for.
    pub fn credit_skipped_traffic(
        &mut self,
        voters: &[BankId],
        skipped_bytes: u64,
        now_us: u64,
    ) -> Vec<Output> {
        let mut releases = Vec::new();
        for &bank in voters {
            for channel in [Channel::Control, Channel::Payload] {
                let Some(budget) = self.find_budget(bank, channel) else { continue };
                budget.waste.grant_credit(skipped_bytes, now_us);
                if now_us < budget.throttled_until_us && budget.waste.find_excess_us().is_none() {
                    budget.throttled_until_us = 0;
                    releases.push(Output::Throttle { bank, channel, duration_us: 0 });
                }
            }
        }
        releases
    }
}

/// Reassembly.
impl InboundFilter {
    pub(super) fn push_fragment(
        &mut self,
        sender: BankId,
        fragment: &Fragment,
        epoch: &EpochState,
        now_us: u64,
    ) -> Reassembly {
        let Some(peer) = self.peers.get_mut(&sender) else { return Reassembly::Incomplete };
        let byte_count = match peer.assembler.push_fragment(fragment, now_us) {
            Assembled::Incomplete => return self.limit_incomplete_messages(epoch, MAX_INCOMPLETE_BYTES),
            Assembled::Abandoned(byte_count) => byte_count,
            Assembled::Complete(encoded) => match decode(&encoded) {
                Ok(Message::Fragment(_)) | Err(_) => encoded.len(),
                Ok(message) => return Reassembly::Complete(message),
            },
        };
        Reassembly::Discarded { bank: sender, byte_count }
    }

    /// Beyond `max_bytes`, drops the largest message. Those of members without a vote go first.
    fn limit_incomplete_messages(&mut self, epoch: &EpochState, max_bytes: usize) -> Reassembly {
        let sizes = self.peers.iter().map(|(bank, peer)| (*bank, peer.assembler.get_byte_count()));
        if sizes.clone().map(|(_, byte_count)| byte_count).sum::<usize>() <= max_bytes {
            return Reassembly::Incomplete;
        }
        let senders = sizes.filter(|(_, byte_count)| *byte_count > 0);
        match senders.max_by_key(|(bank, byte_count)| (!epoch.is_voter(*bank), *byte_count)) {
            Some((bank, _)) => {
                Reassembly::Discarded { bank, byte_count: self.discard_incomplete_message(bank) }
            }
            None => Reassembly::Incomplete,
        }
    }

    /// Returns the number of bytes that have been dropped.
    pub fn discard_incomplete_message(&mut self, bank: BankId) -> usize {
        self.peers.get_mut(&bank).map_or(0, |peer| std::mem::take(&mut peer.assembler).get_byte_count())
    }

    /// Returns true while a large message of `bank` is arriving.
    pub fn is_receiving_from(&self, bank: BankId, now_us: u64) -> bool {
        let last_us = self.peers.get(&bank).and_then(|peer| peer.assembler.get_last_fragment_us());
        last_us.is_some_and(|last_us| now_us < last_us + RECEIVING_TIMEOUT_US)
    }
}
