//! Connects the components of the data path: the outbox, the carrier, the lanes and the packets.

pub(crate) mod admission;
pub(crate) mod carrier;
mod commits;
#[cfg(test)]
mod component_tests;
pub(crate) mod cuts;
pub(crate) mod fair_queue;
pub(crate) mod inline_work;
pub(crate) mod lanes;
pub(crate) mod leader_budgets;
mod link_probe;
pub(crate) mod load_meter;
pub(crate) mod omissions;
pub(crate) mod outbox;
pub(crate) mod pacing;
pub(crate) mod packets;
pub(crate) mod pulls;
mod references;
mod selection;
pub(crate) mod staging;
pub(crate) mod timing;
pub(crate) mod waits;
pub(crate) mod window;

use std::sync::Arc;

use meridel_consensus::LeaderSchedule;
use meridel_ledger::Ledger;
use meridel_types::{BankId, Hash, SignedBatch};

use crate::{
    Acknowledgments, Channel, LaneData, LaneId, LaneRange, LaneStatus, LinkProbe, Message, Output, Replica,
    SizeClass, Status, Store,
    data_path::{
        carrier::{Carrier, SenderRole},
        lanes::{Cutter, Lanes, Quorums, VerificationResult},
        load_meter::{MIN_OPTIMISTIC_BYTES, compute_distance_bytes},
        outbox::Route,
        packets::Packet,
        pulls::Pulls,
        timing::Timing,
    },
    jobs::Job,
};

/// Waking another thread costs more than verifying this much.
const MAX_INLINE_JOB_BYTES: usize = 6 << 10;
/// Lane data waits for a prepare vote's packet, but only this much of a block interval.
const SPACING_PERCENT: u64 = 150;
/// The copy for a distant leader is on the critical path. The others have the cut's hop to spare.
const LEADER_SPACING_US: u64 = 2_000;
/// On a local network every delay is on the critical path. Only the leader gets lane data before the cut.
const LOCAL_LEADER_PACKETS_PER_BLOCK: u64 = 4;
const NEAR_HANDOFF_SPACING_US: u64 = 4_000;
/// Without lanes, a node hands off to the leader at most twice for each block.
const HANDOFF_SPACING_PER_VOTER_US: u64 = 75;
/// On a local network a handoff costs a hop and a verification, and gains nothing until the own lane is saturated.
const LOCAL_PENALTY_BYTES: u64 = 512 << 10;
/// The hop of one handoff delays every later batch of its chain, so a chain may prefer the own lane at any load.
const CHAIN_PREFERENCE_BYTES: u64 = 128 << 10;
/// Ranks a carrier that stalls or withholds its lane behind a saturated one.
const UNRELIABLE_PENALTY_BYTES: u64 = 4 << 20;
const MAX_HANDOFF_BYTES: usize = 256 << 10;
/// What an invalid batch costs its owner beyond its bytes, for the signature checks that find it.
const REJECTION_COST_BYTES: u64 = 16 << 10;

impl<S: Store> Replica<S> {
    pub(crate) fn get_timing(&self) -> Timing {
        let (inbound_queue_us, outbound_queue_us) = self.packets.get_median_queues_us();
        Timing {
            now_us: self.now.monotonic_us,
            round_trip_us: self.peers.quorum_distance_us,
            inbound_queue_us,
            outbound_queue_us,
            turn_delay_us: self.packets.get_turn_delay_us(),
            timeout_us: self.compute_base_timeout_us(),
        }
    }

