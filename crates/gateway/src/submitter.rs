//! Submits each journaled payment until it has a final result, whether or not a caller still waits.
//!
//! One task works in rounds: it reads the history up to a fresh ledger, checks the payments that are
//! due, and signs them in the order of their acceptance. Each names the last earlier one without a
//! result as its predecessor, so that the ledger keeps that order whichever nodes receive them.

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use meridel_client::{Client, ClientConfig, get_unix_ms};
use meridel_types::{Batch, KeyHandle, PublicKey, SignedBatch};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};

use crate::{
    driver::Driver,
    journal::{Attempt, Delay, PendingPayment, StoredPayment, Verdict},
    message::Payment,
    monitoring::Monitor,
    queue::{Candidate, Hold, MAX_HOLD_STEP_MS, Progress, Queue},
    result::PaymentResult,
};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
/// A standby gateway stays fenced for months.
const FENCED_RETRY_DELAY: Duration = Duration::from_secs(2);
/// Bounds the history that a payment must scan before it is signed.
const SCAN_INTERVAL: Duration = Duration::from_secs(10);
/// The least wait for a held payment, in case ledger time stands still.
const MIN_HOLD_DELAY: Duration = Duration::from_millis(100);
/// The interval between checks of a payment behind one of `meridel submit`, which notifies nobody.
const SUBMIT_POLL_INTERVAL_MS: u64 = 2000;
pub(crate) const FENCE_CAUSE: &str = "this gateway does not have the bank's current payment key; \
    install that key, or use the gateway that has it";
const SUSPENSION_CAUSE: &str = "it was pending in the backup from which the journal was restored; \
    send it again, or withdraw it";

/// A verified ledger time, and when it arrived.
#[derive(Clone, Copy)]
pub(crate) struct LedgerClock {
    pub time_ms: u64,
    pub instant: Instant,
}

impl LedgerClock {
    /// Uses only a difference of the monotonic clock, so the local date has no effect.
    fn convert_instant(&self, instant: Instant) -> u64 {
        let [later_ms, earlier_ms] =
            [instant - self.instant, self.instant - instant].map(|duration| duration.as_millis() as u64);
        (self.time_ms + later_ms).saturating_sub(earlier_ms)
    }
}

fn read_payment_key(client: &Client, path: &Path) -> Result<Arc<KeyHandle>> {
    let config = ClientConfig { operator_token: None, ..ClientConfig::read(path)? };
    let key = config.load_options(Arc::clone(client.get_verifier()))?.payment_key;
    key.map(Arc::new).with_context(|| format!("{} names no payment_key", path.display()))
}

/// Returns the hold that `verdict` asks for, and its cause.
fn find_hold<'a>(attempt: &Attempt, verdict: &'a Verdict) -> Option<(Hold, &'a str)> {
    let (time_ms, earliest_ms) = (attempt.ledger.time_ms, attempt.payment.window.get_earliest_ms());
    let (until_ms, blocker, cause) = match verdict {
        Verdict::Wait(Delay::Early(rejection)) => (earliest_ms, None, rejection.message.as_str()),
        Verdict::Wait(Delay::Behind { cause, sequence: None }) => {
            (time_ms + SUBMIT_POLL_INTERVAL_MS, None, &**cause)
        }
        Verdict::Wait(Delay::Behind { cause, sequence }) => (u64::MAX, *sequence, &**cause),
        Verdict::Wait(Delay::Suspended) => (u64::MAX, None, SUSPENSION_CAUSE),
        _ => return None,
    };
    Some((Hold { until_ms: until_ms.min(time_ms + MAX_HOLD_STEP_MS), blocker }, cause))
}

