//! Settings that may change between two openings of a store.

use std::{ops::RangeInclusive, path::PathBuf, sync::LazyLock};

use meridel_replica::StoreError;
use meridel_types::{BankId, Hash};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// A restart holds the log in memory.
const CHECKPOINT_INTERVAL_RANGE: RangeInclusive<u64> = 4096..=1 << 30;

const MIN_DEFAULT_FILTER_BYTES: u64 = 256 << 20;

/// Half of the memory leaves room for a merge's third, the summaries, the rest of the node and the page cache.
static DEFAULT_FILTER_BYTES: LazyLock<u64> =
    LazyLock::new(|| MIN_DEFAULT_FILTER_BYTES.max(measure_memory_bytes().unwrap_or(0) / 2));

/// Returns the machine's memory, or the limit of this process's cgroup if that is lower.
fn measure_memory_bytes() -> Option<u64> {
    let (mut system, pid) = (System::new().ok()?, Pid::from_u32(std::process::id()));
    system.refresh_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, ProcessRefreshKind::nothing());
    let limits = system.process(pid).and_then(sysinfo::Process::cgroup_limits);
    Some(limits.map_or(u64::MAX, |limits| limits.total_memory).min(system.total_memory()))
}

fn is_default_filter_memory(byte_count: &u64) -> bool {
    *byte_count == *DEFAULT_FILTER_BYTES
}

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StoreOptions {
    /// A checkpoint is due once the log or the history has grown by at most this much. It bounds
    /// the size of the log and the work of a restart.
    pub checkpoint_interval_bytes: u64,
    /// The memory for the duplicate table's filters, which take 2.75 bytes for each batch and UETR. Filters
    /// that do not fit are read from their files. The default follows the machine, so no file states it.
    #[serde(skip_serializing_if = "is_default_filter_memory")]
    pub filter_memory_bytes: u64,
    /// If set, sealed history segments move to this directory, and are read from there.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub archive_directory: Option<PathBuf>,
    /// The number of newest sealed segments that do not move to `archive_directory`.
    pub local_segment_count: u64,
}

impl StoreOptions {
    /// Returns the directory of one node's segments in `archive_directory`.
    pub fn get_archive_path(&self, bank: BankId, chain_id: Hash) -> Option<PathBuf> {
        Some(self.archive_directory.as_ref()?.join(format!("{bank}-{chain_id}")))
    }

    pub fn validate(&self) -> Result<(), StoreError> {
        let (interval, range) = (self.checkpoint_interval_bytes, CHECKPOINT_INTERVAL_RANGE);
        if range.contains(&interval) {
            return Ok(());
        }
        Err(StoreError::Failed(format!(
            "checkpoint_interval_bytes is {interval}, expected {} to {}",
            range.start(),
            range.end()
        )))
    }
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            checkpoint_interval_bytes: 16 << 20,
            filter_memory_bytes: *DEFAULT_FILTER_BYTES,
            archive_directory: None,
            local_segment_count: 16,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_default_filter_memory_is_at_most_half_of_the_machine() {
        let text = std::fs::read_to_string("/proc/meminfo").unwrap();
        let total_kib: u64 = text.split_whitespace().nth(1).unwrap().parse().unwrap();
        let memory_bytes = measure_memory_bytes().unwrap();
        assert!((1..=total_kib << 10).contains(&memory_bytes));
        let expected = MIN_DEFAULT_FILTER_BYTES.max(memory_bytes / 2);
        assert_eq!(StoreOptions::default().filter_memory_bytes, expected);
    }
}
