//! The entries that make a refusal or a withdrawal final: batches without transfers, which cancel the copies of
//! client libraries and revoke the signatures of journals.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use meridel_client::Client;
use meridel_types::{
    Batch, Cancellation, CancelledBatch, Date, Hash, MAX_CANCELLATION_DAYS, Receipt, Withdrawal, encode,
    format_withdrawal_id,
};

use crate::{
    driver::{Driver, HaltError},
    journal::{MissingRecord, WithdrawnMessage},
    message::Payment,
};

/// Counts as the size after the entry, and so revokes every earlier signature. Every JSON parser reads it exactly.
const MAX_LEDGER_SIZE: u64 = 1 << 52;
const REVOCATION_CAUSE: &str = "the journal is new or restored, and the ledger has not yet \
    revoked the signatures of an earlier one";

/// Signs a batch without transfers, and returns its receipt. It sends nothing in a halt, since the nodes would
/// keep the batch for the whole halt, in which the journal may be replaced.
pub trait RecordSender: Sync {
    fn send_record(&self, batch: Batch) -> impl Future<Output = Result<Receipt>> + Send;

    /// Precedes the refusal of a readable payment. It fails if the sender may not answer for the bank now.
    fn check_authority(&self) -> impl Future<Output = Result<()>> + Send {
        async { Ok(()) }
    }
}

impl RecordSender for Client {
    async fn send_record(&self, batch: Batch) -> Result<Receipt> {
        match self.get_status().await?.halt {
            Some(halt) => Err(HaltError(halt).into()),
            None => Ok(self.submit_batch(&self.sign_batch(batch)?).await?),
        }
    }
}

impl Payment {
    /// Names the copies that a library may sign.
    pub(crate) fn to_cancelled_copies(&self) -> CancelledBatch {
        CancelledBatch::from_withdrawal(&self.batch).with_earlier_dates()
    }
}

pub(crate) struct Record {
    pub withdrawal: Withdrawal,
    pub cancelled_batches: Vec<CancelledBatch>,
    /// An earlier expiry than the end of its date window.
    pub expires_at_ms: Option<u64>,
}

impl Record {
    /// Makes the history checks below `min_ledger_size` stale.
    pub fn from_revocation(min_ledger_size: u64) -> Self {
        let withdrawal = Withdrawal { min_ledger_size, message: Vec::new(), delegation: None };
        Self { withdrawal, cancelled_batches: Vec::new(), expires_at_ms: None }
    }

    /// Withdraws the encoded `message`, and revokes every signature.
    pub fn from_withdrawal(message: Vec<u8>, cancelled_batch: CancelledBatch) -> Self {
        let withdrawal = Withdrawal { min_ledger_size: MAX_LEDGER_SIZE, message, delegation: None };
        Self { withdrawal, cancelled_batches: vec![cancelled_batch], expires_at_ms: None }
    }

    /// The id covers every field but the delegation, so a repetition on the same day gets the first receipt.
    fn into_batch(self, client: &Client, date: Date) -> Batch {
        let Self { withdrawal, mut cancelled_batches, expires_at_ms } = self;
        let batch = client.build_batch("", date, false, Vec::new());
        let expires_at_ms = expires_at_ms.unwrap_or(u64::MAX).min(batch.get_window_ms().end);
        // Only a payment with a mistyped date, which no check has refused yet, exceeds the ledger's limit.
        let max_date = Date(date.0.saturating_add(MAX_CANCELLATION_DAYS));
        cancelled_batches.retain(|batch| batch.last_date <= max_date);
        if cancelled_batches.is_empty() {
            let digest = Hash::digest_value("meridel/withdrawal-id/1", &(&withdrawal, date));
            return Batch {
                batch_id: format_withdrawal_id(digest),
                withdrawal: Some(withdrawal),
                expires_at_ms,
                ..batch
            };
        }
        let cancellation = Cancellation { batches: cancelled_batches };
        Batch::build_cancellation(
            batch.chain_id,
            batch.debtor,
            date,
            expires_at_ms,
            cancellation,
            Some(withdrawal),
        )
    }
}

