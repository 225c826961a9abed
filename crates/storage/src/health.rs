//! The state that all threads of a store share: its first failure, and the backlog and age of writes.

use std::{
    sync::{
        Arc, Mutex, OnceLock, PoisonError,
        atomic::{AtomicU64, AtomicUsize, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use meridel_replica::{StoreError, SyncId};

use crate::{
    error::{Error, Result},
    file_system::Directory,
    recovery::write_damage_marker,
    table::MergePace,
};

/// Appends block while this much waits for the disk, so that a stalled disk cannot exhaust memory.
const MAX_BACKLOG_BYTES: usize = 128 << 20;

pub type SyncCallback = Box<dyn Fn(Result<SyncId, StoreError>) + Send + Sync>;

/// What the duplicate table takes of the device and of the memory.
#[derive(Default)]
pub struct TableLoad {
    pub merge_pace: MergePace,
    /// What the filters of all runs need, and the most that they get.
    pub filter_bytes: AtomicU64,
    pub filter_limit_bytes: AtomicU64,
}

pub struct Health {
    pub table_load: Arc<TableLoad>,
    root: Directory,
    on_synced: SyncCallback,
    failure: OnceLock<StoreError>,
    backlog_bytes: AtomicUsize,
    log_write_start: Mutex<Option<Instant>>,
}

impl Health {
    pub fn new(root: Directory, on_synced: SyncCallback) -> Arc<Self> {
        Arc::new(Self {
            table_load: Arc::default(),
            root,
            on_synced,
            failure: OnceLock::new(),
            backlog_bytes: AtomicUsize::new(0),
            log_write_start: Mutex::default(),
        })
    }

    pub fn check(&self) -> Result<(), StoreError> {
        self.failure.get().map_or(Ok(()), |failure| Err(failure.clone()))
    }

    pub fn report_synced(&self, id: SyncId) {
        if self.failure.get().is_none() {
            (self.on_synced)(Ok(id));
        }
    }

    /// Fails the store for good and returns its first failure. Later ones may be mere
    /// consequences, so only the first can leave a damage marker.
    pub fn fail(&self, error: Error) -> StoreError {
        let mut is_first = false;
        let failure = self.failure.get_or_init(|| {
            is_first = true;
            StoreError::Failed(match &error {
                Error::Failed(message) | Error::Io(message) | Error::Missing(message) => message.clone(),
                Error::Damaged(location, _) => match write_damage_marker(&self.root, *location) {
                    Ok(()) => format!("{error}; the next start repairs it"),
                    Err(marker_error) => format!("{error}; no repair is scheduled: {marker_error}"),
                },
            })
        });
        if is_first {
            tracing::error!(%failure, "the store has stopped");
            (self.on_synced)(Err(failure.clone()));
        }
        failure.clone()
    }

    /// Spawns a thread whose error fails the store before anything that `run` owns is dropped.
    pub fn spawn(
        self: &Arc<Self>,
        name: &str,
        mut run: impl FnMut() -> Result<()> + Send + 'static,
    ) -> Result<Worker<()>> {
        let health = self.clone();
        Worker::spawn(name, move || {
            if let Err(error) = run() {
                health.fail(error);
            }
        })
    }

    pub fn reserve_backlog(&self, byte_count: usize) -> Result<(), StoreError> {
        while self.backlog_bytes.load(Ordering::Relaxed) > MAX_BACKLOG_BYTES {
            self.check()?;
            thread::sleep(Duration::from_millis(1));
        }
        self.backlog_bytes.fetch_add(byte_count, Ordering::Relaxed);
        Ok(())
    }

    /// `None` ends the write in progress.
    pub fn set_log_write_start(&self, start_time: Option<Instant>) {
        let mut slot = self.log_write_start.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(earlier_time) = std::mem::replace(&mut *slot, start_time) {
            self.table_load.merge_pace.record_sync(earlier_time.elapsed(), Instant::now());
        }
    }

    /// Returns the age of the log's write in progress, or zero.
    pub fn measure_log_write(&self) -> Duration {
        let start_time = *self.log_write_start.lock().unwrap_or_else(PoisonError::into_inner);
        start_time.map_or(Duration::ZERO, |start_time| start_time.elapsed())
    }

    pub fn has_backlog(&self) -> bool {
        self.backlog_bytes.load(Ordering::Relaxed) > 0
    }

    pub fn release_backlog(&self, byte_count: usize) {
        self.backlog_bytes.fetch_sub(byte_count, Ordering::Relaxed);
    }
}

/// A thread that is joined when this is dropped.
pub struct Worker<T>(Option<thread::JoinHandle<T>>);

impl<T: Send + 'static> Worker<T> {
    pub fn spawn(name: &str, run: impl FnOnce() -> T + Send + 'static) -> Result<Self> {
        let handle = thread::Builder::new().name(name.into()).spawn(run);
        let handle = handle.map_err(|error| Error::Failed(format!("cannot start thread {name}: {error}")))?;
        Ok(Self(Some(handle)))
    }

    /// Spawns a thread for bulk work, which yields the processor to the commit path.
    pub fn spawn_background(name: &str, run: impl FnOnce() -> T + Send + 'static) -> Result<Self> {
        Self::spawn(name, || {
            // On Linux the nice value belongs to the calling thread.
            let _ = rustix::process::nice(10);
            run()
        })
    }

    pub fn is_finished(&self) -> bool {
        self.0.as_ref().is_none_or(thread::JoinHandle::is_finished)
    }

    /// Detaches the thread unless it ends within `timeout`.
    pub fn join_within(mut self, timeout: Duration) {
        let deadline = Instant::now() + timeout;
        while !self.is_finished() && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(1));
        }
        self.0.take_if(|handle| !handle.is_finished());
    }

    pub fn join(mut self) -> Result<T> {
        let result = self.0.take().and_then(|handle| handle.join().ok());
        result.ok_or_else(|| Error::Failed("a storage thread panicked".into()))
    }
}

impl<T> Drop for Worker<T> {
    fn drop(&mut self) {
        if let Some(handle) = self.0.take() {
            let _ = handle.join();
        }
    }
}
