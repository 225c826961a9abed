//! Damaged pages of the history are repaired in place, from stores that are damaged themselves.

use std::path::Path;

use meridel_replica::{History, RepairStep, StoreError, StoredRange};
use meridel_types::merkle::{ProofSource, Tree};
use rand::RngExt;

use super::{
    damage::{assert_usable, build_filled_store},
    gaps::read_history_files,
    harness::{Harness, ROOT, Step::*, build_identity, wait_until},
    simulated_disk::ReadFault,
};
use crate::{
    DiskStore,
    file_system::{BLOCK_BYTES, FileSystem},
    manifest::Identity,
};

pub fn start_copy(original: &Harness) -> Harness {
    let mut harness = original.fork(0);
    assert!(!harness.restart().unwrap());
    harness
}

pub fn read_bytes(peer: &Harness, range: StoredRange) -> Vec<u8> {
    peer.store.as_ref().unwrap().read_stored_bytes(range).unwrap()
}

/// Returns the first step that is not [`RepairStep::Working`], or that one after many steps.
fn advance_repair(harness: &mut Harness) -> Result<RepairStep, StoreError> {
    let mut steps = (0..1000).map(|_| harness.get_store().advance_repair());
    steps.find(|step| !matches!(step, Ok(RepairStep::Working))).unwrap_or(Ok(RepairStep::Working))
}

/// Alternates between reading everything and repairing what that finds.
pub fn repair_until_readable(harness: &mut Harness, peer: &Harness) -> Result<(), StoreError> {
    for _ in 0..10_000 {
        match advance_repair(harness)? {
            RepairStep::Needs(range) => {
                harness.get_store().supply_stored_bytes(range, &read_bytes(peer, range))
            }
            RepairStep::Complete => match harness.compare_reads() {
                Err(StoreError::Missing(_)) => assert!(harness.get_store().count_damaged_pages() > 0),
                result => return result,
            },
            step => panic!("the repair is at {step:?}"),
        }
    }
    panic!("the repair does not end");
}

pub fn damage_page(harness: &Harness, path: &str, index: usize) {
    harness.disk.edit_file(path, |content| content[index * BLOCK_BYTES + 9] ^= 1);
}

fn build_large_store() -> Harness {
    let mut harness = Harness::start(2);
    harness.run(&[AppendEntries { count: 2300 }, Checkpoint, WaitForCheckpoint]).unwrap();
    harness.close();
    harness
}

/// Every store has a third of its pages damaged, so no store can prove a range of entries. Some of
/// the answers are false.
#[test]
fn stores_with_disjoint_damage_repair_each_other_despite_a_liar() {
    let mut original = Harness::start(2);
    original.run(&[AppendEntries { count: 1100 }, Checkpoint, WaitForCheckpoint]).unwrap();
    original.close();
    let mut stores: Vec<_> = (0..3).map(|seed| original.fork(seed)).collect();
    for (path, length) in original.disk.list_files("/data/history") {
        for index in 0..length / BLOCK_BYTES {
            let store_count = if path.contains("/entries-") { 1 } else { 3 };
            let first = original.random.random_range(0..3);
            stores
                .iter()
                .cycle()
                .skip(first)
                .take(store_count)
                .for_each(|store| damage_page(store, &path, index));
        }
    }
    stores.iter_mut().for_each(|store| assert!(!store.restart().unwrap()));
    let (mut rejected_count, mut is_readable) = (0, [false; 3]);
    for step_count in 0.. {
        assert!(step_count < 200_000, "the repair does not end");
        let index = original.random.random_range(0..3);
        match advance_repair(&mut stores[index]).unwrap() {
            RepairStep::Needs(range) => {
                let mut bytes = read_bytes(&stores[original.random.random_range(0..3)], range);
                if !bytes.is_empty() && (original.random.random_ratio(1, 100) || rejected_count == 0) {
                    let offset = original.random.random_range(0..bytes.len());
                    bytes[offset] ^= 1 << original.random.random_range(0..8);
                }
                stores[index].get_store().supply_stored_bytes(range, &bytes);
            }
            RepairStep::Rejected => rejected_count += 1,
            RepairStep::Complete => {
                is_readable[index] = is_readable[index] || stores[index].compare_reads().is_ok()
            }
            RepairStep::Working | RepairStep::Blocked => {}
        }
        if is_readable == [true; 3] {
            break;
        }
    }
    assert!(rejected_count > 0);
    for store in &mut stores {
        assert!(store.get_failures().is_empty());
        store.lose_power();
        assert!(read_history_files(store) == read_history_files(&original));
        assert_eq!(store.disk.list_files("/data/damaged"), []);
    }
}

