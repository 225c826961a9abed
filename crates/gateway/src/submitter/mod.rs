//! Submits each journaled payment until it has a final result, whether or not a caller still waits.

mod ordinary;
mod reader;
mod resolutions;
mod rounds;
mod withdrawal_key;
mod withdrawals;

use std::{
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use anyhow::Result;
use meridel_client::{Client, get_unix_ms};
use meridel_types::ErrorCode;
use serde::Serialize;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout_at},
};

pub(crate) use self::reader::FENCE_CAUSE;
use self::{
    reader::{LedgerReader, READ_TIMEOUT},
    withdrawal_key::WithdrawalKeyStore,
};
use crate::{
    driver::Driver,
    journal::{Expiry, PendingPayment, StoredPayment},
    ledger_time::LedgerClock,
    message::Payment,
    monitoring::Monitor,
    result::PaymentResult,
    scheduler::{ExpiryStart, Progress, Queue},
};

/// Until this long after the start, `/healthz` waits for the first round instead of failing.
const FIRST_ROUND_TIMEOUT: Duration = Duration::from_secs(5);
const KEY_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A cause names no payment, since `/healthz` needs no token.
#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum FailureCause {
    Fenced,
    LedgerTimeAhead,
    HsmUnavailable,
    CancellationsNotRecorded,
    SignaturesNotRevoked,
    HistoryNotRead,
    #[serde(untagged)]
    Submission(ErrorCode),
}

pub(crate) struct Submitter {
    client: Client,
    driver: Driver,
    pub reader: LedgerReader,
    validity_ms: u64,
    queue: Mutex<Queue>,
    queue_change: Notify,
    monitor: Arc<Monitor>,
    withdrawal_keys: WithdrawalKeyStore,
    start: Instant,
    has_completed_round: watch::Sender<bool>,
    /// Set if the last round has left a payment unsigned because the ledger has not ordered a record of the gateway.
    record_failure_cause: Mutex<Option<FailureCause>>,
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
            let expiry_start = match pending.expiry {
                Some(expiry) => expiry
                    .provisional_start
                    .map(|_| ExpiryStart { age_ms: None, ..ExpiryStart::new(Some(expiry)) }),
                None => Some(ExpiryStart::new(None)),
            };
            queue.insert_payment(pending, expiry_start, get_unix_ms());
        }
        let submitter = Arc::new(Self {
            reader: LedgerReader::new(driver.clone(), client_config_path)?,
            withdrawal_keys: WithdrawalKeyStore::new(&client)?,
            client,
            driver,
            validity_ms,
            queue: Mutex::new(queue),
            queue_change: Notify::new(),
            monitor,
            start: Instant::now(),
            has_completed_round: watch::Sender::new(false),
            record_failure_cause: Mutex::default(),
        });
        tokio::spawn(Arc::clone(&submitter).run_rounds());
        tokio::spawn(Arc::clone(&submitter).run_withdrawals());
        tokio::spawn(Arc::clone(&submitter).follow_resolutions());
        Ok(submitter)
    }

    /// Returns why the gateway cannot pay.
    pub fn find_failure_cause(&self) -> Option<FailureCause> {
        let queue = self.lock_queue();
        if self.reader.is_fenced() {
            Some(FailureCause::Fenced)
        } else if self.reader.get_time().is_ahead() {
            Some(FailureCause::LedgerTimeAhead)
        } else if !self.reader.get_payment_key().is_available() {
            Some(FailureCause::HsmUnavailable)
        } else if let Some(cause) = *self.record_failure_cause.lock().expect("no holder of the lock panics") {
            Some(cause)
        } else if !self.has_completed_round() || queue.has_round_failure() {
            Some(FailureCause::HistoryNotRead)
        } else {
            queue.find_failure_code().map(FailureCause::Submission)
        }
    }

    /// Returns once no signature of a replaced journal can settle, and the index has those that did.
    async fn revoke_signatures(&self) -> Result<(), meridel_types::Error> {
        let ledger = self.reader.scan_history().await?;
        reader::limit_read_time(self.driver.revoke_signatures(ledger.time_ms, self)).await
    }

    pub fn has_completed_round(&self) -> bool {
        *self.has_completed_round.borrow()
    }

    /// Waits only just after the start.
    pub async fn wait_for_first_round(&self) {
        let mut receiver = self.has_completed_round.subscribe();
        let _ =
            timeout_at(self.start + FIRST_ROUND_TIMEOUT, receiver.wait_for(|&has_completed| has_completed))
                .await;
    }

    /// Waits only just after the start, when an HSM may still be connecting.
    pub async fn wait_for_payment_key(&self) {
        while self.start.elapsed() < FIRST_ROUND_TIMEOUT && !self.reader.get_payment_key().is_available() {
            sleep(KEY_POLL_INTERVAL).await;
        }
    }

    /// Waits only just after the start, so that an outage delays no payment.
    pub async fn wait_for_first_read(&self) {
        let _ = timeout_at(self.start + READ_TIMEOUT, self.reader.get_time().wait_for_read()).await;
    }

    /// Uses the local clock while no ledger time is known, so it must decide no result.
    pub fn estimate_time_ms(&self) -> u64 {
        self.reader.get_time().estimate_time_ms().unwrap_or_else(get_unix_ms)
    }

    /// Returns the expiry of a payment that is accepted now, unless no ledger time is known yet.
    pub fn estimate_expiry(&self, payment: &Payment) -> Option<Expiry> {
        Some(self.compute_expiry(payment, &self.reader.get_time().get_latest_clock()?, Instant::now(), 0))
    }

    /// The expiry counts from `age_ms` before `instant`.
    fn compute_expiry(
        &self,
        payment: &Payment,
        clock: &LedgerClock,
        instant: Instant,
        age_ms: u64,
    ) -> Expiry {
        let start_ms = clock.convert_instant(instant).saturating_sub(age_ms);
        Expiry {
            time_ms: payment.compute_expiry_ms(start_ms, self.validity_ms),
            provisional_start: clock.find_provisional_start(instant, age_ms),
        }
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
    pub fn track_payment(&self, stored: StoredPayment, expiry: Option<Expiry>) -> watch::Receiver<Progress> {
        if let Some(result) = stored.result {
            return watch::channel(Progress::Finished(result)).1;
        }
        let pending = PendingPayment {
            stored,
            expiry,
            is_suspended: false,
            has_withdrawal_request: false,
            may_be_signed: false,
        };
        let expiry_start = Some(ExpiryStart::new(expiry));
        self.update_queue(|queue| queue.insert_payment(pending, expiry_start, self.estimate_time_ms()))
    }

    pub fn lock_queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("no holder of the lock panics")
    }
}
