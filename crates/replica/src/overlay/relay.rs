//! Sends a leader's blocks and certificates through relays, so that no link carries n copies.
//!
//! Votes acknowledge delivery. The leader repeats what has not been acknowledged through other relays,
//! and avoids a relay whose recipients fall silent. A faulty relay costs time, never safety.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use meridel_types::{BankId, Certificate, Rank, StatementKind};

use crate::{
    Fallible, Message, Relay, Relayed, Replica, Store, VoteRouting, data_path::staging::omit_staged_batches,
    ordering::chain::compute_block_key, overlay::sites::build_groups, replica::Disposition,
};

/// Bounds the leader's traffic to 20 times the payload.
const MAX_RELAY_COUNT: usize = 20;
/// With more members, a collector too uses relays for a payload whose copies exceed `MAX_DIRECT_BYTES`, and after a
/// failed view for any such message.
const MAX_DIRECT_MEMBER_COUNT: usize = 12;
const MAX_DIRECT_BYTES: u64 = 32 << 10;
/// Each group's traffic is spread over this many of its members, in turn.
const ROTATION_LENGTH: usize = 4;
/// More than the blocks in flight, so that a lost block names one relay of its group.
const BLOCKS_PER_RELAY_TURN: u64 = 16;
/// After this many attempts through relays, the leader sends directly.
const MAX_RELAYED_ATTEMPTS: u32 = 2;
/// A smaller block takes no longer than a certificate.
const MIN_SLOW_PAYLOAD_BYTES: u64 = 4 << 10;
const MAX_TRACKED_DELIVERIES: usize = 64;
/// For each vote that a relay has evidently lost. Other votes that a late certificate lacks count as 1.
const FAILED_RELAY_PENALTY: usize = 16;
const SLOW_RELAY_PENALTY: usize = 4 * FAILED_RELAY_PENALTY;

/// A relayed message whose votes the leader has yet to look at.
#[derive(Debug)]
struct Delivery {
    message: Relayed,
    payload_bytes: u64,
    /// Each relay, with its recipients.
    groups: Vec<(BankId, Vec<BankId>)>,
    attempt_count: u32,
    sent_us: u64,
    /// When half of the relays had voted.
    answered_us: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum RelayedKind {
    Block,
    PrepareCertificate,
}

/// The state of one view.
#[derive(Debug, Default)]
pub(crate) struct Relaying {
    deliveries: VecDeque<Delivery>,
    /// Each relay that has been used, with the votes that its deliveries have lost.
    penalties: BTreeMap<BankId, usize>,
    /// The relays that have delivered a block.
    proven_relays: BTreeSet<BankId>,
    /// The senders of invalid signatures.
    banned_relays: BTreeSet<BankId>,
    /// The blocks and known certificates that this node has passed on, so that a leader cannot have them repeated.
    relayed: BTreeSet<(Rank, RelayedKind)>,
    relayed_commit_rank: Rank,
    /// When the highest certificate last rose.
    pub certified_us: u64,
}

impl Relaying {
    pub fn accepts_aggregates(&self, bank: BankId) -> bool {
        self.penalties.contains_key(&bank) && !self.banned_relays.contains(&bank)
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
            Self::StagedProposal(staged) => Message::StagedProposal(Arc::clone(staged)),
        }
    }

    fn count_payload_bytes(&self) -> u64 {
        match self {
            Self::Proposal(proposal) => proposal.payload.compute_encoded_length() as u64,
            Self::StagedProposal(staged) => staged.proposal.payload.compute_encoded_length() as u64,
            Self::Certificate(_) => 0,
        }
    }

    /// Nothing answers a commit certificate. The next one, or catch-up, makes up for its loss.
    fn get_expected_vote(&self) -> Option<StatementKind> {
        match self {
            Self::Certificate(certificate) => {
                (certificate.kind == StatementKind::Prepare).then_some(StatementKind::Commit)
            }
            _ => Some(StatementKind::Prepare),
        }
    }
}

impl<S: Store> Replica<S> {
    /// Returns true if blocks and certificates travel through relays, and votes and timeouts go to one collector.
    /// Otherwise every message goes directly to every voter.
    pub(crate) fn uses_relays(&self) -> bool {
        !self.has_lanes()
    }

    fn choose_relay_count(&self, message: &Relayed) -> usize {
        let member_count = self.epoch.members.len();
        let byte_count = match self.pacemaker.has_recent_failure() {
            true => message.to_message().compute_encoded_length() as u64,
            false => message.count_payload_bytes(),
        };
        let is_direct = self.config.settings.vote_routing == Some(VoteRouting::Collector)
            && (member_count <= MAX_DIRECT_MEMBER_COUNT
                || byte_count * member_count as u64 <= MAX_DIRECT_BYTES);
        let count = if is_direct { 0 } else { member_count.isqrt().min(MAX_RELAY_COUNT) };
        self.config.settings.relay_count.unwrap_or(count)
    }

