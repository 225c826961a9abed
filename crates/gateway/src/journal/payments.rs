//! The payments that the gateway accepted, and their results. A batch is stored unsigned, so that a
//! pending payment survives a change of the payment key.

use std::sync::Arc;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_iso20022::{OriginalMessage, Reason, SettlementWindow};
use meridel_types::{Batch, DAY_MS, Error, Receipt};
use serde::Deserialize;

use super::{
    Journal,
    cancellations::has_withdrawal_request,
    claims::{allocate_sequence, insert_claim, is_pending, remove_claim},
    history::{record_entry, record_transaction_ids},
    keys::{Table, get_final_number},
    readings::remove_reading,
    records::Records,
    restore::{is_suspended, remove_suspension},
    retention::PRUNED_PER_OPERATION,
    timing::MAX_HOLD_DAYS,
    token_usage::refund_token,
};
use crate::{
    identity::{Identity, SimilarPolicy},
    message::{Delivery, Origin, Payment, Priority},
    result::PaymentResult,
};

pub(crate) struct StoredPayment {
    /// Increases in the order of acceptance.
    pub sequence: u64,
    pub payment: Arc<Payment>,
    /// `None` while the payment is pending.
    pub result: Option<PaymentResult>,
}

/// A payment without a result, at the start of the gateway.
pub(crate) struct PendingPayment {
    pub stored: StoredPayment,
    pub has_expiry: bool,
    pub may_be_signed: bool,
    pub is_suspended: bool,
    pub has_withdrawal_request: bool,
}

