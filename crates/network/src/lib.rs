//! The peer network, over mutual TLS with pinned keys. docs/configuration.md describes the protocol.
//!
//! [`Network`] moves messages on established connections, and [`NetworkStage`] chooses its thread. Another
//! thread accepts, dials and runs handshakes, so that unauthenticated traffic never delays a vote.

mod config;
mod connection;
mod connector;
mod file_limit;
mod frame;
mod handshake;
mod link;
mod network;
mod peer;
mod readiness;
mod stage;

pub use config::*;
pub use file_limit::*;
pub use network::*;
pub use stage::NetworkStage;

#[cfg(test)]
mod tests;
