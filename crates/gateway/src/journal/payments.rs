//! The payments that the gateway accepted, and their results. A batch is stored unsigned, so that a
//! pending payment survives a change of the payment key.

use std::sync::Arc;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_iso20022::{OriginalMessage, Reason, SettlementWindow};
use meridel_types::{Batch, BatchStatus, DAY_MS, Error, Receipt, Resolved};
use serde::Deserialize;

use super::{
    Journal,
    claims::{allocate_sequence, insert_claim, prepare_claim, remove_claim},
    index::{PreparedEntry, record_transaction_ids},
    keys::Table,
    own_withdrawals::record_own_withdrawal,
    pending::{
        Event, Expiry, Pending, apply_event, is_pending, list_pending, list_pending_range, remove_pending,
    },
    queue::{insert_queued_payment, read_resolved},
    records::{Encoded, PreparedRecords, Records},
    requests::read_delivery,
    requests::remove_request,
    retention::PRUNED_PER_OPERATION,
    timing::MAX_HOLD_DAYS,
    token_usage::{refund_token, refund_transfers},
};
use crate::{
    identity::{Identity, SimilarPolicy},
    message::{Origin, Payment, Priority},
    result::{PaymentResult, Refusal},
};

/// Pruning reads each result, which has every transfer.
const PRUNED_BYTES_PER_OPERATION: usize = 1 << 20;

pub(crate) struct StoredPayment {
    /// Increases in the order of acceptance.
    pub sequence: u64,
    pub payment: Arc<Payment>,
    /// `None` until the payment is ordered or refused.
    pub result: Option<PaymentResult>,
}

/// A payment without a result, at the start of the gateway.
pub(crate) struct PendingPayment {
    pub stored: StoredPayment,
    pub expiry: Option<Expiry>,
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

#[derive(BorshDeserialize)]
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
    /// Outlasts the index, which has the resolutions of a batch that is still `Ordered`.
    Resolved(Receipt, Resolved),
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

    /// Stores each expiry for the payment with that sequence number.
    pub(crate) async fn store_expiries(&self, expiries: Vec<(u64, Expiry)>) -> Result<(), Error> {
        let store = move |records: Records| {
            expiries.into_iter().try_for_each(|(sequence, expiry)| {
                apply_event(records, sequence, Event::EstimateExpiry(expiry))
            })
        };
        self.database.run_operation(store).await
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
            if let Some(origin) = &mut Arc::make_mut(&mut payment).origin {
                (origin.is_charged, origin.resumptions) = (false, Vec::new());
            }
            store_payment(records, sequence, &payment).map(|()| payment)
        };
        self.database.run_operation(remove).await
    }

    /// Returns the payments without a result, in the order of their acceptance.
    pub(crate) async fn list_pending_payments(&self) -> Result<Vec<PendingPayment>, Error> {
        let list = |records: Records| {
            let load = |(sequence, pending): (u64, Pending)| {
                let stored = read_payment(records, &pending.batch_id)?;
                anyhow::ensure!(stored.sequence == sequence, "a pending payment is replaced");
                Ok(PendingPayment {
                    stored,
                    expiry: pending.get_expiry(),
                    may_be_signed: true,
                    is_suspended: pending.is_suspended(),
                    has_withdrawal_request: pending.has_withdrawal_request(),
                })
            };
            list_pending(records)?.into_iter().map(load).collect()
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
        let entry =
            result.get_receipt().and_then(|receipt| PreparedEntry::new(receipt.position, &receipt.entry));
        let (encoded, has_queued_transfer) =
            (encode_result(&result, ledger_time_ms), result.has_queued_transfer());
        let record = move |records: Records| {
            match (sequence, result.get_receipt()) {
                (Some(sequence), _) => store_result(records, sequence, &payment, &result, &encoded)?,
                (None, Some(receipt)) => record_transaction_ids(records, &payment, receipt)?,
                (None, None) => {}
            }
            entry.iter().try_for_each(|prepared| prepared.record(records))
        };
        self.database.run_operation(record).await?;
        if has_queued_transfer {
            self.queued_payment.notify_one();
        }
        Ok(())
    }

    /// Forgets the payments that finished before the ledger time `cutoff_ms`, and never a pending one.
    pub(crate) async fn prune_payments(&self, cutoff_ms: u64) -> Result<(), Error> {
        let prune_some = move |records: Records| {
            let [start, end] = [0, cutoff_ms].map(|time_ms| Table::Finished.build_number_key(time_ms, &[]));
            let mut byte_count = 0;
            for (_, batch_id) in records.list_range::<String>(&start, &end, PRUNED_PER_OPERATION / 3)? {
                byte_count += delete_finished_payment(records, &batch_id)?;
                if byte_count >= PRUNED_BYTES_PER_OPERATION {
                    break;
                }
            }
            Ok(byte_count > 0)
        };
        while self.database.run_operation(prune_some).await? {}
        Ok(())
    }
}

