//! The HTTP/JSON endpoints of a node. openapi.yaml describes them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use axum::{
    Extension, Json, Router,
    body::Bytes,
    extract::{FromRequest, Path, Query, Request as HttpRequest, State},
    http::{HeaderValue, header::CONTENT_TYPE},
    middleware::{self, Next},
    response::{IntoResponse, Response as HttpResponse},
    routing::{get, post},
};
use meridel_types::{
    BankId, Error, ErrorCode, Halt, Hash, Item, Nonce, ReadQuery,
    api::{FlagList, MAX_REQUEST_BYTES, NodeStatus, Request, Response},
    merkle::verify_consistency,
};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};
use tokio::{sync::Mutex, time::Instant};

use crate::{
    Shared,
    access::{Credentials, Role, TokenDigest},
    budget::Meter,
    command::{QueueTicket, build_timeout_error, call_node, call_node_with_ticket},
    cost,
    metrics::{self, Interface, RequestKind},
    retry::{MotionKey, is_ambiguous, resolve_retry},
    volumes::find_space_problem,
    web::{ConnectionInfo, HttpError, LimitedBody, find_bearer_token, parse_json, refuse_query},
};

/// JSON is up to four times as large as the binary form.
const MAX_BODY_BYTES: usize = 4 * MAX_REQUEST_BYTES;
/// A small batch, its path, and the certificate of 31 voters, in JSON.
const USUAL_RECEIPT_BYTES: usize = 8 << 10;
/// A signer is one bit of a BLS certificate, but one value of its JSON, and a client limits the values that it parses.
const MAX_PAGE_SIGNER_COUNT: usize = 100_000;
const DEFAULT_HISTORY_LIMIT: u32 = 100;
/// With the stall threshold and the console's refresh interval, this shows a stall of an idle ledger within 10 s.
const MAX_IDLE_MS: u64 = 1500;
/// While too few voters seem able to vote, only a commit can tell whether the quorum is lost.
const MAX_IDLE_WITHOUT_QUORUM_MS: u64 = 250;
const PROBE_INTERVAL: Duration = Duration::from_millis(100);

/// A request with one of these comes from another host, even at a loopback listener.
const PROXY_HEADERS: [&str; 4] = ["forwarded", "via", "x-forwarded-for", "x-real-ip"];

const JAVASCRIPT: &str = "text/javascript; charset=utf-8";
/// The path, content type and text of each file that holds no ledger data.
const PUBLIC_FILES: [(&str, &str, &str); 13] = [
    ("/", "text/html; charset=utf-8", include_str!("../console/index.html")),
    ("/console.css", "text/css; charset=utf-8", include_str!("../console/console.css")),
    ("/api.js", JAVASCRIPT, include_str!("../console/api.js")),
    ("/charts.js", JAVASCRIPT, include_str!("../console/charts.js")),
    ("/console.js", JAVASCRIPT, include_str!("../console/console.js")),
    ("/dom.js", JAVASCRIPT, include_str!("../console/dom.js")),
    ("/entries.js", JAVASCRIPT, include_str!("../console/entries.js")),
    ("/flags.js", JAVASCRIPT, include_str!("../console/flags.js")),
    ("/history.js", JAVASCRIPT, include_str!("../console/history.js")),
    ("/lookup.js", JAVASCRIPT, include_str!("../console/lookup.js")),
    ("/members.js", JAVASCRIPT, include_str!("../console/members.js")),
    ("/icon.svg", "image/svg+xml", include_str!("../console/icon.svg")),
    ("/openapi.yaml", "application/yaml", include_str!("../openapi.yaml")),
];

pub(crate) type LastProbe = Mutex<Option<(Instant, Result<Result<(), Error>, Error>)>>;
type HttpResult<T = HttpResponse> = Result<T, HttpError>;
type Body = LimitedBody<MAX_BODY_BYTES>;

/// An authorized request's way to the node.
#[derive(Clone)]
struct Caller {
    shared: Arc<Shared>,
    connection: ConnectionInfo,
    credentials: Credentials,
}

type Authorized = Extension<Caller>;

