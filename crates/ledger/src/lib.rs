//! The deterministic state machine that the voters replicate. It does no I/O.
//!
//! A [`Ledger`] is the state after one block, and is cheap to clone. An [`Execution`] applies
//! items to it, and each item yields exactly one entry of the history.

mod accounts;
mod admission;
mod execution;
mod governance;
mod journals;
mod motions;
mod state;

pub use admission::{BatchIndex, Unorderable, validate_motion};
pub use execution::{BatchRecords, ExecutedBlock, Execution};
pub use state::{Ledger, LedgerSnapshot};
