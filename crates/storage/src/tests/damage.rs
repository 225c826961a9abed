//! Damage to synced data is never skipped, and each repair survives a crash.

use std::path::Path;

use meridel_replica::{DuplicateTable, History, RepairStep, StoreError, TableReader};
use meridel_types::BatchKey;
use rand::RngExt;

use super::{
    harness::{Harness, ROOT, Step::*, build_identity},
    repair::{damage_page, read_bytes, repair_until_readable, start_copy},
    simulated_disk::Fault,
};
use crate::{
    DiskStore,
    file_system::{BLOCK_BYTES, FileSystem},
    log::SECTOR_BYTES,
};

const FIRST_SEGMENT: &str = "/data/log/segment-000000000001";
const MANIFEST: &str = "/data/manifest";
const MANIFEST_COPY: &str = "/data/manifest-copy";

/// Returns a closed store in which every stream has pages, and the log has several segments.
pub fn build_filled_store() -> Harness {
    let mut harness = Harness::start(2);
    for _ in 0..3 {
        harness
            .run(&[AppendEntries { count: 400 }, AppendLink, AppendLink, AdvanceTime { hours: 30 }])
            .unwrap();
        harness.run(&[AppendRecord { length: 20_000 }, Checkpoint, WaitForCheckpoint]).unwrap();
    }
    harness.run(&[AppendRecord { length: 5000 }, WaitForSync].repeat(5)).unwrap();
    harness.restart_intact();
    harness.close();
    harness
}

/// Repairs from `peer`, and restarts if the damage needs that, until all reads succeed.
/// Returns `has_lost_data`.
fn restart_until_readable(harness: &mut Harness, peer: &Harness) -> bool {
    let has_lost_data = harness.restart().unwrap();
    let Err(error) = repair_until_readable(harness, peer) else { return has_lost_data };
    let error = error.to_string();
    assert!(error.starts_with("damaged data: ") && error.ends_with("the next start repairs it"), "{error}");
    assert_eq!(harness.get_failures().len(), 1);
    assert!(harness.run(&[RequestSync]).is_err());
    let has_lost_data = harness.restart().unwrap();
    repair_until_readable(harness, peer).unwrap();
    has_lost_data
}

pub fn assert_usable(harness: &mut Harness) {
    harness.run(&[AppendEntries { count: 5 }, Checkpoint, AppendRecord { length: 9 }, WaitForSync]).unwrap();
    harness.run(&[WaitForCheckpoint]).unwrap();
    harness.lose_power();
    harness.restart_intact();
    assert_eq!(harness.verify().unwrap().problems, Vec::<String>::new());
}

#[test]
fn a_flipped_bit_in_any_file_is_detected_and_repaired() {
    let original = build_filled_store();
    let peer = start_copy(&original);
    let files = original.disk.list_files(ROOT);
    for name in ["manifest", "segment-", "entries-", "entry-offsets-", "tree-", "links-", "run-"] {
        assert!(files.iter().any(|file| file.0.contains(name)), "the store has no {name} file");
    }
    for (seed, (path, length)) in (0..).zip(&files) {
        for trial in 0..if path.contains("entries-") { 1 } else { 6 } {
            let mut harness = original.fork(seed * 10 + trial);
            let (offset, bit) = (harness.random.random_range(0..*length), harness.random.random_range(0..8));
            harness.disk.edit_file(path, |content| content[offset] ^= 1 << bit);
            let problems = harness.verify().unwrap().problems;
            let has_lost_data = restart_until_readable(&mut harness, &peer);
            if path.contains("/log/") {
                assert_eq!(has_lost_data, !problems.is_empty(), "{path} at {offset}");
            } else {
                assert_eq!(problems.len(), usize::from(!path.contains("-copy")), "{path} at {offset}");
                assert!(!has_lost_data, "{path} at {offset}");
            }
            assert_usable(&mut harness);
        }
    }
}

