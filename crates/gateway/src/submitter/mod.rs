//! Submits each journaled payment until it has a final result, whether or not a caller still waits.
//!
//! One task works in rounds: it reads the history up to a fresh ledger, checks the payments that are
//! due, and signs them in the order of their acceptance. Each names the last earlier one without a
//! result as its predecessor, so that the ledger keeps that order whichever nodes receive them.

mod withdrawal_key;
mod withdrawals;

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
use meridel_types::{
    Batch, Date, Error, ErrorCode, KeyHandle, LedgerCommitment, MemberRecord, PublicKey, SignedBatch,
};
use tokio::{
    sync::{Notify, oneshot, watch},
    time::{Instant, sleep, timeout, timeout_at},
};

use self::withdrawal_key::WithdrawalKeyStore;
use crate::{
    driver::{Driver, is_stale_check},
    journal::{Attempt, Delay, LedgerView, PendingPayment, StoredPayment, Verdict},
    ledger_time::{LedgerClock, LedgerTime, TimeAheadError},
    message::Payment,
    monitoring::Monitor,
    result::PaymentResult,
    scheduler::{Candidate, ChainConditions, ExpiryStart, Failure, Hold, MAX_HOLD_STEP_MS, Progress, Queue},
};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
const STALE_RETRY_DELAY: Duration = Duration::from_millis(100);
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
const SUSPENSION_CAUSE: &str = "it was pending in a restored backup, or an earlier release may have misread its file; \
    send it again, or withdraw it; if it gets 409, withdraw it and send it under a new id";
const BARRIER_CAUSE: &str = "an earlier payment of its priority is suspended; GET /v1/held lists it";
const WITHDRAWAL_CAUSE: &str =
    "its withdrawal is requested, and is confirmed once the ledger has recorded it";
/// An estimated expiry within this error is kept, which saves a sync.
const EXPIRY_TOLERANCE_MS: u64 = 250;
/// The wait of a request for the ledger and its history.
const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// Until this long after the start, `/healthz` waits for the first round instead of failing.
const FIRST_ROUND_TIMEOUT: Duration = Duration::from_secs(5);
const KEY_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The number of payments that are checked ahead of an HSM.
const HSM_CHECK_COUNT: usize = 8;
/// The time for which a round signs with an HSM, which bounds the wait of an urgent payment.
const HSM_ROUND_DURATION: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
#[error("the batch must be signed again")]
struct CancellationError;

/// A fresh read of the ledger.
struct LedgerRead {
    ledger: LedgerCommitment,
    clock: Result<LedgerClock, TimeAheadError>,
    members: Arc<[MemberRecord]>,
    view: LedgerView,
    /// `None` if the gateway is fenced.
    payment_key: Option<Arc<KeyHandle>>,
}

fn read_payment_key(client: &Client, path: &Path) -> Result<Arc<KeyHandle>> {
    let config = ClientConfig { operator_token: None, ..ClientConfig::read(path)? };
    let key = config.load_options(Arc::clone(client.get_verifier()))?.payment_key;
    key.map(Arc::new).with_context(|| format!("{} names no payment_key", path.display()))
}

/// Returns the hold that `verdict` asks for, and its cause.
fn find_hold<'a>(
    attempt: &Attempt,
    verdict: &'a Verdict,
    is_behind_barrier: bool,
) -> Option<(Hold, &'a str)> {
    let (time_ms, earliest_ms) = (attempt.ledger.time_ms, attempt.payment.window.get_earliest_ms());
    let (until_ms, blocker, cause) = match verdict {
        Verdict::Wait(Delay::Early(rejection)) => (earliest_ms, None, rejection.message.as_str()),
        Verdict::Wait(Delay::Behind { cause, sequence: None }) => {
            (time_ms + SUBMIT_POLL_INTERVAL_MS, None, &**cause)
        }
        Verdict::Wait(Delay::Behind { cause, sequence }) => (u64::MAX, *sequence, &**cause),
        Verdict::Wait(Delay::Suspended) => (u64::MAX, None, SUSPENSION_CAUSE),
        Verdict::Wait(Delay::WithdrawalRequested) => (u64::MAX, None, WITHDRAWAL_CAUSE),
        Verdict::Wait(Delay::NoKey { .. }) if is_behind_barrier => (u64::MAX, None, BARRIER_CAUSE),
        _ => return None,
    };
    let late_ms = Some(attempt.payment.get_last_ms() + 1).filter(|&late_ms| late_ms > time_ms);
    let until_ms = until_ms.min(time_ms + MAX_HOLD_STEP_MS).min(late_ms.unwrap_or(u64::MAX));
    let restarts_expiry = matches!(verdict, Verdict::Wait(Delay::Behind { .. }));
    let is_behind_barrier = matches!(verdict, Verdict::Wait(Delay::NoKey { .. }));
    Some((Hold { until_ms, blocker, restarts_expiry, is_behind_barrier }, cause))
}

