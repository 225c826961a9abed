//! Byte streams with limited rates: what `meridel-network`, TCP and the links do to a message.
//!
//! A stream is one channel of one direction of a connection. Its bytes pass the sender's uplink, the
//! latency, the recipient's downlink and its reads, and each stage serves the streams in turn.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use meridel_replica::{Channel, Message};
use meridel_types::BankId;
use rand::RngExt;

use crate::{
    Cluster, Envelope, MILLISECOND_US, NodeIndex, Violation,
    cluster::Event,
    node::Input,
    processor::{RECEIVED_BYTE_NS, SENT_BYTE_NS, SYSTEM_CALL_NS},
    trace::{describe_message, trace},
    tunnel::{MAX_TUNNEL_PACKET_BYTES, Tunnel},
};

const LENGTH_PREFIX_BYTES: u64 = 4;
const PACKET_BYTES: u64 = 1_400;
/// The headers of Ethernet, IP, TCP and TLS.
const PACKET_OVERHEAD_BYTES: u64 = 100;
/// A link is scheduled this far ahead, like an adapter's ring, so that fast links need few events.
const LOOKAHEAD_US: u64 = 100;
/// For each channel, the limit of the node's send queue.
const SEND_QUEUE_BYTES: [u64; 2] = [4 << 20, 8 << 20];
/// The receive window: what can leave the sender before the recipient reads.
const SOCKET_BUFFER_BYTES: u64 = 1 << 20;
/// For each channel, what a turn reads from one peer, and from all peers.
const READ_QUANTUM_BYTES: [u64; 2] = [64 << 10, 128 << 10];
const READ_ROUND_BYTES: u64 = 512 << 10;
/// A node resumes reading a throttled connection at its next tick.
const TICK_US: u64 = 125 * MILLISECOND_US;

/// The limits of one node's machine. The default has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Capacity {
    pub uplink_mbit_s: Option<u64>,
    pub downlink_mbit_s: Option<u64>,
    /// Processor time in percent of the reference machine's: 200 is half as fast, and 0 takes no time.
    pub processor_cost_percent: u64,
}

impl Capacity {
    /// Returns the reference processor, with `link_mbit_s` in each direction.
    pub fn new(link_mbit_s: Option<u64>) -> Self {
        Self { uplink_mbit_s: link_mbit_s, downlink_mbit_s: link_mbit_s, processor_cost_percent: 100 }
    }
}

/// What one node has used, over all its runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Bytes on the links, headers included.
    pub uplink_bytes: u64,
    pub downlink_bytes: u64,
    /// Messages that found their send queue full.
    pub dropped_count: u64,
    pub processor_ns: u64,
    /// Sent and received. Both are counted only with a [`crate::PacketCost`].
    pub packet_count: u64,
    pub tunnel_ns: u64,
}

/// The channel and the size of a message, computed once for all its recipients.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Framing {
    channel: Channel,
    pub byte_count: u64,
}

