//! Damage that no request reads.

use std::{path::Path, time::Duration};

use meridel_replica::History;

use super::{
    backup::create_backup,
    damage::build_filled_store,
    gaps::read_history_files,
    harness::{Harness, Step::*, wait_until},
    repair::{damage_page, repair_until_readable, start_copy},
    simulated_disk::ReadFault,
};
use crate::file_system::FileSystem;

fn start_with_scrubber(original: &Harness) -> Harness {
    let mut harness = start_copy(original);
    harness.compare_reads().unwrap();
    harness.get_store().start_scrubber(Duration::from_millis(10)).unwrap();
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
fn the_scrubber_and_a_backup_report_a_segment_of_another_ledger() {
    let (original, mut other) = (build_filled_store(), Harness::start(6));
    other.run(&[AppendEntries { count: 400 }, Checkpoint, WaitForCheckpoint]).unwrap();
    other.close();
    let mut harness = start_with_scrubber(&original);
    let path = "/data/history/entries-000000000000";
    let mut content = other.disk.edit_file(path, |content| content.clone());
    for is_foreign in [true, false] {
        harness.disk.edit_file(path, |own_content| std::mem::swap(own_content, &mut content));
        wait_until(|| harness.get_store().has_unreadable_pages() == is_foreign);
        let backup_error = create_backup(&harness).err().map(|error| error.to_string());
        for message in [backup_error.unwrap_or_default(), harness.verify().unwrap().problems.concat()] {
            assert_eq!(message.contains("entries-000000000000 or its"), is_foreign, "{message}");
            assert_eq!(message.is_empty(), !is_foreign, "{message}");
        }
    }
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
