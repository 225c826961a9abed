//! Online backup.

use std::{cell::Cell, fs, path::Path};

use meridel_replica::StoreError;

use crate::{
    StoreOptions, StoreSummary,
    error::{Error, Location, Result},
    file_system::{BLOCK_BYTES, Directory, Lock, TEMPORARY_NAME},
    history::{HISTORY_DIRECTORY, History, StreamFiles, StreamKind, count_due_segments},
    log::{GroupWriter, LOG_DIRECTORY, LogStart, Segments},
    manifest::{Identity, MANIFEST_NAME, Manifest},
    snapshot::Snapshot,
    table::{Run, RunBuilder, RunInfo, TABLE_DIRECTORY, TableState, TableWriter},
};

/// The root of a new ext4 volume holds this directory, and counts as empty.
pub const LOST_AND_FOUND: &str = "lost+found";
/// Differs from [`TEMPORARY_NAME`], which a node that was not stopped may be writing in the same archive.
const SEGMENT_COPY_NAME: &str = "temporary-copy";
/// The sealed segments of these streams follow from the chain's entries alone. Links differ in their signers
/// after a repair, and each state sync starts another suffix.
const IMMUTABLE_STREAMS: [StreamKind; 3] = StreamKind::PREFIX;

/// Copies the store in `directory`, whether or not a node is using it, to the missing or empty
/// `output_directory`. `on_progress` receives the bytes done and their total.
///
/// The copy is a complete data directory, including archived segments, and has every record that
/// was synced before the call. Every checksum is verified on the way, and a damaged duplicate
/// table is rebuilt in the copy. It opens with `has_lost_data`, since the node may have voted after
/// the copy was made.
pub fn create_backup(
    directory: &Path,
    output_directory: &Path,
    options: &StoreOptions,
    mut on_progress: impl FnMut(u64, u64),
) -> Result<StoreSummary, StoreError> {
    let (root, output) = (Directory::from_os_path(directory)?, Directory::from_os_path(output_directory)?);
    Ok(copy_store(&root, &output, options, &mut on_progress)?)
}

#[derive(Clone, Debug, serde::Serialize)]
pub struct BackupSummary {
    #[serde(flatten)]
    pub store: StoreSummary,
    /// The size of the files that are hard links into the previous backup.
    pub reused_byte_count: u64,
}

/// Like [`create_backup`], but intact files of the earlier backup in `previous_directory` become hard links.
/// Both backups are complete, and either can be deleted.
pub fn create_incremental_backup(
    directory: &Path,
    output_directory: &Path,
    previous_directory: Option<&Path>,
    options: &StoreOptions,
    mut on_progress: impl FnMut(u64, u64),
) -> Result<BackupSummary, StoreError> {
    let (root, output) = (Directory::from_os_path(directory)?, Directory::from_os_path(output_directory)?);
    Ok(copy_changes(&root, &output, CopyKind::Backup { previous_directory }, options, &mut on_progress)?)
}

/// Copies a backup to the missing or empty `data_directory` of a node with `options`, and to its archive.
pub fn restore_backup(
    backup_directory: &Path,
    data_directory: &Path,
    options: &StoreOptions,
    mut on_progress: impl FnMut(u64, u64),
) -> Result<BackupSummary, StoreError> {
    let (root, output) =
        (Directory::from_os_path(backup_directory)?, Directory::from_os_path(data_directory)?);
    Ok(copy_changes(&root, &output, CopyKind::Restore, options, &mut on_progress)?)
}

/// Tells whether the node's options apply to the source or to the output. A backup has no archive.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CopyKind<'a> {
    Backup { previous_directory: Option<&'a Path> },
    Restore,
}

