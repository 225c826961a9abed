use std::sync::Arc;

use meridel_types::{
    ErrorCode, Hash, Item, Nonce, ReadQuery,
    api::{ClientFrame, MAX_REQUEST_BYTES, Request, Response, STREAM_PREAMBLE, ServerFrame},
    decode,
};
use tokio::io::AsyncWriteExt;

use crate::fixture::*;

const STATUS: Request = Request::GetNodeStatus;

pub fn encode_requests(ids: std::ops::Range<u64>, request: &Request) -> Vec<u8> {
    ids.flat_map(|id| encode_frame(&ClientFrame::Request { id, request: request.clone() })).collect()
}

#[tokio::test]
async fn responses_arrive_in_any_order_with_each_certificate_once() {
    let mut api = TestApi::start(|_| {}).await;
    let (mut stream, batch) = (api.open_stream().await, api.build_submission(1));
    let submission = Request::Submit(Item::Batch(batch.clone()));
    stream.send_bytes(&encode_requests(10..13, &submission)).await;
    let mut replies = Vec::new();
    for _ in 0..3 {
        let (_, request, reply) = api.receive_call().await;
        assert_eq!(request, submission);
        replies.push(reply);
    }
    let (first, second) = (api.build_certificate(1), api.build_certificate(2));
    for (position, certificate) in [(0, &first), (1, &first), (2, &second)] {
        replies.pop().unwrap().send(Response::Receipt(build_receipt(&batch, position, certificate)));
    }
    let entry = build_receipt(&batch, 0, &first).entry;
    let build_frame =
        |id, position| ServerFrame::Receipt { id, position, entry: entry.clone(), path: Vec::new() };
    let certificates = [first, second].map(|certificate| ServerFrame::Certificate(Arc::clone(&certificate)));
    for expected in
        [&certificates[0], &build_frame(12, 0), &build_frame(11, 1), &certificates[1], &build_frame(10, 2)]
    {
        assert_eq!(&stream.receive_frame().await, expected);
    }
}

#[tokio::test]
async fn frames_may_be_split_at_any_byte_and_may_exceed_the_buffer() {
    let mut api = TestApi::start(|_| {}).await;
    let mut stream = api.open_stream().await;
    let requests = [3, 10_000, 1].map(|count| Request::Submit(Item::Batch(api.build_submission(count))));
    let bytes: Vec<u8> = std::iter::zip(0.., &requests)
        .flat_map(|(id, request)| encode_requests(id..id + 1, request))
        .collect();
    for chunk in bytes[..400].chunks(1).chain(bytes[400..].chunks(7_001)) {
        stream.send_bytes(chunk).await;
        tokio::task::yield_now().await;
    }
    for expected in requests {
        assert_eq!(api.receive_call().await.1, expected);
    }
}

#[tokio::test]
async fn timeout_cancel_frame_and_disconnect_each_cancel_the_call() {
    let mut api = TestApi::start(|config| config.limits.request_timeout_ms = 50).await;
    let mut stream = api.open_stream().await;
    stream.send_request(7, STATUS).await;
    let (id, _, late_reply) = api.receive_call().await;
    assert_eq!(stream.receive_error().await, (7, ErrorCode::Timeout));
    assert_eq!(api.receive_cancel().await, id);
    late_reply.send(Response::ConsistencyProof(Vec::new()));
    stream.send_request(7, STATUS).await;
    assert_eq!(stream.receive_error().await, (7, ErrorCode::Timeout), "the late reply is for the first call");

    let mut api = TestApi::start(|config| config.limits.request_timeout_ms = 3_600_000).await;
    let mut stream = api.open_stream().await;
    stream.send_bytes(&encode_requests(0..2, &STATUS)).await;
    let (first, second) = (api.receive_call().await, api.receive_call().await);
    stream.send_frame(&ClientFrame::Cancel { id: 1 }).await;
    assert_eq!(api.receive_cancel().await, second.0);
    drop(stream);
    assert_eq!(api.receive_cancel().await, first.0);
}