/// Version 0.1.0 may have stored several spellings of one id, so the key holds the spelling too.
fn build_key(table: Table, batch_id: &str) -> Vec<u8> {
    table.build_id_key(batch_id, batch_id.as_bytes())
}

fn store_payment(records: Records, sequence: u64, payment: &Payment) -> Result<()> {
    records
        .put_value(&build_key(Table::Payments, &payment.batch.batch_id), &(sequence, encode_payment(payment)))
}

/// Records the charge for `retry`, which has resumed `stored`, so that a rejection refunds it too.
pub(super) fn record_resumption(records: Records, stored: &StoredPayment, retry: &Payment) -> Result<()> {
    let Some(resumption) = retry.origin.clone().filter(|origin| origin.is_charged) else { return Ok(()) };
    let mut payment = Payment::clone(&stored.payment);
    match &mut payment.origin {
        Some(origin) => origin.resumptions.push(resumption),
        None => payment.origin = Some(resumption),
    }
    store_payment(records, stored.sequence, &payment)
}

pub(super) fn read_payment(records: Records, batch_id: &str) -> Result<StoredPayment> {
    let record = records.find_value(&build_key(Table::Payments, batch_id))?;
    load_payment(records, record.context("a payment is missing")?)
}

pub(super) fn load_payment(records: Records, record: PaymentRecord) -> Result<StoredPayment> {
    let PaymentRecord { sequence, batch, description } = record;
    let result = match records.find_value::<(u64, _)>(&build_key(Table::Results, &batch.batch_id))? {
        Some((_, ResultRecord::Ordered(receipt))) => {
            let mut status = BatchStatus::from(receipt);
            if !status.is_final() {
                status.resolved = read_resolved(records, status.receipt.position)?;
            }
            Some(PaymentResult::Ordered(status))
        }
        Some((_, ResultRecord::Resolved(receipt, resolved))) => {
            Some(PaymentResult::Ordered(BatchStatus { receipt, resolved }))
        }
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
            delivery: is_delivered.then(|| read_delivery(records, sequence)).transpose()?,
        }),
        result,
    })
}

/// Returns the estimated time at which the oldest pending payment was accepted.
pub(super) fn find_first_acceptance_ms(records: Records) -> Result<Option<u64>> {
    let Some((_, first)) = list_pending_range(records, &[], u64::MAX, 1)?.pop() else { return Ok(None) };
    let Payment { origin, batch, .. } = &*read_payment(records, &first.batch_id)?.payment;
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
    pub fn is_withdrawn(&self) -> bool {
        matches!(&self.result, Some(PaymentResult::Refused(refusal)) if refusal.reason == Reason::Withdrawn)
    }
}

/// The records of a payment that has no sequence number yet.
pub(super) struct NewPayment {
    /// From [`encode_payment`].
    encoded: Encoded,
    claim: PreparedRecords,
}

impl NewPayment {
    pub fn new(payment: &Payment, identity: &Identity) -> Self {
        Self { encoded: encode_payment(payment), claim: prepare_claim(payment, identity) }
    }

    /// Returns the sequence number of the new pending payment, which takes its identifiers.
    pub fn insert(&self, records: Records, payment: &Payment, expiry: Option<Expiry>) -> Result<u64> {
        let (sequence, batch_id) = (allocate_sequence(records)?, &payment.batch.batch_id);
        Pending::new(batch_id, expiry).store(records, sequence)?;
        records.put_value(&build_key(Table::Payments, batch_id), &(sequence, &self.encoded))?;
        insert_claim(records, payment, &self.claim, sequence).map(|()| sequence)
    }
}

/// See [`NewPayment::insert`].
pub(super) fn insert_payment(
    records: Records,
    payment: &Payment,
    identity: &Identity,
    expiry: Option<Expiry>,
) -> Result<u64> {
    NewPayment::new(payment, identity).insert(records, payment, expiry)
}

/// Returns a [`PaymentRecord`] without its sequence number.
fn encode_payment(payment: &Payment) -> Encoded {
    let Payment { batch, original, window, similar_policy, priority, origin, delivery } = payment;
    let description =
        serde_json::to_vec(&(original, window, similar_policy, priority, origin, delivery.is_some()));
    Encoded::new(&(batch, description.expect("it has no map with keys other than strings")))
}

