//! The directory of segments, and the records that are not in it yet.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use itertools::Itertools;
use meridel_types::{Entry, HistoryPage};
use tokio::sync::watch;

use crate::{
    chain::{Boundary, compute_boundary, select_chain},
    confirmation::Confirmation,
    error::{IndexError, Result, convert_io_error},
    records::{IndexState, Record},
    segment::{Owner, Segment, parse_segment_name, write_segment},
    snapshot::{Part, Snapshot, Storage, merge_records},
    temporary_files::{TEMPORARY_PREFIX, remove_orphan},
};

const MAX_LISTING_COUNT: usize = 16;

pub(crate) struct Store {
    pub directory: PathBuf,
    pub owner: Owner,
    pub snapshot: watch::Sender<Arc<Snapshot>>,
    initial_state: IndexState,
    /// Every open segment, including those after a gap. It is never locked during I/O.
    segments: Mutex<Vec<Arc<Part>>>,
    /// The damaged segments that could not be deleted. It is locked during a reload.
    damaged_paths: Mutex<BTreeSet<PathBuf>>,
    /// From the last fresh read of this process.
    confirmation: Mutex<Confirmation>,
    /// The end of the last page that this process has appended.
    certified_end: Mutex<Option<Boundary>>,
}

fn ignore_missing_file<T: Default>(result: io::Result<T>) -> io::Result<T> {
    result
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(T::default()) } else { Err(error) })
}

fn remove_file(path: &Path) -> Result<()> {
    ignore_missing_file(fs::remove_file(path)).map_err(convert_io_error(path))
}

/// Returns true if the segment that failed to open with `error` must be replaced. Another user may have written it.
fn is_lasting(error: &IndexError) -> bool {
    match error {
        IndexError::Io { cause, .. } => cause.kind() == io::ErrorKind::PermissionDenied,
        error => matches!(error, IndexError::Damaged { .. }),
    }
}

fn list_file_names(directory: &Path) -> Result<BTreeSet<String>> {
    let list_names = || {
        let files = fs::read_dir(directory)?;
        files.map_ok(|file| file.file_name().to_string_lossy().into_owned()).collect()
    };
    ignore_missing_file(list_names()).map_err(convert_io_error(directory))
}

/// Deletes the index of an earlier format in `directory` once `size` entries replace it, unless a process of
/// its release holds its merge lock.
pub(crate) fn remove_replaced_index(directory: &Path, size: u64) -> Result<()> {
    let Ok(lock) = File::open(directory) else { return Ok(()) };
    let names = list_file_names(directory)?;
    let is_replaced = names.iter().filter_map(|name| parse_segment_name(name)).all(|range| range.end <= size);
    if is_replaced && lock.try_lock().is_ok() {
        ignore_missing_file(fs::remove_dir_all(directory)).map_err(convert_io_error(directory))?;
    }
    Ok(())
}

impl Store {
    /// An unusable directory yields an empty index, so that it stops nothing that can do without one.
    pub fn open(directory: PathBuf, owner: Owner, initial_state: IndexState) -> Self {
        let snapshot = watch::Sender::new(Arc::new(Snapshot::new(Vec::new(), &initial_state)));
        let (segments, damaged_paths, confirmation, certified_end) = Default::default();
        let store = Self {
            directory,
            owner,
            snapshot,
            initial_state,
            segments,
            damaged_paths,
            confirmation,
            certified_end,
        };
        store.reload_segments().unwrap_or_else(|error| tracing::warn!("{error}"));
        store
    }

    pub fn get_snapshot(&self) -> Arc<Snapshot> {
        Arc::clone(&self.snapshot.borrow())
    }

    pub fn set_confirmation(&self, confirmation: Confirmation) {
        *self.confirmation.lock().expect("no holder panics") = confirmation;
    }

    fn get_confirmation(&self) -> Confirmation {
        *self.confirmation.lock().expect("no holder panics")
    }

    /// Returns the time up to which any process has confirmed the first `size` entries to be complete.
    pub fn read_confirmed_time_ms(&self, size: u64) -> u64 {
        let confirmations = [self.get_confirmation(), Confirmation::read_file(&self.directory)].into_iter();
        let covered = confirmations.filter(|confirmation| confirmation.ledger_size <= size);
        covered.map(|confirmation| confirmation.time_ms).max().unwrap_or(0)
    }

