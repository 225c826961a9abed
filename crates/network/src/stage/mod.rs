//! The network as a stage of the node. It runs on the caller's thread, or on another one while the caller is busy.

mod handoffs;
mod worker;

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

use meridel_replica::{Channel, Message, Preverifier};
use meridel_types::{BankId, MemberRecord};
use tokio::{runtime::Handle, sync::mpsc};

use self::handoffs::HandoffVerifier;
pub(crate) use self::worker::MAX_PEER_QUEUE_BYTES;
#[cfg(test)]
pub(crate) use self::worker::MAX_QUEUE_BYTES;
use self::worker::{Command, CommandGroup, MAX_ROUND_AGE, MAX_ROUND_COUNT, Round, Worker};
use crate::{Network, NetworkCounters, NetworkEvent};

/// What one call of `poll_events` takes from the queue before the caller can answer.
const TURN_BYTES: usize = 1 << 20;
/// Without commands to carry it, the release of read budget wakes the other thread only from this size on.
const MIN_RELEASE_BYTES: usize = MAX_PEER_QUEUE_BYTES / 4;
/// The limit for messages that the other thread has not encoded yet. Beyond it they are dropped.
pub(crate) const MAX_OUTGOING_BYTES: usize = 32 << 20;

/// Has the methods and the guarantees of [`Network`]. A move loses and reorders no message.
pub struct NetworkStage {
    /// `None` while the other thread has it.
    network: Option<Network>,
    remote: Option<RemoteNetwork>,
    /// The events that were queued when the network returned.
    returned_events: Vec<NetworkEvent>,
    preverifier: Option<Arc<Preverifier>>,
    dropped_count: u64,
}

/// The caller's end of the queues to a [`Worker`].
struct RemoteNetwork {
    runtime: Handle,
    groups: mpsc::UnboundedSender<CommandGroup>,
    group: CommandGroup,
    /// The bytes of the rounds that `group` releases.
    released_bytes: usize,
    /// Set if the worker may be waiting for that release.
    is_release_due: bool,
    outgoing_bytes: Arc<AtomicUsize>,
    rounds: mpsc::Receiver<Round>,
    counters: NetworkCounters,
    returned_network: std::sync::mpsc::Receiver<Network>,
}

impl NetworkStage {
    pub fn new(network: Network) -> Self {
        Self {
            network: Some(network),
            remote: None,
            returned_events: Vec::new(),
            preverifier: None,
            dropped_count: 0,
        }
    }

    /// The other thread checks handoffs with `preverifier`, from the next move or [`Self::set_members`] on.
    pub fn set_preverifier(&mut self, preverifier: Arc<Preverifier>) {
        self.preverifier = Some(preverifier);
    }

    /// Moves the sockets to `runtime`, which must run on another thread and outlive this stage.
    pub fn move_to_thread(&mut self, runtime: &Handle) {
        let Some(network) = self.network.take() else { return };
        let ((groups, group_receiver), (round_sender, rounds)) =
            (mpsc::unbounded_channel(), mpsc::channel(MAX_ROUND_COUNT));
        let (return_sender, returned_network) = std::sync::mpsc::channel();
        let (counters, outgoing_bytes) = (network.get_counters(), Arc::default());
        let handoffs = self.preverifier.clone().map(HandoffVerifier::new);
        let worker =
            Worker::new(network, handoffs, group_receiver, round_sender, Arc::clone(&outgoing_bytes));
        runtime.spawn(async move { _ = return_sender.send(worker.run().await) });
        self.remote = Some(RemoteNetwork {
            runtime: runtime.clone(),
            groups,
            group: CommandGroup::default(),
            released_bytes: 0,
            is_release_due: false,
            outgoing_bytes,
            rounds,
            counters,
            returned_network,
        });
    }

    /// Moves the sockets to the caller's runtime. It blocks until the other thread has ended its round.
    pub fn move_inline(&mut self) {
        if self.recall_network() {
            self.network.iter_mut().for_each(Network::register_sockets);
        }
    }

