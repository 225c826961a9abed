//! Transfers that wait, and the resolution that ends them.
//!
//! Rule: docs/ledger.md#the-queue. Tests: tests/queue/.

mod bank_queue;
mod offsetting;
mod pairing;
mod queues;
mod resolution;
mod snapshot;
mod wake_conditions;

pub(crate) use queues::Queues;
pub(crate) use snapshot::StoredAccounts;
