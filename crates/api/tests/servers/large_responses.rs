//! Legal responses that exceed the quota of another member.

use std::{sync::Arc, time::Duration};

use meridel_types::{
    EpochLink, ErrorCode, Hash, MAX_MEMBER_COUNT, Nonce, ReadQuery,
    api::{MAX_RESPONSE_BYTES, Request, Response, ServerFrame},
    encode,
};
use tokio::io::AsyncReadExt;

use crate::{
    fixture::*,
    limits::{open_member_stream, start_tls_api},
};

const HISTORY: Request = Request::GetHistory { position: 0, limit: 1 };

/// Another member has the least quota, 8 MiB.
async fn start_api_with_least_quota() -> TestApi {
    start_tls_api(|config| {
        (config.limits.max_total_bytes, config.limits.remote_bytes_per_second) = (32 << 20, 1 << 40);
    })
    .await
}

fn build_response(byte_count: usize) -> Response {
    Response::ConsistencyProof(vec![Hash::ZERO; byte_count / 32 - 1])
}

#[tokio::test]
async fn member_reads_the_largest_frame_repeatedly_beside_other_calls() {
    let mut api = start_api_with_least_quota().await;
    let (mut stream, expected) = (open_member_stream(&mut api, 1).await, build_response(MAX_RESPONSE_BYTES));
    for _ in 0..3 {
        stream.send_request(0, Request::GetNodeStatus).await;
        let open_call = api.receive_call().await;
        stream.send_request(1, HISTORY).await;
        api.receive_call().await.2.send(expected.clone());
        open_call.2.send(Response::Error(ErrorCode::NotFound.with("")));
        let frame = stream.receive_frame().await;
        assert!(matches!(frame, ServerFrame::Response { id: 1, response } if response == expected));
        assert_eq!(stream.receive_error().await, (0, ErrorCode::NotFound));
    }
}

#[tokio::test]
async fn member_reads_json_above_its_quota_and_the_limit_of_the_connection() {
    for (max_connection_bytes, bank_index) in [(48 << 20, 1), (4 << 20, 0)] {
        let mut api = start_tls_api(|config| {
            (config.limits.max_total_bytes, config.limits.remote_bytes_per_second) = (32 << 20, 1 << 40);
            config.limits.max_connection_bytes = max_connection_bytes;
        })
        .await;
        let key = &api.consortium.secrets[bank_index].access_key;
        let mut socket = api.connect_tls(api.handle.http_address, Some(key)).await;
        for _ in 0..2 {
            send_http(&mut socket, "GET /v1/history", &[], b"").await;
            api.receive_call().await.2.send(build_response(4 << 20));
            let response = receive_http(&mut socket).await;
            assert_eq!((response.status, response.body.len() > 8 << 20), (200, true));
        }
    }
}

#[tokio::test]
async fn read_of_the_longest_member_list_reaches_the_node_on_both_listeners() {
    let mut api = start_api_with_least_quota().await;
    let mut members = api.consortium.genesis.members.clone();
    let mut observer = members[3].clone();
    observer.aliases = vec!["A".repeat(40); 16];
    members.resize(MAX_MEMBER_COUNT, observer);
    api.set_members(members);
    let mut stream = open_member_stream(&mut api, 1).await;
    let read = Request::Read(ReadQuery { include_members: true, ..ReadQuery::new(Nonce([0; 16]), None) });
    for _ in 0..2 {
        stream.send_request(0, read.clone()).await;
        stream.send_request(1, read.clone()).await;
        assert_eq!(stream.receive_error().await, (1, ErrorCode::Overloaded));
        assert_eq!(api.refuse_calls_during(stream.receive_error()).await, (0, ErrorCode::NotFound));
    }
    let key = &api.consortium.secrets[1].access_key;
    let mut socket = api.connect_tls(api.handle.http_address, Some(key)).await;
    let line = format!("GET /v1/read?nonce={}&include_members=true", "0".repeat(32));
    let response = api.refuse_calls_during(exchange_http(&mut socket, &line, &[], b"")).await;
    assert_eq!(response.to_error(), (404, ErrorCode::NotFound));
}

#[tokio::test]
async fn slow_readers_give_way_to_a_member_that_finds_no_free_slot() {
    let mut api = start_tls_api(|config| {
        (config.limits.max_total_bytes, config.limits.transfer_timeout_ms) = (32 << 20, 1000);
        // The node sends so slowly that the readers keep their slots for minutes.
        config.limits.remote_bytes_per_second = 200_000;
    })
    .await;
    let mut readers = Vec::new();
    for index in [1, 2] {
        let mut stream = open_member_stream(&mut api, index).await;
        stream.send_request(0, HISTORY).await;
        api.receive_call().await.2.send(build_response(MAX_RESPONSE_BYTES));
        readers
            .push(tokio::spawn(async move { tokio::io::copy(&mut stream.0, &mut tokio::io::sink()).await }));
    }
    let mut stream = open_member_stream(&mut api, 3).await;
    let get_slot = async {
        loop {
            stream.send_request(0, HISTORY).await;
            api.receive_call().await.2.send(build_response(MAX_RESPONSE_BYTES));
            match stream.0.read_u32_le().await.unwrap() {
                length @ ..1000 => _ = stream.0.read_exact(&mut vec![0; length as usize]).await,
                _ => return,
            }
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), get_slot).await.expect("the slots stay taken");
    while !readers.iter().any(|reader| reader.is_finished()) {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn frame_that_makes_progress_outlasts_the_transfer_timeout() {
    let mut api = start_tls_api(|config| {
        (config.limits.transfer_timeout_ms, config.limits.remote_bytes_per_second) = (2000, 2_000_000);
    })
    .await;
    let (mut stream, response) = (open_member_stream(&mut api, 1).await, build_response(3_000_000));
    let mut bytes = vec![0; encode(&response).len()];
    stream.send_request(0, HISTORY).await;
    api.receive_call().await.2.send(response);
    let start_time = std::time::Instant::now();
    wait_for(stream.0.read_exact(&mut bytes)).await.unwrap();
    assert!(start_time.elapsed() > Duration::from_secs(2));
}

#[tokio::test]
async fn json_page_of_epoch_links_has_a_bounded_number_of_signers() {
    let mut api = TestApi::start(|_| {}).await;
    let mut certificate = api.build_certificate(1);
    (0..1000).for_each(|index| _ = Arc::make_mut(&mut certificate).votes.signers.insert(index));
    let mut socket = api.open_http().await;
    send_http(&mut socket, "GET /v1/epoch-links", &[], b"").await;
    let link = EpochLink { certificate, delta: Default::default() };
    api.receive_call().await.2.send(Response::EpochLinks(vec![link; 600]));
    let links: Vec<serde_json::Value> =
        serde_json::from_slice(&receive_http(&mut socket).await.body).unwrap();
    assert_eq!(links.len(), 100);
}
