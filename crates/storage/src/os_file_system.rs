//! The operating system's implementation of [`FileSystem`].

use std::{
    fs, io,
    num::NonZeroU64,
    os::{
        fd::{AsFd, BorrowedFd},
        unix::fs::{DirEntryExt, FileExt, MetadataExt},
    },
    path::{Path, PathBuf},
    sync::Arc,
};

use rustix::{
    fs::{Advice, AtFlags, CWD, Dir, OFlags, StatxAttributes, StatxFlags},
    io::Errno,
};

use crate::file_system::{FileSystem, Lock, Mode, RawFile};

const FILE_MODE: rustix::fs::Mode = rustix::fs::Mode::from_raw_mode(0o600);

#[derive(Default)]
pub struct OsFileSystem {
    /// Paths below this one resolve through its descriptor, so they keep their meaning after a rename.
    locked_directory: Option<(PathBuf, fs::File)>,
}

impl OsFileSystem {
    /// Returns the arguments of an `*at` system call for `path`.
    fn resolve_path<'a>(&'a self, path: &'a Path) -> (BorrowedFd<'a>, &'a Path) {
        let Some((root_path, root)) = &self.locked_directory else { return (CWD, path) };
        match path.strip_prefix(root_path) {
            Ok(relative) if relative.as_os_str().is_empty() => (root.as_fd(), Path::new(".")),
            Ok(relative) => (root.as_fd(), relative),
            Err(_) => (CWD, path),
        }
    }

    fn open_path(&self, path: &Path, flags: OFlags) -> Result<fs::File, Errno> {
        let (directory, path) = self.resolve_path(path);
        let open = || rustix::fs::openat(directory, path, flags | OFlags::CLOEXEC, FILE_MODE);
        rustix::io::retry_on_intr(open).map(Into::into)
    }

    fn unlink_path(&self, path: &Path, flags: AtFlags) -> Result<(), Errno> {
        let (directory, path) = self.resolve_path(path);
        rustix::fs::unlinkat(directory, path, flags)
    }
}

struct OsLock(fs::File);

impl Drop for OsLock {
    // Closing is not enough: a child process shares the descriptor between fork and exec.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

impl FileSystem for OsFileSystem {
    fn open(&self, path: &Path, mode: Mode) -> io::Result<Box<dyn RawFile>> {
        let flags = match mode {
            Mode::Read => OFlags::RDONLY,
            Mode::Write => OFlags::RDWR | OFlags::CREATE,
            Mode::DirectRead => OFlags::RDONLY | OFlags::DIRECT,
            Mode::DurableWrite => OFlags::RDWR | OFlags::DIRECT | OFlags::DSYNC,
        };
        Ok(Box::new(match self.open_path(path, flags) {
            // The file system has no O_DIRECT. O_DSYNC alone gives the same durability.
            Err(Errno::INVAL) => self.open_path(path, flags - OFlags::DIRECT)?,
            result => result?,
        }))
    }

    fn list(&self, directory: &Path) -> io::Result<Vec<String>> {
        let entries = Dir::new(self.open_path(directory, OFlags::DIRECTORY)?)?;
        let mut names = entries
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.retain(|name| name != "." && name != "..");
        Ok(names)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let (directory, path) = self.resolve_path(path);
        Ok(rustix::fs::mkdirat(directory, path, rustix::fs::Mode::RWXU)?)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.open_path(path, OFlags::DIRECTORY)?.sync_all()
    }

    fn rename(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let (source_directory, source) = self.resolve_path(source);
        let (destination_directory, destination) = self.resolve_path(destination);
        Ok(rustix::fs::renameat(source_directory, source, destination_directory, destination)?)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        Ok(self.unlink_path(path, AtFlags::empty())?)
    }

    fn remove_tree(&self, path: &Path) -> io::Result<()> {
        match self.unlink_path(path, AtFlags::empty()) {
            Err(Errno::ISDIR) => {
                self.list(path)?.iter().try_for_each(|name| self.remove_tree(&path.join(name)))?;
                Ok(self.unlink_path(path, AtFlags::REMOVEDIR)?)
            }
            result => Ok(result?),
        }
    }

    fn get_free_bytes(&self, directory: &Path) -> io::Result<u64> {
        let statistics = rustix::fs::fstatvfs(self.open_path(directory, OFlags::PATH)?)?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }

    fn is_mount_point(&self, path: &Path) -> io::Result<bool> {
        is_mount_point(path)
    }

    fn lock_directory(&self, path: &Path) -> io::Result<(Arc<dyn FileSystem>, Lock)> {
        let directory = self.open_path(path, OFlags::DIRECTORY)?;
        directory.try_lock()?;
        let file_system = Self { locked_directory: Some((path.into(), directory.try_clone()?)) };
        Ok((Arc::new(file_system), Box::new(OsLock(directory))))
    }
}

/// Returns true if a mount covers `path` with another directory. systemd's `ReadWritePaths=` mounts a directory on
/// itself, with or without its volume, so that mount does not count.
pub fn is_mount_point(path: &Path) -> io::Result<bool> {
    let path = path.canonicalize()?;
    let status = rustix::fs::statx(CWD, &path, AtFlags::empty(), StatxFlags::empty())?;
    let is_mount_root = status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT);
    let (Some(parent), Some(name), true) = (path.parent(), path.file_name(), is_mount_root) else {
        return Ok(false);
    };
    let metadata = path.metadata()?;
    if metadata.dev() != parent.metadata()?.dev() {
        return Ok(true);
    }
    // A listing has the inode of the covered directory.
    let entries = fs::read_dir(parent)?.collect::<io::Result<Vec<_>>>()?;
    Ok(entries.iter().any(|entry| entry.file_name() == name && entry.ino() != metadata.ino()))
}

impl RawFile for fs::File {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn is_deleted(&self) -> io::Result<bool> {
        Ok(self.metadata()?.nlink() == 0)
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    // Linux starts the writeback of dirty pages for this advice, and does not wait for it.
    fn start_writeback(&self, offset: u64, length: u64) {
        let _ = rustix::fs::fadvise(self, offset, NonZeroU64::new(length), Advice::DontNeed);
    }

    fn prefetch(&self, offset: u64, length: u64) {
        let _ = rustix::fs::fadvise(self, offset, NonZeroU64::new(length), Advice::WillNeed);
    }
}
