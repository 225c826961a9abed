//! Real sockets on loopback. Each test owns every listener that it connects to.

mod delivery;
mod harness;
mod membership;
mod misbehavior;
mod stage;
