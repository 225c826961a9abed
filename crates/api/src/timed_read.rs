//! Reads the files of a reload, any of which may be on a volume that hangs.

use std::{
    path::{Path, PathBuf},
    sync::{Mutex, mpsc},
    thread::{Builder, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, ensure};

const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// Nothing interrupts a blocked read. More than one lets a later reload read a file that replaces the blocked one.
const MAX_BLOCKED_READS_PER_PATH: usize = 8;

static BLOCKED_READS: Mutex<Vec<(PathBuf, JoinHandle<()>)>> = Mutex::new(Vec::new());

/// Runs `read` for all `paths` at once, and fails each that takes over 5 s. The results are in the order of `paths`.
pub(crate) fn read_files_with_timeout<T: Send + 'static>(
    paths: Vec<PathBuf>,
    read: fn(&Path) -> Result<T>,
) -> Vec<Result<T>> {
    let lock_blocked_reads = || BLOCKED_READS.lock().expect("no holder of the lock panics");
    lock_blocked_reads().retain(|(_, thread)| !thread.is_finished());
    let start_read = |path: PathBuf| {
        let blocked_count = lock_blocked_reads().iter().filter(|(other, _)| *other == path).count();
        ensure!(
            blocked_count < MAX_BLOCKED_READS_PER_PATH,
            "{blocked_count} earlier reads of {} are still blocked",
            path.display()
        );
        let ((sender, receiver), thread_path) = (mpsc::channel(), path.clone());
        let thread =
            Builder::new().name("file-read".into()).spawn(move || _ = sender.send(read(&thread_path)))?;
        Ok((path, thread, receiver))
    };
    let reads = Vec::from_iter(paths.into_iter().map(start_read));
    let deadline = Instant::now() + READ_TIMEOUT;
    let wait_for_read = |started: Result<(PathBuf, _, mpsc::Receiver<_>)>| {
        let (path, thread, receiver) = started?;
        receiver.recv_timeout(deadline.saturating_duration_since(Instant::now())).unwrap_or_else(|_| {
            let error = anyhow!("cannot read {} within {READ_TIMEOUT:?}", path.display());
            lock_blocked_reads().push((path, thread));
            Err(error)
        })
    };
    reads.into_iter().map(wait_for_read).collect()
}

/// Fails if `read` takes over 5 s.
pub fn read_file_with_timeout<T: Send + 'static>(path: &Path, read: fn(&Path) -> Result<T>) -> Result<T> {
    read_files_with_timeout(vec![path.into()], read).remove(0)
}
