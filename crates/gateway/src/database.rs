//! SQLite on a thread of its own, with group commit.

use std::{fs::File, path::Path, sync::mpsc, time::Duration};

use anyhow::{Context, Result};
use meridel_types::{Error, ErrorCode};
use rusqlite::{Connection, TransactionBehavior};
use tokio::sync::oneshot;

const MAX_OPERATIONS_PER_COMMIT: usize = 256;
/// The wait for the transaction of another process.
const LOCK_TIMEOUT: Duration = Duration::from_secs(60);

/// Runs in a transaction, and returns what to do once that is durable.
type Operation = Box<dyn FnOnce(&Connection) -> Result<Box<dyn FnOnce()>> + Send>;

#[derive(Clone)]
pub(crate) struct Database(mpsc::Sender<Operation>);

/// Completes when the database is closed: after its last handle is dropped, or after its first
/// error, since nothing is known about a disk after a failed write.
pub type DatabaseExit = oneshot::Receiver<Result<()>>;

impl Database {
    /// Opens the file, which other processes may share, and runs `initialize` in a transaction.
    pub fn open(
        path: &Path,
        initialize: impl FnOnce(&Connection) -> Result<()>,
    ) -> Result<(Self, DatabaseExit)> {
        // SQLite does not wait for its locks while it switches a new file to WAL mode.
        let directory = File::open(path.parent().context("the path has no directory")?)?;
        directory.lock()?;
        let mut connection = Connection::open(path)?;
        connection.busy_timeout(LOCK_TIMEOUT)?;
        // Rare checkpoints copy an index page once for several commits. See journal/gateway-journal.md.
        let settings = "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
            PRAGMA fullfsync = ON; PRAGMA cache_size = -65536; PRAGMA wal_autocheckpoint = 32768;
            BEGIN IMMEDIATE";
        connection.execute_batch(settings)?;
        initialize(&connection)?;
        connection.execute_batch("COMMIT")?;
        let (operation_sender, operations) = mpsc::channel();
        let (exit_sender, exit) = oneshot::channel();
        let run = move || {
            let result = run_operations(&mut connection, operations);
            drop(connection);
            let _ = exit_sender.send(result);
        };
        std::thread::Builder::new().name("journal".into()).spawn(run).context("cannot start a thread")?;
        Ok((Self(operation_sender), exit))
    }

    /// Returns the result once the operation and all earlier ones are durable. The operation runs
    /// even if the future is dropped.
    pub async fn run_operation<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Connection) -> Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        let (sender, receiver) = oneshot::channel();
        let _ = self.0.send(Box::new(move |connection| {
            let value = operation(connection)?;
            Ok(Box::new(move || drop(sender.send(value))))
        }));
        receiver
            .await
            .map_err(|_| ErrorCode::Unavailable.with("the journal failed; send the same request again later"))
    }
}

fn run_operations(connection: &mut Connection, operations: mpsc::Receiver<Operation>) -> Result<()> {
    while let Ok(first) = operations.recv() {
        let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        let group = std::iter::once(first).chain(operations.try_iter()).take(MAX_OPERATIONS_PER_COMMIT);
        let completions = group.map(|operation| operation(&transaction)).collect::<Result<Vec<_>>>()?;
        transaction.commit()?;
        completions.into_iter().for_each(|complete| complete());
    }
    Ok(())
}
