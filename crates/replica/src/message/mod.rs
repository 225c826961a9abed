//! The messages between nodes. The transport authenticates the sender; nothing else is trusted.

mod forwarding;
mod lanes;
mod staging;
mod varint;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_ledger::LedgerSnapshot;
use meridel_types::{
    BankId, Certificate, EpochLink, Flag, Hash, Header, HistoryPage, Item, MultiSignature, Nonce, Payload,
    Rank, SignedBatch, SignedStatement, Statement, StatementKind, TimeoutCertificate, TimeoutStatement,
    VoteSignature, api::MemberState, merkle::Frontier,
};

pub use forwarding::*;
pub use lanes::*;
pub use staging::*;

use crate::{EncodedEntries, StoredRange};

/// The version of this encoding. Peers exchange it when they connect. It also rises with the ledger's rules, since an
/// older node would execute certified entries without them.
pub const PEER_PROTOCOL_VERSION: u8 = 6;

/// Messages of different channels travel on different connections, so votes and lanes never wait for bulk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Channel {
    Control,
    Payload,
}

impl Channel {
    /// Returns the limit for one encoded message.
    pub fn get_max_message_bytes(self) -> usize {
        match self {
            Self::Control => 2 << 20,
            Self::Payload => 16 << 20,
        }
    }
}

/// Selects the data path. It changes no voting rule.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize, serde::Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum VoteRouting {
    /// No lanes: the leader sends blocks and certificates itself, and collects the votes.
    Collector,
    /// Lanes, and votes to every voter.
    All,
    /// No lanes: blocks go through relays, which combine the votes for the leader.
    Relays,
}

/// Why the first block of a view above 0 may extend its parent.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Justification {
    pub timeouts: Arc<TimeoutCertificate>,
    /// `None` if the parent is the epoch's genesis.
    pub parent: Option<Arc<Certificate>>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub header: Header,
    /// The leader's signature on the header's `Proposal` statement.
    pub signature: VoteSignature,
    /// Part of the log's format. Nothing signs it, so no node reads it.
    pub routing: VoteRouting,
    pub justification: Option<Justification>,
    pub payload: Payload,
}

/// A part of the encoding of a large message.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fragment {
    pub offset: u32,
    pub is_last: bool,
    pub bytes: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Relayed {
    Proposal(Arc<Proposal>),
    Certificate(Arc<Certificate>),
    StagedProposal(Arc<StagedProposal>),
}

impl Relayed {
    pub fn get_header(&self) -> &Header {
        match self {
            Self::Proposal(proposal) => &proposal.header,
            Self::Certificate(certificate) => &certificate.header,
            Self::StagedProposal(staged) => &staged.proposal.header,
        }
    }
}

/// A leader's message, which the receiver also passes on to `recipients`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Relay {
    pub message: Relayed,
    pub recipients: Vec<BankId>,
    /// All relays of a block, if each is to send the others its aggregates and to build the certificates itself.
    pub peers: Vec<BankId>,
}

/// A `Statement` without the chain id, which the connection has established. Votes are most of the
/// bytes on a slow link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoteStatement {
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub epoch: u64,
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub view: u64,
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub height: u64,
    pub kind: StatementKind,
    pub block_hash: Hash,
}

impl VoteStatement {
    pub fn get_rank(&self) -> Rank {
        Rank { view: self.view, height: self.height }
    }
}

/// A prepare vote or a commit vote of the sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub statement: VoteStatement,
    pub signature: VoteSignature,
}

impl From<SignedStatement> for Vote {
    fn from(SignedStatement { statement, signature }: SignedStatement) -> Self {
        let Statement { epoch, view, height, kind, block_hash, .. } = statement;
        Self { statement: VoteStatement { epoch, view, height, kind, block_hash }, signature }
    }
}

impl Vote {
    pub fn to_statement(&self, chain_id: Hash) -> Statement {
        let VoteStatement { epoch, view, height, kind, block_hash } = self.statement;
        Statement { chain_id, epoch, view, height, kind, block_hash }
    }
}

/// The votes that a relay has collected, for the leader and the other relays.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Aggregate {
    pub statement: Statement,
    pub votes: MultiSignature,
}

/// A timeout of the sender. A receiver that lacks its view or its rank pulls the certificates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Timeout {
    pub statement: TimeoutStatement,
    pub signature: VoteSignature,
}

/// What a node claims to hold. A claim is only a reason to ask for the certificates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    pub epoch: u64,
    pub view: u64,
    pub highest_rank: Rank,
    pub committed_rank: Rank,
    pub ledger_size: u64,
}

/// Something that travels inside a proposal.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Work {
    Item(Item),
    ReadMarker(Hash),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SyncRequest {
    pub id: u64,
    pub progress: Progress,
    /// Uncommitted blocks that need not be sent.
    pub held_blocks: Vec<Hash>,
    /// Markers of reads that wait at the requester.
    pub awaited_markers: Vec<Hash>,
    /// Set if the requester accepts a snapshot.
    pub snapshot: Option<SnapshotRequest>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotRequest {
    /// The first epoch whose link the requester lacks.
    pub first_link_epoch: u64,
    /// The size of the snapshot's prefix, if the receiver cannot prove the one at the requester's ledger size.
    pub anchor_size: Option<u64>,
}

/// Asks for the entries of `start..end`, proven against the history of `size` entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntryRequest {
    pub start: u64,
    pub end: u64,
    pub size: u64,
    /// Asks also for the newest commit of this epoch, if that is beyond `size`.
    pub commit_epoch: Option<u64>,
}

