//! One node's logic as a state machine without I/O.

mod interface;
mod message;
mod store;

pub use interface::*;
pub use message::*;
pub use store::*;
