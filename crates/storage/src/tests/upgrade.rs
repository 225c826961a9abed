//! Opening a data directory of format version 1. `fixtures/` has directories that the release wrote.

use std::{collections::HashMap, path::Path};

use meridel_types::{BatchRecord, ExecutedEntry, encode};

use super::{
    harness::{Harness, ROOT, Step::*},
    simulated_disk::Fault,
};
use crate::{
    backup::{CopyKind, copy_changes},
    checksum::{CHECKSUM_BYTES, seal_block},
    file_system::{BLOCK_BYTES, FileSystem},
    manifest::Manifest,
    table::Version1TableState,
};

/// Returns a closed store with entries of ten days, whose manifest has version 1 and names no run.
fn build_version_1_store(extra_count: usize) -> Harness {
    let mut harness = Harness::start(2);
    harness.run(&[AdvanceTime { hours: 48 }, AppendEntries { count: 40 }].repeat(6)).unwrap();
    harness.run(&[AppendEntries { count: extra_count }]).unwrap();
    harness.run(&[Checkpoint, WaitForCheckpoint, AppendRecord { length: 100 }, WaitForSync]).unwrap();
    harness.close();
    // A rebuild does not see the entries before the window, so a conflict in it has no earlier record.
    let mut table = HashMap::<_, BatchRecord>::new();
    for (position, executed) in harness.reference.entries.iter_mut().enumerate().skip(80) {
        let previous = executed.index_updates[0].and_then(|(key, _)| table.get(&key).copied());
        let previous = previous.filter(|record| record.is_live(executed.entry.time_ms));
        *executed = ExecutedEntry::new(executed.entry.clone(), position as u64, previous);
        table.extend(executed.index_updates.into_iter().flatten());
    }
    let root = harness.disk.get_directory(ROOT);
    let Manifest { identity, has_lost_data, log_start, history, checkpoint, .. } =
        Manifest::read(&root).unwrap().unwrap().0;
    let table: Version1TableState = (1, 0, 0, Vec::new());
    let body = encode(&(
        identity,
        has_lost_data,
        log_start,
        history.streams,
        history.suffix_base,
        table,
        checkpoint,
    ));
    let mut copy = encode(&(*b"MERIDEL\0", 1_u32, body.len() as u64));
    copy.extend(body);
    copy.resize((copy.len() + CHECKSUM_BYTES).next_multiple_of(BLOCK_BYTES), 0);
    seal_block(0, &mut copy);
    root.replace_file("manifest", |file| file.write(0, &copy.repeat(2))).unwrap();
    harness
}

#[test]
fn the_upgrade_fills_the_table_despite_a_crash_at_any_operation() {
    let original = build_version_1_store(0);
    assert_eq!(original.verify().unwrap().problems, [""; 0]);
    for index in 0.. {
        let mut harness = original.fork(index as u64);
        harness.disk.replace_fault(Some((Fault::Crash, index)));
        let _ = harness.open();
        harness.lose_power();
        let has_crashed = harness.disk.replace_fault(None);
        harness.restart_intact();
        assert_eq!(harness.verify().unwrap().problems, [""; 0]);
        assert_eq!(harness.disk.list_files("/data/damaged"), []);
        if !has_crashed {
            assert!(index > 20, "the upgrade has only {index} operations");
            break;
        }
    }
}

#[test]
fn a_restored_version_1_directory_is_upgraded_when_it_opens() {
    let mut harness = build_version_1_store(0);
    let (root, output) = (harness.disk.get_directory(ROOT), harness.disk.get_directory("/backup"));
    copy_changes(&root, &output, CopyKind::Restore, &harness.options, &mut |_, _| ()).unwrap();
    harness.disk.rename(Path::new("/backup"), Path::new(ROOT)).unwrap();
    assert!(harness.restart().unwrap());
    assert_eq!(harness.reference.entries.len(), 240);
    harness.compare_reads().unwrap();
}

#[test]
fn damage_in_the_window_stops_the_upgrade_and_changes_no_file() {
    let mut harness = build_version_1_store(0);
    let files = harness.disk.list_files(ROOT);
    let (path, _) = files.iter().filter(|file| file.0.contains("/entries-")).nth_back(2).unwrap();
    harness.disk.edit_file(path, |content| content[100] ^= 1);
    let error = harness.open().unwrap_err().to_string();
    assert!(error.contains("cannot upgrade") && error.contains(path), "{error}");
    assert_eq!(harness.disk.list_files(ROOT), files);
    harness.disk.edit_file(path, |content| content[100] ^= 1);
    harness.restart_intact();
}

#[test]
fn damage_in_the_last_page_stops_the_upgrade_and_changes_no_file() {
    let mut harness = build_version_1_store(15);
    let files = harness.disk.list_files(ROOT);
    let (path, length) = files.iter().rfind(|file| file.0.contains("/entries-")).unwrap();
    harness.disk.edit_file(path, |content| content[length - 100] ^= 1);
    let error = harness.open().map(drop).unwrap_err().to_string();
    assert!(error.contains("cannot upgrade") && error.contains(path), "{error}");
    assert_eq!(harness.disk.list_files(ROOT), files);
    harness.disk.edit_file(path, |content| content[length - 100] ^= 1);
    harness.restart_intact();

    // The converted manifest holds the peaks, so that this page is repaired in place from now on.
    harness.disk.edit_file(path, |content| content[length - 100] ^= 1);
    assert!(!harness.restart().unwrap());
}
