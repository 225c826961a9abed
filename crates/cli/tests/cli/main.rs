//! The `meridel` binary, run as a user runs it, against local clusters of real node processes.

mod ceremony;
mod fixtures;
mod governance;
mod harness;
mod lifecycle;
mod offline;
mod payments;
mod recovery;
