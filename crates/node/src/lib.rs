//! The runtime of a node: it connects the replica to the disk, the peers and the API.
//!
//! docs/architecture.md describes its threads.

mod client_stage;
mod clock;
mod config;
mod driver;
mod executor;
mod load_monitor;
mod logging;
mod pool;
mod startup;

pub use config::*;
pub use startup::run_node;

const _: () = assert!(!meridel_types::HAS_SIMULATED_SIGNATURES, "a node must not use simulated signatures");

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
