//! What a client asks a node, over HTTP/JSON or over the binary stream, and what it gets back.

use std::{collections::BTreeMap, sync::Arc};

pub use crate::latency::{LatencyHistogram, LatencyStage};
use crate::{
    Accusation, Allowance, BankId, Certificate, Controls, DismissalReason, Entry, EpochLink, Error, Halt,
    Hash, HistoryPage, Item, MemberProof, Nonce, Rank, ReadProof, ReadQuery, Receipt, SignedRecoveryOrder,
    VotingKey,
};

/// Each side of a stream sends these bytes first. The last one is the protocol version.
/// After them, each frame is a little-endian `u32` length and that many bytes.
pub const STREAM_PREAMBLE: [u8; 8] = *b"MERIDEL\x01";
pub const MAX_REQUEST_BYTES: usize = 4 << 20;
pub const MAX_RESPONSE_BYTES: usize = 16 << 20;
/// The names in [`NodeStatus::counters`] of the losses that a recovery order has accepted, and of those repaired since.
pub const ACCEPTED_LOSS_COUNTER: &str = "accepted_losses";
pub const REPAIRED_LOSS_COUNTER: &str = "repaired_accepted_losses";
/// The same for the times that a sync of the log has been overdue, and for those that have ended.
pub const DISK_STALL_COUNTER: &str = "disk_stalls";
pub const ENDED_DISK_STALL_COUNTER: &str = "ended_disk_stalls";
/// The same for the times that the node's clock has been too far from the other voters' clocks to vote.
pub const WRONG_CLOCK_COUNTER: &str = "wrong_clocks";
pub const ENDED_WRONG_CLOCK_COUNTER: &str = "ended_wrong_clocks";
/// The same for the times that too few voters could vote, and no block has committed since.
pub const LOST_QUORUM_COUNTER: &str = "lost_quorums";
pub const ENDED_LOST_QUORUM_COUNTER: &str = "ended_lost_quorums";
/// The same for the times that a registered bank's node has lacked the voting key of its record.
pub const MISSING_KEY_COUNTER: &str = "missing_observer_keys";
pub const ENDED_MISSING_KEY_COUNTER: &str = "ended_missing_observer_keys";
/// The completed syncs of the log, and the same with the oldest one in progress.
pub const SYNC_COUNTER: &str = "syncs";
pub const STARTED_SYNC_COUNTER: &str = "started_syncs";

