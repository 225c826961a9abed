use meridel_api::ApiConfig;
use meridel_types::{
    BatchResult, EntryBody, ErrorCode, Item, Receipt,
    api::{ClientFrame, Request, Response},
};

use crate::fixture::*;

#[tokio::test]
async fn submission_returns_its_receipt() {
    let mut api = TestApi::start(|_| {}).await;
    let (mut socket, batch) = (api.open_http().await, api.build_submission(10_000));
    let body = ["\u{feff}".as_bytes(), &serde_json::to_vec(&batch).unwrap()].concat();
    send_http(&mut socket, "POST /v1/batches", &[], &body).await;
    let (_, request, reply) = api.receive_call().await;
    assert_eq!(request, Request::Submit(Item::Batch(batch.clone())));
    let receipt = build_receipt(&batch, 3, &api.build_certificate(1));
    reply.send(Response::Receipt(receipt.clone()));
    assert_eq!(serde_json::from_slice::<Receipt>(&receive_http(&mut socket).await.body).unwrap(), receipt);
}

#[tokio::test]
async fn conflict_yields_to_a_first_batch_that_differs_only_by_derived_uetrs() {
    let mut api = TestApi::start(|_| {}).await;
    let (batch, certificate) = (api.build_submission(1), api.build_certificate(1));
    let mut conflict = build_receipt(&batch, 1, &certificate);
    conflict.entry.body = EntryBody::Batch { batch: batch.clone(), result: BatchResult::Conflict };
    for (uetr_version, amount, expected_position) in [(8, 1, 0), (4, 1, 1), (8, 2, 1)] {
        let mut first = api.consortium.build_batch(0, &batch.batch_id, &[(1, amount)]);
        first.transfers[0].uetr =
            Some(format!("00000000-0000-{uetr_version}000-8000-000000000000").parse().unwrap());
        let first = first.sign(&api.consortium.secrets[0].payment_key);
        let mut socket = api.open_http().await;
        send_http(&mut socket, "POST /v1/batches", &[], &serde_json::to_vec(&batch).unwrap()).await;
        api.receive_call().await.2.send(Response::Receipt(conflict.clone()));
        api.receive_call().await.2.send(Response::Receipt(build_receipt(&first, 0, &certificate)));
        let receipt: Receipt = serde_json::from_slice(&receive_http(&mut socket).await.body).unwrap();
        assert_eq!(receipt.position, expected_position);
    }
}

#[tokio::test]
async fn wrong_method_is_told_the_allowed_ones() {
    let api = TestApi::start(|_| {}).await;
    let response = exchange_http(&mut api.open_http().await, "DELETE /v1/batches", &[], b"").await;
    assert!(response.head.contains("allow: POST"), "{}", response.head);
}

#[tokio::test]
async fn every_error_is_json_with_a_stable_code() {
    let api = TestApi::start(|_| {}).await;
    let oversized = vec![b' '; (16 << 20) + 1];
    let cases: [(&str, &[u8], _); 18] = [
        ("GET /v2/nothing", b"", (404, ErrorCode::NotFound)),
        ("DELETE /v1/batches", b"", (405, ErrorCode::Malformed)),
        ("POST /v1/batches", b"{", (400, ErrorCode::Malformed)),
        ("POST /v1/batches", b"\xff", (400, ErrorCode::Malformed)),
        ("POST /v1/motions", b"", (400, ErrorCode::Malformed)),
        ("POST /v1/batches", &oversized, (413, ErrorCode::TooLarge)),
        ("GET /v1/receipts/-1", b"", (400, ErrorCode::Malformed)),
        ("GET /v1/receipts?debtor=B001ZZT0", b"", (400, ErrorCode::Malformed)),
        ("GET /v1/read?nonce=00", b"", (400, ErrorCode::Malformed)),
        ("GET /v1/receipts/0?x=1", b"", (400, ErrorCode::Malformed)),
        ("GET /v1/genesis?x=1", b"", (400, ErrorCode::Malformed)),
        ("GET /v1/node-status?x=1", b"", (400, ErrorCode::Malformed)),
        ("GET /v1/overview?x=1", b"", (400, ErrorCode::Malformed)),
        ("GET /metrics?x=1", b"", (400, ErrorCode::Malformed)),
        ("GET /healthz?x=1", b"", (400, ErrorCode::Malformed)),
        ("GET /readyz?x=1", b"", (400, ErrorCode::Malformed)),
        ("GET /openapi.yaml?x=1", b"", (400, ErrorCode::Malformed)),
        ("GET /v1/history?cursor=5", b"", (400, ErrorCode::Malformed)),
    ];
    for (line, body, expected) in cases {
        assert_eq!(
            exchange_http(&mut api.open_http().await, line, &[], body).await.to_error(),
            expected,
            "{line}"
        );
    }
    assert!(api.commands.is_empty());
}

#[tokio::test]
async fn timeout_and_disconnect_each_cancel_the_call() {
    let mut api = TestApi::start(|config| config.limits.request_timeout_ms = 200).await;
    let response = exchange_http(&mut api.open_http().await, "GET /v1/receipts/1", &[], b"").await;
    assert_eq!(response.to_error(), (504, ErrorCode::Timeout));
    let (id, _, _reply) = api.receive_call().await;
    assert_eq!(api.receive_cancel().await, id);

    let mut api = TestApi::start(|config| config.limits.request_timeout_ms = 3_600_000).await;
    let mut socket = api.open_http().await;
    send_http(&mut socket, "GET /v1/receipts/1", &[], b"").await;
    let (id, _, _reply) = api.receive_call().await;
    drop(socket);
    assert_eq!(api.receive_cancel().await, id);
}

