//! The endpoints that list held payments and withdraw one.

use std::sync::Arc;

use anyhow::anyhow;
use axum::{
    Extension, Json,
    extract::{Path, Query, State},
    http::StatusCode,
    response::Response,
};
use meridel_types::ErrorCode;
use serde::Serialize;

use super::{
    HttpResult,
    admission::check_fence,
    build_refusal,
    payment_list::PaymentSummary,
    payments::{ReportQuery, reject_unknown_batch},
    queue::cancel_payment,
    report::Report,
};
use crate::{
    Gateway,
    credentials::Token,
    journal::Withdrawal,
    monitoring::truncate_batch_id,
    result::{PaymentResult, Refusal},
    scheduler::{Candidate, Progress},
};

#[derive(Serialize)]
pub(super) struct HeldPayments {
    payments: Vec<HeldPayment>,
}

#[derive(Serialize)]
struct HeldPayment {
    #[serde(flatten)]
    summary: PaymentSummary,
    suspended: bool,
    message: String,
}

pub(super) async fn list_held_payments(State(gateway): State<Arc<Gateway>>) -> Json<HeldPayments> {
    let describe = |(Candidate { payment, is_suspended, .. }, progress)| {
        let Progress::Pending { reason, .. } = progress else { return None };
        Some(HeldPayment {
            summary: PaymentSummary::new(&payment, None),
            suspended: is_suspended,
            message: reason,
        })
    };
    let held = gateway.submitter.lock_queue().list_held_payments();
    Json(HeldPayments { payments: held.into_iter().filter_map(describe).collect() })
}

pub(super) async fn withdraw_payment(
    State(gateway): State<Arc<Gateway>>,
    Extension(token): Extension<Arc<Token>>,
    Path(batch_id): Path<String>,
    Query(query): Query<ReportQuery>,
) -> HttpResult<Response> {
    let submitter = &gateway.submitter;
    tracing::info!(token = token.name, batch_id = truncate_batch_id(&batch_id), "received a withdrawal");
    let mut reservation = gateway.copies.reserve_unknown().await;
    // The request comes first, so that the payment is not signed while this waits, or after it fails.
    let requested = match submitter.request_withdrawal(batch_id.clone(), None).await? {
        Withdrawal::Requested(stored) | Withdrawal::Withdrawn(stored) => Some(stored),
        _ => None,
    };
    let (mut ledger, mut confirmation) = (None, Err(anyhow!("too many requests wait for the ledger")));
    // Another client may have sent the same batch, and the gateway with the current key may hold it too.
    let confirm = async {
        let scan = submitter.reader.scan_history().await;
        ledger = scan.as_ref().ok().copied();
        confirmation = match (scan, &requested) {
            (Ok(ledger), Some(stored)) => submitter.confirm_withdrawal_with_timeout(stored, ledger).await,
            (scan, _) => scan.map(drop).map_err(|error| anyhow!(error.message)),
        };
    };
    let transfer_count = requested.as_ref().map_or(0, |stored| stored.payment.batch.transfers.len());
    reservation.wait_outside(transfer_count, confirm).await;
    check_fence(submitter.reader.is_fenced())?;
    let is_final = match ledger {
        Some(ledger) => !submitter.has_unrevoked_signatures(ledger.time_ms).await?,
        None => false,
    };
    let sequence = requested.as_ref().map(|stored| stored.sequence);
    match (submitter.request_withdrawal(batch_id.clone(), sequence).await?, requested) {
        // In the second case, the payment has ended, and a correction has replaced it.
        (Withdrawal::Withdrawn(stored), _) | (Withdrawal::NotFound, Some(stored)) if is_final => {
            let (payment, mut result) = (stored.payment, PaymentResult::Refused(Refusal::from_withdrawal()));
            tracing::info!(token = token.name, batch_id = payment.batch.batch_id, "withdrew a payment");
            let content = gateway.driver.build_report(&payment, &mut result).await?;
            let mut report = Report::from_result(&result, content);
            report.http_status = StatusCode::OK;
            Ok(report.to_response(query.format))
        }
        (Withdrawal::Requested(_) | Withdrawal::Withdrawn(_), _) | (Withdrawal::NotFound, Some(_)) => {
            let cause = confirmation
                .err()
                .map_or_else(|| "the ledger has not recorded it".into(), |error| format!("{error:#}"));
            let message = format!(
                "this gateway will not send batch {batch_id:?}, but cannot confirm its withdrawal yet: {cause}"
            );
            Err(ErrorCode::Unavailable.with(message).into())
        }
        (Withdrawal::NotFound, None) => {
            let report = cancel_payment(&gateway, &token, &batch_id, None).await?;
            Ok(report.ok_or_else(|| reject_unknown_batch(&batch_id))?.to_response(query.format))
        }
        (Withdrawal::TooLate(stored), _) => {
            // In an outage a cancellation waits for seconds, which must not block reports and files.
            let (transfer_count, mut cancellation) = (stored.payment.batch.transfers.len(), None);
            reservation.shrink_to(transfer_count);
            let cancel = async {
                cancellation = Some(cancel_payment(&gateway, &token, &batch_id, Some(stored)).await)
            };
            reservation.wait_outside(transfer_count, cancel).await;
            let message = format!(
                "the cancellation of batch {batch_id:?} is not confirmed: too many requests wait for the ledger"
            );
            match cancellation.ok_or(ErrorCode::Unavailable.with(message))?? {
                Some(report) => Ok(report.to_response(query.format)),
                None => {
                    let message =
                        format!("batch {batch_id:?} cannot be withdrawn: it was signed, or has a result");
                    Ok(build_refusal(StatusCode::CONFLICT, "not_withdrawable", &message))
                }
            }
        }
    }
}
