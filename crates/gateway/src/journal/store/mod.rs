//! An ordered map of bytes as a log-structured merge tree, which detects a record that is altered or missing.
//!
//! A transaction appends one row to a log in SQLite, which also holds the manifest of the runs. So SQLite makes
//! each change atomic and lets several processes share the store, and never has an index to update. Searches are
//! answered by a memtable and the filters of the runs, which background threads write. See journal/gateway-store.md.

mod block;
mod cursor;
mod entry;
mod files;
mod filter;
mod jobs;
mod log;
mod memtable;
mod merge;
mod run;
mod run_set;
mod run_writer;
#[cfg(test)]
mod tests;
mod tree;

use std::{
    collections::{HashMap, HashSet},
    io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use meridel_types::{decode, encode};
use rusqlite::Connection;

pub use self::{
    files::Files,
    jobs::Job,
    log::has_table,
    run_writer::{NewValue, SeparatingWriter},
};
use self::{
    log::{Attachment, Manifest},
    merge::{FANOUT, RunSummary, flush_memtable, merge_runs, select_merge},
    run::{Run, copy_file},
    run_writer::{NewRun, RunWriter},
    tree::Tree,
};
use super::keys::{Placement, get_placement};

/// A listing of the directory is not repeated sooner.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
const MERGE_RETRY_DELAY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub struct Limits {
    /// A memtable of this size is flushed. At twice this size, changes wait for the flush of the previous one.
    pub memtable_bytes: usize,
    /// [`Store::flush_small_memtable`] leaves a smaller one. Every process reads it from the log at its start.
    pub small_memtable_bytes: usize,
    /// Fewer values stay in their run, which bounds the number of files.
    pub min_value_file_bytes: u64,
    /// Fewer tombstones start no merge.
    pub min_tombstone_count: u64,
    /// How often a gateway empties SQLite's write-ahead log.
    pub truncation_interval: Duration,
    /// The least time between two commits while operations are queued, and after a large group. Each commit
    /// writes about 30 kB beside its changes, so a quick disk would otherwise get more bytes for the same load.
    pub busy_commit_interval: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            memtable_bytes: 48 << 20,
            small_memtable_bytes: 2 << 20,
            min_value_file_bytes: 8 << 20,
            min_tombstone_count: 100_000,
            truncation_interval: Duration::from_secs(60),
            busy_commit_interval: Duration::from_millis(3),
        }
    }
}

/// A background job, and what its run replaces.
struct RunJob {
    job: Job<NewRun>,
    /// The ids of the runs that it merges.
    input_ids: Vec<u64>,
    /// For a flush, the last row of the log that it covers.
    flushed_count: Option<u64>,
}

/// Every method with a `connection` needs a transaction. After a rollback of changes, the store must be dropped.
pub struct Store {
    files: Files,
    limits: Limits,
    tree: Tree,
    /// As it is stored. `None` until the first [`Self::refresh`].
    manifest: Option<Manifest>,
    /// The number of the log's last row.
    commit_count: u64,
    /// The part of the active memtable's log that is in rows.
    logged_length: usize,
    /// Whether the transaction needs a row even without a changed record.
    needs_row: bool,
    jobs: Vec<RunJob>,
    /// Called when a job ends.
    wake: Arc<dyn Fn() + Send + Sync>,
    replaced_runs: Vec<Arc<Run>>,
    needs_sweep: Arc<AtomicBool>,
    last_sweep: Option<Instant>,
    failed_merge: Option<Instant>,
}

/// Files that no manifest names. Delete them only once the transaction that has returned them is durable.
pub struct UnusedFiles {
    files: Files,
    paths: Vec<PathBuf>,
    /// Closing a deleted file frees its space, which takes long.
    _runs: Vec<Arc<Run>>,
    needs_sweep: Arc<AtomicBool>,
}

impl UnusedFiles {
    pub fn remove_files(self) {
        let result = self.files.remove_files(&self.paths);
        if !result
            .inspect_err(|error| tracing::warn!(%error, "cannot delete a file of the journal"))
            .unwrap_or(true)
        {
            self.needs_sweep.store(true, Ordering::Relaxed);
        }
    }
}

