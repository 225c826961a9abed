//! SQLite on a thread of its own, with group commit.

use std::{
    cell::RefCell,
    fs::File,
    path::Path,
    sync::mpsc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use meridel_types::{Error, ErrorCode};
use rusqlite::{Connection, Transaction, TransactionBehavior};
use tokio::sync::oneshot;

use super::{
    commit_counter::CommitCounter,
    keys::Table,
    locks::{GatewayLock, LockTimeout, try_lock_file},
    lost_signatures::mark_lost_signatures,
    records::Records,
    rows::RowCache,
};

/// Earlier versions had plain tables and no commit counter.
const FIRST_RECORDS_VERSION: u32 = 2;
/// A group takes no further operation after this time, which bounds the wait of its first one.
const MAX_GROUP_DURATION: Duration = Duration::from_millis(40);
/// The wait for the transaction of another process.
pub(super) const LOCK_TIMEOUT: Duration = Duration::from_secs(10);
const RECOVERY_STEP: &str = "if the journal is damaged, move its directory away, and send every message \
    without a final report again under its old id";

/// Freed space is zeroed, so that a damaged pointer cannot reach an old row with a valid checksum.
pub(super) const DAMAGE_SETTINGS: &str = "PRAGMA secure_delete = ON; PRAGMA cell_size_check = ON;";
/// Rare checkpoints copy an index page once for several commits. See journal/gateway-journal.md.
const LOG_SETTINGS: &str = "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON;
    PRAGMA cache_size = -65536; PRAGMA wal_autocheckpoint = 32768;";

/// Runs in a transaction, and returns what to do once that is durable.
type Operation = Box<dyn FnOnce(Records) -> Result<Box<dyn FnOnce()>> + Send>;

#[derive(Debug, thiserror::Error)]
#[error(
    "it has version {0}, and is not converted while an older gateway uses it; upgrade that gateway first"
)]
struct ConversionRefusal(u32);

#[derive(Clone)]
pub(super) struct Database(mpsc::Sender<Operation>);

/// Completes when the database is closed: after its last handle is dropped, or after its first
/// error, since nothing is known about a disk after damage or a failed write.
pub type DatabaseExit = oneshot::Receiver<Result<()>>;

impl Database {
    /// Opens the file, which other processes may share. It runs `initialize` with the stored version,
    /// or 0 for a new file, in the transaction that raises that to `version`.
    pub fn open(
        path: &Path,
        version: u32,
        lock: Option<&GatewayLock>,
        initialize: impl FnOnce(Records, u32) -> Result<()>,
    ) -> Result<(Self, DatabaseExit)> {
        let (connection, counter) =
            open_files(path, version, lock, initialize).map_err(|error| describe_failure(path, error))?;
        let path = path.to_owned();
        let (operation_sender, operations) = mpsc::channel();
        let (exit_sender, exit) = oneshot::channel();
        let run = move || {
            let result = match std::env::var_os("MERIDEL_JOURNAL_FJALL") {
                Some(_) => run_fjall_groups(&connection, &path, &operations),
                None => run_groups(&connection, &counter, &operations),
            };
            let result = result.map_err(|error| describe_failure(&path, error));
            drop(connection);
            let _ = exit_sender.send(result);
        };
        std::thread::Builder::new().name("journal".into()).spawn(run).context("cannot start a thread")?;
        Ok((Self(operation_sender), exit))
    }

    /// Queues the operation at once. The future completes when it and all earlier ones are durable.
    pub fn run_operation<T: Send + 'static, F: FnOnce(Records) -> Result<T> + Send + 'static>(
        &self,
        operation: F,
    ) -> impl Future<Output = Result<T, Error>> + use<T, F> {
        self.run_with_callback(operation, std::convert::identity)
    }

