//! Every system call of the store, behind an interface that tests replace to inject faults.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use crate::{
    error::{Error, Result},
    os_file_system::OsFileSystem,
};

/// The alignment of the offset, length and address of a direct read or write.
pub const BLOCK_BYTES: usize = 4096;
pub const TEMPORARY_NAME: &str = "temporary";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    Read,
    /// Reads and writes. Creates the file if it is missing.
    Write,
    /// Reads aligned blocks from the device.
    DirectRead,
    /// Writes aligned blocks of an existing file. A write is durable when it returns.
    DurableWrite,
}

pub trait FileSystem: Send + Sync {
    fn open(&self, path: &Path, mode: Mode) -> io::Result<Box<dyn RawFile>>;
    fn list(&self, directory: &Path) -> io::Result<Vec<String>>;
    fn create_directory(&self, path: &Path) -> io::Result<()>;
    fn sync_directory(&self, path: &Path) -> io::Result<()>;
    fn rename(&self, source: &Path, destination: &Path) -> io::Result<()>;
    fn remove(&self, path: &Path) -> io::Result<()>;
    fn remove_tree(&self, directory: &Path) -> io::Result<()>;
    fn get_free_bytes(&self, directory: &Path) -> io::Result<u64>;
    fn is_mount_point(&self, path: &Path) -> io::Result<bool>;
    /// Fails with `WouldBlock` while the lock of an earlier call is alive. In the returned file system, `path` leads to
    /// the locked directory even after a rename.
    fn lock_directory(&self, path: &Path) -> io::Result<(Arc<dyn FileSystem>, Lock)>;
}

pub type Lock = Box<dyn Send + Sync>;

pub trait RawFile: Send + Sync {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    fn get_length(&self) -> io::Result<u64>;
    fn is_deleted(&self) -> io::Result<bool>;
    fn truncate(&self, length: u64) -> io::Result<()>;
    /// A hint that the range should go to the device now, so that a later sync is short.
    fn start_writeback(&self, _offset: u64, _length: u64) {}
    /// A hint that the range will be read soon.
    fn prefetch(&self, _offset: u64, _length: u64) {}
}

fn add_context<T>(result: io::Result<T>, action: &str, path: &Path) -> Result<T> {
    result.map_err(|error| Error::Io(format!("cannot {action} {}: {error}", path.display())))
}

fn allow_error<T>(result: io::Result<T>, kind: io::ErrorKind) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == kind => Ok(None),
        result => result.map(Some),
    }
}

/// An open file whose errors name its path.
#[derive(Clone)]
pub struct File {
    raw: Arc<dyn RawFile>,
    pub path: PathBuf,
}

impl File {
    /// Fills `buffer`, or returns false if the file is too short.
    pub fn try_read(&self, offset: u64, buffer: &mut [u8]) -> Result<bool> {
        let result = allow_error(self.raw.read(offset, buffer), io::ErrorKind::UnexpectedEof);
        Ok(add_context(result, "read", &self.path)?.is_some())
    }

    pub fn prefetch(&self, offset: u64, length: u64) {
        self.raw.prefetch(offset, length);
    }

    /// A hint that the next read of these synced bytes should come from the device.
    pub fn evict_range(&self, offset: u64, length: u64) {
        self.raw.start_writeback(offset, length);
    }

    pub fn write(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        add_context(self.raw.write(offset, bytes), "write", &self.path)
    }

    /// Writes without leaving a backlog of dirty pages, whose sync would delay the log's.
    pub fn write_through(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.write(offset, bytes)?;
        self.raw.start_writeback(offset, bytes.len() as u64);
        Ok(())
    }

    pub fn sync(&self) -> Result<()> {
        add_context(self.raw.sync(), "sync", &self.path)
    }

    pub fn get_length(&self) -> Result<u64> {
        add_context(self.raw.get_length(), "get the length of", &self.path)
    }