    pub fn report_divergence(&self, cause: String) -> IndexError {
        IndexError::Diverged { path: self.directory.clone(), cause }
    }

    fn list_segments(&self) -> Vec<Arc<Part>> {
        self.segments.lock().expect("no holder panics").clone()
    }

    /// `update_buffered` may change the parts in memory first.
    fn publish_snapshot(&self, update_buffered: impl FnOnce(&mut Vec<Arc<Part>>)) {
        self.snapshot.send_modify(|snapshot| {
            let mut buffered =
                Vec::from_iter(snapshot.parts.iter().filter(|part| part.get_segment().is_none()).cloned());
            update_buffered(&mut buffered);
            *snapshot =
                Arc::new(Snapshot::new(select_chain(&self.list_segments(), &buffered), &self.initial_state));
        });
    }

    /// Adds a verified page that follows `state`.
    pub fn append_page(&self, mut state: IndexState, page: &HistoryPage) -> Result<()> {
        let start = state.get_size();
        if page.frontier != state.frontier {
            return Err(self.report_divergence(format!("the first {start} entries have another root")));
        }
        // A segment after a gap can only continue a part that ends exactly at its start.
        let end = start + page.entries.len() as u64;
        let segment_starts = self.list_segments().into_iter().map(|segment| segment.start.0);
        let cuts =
            BTreeSet::from_iter(segment_starts.filter(|cut| (start..end).contains(cut)).chain([start, end]));
        let build_part = |(first, last): (u64, u64)| {
            let entries = &page.entries[(first - start) as usize..(last - start) as usize];
            let start_frontier = state.frontier.clone();
            let leaf_hashes = Vec::from_iter(entries.iter().map(Entry::compute_leaf_hash));
            let records = state.apply_entries(self.owner.1, std::iter::zip(entries, &leaf_hashes));
            let start = compute_boundary(&start_frontier);
            Arc::new(Part::new(
                start,
                state.clone(),
                Storage::Memory { records, start_frontier, leaf_hashes },
            ))
        };
        let parts = Vec::from_iter(cuts.into_iter().tuple_windows().map(build_part));
        *self.certified_end.lock().expect("no holder panics") = parts.last().map(|part| part.end);
        self.publish_snapshot(|buffered| buffered.extend(parts));
        Ok(())
    }

    /// Whether this process has seen a certificate for the last root of `snapshot`.
    pub fn ends_with_certified_page(&self, snapshot: &Snapshot) -> bool {
        let certified_end = *self.certified_end.lock().expect("no holder panics");
        snapshot
            .parts
            .last()
            .is_some_and(|part| part.get_segment().is_none() || Some(part.end) == certified_end)
    }

    /// Deletes `parts`, which are of another history, with the buffered records and the confirmation.
    pub fn discard_parts(&self, parts: &[Arc<Part>]) -> Result<()> {
        self.set_confirmation(Confirmation::default());
        ignore_missing_file(Confirmation::remove_file(&self.directory))
            .map_err(convert_io_error(&self.directory))?;
        for segment in parts.iter().filter_map(|part| part.get_segment()) {
            let error = segment.report_damage("it is of another history".into());
            tracing::error!("{error}; it is deleted");
        }
        self.publish_snapshot(Vec::clear);
        self.reload_segments()
    }

    /// Opens the segments that any process has written, and deletes the damaged ones.
    pub fn reload_segments(&self) -> Result<()> {
        let mut damaged_paths = self.damaged_paths.lock().expect("no holder panics");
        let mut segments = self.list_segments();
        for damaged in segments.extract_if(.., |part| part.get_segment().is_some_and(Segment::is_damaged)) {
            damaged_paths.extend(damaged.get_segment().map(|segment| segment.path.clone()));
        }
        damaged_paths.retain(|path| remove_file(path).is_err());
        // A listing that overlaps a merge can miss both its inputs and its output, so it is repeated
        // until it is stable. A miss would only make this process read that range from the nodes.
        let mut previous_names = BTreeSet::new();
        for _ in 0..MAX_LISTING_COUNT {
            let mut names = list_file_names(&self.directory)?;
            names.retain(|name| !name.starts_with(TEMPORARY_PREFIX));
            let open_segment =
                |name: &String| self.open_segment(name, &segments, &mut damaged_paths).transpose();
            segments = names.iter().filter_map(open_segment).try_collect()?;
            if names == previous_names {
                break;
            }
            previous_names = names;
        }
        let _previous = std::mem::replace(&mut *self.segments.lock().expect("no holder panics"), segments);
        self.publish_snapshot(|_| {});
        Ok(())
    }

