//! The signature algorithms behind the key types.
//!
//! `--cfg meridel_simulated_signatures` replaces them with forgeable checksums for the simulator.
//! It is no cargo feature, because feature unification could enable that in a node.

#[cfg(not(meridel_simulated_signatures))]
pub mod bls;
#[cfg(not(meridel_simulated_signatures))]
pub mod ed25519;

#[cfg(meridel_simulated_signatures)]
mod simulated;
#[cfg(meridel_simulated_signatures)]
pub use simulated::{bls, ed25519};

/// True if this build has no cryptography. Production binaries assert at compile time that it is false.
pub const HAS_SIMULATED_SIGNATURES: bool = cfg!(meridel_simulated_signatures);
