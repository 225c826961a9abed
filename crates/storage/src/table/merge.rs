//! Merging runs, which keeps their number logarithmic and deletes dead records.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use super::{
    Key,
    run::{Run, RunBuilder, get_end_day, get_key},
};
use crate::error::{Error, Result};

/// A merge of more than this many records covers at most a third of those of its kind, which bounds
/// the disk space and the filter memory that it needs besides.
const MAX_SMALL_MERGE_RECORDS: u64 = 1 << 24;
/// A merge pauses for a millisecond after this many bytes, which caps its writes at 190 MB/s and
/// leaves the device to the log.
const BYTES_PER_PAUSE: usize = 180_000;

/// Returns the index from which to merge runs of these sizes, the oldest first: that of the oldest
/// run that is no larger than all newer ones together.
pub fn select_merge_start(record_counts: &[u64], total_count: u64) -> Option<usize> {
    let max_count = (total_count / 3).clamp(MAX_SMALL_MERGE_RECORDS, u32::MAX.into());
    let (mut newer_count, mut start) = (0, None);
    for (index, &count) in record_counts.iter().enumerate().rev() {
        if newer_count + count > max_count {
            break;
        }
        if newer_count > 0 && count <= newer_count {
            start = Some(index);
        }
        newer_count += count;
    }
    start
}

struct Cursor<'a, I> {
    run: &'a Run,
    steps: I,
    records: Vec<u8>,
    /// The offset and the key of the next record.
    offset: usize,
    key: Key,
}

impl<I: Iterator<Item = Range<usize>>> Cursor<'_, I> {
    /// Skips `byte_count` bytes of records. Returns false at the end of the run.
    #[inline]
    fn advance(&mut self, byte_count: usize) -> Result<bool> {
        self.offset += byte_count;
        while self.offset == self.records.len() {
            let Some(buckets) = self.steps.next() else { return Ok(false) };
            (self.records, self.offset) = (self.run.read_records(buckets)?, 0);
        }
        self.key = get_key(&self.records[self.offset..]);
        Ok(true)
    }
}

/// Writes the newest record of each key in `runs`, the oldest first, if it is live on `day`.
pub fn merge_runs(
    runs: &[Arc<Run>],
    mut output: RunBuilder,
    day: u32,
    is_stopping: &AtomicBool,
) -> Result<Run> {
    let (record_bytes, mut cursors) = (runs[0].info.kind.get_record_bytes(), Vec::new());
    for run in runs.iter().rev() {
        let mut cursor = Cursor { run, steps: run.split_buckets(), records: Vec::new(), offset: 0, key: 0 };
        cursors.extend(cursor.advance(0)?.then_some(cursor));
    }
    let (mut previous_key, mut byte_count) = (None, 0);
    // Of equal keys, `min_by_key` returns the first, which is in the newest run.
    while let Some(index) = (0..cursors.len()).min_by_key(|&index| cursors[index].key) {
        let cursor = &mut cursors[index];
        let record = &cursor.records[cursor.offset..][..record_bytes];
        if previous_key.replace(cursor.key) != Some(cursor.key) && day < get_end_day(record) {
            output.push(record)?;
        }
        if !cursor.advance(record_bytes)? {
            cursors.remove(index);
        }
        byte_count += record_bytes;
        if byte_count >= BYTES_PER_PAUSE {
            if is_stopping.load(Ordering::Relaxed) {
                return Err(Error::Failed("the store is closing".into()));
            }
            std::thread::sleep(std::time::Duration::from_millis(1));
            byte_count = 0;
        }
    }
    output.finish()
}