/// Returns the ledger time, and a [`ResultRecord`].
fn encode_result(result: &PaymentResult, ledger_time_ms: u64) -> (u64, Encoded) {
    let record = match result {
        PaymentResult::Ordered(BatchStatus { receipt, resolved }) if resolved.is_empty() => {
            ResultRecord::Ordered(receipt.clone())
        }
        PaymentResult::Ordered(BatchStatus { receipt, resolved }) => {
            ResultRecord::Resolved(receipt.clone(), resolved.clone())
        }
        PaymentResult::Refused(refusal) => {
            ResultRecord::Refused(serde_json::to_vec(refusal).expect("it has no map"))
        }
    };
    (ledger_time_ms, Encoded::new(&record))
}

/// Does nothing if the payment was withdrawn meanwhile.
pub(super) fn record_result(
    records: Records,
    sequence: u64,
    payment: &Payment,
    result: PaymentResult,
    ledger_time_ms: u64,
) -> Result<()> {
    store_result(records, sequence, payment, &result, &encode_result(&result, ledger_time_ms))
}

fn store_result(
    records: Records,
    sequence: u64,
    payment: &Payment,
    result: &PaymentResult,
    encoded: &(u64, Encoded),
) -> Result<()> {
    if !is_pending(records, sequence)? {
        return Ok(());
    }
    if !result.holds_batch_id() {
        remove_claim(records, payment, sequence)?;
    }
    if matches!(result, PaymentResult::Refused(Refusal { reason: Reason::Withdrawn, .. })) {
        record_own_withdrawal(records, payment)?;
    }
    if result.has_rejected_transfer() {
        refund_token(
            records,
            &read_payment(records, &payment.batch.batch_id)?.payment,
            result.get_receipt(),
        )?;
    }
    result.get_receipt().iter().try_for_each(|receipt| record_transaction_ids(records, payment, receipt))?;
    let batch_id = &payment.batch.batch_id;
    remove_pending(records, sequence)?;
    remove_request(records, sequence)?;
    match result.get_receipt().filter(|_| result.has_queued_transfer()) {
        Some(receipt) => {
            let record = (encoded.0, ResultRecord::Ordered(receipt.clone()));
            records.put_value(&build_key(Table::Results, batch_id), &record)?;
            insert_queued_payment(records, receipt.position, batch_id)
        }
        None => store_final_result(records, batch_id, encoded),
    }
}

fn store_final_result(records: Records, batch_id: &str, encoded: &(u64, Encoded)) -> Result<()> {
    records.put_value(&Table::Finished.build_number_key(encoded.0, batch_id.as_bytes()), &batch_id)?;
    records.put_value(&build_key(Table::Results, batch_id), encoded)
}

/// Makes the result of a payment with queued transfers final if all of them have ended, and returns whether it has.
pub(super) fn finish_queued_payment(records: Records, stored: &StoredPayment) -> Result<bool> {
    let Some(result @ PaymentResult::Ordered(status)) = &stored.result else { return Ok(false) };
    if !status.is_final() {
        return Ok(false);
    }
    let is_unpaid = |index| status.resolved.get(&(index as u16)).is_some_and(|end| end.outcome.is_rejected());
    refund_transfers(records, &stored.payment, is_unpaid)?;
    let time_ms = status.list_statuses().max_by_key(|status| status.position).map_or(0, |last| last.time_ms);
    store_final_result(records, &stored.payment.batch.batch_id, &encode_result(result, time_ms))
        .map(|()| true)
}

/// Returns the ledger time of the result of a finished payment.
pub(super) fn read_result_time_ms(records: Records, batch_id: &str) -> Result<u64> {
    let result: Option<(u64, Encoded)> = records.find_value(&build_key(Table::Results, batch_id))?;
    Ok(result.context("a result is missing")?.0)
}

/// Returns the size of its result.
pub(super) fn delete_finished_payment(records: Records, batch_id: &str) -> Result<usize> {
    let result_key = build_key(Table::Results, batch_id);
    let (time_ms, result): (u64, Encoded) =
        records.find_value(&result_key)?.context("a result is missing")?;
    let finished_key = Table::Finished.build_number_key(time_ms, batch_id.as_bytes());
    for key in [finished_key, result_key, build_key(Table::Payments, batch_id)] {
        records.remove_key(&key)?;
    }
    Ok(result.get_length())
}
