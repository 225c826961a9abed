//! The peer network as the node's loop sees it.

use std::{
    io,
    net::SocketAddr,
    sync::Arc,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use bytes::Bytes;
use foldhash::HashMap;
use meridel_replica::{Channel, Message};
use meridel_tls::Identity;
use meridel_types::{BankId, Hash, MemberRecord, SecretKey};
use tokio::{
    sync::mpsc,
    time::{Interval, MissedTickBehavior, interval_at},
};
use tracing::{error, warn};

use crate::{
    NetworkConfig,
    connection::Connection,
    connector::Connector,
    frame::{HEARTBEAT_FRAME, encode_frame},
    handshake::{Established, Outcome},
    link::{CHANNELS, Link},
    peer::Peer,
    readiness::ReadyQueue,
};

/// For each channel, what one peer may deliver in a round before the next peer gets its turn.
const READ_QUANTUM_BYTES: [usize; 2] = [64 << 10, 128 << 10];
/// For each channel, what a round reads before the caller can answer.
const ROUND_BYTES: usize = 512 << 10;
/// The total size of incomplete large frames. Beyond it, the oldest one loses its connection.
pub(crate) const RECEIVE_BUDGET_BYTES: usize = 128 << 20;
/// Peers are spread over the ticks, so that heartbeats cause no burst.
const TICKS_PER_SECOND: u8 = 8;

#[derive(Debug, PartialEq, Eq)]
pub enum NetworkEvent {
    Message {
        sender: BankId,
        message: Message,
    },
    /// A peer is connected while both channels are. For each peer, the values alternate, starting with true.
    Connection {
        peer: BankId,
        is_connected: bool,
    },
    /// Bytes that were read from `peer` and became no message, such as heartbeats and unfinished frames.
    DiscardedBytes {
        peer: BankId,
        channel: Channel,
        byte_count: usize,
    },
}

/// Totals since the start. Bytes are those of TLS records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NetworkCounters {
    pub messages_sent: u64,
    /// Messages for a full queue or a disconnected peer.
    pub messages_dropped: u64,
    pub messages_received: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub connections_closed: u64,
    /// Connections closed for an oversized or malformed frame.
    pub invalid_frames: u64,
}

/// Authenticated, best-effort delivery to every member. Messages of one channel and one connection
/// arrive in order.
///
/// One task calls [`Self::poll_events`], then any number of [`Self::send_message`], then
/// [`Self::flush_queues`], whenever it is woken. No method blocks.
pub struct Network {
    config: NetworkConfig,
    bank: BankId,
    /// Dropped before `peers`, so that a stopping node accepts no replacement for a closed connection.
    connector: Connector,
    peers: HashMap<BankId, Peer>,
    outcomes: mpsc::Receiver<Outcome>,
    ready_queue: Arc<ReadyQueue>,
    /// For each channel, the peers with something to write.
    scheduled_flushes: [Vec<BankId>; 2],
    read_buffer: Vec<u8>,
    large_frame_bytes: usize,
    ticks: Interval,
    last_tick_time: Instant,
    tick_phase: u8,
    counters: NetworkCounters,
}

