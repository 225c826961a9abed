//! Which voter leads each view.

use meridel_types::{Membership, VoterIndex};

/// The order of one epoch's leaders. The signer checks it, so it may depend only on certified state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LeaderSchedule {
    epoch: u64,
    voter_count: u64,
}

impl LeaderSchedule {
    /// `voter_count` must be above 0.
    pub fn new(epoch: u64, voter_count: usize) -> Self {
        Self { epoch, voter_count: voter_count as u64 }
    }

    pub fn from_membership(membership: &Membership) -> Self {
        Self::new(membership.get_epoch(), membership.get_voter_count())
    }

    /// Leaders rotate by view. The epoch shifts the order, so that no voter leads every epoch first.
    pub fn find_leader(&self, view: u64) -> VoterIndex {
        (view.wrapping_add(self.epoch) % self.voter_count) as VoterIndex
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leaders_rotate_from_the_index_of_the_epoch() {
        for (epoch, view, expected) in [(0, 0, 0), (0, 5, 1), (2, 0, 2), (2, 3, 1), (1, u64::MAX, 0)] {
            assert_eq!(LeaderSchedule::new(epoch, 4).find_leader(view), expected, "{epoch} {view}");
        }
    }
}
