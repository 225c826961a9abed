//! The simulated system and its event loop.

use std::{cmp::Reverse, collections::BinaryHeap, sync::Arc};

use meridel_replica::Settings;
use meridel_types::{Genesis, Hash, RULES_VERSION, SignatureScheme, api::NodeStatus, testing::TEST_TIME_MS};
use rand::{RngExt, SeedableRng};

use crate::{
    Capacity, Checker, MILLISECOND_US, NodeIndex, OperationId, PacketCost, Random, SECOND_US, Trigger,
    Violation,
    client::Clients,
    keys::get_genesis,
    network::Network,
    node::{Input, Node},
    processor::SharedCores,
    tail::Timeline,
    transport::TransportEvent,
    violation::require,
};

/// The limit on events within one simulated second, per pair of nodes. A message storm exceeds it.
const MAX_EVENTS_PER_LINK_SECOND: u64 = 50_000;

#[derive(Clone, Debug)]
pub struct ClusterConfig {
    pub voter_count: usize,
    pub fault_bound: u16,
    pub signature_scheme: SignatureScheme,
    /// Banks outside genesis, which motions can admit. Their indexes follow those of the voters.
    pub spare_count: usize,
    /// The euro cents of each bank in genesis.
    pub initial_balance: i64,
    /// The version of the rules in genesis. The first leader upgrades an older one.
    pub rules_version: u8,
    pub settings: Settings,
    /// The limits of every node, until [`Cluster::set_capacity`] changes them.
    pub capacity: Capacity,
    /// Without it, a packet costs only its system calls.
    pub packet_cost: Option<PacketCost>,
    /// Bank `i` is at site `i % site_count`.
    pub site_count: Option<usize>,
    /// The one-way delay between sites. Without sites, each link has between half of this and all of it.
    pub max_latency_us: u64,
    pub max_sync_latency_us: u64,
    /// How long a node may collect inputs before it polls its replica.
    pub max_poll_delay_us: u64,
    /// The simulated time at the start, and thus the uptime that each replica's monotonic clock shows.
    pub uptime_us: u64,
    /// The number of log records after which a checkpoint is due.
    pub checkpoint_record_count: usize,
    /// Encodes and decodes every message, checks its size, and adds its bytes to the digest.
    pub is_encoding_checked: bool,
    pub is_traced: bool,
}

impl ClusterConfig {
    /// Returns production settings on a local network.
    pub fn new(voter_count: usize, fault_bound: u16) -> Self {
        Self {
            voter_count,
            fault_bound,
            signature_scheme: SignatureScheme::Ed25519,
            spare_count: 2,
            initial_balance: 1_000,
            rules_version: RULES_VERSION,
            settings: Settings::default(),
            capacity: Capacity::default(),
            packet_cost: None,
            site_count: None,
            max_latency_us: MILLISECOND_US,
            max_sync_latency_us: MILLISECOND_US,
            max_poll_delay_us: 0,
            uptime_us: 0,
            checkpoint_record_count: 50,
            is_encoding_checked: true,
            is_traced: std::env::var_os("MERIDEL_SIM_TRACE").is_some(),
        }
    }

    pub fn get_bank_count(&self) -> usize {
        self.voter_count + self.spare_count
    }
}

pub(crate) enum Event {
    /// Dropped unless the node is still in the run that the input was meant for.
    Input {
        node: NodeIndex,
        run: u32,
        input: Input,
    },
    ClientTimer {
        operation: OperationId,
        attempt: u32,
    },
    LoadTimer,
    Transport(TransportEvent),
}

/// Orders events by time, and then by insertion.
#[derive(Default)]
struct EventQueue {
    heap: BinaryHeap<Reverse<(u64, u64, usize)>>,
    slots: Vec<Option<Event>>,
    free_slots: Vec<usize>,
    pushed_count: u64,
}

