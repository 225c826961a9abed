//! Submits each journaled payment until it has a final result, whether or not a caller still waits.
//!
//! One task works in rounds: it reads the history up to a fresh ledger, checks the payments that are
//! due, and signs them in the order of their acceptance. Each names the last earlier one without a
//! result as its predecessor, so that the ledger keeps that order whichever nodes receive them.

use std::{
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use anyhow::{Context, Result};
use meridel_client::{Client, ClientConfig};
use meridel_types::{Batch, KeyHandle, SignedBatch};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};

use crate::{
    driver::{Attempt, Driver},
    journal::{Delay, StoredPayment, Verdict},
    message::Payment,
    queue::{Backlog, Candidate, MAX_HOLD_STEP_MS, Progress, Queue, Stage},
    result::PaymentResult,
};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
/// Bounds the history that a payment must scan before it is signed.
const SCAN_INTERVAL: Duration = Duration::from_secs(10);
/// The least wait for a held payment, in case ledger time stands still.
const MIN_HOLD_DELAY: Duration = Duration::from_millis(100);
/// The interval between checks of a payment behind one of `meridel submit`, which notifies nobody.
const SUBMIT_POLL_INTERVAL_MS: u64 = 2000;

/// A verified ledger time, and when it arrived.
#[derive(Clone, Copy)]
pub(crate) struct LedgerClock {
    pub time_ms: u64,
    instant: Instant,
}

impl LedgerClock {
    /// Uses only a difference of the monotonic clock, so the local date has no effect.
    fn convert_instant(&self, instant: Instant) -> u64 {
        let [later_ms, earlier_ms] =
            [instant - self.instant, self.instant - instant].map(|duration| duration.as_millis() as u64);
        (self.time_ms + later_ms).saturating_sub(earlier_ms)
    }
}

pub(crate) struct Submitter {
    client: Client,
    client_config_path: PathBuf,
    driver: Driver,
    validity_ms: u64,
    queue: Mutex<Queue>,
    queue_change: Notify,
    /// `None` before the first scan.
    pub clock: watch::Sender<Option<LedgerClock>>,
}

impl Submitter {
    /// Tracks the pending payments of the journal, and starts to submit them.
    pub async fn start(
        client: Client,
        client_config_path: PathBuf,
        driver: Driver,
        validity_ms: u64,
    ) -> Result<Arc<Self>> {
        let mut queue = Queue::default();
        for (stored, expires_at_ms) in driver.journal.list_pending_payments().await? {
            queue.insert_payment(stored.sequence, stored.payment, expires_at_ms);
        }
        let (queue, queue_change, clock) = (Mutex::new(queue), Notify::new(), watch::Sender::new(None));
        let submitter =
            Arc::new(Self { client, client_config_path, driver, validity_ms, queue, queue_change, clock });
        tokio::spawn(Arc::clone(&submitter).run_rounds(submitter.read_payment_key()?));
        Ok(submitter)
    }

    pub fn get_backlog(&self) -> Backlog {
        self.lock_queue().get_backlog()
    }

    /// Whether the last attempt to read the ledger, or to submit the first payment, has failed.
    pub fn is_failing(&self) -> bool {
        self.lock_queue().is_failing()
    }

    pub fn list_payments(&self) -> Vec<(Arc<Payment>, Stage, Progress)> {
        self.lock_queue().list_payments()
    }

    /// Returns `None` before the first scan.
    pub fn estimate_ledger_time_ms(&self) -> Option<u64> {
        Some(self.clock.borrow().as_ref()?.convert_instant(Instant::now()))
    }

    /// Returns the expiry of a payment that is accepted now, unless no ledger time is known yet.
    pub fn estimate_expiry_ms(&self, payment: &Payment) -> Option<u64> {
        Some(payment.compute_expiry_ms(self.estimate_ledger_time_ms()?, self.validity_ms))
    }

    /// Ends a payment that the journal has withdrawn. Call it from the journal's callback.
    pub fn remove_payment(&self, stored: &StoredPayment) {
        self.lock_queue().finish_attempt(stored.sequence, stored.result.clone());
        self.queue_change.notify_one();
    }

    /// Returns the progress of a payment, and queues it if it is new. Call it from a callback of the
    /// journal, which orders it with acceptances and results.
    pub fn track_payment(&self, stored: StoredPayment) -> watch::Receiver<Progress> {
        if let Some(result) = stored.result {
            return watch::channel(Progress::Finished(result)).1;
        }
        let progress = self.lock_queue().insert_payment(stored.sequence, stored.payment, None);
        self.queue_change.notify_one();
        progress
    }

    fn read_payment_key(&self) -> Result<Arc<KeyHandle>> {
        let path = &self.client_config_path;
        let config = ClientConfig { operator_token: None, ..ClientConfig::read(path)? };
        let key = config.load_options(Arc::clone(self.client.get_verifier()))?.payment_key;
        key.map(Arc::new).with_context(|| format!("{} names no payment_key", path.display()))
    }