#[tokio::test]
async fn slow_clients_are_disconnected() {
    let api = TestApi::start(|config| config.limits.transfer_timeout_ms = 1_000).await;
    let (mut silent, mut partial) = (api.open_http().await, api.open_http().await);
    let response = exchange_http(&mut partial, "POST /v1/batches", &["content-length: 10"], b"{").await;
    assert_eq!(response.to_error(), (408, ErrorCode::Timeout));
    assert_eq!(read_remainder(&mut silent).await, b"");
}

#[tokio::test]
async fn only_a_steady_body_outlasts_the_transfer_timeout() {
    use tokio::io::AsyncWriteExt;

    let api = TestApi::start(|config| config.limits.transfer_timeout_ms = 2_000).await;
    // Spaces are no JSON, so a complete body gets 400.
    for (chunk_bytes, expected_status) in [(16 << 10, 400), (1, 408)] {
        let (mut socket, length) = (api.open_http().await, format!("content-length: {}", 31 * chunk_bytes));
        let chunk = vec![b' '; chunk_bytes];
        send_http(&mut socket, "POST /v1/batches", &[&length], &chunk).await;
        for _ in 0..30 {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            _ = socket.write_all(&chunk).await;
        }
        assert_eq!(receive_http(&mut socket).await.to_error().0, expected_status);
    }
}

#[tokio::test]
async fn connections_and_bodies_past_a_limit_are_overloaded() {
    let api = TestApi::start(|config| {
        config.limits.max_connections = 1;
        config.limits.max_total_bytes = 100_000;
    })
    .await;
    let mut first = api.open_http().await;
    assert_eq!(receive_http(&mut api.open_http().await).await.to_error(), (429, ErrorCode::Overloaded));
    let response = exchange_http(&mut first, "POST /v1/batches", &[], &[b' '; 200_000]).await;
    assert_eq!(response.to_error(), (429, ErrorCode::Overloaded));
}

#[tokio::test]
async fn foreign_hosts_and_origins_are_refused_on_loopback() {
    let api = TestApi::start(|_| {}).await;
    let cases: [(&str, &[&str], _); 14] = [
        ("GET /v1/genesis", &["host: 127.0.0.1:7402"], 200),
        ("GET /v1/genesis", &["host: [::1]:7402"], 200),
        ("GET /v1/genesis", &["origin: http://localhost", "sec-fetch-site: same-origin"], 200),
        ("GET /", &["sec-fetch-site: cross-site"], 200),
        ("GET /", &["x-forwarded-for: 192.0.2.1"], 200),
        ("GET /v1/genesis", &["x-forwarded-for: 192.0.2.1"], 401),
        ("GET /v1/genesis", &["forwarded: for=192.0.2.1"], 401),
        ("GET /", &["host: rebound.example"], 403),
        ("GET /v1/genesis", &["host: localhost.example"], 403),
        ("GET /v1/genesis", &["host: 127.0.0.1.example"], 403),
        ("GET /v1/genesis", &["sec-fetch-site: cross-site"], 403),
        ("GET /v1/genesis", &["sec-fetch-site: same-site"], 403),
        ("POST /v1/batches", &["origin: http://localhost:8080"], 403),
        ("POST /v1/batches", &["origin: null"], 403),
    ];
    for (line, headers, expected) in cases {
        let response = exchange_http(&mut api.open_http().await, line, headers, b"").await;
        assert_eq!(response.status, expected, "{line} {headers:?}");
        assert!(response.head.contains("content-security-policy: default-src 'none'"));
        assert!(!response.head.contains("access-control-allow"));
    }
}

#[tokio::test]
async fn loopback_needs_a_token_by_default_if_the_members_are_on_other_hosts() {
    let mut api =
        TestApi::start(|config| config.protect_loopback = ApiConfig::default().protect_loopback).await;
    let authorization = format!("authorization: Bearer {}", api.client_token);
    for (line, headers, expected) in
        [("GET /v1/genesis", &[][..], 401), ("GET /v1/genesis", &[&*authorization], 200), ("GET /", &[], 200)]
    {
        assert_eq!(exchange_http(&mut api.open_http().await, line, headers, b"").await.status, expected);
    }
    let mut stream = api.open_stream().await;
    stream.send_request(0, Request::GetReceipt { position: 0 }).await;
    assert_eq!(stream.receive_close().await, ErrorCode::Unauthorized);
    let mut stream = api.open_stream().await;
    stream.send_frame(&ClientFrame::Authenticate { operator_token: api.client_token.clone() }).await;
    stream.send_request(0, Request::GetReceipt { position: 0 }).await;
    assert_eq!(api.refuse_calls_during(stream.receive_error()).await, (0, ErrorCode::NotFound));
}

#[tokio::test]
async fn probes_fail_while_the_node_does_not_answer() {
    let api = TestApi::start(|config| config.limits.handshake_timeout_ms = 50).await;
    for line in ["GET /healthz", "GET /readyz"] {
        let response = exchange_http(&mut api.open_http().await, line, &[], b"").await;
        assert_eq!(response.to_error(), (504, ErrorCode::Timeout));
    }
}
