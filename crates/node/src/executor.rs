//! The thread that executes large blocks, so that the node's thread goes on ordering meanwhile.

use std::{
    any::Any,
    io,
    sync::Arc,
    task::{Context, Poll},
    thread,
};

use meridel_replica::{ExecutionJob, ExecutionResult};
use meridel_storage::DiskTableReader;
use tokio::sync::mpsc;

use crate::pool::Pool;

/// A smaller block executes in less time than two threads take to wake. See journal/execution-jobs.md.
pub(crate) const MIN_JOB_BYTES: u64 = 32 << 10;

/// The replica bounds its outstanding jobs, and thus both channels. The thread ends when this is dropped.
pub(crate) struct Executor {
    jobs: crossbeam_channel::Sender<Box<ExecutionJob>>,
    results: mpsc::UnboundedReceiver<ExecutionResult>,
    table: DiskTableReader,
}

impl Executor {
    pub fn start(table: DiskTableReader) -> io::Result<Self> {
        let (jobs, job_receiver) = crossbeam_channel::unbounded::<Box<ExecutionJob>>();
        let (result_sender, results) = mpsc::unbounded_channel();
        let job_table = table.clone();
        let run_jobs =
            move || job_receiver.iter().try_for_each(|job| result_sender.send(job.run(&job_table)).ok());
        thread::Builder::new().name("executor".into()).spawn(run_jobs)?;
        Ok(Self { jobs, results, table })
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