impl EventQueue {
    fn push(&mut self, time_us: u64, event: Event) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.pushed_count += 1;
        self.heap.push(Reverse((time_us, self.pushed_count, slot)));
    }

    fn pop(&mut self, end_us: u64) -> Option<(u64, Event)> {
        let &Reverse((time_us, _, slot)) =
            self.heap.peek().filter(|Reverse((time_us, ..))| *time_us <= end_us)?;
        self.heap.pop();
        self.free_slots.push(slot);
        Some((time_us, self.slots[slot].take()?))
    }
}

/// Replicas, their network, their disks and their clients. Equal seeds and calls give equal runs.
pub struct Cluster {
    pub config: ClusterConfig,
    pub genesis: Arc<Genesis>,
    pub chain_id: Hash,
    pub checker: Checker,
    pub(crate) now_us: u64,
    /// The true wall clock at simulated time 0. Raising it skips time without running the nodes.
    pub(crate) start_unix_ms: u64,
    pub(crate) has_had_clock_ahead: bool,
    pub(crate) random: Random,
    /// One node for each bank, followed by the twins.
    pub(crate) nodes: Vec<Node>,
    /// The banks without a simulated node that motions may register.
    pub(crate) absent_banks: foldhash::HashSet<meridel_types::BankId>,
    pub(crate) shared_cores: SharedCores,
    pub(crate) network: Network,
    pub(crate) clients: Clients,
    /// The awaited protocol step, and the node that has taken it.
    pub(crate) trigger: Option<(Trigger, Option<NodeIndex>)>,
    pub(crate) digest: u64,
    /// Within this time, progress must resume.
    pub(crate) progress_timeout_us: u64,
    /// Recorded only for tail runs.
    pub(crate) timeline: Option<Timeline>,
    events: EventQueue,
    /// The start of the current simulated second, and the event count at that time.
    rate_window: (u64, u64),
}

impl Cluster {
    /// Creates a cluster whose nodes have not started.
    pub fn new(config: ClusterConfig, seed: u64) -> Self {
        let genesis = get_genesis(&config);
        let checker = Checker::new(&genesis, config.get_bank_count());
        let mut cluster = Self {
            chain_id: checker.get_membership().get_chain_id(),
            checker,
            genesis,
            now_us: config.uptime_us,
            start_unix_ms: TEST_TIME_MS - config.uptime_us / MILLISECOND_US,
            has_had_clock_ahead: false,
            random: Random::seed_from_u64(seed),
            nodes: Vec::new(),
            absent_banks: Default::default(),
            shared_cores: SharedCores::default(),
            network: Network::default(),
            clients: Clients::default(),
            trigger: None,
            digest: 0,
            progress_timeout_us: crate::PROGRESS_TIMEOUT_US,
            timeline: None,
            events: EventQueue::default(),
            rate_window: (0, 0),
            config,
        };
        (0..cluster.config.get_bank_count()).for_each(|bank_index| _ = cluster.add_node(bank_index));
        cluster
    }

    /// Starts the nodes of genesis and their twins.
    pub fn start(&mut self) -> Result<(), Violation> {
        for node in 0..self.nodes.len() {
            if self.nodes[node].bank_index < self.config.voter_count {
                self.start_node(node)?;
            }
        }
        Ok(())
    }

    /// Makes the turns of all nodes compete for `core_count` cores, as on one machine.
    pub fn share_cores(&mut self, core_count: usize) {
        self.shared_cores = SharedCores::new(core_count);
    }

    pub fn get_time_us(&self) -> u64 {
        self.now_us
    }

    /// Returns the true wall clock.
    pub fn get_unix_ms(&self) -> u64 {
        self.start_unix_ms + self.now_us / MILLISECOND_US
    }

