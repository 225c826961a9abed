//! Decides which requests a node answers while it recovers or catches up.

use meridel_types::{Item, api::Request};

use crate::{ordering::chain::Chain, sync::rejoin::Rejoin};

/// A detached node admits batches while its ledger is at most this old.
const MAX_DETACHED_AGE_MS: u64 = 2_000;

/// How far a node is from the newest commit.
pub(super) struct Availability<'a> {
    pub chain: &'a Chain,
    pub rejoin: &'a Rejoin,
    pub is_recovering: bool,
    pub unix_ms: u64,
}

impl Availability<'_> {
    /// Returns the request that the node answers for `request`, or `None` if it must refuse.
    pub fn admit_request(&self, request: Request) -> Option<Request> {
        let request = match &request {
            // The quorum may return only once a bank has learned that its transport key is replaced.
            Request::Submit(Item::Motion(signed)) if self.is_recovering => {
                let position = self.chain.ledger.find_motion_position(&signed.motion);
                position.map_or(request, |position| Request::GetReceipt { position })
            }
            _ => request,
        };
        let is_admitted = match request {
            Request::GetNodeStatus
            | Request::GetRetiredNodeStatus
            | Request::GetMemberProof
            | Request::GetVotingKeys
            | Request::ListFlags
            | Request::GetEpochLinks { .. }
            | Request::ApplyRecoveryOrder(_) => true,
            Request::Submit(Item::Batch(_)) if self.is_briefly_detached() => true,
            _ => !self.chain.is_detached() && (!self.is_recovering || self.has_certified_answer(&request)),
        };
        is_admitted.then_some(request)
    }

    /// Returns true if the answer carries its own proof. Any other could be outdated at a node that has restarted.
    fn has_certified_answer(&self, request: &Request) -> bool {
        let size = self.chain.ledger.get_size();
        match *request {
            Request::GetReceipt { position } | Request::GetHistory { position, .. } => position < size,
            Request::GetConsistencyProof { old_size, new_size } => old_size <= new_size && new_size <= size,
            _ => false,
        }
    }

    /// A briefly detached node is as current as one behind a queue, so batches wait in the outbox.
    fn is_briefly_detached(&self) -> bool {
        let Chain { ledger, root, .. } = self.chain;
        self.chain.is_detached()
            && !self.chain.is_restoring
            && !self.is_recovering
            && self.rejoin.is_replay_ending(root.get_ledger().size.saturating_sub(ledger.get_size()))
            && self.unix_ms.abs_diff(ledger.get_time_ms()) <= MAX_DETACHED_AGE_MS
    }
}
