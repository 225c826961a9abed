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
    checks::MAX_HOLD_DAYS,
    claims::{allocate_sequence, insert_claim, is_pending, remove_claim, update_expiry},
    earlier_readings::{confirm_reading, has_suspect_reading, remove_reading_marks},
    history::{record_entry, record_transaction_ids},
    keys::{Table, get_final_number},
    known::KnownReader,
    records::Records,
    restore::{LedgerView, is_suspended, may_be_lost_correction, may_have_lost_signature, remove_suspension},
    retention::{PRUNED_PER_OPERATION, is_older_than_index},
    token_usage::{charge_token, refund_token},
    withdrawals::{has_withdrawal_request, is_withdrawn},
};
use crate::{
    classification::{Classification, Known, KnownBatch, Status, classify_message},
    identity::{Identity, SimilarPolicy},
    message::{Origin, Payment, Priority},
    result::{PaymentResult, Refusal},
    token_limits::TokenLimits,
};

pub(crate) struct StoredPayment {
    /// Increases in the order of acceptance.
    pub sequence: u64,
    pub payment: Arc<Payment>,
    /// `None` while the payment is pending.
    pub result: Option<PaymentResult>,
}

pub(crate) enum Admission {
    Accepted(StoredPayment),
    /// The journal holds this payment from an earlier call.
    Repeated(StoredPayment),
    /// Another client's copy is the entry at `position`, and the journal has another use for the id.
    Ordered {
        position: u64,
    },
    Refused(Refusal),
    /// A suspended payment has its identifiers, and it may be a correction that was signed after the backup.
    Undecided(Refusal),
    /// The terms do not allow it.
    Declined,
    /// The payment is new, and exceeds a limit of its token for this cause.
    OverLimit(String),
}

