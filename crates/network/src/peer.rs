//! One peer's connections and send queues.

use std::{io, sync::Arc, time::Instant};

use meridel_replica::Channel;
use tokio::task::JoinSet;
use tracing::{debug, info, warn};

use crate::{NetworkEvent, connection::Connection, frame::SendQueue, link::Link};

#[derive(Default)]
pub(crate) struct ChannelState {
    pub connection: Option<Box<Connection>>,
    /// The queue also fills while only the other channel is connected, because the peer may already have both.
    pub queue: SendQueue,
    pub is_flush_scheduled: bool,
    /// Nothing is read before this time, also on a later connection.
    pub throttled_until: Option<Instant>,
    /// Nothing is read until the node has taken earlier messages, also on a later connection.
    pub are_reads_paused: bool,
}

pub(crate) struct Peer {
    pub link: Arc<Link>,
    pub channels: [ChannelState; 2],
    /// The tick of each second in which the peer's idle timers advance.
    pub tick_phase: u8,
    _dialers: JoinSet<()>,
}

impl Peer {
    pub(crate) fn new(link: Arc<Link>, tick_phase: u8, dialers: JoinSet<()>) -> Self {
        Self { link, channels: Default::default(), tick_phase, _dialers: dialers }
    }

    pub(crate) fn count_connections(&self) -> usize {
        self.channels.iter().filter(|state| state.connection.is_some()).count()
    }

    pub(crate) fn is_connected(&self) -> bool {
        self.count_connections() == self.channels.len()
    }

    /// The channel must have no connection.
    pub(crate) fn open_channel(
        &mut self,
        channel: Channel,
        connection: Connection,
        events: &mut Vec<NetworkEvent>,
    ) {
        self.channels[channel as usize].connection = Some(Box::new(connection));
        if self.is_connected() {
            info!(peer = %self.link.bank, "peer connected");
            events.push(NetworkEvent::Connection { peer: self.link.bank, is_connected: true });
        }
    }

    /// Drops the channel's unsent frames, and returns its connection.
    pub(crate) fn close_channel(
        &mut self,
        channel: Channel,
        cause: &io::Error,
        events: &mut Vec<NetworkEvent>,
    ) -> Option<Box<Connection>> {
        let (peer, was_connected) = (self.link.bank, self.is_connected());
        let connection = self.channels[channel as usize].connection.take()?;
        self.channels[channel as usize].queue = SendQueue::default();
        if was_connected {
            warn!(%peer, ?channel, %cause, "peer disconnected");
            events.push(NetworkEvent::Connection { peer, is_connected: false });
        } else {
            debug!(%peer, ?channel, %cause, "closed the remaining connection of a peer");
            self.channels.iter_mut().for_each(|state| state.queue = SendQueue::default());
        }
        Some(connection)
    }
}
