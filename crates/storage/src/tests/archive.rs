//! An archive that is not mounted, that hangs, or that must relieve the data directory.

use std::{
    path::Path,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use meridel_replica::{DuplicateTable, History, RepairStep, StoreError};
use meridel_types::testing::TEST_TIME_MS;

use super::{
    damage::assert_usable,
    harness::{Harness, ROOT, Step::*, compare_uetrs, wait_until},
    repair::{damage_page, read_bytes, repair_until_readable, start_copy},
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

/// Runs `call` while reads of `path` hang, and fails unless it returns meanwhile.
fn run_during_hang(harness: &mut Harness, path: &str, call: impl FnOnce(&mut Harness) + Send) {
    let (disk, (sender, receiver)) = (harness.disk.clone(), mpsc::channel());
    disk.set_read_fault(path, Some(ReadFault::Hang));
    let result = thread::scope(|scope| {
        scope.spawn(move || {
            call(harness);
            sender.send(())
        });
        let result = receiver.recv_timeout(Duration::from_secs(60));
        disk.set_read_fault(path, None);
        result
    });
    assert!(result.is_ok(), "the caller waits for the archive");
}

fn repair_all_pages(harness: &mut Harness, peer: &Harness) {
    wait_until(|| {
        let store = harness.get_store();
        if let RepairStep::Needs(range) = store.advance_repair().unwrap() {
            store.supply_stored_bytes(range, &read_bytes(peer, range));
        }
        store.count_damaged_pages() == 0 && harness.compare_reads().is_ok()
    });
}

#[test]
fn a_hung_archive_delays_only_the_repair_of_its_segment() {
    let mut harness = start_with_archived_segments();
    harness.run(&[AppendEntries { count: 600 }, Checkpoint, WaitForCheckpoint]).unwrap();
    harness.close();
    let (peer, path) = (start_copy(&harness), list_segments(&harness, "/archive").remove(0));
    harness.restart_intact();
    harness.get_store().set_archive_timeout(Duration::from_millis(1));
    damage_page(&harness, &path, 0);
    let store = harness.get_store();
    wait_until(|| store.read_entries(0, 1, 1).is_err() && store.count_damaged_pages() > 0);
    damage_page(&harness, "/data/history/entry-offsets-000000000000", 0);
    run_during_hang(&mut harness, &path, |harness| {
        for _ in 0..5 {
            assert_eq!(harness.get_store().advance_repair().unwrap(), RepairStep::Working);
            harness.run(&[AppendEntries { count: 5 }, Checkpoint, WaitForCheckpoint]).unwrap();
            assert!(harness.get_store().count_damaged_pages() > 0);
        }
    });
    repair_all_pages(&mut harness, &peer);
    assert_usable(&mut harness);
}

/// Returns how long this thread has been runnable without a processor, or zero if the kernel does not tell.
fn read_scheduling_delay() -> Duration {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    Duration::from_nanos(text.split(' ').nth(1).map_or(0, |field| field.parse().unwrap()))
}

#[test]
fn the_first_step_of_a_repair_in_a_hung_archive_returns_within_2_s() {
    let mut harness = start_with_archived_segments();
    let path = list_segments(&harness, "/archive").remove(0);
    harness.get_store().set_archive_timeout(Duration::from_millis(1));
    harness.disk.edit_file(&path, |content| content[9] ^= 1);
    let store = harness.get_store();
    wait_until(|| store.read_entries(0, 1, 1).is_err() && store.count_damaged_pages() > 0);
    run_during_hang(&mut harness, &path, |harness| {
        let (start_delay, start_time) = (read_scheduling_delay(), Instant::now());
        assert_eq!(harness.get_store().advance_repair().unwrap(), RepairStep::Working);
        let duration = start_time.elapsed().saturating_sub(read_scheduling_delay() - start_delay);
        assert!(duration < Duration::from_secs(2), "the repair waits for the archive");
    });
}

#[test]
fn a_reset_of_time_continues_after_each_hang_of_the_archive() {
    let mut harness = start_with_archived_segments();
    let paths = list_segments(&harness, "/archive");
    harness.get_store().set_archive_timeout(Duration::from_millis(1));
    for path in [&paths[0], &paths[paths.len() - 1]] {
        run_during_hang(&mut harness, path, |harness| {
            let store = harness.get_store();
            wait_until(|| !store.is_archive_hung());
            wait_until(|| {
                assert!(matches!(store.restore_records(0, TEST_TIME_MS), Err(StoreError::Missing(_))));
                store.is_archive_hung()
            });
        });
    }
    wait_until(|| harness.get_store().restore_records(0, TEST_TIME_MS).is_ok());
    wait_until(|| harness.compare_reads().is_ok());
    assert_usable(&mut harness);
}

#[test]
fn a_reset_of_time_completes_with_fetched_entries_while_the_archive_hangs() {
    let mut harness = start_with_archived_segments();
    harness
        .run(&[AdvanceTime { hours: 365 * 24 }, AppendEntries { count: 10 }, Checkpoint, WaitForCheckpoint])
        .unwrap();
    harness.time_ms = TEST_TIME_MS;
    let path = list_segments(&harness, "/archive").remove(0);
    harness.get_store().set_archive_timeout(Duration::from_millis(1));
    run_during_hang(&mut harness, &path, |harness| {
        let mut fetch_count = 0;
        while let Err(error) = harness.get_store().restore_records(0, TEST_TIME_MS) {
            assert!(matches!(error, StoreError::Missing(_)), "{error}");
            let position = harness.get_store().get_restore_position().unwrap() as usize;
            let entries =
                harness.reference.entries[position..].iter().take(7).map(|entry| &entry.encoded).collect();
            harness.get_store().restore_fetched_records(&entries).unwrap();
            fetch_count += 1;
        }
        assert!(fetch_count > 0);
        harness.run(&[AppendEntries { count: 20 }, Checkpoint, WaitForCheckpoint]).unwrap();
        compare_uetrs(harness.store.as_ref().unwrap(), &harness.reference.entries).unwrap();
    });
    harness.lose_power();
    harness.restart_intact();
    harness.close();
    assert_eq!(harness.verify().unwrap().problems, [""; 0]);
}

#[test]
fn a_damaged_segment_stays_on_a_full_disk_until_its_repair_and_a_newer_one_leaves() {
    const DAMAGED_PATH: &str = "/data/history/entries-000000000000";
    let mut harness = Harness::start(2);
    add_due_segments(&mut harness);
    let peer = start_copy(&harness);
    damage_page(&harness, DAMAGED_PATH, 1);
    harness.disk.set_free_bytes(256 << 20);
    harness.options.archive_directory = Some("/archive".into());
    assert!(!harness.restart().unwrap());
    let local_paths = list_segments(&harness, ROOT);
    assert!(local_paths.len() <= 2 && local_paths[0] == DAMAGED_PATH, "{local_paths:?}");
    assert_eq!(harness.get_store().count_damaged_pages(), 1);
    repair_until_readable(&mut harness, &peer).unwrap();
    wait_until(|| {
        harness.run(&[Checkpoint, WaitForCheckpoint]).unwrap();
        !list_segments(&harness, ROOT).contains(&DAMAGED_PATH.into())
    });
    assert_usable(&mut harness);
}

/// `/cold` is a mount point without its volume, and the archive is that directory or a missing one in it.
#[test]
fn no_archive_is_created_beneath_a_mount_point_without_its_volume() {
    for archive_directory in ["/cold", "/cold/meridel"] {
        let mut harness = Harness::start(2);
        add_due_segments(&mut harness);
        let [mount_point, root, backup, restored] =
            ["/cold", ROOT, "/backup", "/restored"].map(|path| harness.disk.get_directory(path));
        copy_store(&root, &backup, &harness.options, &mut |_, _| ()).unwrap();
        mount_point.create().unwrap();
        harness.disk.set_low_on_space();
        harness.options.archive_directory = Some(archive_directory.into());
        harness.restart_intact();
        harness.close();
        let identity = Manifest::read(&root).unwrap().unwrap().0.identity;
        let archive_path = harness.options.get_archive_path(identity.bank, identity.chain_id).unwrap();
        let result = copy_changes(&backup, &restored, CopyKind::Restore, &harness.options, &mut |_, _| ());
        assert_eq!(mount_point.list().unwrap(), [""; 0]);
        let message = result.unwrap_err().to_string();
        assert!(message.contains(&format!("{} is missing", archive_path.display())), "{message}");

        harness.disk.mount_volume("/cold");
        if archive_directory != "/cold" {
            root.with_path(&archive_path).unwrap().create().unwrap();
        }
        harness.restart_intact();
        assert!(list_segments(&harness, ROOT).len() <= 2);
    }
}

/// Each run has a power loss at another operation of the opening, and the last has none.
#[test]
fn a_damaged_segment_leaves_a_full_disk_only_once_the_archive_has_an_intact_copy() {
    const NAME: &str = "entries-000000000000";
    let mut original = Harness::start(2);
    add_due_segments(&mut original);
    let local_path = format!("/data/history/{NAME}");
    let intact_content = original.disk.edit_file(&local_path, |content| content.clone());
    damage_page(&original, &local_path, 1);
    original.disk.set_low_on_space();
    original.options.archive_directory = Some("/archive".into());
    let assert_segment_stays = |harness: &mut Harness| {
        assert!(!harness.restart().unwrap());
        harness.close();
        assert!(list_segments(harness, ROOT).contains(&local_path), "the damaged segment is deleted");
    };
    assert_segment_stays(&mut original);
    let archived_path = list_segments(&original, "/archive").remove(0);
    let archive = original.disk.get_directory(archived_path.rsplit_once('/').unwrap().0);
    archive.create_file(NAME).unwrap().write(0, &intact_content[..intact_content.len() - 1]).unwrap();
    assert_segment_stays(&mut original);
    let mut other_ledger = Harness::start(5);
    add_due_segments(&mut other_ledger);
    let other_content = other_ledger.disk.edit_file(&local_path, |content| content.clone());
    assert!(other_content != intact_content);
    archive.create_file(NAME).unwrap().write(0, &other_content).unwrap();
    assert_segment_stays(&mut original);

    // Like `cp`, this syncs nothing.
    archive.create_file(NAME).unwrap().write(0, &intact_content).unwrap();
    for index in 0.. {
        let mut harness = original.fork(index as u64);
        harness.disk.replace_fault(Some((Fault::Crash, index)));
        let result = harness.restart();
        let has_crashed = harness.disk.replace_fault(None);
        harness.lose_power();
        let is_local = list_segments(&harness, ROOT).contains(&local_path);
        if !is_local {
            let archive = harness.disk.get_directory(archive.path.to_str().unwrap());
            assert!(
                archive.read_file(NAME).unwrap().as_ref() == Some(&intact_content),
                "after {index} operations"
            );
        }
        assert!(!harness.restart().unwrap());
        // The power loss may have undone the copy.
        if list_segments(&harness, ROOT).contains(&local_path) {
            harness.close();
            let archive = harness.disk.get_directory(archive.path.to_str().unwrap());
            assert!(archive.read_file(NAME).unwrap().as_ref() != Some(&intact_content));
            archive.create_file(NAME).unwrap().write(0, &intact_content).unwrap();
        }
        harness.restart_intact();
        assert!(!list_segments(&harness, ROOT).contains(&local_path), "after {index} operations");
        assert_usable(&mut harness);
        if !has_crashed {
            assert!(!result.unwrap() && !is_local && index > 3, "after {index} operations");
            break;
        }
    }
}

#[test]
fn the_store_closes_while_a_move_hangs() {
    let mut harness = Harness::start(0);
    add_due_segments(&mut harness);
    run_during_hang(&mut harness, "/data/history/entries-000000000000", |harness| {
        harness.open().unwrap();
        harness.close();
    });
    let mut harness = harness.fork(0);
    harness.restart_intact();
}
