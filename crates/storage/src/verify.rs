//! Read-only verification of a data directory.

use std::path::Path;

use meridel_replica::StoreError;
use meridel_types::{DAY_MS, Entry, compute_uetr_end_day, derive_index_updates, list_settled_uetrs, merkle};

use crate::{
    StoreOptions, StoreSummary,
    error::{Error, Result},
    file_system::Directory,
    history::{Part, RecentNodes, decode_entry},
    snapshot::Snapshot,
    table::Table,
};

#[derive(Clone, Debug, serde::Serialize)]
pub struct Verification {
    #[serde(flatten)]
    pub summary: StoreSummary,
    /// The first defect of each damaged file. The store is intact if this is empty.
    pub problems: Vec<String>,
}

/// Checks every checksum in `directory` and its archive, and that the Merkle tree and the duplicate
/// table match the entries. It checks no signature. It writes nothing, and a node may be running.
/// `on_progress` receives the bytes done and their total.
///
/// It fails if the directory has no readable manifest; all other defects are in `problems`.
pub fn verify_store(
    directory: &Path,
    options: &StoreOptions,
    mut on_progress: impl FnMut(u64, u64),
) -> Result<Verification, StoreError> {
    Ok(verify_directory(&Directory::from_os_path(directory)?, options, &mut on_progress)?)
}

pub fn verify_directory(
    root: &Directory,
    options: &StoreOptions,
    on_progress: &mut dyn FnMut(u64, u64),
) -> Result<Verification> {
    let snapshot = Snapshot::take(root, options)?;
    let summary = snapshot.build_summary();
    // One pass over the files, and one over the entries.
    let (total_bytes, mut done_bytes) = (summary.byte_count + snapshot.history.get_byte_count(), 0);
    let mut add_progress = |byte_count: u64| {
        done_bytes = total_bytes.min(done_bytes + byte_count);
        on_progress(done_bytes, total_bytes);
    };
    let mut errors = verify_checksums(&snapshot, &mut add_progress);
    if errors.is_empty() {
        errors.extend(verify_indexes(&snapshot, options, &mut add_progress).err());
        errors.extend(snapshot.history.check_origin().err());
    }
    add_progress(total_bytes);
    let mut problems: Vec<_> =
        errors.into_iter().map(|error| error.add_remedy().to_string()).chain(snapshot.log.damage).collect();
    if !snapshot.is_manifest_intact {
        problems.push("one of the two copies in the manifest is damaged".into());
    }
    Ok(Verification { summary, problems })
}

fn verify_checksums(snapshot: &Snapshot, add_progress: &mut impl FnMut(u64)) -> Vec<Error> {
    let mut errors = Vec::new();
    for (stream, state) in snapshot.history.get_streams().iter().zip(&snapshot.manifest.history.streams) {
        for segment in 0..state.page_count.div_ceil(stream.files.segment_pages) {
            let result = stream.files.scan_segment(segment, state.page_count, |_, pages| {
                add_progress(pages.len() as u64);
                Ok(())
            });
            errors.extend(result.err());
        }
    }
    for run in &snapshot.runs {
        let result = run.clone().and_then(|run| {
            add_progress(run.info.get_file_length());
            run.scan_fingerprints(|_| ())?;
            run.split_buckets().try_for_each(|buckets| run.read_records(buckets).map(drop))
        });
        errors.extend(result.err());
    }
    errors
}

fn verify_indexes(
    snapshot: &Snapshot,
    options: &StoreOptions,
    add_progress: &mut impl FnMut(u64),
) -> Result<()> {
    let history = &snapshot.history;
    (0..history.get_link_count()).try_for_each(|epoch| history.read_link(epoch).map(drop))?;
    let runs: Vec<_> = snapshot.runs.iter().cloned().collect::<Result<_>>()?;
    let table =
        snapshot.manifest.table.as_ref().map(|state| Table::open(state, &runs, options)).transpose()?;
    // Entries before the end of a gap are older than the duplicate window, and need no record.
    let first_indexed = history.get_complete_start();
    history.get_parts().into_iter().try_for_each(|part| {
        verify_part(part, add_progress, |position, entry| match &table {
            Some(table) if position >= first_indexed => verify_records(table, entry, position),
            _ => Ok(()),
        })
    })
}

/// Checks the part's nodes of the Merkle tree, and passes each entry to `verify_entry`.
fn verify_part(
    part: &Part,
    add_progress: &mut impl FnMut(u64),
    verify_entry: impl Fn(u64, &Entry) -> Result<()>,
) -> Result<()> {
    let (start, end) = (part.get_start(), part.get_end());
    let mut nodes = RecentNodes::from_peaks(start, part.base.get_peaks().to_vec());
    let (mut position, mut tree_offset) = (start, 0);
    while position < end {
        let mut expected = Vec::new();
        add_progress(part.visit_entries(position..end, 1 << 20, |encoded| {
            nodes.push(merkle::hash_leaf(encoded), &mut &[][..], |node| expected.extend(node.0));
            position += 1;
            verify_entry(position - 1, &decode_entry(encoded)?)
        })?);
        let range = tree_offset..tree_offset + expected.len() as u64;
        tree_offset = range.end;
        if part.tree.read(range)? != expected {
            return Err(Error::Failed(format!(
                "the Merkle tree does not match entries {start} to {}",
                position - 1
            )));
        }
    }
    Ok(())
}

/// Checks that each key of the entry is reserved for as long as the entry requires.
fn verify_records(table: &Table, entry: &Entry, position: u64) -> Result<()> {
    let time_ms = u64::from(table.get_day()) * DAY_MS;
    for (key, record) in derive_index_updates(entry, position, None).into_iter().flatten() {
        if record.is_live(time_ms)
            && table.get_shared().find_record(&key)?.is_none_or(|found| found.end_day < record.end_day)
        {
            return Err(Error::Failed(format!("the duplicate table lacks the record of entry {position}")));
        }
    }
    let last_time_ms = u64::from(compute_uetr_end_day(entry.time_ms)) * DAY_MS - 1;
    for (debtor, uetr) in list_settled_uetrs(entry).filter(|_| time_ms <= last_time_ms) {
        if table.get_shared().find_uetrs(debtor, &[uetr], last_time_ms)? != [true] {
            return Err(Error::Failed(format!("the duplicate table lacks UETR {uetr} of entry {position}")));
        }
    }
    Ok(())
}
