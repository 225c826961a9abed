//! Routes statuses, lane data, references and chunks between the peers and the lanes.

use meridel_types::BankId;

use super::KnownPeers;
use crate::{
    Acknowledgments, Channel, ChunkRequest, Chunks, DuplicateTable, LaneData, LaneId, LaneReference,
    LinkProbe, Message, Output, Replica, SizeClass, Status, Store,
    data_path::{
        lane_capacity::LaneCapacity,
        lanes::{Demand, ForgedChunks, Sources, VerificationResult},
        packets::{LaneSchedule, compute_spacing_us},
    },
    jobs::Job,
};

/// Waking another thread costs more than verifying this much.
const MAX_INLINE_JOB_BYTES: usize = 6 << 10;
/// What an invalid batch costs its owner beyond its bytes, for the signature checks that find it.
const REJECTION_COST_BYTES: u64 = 16 << 10;
/// The encoded size of a request or a reference is about this.
const SHORT_MESSAGE_BYTES: usize = 48;

impl<S: Store> Replica<S> {
    /// A node that is far behind would only collect data that it cannot use.
    fn takes_lane_data(&self) -> bool {
        let is_near = !self.chain.is_detached() || (!self.chain.is_restoring && self.rejoin.is_near());
        self.lanes.is_active() && is_near && !self.is_recovering()
    }

    pub(crate) fn compute_spacing_us(&self) -> u64 {
        compute_spacing_us(self.choose_block_interval_us())
    }

