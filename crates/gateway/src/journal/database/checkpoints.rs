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
const CHECKPOINT_FRAME_COUNT: i64 = 32_768;
/// The frames that are left to the worker, without which a busy log would never start over.
const FINAL_FRAME_COUNT: i64 = 256;
const MAX_PASS_COUNT: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct Checkpoints {
    path: Arc<Path>,
    /// Drop it only after the worker's connection, since closing it releases the process's locks on the database.
    database_file: Arc<File>,
    job: Option<Job<()>>,
    last_poll: Instant,
    wake: Arc<dyn Fn() + Send + Sync>,
}

/// Returns the number of frames that are not copied.
fn run_checkpoint(connection: &Connection, mode: &str) -> Result<i64> {
    let read_counts = |row: &rusqlite::Row| Ok(row.get::<_, i64>(1)? - row.get::<_, i64>(2)?);
    Ok(connection.query_row(&format!("PRAGMA wal_checkpoint({mode})"), [], read_counts)?)
}

impl Checkpoints {
    pub fn new(path: &Path, database_file: Arc<File>, wake: Arc<dyn Fn() + Send + Sync>) -> Self {
        Self { path: path.into(), database_file, job: None, last_poll: Instant::now(), wake }
    }

    /// Call it between transactions.
    pub fn advance(&mut self, connection: &Connection) -> Result<()> {
        if let Some(job) = self.job.take_if(|job| job.is_finished()) {
            job.wait_for_result()?;
            run_checkpoint(connection, "PASSIVE")?;
        }
        if self.job.is_some() || self.last_poll.elapsed() < POLL_INTERVAL {
            return Ok(());
        }
        self.last_poll = Instant::now();
        if run_checkpoint(connection, "NOOP")? >= CHECKPOINT_FRAME_COUNT {
            let (path, database_file) = (Arc::clone(&self.path), Arc::clone(&self.database_file));
            let copy_frames = move |_: &_| {
                let connection = Connection::open(path)?;
                connection.execute_batch("PRAGMA fullfsync = ON")?;
                for _ in 0..MAX_PASS_COUNT {
                    run_checkpoint(&connection, "PASSIVE")?;
                    // SQLite syncs only in the checkpoint that reaches the end of the log, which is the worker's.
                    database_file.sync_data()?;
                    if run_checkpoint(&connection, "NOOP")? <= FINAL_FRAME_COUNT {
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
