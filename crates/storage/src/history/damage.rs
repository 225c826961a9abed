//! The damaged pages that wait for their repair.
//!
//! A segment in which a read has met damage is scanned completely. Its marker file stays until it is
//! intact, so a restart forgets nothing.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    ops::Range,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use super::{Stream, StreamKind};
use crate::{
    error::{Error, Location, Result},
    file_system::{Directory, format_numbered_name},
    recovery::DAMAGED_DIRECTORY,
};

/// A scan can run on the thread that votes, so it proceeds in steps.
const SCAN_STEP_PAGES: u64 = 256;
const SCAN_STEP_TIME: Duration = Duration::from_millis(10);

pub type Page = (StreamKind, u64);

#[derive(Default)]
struct State {
    pages: BTreeSet<Page>,
    /// The pages that the scan has yet to read, by marked segment.
    segments: BTreeMap<(StreamKind, u64), Range<u64>>,
}

#[derive(Clone)]
pub struct Damage {
    directory: Directory,
    segment_pages: u64,
    state: Arc<Mutex<State>>,
}

fn format_marker_prefix(kind: StreamKind) -> String {
    format!("marker-{}", kind.get_prefix())
}

impl Damage {
    pub fn load(root: &Directory, segment_pages: u64) -> Result<Self> {
        let damage = Self { directory: root.join(DAMAGED_DIRECTORY), segment_pages, state: Arc::default() };
        for kind in StreamKind::ALL {
            for segment in damage.directory.list_numbers(&format_marker_prefix(kind))? {
                damage.lock_state().segments.insert((kind, segment), damage.get_pages(segment));
            }
        }
        Ok(damage)
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn get_pages(&self, segment: u64) -> Range<u64> {
        segment.saturating_mul(self.segment_pages)..(segment + 1).saturating_mul(self.segment_pages)
    }

    /// Schedules the repair of `error`, or returns it if it needs a restart or is no damage.
    pub fn schedule_repair(&self, error: Error) -> Result<()> {
        let Error::Damaged(Location::Page(kind, page), message) = &error else { return Err(error) };
        if StreamKind::LINKS.contains(kind) {
            return Err(error);
        }
        let (segment, mut state) = (page / self.segment_pages, self.lock_state());
        state.pages.insert((*kind, *page));
        if let Entry::Vacant(entry) = state.segments.entry((*kind, segment)) {
            tracing::warn!(damage = message, "the history is damaged; the node repairs it while it runs");
            self.directory.create()?;
            self.directory.create_file(&format_numbered_name(&format_marker_prefix(*kind), segment))?;
            self.directory.sync()?;
            entry.insert(self.get_pages(segment));
        }
        Ok(())
    }

    /// A marked segment counts as at least one page.
    pub fn count_pages(&self) -> u64 {
        let state = self.lock_state();
        state.pages.len().max(state.segments.len()) as u64
    }

    pub fn contains_page(&self, page: Page) -> bool {
        self.lock_state().pages.contains(&page)
    }

    pub fn remove_page(&self, page: Page) {
        self.lock_state().pages.remove(&page);
    }

    /// Returns the pages in turn, starting after `last`.
    pub fn find_next_page(&self, last: Option<Page>) -> Option<Page> {
        let pages = &self.lock_state().pages;
        let later = last.and_then(|(kind, page)| pages.range((kind, page + 1)..).next());
        later.or(pages.first()).copied()
    }

    /// Returns the stream and the number of a marked segment whose scan is incomplete.
    pub fn find_unscanned_segment(&self) -> Option<(StreamKind, u64)> {
        self.lock_state().segments.iter().find(|(_, unread)| !unread.is_empty()).map(|(key, _)| *key)
    }

    /// Takes one step of the scan of `segment`. It holds no lock while it reads, because a read can hang.
    pub fn advance_scan(&self, stream: &Stream, segment: u64) -> Result<()> {
        let kind = stream.files.kind;
        let mut unread = self.lock_state().segments[&(kind, segment)].clone();
        unread.end = unread.end.min(stream.get_page_count());
        let start_time = Instant::now();
        for page in unread.by_ref().take(SCAN_STEP_PAGES as usize) {
            match stream.read_page(page) {
                Err(Error::Damaged(..)) => _ = self.lock_state().pages.insert((kind, page)),
                result => _ = result?,
            }
            if start_time.elapsed() > SCAN_STEP_TIME {
                break;
            }
        }
        self.lock_state().segments.insert((kind, segment), unread);
        Ok(())
    }

    /// Removes the markers of the scanned segments that have no damaged page left.
    pub fn remove_obsolete_markers(&self) -> Result<()> {
        let State { pages, segments } = &mut *self.lock_state();
        let is_intact = |&(kind, segment): &(StreamKind, u64), unread: &mut Range<u64>| {
            let Range { start, end } = self.get_pages(segment);
            unread.is_empty() && pages.range((kind, start)..(kind, end)).next().is_none()
        };
        for ((kind, segment), _) in segments.extract_if(.., is_intact) {
            self.directory.remove(&format_numbered_name(&format_marker_prefix(kind), segment))?;
            self.directory.sync()?;
            tracing::info!(stream = kind.get_prefix(), segment, "the damaged segment is intact again");
        }
        Ok(())
    }
}
