//! The runtime of a node: it connects the replica to the disk, the peers and the API.

mod config;

pub use config::*;

const _: () = assert!(!meridel_types::HAS_SIMULATED_SIGNATURES, "a node must not use simulated signatures");
