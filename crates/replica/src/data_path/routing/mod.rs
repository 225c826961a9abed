//! Passes the replica's events to the components of the data path, and performs their actions.
//!
//! This file has the events that concern them all: a new epoch, a new view and a change of a connection.

mod admission;
mod backlog;
mod cuts;
mod lanes;
mod staging;

use std::sync::Arc;

use meridel_types::{BankId, Hash, Item, api::Response};

use crate::{
    Channel, Replica, Store,
    data_path::{
        carrier::Carrier,
        context::{Action, Context, PeerView},
        lanes::{Cutter, Lanes, Quorums},
        pulls::Pulls,
        timing::Timing,
    },
    ordering::chain::get_block_key,
    peers::{Peers, inbound::InboundFilter},
    queries::requests::EntrySource,
    state::EpochState,
};

struct KnownPeers<'a> {
    epoch: &'a EpochState,
    peers: &'a Peers,
    inbound: &'a InboundFilter,
    now_us: u64,
}

impl<'a> KnownPeers<'a> {
    fn new(epoch: &'a EpochState, peers: &'a Peers, inbound: &'a InboundFilter, now_us: u64) -> Self {
        Self { epoch, peers, inbound, now_us }
    }
}

impl PeerView for KnownPeers<'_> {
    fn get_other_voters(&self) -> &[BankId] {
        &self.epoch.other_voters
    }

    fn is_connected(&self, bank: BankId) -> bool {
        self.peers.is_connected(bank)
    }

    fn is_near(&self, bank: BankId) -> bool {
        self.peers.is_near(bank)
    }

    fn is_wide_area(&self) -> bool {
        self.peers.is_wide_area()
    }

    fn is_receiving_from(&self, bank: BankId) -> bool {
        self.inbound.is_receiving_from(bank, self.now_us)
    }

    fn get_distance_us(&self, bank: BankId) -> u64 {
        self.peers.find_peer(bank).and_then(|peer| peer.get_min_round_trip_us()).unwrap_or(0)
    }

    fn get_round_trip_us(&self) -> u64 {
        self.peers.get_round_trip_us()
    }
}

impl<S: Store> Replica<S> {
    pub(crate) fn get_timing(&self) -> Timing {
        let (inbound_queue_us, outbound_queue_us) = self.packets.get_median_queues_us();
        Timing {
            now_us: self.now.monotonic_us,
            round_trip_us: self.peers.get_distance_us(),
            inbound_queue_us,
            outbound_queue_us,
            turn_delay_us: self.packets.get_turn_delay_us(),
            timeout_us: self.compute_base_timeout_us(),
        }
    }

    pub(crate) fn build_data_path_context(&self) -> Context {
        Context {
            timing: self.get_timing(),
            own_bank: self.config.bank,
            has_lanes: self.has_lanes(),
            membership: Arc::clone(&self.epoch.membership),
            node_count: self.epoch.count_nodes(),
            active_node_count: self.peers.count_active_nodes(&self.epoch),
            leader: self.view.leader,
            view_started_us: self.view.started_us,
            has_timed_out: self.epoch.signer.has_timed_out(),
            committed_height: self.chain.root.get_rank().height,
            is_halted: self.chain.ledger.is_halted(),
        }
    }

    pub(crate) fn find_voter(&self, bank: BankId) -> Option<usize> {
        self.epoch.membership.find_index(bank).map(usize::from)
    }

    /// Returns true if batches travel in lanes, and false if blocks carry them.
    pub(crate) fn has_lanes(&self) -> bool {
        self.path_selector.has_lanes(&self.epoch.membership)
    }

    fn perform_data_path_actions(&mut self, actions: impl IntoIterator<Item = Action>) {
        for action in actions {
            match action {
                Action::Send { recipients, message } => self.send_message(recipients, message),
                Action::AddToCounter { name, amount } => self.add_to_counter(name, amount),
                Action::AwaitCommit { id, item } => self.requests.add_waiter(id, &item),
                Action::SendReceipt { id, item: Item::Proof(proof), position } => {
                    self.requests.queue_receipt(id, position, EntrySource::ProofAgainst(proof.offender))
                }
                Action::SendReceipt { id, position, .. } => {
                    self.requests.queue_receipt(id, position, EntrySource::Store)
                }
                Action::Refuse { id, error } => self.respond(id, Response::Error(error)),
                Action::AnswerEntry { id, reason } => {
                    for (id, item) in self.requests.take_entry_waiters(id) {
                        self.perform_data_path_actions(Action::answer_request(id, item, reason.clone()));
                    }
                }
                Action::AnswerItem { item, reason } => {
                    for (id, submitted) in self.requests.take_waiters(&item.compute_key()) {
                        if submitted == item {
                            self.perform_data_path_actions(Action::answer_request(
                                id,
                                submitted,
                                reason.clone(),
                            ));
                        } else {
                            // Another proof against the offender, or the motion with other approvals, may be valid.
                            self.admission.resubmit_item(id, submitted);
                        }
                    }
                }
                Action::RefundBytes { bank, channel, byte_count } => {
                    self.inbound.refund_bytes(bank, channel, byte_count)
                }
                Action::RefundMessage { bank, channel, byte_count, is_useful } => {
                    if is_useful
                        || self.inbound.exempt_interruption(bank, channel, byte_count, self.now.monotonic_us)
                    {
                        self.inbound.refund_message(bank, channel, byte_count);
                    }
                }
                Action::DiscardFragments(bank) => {
                    if let byte_count @ 1.. = self.inbound.discard_incomplete_message(bank) {
                        self.charge_discarded_bytes(bank, Channel::Payload, byte_count);
                    }
                }
                Action::ProbeQueues => self.packets.probe_next_voter(self.now.monotonic_us),
                Action::RetryDeferred => self.due.deferred_retry = true,
                Action::CheckGovernance => self.admission.request_governance_check(),
            }
        }
    }