/// Returns true if `copy` has an intact file for the sealed `segment` of `files`.
fn has_intact_segment(copy: &StreamFiles, files: &StreamFiles, segment: u64) -> bool {
    let end = (segment + 1) * files.segment_pages;
    let read_last_page =
        |files: &StreamFiles| files.read_pages(&files.open_segment(segment, end)?, end - 1..end);
    matches!((read_last_page(files), read_last_page(copy)), (Ok(new), Ok(old)) if new == old)
        && copy.scan_segment(segment, end, |_, _| Ok(())).is_ok()
}

/// The files of a previous backup that the new one can share.
struct Base {
    snapshot: Snapshot,
    directory: Directory,
    reused_byte_count: Cell<u64>,
    _lock: Lock,
}

impl Base {
    fn open(path: &Path, root: &Directory, identity: &Identity) -> Result<Self> {
        let directory = Directory::from_os_path(path)?;
        let snapshot = Snapshot::take(&directory, &StoreOptions::default())?;
        let (path, found) = (directory.path.display(), snapshot.manifest.identity);
        // A link into a node's own files would be no copy of them.
        let is_source = fs::canonicalize(&directory.path).ok() == fs::canonicalize(&root.path).ok();
        if is_source || !snapshot.manifest.has_lost_data {
            return Err(Error::Failed(format!("{path} is a node's data directory, expected a backup")));
        }
        if found != *identity {
            return Err(Error::Failed(format!(
                "{path} is a backup of {} on chain {}, expected {} on chain {}",
                found.bank, found.chain_id, identity.bank, identity.chain_id
            )));
        }
        let (directory, _lock) = directory.lock()?;
        Ok(Self { snapshot, directory, reused_byte_count: Cell::new(0), _lock })
    }

    /// Returns whether this backup holds `segment` of `files`, which has `page_count` pages in all.
    fn has_segment(&self, files: &StreamFiles, segment: u64, page_count: u64) -> bool {
        let own_files = &self.snapshot.history.get_streams()[files.kind as usize].files;
        let own_page_count = self.snapshot.manifest.history.streams[files.kind as usize].page_count;
        IMMUTABLE_STREAMS.contains(&files.kind)
            && (segment + 1) * files.segment_pages <= page_count.min(own_page_count)
            && has_intact_segment(own_files, files, segment)
    }

    /// Compares the records, because a restored or crashed store can give an id to another run.
    fn find_equal_run(&self, run: &Run) -> Option<RunInfo> {
        let get_shape = |run: &Run| (run.info.id, run.info.kind, run.info.record_count);
        let own_run = self.snapshot.runs.iter().flatten().find(|own| get_shape(own) == get_shape(run))?;
        own_run.scan_fingerprints(|_| ()).ok()?;
        let mut own_chunks = own_run.split_buckets().map(|buckets| own_run.read_records(buckets));
        let mut own_records = Vec::new();
        for buckets in run.split_buckets() {
            let records = run.read_records(buckets).ok()?;
            while own_records.len() < records.len() {
                own_records.extend(own_chunks.next()?.ok()?);
            }
            own_records.starts_with(&records).then_some(())?;
            own_records.drain(..records.len());
        }
        // Only empty buckets are left, and their descriptors must be intact too.
        own_chunks.all(|records| records.is_ok()).then_some(own_run.info)
    }

    fn link_file(&self, subdirectory: &str, name: &str, output: &Directory, byte_count: u64) -> Result<()> {
        let path = self.directory.path.join(subdirectory).join(name);
        fs::hard_link(&path, output.path.join(name)).map_err(|error| {
            let path = path.display();
            Error::Failed(format!(
                "cannot link {path}: {error}; both backups must be on one file system with hard links"
            ))
        })?;
        self.reused_byte_count.update(|count| count + byte_count);
        Ok(())
    }
}

pub fn copy_store(
    root: &Directory,
    output: &Directory,
    options: &StoreOptions,
    on_progress: &mut dyn FnMut(u64, u64),
) -> Result<StoreSummary> {
    Ok(copy_changes(root, output, CopyKind::Backup { previous_directory: None }, options, on_progress)?.store)
}

