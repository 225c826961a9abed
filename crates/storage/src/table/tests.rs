//! Runs that span several steps and blocks, which the workloads of `crate::tests` are too small for.

use std::sync::Arc;

use meridel_types::{BankId, TableKeyHasher, Uetr};

use super::{
    Key, UETR_RECORD_BYTES, encode_record,
    lookup::{IndexedRun, apply_filters, load_filters, visit_newest_records, visit_records},
    merge::merge_runs,
    run::{Kind, Run, RunBuilder, get_end_day},
    summary::OpenSummary,
};
use crate::file_system::Directory;

/// The UETRs differ only in their highest bits, so they would collide under a multiplicative hash.
fn derive_keys(numbers: std::ops::Range<u128>) -> Vec<Key> {
    let (hasher, debtor) = (TableKeyHasher::new(&[7; 16]), BankId::from_devnet_index(0));
    numbers.map(|number| hasher.derive_uetr_key(debtor, Uetr((number << 100).to_le_bytes()))).collect()
}

fn build_run(directory: &Directory, id: u64, mut keys: Vec<Key>, end_day: u32) -> Arc<Run> {
    let mut builder = RunBuilder::new(directory, id, Kind::Uetr, keys.len() as u64).unwrap();
    keys.sort_unstable();
    for key in keys {
        builder.push(&encode_record::<UETR_RECORD_BYTES>(key, end_day)).unwrap();
    }
    Arc::new(builder.finish().unwrap())
}

fn find_end_days(runs: &[IndexedRun], keys: &[Key]) -> Vec<u32> {
    let mut end_days = vec![0; keys.len()];
    visit_records(&Vec::from_iter(runs), keys, |index, record| end_days[index] = get_end_day(record))
        .unwrap();
    // A visit follows each read that finds a record, so one visit for each key shows that no older run was read.
    let mut newest_days = vec![0; keys.len()];
    visit_newest_records(&Vec::from_iter(runs), keys, |index, record| {
        assert_eq!(std::mem::replace(&mut newest_days[index], get_end_day(record)), 0)
    })
    .unwrap();
    assert!(newest_days == end_days, "the newest records are not the last ones");
    end_days
}

#[test]
fn lookups_are_exact_before_and_after_a_merge_with_any_filter_memory() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = Directory::from_os_path(temporary.path()).unwrap();
    let ranges = [(0..70_000, 10), (50_000..120_000, 12), (110_000..110_001, 13)];
    let runs: Vec<_> = (0..)
        .zip(ranges)
        .map(|(id, (numbers, end_day))| build_run(&directory, id, derive_keys(numbers), end_day))
        .collect();
    let output = RunBuilder::new(&directory, 3, Kind::Uetr, 140_001).unwrap();
    let merged = [Arc::new(merge_runs(&runs, output, 10, |_| Ok(())).unwrap())];
    assert_eq!(merged[0].info.record_count, 70_000);
    let keys = derive_keys(0..130_000);
    for (runs, first_end_day) in [(&runs[..], 10), (&merged, 0)] {
        let counts = [(first_end_day, 50_000), (12, 60_000), (13, 1), (12, 9_999), (0, 10_000)];
        let expected = counts.map(|(end_day, count)| vec![end_day; count]).concat();
        for max_bytes in [0, 200_000, u64::MAX] {
            let indexed = load_filters(runs, &[], max_bytes).unwrap();
            let resident = indexed.iter().filter(|indexed| indexed.filter.is_some());
            assert!(resident.map(|indexed| indexed.run.info.get_filter_bytes()).sum::<u64>() <= max_bytes);
            assert!(find_end_days(&indexed, &keys) == expected, "the answers differ with {max_bytes} bytes");
        }
    }
}

#[test]
fn lookups_and_merges_are_exact_across_groups_of_any_run_count() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = Directory::from_os_path(temporary.path()).unwrap();
    let (mut summary, mut runs, mut expected) = (OpenSummary::default(), Vec::new(), vec![0; 8000]);
    let keys = derive_keys(0..8000);
    for index in 0..18 {
        // Each run overlaps the one before, and the eighth outgrows its summary.
        let (range, end_day) =
            (300 * index..300 * index + if index == 7 { 2000 } else { 400 }, index as u32 + 1);
        let mut run = build_run(&directory, index as u64, keys[range.clone()].to_vec(), end_day);
        Arc::get_mut(&mut run).unwrap().summary = summary.add_run(&keys[range.clone()], 0, 0).unwrap();
        runs.push(run);
        expected[range].fill(end_day);
        let capacity = runs.iter().map(|run| run.info.record_count).sum();
        let output = RunBuilder::new(&directory, 100 + index as u64, Kind::Uetr, capacity).unwrap();
        let merged = [Arc::new(merge_runs(&runs, output, 0, |_| Ok(())).unwrap())];
        for runs in [&runs[..], &merged] {
            assert!(
                find_end_days(&load_filters(runs, &[], u64::MAX).unwrap(), &keys) == expected,
                "after run {index}"
            );
        }
    }
}

#[test]
fn chosen_uetrs_pass_a_filter_no_more_often_than_random_ones() {
    let temporary = tempfile::tempdir().unwrap();
    let run = build_run(&Directory::from_os_path(temporary.path()).unwrap(), 0, derive_keys(0..100_000), 1);
    let indexed = load_filters(&[run], &[], u64::MAX).unwrap();
    // 1 in 60,000 would be 17.
    let mut pass_count = 0;
    apply_filters(&[&indexed[0]], &derive_keys(100_000..1_100_000), |_, _| pass_count += 1);
    assert!((5..40).contains(&pass_count), "{pass_count} of a million absent keys pass");
}

#[test]
fn a_merge_keeps_only_a_summary_that_all_inputs_share() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = Directory::from_os_path(temporary.path()).unwrap();
    let (mut summary, keys) = (OpenSummary::default(), derive_keys(0..60_000));
    // The first summary has room for four runs.
    let runs = Vec::from_iter(std::iter::zip(0.., keys.chunks(10_000)).map(|(id, keys)| {
        let mut run = build_run(&directory, id, keys.to_vec(), 1);
        Arc::get_mut(&mut run).unwrap().summary = summary.add_run(keys, 0, 0).unwrap();
        run
    }));
    for (id, (range, expected)) in std::iter::zip(10.., [(0..4, true), (3..5, false), (4..6, true)]) {
        let output = RunBuilder::new(&directory, id, Kind::Uetr, 40_000).unwrap();
        let merged = merge_runs(&runs[range.clone()], output, 0, |_| Ok(())).unwrap();
        assert_eq!(merged.summary.is_some(), expected, "{range:?}");
    }
    // 1 in 200 would be 500.
    let pass_count = runs[0].summary.as_ref().unwrap().select_keys(&derive_keys(100_000..200_000)).len();
    assert!((300..800).contains(&pass_count), "{pass_count} of 100,000 absent keys pass");
}
