//! The endpoints that accept a payment and report on it.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension, Json,
    extract::{Path, Query, State},
    http::{HeaderMap, StatusCode, header::CONTENT_TYPE},
    response::Response,
};
use bytes::Bytes;
use meridel_api::web::{HttpError, LimitedBody};
use meridel_client::get_unix_ms;
use meridel_iso20022::{MAX_FILE_BYTES, ParseOptions, Reason, Rejection};
use meridel_types::{Date, Error, ErrorCode, ReceiptFile};
use mime::Mime;
use serde::Deserialize;
use tokio::sync::watch;

use crate::{
    Gateway,
    credentials::Token,
    journal::{Admission, AdmissionTerms, LOST_CORRECTION_CAUSE, LedgerView, StoredPayment},
    message::{Message, Origin, Payment, Priority, parse_json_message},
    queue::{Backlog, Load, Progress},
    report::{Report, ReportFormat},
    result::PaymentResult,
    routes::{HttpResult, build_refusal, convert_client_error},
    submitter::FENCE_CAUSE,
};

const DEFAULT_WAIT_MS: u64 = 30_000;
const MAX_WAIT_MS: u64 = 300_000;
/// The wait for the first check of a payment that cannot settle within `wait_ms`. That check may refuse it.
const HELD_CHECK_TIMEOUT: Duration = Duration::from_secs(2);
/// Parsing a shorter body takes less time than handing it to another thread.
const MAX_INLINE_BODY_BYTES: usize = 8 << 10;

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
    priority: Option<Priority>,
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
    Extension(token): Extension<Arc<Token>>,
    Query(query): Query<SubmitQuery>,
    headers: HeaderMap,
    LimitedBody(body): LimitedBody<MAX_FILE_BYTES>,
) -> HttpResult<Response> {
    gateway.credentials.borrow().refresh_token(&token, true)?;
    let wait = convert_wait(query.wait_ms.unwrap_or(DEFAULT_WAIT_MS))?;
    let (body_type, options, default_format) = select_body_type(&gateway, &headers, &query)?;
    let report = match parse_message(&gateway, &body, body_type, options).await? {
        Ok(mut message) => {
            let ignored_columns = std::mem::take(&mut message.ignored_columns);
            message.payment = message.payment.with_similar_allowed(query.allow_similar);
            message.payment.priority = query.priority.unwrap_or(message.payment.priority);
            let mut tracked = match admit_message(&gateway, &token, message, &body).await? {
                Ok(tracked) => tracked,
                Err(cause) => {
                    let message = format!("the token {:?} may not send this payment: {cause}", token.name);
                    return Ok(build_refusal(StatusCode::FORBIDDEN, "limit_exceeded", &message));
                }
            };
            drop(body);
            tracked.wait_unless_held(&gateway, wait).await;
            let mut report = tracked.build_report(&gateway).await?;
            report.ignored_columns = ignored_columns;
            report
        }
        Err(rejection) => {
            let answer = gateway.driver.answer_rejection(rejection).await;
            let (result, report) = answer.map_err(convert_driver_error)?;
            gateway.monitor.record_invalid_message(&token.name, &report);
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
    let mut tracked = get_tracked_payment(&gateway, batch_id).await?;
    tracked.wait_for_progress(&gateway, wait, Progress::is_finished).await;
    Ok(tracked.build_report(&gateway).await?.to_response(query.format))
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
        sequence: Some(stored.sequence),
        progress: submitter.track_payment(stored, None),
    };
    let tracked = gateway.driver.journal.find_payment(batch_id, track).await?.ok_or(error)?;
    let Progress::Finished(PaymentResult::Refused(refusal)) = tracked.progress.borrow().clone() else {
        return Ok(tracked);
    };
    // Another client may have paid the batch since its refusal.
    if let Some(receipt) =
        gateway.driver.find_paid_copy(&tracked.payment).await.map_err(convert_driver_error)?
    {
        return Ok(TrackedPayment::from_result(tracked.payment, PaymentResult::Ordered(receipt)));
    }
    // Or a correction of it. The other reasons would say that nothing under this id has moved money.
    if !matches!(refusal.reason, Reason::DuplicateTransfer | Reason::DuplicateMessage)
        && let Some(conflict) =
            gateway.driver.journal.find_ordered_conflict(tracked.payment.compute_identity()).await?
    {
        return Ok(TrackedPayment::from_result(tracked.payment, PaymentResult::Refused(conflict)));
    }
    Ok(tracked)
}

fn convert_driver_error(error: anyhow::Error) -> Error {
    ErrorCode::Unavailable.with(format!("{error:#}"))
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
        atomic: query.atomic,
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
    if let BodyType::Json = body_type {
        let client = gateway.client.clone();
        return run_parser(gateway, body, move |body| parse_json_message(&client, body, &options)).await;
    }
    let (parser, first_options) = (Arc::clone(&gateway.file_parser), options.clone());
    if let Some(result) =
        run_parser(gateway, body, move |body| parser.parse_without_members(body, &first_options)).await?
    {
        return Ok(result);
    }
    let parser = Arc::clone(&gateway.file_parser);
    let parse_in_outage = || {
        let (parser, options) = (Arc::clone(&parser), options.clone());
        run_parser(gateway, body, move |body| parser.parse_with_known_members(body, &options))
    };
    if gateway.submitter.has_failed_member_read()
        && let Some(message) = parse_in_outage().await?
    {
        return Ok(Ok(message));
    }
    match gateway.submitter.read_members().await {
        Ok(members) => {
            run_parser(gateway, body, move |body| parser.parse_with_members(body, &options, &members)).await
        }
        Err(error) => parse_in_outage().await?.map(Ok).ok_or(error),
    }
}

async fn run_parser<T: Send + 'static>(
    gateway: &Gateway,
    body: &Bytes,
    parse: impl FnOnce(&[u8]) -> T + Send + 'static,
) -> Result<T, Error> {
    if body.len() <= MAX_INLINE_BODY_BYTES {
        return Ok(parse(body));
    }
    let body = body.clone();
    gateway.parsers.run_work(move || parse(&body)).await.map_err(convert_join_error)
}