    /// Returns the time that a new block would have: the true one, unless wrong clocks have left ledger time ahead.
    pub(crate) fn get_next_ledger_time_ms(&self) -> u64 {
        // A block without entries advances the time too. Statuses are costly, so they are read only if it can matter.
        let statuses = if self.has_had_clock_ahead { self.list_correct_statuses() } else { Vec::new() };
        let current =
            statuses.iter().filter(|status| status.epoch == self.checker.get_membership().get_epoch());
        current
            .map(|status| status.ledger_time_ms)
            .fold(self.get_unix_ms().max(self.checker.model.time_ms), u64::max)
    }

    pub fn get_event_count(&self) -> u64 {
        self.events.pushed_count
    }

    /// Returns the status of a running node.
    pub fn find_status(&self, node: NodeIndex) -> Option<NodeStatus> {
        Some(self.nodes[node].process.as_ref()?.replica.get_status(self.get_clock(node)))
    }

    pub fn list_correct_statuses(&self) -> Vec<NodeStatus> {
        (0..self.nodes.len())
            .filter(|&node| !self.is_faulty(node))
            .filter_map(|node| self.find_status(node))
            .collect()
    }

    pub(crate) fn schedule_event(&mut self, time_us: u64, event: Event) {
        self.events.push(time_us, event);
    }

    pub(crate) fn schedule_input(&mut self, time_us: u64, node: NodeIndex, input: Input) {
        self.schedule_event(time_us, Event::Input { node, run: self.nodes[node].run, input });
    }

    /// Returns a duration up to `max_us`.
    pub(crate) fn draw_delay(&mut self, max_us: u64) -> u64 {
        self.random.random_range(0..=max_us)
    }

    pub(crate) fn add_to_digest(&mut self, value: u64) {
        self.digest = (self.digest.rotate_left(5) ^ value).wrapping_mul(0x517c_c1b7_2722_0a95);
    }

    /// Runs the next event up to `end_us`, or advances the time to `end_us` and returns false.
    fn run_event(&mut self, end_us: u64) -> Result<bool, Violation> {
        let Some((time_us, event)) = self.events.pop(end_us) else {
            self.now_us = end_us;
            return Ok(false);
        };
        self.now_us = time_us;
        self.add_to_digest(time_us);
        self.check_event_rate()?;
        match event {
            Event::Input { node, run, input } if self.nodes[node].run == run => {
                self.handle_input(node, input)?
            }
            Event::Input { .. } => {}
            Event::Transport(event) => self.handle_transport_event(event)?,
            Event::LoadTimer => self.handle_load_timer(),
            Event::ClientTimer { operation, attempt } => self.handle_client_timer(operation, attempt),
        }
        Ok(true)
    }

    fn check_event_rate(&mut self) -> Result<(), Violation> {
        if self.now_us >= self.rate_window.0 + SECOND_US {
            self.rate_window = (self.now_us, self.events.pushed_count);
        }
        let event_count = self.events.pushed_count - self.rate_window.1;
        let limit = MAX_EVENTS_PER_LINK_SECOND * self.nodes.len().pow(2) as u64;
        require!(event_count <= limit, Bounds, "{event_count} events within one simulated second");
        Ok(())
    }

    pub fn run_for(&mut self, duration_us: u64) -> Result<(), Violation> {
        let end_us = self.now_us + duration_us;
        while self.run_event(end_us)? {}
        Ok(())
    }

    /// Runs until a node takes the protocol step `trigger`, and returns that node. Its messages
    /// are still in flight.
    pub fn run_until_trigger(
        &mut self,
        trigger: Trigger,
        timeout_us: u64,
    ) -> Result<Option<NodeIndex>, Violation> {
        let end_us = self.now_us + timeout_us;
        self.trigger = Some((trigger, None));
        while self.trigger == Some((trigger, None)) && self.run_event(end_us)? {}
        Ok(self.trigger.take().and_then(|(_, node)| node))
    }

    pub(crate) fn report_trigger(&mut self, node: NodeIndex, trigger: Trigger) {
        if self.trigger == Some((trigger, None)) {
            self.trigger = Some((trigger, Some(node)));
        }
    }
}
