//! The number of commits, in a file beside the database.
//!
//! SQLite takes a damaged frame of its write-ahead log for the end of the log, and so drops every
//! later commit without an error. The database then has fewer commits than this file.

use std::{fs::File, os::unix::fs::FileExt, path::Path};

use anyhow::{Context, Result, ensure};
use meridel_types::{decode, encode};

use super::LOCK_TIMEOUT;
use crate::journal::locks::{LockTimeout, try_lock_file};

/// The count and its complement. They lie in one sector, so a write is atomic.
const CONTENT_LENGTH: usize = 16;

pub struct CommitCounter(File);

impl CommitCounter {
    pub fn open(database_path: &Path) -> Result<Self> {
        let path = &database_path.with_extension("sqlite-commits");
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path);
        Ok(Self(file.with_context(|| format!("cannot open {}", path.display()))?))
    }

    /// Writes a count of 0 to a new file.
    pub fn initialize_count(&self) -> Result<()> {
        if self.0.metadata()?.len() == 0 { self.write_count(0) } else { Ok(()) }
    }

    /// Excludes other processes from a commit until its count is written.
    pub fn run_locked<T>(&self, action: impl FnOnce() -> Result<T>) -> Result<T> {
        ensure!(try_lock_file(&self.0, LOCK_TIMEOUT)?, LockTimeout);
        let result = action();
        self.0.unlock()?;
        result
    }

    pub fn read_count(&self) -> Result<u64> {
        let mut content = [0; CONTENT_LENGTH];
        self.0.read_exact_at(&mut content, 0).context("its commit counter is damaged or missing")?;
        let (count, complement): (u64, u64) = decode(&content)?;
        ensure!(count == !complement, "its commit counter is damaged");
        Ok(count)
    }

    /// `expected_count` is from [`Self::read_count`].
    pub fn check_count(count: u64, expected_count: u64) -> Result<()> {
        ensure!(
            count >= expected_count,
            "it holds {count} of {expected_count} commits, so a file is damaged or missing, \
             and accepted payments may be lost"
        );
        Ok(())
    }

    pub fn write_count(&self, count: u64) -> Result<()> {
        self.0.write_all_at(&encode(&(count, !count)), 0)?;
        Ok(self.0.sync_data()?)
    }
}