    /// Like [`Self::run_operation`]. Callbacks run after the commit, in the order of their
    /// operations, even if the future is dropped.
    pub fn run_with_callback<T: 'static, U: Send + 'static, F, C>(
        &self,
        operation: F,
        callback: C,
    ) -> impl Future<Output = Result<U, Error>> + use<T, U, F, C>
    where
        F: FnOnce(Records) -> Result<T> + Send + 'static,
        C: FnOnce(T) -> U + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        let _ = self.0.send(Box::new(move |records| {
            let value = operation(records)?;
            Ok(Box::new(move || drop(sender.send(callback(value)))))
        }));
        let message = "the journal is locked by another process or has failed; send the same request again";
        async move { receiver.await.map_err(|_| ErrorCode::Unavailable.with(message)) }
    }
}

/// `RECOVERY_STEP` discards the held payments, so it is left out for a cause that leaves the journal intact.
fn describe_failure(path: &Path, error: anyhow::Error) -> anyhow::Error {
    use std::io::ErrorKind::{PermissionDenied, QuotaExceeded, ReadOnlyFilesystem, StorageFull};

    use rusqlite::ErrorCode::{CannotOpen, DatabaseBusy, DiskFull, ReadOnly, SystemIoFailure};
    let sqlite_code = error.downcast_ref().and_then(rusqlite::Error::sqlite_error_code);
    let io_kind = error.downcast_ref().map(std::io::Error::kind);
    let may_be_intact = error.is::<LockTimeout>()
        || error.is::<ConversionRefusal>()
        || matches!(sqlite_code, Some(CannotOpen | DatabaseBusy | DiskFull | ReadOnly | SystemIoFailure))
        || matches!(io_kind, Some(PermissionDenied | QuotaExceeded | ReadOnlyFilesystem | StorageFull));
    let advice = if may_be_intact { String::new() } else { format!(" ({RECOVERY_STEP})") };
    error.context(format!("cannot use the journal {}{advice}", path.display()))
}

fn open_files(
    path: &Path,
    version: u32,
    lock: Option<&GatewayLock>,
    initialize: impl FnOnce(Records, u32) -> Result<()>,
) -> Result<(Connection, CommitCounter)> {
    // SQLite does not wait for its locks while it switches a new file to WAL mode.
    let directory = File::open(path.parent().context("the path has no directory")?)?;
    ensure!(try_lock_file(&directory, LOCK_TIMEOUT)?, LockTimeout);
    let counter = CommitCounter::open(path)?;
    let connection = Connection::open(path)?;
    connection.busy_timeout(LOCK_TIMEOUT)?;
    let mode: String = connection.pragma_query_value(None, "journal_mode", |row| row.get(0))?;
    connection.execute_batch(&format!("{DAMAGE_SETTINGS} {LOG_SETTINGS}"))?;
    let transaction = Transaction::new_unchecked(&connection, TransactionBehavior::Immediate)?;
    let stored_version = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
    ensure!(stored_version <= version, "its version is {stored_version}, expected at most {version}");
    let needs_lock = lock.is_none() && (1..version).contains(&stored_version);
    let _lock = needs_lock
        .then(|| GatewayLock::acquire(path))
        .transpose()
        .context(ConversionRefusal(stored_version))?;
    let cache = RefCell::default();
    if stored_version < FIRST_RECORDS_VERSION {
        counter.initialize_count()?;
        directory.sync_all()?;
        Records(&connection, &cache).create_tables()?;
    }
    if stored_version < version {
        connection.pragma_update(None, "user_version", version)?;
    }
    commit_transaction(transaction, &cache, &counter, |records| {
        // A backup of version 3 has no mark of its own, but is not in WAL mode.
        if stored_version > 0 && mode != "wal" {
            mark_lost_signatures(records)?;
        }
        initialize(records, stored_version)
    })?;
    Ok((connection, counter))
}

