//! What the measurements of a store share.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use meridel_storage::DiskStore;
use meridel_types::{BankId, Hash};

pub const CHAIN_ID: Hash = Hash([1; 32]);

pub fn list_files(path: &Path) -> Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.into()]);
    }
    let lists = fs::read_dir(path)?.map(|entry| list_files(&entry?.path()));
    Ok(lists.collect::<Result<Vec<_>>>()?.concat())
}

pub fn evict_page_cache(directory: &Path) -> Result<()> {
    for path in list_files(directory)? {
        rustix::fs::fadvise(fs::File::open(path)?, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}

pub fn read_peak_memory() -> Result<String> {
    let status = fs::read_to_string("/proc/self/status")?;
    Ok(status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("no VmHWM")?.trim().into())
}

pub fn print_durations(name: &str, mut durations: Vec<Duration>) {
    durations.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| durations[(durations.len() - 1) * percent / 100]);
    println!("{name}: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}");
}

/// Creates a store, calls `fill`, runs this program again with `--reopen`, and deletes the store.
pub fn run_and_reopen(directory: &Path, fill: impl FnOnce() -> Result<()>) -> Result<()> {
    fs::create_dir(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let run = || {
        DiskStore::create(directory, CHAIN_ID, BankId::from_devnet_index(0))?;
        fill()?;
        let status = Command::new(std::env::current_exe()?)
            .args(std::env::args_os().skip(1))
            .arg("--reopen")
            .status()?;
        ensure!(status.success(), "the restart ended with {status}");
        Ok(())
    };
    let result = run();
    fs::remove_dir_all(directory)?;
    result
}
