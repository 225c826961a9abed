//! The runs of the store, and which of them a search must read.
//!
//! A payment makes about 50 searches, and nearly all are for keys that no run has. So their cost must grow as
//! little as possible with the number of runs.

use std::{
    cell::{Cell, OnceCell},
    ops::{Deref, Range},
    sync::Arc,
};

use anyhow::Result;
use smallvec::SmallVec;

use super::{filter::KeyHash, run::Run};
use crate::journal::keys::{get_search_key, is_hashed};

/// The filters of further runs are read one by one.
const PROBED_RUN_COUNT: usize = if cfg!(test) { 4 } else { 32 };
/// Holds the searches of one table between the admission of a payment and its check, also under overload.
const ABSENT_HASH_COUNT: u64 = if cfg!(test) { 16 } else { 1 << 14 };

type Selection<'a> = SmallVec<[&'a Run; 4]>;

/// The runs that have a section of one table.
#[derive(Default)]
struct TableRuns {
    runs: Vec<Arc<Run>>,
    /// The greatest key in them.
    last_key: Vec<u8>,
    /// For a hashed table, a direct-mapped cache of the hashes that every filter has rejected. It is exact even for
    /// keys whose hashes collide, since a filter sees only the hash.
    absent_hashes: OnceCell<Box<[Cell<Option<KeyHash>>]>>,
}

/// Dereferences to all runs, the oldest first.
pub struct RunSet {
    runs: Vec<Arc<Run>>,
    /// By the first byte of the key.
    tables: Vec<TableRuns>,
}

impl Deref for RunSet {
    type Target = [Arc<Run>];

    fn deref(&self) -> &Self::Target {
        &self.runs
    }
}

impl RunSet {
    pub fn new(runs: Vec<Arc<Run>>) -> Self {
        let index_table = |table| {
            let mut own = TableRuns::default();
            for run in &runs {
                let Some(last_key) = run.find_last_key(table) else { continue };
                own.runs.push(Arc::clone(run));
                if *last_key > *own.last_key {
                    own.last_key = last_key.into();
                }
            }
            own
        };
        Self { tables: (0..=u8::MAX).map(index_table).collect(), runs }
    }

    /// Returns the runs that `run` has replaced.
    pub fn replace_runs(&mut self, indexes: Range<usize>, run: Run) -> Vec<Arc<Run>> {
        let mut runs = std::mem::take(&mut self.runs);
        let replaced = runs.splice(indexes, [Arc::new(run)]).collect();
        *self = Self::new(runs);
        replaced
    }

    /// Returns the runs for which [`Run::may_contain`] holds, the newest first.
    pub fn select_runs(&self, start: &[u8], hash: Option<KeyHash>) -> Result<Selection<'_>> {
        let TableRuns { runs, last_key, absent_hashes } = &self.tables[usize::from(start[0])];
        if start > last_key.as_slice() {
            return Ok(Selection::new());
        }
        let Some(hash) = hash.filter(|_| is_hashed(start)) else { return select_runs(runs, start, hash) };
        let slots = absent_hashes.get_or_init(|| (0..ABSENT_HASH_COUNT).map(|_| Cell::new(None)).collect());
        let slot = &slots[hash.select_line(ABSENT_HASH_COUNT) as usize];
        if slot.get() == Some(hash) {
            return Ok(Selection::new());
        }
        let selected = select_runs(runs, start, Some(hash))?;
        if selected.is_empty() {
            slot.set(Some(hash));
        }
        Ok(selected)
    }
}

/// Like [`RunSet::select_runs`], from the filters of `runs`.
fn select_runs<'a>(runs: &'a [Arc<Run>], start: &[u8], hash: Option<KeyHash>) -> Result<Selection<'a>> {
    #[cfg(test)]
    VISITED_RUN_COUNT.set(VISITED_RUN_COUNT.get() + runs.len());
    // The lines are located first and read in a loop without a branch, so that their cache misses overlap.
    let mut absent_bits = 0u64;
    if let Some(hash) = hash.filter(|_| is_hashed(start)) {
        let (mut lines, mask) = ([None; PROBED_RUN_COUNT], hash.build_mask());
        std::iter::zip(&mut lines, runs).for_each(|(line, run)| *line = run.find_filter_line(start[0], hash));
        for (index, line) in lines.iter().take(runs.len()).enumerate() {
            absent_bits |= u64::from(!line.unwrap_or(&mask).contains(&mask)) << index;
        }
    }
    let mut selected = SmallVec::new();
    for (index, run) in runs.iter().enumerate().rev() {
        if (index >= PROBED_RUN_COUNT || absent_bits >> index & 1 == 0) && run.may_contain(start, hash)? {
            selected.push(&**run);
        }
    }
    Ok(selected)
}

/// Answers from the filters.
pub fn may_contain(runs: &[Arc<Run>], key: &[u8]) -> Result<bool> {
    Ok(!select_runs(runs, key, Some(KeyHash::new(get_search_key(key))))?.is_empty())
}

#[cfg(test)]
thread_local! {
    /// The work of this thread's searches.
    pub static VISITED_RUN_COUNT: Cell<usize> = const { Cell::new(0) };
}
