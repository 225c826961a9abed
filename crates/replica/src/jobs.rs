//! The work that the driver runs on other threads. A job needs nothing of the replica, and its result is an event.

use crate::{
    TableReader,
    data_path::lanes,
    execution,
    sync::{
        range_job::{RangeJob, RangeResult},
        replay::{ReplayJob, ReplayResult},
    },
};

/// The batches in a part of a job. As many signatures share one field inversion.
const PART_LENGTH: usize = 64;

#[derive(Clone, Debug)]
pub(crate) enum Job {
    Lanes(lanes::VerificationJob),
    Range(RangeJob),
}

#[derive(Debug)]
pub(crate) enum JobResult {
    Lanes(lanes::VerificationResult),
    Range(RangeResult),
}

#[derive(Clone, Debug)]
pub struct VerificationJob(Job);

#[derive(Debug)]
pub struct VerificationResult(pub(crate) JobResult);

impl From<Job> for VerificationJob {
    fn from(job: Job) -> Self {
        Self(job)
    }
}

impl VerificationJob {
    /// Runs a part of the job, and gives the other parts to `spawn`. The last one to end calls `deliver`.
    pub fn run_in_parts(
        self,
        spawn: impl Fn(Box<dyn FnOnce() + Send>),
        deliver: impl Fn(VerificationResult) + Clone + Send + 'static,
    ) {
        let Job::Lanes(job) = self.0 else { return deliver(self.run()) };
        let mut tasks = job.split(PART_LENGTH).into_iter().map(|part| {
            let deliver = deliver.clone();
            move || {
                part.run()
                    .into_iter()
                    .for_each(|result| deliver(VerificationResult(JobResult::Lanes(result))))
            }
        });
        let first_task = tasks.next();
        tasks.for_each(|task| spawn(Box::new(task)));
        first_task.into_iter().for_each(|task| task());
    }

    pub fn run(self) -> VerificationResult {
        VerificationResult(match self.0 {
            Job::Lanes(job) => JobResult::Lanes(job.run()),
            Job::Range(job) => JobResult::Range(job.run()),
        })
    }
}

/// A job that reads the duplicate table.
#[derive(Clone, Debug)]
pub(crate) enum TableJob {
    Block(execution::ExecutionJob),
    Replay(ReplayJob),
}

#[derive(Debug)]
pub(crate) enum TableJobResult {
    Block(Box<execution::ExecutionResult>),
    Replay(ReplayResult),
}

#[derive(Clone, Debug)]
pub struct ExecutionJob(TableJob);

#[derive(Debug)]
pub struct ExecutionResult(pub(crate) TableJobResult);

impl From<TableJob> for Box<ExecutionJob> {
    fn from(job: TableJob) -> Self {
        Self::new(ExecutionJob(job))
    }
}

impl ExecutionJob {
    /// `table` must read the store of the replica that has issued the job. That replica may go on meanwhile.
    /// Its earlier jobs must have run.
    pub fn run(self, table: &impl TableReader) -> ExecutionResult {
        ExecutionResult(match self.0 {
            TableJob::Block(job) => TableJobResult::Block(Box::new(job.run(table))),
            TableJob::Replay(job) => TableJobResult::Replay(job.run(table)),
        })
    }
}
