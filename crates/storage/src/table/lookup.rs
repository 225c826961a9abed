//! Looking up many keys in all runs at once, so that the cache misses and the disk reads overlap.

use std::sync::Arc;

use super::{
    filter::{Address, Bucket, Filter, get_fingerprint},
    keys::Key,
    run::Run,
};
use crate::{error::Result, health::Worker};

/// The number of keys in one pass, which bounds its memory and the reads in flight.
const PASS_KEY_COUNT: usize = 512;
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
pub struct Probe {
    run_index: usize,
    key_index: usize,
    address: Address,
}

/// Passes every record of each key to `visit` with the key's index, in the order of `runs`.
pub fn visit_records(runs: &[&IndexedRun], keys: &[Key], mut visit: impl FnMut(usize, &[u8])) -> Result<()> {
    for (start, keys) in std::iter::zip((0..).step_by(PASS_KEY_COUNT), keys.chunks(PASS_KEY_COUNT)) {
        let probes = apply_filters(runs, keys);
        read_records(runs, keys, &probes, |key_index, record| visit(start + key_index, record))?;
    }
    Ok(())
}

/// Loads both ends of each short, non-empty slice, in a loop so tight that many cache misses are in flight at once.
fn load_into_cache<'a>(slices: impl Iterator<Item = &'a [u8]>) {
    std::hint::black_box(slices.fold(0, |sum, bytes| sum ^ bytes[0] ^ bytes[bytes.len() - 1]));
}

/// Returns the probes that no filter in memory rules out, in the order of `runs`.
pub fn apply_filters(runs: &[&IndexedRun], keys: &[Key]) -> Vec<Probe> {
    let (mut remaining, mut buckets) = (Vec::new(), Vec::with_capacity(runs.len() * keys.len()));
    for (run_index, IndexedRun { run, filter }) in runs.iter().enumerate() {
        let probes = keys.iter().enumerate().map(|(key_index, key)| Probe {
            run_index,
            key_index,
            address: run.info.get_address(*key),
        });
        match filter {
            Some(filter) => {
                let (encoded, fingerprints) = filter.get_parts();
                buckets.extend(probes.map(|probe| (&encoded[probe.address.bucket], fingerprints, probe)));
            }
            None => remaining.extend(probes),
        }
    }
    load_into_cache(buckets.iter().map(|(encoded, ..)| &encoded[..]));
    let mut candidates = Vec::with_capacity(buckets.len() / 2);
    for (encoded, fingerprints, probe) in &buckets {
        let bucket = Bucket::decode(encoded);
        if bucket.is_occupied(probe.address) {
            candidates.push((&fingerprints[bucket.get_candidates(probe.address)], probe));
        }
    }
    load_into_cache(candidates.iter().map(|(fingerprints, _)| fingerprints.as_flattened()));
    candidates.retain(|(fingerprints, probe)| fingerprints.contains(&get_fingerprint(keys[probe.key_index])));
    remaining.extend(candidates.iter().map(|(_, probe)| **probe));
    remaining.sort_by_key(|probe| probe.run_index);
    remaining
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
