//! What recovery reads of the replica.

use std::sync::Arc;

use meridel_consensus::{DurableState, Fence};
use meridel_types::{BankId, Membership, VoterIndex};

use crate::Progress;

/// The replica's state at one moment.
#[derive(Clone, Debug)]
pub(super) struct RecoveryContext {
    pub now_us: u64,
    pub own_bank: BankId,
    pub membership: Arc<Membership>,
    pub progress: Progress,
    pub is_replaying: bool,
    pub is_detached: bool,

    pub fence: Fence,
    pub signer_state: DurableState,
    /// `None` unless this node has the voting key that `membership` names.
    pub signer_index: Option<VoterIndex>,
    /// The signer's mark, which it clears on a commit above its fence.
    pub is_signer_marked: bool,
    /// The answers of other voters that the signer needs for a fence.
    pub required_answer_count: usize,
}

impl RecoveryContext {
    pub fn is_recovering(&self) -> bool {
        self.fence == Fence::Unknown
    }

    /// Evidence of a loss counts until then, also if it arrives after the fence is set. Later it
    /// would let a liar choose when a voter that has long caught up drops out.
    pub fn is_before_first_commit_vote(&self) -> bool {
        match self.fence {
            Fence::Unknown => true,
            Fence::Set { view, .. } => self.progress.highest_rank.view <= view,
            Fence::Absent => false,
        }
    }
}