#[test]
fn a_truncated_or_deleted_file_is_detected() {
    let original = build_filled_store();
    let peer = start_copy(&original);
    for (path, length) in original.disk.list_files(ROOT) {
        let mut harness = original.fork(0);
        harness.disk.edit_file(&path, |content| content.truncate(length / 3));
        let has_lost_data = restart_until_readable(&mut harness, &peer);
        assert!(!has_lost_data || !path.contains("/history/"), "{path}");

        let mut harness = original.fork(0);
        harness.disk.remove(Path::new(&path)).unwrap();
        match harness.fork(0).open() {
            Err(error) => {
                assert!(
                    path.contains("entries-") && error.to_string().contains("restore the file"),
                    "{error}"
                )
            }
            Ok(_) => {
                let has_lost_data = restart_until_readable(&mut harness, &peer);
                assert!(!has_lost_data || !path.contains("/history/"), "{path}");
            }
        }
    }
}

/// Returns a closed store whose log has two synced groups of one block each.
fn build_two_groups() -> Harness {
    let mut harness = Harness::start(2);
    harness.run(&[AppendRecord { length: 3000 }, WaitForSync].repeat(2)).unwrap();
    harness.close();
    harness
}

#[test]
fn damage_to_any_byte_of_the_last_synced_group_is_no_torn_tail() {
    let original = build_two_groups();
    for offset in BLOCK_BYTES..2 * BLOCK_BYTES {
        let mut harness = original.fork(0);
        harness.disk.edit_file(FIRST_SEGMENT, |content| content[offset] ^= 1 << (offset % 8));
        assert!(harness.restart().unwrap(), "offset {offset}");
        assert_eq!(harness.reference.records.len(), 1);
    }
    let mut harness = original.fork(0);
    harness.disk.edit_file(FIRST_SEGMENT, |content| content[BLOCK_BYTES..2 * BLOCK_BYTES].fill(0));
    assert!(harness.restart().unwrap());
}

/// Reverts the sectors of group `group_index` that `mask` selects to their prewritten content.
fn revert_sectors(harness: &Harness, group_index: usize, mask: u8) {
    let prewritten = Harness::create(2).disk.edit_file(FIRST_SEGMENT, |content| content.clone());
    for sector in (0..8).filter(|sector| mask >> sector & 1 == 1) {
        let start = group_index * BLOCK_BYTES + sector * SECTOR_BYTES;
        let range = start..start + SECTOR_BYTES;
        harness
            .disk
            .edit_file(FIRST_SEGMENT, |content| content[range.clone()].copy_from_slice(&prewritten[range]));
    }
}

#[test]
fn every_torn_tail_is_trimmed_and_cannot_complete_a_later_group() {
    let original = build_two_groups();
    for mask in 1..=u8::MAX {
        let mut harness = original.fork(0);
        revert_sectors(&harness, 1, mask);
        let recovered = harness.open().unwrap();
        assert!(
            !recovered.has_lost_data && recovered.records == original.reference.records[..1],
            "mask {mask}"
        );
        // The next group has the same header, and is torn in the complementary way.
        let before = harness.disk.edit_file(FIRST_SEGMENT, |content| content.clone());
        harness.run(&[AppendRecord { length: 3000 }, WaitForSync]).unwrap();
        harness.close();
        for sector in (0..8).filter(|sector| mask >> sector & 1 == 0) {
            let range = BLOCK_BYTES + sector * SECTOR_BYTES..BLOCK_BYTES + (sector + 1) * SECTOR_BYTES;
            harness
                .disk
                .edit_file(FIRST_SEGMENT, |content| content[range.clone()].copy_from_slice(&before[range]));
        }
        assert_eq!(harness.open().unwrap().records.len(), if mask == u8::MAX { 2 } else { 1 }, "mask {mask}");
    }
}

#[test]
fn a_lost_write_before_a_later_group_is_damage() {
    for mask in [1, 16, u8::MAX] {
        let mut harness = build_two_groups();
        revert_sectors(&harness, 0, mask);
        assert!(harness.restart().unwrap());
    }
}

#[test]
fn has_lost_data_stays_set_until_a_checkpoint_is_durable() {
    let mut harness = build_two_groups();
    harness.disk.edit_file(FIRST_SEGMENT, |content| content[0] ^= 1);
    let damaged = harness.disk.edit_file(FIRST_SEGMENT, |content| content.clone());
    for _ in 0..3 {
        assert!(harness.restart().unwrap());
        harness.run(&[AppendRecord { length: 100 }, WaitForSync]).unwrap();
        harness.lose_power();
    }
    let copy_path = "/data/damaged/repair-000000000000/segment-000000000001";
    assert!(harness.disk.edit_file(copy_path, |content| *content == damaged));
    assert!(harness.restart().unwrap());
    assert_eq!(harness.reference.records.len(), 3);
    assert_usable(&mut harness);
}

