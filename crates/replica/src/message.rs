//! The messages between nodes. The transport authenticates the sender; nothing else is trusted.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_ledger::LedgerSnapshot;
use meridel_types::{
    BankId, Certificate, EpochLink, Flag, Hash, Header, HistoryPage, Item, MultiSignature, Nonce, Payload,
    Rank, Statement, TimeoutCertificate, TimeoutStatement, VoteSignature, merkle::Frontier,
};

use crate::EncodedEntries;

/// The version of this encoding. Peers exchange it when they connect.
pub const PEER_PROTOCOL_VERSION: u8 = 1;
const SMALL_PAYLOAD_BYTES: usize = 12 << 10;

/// Messages of different lanes travel on different connections, so votes never wait for bulk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    Control,
    Payload,
}

impl Lane {
    /// Returns the limit for one encoded message.
    pub fn get_max_message_bytes(self) -> usize {
        match self {
            Self::Control => 1 << 20,
            Self::Payload => 16 << 20,
        }
    }
}

/// Where the votes on a block go. It changes no voting rule.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize, serde::Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum VoteRouting {
    /// To the leader, which sends certificates: the fewest messages.
    Collector,
    /// To every voter: two one-way delays fewer.
    All,
    /// To the relay that delivered the leader's message, which combines them: the least work for the leader.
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
    pub routing: VoteRouting,
    pub justification: Option<Justification>,
    pub payload: Payload,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Relayed {
    Proposal(Arc<Proposal>),
    Certificate(Arc<Certificate>),
}

/// A leader's message, which the receiver also passes on to `recipients`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Relay {
    pub message: Relayed,
    pub recipients: Vec<BankId>,
}

/// A prepare vote or a commit vote of the sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub statement: Statement,
    pub signature: VoteSignature,
    /// The signature of the proposal, so that a leader's equivocation comes to light.
    pub leader_signature: VoteSignature,
}

/// The votes that a relay has collected for the leader.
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

/// Something that waits for a block.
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
    /// Set if the requester accepts a snapshot: the first epoch whose link it lacks.
    pub first_link_epoch: Option<u64>,
}

/// Asks for the entries of `start..end`, proven against the history of `size` entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntryRequest {
    pub start: u64,
    pub end: u64,
    pub size: u64,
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
}

/// A ledger, with the proof of where its duplicate window starts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedSnapshot {
    pub certificate: Arc<Certificate>,
    pub ledger: LedgerSnapshot,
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
    pub view_opener: Option<Arc<TimeoutCertificate>>,
    pub progress: Progress,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryAnswer {
    pub nonce: Nonce,
    pub progress: Progress,
    /// The newest certificates that the requester signed, which reveal an old disk to it.
    pub commit_witness: Option<Arc<Certificate>>,
    pub timeout_witness: Option<Arc<TimeoutCertificate>>,
}

/// Clones are cheap, except for `Forward`.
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
    /// A restarted voter cannot vote until the view is above `fence`.
    HandoverRequest {
        epoch: u64,
        fence: u64,
    },
    /// Work for the leader, or work that the receiver should watch and forward: overdue or relayed work.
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
    ViewOpener(Arc<TimeoutCertificate>),
}

impl Message {
    /// Returns the epoch of a consensus message.
    pub(crate) fn get_epoch(&self) -> Option<u64> {
        match self {
            Self::Proposal(proposal) => Some(proposal.header.epoch),
            Self::Vote(vote) => Some(vote.statement.epoch),
            Self::Certificate(certificate) => Some(certificate.header.epoch),
            Self::Aggregate(aggregate) => Some(aggregate.statement.epoch),
            Self::ViewOpener(timeouts) => Some(timeouts.epoch),
            Self::Timeout(timeout) => Some(timeout.statement.epoch),
            Self::Complaint { epoch, .. } | Self::HandoverRequest { epoch, .. } => Some(*epoch),
            Self::Relay(relay) => relay.message.to_message().get_epoch(),
            _ => None,
        }
    }

    pub fn get_lane(&self) -> Lane {
        match self {
            // It then shares a write with the certificate on its parent.
            Self::Proposal(proposal) if proposal.payload.compute_encoded_length() <= SMALL_PAYLOAD_BYTES => {
                Lane::Control
            }
            Self::Proposal(_) | Self::Forward { .. } | Self::SyncResponse(_) | Self::EntryResponse(_) => {
                Lane::Payload
            }
            Self::Relay(relay) => relay.message.to_message().get_lane(),
            _ => Lane::Control,
        }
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
