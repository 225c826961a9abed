//! Mutual TLS with pinned keys, and the peer network.

mod config;
mod file_limit;
pub mod tls;

pub use config::*;
pub use file_limit::*;
