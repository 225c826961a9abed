//! Exhaustive model checking of the production signer and ledger. See docs/model-checking.md.

mod catalog;
mod governance;
mod protocol;
mod search;

pub use catalog::{Check, Size, list_checks};
pub use search::{Failure, Report};