impl Store {
    pub fn new(files: Files, limits: Limits, wake: Arc<dyn Fn() + Send + Sync>) -> Self {
        Self {
            files,
            limits,
            tree: Tree::new(Vec::new()),
            manifest: None,
            commit_count: 0,
            logged_length: 0,
            needs_row: false,
            jobs: Vec::new(),
            wake,
            replaced_runs: Vec::new(),
            needs_sweep: Arc::new(AtomicBool::new(true)),
            last_sweep: None,
            failed_merge: None,
        }
    }

    /// Creates the tables of an empty store, whose first row follows `commit_count`.
    pub fn create_tables(&mut self, connection: &Connection, commit_count: u64) -> Result<()> {
        log::create_tables(connection)?;
        log::write_manifest(connection, &Manifest { flushed_count: commit_count, runs: Vec::new() })?;
        self.needs_row = true;
        self.refresh(connection)
    }

    /// Fills an empty store. `write` adds the records in the order of their keys.
    pub fn import_records(
        &mut self,
        connection: &Connection,
        record_count: u64,
        write: impl FnOnce(&mut SeparatingWriter) -> Result<()>,
    ) -> Result<()> {
        const FLUSHED_RECORD_COUNT: u64 = 100_000;
        let mut writer = SeparatingWriter::new(self.create_writer()?, record_count >= FLUSHED_RECORD_COUNT);
        write(&mut writer)?;
        let level = (record_count / FLUSHED_RECORD_COUNT).max(1).ilog(FANOUT as u64) as u8;
        let end = self.tree.runs.len();
        self.tree.runs.replace_runs(end..end, writer.finish_run(level)?.run);
        self.write_manifest(connection, None)
    }

    pub fn get_commit_count(&self) -> u64 {
        self.commit_count
    }

    /// Reads what other processes have committed. Call it at the start of a transaction.
    pub fn refresh(&mut self, connection: &Connection) -> Result<()> {
        let manifest = log::read_manifest(connection)?;
        if self.manifest.as_ref() != Some(&manifest) {
            let open_run = |name: &_| match self.tree.runs.iter().find(|run| run.name == *name) {
                Some(run) => Ok(Arc::clone(run)),
                None => Run::open(&self.files, *name).map(Arc::new),
            };
            self.tree = Tree::new(manifest.runs.iter().map(open_run).collect::<Result<_>>()?);
            // Their inputs may be gone.
            self.jobs.clear();
            self.needs_sweep.store(true, Ordering::Relaxed);
            (self.commit_count, self.manifest) = (manifest.flushed_count, Some(manifest));
        }
        self.commit_count = log::read_rows(connection, self.commit_count, |row| self.tree.apply_log(row))?;
        self.logged_length = self.tree.active.get_log().len();
        Ok(())
    }

    /// Like [`Self::refresh`], outside a transaction, so that the next one holds its lock only briefly. The
    /// files that it reads may be deleted meanwhile, so a failure only makes that transaction start over.
    pub fn prefetch(&mut self, connection: &Connection) {
        let transaction = connection.unchecked_transaction();
        if transaction.is_ok() && self.refresh(connection).is_err() {
            self.manifest = None;
        }
    }

    pub fn needs_refresh(&self) -> bool {
        self.manifest.is_none()
    }

    /// Passes the value of `key` to `visit`, if it has one.
    pub fn find_value<T>(
        &self,
        connection: &Connection,
        key: &[u8],
        visit: impl FnOnce(&[u8]) -> Result<T>,
    ) -> Result<Option<T>> {
        self.tree.find_value(key, |stored| resolve_value(connection, key, stored, visit))?.transpose()
    }

    /// Reads no attachment.
    pub fn find_value_length(&self, key: &[u8]) -> Result<Option<u64>> {
        Ok(match get_placement(key) {
            Placement::Attachment => self.find_attachment(key)?.map(|attachment| attachment.length),
            _ => self.tree.find_value(key, |value| value.len() as u64)?,
        })
    }

    fn find_attachment(&self, key: &[u8]) -> Result<Option<Attachment>> {
        Ok(self.tree.find_value(key, decode)?.transpose()?)
    }

    pub fn visit_prefix(
        &self,
        connection: &Connection,
        prefix: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<()>,
    ) -> Result<()> {
        self.tree.visit_prefix(prefix, |key, stored| {
            resolve_value(connection, key, stored, |value| visit(key, value))
        })
    }

