//! The directory of segments, and the records that are not in it yet.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::Duration,
};

use itertools::Itertools;
use meridel_types::HistoryPage;
use tokio::sync::watch;

use crate::{
    confirmation::Confirmation,
    error::{IndexError, Result, convert_io_error},
    records::{IndexState, Record},
    segment::{Owner, Segment, TEMPORARY_PREFIX, parse_segment_name, write_segment},
    snapshot::{Part, Snapshot, Storage, merge_records},
};

/// A writer that has not touched its temporary file for this long was killed.
const ORPHAN_AGE: Duration = Duration::from_secs(600);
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

impl Store {
    /// An unusable directory yields an empty index, so that it stops nothing that can do without one.
    pub fn open(directory: PathBuf, owner: Owner, initial_state: IndexState) -> Self {
        let snapshot = watch::Sender::new(Arc::new(Snapshot::new(&[], &initial_state)));
        let (segments, damaged_paths, confirmation) = Default::default();
        let store = Self { directory, owner, snapshot, initial_state, segments, damaged_paths, confirmation };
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

    fn publish_snapshot(&self, new_part: Option<Part>) {
        self.snapshot.send_modify(|snapshot| {
            let buffered = snapshot.parts.iter().filter(|part| part.get_segment().is_none()).cloned();
            let mut candidates = Vec::from_iter(buffered.chain(new_part.map(Arc::new)));
            candidates.extend(self.segments.lock().expect("no holder panics").iter().cloned());
            *snapshot = Arc::new(Snapshot::new(&candidates, &self.initial_state));
        });
    }

    /// Adds a verified page that follows `state`.
    pub fn append_page(&self, mut state: IndexState, page: &HistoryPage) -> Result<()> {
        let start = state.get_size();
        if page.frontier != state.frontier {
            return Err(self.report_divergence(format!("the first {start} entries have another root")));
        }
        let storage = Storage::Memory(state.apply_entries(self.owner.1, &page.entries));
        self.publish_snapshot(Some(Part { start, state, storage }));
        Ok(())
    }

    fn list_file_names(&self) -> Result<BTreeSet<String>> {
        let list_names = || {
            let files = fs::read_dir(&self.directory)?;
            files.map_ok(|file| file.file_name().to_string_lossy().into_owned()).collect()
        };
        ignore_missing_file(list_names()).map_err(convert_io_error(&self.directory))
    }

    /// Opens the segments that any process has written, and deletes the damaged ones.
    pub fn reload_segments(&self) -> Result<()> {
        let mut damaged_paths = self.damaged_paths.lock().expect("no holder panics");
        let mut segments = self.segments.lock().expect("no holder panics").clone();
        for damaged in segments.extract_if(.., |part| part.get_segment().is_some_and(Segment::is_damaged)) {
            damaged_paths.extend(damaged.get_segment().map(|segment| segment.path.clone()));
        }
        damaged_paths.retain(|path| remove_file(path).is_err());
        // A listing that overlaps a merge can miss both its inputs and its output, so it is repeated
        // until it is stable. A miss would only make this process read that range from the nodes.
        let mut previous_names = BTreeSet::new();
        for _ in 0..MAX_LISTING_COUNT {
            let mut names = self.list_file_names()?;
            names.retain(|name| !name.starts_with(TEMPORARY_PREFIX));
            let open_segment =
                |name: &String| self.open_segment(name, &segments, &mut damaged_paths).transpose();
            segments = names.iter().filter_map(open_segment).try_collect()?;
            if names == previous_names {
                break;
            }
            previous_names = names;
        }
        // Such a segment would make `remove_obsolete_files` delete the ones that are written for its range.
        if let Some(first) = Snapshot::new(&segments, &self.initial_state).parts.first() {
            for part in segments.extract_if(.., |part| !part.has_same_founding(first)) {
                let Some(Segment { path, .. }) = part.get_segment() else { continue };
                tracing::warn!("deleting {}: its founding is not that of the first segment", path.display());
                damaged_paths.extend(remove_file(path).is_err().then(|| path.clone()));
            }
        }
        let _previous = std::mem::replace(&mut *self.segments.lock().expect("no holder panics"), segments);
        self.publish_snapshot(None);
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
            Ok((segment, state)) => {
                Ok(Some(Arc::new(Part { start: positions.start, state, storage: Storage::File(segment) })))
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

    /// Writes consecutive `parts` as one segment. `check_record` may abort that with an error.
    pub fn write_parts(
        &self,
        parts: &[Arc<Part>],
        check_record: impl Fn(Record) -> Result<Record>,
    ) -> Result<()> {
        let (Some(start), Some(last)) = (parts.iter().map(|part| part.start).min(), parts.last()) else {
            return Ok(());
        };
        let records = merge_records(parts.iter().map(|part| part.read_records(&[])), 0)
            .dedup_by(|left, right| matches!((left, right), (Ok(left), Ok(right)) if left == right))
            .map(|record| record.and_then(&check_record));
        write_segment(&self.directory, self.owner, start, &last.state, records)
    }

    /// Writes the buffered records.
    pub fn flush_records(&self) -> Result<()> {
        let (confirmation, snapshot) = (self.get_confirmation(), self.get_snapshot());
        snapshot
            .parts
            .split(|part| part.get_segment().is_some())
            .try_for_each(|parts| self.write_parts(parts, Ok))?;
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

    /// Deletes the segments that another one contains, and the temporary files of killed processes.
    pub fn remove_obsolete_files(&self) -> Result<()> {
        let names = self.list_file_names()?;
        let damaged_paths = self.damaged_paths.lock().expect("no holder panics").clone();
        let usable_names = names.iter().filter(|name| !damaged_paths.contains(&self.directory.join(name)));
        let ranges = Vec::from_iter(usable_names.filter_map(|name| parse_segment_name(name)));
        for name in &names {
            let path = self.directory.join(name);
            let is_contained = parse_segment_name(name).is_some_and(|own| {
                ranges.iter().any(|other| *other != own && other.start <= own.start && own.end <= other.end)
            });
            let find_age = || path.metadata().ok()?.modified().ok()?.elapsed().ok();
            if is_contained || (name.starts_with(TEMPORARY_PREFIX) && find_age() > Some(ORPHAN_AGE)) {
                // A file that stays only takes space.
                remove_file(&path).unwrap_or_else(|error| tracing::warn!("{error}"));
            }
        }
        self.reload_segments()
    }
}
