//! The work that the driver runs on its pool. A job needs nothing of the replica, and its result is an event.

use crate::{
    data_path::lanes,
    sync::range_job::{RangeJob, RangeResult},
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
