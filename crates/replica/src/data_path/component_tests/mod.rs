//! Table tests of the data path's components, each without a replica.

mod bulk;
mod carrier;
mod cuts;
mod inline_work;
mod pacing;
mod placement;
mod pulls;
pub(crate) mod support;
