//! Moves sealed segments of entries to the archive directory.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use super::{Damage, StreamFiles};
use crate::{
    error::{Error, Result},
    file_system::Directory,
    health::{Health, Worker},
};

pub struct Archiver {
    files: StreamFiles,
    local_segment_count: u64,
    health: Arc<Health>,
    damage: Damage,
    is_stopping: Arc<AtomicBool>,
    /// Yields the segment below which all are archived.
    worker: Option<Worker<Option<u64>>>,
    archived_end: u64,
}

impl Archiver {
    pub fn new(files: StreamFiles, local_segment_count: u64, health: Arc<Health>, damage: Damage) -> Self {
        Self {
            files,
            local_segment_count,
            health,
            damage,
            is_stopping: Arc::default(),
            worker: None,
            archived_end: 0,
        }
    }

    /// Starts to move the old segments among the first `page_count` pages, which a durable
    /// checkpoint must cover.
    pub fn start(&mut self, page_count: u64) -> Result<()> {
        let Some(archive) = self.files.archive.clone() else { return Ok(()) };
        if let Some(worker) = self.worker.take_if(|worker| worker.is_finished()) {
            self.archived_end = worker.join()?.unwrap_or(self.archived_end);
        }
        let end = (page_count / self.files.segment_pages).saturating_sub(self.local_segment_count);
        // A repair may be rewriting the segments.
        if self.worker.is_some() || end <= self.archived_end || self.damage.count_pages() > 0 {
            return Ok(());
        }
        let (files, health, damage, is_stopping) =
            (self.files.clone(), self.health.clone(), self.damage.clone(), self.is_stopping.clone());
        self.worker = Some(Worker::spawn_background("store-archive", move || {
            match move_segments(&files, &archive, end, &is_stopping) {
                Ok(()) => return Some(end),
                Err(error @ Error::Damaged(..)) => {
                    _ = damage.schedule_repair(error).map_err(|error| health.fail(error))
                }
                // The local copy remains, so an unavailable archive need not stop the node.
                Err(error) => tracing::warn!(%error, "archiving stopped; it resumes at the next checkpoint"),
            }
            None
        })?);
        Ok(())
    }
}

impl Drop for Archiver {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }
}

fn move_segments(files: &StreamFiles, archive: &Directory, end: u64, is_stopping: &AtomicBool) -> Result<()> {
    for segment in files.list_local_segments()?.into_iter().take_while(|&segment| segment < end) {
        let name = files.format_name(segment);
        archive.create()?;
        archive.sync_ancestors()?;
        archive.replace_file(&name, |copy| {
            files.scan_segment(segment, end * files.segment_pages, |offset, pages| {
                if is_stopping.load(Ordering::Relaxed) {
                    return Err(Error::Failed("the store is closing".into()));
                }
                copy.write_through(offset, pages)
            })
        })?;
        files.directory.remove(&name)?;
        tracing::info!(name, archive = %archive.path.display(), "archived a history segment");
    }
    Ok(())
}
