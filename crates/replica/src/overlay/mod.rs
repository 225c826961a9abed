//! The routes of blocks, votes and certificates through relays.

pub(crate) mod aggregation;
pub(crate) mod publishing;
pub(crate) mod relay;
pub(crate) mod sites;
