//! The decision that a pending payment is never signed again, because it is withdrawn or refused. It is
//! journalled first, so that no restart or reset of ledger time reopens it while the ledger records it.

use std::sync::Arc;

use anyhow::Result;
use meridel_types::{CancelledBatch, Entry, Error, encode};

use super::{
    Journal,
    keys::Table,
    lost_signatures::may_have_lost_signature,
    records::{Records, Trailing},
};
use crate::{message::Payment, result::Refusal};

pub(super) enum CancellationRequest {
    Withdrawal,
    /// Unlike a withdrawal, it leaves the message payable when it is sent again.
    Refusal(Refusal),
}

/// What the ledger must record before a refusal is final.
#[derive(Default, PartialEq)]
pub(crate) struct MissingRecord {
    /// Revokes the signatures of a replaced journal.
    pub needs_revocation: bool,
    /// Stops a library's copy, for which a reset of ledger time would reopen the date window.
    pub needs_cancellation: bool,
}

impl Journal {
    /// Returns `None` if a refusal of `payment` is final. `is_late` is [`Refusal::is_past_date_window`].
    pub(crate) async fn find_missing_record(
        &self,
        payment: Arc<Payment>,
        is_late: bool,
        time_ms: Option<u64>,
    ) -> Result<Option<MissingRecord>, Error> {
        let find = move |records: Records| {
            let build_key = || build_cancellation_key(&CancelledBatch::from_late_refusal(&payment.batch));
            let record = MissingRecord {
                needs_revocation: may_have_lost_signature(records, &payment, time_ms)?,
                needs_cancellation: is_late && records.find_value::<()>(&build_key())?.is_none(),
            };
            Ok((record != MissingRecord::default()).then_some(record))
        };
        self.database.run_operation(find).await
    }
}

fn build_cancellation_key(cancelled_batch: &CancelledBatch) -> Vec<u8> {
    Table::Cancellations.build_key(&[&encode(cancelled_batch)])
}

/// Returns the keys that index the cancellation of `entry`.
pub(super) fn list_cancellation_keys(entry: &Entry) -> impl Iterator<Item = Vec<u8>> {
    entry
        .find_cancellation()
        .into_iter()
        .flat_map(|cancellation| &cancellation.batches)
        .map(build_cancellation_key)
}

/// The value is empty for a withdrawal, and JSON for a refusal.
pub(super) fn find_request(records: Records, sequence: u64) -> Result<Option<CancellationRequest>> {
    let key = Table::CancellationRequests.build_number_key(sequence, &[]);
    Ok(match records.find_value::<Trailing<Vec<u8>>>(&key)? {
        Some(Trailing(Some(json))) => Some(CancellationRequest::Refusal(serde_json::from_slice(&json)?)),
        Some(Trailing(None)) => Some(CancellationRequest::Withdrawal),
        None => None,
    })
}

pub(super) fn has_withdrawal_request(records: Records, sequence: u64) -> Result<bool> {
    Ok(matches!(find_request(records, sequence)?, Some(CancellationRequest::Withdrawal)))
}

/// Replaces any other request of the pending payment `sequence`. A repetition needs no sync.
pub(super) fn store_request(records: Records, sequence: u64, request: &CancellationRequest) -> Result<()> {
    let key = Table::CancellationRequests.build_number_key(sequence, &[]);
    let json = match request {
        CancellationRequest::Withdrawal => None,
        CancellationRequest::Refusal(refusal) => Some(serde_json::to_vec(refusal)?),
    };
    match records.find_value::<Trailing<Vec<u8>>>(&key)? {
        Some(Trailing(stored)) if stored == json => Ok(()),
        _ => records.put_value(&key, &Trailing(json)),
    }
}