pub(crate) fn check_fence(is_fenced: bool) -> Result<(), Error> {
    if is_fenced { Err(ErrorCode::Unavailable.with(FENCE_CAUSE)) } else { Ok(()) }
}

fn check_capacity(gateway: &Gateway, is_held: bool) -> Result<(), Error> {
    let (Backlog { due, held }, config) = (gateway.submitter.lock_queue().get_backlog(), &gateway.config);
    let (load, has_capacity, state, advice) = if is_held {
        let has_capacity = held.is_below(config.max_held_payments, config.max_held_transfers);
        (held, has_capacity, "held", "when it is due, or raise max_held_payments and max_held_transfers")
    } else {
        (due, due.is_below(config.max_pending_payments, config.max_pending_transfers), "pending", "in 1 s")
    };
    let Load { payment_count, transfer_count } = load;
    has_capacity.then_some(()).ok_or_else(|| {
        ErrorCode::Overloaded.with(format!(
            "{payment_count} payments with {transfer_count} transfers are {state}; this one was not accepted, \
             so send it again {advice}"
        ))
    })
}

/// What a request has waited for. Each includes those before it.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Precondition {
    None,
    /// The first read after the start, which may have timed out.
    FirstRead,
    /// [`crate::submitter::Submitter::scan_history`].
    History,
}

enum AdmissionStep {
    Tracked(TrackedPayment),
    Ordered { payment: Arc<Payment>, position: u64 },
    OverLimit(String),
    Needs(Precondition),
}

