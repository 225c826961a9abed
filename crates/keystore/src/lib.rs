//! The files that identify a bank and its ledger: secret keys, the operator token, member files
//! and genesis. Writes are atomic and durable, and a secret is never overwritten.

mod documents;
mod error;
mod files;
mod keys;
mod token;

pub use documents::*;
pub use error::*;
pub use files::*;
pub use keys::*;
pub use token::*;
