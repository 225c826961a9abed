//! One node's logic as a state machine without I/O. Start with [`Replica`].

mod data_path;
mod execution;
mod hash_multimap;
mod interface;
mod jobs;
mod message;
mod nonces;
mod ordering;
mod overlay;
mod peers;
mod persistence;
mod preverifier;
mod queries;
mod replica;
mod state;
mod sync;
#[cfg(test)]
mod testing;
mod timers;
mod view_change;

pub use data_path::{
    lanes::{compute_checksum, extend_hash},
    staging::compute_batch_hash,
};
pub use interface::*;
pub use jobs::{ExecutionJob, ExecutionResult, VerificationJob, VerificationResult};
pub use message::*;
pub use peers::fragments::FragmentJoiner;
pub use persistence::{encoded_entries::EncodedEntries, store::*, table::BranchIndex};
pub use preverifier::Preverifier;
pub use replica::Replica;

type Fallible<T = ()> = Result<T, FatalError>;
