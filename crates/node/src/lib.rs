//! The runtime of a node: it connects the replica to the disk, the peers and the API.
//!
//! One thread runs the replica, the peer sockets and the API's streams, because a wake-up of another
//! thread costs more than most messages do.

mod clock;
mod config;
mod driver;
mod logging;
mod startup;
mod verifiers;

pub use config::*;
pub use startup::run_node;

const _: () = assert!(!meridel_types::HAS_SIMULATED_SIGNATURES, "a node must not use simulated signatures");

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
