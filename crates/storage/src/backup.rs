//! Online backup.

use std::path::Path;

use meridel_replica::StoreError;

use crate::{
    StoreOptions, StoreSummary,
    error::{Error, Result},
    file_system::Directory,
    history::HISTORY_DIRECTORY,
    log::{GroupWriter, LogStart, Segments},
    manifest::Manifest,
    snapshot::Snapshot,
    table::{Run, RunBuilder, RunInfo, TABLE_DIRECTORY},
};

/// The root of a new ext4 volume holds this directory, and counts as empty.
pub const LOST_AND_FOUND: &str = "lost+found";

/// Copies the store in `directory`, whether or not a node is using it, to the missing or empty
/// `output_directory`. `on_progress` receives the bytes done and their total.
///
/// The copy is a complete data directory, including archived segments, and has every record that
/// was synced before the call. Every checksum is verified on the way. It opens with
/// `has_lost_data`, since the node may have voted after the copy was made.
pub fn create_backup(
    directory: &Path,
    output_directory: &Path,
    options: &StoreOptions,
    mut on_progress: impl FnMut(u64, u64),
) -> Result<StoreSummary, StoreError> {
    let (root, output) = (Directory::from_os_path(directory)?, Directory::from_os_path(output_directory)?);
    Ok(copy_store(&root, &output, options, &mut on_progress)?)
}

pub fn copy_store(
    root: &Directory,
    output: &Directory,
    options: &StoreOptions,
    on_progress: &mut dyn FnMut(u64, u64),
) -> Result<StoreSummary> {
    let snapshot = Snapshot::take(root, options)?;
    if let Some(damage) = &snapshot.log.damage {
        return Err(Error::Failed(format!("cannot back up {}: {damage}", root.path.display())));
    }
    output.create()?;
    let _lock = output.lock()?;
    if output.list()?.iter().any(|name| name != LOST_AND_FOUND) {
        return Err(Error::Failed(format!("the output directory {} is not empty", output.path.display())));
    }
    let summary = StoreSummary { has_lost_data: true, ..snapshot.build_summary() };
    let mut copied_bytes = 0;
    let mut add_progress = |byte_count: u64| {
        copied_bytes = summary.byte_count.min(copied_bytes + byte_count);
        on_progress(copied_bytes, summary.byte_count);
    };
    copy_history(&snapshot, &output.join(HISTORY_DIRECTORY), &mut add_progress)?;
    let table_directory = output.join(TABLE_DIRECTORY);
    table_directory.create()?;
    let mut table = snapshot.manifest.table.clone();
    for (run, info) in snapshot.runs.iter().zip(table.iter_mut().flat_map(|table| &mut table.runs)) {
        *info = copy_run(run.as_ref().map_err(Error::clone)?, &table_directory)?.info;
        add_progress(info.get_file_length());
    }
    table_directory.sync()?;
    let log_start = write_log(&snapshot, output)?;
    // The manifest comes last, so an interrupted backup holds no store.
    Manifest { has_lost_data: true, log_start, table, ..snapshot.manifest }.write(output)?;
    add_progress(summary.byte_count);
    Ok(summary)
}

fn copy_history(snapshot: &Snapshot, output: &Directory, add_progress: &mut impl FnMut(u64)) -> Result<()> {
    output.create()?;
    for (stream, state) in snapshot.history.get_streams().iter().zip(&snapshot.manifest.history.streams) {
        let files = &stream.files;
        for segment in 0..state.page_count.div_ceil(files.segment_pages) {
            output.replace_file(&files.format_name(segment), |copy| {
                files.scan_segment(segment, state.page_count, |offset, pages| {
                    add_progress(pages.len() as u64);
                    copy.write_through(offset, pages)
                })
            })?;
        }
    }
    Ok(())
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
