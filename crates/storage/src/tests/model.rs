//! The store against the reference, without faults other than restarts.

use meridel_replica::{Checkpoint, History, WriteAheadLog};
use meridel_types::merkle::ProofSource;
use proptest::{prelude::*, test_runner::RngSeed};

use super::harness::{Harness, ROOT, Step, Step::*, wait_until};

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        4 => prop_oneof![0..600_usize, 0..5000_usize, 0..50_000_usize].prop_map(|length| AppendRecord { length }),
        2 => Just(RequestSync),
        2 => Just(WaitForSync),
        5 => (0..60_usize).prop_map(|count| AppendEntries { count }),
        1 => Just(AppendLink),
        2 => (0..100_u64).prop_map(|hours| AdvanceTime { hours }),
        3 => Just(Checkpoint),
        2 => Just(WaitForCheckpoint),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn store_matches_the_reference(
        seed: u64,
        sessions in prop::collection::vec((prop::collection::vec(generate_step(), 0..50), any::<bool>()), 1..4),
    ) {
        let mut harness = Harness::start(seed);
        for (steps, loses_power) in sessions {
            harness.run(&steps).unwrap();
            harness.compare_reads().unwrap();
            if loses_power {
                harness.lose_power();
            }
            harness.restart_intact();
        }
        prop_assert_eq!(harness.verify().unwrap().problems, Vec::<String>::new());
    }
}

fn get_byte_count(harness: &Harness, directory: &str) -> usize {
    harness.disk.list_files(&format!("{ROOT}{directory}")).iter().map(|file| file.1).sum()
}

#[test]
fn no_method_waits_for_a_stalled_disk() {
    let mut harness = Harness::start(0);
    harness.disk.set_stalled(true);
    let steps =
        [AppendRecord { length: 40_000 }, RequestSync, AppendEntries { count: 300 }, AppendLink, Checkpoint];
    harness.run(&steps.repeat(3)).unwrap();
    harness.compare_reads().unwrap();
    harness.run(&[AppendRecord { length: 40_000 }]).unwrap();
    let is_due_during_checkpoint = harness.get_store().is_checkpoint_due();
    harness.disk.set_stalled(false);
    assert!(!is_due_during_checkpoint);
    harness.run(&[WaitForCheckpoint]).unwrap();
    assert!(harness.get_store().is_checkpoint_due());
    harness.restart_intact();
}

#[test]
fn growth_of_the_history_alone_makes_a_checkpoint_due() {
    let mut harness = Harness::start(0);
    assert!(!harness.get_store().is_checkpoint_due());
    harness.run(&[AppendEntries { count: 300 }]).unwrap();
    assert!(harness.get_store().is_checkpoint_due());
}

#[test]
fn empty_blocks_leave_nothing_permanent() {
    let mut harness = Harness::start(0);
    for _ in 0..1000 {
        harness.run(&[AppendRecord { length: 2000 }, WaitForSync]).unwrap();
        if harness.get_store().is_checkpoint_due() {
            harness.run(&[Checkpoint, WaitForCheckpoint]).unwrap();
        }
    }
    harness.close();
    assert_eq!(get_byte_count(&harness, "/history") + get_byte_count(&harness, "/duplicates"), 0);
    assert!(get_byte_count(&harness, "") < 256 << 10, "4 MB were logged");
}

#[test]
fn runs_are_merged_and_dead_records_are_deleted() {
    let mut harness = Harness::start(0);
    let flush = [AppendEntries { count: 10 }, Checkpoint, WaitForCheckpoint];
    harness.run(&flush.repeat(100)).unwrap();
    wait_until(|| {
        harness.run(&flush[1..]).unwrap();
        harness.disk.list_files("/data/duplicates").len() <= 12
    });
    harness.compare_reads().unwrap();
    assert!(get_byte_count(&harness, "/duplicates") > 40_000);
    harness.run(&[AdvanceTime { hours: 7 * 24 }, AppendEntries { count: 1 }]).unwrap();
    wait_until(|| {
        harness.run(&flush[1..]).unwrap();
        get_byte_count(&harness, "/duplicates") < 1000
    });
    harness.compare_reads().unwrap();
}

#[test]
fn archived_segments_serve_reads_and_a_missing_archive_is_refused() {
    let mut harness = Harness::start(0);
    harness.get_store().wait_for_archiver();
    harness.run(&[AppendEntries { count: 500 }, Checkpoint, WaitForCheckpoint]).unwrap();
    let count_local = |harness: &Harness| {
        harness.disk.list_files("/data/history").iter().filter(|file| file.0.contains("entries-")).count()
    };
    wait_until(|| count_local(&harness) <= 2);
    assert!(harness.disk.list_files("/archive").len() > 10);
    harness.compare_reads().unwrap();
    for archive_directory in [None, Some("/unmounted".into())] {
        let original = std::mem::replace(&mut harness.options.archive_directory, archive_directory);
        let error = harness.open().unwrap_err().to_string();
        assert!(
            error.contains("entries-000000000000 is missing") && error.contains("restore the file"),
            "{error}"
        );
        harness.options.archive_directory = original;
    }
    harness.restart_intact();
}

#[test]
fn invalid_requests_are_refused_and_the_store_stays_usable() {
    let mut harness = Harness::start(0);
    harness.run(&[AppendEntries { count: 5 }]).unwrap();
    let store = harness.get_store();
    assert!(
        store
            .append_record(vec![0; (16 << 20) + 1])
            .unwrap_err()
            .to_string()
            .contains("the limit is 16777216")
    );
    assert!(store.write_checkpoint(Checkpoint { ledger_size: 4, epoch: 0, state: Vec::new() }).is_err());
    for (start, end) in [(2, 2), (3, 2), (4, 6), (0, u64::MAX), (u64::MAX, u64::MAX)] {
        assert!(store.read_entries(start, end, 1).is_err(), "{start}..{end}");
    }
    for (level, index) in [(0, 5), (2, 1), (3, 0), (64, 0), (u32::MAX, u64::MAX)] {
        assert!(store.get_subtree_hash(level, index).is_err(), "level {level}, index {index}");
    }
    assert!(store.read_epoch_link(u64::MAX).is_err());
    harness.run(&[Checkpoint, WaitForCheckpoint]).unwrap();
    harness.restart_intact();
}

#[test]
fn sealed_segments_do_not_depend_on_when_checkpoints_were_written() {
    let (mut first, mut second) = (Harness::start(2), Harness::start(3));
    first.run(&[AppendEntries { count: 200 }, AppendLink, Checkpoint].repeat(16)).unwrap();
    second.get_store().append_entries(&first.reference.entries).unwrap();
    second.reference.entries = first.reference.entries.clone();
    second.run(&[Checkpoint]).unwrap();
    first.close();
    second.close();
    let files = second.disk.list_files("/data/history");
    assert!(files.len() > 100);
    for (path, _) in files {
        let read_file = |harness: &Harness| harness.disk.edit_file(&path, |content| content.clone());
        assert!(read_file(&first) == read_file(&second), "{path} differs");
    }
}
