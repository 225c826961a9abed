//! The driver of one replica: what `meridel-node` does with sockets, timers and a disk.

use std::sync::Arc;

use foldhash::HashMap;
use meridel_replica::{
    ExecutionJob, ExecutionResult, FatalError, Interceptor, Message, Now, Output, Replica, ReplicaConfig,
    RequestId, Routed, Settings, SyncId, VerificationJob,
};
use meridel_types::{BankId, api::Request};
use rand::RngExt;

use crate::{
    Capacity, Check, Cluster, Mark, MemoryStore, Trigger, Usage, Violation,
    execution_jobs::JobDelay,
    get_bank, get_secrets,
    keys::KEY_GENERATION_COUNT,
    processor::{MESSAGE_NS, Processor, TURN_NS},
    store::{INJECTED_FAILURE, PendingWrite, StoreState},
    trace::{describe_message, trace},
    traffic::Traffic,
    transport::{Framing, Interface},
    violation::require,
};

/// Node `i` belongs to bank `i`, except for twins, which come last.
pub type NodeIndex = usize;

/// How many consecutive polls may return a deadline that has already passed.
const MAX_BUSY_POLL_COUNT: u32 = 1_000;
const BUSY_POLL_DELAY_US: u64 = 10;

pub(crate) enum Input {
    Message {
        sender: NodeIndex,
        message: Message,
    },
    Connection {
        peer: NodeIndex,
        is_connected: bool,
    },
    Synced {
        id: SyncId,
        record_count: usize,
    },
    CheckpointWritten,
    /// The job runs on the node's one processor, in a later turn.
    Verify(VerificationJob),
    Execute(Box<ExecutionJob>),
    Executed(Box<ExecutionResult>),
    Request {
        id: RequestId,
        request: Request,
    },
    Cancel {
        id: RequestId,
    },
    Timer,
    /// The processor has finished a turn, whose messages can now leave.
    TurnEnd,
}

/// What exists only while a node runs.
pub(crate) struct Process {
    pub replica: Replica<MemoryStore>,
    /// By bank index: true if the replica has named the bank as a member.
    pub is_member: Vec<bool>,
    /// By bank index: the number of its nodes that are reported as connected.
    connection_counts: Vec<u8>,
    /// The inputs that wait for the end of a turn or a pause.
    inputs: Vec<Input>,
    pub is_paused: bool,
    is_turn_end_scheduled: bool,
    /// When the next poll is due, and when the earliest timer event fires.
    poll_due_us: u64,
    timer_us: u64,
    last_sync_us: u64,
    busy_poll_count: u32,
    /// By recipient, the fragments that the replica has sent of an incomplete message.
    partial_messages: HashMap<BankId, Vec<u8>>,
}

pub(crate) struct Node {
    pub bank_index: usize,
    pub bank: BankId,
    pub twin: Option<NodeIndex>,
    pub store: MemoryStore,
    pub process: Option<Process>,
    pub interceptor: Option<Box<dyn Interceptor>>,
    /// Increases at each start and each stop.
    pub run: u32,
    pub clock_offset_ms: i64,
    /// The settings apply at the next start.
    pub settings: Settings,
    pub capacity: Capacity,
    pub usage: Usage,
    /// Recorded only for load runs.
    pub traffic: Option<Traffic>,
    pub interface: Interface,
    pub processor: Processor,
    pub job_delay: JobDelay,
    /// The number of entries and of links on the disk that the checker has seen.
    checked_counts: (usize, usize),
}

impl Node {
    pub fn get_ledger_size(&self) -> usize {
        self.checked_counts.0
    }
}

impl Cluster {
    pub(crate) fn add_node(&mut self, bank_index: usize) -> NodeIndex {
        let store = MemoryStore::default();
        store.0.borrow_mut().checkpoint_record_count = self.config.checkpoint_record_count;
        store.0.borrow_mut().is_deleting_expired_records = self.random.random();
        self.nodes.push(Node {
            bank_index,
            bank: get_bank(bank_index),
            twin: None,
            store,
            process: None,
            interceptor: None,
            run: 0,
            clock_offset_ms: 0,
            settings: self.config.settings.clone(),
            capacity: self.config.capacity,
            usage: Usage::default(),
            traffic: None,
            interface: Interface::default(),
            processor: Processor::default(),
            job_delay: JobDelay::default(),
            checked_counts: (0, 0),
        });
        self.add_links();
        self.nodes.len() - 1
    }

    pub fn is_running(&self, node: NodeIndex) -> bool {
        self.nodes[node].process.is_some()
    }

