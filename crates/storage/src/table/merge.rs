//! Merging runs, which keeps their number logarithmic and deletes dead records.

use std::{hint::select_unpredictable, ops::Range, sync::Arc};

use super::{
    Key,
    run::{Kind, Run, RunBuilder, get_end_day, get_key},
};
use crate::error::Result;

/// A merge of more than this many records covers at most a third of those of its kind, which bounds
/// the disk space and the filter memory that it needs besides.
pub const MAX_SMALL_MERGE_RECORDS: u64 = 1 << 24;
/// A merge asks for its pause after this many bytes.
const BYTES_PER_PAUSE: usize = 256 << 10;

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
    /// The offset of the next record. It is the length of `records` only at the end of the run.
    offset: usize,
}

impl<I: Iterator<Item = Range<usize>>> Cursor<'_, I> {
    /// Skips `byte_count` bytes of records. Returns the next key, or the greatest key at the end of the run.
    #[inline]
    fn advance(&mut self, byte_count: usize) -> Result<Key> {
        self.offset += byte_count;
        if self.offset == self.records.len() && !self.read_next_step()? {
            return Ok(Key::MAX);
        }
        Ok(get_key(&self.records[self.offset..]))
    }

    #[cold]
    fn read_next_step(&mut self) -> Result<bool> {
        while self.offset == self.records.len() {
            let Some(buckets) = self.steps.next() else { return Ok(false) };
            (self.records, self.offset) = (self.run.read_records(buckets)?, 0);
        }
        Ok(true)
    }
}

/// A binary tree whose leaves are the cursors' keys and indexes. Each node is the lesser of its children.
struct Tournament(Vec<(Key, usize)>);

impl Tournament {
    fn new(cursor_count: usize) -> Self {
        Self(vec![(Key::MAX, usize::MAX); 2 * cursor_count])
    }

    /// Returns the new root. The comparisons are unpredictable, so no branch depends on them.
    #[inline]
    fn set_key(&mut self, cursor_index: usize, key: Key) -> (Key, usize) {
        let (mut node, mut least) = (self.0.len() / 2 + cursor_index, (key, cursor_index));
        while node > 1 {
            self.0[node] = least;
            let sibling = self.0[node ^ 1];
            let is_less = (sibling.0 < least.0) | ((sibling.0 == least.0) & (sibling.1 < least.1));
            least = (
                select_unpredictable(is_less, sibling.0, least.0),
                select_unpredictable(is_less, sibling.1, least.1),
            );
            node /= 2;
        }
        least
    }
}

/// Writes the newest record of each key in `runs`, the oldest first, if it is live on `day`. It calls `pause` with the
/// bytes that it has merged since the last call, and ends if that fails.
pub fn merge_runs(
    runs: &[Arc<Run>],
    output: RunBuilder,
    day: u32,
    pause: impl FnMut(usize) -> Result<()>,
) -> Result<Run> {
    let mut merged = match runs[0].info.kind {
        Kind::Batch => merge_records::<{ Kind::Batch.get_record_bytes() }>(runs, output, day, pause),
        Kind::Uetr => merge_records::<{ Kind::Uetr.get_record_bytes() }>(runs, output, day, pause),
    }?;
    merged.summary = runs[0].summary.clone().filter(|_| runs.iter().all(|run| run.has_summary_of(&runs[0])));
    Ok(merged)
}

fn merge_records<const RECORD_BYTES: usize>(
    runs: &[Arc<Run>],
    mut output: RunBuilder,
    day: u32,
    mut pause: impl FnMut(usize) -> Result<()>,
) -> Result<Run> {
    let (mut tournament, mut cursors, mut least) = (Tournament::new(runs.len()), Vec::new(), (0, 0));
    // Of equal keys, the least has the lowest index, and so is in the newest run.
    for (index, run) in runs.iter().rev().enumerate() {
        cursors.push(Cursor { run, steps: run.split_buckets(), records: Vec::new(), offset: 0 });
        least = tournament.set_key(index, cursors[index].advance(0)?);
    }
    let (mut previous_key, mut byte_count) = (None, 0);
    while let Some(record) = cursors[least.1].records[cursors[least.1].offset..].first_chunk::<RECORD_BYTES>()
    {
        let (key, index) = least;
        if previous_key.replace(key) != Some(key) && day < get_end_day(record) {
            output.push(record)?;
        }
        least = tournament.set_key(index, cursors[index].advance(RECORD_BYTES)?);
        byte_count += RECORD_BYTES;
        if byte_count >= BYTES_PER_PAUSE {
            pause(std::mem::take(&mut byte_count))?;
        }
    }
    output.finish()
}
