//! Sends a leader's blocks and certificates through relays, so that no link carries n copies.
//!
//! Votes acknowledge delivery. The leader repeats what has not been acknowledged through a relay that has
//! worked, and then directly. A faulty relay costs time, never safety.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use meridel_types::{BankId, Header, Rank, StatementKind};

use crate::{
    Message, Relay, Relayed,
    overlay::{
        relay_selection::{Members, RelaySelection},
        sites::build_groups,
    },
};

/// After this many attempts through relays, the leader sends directly.
const MAX_RELAYED_ATTEMPTS: u32 = 2;
/// A smaller block takes no longer than a certificate.
const MIN_SLOW_PAYLOAD_BYTES: u64 = 4 << 10;
const MAX_TRACKED_DELIVERIES: usize = 64;

/// A read-only view of the leader's votes and certificates.
pub(crate) trait Votes {
    /// Returns `None` for a member without a vote.
    fn has_vote(&self, bank: BankId, rank: Rank, kind: StatementKind) -> Option<bool>;
    fn is_certified(&self, rank: Rank, kind: StatementKind) -> bool;
    /// Returns the time that a block of `payload_bytes` takes to be prepared if bytes are the bottleneck.
    fn estimate_wait_us(&self, payload_bytes: u64) -> u64;
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct RepairContext {
    pub now_us: u64,
    pub timeout_us: u64,
    pub prepare_us: u64,
    /// The round trip between sites, without queues.
    pub distance_us: u64,
    /// When the highest certificate last rose, and when a block last committed.
    pub certified_us: u64,
    pub committed_us: u64,
    /// The lowest rank whose votes are kept.
    pub min_rank: Rank,
    /// The view's first block has gone directly to every voter, and later blocks wait behind its copies.
    pub is_behind_first_block: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum DeliveryOutput {
    Send(Vec<BankId>, Message),
    Count(&'static str),
}

/// Without a relay, the leader sends to the recipients itself.
#[derive(Clone, Debug)]
struct Route {
    relay: Option<BankId>,
    recipients: Vec<BankId>,
}

/// How an uncommitted block has been sent.
#[derive(Debug, Default)]
struct BlockRoutes {
    /// The newest route of each member, which the block's certificates take too.
    routes: Vec<Route>,
    /// For each relay, the voters that its aggregates may name.
    signers: BTreeMap<BankId, BTreeSet<BankId>>,
}

/// A relayed message whose votes the leader has yet to look at.
#[derive(Debug)]
struct Delivery {
    message: Relayed,
    expected_kind: StatementKind,
    payload_bytes: u64,
    /// Each relay, with its recipients.
    groups: Vec<(BankId, Vec<BankId>)>,
    attempt_count: u32,
    sent_us: u64,
    /// When half of the relays had voted. It is never before `sent_us`.
    answered_us: Option<u64>,
}

/// A delivery whose time is over.
#[derive(Debug)]
pub(crate) struct DueDelivery(Delivery);

/// The state of one view.
#[derive(Debug, Default)]
pub(crate) struct Deliveries {
    selection: RelaySelection,
    blocks: BTreeMap<Rank, BlockRoutes>,
    pending: VecDeque<Delivery>,
    /// The commit certificates that have been sent through relays.
    publication_count: u64,
    outputs: Vec<DeliveryOutput>,
}

impl Relayed {
    pub fn to_message(&self) -> Message {
        match self {
            Self::Proposal(proposal) => Message::Proposal(Arc::clone(proposal)),
            Self::Certificate(certificate) => Message::Certificate(Arc::clone(certificate)),
            Self::StagedProposal(staged) => Message::StagedProposal(Arc::clone(staged)),
        }
    }

    pub(super) fn count_payload_bytes(&self) -> u64 {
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

impl Route {
    fn new(relay: Option<BankId>, mut group: Vec<BankId>) -> Self {
        group.retain(|bank| Some(*bank) != relay);
        Self { relay, recipients: group }
    }
}

impl DueDelivery {
    pub fn get_expected_vote(&self) -> (Rank, StatementKind) {
        (self.0.message.get_header().get_rank(), self.0.expected_kind)
    }
}

impl Delivery {
    fn update_deadline_us(&mut self, context: &RepairContext, votes: &impl Votes) -> u64 {
        let (rank, kind) = (self.message.get_header().get_rank(), self.expected_kind);
        let is_certified = votes.is_certified(rank, kind);
        // While certificates of its kind follow each other, a message without one is only queued.
        let certified_us = match kind {
            _ if is_certified => 0,
            StatementKind::Commit => context.committed_us,
            _ => context.certified_us,
        };
        // A needless repair of a block doubles the load on a full link.
        let is_in_transit =
            self.payload_bytes >= MIN_SLOW_PAYLOAD_BYTES && (self.answered_us.is_none() || is_certified);
        let transfer_us = if is_in_transit { votes.estimate_wait_us(self.payload_bytes) * 3 / 2 } else { 0 };
        // Both attempts of both phases should fit into one view timeout.
        let wait_us = (context.timeout_us / 5).max(transfer_us).max(context.prepare_us * 3 / 2);
        // The relay of a repair can be at another site than its recipients.
        let detour_us = u64::from(self.attempt_count > 1) * context.distance_us;
        let deadline_us = (self.sent_us + wait_us + detour_us).max(certified_us + wait_us * 2 / 3);
        // If most relays have not answered, the delay is on this node's link, or the parent is still in transit.
        let answered =
            self.groups.iter().filter(|(relay, _)| votes.has_vote(*relay, rank, kind) == Some(true));
        if self.answered_us.is_none() && 2 * answered.count() >= self.groups.len() {
            self.answered_us = Some(context.now_us);
        }
        // A relay needs about as long for its copies as this node did.
        deadline_us.max(match self.answered_us {
            Some(answered_us) => answered_us + (answered_us - self.sent_us) * 3 / 2,
            None => self.sent_us + context.timeout_us * 3 / 5,
        })
    }
}

impl Deliveries {
    pub fn ban_relay(&mut self, bank: BankId) {
        self.selection.ban_relay(bank);
    }

    /// Returns true if `relay` serves all of `signers` at `rank`, so that a false aggregate cannot shut out another's.
    pub fn accepts_aggregate(
        &self,
        relay: BankId,
        rank: Rank,
        mut signers: impl Iterator<Item = BankId>,
    ) -> bool {
        let served = self.blocks.get(&rank).and_then(|block| block.signers.get(&relay));
        !self.selection.is_banned(relay)
            && served.is_some_and(|served| signers.all(|bank| bank == relay || served.contains(&bank)))
    }

    pub fn take_outputs(&mut self) -> Vec<DeliveryOutput> {
        std::mem::take(&mut self.outputs)
    }

    /// Sends `message` through about `relay_count` relays. With `has_exchange`, those build a block's certificates too.
    pub fn send_message(
        &mut self,
        message: Relayed,
        recipients: Vec<BankId>,
        (relay_count, has_exchange): (usize, bool),
        members: &impl Members,
        now_us: u64,
    ) {
        let header = message.get_header();
        // Another relay would get the same votes, and overlapping aggregates are dropped.
        let follows_block =
            message.get_expected_vote() == Some(StatementKind::Commit) || header.ledger.is_closing();
        let mut routes = Vec::new();
        let mut unserved = BTreeSet::from_iter(recipients);
        if let Some(block) = self.blocks.get(&header.get_rank()).filter(|_| follows_block) {
            for Route { relay, recipients } in &block.routes {
                if relay.is_none_or(|relay| self.selection.can_relay(relay, members)) {
                    relay.inspect(|relay| _ = unserved.remove(relay));
                    routes.push(Route { relay: *relay, recipients: recipients.clone() });
                }
            }
            for route in &mut routes {
                route.recipients.retain(|bank| unserved.remove(bank));
            }
        }
        let group_count =
            if routes.is_empty() { relay_count } else { 1 + relay_count.saturating_sub(routes.len()) };
        let groups = build_groups(unserved.iter().map(|bank| (*bank, members.get_site(*bank))), group_count);
        // No vote shows the loss of a commit certificate, so each takes other relays.
        let is_publication = message.get_expected_vote().is_none();
        self.publication_count += u64::from(is_publication);
        routes.extend(groups.into_iter().map(|group| match is_publication {
            true => Route::new(
                self.selection.choose_in_turn(&group, self.publication_count, false, members),
                group,
            ),
            false => Route::new(self.selection.choose_relay(&group, header, members), group),
        }));
        let is_block = message.get_expected_vote() == Some(StatementKind::Prepare);
        let peers =
            routes.iter().filter_map(|route| route.relay).filter(|_| has_exchange && is_block).collect();
        self.attempt_delivery(message, routes, peers, 0, now_us);
    }

    fn attempt_delivery(
        &mut self,
        message: Relayed,
        routes: Vec<Route>,
        peers: Vec<BankId>,
        attempt_count: u32,
        now_us: u64,
    ) {
        let mut groups = Vec::new();
        for Route { relay, recipients } in routes.iter().cloned() {
            let Some(relay) = relay else {
                self.outputs.push(DeliveryOutput::Send(recipients, message.to_message()));
                continue;
            };
            let relayed =
                Relay { message: message.clone(), recipients: recipients.clone(), peers: peers.clone() };
            self.outputs.push(DeliveryOutput::Send(vec![relay], Message::Relay(Box::new(relayed))));
            groups.push((relay, recipients));
        }
        let Some(expected_kind) = message.get_expected_vote() else { return };
        let block = self.blocks.entry(message.get_header().get_rank()).or_default();
        for (relay, recipients) in &groups {
            block.signers.entry(*relay).or_default().extend(recipients);
        }
        let moved = BTreeSet::from_iter(routes.iter().flat_map(|route| &route.recipients).copied());
        let is_moved = |bank: &BankId| moved.contains(bank) || groups.iter().any(|(relay, _)| relay == bank);
        block.routes.retain_mut(|route| {
            route.recipients.retain(|bank| !is_moved(bank));
            !route.recipients.is_empty() || route.relay.is_some_and(|relay| !is_moved(&relay))
        });
        block.routes.extend(routes);
        if !groups.is_empty() && self.pending.len() < MAX_TRACKED_DELIVERIES {
            self.pending.push_back(Delivery {
                payload_bytes: message.count_payload_bytes(),
                message,
                expected_kind,
                groups,
                attempt_count: attempt_count + 1,
                sent_us: now_us,
                answered_us: None,
            });
        }
    }

    /// Returns true while relays carry a block with a justification.
    pub fn is_relaying_first_block(&self) -> bool {
        self.pending.iter().any(|delivery| matches!(&delivery.message, Relayed::Proposal(proposal) if proposal.justification.is_some()))
    }

    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    /// Returns a delivery for [`Self::repair_delivery`], or else when the next one is due.
    pub fn take_due_delivery(
        &mut self,
        context: &RepairContext,
        members: &impl Members,
        votes: &impl Votes,
    ) -> Result<DueDelivery, Option<u64>> {
        self.blocks.retain(|rank, _| *rank >= context.min_rank);
        self.pending.retain(|delivery| delivery.message.get_header().get_rank() >= context.min_rank);
        let mut next_us = None;
        for (index, delivery) in self.pending.iter_mut().enumerate() {
            if context.is_behind_first_block {
                (delivery.sent_us, delivery.answered_us) = (context.now_us, None);
                continue;
            }
            let deadline_us = delivery.update_deadline_us(context, votes);
            if context.now_us >= deadline_us
                || !delivery.groups.iter().any(|(relay, _)| self.selection.can_relay(*relay, members))
            {
                return self.pending.remove(index).map(DueDelivery).ok_or(None);
            }
            next_us = Some(deadline_us.min(next_us.unwrap_or(u64::MAX)));
        }
        Err(next_us)
    }

    /// Rates the relays of `delivery`, and repeats it if its certificate is late.
    pub fn repair_delivery(
        &mut self,
        delivery: DueDelivery,
        members: &impl Members,
        votes: &impl Votes,
        now_us: u64,
    ) {
        let ((rank, kind), DueDelivery(delivery)) = (delivery.get_expected_vote(), delivery);
        let is_late = !votes.is_certified(rank, kind);
        // Nothing records the aggregates that follow a commit, so the slowest correct relay would look silent.
        if kind == StatementKind::Commit && !is_late {
            return;
        }
        // A voter that lacks the parent could not vote anyway.
        let cause =
            if kind == StatementKind::Commit { rank } else { Rank { height: rank.height - 1, ..rank } };
        let has_vote = |bank: &BankId, rank, kind| votes.has_vote(*bank, rank, kind).unwrap_or(true);
        let is_lost = |bank: &&BankId| {
            (delivery.attempt_count > 1 && is_late)
                || cause.height == 0
                || has_vote(bank, cause, StatementKind::Prepare)
        };
        let (mut missing, mut failed_relays, mut working_relays) = (Vec::new(), Vec::new(), Vec::new());
        for (relay, recipients) in delivery.groups {
            let group = recipients.iter().copied().chain([relay]);
            let silent = Vec::from_iter(group.filter(|bank| !has_vote(bank, rank, kind)));
            let lost_count = silent.iter().filter(is_lost).count();
            // A few silent voters would otherwise soon rank every correct relay below a faulty one.
            let has_failed = 2 * lost_count > recipients.iter().filter(is_lost).count();
            if has_failed || is_late {
                self.selection.record_lost_votes(relay, lost_count, has_failed);
            }
            if has_failed {
                self.outputs.push(DeliveryOutput::Count("failed_relays"));
                failed_relays.push(relay);
            } else if 2 * silent.len() < recipients.len() && self.selection.can_relay(relay, members) {
                working_relays.push(relay);
                if kind == StatementKind::Prepare {
                    self.selection.record_delivery(relay);
                }
            }
            missing.extend((!silent.is_empty()).then_some((relay, silent)));
        }
        if !is_late {
            return;
        }
        if !failed_relays.is_empty() {
            self.selection.record_repair(rank.height);
        }
        self.outputs.push(DeliveryOutput::Count("repaired_deliveries"));
        let mut repairs = vec![(delivery.message, missing, delivery.attempt_count)];
        // The later blocks of a failed relay are repeated at once, instead of one after each timer.
        for Delivery { message, expected_kind, groups, attempt_count, .. } in &mut self.pending {
            if delivery.answered_us.is_some() && message.get_header().get_rank() > rank {
                let mut lost =
                    Vec::from_iter(groups.extract_if(.., |(relay, _)| failed_relays.contains(relay)));
                for (relay, recipients) in &mut lost {
                    recipients.push(*relay);
                    recipients
                        .retain(|bank| !has_vote(bank, message.get_header().get_rank(), *expected_kind));
                }
                lost.retain(|(_, recipients)| !recipients.is_empty());
                repairs.push((message.clone(), lost, *attempt_count));
            }
        }
        self.pending.retain(|delivery| !delivery.groups.is_empty());
        for (message, groups, attempt_count) in repairs {
            let routes = match attempt_count < MAX_RELAYED_ATTEMPTS {
                true => {
                    self.build_repair_routes(groups, working_relays.clone(), message.get_header(), members)
                }
                false => {
                    groups.into_iter().map(|(_, recipients)| Route { relay: None, recipients }).collect()
                }
            };
            self.attempt_delivery(message, routes, Vec::new(), attempt_count, now_us);
        }
    }

    /// Any member of a silent group may be frozen, so each of `groups` gets one of `working_relays`, the largest first
    /// and if possible at its site. Each group is the relay that has left it silent, and its members.
    fn build_repair_routes(
        &self,
        mut groups: Vec<(BankId, Vec<BankId>)>,
        mut working_relays: Vec<BankId>,
        header: &Header,
        members: &impl Members,
    ) -> Vec<Route> {
        groups.sort_by_key(|(_, recipients)| std::cmp::Reverse(recipients.len()));
        let build_route = |(previous, recipients): (BankId, Vec<BankId>)| {
            let others = working_relays.iter().enumerate().filter(|(_, relay)| **relay != previous);
            match others.min_by_key(|(_, relay)| members.get_site(**relay) != members.get_site(previous)) {
                Some((index, _)) => Route { relay: Some(working_relays.remove(index)), recipients },
                None => Route::new(self.selection.choose_relay(&recipients, header, members), recipients),
            }
        };
        groups.into_iter().map(build_route).collect()
    }
}