    pub fn is_deleted(&self) -> Result<bool> {
        add_context(self.raw.is_deleted(), "get the link count of", &self.path)
    }

    pub fn truncate(&self, length: u64) -> Result<()> {
        add_context(self.raw.truncate(length), "truncate", &self.path)
    }
}

/// A directory, which need not exist yet.
#[derive(Clone)]
pub struct Directory {
    file_system: Arc<dyn FileSystem>,
    pub path: PathBuf,
}

impl Directory {
    pub fn new(file_system: Arc<dyn FileSystem>, path: &Path) -> Result<Self> {
        Ok(Self { file_system, path: add_context(std::path::absolute(path), "resolve", path)? })
    }

    pub fn from_os_path(path: &Path) -> Result<Self> {
        Self::new(Arc::new(OsFileSystem::default()), path)
    }

    /// Returns the directory at `path` on the same file system.
    pub fn with_path(&self, path: &Path) -> Result<Self> {
        Self::new(self.file_system.clone(), path)
    }

    pub fn join(&self, name: &str) -> Self {
        Self { file_system: self.file_system.clone(), path: self.path.join(name) }
    }

    /// Creates the directory and its missing ancestors durably.
    pub fn create(&self) -> Result<()> {
        let Some(parent) = self.path.parent() else { return Ok(()) };
        let parent = self.with_path(parent)?;
        let mut result = self.file_system.create_directory(&self.path);
        if result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound) {
            parent.create()?;
            result = self.file_system.create_directory(&self.path);
        }
        match add_context(allow_error(result, io::ErrorKind::AlreadyExists), "create", &self.path)? {
            Some(()) => parent.sync(),
            None => Ok(()),
        }
    }

    /// Creates a missing directory only if its parent is a mount point. Any other parent may be, or lie beneath, a
    /// mount point that lacks its volume, and a later mount would hide the directory.
    pub fn create_on_mount_point(&self) -> Result<()> {
        if self.exists()? {
            return Ok(());
        }
        let parent = self.path.parent().unwrap_or(&self.path);
        let result = allow_error(self.file_system.is_mount_point(parent), io::ErrorKind::NotFound);
        if add_context(result, "inspect", parent)? == Some(true) {
            return self.create();
        }
        Err(Error::Io(format!(
            "{} is missing, and its parent is no mount point; mount its volume, and create it there if it is new",
            self.path.display()
        )))
    }

    /// Makes the directory's path durable, even if a process was killed while creating it.
    pub fn sync_ancestors(&self) -> Result<()> {
        use io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
        self.path.ancestors().skip(1).try_for_each(|path| match self.file_system.sync_directory(path) {
            // The store has created nothing in such a directory.
            Err(error) if matches!(error.kind(), InvalidInput | PermissionDenied | ReadOnlyFilesystem) => {
                Ok(())
            }
            result => add_context(result, "sync", path),
        })
    }

    /// Returns the locked directory, which never reaches another directory that is put at its path.
    pub fn lock(&self) -> Result<(Self, Lock)> {
        let result = allow_error(self.file_system.lock_directory(&self.path), io::ErrorKind::WouldBlock);
        let (file_system, lock) = add_context(result, "lock", &self.path)?.ok_or_else(|| {
            Error::Failed(format!("the data directory {} is in use by another process", self.path.display()))
        })?;
        Ok((Self { file_system, path: self.path.clone() }, lock))
    }

    pub fn sync(&self) -> Result<()> {
        add_context(self.file_system.sync_directory(&self.path), "sync", &self.path)
    }

    pub fn exists(&self) -> Result<bool> {
        let names = allow_error(self.file_system.list(&self.path), io::ErrorKind::NotFound);
        Ok(add_context(names, "list", &self.path)?.is_some())
    }

    pub fn get_free_bytes(&self) -> Result<u64> {
        add_context(self.file_system.get_free_bytes(&self.path), "get the free space of", &self.path)
    }

    /// Removes the directory with its content, if it exists.
    pub fn remove_tree(&self) -> Result<()> {
        let result = allow_error(self.file_system.remove_tree(&self.path), io::ErrorKind::NotFound);
        add_context(result, "remove", &self.path).map(drop)
    }

    /// Returns the names in the directory, or none if it is missing.
    pub fn list(&self) -> Result<Vec<String>> {
        let names = allow_error(self.file_system.list(&self.path), io::ErrorKind::NotFound);
        Ok(add_context(names, "list", &self.path)?.unwrap_or_default())
    }

    /// Returns the sorted numbers of the files that [`format_numbered_name`] named.
    pub fn list_numbers(&self, prefix: &str) -> Result<Vec<u64>> {
        let parse = |name: &String| {
            let number = name.strip_prefix(prefix)?.strip_prefix('-')?.parse().ok()?;
            (format_numbered_name(prefix, number) == *name).then_some(number)
        };
        let mut numbers: Vec<u64> = self.list()?.iter().filter_map(parse).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }

    pub fn open(&self, name: &str, mode: Mode) -> Result<File> {
        let path = self.path.join(name);
        Ok(File { raw: add_context(self.file_system.open(&path, mode), "open", &path)?.into(), path })
    }

    /// Returns `None` if the file is missing.
    pub fn try_open(&self, name: &str, mode: Mode) -> Result<Option<File>> {
        let path = self.path.join(name);
        let raw = allow_error(self.file_system.open(&path, mode), io::ErrorKind::NotFound);
        Ok(add_context(raw, "open", &path)?.map(|raw| File { raw: raw.into(), path }))
    }

    pub fn create_file(&self, name: &str) -> Result<File> {
        let file = self.open(name, Mode::Write)?;
        if file.get_length()? > 0 {
            file.truncate(0)?;
        }
        Ok(file)
    }

    pub fn read_file(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let Some(file) = self.try_open(name, Mode::Read)? else { return Ok(None) };
        let mut bytes = vec![0; file.get_length()? as usize];
        Ok(file.try_read(0, &mut bytes)?.then_some(bytes))
    }

    /// A directory has one temporary file, so one thread at a time may use this.
    pub fn create_temporary_file(&self) -> Result<File> {
        self.create_file(TEMPORARY_NAME)
    }

    /// Makes the temporary file durable under `name`, and replaces any file there atomically.
    pub fn persist_temporary_file(&self, file: &File, name: &str) -> Result<()> {
        file.sync()?;
        self.rename(TEMPORARY_NAME, self, name)?;
        self.sync()
    }

    pub fn replace_file(&self, name: &str, write: impl FnOnce(&File) -> Result<()>) -> Result<()> {
        let file = self.create_temporary_file()?;
        write(&file)?;
        self.persist_temporary_file(&file, name)
    }

    pub fn rename(&self, name: &str, destination: &Self, new_name: &str) -> Result<()> {
        let path = self.path.join(name);
        add_context(self.file_system.rename(&path, &destination.path.join(new_name)), "rename", &path)
    }

    /// Removes a file if it exists.
    pub fn remove(&self, name: &str) -> Result<()> {
        let path = self.path.join(name);
        let result = allow_error(self.file_system.remove(&path), io::ErrorKind::NotFound);
        add_context(result, "remove", &path).map(drop)
    }
}

pub fn format_numbered_name(prefix: &str, number: u64) -> String {
    format!("{prefix}-{number:012}")
}

/// Reusable memory for direct reads and writes.
#[derive(Default)]
pub struct AlignedBuffer(Vec<u8>);

impl AlignedBuffer {
    /// Returns `length` bytes of arbitrary content, aligned to [`BLOCK_BYTES`].
    pub fn get_slice(&mut self, length: usize) -> &mut [u8] {
        if self.0.len() < length + BLOCK_BYTES {
            self.0.resize(length + BLOCK_BYTES, 0);
        }
        let offset = self.0.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        &mut self.0[offset..offset + length]
    }
}