    pub fn is_faulty(&self, node: NodeIndex) -> bool {
        self.checker.model.faulty_banks.contains(&self.nodes[node].bank)
    }

    pub(crate) fn get_clock(&self, node: NodeIndex) -> Now {
        let unix_ms = self.get_unix_ms().saturating_add_signed(self.nodes[node].clock_offset_ms);
        Now { monotonic_us: self.now_us, unix_ms }
    }

    fn build_replica_config(&mut self, node: NodeIndex) -> ReplicaConfig {
        let bank_index = self.nodes[node].bank_index;
        let scheme = self.config.signature_scheme;
        let get_voting_key = |generation| get_secrets(bank_index, generation, scheme).voting_key.clone();
        ReplicaConfig {
            genesis: Arc::clone(&self.genesis),
            bank: get_bank(bank_index),
            voting_keys: (0..KEY_GENERATION_COUNT).map(get_voting_key).map(Into::into).collect(),
            transport_key: get_secrets(bank_index, 0, scheme).transport_key.clone(),
            random_seed: self.random.random(),
            settings: self.nodes[node].settings.clone(),
        }
    }

    /// Starts a node from its disk, unless it is running.
    pub fn start_node(&mut self, node: NodeIndex) -> Result<(), Violation> {
        if self.is_running(node) {
            return Ok(());
        }
        let (bank_index, store) = (self.nodes[node].bank_index, self.nodes[node].store.clone());
        let recovered = store.0.borrow_mut().disk.open();
        trace!(
            self,
            "start {node}: {} records, has_lost_data={}",
            recovered.records.len(),
            recovered.has_lost_data
        );
        self.checker.coverage.record_if(recovered.checkpoint.is_some(), Mark::RestartFromCheckpoint);
        self.checker.coverage.record_if(self.checker.model.is_halted(), Mark::RestartInHalt);
        self.checker.coverage.record_if(store.0.borrow().disk.has_gap(), Mark::RestartWithGap);
        self.checker.observe_restart(bank_index);
        let (size, epoch) = recovered
            .checkpoint
            .as_ref()
            .map_or((0, 0), |checkpoint| (checkpoint.ledger_size, checkpoint.epoch));
        // A crash before a poll can leave a checkpoint of entries and links that the checker has never seen.
        self.nodes[node].checked_counts = (
            self.checker.get_entries().len().min(size as usize),
            self.checker.get_membership().get_epoch().min(epoch) as usize,
        );
        self.nodes[node].run += 1;
        let config = self.build_replica_config(node);
        let replica = match Replica::new(config, store, recovered, self.get_clock(node)) {
            Ok(replica) => replica,
            Err(error) => return self.handle_fatal_error(node, &error),
        };
        let bank_count = self.config.get_bank_count();
        self.nodes[node].process = Some(Process {
            replica,
            is_member: vec![false; bank_count],
            connection_counts: vec![0; bank_count],
            inputs: Vec::new(),
            is_paused: false,
            is_turn_end_scheduled: false,
            poll_due_us: self.now_us,
            timer_us: u64::MAX,
            last_sync_us: 0,
            busy_poll_count: 0,
            partial_messages: HashMap::default(),
        });
        self.wake_node(node)
    }

    fn handle_fatal_error(&mut self, node: NodeIndex, error: &FatalError) -> Result<(), Violation> {
        let is_injected = matches!(error, FatalError::Store(error) if error.to_string() == INJECTED_FAILURE);
        require!(is_injected, Fatal, "node {node} stops: {error}");
        self.checker.coverage.record(Mark::CrashAtWrite);
        self.check_disk(node)?;
        self.crash_node(node);
        Ok(())
    }

    pub(crate) fn handle_input(&mut self, node: NodeIndex, input: Input) -> Result<(), Violation> {
        let (now_us, free_us) = (self.now_us, self.nodes[node].processor.get_free_us());
        let Some(process) = &mut self.nodes[node].process else { return Ok(()) };
        match input {
            Input::Timer if process.timer_us <= now_us => process.timer_us = u64::MAX,
            Input::Timer => {}
            // The processor has changed its speed, and another event marks the new end.
            Input::TurnEnd if now_us < free_us => {}
            Input::TurnEnd => {
                process.is_turn_end_scheduled = false;
                self.flush_streams(node);
            }
            input => process.inputs.push(input),
        }
        self.wake_node(node)
    }

