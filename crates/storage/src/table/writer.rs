//! Turns memtables into runs, and schedules merges. The set of runs changes only at a checkpoint.

use std::{
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use super::{
    Frozen, SharedView, TABLE_DIRECTORY, Table, TableState,
    merge::{merge_runs, select_merge_start},
    run::{RUN_PREFIX, Run, RunBuilder},
};
use crate::{
    StoreOptions,
    error::Result,
    file_system::{Directory, format_numbered_name},
    health::Worker,
};

struct Merge {
    input_ids: Vec<u64>,
    worker: Worker<Result<Run>>,
}

pub struct TableWriter {
    directory: Directory,
    state: TableState,
    max_filter_bytes: u64,
    view: SharedView,
    runs: Vec<Arc<Run>>,
    /// Runs that the durable manifest may still name.
    obsolete_runs: Vec<Arc<Run>>,
    merges: Vec<Merge>,
    is_stopping: Arc<AtomicBool>,
}

impl TableWriter {
    /// Opens the runs in `state` and deletes all others.
    pub fn recover(root: &Directory, state: &TableState, options: &StoreOptions) -> Result<(Table, Self)> {
        let directory = root.join(TABLE_DIRECTORY);
        directory.create()?;
        for id in directory.list_numbers(RUN_PREFIX)? {
            if state.runs.iter().all(|info| info.id != id) {
                directory.remove(&format_numbered_name(RUN_PREFIX, id))?;
            }
        }
        // The runs newer than any one are at most twice its size, and a merge builds one more.
        let max_filter_bytes = options.filter_memory_bytes / 4;
        let open_run = |info: &_| Run::open(&directory, *info, max_filter_bytes).map(Arc::new);
        let runs = state.runs.iter().map(open_run).collect::<Result<Vec<_>>>()?;
        let table = Table::new(state, runs.clone());
        let writer = Self {
            directory,
            state: state.clone(),
            max_filter_bytes,
            view: table.view.clone(),
            runs,
            obsolete_runs: Vec::new(),
            merges: Vec::new(),
            is_stopping: Arc::default(),
        };
        Ok((table, writer))
    }

    fn create_builder(&mut self, max_record_count: u64) -> Result<RunBuilder> {
        let id = self.state.next_run_id;
        self.state.next_run_id += 1;
        RunBuilder::new(&self.directory, id, max_record_count, self.max_filter_bytes)
    }

    fn is_merging(&self, run: &Run) -> bool {
        self.merges.iter().any(|merge| merge.input_ids.contains(&run.info.id))
    }

    /// Writes the oldest frozen memtable, adopts finished merges, and returns a durable state.
    pub fn flush(&mut self, frozen: &Frozen) -> Result<TableState> {
        self.state.day = frozen.day;
        self.adopt_merges()?;
        if !frozen.records.is_empty() {
            let mut records: Vec<_> = frozen.records.iter().map(|(key, record)| (*key, record)).collect();
            records.sort_unstable_by_key(|pair| pair.0);
            let mut builder = self.create_builder(records.len() as u64)?;
            records.into_iter().try_for_each(|(key, record)| builder.push(key, record))?;
            self.runs.push(Arc::new(builder.finish()?));
        }
        let is_needed = |run: &Arc<Run>| frozen.day < run.info.end_day || self.is_merging(run);
        let (needed, dead): (Vec<_>, Vec<_>) = self.runs.iter().cloned().partition(is_needed);
        self.runs = needed;
        self.obsolete_runs.extend(dead);
        let infos: Vec<_> = self.runs.iter().map(|run| run.info).collect();
        if mem::replace(&mut self.state.runs, infos) != self.state.runs {
            self.directory.sync()?;
        }
        let mut view = self.view.lock();
        view.runs.clone_from(&self.runs);
        view.frozen.pop_front();
        Ok(self.state.clone())
    }

    fn adopt_merges(&mut self) -> Result<()> {
        for Merge { input_ids, worker } in self.merges.extract_if(.., |merge| merge.worker.is_finished()) {
            let output = Arc::new(worker.join()??);
            let start = self.runs.iter().take_while(|run| run.info.id != input_ids[0]).count();
            self.obsolete_runs.extend(self.runs.splice(start..start + input_ids.len(), [output]));
        }
        Ok(())
    }

    /// Deletes the runs that the last flush replaced, and starts a merge if one is due. No durable
    /// manifest may name those runs any more.
    pub fn collect_garbage(&mut self) -> Result<()> {
        for run in self.obsolete_runs.drain(..) {
            self.directory.remove(&run.info.format_name())?;
        }
        // Runs newer than a long merge are merged among themselves meanwhile.
        let idle_start = self.runs.iter().rposition(|run| self.is_merging(run)).map_or(0, |index| index + 1);
        let counts: Vec<_> = self.runs[idle_start..].iter().map(|run| run.info.record_count).collect();
        let Some(start) = select_merge_start(&counts) else { return Ok(()) };
        let inputs = self.runs[idle_start + start..].to_vec();
        let input_ids = inputs.iter().map(|run| run.info.id).collect();
        let output = self.create_builder(counts[start..].iter().sum())?;
        let (day, is_stopping) = (self.state.day, self.is_stopping.clone());
        let worker =
            Worker::spawn_background("store-merge", move || merge_runs(&inputs, output, day, &is_stopping))?;
        self.merges.push(Merge { input_ids, worker });
        Ok(())
    }
}

impl Drop for TableWriter {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }
}