impl Framing {
    pub fn new(message: &Message) -> Self {
        let length = borsh::object_length(message).expect("a message has fewer than 2^32 elements");
        Self { channel: message.get_channel(), byte_count: LENGTH_PREFIX_BYTES + length as u64 }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct StreamId {
    sender: u16,
    recipient: u16,
    channel: Channel,
}

impl StreamId {
    fn new(sender: NodeIndex, recipient: NodeIndex, channel: Channel) -> Self {
        Self { sender: sender as u16, recipient: recipient as u16, channel }
    }
}

struct Frame {
    message: Message,
    end_offset: u64,
    /// The run of the recipient that the message is meant for.
    run: u32,
}

/// The offsets count the bytes that have passed each stage, and so descend.
#[derive(Default)]
struct Stream {
    frames: VecDeque<Frame>,
    queued_offset: u64,
    flushed_offset: u64,
    sent_offset: u64,
    arrived_offset: u64,
    /// The downlink has scheduled these bytes.
    scheduled_offset: u64,
    received_offset: u64,
    read_offset: u64,
    /// The end of the newest packet that has entered the sender's tunnel.
    packet_end_offset: u64,
    /// When the newest packet arrives.
    arrival_us: u64,
    throttled_until_us: u64,
    is_waiting_for_uplink: bool,
    is_waiting_for_read: bool,
}

impl Stream {
    fn count_sendable_bytes(&self) -> u64 {
        self.flushed_offset.min(self.read_offset + SOCKET_BUFFER_BYTES) - self.sent_offset
    }

    /// Advances `sent_offset` by `byte_count`, and returns the number of the tunnel's packets that start in those bytes.
    fn send_bytes(&mut self, byte_count: u64) -> u64 {
        let (sendable_end, mut packet_count) = (self.sent_offset + self.count_sendable_bytes(), 0);
        self.sent_offset += byte_count;
        while self.packet_end_offset < self.sent_offset {
            self.packet_end_offset = sendable_end.min(self.packet_end_offset + MAX_TUNNEL_PACKET_BYTES);
            packet_count += 1;
        }
        packet_count
    }

    fn join_uplink(&mut self, id: StreamId, uplink: &mut Port) {
        if self.count_sendable_bytes() > 0 && !std::mem::replace(&mut self.is_waiting_for_uplink, true) {
            uplink.streams.push_back(id);
        }
    }
}

/// An uplink or a downlink.
#[derive(Default)]
struct Port {
    /// The streams with waiting bytes, in the order of their next packets.
    streams: VecDeque<StreamId>,
    free_ns: u64,
    is_timer_armed: bool,
}

#[derive(Default)]
pub(crate) struct Interface {
    /// By recipient, and then by channel.
    streams: Vec<[Stream; 2]>,
    unflushed_streams: Vec<StreamId>,
    uplink: Port,
    downlink: Port,
    tunnel: Tunnel,
    /// By channel, the incoming streams with unread bytes.
    readable_streams: [VecDeque<StreamId>; 2],
}

impl Interface {
    pub fn set_node_count(&mut self, node_count: usize) {
        self.streams.resize_with(node_count, Default::default);
    }

    pub fn has_unflushed_bytes(&self) -> bool {
        !self.unflushed_streams.is_empty()
    }

    pub fn has_unread_bytes(&self) -> bool {
        self.readable_streams.iter().any(|streams| !streams.is_empty())
    }
}

pub(crate) enum TransportEvent {
    UplinkTimer(NodeIndex),
    DownlinkTimer(NodeIndex),
    /// Bytes have reached the recipient's tunnel. The first number counts the packets that start in them.
    TunnelArrival(StreamId, u64, u64),
    /// Bytes have reached the recipient's downlink.
    Arrival(StreamId, u64),
    /// Bytes have passed the recipient's downlink.
    Reception(StreamId, u64),
    ThrottleEnd(StreamId),
}

/// Consecutive packets of one stream.
struct Segment {
    byte_count: u64,
    wire_bytes: u64,
    duration_ns: u64,
}

impl Segment {
    /// Takes one packet of `waiting_bytes`, or as many as the link carries within the lookahead.
    fn new(waiting_bytes: u64, rate_mbit_s: Option<u64>) -> Self {
        let packet_limit = |rate: u64| (rate * LOOKAHEAD_US / 8 / PACKET_BYTES).max(1);
        let byte_count =
            rate_mbit_s.map_or(waiting_bytes, |rate| waiting_bytes.min(packet_limit(rate) * PACKET_BYTES));
        let wire_bytes = byte_count + byte_count.div_ceil(PACKET_BYTES) * PACKET_OVERHEAD_BYTES;
        Self { byte_count, wire_bytes, duration_ns: rate_mbit_s.map_or(0, |rate| wire_bytes * 8_000 / rate) }
    }
}

impl Cluster {
    /// Changes the limits of a node's machine, at any time. No rate may be 0.
    pub fn set_capacity(&mut self, node: NodeIndex, capacity: Capacity) {
        trace!(self, "capacity of {node}: {capacity:?}");
        let old_percent = std::mem::replace(&mut self.nodes[node].capacity, capacity).processor_cost_percent;
        let processor = &mut self.nodes[node].processor;
        if old_percent != capacity.processor_cost_percent && processor.get_free_us() > self.now_us {
            processor.rescale_turn(self.now_us, old_percent, capacity.processor_cost_percent);
            let free_us = processor.get_free_us();
            self.schedule_input(free_us, node, Input::TurnEnd);
        }
    }

    pub fn get_capacity(&self, node: NodeIndex) -> Capacity {
        self.nodes[node].capacity
    }

    pub fn get_usage(&self, node: NodeIndex) -> Usage {
        self.nodes[node].usage
    }

    fn get_stream(&mut self, id: StreamId) -> &mut Stream {
        &mut self.nodes[usize::from(id.sender)].interface.streams[usize::from(id.recipient)]
            [id.channel as usize]
    }

    /// Queues a message until [`Self::flush_streams`], or drops it if its queue is full.
    pub(crate) fn queue_frame(&mut self, envelope: Envelope, framing: Framing) {
        let Envelope { sender, recipient, message } = envelope;
        let (id, run) = (StreamId::new(sender, recipient, framing.channel), self.nodes[recipient].run);
        let stream = self.get_stream(id);
        if stream.queued_offset - stream.read_offset
            >= SEND_QUEUE_BYTES[id.channel as usize] + SOCKET_BUFFER_BYTES
        {
            trace!(self, "{recipient} x- {sender} (queue full) {}", describe_message(&message));
            self.nodes[sender].usage.dropped_count += 1;
            return;
        }
        let is_first = stream.queued_offset == stream.flushed_offset;
        stream.queued_offset += framing.byte_count;
        stream.frames.push_back(Frame { message, end_offset: stream.queued_offset, run });
        let node = &mut self.nodes[sender];
        node.interface.unflushed_streams.extend(is_first.then_some(id));
        node.processor.add_cost(u64::from(is_first) * SYSTEM_CALL_NS + framing.byte_count * SENT_BYTE_NS);
    }

    /// Hands the queued bytes to the uplink. Only a closed connection recalls them.
    pub(crate) fn flush_streams(&mut self, node: NodeIndex) {
        let Interface { streams, unflushed_streams, uplink, .. } = &mut self.nodes[node].interface;
        for id in unflushed_streams.drain(..) {
            let stream = &mut streams[usize::from(id.recipient)][id.channel as usize];
            stream.flushed_offset = stream.queued_offset;
            stream.join_uplink(id, uplink);
        }
        self.serve_uplink(node);
    }

    /// Drops what has not left the sender. Packets in flight still arrive.
    pub(crate) fn close_streams(&mut self, sender: NodeIndex, recipient: NodeIndex) {
        let Interface { streams, unflushed_streams, uplink, .. } = &mut self.nodes[sender].interface;
        for stream in &mut streams[recipient] {
            while stream.frames.pop_back_if(|frame| frame.end_offset > stream.sent_offset).is_some() {}
            (stream.queued_offset, stream.flushed_offset) = (stream.sent_offset, stream.sent_offset);
            (stream.packet_end_offset, stream.is_waiting_for_uplink) = (stream.sent_offset, false);
        }
        unflushed_streams.retain(|id| usize::from(id.recipient) != recipient);
        uplink.streams.retain(|id| usize::from(id.recipient) != recipient);
    }

    fn schedule_transport_event(&mut self, time_us: u64, event: TransportEvent) {
        self.schedule_event(time_us, Event::Transport(event));
    }

    fn serve_uplink(&mut self, node: NodeIndex) {
        let (now_ns, rate_mbit_s) = (self.now_us * 1_000, self.nodes[node].capacity.uplink_mbit_s);
        loop {
            let Interface { streams, uplink, .. } = &mut self.nodes[node].interface;
            if uplink.is_timer_armed || uplink.streams.is_empty() {
                return;
            }
            if uplink.free_ns > now_ns + LOOKAHEAD_US * 1_000 {
                uplink.is_timer_armed = true;
                let free_us = uplink.free_ns / 1_000;
                return self.schedule_transport_event(free_us, TransportEvent::UplinkTimer(node));
            }
            let Some(id) = uplink.streams.pop_front() else { return };
            let stream = &mut streams[usize::from(id.recipient)][id.channel as usize];
            let segment = Segment::new(stream.count_sendable_bytes(), rate_mbit_s);
            let packet_count = stream.send_bytes(segment.byte_count);
            stream.is_waiting_for_uplink = false;
            stream.join_uplink(id, uplink);
            uplink.free_ns = uplink.free_ns.max(now_ns) + segment.duration_ns;
            let departure_us =
                (uplink.free_ns / 1_000).max(self.pass_tunnel(node, packet_count, segment.byte_count));
            self.nodes[node].usage.uplink_bytes += segment.wire_bytes;
            let latency_us = self.network.get_latency_us(node, id.recipient.into());
            let jitter_us = self.random.random_range(0..=(latency_us / 4).min(MILLISECOND_US));
            let stream = self.get_stream(id);
            stream.arrival_us = stream.arrival_us.max(departure_us + latency_us + jitter_us);
            let arrival_us = stream.arrival_us;
            let event = match self.config.packet_cost {
                Some(_) => TransportEvent::TunnelArrival(id, packet_count, segment.byte_count),
                None => TransportEvent::Arrival(id, segment.byte_count),
            };
            self.schedule_transport_event(arrival_us, event);
        }
    }

    /// Returns when the tunnel of `node` has processed bytes that reach it now.
    fn pass_tunnel(&mut self, node: NodeIndex, packet_count: u64, byte_count: u64) -> u64 {
        let Some(cost) = self.config.packet_cost else { return self.now_us };
        let (cost_ns, node) = (cost.compute_cost_ns(packet_count, byte_count), &mut self.nodes[node]);
        node.usage.packet_count += packet_count;
        node.usage.tunnel_ns += cost_ns;
        node.interface.tunnel.reserve_time(self.now_us, cost_ns)
    }

    /// An idle downlink has received a segment by the time that it arrives, as the links overlap.
    fn serve_downlink(&mut self, node: NodeIndex) {
        let (now_ns, rate_mbit_s) = (self.now_us * 1_000, self.nodes[node].capacity.downlink_mbit_s);
        loop {
            let downlink = &mut self.nodes[node].interface.downlink;
            if downlink.is_timer_armed || downlink.streams.is_empty() {
                return;
            }
            if downlink.free_ns > now_ns + LOOKAHEAD_US * 1_000 {
                downlink.is_timer_armed = true;
                let free_us = downlink.free_ns / 1_000;
                return self.schedule_transport_event(free_us, TransportEvent::DownlinkTimer(node));
            }
            let Some(id) = downlink.streams.pop_front() else { return };
            let stream = self.get_stream(id);
            let segment = Segment::new(stream.arrived_offset - stream.scheduled_offset, rate_mbit_s);
            stream.scheduled_offset += segment.byte_count;
            let (has_more_bytes, end_offset) =
                (stream.scheduled_offset < stream.arrived_offset, stream.scheduled_offset);
            self.nodes[node].usage.downlink_bytes += segment.wire_bytes;
            let downlink = &mut self.nodes[node].interface.downlink;
            downlink.streams.extend(has_more_bytes.then_some(id));
            downlink.free_ns = now_ns.max(downlink.free_ns + segment.duration_ns);
            match downlink.free_ns / 1_000 {
                end_us if end_us > self.now_us => {
                    self.schedule_transport_event(end_us, TransportEvent::Reception(id, end_offset));
                }
                _ => self.receive_bytes(id, end_offset),
            }
        }
    }

    fn receive_bytes(&mut self, id: StreamId, end_offset: u64) {
        let stream = self.get_stream(id);
        stream.received_offset = stream.received_offset.max(end_offset);
        self.offer_unread_bytes(id);
    }

    fn offer_unread_bytes(&mut self, id: StreamId) {
        let (now_us, stream) = (self.now_us, self.get_stream(id));
        if stream.read_offset < stream.received_offset
            && now_us >= stream.throttled_until_us
            && !std::mem::replace(&mut stream.is_waiting_for_read, true)
        {
            self.nodes[usize::from(id.recipient)].interface.readable_streams[id.channel as usize]
                .push_back(id);
        }
    }

    /// Makes `node` stop reading a channel of `bank`. The sender stops once the receive window is full.
    pub fn throttle_peer(&mut self, node: NodeIndex, bank: BankId, channel: Channel, duration_us: u64) {
        trace!(self, "{node} throttles {channel:?} of {bank} for {duration_us} us");
        let until_us = (self.now_us + duration_us).next_multiple_of(TICK_US);
        let Some(peer) = self.checker.find_bank_index(bank) else { return };
        for sender in std::iter::once(peer).chain(self.nodes[peer].twin) {
            let id = StreamId::new(sender, node, channel);
            let stream = self.get_stream(id);
            (stream.throttled_until_us, stream.is_waiting_for_read) = (until_us, false);
            self.nodes[node].interface.readable_streams[channel as usize]
                .retain(|other| other.sender != id.sender);
            self.schedule_transport_event(until_us, TransportEvent::ThrottleEnd(id));
        }
    }

    pub(crate) fn handle_transport_event(&mut self, event: TransportEvent) -> Result<(), Violation> {
        let recipient = match event {
            TransportEvent::UplinkTimer(node) => {
                self.nodes[node].interface.uplink.is_timer_armed = false;
                self.serve_uplink(node);
                return Ok(());
            }
            TransportEvent::DownlinkTimer(node) => {
                self.nodes[node].interface.downlink.is_timer_armed = false;
                node
            }
            TransportEvent::TunnelArrival(id, packet_count, byte_count) => {
                let end_us = self.pass_tunnel(id.recipient.into(), packet_count, byte_count);
                self.schedule_transport_event(end_us, TransportEvent::Arrival(id, byte_count));
                return Ok(());
            }
            TransportEvent::Arrival(id, byte_count) => {
                let stream = self.get_stream(id);
                let is_first = stream.arrived_offset == stream.scheduled_offset;
                stream.arrived_offset += byte_count;
                let downlink = &mut self.nodes[usize::from(id.recipient)].interface.downlink;
                downlink.streams.extend(is_first.then_some(id));
                id.recipient.into()
            }
            TransportEvent::Reception(id, end_offset) => {
                self.receive_bytes(id, end_offset);
                id.recipient.into()
            }
            TransportEvent::ThrottleEnd(id) => {
                self.offer_unread_bytes(id);
                id.recipient.into()
            }
        };
        self.serve_downlink(recipient);
        if self.nodes[recipient].interface.has_unread_bytes() { self.wake_node(recipient) } else { Ok(()) }
    }

    /// Reads one bounded round, control before payload, and appends the complete messages to `inputs`.
    pub(crate) fn read_streams(&mut self, node: NodeIndex, inputs: &mut Vec<Input>) {
        let run = self.nodes[node].run;
        for (channel, quantum_bytes) in READ_QUANTUM_BYTES.into_iter().enumerate() {
            let mut round_bytes = 0;
            for _ in 0..self.nodes[node].interface.readable_streams[channel].len() {
                let Some(id) = self.nodes[node].interface.readable_streams[channel].pop_front() else {
                    break;
                };
                let Interface { streams, uplink, .. } = &mut self.nodes[usize::from(id.sender)].interface;
                let stream = &mut streams[node][channel];
                let byte_count = (stream.received_offset - stream.read_offset).min(quantum_bytes);
                stream.read_offset += byte_count;
                while let Some(frame) =
                    stream.frames.pop_front_if(|frame| frame.end_offset <= stream.read_offset)
                {
                    let input = Input::Message { sender: id.sender.into(), message: frame.message };
                    inputs.extend((frame.run == run).then_some(input));
                }
                stream.is_waiting_for_read = false;
                stream.join_uplink(id, uplink);
                self.serve_uplink(id.sender.into());
                self.offer_unread_bytes(id);
                self.nodes[node].processor.add_cost(SYSTEM_CALL_NS + byte_count * RECEIVED_BYTE_NS);
                round_bytes += byte_count;
                if round_bytes >= READ_ROUND_BYTES {
                    break;
                }
            }
        }
    }

    /// Ends the throttles of a node that has stopped.
    pub(crate) fn end_throttles(&mut self, node: NodeIndex) {
        for sender in 0..self.nodes.len() {
            for id in [Channel::Control, Channel::Payload].map(|channel| StreamId::new(sender, node, channel))
            {
                self.get_stream(id).throttled_until_us = 0;
                self.offer_unread_bytes(id);
            }
        }
    }

    /// Discards what a stopped node has received.
    pub(crate) fn discard_unread_bytes(&mut self, node: NodeIndex) {
        while self.nodes[node].interface.has_unread_bytes() {
            self.read_streams(node, &mut Vec::new());
        }
        self.nodes[node].processor = Default::default();
    }
}