#[test]
fn no_false_byte_is_written_whatever_else_is_damaged() {
    let (original, path) = (build_large_store(), "/data/history/entries-000000000004");
    let peer = start_copy(&original);
    for others in [&[][..], &["tree"], &["entry-offsets"], &["tree", "entry-offsets"]] {
        let mut harness = original.fork(0);
        damage_page(&harness, path, 1);
        others
            .iter()
            .for_each(|name| damage_page(&harness, &format!("/data/history/{name}-000000000000"), 0));
        assert!(!harness.restart().unwrap());
        harness.compare_reads().unwrap_err();
        for offset in (0..BLOCK_BYTES - 4).step_by(31) {
            let RepairStep::Needs(range) = advance_repair(&mut harness).unwrap() else {
                panic!("{others:?}")
            };
            let mut bytes = read_bytes(&peer, range);
            bytes[offset] ^= 1 << (offset % 8);
            harness.get_store().supply_stored_bytes(range, &bytes);
            assert_eq!(advance_repair(&mut harness).unwrap(), RepairStep::Rejected, "{others:?} at {offset}");
        }
        repair_until_readable(&mut harness, &peer).unwrap();
        assert!(read_history_files(&harness) == read_history_files(&original));
    }
}

#[test]
fn a_page_on_which_many_damaged_pages_depend_is_verified_over_several_steps() {
    let mut original = Harness::start(2);
    original.run(&[AppendEntries { count: 33_000 }, Checkpoint, WaitForCheckpoint]).unwrap();
    original.close();
    let (mut harness, peer) = (original.fork(0), start_copy(&original));
    damage_page(&harness, "/data/history/entries-000000000000", 1);
    for (path, length) in original.disk.list_files("/data/history") {
        (0..length / BLOCK_BYTES)
            .filter(|_| !path.contains("/entries-"))
            .for_each(|index| damage_page(&harness, &path, index));
    }
    assert!(!harness.restart().unwrap());
    harness.compare_reads().unwrap_err();
    let RepairStep::Needs(range) = advance_repair(&mut harness).unwrap() else { panic!("no request") };
    let mut bytes = read_bytes(&peer, range);
    bytes[2000] ^= 1;
    harness.get_store().supply_stored_bytes(range, &bytes);
    assert_eq!(advance_repair(&mut harness).unwrap(), RepairStep::Rejected);
    repair_until_readable(&mut harness, &peer).unwrap();
    assert!(read_history_files(&harness) == read_history_files(&original));
}

/// Returns the bytes that a store reads to repair a third of its entries, and all pages that would verify them.
fn measure_repair_bytes(entry_count: usize) -> usize {
    let mut original = Harness::start(2);
    original.run(&[AppendEntries { count: entry_count }, Checkpoint, WaitForCheckpoint]).unwrap();
    original.close();
    let (mut harness, peer) = (original.fork(0), start_copy(&original));
    for (path, length) in original.disk.list_files("/data/history") {
        let step = if path.contains("/entries-") { 3 } else { 1 };
        (0..length / BLOCK_BYTES).step_by(step).for_each(|index| damage_page(&harness, &path, index));
    }
    assert!(!harness.restart().unwrap());
    let mut byte_count = 0;
    while harness.compare_reads().is_err() {
        let start_count = harness.disk.get_read_byte_count();
        loop {
            match harness.get_store().advance_repair().unwrap() {
                RepairStep::Needs(range) => {
                    harness.get_store().supply_stored_bytes(range, &read_bytes(&peer, range))
                }
                RepairStep::Complete => break,
                step => assert_eq!(step, RepairStep::Working),
            }
        }
        byte_count += harness.disk.get_read_byte_count() - start_count;
    }
    assert!(read_history_files(&harness) == read_history_files(&original));
    byte_count
}

#[test]
fn repair_of_many_pages_reads_in_proportion_to_the_history() {
    let [small_bytes, large_bytes] = [2100, 8400].map(measure_repair_bytes);
    assert!(
        large_bytes < 10 * small_bytes,
        "{large_bytes} bytes, and {small_bytes} for a quarter of the entries"
    );
}

