//! A consistent copy of a journal that is in use, as a new state directory.

use std::{
    cell::RefCell,
    fs::{self, File},
    path::{Path, PathBuf},
    sync::Arc,
    time::UNIX_EPOCH,
};

use anyhow::{Context, Result, ensure};
use meridel_types::encode;
use rusqlite::{Connection, OpenFlags, config::DbConfig};
use serde::Serialize;

use super::{
    JOURNAL_VERSION, Journal,
    database::{CommitCounter, DAMAGE_SETTINGS, LOCK_TIMEOUT},
    keys::{Table, get_final_number},
    legacy_records,
    lost_signatures::mark_lost_signatures,
    pending::{Event, apply_to_all},
    records::Records,
    store::{self, Files, Limits, Store},
};

/// An empty file beside the journal, whose modification time is that of the last backup.
const MARKER_EXTENSION: &str = "backup-time";
const STAGING_PREFIX: &str = ".meridel-backup-";
const STAGING_LOCK_NAME: &str = "lock";

#[derive(Serialize)]
pub struct BackupSummary {
    pub bytes: u64,
    pub pending_payments: usize,
}

pub(crate) fn find_backup_time_s(journal_path: &Path) -> Option<u64> {
    let time = fs::metadata(journal_path.with_extension(MARKER_EXTENSION)).ok()?.modified().ok()?;
    Some(time.duration_since(UNIX_EPOCH).ok()?.as_secs())
}

/// Returns the size of the journal's files.
pub(crate) fn measure_journal_bytes(journal_path: &Path) -> u64 {
    Files::new(journal_path).measure_bytes()
}

/// The directory in which a backup is written until it is complete.
pub(crate) struct Staging {
    path: PathBuf,
    /// Shows later backups that this one is still running.
    _lock: File,
}

impl Staging {
    /// Also removes the directories of backups that were killed.
    pub fn create(output_directory: &Path) -> Result<Self> {
        ensure!(!output_directory.exists(), "{} exists; name a new directory", output_directory.display());
        let output_path = std::path::absolute(output_directory)?;
        let parent = output_path.parent().context("the output directory has no parent")?;
        let create = || {
            for entry in fs::read_dir(parent)?.flatten() {
                let open_lock = || File::options().write(true).open(entry.path().join(STAGING_LOCK_NAME));
                if entry.file_name().to_string_lossy().starts_with(STAGING_PREFIX)
                    && open_lock().is_ok_and(|lock| lock.try_lock().is_ok())
                {
                    let _ = fs::remove_dir_all(entry.path());
                }
            }
            let directory = tempfile::Builder::new().prefix(STAGING_PREFIX).tempdir_in(parent)?;
            let lock = tempfile::NamedTempFile::new_in(directory.path())?;
            lock.as_file().lock()?;
            let lock = lock.persist(directory.path().join(STAGING_LOCK_NAME))?;
            anyhow::Ok(Self { path: directory.keep(), _lock: lock })
        };
        create().with_context(|| format!("cannot write to {}", parent.display()))
    }

    /// Returns the directory that becomes the backup.
    pub fn get_state_path(&self) -> PathBuf {
        self.path.join("state")
    }
}

impl Drop for Staging {
    fn drop(&mut self) {
        // A copy that is still running can create no further file once its directory is renamed.
        let _ = fs::rename(self.get_state_path(), self.path.join("interrupted"));
        let _ = fs::remove_dir_all(&self.path);
    }
}

impl Journal {
    /// `state` is from [`Staging`]. It becomes `output_directory` once the copy is verified and durable.
    pub(crate) fn create_backup(
        path: &Path,
        state: PathBuf,
        output_directory: &Path,
    ) -> Result<BackupSummary> {
        ensure!(path.exists(), "there is no journal {}", path.display());
        let output_path = std::path::absolute(output_directory)?;
        let parent = output_path.parent().context("the output directory has no parent")?;
        let chain_directory = path.parent().context("the journal has no directory")?;
        let copy_directory = state.join(chain_directory.file_name().unwrap_or_default());
        meridel_keystore::create_private_directory(&copy_directory)?;
        let summary = copy_journal(path, &copy_directory.join(path.file_name().unwrap_or_default()))
            .with_context(|| format!("cannot back up the journal {}", path.display()))?;
        meridel_client::copy_verified_state(chain_directory, &copy_directory).with_context(|| {
            format!("cannot back up the epochs and members in {}", chain_directory.display())
        })?;
        [&copy_directory, &state].into_iter().try_for_each(|path| File::open(path)?.sync_all())?;
        fs::rename(&state, &output_path)?;
        File::open(parent)?.sync_all()?;
        let marker_path = path.with_extension(MARKER_EXTENSION);
        File::options()
            .create(true)
            .append(true)
            .open(&marker_path)
            .with_context(|| {
                format!("the backup is complete, but {} cannot record its time", marker_path.display())
            })?
            .set_modified(std::time::SystemTime::now())?;
        Ok(summary)
    }
}

