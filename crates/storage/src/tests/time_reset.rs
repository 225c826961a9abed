//! Turning ledger time back restores the records that were deleted while it was ahead.

use meridel_replica::Store;
use meridel_types::{DAY_MS, testing::TEST_TIME_MS};

use super::{
    harness::{Harness, Step::*, compare_uetrs},
    simulated_disk::Fault,
};

/// Returns an open store whose last 10 entries are a year ahead, and which has deleted all older records.
fn build_store_ahead(seed: u64) -> Harness {
    let mut harness = Harness::start(seed);
    let flush = [Checkpoint, WaitForCheckpoint];
    harness.run(&[AppendEntries { count: 100 }]).unwrap();
    harness.run(&flush).unwrap();
    harness.run(&[AdvanceTime { hours: 365 * 24 }, AppendEntries { count: 10 }]).unwrap();
    harness.run(&flush).unwrap();
    assert!(harness.disk.list_files("/data/duplicates").iter().all(|file| file.1 < 1000));
    harness.time_ms = TEST_TIME_MS + DAY_MS;
    harness
}

#[test]
fn restored_records_survive_a_restart_and_a_rebuild() {
    for seed in 0..4 {
        let mut harness = build_store_ahead(seed);
        harness.get_store().restore_records(0, TEST_TIME_MS + DAY_MS).unwrap();
        harness.run(&[AppendEntries { count: 20 }]).unwrap();
        harness.compare_reads().unwrap();
        harness.run(&[Checkpoint, WaitForCheckpoint]).unwrap();
        harness.lose_power();
        harness.restart_intact();
        harness.close();
        assert_eq!(harness.verify().unwrap().problems, [""; 0]);
        for (path, _) in harness.disk.list_files("/data/duplicates") {
            harness.disk.edit_file(&path, Vec::clear);
        }
        harness.restart_intact();
    }
}

#[test]
fn a_crash_at_every_operation_of_a_reset_leaves_it_repeatable() {
    let mut original = build_store_ahead(2);
    original.close();
    for index in 0.. {
        let mut harness = original.fork(index as u64);
        harness.open().unwrap();
        harness.disk.replace_fault(Some((Fault::Crash, index)));
        let result = harness.get_store().restore_records(0, TEST_TIME_MS + DAY_MS);
        harness.lose_power();
        let has_crashed = harness.disk.replace_fault(None);
        harness.restart_intact();
        harness.get_store().restore_records(0, TEST_TIME_MS + DAY_MS).unwrap();
        harness.run(&[AppendEntries { count: 1 }]).unwrap();
        compare_uetrs(harness.store.as_ref().unwrap(), &harness.reference.entries).unwrap();
        if !has_crashed {
            assert!(result.is_ok() && index > 20, "{result:?} after {index} operations");
            break;
        }
    }
}
