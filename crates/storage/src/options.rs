//! Settings that may change between two openings of a store.

use std::{ops::RangeInclusive, path::PathBuf};

use meridel_replica::StoreError;
use meridel_types::{BankId, Hash};

/// A restart holds the log in memory.
const CHECKPOINT_INTERVAL_RANGE: RangeInclusive<u64> = 4096..=1 << 30;

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StoreOptions {
    /// A checkpoint is due once the log or the history has grown by at most this much. It bounds
    /// the size of the log and the work of a restart.
    pub checkpoint_interval_bytes: u64,
    /// The memory for the duplicate table's filters, which take 2.75 bytes for each batch and UETR. Filters
    /// that do not fit are read from their files.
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
            filter_memory_bytes: 512 << 20,
            archive_directory: None,
            local_segment_count: 16,
        }
    }
}
