//! The payments that the gateway accepted, and their results. A batch is stored unsigned, so that a
//! pending payment survives a change of the payment key.

use std::sync::Arc;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{Batch, Error, Receipt};

use super::{
    Journal,
    checks::{record_transaction_ids, refuse_conflict},
    history::{PRUNED_PER_OPERATION, record_entry},
    keys::{Table, get_final_number},
    records::Records,
};
use crate::{
    message::Payment,
    result::{PaymentResult, Refusal},
};

pub(crate) struct StoredPayment {
    /// Increases in the order of acceptance.
    pub sequence: u64,
    pub payment: Arc<Payment>,
    /// `None` while the payment is pending.
    pub result: Option<PaymentResult>,
}

pub(crate) enum Admission {
    /// The journal holds this payment, from this call or an earlier one.
    Accepted(StoredPayment),
    /// The batch id belongs to another payment.
    Conflict(Refusal),
    /// The payment is new, and new payments were not allowed.
    Declined,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct PaymentRecord {
    sequence: u64,
    batch: Batch,
    /// The original message and the window, as JSON.
    description: Vec<u8>,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum ResultRecord {
    Ordered(Receipt),
    /// JSON.
    Refused(Vec<u8>),
}

impl Journal {
    /// Recognizes a retry or a conflict. Otherwise, if `allows_new`, stores the payment with the
    /// expiry that applies after a restart. `callback` runs in the order of acceptance.
    pub(crate) async fn admit_payment<T: Send + 'static>(
        &self,
        payment: Arc<Payment>,
        expires_at_ms: Option<u64>,
        allows_new: bool,
        callback: impl FnOnce(Admission) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let admit = move |records: Records| admit_payment(records, payment, expires_at_ms, allows_new);
        self.database.run_with_callback(admit, callback).await
    }

    /// Passes the payment to `callback` before any later result is reported as recorded.
    pub(crate) async fn find_payment<T: Send + 'static>(
        &self,
        batch_id: String,
        callback: impl FnOnce(StoredPayment) -> T + Send + 'static,
    ) -> Result<Option<T>, Error> {
        let find = move |records: Records| {
            let payments = list_payments(records, &batch_id)?.into_iter();
            Ok(payments.max_by_key(|stored| stored.payment.batch.batch_id == batch_id))
        };
        self.database.run_with_callback(find, |stored| stored.map(callback)).await
    }

    /// Returns the payments without a result and their expiries, in the order of their acceptance.
    pub(crate) async fn list_pending_payments(&self) -> Result<Vec<(StoredPayment, Option<u64>)>, Error> {
        let list = |records: Records| {
            let load = |(key, (batch_id, expires_at_ms)): (Vec<u8>, (String, _))| {
                let record = records.find_value(&build_key(Table::Payments, &batch_id))?;
                let stored = load_payment(records, record.context("a pending payment is missing")?)?;
                anyhow::ensure!(stored.sequence == get_final_number(&key), "a pending payment is replaced");
                Ok((stored, expires_at_ms))
            };
            records.list_prefix(&Table::Pending.build_key(&[]))?.into_iter().map(load).collect()
        };
        self.database.run_operation(list).await
    }

    pub(crate) async fn record_result(
        &self,
        sequence: u64,
        payment: Arc<Payment>,
        result: PaymentResult,
        ledger_time_ms: u64,
    ) -> Result<(), Error> {
        // The entry is indexed after the commit, so that its UETRs delay no answer, and before any
        // later report reads the index. After a crash in between, the next scan indexes it.
        let (database, receipt) = (self.database.clone(), result.get_receipt().cloned());
        let index_entry = move |()| {
            if let Some(Receipt { position, entry, .. }) = receipt {
                drop(database.run_operation(move |records| record_entry(records, position, &entry)));
            }
        };
        let record =
            move |records: Records| record_result(records, sequence, &payment, result, ledger_time_ms);
        self.database.run_with_callback(record, index_entry).await
    }

    /// Forgets the payments that finished before the ledger time `cutoff_ms`, and never a pending one.
    pub(crate) async fn prune_payments(&self, cutoff_ms: u64) -> Result<(), Error> {
        let prune_some = move |records: Records| {
            let [start, end] = [0, cutoff_ms].map(|time_ms| Table::Finished.build_number_key(time_ms, &[]));
            let finished: Vec<(_, String)> = records.list_range(&start, &end, PRUNED_PER_OPERATION)?;
            finished.iter().try_for_each(|(_, batch_id)| delete_finished_payment(records, batch_id))?;
            Ok(finished.len() == PRUNED_PER_OPERATION)
        };
        while self.database.run_operation(prune_some).await? {}
        Ok(())
    }
}

/// Version 0.1.0 may have stored several spellings of one id, so the key holds the spelling too.
fn build_key(table: Table, batch_id: &str) -> Vec<u8> {
    table.build_id_key(batch_id, batch_id.as_bytes())
}

fn load_payment(records: Records, record: PaymentRecord) -> Result<StoredPayment> {
    let PaymentRecord { sequence, batch, description } = record;
    let result = match records.find_value::<(u64, _)>(&build_key(Table::Results, &batch.batch_id))? {
        Some((_, ResultRecord::Ordered(receipt))) => Some(PaymentResult::Ordered(receipt)),
        Some((_, ResultRecord::Refused(json))) => {
            Some(PaymentResult::Refused(serde_json::from_slice(&json)?))
        }
        None => None,
    };
    let (original, window) = serde_json::from_slice(&description)?;
    Ok(StoredPayment { sequence, payment: Arc::new(Payment::new(batch, original, window)), result })
}

