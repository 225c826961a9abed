//! The routes of blocks, votes and certificates through relays.

pub(crate) mod aggregation;
pub(crate) mod collector;
pub(crate) mod exchange;
pub(crate) mod publishing;
pub(crate) mod relay;
pub(crate) mod repair;
pub(crate) mod sites;
pub(crate) mod table;
mod trees;
