//! Mutual TLS with pinned keys, and the peer network.

pub mod tls;
