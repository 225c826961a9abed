//! What one client can take of the node's memory, connections, voting thread and uplink.

use std::time::{Duration, Instant};

use meridel_api::{ApiConfig, Command};
use meridel_types::{
    ErrorCode, Hash, Item, Nonce, ReadQuery,
    api::{ClientFrame, Request, Response, ServerFrame},
    encode,
};

use crate::{fixture::*, stream::encode_requests};

const HOUR_MS: u64 = 3_600_000;
const HISTORY: Request = Request::GetHistory { position: 0, limit: 1 };

pub async fn start_tls_api(configure: impl FnOnce(&mut ApiConfig)) -> TestApi {
    TestApi::start(|config| {
        config.protect_loopback = Some(true);
        configure(config);
    })
    .await
}

/// Bank 0 is the node's own. The stream has been served once, so the node knows its member.
pub async fn open_member_stream(api: &mut TestApi, bank_index: usize) -> Stream {
    let key = &api.consortium.secrets[bank_index].access_key;
    let mut stream = Stream::open(api.connect_tls(api.handle.stream_address, Some(key)).await).await;
    assert_served(api, &mut stream).await;
    stream
}

async fn assert_served(api: &mut TestApi, stream: &mut Stream) {
    stream.send_request(u64::MAX, Request::GetNodeStatus).await;
    assert_eq!(api.refuse_calls_during(stream.receive_error()).await, (u64::MAX, ErrorCode::NotFound));
}

/// Answers calls for `duration`, each after `work`, and returns their number.
async fn answer_calls(api: &mut TestApi, duration: Duration, work: Duration, response: &Response) -> u32 {
    let (deadline, mut call_count) = (tokio::time::Instant::now() + duration, 0);
    while let Ok(Some(command)) = tokio::time::timeout_at(deadline, api.commands.recv()).await
        && tokio::time::Instant::now() < deadline
    {
        if let Command::Call { reply, .. } = command {
            reply.measure_work(|| std::thread::sleep(work));
            reply.send(response.clone());
            call_count += 1;
        }
    }
    call_count
}

#[tokio::test]
async fn reads_count_with_the_size_of_their_answers() {
    check_read_limit(ReadQuery { include_members: true, ..ReadQuery::new(Nonce([0; 16]), None) }).await;
}

#[tokio::test]
async fn reads_of_a_queue_count_with_the_size_of_a_full_one() {
    let bank = Some(meridel_types::BankId::from_devnet_index(0));
    check_read_limit(ReadQuery { include_queue: true, ..ReadQuery::new(Nonce([0; 16]), bank) }).await;
}

async fn check_read_limit(query: ReadQuery) {
    const MAX_BYTES: usize = 2 << 20;
    let mut api = TestApi::start(|config| config.limits.max_connection_bytes = MAX_BYTES).await;
    let members = vec![api.consortium.genesis.members[0].clone(); 100];
    let answer_bytes = if query.include_queue { 512 * 400 } else { encode(&members).len() };
    api.set_members(members);
    let mut stream = api.open_stream().await;
    let read = Request::Read(query);
    stream.send_bytes(&encode_requests(0..1000, &read)).await;
    let mut calls = Vec::new();
    let hold_calls = async {
        loop {
            calls.push(api.receive_call().await);
        }
    };
    let (admitted_count, code) = tokio::select! {
        refusal = stream.receive_error() => refusal,
        _ = hold_calls => unreachable!(),
    };
    assert_eq!(code, ErrorCode::Overloaded);
    assert!((1..=MAX_BYTES / answer_bytes).contains(&(admitted_count as usize)), "{admitted_count}");
}

#[tokio::test]
async fn member_that_holds_every_connection_gives_way_to_another() {
    let mut api = start_tls_api(|config| {
        (config.limits.max_connections, config.limits.handshake_timeout_ms) = (4, HOUR_MS);
    })
    .await;
    let mut streams = Vec::new();
    for bank_index in [1, 1, 1, 1, 2] {
        streams.push(open_member_stream(&mut api, bank_index).await);
    }
    assert_eq!(read_remainder(&mut streams[0].0).await, b"");
    for stream in &mut streams[1..] {
        assert_served(&mut api, stream).await;
    }
}

