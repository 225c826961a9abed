//! The node's loop: hand everything that is ready to the replica, poll it once, write its outputs.

use std::{
    future::poll_fn,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use anyhow::{Result, bail};
use foldhash::HashMap;
use meridel_api::{ApiHandle, Command, Reply, RuntimeThread};
use meridel_keystore::HsmKey;
use meridel_network::{NetworkCounters, NetworkEvent, NetworkStage};
use meridel_replica::{
    FatalError, Interceptor, Now, Output, Replica, RequestId, Routed, StoreError, SyncId, VerificationResult,
};
use meridel_storage::DiskStore;
use meridel_types::{
    BankId, MemberRecord, PublicKey, TableSize, VotingKey,
    api::{NodeStatus, Response},
};
use tokio::{sync::mpsc, task::coop};
use tracing::warn;

use crate::{
    client_stage::ClientStage,
    clock::{Clock, read_thread_cpu_us},
    executor::Executor,
    load_monitor::{LoadMonitor, Usage},
    pool::Pool,
};

/// Bounds how long clients can keep the loop from reading its peers.
const COMMANDS_PER_TURN: usize = 256;

/// In a larger consortium, most keys are too rarely used to justify a table in advance.
const MAX_PRECOMPUTED_MEMBERS: usize = 64;

pub(crate) struct StageThreads {
    pub stream: RuntimeThread,
    pub network: RuntimeThread,
    /// If true, the network stays on its thread at light load too.
    pub is_network_pinned: bool,
}

/// Fields drop in this order, so peers and clients see the node leave before the store closes.
pub(crate) struct DriverParts {
    pub network: NetworkStage,
    pub api: ApiHandle,
    pub clients: ClientStage,
    /// `None` if every stage runs on the ordering thread.
    pub threads: Option<StageThreads>,
    pub replica: Replica<DiskStore>,
    pub syncs: mpsc::UnboundedReceiver<Result<SyncId, StoreError>>,
    pub pool: Pool,
    /// `None` if the replica executes every block itself.
    pub executor: Option<Executor>,
    pub clock: Clock,
    pub transport_key: PublicKey,
    pub hsm_keys: Vec<Arc<HsmKey>>,
    pub interceptor: Option<Box<dyn Interceptor>>,
}

pub(crate) struct Driver {
    parts: DriverParts,
    replies: HashMap<RequestId, Reply>,
    responses: Vec<(Reply, Response)>,
    /// The replica bounds its open jobs, and so this channel.
    verification_sender: mpsc::UnboundedSender<VerificationResult>,
    verifications: mpsc::UnboundedReceiver<VerificationResult>,
    /// When the replica must be polled next. Any input makes it 0.
    deadline_us: u64,
    events: Vec<NetworkEvent>,
    routed: Vec<Routed>,
    load: LoadMonitor,
}

impl Driver {
    pub(crate) fn new(parts: DriverParts) -> Self {
        let (verification_sender, verifications) = mpsc::unbounded_channel();
        Self {
            parts,
            replies: HashMap::default(),
            responses: Vec::new(),
            verification_sender,
            verifications,
            deadline_us: 0,
            events: Vec::new(),
            routed: Vec::new(),
            load: LoadMonitor::default(),
        }
    }

    pub(crate) async fn run_until_failure(&mut self) -> anyhow::Error {
        // Each turn bounds its own work and then yields. Tokio's budget would split a broadcast.
        coop::unconstrained(poll_fn(|context| {
            self.run_turn(context).err().map_or(Poll::Pending, Poll::Ready)
        }))
        .await
    }

    fn run_turn(&mut self, context: &mut Context<'_>) -> Result<()> {
        self.adapt_to_load();
        self.parts.network.poll_events(context, &mut self.events)?;
        let now = self.parts.clock.get_now();
        self.handle_syncs(context, now)?;
        while let Poll::Ready(Some(result)) = self.verifications.poll_recv(context) {
            self.parts.replica.handle_verified(now, result);
            self.deadline_us = 0;
        }
        while let Some(result) =
            self.parts.executor.as_mut().and_then(|executor| executor.poll_result(context))
        {
            self.parts.replica.handle_executed(now, result);
            self.deadline_us = 0;
        }
        self.handle_network_events(now);
        self.handle_commands(context, now)?;
        let now = self.parts.clock.get_now();
        if self.deadline_us <= now.monotonic_us {
            self.deadline_us = self.parts.replica.poll(now)?;
            if let Some(delay) = self.parts.replica.get_store_mut().write_overdue_records()? {
                self.deadline_us = self.deadline_us.min(now.monotonic_us + delay.as_micros() as u64);
            }
            self.apply_outputs(now);
        }
        self.parts.network.flush_queues();
        self.parts.clients.send_responses(std::mem::take(&mut self.responses));
        Ok(self.parts.clock.schedule_wake(context, self.deadline_us)?)
    }

    /// Under load, the peers' sockets and all lane data go to other threads.
    fn adapt_to_load(&mut self) {
        let Some(threads) = &self.parts.threads else { return };
        let is_loaded = self.load.update_load(self.parts.clock.get_monotonic_us(), || {
            let counters = self.parts.network.get_counters();
            Usage { cpu_us: read_thread_cpu_us(), peer_bytes: counters.bytes_sent + counters.bytes_received }
        });
        if is_loaded || threads.is_network_pinned {
            self.parts.network.move_to_thread(&threads.network.runtime);
        } else {
            self.parts.network.move_inline();
        }
        self.parts.replica.set_loaded(is_loaded);
    }

    fn handle_syncs(&mut self, context: &mut Context<'_>, now: Now) -> Result<(), FatalError> {
        while let Poll::Ready(Some(result)) = self.parts.syncs.poll_recv(context) {
            self.parts.replica.handle_synced(now, result?);
            self.deadline_us = 0;
        }
        Ok(())
    }

    fn handle_network_events(&mut self, now: Now) {
        let DriverParts { network, replica, interceptor, .. } = &mut self.parts;
        for event in self.events.drain(..) {
            self.deadline_us = 0;
            match (event, &mut *interceptor) {
                (NetworkEvent::Connection { peer, is_connected }, _) => {
                    replica.handle_connection(now, peer, is_connected);
                }
                (NetworkEvent::DiscardedBytes { peer, channel, byte_count }, _) => {
                    replica.handle_discarded_bytes(now, peer, channel, byte_count);
                }
                (NetworkEvent::Message { sender, message }, None) => {
                    replica.handle_message(now, sender, message)
                }
                (NetworkEvent::Message { sender, message }, Some(interceptor)) => {
                    interceptor.handle_message(now, Routed::Incoming { sender, message }, &mut self.routed);
                    deliver_routed(now, &mut self.routed, replica, network);
                }
            }
        }
    }

    fn handle_commands(&mut self, context: &mut Context<'_>, now: Now) -> Result<()> {
        let mut command_count = 0;
        while command_count < COMMANDS_PER_TURN {
            let Poll::Ready(chunk) = self.parts.clients.chunks.poll_recv(context) else { return Ok(()) };
            let Some(chunk) = chunk else { bail!("the API has stopped") };
            command_count += chunk.len();
            chunk.into_iter().for_each(|command| self.handle_command(now, command));
        }
        context.waker().wake_by_ref();
        Ok(())
    }

    fn handle_command(&mut self, now: Now, command: Command) {
        match command {
            Command::Call { id, request, mut reply } => {
                if let Err(error) = self.parts.api.dequeue_call(&mut reply) {
                    return self.responses.push((reply, Response::Error(error)));
                }
                reply.measure_work(|| self.parts.replica.handle_request(now, id, request));
                self.replies.insert(id, reply);
                self.deadline_us = 0;
            }
            Command::Cancel { id } => {
                if self.replies.remove(&id).is_some() {
                    self.parts.replica.cancel_request(id);
                }
            }
        }
    }

    fn apply_outputs(&mut self, now: Now) {
        let DriverParts { network, replica, interceptor, pool, executor, hsm_keys, .. } = &mut self.parts;
        let mut newest_members = None;
        for output in replica.drain_outputs() {
            match (output, &mut *interceptor) {
                (Output::Send { recipients, message }, None) => network.send_message(recipients, message),
                (Output::Send { recipients, message }, Some(interceptor)) => {
                    for recipient in recipients {
                        let outgoing = Routed::Outgoing { recipient, message: message.clone() };
                        interceptor.handle_message(now, outgoing, &mut self.routed);
                    }
                }
                (Output::Respond { id, mut response }, interceptor) => {
                    let Some(reply) = self.replies.remove(&id) else { continue };
                    if let Response::NodeStatus(status) = &mut response {
                        add_network_counters(status, network.get_counters());
                        add_hsm_counters(status, hsm_keys);
                    }
                    if let Some(interceptor) = interceptor {
                        interceptor.handle_response(now, &mut response);
                    }
                    self.responses.push((reply, response));
                }
                (Output::Throttle { bank, channel, duration_us }, _) => {
                    network.throttle_peer(bank, channel, Duration::from_micros(duration_us))
                }
                (Output::Verify(job), _) => {
                    let sender = self.verification_sender.clone();
                    pool.submit_verification(job, move |result| _ = sender.send(result));
                }
                (Output::Execute(job), _) => executor
                    .as_ref()
                    .expect("min_execution_job_bytes is set only with an executor")
                    .submit_job(job),
                (Output::Release(value), _) => {
                    if let Some(executor) = executor {
                        executor.release_memory(value, pool)
                    }
                }
                (Output::Members(members), _) => newest_members = Some(members),
            }
        }
        if let Some(interceptor) = interceptor {
            let deadline_us = interceptor.poll(now, &|| replica.get_status(now), &mut self.routed);
            let has_new_input = deliver_routed(now, &mut self.routed, replica, network);
            self.deadline_us = if has_new_input { 0 } else { self.deadline_us.min(deadline_us) };
        }
        // The HTTP thread must never see an outdated list as confirmed.
        let is_unconfirmed = replica.has_unconfirmed_members();
        if is_unconfirmed {
            self.parts.api.set_members_unconfirmed(true);
        }
        if let Some(members) = newest_members {
            self.apply_members(now, members);
        }
        self.parts.api.set_members_unconfirmed(is_unconfirmed);
    }

    fn apply_members(&mut self, now: Now, members: Arc<Vec<MemberRecord>>) {
        let NodeStatus { bank, epoch, .. } = self.parts.replica.get_status(now);
        check_transport_key(&members, bank, self.parts.transport_key, epoch);
        // A small machine leaves signatures to the replica, which checks none that it has no room for.
        if self.parts.threads.is_some() {
            let preverifier = Arc::new(self.parts.replica.create_preverifier());
            self.parts.network.set_preverifier(Arc::clone(&preverifier));
            self.parts.clients.set_preverifier(preverifier);
        }
        self.parts.network.set_members(&members, epoch, &mut self.events);
        precompute_tables(&members);
        self.parts.api.set_members(members);
        self.handle_network_events(now);
        // The next turn subscribes to the network again.
        self.deadline_us = 0;
    }
}

/// Returns true if the replica got a message.
fn deliver_routed(
    now: Now,
    routed: &mut Vec<Routed>,
    replica: &mut Replica<DiskStore>,
    network: &mut NetworkStage,
) -> bool {
    let mut has_new_input = false;
    for message in routed.drain(..) {
        match message {
            Routed::Outgoing { recipient, message } => network.send_message(vec![recipient], message),
            Routed::Incoming { sender, message } => {
                replica.handle_message(now, sender, message);
                has_new_input = true;
            }
        }
    }
    has_new_input
}

/// Builds the Ed25519 tables of the members with nodes on another thread, so that the first blocks do not wait for them.
fn precompute_tables(members: &[MemberRecord]) {
    let members = Vec::from_iter(members.iter().filter(|record| record.member.has_node()));
    if members.len() > MAX_PRECOMPUTED_MEMBERS {
        return;
    }
    let list_keys = |MemberRecord { member, .. }: &MemberRecord| {
        let voting_key = match member.voting_key.key {
            VotingKey::Ed25519(key) => Some(key),
            VotingKey::Bls12381(_) => None,
        };
        voting_key.into_iter().chain([member.payment_key.key])
    };
    let keys: Vec<_> = members.iter().copied().flat_map(list_keys).collect();
    let payment_keys = Vec::from_iter(members.iter().map(|record| record.member.payment_key.key));
    let build = move || {
        PublicKey::precompute_tables(&keys, TableSize::Small);
        PublicKey::precompute_tables(&payment_keys, TableSize::Large);
    };
    if let Err(error) = std::thread::Builder::new().name("key-tables".into()).spawn(build) {
        warn!(%error, "cannot start a thread; key tables are built on first use");
    }
}

/// A mismatch is no error, because a node that lags may hold a key that a later epoch registers.
fn check_transport_key(members: &[MemberRecord], bank: BankId, transport_key: PublicKey, epoch: u64) {
    match members
        .iter()
        .find(|record| record.member.bank == bank)
        .map(|record| record.member.transport_key.key)
    {
        Some(registered_key) if registered_key == transport_key => {}
        Some(registered_key) => {
            warn!(epoch, %registered_key, "transport.key is not the registered key; peers in this epoch refuse it");
        }
        None => {
            warn!(epoch, "this bank is no member in this epoch; peers accept it once a motion registers it")
        }
    }
}

fn add_network_counters(status: &mut NodeStatus, counters: NetworkCounters) {
    let values = [
        ("peer_messages_sent", counters.messages_sent),
        ("peer_messages_dropped", counters.messages_dropped),
        ("peer_messages_received", counters.messages_received),
        ("peer_bytes_sent", counters.bytes_sent),
        ("peer_bytes_received", counters.bytes_received),
        ("peer_connections_closed", counters.connections_closed),
        ("peer_invalid_frames", counters.invalid_frames),
    ];
    status.counters.extend(values.map(|(name, value)| (name.into(), value)));
}

fn add_hsm_counters(status: &mut NodeStatus, keys: &[Arc<HsmKey>]) {
    for counters in keys.iter().map(|key| key.get_counters()) {
        let values = [
            ("hsm_signatures", counters.signature_count),
            ("hsm_outages", counters.outage_count),
            ("hsm_wait_us", counters.wait_us),
        ];
        for (name, value) in values {
            *status.counters.entry(name.into()).or_default() += value;
        }
    }
}
