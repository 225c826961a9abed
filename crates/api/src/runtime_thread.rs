//! Named threads with their own Tokio runtime.

use tokio::{
    runtime::{Builder, Handle},
    sync::oneshot,
};

/// Runs a runtime until this value is dropped.
#[derive(Debug)]
pub struct RuntimeThread {
    pub runtime: Handle,
    _stop_sender: oneshot::Sender<()>,
}

impl RuntimeThread {
    /// With a `worker_count` above 1, that many threads share the tasks.
    pub fn spawn(name: &str, worker_count: usize) -> std::io::Result<Self> {
        let runtime = match worker_count {
            0 | 1 => Builder::new_current_thread().enable_all().build()?,
            _ => Builder::new_multi_thread()
                .worker_threads(worker_count)
                .thread_name(name)
                .enable_all()
                .build()?,
        };
        let (stop_sender, stop_receiver) = oneshot::channel();
        let thread = Self { runtime: runtime.handle().clone(), _stop_sender: stop_sender };
        std::thread::Builder::new().name(name.into()).spawn(move || runtime.block_on(stop_receiver))?;
        Ok(thread)
    }
}
