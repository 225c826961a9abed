//! The bank's movements and its credits, by long poll, as JSON or camt.054.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Query, State},
    http::{
        StatusCode,
        header::{CONTENT_TYPE, HeaderName},
    },
    response::{IntoResponse, Response},
};
use meridel_client::Movement;
use meridel_index::{FeedQuery, Freshness, MovementPage};
use meridel_iso20022::format_notification;
use meridel_types::{Error, ErrorCode};
use serde::{Deserialize, Serialize};

use super::{HttpResult, payments::convert_wait};
use crate::{Gateway, history_service::convert_index_error};

const SCAN_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
enum FeedFormat {
    #[default]
    Json,
    Camt054,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct FeedParameters {
    cursor: u64,
    #[serde(default)]
    wait_ms: u64,
    #[serde(default)]
    format: FeedFormat,
    #[serde(default)]
    allow_stale: bool,
}

#[derive(Serialize)]
struct FeedResponse {
    movements: Vec<Movement>,
    cursor: u64,
    /// False only if a fresh read has shown that `cursor` is the end of the ledger.
    has_more: bool,
}

pub(super) async fn get_feed(
    State(gateway): State<Arc<Gateway>>,
    Query(parameters): Query<FeedParameters>,
) -> HttpResult<Response> {
    Ok(answer_feed(gateway, parameters, false).await?)
}

pub(super) async fn get_credits(
    State(gateway): State<Arc<Gateway>>,
    Query(parameters): Query<FeedParameters>,
) -> HttpResult<Response> {
    Ok(answer_feed(gateway, parameters, true).await?)
}

async fn answer_feed(
    gateway: Arc<Gateway>,
    parameters: FeedParameters,
    credits_only: bool,
) -> Result<Response, Error> {
    let FeedParameters { cursor, wait_ms, format, allow_stale } = parameters;
    let (timeout, index) = (convert_wait(wait_ms)?, &gateway.history.feed_index);
    if allow_stale && wait_ms > 0 {
        return Err(ErrorCode::Malformed.with("allow_stale cannot be combined with wait_ms"));
    }
    let permit = gateway.history.acquire_feed_permit()?;
    let query = FeedQuery {
        credits_only,
        scan_timeout: Some(SCAN_TIMEOUT),
        ..FeedQuery::new(gateway.client.get_bank(), cursor)
    };
    let page = match wait_ms {
        0 => index.read_feed(query, Freshness::from_allow_stale(allow_stale)).await,
        _ => index.wait_for_movements(query, timeout).await,
    };
    let page = page.map_err(convert_index_error)?;
    let format_page = move || {
        let _permit = permit;
        format_response(&gateway, page, format)
    };
    tokio::task::spawn_blocking(format_page)
        .await
        .map_err(|error| ErrorCode::Unavailable.with(error.to_string()))?
}

fn format_response(gateway: &Gateway, page: MovementPage, format: FeedFormat) -> Result<Response, Error> {
    let MovementPage { movements, cursor, complete, .. } = page;
    let headers = [
        (HeaderName::from_static("meridel-cursor"), cursor.to_string()),
        (HeaderName::from_static("meridel-has-more"), (!complete).to_string()),
    ];
    let FeedFormat::Camt054 = format else {
        return Ok((headers, Json(FeedResponse { movements, cursor, has_more: !complete })).into_response());
    };
    let client = &gateway.client;
    let notification = format_notification(
        client.get_verifier().get_chain_id(),
        client.get_bank(),
        |currency| client.get_genesis().find_exponent(currency),
        &gateway.business_time_zone,
        &movements,
    );
    Ok(match notification.map_err(|error| ErrorCode::Malformed.with(error.to_string()))? {
        Some(xml) => (headers, [(CONTENT_TYPE, "application/xml")], xml).into_response(),
        None => (StatusCode::NO_CONTENT, headers).into_response(),
    })
}
