//! The messages with which a leader changes the trees. See docs/protocol.md#repairs.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{BankId, Hash, Rank, Signature, VoterIndex};

/// A node keeps the table with the greatest version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct TableVersion {
    pub epoch: u64,
    pub view: u64,
    /// The number of earlier tables of the view.
    pub sequence: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedTable {
    pub version: TableVersion,
    /// The voters of each tree, level by level.
    pub trees: Vec<Vec<VoterIndex>>,
    /// By the transport key of the view's leader.
    pub signature: Signature,
}

impl SignedTable {
    pub fn compute_digest(chain_id: Hash, version: TableVersion, trees: &[Vec<VoterIndex>]) -> Hash {
        Hash::digest_value("meridel/overlay-table/1", &(chain_id, version, trees))
    }
}

/// Follows each pong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TreeReport {
    pub table_version: Option<TableVersion>,
    /// The lowest bank near the sender.
    pub site: Option<BankId>,
    /// False while the sender would not vote, even if it had the blocks.
    pub can_vote: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum OverlayMessage {
    Table(Arc<SignedTable>),
    Report(TreeReport),
    /// Asks a new parent, or the leader, for the blocks above `held_rank` and for the newest certificates.
    BlockRequest {
        epoch: u64,
        held_rank: Rank,
    },
    /// Tells the leader that the sender's parent, or a hub that carries its batches, has failed it.
    Blame(BankId),
    /// While `is_active`, the leader of `view` serves the receiver directly, and needs its votes directly.
    Fallback {
        epoch: u64,
        view: u64,
        is_active: bool,
    },
}

impl OverlayMessage {
    pub(super) fn get_epoch(&self) -> Option<u64> {
        match self {
            Self::Table(table) => Some(table.version.epoch),
            Self::Report(_) | Self::Blame(_) => None,
            Self::BlockRequest { epoch, .. } | Self::Fallback { epoch, .. } => Some(*epoch),
        }
    }
}

impl From<OverlayMessage> for super::Message {
    fn from(message: OverlayMessage) -> Self {
        Self::Overlay(Box::new(message))
    }
}
