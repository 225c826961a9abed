//! Copies SQLite's write-ahead log into the database behind the commits. SQLite's own checkpoint would stop
//! them for as long as that takes.

use std::{
    fs::File,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use rusqlite::Connection;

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
    wake: Arc<dyn Fn() + Send + Sync>,
}

/// Returns the number of frames, and of those that are not copied.
fn run_checkpoint(connection: &Connection, mode: &str) -> Result<(i64, i64)> {
    let read_counts = |row: &rusqlite::Row| Ok((row.get(1)?, row.get::<_, i64>(1)? - row.get::<_, i64>(2)?));
    Ok(connection.query_row(&format!("PRAGMA wal_checkpoint({mode})"), [], read_counts)?)
}

impl Checkpoints {
    pub fn new(path: &Path, database_file: Arc<File>, wake: Arc<dyn Fn() + Send + Sync>) -> Self {
        Self { path: path.into(), database_file, job: None, next_poll: Instant::now(), wake }
    }

    /// Call it between transactions.
    pub fn advance(&mut self, connection: &Connection) -> Result<()> {
        if let Some(job) = self.job.take_if(|job| job.is_finished()) {
            job.wait_for_result()?;
            let (_, remaining_count) = run_checkpoint(connection, "PASSIVE")?;
            self.next_poll = Instant::now() + if remaining_count > 0 { RETRY_DELAY } else { POLL_INTERVAL };
        }
        if self.job.is_some() || Instant::now() < self.next_poll {
            return Ok(());
        }
        self.next_poll = Instant::now() + POLL_INTERVAL;
        if let (CHECKPOINT_FRAME_COUNT.., 1..) = run_checkpoint(connection, "NOOP")? {
            let (path, database_file) = (Arc::clone(&self.path), Arc::clone(&self.database_file));
            let copy_frames = move |_: &_| {
                let connection = Connection::open(path)?;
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