    /// Runs a turn if the node has work and its processor is free, or else arranges for one.
    pub(crate) fn wake_node(&mut self, node: NodeIndex) -> Result<(), Violation> {
        loop {
            let Node { process, processor, interface, .. } = &mut self.nodes[node];
            let Some(process) = process else {
                self.discard_unread_bytes(node);
                return Ok(());
            };
            if process.is_paused || process.is_turn_end_scheduled {
                return Ok(());
            }
            let free_us = processor.get_free_us();
            let has_work = !process.inputs.is_empty()
                || interface.has_unread_bytes()
                || process.poll_due_us <= self.now_us.max(free_us);
            if free_us > self.now_us && (has_work || interface.has_unflushed_bytes()) {
                process.is_turn_end_scheduled = true;
                self.schedule_input(free_us, node, Input::TurnEnd);
                return Ok(());
            }
            self.flush_streams(node);
            if !has_work {
                self.arm_timer(node);
                return Ok(());
            }
            self.run_turn(node)?;
        }
    }

    /// Hands everything that is ready to the replica, and polls it if that is due. The effects are
    /// computed at once, and the messages leave when the processor time has passed.
    fn run_turn(&mut self, node: NodeIndex) -> Result<(), Violation> {
        let mut inputs = std::mem::take(&mut self.get_process(node).inputs);
        self.read_streams(node, &mut inputs);
        self.nodes[node].processor.add_cost(TURN_NS + MESSAGE_NS * inputs.len() as u64);
        if !inputs.is_empty() {
            let due_us = self.now_us + self.draw_delay(self.config.max_poll_delay_us);
            self.request_poll(node, due_us);
        }
        inputs.drain(..).try_for_each(|input| self.apply_input(node, input))?;
        self.get_process(node).inputs = inputs;
        if self.get_process(node).poll_due_us <= self.now_us {
            self.poll_node(node)?;
        }
        let Node { processor, capacity, usage, .. } = &mut self.nodes[node];
        let duration_ns = processor.finish_turn(self.now_us, capacity.processor_cost_percent);
        processor.wait_for_core(duration_ns, &mut self.shared_cores);
        usage.processor_ns += duration_ns;
        Ok(())
    }

    /// Returns the time that the node's processor has reached in the current turn.
    pub(crate) fn get_turn_time_us(&self, node: NodeIndex) -> u64 {
        let Node { processor, capacity, .. } = &self.nodes[node];
        self.now_us + processor.get_elapsed_ns(capacity.processor_cost_percent) / 1_000
    }

    /// Calls the replica, and charges the node for its work.
    fn call_replica<T>(
        &mut self,
        node: NodeIndex,
        call: impl FnOnce(&mut Replica<MemoryStore>, Now) -> T,
    ) -> T {
        let now = self.get_clock(node);
        let Node { process, processor, .. } = &mut self.nodes[node];
        let process = process.as_mut().expect("only a running node handles inputs");
        processor.measure_work(|| call(&mut process.replica, now))
    }

    fn get_process(&mut self, node: NodeIndex) -> &mut Process {
        self.nodes[node].process.as_mut().expect("only a running node handles inputs")
    }

    fn request_poll(&mut self, node: NodeIndex, due_us: u64) {
        let process = self.get_process(node);
        process.poll_due_us = process.poll_due_us.min(due_us);
    }

    /// Polls happen only when due, so that a missing deadline stalls the replica as it would a node.
    fn arm_timer(&mut self, node: NodeIndex) {
        let process = self.get_process(node);
        if process.poll_due_us < process.timer_us {
            process.timer_us = process.poll_due_us;
            let timer_us = process.timer_us;
            self.schedule_input(timer_us, node, Input::Timer);
        }
    }

    fn apply_input(&mut self, node: NodeIndex, input: Input) -> Result<(), Violation> {
        let now = self.get_clock(node);
        match input {
            Input::Message { sender, message } => {
                trace!(self, "{node} <- {sender} {}", describe_message(&message));
                let sender = self.nodes[sender].bank;
                return self.route_message(node, Routed::Incoming { sender, message });
            }
            Input::Connection { peer, is_connected } => {
                trace!(self, "{node} is_connected({peer}) = {is_connected}");
                let Node { bank_index, bank, .. } = self.nodes[peer];
                let process = self.get_process(node);
                let count = &mut process.connection_counts[bank_index];
                *count = if is_connected { *count + 1 } else { *count - 1 };
                if *count == u8::from(is_connected) {
                    process.replica.handle_connection(now, bank, is_connected);
                }
            }
            Input::Synced { id, record_count } => {
                trace!(self, "{node} synced {record_count} records");
                self.nodes[node].store.0.borrow_mut().disk.complete_sync(record_count);
                self.call_replica(node, |replica, now| replica.handle_synced(now, id));
            }
            Input::Verify(job) => {
                self.call_replica(node, |replica, now| replica.handle_verified(now, job.run()))
            }
            Input::Execute(job) => self.run_execution_job(node, job),
            Input::Executed(result) => {
                self.call_replica(node, |replica, now| replica.handle_executed(now, *result))
            }
            Input::CheckpointWritten => self.nodes[node].store.0.borrow_mut().disk.complete_checkpoint(),
            Input::Request { id, request } => {
                self.call_replica(node, |replica, now| replica.handle_request(now, id, request))
            }
            Input::Cancel { id } => self.get_process(node).replica.cancel_request(id),
            Input::Timer | Input::TurnEnd => {}
        }
        Ok(())
    }

