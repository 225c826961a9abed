//! Failures, each with the path or the token that caused it.

use std::{
    io,
    path::{Path, PathBuf},
};

#[derive(Debug, thiserror::Error)]
pub enum KeystoreError {
    #[error("cannot access {path}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error("{path} already exists and is not overwritten")]
    AlreadyExists { path: PathBuf },
    #[error("{path} has mode {mode:03o}, so other users can access it; run `chmod 600` on it")]
    NotPrivate { path: PathBuf, mode: u32 },
    #[error("{path} is invalid: {reason}")]
    Invalid { path: PathBuf, reason: String },
    #[error("user {} controls {}, so root does not use it; run this as that user", .0.uid, .0.path.display())]
    OtherOwner(crate::OtherOwner),
    #[error(
        "these keys have already been used on chain {chain_id}, as {location} records. A second ledger with that id \
         would accept the receipts and motions of the first, so give a new one another name. After a lost disk, \
         restore the configuration and start the node with an empty data directory"
    )]
    AlreadyFounded { chain_id: meridel_types::Hash, location: String },
    #[error("cannot use the HSM token {label:?}: {reason}")]
    Hsm { label: String, reason: String },
    #[error(transparent)]
    Signing(#[from] meridel_types::Error),
    #[error("cannot protect the {role} key: {reason}")]
    Unsupported { role: &'static str, reason: &'static str },
    #[error("cannot ask for {name}: {cause}")]
    Prompt { name: String, cause: io::Error },
    #[error("a passphrase must have at least {} characters", crate::encryption::MIN_PASSPHRASE_LENGTH)]
    ShortPassphrase,
    #[error("the passphrase of {path} is wrong, or the file is damaged")]
    WrongPassphrase { path: PathBuf },
}

impl KeystoreError {
    pub(crate) fn from_io(path: &Path, cause: io::Error) -> Self {
        Self::Io { path: path.into(), cause }
    }

    pub(crate) fn from_reason(path: &Path, reason: impl ToString) -> Self {
        Self::Invalid { path: path.into(), reason: reason.to_string() }
    }
}