impl Driver {
    /// Returns the `min_ledger_size` that revokes the signatures of earlier processes, and few of this one's.
    pub(crate) fn compute_revoking_size(&self) -> Result<u64> {
        Ok(self.journal.get_first_ledger().context("the ledger was not read yet")?.size + 1)
    }

    /// Returns once the history is indexed up to the entry, and so has any copy that was ordered first.
    /// `time_ms` is from a fresh read.
    pub(crate) async fn publish_record(
        &self,
        record: Record,
        time_ms: u64,
        sender: &impl RecordSender,
    ) -> Result<()> {
        let batch = record.into_batch(&self.client, Date::from_unix_ms(time_ms));
        let receipt = sender.send_record(batch).await?;
        self.journal.index_history(receipt.certificate.header.ledger).await?;
        let has_expired =
            receipt.entry.as_batch().is_none_or(|batch| batch.expires_at_ms < receipt.entry.time_ms);
        ensure!(!has_expired, "the record expired before it was ordered");
        Ok(self.journal.forget_revoked_signatures().await?)
    }

    /// Withdraws a due payment that no gateway has accepted, in the same entries as one that it has.
    pub(crate) async fn withdraw_ended_copy(
        &self,
        payment: &Arc<Payment>,
        time_ms: u64,
        sender: &impl RecordSender,
    ) -> Result<()> {
        for form in payment.find_form_without_terms().iter().chain([&**payment]) {
            let message = encode(&WithdrawnMessage::new(form));
            let record = Record::from_withdrawal(message, form.to_cancelled_copies());
            self.publish_record(record, time_ms, sender).await?;
        }
        ensure!(self.journal.confirm_own_withdrawal(Arc::clone(payment)).await?, "the record had no effect");
        Ok(())
    }

    /// Revokes every signature of a replaced journal, for the refusal of a message whose batch is unknown.
    pub(crate) async fn revoke_signatures(&self, time_ms: u64, sender: &impl RecordSender) -> Result<()> {
        if self.journal.has_lost_signatures().await? {
            let record = Record::from_revocation(self.compute_revoking_size()?);
            self.publish_record(record, time_ms, sender).await.context(REVOCATION_CAUSE)?;
            ensure!(
                !self.journal.has_lost_signatures().await?,
                "{REVOCATION_CAUSE}: the record had no effect"
            );
        }
        Ok(())
    }

    /// Publishes what the ledger lacks for a final refusal of `payment`. The caller must then look for a copy
    /// that was ordered first. `is_late` is [`crate::result::Refusal::is_past_date_window`].
    pub(crate) async fn record_refusal(
        &self,
        payment: &Arc<Payment>,
        is_late: bool,
        time_ms: u64,
        sender: &impl RecordSender,
    ) -> Result<()> {
        let find_record = || self.journal.find_missing_record(Arc::clone(payment), is_late, Some(time_ms));
        let Some(MissingRecord { needs_revocation, needs_cancellation }) = find_record().await? else {
            return Ok(());
        };
        let min_ledger_size = if needs_revocation { self.compute_revoking_size()? } else { 0 };
        let cause = match needs_cancellation {
            true => "the date window has ended, and the ledger has not recorded the refusal yet",
            false => REVOCATION_CAUSE,
        };
        let cancelled_batches =
            Vec::from_iter(needs_cancellation.then(|| CancelledBatch::from_late_refusal(&payment.batch)));
        let record = Record { cancelled_batches, ..Record::from_revocation(min_ledger_size) };
        self.publish_record(record, time_ms, sender).await.context(cause)?;
        ensure!(find_record().await?.is_none(), "{cause}: the record had no effect");
        Ok(())
    }
}
