//! PINs and passphrases. They come from a private file or from the terminal, and are never printed.

use std::{
    io::{self, IsTerminal},
    path::Path,
};

use zeroize::Zeroizing;

use crate::{KeystoreError, read_private_file};

#[derive(Clone, PartialEq, Eq)]
pub struct Secret(Zeroizing<String>);

impl Secret {
    /// Reads the first line of a private file.
    pub fn read(path: &Path) -> Result<Self, KeystoreError> {
        match Zeroizing::new(read_private_file(path)?).lines().next() {
            Some(line) if !line.is_empty() => Ok(Self(Zeroizing::new(line.into()))),
            _ => Err(KeystoreError::from_reason(path, "its first line is empty")),
        }
    }

    /// Asks on the terminal, without echo. `name` is a noun phrase, such as "the passphrase".
    pub fn prompt(name: &str) -> Result<Self, KeystoreError> {
        let convert_error = |cause| KeystoreError::Prompt { name: name.into(), cause };
        if !io::stdin().is_terminal() {
            return Err(convert_error(io::Error::other("standard input is not a terminal")));
        }
        let text = rpassword::prompt_password(format!("Enter {name}: ")).map_err(convert_error)?;
        Ok(Self(Zeroizing::new(text)))
    }

    pub(crate) fn as_str(&self) -> &str {
        &self.0
    }
}

impl std::fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Secret")
    }
}
