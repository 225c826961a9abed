//! The threads that decode and verify batches, so that the ordering thread only orders them.

use std::{io, thread};

use meridel_replica::{VerificationJob, VerificationResult};

/// More would only compete with the ordering thread for memory bandwidth.
const MAX_THREAD_COUNT: usize = 6;

type Job = Box<dyn FnOnce() + Send>;

/// Each user bounds its own open jobs. The threads end when the last clone is dropped.
#[derive(Clone)]
pub(crate) struct Pool {
    jobs: crossbeam_channel::Sender<Job>,
}

impl Pool {
    pub fn start(core_count: usize) -> io::Result<Self> {
        let (jobs, receiver) = crossbeam_channel::unbounded::<Job>();
        for _ in 0..(core_count / 2).clamp(1, MAX_THREAD_COUNT) {
            let receiver = receiver.clone();
            thread::Builder::new()
                .name("verifier".into())
                .spawn(move || receiver.iter().for_each(|job| job()))?;
        }
        Ok(Self { jobs })
    }

    /// A large job spreads over the threads.
    pub fn submit_verification(
        &self,
        job: VerificationJob,
        deliver: impl Fn(VerificationResult) + Clone + Send + 'static,
    ) {
        let pool = self.clone();
        self.submit_job(move || job.run_in_parts(|part| pool.submit_job(part), deliver));
    }

    pub fn submit_job(&self, job: impl FnOnce() + Send + 'static) {
        // The threads outlive `jobs`, and a panic ends the process.
        _ = self.jobs.send(Box::new(job));
    }
}