#[tokio::test]
async fn protocol_violations_close_the_stream_with_their_code() {
    let api = TestApi::start(|config| config.limits.transfer_timeout_ms = 200).await;
    let cases = [
        ((MAX_REQUEST_BYTES as u32 + 1).to_le_bytes().to_vec(), ErrorCode::TooLarge),
        (vec![1, 0, 0, 0, 200], ErrorCode::Malformed),
        (vec![0, 0, 0, 0], ErrorCode::Malformed),
        (vec![0, 0, 1, 0, 2, 0, 0, 0, 0, 0, 0, 0, 0], ErrorCode::Malformed),
        (encode_requests(5..6, &STATUS).repeat(2), ErrorCode::Malformed),
        (vec![9, 0, 0, 0, 0], ErrorCode::Timeout),
    ];
    for (bytes, expected) in cases {
        let mut stream = api.open_stream().await;
        stream.send_bytes(&bytes).await;
        assert_eq!(stream.receive_close().await, expected, "{bytes:?}");
    }
    for (preamble, expected) in
        [(b"MERIDEL\x02", ErrorCode::UnsupportedVersion), (b"GET / HT", ErrorCode::Malformed)]
    {
        let socket = connect_plain(api.handle.stream_address).await;
        assert_eq!(Stream::open_with_preamble(socket, *preamble).await.receive_close().await, expected);
    }
}

#[tokio::test]
async fn silent_connection_is_closed_after_the_handshake_timeout() {
    let api = TestApi::start(|config| config.limits.handshake_timeout_ms = 50).await;
    assert_eq!(read_remainder(&mut connect_plain(api.handle.stream_address).await).await, STREAM_PREAMBLE);
}

#[tokio::test]
async fn connection_past_the_limit_is_told_why() {
    let api = TestApi::start(|config| config.limits.max_connections = 1).await;
    let _first = api.open_stream().await;
    let refusal = read_remainder(&mut connect_plain(api.handle.stream_address).await).await;
    assert!(
        matches!(decode(&refusal[12..]), Ok(ServerFrame::Close(error)) if error.code == ErrorCode::Overloaded)
    );
}

#[tokio::test]
async fn requests_past_a_limit_are_refused_and_the_stream_goes_on() {
    let mut api = TestApi::start(|config| {
        config.limits.max_requests_in_flight = 2;
        config.limits.max_connection_bytes = 100_000;
    })
    .await;
    let mut stream = api.open_stream().await;
    stream.send_request(9, Request::Submit(Item::Batch(api.build_submission(10_000)))).await;
    stream.send_bytes(&encode_requests(0..3, &STATUS)).await;
    assert_eq!(stream.receive_error().await, (9, ErrorCode::Overloaded));
    assert_eq!(stream.receive_error().await, (2, ErrorCode::Overloaded));

    let large_response = Response::ConsistencyProof(vec![Hash::ZERO; 10_000]);
    let (first_call, _second_call) = (api.receive_call().await, api.receive_call().await);
    // A read of a full queue exceeds the limit too, and holds its slot until the node answers.
    let bank = Some(api.consortium.secrets[0].bank);
    let read = Request::Read(ReadQuery { include_queue: true, ..ReadQuery::new(Nonce([0; 16]), bank) });
    let mut slot_holders = Vec::new();
    for _ in 0..2 {
        let mut other = api.open_stream().await;
        other.send_request(0, read.clone()).await;
        slot_holders.push((other, api.receive_call().await));
    }
    first_call.2.send(large_response);
    assert_eq!(stream.receive_error().await, (0, ErrorCode::Overloaded));
    stream.send_request(3, STATUS).await;
    assert_eq!(api.refuse_calls_during(stream.receive_error()).await, (3, ErrorCode::NotFound));
}