    /// Schedules a packet that waits for the next prepare vote, if one is to be expected.
    pub(crate) fn schedule_spaced_packet(&mut self, bank: BankId) {
        self.packets.schedule_spaced_packet(bank, self.compute_spacing_us());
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
            let is_withdrawal = had_unused_batch && dropped_bytes > 0 && !self.withdrawals.try_excuse(sender);
            if !is_withdrawal
                && self.inbound.exempt_interruption(
                    sender,
                    Channel::Control,
                    unused_bytes,
                    self.now.monotonic_us,
                )
            {
                (refunded_bytes, dropped_bytes) = (data.bytes.len(), 0);
            }
        }
        self.inbound.refund_bytes(sender, Channel::Control, refunded_bytes);
        if dropped_bytes > 0 {
            self.charge_peer(sender, Channel::Control, dropped_bytes as usize);
        }
    }

    pub(crate) fn handle_acknowledgments(&mut self, sender: BankId, acknowledgments: &Acknowledgments) {
        if let Some(voter) = self.find_voter(sender) {
            let translated = self.continuity.translate_acknowledgments(acknowledgments);
            self.cutter.record_acknowledgments(voter, &translated, self.now.monotonic_us);
        }
    }

    pub(crate) fn handle_link_probe(&mut self, sender: BankId, probe: &LinkProbe) {
        if self.find_voter(sender).is_some() {
            let action = self.pacing.get_prober_mut().handle_probe(sender, probe, self.now.monotonic_us);
            self.perform_data_path_actions(action);
        }
    }

    pub(crate) fn handle_lane_reference(&mut self, sender: BankId, reference: &LaneReference) {
        if let Some(owner) = self.find_voter(sender).filter(|_| self.takes_lane_data())
            && self.lanes.receive_reference(owner, reference, self.now.monotonic_us)
        {
            self.inbound.refund_message(sender, Channel::Control, SHORT_MESSAGE_BYTES);
        }
    }

    pub(crate) fn handle_chunk_request(&mut self, sender: BankId, request: &ChunkRequest) {
        let timing = self.get_timing();
        if self.find_voter(sender).is_some() && self.forwarding.handle_request(sender, request, &timing) {
            self.inbound.refund_message(sender, Channel::Control, SHORT_MESSAGE_BYTES);
        }
    }

    pub(crate) fn handle_chunks(&mut self, sender: BankId, chunks: &Chunks) {
        match self.forwarding.handle_chunks(sender, chunks, self.now.monotonic_us) {
            // A replaced source still has a window in flight.
            Ok(0)
                if !self.inbound.exempt_interruption(
                    sender,
                    Channel::Payload,
                    chunks.bytes.len(),
                    self.now.monotonic_us,
                ) => {}
            Ok(_) => self.inbound.refund_message(
                sender,
                Channel::Payload,
                chunks.bytes.len() + SHORT_MESSAGE_BYTES,
            ),
            Err(ForgedChunks) => self.ban_peer(sender, "chunks do not match the hash of their batch"),
        }
    }

    /// Continues the lanes with what has been downloaded, sends the requests and the chunks that are due, and
    /// returns when the next may be.
    pub(crate) fn forward_chunks(&mut self) -> Option<u64> {
        if self.forwarding.is_idle() && !self.lanes.has_references() {
            return None;
        }
        let timing = self.get_timing();
        for growth in self.lanes.resolve_references(|id| self.forwarding.get_bytes(id), timing.now_us) {
            let owner = self.epoch.get_bank(growth.owner as _);
            self.outbox.record_large_lane_growth(owner, growth.byte_count);
            if growth.has_complete_batch {
                self.schedule_spaced_packet(owner);
            }
        }
        let demands = self.lanes.list_references().map(|(owner, id, min_bytes_per_s)| Demand {
            id,
            owner: self.epoch.get_bank(owner as _),
            min_bytes_per_s,
        });
        let sources = Sources {
            own_bank: self.config.bank,
            other_voters: &self.epoch.other_voters,
            is_connected: &|bank| self.peers.is_connected(bank),
        };
        let (messages, deadline_us) = self.forwarding.poll_messages(demands.collect(), &sources, &timing);
        messages.into_iter().for_each(|(recipient, message)| self.send_to(recipient, message));
        match self.forwarding.take_replaced_source_count() {
            0 => {}
            count => self.add_to_counter("replaced_chunk_sources", count),
        }
        deadline_us
    }

    /// While `is_loaded`, the replica verifies no lane data itself.
    pub fn set_loaded(&mut self, is_loaded: bool) {
        self.config.settings.is_loaded = is_loaded;
    }

    /// Verifies a little lane data at once, and gives more to the driver.
    pub(crate) fn verify_lane_data(&mut self) {
        let mut jobs = self.lanes.take_jobs(&self.chain.ledger);
        jobs.iter_mut().for_each(|job| job.key_hasher = self.storage.get_table().get_key_hasher());
        let is_inline = !self.config.settings.is_loaded
            && jobs.iter().map(|job| job.count_bytes()).sum::<usize>() <= MAX_INLINE_JOB_BYTES;
        for mut job in jobs {
            if is_inline {
                self.finish_verification(job.run())
            } else {
                job.issued_us = Some(self.now.monotonic_us);
                self.outputs.push(Output::Verify(Job::Lanes(job).into()))
            }
        }
    }

    pub(crate) fn finish_verification(&mut self, result: VerificationResult) {
        if let Some(issued_us) = result.issued_us {
            self.job_latency.record_verification(self.now.monotonic_us - issued_us);
        }
        for (owner, byte_count) in self.lanes.finish_job(result, self.now.monotonic_us) {
            self.count_event("invalid_lane_data");
            let cost_bytes = (byte_count + REJECTION_COST_BYTES) as usize;
            self.charge_peer(self.epoch.get_bank(owner as _), Channel::Control, cost_bytes);
        }
        self.schedule_acknowledgments();
    }

    /// Sends the packets that are due, and returns when the next one is.
    pub(crate) fn send_packets(&mut self) -> Option<u64> {
        let context = self.build_data_path_context();
        let schedule @ LaneSchedule { leader, takes_lane_data, .. } = LaneSchedule {
            block_interval_us: self.choose_block_interval_us(),
            leader: self.get_acknowledged_leader(),
            takes_lane_data: self.takes_lane_data(),
        };
        // On a local network, windows find their size within milliseconds.
        if takes_lane_data && self.peers.is_wide_area() {
            let has_work =
                self.has_waiting_work() || self.lanes.has_unordered_batches() || !self.forwarding.is_idle();
            let probe =
                self.pacing.get_prober_mut().poll_probe(has_work, &self.epoch.other_voters, &context.timing);
            self.perform_data_path_actions(probe);
        }
        let peers = KnownPeers::new(&self.epoch, &self.peers, &self.inbound, context.timing.now_us);
        self.packets.schedule_lane_packets(&mut self.lanes, schedule, &peers, &context);
        let (mut actions, statuses) = self.packets.take_due_messages(&mut self.lanes, leader, &context);
        // The lane data of a packet may start the lane that a reference continues.
        actions.extend(self.lanes.publish_references(&mut self.forwarding, &context));
        self.perform_data_path_actions(actions);
        // A status ends its packet, so that its delay includes the packet's own bytes and its echo covers them.
        for (recipient, status) in statuses {
            let capacity = LaneCapacity { lanes: &self.lanes, carrier: &self.carrier, pacing: &self.pacing };
            let lanes = takes_lane_data.then(|| capacity.build_statuses(recipient, &self.outbox, &context));
            self.send_to(recipient, Message::Status(Box::new(Status { lanes, ..status })));
        }
        self.packets.find_deadline_us()
    }
}
