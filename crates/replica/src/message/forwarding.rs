//! The messages with which voters pass on large batches. See docs/protocol.md#forwarding.

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::Hash;

use super::varint;

/// The owner of a lane sends a larger batch only as a reference.
pub const MAX_DIRECT_BATCH_BYTES: usize = 64 << 10;

/// Identifies the encoding of one batch, whichever lanes carry it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ContentId {
    /// The hash of the first chunk, which covers that of the second, and so on.
    pub hash: Hash,
    pub length: u32,
}

/// States that the sender's large lane continues at `start` with the batch `id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneReference {
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub epoch: u64,
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub start: u64,
    pub id: ContentId,
    /// The receiver should replace a slower source.
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub min_bytes_per_s: u64,
    /// The owner waits for slower voters, so the receiver's lane must not take the batch's last byte yet.
    pub is_delayed: bool,
}

/// States that the sender holds `id` up to `offset`, and asks for the rest. The whole length ends the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkRequest {
    pub id: ContentId,
    pub offset: u32,
    /// The sender expects none of the earlier chunks beyond `offset`. Otherwise this is an acknowledgment.
    pub is_restart: bool,
    /// The sender's monotonic clock.
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub sent_us: u64,
}

/// Whole, consecutive chunks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chunks {
    pub id: ContentId,
    pub offset: u32,
    pub bytes: Vec<u8>,
    /// The hash of the chunk after `bytes`.
    pub next_hash: Hash,
}
