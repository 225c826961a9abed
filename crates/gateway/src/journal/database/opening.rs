//! Opens or creates the journal's files, and converts those of an earlier release in one transaction.

use std::{cell::RefCell, collections::HashSet, fs::File};

use anyhow::{Context, Result, ensure};
use rusqlite::{Connection, Transaction, TransactionBehavior};

use super::{CommitCounter, LOCK_TIMEOUT, StoredJournal, checkpoints::open_connection};
use crate::journal::{
    legacy_records,
    locks::{GatewayLock, LockTimeout, try_lock_file},
    records::Records,
    store::{Files, Store},
};

/// Earlier versions had plain tables and no commit counter.
const FIRST_COUNTER_VERSION: u32 = 2;
/// Freed space is zeroed, so that a request leaves nothing behind, and a damaged pointer reaches no old row.
pub const DAMAGE_SETTINGS: &str = "PRAGMA secure_delete = ON; PRAGMA cell_size_check = ON;";
/// The gateway starts its own checkpoints at half of `wal_autocheckpoint`. A backup delays both, and
/// `journal_size_limit` then returns the space.
const LOG_SETTINGS: &str = "PRAGMA synchronous = EXTRA; PRAGMA fullfsync = ON;
    PRAGMA cache_size = -65536; PRAGMA wal_autocheckpoint = 49152; PRAGMA journal_size_limit = 117440512;";
/// A database with this many free pages, as after a conversion, is rewritten if they are most of it.
const MIN_VACUUM_PAGE_COUNT: i64 = 16_384;

#[derive(Debug, thiserror::Error)]
#[error(
    "it has version {0}, and is not converted while an older gateway uses it; upgrade that gateway first"
)]
pub struct ConversionRefusal(u32);

pub struct OpenFiles {
    pub connection: Connection,
    pub counter: CommitCounter,
    pub store: RefCell<Store>,
}

pub fn open_files(
    files: &Files,
    mut store: Store,
    version: u32,
    has_gateway_lock: bool,
    initialize: impl FnOnce(Records, StoredJournal) -> Result<()>,
) -> Result<OpenFiles> {
    let path = files.get_database_path();
    // SQLite does not wait for its locks while it switches a new file to WAL mode.
    let directory = File::open(path.parent().context("the path has no directory")?)?;
    ensure!(try_lock_file(&directory, LOCK_TIMEOUT)?, LockTimeout);
    let counter = CommitCounter::open(path)?;
    let connection = open_connection(path)?;
    connection.busy_timeout(LOCK_TIMEOUT)?;
    let mode: String = connection.pragma_query_value(None, "journal_mode", |row| row.get(0))?;
    connection.execute_batch(&format!("{DAMAGE_SETTINGS} {LOG_SETTINGS}"))?;
    let stored_version = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
    ensure!(stored_version <= version, "its version is {stored_version}, expected at most {version}");
    let _lock = (!has_gateway_lock && (1..version).contains(&stored_version))
        .then(|| GatewayLock::acquire(path))
        .transpose()
        .context(ConversionRefusal(stored_version))?;
    store.prefetch(&connection);
    let store = RefCell::new(store);
    counter.run_locked(|| {
        let transaction = Transaction::new_unchecked(&connection, TransactionBehavior::Immediate)?;
        if stored_version < FIRST_COUNTER_VERSION {
            counter.initialize_count()?;
            directory.sync_all()?;
        }
        let expected_count = counter.read_count()?;
        let old_count = match legacy_records::exists(&connection)? {
            true => Some(legacy_records::read_commit_count(&connection)?),
            false => (stored_version < FIRST_COUNTER_VERSION).then_some(0),
        };
        // Such a journal names no run, so any run is from a conversion that has failed.
        let remove_runs = || files.remove_files(&files.list_unused_paths(&HashSet::new())?);
        if let Some(count) = old_count {
            CommitCounter::check_count(count, expected_count)?;
            remove_runs()?;
        }
        let update = || {
            let mut borrowed = store.borrow_mut();
            if let Some(count) = old_count {
                borrowed.create_tables(&connection, count)?;
                legacy_records::move_records(&connection, &mut borrowed)?;
            } else {
                borrowed.refresh(&connection)?;
                require_counted_commits(&mut borrowed, expected_count)?;
            }
            if stored_version < version {
                connection.pragma_update(None, "user_version", version)?;
                borrowed.require_row();
            }
            drop(borrowed);
            let stored =
                StoredJournal { version: stored_version, is_backup: stored_version > 0 && mode != "wal" };
            initialize(Records::new(&connection, &store), stored)?;
            store.borrow_mut().write_changes(&connection)
        };
        update().inspect_err(|_| _ = old_count.map(|_| remove_runs()))?;
        transaction.commit()?;
        let count = store.borrow().get_commit_count();
        if count > expected_count {
            counter.write_count(count)?;
        }
        if let Err(error) = release_free_pages(&connection) {
            tracing::warn!(%error, "cannot shrink the journal");
        }
        Ok(())
    })?;
    // A backup is known by its mode, so that changes only once `initialize` has committed.
    enable_write_ahead_log(&connection)?;
    // From here on the syncer syncs the write-ahead log, and SQLite only for its checkpoints.
    connection.pragma_update(None, "synchronous", "NORMAL")?;
    directory.sync_all()?;
    Ok(OpenFiles { connection, counter, store })
}

/// Fails if a commit is lost. A commit above `expected_count` is from a process that may have died before its
/// sync. Only a transaction that writes is synced, and nothing may be answered from that commit before.
pub fn require_counted_commits(store: &mut Store, expected_count: u64) -> Result<()> {
    CommitCounter::check_count(store.get_commit_count(), expected_count)?;
    if store.get_commit_count() > expected_count {
        store.require_row();
    }
    Ok(())
}

fn enable_write_ahead_log(connection: &Connection) -> rusqlite::Result<()> {
    // The change commits after its row, so only a statement that runs to its end reports a full disk.
    // The read then creates the log's file.
    for query in ["PRAGMA journal_mode = WAL", "PRAGMA user_version"] {
        connection.prepare(query)?.query_map([], |_| Ok(()))?.try_for_each(|row| row)?;
    }
    Ok(())
}

fn release_free_pages(connection: &Connection) -> rusqlite::Result<()> {
    let read_count = |name| connection.pragma_query_value(None, name, |row| row.get::<_, i64>(0));
    if read_count("freelist_count")? >= MIN_VACUUM_PAGE_COUNT.max(read_count("page_count")? / 10 * 9) {
        connection.execute_batch("VACUUM; PRAGMA wal_checkpoint(PASSIVE)")?;
    }
    Ok(())
}
