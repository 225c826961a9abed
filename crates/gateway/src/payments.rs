//! The endpoints that accept a payment and report on it.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Path, Query, State},
    http::{HeaderMap, StatusCode, header::CONTENT_TYPE},
    response::Response,
};
use bytes::Bytes;
use meridel_api::web::{HttpError, LimitedBody};
use meridel_client::get_unix_ms;
use meridel_iso20022::{Directory, MAX_FILE_BYTES, OriginalMessage, ParseOptions, Reason, Rejection};
use meridel_types::{Date, Error, ErrorCode, ReceiptFile};
use serde::Deserialize;
use tokio::sync::watch;

use crate::{
    Gateway,
    journal::{Admission, Payment, PaymentResult},
    message::{Message, parse_file_message, parse_json_message},
    report::{Report, ReportFormat},
    routes::{HttpResult, convert_client_error},
    submitter::Progress,
};

const DEFAULT_WAIT_MS: u64 = 30_000;
const MAX_WAIT_MS: u64 = 300_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct SubmitQuery {
    batch_id: Option<String>,
    date: Option<Date>,
    atomic: Option<bool>,
    format: Option<ReportFormat>,
    wait_ms: Option<u64>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct ReportQuery {
    format: ReportFormat,
    wait_ms: u64,
}

/// How a body is read.
#[derive(Clone)]
enum BodyType {
    Json,
    File(ParseOptions),
}

pub(crate) async fn submit_payment(
    State(gateway): State<Arc<Gateway>>,
    Query(query): Query<SubmitQuery>,
    headers: HeaderMap,
    LimitedBody(body): LimitedBody<MAX_FILE_BYTES>,
) -> HttpResult<Response> {
    let wait = convert_wait(query.wait_ms.unwrap_or(DEFAULT_WAIT_MS))?;
    let (body_type, default_format) = select_body_type(&headers, &query)?;
    let format = query.format.unwrap_or(default_format);
    let mut message = match parse_message(&gateway, body, body_type).await? {
        Ok(message) => message,
        Err(rejection) => return Ok(Report::from_rejection(&rejection).to_response(format)),
    };
    let ignored_columns = std::mem::take(&mut message.ignored_columns);
    // A task of its own, so that a caller's disconnect cannot fall between journal and submission.
    let admission = tokio::spawn(admit_message(Arc::clone(&gateway), message));
    let mut report = match admission.await.map_err(convert_join_error)?? {
        Ok(tracked) => tracked.wait_for_report(wait).await,
        Err(refusal) => refusal,
    };
    report.ignored_columns = ignored_columns;
    Ok(report.to_response(format))
}

pub(crate) async fn get_payment(
    State(gateway): State<Arc<Gateway>>,
    Path(batch_id): Path<String>,
    Query(query): Query<ReportQuery>,
) -> HttpResult<Response> {
    let wait = convert_wait(query.wait_ms)?;
    let payment = find_payment(&gateway, batch_id).await?;
    Ok(TrackedPayment::new(&gateway, payment).wait_for_report(wait).await.to_response(query.format))
}

pub(crate) async fn get_receipt_file(
    State(gateway): State<Arc<Gateway>>,
    Path(batch_id): Path<String>,
) -> HttpResult<Json<ReceiptFile>> {
    let Payment { batch, result, .. } = find_payment(&gateway, batch_id).await?;
    let Some(PaymentResult::Ordered(receipt)) = result else {
        return Err(ErrorCode::NotFound.with(format!("batch {:?} has no receipt", batch.batch_id)).into());
    };
    let client = &gateway.client;
    client.fetch_membership(receipt.entry.epoch).await.map_err(convert_client_error)?;
    client.fetch_links_before(receipt.entry.epoch).await.map_err(convert_client_error)?;
    Ok(Json(client.get_verifier().build_receipt_file(receipt)))
}

async fn find_payment(gateway: &Gateway, batch_id: String) -> Result<Payment, Error> {
    let error = ErrorCode::NotFound.with(format!("the journal has no batch {batch_id:?}"));
    gateway.journal.find_payment(batch_id).await?.ok_or(error)
}

fn convert_wait(wait_ms: u64) -> Result<Duration, Error> {
    if wait_ms > MAX_WAIT_MS {
        return Err(ErrorCode::Malformed.with(format!("wait_ms is {wait_ms}; the limit is {MAX_WAIT_MS}")));
    }
    Ok(Duration::from_millis(wait_ms))
}

fn convert_join_error(error: tokio::task::JoinError) -> Error {
    ErrorCode::Unavailable.with(format!("the request was interrupted ({error}); send it again"))
}

fn select_body_type(headers: &HeaderMap, query: &SubmitQuery) -> HttpResult<(BodyType, ReportFormat)> {
    let content_type = headers.get(CONTENT_TYPE).and_then(|value| value.to_str().ok()).unwrap_or_default();
    let media_type = content_type.split(';').next().unwrap_or_default().trim().to_ascii_lowercase();
    let (batch_id, date, atomic) = (query.batch_id.clone(), query.date, query.atomic);
    let has_options = batch_id.is_some() || date.is_some() || atomic.is_some();
    let file = BodyType::File(ParseOptions {
        batch_id,
        date,
        atomic: atomic.unwrap_or(false),
        ..ParseOptions::default()
    });
    match media_type.as_str() {
        "application/json" if has_options => {
            Err(ErrorCode::Malformed.with("with JSON, batch_id, date and atomic belong in the body").into())
        }
        "application/json" => Ok((BodyType::Json, ReportFormat::Json)),
        "text/csv" => Ok((file, ReportFormat::Json)),
        "application/xml" | "text/xml" => Ok((file, ReportFormat::Pacs002)),
        _ => {
            let message = format!(
                "Content-Type is {content_type:?}, expected application/json, application/xml or text/csv"
            );
            Err(HttpError {
                status: StatusCode::UNSUPPORTED_MEDIA_TYPE,
                error: ErrorCode::Malformed.with(message),
            })
        }
    }
}

/// Asks for the member list only if the message names a bank that genesis does not know.
async fn parse_message(
    gateway: &Gateway,
    body: Bytes,
    body_type: BodyType,
) -> Result<Result<Message, Rejection>, Error> {
    let client = &gateway.client;
    let expires_at_ms = get_unix_ms() + 1000 * u64::from(gateway.config.expires_in_s);
    let parse = |directory: Arc<Directory>| {
        let (client, body, body_type) = (client.clone(), body.clone(), body_type.clone());
        async move {
            let _permit = gateway.parser_permits.acquire().await;
            let task = tokio::task::spawn_blocking(move || match body_type {
                BodyType::Json => parse_json_message(&client, &body, expires_at_ms),
                BodyType::File(options) => {
                    parse_file_message(&client, &body, &options, &directory, expires_at_ms)
                }
            });
            task.await.map_err(convert_join_error)
        }
    };
    match parse(Arc::clone(&gateway.genesis_directory)).await? {
        Err(Rejection { reason: Reason::UnknownCreditor | Reason::UnknownDebtor, .. }) => {
            let members = client.get_members().await.map_err(convert_client_error)?;
            parse(Arc::new(Directory::clone(&gateway.genesis_directory).with_members(&members))).await
        }
        result => Ok(result),
    }
}

/// Journals and submits the payment, or returns the report of its refusal.
async fn admit_message(
    gateway: Arc<Gateway>,
    message: Message,
) -> Result<Result<TrackedPayment, Report>, Error> {
    let (batch, config, backlog) = (&message.payment.batch, &gateway.config, gateway.submitter.get_backlog());
    let is_in_window = batch.get_window_ms().contains(&get_unix_ms());
    let has_capacity = backlog.payment_count < config.max_pending_payments
        && backlog.transfer_count < config.max_pending_transfers;
    let refusal = match gateway
        .journal
        .admit_payment(message.payment, message.format, is_in_window && has_capacity)
        .await?
    {
        Admission::Accepted(payment) => return Ok(Ok(TrackedPayment::new(&gateway, payment))),
        Admission::Duplicates(payment, duplicates) => Report::from_duplicates(payment.original, &duplicates),
        Admission::Conflict(Payment { batch, original, .. }) => {
            let message = format!(
                "batch id {:?} was already used with another date or other transfers",
                batch.batch_id
            );
            Report::from_refusal(original, Reason::DuplicateMessage, message)
        }
        Admission::Declined(Payment { batch, original, .. }) if !is_in_window => {
            let message =
                format!("the date is {}, expected a date from five days ago to tomorrow (UTC)", batch.date);
            Report::from_refusal(original, Reason::Expired, message)
        }
        Admission::Declined(_) => {
            return Err(ErrorCode::Overloaded.with(format!(
                "{} payments with {} transfers are pending; this one was not accepted",
                backlog.payment_count, backlog.transfer_count
            )));
        }
    };
    Ok(Err(refusal))
}

/// A journaled payment that has its result or is being submitted.
struct TrackedPayment {
    original: OriginalMessage,
    progress: watch::Receiver<Progress>,
}

impl TrackedPayment {
    fn new(gateway: &Gateway, Payment { batch, original, result }: Payment) -> Self {
        let progress = match result {
            Some(result) => watch::channel(Progress::Finished(result)).1,
            None => gateway.submitter.track_batch(&batch),
        };
        Self { original, progress }
    }

    async fn wait_for_report(mut self, wait: Duration) -> Report {
        let finish = self.progress.wait_for(|progress| matches!(progress, Progress::Finished(_)));
        let _ = tokio::time::timeout(wait, finish).await;
        match &*self.progress.borrow() {
            Progress::Finished(result) => Report::from_result(self.original, result),
            Progress::Pending(reason) => Report::from_pending(self.original, reason.clone()),
        }
    }
}