#[tokio::test]
async fn members_behind_one_address_have_limits_of_their_own() {
    let mut api = start_tls_api(|config| {
        (config.limits.max_connections_per_address, config.limits.handshake_timeout_ms) = (1, HOUR_MS);
    })
    .await;
    let _streams = [open_member_stream(&mut api, 1).await, open_member_stream(&mut api, 2).await];
    let socket =
        api.connect_tls(api.handle.stream_address, Some(&api.consortium.secrets[1].access_key)).await;
    assert_eq!(Stream::open(socket).await.receive_close().await, ErrorCode::Overloaded);
}

#[tokio::test]
async fn idle_connection_gives_way_at_the_limit_and_a_busy_one_does_not() {
    let mut api = TestApi::start(|config| {
        (config.limits.max_connections, config.limits.handshake_timeout_ms) = (2, 1000);
    })
    .await;
    let (mut busy, mut idle) = (api.open_stream().await, api.open_stream().await);
    busy.send_request(1, Request::GetNodeStatus).await;
    let (_, _, reply) = api.receive_call().await;
    assert_served(&mut api, &mut idle).await;
    tokio::time::sleep(Duration::from_millis(1000)).await;
    let mut new = api.open_stream().await;
    assert_served(&mut api, &mut new).await;
    assert_eq!(read_remainder(&mut idle.0).await, b"");
    reply.send(Response::Error(ErrorCode::NotFound.with("")));
    assert_eq!(busy.receive_error().await, (1, ErrorCode::NotFound));
}

#[tokio::test]
async fn storage_queries_of_another_member_get_a_tenth_of_the_thread() {
    let mut api = start_tls_api(|_| {}).await;
    let mut streams = Vec::new();
    for _ in 0..4 {
        streams.push(open_member_stream(&mut api, 1).await);
    }
    for stream in &mut streams {
        stream.send_bytes(&encode_requests(0..200, &HISTORY)).await;
    }
    let response = Response::ConsistencyProof(Vec::new());
    let call_count =
        answer_calls(&mut api, Duration::from_secs(1), Duration::from_millis(5), &response).await;
    // 20 calls are a tenth of the time, and each stream may have one more in flight.
    assert!((1..=25).contains(&call_count), "{call_count}");
}

/// See journal/bugs/backlog-in-sockets.md.
#[tokio::test]
async fn a_stream_refuses_new_batches_while_the_node_does_not_take_its_earlier_ones() {
    const EARLY_COUNT: u64 = 100;
    const CANCELLED_ID: u64 = 50;
    let mut api = TestApi::start(|_| {}).await;
    let mut stream = api.open_stream().await;
    let build_frame = |api: &TestApi, id: u64, predecessor: Option<&str>| {
        let mut batch = api.consortium.build_batch(0, &id.to_string(), &[(1, 1)]);
        batch.predecessor = predecessor.map(String::from);
        let batch = batch.sign(&api.consortium.secrets[0].payment_key);
        ClientFrame::Request { id, request: Request::Submit(Item::Batch(batch)) }
    };
    let early_frames = (0..EARLY_COUNT).map(|id| build_frame(&api, id, None));
    let frames = early_frames.chain([ClientFrame::Cancel { id: CANCELLED_ID }]);
    stream.send_bytes(&Vec::from_iter(frames.flat_map(|frame| encode_frame(&frame)))).await;
    while api.commands.capacity() > 0 {
        tokio::task::yield_now().await;
    }
    tokio::time::sleep(Duration::from_millis(600)).await;
    stream.send_frame(&build_frame(&api, EARLY_COUNT, Some("0"))).await;
    stream.send_frame(&build_frame(&api, EARLY_COUNT + 1, None)).await;
    assert_eq!(stream.receive_error().await, (EARLY_COUNT + 1, ErrorCode::Overloaded));
    // The node gets the others in their order, and then new ones again.
    for id in (0..=EARLY_COUNT + 2).filter(|id| ![CANCELLED_ID, EARLY_COUNT + 1].contains(id)) {
        if id == EARLY_COUNT + 2 {
            stream.send_frame(&build_frame(&api, id, None)).await;
        }
        let (_, request, _) = api.receive_call().await;
        assert!(matches!(request, Request::Submit(Item::Batch(batch)) if batch.batch_id == id.to_string()));
    }
}

