//! Load, faults and history checks against clusters of real node processes. See docs/lab.md.

pub mod check;
pub mod link;
pub mod load;
pub mod scenario;
