use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use meridel_client::{Client, ClientError, ClientOptions, DEFAULT_HEDGE_DELAY, NodeFailure};
use meridel_types::{
    ErrorCode, SignedBatch,
    api::{ClientFrame, Response, ServerFrame},
    encode,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
};

use crate::mock_node::{LONG_DURATION, MockCluster, Reply, encode_frame, get_bank, wait_until};

fn refuse_with(code: ErrorCode) -> Reply {
    Reply::Respond(Response::Error(code.with("refused by the mock")))
}

fn build_hedging_client(cluster: &MockCluster) -> Client {
    Client::new(ClientOptions { hedge_delay: Duration::from_millis(20), ..cluster.build_options() }).unwrap()
}

#[tokio::test]
async fn entry_node_alone_is_asked_while_it_answers() {
    let cluster = MockCluster::start(4).await;
    let client = cluster.build_client().with_entry_node(get_bank(2));
    let batches: Vec<_> = (0..200).map(|index| cluster.sign_batch(&format!("b-{index}"))).collect();
    let calls = batches.iter().map(|batch| client.submit_batch(batch));
    let receipts = futures_util::future::try_join_all(calls).await.unwrap();
    let mut positions: Vec<_> = receipts.iter().map(|receipt| receipt.position).collect();
    positions.sort_unstable();
    assert_eq!(positions, Vec::from_iter(0..200));
    assert_eq!(cluster.list_asked_nodes(), [2; 200]);
}

#[tokio::test]
async fn each_kind_of_failure_leads_to_the_next_node_without_a_delay() {
    let replies: [fn() -> Reply; 6] = [
        || Reply::Disconnect,
        || refuse_with(ErrorCode::InvalidSignature),
        || refuse_with(ErrorCode::Unavailable),
        || Reply::SendBytes(encode(&vec![0xffu8; 9])),
        || Reply::SendBytes(u32::MAX.to_le_bytes().to_vec()),
        || Reply::SendBytes(encode_frame(&ServerFrame::Close(ErrorCode::Overloaded.with("full")))),
    ];
    for build_reply in replies {
        let cluster = MockCluster::start(4).await;
        cluster.set_behavior(0, move |_, _| build_reply());
        assert_eq!(cluster.build_client().submit_batch(&cluster.sign_batch("b")).await.unwrap().position, 0);
        assert_eq!(cluster.list_asked_nodes(), [0, 1]);
    }
}

#[tokio::test]
async fn censoring_nodes_lead_to_more_nodes_and_are_cancelled() {
    let cluster = MockCluster::start(4).await;
    for index in 0..3 {
        cluster.set_behavior(index, |_, _| Reply::Ignore);
    }
    let client = build_hedging_client(&cluster);
    assert_eq!(client.submit_batch(&cluster.sign_batch("b")).await.unwrap().position, 0);
    let count_cancellations = || {
        cluster
            .lock_state()
            .frames
            .iter()
            .filter(|(_, frame)| matches!(frame, ClientFrame::Cancel { .. }))
            .count()
    };
    wait_until(|| count_cancellations() == 3).await;
}

#[tokio::test]
async fn excluded_members_are_asked_after_the_voters() {
    let cluster = MockCluster::start(11).await;
    for index in 1..5 {
        cluster
            .lock_state()
            .ledger
            .pass_motion(meridel_types::MotionAction::Exclude { bank: get_bank(index) });
    }
    let client = cluster.build_client();
    assert_eq!(client.get_status().await.unwrap().epoch, 4);
    cluster.lock_state().frames.clear();
    cluster.set_behavior(0, |_, _| refuse_with(ErrorCode::Unavailable));
    (1..5).for_each(|index| cluster.set_behavior(index, |_, _| Reply::Ignore));
    client.submit_batch(&cluster.sign_batch("b")).await.unwrap();
    assert_eq!(cluster.list_asked_nodes(), [0, 5]);
}