    /// Sends a message of this node as the leader.
    pub(crate) fn disseminate_message(&mut self, mut recipients: Vec<BankId>, message: Relayed) {
        recipients.retain(|bank| self.peers.is_connected(*bank));
        let relay_count = self.choose_relay_count(&message);
        if relay_count == 0 || recipients.len() <= relay_count || !self.is_leader() {
            return self.send_message(recipients, message.to_message());
        }
        let members = recipients
            .iter()
            .map(|bank| (*bank, self.peers.find_peer(*bank).and_then(|peer| peer.get_site())));
        self.attempt_delivery(build_groups(members, relay_count), message, 0);
    }

    fn attempt_delivery(&mut self, groups: Vec<Vec<BankId>>, message: Relayed, attempt_count: u32) {
        let mut routes = Vec::new();
        for mut recipients in groups {
            let relay = self.choose_relay(&recipients, message.get_header().height);
            let Some(relay) = relay.filter(|_| attempt_count < MAX_RELAYED_ATTEMPTS) else {
                self.send_message(recipients, message.to_message());
                continue;
            };
            recipients.retain(|bank| *bank != relay);
            let relayed = Relay { message: message.clone(), recipients: recipients.clone() };
            self.send_to(relay, Message::Relay(Box::new(relayed)));
            self.view.relaying.penalties.entry(relay).or_default();
            routes.push((relay, recipients));
        }
        let deliveries = &mut self.view.relaying.deliveries;
        if message.get_expected_vote().is_some()
            && !routes.is_empty()
            && deliveries.len() < MAX_TRACKED_DELIVERIES
        {
            let (attempt_count, sent_us) = (attempt_count + 1, self.now.monotonic_us);
            let payload_bytes = message.count_payload_bytes();
            deliveries.push_back(Delivery {
                message,
                payload_bytes,
                groups: routes,
                attempt_count,
                sent_us,
                answered_us: None,
            });
        }
    }

    /// The votes that a banned relay collects would be ignored.
    fn can_relay(&self, bank: BankId) -> bool {
        self.epoch.membership.find_index(bank).is_some()
            && !self.view.relaying.banned_relays.contains(&bank)
            && self.peers.find_peer(bank).is_some_and(|peer| !peer.is_banned(self.now.monotonic_us))
    }

    /// Rotates among the voters of `group` that have lost the fewest votes.
    fn choose_relay(&self, group: &[BankId], height: u64) -> Option<BankId> {
        let relaying = &self.view.relaying;
        let candidates = group.iter().copied().filter(|bank| self.can_relay(*bank));
        // Pings show a slow member before it has failed in this view.
        let get_round_trip_us = |bank: BankId| self.peers.find_peer(bank)?.get_round_trip_us();
        let nearest_us = candidates.clone().filter_map(get_round_trip_us).min().unwrap_or(0);
        let slow_us = nearest_us.max(self.peers.get_round_trip_us()) + self.compute_base_timeout_us() / 20;
        // Where one relay has failed, each unproven one risks another repair.
        let has_failure = relaying.penalties.values().any(|penalty| *penalty >= FAILED_RELAY_PENALTY);
        let unproven_penalty = usize::from(has_failure) * (FAILED_RELAY_PENALTY - 1);
        let rate_relay = |bank: &BankId| {
            let is_slow = get_round_trip_us(*bank) > Some(slow_us);
            relaying.penalties.get(bank).copied().unwrap_or(0)
                + usize::from(!relaying.proven_relays.contains(bank)) * unproven_penalty
                + usize::from(is_slow) * SLOW_RELAY_PENALTY
        };
        let best_rating = candidates.clone().map(|bank| rate_relay(&bank)).min()?;
        let best: Vec<_> =
            candidates.filter(|bank| rate_relay(bank) == best_rating).take(ROTATION_LENGTH).collect();
        Some(best[(height / BLOCKS_PER_RELAY_TURN) as usize % best.len()])
    }