pub fn copy_changes(
    root: &Directory,
    output: &Directory,
    kind: CopyKind,
    options: &StoreOptions,
    on_progress: &mut dyn FnMut(u64, u64),
) -> Result<BackupSummary> {
    let backup_options = StoreOptions::default();
    let (previous, source_options, output_options) = match kind {
        CopyKind::Backup { previous_directory } => (previous_directory, options, &backup_options),
        CopyKind::Restore => (None, &backup_options, options),
    };
    let snapshot = Snapshot::take(root, source_options)?;
    if snapshot.manifest.is_version_1 && kind != CopyKind::Restore {
        return Err(Error::Failed(format!(
            "{} has the format of release 0.1.0, which could not restore this program's backup; \
             back it up with the program of 0.1.0, or upgrade the node first",
            root.path.display()
        )));
    }
    if let Some(damage) = &snapshot.log.damage {
        return Err(Error::Failed(format!("cannot back up {}: {damage}", root.path.display())));
    }
    let base =
        previous.map(|previous| Base::open(previous, root, &snapshot.manifest.identity)).transpose()?;
    output.create()?;
    let (output, _lock) = &output.lock()?;
    if output.list()?.iter().any(|name| name != LOST_AND_FOUND) {
        return Err(Error::Failed(format!("the output directory {} is not empty", output.path.display())));
    }
    let summary = StoreSummary { has_lost_data: true, ..snapshot.build_summary() };
    let mut copied_bytes = 0;
    let mut add_progress = |byte_count: u64| {
        copied_bytes = summary.byte_count.min(copied_bytes + byte_count);
        on_progress(copied_bytes, summary.byte_count);
    };
    let result = copy_history(&snapshot, base.as_ref(), output, output_options, &mut add_progress)
        .and_then(|()| History::new(output, &snapshot.manifest, output_options)?.check_origin())
        .and_then(|()| complete_copy(&snapshot, base.as_ref(), output, &mut add_progress));
    if let Err(error) = result {
        // A partial copy could fill the volume, and would prevent the next attempt.
        let _ = [MANIFEST_NAME, TEMPORARY_NAME].map(|name| output.remove(name));
        let _ =
            [HISTORY_DIRECTORY, TABLE_DIRECTORY, LOG_DIRECTORY].map(|name| output.join(name).remove_tree());
        return Err(error.add_remedy());
    }
    add_progress(summary.byte_count);
    Ok(BackupSummary {
        store: summary,
        reused_byte_count: base.map_or(0, |base| base.reused_byte_count.get()),
    })
}

/// Writes the duplicate table, the log and the manifest.
fn complete_copy(
    snapshot: &Snapshot,
    base: Option<&Base>,
    output: &Directory,
    add_progress: &mut impl FnMut(u64),
) -> Result<()> {
    let table_directory = output.join(TABLE_DIRECTORY);
    table_directory.create()?;
    let table = match (copy_runs(snapshot, base, &table_directory, add_progress), &snapshot.manifest.table) {
        (Err(error @ Error::Damaged(Location::Table, _)), Some(damaged_state)) => {
            tracing::warn!("{}; the copy gets a table that is rebuilt from the entries", error.add_remedy());
            Some(rebuild_runs(snapshot, damaged_state, output)?)
        }
        (result, _) => result?,
    };
    table_directory.sync()?;
    let log_start = write_log(snapshot, output)?;
    // The manifest comes last, so an interrupted backup holds no store.
    Manifest { has_lost_data: true, log_start, table, ..snapshot.manifest.clone() }
        .write_file(output, MANIFEST_NAME)
}

