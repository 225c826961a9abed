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
use meridel_iso20022::{Directory, MAX_FILE_BYTES, ParseOptions, Rejection};
use meridel_types::{Date, Error, ErrorCode, ReceiptFile};
use mime::Mime;
use serde::Deserialize;
use tokio::sync::watch;

use crate::{
    Gateway,
    journal::{Admission, StoredPayment},
    message::{Message, Payment, needs_member_list, parse_file_message, parse_json_message},
    queue::Progress,
    report::{Report, ReportFormat},
    result::PaymentResult,
    routes::{HttpResult, convert_client_error},
};

const DEFAULT_WAIT_MS: u64 = 30_000;
const MAX_WAIT_MS: u64 = 300_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct SubmitQuery {
    batch_id: Option<String>,
    date: Option<Date>,
    atomic: Option<bool>,
    /// Separated by commas.
    ignore_columns: Option<String>,
    #[serde(default)]
    allow_similar: bool,
    format: Option<ReportFormat>,
    wait_ms: Option<u64>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct ReportQuery {
    pub format: ReportFormat,
    wait_ms: u64,
}

/// How a body is read.
#[derive(Clone, Copy)]
enum BodyType {
    Json,
    File,
}

pub(crate) async fn submit_payment(
    State(gateway): State<Arc<Gateway>>,
    Query(query): Query<SubmitQuery>,
    headers: HeaderMap,
    LimitedBody(body): LimitedBody<MAX_FILE_BYTES>,
) -> HttpResult<Response> {
    let wait = convert_wait(query.wait_ms.unwrap_or(DEFAULT_WAIT_MS))?;
    let (body_type, options, default_format) = select_body_type(&gateway, &headers, &query)?;
    let report = match parse_message(&gateway, &body, body_type, options).await? {
        Ok(Message { payment, ignored_columns, .. }) => {
            let payment = payment.with_similar_allowed(query.allow_similar);
            let mut report =
                admit_payment(&gateway, payment, body).await?.wait_for_report(&gateway, wait).await?;
            report.ignored_columns = ignored_columns;
            report
        }
        Err(rejection) => {
            let answer = gateway.driver.answer_rejection(rejection).await;
            let (result, report) =
                answer.map_err(|error| ErrorCode::Unavailable.with(format!("{error:#}")))?;
            Report::from_result(&result, report)
        }
    };
    Ok(report.to_response(query.format.unwrap_or(default_format)))
}

pub(crate) async fn get_payment(
    State(gateway): State<Arc<Gateway>>,
    Path(batch_id): Path<String>,
    Query(query): Query<ReportQuery>,
) -> HttpResult<Response> {
    let wait = convert_wait(query.wait_ms)?;
    let payment = get_tracked_payment(&gateway, batch_id).await?;
    Ok(payment.wait_for_report(&gateway, wait).await?.to_response(query.format))
}

pub(crate) async fn get_receipt_file(
    State(gateway): State<Arc<Gateway>>,
    Path(batch_id): Path<String>,
) -> HttpResult<Json<ReceiptFile>> {
    let progress = get_tracked_payment(&gateway, batch_id.clone()).await?.progress.borrow().clone();
    let Progress::Finished(PaymentResult::Ordered(receipt)) = progress else {
        return Err(ErrorCode::NotFound.with(format!("batch {batch_id:?} has no receipt")).into());
    };
    let client = &gateway.client;
    client.fetch_membership(receipt.entry.epoch).await.map_err(convert_client_error)?;
    client.fetch_links_before(receipt.entry.epoch).await.map_err(convert_client_error)?;
    Ok(Json(client.get_verifier().build_receipt_file(receipt)))
}

async fn get_tracked_payment(gateway: &Gateway, batch_id: String) -> Result<TrackedPayment, Error> {
    let error = reject_unknown_batch(&batch_id);
    let submitter = Arc::clone(&gateway.submitter);
    let track = move |stored: StoredPayment| TrackedPayment {
        payment: Arc::clone(&stored.payment),
        progress: submitter.track_payment(stored),
    };
    gateway.driver.journal.find_payment(batch_id, track).await?.ok_or(error)
}

pub(crate) fn reject_unknown_batch(batch_id: &str) -> Error {
    ErrorCode::NotFound.with(format!("the journal has no batch {batch_id:?}"))
}

pub(crate) fn convert_wait(wait_ms: u64) -> Result<Duration, Error> {
    if wait_ms > MAX_WAIT_MS {
        return Err(ErrorCode::Malformed.with(format!("wait_ms is {wait_ms}; the limit is {MAX_WAIT_MS}")));
    }
    Ok(Duration::from_millis(wait_ms))
}

fn convert_join_error(error: tokio::task::JoinError) -> Error {
    ErrorCode::Unavailable.with(format!("the request was interrupted ({error}); send it again"))
}

fn select_body_type(
    gateway: &Gateway,
    headers: &HeaderMap,
    query: &SubmitQuery,
) -> HttpResult<(BodyType, ParseOptions, ReportFormat)> {
    let content_type = headers.get(CONTENT_TYPE).and_then(|value| value.to_str().ok()).unwrap_or_default();
    let refuse_type = |cause: &str| HttpError {
        status: StatusCode::UNSUPPORTED_MEDIA_TYPE,
        error: ErrorCode::Malformed.with(format!("Content-Type is {content_type:?}: {cause}")),
    };
    let expectation = "expected application/json, application/xml or text/csv";
    let media_type: Mime = content_type.parse().map_err(|_| refuse_type(expectation))?;
    let encoding = media_type.get_param(mime::CHARSET).map(|label| label.as_str().parse()).transpose();
    let columns = query.ignore_columns.iter().flat_map(|names| names.split(','));
    let options = ParseOptions {
        batch_id: query.batch_id.clone(),
        date: query.date,
        atomic: query.atomic.unwrap_or(false),
        encoding: encoding.map_err(|rejection: Rejection| refuse_type(&rejection.message))?,
        business_time_zone: gateway.business_time_zone.clone(),
        ignored_columns: columns.map(str::to_owned).chain(gateway.ignored_columns.clone()).collect(),
    };
    let has_file_options = query.batch_id.is_some() || query.date.is_some() || query.atomic.is_some();
    match media_type.essence_str() {
        "application/json" if has_file_options => {
            Err(ErrorCode::Malformed.with("with JSON, batch_id, date and atomic belong in the body").into())
        }
        "application/json" => Ok((BodyType::Json, options, ReportFormat::Json)),
        "text/csv" => Ok((BodyType::File, options, ReportFormat::Json)),
        "application/xml" | "text/xml" => Ok((BodyType::File, options, ReportFormat::Pacs002)),
        _ => Err(refuse_type(expectation)),
    }
}

async fn parse_message(
    gateway: &Gateway,
    body: &Bytes,
    body_type: BodyType,
    options: ParseOptions,
) -> Result<Result<Message, Rejection>, Error> {
    let parse = |directory: Arc<Directory>| {
        let (client, body, options) = (gateway.client.clone(), body.clone(), options.clone());
        let work = move || match body_type {
            BodyType::Json => parse_json_message(&client, &body, &options),
            BodyType::File => parse_file_message(&client, &body, &options, &directory),
        };
        async move { gateway.parsers.run_work(work).await.map_err(convert_join_error) }
    };
    let result = parse(Arc::clone(&gateway.genesis_directory)).await?;
    if !needs_member_list(&result) {
        return Ok(result);
    }
    let members = gateway.client.get_members().await.map_err(convert_client_error)?;
    parse(Arc::new(Directory::clone(&gateway.genesis_directory).with_members(&members))).await
}

/// `body` holds the memory reservation of the request until the journal has the payment.
async fn admit_payment(gateway: &Gateway, payment: Payment, body: Bytes) -> Result<TrackedPayment, Error> {
    let (payment, submitter) = (Arc::new(payment), Arc::clone(&gateway.submitter));
    let (backlog, expires_at_ms) = (submitter.get_backlog(), submitter.estimate_expiry_ms(&payment));
    let ledger_time_ms = submitter.estimate_ledger_time_ms();
    let has_capacity = backlog.payment_count < gateway.config.max_pending_payments
        && backlog.transfer_count < gateway.config.max_pending_transfers;
    // The callback also runs if the caller disconnects, so no journaled payment waits for a restart.
    let track = move |admission| {
        drop(body);
        match admission {
            Admission::Accepted(stored) => Ok(submitter.track_payment(stored)),
            Admission::Refused(refusal) => {
                Ok(watch::channel(Progress::Finished(PaymentResult::Refused(refusal))).1)
            }
            Admission::Declined => Err(ErrorCode::Overloaded.with(format!(
                "{} payments with {} transfers are pending; this one was not accepted",
                backlog.payment_count, backlog.transfer_count
            ))),
        }
    };
    let progress = gateway
        .driver
        .journal
        .admit_payment(Arc::clone(&payment), ledger_time_ms, expires_at_ms, has_capacity, track)
        .await??;
    Ok(TrackedPayment { payment, progress })
}

/// A payment that has its result or is being submitted.
struct TrackedPayment {
    payment: Arc<Payment>,
    progress: watch::Receiver<Progress>,
}

impl TrackedPayment {
    async fn wait_for_report(mut self, gateway: &Gateway, wait: Duration) -> Result<Report, Error> {
        let finish = self.progress.wait_for(Progress::is_finished);
        let _ = tokio::time::timeout(wait, finish).await.map(drop);
        let (progress, payment) = (self.progress.borrow().clone(), &self.payment);
        Ok(match progress {
            Progress::Finished(result) => {
                let report = gateway.driver.build_report(payment, &result).await?;
                Report::from_result(&result, report)
            }
            Progress::Pending(reason) => Report::from_pending(payment.describe_message(None), reason),
        })
    }
}
