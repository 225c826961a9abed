//! Tells the voters that have just voted from those that may be frozen. An open connection does not show that.
//!
//! Every node sees the signers of each certificate, so a new leader or relay needs no time to find the silent voters.

use std::{collections::VecDeque, sync::Arc};

use meridel_types::{BankId, Membership, SignerSet, VoterIndex};

/// The certificates of two blocks. Each lacks the slowest quarter of the voters.
const CERTIFICATE_COUNT: usize = 4;

/// Outlasts views and epochs.
#[derive(Debug, Default)]
pub(crate) struct Activity {
    /// The signers of each recent certificate, and the voters whose votes have arrived after it. The newest is last.
    voter_sets: VecDeque<(Arc<Membership>, SignerSet)>,
}

impl Activity {
    pub fn record_certificate(&mut self, membership: &Arc<Membership>, signers: SignerSet) {
        if self.voter_sets.len() == CERTIFICATE_COUNT {
            self.voter_sets.pop_front();
        }
        self.voter_sets.push_back((Arc::clone(membership), signers));
    }

    pub fn record_vote(&mut self, epoch: u64, voter: VoterIndex) {
        if let Some((membership, voters)) = self.voter_sets.back_mut()
            && membership.get_epoch() == epoch
        {
            voters.insert(voter);
        }
    }

    /// Before the first certificate every bank counts as active.
    pub fn is_active(&self, bank: BankId) -> bool {
        self.voter_sets.is_empty()
            || self.voter_sets.iter().any(|(membership, voters)| {
                membership.find_index(bank).is_some_and(|voter| voters.contains(voter))
            })
    }
}
