//! Moves sealed segments of entries to the archive directory.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use super::{Damage, StreamFiles, StreamKind};
use crate::{
    StoreOptions,
    error::{Error, Result},
    file_system::{BLOCK_BYTES, Directory, Mode},
    health::{Health, Worker},
    manifest::Manifest,
};

/// Room for a merge of the duplicate table.
const MIN_FREE_BYTES: u64 = 2 << 30;
/// A move can hang with its archive. It may be abandoned at any point, as in a crash.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Archiver {
    files: StreamFiles,
    local_segment_count: u64,
    health: Arc<Health>,
    damage: Damage,
    is_stopping: Arc<AtomicBool>,
    /// Yields the segment below which all are archived.
    worker: Option<Worker<Option<u64>>>,
    archived_end: Option<u64>,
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
            archived_end: None,
        }
    }

    /// Starts to move the old segments among the first `page_count` pages, which a durable
    /// checkpoint must cover.
    pub fn start(&mut self, page_count: u64) -> Result<()> {
        let Some(archive) = self.files.archive.clone() else { return Ok(()) };
        if let Some(worker) = self.worker.take_if(|worker| worker.is_finished()) {
            self.archived_end = worker.join()?.or(self.archived_end);
        }
        let end = count_due_segments(&self.files, page_count, self.local_segment_count);
        // A repair may be rewriting the segments.
        if self.worker.is_some() || Some(end) <= self.archived_end || self.damage.count_pages() > 0 {
            return Ok(());
        }
        let (files, health, damage, is_stopping) =
            (self.files.clone(), self.health.clone(), self.damage.clone(), self.is_stopping.clone());
        self.worker = Some(Worker::spawn_background("store-archive", move || {
            match move_segments(&files, &archive, 0..end, &is_stopping) {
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

    #[cfg(test)]
    pub fn wait_for_worker(&self) {
        while self.worker.as_ref().is_some_and(|worker| !worker.is_finished()) {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

impl Drop for Archiver {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        if let Some(worker) = self.worker.take() {
            worker.join_within(STOP_TIMEOUT);
        }
    }
}

/// Returns how many segments of a stream with `page_count` pages belong in the archive.
pub fn count_due_segments(files: &StreamFiles, page_count: u64, local_segment_count: u64) -> u64 {
    (page_count / files.segment_pages).saturating_sub(local_segment_count)
}

/// Moves due segments before the opening writes anything, until the replay and its checkpoint have room.
pub fn archive_for_free_space(
    root: &Directory,
    manifest: &Manifest,
    options: &StoreOptions,
    damage: &Damage,
) -> Result<()> {
    let files = StreamFiles::new(StreamKind::Entries, root, &manifest.identity, options)?;
    let Some(archive) = &files.archive else { return Ok(()) };
    let page_count = manifest.history.streams[StreamKind::Entries as usize].page_count;
    let end = count_due_segments(&files, page_count, options.local_segment_count);
    let mut damage_errors = Vec::new();
    for segment in files.list_local_segments()? {
        let end = count_due_segments(&files, page_count, 0).min(end + damage_errors.len() as u64);
        if segment >= end || root.get_free_bytes()? >= MIN_FREE_BYTES + 4 * options.checkpoint_interval_bytes
        {
            break;
        }
        match move_segments(&files, archive, segment..segment + 1, &AtomicBool::new(false)) {
            // It stays for its repair, and a newer segment leaves instead.
            Err(error @ Error::Damaged(..)) => damage_errors.push((segment, error)),
            result => result?,
        }
    }
    let mut errors = Vec::new();
    for (segment, error) in damage_errors {
        if !replace_with_archived_copy(&files, archive, segment)? {
            tracing::warn!(
                %error,
                archive = %archive.path.display(),
                "a damaged segment stays until its repair; if the node has no room to start, put the file of \
                 that name from a backup or another member into the archive"
            );
            errors.push(error);
        }
    }
    // The markers need space, so they come last.
    errors.into_iter().try_for_each(|error| damage.schedule_repair(error))
}

/// Deletes the local file of a damaged `segment` and returns true if the archive has an intact copy.
fn replace_with_archived_copy(files: &StreamFiles, archive: &Directory, segment: u64) -> Result<bool> {
    let (name, archived) =
        (files.format_name(segment), StreamFiles { directory: archive.clone(), ..files.clone() });
    let local_file = files.directory.open(&name, Mode::Read)?;
    // The checksums of another ledger's segment match too.
    let compare_pages = |offset: u64, pages: &[u8]| {
        let first_page = segment * files.segment_pages + offset / BLOCK_BYTES as u64;
        for (page, block) in (first_page..).zip(pages.chunks_exact(BLOCK_BYTES)) {
            if files.read_pages(&local_file, page..page + 1).is_ok_and(|local_block| local_block != block) {
                tracing::warn!(name, page, "the archive's file differs from an intact local page");
                return Err(Error::Failed(format!("{name} differs in page {page}")));
            }
        }
        Ok(())
    };
    if archived.scan_segment(segment, (segment + 1) * files.segment_pages, compare_pages).is_err() {
        return Ok(false);
    }
    // An operator may have copied it.
    archive.open(&name, Mode::Read)?.sync()?;
    archive.sync()?;
    files.directory.remove(&name).map(|()| true)
}

/// Fails unless `archive` has all segments below `end` that are not local, as the wrong volume would not.
fn prepare_archive(files: &StreamFiles, archive: &Directory, end: u64) -> Result<()> {
    let (local, archived) = (files.list_local_segments()?, archive.list_numbers(files.kind.get_prefix())?);
    let path = archive.path.display();
    let is_missing =
        |segment: &u64| local.binary_search(segment).is_err() && archived.binary_search(segment).is_err();
    if let Some(segment) = (0..end).find(is_missing) {
        return Err(Error::Io(format!(
            "{} is missing from {path}; mount its volume",
            files.format_name(segment)
        )));
    }
    archive.create_on_mount_point()?;
    archive.sync_ancestors()
}

fn move_segments(
    files: &StreamFiles,
    archive: &Directory,
    segments: Range<u64>,
    is_stopping: &AtomicBool,
) -> Result<()> {
    prepare_archive(files, archive, segments.end)?;
    for segment in files.list_local_segments()?.into_iter().filter(|segment| segments.contains(segment)) {
        let name = files.format_name(segment);
        archive.replace_file(&name, |copy| {
            files.scan_segment(segment, segments.end * files.segment_pages, |offset, pages| {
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
