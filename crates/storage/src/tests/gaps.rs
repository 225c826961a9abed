//! A history with a gap: reads, the fill, the merge of its parts, and a crash at every operation.

use meridel_replica::{Checkpoint, History, StoreError, StoredRange, TableReader, WriteAheadLog};
use meridel_types::{
    ExecutedEntry,
    merkle::{ProofSource, Tree},
};

use super::{
    harness::{Harness, ROOT, Step, compare_uetrs, wait_until},
    repair::read_bytes,
    simulated_disk::Fault,
};
use crate::{DiskStore, verify::verify_directory};

/// Returns a closed store with a complete history, of which the first `old_count` entries are
/// before the duplicate window.
fn build_source(old_count: usize, new_count: usize) -> Harness {
    let mut source = Harness::start(3);
    let steps = [
        Step::AppendEntries { count: old_count },
        Step::AdvanceTime { hours: 200 },
        Step::AppendEntries { count: new_count },
        Step::Checkpoint,
        Step::WaitForCheckpoint,
    ];
    source.run(&steps).unwrap();
    source.close();
    source
}

fn build_tree(entries: &[ExecutedEntry]) -> Tree {
    entries.iter().map(|entry| entry.leaf_hash).collect()
}

fn write_checkpoint(store: &mut DiskStore, size: usize) -> Result<(), StoreError> {
    store.write_checkpoint(Checkpoint { ledger_size: size as u64, epoch: 0, state: Vec::new() })?;
    wait_until(|| !store.is_checkpoint_in_progress());
    Ok(())
}

/// Checks every entry, proof and record that a store with the first `size` entries must serve.
pub fn compare_served_reads(store: &DiskStore, entries: &[ExecutedEntry], size: usize) {
    let (tree, end) = (build_tree(entries), size as u64);
    let gap = store.get_history_gap().unwrap_or_default();
    for position in gap.end..end {
        assert_eq!(
            store.build_inclusion_path(position, end).ok(),
            tree.build_inclusion_path(position, end).ok()
        );
        assert_eq!(
            store.build_consistency_proof(position, end).ok(),
            tree.build_consistency_proof(position, end).ok()
        );
        assert_eq!(store.build_frontier(position).ok(), tree.build_frontier(position).ok());
    }
    if gap.end < end {
        let expected = entries[gap.end as usize..size].iter().map(|executed| &executed.entry);
        assert!(store.read_entries(gap.end, end, usize::MAX).unwrap().iter().eq(expected));
    }
}

fn compare_reads(store: &DiskStore, entries: &[ExecutedEntry], size: usize) {
    compare_served_reads(store, entries, size);
    let gap = store.get_history_gap().unwrap_or_default();
    assert!(gap.clone().all(|position| store.read_entries(position, position + 1, 1).is_err()));
}

/// Takes a store with `size` entries to all of `entries`, in small steps. It skips `skipped` if it
/// has not yet, and fills the gap while it appends.
fn complete_history(
    store: &mut DiskStore,
    entries: &[ExecutedEntry],
    skipped: &std::ops::Range<usize>,
    mut size: usize,
    mut check: impl FnMut(&DiskStore, usize),
) -> Result<(), StoreError> {
    if size == 0 {
        store.append_entries(&entries[..skipped.start])?;
        let Ok(frontier) = build_tree(entries).build_frontier(skipped.end as u64);
        store.skip_history(&frontier)?;
        assert!(!store.can_skip_history());
        size = skipped.end;
    }
    while size < entries.len() || store.get_history_gap().is_some() {
        write_checkpoint(store, size)?;
        check(store, size);
        let end = entries.len().min(size + 30);
        store.append_entries(&entries[size..end])?;
        size = end;
        let gap = store.get_history_gap().unwrap_or_default();
        let filling = entries[gap.start as usize..gap.end as usize].iter().take(40);
        store.fill_history_gap(&filling.map(|executed| executed.entry.clone()).collect::<Vec<_>>())?;
    }
    for _ in entries {
        store.append_entries(&[])?;
    }
    write_checkpoint(store, size)
}

pub fn read_history_files(harness: &Harness) -> Vec<(String, Vec<u8>)> {
    let read_file =
        |(path, _): (String, usize)| (path.clone(), harness.disk.edit_file(&path, |bytes| bytes.clone()));
    harness.disk.list_files("/data/history").into_iter().map(read_file).collect()
}

