//! Routes references and chunks between the peers, the lanes and [`Forwarding`](super::lanes::Forwarding).

use meridel_types::BankId;

use crate::{
    Channel, ChunkRequest, Chunks, LaneReference, Message, Replica, Store,
    data_path::lanes::{Demand, DueReference, ForgedChunks, Sources},
};

/// The encoded size of a request or a reference is about this.
const SHORT_MESSAGE_BYTES: usize = 48;

impl<S: Store> Replica<S> {
    pub(crate) fn handle_lane_reference(&mut self, sender: BankId, reference: &LaneReference) {
        if let Some(owner) = self.find_voter(sender).filter(|_| self.takes_lane_data())
            && self.lanes.receive_reference(owner, reference, self.now.monotonic_us)
        {
            self.refund_peer(sender, Channel::Control, SHORT_MESSAGE_BYTES);
        }
    }

    pub(crate) fn handle_chunk_request(&mut self, sender: BankId, request: &ChunkRequest) {
        let timing = self.get_timing();
        if self.find_voter(sender).is_some() && self.forwarding.handle_request(sender, request, &timing) {
            self.refund_peer(sender, Channel::Control, SHORT_MESSAGE_BYTES);
        }
    }

    pub(crate) fn handle_chunks(&mut self, sender: BankId, chunks: &Chunks) {
        match self.forwarding.handle_chunks(sender, chunks, self.now.monotonic_us) {
            // A replaced source still has a window in flight.
            Ok(0) if !self.exempt_interruption(sender, Channel::Payload, chunks.bytes.len()) => {}
            Ok(_) => self.refund_peer(sender, Channel::Payload, chunks.bytes.len() + SHORT_MESSAGE_BYTES),
            Err(ForgedChunks) => self.ban_peer(sender, "chunks do not match the hash of their batch"),
        }
    }

    /// Continues the lanes with what has been downloaded.
    fn resolve_references(&mut self) {
        for growth in self.lanes.resolve_references(|id| self.forwarding.get_bytes(id), self.now.monotonic_us)
        {
            let owner = self.epoch.get_bank(growth.owner as _);
            self.outbox.record_large_lane_growth(owner, growth.byte_count);
            if growth.has_complete_batch {
                self.schedule_spaced_packet(owner);
            }
        }
    }

    /// Runs after the lane data of a packet, which may start the lane that a reference continues.
    pub(crate) fn send_references(&mut self) {
        for DueReference { start, content, is_delayed, voters } in
            self.lanes.take_references(&self.forwarding, self.now.monotonic_us)
        {
            let (epoch, id) = (self.epoch.membership.get_epoch(), content.get_id());
            let min_bytes_per_s = self.forwarding.publish_content(&content, &self.get_timing());
            let recipients = voters.into_iter().map(|voter| self.epoch.get_bank(voter as _)).collect();
            let reference = LaneReference { epoch, start, id, min_bytes_per_s, is_delayed };
            self.send_message(recipients, Message::LaneReference(reference));
        }
    }

    /// Sends the requests and the chunks that are due, and returns when the next may be.
    pub(crate) fn forward_chunks(&mut self) -> Option<u64> {
        if self.forwarding.is_idle() && !self.lanes.has_references() {
            return None;
        }
        self.resolve_references();
        let demands = self.lanes.list_references().map(|(owner, id, min_bytes_per_s)| Demand {
            id,
            owner: self.epoch.get_bank(owner as _),
            min_bytes_per_s,
        });
        let (demands, timing) = (demands.collect(), self.get_timing());
        let sources = Sources {
            own_bank: self.config.bank,
            other_voters: &self.epoch.other_voters,
            is_connected: &|bank| self.peers.is_connected(bank),
        };
        let (messages, deadline_us) = self.forwarding.poll_messages(demands, &sources, &timing);
        messages.into_iter().for_each(|(recipient, message)| self.send_to(recipient, message));
        match self.forwarding.take_replaced_source_count() {
            0 => {}
            count => self.add_to_counter("replaced_chunk_sources", count),
        }
        deadline_us
    }
}
