//! The verified epoch links on disk, as one file for each fetched page.
//!
//! Files are written atomically and never changed, so several processes can share a directory.

use std::path::{Path, PathBuf};

use meridel_types::{EpochChain, EpochLink, decode, encode};

use crate::ClientError;

const FILE_VERSION: u8 = 1;

fn get_page_path(directory: &Path, first_epoch: u64) -> PathBuf {
    directory.join(format!("epoch-links-{first_epoch:010}.bin"))
}

/// Verifies and appends the stored links. A damaged file is an error, because ignoring it would
/// make the client trust the voters of an older epoch again.
pub(crate) fn load_links(directory: &Path, chain: &mut EpochChain) -> Result<(), ClientError> {
    loop {
        let path = get_page_path(directory, chain.get_newest().get_epoch());
        let describe = |cause: &dyn std::fmt::Display| {
            ClientError::Config(format!("cannot load the epoch links in {}: {cause}", path.display()))
        };
        let bytes = match std::fs::read(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(()),
            result => result.map_err(|error| describe(&error))?,
        };
        let (version, links): (u8, Vec<EpochLink>) = decode(&bytes).map_err(|error| describe(&error))?;
        if version != FILE_VERSION || links.is_empty() {
            return Err(describe(&format_args!("expected version {FILE_VERSION} and at least one link")));
        }
        chain.extend(&links).map_err(|error| describe(&error))?;
    }
}

/// Stores the links after the stored ones. `links` starts at epoch 0.
///
/// Another process may have stored pages with other bounds, so this follows the files on disk,
/// from `stored_count` on, and returns the new count.
pub(crate) fn store_links(directory: &Path, stored_count: u64, links: &[EpochLink]) -> Result<u64, String> {
    let mut first_epoch = stored_count;
    let describe = |cause: &dyn std::fmt::Display| format!("{}: {cause}", directory.display());
    std::fs::create_dir_all(directory).map_err(|error| describe(&error))?;
    let lock = std::fs::File::create(directory.join("lock")).map_err(|error| describe(&error))?;
    lock.lock().map_err(|error| describe(&error))?;
    while let Ok(bytes) = std::fs::read(get_page_path(directory, first_epoch)) {
        let (_, stored): (u8, Vec<EpochLink>) = decode(&bytes).map_err(|error| describe(&error))?;
        first_epoch += stored.len().max(1) as u64;
    }
    let new_links = links.get(first_epoch as usize..).unwrap_or_default();
    if !new_links.is_empty() {
        let bytes = encode(&(FILE_VERSION, new_links));
        meridel_keystore::replace_public_file(&get_page_path(directory, first_epoch), &bytes)
            .map_err(|error| error.to_string())?;
    }
    Ok(first_epoch + new_links.len() as u64)
}
