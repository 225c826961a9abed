//! Calls that wait in the node's queue while its ordering thread is busy.

use meridel_types::{
    ErrorCode, Item,
    api::{ClientFrame, Request},
    encode,
};

use crate::fixture::*;

#[tokio::test]
async fn the_queued_calls_of_a_removed_member_are_refused() {
    let mut api = TestApi::start(|config| config.protect_loopback = Some(true)).await;
    let (mut replies, mut connections) = (Vec::new(), Vec::new());
    for bank_index in [1, 2] {
        let key = &api.consortium.secrets[bank_index].access_key;
        let mut stream = Stream::open(api.connect_tls(api.handle.stream_address, Some(key)).await).await;
        let mut socket = api.connect_tls(api.handle.http_address, Some(key)).await;
        stream.send_request(0, Request::GetNodeStatus).await;
        send_http(&mut socket, "GET /v1/node-status", &[], b"").await;
        replies.extend([api.receive_call().await.2, api.receive_call().await.2]);
        connections.push((stream, socket));
    }
    let mut members = api.consortium.genesis.members.clone();
    members.remove(1);
    api.set_members(members);
    let results = replies.iter_mut().map(|reply| api.handle.dequeue_call(reply).map_err(|error| error.code));
    assert_eq!(
        Vec::from_iter(results),
        [Err(ErrorCode::Unauthorized), Err(ErrorCode::Unauthorized), Ok(()), Ok(())]
    );
}

#[tokio::test]
async fn a_cancelled_request_counts_against_the_memory_limit_until_it_leaves_the_queue() {
    const MAX_BYTES: usize = 16 << 20;
    let mut api = TestApi::start(|config| {
        (config.limits.max_total_bytes, config.limits.max_connection_bytes) = (MAX_BYTES, MAX_BYTES / 2);
    })
    .await;
    let request = Request::Submit(Item::Batch(api.build_submission(10_000)));
    let mut stream = api.open_stream().await;
    let mut replies = Vec::new();
    let refusal = loop {
        assert!(replies.len() * encode(&request).len() <= MAX_BYTES, "{} requests are queued", replies.len());
        stream.send_request(0, request.clone()).await;
        tokio::select! {
            (_, _, reply) = api.receive_call() => replies.push(reply),
            refusal = stream.receive_error() => break refusal,
        }
        stream.send_frame(&ClientFrame::Cancel { id: 0 }).await;
        api.receive_cancel().await;
    };
    assert_eq!(refusal, (0, ErrorCode::Overloaded));
    replies.iter_mut().for_each(|reply| api.handle.dequeue_call(reply).unwrap());
    stream.send_request(0, request).await;
    api.receive_call().await;
}
