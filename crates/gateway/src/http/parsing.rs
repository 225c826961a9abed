//! From the body and the parameters of a request to a message.

use std::sync::Arc;

use axum::http::StatusCode;
use bytes::Bytes;
use meridel_api::web::HttpError;
use meridel_iso20022::{ParseOptions, Rejection};
use meridel_types::{Currency, Date, Error, ErrorCode, TradeTerms};
use mime::Mime;
use serde::Deserialize;

use super::{HttpResult, report::ReportFormat};
use crate::{
    Gateway,
    message::{Message, Priority, parse_json_message},
    queueing::QueueOptions,
};

/// Parsing a shorter body takes less time than handing it to another thread.
pub(super) const MAX_INLINE_BODY_BYTES: usize = 8 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SubmitQuery {
    batch_id: Option<String>,
    date: Option<Date>,
    atomic: Option<bool>,
    /// Separated by commas.
    ignore_columns: Option<String>,
    #[serde(default)]
    pub allow_similar: bool,
    #[serde(default)]
    pub deliver: bool,
    priority: Option<Priority>,
    #[serde(default)]
    queue: bool,
    trade_id: Option<String>,
    receive_currency: Option<Currency>,
    /// In minor units.
    receive_amount: Option<u64>,
    pub format: Option<ReportFormat>,
    pub wait_ms: Option<u64>,
}

impl SubmitQuery {
    pub fn build_queue_options(&self) -> Result<QueueOptions, Error> {
        let trade = match (self.trade_id.clone(), self.receive_currency, self.receive_amount) {
            (Some(trade_id), Some(receive_currency), Some(receive_amount)) => {
                Some(TradeTerms { trade_id, receive_currency, receive_amount })
            }
            (None, None, None) => None,
            _ => {
                return Err(ErrorCode::Malformed
                    .with("give all of trade_id, receive_currency and receive_amount, or none"));
            }
        };
        Ok(QueueOptions { can_wait: self.queue, priority: self.priority, trade })
    }
}

/// How a body is read.
#[derive(Clone, Copy)]
pub(super) enum BodyType {
    Json,
    File,
}

fn convert_join_error(error: tokio::task::JoinError) -> Error {
    ErrorCode::Unavailable.with(format!("the request was interrupted ({error}); send it again"))
}

pub(super) fn select_body_type(
    gateway: &Gateway,
    content_type: &str,
    query: &SubmitQuery,
) -> HttpResult<(BodyType, ParseOptions, ReportFormat)> {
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
        ignored_columns: columns
            .map(str::to_owned)
            .chain(gateway.parse_options.ignored_columns.clone())
            .collect(),
        ..gateway.parse_options.clone()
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

pub(super) async fn parse_message(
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
    if gateway.submitter.reader.has_failed_member_read()
        && let Some(message) = parse_in_outage().await?
    {
        return Ok(Ok(message));
    }
    match gateway.submitter.reader.read_members().await {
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