    /// Passes a message through the node's interceptor, if it has one.
    fn route_message(&mut self, node: NodeIndex, message: Routed) -> Result<(), Violation> {
        let now = self.get_clock(node);
        let Some(interceptor) = &mut self.nodes[node].interceptor else {
            return self.dispatch_message(node, message);
        };
        let mut routed = Vec::new();
        interceptor.handle_message(now, message, &mut routed);
        routed.into_iter().try_for_each(|message| self.dispatch_message(node, message))
    }

    fn dispatch_message(&mut self, node: NodeIndex, message: Routed) -> Result<(), Violation> {
        match message {
            Routed::Incoming { sender, message } => {
                self.call_replica(node, |replica, now| replica.handle_message(now, sender, message));
            }
            Routed::Outgoing { recipient, message } => {
                self.checker.observe_blocks(&message);
                let framing = Framing::new(&message);
                self.send_to_bank(node, recipient, message, framing);
            }
        }
        Ok(())
    }

    fn poll_node(&mut self, node: NodeIndex) -> Result<(), Violation> {
        let now = self.get_clock(node);
        let deadline_us = match self.call_replica(node, Replica::poll) {
            Ok(deadline_us) => deadline_us,
            Err(error) => return self.handle_fatal_error(node, &error),
        };
        let process = self.get_process(node);
        process.busy_poll_count =
            if deadline_us <= now.monotonic_us { process.busy_poll_count + 1 } else { 0 };
        require!(process.busy_poll_count <= MAX_BUSY_POLL_COUNT, Bounds, "node {node} polls in a busy loop");
        process.poll_due_us = deadline_us.max(now.monotonic_us + BUSY_POLL_DELAY_US);
        let outputs: Vec<_> = process.replica.drain_outputs().collect();
        if let Some((epoch, rank)) = process.replica.find_last_proposal() {
            self.checker.observe_signed_proposal(self.nodes[node].bank_index, epoch, rank)?;
        }
        require!(!self.nodes[node].store.0.borrow().has_failed, Fatal, "node {node} ignores a failed write");
        self.check_disk(node)?;
        self.schedule_writes(node);
        outputs.into_iter().try_for_each(|output| self.handle_output(node, output))?;
        self.poll_interceptor(node)
    }

    fn poll_interceptor(&mut self, node: NodeIndex) -> Result<(), Violation> {
        let now = self.get_clock(node);
        let Node { interceptor: Some(interceptor), process: Some(process), .. } = &mut self.nodes[node]
        else {
            return Ok(());
        };
        let mut routed = Vec::new();
        let deadline_us = interceptor.poll(now, &|| process.replica.get_status(now), &mut routed);
        self.request_poll(node, deadline_us.max(now.monotonic_us + BUSY_POLL_DELAY_US));
        routed.into_iter().try_for_each(|message| self.dispatch_message(node, message))
    }

    /// Returns false while the node has appended, or failed to append, something that the checker has not seen.
    pub(crate) fn has_checked_disk(&self, node: NodeIndex) -> bool {
        let StoreState { disk, has_failed, .. } = &*self.nodes[node].store.0.borrow();
        !has_failed && self.nodes[node].checked_counts == (disk.entries.len(), disk.links.len())
    }

