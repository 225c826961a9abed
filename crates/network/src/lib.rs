//! The peer network, over mutual TLS with pinned keys. docs/configuration.md describes the protocol.
//!
//! [`Network`] lives on the node's thread and moves messages on established connections. A second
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

pub use config::*;
pub use file_limit::*;
pub use network::*;

#[cfg(test)]
mod tests;