/// The circumstances of an admission.
pub(crate) struct AdmissionTerms {
    pub ledger_time_ms: Option<u64>,
    /// From the request's own scan of the history.
    pub view: Option<LedgerView>,
    pub expires_at_ms: Option<u64>,
    pub allows_new: bool,
    /// Whether a retry may end a suspension.
    pub allows_resumption: bool,
    /// Whether a new payment may wait behind another message.
    pub allows_held: bool,
    pub limits: Arc<TokenLimits>,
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
    /// Answers from the table if that needs no fresh history, and otherwise stores the payment if `terms`
    /// allow that. `callback` runs in the order of acceptance.
    pub(crate) async fn admit_payment<T: Send + 'static>(
        &self,
        payment: Arc<Payment>,
        terms: AdmissionTerms,
        callback: impl FnOnce(Admission) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let admit = move |records: Records| {
            let view = terms.view;
            Ok(match (admit_payment(records, Arc::clone(&payment), terms)?, view) {
                (Admission::Refused(refusal), Some(view))
                    if may_be_lost_correction(records, &payment, view.time_ms, Some(view.payment_key))? =>
                {
                    Admission::Undecided(refusal)
                }
                (admission, _) => admission,
            })
        };
        self.database.run_with_callback(admit, callback).await
    }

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
    pub(crate) async fn store_expiries(&self, expiries_ms: Vec<(u64, u64)>) -> Result<(), Error> {
        let store = move |records: Records| {
            expiries_ms.into_iter().try_for_each(|(sequence, time_ms)| {
                update_expiry(records, sequence, |_| Some(time_ms)).map(drop)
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
    let Description(original, window, similar_policy, priority, origin) =
        serde_json::from_slice(&description)?;
    Ok(StoredPayment {
        sequence,
        payment: Arc::new(Payment { batch, original, window, similar_policy, priority, origin }),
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

    fn to_known(&self, ledger_time_ms: Option<u64>) -> KnownBatch {
        let Payment { batch, window, .. } = &*self.payment;
        let status = match self.result.as_ref().and_then(PaymentResult::get_receipt) {
            Some(Receipt { position, entry, .. }) => Status::Ordered {
                position: *position,
                rejected_count: batch.transfers.len().saturating_sub(entry.count_settled_transfers()),
            },
            None => Status::Open {
                sequence: Some(self.sequence),
                is_held: ledger_time_ms.is_some_and(|time_ms| time_ms < window.get_earliest_ms()),
            },
        };
        KnownBatch { batch_id: batch.batch_id.clone(), content: self.payment.compute_content(), status }
    }
}

fn admit_payment(records: Records, mut payment: Arc<Payment>, terms: AdmissionTerms) -> Result<Admission> {
    let AdmissionTerms {
        ledger_time_ms,
        view,
        expires_at_ms,
        allows_new,
        allows_resumption,
        allows_held,
        limits,
    } = terms;
    let identity = payment.compute_identity();
    let mut others = list_payments(records, &identity.batch_id)?;
    // A refused payment leaves its id free, and is checked again if it is sent again.
    let is_refused =
        |stored: &StoredPayment| stored.result.as_ref().is_some_and(|result| !result.holds_batch_id());
    let refused = Vec::from_iter(others.extract_if(.., |stored| is_refused(stored)));
    if let Some(placeholder_id) = &identity.placeholder_id {
        others
            .extend(list_payments(records, placeholder_id)?.into_iter().filter(|stored| !is_refused(stored)));
    }
    let known = Known {
        batches: others.iter().map(|stored| stored.to_known(ledger_time_ms)).collect(),
        ..Known::default()
    };
    let mut reader = KnownReader::new(records, ledger_time_ms);
    let answer = match classify_message(&identity, &known) {
        Classification::Retry(batch) => {
            let stored = others.into_iter().find(|stored| stored.payment.batch.batch_id == batch.batch_id);
            let stored = stored.expect("each known batch is from `others`");
            let is_suspended = stored.result.is_none() && is_suspended(records, stored.sequence)?;
            if is_suspended && !allows_resumption {
                return Ok(Admission::Declined);
            }
            confirm_reading(records, &stored, &payment)?;
            if is_suspended {
                if has_suspect_reading(records, stored.sequence)? {
                    return Ok(Admission::Refused(Refusal::from_conflict(batch)));
                }
                remove_suspension(records, stored.sequence)?;
                update_expiry(records, stored.sequence, |_| expires_at_ms)?;
            }
            return Ok(Admission::Repeated(stored));
        }
        Classification::Conflict(batch) => Some(Admission::Refused(Refusal::from_conflict(batch))),
        // A sender that retries by itself must not undo a withdrawal. For an old message, the check first
        // searches the history, since a client library may have paid it.
        _ if is_withdrawn(records, &identity)?
            && !ledger_time_ms.is_some_and(|time_ms| is_older_than_index(&payment.batch, time_ms)) =>
        {
            let result = Some(PaymentResult::Refused(Refusal::from_withdrawal()));
            Some(Admission::Repeated(StoredPayment {
                sequence: u64::MAX,
                payment: Arc::clone(&payment),
                result,
            }))
        }
        _ => None,
    };
    // Settled transfers wait for the check, since an entry that is not indexed yet may make this a retry.
    let known = reader.read_known(&identity, false)?;
    let classification = classify_message(&identity, &known);
    match (answer, &classification) {
        (Some(_), &Classification::Retry(&KnownBatch { status: Status::Ordered { position, .. }, .. })) => {
            return Ok(Admission::Ordered { position });
        }
        (None | Some(Admission::Repeated(_)), Classification::Conflict(batch)) => {
            return Ok(Admission::Refused(Refusal::from_conflict(batch)));
        }
        (Some(answer), _) => return Ok(answer),
        (None, _) => {}
    }
    if let Classification::Duplicates(duplicates) = &classification {
        let refusal = Refusal::from_duplicates(duplicates.clone());
        // Only the check can revoke a lost signature before it refuses the payment.
        let needs_revocation = match view.filter(|_| refusal.has_possible_duplicate()) {
            Some(view) => may_have_lost_signature(records, &payment, view.time_ms, Some(view.payment_key))?,
            None => false,
        };
        if !needs_revocation {
            return Ok(Admission::Refused(refusal));
        }
    }
    match classification {
        Classification::Behind(..) if !allows_held => return Ok(Admission::Declined),
        _ if !allows_new => return Ok(Admission::Declined),
        // The first copy came through another client, so this one moves no money and is not charged.
        Classification::Retry(KnownBatch { status: Status::Ordered { .. }, .. }) => {
            Arc::make_mut(&mut payment).origin.iter_mut().for_each(|origin| origin.is_charged = false);
        }
        _ => {
            if let Err(cause) = charge_token(records, &payment, &limits)? {
                return Ok(Admission::OverLimit(cause));
            }
        }
    }
    refused.iter().try_for_each(|stored| delete_finished_payment(records, &stored.payment.batch.batch_id))?;
    let sequence = insert_payment(records, &payment, &identity, expires_at_ms)?;
    Ok(Admission::Accepted(StoredPayment { sequence, payment, result: None }))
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
    let Payment { batch, original, window, similar_policy, priority, origin } = payment;
    let description = serde_json::to_vec(&(original, window, similar_policy, priority, origin))?;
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
    remove_reading_marks(records, sequence)?;
    for table in [Table::Pending, Table::WithdrawalRequests] {
        records.remove_key(&table.build_number_key(sequence, &[]))?;
    }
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
