//! The deterministic state machine that the voters replicate. It does no I/O.
//!
//! A [`Ledger`] is the state after one block, and is cheap to clone. An [`Execution`] applies
//! items to it, and each item yields exactly one entry of the history. A block can end with one
//! more entry, the resolution of its waiting transfers.

mod accounts;
mod admission;
mod allowance;
mod batches;
mod cancellations;
mod controls;
mod execution;
mod governance;
mod hashed;
mod index;
mod journals;
mod member_list;
mod motion_records;
mod motions;
mod policy;
mod rules;
mod settlement;
mod shared_tree;
mod state;
mod streaks;
mod time_resets;
mod verification_cache;
mod workers;

pub use admission::{Unorderable, Wait, validate_motion};
pub use allowance::{DEFAULT_DAILY_BYTES, DUPLICATE_UETR_BYTES, UNSETTLED_DIVISOR};
pub use cancellations::MAX_CANCELLATION_COUNT;
pub use execution::{ExecutedBlock, Execution};
pub use index::{BatchIndex, BatchRecords};
pub use motion_records::MAX_MOTION_COUNT;
pub use state::{Ledger, LedgerSnapshot};
pub use time_resets::DuplicateWindow;
pub use workers::{SerialWorkers, Task, Workers};
