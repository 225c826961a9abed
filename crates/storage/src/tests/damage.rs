//! Damage to synced data is never skipped, and each repair survives a crash.

use std::path::Path;

use meridel_replica::{Store, StoreError};
use rand::RngExt;

use super::{
    harness::{Harness, ROOT, Step::*, build_identity, wait_until},
    simulated_disk::Fault,
};
use crate::{
    file_system::{BLOCK_BYTES, FileSystem},
    log::SECTOR_BYTES,
};

const FIRST_SEGMENT: &str = "/data/log/segment-000000000001";

/// Returns a closed store in which every stream has pages, and the log has several segments.
fn build_filled_store() -> Harness {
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

/// Supplies the entries that the store asks for, a few at a time, as the replica would.
fn fill_gap(harness: &mut Harness) -> Result<(), StoreError> {
    while let Some(gap) = harness.get_store().get_history_gap() {
        let missing = harness.reference.entries[gap.start as usize..gap.end as usize].iter().take(7);
        let entries: Vec<_> = missing.map(|executed| executed.entry.clone()).collect();
        harness.get_store().fill_history_gap(&entries)?;
    }
    Ok(())
}

/// Restarts until all reads succeed. Returns `has_lost_data`.
fn restart_until_readable(harness: &mut Harness) -> bool {
    let has_lost_data = harness.restart().unwrap();
    let Err(error) = harness.compare_reads() else { return has_lost_data };
    assert!(
        error.0.starts_with("damaged data: ") && error.0.ends_with("the next start repairs it"),
        "{error}"
    );
    assert_eq!(harness.get_failures().len(), 1);
    assert!(harness.run(&[RequestSync]).is_err());
    let has_lost_data = harness.restart().unwrap();
    fill_gap(harness).unwrap();
    harness.compare_reads().unwrap();
    has_lost_data
}

/// Returns whether damage to the file costs the history, or `None` if that depends on the page.
fn predict_loss(harness: &Harness, path: &str) -> Option<bool> {
    let Some((_, segment)) = path.split_once("/entries-") else {
        return Some(path.contains("/history/") && !path.contains("/tree-"));
    };
    // Only the segments with the last groups of 16 entries are needed for a start.
    let older_entries = harness.reference.entries.iter().rev().skip(32);
    let older_bytes: usize = older_entries.map(|entry| entry.encoded.len()).sum();
    let segment_bytes = build_identity().history_segment_pages as usize * BLOCK_BYTES;
    (segment.parse::<usize>().unwrap() < older_bytes / segment_bytes).then_some(false)
}

fn assert_loss(original: &Harness, path: &str, has_lost_data: bool) {
    assert!(predict_loss(original, path).is_none_or(|expected| expected == has_lost_data), "{path}");
}

fn assert_usable(harness: &mut Harness) {
    harness.run(&[AppendEntries { count: 5 }, Checkpoint, AppendRecord { length: 9 }, WaitForSync]).unwrap();
    harness.run(&[WaitForCheckpoint]).unwrap();
    harness.lose_power();
    harness.restart_intact();
    assert_eq!(harness.verify().unwrap().problems, Vec::<String>::new());
}

#[test]
fn a_flipped_bit_in_any_file_is_detected_and_repaired() {
    let original = build_filled_store();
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
            let has_lost_data = restart_until_readable(&mut harness);
            if path.contains("/log/") {
                assert_eq!(has_lost_data, !problems.is_empty(), "{path} at {offset}");
            } else {
                assert_eq!(problems.len(), 1, "{path} at {offset}");
                assert_loss(&original, path, has_lost_data);
            }
            assert_usable(&mut harness);
        }
    }
}

