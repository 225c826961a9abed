//! Turns memtables into runs, and schedules merges.

use std::{
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Instant,
};

use super::{
    Frozen, SharedTable, TABLE_DIRECTORY, Table, TableState, View,
    filter::Filter,
    lookup::{IndexedRun, load_filters},
    memtable::Memtable,
    merge::{MAX_SMALL_MERGE_RECORDS, merge_runs, select_merge_start},
    run::{Kind, RUN_PREFIX, Run, RunBuilder, RunInfo, get_key},
    summary::OpenSummary,
};
use crate::{
    StoreOptions,
    error::{Error, Result},
    file_system::{Directory, format_numbered_name},
    health::{TableLoad, Worker},
};

/// A group has from this many to twice as many runs, by a draw at each opening. The sizes of all later merges are
/// multiples of it, so the nodes, which all append the same records, merge at different times.
const MIN_GROUP_RUN_COUNT: usize = if cfg!(test) { 1 } else { 32 };
/// The share of `filter_memory_bytes` from which the log warns. deploy/alerts.yml has the same threshold.
const FILTER_WARNING_PERCENT: u64 = 70;

struct Merge {
    input_ids: Vec<u64>,
    /// The worker also loads the output's filter if the inputs had theirs, which can take seconds.
    worker: Worker<Result<(Run, Option<Filter>)>>,
}

