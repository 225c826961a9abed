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
use meridel_types::{Batch, LedgerCommitment, SecretKey};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};

use crate::{
    journal::{Finding, Journal, StoredPayment, Verdict},
    message::Payment,
    queue::{Backlog, Candidate, Progress, Queue, Stage},
    result::PaymentResult,
};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
/// Bounds the history that a payment must scan before it is signed.
const SCAN_INTERVAL: Duration = Duration::from_secs(10);
/// The least wait for a held payment, in case ledger time stands still.
const MIN_HOLD_DELAY: Duration = Duration::from_millis(100);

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
    journal: Journal,
    validity_ms: u64,
    queue: Mutex<Queue>,
    queue_change: Notify,
    /// `None` before the first scan.
    pub clock: watch::Sender<Option<LedgerClock>>,
}

enum Action {
    Submit(Batch, Arc<SecretKey>),
    Resolve(Finding),
}

impl Submitter {
    /// Tracks the pending payments of the journal, and starts to submit them.
    pub async fn start(
        client: Client,
        client_config_path: PathBuf,
        journal: Journal,
        validity_ms: u64,
    ) -> Result<Arc<Self>> {
        let mut queue = Queue::default();
        for (stored, expires_at_ms) in journal.list_pending_payments().await? {
            queue.insert_payment(stored.sequence, stored.payment, expires_at_ms);
        }
        let (queue, queue_change, clock) = (Mutex::new(queue), Notify::new(), watch::Sender::new(None));
        let submitter =
            Arc::new(Self { client, client_config_path, journal, validity_ms, queue, queue_change, clock });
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

    /// Returns the expiry of a payment that is accepted now, unless no ledger time is known yet.
    pub fn estimate_expiry_ms(&self, payment: &Payment) -> Option<u64> {
        let now_ms = self.clock.borrow().as_ref()?.convert_instant(Instant::now());
        Some(payment.compute_expiry_ms(now_ms, self.validity_ms))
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

    fn read_payment_key(&self) -> Result<Arc<SecretKey>> {
        let path = &self.client_config_path;
        let config = ClientConfig { operator_token: None, ..ClientConfig::read(path)? };
        let key = config.load_options(Arc::clone(self.client.get_verifier()))?.payment_key;
        key.map(Arc::new).with_context(|| format!("{} names no payment_key", path.display()))
    }

    async fn run_rounds(self: Arc<Self>, mut payment_key: Arc<SecretKey>) {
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
    async fn run_round(self: &Arc<Self>, payment_key: &mut Arc<SecretKey>) -> Result<u64> {
        let start = Instant::now();
        let ledger = self.journal.read_ledger().await?;
        let clock = LedgerClock { time_ms: ledger.time_ms, instant: Instant::now() };
        self.journal.index_history(ledger).await?;
        self.clock.send_replace(Some(clock));
        // The read is fresh only for the payments that were accepted before it.
        let candidates = self.lock_queue().list_candidates(ledger.time_ms, start);
        if candidates.iter().any(|candidate| candidate.failure_count > 0) {
            // A motion may have replaced the key.
            match self.read_payment_key() {
                Ok(key) => *payment_key = key,
                Err(error) => {
                    tracing::warn!(reason = ?format!("{error:#}"), "cannot read the payment key again")
                }
            }
        }
        let start_check = |candidate: Candidate| {
            let accepted_at_ms = clock.convert_instant(candidate.acceptance);
            let expires_at_ms = (candidate.expires_at_ms)
                .unwrap_or(candidate.payment.compute_expiry_ms(accepted_at_ms, self.validity_ms));
            (
                self.journal.check_payment(&candidate.payment, ledger.time_ms, expires_at_ms),
                candidate,
                expires_at_ms,
            )
        };
        for (check, candidate, expires_at_ms) in Vec::from_iter(candidates.into_iter().map(start_check)) {
            let (verdict, sequence) = (check.await?, candidate.sequence);
            let mut queue = self.lock_queue();
            let mut predecessor_progress = None;
            let action = match verdict {
                Verdict::Sign => {
                    let predecessor;
                    (predecessor, predecessor_progress) =
                        queue.start_submission(sequence, expires_at_ms).unzip();
                    let batch = Batch {
                        predecessor,
                        ..candidate.payment.build_checked_batch(&ledger, expires_at_ms)
                    };
                    Action::Submit(batch, Arc::clone(payment_key))
                }
                Verdict::Hold(rejection) => {
                    queue.set_stage(sequence, Stage::Held, Some(format!("held: {rejection}")));
                    continue;
                }
                Verdict::Stop(finding) => {
                    queue.set_stage(sequence, Stage::Resolving, None);
                    Action::Resolve(finding)
                }
            };
            tokio::spawn(Arc::clone(self).run_action(candidate, action, predecessor_progress, ledger));
        }
        self.lock_queue().set_round_failure(None);
        Ok(ledger.time_ms)
    }

    /// Finishes the payment, or returns it to the next round.
    async fn run_action(
        self: Arc<Self>,
        candidate: Candidate,
        action: Action,
        predecessor_progress: Option<watch::Receiver<Progress>>,
        ledger: LedgerCommitment,
    ) {
        let Candidate { sequence, payment, failure_count, .. } = candidate;
        let attempt = async {
            let result = match action {
                Action::Submit(batch, key) => {
                    self.journal.resolve_receipt(self.client.submit_batch(&batch.sign(&key)).await?).await?
                }
                Action::Resolve(finding) => {
                    Some(self.journal.resolve_finding(&payment, finding, ledger).await?)
                }
            };
            if let Some(result) = &result {
                self.journal
                    .record_result(sequence, Arc::clone(&payment), result.clone(), ledger.time_ms)
                    .await?;
            }
            anyhow::Ok(result)
        };
        let result: Option<PaymentResult> = match attempt.await {
            Ok(result) => result,
            Err(error) => {
                let (batch_id, reason) = (&payment.batch.batch_id, format!("{error:#}"));
                tracing::warn!(?batch_id, ?reason, "the payment is still pending");
                self.lock_queue().record_failure(sequence, reason);
                let delay = MAX_RETRY_DELAY.min(MIN_RETRY_DELAY * (1 << failure_count.min(8)));
                match predecessor_progress {
                    // Nodes may have had no room for a batch that waits, and later payments wait for this one.
                    Some(mut progress) => {
                        drop(timeout(delay, progress.wait_for(Progress::is_finished)).await)
                    }
                    None => sleep(delay).await,
                }
                None
            }
        };
        self.lock_queue().finish_attempt(sequence, result);
        self.queue_change.notify_one();
    }

    fn lock_queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("no holder of the lock panics")
    }
}
