//! Reading and writing the files that commands name.

use std::{
    fs::{File, Metadata, Permissions},
    io::{Read, Write},
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use rustix::{fs::XattrFlags, io::Errno};
use serde::{Serialize, de::DeserializeOwned};
use tempfile::NamedTempFile;

/// Ample for a receipt with 100,000 epoch links.
const MAX_DOCUMENT_BYTES: usize = 1 << 30;

/// Reads at most `limit` + 1 bytes, so that the caller can tell that the file is too large.
pub fn read_bounded(path: &Path, limit: usize) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(limit as u64 + 1).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {}", path.display()))?;
    Ok(bytes)
}

/// `kind` names the expected document in an error message.
pub fn read_json<T: DeserializeOwned>(path: &Path, kind: &str) -> Result<T> {
    let bytes = read_bounded(path, MAX_DOCUMENT_BYTES)?;
    ensure!(bytes.len() <= MAX_DOCUMENT_BYTES, "{} exceeds {MAX_DOCUMENT_BYTES} bytes", path.display());
    serde_json::from_slice(&bytes).with_context(|| format!("{} is not a valid {kind} file", path.display()))
}

pub fn check_version(path: &Path, version: u8, expected: u8) -> Result<()> {
    ensure!(version == expected, "{} has version {version}, expected {expected}", path.display());
    Ok(())
}

fn format_json(value: &impl Serialize) -> Result<Vec<u8>> {
    Ok((serde_json::to_string_pretty(value)? + "\n").into_bytes())
}

/// For a document that cannot be made again. Fails if `path` exists.
pub fn create_json(path: &Path, value: &impl Serialize) -> Result<()> {
    Ok(meridel_keystore::create_public_file(path, &format_json(value)?)?)
}

fn is_secret_file(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "key" || extension == "token")
}

fn get_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Also removes a list that `file` has inherited from its directory.
fn copy_access_control_list(file: &File, existing_path: &Path) -> Result<(), Errno> {
    const NAME: &str = "system.posix_acl_access";
    const MAX_ATTRIBUTE_BYTES: usize = 64 << 10;
    let mut list = vec![0; MAX_ATTRIBUTE_BYTES];
    match rustix::fs::getxattr(existing_path, NAME, &mut list[..]) {
        Ok(length) => rustix::fs::fsetxattr(file, NAME, &list[..length], XattrFlags::empty()),
        Err(Errno::NODATA) if rustix::fs::fgetxattr(file, NAME, &mut list[..]).is_ok() => {
            rustix::fs::fremovexattr(file, NAME)
        }
        Err(Errno::NODATA | Errno::NOTSUP) => Ok(()),
        Err(error) => Err(error),
    }
}

/// Only root can keep another user as the owner. If the group cannot be kept either, the new group gets no
/// more access than everybody had.
fn copy_permissions(file: &File, path: &Path, existing: &Metadata) -> std::io::Result<()> {
    let has_group = fchown(file, Some(existing.uid()), Some(existing.gid()))
        .or_else(|_| fchown(file, None, Some(existing.gid())))
        .is_ok()
        || file.metadata()?.gid() == existing.gid();
    copy_access_control_list(file, path)?;
    let mask = if has_group { 0o777 } else { 0o707 | (existing.mode() & 0o007) << 3 };
    // Some network file systems have one fixed mode, and refuse any change.
    if file.metadata()?.mode() & 0o777 == existing.mode() & mask {
        return Ok(());
    }
    file.set_permissions(Permissions::from_mode(existing.mode() & mask))
}

/// A file that appears, or replaces its predecessor, only once it is complete.
/// Opening it before the work reveals an unusable path while nothing has happened yet.
pub struct OutputFile {
    path: PathBuf,
    temporary: NamedTempFile,
}

impl OutputFile {
    pub fn open(path: &Path) -> Result<Self> {
        let existing = path.symlink_metadata().ok();
        ensure!(
            existing.as_ref().is_none_or(Metadata::is_file),
            "cannot write {}: it is not a regular file",
            path.display()
        );
        ensure!(
            existing.is_none() || !is_secret_file(path),
            "cannot write {}: it holds a key or a token, and is not overwritten",
            path.display()
        );
        // Replacing a file must not make it readable by more users.
        let temporary = tempfile::Builder::new()
            .permissions(Permissions::from_mode(if existing.is_some() { 0o600 } else { 0o666 }))
            .tempfile_in(get_directory(path))
            .and_then(|file| {
                existing
                    .map_or(Ok(()), |existing| copy_permissions(file.as_file(), path, &existing))
                    .map(|()| file)
            })
            .with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Self { path: path.into(), temporary })
    }

    pub fn get_file(&self) -> &File {
        self.temporary.as_file()
    }

    pub fn finish(self) -> Result<()> {
        let Self { path, temporary } = self;
        let persist = || {
            temporary.as_file().sync_all()?;
            temporary.persist(&path)?;
            File::open(get_directory(&path))?.sync_all()
        };
        persist().with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn write_bytes(self, bytes: &[u8]) -> Result<()> {
        self.get_file().write_all(bytes).with_context(|| format!("cannot write {}", self.path.display()))?;
        self.finish()
    }

    pub fn write_json(self, value: &impl Serialize) -> Result<()> {
        self.write_bytes(&format_json(value)?)
    }
}

#[test]
fn output_keeps_the_mode_and_group_of_the_file_that_it_replaces() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("statement.xml");
    std::fs::write(&path, "old").unwrap();
    // Only root may give a file a group that it is not in.
    let _ = std::os::unix::fs::chown(&path, None, Some(1));
    let expected_group = path.metadata().unwrap().gid();
    for mode in [0o666, 0o640, 0o400] {
        std::fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
        OutputFile::open(&path).unwrap().write_bytes(b"new").unwrap();
        let metadata = path.metadata().unwrap();
        assert_eq!((metadata.mode() & 0o777, metadata.gid()), (mode, expected_group));
    }
}

#[test]
fn output_keeps_the_access_control_list_of_the_file_that_it_replaces() {
    let file = NamedTempFile::new().unwrap();
    // Version 2, and a tag, permissions and id each for: user::rw-, user:0:rw-, group::---, mask::rw-, other::---.
    let words = [2, 0x6_0001, u32::MAX, 0x6_0002, 0, 0x04, u32::MAX, 0x6_0010, u32::MAX, 0x20, u32::MAX];
    let (name, expected) = ("system.posix_acl_access", words.map(u32::to_le_bytes).concat());
    match rustix::fs::setxattr(file.path(), name, &expected, rustix::fs::XattrFlags::empty()) {
        Err(rustix::io::Errno::NOTSUP) => return eprintln!("skipped: the temporary directory has no ACLs"),
        result => result.unwrap(),
    }
    OutputFile::open(file.path()).unwrap().write_bytes(b"new").unwrap();
    let mut actual = vec![0; expected.len()];
    rustix::fs::getxattr(file.path(), name, &mut actual[..]).unwrap();
    assert_eq!(actual, expected);
}