    /// Passes the records of `start..end` in the table of `start` to `visit`, while it returns true.
    pub fn visit_range(
        &mut self,
        connection: &Connection,
        start: &[u8],
        end: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<bool>,
    ) -> Result<()> {
        self.tree.visit_range(start, end, |key, stored| {
            resolve_value(connection, key, stored, |value| visit(key, value))
        })
    }

    /// `None` removes the key.
    pub fn set_value(&mut self, connection: &Connection, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        let mut attachment = None;
        if get_placement(key) == Placement::Attachment {
            self.find_attachment(key)?.iter().try_for_each(|old| old.delete(connection))?;
            attachment =
                value.map(|value| Attachment::insert(connection, value)).transpose()?.as_ref().map(encode);
        }
        match attachment.as_deref().or(value) {
            Some(value) => self.tree.put_value(key, value),
            None => self.tree.remove_key(key)?,
        }
        let max_bytes = self.limits.memtable_bytes * if self.is_flushing() { 2 } else { 1 };
        if self.tree.active.estimate_memory_bytes() >= max_bytes {
            self.start_flush(connection)
        } else {
            Ok(())
        }
    }

    /// Makes the transaction write a row.
    pub fn require_row(&mut self) {
        self.needs_row = true;
    }

    /// Appends the changes to the log. Call it before the commit.
    pub fn write_changes(&mut self, connection: &Connection) -> Result<()> {
        let changes = &self.tree.active.get_log()[self.logged_length..];
        if std::mem::take(&mut self.needs_row) || !changes.is_empty() {
            self.commit_count += 1;
            self.logged_length += changes.len();
            log::append_row(connection, self.commit_count, changes)?;
        }
        Ok(())
    }

    fn is_flushing(&self) -> bool {
        self.jobs.iter().any(|job| job.flushed_count.is_some())
    }

    pub fn has_jobs(&self) -> bool {
        !self.jobs.is_empty()
    }

    fn create_writer(&self) -> Result<RunWriter> {
        RunWriter::new(self.files.clone(), self.files.create_run_file()?)
    }

    /// Shortens the log that the next process reads.
    pub fn flush_small_memtable(&mut self, connection: &Connection) -> Result<()> {
        let is_due = !self.is_flushing()
            && self.tree.active.estimate_memory_bytes() >= self.limits.small_memtable_bytes;
        if is_due { self.start_flush(connection) } else { Ok(()) }
    }

    fn start_flush(&mut self, connection: &Connection) -> Result<()> {
        if let Some(index) = self.jobs.iter().position(|job| job.flushed_count.is_some()) {
            self.finish_job(connection, index)?;
        }
        self.write_changes(connection)?;
        let successor = self.tree.active.build_successor();
        let memtable = Arc::new(std::mem::replace(&mut self.tree.active, successor));
        let previous = std::mem::replace(&mut self.tree.frozen, Arc::clone(&memtable));
        self.logged_length = 0;
        let (writer, min_bytes) = (self.create_writer()?, self.limits.min_value_file_bytes);
        let job = Job::start("journal-flush", &self.wake, move |_| {
            drop(previous);
            flush_memtable(&memtable, writer, min_bytes)
        })?;
        self.jobs.push(RunJob { job, input_ids: Vec::new(), flushed_count: Some(self.commit_count) });
        Ok(())
    }

    /// Starts the merges that are due and read at most `max_input_bytes`.
    pub fn start_merges(&mut self, max_input_bytes: u64) -> Result<()> {
        if self.failed_merge.is_some_and(|instant| instant.elapsed() < MERGE_RETRY_DELAY) {
            return Ok(());
        }
        loop {
            let summarize = |run: &Arc<Run>| RunSummary {
                level: run.name.level,
                entry_count: run.footer.entry_count,
                tombstone_count: run.footer.tombstone_count,
                is_being_merged: self.jobs.iter().any(|job| job.input_ids.contains(&run.name.id)),
            };
            let summaries = Vec::from_iter(self.tree.runs.iter().map(summarize));
            let is_allowed = |inputs: &[Arc<Run>]| {
                inputs.iter().map(|run| run.get_length()).sum::<u64>() <= max_input_bytes
            };
            let Some(plan) = select_merge(&summaries, self.limits.min_tombstone_count, |inputs| {
                is_allowed(&self.tree.runs[inputs])
            }) else {
                return Ok(());
            };
            let input_ids = self.tree.runs[plan.inputs.clone()].iter().map(|run| run.name.id).collect();
            let (runs, writer, min_bytes) =
                (self.tree.runs.to_vec(), self.create_writer()?, self.limits.min_value_file_bytes);
            let merge =
                move |is_cancelled: &AtomicBool| merge_runs(&runs, plan, writer, min_bytes, is_cancelled);
            let job = Job::start("journal-merge", &self.wake, merge)?;
            self.jobs.push(RunJob { job, input_ids, flushed_count: None });
        }
    }

