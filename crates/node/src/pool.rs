//! The threads that decode and verify batches, so that the ordering thread only orders them.

use std::{
    collections::VecDeque,
    io,
    sync::{Arc, Condvar, Mutex, MutexGuard},
    thread,
};

use meridel_replica::{VerificationJob, VerificationResult};

/// More would only compete with the ordering thread for memory bandwidth.
const MAX_THREAD_COUNT: usize = 6;

type Job = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct State {
    jobs: VecDeque<Job>,
    idle_count: usize,
    is_closed: bool,
}

/// An idle thread sleeps at once. A channel's receiver would first yield repeatedly, which takes the cores from
/// busy threads. See journal/cost-of-a-payment.md.
#[derive(Default)]
struct Queue {
    state: Mutex<State>,
    has_changed: Condvar,
}

impl Queue {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    /// Returns `None` once the queue is closed and empty.
    fn wait_for_job(&self) -> Option<Job> {
        let mut state = self.lock_state();
        while state.jobs.is_empty() && !state.is_closed {
            state.idle_count += 1;
            state = self.has_changed.wait(state).expect("no holder panics");
            state.idle_count -= 1;
        }
        state.jobs.pop_front()
    }
}

/// Closes the queue when it is dropped.
struct QueueGuard(Arc<Queue>);

impl Drop for QueueGuard {
    fn drop(&mut self) {
        self.0.lock_state().is_closed = true;
        self.0.has_changed.notify_all();
    }
}

/// Each user bounds its own open jobs. The threads end when the last clone is dropped.
#[derive(Clone)]
pub(crate) struct Pool(Arc<QueueGuard>);

impl Pool {
    pub fn start(core_count: usize) -> io::Result<Self> {
        let guard = QueueGuard(Arc::default());
        for _ in 0..(core_count / 2).clamp(1, MAX_THREAD_COUNT) {
            let queue = Arc::clone(&guard.0);
            thread::Builder::new()
                .name("verifier".into())
                .spawn(move || std::iter::from_fn(|| queue.wait_for_job()).for_each(|job| job()))?;
        }
        Ok(Self(Arc::new(guard)))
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
        let (job, QueueGuard(queue)) = (Box::new(job), &*self.0);
        let mut state = queue.lock_state();
        state.jobs.push_back(job);
        // Each earlier job has woken a thread already.
        let needs_thread = state.jobs.len() <= state.idle_count;
        drop(state);
        if needs_thread {
            queue.has_changed.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    #[test]
    fn jobs_use_all_threads_at_once_and_outlast_the_pool() {
        const ROUND_COUNT: usize = 2_000;
        let (pool, (sender, receiver)) = (Pool::start(2 * MAX_THREAD_COUNT).unwrap(), mpsc::channel());
        let barrier = Arc::new(Barrier::new(MAX_THREAD_COUNT));
        let submit_round = || {
            for _ in 0..MAX_THREAD_COUNT {
                let (barrier, sender) = (Arc::clone(&barrier), sender.clone());
                pool.submit_job(move || _ = barrier.wait().is_leader().then(|| sender.send(())));
            }
        };
        for _ in 0..ROUND_COUNT {
            submit_round();
            receiver.recv_timeout(std::time::Duration::from_secs(60)).expect("a job has no thread");
        }
        (0..ROUND_COUNT).for_each(|_| submit_round());
        drop((pool, sender));
        assert_eq!(receiver.iter().count(), ROUND_COUNT);
    }
}