#[tokio::test]
async fn late_answer_of_the_entry_node_still_counts() {
    let cluster = MockCluster::start(4).await;
    for index in 0..4 {
        cluster.set_behavior(index, |_, _| Reply::Ignore);
    }
    let (client, batch) = (build_hedging_client(&cluster), cluster.sign_batch("b"));
    let answer_late = async {
        wait_until(|| cluster.list_asked_nodes().len() == 4).await;
        // The second request on the stream makes the mock answer the first, whose id is 0.
        let item = meridel_types::Item::Batch(batch.clone());
        cluster.set_behavior(0, move |ledger, _| {
            let response = Response::Receipt(ledger.submit_item(&item).unwrap());
            Reply::SendBytes(encode_frame(&ServerFrame::Response { id: 0, response }))
        });
        client.get_node_status().await
    };
    tokio::select! {
        receipt = client.submit_batch(&batch) => assert_eq!(receipt.unwrap().position, 0),
        status = answer_late => panic!("unexpected result {status:?}"),
    }
}

#[tokio::test]
async fn timeout_is_an_unknown_result() {
    let cluster = MockCluster::start(4).await;
    cluster.set_behavior(0, |_, _| Reply::Ignore);
    let client = cluster.build_client().with_timeout(Duration::from_millis(50));
    let error = client.submit_batch(&cluster.sign_batch("b")).await.unwrap_err();
    assert!(
        matches!(&error, ClientError::Unknown { failures } if matches!(failures[..], [(_, NodeFailure::Timeout)]))
    );
}

#[tokio::test]
async fn refusal_is_reported_once_more_than_f_voters_agree() {
    let cluster = MockCluster::start(4).await;
    for (index, code) in [ErrorCode::InvalidSignature, ErrorCode::WrongChain].into_iter().enumerate() {
        cluster.set_behavior(index, move |_, _| refuse_with(code));
    }
    let client = cluster.build_client();
    client.submit_batch(&cluster.sign_batch("first")).await.unwrap();

    cluster.set_behavior(2, |_, _| refuse_with(ErrorCode::InvalidSignature));
    let error = client.submit_batch(&cluster.sign_batch("second")).await.unwrap_err();
    assert!(matches!(&error, ClientError::Refused { banks, .. } if *banks == [get_bank(0), get_bank(2)]));
    assert!(error.to_string().contains("invalid_signature"), "{error}");
}

#[tokio::test]
async fn refusal_of_the_only_configured_node_is_not_confirmed() {
    let cluster = MockCluster::start(4).await;
    cluster.set_behavior(0, |_, _| refuse_with(ErrorCode::InvalidSignature));
    let client =
        Client::new(ClientOptions { nodes: cluster.endpoints[..1].to_vec(), ..cluster.build_options() });
    let error = client.unwrap().submit_batch(&cluster.sign_batch("b")).await.unwrap_err();
    assert!(matches!(error, ClientError::Unknown { .. }), "{error}");
}

#[tokio::test]
async fn call_outlasts_an_outage_of_every_node() {
    let cluster = MockCluster::start(4).await;
    for index in 0..4 {
        let mut failures = vec![Reply::Disconnect, refuse_with(ErrorCode::Unavailable)];
        cluster.set_behavior(index, move |ledger, request| {
            failures.pop().unwrap_or_else(|| Reply::Respond(ledger.answer_request(request)))
        });
    }
    assert_eq!(cluster.build_client().submit_batch(&cluster.sign_batch("b")).await.unwrap().position, 0);
}

#[tokio::test]
async fn overloaded_cluster_is_not_asked_node_by_node() {
    let cluster = MockCluster::start(4).await;
    for index in 0..4 {
        cluster.set_behavior(index, |_, _| refuse_with(ErrorCode::Overloaded));
    }
    let error = cluster.build_client().submit_batch(&cluster.sign_batch("b")).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::Overloaded));
    assert_eq!(cluster.list_asked_nodes(), [0, 1]);
}

#[tokio::test]
async fn invalid_batch_is_not_sent() {
    let cluster = MockCluster::start(4).await;
    let client = cluster.build_client();
    let zero_amount = cluster.consortium.sign_batch(0, "b", &[(1, 0)]);
    assert_eq!(
        client.submit_batch(&zero_amount).await.unwrap_err().get_code(),
        Some(ErrorCode::InvalidAmount)
    );
    let other_chain = meridel_types::testing::TestConsortium::new(5, 1).sign_batch(0, "b", &[(1, 1)]);
    assert_eq!(client.submit_batch(&other_chain).await.unwrap_err().get_code(), Some(ErrorCode::WrongChain));
    assert!(client.sign_batch(cluster.consortium.build_batch(1, "b", &[(0, 1)])).is_err());
    assert!(cluster.list_asked_nodes().is_empty());
}

