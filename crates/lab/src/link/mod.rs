//! Faults and delays on the messages between nodes.

mod faults;
mod proxy;

pub use self::{faults::LinkFaults, proxy::LinkProxy};
