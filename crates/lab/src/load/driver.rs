//! Starts each operation at its scheduled time, whatever became of the earlier ones, up to the limit of a `CallQueue`.

use std::{
    num::NonZero,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::Result;

use super::{Answer, Caller, Completion, GRACE_US, Operation, Recorder, Schedule};
use crate::{check::Interval, timeline::lock};

/// The pacer wakes at most this often, which bounds both its CPU use and its error.
const MIN_WAKE_INTERVAL_US: u64 = 200;
/// At high rates the interval grows to this, because a wake-up of each client costs more than its calls.
const MAX_WAKE_INTERVAL_US: u64 = 1000;
/// What each operation of one wake-up adds to the next interval. It lets the interval grow from 10,000 operations/s on.
const WAKE_INTERVAL_US_PER_OPERATION: u64 = 100;
const RECORD_INTERVAL: Duration = Duration::from_millis(10);
/// Bounds the memory of an outage. An operation beyond it counts as unanswered.
const MAX_PENDING_COUNT: u64 = 1_000_000;

/// What the load has seen so far, at most `RECORD_INTERVAL` ago.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    pub receipt_count: u64,
    /// One more than the highest position in a receipt.
    pub ledger_size: u64,
    /// The latest scheduled time of a batch that has a receipt.
    pub newest_scheduled_us: u64,
}

struct Shared {
    caller: Caller,
    completions: Mutex<Vec<Completion>>,
    pending_count: AtomicU64,
    progress: Mutex<Progress>,
    is_stopping: AtomicBool,
    is_scheduling: AtomicBool,
    is_bank_restart_due: AtomicBool,
}

pub struct Load {
    shared: Arc<Shared>,
    recorder: JoinHandle<Result<Recorder>>,
}

impl Load {
    pub fn start(caller: Caller, schedule: Schedule, recorder: Recorder) -> Self {
        let shared = Arc::new(Shared {
            caller,
            completions: Mutex::default(),
            pending_count: AtomicU64::new(0),
            progress: Mutex::default(),
            is_stopping: AtomicBool::new(false),
            is_scheduling: AtomicBool::new(true),
            is_bank_restart_due: AtomicBool::new(false),
        });
        let (for_pacer, for_recorder) = (Arc::clone(&shared), Arc::clone(&shared));
        thread::spawn(move || for_pacer.pace_operations(schedule));
        Self { shared, recorder: thread::spawn(move || for_recorder.record_completions(recorder)) }
    }

    pub fn get_progress(&self) -> Progress {
        *lock(&self.shared.progress)
    }

    /// Makes [`Statistics::banks`](super::Statistics::banks) forget the batches that have ended.
    pub fn restart_bank_latencies(&self) {
        self.shared.is_bank_restart_due.store(true, SeqCst);
    }

    pub fn get_pending_count(&self) -> u64 {
        self.shared.pending_count.load(SeqCst)
    }

    /// Schedules nothing further.
    pub fn stop_scheduling(&self) {
        self.shared.is_stopping.store(true, SeqCst);
    }

    /// Waits for the end of the schedule, and for every operation to end or to be given up.
    pub fn finish(self) -> Result<Recorder> {
        self.recorder.join().expect("the recorder does not panic")
    }
}

impl Shared {
    fn pace_operations(self: Arc<Self>, schedule: Schedule) {
        // Linux would otherwise add up to 50 us to each sleep. The report shows the remaining lag.
        _ = rustix::thread::set_current_timer_slack(NonZero::new(1));
        let (clock, mut wake_us, mut interval_us) = (self.caller.clock, 0, 0);
        let is_stopping = || self.is_stopping.load(SeqCst);
        clock.sleep_until(0, is_stopping);
        for operation in schedule {
            if operation.scheduled_us > wake_us {
                let interval_us =
                    std::mem::take(&mut interval_us).clamp(MIN_WAKE_INTERVAL_US, MAX_WAKE_INTERVAL_US);
                wake_us = operation.scheduled_us.max(wake_us + interval_us);
                if !clock.sleep_until(wake_us, is_stopping) {
                    break;
                }
            }
            interval_us += WAKE_INTERVAL_US_PER_OPERATION;
            self.start_operation(operation);
        }
        self.caller.deadline_us.fetch_min(clock.get_us() + GRACE_US, SeqCst);
        self.is_scheduling.store(false, SeqCst);
    }

    fn start_operation(self: &Arc<Self>, operation: Operation) {
        if self.pending_count.fetch_add(1, SeqCst) >= MAX_PENDING_COUNT {
            let now_us = self.caller.clock.get_us();
            let answer = Answer::Unanswered(format!("{MAX_PENDING_COUNT} operations were already waiting"));
            let interval = Interval { start_us: now_us, end_us: now_us + GRACE_US };
            return self.add_completion(operation.complete(interval, answer, None));
        }
        let client = self.caller.select_client(&operation);
        let admitted = lock(&client.queue).admit_call(operation);
        if let Some(operation) = admitted {
            client.runtime.spawn(Arc::clone(self).run_operations(operation));
        }
    }

    /// Runs `first`, and then waiting operations of the same client until none is left.
    async fn run_operations(self: Arc<Self>, first: Operation) {
        let (queue, mut next) = (&self.caller.select_client(&first).queue, Some(first));
        while let Some(operation) = next {
            self.add_completion(self.caller.run_operation(operation).await);
            next = lock(queue).finish_call();
        }
    }

    fn add_completion(&self, completion: Completion) {
        lock(&self.completions).push(completion);
        self.pending_count.fetch_sub(1, SeqCst);
    }

    fn record_completions(&self, mut recorder: Recorder) -> Result<Recorder> {
        loop {
            let is_finished = !self.is_scheduling.load(SeqCst) && self.pending_count.load(SeqCst) == 0;
            let completions = std::mem::take(&mut *lock(&self.completions));
            self.update_progress(&completions);
            recorder.record_completions(completions).inspect_err(|_| self.is_stopping.store(true, SeqCst))?;
            if self.is_bank_restart_due.swap(false, SeqCst) {
                recorder.statistics.banks.clear();
            }
            if is_finished {
                return Ok(recorder);
            }
            thread::sleep(RECORD_INTERVAL);
        }
    }

    fn update_progress(&self, completions: &[Completion]) {
        let mut progress = lock(&self.progress);
        for completion in completions {
            if let Some((position, ..)) = completion.answer.summarize_batch() {
                progress.receipt_count += 1;
                progress.ledger_size = progress.ledger_size.max(position + 1);
                progress.newest_scheduled_us = progress.newest_scheduled_us.max(completion.scheduled_us);
            }
        }
    }
}
