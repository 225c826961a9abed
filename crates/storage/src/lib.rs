//! The production [`meridel_replica::Store`]: a write-ahead log, the history and the duplicate table.
//!
//! One file, the manifest, names everything that a checkpoint made durable, and is replaced
//! atomically. Whatever it does not name is discarded at open, apart from the log.
//! `docs/storage.md` has the formats and the assumptions about the operating system.

mod backup;
mod checksum;
mod clone;
mod error;
mod file_system;
mod health;
mod history;
mod log;
mod maintenance;
mod manifest;
mod options;
mod os_file_system;
mod recovery;
mod snapshot;
mod store;
mod table;
mod table_reader;
mod upgrade;
mod verify;
mod write_barrier;

pub use backup::{BackupSummary, LOST_AND_FOUND, create_backup, create_incremental_backup, restore_backup};
pub use clone::clone_store;
pub use options::StoreOptions;
pub use os_file_system::is_mount_point;
pub use recovery::remove_unopened_store;
pub use snapshot::{StoreSummary, read_store_summary};
pub use store::DiskStore;
pub use verify::{Verification, verify_store};
pub use write_barrier::wait_for_log_writes;

#[cfg(test)]
mod tests;
pub use table_reader::DiskTableReader;