/// A commit whose history extends that of an [`EntryRange`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NewerCommit {
    pub certificate: Arc<Certificate>,
    /// Links the history of the range's `size` entries to the certified one.
    pub consistency_proof: Vec<Hash>,
}

/// Consecutive entries of any epochs, proven against a root that the receiver has verified.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntryRange {
    /// The history before the first entry.
    pub frontier: Frontier,
    /// Empty if the sender cannot serve the request.
    pub entries: EncodedEntries,
    /// Links the history up to the last entry to the history of `size` entries.
    pub consistency_proof: Vec<Hash>,
    pub size: u64,
    pub newer_commit: Option<NewerCommit>,
}

/// The root of the first `size` entries of a certified history.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryPrefix {
    pub size: u64,
    pub root: Hash,
    pub consistency_proof: Vec<Hash>,
}

/// A ledger, with proofs of the history that it extends and of where its duplicate window starts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedSnapshot {
    pub certificate: Arc<Certificate>,
    pub ledger: LedgerSnapshot,
    /// The history at the request's ledger size or, if the sender lacks that part, at its `anchor_size`.
    pub prefix: HistoryPrefix,
    /// The last entry before the window, if there is one, and the first in it.
    pub window_start: EntryRange,
    /// The newest entry, at whose time the window ends.
    pub window_end: EntryRange,
}

/// What a read needs from a committed block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MarkedBlock {
    pub header: Header,
    pub read_markers: Vec<Hash>,
}

/// What the sender holds beyond the requester's progress, up to a size limit.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SyncResponse {
    pub id: u64,
    /// Consecutive links from `first_link_epoch` on. With these or a snapshot, nothing else is sent.
    pub links: Vec<EpochLink>,
    /// A state of the epoch that follows `links`.
    pub snapshot: Option<Box<CertifiedSnapshot>>,
    /// Committed entries. Each page but the last ends with its epoch certificate's state.
    pub pages: Vec<HistoryPage>,
    /// From the first committed block with an awaited marker to the newest. Pages hold no markers.
    pub marked_blocks: Vec<MarkedBlock>,
    /// The uncommitted blocks up to that of `highest`, parents first.
    pub proposals: Vec<Arc<Proposal>>,
    pub commit: Option<Arc<Certificate>>,
    pub highest: Option<Arc<Certificate>>,
    pub timeout_certificate: Option<Arc<TimeoutCertificate>>,
    pub progress: Progress,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryAnswer {
    pub nonce: Nonce,
    pub progress: Progress,
    /// The newest certificates that the requester signed, which reveal an old disk to it.
    pub commit_witness: Option<Arc<Certificate>>,
    pub timeout_witness: Option<Arc<TimeoutCertificate>>,
    /// The sender lost data, and answers only because a recovery order cleared its mark.
    pub is_loss_accepted: bool,
}

/// Clones are cheap, except for `Forward` and `Handoff`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Proposal(Arc<Proposal>),
    Vote(Box<Vote>),
    Certificate(Arc<Certificate>),
    /// The sender wants to leave every view up to `through_view`. Unlike a timeout it binds nobody.
    Complaint {
        epoch: u64,
        through_view: u64,
    },
    Timeout(Timeout),
    /// The sender cannot vote, or has its work delayed, until the view is above `fence`.
    HandoverRequest {
        epoch: u64,
        fence: u64,
    },
    /// Inline work for the leader, or overdue work that the receiver should watch and forward.
    Forward {
        work: Vec<Work>,
        is_overdue: bool,
    },
    Flag(Box<Flag>),
    Ping {
        id: u64,
        progress: Progress,
    },
    Pong {
        id: u64,
        progress: Progress,
    },
    SyncRequest(SyncRequest),
    SyncResponse(Arc<SyncResponse>),
    RecoveryRequest {
        nonce: Nonce,
        progress: Progress,
        /// Witnesses are large, so they are requested only while they can reveal something.
        needs_witnesses: bool,
    },
    RecoveryAnswer(Box<RecoveryAnswer>),
    Relay(Box<Relay>),
    EntryRequest(EntryRequest),
    EntryResponse(Arc<EntryRange>),
    Aggregate(Box<Aggregate>),
    /// Sent by the collector of timeouts, unless its first block carries the certificate.
    TimeoutCertificate(Arc<TimeoutCertificate>),
    /// The sender supports the request of `requester`, whose budget of handovers pays for it.
    HandoverGrant {
        epoch: u64,
        through_view: u64,
        requester: BankId,
    },
    Fragment(Arc<Fragment>),
    /// The lowest bank near the sender.
    Site(Option<BankId>),
    Cut(Arc<Cut>),
    Status(Box<Status>),
    LaneData(Arc<LaneData>),
    Acknowledgments(Arc<Acknowledgments>),
    /// Batches for the receiver's lane or, without lanes, for its blocks.
    Handoff {
        epoch: u64,
        batches: Vec<SignedBatch>,
    },
    PullRequest(Box<PullRequest>),
    PullResponse(Arc<PullResponse>),
    /// A proposal that the sender has held and that may conflict with one that the receiver holds.
    LeaderStatement(Box<SignedStatement>),
    /// Asks for the bytes of damaged pages.
    RepairRequest(StoredRange),
    /// The first bytes of `range`, as many as the sender holds.
    RepairResponse {
        range: StoredRange,
        bytes: Arc<Vec<u8>>,
    },
    /// Whether the sender can vote, and whether it holds the whole history.
    HealthReport {
        state: MemberState,
        is_full: bool,
        /// Whether the sender's `vote_routing` selects lanes.
        prefers_lanes: bool,
        /// The sender's wall clock.
        clock_ms: u64,
    },
    Staging(Box<StagingMessage>),
    StagedProposal(Arc<StagedProposal>),
    CutPreview(Arc<CutPreview>),
    /// The leader of `view` ignores the sender's ping, or has stalled. It takes 2f + 1 of these to end a view.
    LeaderReport {
        epoch: u64,
        view: u64,
    },
    LaneReference(LaneReference),
    ChunkRequest(ChunkRequest),
    Chunks(Arc<Chunks>),
    LinkProbe(Arc<LinkProbe>),
    /// How long the sender's verification and execution have recently taken.
    JobLatency {
        latency_ms: u8,
    },
}

