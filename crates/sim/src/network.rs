//! Connections, and the faults that break their order and delivery.

use std::rc::Rc;

use meridel_adversary::strategy::MessageKind;
use meridel_replica::Message;
use meridel_types::{BankId, Hash, StatementKind, decode, encode};
use rand::RngExt;

use crate::{
    Cluster, NodeIndex, Violation,
    node::Input,
    trace::{describe_message, trace},
    transport::Framing,
    violation::require,
};

/// How many delivered messages are kept for replay.
const RECORDING_LENGTH: usize = 256;
/// The one-way delay within a site.
const SITE_LATENCY_US: u64 = 500;

#[derive(Clone, Debug)]
pub struct Envelope {
    pub sender: NodeIndex,
    pub recipient: NodeIndex,
    pub message: Message,
}

/// The values of [`MessageKind`] that carry one step of the protocol, on any data path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageGroup {
    Proposal,
    PrepareVote,
    CommitVote,
    PrepareCertificate,
    CommitCertificate,
    Complaint,
    Timeout,
    Forward,
    Sync,
    Recovery,
    Other,
}

impl MessageGroup {
    pub const ALL: [Self; 11] = [
        Self::Proposal,
        Self::PrepareVote,
        Self::CommitVote,
        Self::PrepareCertificate,
        Self::CommitCertificate,
        Self::Complaint,
        Self::Timeout,
        Self::Forward,
        Self::Sync,
        Self::Recovery,
        Self::Other,
    ];
}

impl Envelope {
    pub fn get_group(&self) -> MessageGroup {
        MessageGroup::from_message(&self.message)
    }
}

impl MessageGroup {
    pub fn from_message(message: &Message) -> Self {
        use MessageKind::*;
        let is_commit = match message {
            Message::Relay(relay) => return Self::from_message(&relay.message.to_message()),
            Message::Aggregate(aggregate) => aggregate.statement.kind == StatementKind::Commit,
            Message::Certificate(certificate) => certificate.kind == StatementKind::Commit,
            _ => false,
        };
        match (MessageKind::from_message(message), is_commit) {
            (Proposal | Cut | PullResponse, _) => Self::Proposal,
            (PrepareVote, _) | (Aggregate, false) => Self::PrepareVote,
            (CommitVote, _) | (Aggregate, true) => Self::CommitVote,
            (Certificate, false) => Self::PrepareCertificate,
            (Certificate, true) => Self::CommitCertificate,
            (Complaint | LeaderReport | HandoverGrant | HandoverRequest, _) => Self::Complaint,
            (Timeout | TimeoutCertificate, _) => Self::Timeout,
            (Forward | OverdueForward | Handoff | LaneData | Staging | Flag, _) => Self::Forward,
            (SyncRequest | SyncResponse | EntryRequest | EntryResponse, _) => Self::Sync,
            (RepairRequest | RepairResponse | Fragment, _) => Self::Sync,
            (RecoveryRequest | RecoveryAnswer, _) => Self::Recovery,
            _ => Self::Other,
        }
    }
}

/// The probability of each random fault, for every message.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkFaults {
    pub loss: f64,
    /// An earlier message is delivered again.
    pub replay: f64,
    /// The message is delayed by up to `max_delay_us`, and later ones pass it.
    pub reordering: f64,
    pub max_delay_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RuleAction {
    Drop,
    /// Delivers the messages when the rule is removed.
    Hold,
}

pub type RuleId = usize;

struct Rule {
    id: RuleId,
    action: RuleAction,
    predicate: Rc<dyn Fn(&Envelope) -> bool>,
    held: Vec<Envelope>,
}

/// One direction of a connection.
#[derive(Clone, Default)]
struct Link {
    latency_us: u64,
    /// The number of faults that keep the connection closed.
    cut_count: u32,
    is_connected: bool,
    /// When the last change of `is_connected` arrives.
    report_arrival_us: u64,
}

#[derive(Default)]
pub(crate) struct Network {
    /// By sender, and then by recipient.
    links: Vec<Vec<Link>>,
    rules: Vec<Rule>,
    rule_count: usize,
    faults: Option<LinkFaults>,
    recording: Vec<Envelope>,
}

impl Network {
    pub fn get_latency_us(&self, sender: NodeIndex, recipient: NodeIndex) -> u64 {
        self.links[sender][recipient].latency_us
    }
}

