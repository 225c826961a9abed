//! The files that identify a bank and its ledger: secret keys, the operator token, member files
//! and genesis. Writes are atomic and durable, and a secret is never overwritten.

mod documents;
mod encryption;
mod error;
mod files;
mod founding;
mod hsm_key;
mod keys;
mod ownership;
mod pkcs11;
mod secret;
mod softhsm;
mod stored_key;
mod token;
mod token_writes;

pub use documents::*;
pub use encryption::*;
pub use error::*;
pub use files::*;
pub use founding::*;
pub use hsm_key::*;
pub use keys::*;
pub use ownership::*;
pub use pkcs11::*;
pub use secret::*;
pub use stored_key::*;
pub use token::*;
pub use token_writes::*;
