//! Copies SQLite's write-ahead log into the database behind the commits. SQLite's own checkpoint would stop
//! them for as long as that takes.
//!
//! The log keeps every earlier version of a page, and so the customer data of a deleted request, until it is
//! truncated.

use std::{
    fs::File,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use rusqlite::{Connection, ErrorCode, Transaction, TransactionBehavior, config::DbConfig};

use super::LOCK_TIMEOUT;
use crate::journal::store::Job;

/// Rare checkpoints skip the pages that the log and the attachments have used again meanwhile.
const CHECKPOINT_FRAME_COUNT: i64 = 24_576;
/// The frames that are left to the worker, without which a busy log would never start over.
const FINAL_FRAME_COUNT: i64 = 256;
const MAX_PASS_COUNT: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// After a checkpoint that the snapshot of a backup has held up.
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub struct Checkpoints {
    path: Arc<Path>,
    /// Drop it only after the worker's connection, since closing it releases the process's locks on the database.
    database_file: Arc<File>,
    job: Option<Job<()>>,
    next_poll: Instant,
    truncation_interval: Duration,
    next_truncation: Instant,
    wake: Arc<dyn Fn() + Send + Sync>,
}

/// Opens a connection that leaves the log in place when it closes, until [`allow_log_deletion`].
pub(super) fn open_connection(path: &Path) -> Result<Connection> {
    let connection = Connection::open(path)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    Ok(connection)
}

/// Lets SQLite delete the log if `connection` is the last to close. It must follow a successful [`restart_log`].
pub(super) fn allow_log_deletion(connection: &Connection) -> Result<()> {
    Ok(connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, false).map(drop)?)
}

/// Returns the number of frames, and of those that are not copied.
fn run_checkpoint(connection: &Connection, mode: &str) -> Result<(i64, i64)> {
    let read_counts = |row: &rusqlite::Row| Ok((row.get(1)?, row.get::<_, i64>(1)? - row.get::<_, i64>(2)?));
    Ok(connection.query_row(&format!("PRAGMA wal_checkpoint({mode})"), [], read_counts)?)
}

/// Copies the log into the database, and starts it over with one frame that changes nothing. Returns false if
/// another connection prevents that.
///
/// Call it before the log's blocks are freed. On ext4 with `data=writeback`, a power loss can undo that after other
/// files have overwritten some of them. SQLite would then apply the commits before the first such block to the
/// newer database. The new header is synced, and invalidates them all.
pub(super) fn restart_log(connection: &Connection) -> Result<bool> {
    let read_result = |row: &rusqlite::Row| Ok((row.get(0)?, row.get::<_, i64>(1)?));
    let (is_busy, frame_count): (bool, _) =
        connection.query_row("PRAGMA wal_checkpoint(RESTART)", [], read_result)?;
    if is_busy || frame_count == 0 {
        return Ok(!is_busy);
    }
    let write_frame = || {
        let transaction = Transaction::new_unchecked(connection, TransactionBehavior::Immediate)?;
        let version: u32 = transaction.pragma_query_value(None, "user_version", |row| row.get(0))?;
        transaction.pragma_update(None, "user_version", version)?;
        transaction.commit()
    };
    match write_frame() {
        Err(error) if error.sqlite_error_code() == Some(ErrorCode::DatabaseBusy) => Ok(false),
        result => Ok(result.map(|()| true)?),
    }
}

impl Checkpoints {
    pub fn new(
        path: &Path,
        database_file: Arc<File>,
        truncation_interval: Duration,
        wake: Arc<dyn Fn() + Send + Sync>,
    ) -> Self {
        let (next_poll, next_truncation) = (Instant::now(), Instant::now() + truncation_interval);
        Self {
            path: path.into(),
            database_file,
            job: None,
            next_poll,
            truncation_interval,
            next_truncation,
            wake,
        }
    }

    /// Returns how long an idle worker may wait before it calls [`Self::advance`].
    pub fn get_idle_timeout(&self) -> Duration {
        self.next_truncation.saturating_duration_since(Instant::now()).max(RETRY_DELAY)
    }

    /// Empties the log, unless a reader such as a backup needs it. Call it between transactions.
    /// Returns whether the log is empty.
    pub fn truncate_log(&mut self, connection: &Connection) -> Result<bool> {
        // Payments must not wait for that reader.
        connection.busy_timeout(Duration::ZERO)?;
        let is_busy = !restart_log(connection)?
            || connection.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get(0))?;
        self.next_truncation = Instant::now() + if is_busy { RETRY_DELAY } else { self.truncation_interval };
        connection.busy_timeout(LOCK_TIMEOUT)?;
        Ok(!is_busy)
    }

    /// Call it between transactions.
    pub fn advance(&mut self, connection: &Connection) -> Result<()> {
        if let Some(job) = self.job.take_if(|job| job.is_finished()) {
            job.wait_for_result()?;
            let (_, remaining_count) = run_checkpoint(connection, "PASSIVE")?;
            if Instant::now() >= self.next_truncation {
                self.truncate_log(connection)?;
            }
            self.next_poll = Instant::now() + if remaining_count > 0 { RETRY_DELAY } else { POLL_INTERVAL };
        }
        if self.job.is_some() || Instant::now() < self.next_poll {
            return Ok(());
        }
        self.next_poll = Instant::now() + POLL_INTERVAL;
        if Instant::now() >= self.next_truncation
            || matches!(run_checkpoint(connection, "NOOP")?, (CHECKPOINT_FRAME_COUNT.., 1..))
        {
            let (path, database_file) = (Arc::clone(&self.path), Arc::clone(&self.database_file));
            let copy_frames = move |_: &_| {
                let connection = open_connection(&path)?;
                connection.execute_batch("PRAGMA fullfsync = ON")?;
                for _ in 0..MAX_PASS_COUNT {
                    run_checkpoint(&connection, "PASSIVE")?;
                    // SQLite syncs only in the checkpoint that reaches the end of the log, which is the worker's.
                    database_file.sync_data()?;
                    if run_checkpoint(&connection, "NOOP")?.1 <= FINAL_FRAME_COUNT {
                        break;
                    }
                }
                Ok(())
            };
            self.job = Some(Job::start("journal-copy", &self.wake, copy_frames)?);
        }
        Ok(())
    }
}
