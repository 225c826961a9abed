//! Turning ledger time back restores the records that were deleted while it was ahead.

use std::collections::HashMap;

use meridel_replica::{DuplicateTable, History, RepairStep, StoreError, TableReader};
use meridel_types::{BatchKey, BatchRecord, BatchResult, DAY_MS, EntryBody, testing::TEST_TIME_MS};

use super::{
    harness::{Harness, Step::*, compare_uetrs},
    repair::{damage_page, read_bytes, start_copy},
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
        // The repetitions complete a group of runs, so that a crash meets its merge too.
        let result = (0..3).try_for_each(|_| harness.get_store().restore_records(0, TEST_TIME_MS + DAY_MS));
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

/// Checks that each batch that is live at `harness.time_ms` is found by its content if a later one has
/// taken its id, and that an id with one use has no second record. Returns the number of displaced batches.
fn check_displaced_records(harness: &Harness) -> usize {
    let (store, mut uses) = (harness.store.as_ref().unwrap(), HashMap::<_, Vec<_>>::new());
    for executed in &harness.reference.entries {
        if let EntryBody::Batch { result: BatchResult::Executed(_), .. } = executed.entry.body {
            let (id_key, record) = executed.index_updates[0].unwrap();
            uses.entry(id_key).or_default().push(record);
        }
    }
    let find_position = |record: &BatchRecord| {
        let key = BatchKey::from_displaced_content(record.content_key);
        store.find_batch_record(&key).unwrap().map(|found| found.position)
    };
    let mut displaced_count = 0;
    for (newest, earlier) in uses.values().filter_map(|records| records.split_last()) {
        assert!(!earlier.is_empty() || find_position(newest).is_none());
        for record in earlier.iter().filter(|record| record.is_live(harness.time_ms)) {
            assert_eq!(find_position(record), Some(record.position));
            displaced_count += 1;
        }
    }
    displaced_count
}

#[test]
fn a_batch_whose_id_was_reused_is_found_after_a_reset_a_restart_and_a_rebuild() {
    let mut harness = Harness::start(1);
    let week = [AppendEntries { count: 300 }, Checkpoint, WaitForCheckpoint, AdvanceTime { hours: 14 * 24 }];
    harness.run(&week.repeat(3)).unwrap();
    harness.time_ms = TEST_TIME_MS;
    harness.get_store().restore_records(0, TEST_TIME_MS).unwrap();
    let displaced_count = check_displaced_records(&harness);
    assert!(displaced_count > 100, "displaced_count is {displaced_count}");
    harness.run(&[Checkpoint, WaitForCheckpoint]).unwrap();
    for is_rebuilt in [false, true] {
        harness.close();
        for (path, _) in harness.disk.list_files("/data/duplicates").into_iter().filter(|_| is_rebuilt) {
            harness.disk.edit_file(&path, Vec::clear);
        }
        harness.open().unwrap();
        assert_eq!(check_displaced_records(&harness), displaced_count);
    }
}

#[test]
fn a_reset_that_meets_a_damaged_page_succeeds_after_the_repair() {
    let mut harness = build_store_ahead(3);
    harness.close();
    let peer = start_copy(&harness);
    let files = harness.disk.list_files("/data/history");
    let (path, _) = files.iter().find(|(path, _)| path.contains("/entries-")).unwrap();
    damage_page(&harness, path, 1);
    harness.open().unwrap();
    let result = harness.get_store().restore_records(0, TEST_TIME_MS + DAY_MS);
    assert!(matches!(result, Err(StoreError::Missing(_))), "{result:?}");
    for _ in 0..1000 {
        if let RepairStep::Needs(range) = harness.get_store().advance_repair().unwrap() {
            harness.get_store().supply_stored_bytes(range, &read_bytes(&peer, range));
        }
    }
    harness.get_store().restore_records(0, TEST_TIME_MS + DAY_MS).unwrap();
    harness.run(&[AppendEntries { count: 20 }]).unwrap();
    harness.compare_reads().unwrap();
    assert!(harness.get_failures().is_empty());
}