#[test]
fn filled_history_equals_one_that_never_had_a_gap() {
    for skipped in [0..1, 0..64, 5..77, 33..47, 16..131] {
        let source = build_source(skipped.end, 200);
        let (entries, mut harness) = (&source.reference.entries, Harness::start(3));
        let check = |store: &DiskStore, size| compare_reads(store, entries, size);
        complete_history(harness.get_store(), entries, &skipped, 0, check).unwrap();
        harness.close();
        assert!(
            read_history_files(&harness) == read_history_files(&source),
            "the files differ for gap {skipped:?}"
        );
        harness.open().unwrap();
        harness.reference = source.reference.clone();
        harness.compare_reads().unwrap();
        assert!(harness.get_store().can_skip_history());
    }
}

#[test]
fn power_loss_at_every_operation_keeps_a_consistent_gap() {
    let (source, skipped, initial) = (build_source(93, 130), 7..93, Harness::create(3));
    let (entries, mut gap_count) = (&source.reference.entries, 0);
    for index in 0.. {
        let mut harness = initial.fork(index as u64);
        harness.open().unwrap();
        harness.disk.replace_fault(Some((Fault::Crash, index)));
        _ = complete_history(harness.get_store(), entries, &skipped, 0, |_, _| ());
        harness.lose_power();
        if !harness.disk.replace_fault(None) {
            break;
        }
        let recovered = harness.open().unwrap();
        assert!(!recovered.has_lost_data);
        assert_eq!(harness.verify().unwrap().problems, Vec::<String>::new());
        let size = recovered.checkpoint.map_or(0, |checkpoint| checkpoint.ledger_size as usize);
        gap_count += usize::from(harness.get_store().get_history_gap().is_some());
        compare_reads(harness.get_store(), entries, size);
        complete_history(harness.get_store(), entries, &skipped, size, |_, _| ()).unwrap();
        harness.reference = source.reference.clone();
        harness.compare_reads().unwrap();
    }
    assert!(gap_count > 10, "only {gap_count} restarts had a gap");
}

#[test]
fn damaged_duplicate_table_is_rebuilt_from_the_entries_after_the_gap() {
    let (source, mut harness) = (build_source(50, 100), Harness::start(3));
    let entries = &source.reference.entries;
    let Ok(frontier) = build_tree(entries).build_frontier(49);
    harness.get_store().skip_history(&frontier).unwrap();
    harness.get_store().append_entries(&entries[49..]).unwrap();
    write_checkpoint(harness.get_store(), 150).unwrap();
    harness.close();
    let (path, _) = harness.disk.list_files("/data/duplicates").remove(0);
    harness.disk.edit_file(&path, Vec::clear);
    assert!(!harness.open().unwrap().has_lost_data);
    assert_eq!(harness.get_store().get_history_gap(), Some(0..49));
    assert_eq!(harness.verify().unwrap().problems, Vec::<String>::new());
    let (key, record) = entries[50].index_updates[0].unwrap();
    assert_eq!(
        harness.get_store().find_batch_record(&key).unwrap().map(|found| found.position),
        Some(record.position)
    );
    compare_uetrs(harness.get_store(), entries).unwrap();
}

#[test]
fn a_verification_survives_the_deletion_of_the_suffix() {
    let source = build_source(64, 200);
    let (entries, mut harness) = (&source.reference.entries, Harness::start(3));
    let (root, options) = (harness.disk.get_directory(ROOT), harness.options.clone());
    let (store, Ok(frontier)) = (harness.get_store(), build_tree(entries).build_frontier(64));
    store.skip_history(&frontier).unwrap();
    store.append_entries(&entries[64..]).unwrap();
    write_checkpoint(store, entries.len()).unwrap();
    let mut absorb_suffix =
        |_, _| complete_history(store, entries, &(0..64), entries.len(), |_, _| ()).unwrap();
    assert_eq!(verify_directory(&root, &options, &mut absorb_suffix).unwrap().problems, [""; 0]);
    assert!(harness.disk.list_files(ROOT).iter().all(|(path, _)| !path.contains("suffix")));
}

#[test]
fn a_store_with_a_closed_gap_serves_the_bytes_that_span_its_two_parts() {
    let mut source = build_source(64, 200);
    source.open().unwrap();
    let (entries, mut harness) = (&source.reference.entries, Harness::start(3));
    let (store, Ok(frontier)) = (harness.get_store(), build_tree(entries).build_frontier(64));
    store.skip_history(&frontier).unwrap();
    store.append_entries(&entries[64..]).unwrap();
    store
        .fill_history_gap(&Vec::from_iter(entries[..64].iter().map(|executed| executed.entry.clone())))
        .unwrap();
    // Each append absorbs a part of the suffix.
    for _ in 0..3 {
        for (position, offset) in [(50, 7), (63, 9000), (64, 0), (263, 0), (63, u64::MAX)] {
            let range = StoredRange { position, offset, length: 30_000 };
            assert!(store.read_stored_bytes(range).unwrap() == read_bytes(&source, range), "{range:?}");
        }
        store.append_entries(&[]).unwrap();
    }
}
