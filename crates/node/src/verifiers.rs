//! The threads that decode and verify lane data, so that the node's thread only orders it.

use std::{io, thread};

use meridel_replica::{VerificationJob, VerificationResult};
use tokio::sync::mpsc;

/// More would only compete with the node's thread for memory bandwidth.
const MAX_THREAD_COUNT: usize = 6;

/// Each lane has one job at most, which bounds both channels. The threads end when this is dropped.
pub(crate) struct Verifiers {
    jobs: crossbeam_channel::Sender<VerificationJob>,
    pub results: mpsc::UnboundedReceiver<VerificationResult>,
}

impl Verifiers {
    pub fn start() -> io::Result<Self> {
        let (jobs, job_receiver) = crossbeam_channel::unbounded::<VerificationJob>();
        let (result_sender, results) = mpsc::unbounded_channel();
        let core_count = thread::available_parallelism()?.get();
        for _ in 0..(core_count / 2).clamp(1, MAX_THREAD_COUNT) {
            let (job_receiver, result_sender) = (job_receiver.clone(), result_sender.clone());
            let run_jobs = move || job_receiver.iter().try_for_each(|job| result_sender.send(job.run()));
            thread::Builder::new().name("verifier".into()).spawn(run_jobs)?;
        }
        Ok(Self { jobs, results })
    }

    pub fn submit_job(&self, job: VerificationJob) {
        // The threads outlive `jobs`, and a panic ends the process.
        _ = self.jobs.send(job);
    }
}