#[tokio::test]
async fn forged_submissions_use_up_only_their_own_budget() {
    let mut api = start_tls_api(|_| {}).await;
    let [mut forger, mut own] =
        [open_member_stream(&mut api, 1).await, open_member_stream(&mut api, 0).await];
    let requests = encode_requests(0..300, &Request::Submit(Item::Batch(api.build_submission(1))));
    let refusal = Response::Error(ErrorCode::InvalidSignature.with(""));
    forger.send_bytes(&requests).await;
    let call_count = answer_calls(&mut api, Duration::from_secs(1), Duration::ZERO, &refusal).await;
    assert!((1..=80).contains(&call_count), "{call_count}");
    own.send_bytes(&requests).await;
    for _ in 0..300 {
        assert_eq!(api.refuse_calls_during(own.receive_error()).await.1, ErrorCode::NotFound);
    }
}

#[tokio::test]
async fn responses_to_another_member_are_paced_over_both_listeners_and_all_connections() {
    let mut api = start_tls_api(|config| config.limits.remote_bytes_per_second = 2_000_000).await;
    let mut stream = open_member_stream(&mut api, 1).await;
    let key = api.consortium.secrets[1].access_key.clone();
    let mut http = api.connect_tls(api.handle.http_address, Some(&key)).await;
    let (response, start_time) = (Response::ConsistencyProof(vec![Hash::ZERO; 10_000]), Instant::now());
    let read_stream = async {
        stream.send_bytes(&encode_requests(0..2, &HISTORY)).await;
        for _ in 0..2 {
            assert!(
                matches!(stream.receive_frame().await, ServerFrame::Response { response: found, .. } if found == response)
            );
        }
    };
    let read_http =
        async { assert_eq!(exchange_http(&mut http, "GET /v1/history", &[], b"").await.status, 200) };
    tokio::select! {
        _ = async { tokio::join!(read_stream, read_http) } => {}
        _ = answer_calls(&mut api, Duration::from_secs(60), Duration::ZERO, &response) => unreachable!(),
    }
    // 1.31 MB at 1 MB/s, less the burst and the last write.
    assert!(start_time.elapsed() > Duration::from_millis(1050), "{:?}", start_time.elapsed());
}

#[tokio::test]
async fn reload_replaces_tokens_also_on_open_streams() {
    let mut api = start_tls_api(|_| {}).await;
    let open_stream = async |api: &TestApi, token: &str| {
        let mut stream = Stream::open(api.connect_tls(api.handle.stream_address, None).await).await;
        stream.send_frame(&ClientFrame::Authenticate { operator_token: token.into() }).await;
        stream
    };
    let mut old_stream = open_stream(&api, &api.client_token).await;
    assert!(api.handle.reloader.reload_credentials(Ok(api.config.clone())).is_empty());
    assert_served(&mut api, &mut old_stream).await;
    let mut member_stream = open_member_stream(&mut api, 1).await;
    std::fs::remove_file(&api.config.client_tokens[0]).unwrap();
    assert_eq!(api.handle.reloader.reload_credentials(Ok(api.config.clone())).len(), 1);
    assert_eq!(old_stream.receive_close().await, ErrorCode::Unauthorized);

    let token = meridel_keystore::generate_token(&api.config.client_tokens[0]).unwrap();
    assert!(api.handle.reloader.reload_credentials(Ok(api.config.clone())).is_empty());
    let mut new_stream = open_stream(&api, &token).await;
    assert_served(&mut api, &mut new_stream).await;
    assert_served(&mut api, &mut member_stream).await;
}