    /// Checks the deliveries that are due, and returns when the next one is.
    pub(crate) fn repair_deliveries(&mut self) -> Option<u64> {
        // More copies would only delay the next view.
        if self.epoch.signer.has_timed_out() {
            return None;
        }
        let mut deadlines = Vec::new();
        for _ in 0..self.view.relaying.deliveries.len() {
            let mut delivery = self.view.relaying.deliveries.pop_front()?;
            let rank = delivery.message.get_header().get_rank();
            let Some(kind) = delivery
                .message
                .get_expected_vote()
                .filter(|_| rank >= self.view.build_vote_window(&self.chain).compute_floor())
            else {
                continue;
            };
            // The view's first block goes directly to every voter, and later blocks wait behind its copies.
            if self.epoch.signer.get_highest().get_rank() < (Rank { height: 1, ..rank }) {
                self.view
                    .relaying
                    .deliveries
                    .push_back(Delivery { sent_us: self.now.monotonic_us, ..delivery });
                continue;
            }
            // While certificates follow each other, a message without one is only queued.
            let certified_us = if self.epoch.is_new_certificate(&self.chain, kind, rank) {
                self.view.relaying.certified_us
            } else {
                0
            };
            // Both attempts of both phases should fit into one view timeout.
            let timeout_us = self.compute_view_timeout_us();
            // A needless repair of a block doubles the load on a full link.
            let estimated_us = self.view.block_budget.estimate_wait_us(delivery.payload_bytes) * 3 / 2;
            let is_in_transit = delivery.payload_bytes >= MIN_SLOW_PAYLOAD_BYTES
                && (delivery.answered_us.is_none()
                    || !self.epoch.is_new_certificate(&self.chain, kind, rank));
            let transfer_us = if is_in_transit { estimated_us } else { 0 };
            let wait_us = (timeout_us / 5).max(transfer_us).max(self.pacing.get_prepare_us() * 3 / 2);
            let mut deadline_us = (delivery.sent_us + wait_us).max(certified_us + wait_us * 2 / 3);
            // If most relays have not answered, the delay is on this node's link, or the parent is still in transit.
            let has_answered = |(relay, _): &&(BankId, _)| {
                self.epoch
                    .membership
                    .find_index(*relay)
                    .is_some_and(|voter| self.epoch.tally.has_vote(rank, kind, voter))
            };
            if delivery.answered_us.is_none()
                && 2 * delivery.groups.iter().filter(has_answered).count() >= delivery.groups.len()
            {
                delivery.answered_us = Some(self.now.monotonic_us);
            }
            // A relay needs about as long for its copies as this node did.
            deadline_us = deadline_us.max(match delivery.answered_us {
                Some(answered_us) => answered_us + (answered_us - delivery.sent_us) * 3 / 2,
                None => delivery.sent_us + timeout_us * 3 / 5,
            });
            if self.now.monotonic_us >= deadline_us
                || !delivery.groups.iter().any(|(relay, _)| self.can_relay(*relay))
            {
                self.repair_delivery(delivery, rank, kind);
            } else {
                deadlines.push(deadline_us);
                self.view.relaying.deliveries.push_back(delivery);
            }
        }
        deadlines.into_iter().min()
    }

    fn repair_delivery(&mut self, delivery: Delivery, rank: Rank, kind: StatementKind) {
        // An invalid aggregate must not pass for the votes that it names.
        let invalid_relays = self.epoch.tally.drop_invalid_aggregates(&self.epoch.membership, rank, kind);
        self.reject_votes(invalid_relays);
        let is_late = self.epoch.is_new_certificate(&self.chain, kind, rank);
        // Nothing records the aggregates that follow a commit, so the slowest correct relay would look silent.
        if kind == StatementKind::Commit && !is_late {
            return;
        }
        // A voter that lacks the parent could not vote anyway.
        let cause = match kind {
            StatementKind::Commit => rank,
            _ => Rank { height: rank.height - 1, ..rank },
        };
        let (mut missing, mut failed_relays) = (Vec::new(), Vec::new());
        for (relay, recipients) in delivery.groups {
            let has_vote = |bank: &BankId, rank, kind| {
                let voter = self.epoch.membership.find_index(*bank);
                voter.is_none_or(|voter| self.epoch.tally.has_vote(rank, kind, voter))
            };
            let group = recipients.iter().copied().chain([relay]);
            let silent: Vec<_> = group.filter(|bank| !has_vote(bank, rank, kind)).collect();
            let is_lost = |bank: &&BankId| {
                (delivery.attempt_count > 1 && is_late) || has_vote(bank, cause, StatementKind::Prepare)
            };
            let lost_count = silent.iter().filter(is_lost).count();
            // A few silent voters would otherwise soon rank every correct relay below a faulty one.
            let has_failed = 2 * lost_count > recipients.iter().filter(is_lost).count();
            *self.view.relaying.penalties.entry(relay).or_default() +=
                lost_count * if has_failed { FAILED_RELAY_PENALTY } else { is_late.into() };
            if has_failed {
                self.count_event("failed_relays");
                failed_relays.push(relay);
            } else if kind == StatementKind::Prepare && 2 * silent.len() < recipients.len() {
                self.view.relaying.proven_relays.insert(relay);
            }
            missing.extend((!silent.is_empty()).then_some(silent));
        }
        if is_late {
            self.count_event("repaired_deliveries");
            self.attempt_delivery(missing, delivery.message, delivery.attempt_count);
            if delivery.answered_us.is_some() {
                self.replace_relays(&failed_relays, rank);
            }
        }
    }