/// Version 2 stored only the first two.
#[derive(Deserialize)]
struct Description(
    OriginalMessage,
    SettlementWindow,
    #[serde(default)] SimilarPolicy,
    #[serde(default)] Priority,
    #[serde(default)] Option<Origin>,
    /// Whether the request is delivered.
    #[serde(default)]
    bool,
);

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct PaymentRecord {
    sequence: u64,
    batch: Batch,
    /// A [`Description`], as JSON.
    description: Vec<u8>,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum ResultRecord {
    Ordered(Receipt),
    /// JSON.
    Refused(Vec<u8>),
}

impl Journal {
    /// Passes the payment to `callback` before any later result is reported as recorded.
    pub(crate) async fn find_payment<T: Send + 'static>(
        &self,
        batch_id: String,
        callback: impl FnOnce(StoredPayment) -> T + Send + 'static,
    ) -> Result<Option<T>, Error> {
        let find = move |records: Records| find_payment(records, &batch_id);
        self.database.run_with_callback(find, |stored| stored.map(callback)).await
    }

    /// Gives a pending payment's amounts back to its token, and returns it as it is stored from now on.
    pub(crate) async fn remove_charge(
        &self,
        sequence: u64,
        payment: Arc<Payment>,
    ) -> Result<Arc<Payment>, Error> {
        let remove = move |records: Records| {
            if !is_pending(records, sequence)? {
                return Ok(payment);
            }
            let mut payment = read_payment(records, &payment.batch.batch_id)?.payment;
            refund_token(records, &payment, None)?;
            Arc::make_mut(&mut payment).origin.iter_mut().for_each(|origin| origin.is_charged = false);
            store_payment(records, sequence, &payment).map(|()| payment)
        };
        self.database.run_operation(remove).await
    }

    /// Returns the payments without a result, in the order of their acceptance.
    pub(crate) async fn list_pending_payments(&self) -> Result<Vec<PendingPayment>, Error> {
        let list = |records: Records| {
            let load = |(key, (batch_id, expires_at_ms)): (Vec<u8>, (String, Option<u64>))| {
                let stored = read_payment(records, &batch_id)?;
                anyhow::ensure!(stored.sequence == get_final_number(&key), "a pending payment is replaced");
                Ok(PendingPayment {
                    has_expiry: expires_at_ms.is_some(),
                    may_be_signed: true,
                    is_suspended: is_suspended(records, stored.sequence)?,
                    has_withdrawal_request: has_withdrawal_request(records, stored.sequence)?,
                    stored,
                })
            };
            records.list_prefix(&Table::Pending.build_key(&[]))?.into_iter().map(load).collect()
        };
        self.database.run_operation(list).await
    }

    /// `sequence` is `None` for `meridel submit`, which stores no result.
    pub(crate) async fn record_result(
        &self,
        sequence: Option<u64>,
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
        let record = move |records: Records| match (sequence, result) {
            (Some(sequence), result) => record_result(records, sequence, &payment, result, ledger_time_ms),
            (None, PaymentResult::Ordered(receipt)) => record_transaction_ids(records, &payment, &receipt),
            (None, PaymentResult::Refused(_)) => Ok(()),
        };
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

pub(super) fn read_payment(records: Records, batch_id: &str) -> Result<StoredPayment> {
    let record = records.find_value(&build_key(Table::Payments, batch_id))?;
    load_payment(records, record.context("a payment is missing")?)
}

pub(super) fn load_payment(records: Records, record: PaymentRecord) -> Result<StoredPayment> {
    let PaymentRecord { sequence, batch, description } = record;
    let result = match records.find_value::<(u64, _)>(&build_key(Table::Results, &batch.batch_id))? {
        Some((_, ResultRecord::Ordered(receipt))) => Some(PaymentResult::Ordered(receipt)),
        Some((_, ResultRecord::Refused(json))) => {
            Some(PaymentResult::Refused(serde_json::from_slice(&json)?))
        }
        None => None,
    };
    let Description(original, window, similar_policy, priority, origin, is_delivered) =
        serde_json::from_slice(&description)?;
    Ok(StoredPayment {
        sequence,
        payment: Arc::new(Payment {
            batch,
            original,
            window,
            similar_policy,
            priority,
            origin,
            delivery: is_delivered.then_some(Delivery::StoredRequest),
        }),
        result,
    })
}

/// Returns the estimated time at which the oldest pending payment was accepted.
pub(super) fn find_first_acceptance_ms(records: Records) -> Result<Option<u64>> {
    let table = Table::Pending as u8;
    let Some((_, (batch_id, _))) =
        records.list_range::<(String, Option<u64>)>(&[table], &[table + 1], 1)?.pop()
    else {
        return Ok(None);
    };
    let Payment { origin, batch, .. } = &*read_payment(records, &batch_id)?.payment;
    let longest_hold_ms = batch.not_before_ms.map_or(0, |_| MAX_HOLD_DAYS * DAY_MS);
    let earliest_ms = batch.get_window_ms().start.saturating_sub(longest_hold_ms);
    Ok(Some(origin.as_ref().map_or(earliest_ms, |origin| origin.accepted_at_ms.max(earliest_ms))))
}

/// Returns the payments with any spelling of `batch_id`.
pub(super) fn list_payments(records: Records, batch_id: &str) -> Result<Vec<StoredPayment>> {
    let payments = records.list_prefix(&Table::Payments.build_id_key(batch_id, &[]))?;
    payments.into_iter().map(|(_, record)| load_payment(records, record)).collect()
}

pub(super) fn find_payment(records: Records, batch_id: &str) -> Result<Option<StoredPayment>> {
    let payments = list_payments(records, batch_id)?.into_iter();
    Ok(payments.max_by_key(|stored| stored.payment.batch.batch_id == batch_id))
}

impl StoredPayment {
    pub(super) fn is_withdrawn(&self) -> bool {
        matches!(&self.result, Some(PaymentResult::Refused(refusal)) if refusal.reason == Reason::Withdrawn)
    }
}

/// Returns the sequence number of the new pending payment, which takes its identifiers.
pub(super) fn insert_payment(
    records: Records,
    payment: &Payment,
    identity: &Identity,
    expires_at_ms: Option<u64>,
) -> Result<u64> {
    let (sequence, batch_id) = (allocate_sequence(records)?, &payment.batch.batch_id);
    records.put_value(&Table::Pending.build_number_key(sequence, &[]), &(batch_id, expires_at_ms))?;
    store_payment(records, sequence, payment)?;
    insert_claim(records, payment, identity, sequence).map(|()| sequence)
}

fn store_payment(records: Records, sequence: u64, payment: &Payment) -> Result<()> {
    let Payment { batch, original, window, similar_policy, priority, origin, delivery } = payment;
    let description =
        serde_json::to_vec(&(original, window, similar_policy, priority, origin, delivery.is_some()))?;
    let record = PaymentRecord { sequence, batch: batch.clone(), description };
    records.put_value(&build_key(Table::Payments, &batch.batch_id), &record)
}

/// Does nothing if the payment was withdrawn meanwhile.
pub(super) fn record_result(
    records: Records,
    sequence: u64,
    payment: &Payment,
    result: PaymentResult,
    ledger_time_ms: u64,
) -> Result<()> {
    if !is_pending(records, sequence)? {
        return Ok(());
    }
    if !result.holds_batch_id() {
        remove_claim(records, payment, sequence)?;
    }
    if result.has_rejected_transfer() {
        refund_token(records, payment, result.get_receipt())?;
    }
    let record = match result {
        PaymentResult::Ordered(receipt) => {
            record_transaction_ids(records, payment, &receipt)?;
            ResultRecord::Ordered(receipt)
        }
        PaymentResult::Refused(refusal) => ResultRecord::Refused(serde_json::to_vec(&refusal)?),
    };
    let batch_id = &payment.batch.batch_id;
    remove_suspension(records, sequence)?;
    remove_reading(records, sequence)?;
    for table in [Table::Pending, Table::CancellationRequests] {
        records.remove_key(&table.build_number_key(sequence, &[]))?;
    }
    records.put_value(&Table::Finished.build_number_key(ledger_time_ms, batch_id.as_bytes()), batch_id)?;
    records.put_value(&build_key(Table::Results, batch_id), &(ledger_time_ms, record))
}

pub(super) fn delete_finished_payment(records: Records, batch_id: &str) -> Result<()> {
    let result_key = build_key(Table::Results, batch_id);
    let (time_ms, _): (u64, ResultRecord) =
        records.find_value(&result_key)?.context("a result is missing")?;
    let finished_key = Table::Finished.build_number_key(time_ms, batch_id.as_bytes());
    [finished_key, result_key, build_key(Table::Payments, batch_id)]
        .iter()
        .try_for_each(|key| records.remove_key(key))
}
