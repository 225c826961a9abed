//! Backups, restored after a power loss.

use std::{fs, path::Path};

use super::harness::{Harness, ROOT, Step::*, draw_steps};
use crate::{
    BackupSummary, StoreOptions,
    backup::{CopyKind, copy_changes, copy_store},
    error::Result,
    file_system::{Directory, FileSystem},
    manifest::Manifest,
    verify_store,
};

pub fn create_backup(harness: &Harness) -> Result<u64> {
    let (root, output) = (harness.disk.get_directory(ROOT), harness.disk.get_directory("/backup"));
    Ok(copy_store(&root, &output, &harness.options, &mut |_, _| ())?.ledger_size)
}

fn list_run_names(harness: &Harness) -> Vec<String> {
    let (manifest, _) = Manifest::read(&harness.disk.get_directory(ROOT)).unwrap().unwrap();
    manifest.get_runs().iter().map(|info| info.format_name()).collect()
}

#[test]
fn a_verification_that_meets_a_damaged_run_names_a_remedy_that_works() {
    let mut harness = Harness::start(2);
    harness.run(&[AppendEntries { count: 300 }, Checkpoint, WaitForCheckpoint]).unwrap();
    harness.close();
    let (path, length) = harness.disk.list_files("/data/duplicates").remove(0);
    harness.disk.edit_file(&path, |content| content[length - 1] ^= 1);
    let message = harness.verify().unwrap().problems.concat();
    assert!(message.contains(&path) && message.contains("unless that file is in a backup"), "{message}");
    harness.disk.remove(Path::new(&path)).unwrap();
    harness.restart_intact();
    assert_eq!(harness.verify().unwrap().problems, Vec::<String>::new());
    assert_eq!(create_backup(&harness).unwrap(), 300);
}

#[test]
fn a_backup_and_a_verification_refuse_the_links_of_another_ledger() {
    // Equal draws give links of equal lengths.
    let [mut harness, other] = [0, 1].map(|hours| {
        let mut harness = Harness::start(2);
        harness.run(&[AdvanceTime { hours }, AppendEntries { count: 40 }]).unwrap();
        harness.run(&[AppendLink; 4]).unwrap();
        append_entries(&mut harness, 1);
        harness.close();
        harness
    });
    let path = "/data/history/links-000000000000";
    harness.disk.edit_file(path, |content| *content = other.disk.edit_file(path, |content| content.clone()));
    for message in
        [create_backup(&harness).unwrap_err().to_string(), harness.verify().unwrap().problems.concat()]
    {
        assert!(message.contains("links-000000000000 is of another ledger"), "{message}");
    }
    harness.disk.remove(Path::new(path)).unwrap();
    harness.restart_intact();
    assert_eq!(create_backup(&harness).unwrap(), 41);
}

/// A state sync stores the links before their entries.
#[test]
fn a_link_beyond_the_history_is_no_damage() {
    let mut harness = Harness::start(2);
    append_entries(&mut harness, 40);
    harness.reference.entries.extend_from_within(..10);
    harness.run(&[AppendLink]).unwrap();
    harness.reference.entries.truncate(40);
    append_entries(&mut harness, 1);
    assert_eq!(harness.verify().unwrap().problems, Vec::<String>::new());
    assert_eq!(create_backup(&harness).unwrap(), 41);
}

#[test]
fn a_backup_rebuilds_a_table_with_a_damaged_run() {
    for seed in 0..8 {
        let mut harness = Harness::start(seed);
        for hours in [200, 30, 30] {
            harness.run(&[AdvanceTime { hours }]).unwrap();
            append_entries(&mut harness, 150);
        }
        harness.close();
        let run_names = list_run_names(&harness);
        let path = format!("{ROOT}/duplicates/{}", run_names[seed as usize % run_names.len()]);
        match seed % 3 {
            0 => harness.disk.edit_file(&path, |content| *content.last_mut().unwrap() ^= 1),
            1 => harness.disk.edit_file(&path, |content| content.truncate(10)),
            _ => harness.disk.remove(Path::new(&path)).unwrap(),
        }
        assert_eq!(create_backup(&harness).unwrap(), 450);
        assert!(harness.verify().unwrap().problems.concat().contains("run-"), "the source has changed");
        harness.lose_power();
        harness.disk.rename(Path::new("/backup"), Path::new(ROOT)).unwrap();
        harness.options.archive_directory = None;
        assert_eq!(harness.verify().unwrap().problems, Vec::<String>::new());
        assert!(harness.restart().unwrap());
        harness.compare_reads().unwrap();
    }
}