    /// Repeats at once the blocks above `rank` that `failed_relays` were given, instead of one after each timer.
    fn replace_relays(&mut self, failed_relays: &[BankId], rank: Rank) {
        let mut repairs = Vec::new();
        for Delivery { message, groups, attempt_count, .. } in &mut self.view.relaying.deliveries {
            if message.get_header().get_rank() > rank {
                let lost = groups.extract_if(.., |(relay, _)| failed_relays.contains(relay));
                repairs.push((
                    Vec::from_iter(lost.map(|(_, recipients)| recipients)),
                    message.clone(),
                    *attempt_count,
                ));
            }
        }
        for (groups, message, attempt_count) in repairs {
            self.attempt_delivery(groups, message, attempt_count);
        }
    }

    /// Passes on only what this node has verified, because its recipients blame their sender.
    pub(crate) fn handle_relay(&mut self, sender: BankId, relay: &Relay) -> Fallible<Disposition> {
        let header = relay.message.get_header();
        let is_from_leader = sender == self.epoch.find_leader(header.view);
        // No group is twice the average, and a leader must not make this node send more copies.
        let max_count = 2 * self.epoch.members.len().div_ceil(self.choose_relay_count(&relay.message).max(1));
        if !self.uses_relays() || relay.recipients.len() > max_count {
            return Ok(Disposition::Done);
        }
        let is_peer = |bank: &BankId| is_from_leader && self.peers.find_peer(*bank).is_some();
        let recipients =
            Vec::from_iter(relay.recipients.iter().copied().filter(is_peer).collect::<BTreeSet<_>>());
        let committed_rank = self.chain.root.get_rank();
        self.view.relaying.relayed.retain(|(rank, _)| *rank > committed_rank);
        if let Relayed::Certificate(certificate) = &relay.message {
            return self.handle_relayed_certificate(sender, certificate, recipients);
        }
        let disposition = self.dispatch_message(sender, &relay.message.to_message())?;
        let Some(block) = self.chain.find_block(compute_block_key(header)).filter(|_| is_from_leader) else {
            return Ok(disposition);
        };
        let message = omit_staged_batches(&block.proposal, &relay.message.list_staged_hashes()).to_message();
        if self.view.relaying.relayed.insert((header.get_rank(), RelayedKind::Block)) {
            self.open_collection(header, StatementKind::Prepare, &recipients);
            self.send_message(recipients, message);
            self.count_event("relayed_blocks");
        }
        Ok(disposition)
    }

    fn handle_relayed_certificate(
        &mut self,
        sender: BankId,
        certificate: &Arc<Certificate>,
        recipients: Vec<BankId>,
    ) -> Fallible<Disposition> {
        let rank = certificate.header.get_rank();
        if certificate.kind == StatementKind::Prepare {
            self.record_return_path(sender, &certificate.header, StatementKind::Commit);
            self.open_collection(&certificate.header, StatementKind::Commit, &recipients);
        }
        let is_held = self.chain.get_blocks().any(|block| block.proposal.header == certificate.header);
        let is_known = is_held || certificate.kind == StatementKind::Commit;
        if recipients.is_empty()
            || !is_known
            || self.epoch.is_new_certificate(&self.chain, certificate.kind, rank)
        {
            return self.relay_certificate(sender, certificate, recipients);
        }
        // This node has built or received such a certificate already, and passes on its own.
        let relaying = &mut self.view.relaying;
        let own = match certificate.kind {
            StatementKind::Commit => self.chain.commit.as_ref().filter(|commit| {
                let own_rank = commit.header.get_rank();
                std::mem::replace(&mut relaying.relayed_commit_rank, own_rank) < own_rank
            }),
            _ => self.epoch.highest.as_ref().filter(|_| {
                rank > self.chain.root.get_rank()
                    && relaying.relayed.insert((rank, RelayedKind::PrepareCertificate))
            }),
        };
        if let Some(own) = own.map(|own| own.to_arc()) {
            self.send_message(recipients, Message::Certificate(own));
        }
        Ok(Disposition::Done)
    }
}
