//! The endpoints that list held payments and withdraw one.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Path, Query, State},
    http::StatusCode,
    response::{IntoResponse, Response},
};
use serde_json::{Value, json};

use crate::{
    Gateway,
    journal::{StoredPayment, Withdrawal},
    message::Payment,
    payments::{ReportQuery, reject_unknown_batch},
    queue::{Progress, Stage},
    report::Report,
    routes::HttpResult,
};

pub(crate) async fn list_held_payments(State(gateway): State<Arc<Gateway>>) -> Json<Value> {
    let ledger_time_ms = gateway.submitter.estimate_ledger_time_ms().unwrap_or(0);
    let describe = |(payment, stage, progress): (Arc<Payment>, Stage, Progress)| {
        let (Payment { batch, window, .. }, Progress::Pending(message)) = (&*payment, progress) else {
            return None;
        };
        // A payment that is not checked yet, as in an outage, is listed by its earliest time.
        let is_held = matches!(stage, Stage::Held { .. }) || window.get_earliest_ms() > ledger_time_ms;
        is_held.then(|| {
            json!({
                "batch_id": batch.batch_id,
                "value_date": window.value_date,
                "not_before_ms": batch.not_before_ms,
                "transfer_count": batch.transfers.len(),
                "message": message,
            })
        })
    };
    Json(
        json!({ "payments": Vec::from_iter(gateway.submitter.list_payments().into_iter().filter_map(describe)) }),
    )
}

pub(crate) async fn withdraw_payment(
    State(gateway): State<Arc<Gateway>>,
    Path(batch_id): Path<String>,
    Query(query): Query<ReportQuery>,
) -> HttpResult<Response> {
    // Another client may have sent the same batch.
    let ledger_time_ms =
        gateway.driver.try_scan_history().await.or(gateway.submitter.estimate_ledger_time_ms());
    let submitter = Arc::clone(&gateway.submitter);
    let remove = move |withdrawal| {
        if let Withdrawal::Withdrawn(stored) = &withdrawal {
            submitter.remove_payment(stored);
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
            Ok((StatusCode::CONFLICT, Json(json!({ "code": "not_withdrawable", "message": message })))
                .into_response())
        }
    }
}