#[test]
fn page_that_no_peer_holds_keeps_no_other_from_its_repair() {
    let (original, path) = (build_large_store(), "/data/history/entries-000000000004");
    let (mut harness, mut peer) = (original.fork(0), original.fork(1));
    // The group of the first two pages is verified only with both, and the last page is far from it.
    [0, 1].into_iter().for_each(|index| damage_page(&harness, path, index));
    [&harness, &peer]
        .into_iter()
        .for_each(|store| damage_page(store, "/data/history/entries-000000000009", 0));
    assert!(!harness.restart().unwrap() && !peer.restart().unwrap());
    harness.compare_reads().unwrap_err();
    (0..2300).for_each(|position| _ = harness.get_store().read_entries(position, position + 1, usize::MAX));
    for _ in 0..100 {
        if let RepairStep::Needs(range) = advance_repair(&mut harness).unwrap() {
            let mut bytes = read_bytes(&peer, range);
            bytes.truncate(BLOCK_BYTES);
            match bytes.is_empty() {
                true => harness.get_store().postpone_repair(),
                false => harness.get_store().supply_stored_bytes(range, &bytes),
            }
        }
    }
    assert_eq!(harness.get_store().count_damaged_pages(), 1);
}

#[test]
fn damaged_pages_of_the_tree_and_of_offsets_need_no_peer() {
    let original = build_large_store();
    let mut harness = original.fork(0);
    for (path, length) in original.disk.list_files("/data/history") {
        (0..length / BLOCK_BYTES)
            .filter(|_| !path.contains("/entries-"))
            .for_each(|index| damage_page(&harness, &path, index));
    }
    assert!(!harness.restart().unwrap());
    repair_until_readable(&mut harness, &Harness::start(2)).unwrap();
    assert!(read_history_files(&harness) == read_history_files(&original));
}

#[test]
fn a_page_that_no_peer_holds_delays_no_other_and_survives_a_restart() {
    let original = build_filled_store();
    let (mut harness, mut peer) = (original.fork(0), original.fork(0));
    let [first, second] = [2, 40].map(|segment| format!("/data/history/entries-{segment:012}"));
    [(&harness, &first), (&harness, &second), (&peer, &first)]
        .iter()
        .for_each(|(store, path)| damage_page(store, path, 1));
    assert!(!harness.restart().unwrap() && !peer.restart().unwrap());
    let size = harness.reference.entries.len() as u64;
    (0..size).for_each(|position| _ = harness.get_store().read_entries(position, position + 1, 1));
    harness.lose_power();
    assert!(!harness.restart().unwrap());
    assert_eq!(harness.get_store().count_damaged_pages(), 2);
    for _ in 0..4 {
        let RepairStep::Needs(range) = advance_repair(&mut harness).unwrap() else { panic!("no request") };
        match read_bytes(&peer, range) {
            bytes if bytes.is_empty() => harness.get_store().postpone_repair(),
            bytes => harness.get_store().supply_stored_bytes(range, &bytes),
        }
    }
    assert_eq!(harness.get_store().count_damaged_pages(), 1);

    // An operator restores the file.
    damage_page(&harness, &first, 1);
    harness.get_store().postpone_repair();
    assert_eq!(advance_repair(&mut harness).unwrap(), RepairStep::Complete);
    assert_eq!(harness.disk.list_files("/data/damaged"), []);
    assert_usable(&mut harness);
}

#[test]
fn a_store_with_a_gap_repairs_its_suffix_and_serves_it_to_a_full_copy() {
    let original = build_large_store();
    let (entries, mut full, mut partial) = (&original.reference.entries, original.fork(0), Harness::start(2));
    let tree: Tree = entries.iter().map(|entry| entry.leaf_hash).collect();
    let Ok(frontier) = tree.build_frontier(101);
    partial.get_store().skip_history(&frontier).unwrap();
    partial.get_store().append_entries(&entries[101..]).unwrap();
    partial.reference.entries = entries.clone();
    partial.run(&[Checkpoint, WaitForCheckpoint]).unwrap();
    partial.close();
    let suffix_files = read_history_files(&partial);
    for name in ["entries", "offsets", "tree"] {
        damage_page(&partial, &format!("/data/history/suffix-{name}-000000000000"), 0);
    }
    damage_page(&full, "/data/history/entries-000000000080", 0);
    assert!(!partial.restart().unwrap() && !full.restart().unwrap());
    assert!(matches!(partial.get_store().read_entries(100, 102, 1), Err(StoreError::Missing(_))));
    partial.get_store().read_entries(101, 102, 1).unwrap_err();
    partial.get_store().get_subtree_hash(4, 7).unwrap_err();
    while let RepairStep::Needs(range) = advance_repair(&mut partial).unwrap() {
        partial.get_store().supply_stored_bytes(range, &read_bytes(&full, range));
    }
    assert!(read_history_files(&partial) == suffix_files);
    repair_until_readable(&mut full, &partial).unwrap();
}

