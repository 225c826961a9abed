//! Looking up many keys in all runs at once, so that the cache misses and the disk reads overlap.

use std::sync::Arc;

use super::{
    filter::{Address, Filter},
    keys::Key,
    run::Run,
};
use crate::{error::Result, health::Worker};

/// The number of keys in one pass, which bounds its memory and the reads in flight.
const PASS_KEY_COUNT: usize = 512;

#[derive(Clone)]
pub struct IndexedRun {
    pub run: Arc<Run>,
    /// `None` if the filter does not fit into memory.
    pub filter: Option<Arc<Filter>>,
}

/// Returns the runs with as many filters as fit. Each filter saves the same reads, so the
/// smallest come first. Those that `loaded` lacks are loaded in parallel.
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
        if filter.is_none() {
            let run = run.clone();
            loads.push((filter, Worker::spawn("store-filter", move || run.load_filter())?));
        }
    }
    for (filter, worker) in loads {
        *filter = Some(Arc::new(worker.join()??));
    }
    Ok(runs)
}

#[derive(Clone, Copy)]
struct Probe<'a> {
    run: &'a IndexedRun,
    key_index: usize,
    address: Address,
}

/// Passes every record of each key to `visit` with the key's index, in the order of `runs`.
pub fn visit_records<'a>(
    runs: impl Iterator<Item = &'a IndexedRun> + Clone,
    keys: &[Key],
    mut visit: impl FnMut(usize, &[u8]),
) -> Result<()> {
    for start in (0..keys.len()).step_by(PASS_KEY_COUNT) {
        let indexes = start..keys.len().min(start + PASS_KEY_COUNT);
        let mut probes = Vec::with_capacity(runs.clone().count() * indexes.len());
        for run in runs.clone() {
            let build_probe =
                |key_index| Probe { run, key_index, address: run.run.info.get_address(keys[key_index]) };
            probes.extend(indexes.clone().map(build_probe));
        }
        retain_probes(&mut probes, |filter, probe| {
            filter.buckets[probe.address.bucket].is_occupied(probe.address)
        });
        retain_probes(&mut probes, |filter, probe| {
            filter.has_fingerprint(keys[probe.key_index], probe.address)
        });
        read_records(&probes, keys, &mut visit)?;
    }
    Ok(())
}

/// Has no branch on the result of `is_possible`, so the processor need not wait for its cache miss.
#[inline]
fn retain_probes(probes: &mut Vec<Probe>, is_possible: impl Fn(&Filter, &Probe) -> bool) {
    let mut count = 0;
    for index in 0..probes.len() {
        let probe = probes[index];
        probes[count] = probe;
        count += usize::from(probe.run.filter.as_deref().is_none_or(|filter| is_possible(filter, &probe)));
    }
    probes.truncate(count);
}

/// A bank can fill a batch with old UETRs, so all reads start before the first one is awaited.
fn read_records(probes: &[Probe], keys: &[Key], visit: &mut impl FnMut(usize, &[u8])) -> Result<()> {
    let is_parallel = probes.len() > 1;
    for Probe { run, address, .. } in probes.iter().filter(|probe| is_parallel && probe.run.filter.is_none())
    {
        run.run.prefetch_descriptor(address.bucket);
    }
    let mut reads = Vec::new();
    for &Probe { run: IndexedRun { run, filter }, key_index, address } in probes {
        let bucket = match filter {
            Some(filter) => filter.buckets[address.bucket],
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