#[tokio::test]
async fn hedge_goes_to_the_node_that_answered_the_last_one() {
    let cluster = MockCluster::start(4).await;
    for index in 0..3 {
        cluster.set_behavior(index, |_, _| Reply::Ignore);
    }
    let client = build_hedging_client(&cluster);
    client.submit_batch(&cluster.sign_batch("first")).await.unwrap();
    wait_until(|| cluster.list_asked_nodes().len() == 4).await;
    client.submit_batch(&cluster.sign_batch("second")).await.unwrap();
    assert_eq!(cluster.list_asked_nodes().into_iter().skip(4).find(|&index| index != 0), Some(3));
}

#[tokio::test]
async fn frozen_nodes_are_passed_over_without_a_copy() {
    let cluster = MockCluster::start(4).await;
    cluster.lock_state().frozen_indexes = vec![0, 1];
    let options = ClientOptions { hedge_delay: Duration::from_secs(4), ..cluster.build_options() };
    Client::new(options).unwrap().submit_batch(&cluster.sign_batch("b")).await.unwrap();
    assert_eq!(cluster.list_asked_nodes(), [0, 2]);
}

#[tokio::test]
async fn stalled_cluster_gets_few_copies_of_a_backlog() {
    let cluster = MockCluster::start(4).await;
    for index in 0..4 {
        cluster.set_behavior(index, |_, _| Reply::Ignore);
    }
    let options = ClientOptions { hedge_delay: Duration::from_secs(2), ..cluster.build_options() };
    let client = Client::new(options).unwrap().with_timeout(Duration::from_secs(5));
    let batches: Vec<_> = (0..100).map(|index| cluster.sign_batch(&format!("b-{index}"))).collect();
    futures_util::future::join_all(batches.iter().map(|batch| client.submit_batch(batch))).await;
    let copy_count = cluster.list_asked_nodes().into_iter().filter(|&index| index != 0).count();
    assert!((1..=6).contains(&copy_count), "{copy_count}");
}

#[tokio::test]
async fn backlog_of_a_censoring_node_is_answered() {
    let cluster = MockCluster::start(4).await;
    cluster.set_behavior(0, |_, _| Reply::Ignore);
    let client = build_hedging_client(&cluster);
    let batches: Vec<_> = (0..100).map(|index| cluster.sign_batch(&format!("b-{index}"))).collect();
    futures_util::future::try_join_all(batches.iter().map(|batch| client.submit_batch(batch))).await.unwrap();
}

#[tokio::test]
async fn history_reader_leaves_a_node_that_serves_single_entries() {
    let cluster = MockCluster::start(4).await;
    let client = cluster.build_client();
    for index in 0..30 {
        client.submit_batch(&cluster.sign_batch(&format!("b-{index}"))).await.unwrap();
    }
    let mut reader = client.read_history(0, client.read_state(None, false).await.unwrap().ledger);
    cluster.lock_state().frames.clear();
    cluster.set_lie(0, |ledger, response| {
        let Response::History(page) = response else { unreachable!() };
        *page = ledger.build_page(page.frontier.get_size(), 1);
        std::thread::sleep(Duration::from_millis(100));
    });
    while reader.read_page().await.unwrap().is_some() {}
    let first_count = cluster.list_asked_nodes().into_iter().take_while(|&index| index == 0).count();
    assert!(first_count <= 5 && reader.get_position() == 30, "{first_count}");
}

#[tokio::test]
async fn nodes_that_lack_a_committed_entry_are_asked_again() {
    let cluster = MockCluster::start(4).await;
    let client = cluster.build_client();
    let receipt = client.submit_batch(&cluster.sign_batch("b")).await.unwrap();
    assert_eq!(client.get_receipt(1).await.unwrap_err().get_code(), Some(ErrorCode::NotFound));
    (0..2).for_each(|index| cluster.set_behavior(index, |_, _| refuse_with(ErrorCode::NotFound)));
    let page = client.read_history(0, receipt.certificate.header.ledger).read_page().await.unwrap();
    assert_eq!(page.unwrap().entries, [receipt.entry]);
    assert_eq!(client.find_position_by_time(u64::MAX, 1).await.unwrap(), 1);
    assert_eq!(client.get_committed_receipt(0).await.unwrap().position, 0);
    client.poll_history(1).await.unwrap();
}

