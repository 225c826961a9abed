//! The client against mock nodes that answer from a real ledger, and lie, stall or fail on request.

mod epochs;
mod failover;
mod feed;
mod lies;
mod mock_ledger;
mod mock_node;
mod overload;
mod transport;