define_formats! {
    pub enum Request {
        /// Answered with a receipt once the item, or an earlier copy of it, is committed.
        Submit(Item),
        GetReceipt { position: u64 },
        /// Finds the first batch with this id, while the duplicate table holds it.
        FindReceipt { debtor: BankId, batch_id: String },
        Read(ReadQuery),
        /// Answered with a page that may hold fewer than `limit` entries, and none at the end.
        GetHistory { position: u64, limit: u32 },
        /// Answered with a page of the links that close `first_epoch` and later epochs.
        GetEpochLinks { first_epoch: u64 },
        GetConsistencyProof { old_size: u64, new_size: u64 },
        /// Asked for the status in the encoding of 0.1.0, and is refused. A new tag for each encoding
        /// gives an older client a clear error, and leaves its other requests working.
        GetRetiredNodeStatus,
        /// Operators only. Answered with the flag's verdict.
        RaiseFlag(Box<Accusation>),
        /// Operators only.
        ListFlags,
        /// Operators only. Answered with the node's status.
        ApplyRecoveryOrder(Box<SignedRecoveryOrder>),
        GetNodeStatus,
        /// Unlike a read it needs no quorum, so that a client finds the nodes during a recovery.
        GetMemberProof,
        /// Answered with the voting keys that the node has loaded and can sign with.
        GetVotingKeys,
    }

    pub enum Response {
        Error(Error),
        Receipt(Receipt),
        Read(Box<ReadProof>),
        History(HistoryPage),
        EpochLinks(Vec<EpochLink>),
        ConsistencyProof(Vec<Hash>),
        NodeStatus(Box<NodeStatus>),
        Flag(Box<FlagRecord>),
        Flags(FlagList),
        MemberProof(Box<MemberProof>),
        VotingKeys(Vec<VotingKey>),
    }

    pub enum ClientFrame {
        /// `id` is chosen by the client. Responses arrive in any order.
        Request { id: u64, request: Request },
        /// Grants the stream the operator role.
        Authenticate { operator_token: String },
        /// The client no longer waits for the response. A submitted item may still be ordered.
        Cancel { id: u64 },
    }

    pub enum ServerFrame {
        Response { id: u64, response: Response },
        /// Sets the certificate of the `Receipt` frames that follow, so that it is sent only once.
        Certificate(Arc<Certificate>),
        Receipt { id: u64, position: u64, entry: Entry, path: Vec<Hash> },
        /// The reason why the server closes the stream.
        Close(Error),
    }

    #[derive(Copy)]
    pub enum NodePhase {
        /// Waiting for a quorum of answers to its restart nonce.
        Recovering,
        /// Fetching entries that a certificate proves.
        CatchingUp,
        /// Answers clients, but signs no vote until the view is past its fence.
        Fenced,
        Voting,
        Observing,
    }

    /// A voter counts towards the quorum only in the state `Voting`.
    #[derive(Copy)]
    pub enum MemberState {
        Voting,
        /// Follows the ledger, but is no voter or lacks its voting key.
        Observing,
        Disconnected,
        /// Connected, but it answers no ping, or is ignored after an invalid message.
        Unresponsive,
        DataLoss,
        Recovering,
        CatchingUp,
        Fenced,
        /// Lacks a commit that others have held for several seconds, has waited as long for its disk, or has a wrong clock.
        Lagging,
        /// The member's voting key is in an HSM that is absent, slow or faulty.
        HsmUnavailable,
    }

    pub struct PeerStatus {
        pub bank: BankId,
        pub is_voter: bool,
        pub is_connected: bool,
        /// What the peer reports, unless this node observes a fault.
        pub state: MemberState,
        pub round_trip_us: Option<u64>,
        /// What the peer last claimed, unverified.
        pub epoch: u64,
        pub ledger_size: u64,
    }

    /// One node's own account of itself. It is neither verified nor necessarily fresh.
    pub struct NodeStatus {
        pub chain_id: Hash,
        pub bank: BankId,
        pub is_voter: bool,
        pub phase: NodePhase,
        pub state: MemberState,
        /// Set while the node knows that it lost data. A recovery order names this id.
        pub data_loss_id: Option<Nonce>,
        pub epoch: u64,
        pub view: u64,
        pub leader: BankId,
        pub voter_count: u16,
        pub fault_bound: u16,
        pub quorum: u16,
        pub exclusions_left: u16,
        pub halt: Option<Halt>,
        pub excluded: Vec<BankId>,
        /// Ascending: the entries of the exclusions and refusals in force, and of the newest unexpired motions.
        pub decision_positions: Vec<u64>,
        pub ledger_size: u64,
        /// The entries below `ledger_size` that the node has yet to fetch, plus its damaged pages.
        pub missing_entry_count: u64,
        /// The connected voters, this node included, that report the whole history.
        pub full_copy_count: u16,
        pub ledger_time_ms: u64,
        pub rules_version: u8,
        pub allowances: Vec<Allowance>,
        pub history_root: Hash,
        pub committed_rank: Rank,
        /// The time since the node last committed a block, or since it started.
        pub commit_age_ms: u64,
        /// How long work that can be ordered has waited without a commit, if any waits.
        pub commit_wait_ms: Option<u64>,
        /// The batches in proposed, uncommitted blocks.
        pub uncommitted_batch_count: u64,
        /// The open batches of this node's clients, those that wait for its lanes, and inline work.
        pub mempool_count: u64,
        pub mempool_bytes: u64,
        pub view_timeout_us: u64,
        /// The node's wall clock.
        pub clock_ms: u64,
        pub peers: Vec<PeerStatus>,
        /// Monotonic counters since the node started, by snake_case name.
        pub counters: BTreeMap<String, u64>,
        #[borsh(skip)]
        #[serde(skip)]
        pub local: LocalStatus,
    }

    /// What only the node's own console needs. It is in no encoding of the status, which released clients decode.
    #[derive(Default)]
    pub struct LocalStatus {
        /// The part of `mempool_count` that adds no entry.
        pub read_marker_count: u64,
        pub is_minute_allowance_used: bool,
        /// The members that are frozen or suspended.
        pub restricted_members: BTreeMap<BankId, Controls>,
        /// The number of waiting transfers of each member that has any.
        pub waiting_counts: BTreeMap<BankId, usize>,
        /// The wall clock of each connected voter, this node included, minus one common reference clock.
        pub clock_offsets_ms: BTreeMap<BankId, i128>,
        pub latencies: BTreeMap<LatencyStage, LatencyHistogram>,
        /// The memory that the duplicate table's filters need, and the most that they get.
        pub filter_bytes: (u64, u64),
    }

    #[derive(Copy, std::hash::Hash, PartialOrd, Ord)]
    pub enum FlagSource {
        /// This node's fraud monitor, about traffic from the given peer.
        Monitor(BankId),
        Operator,
        Peer(BankId),
    }

    #[derive(Copy)]
    pub enum Verdict {
        Proven,
        Dismissed(DismissalReason),
    }

    pub struct FlagRecord {
        pub time_ms: u64,
        pub source: FlagSource,
        pub accusation: Accusation,
        pub verdict: Verdict,
    }

    /// The newest flags of each verdict, and the totals since the node started.
    pub struct FlagList {
        pub proven: Vec<FlagRecord>,
        pub dismissed: Vec<FlagRecord>,
        pub proven_count: u64,
        pub dismissed_counts: BTreeMap<DismissalReason, u64>,
    }
}