pub(crate) fn build_router(shared: Arc<Shared>) -> Router {
    let require_role = |role| middleware::from_fn_with_state((Arc::clone(&shared), role), authorize);
    let client_routes = Router::new()
        .route(
            "/v1/proofs",
            post(|caller, body| post_json(caller, body, |proof| Request::Submit(Item::Proof(proof)))),
        )
        .route(
            "/v1/motions",
            post(|caller, body| post_json(caller, body, |motion| Request::Submit(Item::Motion(motion)))),
        )
        .route("/v1/receipts/{position}", get(get_receipt))
        .route("/v1/genesis", get(async |caller: Authorized| Json(Arc::clone(&caller.shared.genesis))))
        .route(
            "/v1/node-status",
            get(async |caller: Authorized| caller.forward(Request::GetNodeStatus).await),
        )
        .route("/v1/overview", get(get_overview))
        .route("/metrics", get(get_metrics))
        .route_layer(middleware::map_request(refuse_query))
        .route("/v1/receipts", get(find_receipt))
        .route("/v1/read", get(read_state))
        .route("/v1/history", get(get_history))
        .route("/v1/epoch-links", get(get_epoch_links))
        .route("/v1/consistency-proof", get(get_consistency_proof))
        .route("/v1/consistency-check", get(check_consistency))
        .route_layer(require_role(Role::Client));
    let operator_routes = Router::new()
        .route("/v1/flags", get(async |caller: Authorized| caller.forward(Request::ListFlags).await))
        .route("/v1/flags", post(|caller, body| post_json(caller, body, Request::RaiseFlag)))
        .route(
            "/v1/recovery-orders",
            post(|caller, body| post_json(caller, body, Request::ApplyRecoveryOrder)),
        )
        .route_layer(middleware::map_request(refuse_query))
        .route_layer(require_role(Role::Operator));
    let mut public_routes =
        Router::new().route("/healthz", get(check_health)).route("/readyz", get(check_readiness));
    for (path, content_type, text) in PUBLIC_FILES {
        public_routes = public_routes.route(path, get(([(CONTENT_TYPE, content_type)], text)));
    }
    public_routes
        .route_layer(middleware::map_request(refuse_query))
        .merge(client_routes)
        .merge(operator_routes)
        .layer(middleware::map_response_with_state(Arc::clone(&shared), count_error))
        .route("/v1/batches", post(submit_batch))
        .with_state(shared)
}

/// Calls what the layers of the other client routes do, because each layer costs several allocations.
async fn submit_batch(State(shared): State<Arc<Shared>>, request: HttpRequest) -> HttpResponse {
    let result = async {
        let caller = authorize_caller(&shared, Role::Client, &request)?;
        let body = Body::from_request(refuse_query(request).await?, &()).await?;
        post_json(Extension(caller), body, |batch| Request::Submit(Item::Batch(batch))).await
    };
    let response = result.await.into_response();
    count_error(State(shared), response).await
}

/// Runs before the body is read. It checks the access key at each request, since an epoch can
/// replace the key of an open connection.
fn authorize_caller(
    shared: &Arc<Shared>,
    required_role: Role,
    request: &HttpRequest,
) -> Result<Caller, Error> {
    let connection: &ConnectionInfo = request.extensions().get().expect("HttpServer adds the extension");
    let token = find_bearer_token(request.headers()).map(TokenDigest::new);
    let is_forwarded = PROXY_HEADERS.iter().any(|name| request.headers().contains_key(*name));
    let credentials =
        Credentials { is_tls: connection.is_tls, is_forwarded, key: connection.client_key, token };
    shared.authorize_connection(&connection.permit, &credentials, required_role)?;
    Ok(Caller { shared: Arc::clone(shared), connection: connection.clone(), credentials })
}

async fn authorize(
    State((shared, required_role)): State<(Arc<Shared>, Role)>,
    mut request: HttpRequest,
    next: Next,
) -> HttpResult {
    let caller = authorize_caller(&shared, required_role, &request)?;
    request.extensions_mut().insert(caller);
    Ok(next.run(request).await)
}

async fn count_error(State(shared): State<Arc<Shared>>, response: HttpResponse) -> HttpResponse {
    if let Some(&code) = response.extensions().get() {
        shared.metrics.count_error(Interface::Http, code);
    }
    response
}

impl Caller {
    async fn forward(&self, request: Request) -> HttpResult {
        self.forward_and_convert(request, convert_response).await
    }

    /// `convert` runs while the response's memory is reserved.
    async fn forward_and_convert(
        &self,
        request: Request,
        convert: impl FnOnce(Response) -> HttpResult,
    ) -> HttpResult {
        let (kind, started_at) = (RequestKind::from(&request), Instant::now());
        let mut reservation = self.connection.permit.create_reservation();
        let _slot = reservation.reserve_response(self.shared.response_sizes.estimate_bytes(&request))?;
        let (meter, timeout) = (self.connection.permit.get_meter(), self.shared.limits.get_request_timeout());
        let call = |request| call_node(&self.shared.commands, request, meter.as_ref(), timeout);
        let motion = MotionKey::from_request(&request);
        let length = borsh::object_length(&request).unwrap_or(MAX_REQUEST_BYTES);
        let credentials = meter.is_some().then_some(&self.credentials);
        let ticket = QueueTicket::create(&self.connection.permit, credentials, length);
        let first_call =
            call_node_with_ticket(&self.shared.commands, request, meter.as_ref(), ticket, timeout);
        let mut response = first_call.await.unwrap_or_else(Response::Error);
        if kind == RequestKind::Submit && is_ambiguous(&response) {
            let search = tokio::time::timeout_at(started_at + timeout, resolve_retry(response, motion, call));
            response = search.await.map_err(|_| build_timeout_error(timeout))?;
        }
        if let (RequestKind::Submit, Response::Receipt(receipt)) = (kind, &response) {
            cost::admit_receipt(receipt, length, &reservation, meter.as_ref())?;
        }
        if !matches!(response, Response::Error(_)) {
            self.shared.metrics.observe_latency(Interface::Http, kind, started_at.elapsed());
        }
        convert(response)
    }
}

