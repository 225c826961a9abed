//! Reads the stored request of each unverified payment again, as if its sender had repeated it.

use std::{sync::Arc, time::Duration};

use axum::extract::Query;
use meridel_types::Error;

use super::parsing::{parse_message, select_body_type};
use crate::{Gateway, journal::PaymentRequest, message::Payment};

const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) async fn verify_stored_requests(gateway: Arc<Gateway>) {
    let scan = repeat_until_available(|| gateway.driver.journal.scan_requests());
    tokio::join!(scan, resume_payments(&gateway));
}

/// Resumes the payments that this release reads as the one before it did.
async fn resume_payments(gateway: &Gateway) {
    let journal = &gateway.driver.journal;
    let mut remaining = repeat_until_available(|| journal.list_unverified_payments()).await;
    if remaining.is_empty() {
        return;
    }
    // A large file for next month must not delay a payment that is due.
    let time_ms = gateway.submitter.estimate_time_ms();
    remaining.sort_by_cached_key(|&sequence| {
        let payment = gateway.submitter.lock_queue().find_payment(sequence);
        payment.map(|payment| payment.window.get_earliest_ms().max(time_ms))
    });
    for sequence in remaining {
        repeat_until_available(|| verify_payment(gateway, sequence)).await;
    }
    match repeat_until_available(|| journal.list_unverified_payments()).await.len() {
        0 => tracing::info!("this release reads every pending payment as the previous one did"),
        payments => tracing::warn!(
            payments,
            "payments that an earlier release accepted are suspended; GET /v1/held lists them"
        ),
    }
}

async fn repeat_until_available<T, F: Future<Output = Result<T, Error>>>(operation: impl Fn() -> F) -> T {
    loop {
        match operation().await {
            Ok(value) => return value,
            Err(_) => tokio::time::sleep(RETRY_DELAY).await,
        }
    }
}

async fn verify_payment(gateway: &Gateway, sequence: u64) -> Result<(), Error> {
    let Some(request) = gateway.driver.journal.find_request(sequence).await? else { return Ok(()) };
    let Some(reading) = parse_request(gateway, &request).await? else { return Ok(()) };
    let submitter = Arc::clone(&gateway.submitter);
    let resume = move || _ = submitter.update_queue(|queue| queue.resume_payment(sequence));
    gateway.driver.journal.verify_reading(sequence, reading, resume).await
}

/// Returns `None` if this release refuses the request.
async fn parse_request(gateway: &Gateway, request: &PaymentRequest) -> Result<Option<Payment>, Error> {
    let select_options = || {
        let Query(query) = Query::try_from_uri(&request.target.parse().ok()?).ok()?;
        Some((
            select_body_type(gateway, &request.content_type, &query).ok()?,
            query.build_queue_options().ok()?,
        ))
    };
    let Some(((body_type, options, _), queue_options)) = select_options() else { return Ok(None) };
    let Ok(mut message) = parse_message(gateway, &request.body, body_type, options).await? else {
        return Ok(None);
    };
    queue_options.apply_to_message(&mut message);
    Ok(Some(message.payment))
}