    /// Shows the checker what the node has appended, with each link after the entries of its epoch.
    fn check_disk(&mut self, node: NodeIndex) -> Result<(), Violation> {
        let store = self.nodes[node].store.clone();
        let disk = &store.0.borrow().disk;
        let (mut position, mut epoch) = self.nodes[node].checked_counts;
        loop {
            while disk.entries.get(position).is_some_and(Option::is_none) {
                position += 1;
            }
            match (disk.entries.get(position).and_then(Option::as_ref), disk.links.get(epoch)) {
                (entry, Some(link)) if entry.is_none_or(|executed| executed.entry.epoch > epoch as u64) => {
                    trace!(self, "{node} closes epoch {epoch}");
                    self.checker.observe_link(link)?;
                    self.report_trigger(node, Trigger::NewEpoch);
                    epoch += 1;
                }
                (Some(executed), _) => {
                    trace!(self, "{node} commits position {position}");
                    self.checker.observe_entry(position, executed)?;
                    position += 1;
                }
                (None, _) => break,
            }
        }
        self.nodes[node].checked_counts = (position, epoch);
        Ok(())
    }

    fn schedule_writes(&mut self, node: NodeIndex) {
        let writes = std::mem::take(&mut self.nodes[node].store.0.borrow_mut().pending_writes);
        for write in writes {
            let delay_us = self.draw_delay(self.config.max_sync_latency_us);
            let (now_us, process) = (self.get_turn_time_us(node), self.get_process(node));
            let (time_us, input) = match write {
                PendingWrite::Sync { id, record_count } => {
                    process.last_sync_us = process.last_sync_us.max(now_us + delay_us);
                    (process.last_sync_us, Input::Synced { id, record_count })
                }
                PendingWrite::Checkpoint => (now_us + 20 * delay_us, Input::CheckpointWritten),
            };
            self.schedule_input(time_us, node, input);
        }
    }

    /// Returns the message that a last fragment completes, so that the checker sees its content.
    fn assemble_message(
        &mut self,
        node: NodeIndex,
        recipients: &[BankId],
        message: &Message,
    ) -> Result<Option<Message>, Violation> {
        let (Message::Fragment(fragment), Some(&recipient)) = (message, recipients.first()) else {
            return Ok(None);
        };
        let encoded = self.get_process(node).partial_messages.entry(recipient).or_default();
        encoded.truncate(fragment.offset as usize);
        encoded.extend_from_slice(&fragment.bytes);
        let assembled = fragment.is_last.then(|| meridel_types::decode(&std::mem::take(encoded)));
        assembled.transpose().map_err(|error| Check::Interface.with(format!("node {node} sends {error}")))
    }

    fn handle_output(&mut self, node: NodeIndex, output: Output) -> Result<(), Violation> {
        match output {
            Output::Send { recipients, message } => {
                let Node { bank_index, bank, .. } = self.nodes[node];
                require!(!recipients.contains(&bank), Interface, "node {node} sends to itself");
                self.check_encoding(node, &message)?;
                let assembled = self.assemble_message(node, &recipients, &message)?;
                let trigger =
                    self.checker.observe_message(bank_index, assembled.as_ref().unwrap_or(&message))?;
                trigger.into_iter().for_each(|trigger| self.report_trigger(node, trigger));
                if let Some(timeline) = &mut self.timeline {
                    timeline.record_message(self.now_us, node, assembled.as_ref().unwrap_or(&message));
                }
                let framing = Framing::new(&message);
                for recipient in recipients {
                    let message = message.clone();
                    if self.nodes[node].interceptor.is_some() {
                        self.route_message(node, Routed::Outgoing { recipient, message })?;
                    } else {
                        self.send_to_bank(node, recipient, message, framing);
                    }
                }
            }
            Output::Respond { id, mut response } => {
                self.nodes[node].processor.add_cost(MESSAGE_NS);
                let now = self.get_clock(node);
                if let Some(interceptor) = &mut self.nodes[node].interceptor {
                    interceptor.handle_response(now, &mut response);
                }
                self.handle_response(node, id, response)?;
            }
            Output::Throttle { bank, channel, duration_us } => {
                self.throttle_peer(node, bank, channel, duration_us)
            }
            Output::Verify(job) => {
                let time_us = self.get_turn_time_us(node) + self.draw_delay(self.config.max_poll_delay_us);
                self.schedule_input(time_us, node, Input::Verify(job));
            }
            Output::Execute(job) => self.schedule_job_step(node, Input::Execute(job)),
            Output::Release(_) => {}
            Output::Members(members) => {
                let mut is_member = vec![false; self.config.get_bank_count()];
                for record in members.iter().filter(|record| !self.absent_banks.contains(&record.member.bank))
                {
                    let index = self.checker.find_bank_index(record.member.bank);
                    is_member[index.ok_or_else(|| Check::Interface.with("an unknown bank is a member"))?] =
                        true;
                }
                self.get_process(node).is_member = is_member;
                self.update_connections(node);
            }
        }
        Ok(())
    }
}
