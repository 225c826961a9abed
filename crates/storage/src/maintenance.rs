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
    history::{
        Archiver, Chunk, HistoryState, STREAM_COUNT, Scrubber, StreamKind, StreamWriter, reconcile_copies,
    },
    log::{LogStart, Releaser},
    manifest::{Identity, Manifest},
    table::{Frozen, TableWriter},
};

pub struct CheckpointJob {
    pub checkpoint: Checkpoint,
    pub history: HistoryState,
    /// True if the prefix has absorbed the suffix, whose files can go after this checkpoint.
    pub is_suffix_obsolete: bool,
    pub records: Frozen,
    pub log_start: mpsc::Receiver<LogStart>,
    /// The reader's segments. Closing an archived one frees its blocks, which takes time.
    pub _closed_files: VecDeque<(u64, File)>,
    /// The checkpoint is in progress while this exists.
    pub _token: Arc<()>,
    /// The entries that have filled a gap are not durable while this exists.
    pub _fill_token: Option<Arc<()>>,
}

pub enum Job {
    Write(Arc<Chunk>),
    Checkpoint(Box<CheckpointJob>),
    /// Writes records without a checkpoint, and then drops the sender.
    Flush(Frozen, mpsc::Sender<()>),
    /// Waits for the archiver's thread, and then drops the sender.
    #[cfg(test)]
    JoinArchiver(mpsc::Sender<()>),
}

pub struct Maintenance {
    pub root: Directory,
    pub identity: Identity,
    pub health: Arc<Health>,
    pub jobs: mpsc::Receiver<Job>,
    pub streams: [StreamWriter; STREAM_COUNT],
    pub table: TableWriter,
    pub releaser: Releaser,
    pub archiver: Archiver,
    pub scrubber: Arc<Scrubber>,
    /// The pages of each of [`StreamKind::LINKS`] that have a second copy.
    pub copied_page_counts: [u64; 2],
}

impl Maintenance {
    pub fn run(&mut self) -> Result<()> {
        self.table.attach_load(self.health.table_load.clone());
        while let Ok(job) = self.jobs.recv()
            && self.health.check().is_ok()
        {
            // Fail while the job is alive: once it is dropped, the caller takes it to be done.
            if let Err(error) = self.run_job(&job) {
                self.health.fail(error);
            }
        }
        Ok(())
    }

    fn run_job(&mut self, job: &Job) -> Result<()> {
        match job {
            Job::Write(chunk) => {
                self.streams[chunk.kind as usize].write(chunk)?;
                self.health.release_backlog(chunk.data.len());
                self.table.poll_merges()
            }
            Job::Flush(records, _sender) => {
                self.table.flush(records)?;
                self.table.collect_garbage()
            }
            Job::Checkpoint(job) => self.complete_checkpoint(job),
            #[cfg(test)]
            Job::JoinArchiver(_sender) => {
                self.archiver.wait_for_worker();
                Ok(())
            }
        }
    }

    fn complete_checkpoint(&mut self, job: &CheckpointJob) -> Result<()> {
        self.streams.iter_mut().try_for_each(StreamWriter::sync)?;
        let manifest = Manifest {
            identity: self.identity,
            has_lost_data: false,
            is_version_1: false,
            table: Some(self.table.flush(&job.records)?),
            log_start: job
                .log_start
                .recv()
                .map_err(|_| Error::Failed("the log thread has stopped".into()))?,
            history: job.history.clone(),
            checkpoint: Some(job.checkpoint.clone()),
        };
        manifest.write(&self.root)?;
        self.releaser.release_before(manifest.log_start);
        self.table.mark_durable();
        self.table.collect_garbage()?;
        for (kind, copied_count) in std::iter::zip(StreamKind::LINKS, &mut self.copied_page_counts) {
            let page_count = manifest.history.streams[kind as usize].page_count;
            let pages = std::mem::replace(copied_count, page_count)..page_count;
            reconcile_copies(&self.root, &self.streams[kind as usize].files, pages)?;
        }
        self.scrubber.set_durable_state(&manifest.history);
        if job.is_suffix_obsolete {
            StreamKind::SUFFIX.iter().try_for_each(|kind| self.streams[*kind as usize].files.truncate(0))?;
        }
        self.archiver.start(manifest.history.streams[StreamKind::Entries as usize].page_count)
    }
}