#[test]
fn an_incremental_backup_with_a_damaged_run_keeps_the_previous_one_intact() {
    let (mut harness, directory) = (Harness::start(2), tempfile::tempdir().unwrap());
    append_entries(&mut harness, 200);
    let [first, second, third] = ["first", "second", "third"].map(|name| directory.path().join(name));
    write_backup(&harness, &first, None).unwrap();
    // The run before it is linked before the damage is found.
    harness.disk.edit_file("/data/duplicates/run-000000000001", |content| *content.last_mut().unwrap() ^= 1);
    write_backup(&harness, &second, Some(&first)).unwrap();
    write_backup(&harness, &third, Some(&second)).unwrap();
    for backup in [&first, &second, &third] {
        assert_eq!(list_problems(backup), Vec::<String>::new());
    }
    check_restore(&mut harness, &third);
}

#[test]
fn a_backup_of_an_open_store_has_every_synced_record_and_needs_no_archive() {
    for seed in 0..24 {
        let mut harness = Harness::start(seed);
        harness.run(&draw_steps(seed, 5 * seed as usize)).unwrap();
        harness.run(&[WaitForSync]).unwrap();
        let ledger_size = create_backup(&harness).unwrap();
        assert!(create_backup(&harness).unwrap_err().to_string().contains("is not empty"));
        harness.lose_power();
        harness.disk.rename(Path::new("/backup"), Path::new(ROOT)).unwrap();
        harness.options.archive_directory = None;
        assert_eq!(harness.verify().unwrap().problems, Vec::<String>::new());
        let record_count = harness.reference.records.len();
        assert!(harness.restart().unwrap());
        assert_eq!(
            (harness.reference.records.len(), harness.reference.entries.len() as u64),
            (record_count, ledger_size)
        );
        harness.compare_reads().unwrap();
    }
}

#[test]
fn a_backup_of_damaged_data_fails_and_leaves_no_store() {
    let mut original = Harness::start(2);
    original
        .run(&[AppendEntries { count: 600 }, Checkpoint, WaitForCheckpoint, AppendRecord { length: 9 }])
        .unwrap();
    original.close();
    for path in
        ["history/entries-000000000000", "history/entry-offsets-000000000000", "log/segment-000000000001"]
    {
        let harness = original.fork(0);
        harness.disk.edit_file(&format!("{ROOT}/{path}"), |content| content[100] ^= 1);
        assert!(create_backup(&harness).unwrap_err().to_string().contains("wrong checksum"), "{path}");
        assert!(harness.disk.list_files("/backup").iter().all(|file| file.0 != "/backup/manifest"));
    }
}

#[test]
fn a_failed_backup_removes_only_its_own_files() {
    let mut harness = Harness::start(2);
    append_entries(&mut harness, 600);
    harness.disk.edit_file("/data/history/entry-offsets-000000000000", |content| content[100] ^= 1);
    let (root, output) = (harness.disk.get_directory(ROOT), harness.disk.get_directory("/backup"));
    copy_store(&root, &output, &harness.options, &mut |_, _| drop(output.create_file("other"))).unwrap_err();
    assert_eq!(output.list().unwrap(), ["other"]);
}

#[test]
fn a_backup_that_fails_at_its_manifest_removes_its_runs_and_its_log() {
    let (mut harness, directory) = (Harness::start(2), tempfile::tempdir().unwrap());
    append_entries(&mut harness, 100);
    let (root, output) =
        (harness.disk.get_directory(ROOT), Directory::from_os_path(directory.path()).unwrap());
    // No file can be renamed to the path of a directory.
    let mut block_manifest = |_, _| fs::create_dir_all(directory.path().join("manifest")).unwrap();
    let error = copy_store(&root, &output, &harness.options, &mut block_manifest).unwrap_err();
    assert!(error.to_string().contains("os error 21"), "{error}");
    assert_eq!(output.list().unwrap(), ["manifest"]);
}

/// Hard links need a real file system, so only the source is simulated.
fn write_backup(
    harness: &Harness,
    output: &Path,
    previous_directory: Option<&Path>,
) -> Result<BackupSummary> {
    let (root, output) = (harness.disk.get_directory(ROOT), Directory::from_os_path(output)?);
    copy_changes(&root, &output, CopyKind::Backup { previous_directory }, &harness.options, &mut |_, _| ())
}