/// Returns the payments with any spelling of `batch_id`.
fn list_payments(records: Records, batch_id: &str) -> Result<Vec<StoredPayment>> {
    let payments = records.list_prefix(&Table::Payments.build_id_key(batch_id, &[]))?;
    payments.into_iter().map(|(_, record)| load_payment(records, record)).collect()
}

fn admit_payment(
    records: Records,
    payment: Arc<Payment>,
    expires_at_ms: Option<u64>,
    allows_new: bool,
) -> Result<Admission> {
    let batch = &payment.batch;
    // Version 0.1.0 may have accepted this message under its placeholder `MsgId`.
    if let Some(placeholder_id) = &payment.original.placeholder_id {
        let mut others = list_payments(records, placeholder_id)?.into_iter();
        if let Some(stored) = others.find(|stored| stored.result.is_none() && is_retry(stored, &payment)) {
            return Ok(Admission::Accepted(stored));
        }
    }
    // A refused payment leaves its id free, and is checked again if it is sent again.
    let (mut holders, refused): (Vec<_>, Vec<_>) = list_payments(records, &batch.batch_id)?
        .into_iter()
        .partition(|stored| stored.result.as_ref().is_none_or(PaymentResult::holds_batch_id));
    holders.sort_by_key(|stored| stored.payment.batch.batch_id != batch.batch_id);
    if let Some(index) = holders.iter().position(|stored| is_retry(stored, &payment)) {
        return Ok(Admission::Accepted(holders.swap_remove(index)));
    }
    if let Some(StoredPayment { payment: other, result, .. }) = holders.first() {
        return Ok(Admission::Conflict(match result.as_ref().and_then(PaymentResult::get_receipt) {
            Some(receipt) => refuse_conflict(batch, receipt),
            None => Refusal::from_conflict(batch, &other.batch.batch_id, None, other.batch.transfers.iter()),
        }));
    }
    if !allows_new {
        return Ok(Admission::Declined);
    }
    refused.iter().try_for_each(|stored| delete_finished_payment(records, &stored.payment.batch.batch_id))?;
    let sequence = insert_payment(records, &payment, expires_at_ms)?;
    Ok(Admission::Accepted(StoredPayment { sequence, payment, result: None }))
}

/// Other times for a pending payment are a conflict, because they would be ignored. One without times
/// is already being sent, and may come from version 0.1.0, which stored none.
fn is_retry(stored: &StoredPayment, payment: &Payment) -> bool {
    let get_limits = |payment: &Payment| (payment.window.get_earliest_ms(), payment.window.get_latest_ms());
    let has_other_times = stored.result.is_none()
        && !stored.payment.window.is_unrestricted()
        && get_limits(&stored.payment) != get_limits(payment);
    stored.payment.fingerprint.is_same_payment(&payment.fingerprint)
        && payment.matches_date(stored.payment.batch.get_window_ms().end)
        && !has_other_times
}

/// Returns the sequence number of the new pending payment.
pub(super) fn insert_payment(records: Records, payment: &Payment, expires_at_ms: Option<u64>) -> Result<u64> {
    let Payment { batch, original, window, .. } = payment;
    let counter_key = Table::NextSequence.build_key(&[]);
    let sequence = records.find_value(&counter_key)?.unwrap_or(0u64);
    records.put_value(&counter_key, &(sequence + 1))?;
    records.put_value(&Table::Pending.build_number_key(sequence, &[]), &(&batch.batch_id, expires_at_ms))?;
    let record = PaymentRecord {
        sequence,
        batch: batch.clone(),
        description: serde_json::to_vec(&(original, window))?,
    };
    records.put_value(&build_key(Table::Payments, &batch.batch_id), &record)?;
    Ok(sequence)
}

pub(super) fn record_result(
    records: Records,
    sequence: u64,
    payment: &Payment,
    result: PaymentResult,
    ledger_time_ms: u64,
) -> Result<()> {
    let record = match result {
        PaymentResult::Ordered(receipt) => {
            record_transaction_ids(records, payment, &receipt)?;
            ResultRecord::Ordered(receipt)
        }
        PaymentResult::Refused(refusal) => ResultRecord::Refused(serde_json::to_vec(&refusal)?),
    };
    let batch_id = &payment.batch.batch_id;
    records.remove_key(&Table::Pending.build_number_key(sequence, &[]))?;
    records.put_value(&Table::Finished.build_number_key(ledger_time_ms, batch_id.as_bytes()), batch_id)?;
    records.put_value(&build_key(Table::Results, batch_id), &(ledger_time_ms, record))
}

fn delete_finished_payment(records: Records, batch_id: &str) -> Result<()> {
    let result_key = build_key(Table::Results, batch_id);
    let (time_ms, _): (u64, ResultRecord) =
        records.find_value(&result_key)?.context("a result is missing")?;
    let finished_key = Table::Finished.build_number_key(time_ms, batch_id.as_bytes());
    [finished_key, result_key, build_key(Table::Payments, batch_id)]
        .iter()
        .try_for_each(|key| records.remove_key(key))
}
