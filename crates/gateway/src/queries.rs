//! The endpoints that read the ledger. Each returns only what the client has verified.

use std::{io::Seek, sync::Arc, time::Duration};

use axum::{
    Json,
    body::Body,
    extract::{Path, Query, State},
    http::header::{CONTENT_LENGTH, CONTENT_TYPE, HeaderName},
    response::{IntoResponse, Response},
};
use meridel_client::{LedgerStatus, Movement, StatementQuery};
use meridel_iso20022::StatementFormat;
use meridel_types::{Currency, Date, Error, ErrorCode, Uetr};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::{sync::SemaphorePermit, time::Instant};
use tokio_util::io::{InspectReader, ReaderStream};

use crate::{
    Gateway,
    lookup::{Lookup, look_up_uetr},
    routes::{HttpResult, convert_client_error},
};

/// A feed response ends with the history page that reaches either bound.
const FEED_MOVEMENT_COUNT: usize = 10_000;
const FEED_TIME: Duration = Duration::from_secs(5);
const STATEMENT_CHUNK_BYTES: usize = 256 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct FeedQuery {
    cursor: u64,
}

#[derive(Serialize)]
pub(crate) struct FeedResponse {
    movements: Vec<Movement>,
    cursor: u64,
    has_more: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct TransferQuery {
    since: Option<Date>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct PeriodQuery {
    currency: Currency,
    from: Date,
    to: Option<Date>,
    format: Option<StatementFormat>,
}

pub(crate) async fn get_status(State(gateway): State<Arc<Gateway>>) -> HttpResult<Json<LedgerStatus>> {
    Ok(Json(gateway.client.get_status().await.map_err(convert_client_error)?))
}

pub(crate) async fn get_balances(State(gateway): State<Arc<Gateway>>) -> HttpResult<Json<Value>> {
    let bank = gateway.client.get_bank();
    let read = gateway.client.read_state(Some(bank), false).await.map_err(convert_client_error)?;
    Ok(Json(json!({ "bank": bank, "ledger_size": read.ledger.size, "accounts": read.accounts })))
}

pub(crate) async fn get_feed(
    State(gateway): State<Arc<Gateway>>,
    Query(query): Query<FeedQuery>,
) -> HttpResult<Json<FeedResponse>> {
    let (client, _permit) = (&gateway.client, acquire_scan_permit(&gateway)?);
    let mut feed = client.open_feed(client.get_bank(), query.cursor).await.map_err(convert_client_error)?;
    let (mut movements, deadline) = (Vec::new(), Instant::now() + FEED_TIME);
    while movements.len() < FEED_MOVEMENT_COUNT
        && Instant::now() < deadline
        && let Some(page) = feed.read_page().await.map_err(convert_client_error)?
    {
        movements.extend(page.movements);
    }
    let cursor = feed.get_cursor();
    Ok(Json(FeedResponse { movements, cursor, has_more: cursor < feed.get_end_state().ledger.size }))
}

pub(crate) async fn find_transfers(
    State(gateway): State<Arc<Gateway>>,
    Path(uetr): Path<String>,
    Query(query): Query<TransferQuery>,
) -> HttpResult<Json<Lookup>> {
    let uetr: Uetr = uetr.to_ascii_lowercase().parse()?;
    let _permit = acquire_scan_permit(&gateway)?;
    Ok(Json(
        look_up_uetr(&gateway.client, uetr, query.since, &gateway.business_time_zone)
            .await
            .map_err(convert_client_error)?,
    ))
}

/// Writes the statement to a temporary file first, so that a failure yields an error response
/// instead of a truncated statement.
pub(crate) async fn get_statement(
    State(gateway): State<Arc<Gateway>>,
    Query(query): Query<PeriodQuery>,
) -> HttpResult<Response> {
    let PeriodQuery { currency, from, to, format } = query;
    let format = format.unwrap_or(StatementFormat::Camt053);
    let time_zone = gateway.business_time_zone.clone();
    let period_ms = time_zone.get_period_ms(from, to.unwrap_or(from));
    let query = StatementQuery { bank: gateway.client.get_bank(), currency, period_ms, time_zone, format };
    let _permit = acquire_scan_permit(&gateway)?;
    let file_permit = Arc::clone(&gateway.statement_permits).try_acquire_owned().map_err(|_| {
        ErrorCode::Overloaded.with(format!("{} statements are still being sent", crate::MAX_STATEMENT_COUNT))
    })?;
    let convert_io_error =
        |error| ErrorCode::Unavailable.with(format!("cannot buffer the statement: {error}"));
    let mut file = tempfile::tempfile().map_err(convert_io_error)?;
    let statement = gateway.client.write_statement(&query, &file).await.map_err(convert_client_error)?;
    let length =
        file.stream_position().and_then(|length| file.rewind().map(|()| length)).map_err(convert_io_error)?;
    let content_type =
        if format == StatementFormat::Csv { "text/csv; charset=utf-8" } else { "application/xml" };
    let headers = [
        (CONTENT_TYPE, content_type.to_owned()),
        (CONTENT_LENGTH, length.to_string()),
        (HeaderName::from_static("meridel-statement-final"), statement.is_final.to_string()),
    ];
    // The reader holds the permit for as long as the file exists.
    let reader = InspectReader::new(tokio::fs::File::from_std(file), move |_| {
        let _permit = &file_permit;
    });
    let chunks = ReaderStream::with_capacity(reader, STATEMENT_CHUNK_BYTES);
    Ok((headers, Body::from_stream(chunks)).into_response())
}

fn acquire_scan_permit(gateway: &Gateway) -> Result<SemaphorePermit<'_>, Error> {
    let message = format!("{} requests are already reading the history", crate::MAX_SCAN_COUNT);
    gateway.scan_permits.try_acquire().map_err(|_| ErrorCode::Overloaded.with(message))
}
