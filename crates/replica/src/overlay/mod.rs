//! The routes of blocks, votes and certificates through relays.

pub(crate) mod collector;
pub(crate) mod exchange;
pub(crate) mod repair;
pub(crate) mod table;
mod trees;