    pub(crate) fn find_voter(&self, bank: BankId) -> Option<usize> {
        self.epoch.membership.find_index(bank).map(usize::from)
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
            self.has_taken_lane_data = false;
            self.count_event("continued_lanes");
        } else {
            let seed = Hash::digest_parts(&[&self.generate_nonce().0]);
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

    /// Returns true for a message of an earlier epoch that concerns lanes which have continued.
    pub(crate) fn is_for_continued_lanes(&self, message: &Message) -> bool {
        matches!(
            message,
            Message::LaneData(_)
                | Message::LaneReference(_)
                | Message::Handoff { .. }
                | Message::Acknowledgments(_)
        ) && message.get_epoch().is_some_and(|epoch| self.continuity.includes_epoch(epoch))
    }

    /// Runs when a closing block of the current view has been stored.
    pub(crate) fn record_closing_block(&mut self, next: &Ledger) {
        let membership = next.get_membership();
        let schedule = LeaderSchedule::from_membership(membership, next.get_epoch_rule_set());
        let mut leaders = (0..=membership.get_fault_bound().into())
            .filter_map(|view| Some(membership.get_voter(schedule.find_leader(view))?.bank));
        if let Some(leader) = leaders.find(|bank| !self.inline_work.has_proof(*bank)) {
            self.continuity.record_closing_block(self.view.number, leader);
            self.schedule_acknowledgments();
        }
    }

    /// With lanes, a view change resends nothing: the new leader only needs the acknowledgments.
    pub(crate) fn enter_data_path_view(&mut self) {
        let now_us = self.now.monotonic_us;
        self.select_data_path();
        self.pulls.enter_view(self.view.number);
        self.inline_work.enter_view(self.is_leader(), now_us);
        self.follow_branch(crate::ordering::chain::get_block_key(self.epoch.signer.get_highest()));
        self.lanes.restart_timers();
        self.outbox.enter_view(now_us);
        self.enter_staging_view();
        if self.lanes.is_active() && !self.is_leader() {
            self.packets.schedule_packet(self.view.leader, now_us);
        } else if !self.has_lanes() {
            self.carrier = Carrier::default();
            self.packets.drop_handoffs(|_| true);
            if self.view.follows_timely_view {
                self.outbox.repeat_placements(|_| true, now_us);
            } else {
                self.outbox.change_leader(self.epoch.members.len(), self.compute_base_timeout_us(), now_us);
            }
        }
    }

    pub(crate) fn handle_data_path_connection(&mut self, bank: BankId, is_connected: bool) {
        self.review_data_path();
        self.packets.reset_path(bank);
        self.bulk.drop_messages(bank);
        self.forwarding.reset_peer(bank);
        self.handle_staging_connection(bank, is_connected);
        self.outbox.repeat_placements(|carrier| carrier == bank, self.now.monotonic_us);
        if let Some(voter) = self.find_voter(bank) {
            self.lanes.reset_peer(voter);
        }
        if is_connected && bank == self.view.leader {
            self.inline_work.mark_unsent();
        }
    }

    /// A node that is far behind would only collect data that it cannot use.
    fn takes_lane_data(&self) -> bool {
        let is_near =
            !self.chain.is_detached() || (!self.chain.is_restoring && self.catch_up.rejoin.is_near());
        self.lanes.is_active() && is_near && !self.is_recovering()
    }

    pub(crate) fn compute_spacing_us(&self) -> u64 {
        self.choose_block_interval_us().max(1_000) * SPACING_PERCENT / 100
    }

    /// Schedules a packet that waits for the next prepare vote, if one is to be expected.
    pub(crate) fn schedule_spaced_packet(&mut self, bank: BankId) {
        self.packets.schedule_spaced_packet(bank, self.compute_spacing_us());
    }

    pub(crate) fn handle_status(&mut self, sender: BankId, status: &Status) {
        let now_us = self.now.monotonic_us;
        if !self.packets.record_status(sender, status, now_us) {
            return;
        }
        if status.needs_reply {
            self.schedule_spaced_packet(sender);
        }
        if let Some(voter) = self.find_voter(sender) {
            self.lanes.record_status(voter, status, now_us);
            self.outbox.record_status(sender, status.lanes.unwrap_or_default(), status.echo_us, now_us);
        }
    }

    pub(crate) fn handle_lane_data(&mut self, sender: BankId, data: &LaneData) {
        self.schedule_spaced_packet(sender);
        let Some(owner) = self.find_voter(sender) else { return };
        let had_unused_batch = self.lanes.has_unused_batch(LaneId::new(owner, data.class));
        let (new_bytes, mut dropped_bytes) = match self.takes_lane_data() {
            true => self.lanes.receive_data(owner, data, self.now.monotonic_us),
            false => (0, 0),
        };
        let mut refunded_bytes = new_bytes;
        if data.class == SizeClass::Large {
            self.outbox.record_large_lane_growth(sender, new_bytes as u64);
            let unused_bytes = data.bytes.len() - new_bytes + dropped_bytes as usize;
            // A correct owner restarts a lane with a complete batch if an outage keeps that from being ordered.
            let is_withdrawal = had_unused_batch
                && dropped_bytes > 0
                && self
                    .peers
                    .by_bank
                    .get_mut(&sender)
                    .is_some_and(|peer| !std::mem::take(&mut peer.was_disconnected));
            if !is_withdrawal && self.exempt_interruption(sender, Channel::Control, unused_bytes) {
                (refunded_bytes, dropped_bytes) = (data.bytes.len(), 0);
            }
        }
        self.refund_bytes(sender, Channel::Control, refunded_bytes);
        self.charge_waste(sender, dropped_bytes);
    }

    pub(crate) fn handle_acknowledgments(&mut self, sender: BankId, acknowledgments: &Acknowledgments) {
        if let Some(voter) = self.find_voter(sender) {
            let ranges = acknowledgments.ranges.iter().filter_map(|range| {
                Some(LaneRange {
                    lane: self.continuity.translate_lane(range.lane, acknowledgments.epoch)?,
                    ..*range
                })
            });
            let translated = Acknowledgments { ranges: ranges.collect(), ..*acknowledgments };
            self.cutter.record_acknowledgments(voter, &translated, self.now.monotonic_us);
        }
    }

    /// While `is_loaded`, the replica verifies no lane data itself.
    pub fn set_loaded(&mut self, is_loaded: bool) {
        self.config.settings.is_loaded = is_loaded;
    }

    /// Verifies a little lane data at once, and gives more to the driver.
    pub(crate) fn verify_lane_data(&mut self) {
        let mut jobs = self.lanes.take_jobs(&self.chain.ledger);
        jobs.iter_mut().for_each(|job| job.key_hasher = self.store.get_key_hasher());
        let is_inline = !self.config.settings.is_loaded
            && jobs.iter().map(|job| job.count_bytes()).sum::<usize>() <= MAX_INLINE_JOB_BYTES;
        for job in jobs {
            if is_inline {
                self.finish_verification(job.run())
            } else {
                self.outputs.push(Output::Verify(Job::Lanes(job).into()))
            }
        }
    }

    pub(crate) fn finish_verification(&mut self, result: VerificationResult) {
        for (owner, byte_count) in self.lanes.finish_job(result, self.now.monotonic_us) {
            self.count_event("invalid_lane_data");
            self.charge_waste(self.epoch.get_bank(owner as _), byte_count + REJECTION_COST_BYTES);
        }
        self.schedule_acknowledgments();
    }

    /// A voter that has timed out reports to the next leader, which can then fill its first block.
    fn get_acknowledged_leader(&self) -> BankId {
        let signer = &self.epoch.signer;
        let view = self.view.number + u64::from(signer.has_timed_out());
        let next_leader =
            self.continuity.find_next_leader(view, signer.get_highest().get_ledger().is_closing());
        next_leader.unwrap_or_else(|| self.epoch.find_leader(view))
    }

    pub(crate) fn schedule_acknowledgments(&mut self) {
        let leader = self.get_acknowledged_leader();
        if self.lanes.is_active() && leader != self.config.bank {
            self.schedule_spaced_packet(leader);
        }
    }

    fn is_lane_saturated(&self, class: SizeClass) -> bool {
        !self.lanes.has_capacity(class, self.pacing.get_granted_bytes())
    }

    /// Returns what an own lane takes in a round trip.
    pub(crate) fn get_carried_window_bytes(&self, class: SizeClass) -> u64 {
        self.lanes.get_window_bytes(class).min(self.pacing.get_granted_bytes())
    }

    fn compute_grant_bytes(&self, sender: BankId, class: SizeClass) -> u64 {
        self.carrier.compute_grant_bytes(
            sender,
            class,
            self.get_carried_window_bytes(class),
            self.now.monotonic_us,
        )
    }

    pub(crate) fn has_leader_route(&self) -> bool {
        self.is_leader() || self.peers.is_connected(self.view.leader)
    }

    fn list_routes(&mut self, class: SizeClass, timing: &Timing) -> Vec<Route> {
        let (own_bank, leader) = (self.config.bank, self.view.leader);
        if !self.has_lanes() {
            let is_reachable = self.has_leader_route();
            let block_bytes = self.config.settings.target_block_bytes as u64;
            return Vec::from_iter(
                is_reachable
                    .then(|| self.outbox.build_leader_route(leader, class, block_bytes, timing.now_us)),
            );
        }
        let mut routes = Vec::with_capacity(self.epoch.membership.get_voter_count());
        if self.lanes.is_active() {
            let (grant_bytes, is_saturated) =
                (self.compute_grant_bytes(own_bank, class), self.is_lane_saturated(class));
            // A lane with capacity takes a batch before the next is placed.
            let grant_bytes =
                if is_saturated { grant_bytes } else { grant_bytes.max(self.lanes.get_window_bytes(class)) };
            routes.push(self.outbox.build_own_route(class, grant_bytes, is_saturated));
        }
        let limits = self.pacing.compute_limits();
        let penalty_bytes = match (self.peers.is_wide_area(), class) {
            (false, _) => LOCAL_PENALTY_BYTES,
            (true, SizeClass::Small) => {
                let distance_bytes = compute_distance_bytes(timing.round_trip_us);
                let chain_bytes = u64::from(self.outbox.has_chain()) * CHAIN_PREFERENCE_BYTES;
                self.lanes.get_preferred_bytes().min(chain_bytes.max(limits.origin_bytes + distance_bytes))
            }
            (true, SizeClass::Large) => 0,
        };
        // Lanes grow with the load, and so does the difference in bytes that outweighs a hop between sites.
        let far_penalty_bytes = limits.optimistic_bytes - MIN_OPTIMISTIC_BYTES;
        // The first of equal routes is chosen, and all origins start to hand off small batches at the same time.
        let first_index = self.find_voter(own_bank).filter(|_| class == SizeClass::Small).unwrap_or(0);
        for voter in (first_index..self.epoch.membership.get_voter_count()).chain(0..first_index) {
            let bank = self.epoch.get_bank(voter as _);
            // The lane of a proven liar ends with the epoch.
            if self.peers.is_connected(bank)
                && !self.inline_work.has_proof(bank)
                && !self.pacemaker.is_silent(bank)
            {
                let lane = LaneId::new(voter, class);
                let is_unreliable =
                    self.packets.is_stalling(bank, timing.now_us) || self.pulls.is_withheld(lane);
                let lane_bytes = self.lanes.count_unresolved_bytes(lane)
                    + penalty_bytes
                    + u64::from(is_unreliable) * UNRELIABLE_PENALTY_BYTES
                    + u64::from(!self.peers.is_near(bank)) * far_penalty_bytes;
                routes.push(self.outbox.build_route(
                    bank,
                    class,
                    lane_bytes,
                    self.peers.is_near(bank),
                    timing.now_us,
                ));
            }
        }
        routes
    }

    fn hand_off_batch(&mut self, carrier: BankId, batch: SignedBatch) {
        self.count_event("handoffs");
        if SizeClass::from_batch(&batch) == SizeClass::Large {
            let epoch = self.epoch.membership.get_epoch();
            return self.send_to(carrier, Message::Handoff { epoch, batches: vec![batch] });
        }
        let spacing_us = match self.has_lanes() {
            false => HANDOFF_SPACING_PER_VOTER_US * self.epoch.membership.get_voter_count() as u64,
            true if self.peers.is_near(carrier) => NEAR_HANDOFF_SPACING_US,
            true => self.compute_spacing_us(),
        };
        self.packets.hold_handoff(carrier, batch);
        self.packets.schedule_spaced_packet(carrier, spacing_us);
    }

    /// Returns the owners whose data could reach the leader alone. Waiting for all of many would cost more than it saves.
    pub(crate) fn list_stalling_owners(&self) -> Vec<usize> {
        let stalled = self
            .epoch
            .other_voters
            .iter()
            .filter(|bank| self.packets.is_stalling(**bank, self.now.monotonic_us));
        let owners = Vec::from_iter(stalled.filter_map(|bank| self.find_voter(*bank)));
        if owners.len() <= self.epoch.membership.get_fault_bound().into() { owners } else { Vec::new() }
    }

    fn fill_own_lane(&mut self, class: SizeClass) {
        while !self.is_lane_saturated(class)
            && let Some(batch) = self.carrier.pop_batch(class)
        {
            self.lanes.append_batch(batch, self.now.monotonic_us);
        }
    }

    /// Gives the backlog to lanes, and fills the own ones. Nothing advances in a halt.
    pub(crate) fn place_batches(&mut self) {
        let (now_us, own_bank) = (self.now.monotonic_us, self.config.bank);
        self.packets.update_medians(now_us);
        self.packets.detect_stalls(self.compute_spacing_us(), now_us);
        let timing = self.get_timing();
        let limits = self.pacing.compute_limits();
        self.lanes.set_limits(&limits);
        self.outbox.set_load_bytes(limits.origin_bytes);
        self.carrier.set_min_allowance_bytes(limits.allowance_bytes);
        self.lanes.update_window(self.choose_block_interval_us(), &timing);
        self.pacing.set_congested(self.outbox.is_congested(now_us));
        self.outbox.set_conditions(self.has_lanes(), timing.timeout_us);
        self.outbox.release_postponed(now_us, now_us);
        self.carrier.drop_expired_records(now_us);
        if self.chain.ledger.is_halted() {
            return self.continuity.record_halt();
        } else if self.chain.is_detached() {
            return;
        }
        for class in SizeClass::ALL {
            self.fill_own_lane(class);
            if self.outbox.has_backlog(class) {
                let routes = self.list_routes(class, &timing);
                for (carrier, batch) in self.outbox.place_batches(class, routes, now_us) {
                    if self.needs_staging(&batch) {
                        self.staging.offer_batch(batch);
                    } else if carrier == own_bank {
                        self.carrier.push_batch(own_bank, SenderRole::Own, batch, now_us);
                    } else {
                        self.hand_off_batch(carrier, batch);
                    }
                }
                self.fill_own_lane(class);
            }
        }
    }

    fn schedule_lane_packets(&mut self) {
        let (spacing_us, leader) = (self.compute_spacing_us(), self.get_acknowledged_leader());
        let is_local = !self.peers.is_wide_area();
        let local_spacing_us = self.choose_block_interval_us() / LOCAL_LEADER_PACKETS_PER_BLOCK;
        for voter in self.lanes.list_waiting_voters() {
            let bank = self.epoch.get_bank(voter as _);
            let spacing_us = match bank == leader {
                true if is_local => local_spacing_us,
                true if !self.peers.is_near(leader) => LEADER_SPACING_US,
                // The owner's vote would carry them, but may itself wait for another owner's bytes.
                false if is_local && self.lanes.has_unsent_named_bytes(voter) => 0,
                _ => spacing_us,
            };
            self.packets.schedule_spaced_packet(bank, spacing_us);
        }
        if !self.chain.ledger.is_halted() && self.lanes.is_report_due(self.now.monotonic_us) {
            self.schedule_acknowledgments();
        }
        let has_started = self.takes_lane_data() && !self.has_taken_lane_data;
        self.has_taken_lane_data = self.takes_lane_data();
        if has_started
            || (!self.chain.ledger.is_halted() && self.lanes.is_reminder_due(self.now.monotonic_us))
        {
            self.epoch.other_voters.iter().for_each(|bank| self.packets.request_reply(*bank, spacing_us));
        }
    }

    fn build_lane_statuses(&self, recipient: BankId) -> Option<[LaneStatus; 2]> {
        let voter = self.find_voter(recipient);
        self.takes_lane_data().then(|| {
            SizeClass::ALL.map(|class| LaneStatus {
                // A bank with a backlog needs its own lane, but a member without a vote has none.
                handoff_bytes: if (voter.is_some() && self.outbox.has_backlog(class))
                    || self.outbox.is_bypassing(self.now.monotonic_us)
                {
                    0
                } else {
                    self.compute_grant_bytes(recipient, class)
                },
                // Origins remember a queue, and would hand off little for long after a cold start.
                is_saturated: self.is_lane_saturated(class)
                    && !self.lanes.is_ramping(class, self.pacing.get_granted_bytes()),
                ..voter.map_or_else(LaneStatus::default, |voter| self.lanes.build_status(voter, class))
            })
        })
    }

    fn send_handoffs(&mut self, carrier: BankId, batches: Vec<SignedBatch>) {
        let (epoch, mut batches) = (self.epoch.membership.get_epoch(), batches.into_iter().peekable());
        while batches.peek().is_some() {
            let mut byte_count = 0;
            let take_batch = || {
                batches
                    .next_if(|_| byte_count < MAX_HANDOFF_BYTES)
                    .inspect(|batch| byte_count += batch.get_encoded_length())
            };
            let batches = std::iter::from_fn(take_batch).collect();
            self.send_to(carrier, Message::Handoff { epoch, batches });
        }
    }

    /// On a local network, windows find their size within milliseconds.
    fn probe_link(&mut self) {
        if self.takes_lane_data() && self.peers.is_wide_area() {
            let (sent_us, timing) = (self.now.monotonic_us, self.get_timing());
            if self.has_waiting_work() || self.lanes.has_unordered_batches() || !self.forwarding.is_idle() {
                self.pacing.get_prober_mut().record_work(&timing);
            }
            if let Some((recipients, byte_count)) =
                self.pacing.get_prober_mut().start_round(&self.epoch.other_voters, sent_us)
            {
                let request = LinkProbe::Request { sent_us, padding: vec![0; byte_count as usize] };
                self.send_message(recipients, Message::LinkProbe(Arc::new(request)));
            }
        }
    }

    pub(crate) fn handle_link_probe(&mut self, sender: BankId, probe: &LinkProbe) {
        let now_us = self.now.monotonic_us;
        match *probe {
            _ if self.find_voter(sender).is_none() => {}
            LinkProbe::Request { sent_us, .. } => self.send_to(
                sender,
                Message::LinkProbe(Arc::new(LinkProbe::Reply { sent_us, received_us: now_us })),
            ),
            LinkProbe::Reply { sent_us, received_us } => {
                let prober = self.pacing.get_prober_mut();
                let was_fast = prober.is_link_fast();
                prober.record_reply(sender, sent_us, received_us, now_us);
                if !was_fast && prober.is_link_fast() {
                    self.count_event("fast_link_proofs");
                }
            }
        }
    }

    /// Sends the packets that are due, and returns when the next one is.
    pub(crate) fn send_packets(&mut self) -> Option<u64> {
        let (now_us, epoch) = (self.now.monotonic_us, self.epoch.membership.get_epoch());
        self.probe_link();
        self.schedule_lane_packets();
        let (packets, held_messages) = self.packets.take_due_packets(now_us);
        let (leader, mut voters) = (self.get_acknowledged_leader(), Vec::new());
        let mut statuses = Vec::new();
        for Packet { recipient, status, handoffs } in packets {
            // Without lanes, a status is only a sample of the queues.
            if self.has_lanes() || handoffs.is_empty() {
                statuses.push((recipient, status));
            }
            self.send_handoffs(recipient, handoffs);
            let voter = self.find_voter(recipient).filter(|_| self.lanes.is_active());
            voters.extend(voter);
            if let Some(acknowledgments) = voter
                .filter(|_| recipient == leader)
                .and_then(|voter| self.lanes.take_acknowledgments(voter, now_us))
            {
                self.send_to(recipient, Message::Acknowledgments(Arc::new(acknowledgments)));
            }
        }
        held_messages.into_iter().for_each(|(recipients, message)| self.send_message(recipients, message));
        for (voters, data) in self.lanes.take_data(&voters, now_us) {
            let recipients = voters.into_iter().map(|voter| self.epoch.get_bank(voter as _)).collect();
            self.send_message(recipients, Message::LaneData(data));
        }
        self.send_references();
        // A status ends its packet, so that its delay includes the packet's own bytes and its echo covers them.
        for (recipient, status) in statuses {
            let status = Status { epoch, lanes: self.build_lane_statuses(recipient), ..status };
            self.send_to(recipient, Message::Status(Box::new(status)));
        }
        self.packets.find_deadline_us()
    }

    /// Sends the responses that the pace allows, and returns when the next one is due.
    pub(crate) fn send_bulk(&mut self) -> Option<u64> {
        self.bulk.find_deadline_us()?;
        let timing = self.get_timing();
        while let Some((recipient, message)) = self.bulk.take_due_message(&timing) {
            self.send_to(recipient, message);
        }
        self.packets.probe_next_voter(timing.now_us);
        self.bulk.find_deadline_us()
    }
}
