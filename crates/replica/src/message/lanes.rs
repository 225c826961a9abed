//! The messages of the data path. See docs/protocol.md#lanes.

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{Hash, SignedBatch};

use super::{Proposal, varint};

/// A larger batch takes its owner's second lane, where it delays no small one.
pub const MAX_SMALL_BATCH_BYTES: usize = 8 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum SizeClass {
    Small,
    Large,
}

impl SizeClass {
    pub const ALL: [Self; 2] = [Self::Small, Self::Large];

    pub fn from_batch(batch: &SignedBatch) -> Self {
        if batch.get_encoded_length() > MAX_SMALL_BATCH_BYTES { Self::Large } else { Self::Small }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct LaneId {
    /// A voter index.
    pub owner: u8,
    pub class: SizeClass,
}

/// Bytes of the sender's own lane, which is a sequence of encoded batches.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneData {
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub epoch: u64,
    pub class: SizeClass,
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub start: u64,
    /// The lane's hash at `start`, if the receiver may lack what precedes it. A batch then begins there.
    pub prefix_hash: Option<Hash>,
    pub bytes: Vec<u8>,
}

/// Whole, consecutive batches of a lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneRange {
    pub lane: LaneId,
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub start: u64,
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub length: u64,
    /// A salted digest of the lane's hash at the end.
    pub checksum: u32,
}

impl LaneRange {
    pub fn get_end(&self) -> u64 {
        self.start.saturating_add(self.length)
    }
}

/// A proposal that names most of its payload.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cut {
    /// The block's header, with a payload of only the inline work.
    pub proposal: Proposal,
    /// The parent's hash salts their checksums.
    pub ranges: Vec<LaneRange>,
    /// What any lane may hold beyond its ordered end.
    pub credit_bytes: u32,
}

/// The input of the leader's next cut, which has no inline items. The leader sends it before it executes the block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CutPreview {
    pub epoch: u64,
    pub view: u64,
    pub parent_height: u64,
    pub parent_hash: Hash,
    pub time_ms: u64,
    pub ranges: Vec<LaneRange>,
}

/// The verified ranges that the sender holds, for the leader.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Acknowledgments {
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub epoch: u64,
    /// Unknown to the owners, so none can make two versions of its lane with one checksum.
    pub salt: [u8; 16],
    pub ranges: Vec<LaneRange>,
}

/// What the sender tells the receiver about their two lanes of one class.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneStatus {
    /// The sender's lane is committed up to here.
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub floor: u64,
    /// How far the sender has received the receiver's lane, and how far it has seen it commit.
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub received_end: u64,
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub resolved_end: u64,
    /// What the receiver may hand off, beyond what had arrived by `Status::echo_us`.
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub handoff_bytes: u64,
    /// A handoff would wait for the sender's lane.
    pub is_saturated: bool,
}

/// Starts each packet of the data path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Status {
    /// The sender's monotonic clock.
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub sent_us: u64,
    /// The `sent_us` of the receiver's newest status, and the time that it spent in queues.
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub echo_us: u64,
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub queue_us: u64,
    pub needs_reply: bool,
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub epoch: u64,
    /// By `SizeClass`. `None` while the sender takes no lane data.
    pub lanes: Option<[LaneStatus; 2]>,
}

/// Measures the sender's uplink. The times are those of monotonic clocks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LinkProbe {
    Request { sent_us: u64, padding: Vec<u8> },
    Reply { sent_us: u64, received_us: u64 },
}

/// Asks for the batches of `ranges` of a block or, without any, for the whole block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PullRequest {
    pub height: u64,
    pub hash: Hash,
    pub ranges: Vec<LaneRange>,
}

/// A response has no ranges if the sender refuses.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PullResponse {
    pub height: u64,
    pub hash: Hash,
    pub ranges: Vec<(LaneRange, Vec<SignedBatch>)>,
}
