//! A named thread with its own Tokio runtime.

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
    pub fn spawn(name: &str) -> std::io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (stop_sender, stop_receiver) = oneshot::channel();
        let thread = Self { runtime: runtime.handle().clone(), _stop_sender: stop_sender };
        std::thread::Builder::new().name(name.into()).spawn(move || runtime.block_on(stop_receiver))?;
        Ok(thread)
    }
}
