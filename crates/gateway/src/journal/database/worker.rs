//! Runs the operations in groups. A group grows until the previous one is durable, and is one transaction.
//!
//! The lock of the commit counter excludes other processes from the first transaction until the last sync.

use std::{
    cell::RefCell,
    fs::File,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use rusqlite::Connection;

use super::{
    CommitCounter, Message, Operation,
    checkpoints::{Checkpoints, allow_log_deletion, restart_log},
    opening::{OpenFiles, require_counted_commits},
    syncer::{Group, Syncer},
};
use crate::journal::{
    locks::{GatewayLock, LockTimeout, POLL_INTERVAL},
    records::Records,
    store::{Files, Limits, Store},
};

/// A group with this many operations starts `Limits::busy_commit_interval`. A payment has two or three.
pub(super) const LARGE_GROUP_OPERATION_COUNT: usize = 16;
/// After this time, a busy process lets another one take the lock.
const MAX_LOCK_DURATION: Duration = Duration::from_millis(200);
/// A gateway flushes at least this often, so that `meridel submit` has a short log to read.
const FLUSH_INTERVAL: Duration = Duration::from_secs(10);
/// `meridel submit` leaves a larger merge to a gateway.
const MAX_COMMAND_MERGE_BYTES: u64 = 256 << 20;

pub struct Worker<'a> {
    connection: &'a Connection,
    counter: &'a CommitCounter,
    store: &'a RefCell<Store>,
    files: &'a Files,
    messages: mpsc::Receiver<Message>,
    syncer: Syncer,
    /// `None` in `meridel submit`.
    checkpoints: Option<Checkpoints>,
    /// SQLite's `data_version`, which changes when another connection commits.
    data_version: Option<i64>,
    last_flush: Instant,
    busy_commit_interval: Duration,
    /// A group takes operations at least until then.
    next_commit: Instant,
    has_finished_job: bool,
    is_closing: bool,
}