fn convert_response(response: Response) -> HttpResult {
    Ok(match response {
        Response::Error(error) => return Err(error.into()),
        Response::Receipt(receipt) => {
            let mut body = Vec::with_capacity(USUAL_RECEIPT_BYTES);
            serde_json::to_writer(&mut body, &receipt).expect("a receipt has only string keys");
            ([(CONTENT_TYPE, HeaderValue::from_static("application/json"))], Bytes::from(body))
                .into_response()
        }
        Response::Read(proof) => Json(proof).into_response(),
        Response::History(page) => Json(page).into_response(),
        Response::EpochLinks(links) => {
            let mut signer_count = 0;
            let page = links.iter().take_while(|link| {
                signer_count += link.certificate.votes.signers.count();
                signer_count <= MAX_PAGE_SIGNER_COUNT
            });
            Json(Vec::from_iter(page)).into_response()
        }
        Response::ConsistencyProof(proof) => Json(proof).into_response(),
        Response::NodeStatus(status) => Json(status).into_response(),
        Response::Flag(record) => Json(record).into_response(),
        Response::MemberProof(proof) => Json(proof).into_response(),
        Response::VotingKeys(keys) => Json(keys).into_response(),
        Response::Flags(flags) => Json(flags).into_response(),
    })
}

async fn post_json<T: DeserializeOwned>(
    caller: Authorized,
    body: Body,
    build_request: fn(T) -> Request,
) -> HttpResult {
    // Parsing delays the other HTTP clients and all TLS handshakes.
    if let Some(meter) = caller.connection.permit.get_meter() {
        meter.wait_until_start(false).await;
        meter.charge_thread_time(cost::estimate_transfer_time(body.0.len()));
    }
    let request = build_request(parse_json(&body.0)?);
    if !borsh::object_length(&request).is_ok_and(|length| length <= MAX_REQUEST_BYTES) {
        let message = format!("the binary form of the request exceeds {MAX_REQUEST_BYTES} bytes");
        return Err(ErrorCode::TooLarge.with(message).into());
    }
    // A revocation may have happened while the body arrived.
    caller.shared.check_credentials(&caller.credentials, Role::get_required(&request))?;
    caller.forward(request).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ReceiptQuery {
    debtor: BankId,
    batch_id: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct HistoryQuery {
    #[serde(default)]
    position: u64,
    limit: Option<u32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EpochLinksQuery {
    #[serde(default)]
    first_epoch: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ConsistencyQuery {
    old_size: u64,
    new_size: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ConsistencyCheckQuery {
    old_size: u64,
    old_root: Hash,
    new_size: u64,
    new_root: Hash,
}

async fn find_receipt(caller: Authorized, Query(query): Query<ReceiptQuery>) -> HttpResult {
    caller.forward(Request::FindReceipt { debtor: query.debtor, batch_id: query.batch_id }).await
}

async fn get_receipt(caller: Authorized, Path(position): Path<u64>) -> HttpResult {
    caller.forward(Request::GetReceipt { position }).await
}

async fn read_state(caller: Authorized, Query(query): Query<ReadQuery>) -> HttpResult {
    caller.forward(Request::Read(query)).await
}

async fn get_history(caller: Authorized, Query(query): Query<HistoryQuery>) -> HttpResult {
    let limit = query.limit.unwrap_or(DEFAULT_HISTORY_LIMIT);
    caller.forward(Request::GetHistory { position: query.position, limit }).await
}

async fn get_epoch_links(caller: Authorized, Query(query): Query<EpochLinksQuery>) -> HttpResult {
    caller.forward(Request::GetEpochLinks { first_epoch: query.first_epoch }).await
}

async fn get_consistency_proof(caller: Authorized, Query(query): Query<ConsistencyQuery>) -> HttpResult {
    caller.forward(Request::GetConsistencyProof { old_size: query.old_size, new_size: query.new_size }).await
}

/// Verifies the consistency proof for the console, which has no verifier.
async fn check_consistency(caller: Authorized, Query(query): Query<ConsistencyCheckQuery>) -> HttpResult {
    let ConsistencyCheckQuery { old_size, old_root, new_size, new_root } = query;
    let verify_proof = |response| match response {
        Response::ConsistencyProof(proof) => {
            let result = verify_consistency((old_size, old_root), (new_size, new_root), &proof);
            Ok(Json(json!({ "is_consistent": result.is_ok() })).into_response())
        }
        response => convert_response(response),
    };
    caller.forward_and_convert(Request::GetConsistencyProof { old_size, new_size }, verify_proof).await
}

/// The status with the texts that the console shows beside it.
async fn get_overview(caller: Authorized) -> HttpResult<Json<Value>> {
    let status = fetch_status(&caller.shared, caller.connection.permit.get_meter().as_ref()).await?;
    request_commit_if_idle(&caller.shared, &status);
    let genesis = &caller.shared.genesis;
    let mut problems = status.list_problems();
    problems.extend(find_space_problem(&caller.shared.volumes.list_spaces()));
    problems.sort_by_key(|problem| !problem.is_critical);
    Ok(Json(json!({
        "name": genesis.name,
        "currencies": genesis.currencies,
        "halt_reason": status.halt.as_ref().map(Halt::to_string),
        "next_step": status.halt.as_ref().map(|_| Halt::NEXT_STEP),
        "available_voter_count": status.count_available_voters(),
        "unavailable_voters": BTreeMap::from_iter(status.describe_unavailable_voters()),
        "waiting_entry_count": status.mempool_count.saturating_sub(status.local.read_marker_count),
        "restricted_members": status.local.restricted_members,
        "waiting_counts": status.local.waiting_counts,
        "problems": problems,
        "status": status,
    })))
}

async fn get_metrics(caller: Authorized) -> HttpResult {
    let (shared, meter) = (&caller.shared, caller.connection.permit.get_meter());
    let (status, flags) =
        tokio::try_join!(fetch_status(shared, meter.as_ref()), fetch_flags(shared, meter.as_ref()))?;
    request_commit_if_idle(shared, &status);
    let text = shared.metrics.encode(&status, &flags, &shared.volumes);
    Ok(([(CONTENT_TYPE, metrics::CONTENT_TYPE)], text).into_response())
}

/// An idle ledger and a stalled one look alike until work waits. A read needs a commit but adds no entry,
/// and its marker waits in the node after the call has timed out.
fn request_commit_if_idle(shared: &Shared, status: &NodeStatus) {
    let has_quorum = status.count_available_voters() >= status.quorum.into();
    let max_idle_ms = if has_quorum { MAX_IDLE_MS } else { MAX_IDLE_WITHOUT_QUORUM_MS };
    if status.commit_wait_ms.is_none() && status.commit_age_ms >= max_idle_ms {
        let (commands, timeout) = (shared.commands.clone(), shared.limits.get_handshake_timeout());
        let query = ReadQuery::new(Nonce([0; 16]), None);
        tokio::spawn(async move { call_node(&commands, Request::Read(query), None, timeout).await });
    }
}

/// Succeeds if the node's loop answers.
async fn check_health(State(shared): State<Arc<Shared>>) -> HttpResult<Json<Value>> {
    _ = probe_readiness(&shared).await?;
    Ok(Json(json!({ "status": "ok" })))
}

/// Succeeds if the node has caught up and, as a voter, can vote. A halt does not make it fail.
async fn check_readiness(State(shared): State<Arc<Shared>>) -> HttpResult<Json<Value>> {
    probe_readiness(&shared).await??;
    Ok(Json(json!({ "status": "ok" })))
}

/// Probes need no credentials, so they share one call of the node for each `PROBE_INTERVAL`.
/// The outer error means that the node did not answer.
async fn probe_readiness(shared: &Shared) -> Result<Result<(), Error>, Error> {
    let mut last_probe = shared.last_probe.lock().await;
    if let Some((_, result)) = last_probe.as_ref().filter(|(time, _)| time.elapsed() < PROBE_INTERVAL) {
        return result.clone();
    }
    let result = fetch_status(shared, None).await.map(|status| status.check_readiness());
    *last_probe = Some((Instant::now(), result.clone()));
    result
}

async fn fetch_status(shared: &Shared, meter: Option<&Meter>) -> Result<Box<NodeStatus>, Error> {
    match call_node(&shared.commands, Request::GetNodeStatus, meter, shared.limits.get_handshake_timeout())
        .await?
    {
        Response::NodeStatus(status) => Ok(status),
        _ => Err(ErrorCode::Unavailable.with("the node did not answer with its status")),
    }
}

async fn fetch_flags(shared: &Shared, meter: Option<&Meter>) -> Result<FlagList, Error> {
    match call_node(&shared.commands, Request::ListFlags, meter, shared.limits.get_handshake_timeout())
        .await?
    {
        Response::Flags(flags) => Ok(flags),
        _ => Err(ErrorCode::Unavailable.with("the node did not answer with its flags")),
    }
}
