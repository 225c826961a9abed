//! Damage that no request reads.

use std::{path::Path, time::Duration};

use meridel_replica::Store;

use super::{
    damage::build_filled_store,
    gaps::read_history_files,
    harness::{Harness, ROOT, wait_until},
    repair::{damage_page, repair_until_readable, start_copy},
    simulated_disk::ReadFault,
};
use crate::file_system::FileSystem;

fn start_with_scrubber(original: &Harness) -> Harness {
    let mut harness = start_copy(original);
    harness.compare_reads().unwrap();
    let root = harness.disk.get_directory(ROOT);
    harness.get_store().start_scrubber(&root, Duration::from_millis(10)).unwrap();
    harness
}

#[test]
fn the_scrubber_finds_damaged_and_deleted_files() {
    let original = build_filled_store();
    let (mut harness, peer) = (start_with_scrubber(&original), start_copy(&original));
    let cases: [fn(&Harness); 3] = [
        |harness| damage_page(harness, "/data/history/entries-000000000007", 1),
        |harness| damage_page(harness, "/data/history/tree-000000000000", 0),
        |harness| harness.disk.remove(Path::new("/data/history/entry-offsets-000000000000")).unwrap(),
    ];
    for damage_store in cases {
        damage_store(&harness);
        wait_until(|| {
            if harness.get_store().count_damaged_pages() > 0 {
                repair_until_readable(&mut harness, &peer).unwrap();
            }
            read_history_files(&harness) == read_history_files(&original)
        });
    }
    damage_page(&harness, "/data/history/links-000000000000", 0);
    wait_until(|| read_history_files(&harness) == read_history_files(&original));
}

#[test]
fn the_scrubber_reports_a_segment_for_as_long_as_it_is_unreadable() {
    let mut harness = start_with_scrubber(&build_filled_store());
    for fault in [Some(ReadFault::Error), None, Some(ReadFault::Hang), None] {
        harness.disk.set_read_fault("/data/history/entries-000000000007", fault);
        wait_until(|| harness.get_store().has_unreadable_pages() == fault.is_some());
    }
    assert_eq!(harness.get_store().count_damaged_pages(), 0);
}

#[test]
fn a_lasting_read_error_does_not_hide_other_damage_from_the_scrubber() {
    let mut harness = start_with_scrubber(&build_filled_store());
    harness.disk.set_read_fault("/data/history/entries-000000000007", Some(ReadFault::Error));
    wait_until(|| harness.get_store().has_unreadable_pages());
    for segment in [6, 8] {
        damage_page(&harness, &format!("/data/history/entries-{segment:012}"), 1);
    }
    wait_until(|| {
        assert!(harness.get_store().has_unreadable_pages());
        harness.get_store().count_damaged_pages() == 2
    });
}
