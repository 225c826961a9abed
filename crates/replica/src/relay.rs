//! Sends a leader's blocks and certificates through relays, so that no link carries n copies.
//!
//! Votes acknowledge delivery. The leader repeats what has not been acknowledged through other relays,
//! and stops using a relay whose group stays silent. A faulty relay costs time, never safety.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use meridel_types::{BankId, Rank, StatementKind};

use crate::{
    Fallible, Message, Relay, Relayed, Replica, Store, VoteRouting, chain::compute_block_key,
    replica::Disposition,
};

const MAX_VOTERS_WITHOUT_RELAYS: usize = 64;
/// From this size on, the copies of a block cost a leader more time than a further hop on a LAN.
const MIN_RELAYED_PAYLOAD_BYTES: usize = 64 << 10;
/// The size grows with the round trip, which a hop costs. It never becomes infinite: load inflates
/// the round trip, and direct copies would then keep the leader overloaded. See journal/throughput.md.
const RELAYED_BYTES_PER_US: usize = 2;
/// Bounds the leader's traffic to 20 times the payload.
const MAX_RELAY_COUNT: usize = 20;
/// Each group's traffic is spread over this many of its members, in turn.
const ROTATION_LENGTH: usize = 4;
/// After this many attempts through relays, the leader sends directly.
const MAX_RELAYED_ATTEMPTS: u32 = 2;
const MAX_DIRECT_REPAIR_BYTES: usize = 4 << 20;
/// A repair waits until a link of this speed has sent the copies of both hops.
const LINK_BYTES_PER_US: u64 = 40;
const MAX_TRACKED_DELIVERIES: usize = 64;

/// A relayed message whose votes the leader has yet to look at.
#[derive(Debug)]
struct Delivery {
    message: Relayed,
    /// Each relay, with its recipients.
    groups: Vec<(BankId, Vec<BankId>)>,
    attempt_count: u32,
    deadline_us: u64,
}

/// The state of one view.
#[derive(Debug, Default)]
pub(crate) struct Relaying {
    deliveries: VecDeque<Delivery>,
    used_relays: BTreeSet<BankId>,
    failed_relays: BTreeSet<BankId>,
    /// The senders of invalid signatures.
    banned_relays: BTreeSet<BankId>,
    /// The blocks and known certificates that this node has passed on, so that a leader cannot have them repeated.
    relayed: BTreeSet<(Rank, StatementKind)>,
}

impl Relaying {
    pub fn accepts_aggregates(&self, bank: BankId) -> bool {
        self.used_relays.contains(&bank) && !self.banned_relays.contains(&bank)
    }

    pub fn ban_relay(&mut self, bank: BankId) {
        self.banned_relays.insert(bank);
    }
}

impl Relayed {
    pub fn to_message(&self) -> Message {
        match self {
            Self::Proposal(proposal) => Message::Proposal(Arc::clone(proposal)),
            Self::Certificate(certificate) => Message::Certificate(Arc::clone(certificate)),
        }
    }

    fn compute_payload_bytes(&self) -> usize {
        match self {
            Self::Proposal(proposal) => proposal.payload.compute_encoded_length(),
            Self::Certificate(_) => 0,
        }
    }

    fn get_rank(&self) -> Rank {
        match self {
            Self::Proposal(proposal) => proposal.header.get_rank(),
            Self::Certificate(certificate) => certificate.header.get_rank(),
        }
    }

    /// Nothing answers a commit certificate. The next one, or catch-up, makes up for its loss.
    fn get_expected_vote(&self) -> Option<StatementKind> {
        match self {
            Self::Proposal(_) => Some(StatementKind::Prepare),
            Self::Certificate(certificate) => {
                (certificate.kind == StatementKind::Prepare).then_some(StatementKind::Commit)
            }
        }
    }
}

impl<S: Store> Replica<S> {
    /// Returns true if messages from every node to every node are to be avoided.
    pub(crate) fn is_large_cluster(&self) -> bool {
        self.epoch.membership.get_voter_count() > MAX_VOTERS_WITHOUT_RELAYS
            || self.config.settings.vote_routing == Some(VoteRouting::Relays)
    }

    /// Returns 0 if the leader sends directly.
    pub(crate) fn choose_relay_count(&self, payload_bytes: usize) -> usize {
        let voter_count = self.epoch.membership.get_voter_count();
        let default = if self.is_large_cluster()
            || payload_bytes
                >= MIN_RELAYED_PAYLOAD_BYTES.max(RELAYED_BYTES_PER_US * self.peers.distance_us as usize)
        {
            voter_count.isqrt().min(MAX_RELAY_COUNT)
        } else {
            0
        };
        self.config.settings.relay_count.unwrap_or(default)
    }

    /// Sends a message of this node as the leader.
    pub(crate) fn disseminate_message(&mut self, recipients: Vec<BankId>, message: Relayed) {
        self.attempt_delivery(recipients, message, 0);
    }

