//! The voting rules: who leads, what a voter may sign, and when votes form a certificate.
//! It does no I/O. See docs/consensus.md.

mod block_ref;
mod leader_schedule;
mod signer;
mod tally;

pub use block_ref::BlockRef;
pub use leader_schedule::LeaderSchedule;
pub use signer::{DurableState, Fence, Signer, SignerRefusal, VerifiedJustification};
pub use tally::{Recorded, Tally, TimeoutTally};