#[test]
fn a_truncated_or_deleted_file_is_detected() {
    let original = build_filled_store();
    for (path, length) in original.disk.list_files(ROOT) {
        let mut harness = original.fork(0);
        harness.disk.edit_file(&path, |content| content.truncate(length / 3));
        let has_lost_data = restart_until_readable(&mut harness);
        if path.contains("/history/") {
            assert_loss(&original, &path, has_lost_data);
        }

        let mut harness = original.fork(0);
        harness.disk.remove(Path::new(&path)).unwrap();
        match harness.fork(0).open() {
            Err(error) => {
                assert!(path.contains("entries-") && error.0.contains("restore the file"), "{error}")
            }
            Ok(_) => {
                let has_lost_data = restart_until_readable(&mut harness);
                assert!(has_lost_data || !path.contains("/history/") || path.contains("/tree-"), "{path}");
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
    let find_file =
        |name: &str| original.disk.list_files(ROOT).into_iter().find(|file| file.0.contains(name)).unwrap().0;
    for (name, expected) in [
        ("segment-", true),
        ("manifest", true),
        ("entry-offsets-", true),
        ("entries-", false),
        ("tree-", false),
        ("run-", false),
    ] {
        let mut damaged = original.fork(0);
        damaged.disk.edit_file(&find_file(name), |content| {
            content.iter_mut().step_by(300).for_each(|byte| *byte ^= 1)
        });
        // An opening does not read the first entries, so a read must find that damage.
        if name == "entries-" {
            damaged.restart().unwrap();
            damaged.compare_reads().unwrap_err();
            damaged.close();
        }
        for index in 0.. {
            let mut harness = damaged.fork(index as u64);
            harness.disk.replace_fault(Some((Fault::Crash, index)));
            let _ = harness.open().and_then(|_| fill_gap(&mut harness));
            harness.close();
            if index % 3 > 0 {
                harness.lose_power();
            }
            let has_crashed = harness.disk.replace_fault(None);
            assert_eq!(harness.restart().unwrap(), expected, "{name}, operation {index}");
            fill_gap(&mut harness).unwrap();
            harness.compare_reads().unwrap();
            if !has_crashed {
                assert!(index > 8, "the repair of {name} has only {index} operations");
                break;
            }
        }
    }
}

#[test]
fn a_damaged_tree_page_that_a_read_finds_is_rebuilt() {
    let mut harness = Harness::start(2);
    harness.run(&[AppendEntries { count: 4200 }, Checkpoint, WaitForCheckpoint]).unwrap();
    harness.disk.edit_file("/data/history/tree-000000000000", |content| content[100] ^= 1);
    assert!(!harness.restart().unwrap());
    assert!(harness.compare_reads().unwrap_err().0.contains("tree-000000000000 has a wrong checksum"));
    harness.restart_intact();
    harness.close();
    harness.disk.lose_power(&mut harness.random, 0.0);
    assert_eq!(harness.verify().unwrap().problems, Vec::<String>::new());
    assert_eq!(harness.reference.entries.len(), 4200);
}

#[test]
fn a_segment_restored_before_the_next_start_keeps_the_history() {
    let mut harness = build_filled_store();
    let flip_bit = |harness: &Harness| {
        harness.disk.edit_file("/data/history/entries-000000000002", |content| content[5000] ^= 1)
    };
    flip_bit(&harness);
    harness.restart().unwrap();
    assert!(
        harness.compare_reads().unwrap_err().0.contains("offset 4096 of /data/history/entries-000000000002")
    );
    flip_bit(&harness);
    harness.restart_intact();
    assert_eq!(harness.reference.entries.len(), 1200);
}

#[test]
fn damaged_entries_are_rewritten_in_place_while_the_store_runs() {
    // Seed 0 has an archive, which holds the segment.
    for seed in [0, 2] {
        let mut harness = Harness::start(seed);
        harness.run(&[AppendEntries { count: 1200 }, Checkpoint, WaitForCheckpoint]).unwrap();
        let directory = if seed == 0 { "/archive" } else { ROOT };
        let find_segment = || {
            let mut paths = harness.disk.list_files(directory).into_iter().map(|file| file.0);
            paths.find(|path| path.ends_with("entries-000000000002"))
        };
        wait_until(|| {
            find_segment().is_some()
                && harness
                    .disk
                    .list_files(ROOT)
                    .iter()
                    .all(|file| seed != 0 || !file.0.ends_with("entries-000000000002"))
        });
        let path = find_segment().unwrap();
        harness.close();
        let original = harness.disk.edit_file(&path, |content| content.clone());
        harness
            .disk
            .edit_file(&path, |content| [100, 9000].into_iter().for_each(|index| content[index] ^= 1));
        harness.restart().unwrap();
        harness.compare_reads().unwrap_err();

        assert!(!harness.restart().unwrap());
        let gap = harness.get_store().get_history_gap().unwrap();
        harness.run(&[AppendEntries { count: 50 }, Checkpoint, WaitForCheckpoint]).unwrap();
        assert!(!harness.restart().unwrap());
        assert_eq!(harness.get_store().get_history_gap(), Some(gap));
        super::gaps::compare_served_reads(harness.store.as_ref().unwrap(), &harness.reference.entries, 1250);
        fill_gap(&mut harness).unwrap();
        harness.lose_power();
        assert!(harness.disk.edit_file(&path, |content| *content == original));
        assert_eq!(harness.disk.list_files("/data/damaged"), []);
        harness.restart_intact();
        assert_usable(&mut harness);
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
    assert!(harness.open().unwrap_err().0.contains("has format version 3"));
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
