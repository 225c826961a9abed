//! Files that are still being written. The writer holds a lock on each, so no clock decides which are orphans.

use std::{
    fs::{self, File, Permissions, TryLockError},
    io,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::Path,
};

use tempfile::NamedTempFile;

pub(crate) const TEMPORARY_PREFIX: &str = "temporary-";

pub(crate) fn create_temporary_file(directory: &Path) -> io::Result<NamedTempFile> {
    loop {
        let file = tempfile::Builder::new().prefix(TEMPORARY_PREFIX).tempfile_in(directory)?;
        // The directory is private, and its owner must be able to read what root writes. Some volumes refuse this.
        let _ = file.as_file().set_permissions(Permissions::from_mode(0o644));
        // Before the lock, another process can take the file for an orphan.
        if !matches!(file.as_file().try_lock(), Err(TryLockError::WouldBlock))
            && file.as_file().metadata()?.nlink() > 0
        {
            return Ok(file);
        }
    }
}

/// Deletes the temporary file at `path` unless its writer still runs.
pub(crate) fn remove_orphan(path: &Path) -> io::Result<()> {
    let file = File::open(path)?;
    if file.try_lock_shared().is_ok() { fs::remove_file(path) } else { Ok(()) }
}