/// The inner error names the limit of `token` that the payment exceeds.
async fn admit_message(
    gateway: &Gateway,
    token: &Token,
    message: Message,
    body: &Bytes,
) -> Result<Result<TrackedPayment, String>, Error> {
    let submitter = &gateway.submitter;
    let record_admission = |admission: &Admission| {
        let payment = add_origin(token, message.payment.clone(), submitter.estimate_time_ms());
        gateway.monitor.record_admission(&payment, admission);
    };
    // A generated id depends on the entries that have used the ids before it.
    let needs_history = !message.earlier_forms.is_empty()
        || (message.payment.original.has_generated_id && !submitter.has_completed_round());
    let mut precondition = if needs_history { Precondition::History } else { Precondition::None };
    loop {
        let mut view = None;
        match precondition {
            Precondition::None => {}
            Precondition::FirstRead => submitter.wait_for_first_read().await,
            Precondition::History => {
                let scan = submitter.scan_history().await;
                view = Some(scan.inspect_err(|_| record_admission(&Admission::Declined))?);
            }
        }
        let (payment, refusal) =
            gateway.driver.identify_payment(&message, view.map(|view| view.time_ms)).await?;
        if let Some(refusal) = refusal {
            record_admission(&Admission::Refused(refusal.clone()));
            return Ok(Ok(TrackedPayment::from_result(Arc::new(payment), PaymentResult::Refused(refusal))));
        }
        // A reload may have changed the token during any of the waits above.
        let token = gateway.credentials.borrow().refresh_token(token, true)?;
        match admit_payment(gateway, &token, payment, body.clone(), precondition, view).await? {
            AdmissionStep::Tracked(tracked) => return Ok(Ok(tracked)),
            AdmissionStep::Ordered { payment, position } => {
                let receipt =
                    gateway.client.get_committed_receipt(position).await.map_err(convert_client_error)?;
                return Ok(Ok(TrackedPayment::from_result(payment, PaymentResult::Ordered(receipt))));
            }
            AdmissionStep::OverLimit(cause) => return Ok(Err(cause)),
            AdmissionStep::Needs(next) => precondition = next,
        }
    }
}

fn add_origin(token: &Token, payment: Payment, accepted_at_ms: u64) -> Payment {
    let is_charged = token.limits.has_daily_amount();
    Payment { origin: Some(Origin { token: token.name.clone(), accepted_at_ms, is_charged }), ..payment }
}

/// `body` holds the memory reservation of the request until the journal has the payment.
async fn admit_payment(
    gateway: &Gateway,
    token: &Token,
    payment: Payment,
    body: Bytes,
    precondition: Precondition,
    view: Option<LedgerView>,
) -> Result<AdmissionStep, Error> {
    let (submitter, monitor) = (Arc::clone(&gateway.submitter), Arc::clone(&gateway.monitor));
    let ledger_time_ms = submitter.estimate_ledger_time_ms();
    let time_ms = ledger_time_ms.unwrap_or_else(get_unix_ms);
    let (payment, fence) =
        (Arc::new(add_origin(token, payment, time_ms)), check_fence(submitter.is_fenced()));
    let is_premature = ledger_time_ms.is_none() && precondition < Precondition::FirstRead;
    let allows_resumption = fence.is_ok() && !is_premature;
    let capacity = fence.and_then(|()| {
        if ledger_time_ms.is_none() && token.limits.has_daily_amount() {
            let cause = "daily_amount needs the ledger's date, and the ledger was not read since the start";
            return Err(ErrorCode::Unavailable.with(cause));
        }
        check_capacity(gateway, payment.window.get_earliest_ms() > time_ms)
    });
    let held_capacity = check_capacity(gateway, true);
    let expires_at_ms = submitter.estimate_expiry_ms(&payment);
    let terms = AdmissionTerms {
        ledger_time_ms,
        view,
        expires_at_ms,
        allows_new: capacity.is_ok() && !is_premature,
        allows_resumption,
        allows_held: held_capacity.is_ok(),
        limits: Arc::clone(&token.limits),
    };
    let new_payment = Arc::clone(&payment);
    // The callback also runs if the caller disconnects, so no journaled payment waits for a restart.
    let track = move |admission| {
        drop(body);
        match admission {
            // It may be a retry of a batch whose entry is not indexed yet.
            Admission::Refused(_) | Admission::OverLimit(_) if precondition < Precondition::History => {
                return Ok(AdmissionStep::Needs(Precondition::History));
            }
            Admission::Declined if is_premature => return Ok(AdmissionStep::Needs(Precondition::FirstRead)),
            _ => monitor.record_admission(&payment, &admission),
        }
        let (sequence, progress) = match admission {
            Admission::Accepted(stored) => {
                (Some(stored.sequence), submitter.track_payment(stored, expires_at_ms))
            }
            Admission::Repeated(stored) => {
                submitter.update_queue(|queue| queue.end_suspension(stored.sequence));
                (Some(stored.sequence), submitter.track_payment(stored, None))
            }
            Admission::Ordered { position } => return Ok(AdmissionStep::Ordered { payment, position }),
            Admission::Refused(refusal) => {
                return Ok(AdmissionStep::Tracked(TrackedPayment::from_result(
                    payment,
                    PaymentResult::Refused(refusal),
                )));
            }
            Admission::Declined => {
                return Err(capacity.and(held_capacity).expect_err("the terms forbade it"));
            }
            Admission::Undecided(refusal) => {
                return Err(
                    ErrorCode::Unavailable.with(format!("{LOST_CORRECTION_CAUSE}: {}", refusal.message))
                );
            }
            Admission::OverLimit(cause) => return Ok(AdmissionStep::OverLimit(cause)),
        };
        Ok(AdmissionStep::Tracked(TrackedPayment { payment, sequence, progress }))
    };
    gateway.driver.journal.admit_payment(new_payment, terms, track).await?
}

