//! Tells whether a read on another thread hangs.

use std::{
    sync::{Arc, Mutex, PoisonError, Weak},
    time::{Duration, Instant},
};

const HANG_TIMEOUT: Duration = Duration::from_secs(if cfg!(test) { 1 } else { 10 });

#[derive(Default)]
pub struct ReadWatchdog(Mutex<Weak<Instant>>);

impl ReadWatchdog {
    /// The read lasts until the result is dropped.
    pub fn start_read(&self) -> Arc<Instant> {
        let start_time = Arc::new(Instant::now());
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = Arc::downgrade(&start_time);
        start_time
    }

    pub fn is_hung(&self) -> bool {
        let start_time = self.0.lock().unwrap_or_else(PoisonError::into_inner).upgrade();
        start_time.is_some_and(|start_time| start_time.elapsed() > HANG_TIMEOUT)
    }
}