pub(crate) struct Submitter {
    client: Client,
    client_config_path: PathBuf,
    driver: Driver,
    validity_ms: u64,
    queue: Mutex<Queue>,
    queue_change: Notify,
    monitor: Arc<Monitor>,
    /// The bank's payment key in the ledger, and the epoch in which that was read.
    ledger_key: Mutex<Option<(u64, PublicKey)>>,
    payment_key: watch::Sender<Arc<KeyHandle>>,
    is_fenced: AtomicBool,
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
        monitor: Arc<Monitor>,
    ) -> Result<Arc<Self>> {
        let mut queue = Queue::default();
        for pending in driver.journal.list_pending_payments().await? {
            queue.insert_payment(pending, get_unix_ms());
        }
        let submitter = Arc::new(Self {
            payment_key: watch::Sender::new(read_payment_key(&client, &client_config_path)?),
            client,
            client_config_path,
            driver,
            validity_ms,
            queue: Mutex::new(queue),
            queue_change: Notify::new(),
            monitor,
            ledger_key: Mutex::default(),
            is_fenced: AtomicBool::new(false),
            clock: watch::Sender::new(None),
        });
        tokio::spawn(Arc::clone(&submitter).run_rounds());
        Ok(submitter)
    }

    /// Whether the ledger has another payment key for the bank, as after a failover to another site.
    pub fn is_fenced(&self) -> bool {
        self.is_fenced.load(Ordering::Relaxed)
    }

    /// Uses the local clock before the first scan, so it must decide no result.
    pub fn estimate_time_ms(&self) -> u64 {
        self.estimate_ledger_time_ms().unwrap_or_else(get_unix_ms)
    }

    /// Returns `None` before the first scan.
    pub fn estimate_ledger_time_ms(&self) -> Option<u64> {
        Some(self.clock.borrow().as_ref()?.convert_instant(Instant::now()))
    }

    /// Returns the expiry of a payment that is accepted now, unless no ledger time is known yet.
    pub fn estimate_expiry_ms(&self, payment: &Payment) -> Option<u64> {
        Some(payment.compute_expiry_ms(self.estimate_ledger_time_ms()?, self.validity_ms))
    }

    /// Ends a payment whose result is in the journal.
    pub fn finish_payment(&self, sequence: u64, payment: &Payment, result: PaymentResult) {
        let duration = self.lock_queue().remove_payment(sequence, result.clone());
        duration.into_iter().for_each(|duration| self.monitor.record_result(payment, &result, duration));
        self.queue_change.notify_one();
    }

    /// Applies `change` to the queue, and starts a round if that makes a payment due.
    pub fn update_queue<T>(&self, change: impl FnOnce(&mut Queue) -> T) -> T {
        let value = change(&mut self.lock_queue());
        self.queue_change.notify_one();
        value
    }

    /// Returns the progress of a payment, and queues it if it is new. Call it from a callback of the
    /// journal, which orders it with acceptances and results.
    pub fn track_payment(&self, stored: StoredPayment) -> watch::Receiver<Progress> {
        if let Some(result) = stored.result {
            return watch::channel(Progress::Finished(result)).1;
        }
        let pending = PendingPayment { stored, expires_at_ms: None, is_suspended: false };
        self.update_queue(|queue| queue.insert_payment(pending, self.estimate_time_ms()))
    }

    /// Compares the payment key with that of the last scan's epoch, and returns it.
    pub async fn update_fence(&self) -> Result<Arc<KeyHandle>> {
        let ledger_key = self.fetch_ledger_key().await?;
        if ledger_key != self.payment_key.borrow().get_public_key() {
            // The operator may have installed the new key.
            match read_payment_key(&self.client, &self.client_config_path) {
                Ok(key) if key.get_public_key() == ledger_key => _ = self.payment_key.send_replace(key),
                Ok(_) => {}
                Err(error) => {
                    tracing::warn!(reason = ?format!("{error:#}"), "cannot read the payment key again")
                }
            }
        }
        let payment_key = Arc::clone(&self.payment_key.borrow());
        self.is_fenced.store(ledger_key != payment_key.get_public_key(), Ordering::Relaxed);
        Ok(payment_key)
    }

    /// Reads the bank's payment key once in each epoch, since a replacement starts a new one.
    async fn fetch_ledger_key(&self) -> Result<PublicKey> {
        let lock_key = || self.ledger_key.lock().expect("no holder of the lock panics");
        let epoch = self.client.get_verifier().get_newest_membership().get_epoch();
        if let Some((_, key)) = lock_key().filter(|&(key_epoch, _)| key_epoch == epoch) {
            return Ok(key);
        }
        let members = self.client.get_members().await?;
        let own = members.iter().find(|record| record.member.bank == self.client.get_bank());
        let key = own.context("the bank is no member")?.member.payment_key.key;
        *lock_key() = Some((epoch, key));
        Ok(key)
    }

    async fn run_rounds(self: Arc<Self>) {
        loop {
            match self.run_round().await {
                Ok(ledger_time_ms) => self.wait_for_work(ledger_time_ms).await,
                Err(error) => {
                    let reason = format!("{error:#}");
                    if self.lock_queue().set_round_failure(Some(reason.clone())) {
                        tracing::warn!(?reason, "no payment can be checked");
                    }
                    sleep(if self.is_fenced() { FENCED_RETRY_DELAY } else { MIN_RETRY_DELAY }).await;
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
    async fn run_round(self: &Arc<Self>) -> Result<u64> {
        let start = Instant::now();
        let (ledger, arrival) = self.driver.scan_history().await?;
        let clock = LedgerClock { time_ms: ledger.time_ms, instant: arrival.into() };
        self.clock.send_replace(Some(clock));
        let payment_key = self.update_fence().await?;
        ensure!(!self.is_fenced(), FENCE_CAUSE);
        // The read is fresh only for the payments that were accepted before it.
        let candidates = self.lock_queue().list_candidates(ledger.time_ms, start);
        let start_check = |candidate: Candidate| {
            let (payment, accepted_at_ms) =
                (Arc::clone(&candidate.payment), clock.convert_instant(candidate.acceptance));
            let expires_at_ms = candidate
                .expires_at_ms
                .unwrap_or(payment.compute_expiry_ms(accepted_at_ms, self.validity_ms));
            let (sequence, is_suspended) = (Some(candidate.sequence), candidate.is_suspended);
            let attempt = Attempt { payment, sequence, ledger, expires_at_ms, is_suspended };
            (self.driver.journal.check_payment(attempt.clone()), attempt, candidate)
        };
        for (check, attempt, candidate) in Vec::from_iter(candidates.into_iter().map(start_check)) {
            let verdict = check.await?;
            let (mut queue, mut predecessor, sequence) = (self.lock_queue(), None, candidate.sequence);
            match (&verdict, find_hold(&attempt, &verdict)) {
                (_, Some((hold, cause))) => {
                    queue.hold_payment(&candidate, hold, cause);
                    continue;
                }
                (Verdict::Sign, _) => predecessor = queue.start_submission(sequence, attempt.expires_at_ms),
                _ => queue.start_resolution(sequence),
            }
            let (submitter, payment_key) = (Arc::clone(self), Arc::clone(&payment_key));
            tokio::spawn(async move {
                let counts = (sequence, candidate.failure_count);
                match submitter.run_attempt(&attempt, verdict, &payment_key, predecessor, counts).await {
                    Some(result) => submitter.finish_payment(sequence, &attempt.payment, result),
                    None => submitter.update_queue(|queue| queue.repeat_attempt(sequence)),
                }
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

    pub fn lock_queue(&self) -> MutexGuard<'_, Queue> {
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
