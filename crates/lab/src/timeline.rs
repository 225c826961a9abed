//! The clock of a run, and the events that it prints and reports.

use std::{
    sync::{Mutex, MutexGuard},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};

const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Locks a mutex whose holders never panic.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

/// Polls until `find` returns a value. `subject` completes "waiting for".
pub fn wait_until<T>(subject: &str, timeout: Duration, mut find: impl FnMut() -> Option<T>) -> Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        match find() {
            Some(value) => return Ok(value),
            None if Instant::now() >= deadline => bail!("timeout after {timeout:?} waiting for {subject}"),
            None => thread::sleep(POLL_INTERVAL),
        }
    }
}

/// Monotonic time since time zero, so a change of the wall clock during a run has no effect.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    zero: Instant,
}

impl Clock {
    pub fn new(zero: Instant) -> Self {
        Self { zero }
    }

    pub fn get_us(self) -> u64 {
        self.zero.elapsed().as_micros() as u64
    }

    pub fn get_remaining(self, time_us: u64) -> Duration {
        (self.zero + Duration::from_micros(time_us)).saturating_duration_since(Instant::now())
    }

    /// Returns false as soon as `is_cancelled` does, which is asked every 50 ms.
    pub fn sleep_until(self, time_us: u64, is_cancelled: impl Fn() -> bool) -> bool {
        while !is_cancelled() {
            match self.get_remaining(time_us) {
                Duration::ZERO => return true,
                remaining => thread::sleep(remaining.min(Duration::from_millis(50))),
            }
        }
        false
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    pub at_us: u64,
    pub text: String,
}

pub struct EventLog {
    pub clock: Clock,
    events: Mutex<Vec<Event>>,
}

impl EventLog {
    pub fn new(clock: Clock) -> Self {
        Self { clock, events: Mutex::default() }
    }

    /// Prints the event to stderr, keeps it for the report, and returns its time.
    pub fn add_event(&self, text: impl Into<String>) -> u64 {
        let event = Event { at_us: self.clock.get_us(), text: text.into() };
        eprintln!("{:9.3} s  {}", event.at_us as f64 / 1e6, event.text);
        let at_us = event.at_us;
        lock(&self.events).push(event);
        at_us
    }

    pub fn list_events(&self) -> Vec<Event> {
        lock(&self.events).clone()
    }
}
