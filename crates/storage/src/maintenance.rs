//! The thread that writes the history and completes checkpoints.

use std::{
    collections::VecDeque,
    sync::{Arc, mpsc},
};

use meridel_replica::Checkpoint;

use crate::{
    error::{Error, Result},
    file_system::{Directory, File},
    health::Health,
    history::{Archiver, Chunk, HistoryState, StreamKind, StreamWriter},
    log::{LogStart, Releaser},
    manifest::{Identity, Manifest},
    table::{Frozen, TableWriter},
};

pub struct CheckpointJob {
    pub checkpoint: Checkpoint,
    pub history: HistoryState,
    pub records: Frozen,
    pub log_start: mpsc::Receiver<LogStart>,
    /// The reader's segments. Closing an archived one frees its blocks, which takes time.
    pub _closed_files: VecDeque<(u64, File)>,
    /// The checkpoint is in progress while this exists.
    pub _token: Arc<()>,
}

pub enum Job {
    Write(Arc<Chunk>),
    Checkpoint(Box<CheckpointJob>),
}

pub struct Maintenance {
    pub root: Directory,
    pub identity: Identity,
    pub health: Arc<Health>,
    pub jobs: mpsc::Receiver<Job>,
    pub streams: [StreamWriter; 5],
    pub table: TableWriter,
    pub releaser: Releaser,
    pub archiver: Archiver,
}

impl Maintenance {
    pub fn run(&mut self) -> Result<()> {
        while let Ok(job) = self.jobs.recv()
            && self.health.check().is_ok()
        {
            match job {
                Job::Write(chunk) => {
                    // Fail while the chunk is alive: afterwards readers look for it in the file.
                    if let Err(error) = self.streams[chunk.kind as usize].write(&chunk) {
                        self.health.fail(error);
                    }
                    self.health.release_backlog(chunk.data.len());
                }
                Job::Checkpoint(job) => self.complete_checkpoint(*job)?,
            }
        }
        Ok(())
    }

    fn complete_checkpoint(&mut self, job: CheckpointJob) -> Result<()> {
        self.streams.iter_mut().try_for_each(StreamWriter::sync)?;
        let manifest = Manifest {
            identity: self.identity,
            has_lost_data: false,
            table: self.table.flush(job.records)?,
            log_start: job
                .log_start
                .recv()
                .map_err(|_| Error::Failed("the log thread has stopped".into()))?,
            history: job.history,
            checkpoint: Some(job.checkpoint),
        };
        manifest.write(&self.root)?;
        self.releaser.release_before(manifest.log_start);
        self.table.collect_garbage()?;
        self.archiver.start(manifest.history.streams[StreamKind::Entries as usize].page_count)
    }
}
