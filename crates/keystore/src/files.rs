//! Atomic writes and permission checks.

use std::{
    fs::{self, DirBuilder, File, Metadata, Permissions},
    io::{self, Read, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, fchown},
    path::Path,
};

use rustix::fs::{Dir, Mode, OFlags};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tempfile::NamedTempFile;

use crate::KeystoreError;

const PRIVATE_MODE: u32 = 0o600;
const PUBLIC_MODE: u32 = 0o644;
const DIRECTORY_FLAGS: OFlags = OFlags::DIRECTORY.union(OFlags::CLOEXEC);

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

/// Like [`create_private_directory`], but one that root creates gets the owner of its parent, so that a
/// command of root does not lock out the user whose programs share `path`.
pub fn create_state_directory(path: &Path) -> Result<(), KeystoreError> {
    for directory in list_missing_directories(path).into_iter().rev() {
        create_private_directory(directory)?;
        // Some volumes and containers refuse the change.
        let _ = inherit_owner(directory);
    }
    create_private_directory(path)
}

/// Returns the innermost first.
fn list_missing_directories(path: &Path) -> Vec<&Path> {
    path.ancestors().take_while(|path| path.file_name().is_some() && !path.exists()).collect()
}

/// If this process is root's and `path` is missing, creates it empty for the owner of its directory.
/// A failure is left for the caller's own opening to report.
pub fn prepare_state_file(path: &Path) {
    let create_file = || -> io::Result<()> {
        let Some((parent, metadata)) = open_parent_of_other_user(path)? else { return Ok(()) };
        let (flags, name) =
            (OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC, path.file_name().unwrap_or_default());
        let file = rustix::fs::openat(parent, name, flags, Mode::RUSR | Mode::WUSR)?;
        fchown(file, Some(metadata.uid()), Some(metadata.gid()))
    };
    let _ = create_file();
}

/// Opens or creates `path` for reading and writing. In another user's directory, root follows no link.
pub fn open_state_file(path: &Path) -> io::Result<File> {
    prepare_state_file(path);
    let flags = if open_parent_of_other_user(path)?.is_some() { OFlags::NOFOLLOW } else { OFlags::empty() };
    let flags = flags | OFlags::RDWR | OFlags::CREATE | OFlags::CLOEXEC;
    Ok(rustix::fs::open(path, flags, Mode::from_raw_mode(0o666))?.into())
}

/// Returns `None` unless this process is root's, and the parent of `path` is another user's.
fn open_parent_of_other_user(path: &Path) -> io::Result<Option<(File, Metadata)>> {
    if !rustix::process::geteuid().is_root() {
        return Ok(None);
    }
    let parent = File::from(rustix::fs::open(get_parent(path), DIRECTORY_FLAGS, Mode::empty())?);
    let metadata = parent.metadata()?;
    // The owner of a directory like /tmp says nothing about its users.
    let is_shared = metadata.mode() & 0o002 != 0;
    Ok((metadata.uid() != 0 && !is_shared).then_some((parent, metadata)))
}

/// The parent's owner can replace `path` at any time. So this changes only an empty directory that is
/// directly in that parent, which its owner could delete and create anyway.
fn inherit_owner(path: &Path) -> io::Result<()> {
    let Some((parent, metadata)) = open_parent_of_other_user(path)? else { return Ok(()) };
    let (flags, name) = (DIRECTORY_FLAGS | OFlags::NOFOLLOW, path.file_name().unwrap_or_default());
    let directory = File::from(rustix::fs::openat(parent, name, flags, Mode::empty())?);
    let mut entries = Dir::read_from(&directory)?;
    if entries.all(|entry| entry.is_ok_and(|entry| [c".", c".."].contains(&entry.file_name()))) {
        fchown(&directory, Some(metadata.uid()), Some(metadata.gid()))?;
        directory.sync_all()?;
    }
    Ok(())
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
        // Root's umask must not lock out the owner of the directory. Some volumes refuse the change.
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

fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[test]
fn a_link_or_an_existing_file_or_directory_inherits_no_owner() {
    let directory = tempfile::tempdir().unwrap();
    let [parent, target, link, filled] =
        ["bank", "target", "bank/link", "bank/filled"].map(|name| directory.path().join(name));
    [&target, &filled.join("content")].into_iter().try_for_each(fs::create_dir_all).unwrap();
    std::os::unix::fs::symlink(&target, &link).unwrap();
    // Only root can do this, and only root can then make the mistake.
    let _ = std::os::unix::fs::chown(parent, Some(65534), None);
    let _ = inherit_owner(&link);
    inherit_owner(&filled).unwrap();
    prepare_state_file(&link);
    prepare_state_file(&filled);
    for path in [target, filled] {
        assert_eq!(path.metadata().unwrap().uid(), rustix::process::geteuid().as_raw());
    }
}

#[test]
fn root_opens_no_link_of_another_user() {
    let directory = tempfile::tempdir().unwrap();
    let [target, link] = ["target", "link"].map(|name| directory.path().join(name));
    fs::write(&target, "content").unwrap();
    std::os::unix::fs::symlink(&target, &link).unwrap();
    open_state_file(&link).unwrap();
    let is_root = std::os::unix::fs::chown(directory.path(), Some(65534), None).is_ok()
        && rustix::process::geteuid().is_root();
    assert_eq!(open_state_file(&link).is_err(), is_root);
    assert_eq!(open_state_file(&target).unwrap().metadata().unwrap().len(), 7);
}
