//! The routes of blocks, votes and certificates through relays. See docs/protocol.md#without-lanes.
//!
//! No voting rule depends on a relay: each voter verifies every block and certificate itself.

pub(crate) mod activity;
pub(crate) mod collector;
pub(crate) mod deliveries;
pub(crate) mod groups;
mod leader_routing;
pub(crate) mod publishing;
mod relay_routing;
pub(crate) mod relay_selection;
pub(crate) mod return_paths;
pub(crate) mod sites;
pub(crate) mod survey;
#[cfg(test)]
mod tests;