/// Checks that no commit is lost, runs `update`, and makes its changes durable.
fn commit_transaction<T>(
    transaction: Transaction,
    cache: &RefCell<RowCache>,
    counter: &CommitCounter,
    update: impl FnOnce(Records) -> Result<T>,
) -> Result<T> {
    counter.run_locked(|| {
        let (records, key) = (Records(&transaction, cache), Table::CommitCount.build_key(&[]));
        let (expected_count, mut count) = (counter.read_count()?, records.find_value(&key)?.unwrap_or(0u64));
        ensure!(
            count >= expected_count,
            "it holds {count} of {expected_count} commits, so a file is damaged or missing, \
             and accepted payments may be lost"
        );
        let change_count = transaction.total_changes();
        let value = update(records)?;
        records.write_changes()?;
        // A commit above `expected_count` is from a process that may have died before its sync. Only a
        // commit that writes syncs the log, and nothing may be answered from it before that.
        if transaction.total_changes() != change_count || count > expected_count {
            count += 1;
            records.put_value(&key, &count)?;
            records.write_changes()?;
        }
        transaction.commit()?;
        if count > expected_count {
            counter.write_count(count)?;
        }
        Ok(value)
    })
}

fn run_fjall_groups(
    connection: &Connection,
    path: &Path,
    operations: &mpsc::Receiver<Operation>,
) -> Result<()> {
    let cache = RefCell::<RowCache>::default();
    cache.borrow_mut().fjall = Some(super::fjall_store::FjallStore::open(&path.with_extension("fjall"))?);
    while let Ok(first) = operations.recv() {
        let deadline = Instant::now() + MAX_GROUP_DURATION;
        let receive_next = || (Instant::now() < deadline).then(|| operations.try_recv().ok()).flatten();
        let group = std::iter::once(first).chain(std::iter::from_fn(receive_next));
        let completions = group.map(|operation| operation(Records(connection, &cache)));
        let completions = completions.collect::<Result<Vec<_>>>()?;
        cache.borrow_mut().fjall.iter_mut().try_for_each(|fjall| fjall.commit_changes())?;
        completions.into_iter().for_each(|complete| complete());
    }
    Ok(())
}

fn run_groups(
    connection: &Connection,
    counter: &CommitCounter,
    operations: &mpsc::Receiver<Operation>,
) -> Result<()> {
    let (cache, mut cached_version) = (RefCell::default(), None);
    while let Ok(first) = operations.recv() {
        let transaction = match Transaction::new_unchecked(connection, TransactionBehavior::Immediate) {
            Err(error) if error.sqlite_error_code() == Some(rusqlite::ErrorCode::DatabaseBusy) => {
                operations.try_iter().for_each(drop);
                continue;
            }
            result => result?,
        };
        // It changes when another connection commits.
        let version: i64 =
            transaction.prepare_cached("PRAGMA data_version")?.query_row([], |row| row.get(0))?;
        if cached_version.replace(version) != Some(version) {
            cache.take();
        }
        let deadline = Instant::now() + MAX_GROUP_DURATION;
        let receive_next = || (Instant::now() < deadline).then(|| operations.try_recv().ok()).flatten();
        let group = std::iter::once(first).chain(std::iter::from_fn(receive_next));
        let run_group = |records: Records| group.map(|operation| operation(records)).collect();
        match commit_transaction::<Vec<_>>(transaction, &cache, counter, run_group) {
            Err(error) if error.is::<LockTimeout>() => operations.try_iter().for_each(drop),
            completions => completions?.into_iter().for_each(|complete| complete()),
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rusqlite::ffi;

    use super::*;

    #[test]
    fn full_disk_gets_no_advice_to_discard_the_journal() {
        let build_error =
            |code| anyhow::Error::from(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None));
        for (error, expected) in [
            (build_error(ffi::SQLITE_FULL), false),
            (anyhow::Error::from(std::io::Error::from(std::io::ErrorKind::StorageFull)), false),
            (build_error(ffi::SQLITE_CORRUPT), true),
        ] {
            let message = describe_failure(Path::new("journal"), error.context("cannot write")).to_string();
            assert_eq!(message.contains(RECOVERY_STEP), expected, "{message}");
        }
    }
}
