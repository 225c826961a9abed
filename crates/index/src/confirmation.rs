//! Up to which time a fresh read has shown the index to be complete. Entries alone cannot show that: their
//! time may have been ahead, and reset by a later entry.

use std::{fs, io, path::Path};

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{Hash, decode, encode};

use crate::temporary_files::create_temporary_file;

const FILE_NAME: &str = "confirmation";

/// No entry from position `ledger_size` on belongs to a period that ends by `time_ms`.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Confirmation {
    pub ledger_size: u64,
    pub time_ms: u64,
}

impl Confirmation {
    fn compute_checksum(self) -> Hash {
        Hash::digest_parts(&[&encode(&self)])
    }

    /// A missing or damaged file confirms nothing.
    pub fn read_file(directory: &Path) -> Self {
        let stored =
            fs::read(directory.join(FILE_NAME)).ok().and_then(|bytes| decode::<(Self, Hash)>(&bytes).ok());
        match stored {
            Some((confirmation, checksum)) if confirmation.compute_checksum() == checksum => confirmation,
            _ => Self::default(),
        }
    }

    pub fn remove_file(directory: &Path) -> io::Result<()> {
        fs::remove_file(directory.join(FILE_NAME))
    }

    pub fn write_file(self, directory: &Path) -> io::Result<()> {
        let file = create_temporary_file(directory)?;
        io::Write::write_all(&mut file.as_file(), &encode(&(self, self.compute_checksum())))?;
        Ok(file.persist(directory.join(FILE_NAME)).map(drop)?)
    }
}
