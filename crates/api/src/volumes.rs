//! The free space of the file systems that a server writes to.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Mutex,
    time::Duration,
};

use meridel_types::health::Problem;
use tokio::sync::watch;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// About ten days of history at 400 GB a year. deploy/alerts.yml has the same thresholds.
const LOW_FREE_BYTES: u64 = 10 << 30;
/// A merge of the duplicate table can need this much at once.
const CRITICAL_FREE_BYTES: u64 = 2 << 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpace {
    /// What an unprivileged process can still write.
    pub free_bytes: u64,
    pub size_bytes: u64,
}

impl DiskSpace {
    pub fn measure(directory: &Path) -> io::Result<Self> {
        let statistics = rustix::fs::statvfs(directory)?;
        let [free_bytes, size_bytes] =
            [statistics.f_bavail, statistics.f_blocks].map(|count| count.saturating_mul(statistics.f_frsize));
        Ok(Self { free_bytes, size_bytes })
    }

    pub fn is_low(self) -> bool {
        self.free_bytes < LOW_FREE_BYTES
    }

    pub fn describe(self) -> String {
        format!("{:.1} GiB free", self.free_bytes as f64 / f64::from(1 << 30))
    }
}

/// `None` until the first measurement.
type Sample = watch::Receiver<Option<Result<DiskSpace, io::ErrorKind>>>;

#[derive(Default)]
pub(crate) struct Volumes(Mutex<Vec<(&'static str, PathBuf, Sample)>>);

impl Volumes {
    /// Each directory gets a thread, because `statvfs` blocks while a network file system is unreachable.
    pub(crate) fn watch_directory(&self, name: &'static str, directory: PathBuf) -> io::Result<()> {
        let (sender, sample) = watch::channel(None);
        self.0.lock().expect("no holder panics").push((name, directory.clone(), sample));
        let sample_space = move || {
            while sender.send(Some(DiskSpace::measure(&directory).map_err(|error| error.kind()))).is_ok() {
                std::thread::sleep(SAMPLE_INTERVAL);
            }
        };
        std::thread::Builder::new().name("disk-space".into()).spawn(sample_space).map(drop)
    }

    /// Leaves out a directory that cannot be measured.
    pub(crate) fn list_spaces(&self) -> Vec<(&'static str, DiskSpace)> {
        let samples = self.0.lock().expect("no holder panics");
        samples.iter().filter_map(|(name, _, sample)| Some((*name, (*sample.borrow())?.ok()?))).collect()
    }

    /// Returns each directory's name and path, and whether it is missing or inaccessible.
    pub(crate) fn list_directories(&self) -> Vec<(&'static str, PathBuf, bool)> {
        let samples = self.0.lock().expect("no holder panics");
        let is_missing = |sample: &Sample| matches!(*sample.borrow(), Some(Err(_)));
        samples.iter().map(|(name, path, sample)| (*name, path.clone(), is_missing(sample))).collect()
    }
}

pub(crate) fn find_space_problem(spaces: &[(&str, DiskSpace)]) -> Option<Problem> {
    let (name, space) = spaces.iter().min_by_key(|(_, space)| space.free_bytes)?;
    space.is_low().then(|| Problem {
        name: "disk_space_low",
        is_critical: space.free_bytes < CRITICAL_FREE_BYTES,
        title: "Disk space is low",
        reason: format!("the file system of the {name} directory has {}", space.describe()),
        next_step: "enlarge it, or see docs/runbooks.md; a node stops when its data directory is full",
    })
}

#[test]
fn the_fullest_volume_decides_the_problem() {
    let find_problem = |free_bytes| {
        let spaces = [("data", 1 << 40), ("archive", free_bytes)]
            .map(|(name, free_bytes)| (name, DiskSpace { free_bytes, size_bytes: 1 << 41 }));
        find_space_problem(&spaces).map(|problem| (problem.is_critical, problem.reason))
    };
    let describe = |space| format!("the file system of the archive directory has {space} GiB free");
    assert_eq!(find_problem(LOW_FREE_BYTES), None);
    assert_eq!(find_problem(CRITICAL_FREE_BYTES), Some((false, describe("2.0"))));
    assert_eq!(find_problem(0), Some((true, describe("0.0"))));
}
