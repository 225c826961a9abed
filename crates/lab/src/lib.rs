//! Load, faults and history checks against clusters of real node processes. See docs/lab.md.

pub mod check;
pub mod cluster;
pub mod command;
pub mod drill;
pub mod link;
pub mod load;
pub mod report;
pub mod scenario;
pub mod session;
pub mod timeline;