impl Cluster {
    /// Adds the links to and from the newest node.
    pub(crate) fn add_links(&mut self) {
        let (node_count, max_latency_us) = (self.nodes.len(), self.config.max_latency_us);
        self.nodes.iter_mut().for_each(|node| node.interface.set_node_count(node_count));
        let mut new_links = vec![Link::default(); node_count];
        for (peer, (links, new_link)) in std::iter::zip(&mut self.network.links, &mut new_links).enumerate() {
            let [own_bank, peer_bank] = [node_count - 1, peer].map(|node| self.nodes[node].bank_index);
            new_link.latency_us = match self.config.site_count {
                Some(site_count) if own_bank % site_count == peer_bank % site_count => {
                    SITE_LATENCY_US.min(max_latency_us)
                }
                Some(_) => max_latency_us,
                None => self.random.random_range(max_latency_us / 2..=max_latency_us),
            };
            links.push(new_link.clone());
        }
        self.network.links.push(new_links);
    }

    /// Sets the one-way delay from each sender to each recipient. Connections stay open and keep their order.
    pub fn set_latencies(&mut self, get_latency_us: impl Fn(NodeIndex, NodeIndex) -> u64) {
        for (sender, links) in self.network.links.iter_mut().enumerate() {
            for (recipient, link) in links.iter_mut().enumerate() {
                link.latency_us = get_latency_us(sender, recipient);
                self.config.max_latency_us = self.config.max_latency_us.max(link.latency_us);
            }
        }
    }

    pub fn set_link_faults(&mut self, faults: Option<LinkFaults>) {
        trace!(self, "link faults: {faults:?}");
        self.network.faults = faults;
    }

    /// Applies `action` to every message sent from now on that satisfies `predicate`.
    pub fn add_rule(
        &mut self,
        action: RuleAction,
        predicate: impl Fn(&Envelope) -> bool + 'static,
    ) -> RuleId {
        self.network.rule_count += 1;
        let id = self.network.rule_count;
        self.network.rules.push(Rule { id, action, predicate: Rc::new(predicate), held: Vec::new() });
        id
    }

    /// Removes a rule, and returns the messages that it holds without delivering them.
    pub fn take_rule(&mut self, id: RuleId) -> Vec<Envelope> {
        trace!(self, "remove rule {id}");
        self.network.rules.extract_if(.., |rule| rule.id == id).flat_map(|rule| rule.held).collect()
    }

    pub fn remove_rule(&mut self, id: RuleId) {
        for envelope in self.take_rule(id) {
            let (sender, framing) = (envelope.sender, Framing::new(&envelope.message));
            self.send_message(envelope, framing);
            self.flush_streams(sender);
        }
    }

    /// Closes the connections between `side` and all other nodes, or undoes one such call.
    pub fn set_partition(&mut self, side: &[NodeIndex], is_cut: bool) {
        trace!(self, "connections of {side:?}: is_cut={is_cut}");
        for &node in side {
            for peer in (0..self.nodes.len()).filter(|peer| !side.contains(peer)) {
                self.set_cut(node, peer, is_cut);
            }
        }
    }

    /// Closes the connection between two nodes, or undoes one such call.
    pub fn set_cut(&mut self, node: NodeIndex, peer: NodeIndex, is_cut: bool) {
        let link = &mut self.network.links[node.min(peer)][node.max(peer)];
        link.cut_count = if is_cut { link.cut_count + 1 } else { link.cut_count - 1 };
        self.update_connection(node, peer, 0);
    }

    pub(crate) fn update_connections(&mut self, node: NodeIndex) {
        (0..self.nodes.len()).for_each(|peer| self.update_connection(node, peer, 0));
    }