#[test]
fn a_crash_at_every_operation_of_a_repair_only_repeats_it() {
    let original = build_filled_store();
    let peer = start_copy(&original);
    let find_file =
        |name: &str| original.disk.list_files(ROOT).into_iter().find(|file| file.0.contains(name)).unwrap().0;
    for (name, expected) in [
        ("segment-", true),
        ("entry-offsets-", false),
        ("history/links-", false),
        ("entries-", false),
        ("tree-", false),
        ("run-", false),
    ] {
        let damaged = original.fork(0);
        damaged.disk.edit_file(&find_file(name), |content| {
            content.iter_mut().step_by(300).for_each(|byte| *byte ^= 1)
        });
        for index in 0.. {
            let mut harness = damaged.fork(index as u64);
            harness.disk.replace_fault(Some((Fault::Crash, index)));
            let _ = harness.restart().and_then(|_| repair_until_readable(&mut harness, &peer));
            harness.close();
            if index % 3 > 0 {
                harness.lose_power();
            }
            let has_crashed = harness.disk.replace_fault(None);
            assert_eq!(harness.restart().unwrap(), expected, "{name}, operation {index}");
            repair_until_readable(&mut harness, &peer).unwrap();
            if !has_crashed {
                assert!(index > 8, "the repair of {name} has only {index} operations");
                break;
            }
        }
    }
}

#[test]
fn a_newer_format_version_is_refused_and_left_alone() {
    let mut harness = build_two_groups();
    harness.disk.edit_file("/data/manifest", |content| {
        let length = content.len() / 2;
        for copy in content.chunks_mut(length) {
            copy[8] = 3;
            crate::checksum::seal_block(0, copy);
        }
    });
    let files = harness.disk.list_files(ROOT);
    assert!(harness.open().unwrap_err().to_string().contains("has format version 3"));
    assert_eq!(harness.disk.list_files(ROOT), files);
}

#[test]
fn verification_finds_indexes_that_have_valid_checksums_but_do_not_match() {
    let original = build_filled_store();
    let mut other = Harness::start(3);
    other.run(&[AppendEntries { count: 1200 }, Checkpoint, WaitForCheckpoint]).unwrap();
    let (harness, path) = (original.fork(0), "/data/history/tree-000000000000");
    harness.disk.edit_file(path, |content| *content = other.disk.edit_file(path, |content| content.clone()));
    assert!(harness.verify().unwrap().problems[0].contains("the Merkle tree does not match"));

    let harness = original.fork(0);
    let root = harness.disk.get_directory(ROOT);
    let (mut manifest, _) = crate::manifest::Manifest::read(&root).unwrap().unwrap();
    manifest.table.as_mut().unwrap().runs.pop();
    manifest.write(&root).unwrap();
    assert!(harness.verify().unwrap().problems[0].contains("the duplicate table lacks"));
}

fn read_files(harness: &Harness) -> Vec<(Vec<u8>, String)> {
    let paths = harness.disk.list_files(ROOT).into_iter().map(|file| file.0);
    paths.map(|path| (harness.disk.edit_file(&path, |content| content.clone()), path)).collect()
}

/// Each destroys both copies in the manifest file at a path.
const MANIFEST_FAULTS: [fn(&Harness, &str); 3] = [
    |harness, path| harness.disk.edit_file(path, |content| content.truncate(content.len() / 3)),
    |harness, path| {
        harness.disk.edit_file(path, |content| content.iter_mut().step_by(300).for_each(|byte| *byte ^= 1))
    },
    |harness, path| harness.disk.remove(Path::new(path)).unwrap(),
];

fn damage_both_manifest_files(harness: &Harness, fault_index: usize) {
    [MANIFEST, MANIFEST_COPY].iter().for_each(|path| MANIFEST_FAULTS[fault_index](harness, path));
}