/// A payment that has its result or is being submitted.
struct TrackedPayment {
    payment: Arc<Payment>,
    /// `None` if the journal does not hold it.
    sequence: Option<u64>,
    progress: watch::Receiver<Progress>,
}

impl TrackedPayment {
    fn from_result(payment: Arc<Payment>, result: PaymentResult) -> Self {
        Self { payment, sequence: None, progress: watch::channel(Progress::Finished(result)).1 }
    }

    async fn wait_for_progress(
        &mut self,
        gateway: &Gateway,
        wait: Duration,
        is_reached: impl FnMut(&Progress) -> bool,
    ) {
        if wait.is_zero() || self.progress.borrow().is_finished() {
            return;
        }
        // No limit of the backlog counts a request's own copy of the payment.
        let is_equal = |queued: &Arc<Payment>| {
            Arc::ptr_eq(queued, &self.payment)
                || (&queued.batch, &queued.original, &queued.window)
                    == (&self.payment.batch, &self.payment.original, &self.payment.window)
        };
        let queued = self.sequence.and_then(|sequence| gateway.submitter.lock_queue().find_payment(sequence));
        let transfer_count = match queued.filter(is_equal) {
            Some(queued) => {
                self.payment = queued;
                0
            }
            None => self.payment.batch.transfers.len(),
        };
        if let Ok(_permit) = gateway.waiting_transfers.try_acquire_many(transfer_count as u32) {
            let _ = tokio::time::timeout(wait, self.progress.wait_for(is_reached)).await.map(drop);
        }
    }

    /// Waits for the result, unless the payment is held for longer than `wait`.
    async fn wait_unless_held(&mut self, gateway: &Gateway, wait: Duration) {
        let find_end_ms = || Some(gateway.submitter.estimate_ledger_time_ms()? + wait.as_millis() as u64);
        let is_beyond_wait = |time_ms| find_end_ms().is_some_and(|end_ms| time_ms > end_ms);
        let is_early = is_beyond_wait(self.payment.window.get_earliest_ms());
        let is_reached =
            |progress: &Progress| progress.is_finished() || is_beyond_wait(progress.get_earliest_ms());
        self.wait_for_progress(
            gateway,
            if is_early { wait.min(HELD_CHECK_TIMEOUT) } else { wait },
            is_reached,
        )
        .await;
    }

    async fn build_report(&self, gateway: &Gateway) -> Result<Report, Error> {
        let (progress, payment) = (self.progress.borrow().clone(), &self.payment);
        Ok(match progress {
            Progress::Finished(result) => {
                // The first round shows whether the journal belongs to this ledger.
                gateway.submitter.wait_for_first_round().await;
                let report = gateway.driver.build_report(payment, &result).await?;
                Report::from_result(&result, report)
            }
            Progress::Pending { reason, .. } => {
                Report::from_pending(gateway.driver.describe_payment(payment), reason)
            }
        })
    }
}
