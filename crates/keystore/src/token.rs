//! Bearer tokens: one line of text in a private file.

use std::path::Path;

use crate::{KeystoreError, create_private_file, read_private_file};

/// The name of the operator token in a key directory.
pub const OPERATOR_TOKEN_FILE_NAME: &str = "operator.token";

const MIN_TOKEN_LENGTH: usize = 32;
const MAX_TOKEN_LENGTH: usize = 256;

/// Creates a file with 256 random bits in hexadecimal, and returns the token. Fails if `path` exists.
pub fn generate_token(path: &Path) -> Result<String, KeystoreError> {
    let token = hex::encode(rand::random::<[u8; 32]>());
    create_private_file(path, format!("{token}\n").as_bytes())?;
    Ok(token)
}

/// Reads a token without its surrounding white space, and refuses one that is short enough to guess.
pub fn read_token(path: &Path) -> Result<String, KeystoreError> {
    let text = read_private_file(path)?;
    let token = text.trim();
    let has_valid_length = (MIN_TOKEN_LENGTH..=MAX_TOKEN_LENGTH).contains(&token.len());
    if !has_valid_length || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
        let reason = format!(
            "a token must have {MIN_TOKEN_LENGTH} to {MAX_TOKEN_LENGTH} printable ASCII characters and no space"
        );
        return Err(KeystoreError::from_reason(path, reason));
    }
    Ok(token.into())
}
