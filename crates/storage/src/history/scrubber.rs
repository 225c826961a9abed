//! Reads the whole history in a cycle, so that damage is found and repaired while other nodes hold the page.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError, Weak,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use meridel_types::merkle::Frontier;

use super::{
    Damage, History, HistoryState, Part, STREAM_COUNT, Stream, StreamFiles, StreamKind, StreamState,
    read_watchdog::ReadWatchdog, reconcile_copies,
};
use crate::{
    error::{Error, Result},
    file_system::{AlignedBuffer, Directory},
};

const STEP_PAGES: u64 = 256;
const MIN_PAGES_PER_SECOND: u64 = 512;
/// After an outage, the reads that failed are repeated at this rate.
const RETRY_PAGES_PER_SECOND: u64 = 16 * MIN_PAGES_PER_SECOND;
const MAX_CYCLE_SECONDS: u64 = 7 * 24 * 3600;

/// What the store shares with the thread. The thread is not joined, because a hung archive can block it;
/// it ends once this is dropped.
#[derive(Default)]
pub struct Scrubber {
    /// Each stream at the durable checkpoint.
    streams: Mutex<[StreamState; STREAM_COUNT]>,
    has_read_failure: AtomicBool,
    watchdog: ReadWatchdog,
}

impl Scrubber {
    pub fn set_durable_state(&self, state: &HistoryState) {
        self.lock_streams().clone_from(&state.streams);
    }

    fn lock_streams(&self) -> MutexGuard<'_, [StreamState; STREAM_COUNT]> {
        self.streams.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn build_prefix(&self, streams: &[StreamFiles]) -> Part {
        let states = self.lock_streams();
        let build_stream = |kind| Stream::new(streams[kind as usize].clone(), &states[kind as usize]);
        Part::new(Frontier::default(), StreamKind::PREFIX.map(build_stream))
    }

    fn get_page_count(&self, kind: StreamKind) -> u64 {
        self.lock_streams()[kind as usize].page_count
    }

    /// Returns true while a page can be neither read nor repaired.
    pub fn has_read_failure(&self) -> bool {
        self.has_read_failure.load(Ordering::SeqCst) || self.watchdog.is_hung()
    }

    /// `pause` precedes each cycle, and each retry of a failed read.
    pub fn start(
        self: &Arc<Self>,
        root: &Directory,
        history: &History,
        damage: &Damage,
        pause: Duration,
    ) -> Result<()> {
        let streams = history.get_streams().map(|stream| stream.files.clone());
        let (shared, root, damage) = (Arc::downgrade(self), root.clone(), damage.clone());
        let mut scan = Scan {
            shared,
            root,
            damage,
            pause,
            buffer: AlignedBuffer::default(),
            failed_reads: BTreeMap::new(),
            retry_time: Instant::now(),
        };
        // A random start covers every segment even if the node restarts within each cycle.
        let start_fraction = rand::random();
        (thread::Builder::new().name("store-scrub".into()))
            .spawn(move || while scan.run_cycle(&streams, start_fraction).is_some() {})
            .map(drop)
            .map_err(|error| Error::Io(format!("cannot start thread store-scrub: {error}")))
    }
}

/// A scan's methods return `None` once the store is closed.
struct Scan {
    shared: Weak<Scrubber>,
    root: Directory,
    damage: Damage,
    pause: Duration,
    buffer: AlignedBuffer,
    /// The end of each range of pages whose last read failed, by its stream and start.
    failed_reads: BTreeMap<(StreamKind, u64), u64>,
    retry_time: Instant,
}

impl Scan {
    fn run_cycle(&mut self, streams: &[StreamFiles], start_fraction: f64) -> Option<()> {
        thread::sleep(self.pause);
        let page_counts =
            self.shared.upgrade().map(|shared| StreamKind::ALL.map(|kind| shared.get_page_count(kind)))?;
        let pages_per_second = MIN_PAGES_PER_SECOND.max(page_counts.iter().sum::<u64>() / MAX_CYCLE_SECONDS);
        let mut segments = Vec::new();
        for (files, page_count) in std::iter::zip(streams, page_counts) {
            let starts = (0..page_count).step_by(files.segment_pages as usize);
            segments.extend(starts.map(|start| (files, start..page_count.min(start + files.segment_pages))));
        }
        let start_index = (start_fraction * segments.len() as f64) as usize;
        segments.rotate_left(start_index);
        for (files, pages) in segments {
            for start in pages.clone().step_by(STEP_PAGES as usize) {
                let end = pages.end.min(start + STEP_PAGES);
                self.check_pages(streams, files.kind, start..end)?;
                self.retry_failed_reads(streams)?;
                thread::sleep(Duration::from_micros((end - start) * 1_000_000 / pages_per_second));
            }
        }
        Some(())
    }

    /// One failure settles `has_read_failure`, so the other reads can wait.
    fn retry_failed_reads(&mut self, streams: &[StreamFiles]) -> Option<()> {
        while let Some((&(kind, start), &end)) = self.failed_reads.first_key_value()
            && Instant::now() >= self.retry_time
        {
            thread::sleep(Duration::from_micros((end - start) * 1_000_000 / RETRY_PAGES_PER_SECOND));
            if !self.check_pages(streams, kind, start..end)? {
                self.retry_time = Instant::now() + self.pause;
                break;
            }
        }
        Some(())
    }

    /// Returns true if the pages are intact, or their repair is scheduled.
    fn check_pages(&mut self, streams: &[StreamFiles], kind: StreamKind, pages: Range<u64>) -> Option<bool> {
        let files = &streams[kind as usize];
        let page_count = self.shared.upgrade()?.get_page_count(files.kind);
        let _read = self.shared.upgrade()?.watchdog.start_read();
        let mut result = if StreamKind::LINKS.contains(&files.kind) {
            reconcile_copies(&self.root, files, pages.clone())
        } else {
            files.check_device_pages(pages.clone(), page_count, &mut self.buffer)
        };
        if result.is_ok() && kind == StreamKind::Entries && pages.start.is_multiple_of(files.segment_pages) {
            let prefix = self.shared.upgrade()?.build_prefix(streams);
            // A damaged or unreadable page is reported when its own turn comes.
            if let error @ Err(Error::Failed(_)) =
                prefix.check_segment_origin(pages.start / files.segment_pages)
            {
                result = error;
            }
        }
        let shared = self.shared.upgrade()?;
        // The suffix is deleted once the prefix has absorbed it.
        let error = result.err().filter(|_| pages.end <= shared.get_page_count(files.kind));
        let error = error.and_then(|error| self.damage.schedule_repair(error).err());
        match error {
            Some(_) => self.failed_reads.insert((files.kind, pages.start), pages.end),
            None => self.failed_reads.remove(&(files.kind, pages.start)),
        };
        if !shared.has_read_failure.swap(!self.failed_reads.is_empty(), Ordering::SeqCst)
            && let Some(error) = &error
        {
            tracing::error!(%error, "this node is no full copy of the history until this read succeeds");
        }
        Some(error.is_none())
    }
}
