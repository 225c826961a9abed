//! Seeded property tests, and the known faults of other ledgers.

#![cfg(not(meridel_simulated_signatures))]

mod certificates;
#[allow(dead_code, reason = "the vector tests use the rest")]
#[path = "../common/mod.rs"]
mod common;
mod decoding;
mod epoch_chain;
mod evidence;
mod merkle;
