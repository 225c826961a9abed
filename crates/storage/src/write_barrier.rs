//! Lets a backup wait for the log records that a running node holds only in memory.
//!
//! The node has a shared lock on the log's directory while any exist. A lock needs no disk, and ends with its process.

use std::{
    fs::{File, TryLockError},
    path::Path,
    thread,
    time::{Duration, Instant},
};

use meridel_replica::StoreError;

use crate::{StoreOptions, file_system::Directory, log::LOG_DIRECTORY, snapshot::Snapshot};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A busy node never unlocks. One group can be in progress and one queued, and the third has the remaining records.
const SUFFICIENT_GROUP_COUNT: usize = 3;

pub struct WriteBarrier {
    directory: File,
    is_locked: bool,
}

impl WriteBarrier {
    pub fn open(data_directory: &Path) -> Result<Self, StoreError> {
        let path = data_directory.join(LOG_DIRECTORY);
        let directory = File::open(&path)
            .map_err(|error| StoreError::Failed(format!("cannot open {}: {error}", path.display())))?;
        Ok(Self { directory, is_locked: false })
    }

    /// Never blocks. If a backup's probe has the lock, that backup has stopped waiting, and the next call tries again.
    pub fn set_locked(&mut self, is_locked: bool) {
        self.is_locked = match (self.is_locked, is_locked) {
            (false, true) => self.directory.try_lock_shared().is_ok(),
            (true, false) => self.directory.unlock().is_err(),
            _ => is_locked,
        };
    }
}

/// Returns true once the node of `data_directory`, if one runs, has written the records that it held at the call, and
/// false after `timeout`.
pub fn wait_for_log_writes(data_directory: &Path, timeout: Duration) -> Result<bool, StoreError> {
    // The caller's own read reports a missing log.
    let Ok(barrier) = WriteBarrier::open(data_directory) else { return Ok(true) };
    let (root, deadline) = (Directory::from_os_path(data_directory)?, Instant::now() + timeout);
    let mut log_ends = Vec::new();
    while matches!(barrier.directory.try_lock(), Err(TryLockError::WouldBlock)) {
        log_ends.push(Snapshot::take(&root, &StoreOptions::default())?.log.last_group.end);
        log_ends.dedup();
        if log_ends.len() > SUFFICIENT_GROUP_COUNT {
            break;
        }
        if Instant::now() >= deadline {
            return Ok(false);
        }
        thread::sleep(POLL_INTERVAL);
    }
    Ok(true)
}

#[cfg(test)]
mod tests {
    use meridel_replica::WriteAheadLog;
    use meridel_types::{BankId, Hash};

    use super::*;
    use crate::{DiskStore, read_store_summary};

    #[test]
    fn the_wait_lasts_until_an_idle_or_busy_store_has_written_its_records() {
        for is_busy in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let (path, bank) = (directory.path(), BankId::from_devnet_index(0));
            let (mut store, _) =
                DiskStore::open(path, Hash::ZERO, bank, StoreOptions::default(), drop).unwrap();
            store.append_record(vec![1]).unwrap();
            store.write_overdue_records().unwrap();
            let is_written =
                || read_store_summary(path, &StoreOptions::default()).unwrap().log_record_count > 0;
            assert!(!wait_for_log_writes(path, POLL_INTERVAL).unwrap() || is_written());
            thread::scope(|scope| {
                let waiter = scope
                    .spawn(|| wait_for_log_writes(path, Duration::from_secs(60)).unwrap() && is_written());
                while !waiter.is_finished() {
                    if is_busy {
                        store.append_record(vec![2]).unwrap();
                    }
                    store.write_overdue_records().unwrap();
                    thread::sleep(Duration::from_millis(1));
                }
                assert!(waiter.join().unwrap(), "is_busy is {is_busy}");
            });
        }
    }
}
