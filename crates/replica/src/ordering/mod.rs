//! The order of blocks: proposals, votes, certificates, commits and the fraud monitor.

pub(crate) mod chain;
pub(crate) mod commit;
pub(crate) mod cut_budget;
pub(crate) mod deferred;
pub(crate) mod leader;
pub(crate) mod monitor;
pub(crate) mod proposals;
pub(crate) mod voting;
