//! Small retries whose receipt has a large first copy.

use meridel_types::{
    ErrorCode, Item, Receipt,
    api::{Request, Response, ServerFrame},
    encode,
};

use crate::{fixture::*, stream::encode_requests};

const MAX_BYTES: usize = 4 << 20;

fn build_large_receipt(api: &TestApi) -> Receipt {
    build_receipt(&api.build_submission(10_000), 0, &api.build_certificate(1))
}

/// Answers `count` requests in one turn of the API's thread, and returns the number of receipts.
async fn count_receipts(api: &mut TestApi, request: &Request, receipt: &Receipt, count: u64) -> usize {
    let mut stream = api.open_stream().await;
    let (requests, mut replies) = (encode_requests(0..count, request), Vec::new());
    tokio::join!(stream.send_bytes(&requests), async {
        for _ in 0..count {
            replies.push(api.receive_call().await.2);
        }
    });
    replies.into_iter().for_each(|reply| reply.send(Response::Receipt(receipt.clone())));
    let (mut receipt_count, mut refusal_count) = (0, 0);
    while receipt_count + refusal_count < count as usize {
        match stream.receive_frame().await {
            ServerFrame::Receipt { .. } => receipt_count += 1,
            ServerFrame::Response { response: Response::Error(error), .. } => {
                assert_eq!(error.code, ErrorCode::Unavailable, "the node has taken the batch");
                refusal_count += 1;
            }
            frame => assert!(matches!(frame, ServerFrame::Certificate(_)), "{frame:?}"),
        }
    }
    receipt_count
}

#[tokio::test]
async fn receipts_for_small_retries_stay_within_the_limit_of_the_stream() {
    let mut api = TestApi::start(|config| config.limits.max_connection_bytes = MAX_BYTES).await;
    let (retry, receipt) = (Request::Submit(Item::Batch(api.build_submission(1))), build_large_receipt(&api));
    let receipt_count = count_receipts(&mut api, &retry, &receipt, 1000).await;
    // The sockets' buffers take some too.
    assert!((1..16 * MAX_BYTES).contains(&(receipt_count * encode(&receipt).len())), "{receipt_count}");
    assert_eq!(count_receipts(&mut api, &retry, &receipt, 1).await, 1);
}

#[tokio::test]
async fn every_first_copy_gets_its_receipt_on_a_full_stream() {
    let mut api = TestApi::start(|config| config.limits.max_connection_bytes = MAX_BYTES).await;
    let batch = api.build_submission(100);
    let receipt = build_receipt(&batch, 0, &api.build_certificate(1));
    let request = Request::Submit(Item::Batch(batch));
    let count = MAX_BYTES / (encode(&request).len() + 1100) - 1;
    assert_eq!(count_receipts(&mut api, &request, &receipt, count as u64).await, count);
}

#[tokio::test]
async fn http_refuses_a_large_receipt_for_a_small_retry_only_without_room() {
    for (max_bytes, expected_status) in [(64 << 10, 503), (MAX_BYTES, 200)] {
        let mut api = TestApi::start(|config| config.limits.max_connection_bytes = max_bytes).await;
        let (mut socket, body) =
            (api.open_http().await, serde_json::to_vec(&api.build_submission(1)).unwrap());
        send_http(&mut socket, "POST /v1/batches", &[], &body).await;
        api.receive_call().await.2.send(Response::Receipt(build_large_receipt(&api)));
        assert_eq!(receive_http(&mut socket).await.status, expected_status);
    }
}
