//! The `meridel` binary, run as a user runs it, against local clusters of real node processes.

mod archive;
mod auditor;
mod balance_proofs;
mod bank_settings;
mod ceremony;
mod clocks;
mod controls;
mod delivery;
mod failover;
mod fixtures;
mod governance;
mod harness;
mod history;
mod history_index;
mod host_events;
mod hsm;
mod lifecycle;
mod node_operation;
mod offline;
mod ownership;
mod payment_safety;
mod payments;
mod recovery;
mod replaced_keys;
mod rules;
mod version;
