//! Turns memtables into runs, and schedules merges.

use std::{
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use super::{
    Frozen, SharedTable, TABLE_DIRECTORY, Table, TableState, View,
    group::Group,
    lookup::{IndexedRun, load_filters},
    memtable::Memtable,
    merge::{merge_runs, select_merge_start},
    run::{Kind, RUN_PREFIX, Run, RunBuilder, RunInfo, get_key},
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
    filter_memory_bytes: u64,
    shared: SharedTable,
    runs: Vec<Arc<Run>>,
    /// The runs that the durable manifest names.
    durable_runs: Vec<RunInfo>,
    /// Runs that are replaced or dead, and not yet deleted.
    obsolete_runs: Vec<Arc<Run>>,
    merges: Vec<Merge>,
    has_started_merges: bool,
    /// The group that takes new runs, for each kind.
    groups: [Group; Kind::ALL.len()],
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
        let open_run = |info: &_| Run::open(&directory, *info).map(Arc::new);
        let runs = state.runs.iter().map(open_run).collect::<Result<Vec<_>>>()?;
        let table = Table::open(state, &runs, options)?;
        let writer = Self {
            directory,
            state: state.clone(),
            filter_memory_bytes: options.filter_memory_bytes,
            shared: table.shared.clone(),
            runs,
            durable_runs: state.runs.clone(),
            obsolete_runs: Vec::new(),
            merges: Vec::new(),
            has_started_merges: false,
            groups: Default::default(),
            is_stopping: Arc::default(),
        };
        Ok((table, writer))
    }

    fn create_builder(&mut self, kind: Kind, capacity: u64) -> Result<RunBuilder> {
        let id = self.state.next_run_id;
        self.state.next_run_id += 1;
        RunBuilder::new(&self.directory, id, kind, capacity)
    }

    fn write_run<const N: usize>(&mut self, kind: Kind, memtable: &Memtable<N>) -> Result<()> {
        if memtable.count_records() > 0 {
            let mut builder = self.create_builder(kind, memtable.count_records() as u64)?;
            let records = memtable.sort_records();
            records.iter().try_for_each(|record| builder.push(record))?;
            let mut run = builder.finish()?;
            run.summary = self.groups[kind as usize].add_run(records.iter().map(|record| get_key(record)));
            self.runs.push(Arc::new(run));
        }
        Ok(())
    }

    fn is_merging(&self, run: &Run) -> bool {
        self.merges.iter().any(|merge| merge.input_ids.contains(&run.info.id))
    }

    /// Writes the oldest frozen memtable, adopts finished merges, and returns a durable state.
    pub fn flush(&mut self, frozen: &Frozen) -> Result<TableState> {
        self.state.window.clone_from(&frozen.window);
        self.adopt_merges()?;
        self.write_run(Kind::Batch, &frozen.records.batches)?;
        self.write_run(Kind::Uetr, &frozen.records.uetrs)?;
        let is_needed = |run: &Arc<Run>| frozen.window.day < run.info.end_day || self.is_merging(run);
        let (needed, dead): (Vec<_>, Vec<_>) = self.runs.iter().cloned().partition(is_needed);
        self.runs = needed;
        self.obsolete_runs.extend(dead);
        let infos: Vec<_> = self.runs.iter().map(|run| run.info).collect();
        if mem::replace(&mut self.state.runs, infos) != self.state.runs {
            self.directory.sync()?;
        }
        self.publish_runs()?;
        let _replaced = {
            let View { frozen, retired, .. } = &mut *self.shared.write_view();
            mem::replace(retired, frozen.pop_front())
        };
        Ok(self.state.clone())
    }

    /// Lets lookups use the merges that have finished since the last flush. The first call starts those
    /// that the previous opening left undone, because its runs have no summary any more.
    pub fn poll_merges(&mut self) -> Result<()> {
        if !self.has_started_merges {
            self.start_merges()?;
        }
        if self.merges.iter().any(|merge| merge.worker.is_finished()) {
            self.adopt_merges()?;
            self.publish_runs()?;
        }
        Ok(())
    }

    fn publish_runs(&self) -> Result<()> {
        let loaded = Arc::clone(&self.shared.read_view().runs);
        let mut runs = Arc::new(load_filters(&self.runs, &loaded, self.filter_memory_bytes)?);
        let is_complete = |runs: &[IndexedRun]| runs.iter().all(|run| run.filter.is_some());
        if is_complete(&loaded) && !is_complete(&runs) {
            let required_bytes: u64 = self.runs.iter().map(|run| run.info.get_filter_bytes()).sum();
            tracing::warn!(
                required_bytes,
                "the duplicate table outgrows filter_memory_bytes, so lookups now read the disk; raise it"
            );
        }
        mem::swap(&mut self.shared.write_view().runs, &mut runs);
        Ok(())
    }

    fn adopt_merges(&mut self) -> Result<()> {
        for Merge { input_ids, worker } in self.merges.extract_if(.., |merge| merge.worker.is_finished()) {
            let output = Arc::new(worker.join()??);
            let start = self.runs.iter().take_while(|run| run.info.id != input_ids[0]).count();
            self.obsolete_runs.extend(self.runs.extract_if(.., |run| input_ids.contains(&run.info.id)));
            self.runs.insert(start, output);
        }
        Ok(())
    }

    /// Notes that the durable manifest holds the state of the last flush.
    pub fn mark_durable(&mut self) {
        self.durable_runs.clone_from(&self.state.runs);
    }

    /// Deletes the obsolete runs that the durable manifest does not name, and starts the merges that are due.
    pub fn collect_garbage(&mut self) -> Result<()> {
        for run in self.obsolete_runs.extract_if(.., |run| !self.durable_runs.contains(&run.info)) {
            self.directory.remove(&run.info.format_name())?;
        }
        self.start_merges()
    }

    fn start_merges(&mut self) -> Result<()> {
        self.has_started_merges = true;
        Kind::ALL.into_iter().try_for_each(|kind| self.start_merge(kind))
    }

    fn start_merge(&mut self, kind: Kind) -> Result<()> {
        let is_input =
            |run: &&Arc<Run>| run.info.kind == kind && !run.has_summary(&self.groups[kind as usize].summary);
        let mut inputs: Vec<_> = self.runs.iter().filter(is_input).cloned().collect();
        let counts: Vec<_> = inputs.iter().map(|run| run.info.record_count).collect();
        // Runs newer than a long merge are merged among themselves meanwhile.
        let idle_start = inputs.iter().rposition(|run| self.is_merging(run)).map_or(0, |index| index + 1);
        let Some(start) = select_merge_start(&counts[idle_start..], counts.iter().sum()) else {
            return Ok(());
        };
        inputs.drain(..idle_start + start);
        let input_ids = inputs.iter().map(|run| run.info.id).collect();
        let output = self.create_builder(kind, counts[idle_start + start..].iter().sum())?;
        let (day, is_stopping) = (self.state.window.day, self.is_stopping.clone());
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