    /// Runs at a start, in each new epoch, and when the data path changes. Origins place again what restarted lanes lose.
    pub(crate) fn restart_data_path(&mut self) {
        let (quorums, has_lanes) = (Quorums::from(&*self.epoch.membership), self.has_lanes());
        let (epoch, own_bank) = (self.epoch.membership.get_epoch(), self.config.bank);
        let own_index = self.find_voter(own_bank).filter(|_| has_lanes);
        let voter_map = self.continuity.enter_epoch(epoch, has_lanes && self.pacing.has_lanes());
        if let Some((voter_map, own_index)) =
            voter_map.as_ref().zip(own_index).filter(|_| self.lanes.is_active())
        {
            self.lanes.enter_next_epoch(quorums, own_index, voter_map);
            self.cutter.enter_next_epoch(quorums, voter_map);
            // The replies show at once which voters have restarted their lanes.
            self.packets.repeat_lane_start();
            self.count_event("continued_lanes");
        } else {
            let seed = Hash::digest_parts(&[&self.nonces.generate_nonce().0]);
            self.lanes = Lanes::new(epoch, quorums, own_index, seed);
            (self.cutter, self.carrier) = (Cutter::new(&self.lanes), Carrier::default());
        }
        self.pulls = Pulls::new(quorums);
        self.pulls
            .set_owners((0..quorums.voter_count).map(|voter| self.epoch.get_bank(voter as _)).collect());
        self.pacing.enter_epoch(quorums, has_lanes);
        self.inline_work.set_voter_count(quorums.voter_count);
        self.inline_work.set_lanes(has_lanes);
        self.carrier.set_voter_count(quorums.voter_count);
        self.outbox.enter_epoch(self.lanes.is_active(), quorums.fault_bound);
        let is_lost = |carrier| voter_map.is_none() || self.epoch.membership.find_index(carrier).is_none();
        self.packets.set_voters(&self.epoch.other_voters, own_bank);
        self.packets.drop_handoffs(is_lost);
        self.packets.expedite_packets();
        self.outbox.repeat_placements(is_lost, self.now.monotonic_us);
    }

    /// Returns true if the data path has changed. The caller must then let it enter the current view.
    fn select_data_path(&mut self) -> bool {
        let has_changed = self.path_selector.select_path(&self.epoch.membership, self.view.leader);
        if has_changed {
            self.count_event("data_path_changes");
            tracing::warn!(
                has_lanes = self.has_lanes(),
                "changing the data path, because the nodes differ in `vote_routing`"
            );
            self.restart_data_path();
        }
        has_changed
    }

    /// Runs when a voter's preference may have changed within a view.
    pub(crate) fn review_data_path(&mut self) {
        if self.select_data_path() {
            self.enter_data_path_view();
        }
    }

    /// With lanes, a view change resends nothing: the new leader only needs the acknowledgments.
    pub(crate) fn enter_data_path_view(&mut self) {
        self.select_data_path();
        let timing @ Timing { now_us, timeout_us, .. } = self.get_timing();
        self.pulls.enter_view(self.view.number);
        self.inline_work.enter_view(self.is_leader(), now_us);
        self.lanes.follow_branch(&self.chain, get_block_key(self.epoch.signer.get_highest()));
        self.lanes.restart_timers();
        self.outbox.enter_view(now_us);
        let follows_failure =
            self.health.compute_commit_age_us(now_us) >= timeout_us || self.pacemaker.has_recent_failure();
        self.staging.enter_view(follows_failure, &self.chain.root.get_hash(), &timing);
        if self.lanes.is_active() && !self.is_leader() {
            self.packets.schedule_packet(self.view.leader, now_us);
        } else if !self.has_lanes() {
            self.carrier = Carrier::default();
            self.packets.drop_handoffs(|_| true);
            if self.view.follows_timely_view {
                self.outbox.repeat_placements(|_| true, now_us);
            } else {
                self.outbox.change_leader(self.peers.count_active_nodes(&self.epoch), timeout_us, now_us);
            }
        }
    }

    pub(crate) fn handle_data_path_connection(&mut self, bank: BankId, is_connected: bool) {
        self.path_selector.forget_preference(bank);
        self.review_data_path();
        self.packets.reset_path(bank);
        self.bulk.drop_messages(bank);
        self.forwarding.reset_peer(bank);
        let inventory = self.staging.handle_connection(bank, is_connected, self.now.monotonic_us);
        self.perform_data_path_actions(inventory);
        self.outbox.repeat_placements(|carrier| carrier == bank, self.now.monotonic_us);
        if let Some(voter) = self.find_voter(bank) {
            self.lanes.reset_peer(voter);
        }
        if !is_connected {
            self.withdrawals.record_disconnection(bank);
        } else if bank == self.view.leader {
            self.inline_work.mark_unsent();
        }
    }
}
