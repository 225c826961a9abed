//! Transfers that wait, and the resolution that ends them.
//!
//! Rule: docs/protocol.md#the-queue. Tests: tests/queue.rs, tests/trades.rs and crates/reference/tests/queue.rs.

mod bank_queue;
mod offsetting;
mod pairing;
mod queues;
mod resolution;
mod snapshot;
mod wake_conditions;

pub(crate) use queues::Queues;
pub(crate) use snapshot::StoredAccounts;
