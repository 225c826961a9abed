//! Strategies: lists of generic rules that a coalition of faulty members follows. A strategy is a
//! value, so that a search can generate it and a file can hold it. See docs/simulation.md.

mod falsification;
mod filters;
mod generation;
mod interceptor;
mod lane_writer;
mod observer;
mod synthesis;

use std::{fmt, num::NonZero};

use meridel_consensus::LeaderSchedule;
use meridel_replica::Message;
use meridel_types::{BankId, Genesis, RuleSet, StatementKind};
use serde::{Deserialize, Serialize};

pub use self::interceptor::build_strategy_interceptor;

/// What honest banks must keep against any strategy, relative to a fault-free run.
pub const MIN_COMMITTED_SHARE: f64 = 0.9;
pub const MAX_P99_RATIO: f64 = 3.0;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Strategy {
    #[serde(default)]
    pub description: String,
    pub placement: Placement,
    /// The most that the rules add to the traffic of each member.
    pub budget_mbit_s: NonZero<u16>,
    /// A message passes the filters in this order.
    pub rules: Vec<Rule>,
}

/// Which members are faulty, in terms that fit a cluster of any size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Placement {
    /// The faulty voters as a share of f, rounded up.
    pub voter_percent: u8,
    /// The number of views from the leader at the start to the first faulty voter.
    pub first_offset: u8,
    /// The number of views from one faulty voter to the next.
    pub stride: NonZero<u8>,
    /// The faulty members without a vote as a share of the exclusions that fit, rounded down.
    pub excluded_percent: u8,
    /// `first_offset` and `stride` count in the order of this many rotations later. With 0 the coalition has
    /// chosen its members for the current order, which is the worst case.
    #[serde(default)]
    pub rotation_offset: u16,
    /// `first_offset` and `stride` count from the leader on in the order of the members, so that they fill the same groups of relays.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_by_member: bool,
}

/// The faulty members. They coordinate through this list, the view and their wall clocks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Coalition {
    pub voters: Vec<BankId>,
    pub excluded: Vec<BankId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rule {
    #[serde(default, skip_serializing_if = "is_default")]
    pub actors: Actors,
    #[serde(default, skip_serializing_if = "is_default")]
    pub condition: Condition,
    #[serde(default, skip_serializing_if = "is_default")]
    pub window: Window,
    #[serde(default, skip_serializing_if = "is_default")]
    pub peers: Peers,
    pub action: Action,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// The faulty members that follow a rule.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Actors {
    #[default]
    All,
    First,
    AllButFirst,
    Excluded,
    /// One faulty voter in each view, in turn.
    Rotating,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    #[default]
    Always,
    Leading,
    Following,
    FaultyLeader,
    HonestLeader,
    /// The member has got its last block as a relay.
    Relaying,
}

/// The times at which a rule applies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Window {
    #[default]
    Always,
    /// The start of each period of the wall clock.
    Periodic {
        period_ms: NonZero<u32>,
        percent: u8,
    },
    EarlyInView {
        until_ms: u32,
    },
    LateInView {
        from_ms: u32,
    },
}

