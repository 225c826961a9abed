//! Reads archived pages on another thread, so that a slow or hung archive cannot stop the one that votes.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::{Mutex, PoisonError, mpsc},
    thread,
    time::Duration,
};

use super::{StreamFiles, read_watchdog::ReadWatchdog};
use crate::{
    error::{Error, Result},
    file_system::BLOCK_BYTES,
};

/// A receipt needs the neighbours of its entry too, so a read is extended to multiples of this.
const ALIGNMENT_PAGES: u64 = 16;
const MAX_CACHED_BYTES: usize = 32 << 20;

/// Page numbers, and their verified blocks.
type Extent = (Range<u64>, Vec<u8>);

#[derive(Default)]
struct State {
    /// A read that has outlasted its timeout. No other starts until it ends.
    overdue_read: Option<mpsc::Receiver<Result<Extent>>>,
    /// The newest first. The retry of a request finds the result of its overdue read here.
    extents: VecDeque<Extent>,
    timeout_count: u64,
}

impl State {
    fn insert_extent(&mut self, extent: Extent) {
        let mut byte_count = 0;
        self.extents.retain(|(_, bytes)| {
            byte_count += bytes.len();
            byte_count <= MAX_CACHED_BYTES
        });
        self.extents.push_front(extent);
    }

    fn find_pages(&self, pages: &Range<u64>) -> Option<Vec<u8>> {
        let (held, bytes) =
            self.extents.iter().find(|(held, _)| held.start <= pages.start && pages.end <= held.end)?;
        let get_offset = |page: u64| (page - held.start) as usize * BLOCK_BYTES;
        Some(bytes[get_offset(pages.start)..get_offset(pages.end)].to_vec())
    }
}

pub struct ArchiveReader {
    timeout: Duration,
    pub watchdog: ReadWatchdog,
    state: Mutex<State>,
}

/// `pages` are in one sealed segment. Damage beside them does not fail the read.
fn read_extent(files: &StreamFiles, pages: Range<u64>) -> Result<Extent> {
    let segment = pages.start / files.segment_pages;
    let (start, end) = (segment * files.segment_pages, (segment + 1) * files.segment_pages);
    let file = files.open_segment(segment, end)?;
    let aligned = start.max(pages.start - pages.start % ALIGNMENT_PAGES)
        ..end.min(pages.end.next_multiple_of(ALIGNMENT_PAGES));
    let read_range = |pages: Range<u64>| Ok((pages.clone(), files.read_pages(&file, pages)?));
    read_range(aligned).or_else(|_: Error| read_range(pages))
}

impl ArchiveReader {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, watchdog: ReadWatchdog::default(), state: Mutex::default() }
    }

    /// Counts the reads that have timed out while the archive did not hang.
    pub fn count_timeouts(&self) -> u64 {
        self.state.lock().unwrap_or_else(PoisonError::into_inner).timeout_count
    }

    /// Like [`StreamFiles::read_pages`], but fails with [`Error::Missing`] after the timeout.
    pub fn read_pages(&self, files: &StreamFiles, pages: Range<u64>) -> Result<Vec<u8>> {
        let mut state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(receiver) = state.overdue_read.take() {
            match receiver.try_recv() {
                Ok(Ok(extent)) => state.insert_extent(extent),
                Ok(Err(error)) => return Err(error),
                Err(error) => state.overdue_read = (error == mpsc::TryRecvError::Empty).then_some(receiver),
            }
        }
        if let Some(bytes) = state.find_pages(&pages) {
            return Ok(bytes);
        }
        if state.overdue_read.is_none() {
            let ((sender, receiver), files, pages) = (mpsc::channel(), files.clone(), pages.clone());
            let read = self.watchdog.start_read();
            (thread::Builder::new().name("store-read".into()))
                .spawn(move || {
                    let _read = read;
                    _ = sender.send(read_extent(&files, pages));
                })
                .map_err(|error| Error::Io(format!("cannot start thread store-read: {error}")))?;
            match receiver.recv_timeout(self.timeout) {
                Ok(extent) => state.insert_extent(extent?),
                Err(_) => state.overdue_read = Some(receiver),
            }
        }
        state.find_pages(&pages).ok_or_else(|| {
            state.timeout_count += u64::from(!self.watchdog.is_hung());
            Error::Missing(format!("a read of the archive takes more than {:?}", self.timeout))
        })
    }
}
