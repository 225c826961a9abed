//! Passes the leader's events to [`Deliveries`](super::deliveries::Deliveries) and
//! [`Publishing`](super::publishing::Publishing), and sends their outputs.

use std::collections::BTreeSet;

use meridel_types::{BankId, Certificate, Item, Rank, StatementKind, Verified, VoterIndex};

use crate::{
    Relayed, Replica, Store, VoteRouting,
    data_path::leader_budgets::BlockBudget,
    message::compute_marker_key,
    ordering::chain::compute_block_key,
    overlay::{
        activity::Activity,
        deliveries::{DeliveryOutput, RepairContext, Votes},
        relay_selection::{Candidate, Members},
    },
    peers::Peers,
    state::EpochState,
};

/// Bounds the leader's traffic to 20 times the payload.
const MAX_RELAY_COUNT: usize = 20;
/// With more members, a collector too uses relays for a payload whose copies exceed `MAX_DIRECT_BYTES`, and after a
/// failed view for any such message.
const MAX_DIRECT_MEMBER_COUNT: usize = 12;
const MAX_DIRECT_BYTES: u64 = 32 << 10;

struct KnownMembers<'a> {
    epoch: &'a EpochState,
    peers: &'a Peers,
    activity: &'a Activity,
    now_us: u64,
    timeout_us: u64,
}

impl Members for KnownMembers<'_> {
    fn find_candidate(&self, bank: BankId) -> Option<Candidate> {
        self.epoch.membership.find_index(bank)?;
        let peer = self.peers.find_peer(bank).filter(|peer| !peer.is_banned(self.now_us))?;
        Some(Candidate { round_trip_us: peer.get_round_trip_us(), is_active: self.activity.is_active(bank) })
    }

    fn get_site(&self, bank: BankId) -> Option<BankId> {
        self.peers.find_peer(bank)?.get_site()
    }

    fn compute_slow_round_trip_us(&self, nearest_us: u64) -> u64 {
        nearest_us.max(self.peers.get_round_trip_us()) + self.timeout_us / 20
    }
}

struct KnownVotes<'a> {
    epoch: &'a EpochState,
    committed_rank: Rank,
    block_budget: &'a BlockBudget,
}

impl Votes for KnownVotes<'_> {
    fn has_vote(&self, bank: BankId, rank: Rank, kind: StatementKind) -> Option<bool> {
        Some(self.epoch.tally.has_vote(rank, kind, self.epoch.membership.find_index(bank)?))
    }

    fn is_certified(&self, rank: Rank, kind: StatementKind) -> bool {
        let prepared_rank = self.epoch.signer.get_highest().get_rank();
        rank <= if kind == StatementKind::Commit { self.committed_rank } else { prepared_rank }
    }

    fn estimate_wait_us(&self, payload_bytes: u64) -> u64 {
        self.block_budget.estimate_wait_us(payload_bytes)
    }
}

impl<S: Store> Replica<S> {
    /// Returns true if blocks and certificates travel through relays, and votes and timeouts go to one collector.
    /// Otherwise every message goes directly to every voter.
    pub(crate) fn uses_relays(&self) -> bool {
        !self.has_lanes()
    }

    pub(super) fn choose_relay_count(&self, message: &Relayed, member_count: usize) -> usize {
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
        let relay_count = self.choose_relay_count(&message, self.peers.count_active_nodes(&self.epoch));
        if relay_count == 0 || recipients.len() <= relay_count || !self.is_leader() {
            return self.send_message(recipients, message.to_message());
        }
        let (now_us, timeout_us) = (self.now.monotonic_us, self.compute_base_timeout_us());
        let Self { epoch, peers, activity, view, .. } = self;
        let members = KnownMembers { epoch, peers, activity, now_us, timeout_us };
        // An exchange saves two hops between sites. Within one site, or on busy processors, it would only add work.
        let has_exchange = peers.is_wide_area()
            && view.block_budget.compute_max_depth(peers.get_pinged_distance_us(), now_us) > 1;
        view.deliveries.send_message(message, recipients, (relay_count, has_exchange), &members, now_us);
        self.perform_delivery_outputs();
    }

    fn perform_delivery_outputs(&mut self) {
        for output in self.view.deliveries.take_outputs() {
            match output {
                DeliveryOutput::Send(recipients, message) => self.send_message(recipients, message),
                DeliveryOutput::Count(name) => self.count_event(name),
            }
        }
    }

