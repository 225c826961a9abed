//! The endpoints that read the ledger. Each returns only what the client has verified.

use std::{
    fs::File,
    io::{self, Seek, Write},
    sync::Arc,
};

use axum::{
    Json,
    body::Body,
    extract::{Path, Query, State},
    http::header::{CONTENT_LENGTH, CONTENT_TYPE, HeaderName},
    response::{IntoResponse, Response},
};
use meridel_client::{LedgerStatus, StatementQuery};
use meridel_index::{Freshness, HistoryIndex, IndexStatus, LookupKey};
use meridel_iso20022::{StatementFormat, StatementPage};
use meridel_types::{Currency, Date, ErrorCode};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::io::{InspectReader, ReaderStream};

use super::{HttpResult, convert_client_error};
use crate::{
    Gateway,
    history_service::convert_index_error,
    lookup::{LookupRequest, run_lookup},
};

const STATEMENT_CHUNK_BYTES: usize = 256 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct TransferQuery {
    uetr: Option<String>,
    reference: Option<String>,
    batch_id: Option<String>,
    since: Option<Date>,
    #[serde(default)]
    cursor: u64,
    #[serde(default)]
    allow_stale: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct PeriodQuery {
    currency: Currency,
    from: Date,
    to: Option<Date>,
    format: Option<StatementFormat>,
    page: Option<u32>,
    page_size: Option<u32>,
    #[serde(default)]
    allow_stale: bool,
}

/// Holds its permit for as long as it is written or sent, also after its request is cancelled.
#[derive(Clone)]
struct StatementFile {
    file: Arc<File>,
    permit: Arc<OwnedSemaphorePermit>,
}

impl Write for StatementFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

pub(super) async fn get_status(State(gateway): State<Arc<Gateway>>) -> HttpResult<Json<LedgerStatus>> {
    Ok(Json(gateway.client.get_status().await.map_err(convert_client_error)?))
}

pub(super) async fn get_balances(State(gateway): State<Arc<Gateway>>) -> HttpResult<Json<Value>> {
    let bank = gateway.client.get_bank();
    let read = gateway.client.read_state(Some(bank), false).await.map_err(convert_client_error)?;
    Ok(Json(json!({
        "bank": bank,
        "ledger_size": read.ledger.size,
        "accounts": read.accounts,
        "is_frozen": read.controls.is_frozen(),
        "freeze_position": read.controls.freeze_position,
        "is_suspended": read.controls.is_suspended,
    })))
}

pub(super) async fn get_index_status(State(gateway): State<Arc<Gateway>>) -> Json<Value> {
    let IndexStatus { entry_count, segment_count, byte_count, .. } = gateway.history.feed_index.get_status();
    Json(json!({ "entry_count": entry_count, "segment_count": segment_count, "byte_count": byte_count }))
}

pub(super) async fn find_transfers_by_uetr(
    gateway: State<Arc<Gateway>>,
    Path(uetr): Path<String>,
    Query(mut query): Query<TransferQuery>,
) -> HttpResult<Response> {
    if query.uetr.replace(uetr).is_some() {
        return Err(ErrorCode::Malformed.with("uetr is in both the path and the query").into());
    }
    find_transfers(gateway, Query(query)).await
}

pub(super) async fn find_transfers(
    State(gateway): State<Arc<Gateway>>,
    Query(query): Query<TransferQuery>,
) -> HttpResult<Response> {
    let TransferQuery { uetr, reference, batch_id, since, cursor, allow_stale } = query;
    let key = match (uetr, reference, batch_id) {
        (Some(uetr), None, None) => LookupKey::Uetr(uetr.to_ascii_lowercase().parse()?),
        (None, Some(reference), None) => LookupKey::Reference(reference),
        (None, None, Some(batch_id)) => LookupKey::BatchId(batch_id),
        _ => {
            return Err(ErrorCode::Malformed.with("give exactly one of uetr, reference and batch_id").into());
        }
    };
    let request = LookupRequest { key, since, cursor, freshness: Freshness::from_allow_stale(allow_stale) };
    let (time_zone, permit) =
        (gateway.business_time_zone.clone(), gateway.history.acquire_lookup_permit().await?);
    let find = |index| async move {
        let (lookup, _permit) = (run_lookup(&index, request, &time_zone).await, permit);
        Ok(Json(lookup.map_err(convert_index_error)?).into_response())
    };
    Ok(gateway.history.run_query(find).await?)
}

/// Writes the statement to a temporary file first, so that a failure yields an error response
/// instead of a truncated statement.
pub(super) async fn get_statement(
    State(gateway): State<Arc<Gateway>>,
    Query(query): Query<PeriodQuery>,
) -> HttpResult<Response> {
    let PeriodQuery { currency, from, to, format, page, page_size, allow_stale } = query;
    let format = format.unwrap_or(StatementFormat::Camt053);
    let page = StatementPage::from_options(format, page, page_size)
        .map_err(|cause| ErrorCode::Malformed.with(cause))?;
    let time_zone = gateway.business_time_zone.clone();
    let period_ms = time_zone.get_period_ms(from, to.unwrap_or(from));
    let query =
        StatementQuery { bank: gateway.client.get_bank(), currency, period_ms, time_zone, format, page };
    let convert_io_error =
        |error| ErrorCode::Unavailable.with(format!("cannot buffer the statement: {error}"));
    let permit = Arc::new(gateway.history.acquire_statement_permit()?);
    let buffer = StatementFile { file: Arc::new(tempfile::tempfile().map_err(convert_io_error)?), permit };
    let (output, freshness) = (buffer.clone(), Freshness::from_allow_stale(allow_stale));
    let write = |index: HistoryIndex| async move {
        index.write_statement(&query, freshness, output).await.map_err(convert_index_error)
    };
    let statement = gateway.history.run_query(write).await?;
    let StatementFile { file, permit } = buffer;
    let mut file = file.try_clone().map_err(convert_io_error)?;
    let length =
        file.stream_position().and_then(|length| file.rewind().map(|()| length)).map_err(convert_io_error)?;
    let content_type =
        if format == StatementFormat::Csv { "text/csv; charset=utf-8" } else { "application/xml" };
    let headers = [
        (CONTENT_TYPE, content_type.to_owned()),
        (CONTENT_LENGTH, length.to_string()),
        (HeaderName::from_static("meridel-statement-final"), statement.is_final.to_string()),
        (HeaderName::from_static("meridel-statement-replacement"), statement.is_replacement.to_string()),
        (
            HeaderName::from_static("meridel-statement-page-count"),
            statement.page_count.unwrap_or(1).to_string(),
        ),
    ];
    let reader = InspectReader::new(tokio::fs::File::from_std(file), move |_| {
        let _permit = &permit;
    });
    let chunks = ReaderStream::with_capacity(reader, STATEMENT_CHUNK_BYTES);
    Ok((headers, Body::from_stream(chunks)).into_response())
}
