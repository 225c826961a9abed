//! Work on a thread of its own.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    thread,
};

use anyhow::{Context, Result};

/// Dropping it asks the work to stop, and does not wait for that.
pub struct Job<T> {
    result: mpsc::Receiver<Result<T>>,
    flags: Arc<Flags>,
}

#[derive(Default)]
struct Flags {
    is_cancelled: AtomicBool,
    is_finished: AtomicBool,
}

impl<T: Send + 'static> Job<T> {
    /// `work` gets the flag that asks it to stop. `wake` runs once it has its result.
    pub fn start(
        name: &str,
        wake: &Arc<dyn Fn() + Send + Sync>,
        work: impl FnOnce(&AtomicBool) -> Result<T> + Send + 'static,
    ) -> Result<Self> {
        let (flags, wake, (sender, result)) = (Arc::<Flags>::default(), Arc::clone(wake), mpsc::channel());
        let job = Self { result, flags: Arc::clone(&flags) };
        let run = move || {
            let _ = sender.send(work(&flags.is_cancelled));
            flags.is_finished.store(true, Ordering::Release);
            wake();
        };
        thread::Builder::new().name(name.into()).spawn(run).context("cannot start a thread").map(|_| job)
    }

    pub fn is_finished(&self) -> bool {
        self.flags.is_finished.load(Ordering::Acquire)
    }

    pub fn wait_for_result(self) -> Result<T> {
        self.result.recv().context("a background thread has panicked")?
    }
}

impl<T> Drop for Job<T> {
    fn drop(&mut self) {
        self.flags.is_cancelled.store(true, Ordering::Relaxed);
    }
}