fn copy_runs(
    snapshot: &Snapshot,
    base: Option<&Base>,
    table_directory: &Directory,
    add_progress: &mut impl FnMut(u64),
) -> Result<Option<TableState>> {
    let mut table = snapshot.manifest.table.clone();
    for (run, info) in snapshot.runs.iter().zip(table.iter_mut().flat_map(|table| &mut table.runs)) {
        let run = run.as_ref().map_err(Error::clone)?;
        *info = match base.and_then(|base| Some((base, base.find_equal_run(run)?))) {
            Some((base, info)) => {
                base.link_file(
                    TABLE_DIRECTORY,
                    &info.format_name(),
                    table_directory,
                    info.get_file_length(),
                )?;
                info
            }
            None => copy_run(run, table_directory)?.info,
        };
        add_progress(info.get_file_length());
    }
    Ok(table)
}

/// Replaces the runs in `output` with a table that is derived from the entries of `snapshot`.
fn rebuild_runs(snapshot: &Snapshot, damaged_state: &TableState, output: &Directory) -> Result<TableState> {
    let options = StoreOptions::default();
    let state = {
        let (mut table, mut writer) =
            TableWriter::recover(output, &damaged_state.generate_successor(), &options)?;
        table.rebuild(&mut writer, &snapshot.history, &damaged_state.window)?
    };
    // This deletes the inputs of finished merges, and the outputs of abandoned ones.
    TableWriter::recover(output, &state, &options).map(|_| state)
}

fn copy_history(
    snapshot: &Snapshot,
    base: Option<&Base>,
    output_root: &Directory,
    output_options: &StoreOptions,
    add_progress: &mut impl FnMut(u64),
) -> Result<()> {
    let output = &output_root.join(HISTORY_DIRECTORY);
    output.create()?;
    for (stream, state) in snapshot.history.get_streams().iter().zip(&snapshot.manifest.history.streams) {
        let files = &stream.files;
        let output_files =
            StreamFiles::new(files.kind, output_root, &snapshot.manifest.identity, output_options)?;
        let archived_count = count_due_segments(files, state.page_count, output_options.local_segment_count);
        let byte_count = files.segment_pages * BLOCK_BYTES as u64;
        for segment in 0..state.page_count.div_ceil(files.segment_pages) {
            let name = files.format_name(segment);
            if let Some(base) = base.filter(|base| base.has_segment(files, segment, state.page_count)) {
                base.link_file(HISTORY_DIRECTORY, &name, output, byte_count)?;
                add_progress(byte_count);
                continue;
            }
            let archive = output_files.archive.as_ref().filter(|_| segment < archived_count);
            if archive.is_some() && has_intact_segment(&output_files, files, segment) {
                add_progress(byte_count);
                continue;
            }
            archive.map_or(Ok(()), Directory::create_on_mount_point)?;
            let directory = archive.unwrap_or(output);
            let copy = directory.create_file(SEGMENT_COPY_NAME)?;
            files.scan_segment(segment, state.page_count, |offset, pages| {
                add_progress(pages.len() as u64);
                copy.write_through(offset, pages)
            })?;
            copy.sync()?;
            directory.rename(SEGMENT_COPY_NAME, directory, &name)?;
            directory.sync()?;
        }
    }
    output.sync()
}

fn copy_run(run: &Run, output: &Directory) -> Result<Run> {
    let RunInfo { id, kind, record_count, .. } = run.info;
    let mut builder = RunBuilder::new(output, id, kind, record_count)?;
    for buckets in run.split_buckets() {
        run.read_records(buckets)?
            .chunks_exact(kind.get_record_bytes())
            .try_for_each(|record| builder.push(record))?;
    }
    builder.finish()
}

fn write_log(snapshot: &Snapshot, output: &Directory) -> Result<LogStart> {
    let identity = &snapshot.manifest.identity;
    let (segments, start) = (Segments::new(output, identity), LogStart::new(identity));
    let first_segment = start.position / segments.sector_count;
    GroupWriter::new(segments.clone(), start.position)
        .write_group(&snapshot.log.records, |end| segments.prewrite(first_segment..end))?;
    Ok(start)
}