/// Why a node, its data directory or a backup is no full copy of the history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CopyDefect {
    #[error("the node has lost data and has not recovered yet")]
    LostData,
    #[error("the node has received nothing from its peers yet")]
    Empty,
    #[error("missing_entry_count is {0}")]
    MissingEntries(u64),
}

/// `has_lost_data` includes a loss that a recovery order has accepted.
pub fn find_copy_defect(has_lost_data: bool, missing_entry_count: u64) -> Option<CopyDefect> {
    let missing_entries =
        (missing_entry_count > 0).then_some(CopyDefect::MissingEntries(missing_entry_count));
    has_lost_data.then_some(CopyDefect::LostData).or(missing_entries)
}

impl NodeStatus {
    /// Returns true from a recovery order until the cluster has committed with this node again.
    pub fn is_loss_accepted(&self) -> bool {
        self.is_condition_active(ACCEPTED_LOSS_COUNTER, REPAIRED_LOSS_COUNTER)
    }

    /// Returns true if the bank is a voter or awaits its admission, and the node lacks its voting key.
    pub fn is_voting_key_missing(&self) -> bool {
        (self.is_voter && self.phase == NodePhase::Observing)
            || self.is_condition_active(MISSING_KEY_COUNTER, ENDED_MISSING_KEY_COUNTER)
    }

    /// Returns true while the node would refuse the other voters' blocks for their time.
    pub fn is_clock_wrong(&self) -> bool {
        self.is_condition_active(WRONG_CLOCK_COUNTER, ENDED_WRONG_CLOCK_COUNTER)
    }

    /// Returns true if no block has committed since fewer than a quorum of voters can vote.
    pub fn is_quorum_lost(&self) -> bool {
        self.count_available_voters() < self.quorum.into()
            && (self.is_condition_active(LOST_QUORUM_COUNTER, ENDED_LOST_QUORUM_COUNTER)
                || self.find_stall().is_some())
    }

    pub fn is_disk_stalled(&self) -> bool {
        self.is_condition_active(DISK_STALL_COUNTER, ENDED_DISK_STALL_COUNTER)
    }

    fn is_condition_active(&self, start_counter: &str, end_counter: &str) -> bool {
        self.counters.get(start_counter) > self.counters.get(end_counter)
    }

    /// Fails while stopping the next node, or replacing its disk, would rely on something that this one lacks.
    pub fn check_readiness(&self) -> Result<(), Error> {
        let cause = match self.phase {
            NodePhase::Recovering => "the node's phase is recovering".into(),
            NodePhase::CatchingUp => "the node's phase is catching_up".into(),
            NodePhase::Fenced => "the node's phase is fenced".into(),
            _ if self.is_voting_key_missing() => {
                "the node cannot vote, because it has not loaded the voting key in force; put that key into its \
                 key_directory as voting*.key, and restart it; on a standby, pass the motion for its own key instead".into()
            }
            _ if self.is_disk_stalled() => {
                "the node cannot vote, because its disk has not completed a sync for several seconds".into()
            }
            _ if self.state == MemberState::HsmUnavailable => {
                "the node cannot vote, because its HSM is unavailable; its log has the reason".into()
            }
            NodePhase::Voting | NodePhase::Observing => {
                let has_lost_data = self.data_loss_id.is_some() || self.is_loss_accepted();
                let Some(defect) = find_copy_defect(has_lost_data, self.missing_entry_count) else { return Ok(()) };
                format!("the node is no full copy of the history: {defect}")
            }
        };
        Err(crate::ErrorCode::Unavailable.with(cause))
    }
}

impl Request {
    pub fn needs_operator(&self) -> bool {
        matches!(self, Self::RaiseFlag(_) | Self::ListFlags | Self::ApplyRecoveryOrder(_))
    }
}
