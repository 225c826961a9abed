//! A fault at every operation of a workload, and at every operation of the recovery.

use meridel_replica::{History, TableReader, WriteAheadLog};
use meridel_types::BatchKey;
use rand::RngExt;

use super::{
    harness::{Harness, ROOT, Step::*, build_identity, draw_steps, wait_until},
    simulated_disk::{Fault, SimulatedDisk},
};
use crate::{DiskStore, file_system::FileSystem, manifest::Identity};

/// `MERIDEL_STORAGE_SEEDS` sets the length of a longer campaign.
fn get_seed_count() -> u64 {
    std::env::var("MERIDEL_STORAGE_SEEDS").map_or(4, |count| count.parse().unwrap())
}

/// Injects `fault` at each operation in turn, and passes the harness and the workload's result on.
fn inject_everywhere(fault: Fault, mut check: impl FnMut(&mut Harness, bool)) {
    for seed in 0..get_seed_count() {
        let mut steps = draw_steps(seed, 60);
        steps.extend([WaitForSync, Checkpoint, WaitForCheckpoint]);
        let initial = Harness::create(seed);
        for index in 0.. {
            let mut harness = initial.fork(seed << 32 | index as u64);
            harness.restart().unwrap();
            harness.disk.replace_fault(Some((fault, index)));
            let has_failed = harness.run(&steps).is_err();
            if has_failed {
                assert_failure_is_sticky(&mut harness);
            }
            harness.close();
            assert!(harness.get_failures().len() == 1 || !has_failed);
            if !harness.disk.replace_fault(None) {
                assert!(index > 20, "the workload has only {index} operations");
                break;
            }
            check(&mut harness, has_failed);
        }
    }
}

fn assert_failure_is_sticky(harness: &mut Harness) {
    let store = harness.get_store();
    let error = store.request_sync().unwrap_err().to_string();
    assert!(error.starts_with("cannot ") && error.contains(ROOT), "{error}");
    assert_eq!(store.append_record(vec![1]).unwrap_err().to_string(), error);
    assert_eq!(store.append_entries(&[]).unwrap_err().to_string(), error);
    assert_eq!(store.find_batch_record(&BatchKey([0; 16])).unwrap_err().to_string(), error);
}

/// Checks that the store recovers, and that what it writes next survives a power loss too.
fn recover_and_continue(harness: &mut Harness) {
    harness.restart_intact();
    let list_segments =
        |disk: &SimulatedDisk| disk.get_directory("/data/log").list_numbers("segment").unwrap();
    let durable = harness.disk.fork();
    durable.lose_power(&mut harness.random, 0.0);
    assert_eq!(list_segments(&durable), list_segments(&harness.disk), "a usable segment is not durable");
    let steps = draw_steps(harness.random.random(), harness.random.random_range(0..15));
    let fault_index = harness.random.random_range(0..30);
    harness.disk.replace_fault(Some((Fault::Crash, fault_index)));
    let _ = harness.run(&steps);
    harness.lose_power();
    harness.disk.replace_fault(None);
    harness.restart_intact();
    assert_eq!(harness.verify().unwrap().problems, Vec::<String>::new());
}

#[test]
fn power_loss_at_every_operation_loses_nothing_confirmed() {
    inject_everywhere(Fault::Crash, |harness, _| {
        harness.lose_power();
        recover_and_continue(harness);
    });
}

#[test]
fn kill_at_every_operation_and_a_later_power_loss_lose_nothing_confirmed() {
    inject_everywhere(Fault::Crash, |harness, _| recover_and_continue(harness));
}

#[test]
fn power_loss_during_recovery_loses_nothing_confirmed() {
    inject_everywhere(Fault::Crash, |harness, _| {
        harness.lose_power();
        for index in 0.. {
            harness.disk.replace_fault(Some((Fault::Crash, index)));
            if harness.open().is_ok() {
                break;
            }
            harness.lose_power();
        }
        harness.close();
        harness.disk.replace_fault(None);
        harness.restart_intact();
    });
}

#[test]
fn full_disk_and_failed_sync_stop_the_store_and_lose_nothing_confirmed() {
    for fault in [Fault::FullDisk, Fault::FailedSync] {
        let mut failure_count = 0;
        inject_everywhere(fault, |harness, has_failed| {
            failure_count += usize::from(has_failed);
            recover_and_continue(harness);
        });
        assert!(failure_count > 40, "{fault:?} stopped the store only {failure_count} times");
    }
}

#[test]
fn an_archive_directory_that_a_killed_process_created_is_made_durable() {
    let mut harness = Harness::create(0);
    let Identity { bank, chain_id, .. } = build_identity();
    harness.disk.create_directory(&harness.options.get_archive_path(bank, chain_id).unwrap()).unwrap();
    harness.restart_intact();
    harness.get_store().wait_for_archiver();
    harness.run(&[AppendEntries { count: 200 }, Checkpoint, WaitForCheckpoint]).unwrap();
    wait_until(|| harness.disk.list_files("/archive").len() > 3);
    harness.run(&[Checkpoint, WaitForCheckpoint]).unwrap();
    harness.close();
    harness.disk.get_directory("/data/history").sync().unwrap();
    harness.disk.lose_power(&mut harness.random, 0.0);
    harness.restart_intact();
}

#[test]
fn interrupted_creation_opens_as_lost_data_and_can_be_repeated() {
    for index in 0.. {
        let mut harness = Harness::create(index as u64);
        harness.disk = SimulatedDisk::default();
        harness.disk.replace_fault(Some((Fault::Crash, index)));
        let root = harness.disk.get_directory(ROOT);
        let is_created = DiskStore::create_in(&root, build_identity()).is_ok();
        harness.lose_power();
        harness.disk.replace_fault(None);
        let has_manifest = root.list().unwrap().contains(&"manifest".into());
        assert_eq!(harness.fork(0).restart().unwrap(), !has_manifest);
        assert_eq!(DiskStore::create_in(&root, build_identity()).is_ok(), !has_manifest);
        harness.restart_intact();
        if is_created {
            assert!(has_manifest);
            break;
        }
    }
}
