//! Drives the network on its own thread, and reads no further ahead of the node than the budgets allow.

use std::{
    collections::VecDeque,
    future::poll_fn,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::{Duration, Instant},
};

use foldhash::HashMap;
use meridel_replica::{Channel, Message};
use meridel_types::BankId;
use tokio::{sync::mpsc, task::coop};

use super::handoffs::HandoffVerifier;
use crate::{Network, NetworkCounters, NetworkEvent};

/// A connection is not read while this much of it waits for the node. One read can exceed it.
pub(crate) const MAX_PEER_QUEUE_BYTES: usize = 256 << 10;
/// Beyond this total the network stands still, as it does on a thread that is busy.
pub(crate) const MAX_QUEUE_BYTES: usize = 4 << 20;
/// The network also stands still once a round has waited this long. Heartbeats then stop, so peers notice a node that hangs.
pub(super) const MAX_ROUND_AGE: Duration = Duration::from_secs(1);
/// Bounds the number of rounds. A decoded message also takes more memory than its encoding.
const EVENT_OVERHEAD_BYTES: usize = 256;
pub(super) const MAX_ROUND_COUNT: usize = MAX_QUEUE_BYTES / EVENT_OVERHEAD_BYTES;

pub(super) enum Command {
    Send { recipients: Vec<BankId>, message: Message },
    Throttle { bank: BankId, channel: Channel, duration: Duration },
}

/// The result of one turn of the node.
#[derive(Default)]
pub(super) struct CommandGroup {
    pub commands: Vec<Command>,
    pub byte_count: usize,
    /// The number of further rounds that the node has taken from its queue.
    pub released_round_count: usize,
}

/// The result of one call of [`Network::poll_events`].
pub(super) struct Round {
    pub events: Vec<NetworkEvent>,
    pub byte_count: usize,
    pub counters: NetworkCounters,
    pub queued_at: Instant,
}

/// Queued bytes of one connection.
type Charge = ((BankId, Channel), usize);

pub(super) struct Worker {
    network: Network,
    handoffs: Option<HandoffVerifier>,
    groups: mpsc::UnboundedReceiver<CommandGroup>,
    outgoing_bytes: Arc<AtomicUsize>,
    rounds: mpsc::Sender<Round>,
    /// By round that the node has not released, the oldest first, with the time at which it was queued.
    charges: VecDeque<(Instant, Vec<Charge>)>,
    peer_queue_bytes: HashMap<(BankId, Channel), usize>,
    queue_bytes: usize,
}

fn compute_charge(event: &NetworkEvent) -> Charge {
    let (connection, byte_count) = match event {
        NetworkEvent::Message { sender, message } => {
            ((*sender, message.get_channel()), message.compute_encoded_length())
        }
        NetworkEvent::Connection { peer, .. } => ((*peer, Channel::Control), 0),
        NetworkEvent::DiscardedBytes { peer, channel, .. } => ((*peer, *channel), 0),
    };
    (connection, byte_count + EVENT_OVERHEAD_BYTES)
}

impl Worker {
    pub(super) fn new(
        network: Network,
        handoffs: Option<HandoffVerifier>,
        groups: mpsc::UnboundedReceiver<CommandGroup>,
        rounds: mpsc::Sender<Round>,
        outgoing_bytes: Arc<AtomicUsize>,
    ) -> Self {
        let (charges, peer_queue_bytes) = Default::default();
        Self { network, handoffs, groups, outgoing_bytes, rounds, charges, peer_queue_bytes, queue_bytes: 0 }
    }

    /// Returns the network once the node has closed the queue of commands.
    pub(super) async fn run(mut self) -> Network {
        self.network.register_sockets();
        // Each turn bounds its own work and then yields. Tokio's budget would split a broadcast.
        coop::unconstrained(poll_fn(|context| self.run_turn(context))).await;
        self.release_rounds(self.charges.len());
        self.network
    }

    fn run_turn(&mut self, context: &mut Context<'_>) -> Poll<()> {
        while let Poll::Ready(group) = self.groups.poll_recv(context) {
            let Some(group) = group else {
                self.network.flush_queues();
                return Poll::Ready(());
            };
            self.apply_group(group);
        }
        self.network.flush_queues();
        if self.queue_bytes < MAX_QUEUE_BYTES && !self.is_node_stalled() {
            let mut events = Vec::new();
            self.network.poll_events(context, &mut events);
            self.handoffs.iter_mut().for_each(|handoffs| handoffs.verify_round(&events, Instant::now()));
            self.queue_round(events);
            self.network.flush_queues();
        }
        Poll::Pending
    }

    /// A round that the node has taken does not count, even if it is not released yet.
    fn is_node_stalled(&self) -> bool {
        let waiting_count = self.rounds.max_capacity() - self.rounds.capacity();
        let oldest = self.charges.get(self.charges.len().saturating_sub(waiting_count));
        oldest.is_some_and(|(queued_at, _)| queued_at.elapsed() >= MAX_ROUND_AGE)
    }

    fn apply_group(&mut self, group: CommandGroup) {
        for command in group.commands {
            match command {
                Command::Send { recipients, message } => self.network.send_message(&recipients, &message),
                Command::Throttle { bank, channel, duration } => {
                    self.network.throttle_peer(bank, channel, duration)
                }
            }
        }
        self.outgoing_bytes.fetch_sub(group.byte_count, Relaxed);
        self.release_rounds(group.released_round_count);
    }

    fn queue_round(&mut self, events: Vec<NetworkEvent>) {
        if events.is_empty() {
            return;
        }
        let mut charges = Vec::<Charge>::new();
        for (connection, byte_count) in events.iter().map(compute_charge) {
            match charges.last_mut() {
                Some(last) if last.0 == connection => last.1 += byte_count,
                _ => charges.push((connection, byte_count)),
            }
        }
        for &(connection @ (bank, channel), byte_count) in &charges {
            let peer_bytes = self.peer_queue_bytes.entry(connection).or_default();
            *peer_bytes += byte_count;
            self.network.set_reads_paused(bank, channel, *peer_bytes >= MAX_PEER_QUEUE_BYTES);
        }
        let byte_count = charges.iter().map(|(_, byte_count)| byte_count).sum();
        self.queue_bytes += byte_count;
        let queued_at = Instant::now();
        self.charges.push_back((queued_at, charges));
        let round = Round { events, byte_count, counters: self.network.get_counters(), queued_at };
        assert!(
            self.rounds.try_send(round).is_ok(),
            "MAX_QUEUE_BYTES bounds the rounds, and the node keeps their receiver"
        );
    }

    fn release_rounds(&mut self, round_count: usize) {
        for (connection @ (bank, channel), byte_count) in
            self.charges.drain(..round_count).flat_map(|(_, charges)| charges)
        {
            let peer_bytes = self.peer_queue_bytes.entry(connection).or_default();
            *peer_bytes -= byte_count;
            self.queue_bytes -= byte_count;
            self.network.set_reads_paused(bank, channel, *peer_bytes >= MAX_PEER_QUEUE_BYTES);
        }
    }
}
