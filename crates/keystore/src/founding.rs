//! The record that a bank's keys have been used on a chain.
//!
//! A second ledger with the same chain id would accept the votes, receipts and motions of the first. Nothing in a
//! signature tells the two apart, so the keys must never initialize a second one. See journal/bugs/second-founding.md.

use std::path::{Path, PathBuf};

use meridel_types::{BankId, Hash};

use crate::{HsmToken, KeyStorage, KeystoreError, StoredKey, create_public_file, list_voting_key_paths};

const FILE_CONTENT: &[u8] =
    b"These keys have been used on the chain in this file's name. Keep it with every copy of them.\n";

/// A file beside the keys, and a marker in the token of each voting key that is in an HSM.
pub struct FoundingRecord {
    key_directory: PathBuf,
    bank: BankId,
    chain_id: Hash,
}

impl FoundingRecord {
    pub fn new(key_directory: &Path, bank: BankId, chain_id: Hash) -> Self {
        Self { key_directory: key_directory.into(), bank, chain_id }
    }

    pub fn get_path(&self) -> PathBuf {
        self.key_directory.join(format!("founded-{}", self.chain_id))
    }

    /// Fails if the file or a marker exists, or cannot be ruled out.
    pub fn require_absent(&self) -> Result<(), KeystoreError> {
        let build_error = |location| KeystoreError::AlreadyFounded { chain_id: self.chain_id, location };
        if self.has_file()? {
            return Err(build_error(self.get_path().display().to_string()));
        }
        for token in self.list_tokens()? {
            if token.has_marker(&self.format_label(), &self.chain_id.0)? {
                return Err(build_error(format!(
                    "{} in the HSM token {:?}",
                    self.format_label(),
                    token.label
                )));
            }
        }
        Ok(())
    }

    pub fn has_file(&self) -> Result<bool, KeystoreError> {
        let path = self.get_path();
        path.try_exists().map_err(|cause| KeystoreError::from_io(&path, cause))
    }

    /// Creates the file unless it exists. It opens no HSM.
    pub fn write_file(&self) -> Result<(), KeystoreError> {
        if self.has_file()? { Ok(()) } else { create_public_file(&self.get_path(), FILE_CONTENT) }
    }

    /// Creates the file and the markers, unless they exist.
    pub fn write_all(&self) -> Result<(), KeystoreError> {
        self.write_file()?;
        self.list_tokens()?
            .iter()
            .try_for_each(|token| token.add_marker(&self.format_label(), &self.chain_id.0))
    }

    fn format_label(&self) -> String {
        format!("meridel-{}-founded", self.bank)
    }

    fn list_tokens(&self) -> Result<Vec<HsmToken>, KeystoreError> {
        let mut tokens = Vec::new();
        for path in list_voting_key_paths(&self.key_directory)? {
            if let KeyStorage::Hsm(_, location) = StoredKey::read(&path)?.storage {
                tokens.push(location.token);
            }
        }
        Ok(tokens)
    }
}