    /// Opens or closes a connection. Both ends learn of it after the latency and `delay_us`.
    pub(crate) fn update_connection(&mut self, node: NodeIndex, peer: NodeIndex, delay_us: u64) {
        let accepts = |own: NodeIndex, other: NodeIndex| {
            self.nodes[own]
                .process
                .as_ref()
                .is_some_and(|process| process.is_member[self.nodes[other].bank_index])
        };
        let is_connected = self.nodes[node].bank != self.nodes[peer].bank
            && self.network.links[node.min(peer)][node.max(peer)].cut_count == 0
            && accepts(node, peer)
            && accepts(peer, node);
        if self.network.links[node][peer].is_connected == is_connected {
            return;
        }
        for (sender, recipient) in [(node, peer), (peer, node)] {
            let link = &mut self.network.links[sender][recipient];
            link.is_connected = is_connected;
            link.report_arrival_us = link.report_arrival_us.max(self.now_us + link.latency_us + delay_us);
            let arrival_us = link.report_arrival_us;
            self.schedule_input(arrival_us, recipient, Input::Connection { peer: sender, is_connected });
            if !is_connected {
                self.close_streams(sender, recipient);
            }
        }
    }

    pub(crate) fn check_encoding(&mut self, node: NodeIndex, message: &Message) -> Result<(), Violation> {
        if self.config.is_encoding_checked {
            let bytes = encode(message);
            let limit = message.get_channel().get_max_message_bytes();
            require!(
                bytes.len() <= limit,
                Bounds,
                "node {node} sends {} bytes; the limit is {limit}",
                bytes.len()
            );
            require!(decode(&bytes).as_ref() == Ok(message), Interface, "{message:?} does not decode");
            let hash = Hash::digest_parts(&[&bytes]);
            self.add_to_digest(u64::from_le_bytes(std::array::from_fn(|index| hash.0[index])));
        }
        Ok(())
    }

    pub(crate) fn send_to_bank(
        &mut self,
        sender: NodeIndex,
        bank: BankId,
        message: Message,
        framing: Framing,
    ) {
        let Some(recipient) = self.checker.find_bank_index(bank) else { return };
        if let Some(traffic) = &mut self.nodes[sender].traffic {
            traffic.add_message(&message, framing.byte_count);
        }
        if let Some(twin) = self.nodes[recipient].twin {
            self.send_message(Envelope { sender, recipient: twin, message: message.clone() }, framing);
        }
        self.send_message(Envelope { sender, recipient, message }, framing);
    }

    fn send_message(&mut self, envelope: Envelope, framing: Framing) {
        let Envelope { sender, recipient, .. } = envelope;
        if !self.network.links[sender][recipient].is_connected {
            return;
        }
        if let Some(index) = self.network.rules.iter().position(|rule| (rule.predicate)(&envelope)) {
            let action = self.network.rules[index].action;
            trace!(self, "{recipient} x- {sender} ({action:?}) {}", describe_message(&envelope.message));
            if action == RuleAction::Hold {
                self.network.rules[index].held.push(envelope);
            }
            return;
        }
        match self.network.faults {
            Some(faults) => self.transmit_with_faults(envelope, framing, faults),
            None => self.queue_frame(envelope, framing),
        }
    }

    fn transmit_with_faults(&mut self, envelope: Envelope, framing: Framing, faults: LinkFaults) {
        if faults.replay > 0.0 {
            self.record_message(&envelope);
        }
        if self.random.random_bool(faults.replay) {
            let index = self.random.random_range(0..self.network.recording.len());
            self.inject_message(self.network.recording[index].clone());
        }
        if self.random.random_bool(faults.loss) {
            trace!(
                self,
                "{} x- {} (lost) {}",
                envelope.recipient,
                envelope.sender,
                describe_message(&envelope.message)
            );
        } else if self.random.random_bool(faults.reordering) {
            let Envelope { sender, recipient, message } = envelope;
            let delay_us =
                self.network.links[sender][recipient].latency_us + self.draw_delay(faults.max_delay_us);
            self.schedule_input(self.now_us + delay_us, recipient, Input::Message { sender, message });
        } else {
            self.queue_frame(envelope, framing);
        }
    }

    /// Replaces a random message, so that some stay for long enough to be of an old epoch.
    fn record_message(&mut self, envelope: &Envelope) {
        let recording = &mut self.network.recording;
        if recording.len() < RECORDING_LENGTH {
            recording.push(envelope.clone());
        } else {
            recording[self.random.random_range(0..RECORDING_LENGTH)] = envelope.clone();
        }
    }

    /// Delivers a message at once, whatever the connections and the rules.
    pub fn inject_message(&mut self, envelope: Envelope) {
        let Envelope { sender, recipient, message } = envelope;
        self.checker.observe_blocks(&message);
        self.schedule_input(self.now_us, recipient, Input::Message { sender, message });
    }
}
