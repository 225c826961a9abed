//! Many batches at once, against nodes that are overloaded or only say so.

use std::time::Duration;

use futures_util::future::join_all;
use meridel_client::{Client, ClientError, ClientOptions};
use meridel_types::{ErrorCode, Receipt, api::Response};

use crate::mock_node::{MockCluster, Reply};

const BATCH_COUNT: usize = 200;

fn refuse_as_overloaded() -> Reply {
    Reply::Respond(Response::Error(ErrorCode::Overloaded.with("refused by the mock")))
}

fn build_client(cluster: &MockCluster, hedge_delay_ms: u64) -> Client {
    let hedge_delay = Duration::from_millis(hedge_delay_ms);
    Client::new(ClientOptions { hedge_delay, ..cluster.build_options() }).unwrap()
}

async fn submit_batches(cluster: &MockCluster, client: &Client) -> Vec<Result<Receipt, ClientError>> {
    let batches: Vec<_> = (0..BATCH_COUNT).map(|index| cluster.sign_batch(&format!("b-{index}"))).collect();
    join_all(batches.iter().map(|batch| client.submit_batch(batch))).await
}

fn count_copies(cluster: &MockCluster) -> usize {
    cluster.list_asked_nodes().into_iter().filter(|&index| index != 0).count()
}

#[tokio::test]
async fn saturated_cluster_refuses_each_batch_and_gets_few_copies() {
    let cluster = MockCluster::start(4).await;
    (0..4).for_each(|index| cluster.set_behavior(index, |_, _| refuse_as_overloaded()));
    for result in submit_batches(&cluster, &build_client(&cluster, 4000)).await {
        assert_eq!(result.unwrap_err().get_code(), Some(ErrorCode::Overloaded));
    }
    assert!((1..=4).contains(&count_copies(&cluster)), "{}", count_copies(&cluster));
}

#[tokio::test]
async fn stalled_cluster_gets_few_copies_until_the_timeout() {
    let cluster = MockCluster::start(4).await;
    (0..4).for_each(|index| cluster.set_behavior(index, |_, _| Reply::Ignore));
    // The timeout is long enough for every call to be due for a copy.
    let client = build_client(&cluster, 1000).with_timeout(Duration::from_millis(4500));
    assert!(submit_batches(&cluster, &client).await.iter().all(Result::is_err));
    assert!((1..=12).contains(&count_copies(&cluster)), "{}", count_copies(&cluster));
}

#[tokio::test]
async fn node_that_falsely_refuses_most_batches_stops_none() {
    let cluster = MockCluster::start(4).await;
    let mut request_count = 0;
    cluster.set_behavior(0, move |ledger, request| {
        request_count += 1;
        if request_count % 20 == 0 {
            Reply::Respond(ledger.answer_request(request))
        } else {
            refuse_as_overloaded()
        }
    });
    for result in submit_batches(&cluster, &build_client(&cluster, 4000)).await {
        result.unwrap();
    }
}

#[tokio::test]
async fn dead_node_costs_no_batch_while_one_other_is_overloaded() {
    let cluster = MockCluster::start(4).await;
    cluster.set_behavior(0, |_, _| Reply::Disconnect);
    cluster.set_behavior(1, |_, _| refuse_as_overloaded());
    for result in submit_batches(&cluster, &build_client(&cluster, 4000)).await {
        result.unwrap();
    }
}

#[tokio::test]
async fn batch_that_a_node_may_have_taken_is_unknown_instead_of_overloaded() {
    let replies: [fn() -> Reply; 3] = [
        || Reply::Respond(Response::Error(ErrorCode::Unavailable.with("the batch may still commit"))),
        || Reply::Respond(Response::Error(ErrorCode::Timeout.with("the batch may still commit"))),
        || Reply::Disconnect,
    ];
    for build_reply in replies {
        let cluster = MockCluster::start(4).await;
        cluster.set_behavior(0, move |_, _| build_reply());
        (1..4).for_each(|index| cluster.set_behavior(index, |_, _| refuse_as_overloaded()));
        let error = cluster.build_client().submit_batch(&cluster.sign_batch("b")).await.unwrap_err();
        assert!(matches!(error, ClientError::Unknown { .. }), "{error}");
    }
}

#[tokio::test]
async fn node_that_is_unreachable_or_catching_up_has_taken_no_batch() {
    let mut cluster = MockCluster::start(4).await;
    let unused_socket = tokio::net::TcpSocket::new_v4().unwrap();
    unused_socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    cluster.endpoints[0].stream = unused_socket.local_addr().unwrap().to_string();
    let refusal = ErrorCode::Unavailable.with("the node is starting or catching up; another node can answer");
    cluster.set_behavior(1, move |_, _| Reply::Respond(Response::Error(refusal.clone())));
    (2..4).for_each(|index| cluster.set_behavior(index, |_, _| refuse_as_overloaded()));
    let error = cluster.build_client().submit_batch(&cluster.sign_batch("b")).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::Overloaded));
}

/// The other nodes answer nothing, so the window's four permits are never returned.
#[tokio::test]
async fn batch_without_a_permit_returns_to_the_first_node() {
    let cluster = MockCluster::start(4).await;
    let mut request_count = 0;
    cluster.set_behavior(0, move |ledger, request| {
        request_count += 1;
        if request_count <= BATCH_COUNT {
            refuse_as_overloaded()
        } else {
            Reply::Respond(ledger.answer_request(request))
        }
    });
    (1..4).for_each(|index| cluster.set_behavior(index, |_, _| Reply::Ignore));
    let client = build_client(&cluster, 8000).with_timeout(Duration::from_secs(5));
    let receipt_count = submit_batches(&cluster, &client).await.iter().flatten().count();
    assert_eq!((receipt_count, count_copies(&cluster)), (BATCH_COUNT - 4, 4));
}

#[tokio::test]
async fn batches_of_a_broken_connection_return_to_its_node_if_the_next_is_overloaded() {
    let cluster = MockCluster::start(4).await;
    let client = build_client(&cluster, 4000);
    client.submit_batch(&cluster.sign_batch("first")).await.unwrap();
    // A younger connection is not replaced at once.
    tokio::time::sleep(Duration::from_millis(150)).await;
    let mut is_first = true;
    cluster.set_behavior(0, move |ledger, request| match std::mem::take(&mut is_first) {
        true => Reply::Disconnect,
        false => Reply::Respond(ledger.answer_request(request)),
    });
    (1..4).for_each(|index| cluster.set_behavior(index, |_, _| refuse_as_overloaded()));
    for result in submit_batches(&cluster, &client).await {
        result.unwrap();
    }
}
