//! The messages that spread a large batch ahead of its block. See docs/protocol.md#staged-batches.

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{Hash, SignedBatch};

use super::Proposal;

/// The staged batches of the sender. It replaces the sender's previous inventory.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inventory {
    /// The hash and the encoded length of each batch that it serves. Voters download those of the leader.
    pub held: Vec<(Hash, u32)>,
    /// The batches of its outbox, for the leader to download.
    pub offered: Vec<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StagingMessage {
    Inventory(Inventory),
    Request(Hash),
    Response(SignedBatch),
    /// The sender does not serve the requested batch now.
    Refusal(Hash),
    /// Lets the recipient send this many more fragments of its response.
    Credit(u16),
    /// The sender has no vote, and asks the recipient to download this overdue batch and to order it as its own.
    Delegation(Hash),
    /// The sender leads, and its blocks are late with a batch of more than this many bytes, so origins stage those.
    InlineLimit(u32),
}

/// A proposal that names its staged batches by hash.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StagedProposal {
    /// The block's header, with a payload that lacks `batches`.
    pub proposal: Proposal,
    /// Each with its index among the block's items, in ascending order.
    pub batches: Vec<(u32, Hash)>,
}