#[test]
fn a_lost_manifest_file_is_restored_from_the_second_unless_that_is_outdated() {
    let original = build_filled_store();
    for damage_file in MANIFEST_FAULTS {
        let mut harness = original.fork(0);
        for path in [MANIFEST, MANIFEST_COPY, MANIFEST] {
            damage_file(&harness, path);
            harness.restart_intact();
            harness.close();
        }
        let old_copy = harness.disk.edit_file(MANIFEST_COPY, |content| content.clone());
        harness.restart_intact();
        harness
            .run(
                &[
                    AppendEntries { count: 9 },
                    AppendRecord { length: 20_000 },
                    WaitForSync,
                    Checkpoint,
                    WaitForCheckpoint,
                ]
                .repeat(3),
            )
            .unwrap();
        harness.restart_intact();
        harness.close();
        harness.disk.edit_file(MANIFEST_COPY, |content| *content = old_copy);
        damage_file(&harness, MANIFEST);
        let files = read_files(&harness);
        assert!(harness.open().is_err() && read_files(&harness) == files);
    }
}

#[test]
fn damage_without_a_repair_stops_the_opening_and_changes_no_file() {
    let original = build_filled_store();
    let damage_links: fn(&Harness) = |harness| {
        for directory in ["history", "link-copy"] {
            damage_page(harness, &format!("/data/{directory}/links-000000000000"), 0);
        }
    };
    let cases = [
        (damage_links, "links-000000000000"),
        (|harness| damage_both_manifest_files(harness, 0), MANIFEST),
        (|harness| damage_both_manifest_files(harness, 1), MANIFEST),
        (|harness| damage_both_manifest_files(harness, 2), "no manifest"),
    ];
    for (damage_store, expected) in cases {
        let mut harness = original.fork(0);
        damage_store(&harness);
        let files = read_files(&harness);
        let error = harness.open().map(drop).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
        assert!(DiskStore::create_in(&harness.disk.get_directory(ROOT), build_identity()).is_err());
        assert!(read_files(&harness) == files, "{expected}");
    }
}

#[test]
fn one_intact_copy_restores_a_manifest_of_any_length() {
    let original = build_filled_store();
    let length = original.disk.edit_file(MANIFEST, |content| content.len());
    for new_length in [length / 2, length / 2 + 1, length - 1, length + 1, length + BLOCK_BYTES] {
        let mut harness = original.fork(0);
        harness.disk.edit_file(MANIFEST, |content| {
            content.resize(new_length, 0);
            content[12] ^= u8::from(new_length > length);
        });
        assert_eq!(harness.verify().unwrap().problems.len(), 1);
        harness.restart_intact();
        assert_eq!(harness.verify().unwrap().problems, [""; 0]);
    }
}

#[test]
fn a_damaged_table_is_rebuilt_after_the_damaged_pages_of_its_window() {
    let original = build_filled_store();
    let peer = start_copy(&original);
    for name in ["entry-offsets-000000000000", "entries-000000000030"] {
        let mut harness = original.fork(0);
        damage_page(&harness, &format!("/data/history/{name}"), 0);
        damage_page(&harness, &harness.disk.list_files("/data/duplicates")[0].0, 0);
        for _ in 0..2 {
            harness.lose_power();
            assert!(!harness.restart().unwrap(), "{name}");
        }
        let store = harness.get_store();
        while store.complete_table().is_err() {
            assert!(matches!(store.find_batch_record(&BatchKey([0; 16])), Err(StoreError::Missing(_))));
            match store.advance_repair().unwrap() {
                RepairStep::Needs(range) => store.supply_stored_bytes(range, &read_bytes(&peer, range)),
                step => assert_eq!(step, RepairStep::Working),
            }
        }
        repair_until_readable(&mut harness, &peer).unwrap();
        assert_usable(&mut harness);
    }
}

#[test]
fn a_damaged_run_fails_the_store_when_another_thread_reads_it() {
    let mut harness = build_filled_store();
    harness.restart_intact();
    for (path, _) in harness.disk.list_files("/data/duplicates") {
        harness.disk.edit_file(&path, |content| content.iter_mut().for_each(|byte| *byte ^= 1));
    }
    let reader = harness.get_store().get_table_reader();
    let (key, _) = harness.reference.entries.last().unwrap().index_updates[0].unwrap();
    let result = std::thread::spawn(move || reader.find_batch_record(&key)).join().unwrap();
    assert!(matches!(result, Err(StoreError::Failed(_))), "{result:?}");
    assert!(matches!(harness.get_store().append_entries(&[]), Err(StoreError::Failed(_))));
}
