//! Looking up many keys in all runs at once, so that the cache misses and the disk reads overlap.

use std::{hint::black_box, sync::Arc};

use super::{
    Key,
    filter::{Address, Bucket, Filter, get_fingerprint},
    run::Run,
};
use crate::{error::Result, health::Worker};

/// The number of keys whose cache lines are loaded together. Those lines fit into the first-level cache.
pub const PASS_KEY_COUNT: usize = 128;
/// The most keys whose disk reads are in flight together.
const READ_KEY_COUNT: usize = 512;
const MIN_PARALLEL_LOAD_BYTES: u64 = 1 << 20;

#[derive(Clone)]
pub struct IndexedRun {
    pub run: Arc<Run>,
    /// `None` if the filter does not fit into memory.
    pub filter: Option<Arc<Filter>>,
}

/// Returns the runs with as many filters as fit. Each filter saves the same reads, so the
/// smallest come first. Large ones that `loaded` lacks are loaded in parallel.
pub fn load_filters(runs: &[Arc<Run>], loaded: &[IndexedRun], max_bytes: u64) -> Result<Vec<IndexedRun>> {
    let mut runs: Vec<_> = runs.iter().map(|run| IndexedRun { run: run.clone(), filter: None }).collect();
    let mut by_size: Vec<_> = runs.iter_mut().collect();
    by_size.sort_by_key(|indexed| indexed.run.info.get_filter_bytes());
    let (mut byte_count, mut loads) = (0, Vec::new());
    for IndexedRun { run, filter } in by_size {
        byte_count += run.info.get_filter_bytes();
        if byte_count > max_bytes {
            break;
        }
        *filter = loaded.iter().find(|old| old.run.info.id == run.info.id).and_then(|old| old.filter.clone());
        if filter.is_none() && run.info.get_filter_bytes() < MIN_PARALLEL_LOAD_BYTES {
            *filter = Some(Arc::new(run.load_filter()?));
        } else if filter.is_none() {
            let run = run.clone();
            loads.push((filter, Worker::spawn("store-filter", move || run.load_filter())?));
        }
    }
    for (filter, worker) in loads {
        *filter = Some(Arc::new(worker.join()??));
    }
    Ok(runs)
}

/// A run that may hold a key.
#[derive(Clone, Copy)]
struct Probe {
    run_index: usize,
    key_index: usize,
    address: Address,
}

/// Passes every record of each key to `visit` with the key's index, in the order of `runs`.
pub fn visit_records(runs: &[&IndexedRun], keys: &[Key], mut visit: impl FnMut(usize, &[u8])) -> Result<()> {
    for (start, keys) in std::iter::zip((0..).step_by(READ_KEY_COUNT), keys.chunks(READ_KEY_COUNT)) {
        let probes = list_probes(runs, keys);
        read_records(runs, keys, &probes, |key_index, record| visit(start + key_index, record))?;
    }
    Ok(())
}

/// Passes each key's record in the last of `runs` that has one to `visit`. It reads no earlier run for that key, since
/// a bank can put its keys into every run.
pub fn visit_newest_records(
    runs: &[&IndexedRun],
    keys: &[Key],
    mut visit: impl FnMut(usize, &[u8]),
) -> Result<()> {
    let get_summary = |indexed: &IndexedRun| indexed.run.summary.as_ref().map(Arc::as_ptr);
    let share_summary = |left: &&IndexedRun, right: &&IndexedRun| {
        get_summary(left).is_some_and(|summary| get_summary(right) == Some(summary))
    };
    for (start, keys) in std::iter::zip((0..).step_by(READ_KEY_COUNT), keys.chunks(READ_KEY_COUNT)) {
        let (mut keys, mut indexes) = (keys.to_vec(), Vec::from_iter(start..start + keys.len()));
        for group in runs.chunk_by(share_summary).rev() {
            let mut probes = list_probes(group, &keys);
            if probes.is_empty() {
                continue;
            }
            let mut are_found = vec![false; keys.len()];
            while let Some(&Probe { run_index, .. }) = probes.last() {
                let mut run_probes =
                    probes.split_off(probes.partition_point(|probe| probe.run_index < run_index));
                run_probes.retain(|probe| !are_found[probe.key_index]);
                read_records(group, &keys, &run_probes, |key_index, record| {
                    are_found[key_index] = true;
                    visit(indexes[key_index], record)
                })?;
            }
            let pairs = std::iter::zip(keys, indexes).zip(are_found);
            (keys, indexes) = pairs.filter_map(|(pair, is_found)| (!is_found).then_some(pair)).unzip();
        }
    }
    Ok(())
}

