//! A request's wait for the result of a payment.

use std::{sync::Arc, time::Duration};

use meridel_types::Error;
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

use super::report::Report;
use crate::{
    Gateway, copy_budget::Reservation, journal::StoredPayment, message::Payment, result::PaymentResult,
    scheduler::Progress,
};

/// The wait for the first check of a payment that cannot settle within `wait_ms`. That check may refuse it.
const HELD_CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// A payment that has its result or is being submitted.
pub(super) struct TrackedPayment {
    pub payment: Arc<Payment>,
    /// `None` if the journal does not hold it.
    pub sequence: Option<u64>,
    pub progress: watch::Receiver<Progress>,
}

impl TrackedPayment {
    pub fn from_result(payment: Arc<Payment>, result: PaymentResult) -> Self {
        Self { payment, sequence: None, progress: watch::channel(Progress::Finished(result)).1 }
    }

    /// Returns the journal's payment with `batch_id`.
    pub async fn find(gateway: &Gateway, batch_id: String) -> Result<Option<Self>, Error> {
        let submitter = Arc::clone(&gateway.submitter);
        let track = move |stored: StoredPayment| Self {
            payment: Arc::clone(&stored.payment),
            sequence: Some(stored.sequence),
            progress: submitter.track_payment(stored, None),
        };
        gateway.driver.journal.find_payment(batch_id, track).await
    }

    pub async fn wait_for_progress(
        &mut self,
        gateway: &Gateway,
        reservation: &mut Reservation<'_>,
        wait: Duration,
        is_reached: impl FnMut(&Progress) -> bool,
    ) {
        if wait.is_zero() || self.progress.borrow().is_finished() {
            return;
        }
        // No limit of the backlog counts a request's own copy of the payment.
        let is_equal = |queued: &Arc<Payment>| {
            Arc::ptr_eq(queued, &self.payment)
                || (&queued.batch, &queued.original, &queued.window)
                    == (&self.payment.batch, &self.payment.original, &self.payment.window)
        };
        let queued = self.sequence.and_then(|sequence| gateway.submitter.lock_queue().find_payment(sequence));
        let transfer_count = match queued.filter(is_equal) {
            Some(queued) => {
                self.payment = queued;
                0
            }
            None => self.payment.batch.transfers.len(),
        };
        let progress = async { self.progress.wait_for(is_reached).await.map(drop) };
        reservation.wait_outside(transfer_count, tokio::time::timeout(wait, progress)).await;
    }

    /// Waits for the result, unless the payment is held for longer than `wait`.
    pub async fn wait_unless_held(
        &mut self,
        gateway: &Gateway,
        reservation: &mut Reservation<'_>,
        wait: Duration,
    ) {
        let find_end_ms =
            || Some(gateway.submitter.reader.get_time().estimate_time_ms()? + wait.as_millis() as u64);
        let is_beyond_wait = |time_ms| find_end_ms().is_some_and(|end_ms| time_ms > end_ms);
        let is_early = is_beyond_wait(self.payment.window.get_earliest_ms());
        let is_reached =
            |progress: &Progress| progress.is_finished() || is_beyond_wait(progress.get_earliest_ms());
        self.wait_for_progress(
            gateway,
            reservation,
            if is_early { wait.min(HELD_CHECK_TIMEOUT) } else { wait },
            is_reached,
        )
        .await;
    }

    /// Waits while the payment is ordered and has a waiting transfer.
    pub async fn wait_for_resolution(
        &self,
        gateway: &Gateway,
        reservation: &mut Reservation<'_>,
        deadline: Instant,
    ) {
        let mut status = match &*self.progress.borrow() {
            Progress::Finished(PaymentResult::Ordered(status))
                if !status.is_final() && Instant::now() < deadline =>
            {
                status.clone()
            }
            _ => return,
        };
        let wait = timeout_at(deadline, gateway.queue_watcher.wait_until_final(&mut status));
        reservation.wait_outside(self.payment.batch.transfers.len(), wait).await;
    }

    pub async fn build_report(&self, gateway: &Gateway) -> Result<Report, Error> {
        let (progress, payment) = (self.progress.borrow().clone(), &self.payment);
        Ok(match progress {
            Progress::Finished(mut result) => {
                // The first round shows whether the journal belongs to this ledger.
                gateway.submitter.wait_for_first_round().await;
                let report = gateway.driver.build_report(payment, &mut result).await?;
                Report::from_result(&result, report)
            }
            Progress::Pending { reason, .. } => {
                Report::from_pending(gateway.driver.describe_payment(payment), reason)
            }
        })
    }
}
