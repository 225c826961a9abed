//! Merging runs, which keeps their number logarithmic and deletes dead records.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use meridel_types::BatchRecord;

use super::run::{Key, Run, RunBuilder};
use crate::error::{Error, Result};

/// Bounds the extra space of a merge to 12 GB.
const MAX_RUN_RECORDS: u64 = 1 << 28;
/// A merge pauses for a millisecond after this many records, which caps its writes at 190 MB/s and
/// leaves the device to the log.
const RECORDS_PER_PAUSE: u64 = 4096;

/// Returns the index from which to merge runs of these sizes, the oldest first: that of the oldest
/// run that is at most half as large as all newer ones together.
pub fn select_merge_start(record_counts: &[u64]) -> Option<usize> {
    let (mut newer_count, mut start) = (0, None);
    for (index, &count) in record_counts.iter().enumerate().rev() {
        if newer_count + count > MAX_RUN_RECORDS {
            break;
        }
        if 2 * count <= newer_count {
            start = Some(index);
        }
        newer_count += count;
    }
    start
}

struct Cursor<'a, I> {
    run: &'a Run,
    steps: I,
    /// In descending order of key.
    records: Vec<(Key, BatchRecord)>,
}

impl<I: Iterator<Item = Range<u64>>> Cursor<'_, I> {
    fn refill(&mut self) -> Result<()> {
        while self.records.is_empty()
            && let Some(buckets) = self.steps.next()
        {
            self.records = self.run.read_buckets(buckets)?;
            self.records.reverse();
        }
        Ok(())
    }
}

/// Writes the newest record of each key in `runs`, the oldest first, if it is live on `day`.
pub fn merge_runs(
    runs: &[Arc<Run>],
    mut output: RunBuilder,
    day: u32,
    is_stopping: &AtomicBool,
) -> Result<Run> {
    let mut cursors: Vec<_> =
        runs.iter().map(|run| Cursor { run, steps: run.split_buckets(), records: Vec::new() }).collect();
    cursors.iter_mut().try_for_each(Cursor::refill)?;
    let mut record_count = 0;
    // Of equal keys, `min_by_key` returns the first.
    while let Some(&(key, record)) =
        cursors.iter().rev().filter_map(|cursor| cursor.records.last()).min_by_key(|pair| pair.0)
    {
        if is_stopping.load(Ordering::Relaxed) {
            return Err(Error::Failed("the store is closing".into()));
        }
        record_count += 1;
        if record_count % RECORDS_PER_PAUSE == 0 {
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        if day < record.end_day {
            output.push(key, &record)?;
        }
        for cursor in &mut cursors {
            if cursor.records.pop_if(|pair| pair.0 == key).is_some() {
                cursor.refill()?;
            }
        }
    }
    output.finish()
}