/// Bounds a request's wait for `read`.
async fn limit_read_time<T>(read: impl Future<Output = Result<T>>) -> Result<T, Error> {
    let cause = || format!("the ledger and its history could not be read within {READ_TIMEOUT:?}");
    let result = timeout(READ_TIMEOUT, read).await.ok().with_context(cause).flatten();
    result.map_err(|error| ErrorCode::Unavailable.with(format!("{error:#}")))
}

pub(crate) struct Submitter {
    client: Client,
    client_config_path: PathBuf,
    driver: Driver,
    validity_ms: u64,
    queue: Mutex<Queue>,
    queue_change: Notify,
    monitor: Arc<Monitor>,
    /// The members, and the epoch in which they were read.
    members: Mutex<Option<(u64, Arc<[MemberRecord]>)>>,
    payment_key: watch::Sender<Arc<KeyHandle>>,
    withdrawal_keys: WithdrawalKeyStore,
    is_fenced: AtomicBool,
    is_halted: AtomicBool,
    has_failed_member_read: AtomicBool,
    start: Instant,
    has_completed_round: watch::Sender<bool>,
    /// `is_fenced` is unknown until it has a read.
    pub ledger_time: LedgerTime,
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
            let expiry_start = (!pending.has_expiry).then(|| ExpiryStart::new(None));
            queue.insert_payment(pending, expiry_start, get_unix_ms());
        }
        let submitter = Arc::new(Self {
            payment_key: watch::Sender::new(read_payment_key(&client, &client_config_path)?),
            withdrawal_keys: WithdrawalKeyStore::new(&client)?,
            client,
            client_config_path,
            driver,
            validity_ms,
            queue: Mutex::new(queue),
            queue_change: Notify::new(),
            monitor,
            members: Mutex::default(),
            start: Instant::now(),
            has_completed_round: watch::Sender::new(false),
            is_fenced: AtomicBool::new(false),
            is_halted: AtomicBool::new(false),
            has_failed_member_read: AtomicBool::new(false),
            ledger_time: LedgerTime::default(),
        });
        tokio::spawn(Arc::clone(&submitter).run_rounds());
        tokio::spawn(Arc::clone(&submitter).run_withdrawals());
        Ok(submitter)
    }

    /// Whether the ledger has another payment key for the bank, as after a failover to another site.
    pub fn is_fenced(&self) -> bool {
        self.is_fenced.load(Ordering::Relaxed)
    }

    pub fn is_failing(&self) -> bool {
        !self.has_completed_round()
            || self.is_fenced()
            || self.lock_queue().is_failing()
            || !self.payment_key.borrow().is_available()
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
        while self.start.elapsed() < FIRST_ROUND_TIMEOUT && !self.payment_key.borrow().is_available() {
            sleep(KEY_POLL_INTERVAL).await;
        }
    }

    /// Waits only just after the start, so that an outage delays no payment.
    pub async fn wait_for_first_read(&self) {
        let _ = timeout_at(self.start + READ_TIMEOUT, self.ledger_time.wait_for_read()).await;
    }

    /// Uses the local clock while no ledger time is known, so it must decide no result.
    pub fn estimate_time_ms(&self) -> u64 {
        self.ledger_time.estimate_time_ms().unwrap_or_else(get_unix_ms)
    }

    /// Returns the expiry of a payment that is accepted now, unless no ledger time is known yet.
    pub fn estimate_expiry_ms(&self, payment: &Payment) -> Option<u64> {
        Some(payment.compute_expiry_ms(self.ledger_time.estimate_time_ms()?, self.validity_ms))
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
    pub fn track_payment(
        &self,
        stored: StoredPayment,
        expires_at_ms: Option<u64>,
    ) -> watch::Receiver<Progress> {
        if let Some(result) = stored.result {
            return watch::channel(Progress::Finished(result)).1;
        }
        let pending = PendingPayment {
            stored,
            has_expiry: expires_at_ms.is_some(),
            is_suspended: false,
            has_withdrawal_request: false,
            may_be_signed: false,
        };
        let expiry_start = Some(ExpiryStart::new(expires_at_ms));
        self.update_queue(|queue| queue.insert_payment(pending, expiry_start, self.estimate_time_ms()))
    }

    /// Returns the members of a fresh read.
    pub async fn read_members(&self) -> Result<Arc<[MemberRecord]>, Error> {
        let read = limit_read_time(self.read_ledger()).await;
        Ok(read.inspect_err(|_| self.has_failed_member_read.store(true, Ordering::Relaxed))?.members)
    }

    /// Whether no read has succeeded since [`Self::read_members`] last failed.
    pub fn has_failed_member_read(&self) -> bool {
        self.has_failed_member_read.load(Ordering::Relaxed)
    }

    /// Indexes the history up to a fresh read, and fails if the gateway is fenced. Every answer that says
    /// that a message has not paid and will not pay needs this first.
    pub async fn scan_history(&self) -> Result<LedgerCommitment, Error> {
        limit_read_time(async {
            let read = self.read_ledger().await?;
            ensure!(read.payment_key.is_some(), FENCE_CAUSE);
            self.driver.journal.index_history(read.ledger).await.map(|()| read.ledger)
        })
        .await
    }

    /// Updates the fence and the clock from a fresh read.
    async fn read_ledger(&self) -> Result<LedgerRead> {
        let read = self.driver.read_ledger().await?;
        let (ledger, time_ms) = (read.ledger, read.ledger.time_ms);
        let arrival = Instant::now();
        self.is_halted.store(read.halt.is_some(), Ordering::Relaxed);
        let members = self.fetch_members(read.membership.get_epoch()).await?;
        let own = members.iter().find(|record| record.member.bank == self.client.get_bank());
        let ledger_key = own.context("the bank is no member")?.member.payment_key.key;
        let view = LedgerView { date: Date::from_unix_ms(time_ms), payment_key: Some(ledger_key) };
        let payment_key = self.update_fence(ledger_key);
        let clock = self.ledger_time.record_read(time_ms, arrival);
        self.has_failed_member_read.store(false, Ordering::Relaxed);
        Ok(LedgerRead { ledger, clock, members, view, payment_key })
    }

    /// Returns the payment key, if it is `ledger_key`.
    fn update_fence(&self, ledger_key: PublicKey) -> Option<Arc<KeyHandle>> {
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
        let payment_key =
            Some(Arc::clone(&self.payment_key.borrow())).filter(|key| key.get_public_key() == ledger_key);
        self.is_fenced.store(payment_key.is_none(), Ordering::Relaxed);
        payment_key
    }

    /// Reads the members once in each epoch, since every change of a member starts a new one.
    async fn fetch_members(&self, epoch: u64) -> Result<Arc<[MemberRecord]>> {
        let lock_members = || self.members.lock().expect("no holder of the lock panics");
        if let Some((_, members)) = lock_members().clone().filter(|&(cached_epoch, _)| cached_epoch >= epoch)
        {
            return Ok(members);
        }
        let members = Arc::from(self.client.get_members().await?);
        *lock_members() = Some((epoch, Arc::clone(&members)));
        Ok(members)
    }

    async fn run_rounds(self: Arc<Self>) {
        let mut recorded_view = None;
        loop {
            match self.run_round(&mut recorded_view).await {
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
        let has_work = |queue: &mut Queue| {
            queue.has_finished_barrier() || !queue.list_candidates(ledger_time_ms, Instant::now()).is_empty()
        };
        let wait = async {
            while !has_work(&mut self.lock_queue()) {
                self.queue_change.notified().await;
            }
        };
        let _ = timeout(hold_delay.unwrap_or(SCAN_INTERVAL).clamp(MIN_HOLD_DELAY, SCAN_INTERVAL), wait).await;
    }

    /// Indexes the history up to `ledger`. That can take long, so it keeps the fence up to date meanwhile.
    async fn index_history(&self, ledger: LedgerCommitment) -> Result<()> {
        let repeat_reads = async {
            loop {
                sleep(FENCED_RETRY_DELAY).await;
                let _ = self.read_ledger().await;
            }
        };
        tokio::select! {
            result = self.driver.journal.index_history(ledger) => result,
            result = repeat_reads => result,
        }
    }

    /// Stores the expiries that the journal lacks or has estimated wrongly, so that a restart changes none.
    async fn store_expiries(&self, clock: LedgerClock) -> Result<()> {
        let starts = self.lock_queue().list_expiry_starts();
        let compute = |(Candidate { sequence, payment, .. }, start): &(Candidate, ExpiryStart)| {
            let time_ms = payment.compute_expiry_ms(clock.convert_instant(start.instant), self.validity_ms);
            let is_stored =
                start.stored_ms.is_some_and(|stored_ms| stored_ms.abs_diff(time_ms) <= EXPIRY_TOLERANCE_MS);
            (!is_stored).then_some((*sequence, time_ms))
        };
        let expiries_ms = Vec::from_iter(starts.iter().filter_map(compute));
        if !expiries_ms.is_empty() {
            self.driver.journal.store_expiries(expiries_ms).await?;
        }
        starts.iter().for_each(|(candidate, _)| self.lock_queue().remove_expiry_start(candidate.sequence));
        Ok(())
    }

    /// Returns the ledger time of the round. `recorded_view` saves most rounds a call of the journal.
    async fn run_round(self: &Arc<Self>, recorded_view: &mut Option<LedgerView>) -> Result<u64> {
        // The read is fresh only for the payments that were accepted before it.
        let start = Instant::now();
        let LedgerRead { ledger, clock, payment_key, view, .. } = self.read_ledger().await?;
        if *recorded_view != Some(view) {
            self.driver.journal.record_view(view).await?;
            *recorded_view = Some(view);
        }
        if let Ok(clock) = clock {
            self.store_expiries(clock).await?;
        }
        self.index_history(ledger).await?;
        clock?;
        let payment_key = payment_key.filter(|_| !self.is_fenced()).context(FENCE_CAUSE)?;
        if matches!(*payment_key, KeyHandle::External(_)) {
            // The HSM logs its own failure, and the previous key stays in use.
            let _ = self.withdrawal_keys.renew_key(&payment_key, Date::from_unix_ms(ledger.time_ms)).await;
        }
        let candidates = {
            let mut queue = self.lock_queue();
            queue.update_barriers(ledger.time_ms);
            queue.list_candidates(ledger.time_ms, start)
        };
        self.start_attempts(&candidates, ledger, &payment_key).await?;
        self.lock_queue().set_round_failure(None);
        self.has_completed_round.send_replace(true);
        Ok(ledger.time_ms)
    }

    /// Checks the candidates and carries out their verdicts. An HSM signs one at a time, in their order,
    /// and those for which the round has no time wait for the next.
    async fn start_attempts(
        self: &Arc<Self>,
        candidates: &[Candidate],
        ledger: LedgerCommitment,
        payment_key: &Arc<KeyHandle>,
    ) -> Result<()> {
        let (is_external, start) = (matches!(**payment_key, KeyHandle::External(_)), Instant::now());
        // The first call connects to an HSM, so that it is ready for the first payment.
        let (mut has_key, mut needs_key) = (payment_key.is_available(), false);
        for chunk in candidates.chunks(if is_external { HSM_CHECK_COUNT } else { usize::MAX }) {
            has_key &= payment_key.is_available();
            let start_check = |candidate: &Candidate| {
                let (payment, sequence) = (Arc::clone(&candidate.payment), Some(candidate.sequence));
                let expires_at_ms = payment.compute_expiry_ms(ledger.time_ms, self.validity_ms);
                // An HSM can fail, so the journal records its signature only once there is one.
                let has_key = !is_external && !self.lock_queue().is_behind_barrier(candidate);
                let attempt = Attempt { payment, sequence, ledger, expires_at_ms, has_key };
                (self.driver.journal.check_payment(attempt.clone()), attempt)
            };
            for ((check, mut attempt), candidate) in
                std::iter::zip(Vec::from_iter(chunk.iter().map(start_check)), chunk)
            {
                let (verdict, mut conditions, sequence) =
                    (check.await?, ChainConditions::default(), candidate.sequence);
                let is_behind_barrier = self.lock_queue().is_behind_barrier(candidate);
                match (&verdict, find_hold(&attempt, &verdict, is_behind_barrier)) {
                    (_, Some((hold, cause))) => {
                        self.lock_queue().hold_payment(candidate, hold, cause);
                        continue;
                    }
                    (Verdict::Wait(Delay::Withdrawn), _) => {
                        self.finish_scanned_withdrawals().await?;
                        continue;
                    }
                    // It was sent again during this round, which may already have held one that was sent before it.
                    (Verdict::Sign { .. } | Verdict::Wait(Delay::NoKey { .. }), _)
                        if candidate.is_suspended =>
                    {
                        continue;
                    }
                    (Verdict::Wait(Delay::NoKey { .. }), _) if !has_key => {
                        needs_key = true;
                        continue;
                    }
                    (&Verdict::Wait(Delay::BehindResumed { blocker }), _) => {
                        self.lock_queue().end_suspension(blocker);
                        continue;
                    }
                    // Another client has paid it, so it is a retry, which is free.
                    (Verdict::Retry { .. }, _)
                        if !candidate.may_be_signed
                            && attempt.payment.origin.as_ref().is_some_and(|origin| origin.is_charged) =>
                    {
                        attempt.payment =
                            self.driver.journal.remove_charge(sequence, attempt.payment).await?;
                        self.lock_queue().start_resolution(sequence);
                    }
                    (Verdict::Sign { .. } | Verdict::Wait(Delay::NoKey { .. }), _) => {
                        let Some(own) = self.lock_queue().start_submission(sequence) else { continue };
                        conditions = own;
                    }
                    (Verdict::Refuse(_), _) => self.lock_queue().start_refusal(sequence),
                    _ => self.lock_queue().start_resolution(sequence),
                }
                let (turn_end_sender, turn_end) = oneshot::channel();
                let is_awaited = matches!(verdict, Verdict::Wait(Delay::NoKey { .. }));
                let turn = SigningTurn { payment_key: Arc::clone(payment_key), _end: turn_end_sender };
                let (submitter, counts) = (Arc::clone(self), (sequence, candidate.failure_count));
                tokio::spawn(async move {
                    match submitter.run_attempt(&attempt, verdict, turn, conditions, counts).await {
                        Some(result) => submitter.finish_payment(sequence, &attempt.payment, result),
                        None => submitter.update_queue(|queue| queue.repeat_attempt(sequence)),
                    }
                });
                if is_awaited {
                    let _ = turn_end.await;
                }
            }
            if has_key && start.elapsed() > HSM_ROUND_DURATION {
                break;
            }
        }
        ensure!(!needs_key, "the payment key cannot sign, because its HSM is unavailable");
        Ok(())
    }

    /// Returns `None` to give the payment to the next round.
    async fn run_attempt(
        &self,
        attempt: &Attempt,
        verdict: Verdict,
        turn: SigningTurn,
        ChainConditions { predecessor, link, cancellation }: ChainConditions,
        (sequence, failure_count): (u64, u32),
    ) -> Option<PaymentResult> {
        let (predecessor, predecessor_progress) = predecessor.unzip();
        let sign = |batch| turn.sign_batch(Batch { predecessor, chain_link: link, ..batch });
        let send = |signed| async move {
            tokio::select! {
                biased;
                result = self.client.submit_batch(&signed) => Ok(result?),
                Some(()) = async { cancellation?.await.ok() } => Err(CancellationError.into()),
            }
        };
        let error = match self.driver.complete_attempt(attempt, verdict, sign, send, self).await {
            Ok(result) => return result,
            Err(error) => error,
        };
        let (failure, delay) = if error.is::<CancellationError>() {
            return None;
        } else if is_stale_check(&error) {
            (Failure::StaleCheck, STALE_RETRY_DELAY)
        } else {
            let delay = MAX_RETRY_DELAY.min(MIN_RETRY_DELAY * (1 << failure_count.min(8)));
            (Failure::Other { reason: format!("{error:#}") }, delay)
        };
        let cancellation = self.lock_queue().start_backoff(sequence, &failure)?;
        if let Failure::Other { reason } = failure {
            tracing::warn!(batch_id = ?attempt.payment.batch.batch_id, ?reason, "the payment is still pending");
        }
        tokio::select! {
            () = sleep(delay) => {}
            _ = cancellation => {}
            // Nodes may have had no room for a batch that waits, and later payments wait for this one.
            Some(_) = async { Some(predecessor_progress?.wait_for(Progress::is_finished).await.is_ok()) } => {}
        }
        None
    }

    pub fn lock_queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("no holder of the lock panics")
    }
}

/// One use of the payment key. Dropping it tells the round that the key is free.
struct SigningTurn {
    payment_key: Arc<KeyHandle>,
    _end: oneshot::Sender<()>,
}

impl SigningTurn {
    /// An HSM can block for seconds, which must not stall the runtime's threads.
    async fn sign_batch(self, batch: Batch) -> Result<SignedBatch> {
        Ok(match &*self.payment_key {
            KeyHandle::Memory(key) => batch.sign(key),
            KeyHandle::External(_) => {
                let payment_key = Arc::clone(&self.payment_key);
                tokio::task::spawn_blocking(move || batch.try_sign(&payment_key)).await??
            }
        })
    }
}
