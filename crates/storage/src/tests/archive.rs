//! An archive that is not mounted, that hangs, or that must relieve the data directory.

use std::{path::Path, sync::mpsc, thread, time::Duration};

use meridel_replica::{Store, StoreError};

use super::{
    harness::{Harness, ROOT, Step::*, wait_until},
    repair::{damage_page, repair_until_readable, start_copy},
    simulated_disk::{Fault, ReadFault},
};
use crate::{
    backup::{CopyKind, copy_changes, copy_store},
    file_system::FileSystem,
    history::{Damage, archive_for_free_space},
    manifest::Manifest,
};

fn list_segments(harness: &Harness, directory: &str) -> Vec<String> {
    let paths = harness.disk.list_files(directory).into_iter().map(|file| file.0);
    paths.filter(|path| path.contains("/entries-")).collect()
}

fn start_with_archived_segments() -> Harness {
    let mut harness = Harness::start(0);
    harness.run(&[AppendEntries { count: 300 }]).unwrap();
    wait_until(|| {
        harness.run(&[Checkpoint, WaitForCheckpoint]).is_ok() && list_segments(&harness, ROOT).len() <= 2
    });
    harness
}

/// Adds segments that are due for the archive, and closes the store.
fn add_due_segments(harness: &mut Harness) {
    harness.options.local_segment_count = u64::MAX;
    harness.restart_intact();
    harness.run(&[AppendEntries { count: 300 }, Checkpoint, WaitForCheckpoint]).unwrap();
    harness.close();
    harness.options.local_segment_count = 1;
}

#[test]
fn no_segment_moves_to_an_empty_mount_point() {
    for mut harness in [Harness::start(0), start_with_archived_segments()] {
        add_due_segments(&mut harness);
        let root = harness.disk.get_directory(ROOT);
        let (manifest, _) = Manifest::read(&root).unwrap().unwrap();
        harness.disk.set_low_on_space();
        harness.disk.rename(Path::new("/archive"), Path::new("/volume")).unwrap();
        harness.disk.create_directory(Path::new("/archive")).unwrap();
        let damage = Damage::load(&root, manifest.identity.history_segment_pages).unwrap();
        let result = archive_for_free_space(&root, &manifest, &harness.options, &damage);
        assert_eq!(list_segments(&harness, "/archive"), [""; 0]);
        assert!(result.unwrap_err().to_string().contains("mount its volume"));

        harness.disk.rename(Path::new("/volume"), Path::new("/archive")).unwrap();
        archive_for_free_space(&root, &manifest, &harness.options, &damage).unwrap();
        assert!(list_segments(&harness, ROOT).len() <= 2);
        harness.restart_intact();
    }
}

#[test]
fn an_opening_without_free_space_archives_before_it_returns() {
    let mut harness = Harness::start(2);
    add_due_segments(&mut harness);
    harness.disk.set_low_on_space();
    harness.options.archive_directory = Some("/archive".into());
    harness.open().unwrap();
    assert!(list_segments(&harness, ROOT).len() <= 2);
    harness.restart_intact();
}

#[test]
fn a_restore_fills_the_archive_and_a_failed_one_can_be_repeated() {
    let mut harness = start_with_archived_segments();
    harness.close();
    let (root, backup) = (harness.disk.get_directory(ROOT), harness.disk.get_directory("/backup"));
    copy_store(&root, &backup, &harness.options, &mut |_, _| ()).unwrap();
    let [local, archived] = [ROOT, "/archive"].map(|directory| list_segments(&harness, directory));
    harness.disk.remove(Path::new(ROOT)).unwrap();
    harness.disk.remove(Path::new(&archived[0])).unwrap();
    harness.disk.edit_file(&archived[1], |content| content[9] ^= 1);
    let restore_backup = || copy_changes(&backup, &root, CopyKind::Restore, &harness.options, &mut |_, _| ());
    harness.disk.replace_fault(Some((Fault::FullDisk, 3)));
    assert!(restore_backup().is_err());
    harness.disk.replace_fault(None);
    restore_backup().unwrap();
    assert_eq!([ROOT, "/archive"].map(|directory| list_segments(&harness, directory)), [local, archived]);
    harness.lose_power();
    assert!(harness.restart().unwrap());
    harness.compare_reads().unwrap();
}

#[test]
fn a_hung_archive_fails_only_the_reads_that_need_it() {
    let mut harness = start_with_archived_segments();
    let path = list_segments(&harness, "/archive").remove(0);
    harness.get_store().set_archive_timeout(Duration::from_millis(1));
    harness.disk.set_read_fault(&path, Some(ReadFault::Hang));
    for _ in 0..3 {
        assert!(matches!(harness.get_store().read_entries(0, 1, 1), Err(StoreError::Missing(_))));
    }
    harness
        .run(&[
            AppendEntries { count: 5 },
            AppendRecord { length: 9 },
            WaitForSync,
            Checkpoint,
            WaitForCheckpoint,
        ])
        .unwrap();
    harness.get_store().read_entries(300, 305, usize::MAX).unwrap();
    wait_until(|| harness.get_store().has_unreadable_pages());
    harness.disk.set_read_fault(&path, None);
    wait_until(|| harness.compare_reads().is_ok() && !harness.get_store().has_unreadable_pages());
}

#[test]
#[should_panic(expected = "the repair waits for the archive")]
fn known_issue_a_hung_archive_blocks_the_repair_of_its_segment() {
    let mut harness = start_with_archived_segments();
    let (disk, path) = (harness.disk.clone(), list_segments(&harness, "/archive").remove(0));
    harness.get_store().set_archive_timeout(Duration::from_millis(1));
    disk.edit_file(&path, |content| content[9] ^= 1);
    let store = harness.get_store();
    wait_until(|| store.read_entries(0, 1, 1).is_err() && store.count_damaged_pages() > 0);
    disk.set_read_fault(&path, Some(ReadFault::Hang));
    let (sender, receiver) = mpsc::channel();
    let result = thread::scope(|scope| {
        scope.spawn(move || sender.send(store.advance_repair()));
        let result = receiver.recv_timeout(Duration::from_secs(2));
        disk.set_read_fault(&path, None);
        result
    });
    assert!(result.is_ok(), "the repair waits for the archive");
}

#[test]
fn a_damaged_segment_leaves_a_full_disk_too_and_is_repaired_in_the_archive() {
    let mut harness = Harness::start(2);
    add_due_segments(&mut harness);
    let peer = start_copy(&harness);
    damage_page(&harness, "/data/history/entries-000000000000", 1);
    harness.disk.set_low_on_space();
    harness.options.archive_directory = Some("/archive".into());
    assert!(!harness.restart().unwrap());
    assert!(list_segments(&harness, ROOT).len() <= 2);
    assert_eq!(harness.get_store().count_damaged_pages(), 1);
    repair_until_readable(&mut harness, &peer).unwrap();
}
