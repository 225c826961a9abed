//! The client against mock nodes that answer from a real ledger, and lie, stall or fail on request.

mod chains;
mod conflicts;
mod downloads;
mod epochs;
mod failover;
mod feed;
mod key_rotation;
mod lies;
mod member_updates;
mod mock_ledger;
mod mock_node;
mod overload;
mod slow_entry_node;
mod transport;
