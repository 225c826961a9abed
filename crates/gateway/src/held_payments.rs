//! The endpoints that list held payments and withdraw one.

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::{Path, Query, State},
    http::StatusCode,
    response::Response,
};
use meridel_types::ErrorCode;
use serde::Serialize;

use crate::{
    Gateway,
    credentials::Token,
    journal::{StoredPayment, Withdrawal},
    payment_list::PaymentSummary,
    payments::{ReportQuery, check_fence, reject_unknown_batch},
    queue::{Candidate, Progress},
    report::Report,
    routes::{HttpResult, build_refusal},
};

#[derive(Serialize)]
pub(crate) struct HeldPayments {
    payments: Vec<HeldPayment>,
}

#[derive(Serialize)]
struct HeldPayment {
    #[serde(flatten)]
    summary: PaymentSummary,
    suspended: bool,
    message: String,
}

pub(crate) async fn list_held_payments(State(gateway): State<Arc<Gateway>>) -> Json<HeldPayments> {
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

pub(crate) async fn withdraw_payment(
    State(gateway): State<Arc<Gateway>>,
    Extension(token): Extension<Arc<Token>>,
    Path(batch_id): Path<String>,
    Query(query): Query<ReportQuery>,
) -> HttpResult<Response> {
    // Another client may have sent the same batch.
    let scan_time_ms = gateway.driver.try_scan_history().await;
    let ledger_time_ms = scan_time_ms.or(gateway.submitter.estimate_ledger_time_ms());
    // The gateway with the current key may hold the payment too.
    if scan_time_ms.is_some() {
        gateway
            .submitter
            .update_fence()
            .await
            .map_err(|error| ErrorCode::Unavailable.with(format!("{error:#}")))?;
    }
    check_fence(gateway.submitter.is_fenced())?;
    let submitter = Arc::clone(&gateway.submitter);
    let remove = move |withdrawal| {
        match &withdrawal {
            Withdrawal::Withdrawn(StoredPayment { sequence, payment, result: Some(result) }) => {
                tracing::info!(token = token.name, batch_id = payment.batch.batch_id, "withdrew a payment");
                submitter.finish_payment(*sequence, payment, result.clone());
            }
            // Another client may have sent it, which its report must show.
            Withdrawal::TooLate(stored) => submitter.update_queue(|queue| queue.end_hold(stored.sequence)),
            _ => {}
        }
        withdrawal
    };
    match gateway.driver.journal.withdraw_payment(batch_id.clone(), ledger_time_ms, remove).await? {
        Withdrawal::Withdrawn(StoredPayment { payment, result: Some(result), .. }) => {
            let mut report =
                Report::from_result(&result, gateway.driver.build_report(&payment, &result).await?);
            report.http_status = StatusCode::OK;
            Ok(report.to_response(query.format))
        }
        Withdrawal::NotFound => Err(reject_unknown_batch(&batch_id).into()),
        _ => {
            let message = format!("batch {batch_id:?} cannot be withdrawn: it was signed, or has a result");
            Ok(build_refusal(StatusCode::CONFLICT, "not_withdrawable", &message))
        }
    }
}