    /// Returns false if the network was inline.
    fn recall_network(&mut self) -> bool {
        let Some(RemoteNetwork { groups, group, outgoing_bytes, mut rounds, returned_network, .. }) =
            self.remote.take()
        else {
            return false;
        };
        outgoing_bytes.fetch_add(group.byte_count, Relaxed);
        _ = groups.send(group);
        drop(groups);
        self.network = Some(returned_network.recv().expect("the worker's runtime outlives the stage"));
        while let Ok(round) = rounds.try_recv() {
            self.returned_events.extend(round.events);
        }
        true
    }

    pub fn get_counters(&self) -> NetworkCounters {
        let inline_counters = self.network.as_ref().map(Network::get_counters);
        let counters =
            inline_counters.or(self.remote.as_ref().map(|remote| remote.counters)).unwrap_or_default();
        NetworkCounters { messages_dropped: counters.messages_dropped + self.dropped_count, ..counters }
    }

    /// A peer whose key is removed still gets the queued messages. No message that a replaced key has authenticated is delivered afterwards.
    pub fn set_members(&mut self, members: &[MemberRecord], epoch: u64, events: &mut Vec<NetworkEvent>) {
        let runtime = self.remote.as_ref().map(|remote| remote.runtime.clone());
        self.recall_network();
        events.append(&mut self.returned_events);
        if let Some(network) = &mut self.network {
            network.flush_queues();
            network.set_members(members, epoch, events);
        }
        runtime.inspect(|runtime| self.move_to_thread(runtime));
    }

    pub fn send_message(&mut self, recipients: Vec<BankId>, message: Message) {
        if let Some(network) = &mut self.network {
            network.send_message(&recipients, &message);
        } else if let Some(RemoteNetwork { group, outgoing_bytes, .. }) = &mut self.remote {
            if outgoing_bytes.load(Relaxed) + group.byte_count >= MAX_OUTGOING_BYTES {
                self.dropped_count += recipients.len() as u64;
                return;
            }
            group.byte_count += size_of::<Command>() + message.compute_encoded_length();
            group.commands.push(Command::Send { recipients, message });
        }
    }

    pub fn throttle_peer(&mut self, bank: BankId, channel: Channel, duration: Duration) {
        if let Some(network) = &mut self.network {
            network.throttle_peer(bank, channel, duration);
        } else if let Some(remote) = &mut self.remote {
            remote.group.commands.push(Command::Throttle { bank, channel, duration });
        }
    }

    pub fn flush_queues(&mut self) {
        if let Some(network) = &mut self.network {
            network.flush_queues();
        } else if let Some(remote) = &mut self.remote
            && (!remote.group.commands.is_empty() || remote.is_release_due)
        {
            (remote.released_bytes, remote.is_release_due) = (0, false);
            remote.outgoing_bytes.fetch_add(remote.group.byte_count, Relaxed);
            _ = remote.groups.send(std::mem::take(&mut remote.group));
        }
    }

    pub fn poll_events(
        &mut self,
        context: &mut Context<'_>,
        events: &mut Vec<NetworkEvent>,
    ) -> io::Result<()> {
        events.append(&mut self.returned_events);
        if let Some(network) = &mut self.network {
            network.poll_events(context, events);
        }
        let Some(remote) = &mut self.remote else { return Ok(()) };
        let mut turn_bytes = 0;
        while turn_bytes < TURN_BYTES {
            let Poll::Ready(round) = remote.rounds.poll_recv(context) else { return Ok(()) };
            let mut round = round.ok_or_else(|| io::Error::other("the network thread has stopped"))?;
            events.append(&mut round.events);
            turn_bytes += round.byte_count;
            remote.released_bytes += round.byte_count;
            remote.is_release_due |=
                remote.released_bytes >= MIN_RELEASE_BYTES || round.queued_at.elapsed() >= MAX_ROUND_AGE / 2;
            remote.group.released_round_count += 1;
            remote.counters = round.counters;
        }
        context.waker().wake_by_ref();
        Ok(())
    }
}

impl Drop for NetworkStage {
    /// Peers see the node leave at once.
    fn drop(&mut self) {
        self.recall_network();
    }
}