#[tokio::test]
async fn flooding_stream_neither_delays_nor_starves_another() {
    let mut api = TestApi::start(|config| config.limits.max_total_bytes = 8 << 20).await;
    let (mut flooding, mut modest) = (api.open_stream().await, api.open_stream().await);
    flooding.send_bytes(&encode_requests(0..5_000, &STATUS)).await;
    let mut calls = vec![api.receive_call().await];
    let submission = Request::Submit(Item::Batch(api.build_submission(1)));
    modest.send_request(0, submission.clone()).await;
    while calls.last().unwrap().1 != submission {
        calls.push(api.receive_call().await);
    }
    assert!(calls.len() < 1_000, "{} calls came first", calls.len());

    // The flood now takes all the memory that one client may have.
    loop {
        tokio::select! {
            call = api.commands.recv() => drop(call),
            _ = tokio::io::AsyncReadExt::read_u8(&mut flooding.0) => break,
        }
    }
    modest.send_request(1, submission).await;
    assert_eq!(api.refuse_calls_during(modest.receive_error()).await, (1, ErrorCode::NotFound));
}

#[tokio::test]
async fn storage_queries_wait_their_turn_without_delaying_other_requests() {
    let mut api = TestApi::start(|_| {}).await;
    let mut stream = api.open_stream().await;
    let query = Request::GetHistory { position: 0, limit: 1 };
    stream.send_bytes(&[encode_requests(0..100, &query), encode_requests(100..101, &STATUS)].concat()).await;
    let mut calls = Vec::new();
    for _ in 0..5 {
        calls.push(api.receive_call().await);
    }
    assert_eq!(calls.iter().filter(|(_, request, _)| *request == query).count(), 4);
    assert!(api.commands.is_empty());
    calls.into_iter().for_each(|(_, _, reply)| reply.send(Response::Error(ErrorCode::NotFound.with(""))));
    for _ in 0..101 {
        assert_eq!(api.refuse_calls_during(stream.receive_error()).await.1, ErrorCode::NotFound);
    }
}

#[tokio::test]
async fn client_that_never_reads_is_disconnected() {
    let mut api = TestApi::start(|config| {
        config.limits.max_connection_bytes = 100_000;
        config.limits.transfer_timeout_ms = 200;
    })
    .await;
    let mut stream = api.open_stream().await;
    let requests = encode_requests(0..10_000, &Request::ListFlags);
    let send_until_reset = async { while stream.0.write_all(&requests).await.is_ok() {} };
    wait_for(api.refuse_calls_during(send_until_reset)).await;
}

#[tokio::test]
async fn dropping_the_handle_closes_connections() {
    let api = TestApi::start(|_| {}).await;
    let (mut stream, mut http) = (api.open_stream().await, api.open_http().await);
    assert_eq!(exchange_http(&mut http, "GET /", &[], b"").await.status, 200);
    drop(api.handle);
    assert_eq!(read_remainder(&mut stream.0).await, b"");
    assert_eq!(read_remainder(&mut http).await, b"");
}

/// Prints the time per submission with the client, the stream and an instant node on one thread.
#[tokio::test]
#[ignore = "a measurement; run it with --release --nocapture"]
async fn time_submissions() {
    const REQUEST_COUNT: u64 = 200_000;
    let mut api = TestApi::start(|_| {}).await;
    let (batch, certificate) = (api.build_submission(10), api.build_certificate(1));
    let receipt =
        meridel_types::Receipt { path: vec![Hash::ZERO; 20], ..build_receipt(&batch, 0, &certificate) };
    let mut stream = Stream(Box::new(tokio::io::BufReader::new(api.open_stream().await.0)));
    for depth in [1, 100] {
        let requests = encode_requests(0..depth, &Request::Submit(Item::Batch(batch.clone())));
        let start = std::time::Instant::now();
        for _ in 0..REQUEST_COUNT / depth {
            stream.send_bytes(&requests).await;
            let mut replies = Vec::new();
            for _ in 0..depth {
                replies.push(api.receive_call().await.2);
            }
            replies.into_iter().for_each(|reply| reply.send(Response::Receipt(receipt.clone())));
            for _ in 0..depth {
                while matches!(stream.receive_frame().await, ServerFrame::Certificate(_)) {}
            }
        }
        println!("{depth} in flight: {:?} per request", start.elapsed() / REQUEST_COUNT as u32);
    }
}