/// The senders or recipients to which a rule applies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Peers {
    #[default]
    All,
    Leader,
    Followers,
    NextLeader,
    /// The leaders of this view and of the next f + 1.
    UpcomingLeaders,
    /// The first honest voters, rounded up.
    Honest {
        percent: u8,
    },
    /// The honest voters that `Honest` leaves out.
    OtherHonest {
        percent: u8,
    },
    /// The leader and the first other honest voters, which are f fewer than all honest voters.
    Quorum,
    /// The f honest voters that `Quorum` leaves out.
    BeyondQuorum,
    /// The member's own replica, which takes the message as one from a peer.
    OwnReplica,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    Incoming { kind: MessageKind, filter: Filter },
    Outgoing { kind: MessageKind, filter: Filter },
    Send { trigger: Trigger, message: Template, count: u16 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[derive(strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
pub enum Filter {
    Drop {
        percent: u8,
    },
    Delay {
        delay_ms: u32,
    },
    /// Passes `count` messages of each peer at each interval. Each item of a forward or a handoff counts as one.
    Throttle {
        interval_ms: NonZero<u32>,
        count: NonZero<u16>,
    },
    Repeat {
        count: u16,
    },
    /// Adds read markers to a forward, or to an own block, which stays valid.
    Pad {
        bytes: u32,
    },
    /// Replaces a field of a message of the data path.
    Falsify {
        field: Field,
        value: FalseValue,
    },
    /// Removes the last range of a cut or of acknowledgments, or the last batch of a handoff or a pulled range.
    Truncate,
    /// Reverses the batches of each pulled range, which keeps its length and its signatures.
    Reverse,
    /// Replaces the progress that a message claims.
    Claim(Claim),
    /// Replaces the signature of a vote, an aggregate, a timeout or a pulled batch with an invalid one.
    Forge,
    /// Gives fields extreme values, and signs again.
    Distort,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[derive(strum::IntoStaticStr, strum::VariantArray)]
#[strum(serialize_all = "kebab-case")]
pub enum Field {
    SentTime,
    EchoTime,
    QueueTime,
    Floor,
    ReceivedEnd,
    ResolvedEnd,
    /// What the receiver of a status may hand off. The lane counts as saturated only if this is 0.
    Grant,
    Credit,
    LaneStart,
    RangeStart,
    RangeLength,
    Checksum,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FalseValue {
    Zero,
    Max,
    /// Is added to the true value, in bytes or microseconds.
    Offset(i32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Trigger {
    ViewChange {
        delay_ms: u32,
    },
    Timer {
        interval_ms: NonZero<u32>,
    },
    /// A message of this kind arrives from an honest member.
    Received(MessageKind),
}

/// A message whose fields are relative to the current state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[derive(strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
pub enum Template {
    /// A valid block of read markers. It replaces the replica's blocks for the rest of the view.
    Proposal {
        bytes: u32,
    },
    /// A vote on a block that does not exist.
    Vote {
        view_offset: i16,
        height_offset: i16,
        is_commit: bool,
    },
    Complaint {
        view_offset: i16,
    },
    Timeout {
        view_offset: i16,
        claim: Claim,
    },
    HandoverRequest {
        view_offset: i16,
    },
    Forward {
        work: WorkKind,
        bytes: u32,
        is_overdue: bool,
    },
    /// An accusation with forged evidence.
    Flag,
    Ping {
        claim: Claim,
    },
    SyncRequest {
        claim: Claim,
        accepts_snapshot: bool,
    },
    EntryRequest {
        entry_count: u32,
    },
    RecoveryRequest {
        claim: Claim,
    },
    /// `requester_index` counts among the voters.
    HandoverGrant {
        view_offset: i16,
        requester_index: u16,
    },
    LeaderReport {
        view_offset: i16,
    },
    /// A claim about the member's jobs, which may make a slower leader resign.
    JobLatency {
        latency_ms: u8,
    },
    /// A request for a reply, with `bytes` of padding.
    LinkProbe {
        bytes: u32,
    },
    /// The start of a large message that never ends.
    Fragment,
    /// A claim to be near the voter with this index.
    Site {
        voter_index: u16,
    },
    /// Continues or restarts a lane that replaces the replica's, whatever the credit. Each rule streams its
    /// own version at the same positions. The coalition gets that of the first rule, and acknowledges it.
    LaneData {
        work: WorkKind,
        bytes: u32,
        is_restart: bool,
    },
    Handoff {
        work: WorkKind,
        bytes: u32,
    },
    /// The replica's newest status, with the current time and a request for a reply.
    Status,
    /// Acknowledges the ranges of the newest cut and `bytes` more, with the checksums of the cut.
    Acknowledgments {
        bytes: u32,
    },
    /// Asks for one of the recent blocks, or for all of its ranges.
    PullRequest {
        is_whole: bool,
    },
    /// A statement on the newest block's rank that its leader did not sign.
    LeaderStatement,
    /// The newest block, with a request to pass it on to every voter.
    Relay,
    /// The newest message of this kind that the member has sent or received.
    Replay(MessageKind),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[derive(strum::IntoStaticStr, strum::VariantArray)]
#[strum(serialize_all = "kebab-case")]
pub enum WorkKind {
    ReadMarkers,
    /// Valid batches of the faulty bank, with one transfer each.
    SmallBatches,
    /// One valid batch of the faulty bank.
    LargeBatch,
    ForgedBatches,
    /// Valid batches whose predecessors do not exist.
    OrphanBatches,
    /// The newest batches that the member has seen.
    RecentBatches,
    /// The first batches that the member has seen, which are committed.
    OldBatches,
}

/// A claim of progress, relative to the true one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Claim {
    Current,
    Nothing,
    Behind(u32),
    Ahead(u32),
    NextView,
    NextEpoch,
}

/// A message in a relay request has the kind of its content, and also the kind `Relay`.
/// A cut also has the kind `Proposal`, and a probe or a job latency the kind `Status`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::VariantArray)]
#[serde(rename_all = "snake_case")]
#[derive(strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
pub enum MessageKind {
    Any,
    Proposal,
    PrepareVote,
    CommitVote,
    Aggregate,
    Certificate,
    Relay,
    Complaint,
    Timeout,
    TimeoutCertificate,
    HandoverRequest,
    Forward,
    OverdueForward,
    Flag,
    Ping,
    Pong,
    SyncRequest,
    SyncResponse,
    EntryRequest,
    EntryResponse,
    RecoveryRequest,
    RecoveryAnswer,
    HandoverGrant,
    LeaderReport,
    Fragment,
    Site,
    Cut,
    Status,
    LaneData,
    Acknowledgments,
    Handoff,
    PullRequest,
    PullResponse,
    LeaderStatement,
    RepairRequest,
    RepairResponse,
    HealthReport,
    Staging,
    LinkProbe,
    JobLatency,
}

impl MessageKind {
    pub fn from_message(message: &Message) -> Self {
        match message {
            Message::Proposal(_) | Message::StagedProposal(_) => Self::Proposal,
            Message::Staging(_) => Self::Staging,
            Message::Vote(vote) if vote.statement.kind == StatementKind::Commit => Self::CommitVote,
            Message::Vote(_) => Self::PrepareVote,
            Message::Aggregate(_) => Self::Aggregate,
            Message::Certificate(_) => Self::Certificate,
            Message::Relay(relay) => Self::from_message(&relay.message.to_message()),
            Message::Complaint { .. } => Self::Complaint,
            Message::Timeout(_) => Self::Timeout,
            Message::TimeoutCertificate(_) => Self::TimeoutCertificate,
            Message::HandoverRequest { .. } => Self::HandoverRequest,
            Message::Forward { is_overdue: false, .. } => Self::Forward,
            Message::Forward { is_overdue: true, .. } => Self::OverdueForward,
            Message::Flag(_) => Self::Flag,
            Message::Ping { .. } => Self::Ping,
            Message::Pong { .. } => Self::Pong,
            Message::SyncRequest(_) => Self::SyncRequest,
            Message::SyncResponse(_) => Self::SyncResponse,
            Message::EntryRequest(_) => Self::EntryRequest,
            Message::EntryResponse(_) => Self::EntryResponse,
            Message::RecoveryRequest { .. } => Self::RecoveryRequest,
            Message::RecoveryAnswer(_) => Self::RecoveryAnswer,
            Message::HandoverGrant { .. } => Self::HandoverGrant,
            Message::LeaderReport { .. } => Self::LeaderReport,
            Message::Fragment(_) => Self::Fragment,
            Message::Site(_) => Self::Site,
            Message::Cut(_) | Message::CutPreview(_) => Self::Cut,
            Message::Status(_) => Self::Status,
            Message::LinkProbe(_) => Self::LinkProbe,
            Message::JobLatency { .. } => Self::JobLatency,
            Message::LaneData(_) | Message::LaneReference(_) | Message::Chunks(_) => Self::LaneData,
            Message::Acknowledgments(_) | Message::ChunkRequest(_) => Self::Acknowledgments,
            Message::Handoff { .. } => Self::Handoff,
            Message::PullRequest(_) => Self::PullRequest,
            Message::PullResponse(_) => Self::PullResponse,
            Message::LeaderStatement(_) => Self::LeaderStatement,
            Message::RepairRequest(_) => Self::RepairRequest,
            Message::RepairResponse { .. } => Self::RepairResponse,
            Message::HealthReport { .. } => Self::HealthReport,
        }
    }

    fn matches_message(self, message: &Message) -> bool {
        match (self, message) {
            (Self::Any, _)
            | (Self::Proposal, Message::Cut(_))
            | (Self::Status, Message::LinkProbe(_) | Message::JobLatency { .. })
            | (Self::Relay, Message::Relay(_))
            | (Self::Forward, Message::Forward { .. }) => true,
            _ => self == Self::from_message(message),
        }
    }
}

fn compute_share(count: usize, percent: u8) -> usize {
    (count * usize::from(percent.min(100))).div_ceil(100)
}

impl Placement {
    /// Returns the banks to exclude before the strategy starts: the last of genesis.
    pub fn select_excluded(&self, genesis: &Genesis) -> Vec<BankId> {
        let members = &genesis.members;
        let exclusions_left = members.len().saturating_sub(3 * usize::from(genesis.fault_bound) + 1);
        let count = exclusions_left * usize::from(self.excluded_percent.min(100)) / 100;
        members[members.len() - count..].iter().map(|member| member.bank).collect()
    }

    /// `leader` leads after the exclusions, in `epoch` and in the rotation of `view`.
    pub fn select_coalition(&self, genesis: &Genesis, epoch: u64, view: u64, leader: BankId) -> Coalition {
        let excluded = self.select_excluded(genesis);
        let members = &genesis.members[..genesis.members.len() - excluded.len()];
        let count = compute_share(genesis.fault_bound.into(), self.voter_percent);
        let stride = usize::from(self.stride.get()).min(members.len() / count.max(1));
        let rules = RuleSet::from_version(genesis.version);
        let schedule = LeaderSchedule::new(epoch, members.len(), genesis.fault_bound, rules);
        let first_view =
            (view / members.len() as u64 + u64::from(self.rotation_offset)) * members.len() as u64;
        let leader_offset = schedule
            .list_next_leaders(first_view)
            .into_iter()
            .position(|voter| members[usize::from(voter)].bank == leader);
        let mut order = schedule.list_next_leaders(first_view + leader_offset.unwrap_or(0) as u64);
        if self.is_by_member {
            order.sort_unstable_by_key(|voter| (members[usize::from(*voter)].bank != leader, *voter));
        }
        let leaders =
            order.iter().cycle().skip(self.first_offset.into()).map(|voter| &members[usize::from(*voter)]);
        Coalition {
            voters: leaders.step_by(stride).take(count).map(|member| member.bank).collect(),
            excluded,
        }
    }
}

impl Coalition {
    pub fn list_members(&self) -> Vec<BankId> {
        [&self.voters[..], &self.excluded].concat()
    }

    pub fn contains_bank(&self, bank: BankId) -> bool {
        self.voters.contains(&bank) || self.excluded.contains(&bank)
    }
}

impl Strategy {
    pub fn read(path: &std::path::Path) -> std::io::Result<Self> {
        Ok(serde_json::from_slice(&std::fs::read(path)?)?)
    }
}

fn format_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("a strategy has no map with other keys than strings")
}

/// The content of a strategy file: JSON with one rule on each line.
impl fmt::Display for Strategy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rules = Vec::from_iter(self.rules.iter().map(|rule| format!("\n    {}", format_json(rule))));
        writeln!(formatter, "{{\n  \"description\": {},", format_json(&self.description))?;
        writeln!(formatter, "  \"placement\": {},", format_json(&self.placement))?;
        writeln!(formatter, "  \"budget_mbit_s\": {},", self.budget_mbit_s)?;
        writeln!(formatter, "  \"rules\": [{}\n  ]\n}}", rules.join(","))
    }
}
