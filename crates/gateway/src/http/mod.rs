//! The gateway's paths, and the token that each needs.

mod admission;
mod feed;
mod held_payments;
mod messages;
mod metrics;
mod parsing;
mod payment_list;
mod payments;
mod queries;
mod queue;
mod report;
mod stored_requests;
mod tracking;

use std::sync::Arc;

use axum::{
    Json, Router,
    extract::{RawPathParams, Request, State},
    http::{Method, StatusCode},
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use meridel_api::web::{ConnectionInfo, HttpError, TokenDigest, find_bearer_token, refuse_query};
use meridel_client::ClientError;
use meridel_iso20022::check_batch_id;
use meridel_types::{Error, ErrorCode};
use serde_json::{Value, json};

pub(crate) use self::stored_requests::verify_stored_requests;
use crate::{Gateway, scheduler::Backlog};

type HttpResult<T> = Result<T, HttpError>;

pub(crate) fn build_router(gateway: Arc<Gateway>) -> Router {
    Router::new()
        .route("/v1/payments/{batch_id}/receipt", get(payments::get_receipt_file))
        .route("/v1/receipts/{position}", get(payments::get_receipt_file_by_position))
        .route("/v1/messages/{position}", get(messages::get_message))
        .route("/v1/held", get(held_payments::list_held_payments))
        .route("/v1/queue", get(queue::list_queue))
        .route("/v1/backlog", get(get_backlog))
        .route("/v1/status", get(queries::get_status))
        .route("/v1/balances", get(queries::get_balances))
        .route("/v1/index", get(queries::get_index_status))
        .route_layer(middleware::map_request(refuse_query))
        .route("/v1/payments", post(payments::submit_payment).get(payment_list::list_payments))
        .route("/v1/payments/{batch_id}", get(payments::get_payment).delete(held_payments::withdraw_payment))
        .route("/v1/feed", get(feed::get_feed))
        .route("/v1/credits", get(feed::get_credits))
        .route("/v1/transfers", get(queries::find_transfers))
        .route("/v1/transfers/{uetr}", get(queries::find_transfers_by_uetr))
        .route("/v1/statement", get(queries::get_statement))
        .route("/metrics", get(metrics::get_metrics))
        .route_layer(middleware::map_request(refuse_invalid_batch_id))
        .route_layer(middleware::from_fn_with_state(Arc::clone(&gateway), authorize))
        .route("/healthz", get(get_health))
        .with_state(gateway)
}

/// A token is needed on loopback too, since the gateway signs whatever it accepts.
async fn authorize(
    State(gateway): State<Arc<Gateway>>,
    mut request: Request,
    next: Next,
) -> HttpResult<Response> {
    let token = find_bearer_token(request.headers()).map(TokenDigest::new);
    let is_read = request.method() == Method::GET;
    let token = token.and_then(|digest| gateway.credentials.borrow().find_token(digest));
    if let Some(token) = token.filter(|token| token.may_pay || is_read) {
        let connection = request.extensions().get::<ConnectionInfo>().expect("HttpServer adds the extension");
        let response = match connection.assign_to_own_bank().and_then(|()| token.count_request()) {
            Ok(()) => {
                request.extensions_mut().insert(Arc::clone(&token));
                let response = next.run(request).await;
                // A long poll may outlast its token. Any other method has had its effect, so it keeps its answer.
                match is_read.then(|| gateway.credentials.borrow().refresh_token(&token, false)) {
                    Some(Err(error)) => HttpError::from(error).into_response(),
                    _ => response,
                }
            }
            Err(error) => HttpError::from(error).into_response(),
        };
        gateway.monitor.record_response(&token.name, response.status());
        return Ok(response);
    }
    gateway.monitor.record_response("", StatusCode::UNAUTHORIZED);
    let lists = if is_read { "tokens or read_tokens" } else { "tokens" };
    Err(ErrorCode::Unauthorized
        .with(format!("this request needs a bearer token from the gateway's {lists}"))
        .into())
}

/// The journal's keys end an id with a zero byte, so an invalid one could match the records of another batch.
async fn refuse_invalid_batch_id(parameters: RawPathParams, request: Request) -> HttpResult<Request> {
    for (_, batch_id) in parameters.iter().filter(|(name, _)| *name == "batch_id") {
        check_batch_id(batch_id).map_err(|rejection| ErrorCode::NotFound.with(rejection.message))?;
    }
    Ok(request)
}

async fn get_health(State(gateway): State<Arc<Gateway>>) -> (StatusCode, Json<Value>) {
    gateway.submitter.wait_for_first_round().await;
    gateway.submitter.wait_for_payment_key().await;
    match gateway.submitter.find_failure_cause() {
        Some(cause) => {
            (StatusCode::SERVICE_UNAVAILABLE, Json(json!({ "status": "failing", "cause": cause })))
        }
        None => (StatusCode::OK, Json(json!({ "status": "ok" }))),
    }
}

async fn get_backlog(State(gateway): State<Arc<Gateway>>) -> Json<Value> {
    let Backlog { due, held } = gateway.submitter.lock_queue().get_backlog();
    Json(json!({
        "pending_payments": due.payment_count + held.payment_count,
        "pending_transfers": due.transfer_count + held.transfer_count,
        "held_payments": held.payment_count,
        "held_transfers": held.transfer_count,
        "queued_payments": gateway.queue_watcher.count_waiting_payments(),
    }))
}

/// Returns an error with a code that only the gateway has.
fn build_refusal(status: StatusCode, code: &str, message: &str) -> Response {
    (status, Json(json!({ "code": code, "message": message }))).into_response()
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
