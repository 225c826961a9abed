//! The thread that executes large blocks, so that the node's thread goes on ordering meanwhile.

use std::{
    any::Any,
    io,
    sync::Arc,
    task::{Context, Poll},
    thread,
};

use meridel_ledger::{SerialWorkers, Task, Workers};
use meridel_replica::{ExecutionJob, ExecutionResult, StoreError, TableReader};
use meridel_storage::DiskTableReader;
use meridel_types::{BankId, BatchKey, BatchRecord, SignedBatch, Uetr};
use rayon::prelude::*;
use tokio::sync::mpsc;

use crate::pool::Pool;

/// A smaller block executes in less time than two threads take to wake. See journal/execution-jobs.md.
pub(crate) const MIN_JOB_BYTES: u64 = 32 << 10;
/// Fewer chunks take under a millisecond, and helpers would spend most of their time on waking and on waiting for more.
const MIN_PARALLEL_TASK_COUNT: usize = 16;

/// Returns the threads that screen and hash beside the executor. Below 8 cores they would only displace verifiers.
fn count_helpers(core_count: usize) -> usize {
    if core_count < 8 { 0 } else { (core_count / 4).min(4) }
}

/// The duplicate table as a job reads it, with the threads for the job's chunks.
struct ParallelTable {
    table: DiskTableReader,
    threads: rayon::ThreadPool,
}

impl ParallelTable {
    /// The calling thread joins the pool, so that it takes the chunks for which no helper has woken.
    fn new(table: DiskTableReader, helper_count: usize) -> Result<Self, rayon::ThreadPoolBuildError> {
        let builder = rayon::ThreadPoolBuilder::new().num_threads(1 + helper_count).use_current_thread();
        Ok(Self { table, threads: builder.thread_name(|_| "executor-chunks".into()).build()? })
    }
}

impl Workers for ParallelTable {
    fn run_tasks(&self, tasks: Vec<Task<'_>>) {
        if tasks.len() < MIN_PARALLEL_TASK_COUNT {
            return SerialWorkers.run_tasks(tasks);
        }
        self.threads.install(|| tasks.into_par_iter().with_max_len(1).for_each(|task| task()));
    }
}

impl TableReader for ParallelTable {
    fn find_batch_record(&self, key: &BatchKey) -> Result<Option<BatchRecord>, StoreError> {
        self.table.find_batch_record(key)
    }

    fn find_batch_records(&self, keys: &[BatchKey]) -> Result<Vec<Option<BatchRecord>>, StoreError> {
        self.table.find_batch_records(keys)
    }

    fn find_settled_uetrs(
        &self,
        debtor: BankId,
        uetrs: &[Uetr],
        time_ms: u64,
    ) -> Result<Vec<bool>, StoreError> {
        self.table.find_settled_uetrs(debtor, uetrs, time_ms)
    }

    fn screen_batches(&self, batches: &[&SignedBatch]) -> Vec<bool> {
        let mut are_absent = vec![false; batches.len()];
        self.get_workers().process_chunks(&mut are_absent, |start, are_absent| {
            are_absent.copy_from_slice(&self.table.screen_batches(&batches[start..][..are_absent.len()]));
        });
        are_absent
    }

    fn get_workers(&self) -> &dyn Workers {
        self
    }
}

/// The replica bounds its outstanding jobs, and thus both channels. The thread ends when this is dropped.
pub(crate) struct Executor {
    jobs: mpsc::UnboundedSender<Box<ExecutionJob>>,
    results: mpsc::UnboundedReceiver<ExecutionResult>,
    table: DiskTableReader,
}

impl Executor {
    pub fn start(table: DiskTableReader, core_count: usize) -> io::Result<Self> {
        let (jobs, mut job_receiver) = mpsc::unbounded_channel::<Box<ExecutionJob>>();
        let (result_sender, results) = mpsc::unbounded_channel();
        let (job_table, (start_sender, start_receiver)) = (table.clone(), std::sync::mpsc::channel());
        let run_jobs = move || {
            let table = ParallelTable::new(job_table, count_helpers(core_count));
            let table = table.map_err(|error| start_sender.send(error)).ok()?;
            drop(start_sender);
            std::iter::from_fn(|| job_receiver.blocking_recv())
                .try_for_each(|job| result_sender.send(job.run(&table)).ok())
        };
        thread::Builder::new().name("executor".into()).spawn(run_jobs)?;
        start_receiver.recv().map_or(Ok(Self { jobs, results, table }), |error| Err(io::Error::other(error)))
    }

    pub fn submit_job(&self, job: Box<ExecutionJob>) {
        // The thread outlives `jobs`, and a panic ends the process.
        _ = self.jobs.send(job);
    }

    /// A release follows each large append, whose remaining work the next job would otherwise wait for.
    pub fn release_memory(&self, value: Arc<dyn Any + Send + Sync>, pool: &Pool) {
        let table = self.table.clone();
        pool.submit_job(move || {
            table.finish_appends();
            drop(value);
        });
    }

    /// Without a result, it wakes the task of `context` at the next one.
    pub fn poll_result(&mut self, context: &mut Context<'_>) -> Option<ExecutionResult> {
        if let Poll::Ready(result) = self.results.poll_recv(context) { result } else { None }
    }
}
