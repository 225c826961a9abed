//! The withdrawals that this journal has answered for. The ledger must stop their copies for good: those of a leg
//! also without its terms, and all of them also after a new payment key.

use std::sync::Arc;

use anyhow::Result;
use meridel_types::{Batch, CancelledBatch, Date, Error, MAX_CANCELLED_BATCH_COUNT, PublicKey, encode};

use super::{
    Journal,
    keys::Table,
    records::Records,
    retention::schedule_deletion,
    withdrawals::{is_withdrawn, record_unpublished_withdrawal},
};
use crate::message::Payment;

impl Payment {
    /// Returns a leg as its file reads without the terms, which no file can state.
    pub(crate) fn find_form_without_terms(&self) -> Option<Self> {
        let batch = self.batch.trade.as_ref().map(|_| Batch { trade: None, ..self.batch.clone() })?;
        Some(Self { batch, ..self.clone() })
    }
}

impl Journal {
    /// Returns whether the index has the withdrawal of `payment`, which this journal then answers for.
    pub(crate) async fn confirm_own_withdrawal(&self, payment: Arc<Payment>) -> Result<bool, Error> {
        let confirm =
            move |records: Records| match is_withdrawn(records, &payment, &payment.compute_identity())? {
                true => record_own_withdrawal(records, &payment).map(|()| true),
                false => Ok(false),
            };
        self.database.run_operation(confirm).await
    }

    /// Returns the next cancellations that were not recorded under `payment_key`, apart from those whose last date
    /// precedes `min_date`. Call [`Self::mark_cancellations_recorded`] once the ledger has them.
    pub(crate) async fn list_unrecorded_cancellations(
        &self,
        payment_key: PublicKey,
        min_date: Date,
    ) -> Result<Vec<CancelledBatch>, Error> {
        let list = move |records: Records| {
            let progress: Option<KeyProgress> = records.find_value(&Table::CancellationKey.build_key(&[]))?;
            let start = match progress.filter(|&(key, _)| key == payment_key) {
                Some((_, None)) => return Ok(Vec::new()),
                Some((_, Some(last))) => [build_key(&last), vec![0]].concat(),
                None => Table::OwnCancellations.build_number_key(min_date.0.into(), &[]),
            };
            let end = [Table::OwnCancellations as u8 + 1];
            let batches = records.list_range(&start, &end, MAX_CANCELLED_BATCH_COUNT)?;
            if batches.is_empty() {
                store_progress(records, (payment_key, None))?;
            }
            Ok(batches.into_iter().map(|(_, batch)| batch).collect())
        };
        self.database.run_operation(list).await
    }

    /// `last` ends a result of [`Self::list_unrecorded_cancellations`].
    pub(crate) async fn mark_cancellations_recorded(
        &self,
        payment_key: PublicKey,
        last: CancelledBatch,
    ) -> Result<(), Error> {
        self.database.run_operation(move |records| store_progress(records, (payment_key, Some(last)))).await
    }
}

/// A payment key, and the last cancellation that is recorded under it while others may remain.
type KeyProgress = (PublicKey, Option<CancelledBatch>);

fn store_progress(records: Records, progress: KeyProgress) -> Result<()> {
    records.put_value(&Table::CancellationKey.build_key(&[]), &progress)
}

fn build_key(batch: &CancelledBatch) -> Vec<u8> {
    Table::OwnCancellations.build_number_key(batch.last_date.0.into(), &encode(batch))
}

pub(super) fn insert_own_cancellations(records: Records, batches: &[CancelledBatch]) -> Result<()> {
    for batch in batches {
        let key = build_key(batch);
        if records.find_value_length(&key)?.is_none() {
            records.put_value(&key, batch)?;
            schedule_deletion(records, Table::DelayedDeletions, batch.last_date.get_window_ms().end, &[key])?;
        }
    }
    Ok(())
}

/// Call it for each payment that the gateway reports as withdrawn.
pub(super) fn record_own_withdrawal(records: Records, payment: &Payment) -> Result<()> {
    let outright = payment.find_form_without_terms();
    for form in outright.iter().chain([payment]) {
        insert_own_cancellations(records, &[form.to_cancelled_copies()])?;
    }
    // Version 0.5.0 withdrew a leg only with its terms.
    match outright {
        Some(outright) if !is_withdrawn(records, &outright, &outright.compute_identity())? => {
            record_unpublished_withdrawal(records, &outright)
        }
        _ => Ok(()),
    }
}
