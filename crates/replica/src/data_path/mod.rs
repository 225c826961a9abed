//! Takes a batch from its admission to a block's input.
//!
//! Each module but `routing` is a component or a view without access to the replica. `routing` connects them.

pub(crate) mod admission;
pub(crate) mod carrier;
#[cfg(test)]
mod component_tests;
mod context;
mod cuts;
pub(crate) mod drain;
pub(crate) mod fair_queue;
pub(crate) mod feeding;
pub(crate) mod inline_work;
mod item_checker;
mod lane_capacity;
pub(crate) mod lanes;
pub(crate) mod leader_budgets;
mod link_probe;
pub(crate) mod load_meter;
pub(crate) mod outbox;
pub(crate) mod pacing;
pub(crate) mod packets;
pub(crate) mod pulls;
mod routing;
pub(crate) mod selection;
pub(crate) mod staging;
pub(crate) mod timing;
pub(crate) mod waits;
pub(crate) mod window;
