//! A consistent copy of a journal that is in use, as a new state directory.

use std::{
    fs::{self, File},
    path::Path,
    time::UNIX_EPOCH,
};

use anyhow::{Context, Result, ensure};
use rusqlite::{Connection, OpenFlags};
use serde::Serialize;

use super::{
    JOURNAL_VERSION, Journal,
    commit_counter::CommitCounter,
    database::{DAMAGE_SETTINGS, LOCK_TIMEOUT},
    keys::{Table, get_final_number},
    lost_signatures::mark_lost_signatures,
    records::Records,
    restore::suspend_payment,
};

/// An empty file beside the journal, whose modification time is that of the last backup.
const MARKER_EXTENSION: &str = "backup-time";

#[derive(Serialize)]
pub struct BackupSummary {
    pub bytes: u64,
    pub pending_payments: usize,
}

pub(crate) fn find_backup_time_s(journal_path: &Path) -> Option<u64> {
    let time = fs::metadata(journal_path.with_extension(MARKER_EXTENSION)).ok()?.modified().ok()?;
    Some(time.duration_since(UNIX_EPOCH).ok()?.as_secs())
}

impl Journal {
    /// `output_directory` appears only once the copy is verified and durable.
    pub(crate) fn create_backup(path: &Path, output_directory: &Path) -> Result<BackupSummary> {
        ensure!(!output_directory.exists(), "{} exists; name a new directory", output_directory.display());
        ensure!(path.exists(), "there is no journal {}", path.display());
        let output_path = std::path::absolute(output_directory)?;
        let parent = output_path.parent().context("the output directory has no parent")?;
        let staging = tempfile::Builder::new().prefix(".meridel-backup-").tempdir_in(parent);
        let staging = staging.with_context(|| format!("cannot write to {}", parent.display()))?;
        let state = staging.path().join("state");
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
    let version: u32 = source.pragma_query_value(None, "user_version", |row| row.get(0))?;
    // The copy keeps its version, so the release that wrote the journal can restore it.
    ensure!(
        (3..=JOURNAL_VERSION).contains(&version),
        "its version is {version}, expected 3 to {JOURNAL_VERSION}"
    );
    let counter = CommitCounter::open(path)?;
    let expected_count = counter.run_locked(|| counter.read_count())?;
    // It reads one snapshot, which in WAL mode blocks no writer.
    source.execute("VACUUM INTO ?", [copy_path.to_str().context("the output path is not UTF-8")?])?;
    drop(source);

    let copy = Connection::open(copy_path)?;
    copy.execute_batch(&format!("{DAMAGE_SETTINGS} BEGIN"))?;
    let cache = Default::default();
    let records = Records(&copy, &cache);
    records.verify_all()?;
    let count = records.find_value(&Table::CommitCount.build_key(&[]))?.unwrap_or(0u64);
    ensure!(count >= expected_count, "it holds {count} of {expected_count} commits, so a file is damaged");
    // Any of them may be withdrawn after the backup, so a restored gateway must not pay them by itself.
    let pending = records.list_prefix::<(String, Option<u64>)>(&Table::Pending.build_key(&[]))?;
    for (key, _) in &pending {
        suspend_payment(records, get_final_number(key))?;
    }
    mark_lost_signatures(records)?;
    records.write_changes()?;
    copy.execute_batch("COMMIT")?;
    drop(copy);
    CommitCounter::open(copy_path)?.write_count(count)?;
    let file = File::open(copy_path)?;
    file.sync_all()?;
    Ok(BackupSummary { bytes: file.metadata()?.len(), pending_payments: pending.len() })
}
