//! Backups, restored after a power loss.

use std::path::Path;

use super::harness::{Harness, ROOT, Step::*, draw_steps};
use crate::{backup::copy_store, error::Result, file_system::FileSystem};

fn create_backup(harness: &Harness) -> Result<u64> {
    let (root, output) = (harness.disk.get_directory(ROOT), harness.disk.get_directory("/backup"));
    Ok(copy_store(&root, &output, &harness.options, &mut |_, _| ())?.ledger_size)
}

#[test]
fn a_backup_of_an_open_store_has_every_synced_record_and_needs_no_archive() {
    for seed in 0..24 {
        let mut harness = Harness::start(seed);
        harness.run(&draw_steps(seed, 5 * seed as usize)).unwrap();
        harness.run(&[WaitForSync]).unwrap();
        let ledger_size = create_backup(&harness).unwrap();
        assert!(create_backup(&harness).unwrap_err().to_string().contains("is not empty"));
        harness.lose_power();
        harness.disk.rename(Path::new("/backup"), Path::new(ROOT)).unwrap();
        harness.options.archive_directory = None;
        assert_eq!(harness.verify().unwrap().problems, Vec::<String>::new());
        let record_count = harness.reference.records.len();
        assert!(harness.restart().unwrap());
        assert_eq!(
            (harness.reference.records.len(), harness.reference.entries.len() as u64),
            (record_count, ledger_size)
        );
        harness.compare_reads().unwrap();
    }
}

#[test]
fn a_backup_of_damaged_data_fails_and_leaves_no_store() {
    let mut original = Harness::start(2);
    original
        .run(&[AppendEntries { count: 100 }, Checkpoint, WaitForCheckpoint, AppendRecord { length: 9 }])
        .unwrap();
    original.close();
    for path in ["history/entries-000000000000", "duplicates/run-000000000000", "log/segment-000000000001"] {
        let harness = original.fork(0);
        harness.disk.edit_file(&format!("{ROOT}/{path}"), |content| content[100] ^= 1);
        assert!(create_backup(&harness).unwrap_err().to_string().contains("wrong checksum"), "{path}");
        assert!(harness.disk.list_files("/backup").iter().all(|file| file.0 != "/backup/manifest"));
    }
}