fn copy_journal(path: &Path, copy_path: &Path) -> Result<BackupSummary> {
    let source = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
    source.busy_timeout(LOCK_TIMEOUT)?;
    // As the last connection, it would delete the log of a killed gateway without `restart_log`.
    let has_log = Files::new(path).build_path("-wal").exists();
    source.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, has_log)?;
    let version: u32 = source.pragma_query_value(None, "user_version", |row| row.get(0))?;
    // The copy keeps its version, so the release that wrote the journal can restore it.
    ensure!(
        (3..=JOURNAL_VERSION).contains(&version),
        "its version is {version}, expected 3 to {JOURNAL_VERSION}"
    );
    let (counter, files, copy_files) = (CommitCounter::open(path)?, Files::new(path), Files::new(copy_path));
    let expected_count = counter.run_locked(|| counter.read_count())?;
    let pin = files.pin_files()?;
    // It reads one snapshot, which in WAL mode blocks no writer.
    source.execute("VACUUM INTO ?", [copy_path.to_str().context("the output path is not UTF-8")?])?;
    let copy = Connection::open(copy_path)?;
    copy.execute_batch(&format!("{DAMAGE_SETTINGS} BEGIN"))?;
    let (pending_payments, count) = if legacy_records::exists(&copy)? {
        complete_legacy_copy(&copy, expected_count)?
    } else {
        store::copy_files(&copy, &files, &copy_files)?;
        complete_copy(&copy, &copy_files, expected_count)?
    };
    drop((pin, source));
    copy.execute_batch("COMMIT")?;
    drop(copy);
    CommitCounter::open(copy_path)?.write_count(count)?;
    File::open(copy_path)?.sync_all()?;
    Ok(BackupSummary { bytes: copy_files.measure_bytes(), pending_payments })
}

/// Verifies the copy and suspends its pending payments, since any of them may be withdrawn after the backup.
/// Returns their number, and that of the commits.
fn complete_copy(copy: &Connection, files: &Files, expected_count: u64) -> Result<(usize, u64)> {
    let limits = Limits { memtable_bytes: usize::MAX, ..Limits::default() };
    let mut store = Store::new(files.clone(), limits, Arc::new(|| ()));
    store.refresh(copy)?;
    CommitCounter::check_count(store.get_commit_count(), expected_count)?;
    store.visit_prefix(copy, &Table::Requests.build_key(&[]), |_, _| Ok(()))?;
    let store = RefCell::new(store);
    let records = Records::new(copy, &store);
    let pending_count = apply_to_all(records, &Event::Restore)?;
    mark_lost_signatures(records)?;
    let mut store = store.into_inner();
    store.write_changes(copy).map(|()| (pending_count, store.get_commit_count()))
}

/// Like [`complete_copy`], with the records that the release of the journal writes for that.
fn complete_legacy_copy(copy: &Connection, expected_count: u64) -> Result<(usize, u64)> {
    let mut sequences = Vec::new();
    legacy_records::visit_prefix(copy, &[], |key, _| {
        sequences.extend((key[0] == Table::Pending as u8).then(|| get_final_number(key)));
        Ok(())
    })?;
    let count = legacy_records::read_commit_count(copy)?;
    CommitCounter::check_count(count, expected_count)?;
    for &sequence in &sequences {
        legacy_records::put_value(copy, &Table::Suspended.build_number_key(sequence, &[]), &[])?;
    }
    legacy_records::put_value(copy, &Table::LostSignatures.build_key(&[]), &encode(&None::<u64>))?;
    Ok((sequences.len(), count))
}

#[cfg(test)]
mod tests {
    use super::{super::database::Database, *};

    #[tokio::test]
    async fn backup_keeps_the_log_of_a_killed_gateway() {
        let [running, killed, backup] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let [path, killed_path, backup_path] =
            [&running, &killed, &backup].map(|directory| directory.path().join("journal.sqlite"));
        let (database, _exit) =
            Database::open(&path, JOURNAL_VERSION, None, Limits::default(), |_, _| Ok(())).unwrap();
        let put_value = |records: Records| records.put_value(&Table::NextSequence.build_key(&[]), &1u64);
        database.run_operation(put_value).await.unwrap();
        for extension in ["sqlite", "sqlite-wal", "sqlite-commits"] {
            fs::copy(path.with_extension(extension), killed_path.with_extension(extension)).unwrap();
        }
        let read_log = || fs::read(killed_path.with_extension("sqlite-wal")).ok();
        let expected = read_log().filter(|log| !log.is_empty()).unwrap();
        copy_journal(&killed_path, &backup_path).unwrap();
        assert!(read_log() == Some(expected), "the backup has changed or deleted the log");
    }
}