    async fn run_rounds(self: Arc<Self>, mut payment_key: Arc<KeyHandle>) {
        loop {
            match self.run_round(&mut payment_key).await {
                Ok(ledger_time_ms) => self.wait_for_work(ledger_time_ms).await,
                Err(error) => {
                    let reason = format!("{error:#}");
                    tracing::warn!(?reason, "no payment can be checked");
                    self.lock_queue().set_round_failure(Some(reason));
                    sleep(MIN_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn wait_for_work(&self, ledger_time_ms: u64) {
        let release_ms = self.lock_queue().find_next_release_ms(ledger_time_ms);
        let hold_delay = release_ms.map(|release_ms| Duration::from_millis(release_ms - ledger_time_ms));
        let wait = async {
            while self.lock_queue().list_candidates(ledger_time_ms, Instant::now()).is_empty() {
                self.queue_change.notified().await;
            }
        };
        let _ = timeout(hold_delay.unwrap_or(SCAN_INTERVAL).clamp(MIN_HOLD_DELAY, SCAN_INTERVAL), wait).await;
    }

    /// Returns the ledger time of the round.
    async fn run_round(self: &Arc<Self>, payment_key: &mut Arc<KeyHandle>) -> Result<u64> {
        let start = Instant::now();
        let (ledger, arrival) = self.driver.scan_history().await?;
        let clock = LedgerClock { time_ms: ledger.time_ms, instant: arrival.into() };
        self.clock.send_replace(Some(clock));
        // The read is fresh only for the payments that were accepted before it.
        let candidates = self.lock_queue().list_candidates(ledger.time_ms, start);
        if candidates.iter().any(|candidate| candidate.failure_count > 0) {
            // A motion may have replaced the key.
            match self.read_payment_key() {
                // An unchanged key keeps its session with the HSM.
                Ok(key) if key.get_public_key() == payment_key.get_public_key() => {}
                Ok(key) => *payment_key = key,
                Err(error) => {
                    tracing::warn!(reason = ?format!("{error:#}"), "cannot read the payment key again")
                }
            }
        }
        let start_check = |Candidate { sequence, payment, acceptance, expires_at_ms, failure_count }| {
            let expires_at_ms = expires_at_ms
                .unwrap_or(payment.compute_expiry_ms(clock.convert_instant(acceptance), self.validity_ms));
            let attempt = Attempt { payment, sequence: Some(sequence), ledger, expires_at_ms };
            (self.driver.check_attempt(&attempt), attempt, sequence, failure_count)
        };
        for (check, attempt, sequence, failure_count) in
            Vec::from_iter(candidates.into_iter().map(start_check))
        {
            let verdict = check.await?;
            let (mut queue, mut predecessor) = (self.lock_queue(), None);
            let next_check_ms = ledger.time_ms + MAX_HOLD_STEP_MS;
            match verdict {
                Verdict::Sign => predecessor = queue.start_submission(sequence, attempt.expires_at_ms),
                Verdict::Wait(Delay::Early(rejection)) => {
                    let until_ms = next_check_ms.min(attempt.payment.window.get_earliest_ms());
                    queue.set_stage(
                        sequence,
                        Stage::Held { until_ms, blocker: None },
                        Some(format!("held: {rejection}")),
                    );
                    continue;
                }
                Verdict::Wait(Delay::Behind { cause, sequence: blocker }) => {
                    let until_ms =
                        blocker.map_or(ledger.time_ms + SUBMIT_POLL_INTERVAL_MS, |_| next_check_ms);
                    queue.set_stage(
                        sequence,
                        Stage::Held { until_ms, blocker },
                        Some(format!("held: {cause}")),
                    );
                    continue;
                }
                _ => queue.set_stage(sequence, Stage::Resolving, None),
            }
            let (submitter, payment_key) = (Arc::clone(self), Arc::clone(payment_key));
            tokio::spawn(async move {
                let result = submitter
                    .run_attempt(&attempt, verdict, &payment_key, predecessor, (sequence, failure_count))
                    .await;
                submitter.lock_queue().finish_attempt(sequence, result);
                submitter.queue_change.notify_one();
            });
        }
        self.lock_queue().set_round_failure(None);
        Ok(ledger.time_ms)
    }

    /// Returns `None` to give the payment to the next round. `predecessor` is a batch id and its progress.
    async fn run_attempt(
        &self,
        attempt: &Attempt,
        verdict: Verdict,
        payment_key: &KeyHandle,
        predecessor: Option<(String, watch::Receiver<Progress>)>,
        (sequence, failure_count): (u64, u32),
    ) -> Option<PaymentResult> {
        let (predecessor, predecessor_progress) = predecessor.unzip();
        let send_batch = |batch| async move {
            Ok(self
                .client
                .submit_batch(&sign_batch(Batch { predecessor, ..batch }, payment_key).await?)
                .await?)
        };
        let error = match self.driver.complete_attempt(attempt, verdict, send_batch).await {
            Ok(result) => return result,
            Err(error) => error,
        };
        let (batch_id, reason) = (&attempt.payment.batch.batch_id, format!("{error:#}"));
        tracing::warn!(?batch_id, ?reason, "the payment is still pending");
        self.lock_queue().record_failure(sequence, reason);
        let delay = MAX_RETRY_DELAY.min(MIN_RETRY_DELAY * (1 << failure_count.min(8)));
        match predecessor_progress {
            // Nodes may have had no room for a batch that waits, and later payments wait for this one.
            Some(mut progress) => drop(timeout(delay, progress.wait_for(Progress::is_finished)).await),
            None => sleep(delay).await,
        }
        None
    }

    fn lock_queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("no holder of the lock panics")
    }
}

/// An HSM can block for seconds, which must not stall the runtime's threads.
async fn sign_batch(batch: Batch, payment_key: &KeyHandle) -> Result<SignedBatch> {
    Ok(match payment_key {
        KeyHandle::Memory(key) => batch.sign(key),
        KeyHandle::External(_) => {
            let payment_key = payment_key.clone();
            tokio::task::spawn_blocking(move || batch.try_sign(&payment_key)).await??
        }
    })
}
