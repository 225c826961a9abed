//! The bank's waiting transfers, and their cancellation.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    extract::State,
    response::{IntoResponse, Response},
};
use meridel_client::QueueListing;
use meridel_iso20022::{OriginalMessage, SettlementWindow};
use meridel_types::{Batch, Error, ErrorCode};
use tokio::time::timeout;

use super::{HttpResult, convert_client_error, report::Report, tracking::TrackedPayment};
use crate::{
    Gateway, credentials::Token, journal::StoredPayment, message::Payment, result::PaymentResult,
    scheduler::Progress,
};

/// The wait for the receipt of a payment in flight, and then that for the resolution.
const CANCELLATION_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) async fn list_queue(State(gateway): State<Arc<Gateway>>) -> HttpResult<Response> {
    let bank = gateway.client.get_bank();
    let read = gateway.client.read_queue(bank).await.map_err(convert_client_error)?;
    Ok(Json(QueueListing::new(bank, &read)).into_response())
}

/// Cancels the waiting transfers of `batch_id`, for which it is too late for a withdrawal. `stored` is the journal's
/// payment, if it has one. Returns the report if a transfer has ended as `cancelled`.
pub(super) async fn cancel_payment(
    gateway: &Gateway,
    token: &Token,
    batch_id: &str,
    stored: Option<StoredPayment>,
) -> Result<Option<Report>, Error> {
    let build_error = |cause: &str| {
        ErrorCode::Unavailable.with(format!(
            "the cancellation of batch {batch_id:?} is not confirmed, so it may still settle: {cause}"
        ))
    };
    let Gateway { driver, submitter, .. } = gateway;
    // A copy in flight may still be queued, and one that is ordered first becomes the result.
    if let Some(StoredPayment { payment, result: None, .. }) = &stored
        && (payment.batch.can_wait()
            || !driver.journal.list_waiting_positions(batch_id.into()).await?.is_empty())
        && let Some(mut tracked) = TrackedPayment::find(gateway, batch_id.into()).await?
    {
        let result = timeout(CANCELLATION_TIMEOUT, tracked.progress.wait_for(Progress::is_finished)).await;
        result.map_err(|_| build_error("it was signed, and no receipt has arrived yet"))?.ok();
    }
    // The caller has just scanned the history, or failed to. An outage must not change the answer for other payments.
    let can_wait = stored.as_ref().is_some_and(|stored| {
        stored.payment.batch.can_wait()
            && stored.result.as_ref().is_none_or(|result| result.has_queued_transfer())
    });
    // In a halt, only the ledger knows a waiting batch that is older than the index.
    if !can_wait
        && (stored.is_some() || !submitter.reader.is_halted())
        && driver.journal.list_waiting_positions(batch_id.into()).await?.is_empty()
        && driver.journal.list_positions_since_cancellation(batch_id.into()).await?.is_empty()
    {
        return Ok(None);
    }
    let status = timeout(
        CANCELLATION_TIMEOUT,
        driver.cancel_queued_transfers(batch_id, &**submitter, CANCELLATION_TIMEOUT),
    )
    .await
    .map_err(|_| build_error(&format!("the ledger has not recorded it within {CANCELLATION_TIMEOUT:?}")))?
    .map_err(|error| build_error(&format!("{error:#}")))?;
    let Some((batch, status)) =
        status.and_then(|status| Some((Batch::clone(status.receipt.entry.as_batch()?), status)))
    else {
        return Ok(None);
    };
    tracing::info!(token = token.name, batch_id = batch.batch_id, "cancelled a queued payment");
    let transfers_hash = meridel_types::compute_transfers_hash(&batch, false);
    let own = stored.filter(|stored| stored.payment.compute_content().transfers_hash == transfers_hash);
    let payment = own.map(|stored| stored.payment).unwrap_or_else(|| {
        let original = OriginalMessage::from_batch(&batch);
        Arc::new(Payment::from_message(batch, original, SettlementWindow::default()))
    });
    submitter.confirm_copy_withdrawals(&payment).await;
    let mut result = PaymentResult::Ordered(status);
    let content = driver.build_report(&payment, &mut result).await?;
    Ok(Some(Report::from_result(&result, content)))
}