    fn open_segment(
        &self,
        name: &str,
        open_segments: &[Arc<Part>],
        damaged_paths: &mut BTreeSet<PathBuf>,
    ) -> Result<Option<Arc<Part>>> {
        let path = self.directory.join(name);
        let Some(positions) = parse_segment_name(name).filter(|_| !damaged_paths.contains(&path)) else {
            return Ok(None);
        };
        if let Some(part) = open_segments.iter().find(|part| part.get_positions() == positions)
            && part.get_segment().is_some_and(Segment::is_file_unchanged)
        {
            return Ok(Some(Arc::clone(part)));
        }
        match Segment::open(path.clone(), self.owner, &positions) {
            Ok((segment, start_root, state)) => {
                Ok(Some(Arc::new(Part::new((positions.start, start_root), state, Storage::File(segment)))))
            }
            Err(IndexError::Io { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) if is_lasting(&error) => {
                tracing::warn!("{error}; its entries are read again");
                damaged_paths.extend(remove_file(&path).is_err().then_some(path));
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    /// Writes consecutive `parts` as one segment from `start`. `check_record` may abort that with an error.
    pub fn write_parts(
        &self,
        start: Boundary,
        parts: &[Arc<Part>],
        check_record: impl Fn(Record) -> Result<Record>,
    ) -> Result<()> {
        let Some(last) = parts.last() else { return Ok(()) };
        let records = merge_records(parts.iter().map(|part| part.read_records(&[])), 0)
            .dedup_by(|left, right| matches!((left, right), (Ok(left), Ok(right)) if left == right))
            .map(|record| record.and_then(&check_record));
        write_segment(&self.directory, self.owner, start, &last.state, records)
    }

    /// Writes the buffered records.
    pub fn flush_records(&self) -> Result<()> {
        // A segment continues only one that ends at its start, so it starts where other processes have stopped.
        self.reload_segments()?;
        let (confirmation, snapshot) = (self.get_confirmation(), self.get_snapshot());
        let mut start = compute_boundary(&self.initial_state.frontier);
        let is_buffered = |part: &Arc<Part>| part.get_segment().is_none();
        for parts in snapshot.parts.chunk_by(|left, right| is_buffered(left) && is_buffered(right)) {
            if is_buffered(&parts[0]) {
                self.write_parts(start, parts, Ok)?;
            }
            start = parts[parts.len() - 1].end;
        }
        // A stored confirmation that is newer stays, unless it is for entries that the index has lost.
        let stored = Confirmation::read_file(&self.directory);
        let is_newer = (confirmation.ledger_size + 1..=snapshot.get_size()).contains(&stored.ledger_size);
        if confirmation.ledger_size > 0 && confirmation != stored && !is_newer {
            ignore_missing_file(confirmation.write_file(&self.directory))
                .map_err(convert_io_error(&self.directory))?;
        }
        // Another process may have written the same entries, and no merge may follow that would delete the copy.
        self.remove_obsolete_files()
    }

    /// Deletes the segments that the chain has passed without them, and the temporary files of killed processes.
    pub fn remove_obsolete_files(&self) -> Result<()> {
        self.reload_segments()?;
        let segments = self.list_segments();
        let chain = select_chain(&segments, &[]);
        let size = chain.last().map_or(0, |part| part.end.0);
        let is_obsolete =
            |part: &&Arc<Part>| part.start.0 < size && !chain.iter().any(|used| Arc::ptr_eq(used, part));
        // A file that stays only takes space.
        for segment in segments.iter().filter(is_obsolete).filter_map(|part| part.get_segment()) {
            if segment.is_file_unchanged() {
                remove_file(&segment.path).unwrap_or_else(|error| tracing::warn!("{error}"));
            }
        }
        for name in list_file_names(&self.directory)?.iter().filter(|name| name.starts_with(TEMPORARY_PREFIX))
        {
            let path = self.directory.join(name);
            ignore_missing_file(remove_orphan(&path))
                .unwrap_or_else(|error| tracing::debug!("cannot delete {}: {error}", path.display()));
        }
        // An open file keeps its space.
        if chain.len() < segments.len() { self.reload_segments() } else { Ok(()) }
    }
}
