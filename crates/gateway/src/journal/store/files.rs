//! The names of the runs and value files beside the database, and the deletion of those that are unused.

use std::{
    collections::HashSet,
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use meridel_types::Nonce;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum FileKind {
    Run,
    /// A value file has the id of the run that was written with it, and usually outlives that.
    Values,
}

impl FileKind {
    fn get_infix(self) -> &'static str {
        match self {
            Self::Run => "-run-",
            Self::Values => "-values-",
        }
    }

    /// Returns the id in the addresses of the file's blocks.
    pub fn get_block_file_id(self, id: u64) -> u64 {
        id << 1 | self as u64
    }
}

/// The path of the database, with which the name of every other file starts.
#[derive(Clone)]
pub struct Files(Arc<Path>);

/// An empty run file. Its lock keeps both files of its id from being deleted as unused.
pub struct NewRunFile {
    pub id: u64,
    pub file: File,
}

impl Files {
    pub fn new(database_path: &Path) -> Self {
        Self(database_path.into())
    }

    pub fn get_database_path(&self) -> &Path {
        &self.0
    }

    fn get_directory(&self) -> &Path {
        self.0.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
    }

    pub fn build_path(&self, suffix: &str) -> PathBuf {
        let mut path = self.0.as_os_str().to_owned();
        path.push(suffix);
        path.into()
    }

    fn build_file_path(&self, kind: FileKind, id: u64) -> PathBuf {
        self.build_path(&format!("{}{id:016x}", kind.get_infix()))
    }

    pub fn open_file(&self, kind: FileKind, id: u64) -> Result<File> {
        let path = self.build_file_path(kind, id);
        File::open(&path).map_err(|error| {
            let state = if error.kind() == io::ErrorKind::NotFound {
                "is damaged or missing"
            } else {
                "cannot be opened"
            };
            anyhow::Error::from(error).context(format!("its file {} {state}", path.display()))
        })
    }

    pub fn create_file(&self, kind: FileKind, id: u64) -> Result<File> {
        let path = self.build_file_path(kind, id);
        File::create_new(&path).with_context(|| format!("cannot create {}", path.display()))
    }

    /// Call it within a write transaction, which excludes [`Self::list_unused_paths`] in other processes.
    pub fn create_run_file(&self) -> Result<NewRunFile> {
        let id = u128::from_le_bytes(Nonce::generate().0) as u64 >> 1;
        let file = self.create_file(FileKind::Run, id)?;
        file.lock()?;
        Ok(NewRunFile { id, file })
    }

    pub fn sync_directory(&self) -> io::Result<()> {
        File::open(self.get_directory())?.sync_all()
    }

    pub fn list_files(&self) -> io::Result<Vec<(FileKind, u64)>> {
        let database_name = self.0.file_name().unwrap_or_default().to_string_lossy();
        let mut files = Vec::new();
        for entry in fs::read_dir(self.get_directory())? {
            let name = entry?.file_name();
            let parse_name = |kind: FileKind| {
                let id = name.to_str()?.strip_prefix(&*database_name)?.strip_prefix(kind.get_infix())?;
                Some((kind, u64::from_str_radix(id, 16).ok()?))
            };
            files.extend(parse_name(FileKind::Run).or_else(|| parse_name(FileKind::Values)));
        }
        Ok(files)
    }

    /// Returns the files that are neither in `used` nor being written. No later manifest can name them.
    pub fn list_unused_paths(&self, used: &HashSet<(FileKind, u64)>) -> io::Result<Vec<PathBuf>> {
        let is_being_written = |id| match File::open(self.build_file_path(FileKind::Run, id)) {
            Ok(file) => file.try_lock().is_err(),
            Err(error) => error.kind() != io::ErrorKind::NotFound,
        };
        let unused =
            self.list_files()?.into_iter().filter(|file| !used.contains(file) && !is_being_written(file.1));
        Ok(unused.map(|(kind, id)| self.build_file_path(kind, id)).collect())
    }

    /// Returns the total size of the database, its write-ahead log, the runs and the value files.
    pub fn measure_bytes(&self) -> u64 {
        let paths = self.list_files().into_iter().flatten().map(|(kind, id)| self.build_file_path(kind, id));
        let paths = paths.chain(["", "-wal"].map(|suffix| self.build_path(suffix)));
        paths.filter_map(|path| path.metadata().ok()).map(|metadata| metadata.len()).sum()
    }

    /// Opens SQLite's write-ahead log, which exists while any connection is open. SQLite does not lock it.
    pub fn open_write_ahead_log(&self) -> io::Result<File> {
        File::open(self.build_path("-wal"))
    }

    /// Returns `None` for a backup, and for a new journal, until a process has opened it for writing.
    fn find_pin_file(&self) -> io::Result<Option<File>> {
        match self.open_write_ahead_log() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        }
    }

    /// Keeps every process from deleting a file until the result is dropped. A connection must be open.
    pub fn pin_files(&self) -> io::Result<Option<File>> {
        self.find_pin_file()?.map(|file| file.lock_shared().map(|()| file)).transpose()
    }

    /// Returns false if the files are pinned.
    pub fn remove_files(&self, paths: &[PathBuf]) -> io::Result<bool> {
        // The lock ends at once, since a pin that is taken from now on reads a manifest without these files.
        match self.find_pin_file()?.map_or(Ok(()), |file| file.try_lock()) {
            Err(TryLockError::WouldBlock) => return Ok(false),
            result => result?,
        }
        for path in paths {
            match fs::remove_file(path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result?,
            }
        }
        Ok(true)
    }
}
