//! The order of blocks: proposals, votes, certificates, commits and the fraud monitor.
//!
//! `leader`, `proposals`, `voting` and `commit` take a block through these stages. The other modules are the
//! components that they call.

pub(crate) mod chain;
pub(crate) mod commit;
pub(crate) mod commit_queue;
mod cut_budget;
pub(crate) mod deferred;
pub(crate) mod held_proposals;
pub(crate) mod leader;
pub(crate) mod monitor;
pub(crate) mod proposals;
pub(crate) mod proposer;
mod validation;
pub(crate) mod vote_window;
pub(crate) mod voting;