fn create_ticks(last_tick_time: Instant) -> Interval {
    let period = Duration::from_secs(1) / u32::from(TICKS_PER_SECOND);
    let mut ticks = interval_at((last_tick_time + period).into(), period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticks
}

impl Network {
    /// Listens, and has no peer until [`Self::set_members`]. It must be called within a Tokio runtime.
    pub fn start(
        config: NetworkConfig,
        chain_id: Hash,
        bank: BankId,
        transport_key: &SecretKey,
    ) -> io::Result<Self> {
        let (connector, outcomes) = Connector::start(&config, chain_id, Identity::new(transport_key))?;
        Ok(Self {
            config,
            bank,
            peers: HashMap::default(),
            connector,
            outcomes,
            ready_queue: Arc::default(),
            scheduled_flushes: Default::default(),
            read_buffer: vec![0; READ_QUANTUM_BYTES[Channel::Payload as usize]],
            large_frame_bytes: 0,
            ticks: create_ticks(Instant::now()),
            last_tick_time: Instant::now(),
            tick_phase: 0,
            counters: NetworkCounters::default(),
        })
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.connector.local_address
    }

    pub fn get_counters(&self) -> NetworkCounters {
        self.counters
    }

    /// Registers the sockets and the timer with the current runtime in place of their previous one.
    pub(crate) fn register_sockets(&mut self) {
        self.ticks = create_ticks(self.last_tick_time);
        let states = self.peers.values_mut().flat_map(|peer| &mut peer.channels);
        states.flat_map(|state| &mut state.connection).for_each(|connection| connection.register_socket());
    }

    /// Sets the members of `epoch`. A peer whose transport key is gone is disconnected at once, and its
    /// messages are removed from `events`. A new address applies to the next connection attempt.
    pub fn set_members(&mut self, members: &[MemberRecord], epoch: u64, events: &mut Vec<NetworkEvent>) {
        let mut new_links = Vec::new();
        let mut retained_peers = HashMap::default();
        let known_peers = members
            .iter()
            .filter(|record| record.member.has_node())
            .map(|record| (record.member.bank, self.config.resolve_peer(&record.member, epoch)));
        // Every member of `epoch` may have left, so a node that is behind also needs those that joined later.
        let later_peers = self.config.list_bootstrap_peers(epoch).filter(|(bank, _)| {
            members.iter().all(|record| record.member.bank != *bank || !record.member.has_node())
        });
        for (bank, (transport_key, address)) in
            known_peers.chain(later_peers).filter(|(bank, _)| *bank != self.bank)
        {
            if self.peers.get(&bank).is_some_and(|peer| peer.link.transport_key == transport_key) {
                address.clone_into(&mut self.peers[&bank].link.address.lock());
                retained_peers.extend(self.peers.remove_entry(&bank));
            } else {
                new_links.push(Link::new(self.bank, bank, transport_key, address));
            }
        }
        events.retain(
            |event| !matches!(event, NetworkEvent::Message { sender, .. } if self.peers.contains_key(sender)),
        );
        let cause = io::Error::other("its transport key is no longer registered");
        for bank in self.peers.keys().copied().collect::<Vec<_>>() {
            CHANNELS.into_iter().for_each(|channel| self.close_channel(bank, channel, &cause, events));
        }
        self.peers = retained_peers;
        self.connector.set_links(self.peers.values().map(|peer| &peer.link).chain(&new_links));
        for link in new_links {
            let dialers = self.connector.start_dialers(&link);
            let tick_phase = (self.peers.len() % usize::from(TICKS_PER_SECOND)) as u8;
            self.peers.insert(link.bank, Peer::new(link, tick_phase, dialers));
        }
    }

    /// Encodes `message` once, and queues it for each recipient.
    pub fn send_message(&mut self, recipients: &[BankId], message: &Message) {
        let channel = message.get_channel();
        let frame = encode_frame(message);
        if frame.is_none() {
            error!(
                ?channel,
                limit_bytes = channel.get_max_message_bytes(),
                "dropped a message that exceeds the limit"
            );
        }
        for &recipient in recipients {
            if frame.as_ref().is_some_and(|frame| self.queue_frame(recipient, channel, frame)) {
                self.counters.messages_sent += 1;
            } else {
                self.counters.messages_dropped += 1;
            }
        }
    }

    /// Stops reading a channel of `bank`, so that TCP's flow control stops the sender.
    pub fn throttle_peer(&mut self, bank: BankId, channel: Channel, duration: Duration) {
        if let Some(peer) = self.peers.get_mut(&bank) {
            peer.channels[channel as usize].throttled_until = Some(Instant::now() + duration);
        }
    }

    pub(crate) fn set_reads_paused(&mut self, bank: BankId, channel: Channel, is_paused: bool) {
        let Some(state) = self.peers.get_mut(&bank).map(|peer| &mut peer.channels[channel as usize]) else {
            return;
        };
        if std::mem::replace(&mut state.are_reads_paused, is_paused) && !is_paused {
            state.connection.iter().for_each(|connection| connection.request_read());
        }
    }

    /// Writes the queued frames, control before payload, with one system call per connection for up
    /// to 64 KiB.
    pub fn flush_queues(&mut self) {
        for channel in CHANNELS {
            for bank in self.scheduled_flushes[channel as usize].drain(..) {
                let Some(peer) = self.peers.get_mut(&bank) else { continue };
                let state = &mut peer.channels[channel as usize];
                state.is_flush_scheduled = false;
                if let Some(connection) = &mut state.connection {
                    self.counters.bytes_sent += connection.write_frames(&mut state.queue) as u64;
                }
            }
        }
    }

    /// Runs one bounded round over the ready connections, control before payload, and appends what it
    /// finds to `events`. The task is woken when there is more to read or write.
    pub fn poll_events(&mut self, context: &mut Context<'_>, events: &mut Vec<NetworkEvent>) {
        while let Poll::Ready(Some(outcome)) = self.outcomes.poll_recv(context) {
            match outcome {
                Outcome::Established(established) => self.adopt_connection(*established, events),
                // The peer may have lost the existing connection. A write makes its host reset it.
                Outcome::Refused(link, channel) => _ = self.queue_frame(link.bank, channel, &HEARTBEAT_FRAME),
            }
        }
        for channel in CHANNELS {
            let mut round_bytes = 0;
            for _ in 0..self.ready_queue.get_ready_count(channel) {
                let Some(bank) = self.ready_queue.pop_bank(channel) else { break };
                round_bytes += self.serve_connection(bank, channel, events);
                if round_bytes >= ROUND_BYTES {
                    break;
                }
            }
        }
        while self.ticks.poll_tick(context).is_ready() {
            self.advance_idle_timers(events);
        }
        self.ready_queue.register_task(context.waker());
    }

    fn queue_frame(&mut self, bank: BankId, channel: Channel, frame: &Bytes) -> bool {
        let Some(peer) = self.peers.get_mut(&bank).filter(|peer| peer.count_connections() > 0) else {
            return false;
        };
        let state = &mut peer.channels[channel as usize];
        if !std::mem::replace(&mut state.is_flush_scheduled, true) {
            self.scheduled_flushes[channel as usize].push(bank);
        }
        state.queue.push_frame(channel, frame)
    }

    fn adopt_connection(&mut self, established: Established, events: &mut Vec<NetworkEvent>) {
        let (link, channel) = (Arc::clone(&established.lease.link), established.lease.channel);
        // The key may have been replaced during the handshake.
        if !self.peers.get(&link.bank).is_some_and(|peer| Arc::ptr_eq(&peer.link, &link)) {
            return;
        }
        self.close_channel(link.bank, channel, &io::Error::other("the peer opened a new connection"), events);
        match (Connection::new(established, &self.ready_queue), self.peers.get_mut(&link.bank)) {
            (Ok(connection), Some(peer)) => peer.open_channel(channel, connection, events),
            (Ok(_), None) => {}
            (Err(error), _) => warn!(peer = %link.bank, %error, "cannot register a peer connection"),
        }
    }

    /// Returns the number of bytes read.
    fn serve_connection(&mut self, bank: BankId, channel: Channel, events: &mut Vec<NetworkEvent>) -> usize {
        let Some(state) = self.peers.get_mut(&bank).map(|peer| &mut peer.channels[channel as usize]) else {
            return 0;
        };
        let Some(connection) = &mut state.connection else { return 0 };
        let read_bytes = if state.throttled_until.is_some() || state.are_reads_paused {
            0
        } else {
            READ_QUANTUM_BYTES[channel as usize]
        };
        let event_count = events.len();
        self.large_frame_bytes -= connection.decoder.get_large_frame_bytes();
        let result = connection.read_messages(&mut self.read_buffer[..read_bytes], &mut |message| {
            events.push(NetworkEvent::Message { sender: bank, message });
        });
        self.large_frame_bytes += connection.decoder.get_large_frame_bytes();
        self.counters.messages_received += (events.len() - event_count) as u64;
        if let Some(byte_count) = connection.take_discarded_bytes(false) {
            events.push(NetworkEvent::DiscardedBytes { peer: bank, channel, byte_count });
        }
        let has_unsent_bytes = connection.has_unsent_records() || !state.queue.is_empty();
        if has_unsent_bytes && !std::mem::replace(&mut state.is_flush_scheduled, true) {
            self.scheduled_flushes[channel as usize].push(bank);
        }
        let read_bytes = result.unwrap_or_else(|cause| {
            self.counters.invalid_frames += u64::from(cause.kind() == io::ErrorKind::InvalidData);
            self.close_channel(bank, channel, &cause, events);
            0
        });
        self.counters.bytes_received += read_bytes as u64;
        if self.large_frame_bytes > RECEIVE_BUDGET_BYTES {
            self.close_slowest_sender(events);
        }
        read_bytes
    }

    fn close_slowest_sender(&mut self, events: &mut Vec<NetworkEvent>) {
        let large_frames = self.peers.iter().flat_map(|(&bank, peer)| {
            std::iter::zip(CHANNELS, &peer.channels).filter_map(move |(channel, state)| {
                Some((state.connection.as_ref()?.decoder.get_large_frame_start()?, bank, channel))
            })
        });
        if let Some((_, bank, channel)) = large_frames.min_by_key(|&(start, ..)| start) {
            let cause =
                format!("incomplete frames exceed {RECEIVE_BUDGET_BYTES} bytes, and its frame is the oldest");
            self.close_channel(bank, channel, &io::Error::other(cause), events);
        }
    }

    /// Detects what TCP cannot: a frozen peer, or a dead connection behind a proxy.
    fn advance_idle_timers(&mut self, events: &mut Vec<NetworkEvent>) {
        self.tick_phase = (self.tick_phase + 1) % TICKS_PER_SECOND;
        let (mut results, now) = (Vec::new(), Instant::now());
        // The peers have gone on counting during a pause of this process, and would close its idle connections.
        if now >= std::mem::replace(&mut self.last_tick_time, now) + Duration::from_secs(1) {
            let connections =
                self.peers.keys().flat_map(|bank| CHANNELS.map(|channel| (*bank, channel, Ok(true))));
            results.extend(connections);
        }
        for state in self.peers.values_mut().flat_map(|peer| &mut peer.channels) {
            if state.throttled_until.take_if(|until| now >= *until).is_some() {
                state.connection.iter().for_each(|connection| connection.request_read());
            }
        }
        for (&bank, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.tick_phase == self.tick_phase) {
            for (channel, state) in std::iter::zip(CHANNELS, &mut peer.channels) {
                results.extend(
                    state.connection.as_mut().map(|connection| (bank, channel, connection.advance_second())),
                );
            }
        }
        for (bank, channel, result) in results {
            match result {
                Ok(true) => _ = self.queue_frame(bank, channel, &HEARTBEAT_FRAME),
                Ok(false) => {}
                Err(cause) => self.close_channel(bank, channel, &cause, events),
            }
        }
    }

    fn close_channel(
        &mut self,
        bank: BankId,
        channel: Channel,
        cause: &io::Error,
        events: &mut Vec<NetworkEvent>,
    ) {
        if let Some(mut connection) =
            self.peers.get_mut(&bank).and_then(|peer| peer.close_channel(channel, cause, events))
        {
            if let Some(byte_count) = connection.take_discarded_bytes(true) {
                events.push(NetworkEvent::DiscardedBytes { peer: bank, channel, byte_count });
            }
            self.large_frame_bytes -= connection.decoder.get_large_frame_bytes();
            self.counters.connections_closed += 1;
        }
    }
}