/// Returns them in the order of `runs`.
fn list_probes(runs: &[&IndexedRun], keys: &[Key]) -> Vec<Probe> {
    let mut probes = Vec::new();
    apply_filters(runs, keys, |run_index, key_index| {
        let address = runs[run_index].run.info.get_address(keys[key_index]);
        probes.push(Probe { run_index, key_index, address })
    });
    probes
}

/// Returns the keys of each pass, with the index of the first.
pub fn split_passes(keys: &[Key]) -> impl Iterator<Item = (usize, &[Key])> {
    (0..).step_by(PASS_KEY_COUNT).zip(keys.chunks(PASS_KEY_COUNT))
}

/// Passes the index of each key that the run's filter does not rule out to `visit`.
///
/// The loops that only load are so tight that many cache misses are in flight at once, and no branch
/// depends on a missing line.
fn apply_filter(IndexedRun { run, filter }: &IndexedRun, keys: &[Key], mut visit: impl FnMut(usize)) {
    let Some(filter) = filter else { return (0..keys.len()).for_each(visit) };
    let ((buckets, fingerprints), info) = (filter.get_parts(), run.info);
    let mut occupied = [0_u8; PASS_KEY_COUNT];
    let mut candidates = [&fingerprints[..0]; PASS_KEY_COUNT];
    for (start, keys) in split_passes(keys) {
        let get_bucket = |key: Key| (info.get_address(key), &buckets[info.get_address(key).bucket]);
        black_box(keys.iter().fold(0, |sum, key| sum ^ get_bucket(*key).1[0] ^ get_bucket(*key).1[15]));
        let mut count = 0;
        for (index, key) in keys.iter().enumerate() {
            let (address, encoded) = get_bucket(*key);
            occupied[count] = index as u8;
            count += usize::from(address.is_occupied_in(encoded));
        }
        let occupied = occupied[..count].iter().map(|index| usize::from(*index));
        for (index, slice) in occupied.clone().zip(&mut candidates) {
            let (address, encoded) = get_bucket(keys[index]);
            *slice = &fingerprints[Bucket::decode(encoded).get_candidates(address)];
        }
        black_box(
            candidates[..count].iter().fold(0, |sum, slice| sum ^ slice[0][0] ^ slice[slice.len() - 1][1]),
        );
        for (index, slice) in occupied.zip(&candidates) {
            if slice.contains(&get_fingerprint(keys[index])) {
                visit(start + index);
            }
        }
    }
}

/// Passes the indexes of each run and key that no filter in memory rules out to `visit`, in the order of `runs`.
pub fn apply_filters(runs: &[&IndexedRun], keys: &[Key], mut visit: impl FnMut(usize, usize)) {
    let (mut last_summary, mut passed_indexes, mut passed_keys) = (None, Vec::new(), Vec::new());
    for (run_index, indexed) in runs.iter().enumerate() {
        let Some(summary) = &indexed.run.summary else {
            apply_filter(indexed, keys, |key_index| visit(run_index, key_index));
            continue;
        };
        if last_summary.replace(Arc::as_ptr(summary)) != Some(Arc::as_ptr(summary)) {
            passed_indexes = summary.select_keys(keys);
            passed_keys = Vec::from_iter(passed_indexes.iter().map(|index| keys[*index]));
        }
        if !passed_keys.is_empty() {
            apply_filter(indexed, &passed_keys, |index| visit(run_index, passed_indexes[index]));
        }
    }
}

/// A bank can fill a batch with old UETRs, so all reads start before the first one is awaited.
fn read_records(
    runs: &[&IndexedRun],
    keys: &[Key],
    probes: &[Probe],
    mut visit: impl FnMut(usize, &[u8]),
) -> Result<()> {
    let is_parallel = probes.len() > 1;
    for probe in probes.iter().filter(|probe| is_parallel && runs[probe.run_index].filter.is_none()) {
        runs[probe.run_index].run.prefetch_descriptor(probe.address.bucket);
    }
    let mut reads = Vec::new();
    for &Probe { run_index, key_index, address } in probes {
        let IndexedRun { run, filter } = runs[run_index];
        let bucket = match filter {
            Some(filter) => Bucket::decode(&filter.get_parts().0[address.bucket]),
            None => run.read_descriptors(address.bucket..address.bucket + 1)?[0],
        };
        if bucket.is_occupied(address) {
            let extent = run.info.get_extent(address.bucket, &bucket);
            if is_parallel {
                run.prefetch(&extent);
            }
            reads.push((run, extent, key_index));
        }
    }
    for (run, extent, key_index) in reads {
        if let Some(record) = run.find_record(&extent, keys[key_index])? {
            visit(key_index, &record);
        }
    }
    Ok(())
}