impl From<StagingMessage> for Message {
    fn from(message: StagingMessage) -> Self {
        Self::Staging(Box::new(message))
    }
}

impl Message {
    /// Returns the epoch of a consensus message.
    pub(crate) fn get_epoch(&self) -> Option<u64> {
        match self {
            Self::Proposal(proposal) => Some(proposal.header.epoch),
            Self::Vote(vote) => Some(vote.statement.epoch),
            Self::Certificate(certificate) => Some(certificate.header.epoch),
            Self::Aggregate(aggregate) => Some(aggregate.statement.epoch),
            Self::TimeoutCertificate(timeouts) => Some(timeouts.epoch),
            Self::Timeout(timeout) => Some(timeout.statement.epoch),
            Self::Complaint { epoch, .. }
            | Self::LeaderReport { epoch, .. }
            | Self::Handoff { epoch, .. }
            | Self::HandoverRequest { epoch, .. }
            | Self::HandoverGrant { epoch, .. } => Some(*epoch),
            Self::Relay(relay) => Some(relay.message.get_header().epoch),
            Self::Cut(cut) => Some(cut.proposal.header.epoch),
            Self::StagedProposal(staged) => Some(staged.proposal.header.epoch),
            Self::LaneData(data) => Some(data.epoch),
            Self::LaneReference(reference) => Some(reference.epoch),
            Self::Acknowledgments(acknowledgments) => Some(acknowledgments.epoch),
            _ => None,
        }
    }

    pub fn get_channel(&self) -> Channel {
        match self {
            Self::Relay(relay) => relay.message.to_message().get_channel(),
            Self::Handoff { batches, .. }
                if batches.iter().any(|batch| SizeClass::from_batch(batch) == SizeClass::Large) =>
            {
                Channel::Payload
            }
            Self::Staging(message) if matches!(**message, StagingMessage::Response(_)) => Channel::Payload,
            Self::Proposal(_)
            | Self::StagedProposal(_)
            | Self::PullResponse(_)
            | Self::Chunks(_)
            | Self::SyncResponse(_)
            | Self::EntryResponse(_)
            | Self::RepairResponse { .. }
            | Self::Fragment(_) => Channel::Payload,
            _ => Channel::Control,
        }
    }

    pub fn compute_encoded_length(&self) -> usize {
        borsh::object_length(self).expect("every length fits its prefix")
    }
}

impl Progress {
    pub(crate) fn is_ahead_of(&self, other: &Self) -> bool {
        self.epoch > other.epoch
            || (self.epoch == other.epoch
                && (self.view > other.view
                    || self.highest_rank > other.highest_rank
                    || self.committed_rank > other.committed_rank
                    || self.ledger_size > other.ledger_size))
    }
}

impl Work {
    pub(crate) fn compute_key(&self) -> Hash {
        match self {
            Self::Item(item) => item.compute_key(),
            Self::ReadMarker(marker) => compute_marker_key(marker),
        }
    }

    pub(crate) fn compute_encoded_length(&self) -> usize {
        match self {
            Self::Item(item) => item.compute_encoded_length(),
            Self::ReadMarker(_) => 32,
        }
    }
}

/// A peer chooses a marker freely, so it is hashed to keep it from taking the key of an item.
pub(crate) fn compute_marker_key(marker: &Hash) -> Hash {
    Hash::digest_parts(&[b"meridel/marker/1\0", &marker.0])
}
