//! The gateway's paths, and the token that each needs.

use std::sync::Arc;

use axum::{
    Json, Router,
    extract::{Request, State},
    http::{Method, StatusCode},
    middleware::{self, Next},
    response::Response,
    routing::{get, post},
};
use meridel_api::web::{HttpError, TokenDigest, find_bearer_token};
use meridel_client::ClientError;
use meridel_types::{Error, ErrorCode};
use serde_json::{Value, json};

use crate::{Gateway, credentials::Tokens, feed, held_payments, payments, queries};

pub(crate) type HttpResult<T> = Result<T, HttpError>;

pub(crate) fn build_router(gateway: Arc<Gateway>) -> Router {
    Router::new()
        .route("/v1/payments", post(payments::submit_payment))
        .route("/v1/payments/{batch_id}", get(payments::get_payment).delete(held_payments::withdraw_payment))
        .route("/v1/payments/{batch_id}/receipt", get(payments::get_receipt_file))
        .route("/v1/held", get(held_payments::list_held_payments))
        .route("/v1/backlog", get(get_backlog))
        .route("/v1/status", get(queries::get_status))
        .route("/v1/balances", get(queries::get_balances))
        .route("/v1/feed", get(feed::get_feed))
        .route("/v1/credits", get(feed::get_credits))
        .route("/v1/index", get(queries::get_index_status))
        .route("/v1/transfers", get(queries::find_transfers))
        .route("/v1/transfers/{uetr}", get(queries::find_transfers_by_uetr))
        .route("/v1/statement", get(queries::get_statement))
        .route_layer(middleware::from_fn_with_state(Arc::clone(&gateway), authorize))
        .route("/healthz", get(get_health))
        .with_state(gateway)
}

/// A token is needed on loopback too, since the gateway signs whatever it accepts.
async fn authorize(
    State(gateway): State<Arc<Gateway>>,
    request: Request,
    next: Next,
) -> HttpResult<Response> {
    let token = find_bearer_token(request.headers()).map(TokenDigest::new);
    let is_listed = |tokens: &[TokenDigest]| token.is_some_and(|token| tokens.contains(&token));
    let is_read = request.method() == Method::GET;
    let is_allowed = |tokens: &Tokens| is_listed(&tokens.paying) || (is_read && is_listed(&tokens.reading));
    if is_allowed(&gateway.tokens.borrow()) {
        return Ok(next.run(request).await);
    }
    let lists = if is_read { "tokens or read_tokens" } else { "tokens" };
    Err(ErrorCode::Unauthorized
        .with(format!("this request needs a bearer token from the gateway's {lists}"))
        .into())
}

/// Needs no token, so it gives no cause.
async fn get_health(State(gateway): State<Arc<Gateway>>) -> (StatusCode, Json<Value>) {
    let (http_status, status) = if gateway.submitter.is_failing() {
        (StatusCode::SERVICE_UNAVAILABLE, "failing")
    } else {
        (StatusCode::OK, "ok")
    };
    (http_status, Json(json!({ "status": status })))
}

async fn get_backlog(State(gateway): State<Arc<Gateway>>) -> Json<Value> {
    let backlog = gateway.submitter.get_backlog();
    Json(json!({ "pending_payments": backlog.payment_count, "pending_transfers": backlog.transfer_count }))
}

/// Keeps only the codes that concern the caller's request. The gateway's own lack of access to the
/// nodes, for example, must not look like a wrong token.
pub(crate) fn convert_client_error(error: ClientError) -> Error {
    let code = match &error {
        ClientError::Invalid(error) => error.code,
        ClientError::Unknown { .. } => ErrorCode::Timeout,
        _ => ErrorCode::Unavailable,
    };
    code.with(error.to_string())
}
