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