/// The newest runs of one kind. They share a summary, so they can wait for a single merge.
#[derive(Default)]
struct Group {
    summary: OpenSummary,
    run_ids: Vec<u64>,
    record_count: u64,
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
    group_run_count: usize,
    /// The filters that merges have loaded, until they are published.
    merged_runs: Vec<IndexedRun>,
    /// Closes deleted runs. Freeing the blocks of a large one takes seconds.
    closer: Option<Worker<()>>,
    load: Arc<TableLoad>,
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
            group_run_count: rand::random_range(MIN_GROUP_RUN_COUNT..=2 * MIN_GROUP_RUN_COUNT),
            merged_runs: Vec::new(),
            closer: None,
            load: Arc::default(),
            is_stopping: Arc::default(),
        };
        Ok((table, writer))
    }

    /// Makes later merges follow the pace of `load`, and reports the filters' size there.
    pub fn attach_load(&mut self, load: Arc<TableLoad>) {
        load.filter_limit_bytes.store(self.filter_memory_bytes, Ordering::Relaxed);
        self.load = load;
        self.report_filter_bytes();
    }

    fn count_filter_bytes(&self) -> u64 {
        self.runs.iter().map(|run| run.info.get_filter_bytes()).sum()
    }

    fn report_filter_bytes(&self) {
        let (required_bytes, limit_bytes) = (self.count_filter_bytes(), self.filter_memory_bytes);
        let earlier_bytes = self.load.filter_bytes.swap(required_bytes, Ordering::Relaxed);
        let has_passed =
            |threshold_bytes| earlier_bytes <= threshold_bytes && threshold_bytes < required_bytes;
        if has_passed(limit_bytes) {
            tracing::warn!(
                required_bytes,
                limit_bytes,
                "the duplicate table outgrows filter_memory_bytes, so lookups now read the disk; add memory or raise it"
            );
        } else if has_passed(limit_bytes / 100 * FILTER_WARNING_PERCENT) {
            tracing::warn!(
                required_bytes,
                limit_bytes,
                "the duplicate table's filters take {FILTER_WARNING_PERCENT}% of filter_memory_bytes; add memory or raise it"
            );
        }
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
            let keys = Vec::from_iter(records.iter().map(|record| get_key(record)));
            let record_count = self.list_runs(kind).map(|run| run.info.record_count).sum();
            let spare_bytes = self.filter_memory_bytes.saturating_sub(self.count_filter_bytes());
            run.summary = self.groups[kind as usize].summary.add_run(&keys, record_count, spare_bytes)?;
            self.add_to_group(run);
        }
        Ok(())
    }

    fn list_runs(&self, kind: Kind) -> impl DoubleEndedIterator<Item = &Arc<Run>> {
        self.runs.iter().filter(move |run| run.info.kind == kind)
    }

    /// Starts a new group if the last one is full or has another summary. A run without one joins no group.
    fn add_to_group(&mut self, run: Run) {
        let RunInfo { id, kind, record_count, .. } = run.info;
        let has_same_summary = self.list_runs(kind).next_back().is_some_and(|last| last.has_summary_of(&run));
        let group = &mut self.groups[kind as usize];
        // Large runs keep the drawn proportion.
        let max_count =
            MAX_SMALL_MERGE_RECORDS * self.group_run_count as u64 / (2 * MIN_GROUP_RUN_COUNT as u64);
        if !has_same_summary
            || group.run_ids.len() == self.group_run_count
            || group.record_count + record_count > max_count
        {
            (group.run_ids, group.record_count) = (Vec::new(), 0);
        }
        if run.summary.is_some() {
            group.run_ids.push(id);
            group.record_count += record_count;
        }
        self.runs.push(Arc::new(run));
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

    fn publish_runs(&mut self) -> Result<()> {
        let mut loaded = mem::take(&mut self.merged_runs);
        loaded.extend(self.shared.read_view().runs.iter().cloned());
        let mut runs = Arc::new(load_filters(&self.runs, &loaded, self.filter_memory_bytes)?);
        mem::swap(&mut self.shared.write_view().runs, &mut runs);
        self.report_filter_bytes();
        let run_count = Kind::ALL.map(|kind| self.list_runs(kind).count()).into_iter().max().unwrap_or(0);
        self.load.merge_pace.set_waiting_group_count((run_count / self.group_run_count) as u32);
        Ok(())
    }

    fn adopt_merges(&mut self) -> Result<()> {
        for Merge { input_ids, worker } in self.merges.extract_if(.., |merge| merge.worker.is_finished()) {
            let (output, filter) = worker.join()??;
            let output = Arc::new(output);
            self.merged_runs.push(IndexedRun { run: output.clone(), filter: filter.map(Arc::new) });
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
        if self.closer.as_ref().is_none_or(Worker::is_finished) {
            let runs = Vec::from_iter(
                self.obsolete_runs.extract_if(.., |run| !self.durable_runs.contains(&run.info)),
            );
            runs.iter().try_for_each(|run| self.directory.remove(&run.info.format_name()))?;
            if runs.iter().map(|run| run.info.record_count).sum::<u64>() > MAX_SMALL_MERGE_RECORDS {
                self.closer = Some(Worker::spawn_background("store-close", move || drop(runs))?);
            }
        }
        self.start_merges()
    }

    fn start_merges(&mut self) -> Result<()> {
        self.has_started_merges = true;
        Kind::ALL.into_iter().try_for_each(|kind| self.start_merge(kind))
    }

    fn start_merge(&mut self, kind: Kind) -> Result<()> {
        let is_input = |run: &&Arc<Run>| !self.groups[kind as usize].run_ids.contains(&run.info.id);
        let mut inputs: Vec<_> = self.list_runs(kind).filter(is_input).cloned().collect();
        let counts: Vec<_> = inputs.iter().map(|run| run.info.record_count).collect();
        // Runs newer than a long merge are merged among themselves meanwhile.
        let idle_start = inputs.iter().rposition(|run| self.is_merging(run)).map_or(0, |index| index + 1);
        let Some(start) = select_merge_start(&counts[idle_start..], counts.iter().sum()) else {
            return Ok(());
        };
        inputs.drain(..idle_start + start);
        let input_ids = inputs.iter().map(|run| run.info.id).collect();
        let output = self.create_builder(kind, counts[idle_start + start..].iter().sum())?;
        let (day, is_stopping, load) = (self.state.window.day, self.is_stopping.clone(), self.load.clone());
        let has_filters = self.count_filter_bytes() <= self.filter_memory_bytes;
        let pause = move |byte_count| {
            std::thread::sleep(load.merge_pace.record_write(byte_count, Instant::now()));
            match is_stopping.load(Ordering::Relaxed) {
                true => Err(Error::Failed("the store is closing".into())),
                false => Ok(()),
            }
        };
        let worker = Worker::spawn_background("store-merge", move || {
            let run = merge_runs(&inputs, output, day, pause)?;
            let filter = has_filters.then(|| run.load_filter()).transpose()?;
            Ok((run, filter))
        })?;
        self.merges.push(Merge { input_ids, worker });
        Ok(())
    }
}

impl Drop for TableWriter {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }
}
