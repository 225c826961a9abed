//! Errors, which tell repairable damage from every other failure.

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_replica::StoreError;

use crate::history::StreamKind;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Where damage was found, which selects the repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Location {
    Manifest,
    Table,
    Page(StreamKind, u64),
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// A refused request, or data that does not fit together. It never triggers a repair.
    #[error("{0}")]
    Failed(String),
    /// A failed system call, or an archive that is not mounted. It says nothing about the data.
    #[error("{0}")]
    Io(String),
    /// The read needs entries of the gap, or an archive that has not answered in time.
    #[error("{0}")]
    Missing(String),
    #[error("damaged data: {1}")]
    Damaged(Location, String),
}

impl Error {
    /// For a reader beside the node, which schedules no repair. No command makes the node read a whole run.
    pub fn add_remedy(self) -> Self {
        match self {
            Self::Damaged(Location::Table, message) => Self::Damaged(
                Location::Table,
                format!(
                    "{message}; unless that file is in a backup, stop the node, delete the file and start the node"
                ),
            ),
            error => error,
        }
    }
}

impl From<Error> for StoreError {
    fn from(error: Error) -> Self {
        match error {
            Error::Missing(message) => Self::Missing(message),
            error => Self::Failed(error.to_string()),
        }
    }
}

/// Decodes bytes whose checksum matched, so that a failure means another format and not damage.
pub fn decode_checked<T: BorshDeserialize>(bytes: &[u8], name: &str) -> Result<T> {
    meridel_types::decode(bytes).map_err(|error| Error::Failed(format!("cannot decode {name}: {error}")))
}
