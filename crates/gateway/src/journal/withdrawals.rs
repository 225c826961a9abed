//! Withdrawals. The history cannot restore one, so it is a record of its own that outlasts the
//! payment's report, corrections under its id, and jumps of ledger time.

use anyhow::Result;
use meridel_types::{Date, Error};

use super::{
    Journal, StoredPayment,
    claims::{StoredContent, get_deletion_ms},
    keys::{Table, get_final_number},
    known::{KnownReader, is_retry},
    payments::{find_payment, record_result},
    records::Records,
    restore::{LedgerView, may_have_lost_signature},
    retention::schedule_deletion,
};
use crate::{
    classification::{KnownBatch, Status},
    identity::Identity,
    message::Payment,
    result::{PaymentResult, Refusal},
};

pub(crate) enum Withdrawal {
    /// By this call or an earlier one.
    Withdrawn(StoredPayment),
    /// This journal never signs the payment, but another copy may have settled, or may settle on `risk_date`.
    Requested {
        stored: StoredPayment,
        risk_date: Option<Date>,
    },
    /// The payment has another result, or a node may hold it.
    TooLate(StoredPayment),
    NotFound,
}

impl Journal {
    /// Stops a pending payment of which no copy was signed. Only a `view` confirms that: it must be from
    /// a read that began after the request, up to which the history is indexed, and have this gateway's key.
    /// `sequence` excludes a later payment with the same id. `callback` runs even if the future is dropped.
    pub(crate) async fn withdraw_payment<T: Send + 'static>(
        &self,
        batch_id: String,
        sequence: Option<u64>,
        view: Option<LedgerView>,
        callback: impl FnOnce(Withdrawal) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let withdraw = move |records: Records| {
            let stored = find_payment(records, &batch_id)?;
            let stored = stored.filter(|stored| sequence.is_none_or(|sequence| sequence == stored.sequence));
            stored.map_or(Ok(Withdrawal::NotFound), |stored| withdraw_payment(records, stored, view))
        };
        self.database.run_with_callback(withdraw, callback).await
    }
}

fn withdraw_payment(records: Records, stored: StoredPayment, view: Option<LedgerView>) -> Result<Withdrawal> {
    let (sequence, payment, message) = (stored.sequence, &stored.payment, stored.payment.compute_identity());
    let mut reader = KnownReader::new(records, view.map(|view| view.time_ms));
    if stored.is_withdrawn() && reader.find_ordered_copy(&message)?.is_none() {
        return Ok(Withdrawal::Withdrawn(stored));
    }
    if stored.result.is_some() || reader.was_sent(&message)? {
        return Ok(Withdrawal::TooLate(stored));
    }
    if let Some(view) = view
        && !may_have_lost_signature(records, payment, view)?
    {
        let result = PaymentResult::Refused(Refusal::from_withdrawal());
        record_result(records, sequence, payment, result.clone(), view.time_ms)?;
        record_withdrawal(records, payment, sequence)?;
        return Ok(Withdrawal::Withdrawn(StoredPayment { result: Some(result), ..stored }));
    }
    records.put_value(&Table::WithdrawalRequests.build_number_key(sequence, &[]), &())?;
    Ok(Withdrawal::Requested { stored, risk_date: view.map(|view| Date::from_unix_ms(view.time_ms)) })
}

pub(super) fn has_withdrawal_request(records: Records, sequence: u64) -> Result<bool> {
    Ok(records.find_value::<()>(&Table::WithdrawalRequests.build_number_key(sequence, &[]))?.is_some())
}

pub(super) fn record_withdrawal(records: Records, payment: &Payment, sequence: u64) -> Result<()> {
    let batch_id = &payment.batch.batch_id;
    let key = Table::Withdrawals.build_id_key(batch_id, &sequence.to_be_bytes());
    records.put_value(&key, &(batch_id, StoredContent::new(payment.compute_content())))?;
    schedule_deletion(records, Table::DelayedDeletions, get_deletion_ms(payment), &[key])
}

/// Returns the sequence number of a withdrawn payment of which `message` is a retry.
pub(super) fn find_withdrawal(records: Records, message: &Identity) -> Result<Option<u64>> {
    for batch_id in [&message.batch_id].into_iter().chain(&message.placeholder_id) {
        for (key, (batch_id, content)) in
            records.list_prefix(&Table::Withdrawals.build_id_key(batch_id, &[]))?
        {
            let status = Status::Open { sequence: None, is_held: false };
            if is_retry(
                message,
                vec![KnownBatch { batch_id, content: StoredContent::into_content(content), status }],
            ) {
                return Ok(Some(get_final_number(&key)));
            }
        }
    }
    Ok(None)
}
