//! The own node answers every ping and every batch, but late.

use std::time::Duration;

use meridel_client::{Client, ClientError, ClientOptions};
use meridel_types::{ErrorCode, api::Response};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::mpsc,
    time::{Instant, sleep, sleep_until},
};

use crate::mock_node::{MockCluster, Reply};

/// Comparisons start above a fifth of the hedge delay, and no ping times out below a quarter of it.
const HEDGE_DELAY: Duration = Duration::from_secs(3);
const RESPONSE_DELAY: Duration = Duration::from_millis(650);

/// Returns the address of a proxy that delays the bytes from `address`.
async fn start_delaying_proxy(address: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        let (mut from_client, mut to_client) = listener.accept().await.unwrap().0.into_split();
        let (mut from_node, mut to_node) = TcpStream::connect(address).await.unwrap().into_split();
        let (sender, mut delayed) = mpsc::unbounded_channel();
        tokio::spawn(async move { tokio::io::copy(&mut from_client, &mut to_node).await });
        tokio::spawn(async move {
            let mut bytes = Vec::new();
            while from_node.read_buf(&mut bytes).await.is_ok_and(|count| count > 0) {
                _ = sender.send((Instant::now() + RESPONSE_DELAY, std::mem::take(&mut bytes)));
            }
        });
        while let Some((time, bytes)) = delayed.recv().await {
            sleep_until(time).await;
            _ = to_client.write_all(&bytes).await;
        }
    });
    proxy_address
}

async fn build_client(cluster: &MockCluster) -> Client {
    let mut options = ClientOptions { hedge_delay: HEDGE_DELAY, ..cluster.build_options() };
    options.nodes[0].stream = start_delaying_proxy(options.nodes[0].stream.clone()).await;
    Client::new(options).unwrap()
}

/// Starts a batch every 30 ms until `is_done`, and returns the results.
async fn send_batches(
    cluster: &MockCluster,
    client: &Client,
    is_done: impl Fn(&[usize]) -> bool,
) -> Vec<Result<(), ClientError>> {
    let mut calls = Vec::new();
    while !is_done(&cluster.list_asked_nodes()) {
        assert!(calls.len() < 1_000, "the asked nodes are {:?}", cluster.list_asked_nodes());
        let (client, batch) = (
            client.clone(),
            cluster.sign_batch(&format!("b-{}", cluster.list_asked_nodes().len() * 1_000 + calls.len())),
        );
        calls.push(tokio::spawn(async move { client.submit_batch(&batch).await.map(drop) }));
        sleep(Duration::from_millis(30)).await;
    }
    futures_util::future::try_join_all(calls).await.unwrap()
}

fn refuse_for_overload(cluster: &MockCluster, index: usize) {
    cluster.set_behavior(index, |_, _| Reply::Respond(Response::Error(ErrorCode::Overloaded.with("full"))));
}

#[tokio::test]
async fn small_batches_move_to_a_quick_node_and_return_if_that_refuses() {
    let cluster = MockCluster::start(4).await;
    let client = build_client(&cluster).await;
    let results = send_batches(&cluster, &client, |asked| asked.ends_with(&[1; 10])).await;
    assert!(results.iter().all(Result::is_ok));

    cluster.lock_state().frames.clear();
    client.submit_batch(&cluster.consortium.sign_batch(0, "large", &[(1, 1); 1_000])).await.unwrap();
    assert_eq!(cluster.list_asked_nodes(), [0]);

    (1..4).for_each(|index| refuse_for_overload(&cluster, index));
    client.submit_batch(&cluster.sign_batch("refused")).await.unwrap();
    cluster.lock_state().frames.clear();
    client.submit_batch(&cluster.sign_batch("later")).await.unwrap();
    assert_eq!(cluster.list_asked_nodes(), [0]);
}

#[tokio::test]
async fn batch_with_a_copy_at_a_rival_is_not_reported_as_refused() {
    let cluster = MockCluster::start(4).await;
    let mut options = ClientOptions { hedge_delay: HEDGE_DELAY, ..cluster.build_options() };
    options.nodes[0].stream = start_delaying_proxy(options.nodes[0].stream.clone()).await;
    options.nodes.truncate(2);
    let client = Client::new(options).unwrap();
    send_batches(&cluster, &client, |asked| asked.contains(&1)).await;
    (0..2).for_each(|index| refuse_for_overload(&cluster, index));
    let mut unknown_count = 0;
    for index in 0..2 {
        let error = client.submit_batch(&cluster.sign_batch(&format!("r-{index}"))).await.unwrap_err();
        assert!(error.is_overloaded(), "{error}");
        unknown_count += usize::from(matches!(error, ClientError::Unknown { .. }));
    }
    assert_eq!(unknown_count, 1, "every other batch of a comparison has a copy");
}

#[tokio::test]
async fn a_burst_that_exceeds_one_substitute_spreads_over_the_other_voters() {
    let cluster = MockCluster::start(4).await;
    let client = build_client(&cluster).await;
    send_batches(&cluster, &client, |asked| asked.ends_with(&[1; 10])).await;
    let batches = Vec::from_iter((0..150).map(|index| cluster.sign_batch(&format!("burst-{index}"))));
    cluster.lock_state().frames.clear();
    futures_util::future::try_join_all(batches.iter().map(|batch| client.submit_batch(batch))).await.unwrap();
    let asked = cluster.list_asked_nodes();
    assert!(asked.contains(&2), "{asked:?}");
}

#[tokio::test]
async fn batches_that_wait_at_the_own_node_follow_a_move_before_their_hedge() {
    let cluster = MockCluster::start(4).await;
    cluster.set_behavior(0, |_, _| Reply::Ignore);
    let options = ClientOptions { hedge_delay: HEDGE_DELAY, ..cluster.build_options() };
    let client = Client::new(options).unwrap().with_timeout(20 * HEDGE_DELAY);
    let mut calls = Vec::new();
    while !cluster.list_asked_nodes().ends_with(&[1; 10]) {
        assert!(calls.len() < 1_000, "the asked nodes are {:?}", cluster.list_asked_nodes());
        let (client, batch) = (client.clone(), cluster.sign_batch(&format!("b-{}", calls.len())));
        calls.push(tokio::spawn(async move { client.submit_batch(&batch).await.map(|_| Instant::now()) }));
        sleep(Duration::from_millis(30)).await;
    }
    let move_time = Instant::now();
    let end_times = futures_util::future::try_join_all(calls).await.unwrap();
    let last_time = end_times.into_iter().map(Result::unwrap).max().unwrap();
    assert!(last_time < move_time + HEDGE_DELAY * 3 / 4, "{:?}", last_time - move_time);
}
