//! The voting rules: who leads, what a voter may sign, and when votes form a certificate.
//! It does no I/O. See docs/architecture.md.

mod block_ref;
mod signer;
mod tally;

pub use block_ref::BlockRef;
use meridel_types::{Membership, VoterIndex};
pub use signer::{DurableState, Fence, Signer, SignerRefusal, VerifiedJustification};
pub use tally::{Recorded, Tally, TimeoutTally};

/// Leaders rotate by view. The epoch shifts the order, so that no voter leads every epoch first.
pub fn compute_leader(membership: &Membership, view: u64) -> VoterIndex {
    (view.wrapping_add(membership.get_epoch()) % membership.get_voter_count() as u64) as VoterIndex
}
