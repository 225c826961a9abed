//! The endpoint that lists the payments in the journal.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Query, State},
};
use meridel_types::{Date, ErrorCode};
use serde::{Deserialize, Serialize};

use super::HttpResult;
use crate::{
    Gateway,
    journal::{OrderedCopy, PageCursor, PaymentKind, StoredPayment},
    message::{Payment, Priority, Totals, sum_amounts},
    result::{PaymentResult, format_status},
};

const DEFAULT_PAGE_LENGTH: usize = 100;
const MAX_PAGE_LENGTH: usize = 1000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ListQuery {
    status: Option<PaymentKind>,
    since: Option<Date>,
    #[serde(default)]
    cursor: PageCursor,
    limit: Option<usize>,
}

#[derive(Serialize)]
pub(super) struct PaymentPage {
    payments: Vec<PaymentSummary>,
    next_cursor: Option<PageCursor>,
}

#[derive(Serialize)]
pub(super) struct PaymentSummary {
    batch_id: String,
    status: &'static str,
    position: Option<u64>,
    date: Date,
    value_date: Option<Date>,
    not_before_ms: Option<u64>,
    priority: Priority,
    transfer_count: usize,
    totals: Totals,
    token: Option<String>,
    accepted_at_ms: Option<u64>,
}

impl PaymentSummary {
    pub fn new(payment: &Payment, result: Option<&PaymentResult>) -> Self {
        let Payment { batch, window, priority, origin, .. } = payment;
        Self {
            batch_id: batch.batch_id.clone(),
            status: result.map_or("pending", |result| result.get_status_name(batch.transfers.len())),
            position: result.and_then(PaymentResult::get_receipt).map(|receipt| receipt.position),
            date: batch.date,
            value_date: window.value_date,
            not_before_ms: batch.not_before_ms,
            priority: *priority,
            transfer_count: batch.transfers.len(),
            totals: sum_amounts(&batch.transfers),
            token: payment.get_token_name().map(str::to_owned),
            accepted_at_ms: origin.as_ref().map(|origin| origin.accepted_at_ms),
        }
    }
}

pub(super) async fn list_payments(
    State(gateway): State<Arc<Gateway>>,
    Query(ListQuery { status, since, cursor, limit }): Query<ListQuery>,
) -> HttpResult<Json<PaymentPage>> {
    let limit = limit.unwrap_or(DEFAULT_PAGE_LENGTH);
    if !(1..=MAX_PAGE_LENGTH).contains(&limit) {
        return Err(ErrorCode::Malformed
            .with(format!("limit is {limit}, expected 1 to {MAX_PAGE_LENGTH}"))
            .into());
    }
    let since_ms = since.map_or(0, |date| gateway.business_time_zone.get_period_ms(date, date).start);
    let (payments, next_cursor) = gateway.driver.journal.list_page(status, since_ms, cursor, limit).await?;
    let mut summaries = Vec::new();
    for StoredPayment { payment, result, .. } in payments {
        let mut summary = PaymentSummary::new(&payment, result.as_ref());
        // Another client may have paid the batch since its refusal.
        if matches!(result, Some(PaymentResult::Refused(_)))
            && let Some(OrderedCopy { position, settled_count, waiting_count }) =
                gateway.driver.find_paid_position(&payment).await?
        {
            (summary.status, summary.position) =
                (format_status(settled_count, waiting_count, summary.transfer_count), Some(position));
        }
        summaries.push(summary);
    }
    Ok(Json(PaymentPage { payments: summaries, next_cursor }))
}
