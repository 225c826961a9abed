//! Atomic writes and permission checks.

use std::{
    fs::{self, DirBuilder, File, Permissions},
    io::{self, Read, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt},
    path::Path,
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tempfile::NamedTempFile;

use crate::KeystoreError;

const PRIVATE_MODE: u32 = 0o600;
const PUBLIC_MODE: u32 = 0o644;

/// Creates `path` and its parents. Only the owner can enter those that it creates.
pub fn create_private_directory(path: &Path) -> Result<(), KeystoreError> {
    let new_directories = list_missing_directories(path);
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(path)
        .and_then(|()| new_directories.into_iter().try_for_each(sync_parent))
        .map_err(|cause| KeystoreError::from_io(path, cause))
}

/// Like [`create_private_directory`], but root refuses a `path` that another user controls.
pub fn create_state_directory(path: &Path) -> Result<(), KeystoreError> {
    crate::refuse_other_owner(path)?;
    create_private_directory(path)
}

/// Returns the innermost first.
fn list_missing_directories(path: &Path) -> Vec<&Path> {
    path.ancestors().take_while(|path| path.file_name().is_some() && !path.exists()).collect()
}

/// Creates a file that only its owner can read. Fails if `path` exists.
pub fn create_private_file(path: &Path, contents: &[u8]) -> Result<(), KeystoreError> {
    create_file(path, contents, PRIVATE_MODE)
}

/// Creates a file that anyone can read. Fails if `path` exists.
pub fn create_public_file(path: &Path, contents: &[u8]) -> Result<(), KeystoreError> {
    create_file(path, contents, PUBLIC_MODE)
}

/// Creates or replaces a file that anyone can read, whatever the umask. A crash leaves the old or the new contents.
pub fn replace_public_file(path: &Path, contents: &[u8]) -> Result<(), KeystoreError> {
    replace_file(path, contents, PUBLIC_MODE)
}

/// Like [`replace_public_file`], for a file that only its owner can read.
pub fn replace_private_file(path: &Path, contents: &[u8]) -> Result<(), KeystoreError> {
    replace_file(path, contents, PRIVATE_MODE)
}

fn replace_file(path: &Path, contents: &[u8], mode: u32) -> Result<(), KeystoreError> {
    write_temporary_file(path, contents, mode)
        // The umask must not lock out other users of the directory. Some volumes refuse the change.
        .inspect(|file| _ = file.as_file().set_permissions(Permissions::from_mode(mode)))
        .and_then(|file| Ok(file.persist(path)?))
        .and_then(|_| sync_parent(path))
        .map_err(|cause| KeystoreError::from_io(path, cause))
}

/// Reads a text file, and refuses it if other users have access. Its group may read it if it is a
/// mounted secret, as under Kubernetes: read-only, or owned by another user.
pub fn read_private_file(path: &Path) -> Result<String, KeystoreError> {
    let convert_error = |cause| KeystoreError::from_io(path, cause);
    let mut file = File::open(path).map_err(convert_error)?;
    let metadata = file.metadata().map_err(convert_error)?;
    let mode = metadata.permissions().mode() & 0o777;
    let is_mounted = mode & 0o200 == 0 || metadata.uid() != rustix::process::geteuid().as_raw();
    if mode & if is_mounted { 0o037 } else { 0o077 } != 0 {
        return Err(KeystoreError::NotPrivate { path: path.into(), mode });
    }
    let mut text = String::new();
    file.read_to_string(&mut text).map_err(convert_error)?;
    Ok(text)
}

pub(crate) fn read_public_file(path: &Path) -> Result<String, KeystoreError> {
    fs::read_to_string(path).map_err(|cause| KeystoreError::from_io(path, cause))
}

/// Checks the `version` field first, so that a newer format is not reported as a syntax error.
pub(crate) fn parse_versioned_json<T: DeserializeOwned>(
    path: &Path,
    text: &str,
    newest_version: u8,
) -> Result<T, KeystoreError> {
    #[derive(Deserialize)]
    struct Versioned {
        version: u64,
    }

    let convert_error = |error| KeystoreError::from_reason(path, error);
    let Versioned { version } = serde_json::from_str(text).map_err(convert_error)?;
    if !(1..=u64::from(newest_version)).contains(&version) {
        let reason = format!("version is {version}, expected {newest_version} or an older one");
        return Err(KeystoreError::from_reason(path, reason));
    }
    serde_json::from_str(text).map_err(convert_error)
}

pub(crate) fn format_json(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = serde_json::to_vec_pretty(value).expect("all map keys are strings");
    bytes.push(b'\n');
    bytes
}

fn create_file(path: &Path, contents: &[u8], mode: u32) -> Result<(), KeystoreError> {
    write_temporary_file(path, contents, mode)
        .and_then(|file| Ok(file.persist_noclobber(path)?))
        .and_then(|_| sync_parent(path))
        .map_err(|cause| match cause.kind() {
            io::ErrorKind::AlreadyExists => KeystoreError::AlreadyExists { path: path.into() },
            _ => KeystoreError::from_io(path, cause),
        })
}

fn write_temporary_file(path: &Path, contents: &[u8], mode: u32) -> io::Result<NamedTempFile> {
    let mut file =
        tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(get_parent(path))?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    Ok(file)
}

fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(get_parent(path))?.sync_all()
}

pub(crate) fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