impl Worker<'_> {
    pub fn run_messages(
        opened: OpenFiles,
        files: &Files,
        is_gateway: bool,
        Limits { truncation_interval, busy_commit_interval, .. }: Limits,
        messages: mpsc::Receiver<Message>,
        sender: mpsc::Sender<Message>,
    ) -> Result<()> {
        // It is declared before the connection, and so is dropped after it.
        let database_file = Arc::new(File::open(files.get_database_path())?);
        let OpenFiles { connection, counter, store } = opened;
        let job_sender = sender.clone();
        let wake = Arc::new(move || _ = job_sender.send(Message::JobEnd));
        let checkpoints = is_gateway.then(|| {
            Checkpoints::new(files.get_database_path(), Arc::clone(&database_file), truncation_interval, wake)
        });
        thread::scope(|scope| {
            let mut worker = Worker {
                connection: &connection,
                counter: &counter,
                store: &store,
                files,
                messages,
                syncer: Syncer::start(scope, files.open_write_ahead_log()?, &counter, sender)?,
                checkpoints,
                data_version: None,
                last_flush: Instant::now(),
                busy_commit_interval,
                next_commit: Instant::now(),
                has_finished_job: false,
                is_closing: false,
            };
            if worker.run_until_closed()? { allow_log_deletion(&connection) } else { Ok(()) }
        })
    }

    /// Returns whether the log has started over.
    fn run_until_closed(&mut self) -> Result<bool> {
        let mut next = None;
        while !self.is_closing {
            next = next.or_else(|| self.receive_operation(true));
            if next.is_some() || self.has_finished_job {
                next = self.run_locked(next)?;
            }
        }
        if let Some(checkpoints) = &mut self.checkpoints {
            return checkpoints.truncate_log(self.connection);
        }
        if GatewayLock::is_held(self.files.get_database_path()) {
            return Ok(false);
        }
        // No gateway does the background work for this command.
        loop {
            self.run_locked(None)?;
            if !self.store.borrow().has_jobs() {
                // The operations are durable either way.
                self.connection.busy_timeout(Duration::ZERO)?;
                return Ok(restart_log(self.connection).unwrap_or_else(|error| {
                    tracing::warn!(%error, "cannot restart the journal's write-ahead log");
                    false
                }));
            }
            while !self.has_finished_job {
                self.receive_operation(true);
            }
        }
    }

    /// Returns `None` once the queue is empty, or with `waits` after any other message.
    fn receive_operation(&mut self, waits: bool) -> Option<Operation> {
        loop {
            let message = match &self.checkpoints {
                _ if !waits => self.messages.try_recv().ok(),
                // The transaction after a job also advances the checkpoints.
                Some(checkpoints) => Some(
                    self.messages.recv_timeout(checkpoints.get_idle_timeout()).unwrap_or(Message::JobEnd),
                ),
                None => self.messages.recv().ok(),
            };
            let operation = self.handle_message(message?);
            if waits || operation.is_some() {
                return operation;
            }
        }
    }

    fn handle_message(&mut self, message: Message) -> Option<Operation> {
        match message {
            Message::Operation(operation) => return Some(operation),
            Message::JobEnd => self.has_finished_job = true,
            Message::SyncEnd => {}
            Message::Close => self.is_closing = true,
        }
        None
    }

    /// Runs groups while it has operations, and returns the next one if it has had the lock for too long.
    fn run_locked(&mut self, first: Option<Operation>) -> Result<Option<Operation>> {
        if self.checkpoints.is_none() {
            self.store.borrow_mut().prefetch(self.connection);
        }
        let counter = self.counter;
        let result = counter.run_locked(|| {
            let result = self.run_groups(first);
            self.syncer.wait_until_idle().and(result)
        });
        match result {
            Err(error) if error.is::<LockTimeout>() && !self.is_closing => {
                while self.receive_operation(false).is_some() {}
                self.has_finished_job = false;
                Ok(None)
            }
            Ok(Some(next)) => {
                thread::sleep(2 * POLL_INTERVAL);
                Ok(Some(next))
            }
            result => result,
        }
    }

    fn run_groups(&mut self, mut next: Option<Operation>) -> Result<Option<Operation>> {
        let (start, mut expected_count) = (Instant::now(), Some(self.counter.read_count()?));
        loop {
            self.run_group(next, expected_count.take())?;
            self.checkpoints.iter_mut().try_for_each(|checkpoints| checkpoints.advance(self.connection))?;
            next = self.receive_operation(false);
            while next.is_none() && !self.syncer.is_idle()? {
                next = self.receive_operation(true);
            }
            if next.is_none() || start.elapsed() > MAX_LOCK_DURATION {
                return Ok(next);
            }
        }
    }

    /// `expected_count` is that of the commit counter, in the first transaction under its lock.
    fn run_group(&mut self, mut next: Option<Operation>, expected_count: Option<u64>) -> Result<()> {
        self.begin_transaction(expected_count)?;
        let (start, initial_count, mut group) =
            (Instant::now(), self.store.borrow().get_commit_count(), Group::default());
        self.advance_jobs()?;
        loop {
            if let Some(operation) = next {
                group.completions.push(operation(Records::new(self.connection, self.store))?);
            }
            let delay = self.next_commit.saturating_duration_since(Instant::now());
            if !delay.is_zero() && !self.is_closing {
                next =
                    self.messages.recv_timeout(delay).ok().and_then(|message| self.handle_message(message));
                continue;
            }
            if start.elapsed() >= self.busy_commit_interval && self.syncer.is_idle()? {
                break;
            }
            next = self.receive_operation(false);
            // The queue may have had the syncer's message, so its state is read after that.
            if next.is_none() && self.syncer.is_idle()? {
                break;
            }
            next = next.or_else(|| self.receive_operation(true));
        }
        if group.completions.len() >= LARGE_GROUP_OPERATION_COUNT {
            self.next_commit = Instant::now() + self.busy_commit_interval;
        }
        let mut store = self.store.borrow_mut();
        store.write_changes(self.connection)?;
        group.unused_files = store.take_unused_files(self.is_closing)?;
        group.commit_count = Some(store.get_commit_count()).filter(|&count| count > initial_count);
        self.connection.prepare_cached("COMMIT")?.execute([])?;
        self.syncer.complete_group(group)
    }

    fn begin_transaction(&mut self, expected_count: Option<u64>) -> Result<()> {
        match self.connection.prepare_cached("BEGIN IMMEDIATE")?.execute([]) {
            Err(error) if error.sqlite_error_code() == Some(rusqlite::ErrorCode::DatabaseBusy) => {
                Err(LockTimeout)?
            }
            result => result?,
        };
        let version =
            self.connection.prepare_cached("PRAGMA data_version")?.query_row([], |row| row.get(0))?;
        let mut store = self.store.borrow_mut();
        if self.data_version.replace(version) != Some(version) || store.needs_refresh() {
            store.refresh(self.connection)?;
        }
        expected_count.map_or(Ok(()), |count| require_counted_commits(&mut store, count))
    }

    fn advance_jobs(&mut self) -> Result<()> {
        let (mut store, is_gateway) = (self.store.borrow_mut(), self.checkpoints.is_some());
        self.has_finished_job = false;
        store.install_runs(self.connection)?;
        if is_gateway == self.is_closing {
            return Ok(());
        }
        if self.is_closing || self.last_flush.elapsed() >= FLUSH_INTERVAL {
            self.last_flush = Instant::now();
            store.flush_small_memtable(self.connection)?;
        }
        store.start_merges(if is_gateway { u64::MAX } else { MAX_COMMAND_MERGE_BYTES })
    }
}