fn list_problems(backup: &Path) -> Vec<String> {
    verify_store(backup, &StoreOptions::default(), |_, _| ()).unwrap().problems
}

/// Replaces the harness's store with `backup`, and compares every read with the reference.
fn check_restore(harness: &mut Harness, backup: &Path) {
    let (source, output) =
        (Directory::from_os_path(backup).unwrap(), harness.disk.get_directory("/restored"));
    let summary = copy_store(&source, &output, &StoreOptions::default(), &mut |_, _| ()).unwrap();
    harness.lose_power();
    harness.disk.rename(Path::new("/restored"), Path::new(ROOT)).unwrap();
    harness.options.archive_directory = None;
    let record_count = harness.reference.records.len();
    assert!(harness.restart().unwrap());
    assert_eq!(
        (harness.reference.records.len(), harness.reference.entries.len() as u64),
        (record_count, summary.ledger_size)
    );
    harness.compare_reads().unwrap();
}

fn append_entries(harness: &mut Harness, count: usize) {
    harness.run(&[AppendEntries { count }, Checkpoint, WaitForCheckpoint, WaitForSync]).unwrap();
}

#[test]
fn the_last_of_several_incremental_backups_restores_after_the_others_are_deleted() {
    for seed in 0..6 {
        let (mut harness, directory) = (Harness::start(seed), tempfile::tempdir().unwrap());
        let get_path = |generation: u64| directory.path().join(generation.to_string());
        append_entries(&mut harness, 200);
        assert_eq!(write_backup(&harness, &get_path(0), None).unwrap().reused_byte_count, 0);
        for generation in 1..4 {
            harness.run(&draw_steps(4 * seed + generation, 20)).unwrap();
            harness.run(&[WaitForCheckpoint, WaitForSync]).unwrap();
            let previous = get_path(generation - 1);
            let summary = write_backup(&harness, &get_path(generation), Some(&previous)).unwrap();
            assert!(summary.reused_byte_count > 0);
            assert_eq!(list_problems(&previous), Vec::<String>::new());
            fs::remove_dir_all(previous).unwrap();
        }
        assert_eq!(list_problems(&get_path(3)), Vec::<String>::new());
        check_restore(&mut harness, &get_path(3));
    }
}

#[test]
fn an_incremental_backup_replaces_damaged_files_of_the_previous_one() {
    let (mut harness, directory) = (Harness::start(2), tempfile::tempdir().unwrap());
    append_entries(&mut harness, 200);
    let flip_bit: fn(&Path) = |path| {
        let mut content = fs::read(path).unwrap();
        content[100] ^= 1;
        fs::write(path, content).unwrap();
    };
    let cases = [
        ("history/entries-000000000000", flip_bit),
        ("history/entries-000000000000", |path| fs::write(path, "short").unwrap()),
        ("history/entries-000000000000", |path| fs::remove_file(path).unwrap()),
        ("duplicates/run-000000000000", flip_bit),
    ];
    for (index, (name, damage_file)) in cases.into_iter().enumerate() {
        let [full, intact, repaired] =
            ["full", "intact", "repaired"].map(|name| directory.path().join(format!("{name}-{index}")));
        write_backup(&harness, &full, None).unwrap();
        let intact_bytes = write_backup(&harness, &intact, Some(&full)).unwrap().reused_byte_count;
        damage_file(&full.join(name));
        let reused_bytes = write_backup(&harness, &repaired, Some(&full)).unwrap().reused_byte_count;
        assert!((1..intact_bytes).contains(&reused_bytes), "{name}");
        assert_eq!(list_problems(&repaired), Vec::<String>::new());
    }
}

/// Two test clusters can share a genesis, and thus the names and sizes of their files.
#[test]
fn an_incremental_backup_reuses_nothing_of_another_history() {
    let (mut original, directory) = (Harness::start(2), tempfile::tempdir().unwrap());
    original.close();
    let mut forks = [1, 2].map(|seed| original.fork(seed));
    for fork in &mut forks {
        fork.restart().unwrap();
        append_entries(fork, 200);
    }
    let [first, second] = ["first", "second"].map(|name| directory.path().join(name));
    write_backup(&forks[0], &first, None).unwrap();
    assert_eq!(write_backup(&forks[1], &second, Some(&first)).unwrap().reused_byte_count, 0);
    check_restore(&mut forks[1], &second);
}