#[test]
fn an_archived_segment_is_repaired_in_the_archive_while_the_store_grows() {
    let mut harness = Harness::start(0);
    harness.get_store().wait_for_archiver();
    harness.run(&[AppendEntries { count: 1200 }, Checkpoint, WaitForCheckpoint]).unwrap();
    let find_segment = |harness: &Harness, directory| {
        let mut paths = harness.disk.list_files(directory).into_iter().map(|file| file.0);
        paths.find(|path| path.ends_with("entries-000000000002"))
    };
    wait_until(|| find_segment(&harness, ROOT).is_none());
    harness.close();
    let (path, peer) = (find_segment(&harness, "/archive").unwrap(), start_copy(&harness));
    let original = harness.disk.edit_file(&path, |content| content.clone());
    [0, 2].into_iter().for_each(|index| damage_page(&harness, &path, index));
    assert!(!harness.restart().unwrap());
    let error = harness.compare_reads().unwrap_err().to_string();
    assert!(error.contains(&format!("offset 0 of {path} has a wrong checksum")), "{error}");
    harness.run(&[AppendEntries { count: 50 }, Checkpoint, WaitForCheckpoint]).unwrap();
    repair_until_readable(&mut harness, &peer).unwrap();
    harness.lose_power();
    assert!(harness.disk.edit_file(&path, |content| *content == original));
    assert_eq!((find_segment(&harness, ROOT), harness.disk.list_files("/data/damaged")), (None, Vec::new()));
    harness.restart_intact();
    assert_usable(&mut harness);
}

#[test]
fn a_file_of_offsets_that_is_deleted_while_it_is_open_is_derived_again() {
    let mut harness = Harness::start(2);
    harness.run(&[AppendEntries { count: 600 }, Checkpoint, WaitForCheckpoint]).unwrap();
    harness.compare_reads().unwrap();
    harness.disk.remove(Path::new("/data/history/entry-offsets-000000000000")).unwrap();
    harness.run(&[AppendEntries { count: 600 }, Checkpoint, WaitForCheckpoint]).unwrap();
    harness.compare_reads().unwrap_err();
    assert_eq!(advance_repair(&mut harness).unwrap(), RepairStep::Complete);
    assert_usable(&mut harness);
}

#[test]
fn a_read_error_during_a_repair_stops_the_store_and_blames_no_peer() {
    let original = build_large_store();
    let (mut harness, peer) = (start_copy(&original), start_copy(&original));
    damage_page(&harness, "/data/history/entries-000000000004", 1);
    harness.compare_reads().unwrap_err();
    let RepairStep::Needs(range) = advance_repair(&mut harness).unwrap() else { panic!("no request") };
    harness.get_store().supply_stored_bytes(range, &read_bytes(&peer, range));
    harness.disk.set_read_fault("/data/history/tree-000000000000", Some(ReadFault::Error));
    assert!(advance_repair(&mut harness).unwrap_err().to_string().contains("injected EIO"));
}

#[test]
fn new_entries_reach_the_repaired_file_of_a_deleted_segment() {
    let mut harness = Harness::create(2);
    let (root, identity) =
        (harness.disk.get_directory(ROOT), Identity { history_segment_pages: 1000, ..build_identity() });
    harness.disk.remove(Path::new(ROOT)).unwrap();
    DiskStore::create_in(&root, identity).unwrap();
    harness.restart_intact();
    let path = "/data/history/entries-000000000000";
    harness.run(&[AppendEntries { count: 300 }]).unwrap();
    wait_until(|| harness.disk.list_files(ROOT).iter().any(|file| file.0 == path && file.1 > 0));
    let content = harness.disk.edit_file(path, |content| content.clone());
    root.join("history").replace_file("entries-000000000000", |file| file.write(0, &content)).unwrap();
    harness.run(&[AppendEntries { count: 300 }, Checkpoint, WaitForCheckpoint]).unwrap();
    assert_eq!(harness.verify().unwrap().problems, [""; 0]);
}