/// Routes `addresses` through one link that carries `bytes_per_second` towards the nodes. Returns its byte count.
fn insert_uplink<'a>(
    addresses: impl Iterator<Item = &'a mut String>,
    bytes_per_second: u32,
) -> Arc<Mutex<usize>> {
    let (turn, byte_count) = (Arc::new(tokio::sync::Mutex::new(())), Arc::new(Mutex::new(0)));
    for address in addresses {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(32 << 10).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let target = std::mem::replace(address, socket.local_addr().unwrap().to_string());
        let (listener, turn, byte_count) =
            (socket.listen(16).unwrap(), Arc::clone(&turn), Arc::clone(&byte_count));
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                let (mut client_reader, mut client_writer) = client.into_split();
                let (mut node_reader, mut node_writer) =
                    TcpStream::connect(&target).await.unwrap().into_split();
                tokio::spawn(async move { tokio::io::copy(&mut node_reader, &mut client_writer).await });
                let (turn, byte_count) = (Arc::clone(&turn), Arc::clone(&byte_count));
                tokio::spawn(async move {
                    let mut buffer = vec![0; bytes_per_second as usize / 50];
                    while let Ok(count @ 1..) = client_reader.read(&mut buffer).await {
                        let _turn = turn.lock().await;
                        tokio::time::sleep(Duration::from_secs(count as u64) / bytes_per_second).await;
                        *byte_count.lock().unwrap() += count;
                        _ = node_writer.write_all(&buffer[..count]).await;
                    }
                });
            }
        });
    }
    byte_count
}

fn sign_large_batch(cluster: &MockCluster) -> SignedBatch {
    let mut batch = cluster.consortium.build_batch(0, "large", &[(1, 1); 10_000]);
    batch.transfers.iter_mut().for_each(|transfer| transfer.reference = Some("x".repeat(140)));
    batch.sign(&cluster.consortium.secrets[0].payment_key)
}

async fn submit_with_default_hedges(cluster: &MockCluster, batch: &SignedBatch) {
    let options =
        ClientOptions { hedge_delay: DEFAULT_HEDGE_DELAY, timeout: LONG_DURATION, ..cluster.build_options() };
    Client::new(options).unwrap().submit_batch(batch).await.unwrap();
}

#[tokio::test]
async fn large_batch_crosses_a_slow_link_about_once() {
    // It takes longer than the longest interval between two hedges.
    let mut cluster = MockCluster::start(7).await;
    let byte_count = insert_uplink(cluster.endpoints.iter_mut().map(|node| &mut node.stream), 300_000);
    let batch = sign_large_batch(&cluster);
    submit_with_default_hedges(&cluster, &batch).await;
    let (byte_count, batch_bytes) = (*byte_count.lock().unwrap(), encode(&batch).len());
    assert!(byte_count < 3 * batch_bytes, "{byte_count} bytes for a batch of {batch_bytes}");
}

#[tokio::test]
async fn node_that_reads_a_large_batch_slowly_does_not_hold_the_call() {
    // Below and above the least rate. The upload would take over 20 s.
    for bytes_per_second in [2_000, 70_000] {
        let mut cluster = MockCluster::start(7).await;
        cluster.set_behavior(0, |_, _| Reply::Ignore);
        insert_uplink(cluster.endpoints.iter_mut().take(1).map(|node| &mut node.stream), bytes_per_second);
        submit_with_default_hedges(&cluster, &sign_large_batch(&cluster)).await;
        assert!(!cluster.list_asked_nodes().contains(&0), "the call has waited for the whole upload");
    }
}

#[tokio::test]
async fn large_batch_that_outlasts_the_timeout_still_reaches_its_node() {
    let mut cluster = MockCluster::start(4).await;
    cluster.endpoints.truncate(1);
    insert_uplink(cluster.endpoints.iter_mut().map(|node| &mut node.stream), 500_000);
    let (client, batch) = (cluster.build_client(), sign_large_batch(&cluster));
    client.get_status().await.unwrap();
    cluster.lock_state().frames.clear();
    client.with_timeout(Duration::from_millis(1500)).submit_batch(&batch).await.unwrap_err();
    wait_until(|| cluster.list_asked_nodes() == [0]).await;
}
