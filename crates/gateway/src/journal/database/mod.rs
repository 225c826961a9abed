//! The store on threads of its own, with group commit: one runs the operations, and another syncs them.

mod checkpoints;
mod commit_counter;
mod opening;
mod pipeline;
mod syncer;
#[cfg(test)]
mod tests;
mod worker;

use std::{
    path::Path,
    sync::{Arc, mpsc},
    time::Duration,
};

use anyhow::{Context, Result};
use meridel_types::{Error, ErrorCode};
use tokio::sync::{oneshot, watch};

pub(super) use self::{commit_counter::CommitCounter, opening::DAMAGE_SETTINGS, pipeline::OperationPipeline};
use self::{
    opening::{ConversionRefusal, open_files},
    worker::Worker,
};
use super::{
    locks::{GatewayLock, LockTimeout},
    records::Records,
    store::{Files, Limits, Store},
};

/// The wait for the transaction of another process.
pub(super) const LOCK_TIMEOUT: Duration = Duration::from_secs(10);
const RECOVERY_STEP: &str = "if the journal is damaged, move its directory away, and send every message \
    without a final report again under its old id";

/// Runs once its operation is durable.
type Completion = Box<dyn FnOnce() + Send>;
/// Runs in a transaction.
type Operation = Box<dyn FnOnce(Records) -> Result<Completion> + Send>;

enum Message {
    Operation(Operation),
    /// A background job has its result, which the next transaction installs.
    JobEnd,
    SyncEnd,
    /// The last handle is dropped.
    Close,
}

struct Handle(mpsc::Sender<Message>);

impl Drop for Handle {
    fn drop(&mut self) {
        let _ = self.0.send(Message::Close);
    }
}

#[derive(Clone)]
pub(super) struct Database(Arc<Handle>);

/// Completes when the database is closed: after its last handle is dropped, or after its first
/// error, since nothing is known about a disk after damage or a failed write.
pub type DatabaseExit = oneshot::Receiver<Result<()>>;

/// The sync of an operation that has run, and of all earlier ones.
#[derive(Clone)]
pub(crate) struct PendingSync(watch::Receiver<bool>);

impl PendingSync {
    /// Returns false if the journal has failed.
    pub async fn wait_until_durable(mut self) -> bool {
        self.0.wait_for(|&is_durable| is_durable).await.is_ok()
    }
}

/// What `initialize` learns about the file.
pub(super) struct StoredJournal {
    /// 0 for a new file.
    pub version: u32,
    /// A backup of version 3 has no mark of its own, but is not in WAL mode.
    pub is_backup: bool,
}

impl Database {
    /// Opens the file, which other processes may share. It runs `initialize` in the transaction that raises
    /// the stored version to `version`. The holder of `lock` does the background work.
    pub fn open(
        path: &Path,
        version: u32,
        lock: Option<&GatewayLock>,
        mut limits: Limits,
        initialize: impl FnOnce(Records, StoredJournal) -> Result<()>,
    ) -> Result<(Self, DatabaseExit)> {
        let (files, (sender, messages), is_gateway) = (Files::new(path), mpsc::channel(), lock.is_some());
        // A gateway on the same journal flushes before that size, and loses its jobs if another process does.
        limits.memtable_bytes *= if is_gateway { 1 } else { 3 };
        let job_sender = sender.clone();
        let store = Store::new(files.clone(), limits, Arc::new(move || _ = job_sender.send(Message::JobEnd)));
        let opened = open_files(&files, store, version, is_gateway, initialize)
            .map_err(|error| describe_failure(path, error))?;
        let ((exit_sender, exit), sync_sender) = (oneshot::channel(), sender.clone());
        let run = move || {
            let result = Worker::run_messages(opened, &files, is_gateway, limits, messages, sync_sender);
            let _ =
                exit_sender.send(result.map_err(|error| describe_failure(files.get_database_path(), error)));
        };
        std::thread::Builder::new().name("journal".into()).spawn(run).context("cannot start a thread")?;
        Ok((Self(Arc::new(Handle(sender))), exit))
    }

    /// Queues the operation at once. The future completes when it and all earlier ones are durable.
    pub fn run_operation<T: Send + 'static, F: FnOnce(Records) -> Result<T> + Send + 'static>(
        &self,
        operation: F,
    ) -> impl Future<Output = Result<T, Error>> + use<T, F> {
        self.run_with_callback(operation, std::convert::identity)
    }

    /// Returns as soon as the operation has run, or `None` if the journal is locked or has failed.
    pub async fn run_before_sync<T: Send + 'static>(
        &self,
        operation: impl FnOnce(Records) -> Result<T> + Send + 'static,
    ) -> Option<(T, PendingSync)> {
        let ((value_sender, value), (sync_sender, sync)) = (oneshot::channel(), watch::channel(false));
        let _ = self.0.0.send(Message::Operation(Box::new(move |records| {
            let _ = value_sender.send(operation(records)?);
            Ok(Box::new(move || _ = sync_sender.send(true)))
        })));
        Some((value.await.ok()?, PendingSync(sync)))
    }

    /// Like [`Self::run_operation`]. Callbacks run after the sync, in the order of their
    /// operations, even if the future is dropped.
    pub fn run_with_callback<T: Send + 'static, U: Send + 'static, F, C>(
        &self,
        operation: F,
        callback: C,
    ) -> impl Future<Output = Result<U, Error>> + use<T, U, F, C>
    where
        F: FnOnce(Records) -> Result<T> + Send + 'static,
        C: FnOnce(T) -> U + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        let _ = self.0.0.send(Message::Operation(Box::new(move |records| {
            let value = operation(records)?;
            Ok(Box::new(move || drop(sender.send(callback(value)))))
        })));
        let message = "the journal is locked by another process or has failed; send the same request again";
        async move { receiver.await.map_err(|_| ErrorCode::Unavailable.with(message)) }
    }
}

/// `RECOVERY_STEP` discards the held payments, so it is left out for a cause that leaves the journal intact.
fn describe_failure(path: &Path, error: anyhow::Error) -> anyhow::Error {
    use std::io::ErrorKind::{InvalidData, NotFound, Other, UnexpectedEof};

    use rusqlite::ErrorCode::{CannotOpen, DatabaseBusy, DiskFull, OutOfMemory, ReadOnly, SystemIoFailure};
    let sqlite_code = error.downcast_ref().and_then(rusqlite::Error::sqlite_error_code);
    // Every other error of the system, such as a lack of file descriptors, says nothing about the files' content.
    let is_system_error =
        |cause: &std::io::Error| !matches!(cause.kind(), InvalidData | NotFound | Other | UnexpectedEof);
    let may_be_intact = error.is::<LockTimeout>()
        || error.is::<ConversionRefusal>()
        || matches!(
            sqlite_code,
            Some(CannotOpen | DatabaseBusy | DiskFull | OutOfMemory | ReadOnly | SystemIoFailure)
        )
        || error.downcast_ref().is_some_and(is_system_error);
    let advice = if may_be_intact { String::new() } else { format!(" ({RECOVERY_STEP})") };
    error.context(format!("cannot use the journal {}{advice}", path.display()))
}