    /// Checks the deliveries that are due, and returns when the next one is.
    pub(crate) fn repair_deliveries(&mut self) -> Option<u64> {
        // After a timeout, more copies would only delay the next view.
        if self.view.deliveries.is_idle() || self.epoch.signer.has_timed_out() {
            return None;
        }
        let (now_us, timeout_us) = (self.now.monotonic_us, self.compute_base_timeout_us());
        let (view, committed_rank) = (self.view.number, self.chain.root.get_rank());
        let context = RepairContext {
            now_us,
            timeout_us: self.compute_view_timeout_us(),
            prepare_us: self.pacing.get_prepare_us(),
            distance_us: self.peers.get_distance_us(),
            certified_us: self.view.certified_us,
            committed_us: self.view.publishing.get_committed_us(),
            min_rank: self.view.build_vote_window(&self.chain).compute_floor(),
            is_behind_first_block: view > 0
                && !self.view.deliveries.is_relaying_first_block()
                && self.epoch.signer.get_highest().get_rank() < Rank { view, height: 1 },
        };
        let mut due = None;
        let deadline_us = loop {
            let Self { epoch, peers, activity, view, .. } = self;
            let members = KnownMembers { epoch, peers, activity, now_us, timeout_us };
            let votes = KnownVotes { epoch, committed_rank, block_budget: &view.block_budget };
            if let Some(delivery) = due.take() {
                view.deliveries.repair_delivery(delivery, &members, &votes, now_us);
            }
            let (rank, kind) = match view.deliveries.take_due_delivery(&context, &members, &votes) {
                Ok(delivery) => due.insert(delivery).get_expected_vote(),
                Err(deadline_us) => break deadline_us,
            };
            // An invalid aggregate must not pass for the votes that it names.
            let invalid_relays = epoch.tally.drop_invalid_aggregates(&epoch.membership, rank, kind);
            self.reject_votes(invalid_relays);
        };
        self.perform_delivery_outputs();
        deadline_us
    }

    /// Handles the senders of votes or aggregates whose signatures are invalid.
    pub(crate) fn reject_votes(&mut self, senders: Vec<VoterIndex>) {
        senders.iter().for_each(|sender| self.view.deliveries.ban_relay(self.epoch.get_bank(*sender)));
        self.ban_voters(senders, "invalid vote");
    }

    /// Runs at the block's leader, before it adopts `certificate`.
    pub(super) fn publish_certificate(&mut self, certificate: &Verified<Certificate>) {
        let (header, now_us) = (&certificate.header, self.now.monotonic_us);
        let message = Relayed::Certificate(certificate.to_arc());
        if certificate.kind == StatementKind::Prepare {
            return self.disseminate_message(self.epoch.other_voters.clone(), message);
        }
        self.view.publishing.record_commit(now_us);
        if header.view != self.view.number
            || header.ledger.is_closing()
            || self.view.publishing.is_due(now_us)
        {
            self.view.publishing.record_publication(now_us, self.compute_base_timeout_us());
            self.disseminate_message(self.epoch.collect_other_members(), message);
        } else {
            let origins = self.collect_origins(certificate);

            self.send_message(origins.iter().copied().collect(), message.to_message());
            self.view.publishing.defer_certificate(certificate.to_arc(), origins);
        }
    }

    /// Returns the other nodes whose clients wait for `certificate`. For a batch that is normally the debtor's.
    pub(super) fn collect_origins(&self, certificate: &Certificate) -> BTreeSet<BankId> {
        let blocks = self.chain.get_branch(compute_block_key(&certificate.header));
        let origins = blocks.map(|block| &block.proposal.payload).flat_map(|payload| {
            let item_origins = payload.items.iter().map(|item| match item {
                Item::Batch(batch) => Some(batch.debtor),
                _ => self.inline_work.find_source(&item.compute_key()),
            });
            let markers = payload.read_markers.iter();
            item_origins
                .chain(markers.map(|marker| self.inline_work.find_source(&compute_marker_key(marker))))
        });
        origins.flatten().filter(|bank| *bank != self.config.bank).collect()
    }

    /// Sends what is left once it is due, and returns when that is.
    pub(crate) fn publish_remaining_certificates(&mut self) -> Option<u64> {
        if let Some((certificate, informed)) =
            self.view.publishing.take_due_certificate(self.now.monotonic_us)
        {
            self.view.publishing.record_publication(self.now.monotonic_us, self.compute_base_timeout_us());
            let mut recipients = self.epoch.collect_other_members();
            recipients.retain(|bank| !informed.contains(bank));
            self.disseminate_message(recipients, Relayed::Certificate(certificate));
        }
        self.view.publishing.find_deadline_us()
    }
}
