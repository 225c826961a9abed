//! Finds signatures of this node that are newer than the disk with which it has started.

use meridel_consensus::{DurableState, Fence};
use meridel_types::{Certificate, EpochLink, Error, TimeoutCertificate, VoterIndex};

use super::context::RecoveryContext;
use crate::RecoveryAnswer;

/// A disk whose age is in doubt.
pub(super) struct UnverifiedDisk<'a> {
    /// What the disk held at the start.
    pub state: DurableState,
    pub context: &'a RecoveryContext,
}

impl UnverifiedDisk<'_> {
    /// `index` is that of this node in the epoch of `commit`.
    fn lacks_vote(&self, commit: &Certificate, index: Option<VoterIndex>) -> bool {
        index.is_some_and(|index| commit.votes.signers.contains(index))
            && (commit.header.epoch, commit.header.get_rank()) > (self.state.epoch, self.state.highest_rank)
    }

    /// `commit` must be of the current epoch.
    pub fn lacks_commit_vote(&self, commit: &Certificate) -> bool {
        self.lacks_vote(commit, self.context.signer_index)
    }

    pub fn lacks_timeout(&self, timeouts: &TimeoutCertificate) -> bool {
        let (disk, context) = (self.state, self.context);
        let is_of_this_run = matches!(context.fence, Fence::Set { view, .. } if timeouts.view >= view - 1)
            && Some(timeouts.view) <= context.signer_state.timed_out_view;
        context.signer_index.is_some_and(|index| timeouts.has_signer(index))
            && !is_of_this_run
            && (timeouts.epoch, Some(timeouts.view)) > (disk.epoch, disk.timed_out_view)
            // A repaired disk never regains its timeouts, but it holds a certificate of a later view.
            && (timeouts.epoch, timeouts.view) >= (disk.epoch, disk.highest_rank.view)
    }

    /// Returns true if `answer` proves that this node signed something that its disk lacked.
    pub fn check_witnesses(&self, answer: &RecoveryAnswer) -> Result<bool, Error> {
        let membership = &self.context.membership;
        if let Some(commit) = answer.commit_witness.as_ref().filter(|commit| self.lacks_commit_vote(commit)) {
            return membership.verify_commit(commit).map(|_| true);
        }
        match answer.timeout_witness.as_ref().filter(|timeouts| self.lacks_timeout(timeouts)) {
            Some(timeouts) => membership.verify_timeout_certificate(timeouts).map(|_| true),
            None => Ok(false),
        }
    }

    /// Like [`Self::lacks_commit_vote`], for `commit` and the `links` that lead to its epoch from the current one.
    pub fn lacks_vote_up_to(&self, links: &[EpochLink], commit: &Certificate) -> Result<bool, Error> {
        let (mut membership, bank) = (self.context.membership.clone(), self.context.own_bank);
        let mut is_lacking = false;
        for link in links {
            is_lacking |= self.lacks_vote(&link.certificate, membership.find_index(bank));
            membership = membership.apply_delta(&link.delta)?.into();
        }
        Ok(is_lacking || self.lacks_vote(commit, membership.find_index(bank)))
    }
}
