//! File locks with a timeout, since a holder may be paused.

use std::{
    fs::{File, TryLockError},
    io,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};

pub(super) const POLL_INTERVAL: Duration = Duration::from_micros(500);
/// The time that a killed gateway gets to release its lock.
const GATEWAY_LOCK_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
#[error("it is locked by another process")]
pub(super) struct LockTimeout;

/// Returns false if another process holds the lock for the whole `timeout`.
pub(super) fn try_lock_file(file: &File, timeout: Duration) -> io::Result<bool> {
    let deadline = Instant::now() + timeout;
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(true),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => thread::sleep(POLL_INTERVAL),
            Err(TryLockError::WouldBlock) => return Ok(false),
            Err(TryLockError::Error(error)) => return Err(error),
        }
    }
}

/// The gateway of every release holds it while it runs. A conversion needs it too, because an older
/// gateway reads the journal's version only at its start.
pub struct GatewayLock {
    _file: File,
}

impl GatewayLock {
    pub(crate) fn acquire(journal_path: &Path) -> Result<Self> {
        let path = journal_path.with_extension("lock");
        meridel_keystore::create_state_directory(path.parent().unwrap_or(Path::new(".")))?;
        let file = File::options()
            .create(true)
            .append(true)
            .open(&path)
            .with_context(|| format!("cannot create {}", path.display()))?;
        let is_locked = try_lock_file(&file, GATEWAY_LOCK_TIMEOUT);
        let is_locked = is_locked.with_context(|| format!("cannot lock {}", path.display()))?;
        anyhow::ensure!(is_locked, "another process runs a gateway with {}", path.display());
        Ok(Self { _file: file })
    }

    pub(super) fn is_held(journal_path: &Path) -> bool {
        File::open(journal_path.with_extension("lock")).is_ok_and(|file| file.try_lock_shared().is_err())
    }
}
