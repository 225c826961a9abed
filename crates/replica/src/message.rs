//! The messages between nodes. The transport authenticates the sender; nothing else is trusted.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_ledger::LedgerSnapshot;
use meridel_types::{
    BankId, Certificate, EpochLink, Flag, Hash, Header, HistoryPage, Item, MultiSignature, Nonce, Payload,
    Rank, SignedBatch, SignedStatement, Statement, TimeoutCertificate, TimeoutStatement, VoteSignature,
    api::MemberState, merkle::Frontier,
};

use crate::{EncodedEntries, StoredRange, uplink::Traffic};

/// The version of this encoding. Peers exchange it when they connect.
pub const PEER_PROTOCOL_VERSION: u8 = 2;

/// Messages of different channels travel on different connections, so votes never wait for bulk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Channel {
    Control,
    Payload,
}

impl Channel {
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

/// A proposal without its large batch, which the leader has sent ahead.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompactProposal {
    pub proposal: Proposal,
    /// The batch's index among the block's items.
    pub index: u32,
    pub batch_id: Hash,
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
    CompactProposal(Arc<CompactProposal>),
    BlockOffer(Arc<Header>),
}

impl Relayed {
    pub fn get_header(&self) -> &Header {
        match self {
            Self::Proposal(proposal) => &proposal.header,
            Self::Certificate(certificate) => &certificate.header,
            Self::CompactProposal(compact) => &compact.proposal.header,
            Self::BlockOffer(header) => header,
        }
    }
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
    /// The sender cannot vote, or has its work delayed, until the view is above `fence`.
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
    /// The sender supports the request of `requester`, whose budget of handovers pays for it.
    HandoverGrant {
        epoch: u64,
        through_view: u64,
        requester: BankId,
    },
    /// Follows payload on its channel, so that the acknowledgment shows that the payload has arrived.
    Probe {
        token: u64,
    },
    Acknowledgment {
        token: u64,
    },
    Fragment(Arc<Fragment>),
    /// Lets the sender measure its link.
    Padding(Vec<u8>),
    /// The lowest bank near the sender.
    Site(Option<BankId>),
    /// The sender holds this block, and sends it on request.
    BlockOffer(Arc<Header>),
    BlockRequest {
        height: u64,
        hash: Hash,
    },
    /// The sender holds this large batch, and sends it on request.
    BatchOffer {
        id: Hash,
        debtor: BankId,
    },
    BatchRequest {
        id: Hash,
    },
    LargeBatch(SignedBatch),
    BatchHeld {
        id: Hash,
    },
    CompactProposal(Arc<CompactProposal>),
    /// A proposal that the sender has held and that may conflict with the committed one.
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
    },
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
            Self::Complaint { epoch, .. }
            | Self::HandoverRequest { epoch, .. }
            | Self::HandoverGrant { epoch, .. } => Some(*epoch),
            Self::Relay(relay) => Some(relay.message.get_header().epoch),
            Self::CompactProposal(compact) => Some(compact.proposal.header.epoch),
            Self::BlockOffer(header) => Some(header.epoch),
            _ => None,
        }
    }

    pub fn get_channel(&self) -> Channel {
        match self {
            Self::Relay(relay) => relay.message.to_message().get_channel(),
            Self::Proposal(_)
            | Self::CompactProposal(_)
            | Self::Forward { .. }
            | Self::LargeBatch(_)
            | Self::SyncResponse(_)
            | Self::EntryResponse(_)
            | Self::RepairResponse { .. }
            | Self::Fragment(_)
            | Self::Padding(_)
            | Self::Probe { .. } => Channel::Payload,
            _ => Channel::Control,
        }
    }

    /// Returns the class in which the message waits for the send budget, unless it goes at once.
    pub(crate) fn get_traffic(&self) -> Option<Traffic> {
        match self {
            _ if self.get_channel() == Channel::Control => None,
            Self::Proposal(proposal) if proposal.has_large_batch() => Some(Traffic::Background),
            Self::Proposal(_) | Self::CompactProposal(_) | Self::Relay(_) => Some(Traffic::Block),
            Self::Forward { .. } => Some(Traffic::Work),
            Self::LargeBatch(_) => Some(Traffic::Background),
            _ => Some(Traffic::Sync),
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