    /// Puts the runs of the finished jobs into the manifest.
    pub fn install_runs(&mut self, connection: &Connection) -> Result<()> {
        while let Some(index) = self.jobs.iter().position(|job| job.job.is_finished()) {
            self.finish_job(connection, index)?;
        }
        Ok(())
    }

    /// Waits for the job.
    fn finish_job(&mut self, connection: &Connection, index: usize) -> Result<()> {
        let RunJob { job, input_ids, flushed_count } = self.jobs.remove(index);
        let NewRun { run, lock: _lock } = match job.wait_for_result() {
            // Payments need far less space than a large merge.
            Err(error) if flushed_count.is_none() && is_disk_full(&error) => {
                tracing::warn!(%error, "cannot merge the runs of the journal");
                self.failed_merge = Some(Instant::now());
                self.needs_sweep.store(true, Ordering::Relaxed);
                return Ok(());
            }
            result => result?,
        };
        let runs = &mut self.tree.runs;
        let start = runs.iter().position(|run| input_ids.contains(&run.name.id)).unwrap_or(runs.len());
        self.replaced_runs.extend(runs.replace_runs(start..start + input_ids.len(), run));
        if !input_ids.is_empty() {
            self.needs_sweep.store(true, Ordering::Relaxed);
        }
        self.write_manifest(connection, flushed_count)
    }

    fn write_manifest(&mut self, connection: &Connection, flushed_count: Option<u64>) -> Result<()> {
        let manifest = self.manifest.as_mut().expect("the store was refreshed");
        manifest.runs = self.tree.runs.iter().map(|run| run.name).collect();
        if let Some(count) = flushed_count {
            manifest.flushed_count = count;
            log::delete_rows(connection, count)?;
        }
        self.needs_row = true;
        log::write_manifest(connection, manifest)
    }

    /// `is_final` says that no later transaction of this process can find them.
    pub fn take_unused_files(&mut self, is_final: bool) -> Result<Option<UnusedFiles>> {
        if (!is_final && self.last_sweep.is_some_and(|instant| instant.elapsed() < SWEEP_INTERVAL))
            || !self.needs_sweep.swap(false, Ordering::Relaxed)
        {
            return Ok(None);
        }
        self.last_sweep = Some(Instant::now());
        let used =
            HashSet::from_iter(self.tree.runs.iter().flat_map(|run| run.list_files()).map(|(file, _)| file));
        let (paths, runs) = (self.files.list_unused_paths(&used)?, std::mem::take(&mut self.replaced_runs));
        let (files, needs_sweep) = (self.files.clone(), Arc::clone(&self.needs_sweep));
        Ok((!paths.is_empty()).then_some(UnusedFiles { files, paths, _runs: runs, needs_sweep }))
    }
}

/// Copies the runs and value files that the manifest in `connection` names, and fails if one is damaged.
pub fn copy_files(connection: &Connection, source: &Files, target: &Files) -> Result<()> {
    let mut lengths = HashMap::new();
    for name in log::read_manifest(connection)?.runs {
        lengths.extend(Run::open(source, name)?.list_files());
    }
    lengths.into_iter().try_for_each(|(file, length)| copy_file(source, target, file, length))?;
    Ok(target.sync_directory()?)
}

fn is_disk_full(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref().map(io::Error::kind),
        Some(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
    )
}

fn resolve_value<T>(
    connection: &Connection,
    key: &[u8],
    stored: &[u8],
    visit: impl FnOnce(&[u8]) -> Result<T>,
) -> Result<T> {
    if get_placement(key) != Placement::Attachment {
        return visit(stored);
    }
    let attachment: Attachment = decode(stored)?;
    let value = attachment.read(connection)?;
    ensure!(value.len() as u64 == attachment.length, "a value is damaged");
    visit(&value)
}