    fn attempt_delivery(&mut self, mut recipients: Vec<BankId>, message: Relayed, attempt_count: u32) {
        let relay_count = self.choose_relay_count(message.compute_payload_bytes());
        // Copies of a large block for every silent voter would swamp the link that relays protect.
        let can_send_directly = recipients.len() * message.compute_payload_bytes() <= MAX_DIRECT_REPAIR_BYTES;
        if relay_count == 0
            || recipients.len() <= relay_count
            || (attempt_count >= MAX_RELAYED_ATTEMPTS && can_send_directly)
            || !self.is_leader()
        {
            return self.send_message(recipients, message.to_message());
        }
        recipients.retain(|bank| self.peers.is_connected(*bank));
        let mut groups = Vec::new();
        for group in recipients.chunks(recipients.len().div_ceil(relay_count).max(1)) {
            let Some(relay) = self.choose_relay(group, message.get_rank()) else {
                self.send_message(group.to_vec(), message.to_message());
                continue;
            };
            let recipients: Vec<_> = group.iter().copied().filter(|bank| *bank != relay).collect();
            self.send_to(
                relay,
                Message::Relay(Box::new(Relay { message: message.clone(), recipients: recipients.clone() })),
            );
            self.view.relaying.used_relays.insert(relay);
            groups.push((relay, recipients));
        }
        let copy_count = relay_count + recipients.len() / relay_count;
        let transfer_us = (copy_count * message.compute_payload_bytes()) as u64 / LINK_BYTES_PER_US;
        // Both attempts of both phases must fit into one view timeout.
        let wait_us = self.compute_base_timeout_us() / if attempt_count == 0 { 4 } else { 8 };
        let deadline_us = self.now.monotonic_us + wait_us + transfer_us;
        let deliveries = &mut self.view.relaying.deliveries;
        if message.get_expected_vote().is_some() && deliveries.len() < MAX_TRACKED_DELIVERIES {
            deliveries.push_back(Delivery { message, groups, attempt_count: attempt_count + 1, deadline_us });
        }
    }

    fn choose_relay(&mut self, group: &[BankId], rank: Rank) -> Option<BankId> {
        let relaying = &mut self.view.relaying;
        let mut candidates = group.to_vec();
        candidates.retain(|bank| {
            self.epoch.membership.find_index(*bank).is_some() && !relaying.banned_relays.contains(bank)
        });
        // A slow network makes correct relays fail too.
        if candidates.iter().all(|bank| relaying.failed_relays.contains(bank)) {
            relaying.failed_relays.retain(|bank| !group.contains(bank));
        }
        candidates.retain(|bank| !relaying.failed_relays.contains(bank));
        candidates.truncate(ROTATION_LENGTH);
        candidates.get(rank.height as usize % candidates.len().max(1)).copied()
    }

    /// Checks the deliveries that are due, and returns when the next one is.
    pub(crate) fn repair_deliveries(&mut self) -> Option<u64> {
        let now_us = self.now.monotonic_us;
        while let Some(delivery) =
            self.view.relaying.deliveries.pop_front_if(|delivery| now_us >= delivery.deadline_us)
        {
            let rank = delivery.message.get_rank();
            let Some(kind) =
                delivery.message.get_expected_vote().filter(|_| rank >= self.compute_tally_floor())
            else {
                continue;
            };
            // An invalid aggregate must not pass for the votes that it names.
            let invalid_relays = self.epoch.tally.drop_invalid_aggregates(&self.epoch.membership, rank, kind);
            self.reject_votes(invalid_relays);
            let mut missing = Vec::new();
            for (relay, recipients) in delivery.groups {
                let is_silent = |bank: &BankId| {
                    let voter = self.epoch.membership.find_index(*bank);
                    voter.is_some_and(|voter| !self.epoch.tally.has_vote(rank, kind, voter))
                };
                let silent: Vec<_> = recipients.iter().copied().chain([relay]).filter(is_silent).collect();
                if 2 * silent.len() > recipients.len() {
                    self.view.relaying.failed_relays.insert(relay);
                    self.count_event("failed_relays");
                }
                missing.extend(silent);
            }
            if self.is_new_certificate(kind, rank) {
                self.count_event("repaired_deliveries");
                self.attempt_delivery(missing, delivery.message, delivery.attempt_count);
            }
        }
        self.view.relaying.deliveries.front().map(|delivery| delivery.deadline_us)
    }

    /// Passes on only what this node has verified, because its recipients blame their sender.
    pub(crate) fn handle_relay(&mut self, sender: BankId, relay: &Relay) -> Fallible<Disposition> {
        let is_from_leader = sender == self.epoch.find_leader(relay.message.get_rank().view);
        if relay.recipients.len() > self.peers.by_bank.len() {
            return Ok(Disposition::Done);
        }
        let is_peer = |bank: &BankId| is_from_leader && self.peers.by_bank.contains_key(bank);
        let recipients =
            Vec::from_iter(relay.recipients.iter().copied().filter(is_peer).collect::<BTreeSet<_>>());
        let committed_rank = self.chain.root.get_rank();
        self.view.relaying.relayed.retain(|(rank, _)| *rank > committed_rank);
        let (header, disposition) = match &relay.message {
            Relayed::Certificate(certificate) => {
                if certificate.kind == StatementKind::Prepare {
                    self.record_return_path(sender, &certificate.header, StatementKind::Commit);
                    self.open_collection(&certificate.header, StatementKind::Commit, &recipients);
                }
                // A repeated delivery may go through a relay that holds the certificate already.
                let rank = certificate.header.get_rank();
                if is_from_leader
                    && rank > committed_rank
                    && self.epoch.highest.as_ref().is_some_and(|highest| highest.to_arc() == *certificate)
                    && self.view.relaying.relayed.insert((rank, certificate.kind))
                {
                    self.send_message(recipients, relay.message.to_message());
                    return Ok(Disposition::Done);
                }
                return self.relay_certificate(sender, certificate, recipients);
            }
            Relayed::Proposal(proposal) => (&proposal.header, self.handle_proposal(sender, proposal)?),
        };
        self.record_return_path(sender, header, StatementKind::Prepare);
        if is_from_leader
            && let Some(block) = self.chain.find_block(compute_block_key(header))
            && self.view.relaying.relayed.insert((header.get_rank(), StatementKind::Proposal))
        {
            let message = Message::Proposal(Arc::clone(&block.proposal));
            self.open_collection(header, StatementKind::Prepare, &recipients);
            self.send_message(recipients, message);
            self.count_event("relayed_blocks");
        }
        Ok(disposition)
    }
}
