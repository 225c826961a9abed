//! The work that builds runs behind the log: the flush of a memtable, and merges.

use std::{
    collections::HashMap,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use anyhow::{Result, ensure};
use smallvec::SmallVec;

use super::{
    block::BlockCache,
    cursor::{LayerCursor, visit_entries},
    entry::Kind,
    memtable::Memtable,
    run::{Pointer, Run},
    run_set::may_contain,
    run_writer::{NewRun, NewValue, RunWriter, SeparatingWriter, ValueBlock, is_separable},
};

/// The number of runs of one level that a merge combines. Each key is rewritten once for each level.
pub const FANOUT: usize = if cfg!(test) { 3 } else { 8 };
/// A merge copies the values out of a file of which at most one in this many is left, which frees the file.
const SPARSE_FILE_RATIO: u64 = 8;
/// All runs are merged once one in this many entries is a tombstone, which frees the space of pruned records.
const TOMBSTONE_RATIO: u64 = 5;
const MERGE_CACHE_BYTES: usize = 4 << 20;

/// The values go to the value file in the order of their changes, so that a payment's records share a block.
pub fn flush_memtable(
    memtable: &Memtable,
    mut writer: RunWriter,
    min_value_file_bytes: u64,
) -> Result<NewRun> {
    let tables = Vec::from_iter(
        (0..=u8::MAX)
            .map(|table| Vec::from_iter(memtable.list_entries(&[table], None).into_iter().flatten())),
    );
    let values =
        tables.iter().flatten().filter_map(|&(key, value)| value.filter(|value| is_separable(key, value)));
    let mut separated = Vec::from_iter(values.enumerate());
    if separated.iter().map(|(_, value)| value.len() as u64).sum::<u64>() < min_value_file_bytes {
        separated.clear();
    }
    // Every value is a part of the memtable's log.
    separated.sort_unstable_by_key(|(_, value)| value.as_ptr());
    let (mut block, mut written) = (ValueBlock::default(), Vec::with_capacity(separated.len()));
    for (_, value) in &separated {
        if block.add_value(value) {
            written.extend(writer.write_values(&mut block)?);
        }
    }
    written.extend(writer.write_values(&mut block)?);
    let mut pointers = vec![None; separated.len()];
    std::iter::zip(separated, written).for_each(|((index, _), pointer)| pointers[index] = Some(pointer));
    let mut pointers = pointers.into_iter().flatten();
    for table in tables {
        writer.start_section(table.len() as u64)?;
        for (key, value) in table {
            match value.filter(|value| is_separable(key, value)).and_then(|_| pointers.next()) {
                Some(pointer) => writer.add_pointer(key, pointer)?,
                None => writer.add_inline(key, value)?,
            }
        }
    }
    writer.finish_run(0)
}

/// Adjacent runs, and the level of the run that replaces them.
#[derive(Debug, PartialEq)]
pub struct MergePlan {
    pub inputs: Range<usize>,
    pub level: u8,
}

/// What the choice of a merge depends on.
#[derive(Clone, Copy)]
pub struct RunSummary {
    pub level: u8,
    pub entry_count: u64,
    pub tombstone_count: u64,
    pub is_being_merged: bool,
}

/// `runs` has the oldest first. A level has one merge at a time, which bounds the number of threads.
pub fn select_merge(
    runs: &[RunSummary],
    min_tombstone_count: u64,
    is_allowed: impl Fn(Range<usize>) -> bool,
) -> Option<MergePlan> {
    // A merge of all runs takes long, and has too few of each level to count here.
    let is_level_busy = |level| {
        let merged = runs.iter().filter(|run| run.is_being_merged && run.level == level);
        merged.count() >= FANOUT
    };
    let is_due = |&start: &usize| {
        let (inputs, level) = (start..start + FANOUT, runs[start].level);
        runs[inputs.clone()].iter().all(|run| run.level == level && !run.is_being_merged)
            && !is_level_busy(level)
            && is_allowed(inputs)
    };
    if let Some(start) = (0..(runs.len() + 1).saturating_sub(FANOUT)).find(is_due) {
        return Some(MergePlan { inputs: start..start + FANOUT, level: runs[start].level + 1 });
    }
    let entry_count: u64 = runs.iter().map(|run| run.entry_count).sum();
    let tombstone_count: u64 = runs.iter().map(|run| run.tombstone_count).sum();
    let level = runs.iter().map(|run| run.level).max()?;
    (tombstone_count >= min_tombstone_count.max(entry_count / TOMBSTONE_RATIO)
        && runs.iter().all(|run| !run.is_being_merged)
        && is_allowed(0..runs.len()))
    .then_some(MergePlan { inputs: 0..runs.len(), level })
}

/// `runs` are all runs at the start of the merge.
pub fn merge_runs(
    runs: &[Arc<Run>],
    MergePlan { inputs, level }: MergePlan,
    writer: RunWriter,
    min_value_file_bytes: u64,
    is_cancelled: &AtomicBool,
) -> Result<NewRun> {
    let mut pointer_counts = HashMap::<u64, u64>::new();
    for file in runs.iter().flat_map(|run| &run.footer.value_files) {
        *pointer_counts.entry(file.id).or_default() += file.pointer_count;
    }
    let (older, inputs, cache) = (&runs[..inputs.start], &runs[inputs], BlockCache::new(MERGE_CACHE_BYTES));
    let is_sparse = |id, value_count| pointer_counts[&id] * SPARSE_FILE_RATIO <= value_count;
    let has_sparse_file =
        |run: &Run| run.footer.value_files.iter().any(|file| is_sparse(file.id, file.value_count));
    let has_sparse_files = inputs.iter().any(|run| has_sparse_file(run));
    let separable_bytes: u64 = inputs.iter().map(|run| run.footer.separable_bytes).sum();
    let mut writer = SeparatingWriter::new(writer, separable_bytes >= min_value_file_bytes);
    for table in 0..=u8::MAX {
        let sections = inputs.iter().filter_map(|run| run.find_section(table));
        writer.start_section(sections.map(|section| section.search_key_count).sum())?;
        let mut cursors = SmallVec::new();
        for run in inputs.iter().rev() {
            cursors.extend(run.seek(&[table], &cache)?.map(LayerCursor::Run));
        }
        visit_entries(&mut cursors, |cursor| {
            ensure!(!is_cancelled.load(Ordering::Relaxed), "the merge is cancelled");
            let LayerCursor::Run(cursor) = cursor else { unreachable!("a merge reads only runs") };
            let key = cursor.get_key();
            match cursor.get_stored_value() {
                (Kind::Tombstone, _) if !may_contain(older, key)? => {}
                (Kind::Tombstone, _) => writer.add_entry(key, NewValue::Tombstone)?,
                (Kind::Inline, bytes) => writer.add_entry(key, NewValue::Inline(bytes))?,
                (Kind::Pointer, bytes) => {
                    let pointer = Pointer::decode(bytes)?;
                    let file = cursor.run.get_value_file(pointer)?;
                    if has_sparse_files && is_sparse(file.id, file.value_count) {
                        writer.add_entry(key, NewValue::Inline(&cursor.run.read_value(pointer, &cache)?))?;
                    } else {
                        let file_index = writer.add_value_file(file);
                        writer.add_entry(key, NewValue::Pointer(Pointer { file_index, ..pointer }))?;
                    }
                }
            }
            Ok(true)
        })?;
    }
    writer.finish_run(level)
}
