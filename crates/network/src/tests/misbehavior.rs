use std::{
    net::Ipv4Addr,
    time::{Duration, Instant},
};

use meridel_replica::Channel;
use tokio::{
    io::AsyncWriteExt,
    net::{TcpSocket, TcpStream},
    time::timeout,
};

use super::harness::*;
use crate::{
    connector::SPARE_HANDSHAKE_COUNT,
    frame::{HEARTBEAT_FRAME, encode_frame},
    link::{CONNECTION_BURST_COUNT, CONNECTION_INTERVAL, Link},
    network::RECEIVE_BUDGET_BYTES,
};

/// Banks 0 and 1 are real nodes. The test plays the later banks through raw streams.
async fn start_nodes(raw_peer_count: usize) -> (Vec<TestNode>, ClosedPort) {
    let (mut nodes, closed_port) = (start_connected_nodes(2).await, ClosedPort::bind());
    let raw_peers =
        (2..2 + raw_peer_count).map(|index| build_record(&get_secrets(index, 0), closed_port.address));
    let members: Vec<_> = nodes.iter().map(|node| node.record.clone()).chain(raw_peers).collect();
    nodes[0].set_members(&members, 0);
    (nodes, closed_port)
}

async fn open_channel(nodes: &mut [TestNode], index: usize, channel: Channel) -> RawStream {
    let target = nodes[0].record.clone();
    run_during(nodes, open_raw_channel(&target, &get_secrets(index, 0), channel)).await.unwrap()
}

async fn send_bytes(nodes: &mut [TestNode], stream: &mut RawStream, bytes: &[u8]) {
    run_during(nodes, stream.write_all(bytes)).await.unwrap();
    run_during(nodes, stream.flush()).await.unwrap();
}

async fn assert_real_peer_is_served(nodes: &mut [TestNode]) {
    nodes[0].network.send_message(&[get_bank(1)], &build_payload(9, 100));
    nodes[1].network.send_message(&[get_bank(0)], &build_ping(9));
    run_until(nodes, |nodes| {
        nodes[1].messages.contains(&(get_bank(0), build_payload(9, 100)))
            && nodes[0].messages.contains(&(get_bank(1), build_ping(9)))
    })
    .await;
    assert_eq!(nodes[0].get_connection_history(1), [true]);
}

#[tokio::test]
async fn invalid_frame_closes_only_its_connection() {
    let (mut nodes, _closed_port) = start_nodes(1).await;
    let encode_excess_length =
        |channel: Channel| (channel.get_max_message_bytes() as u32 + 1).to_le_bytes().to_vec();
    let mut trailing_byte = encode_frame(&build_ping(1)).unwrap().to_vec();
    trailing_byte[0] += 1;
    trailing_byte.push(0);
    let cases = [
        (Channel::Control, encode_excess_length(Channel::Control)),
        (Channel::Payload, encode_excess_length(Channel::Payload)),
        (Channel::Control, vec![1, 0, 0, 0, 255]),
        (Channel::Control, trailing_byte),
        (Channel::Control, encode_frame(&build_payload(1, 100)).unwrap().to_vec()),
        (Channel::Payload, encode_frame(&build_ping(1)).unwrap().to_vec()),
    ];
    for (expected_count, (channel, bytes)) in std::iter::zip(1.., cases) {
        let mut stream = open_channel(&mut nodes, 2, channel).await;
        send_bytes(&mut nodes, &mut stream, &bytes).await;
        run_during(&mut nodes, wait_for_close(&mut stream)).await;
        assert_eq!(nodes[0].network.get_counters().invalid_frames, expected_count);
    }
    assert_eq!(nodes[0].messages, []);
    assert_real_peer_is_served(&mut nodes).await;
}

#[tokio::test]
async fn heartbeats_and_unfinished_frames_are_reported_and_messages_are_not() {
    let (mut nodes, _closed_port) = start_nodes(1).await;
    let mut stream = open_channel(&mut nodes, 2, Channel::Payload).await;
    let [small_frame, large_frame] = [0, 4 << 20].map(|size| encode_frame(&build_payload(1, size)).unwrap());
    send_bytes(&mut nodes, &mut stream, &[&small_frame.repeat(10_000), &large_frame[..]].concat()).await;
    run_until(&mut nodes, |nodes| nodes[0].messages.len() == 10_001).await;
    assert_eq!(nodes[0].discarded_bytes, 0);

    send_bytes(&mut nodes, &mut stream, &HEARTBEAT_FRAME.repeat(1 << 18)).await;
    run_until(&mut nodes, |nodes| nodes[0].discarded_bytes > 1_000_000).await;

    send_bytes(&mut nodes, &mut stream, &large_frame[..3 << 20]).await;
    run_during(&mut nodes, stream.shutdown()).await.unwrap();
    run_until(&mut nodes, |nodes| nodes[0].discarded_bytes > 4_000_000).await;
}

#[tokio::test]
async fn peer_that_never_reads_gets_a_bounded_queue_and_is_disconnected() {
    let (mut nodes, _closed_port) = start_nodes(1).await;
    let _streams = [
        open_channel(&mut nodes, 2, Channel::Control).await,
        open_channel(&mut nodes, 2, Channel::Payload).await,
    ];
    run_until(&mut nodes, |nodes| nodes[0].is_connected(2)).await;
    let payload = build_payload(1, 1 << 20);
    for _ in 0..100 {
        nodes[0].network.send_message(&[get_bank(2)], &payload);
    }
    let counters = nodes[0].network.get_counters();
    assert_eq!((counters.messages_sent, counters.messages_dropped), (8, 92));
    assert_real_peer_is_served(&mut nodes).await;
    run_until(&mut nodes, |nodes| !nodes[0].is_connected(2)).await;
}

#[tokio::test]
async fn backlog_of_one_peer_does_not_delay_another() {
    let (mut nodes, _closed_port) = start_nodes(2).await;
    let mut busy_stream = open_channel(&mut nodes, 2, Channel::Control).await;
    let mut quiet_stream = open_channel(&mut nodes, 3, Channel::Control).await;
    let frame = encode_frame(&build_ping(1)).unwrap();
    // A first message shows that the node's thread has adopted the connection.
    for stream in [&mut busy_stream, &mut quiet_stream] {
        send_bytes(&mut nodes, stream, &frame).await;
        run_until(&mut nodes, |nodes| nodes[0].messages.pop().is_some()).await;
    }
    // Four read quanta, which still fit the socket buffers.
    let backlog_count = (256 << 10) / frame.len();
    for (stream, frame_count) in [(&mut busy_stream, backlog_count), (&mut quiet_stream, 1)] {
        stream.write_all(&frame.repeat(frame_count)).await.unwrap();
        stream.flush().await.unwrap();
    }
    run_until(&mut nodes, |nodes| nodes[0].messages.len() == backlog_count + 1).await;
    assert_eq!(nodes[0].messages.last().unwrap().0, get_bank(2));
}

#[tokio::test]
async fn oldest_incomplete_frame_is_evicted_beyond_the_receive_budget() {
    let frame_bytes = Channel::Payload.get_max_message_bytes();
    let peer_count = RECEIVE_BUDGET_BYTES / frame_bytes + 1;
    let (mut nodes, _closed_port) = start_nodes(peer_count).await;
    let mut incomplete_frame = vec![0; frame_bytes];
    incomplete_frame[..4].copy_from_slice(&(frame_bytes as u32).to_le_bytes());
    let mut streams = Vec::new();
    for index in 2..2 + peer_count {
        let mut stream = open_channel(&mut nodes, index, Channel::Payload).await;
        send_bytes(&mut nodes, &mut stream, &incomplete_frame).await;
        streams.push(stream);
    }
    run_during(&mut nodes, wait_for_close(&mut streams[0])).await;
    assert_real_peer_is_served(&mut nodes).await;
    assert_eq!(nodes[0].network.get_counters().connections_closed, 1);
}

#[tokio::test]
async fn idle_sockets_evict_only_handshakes_of_their_own_source() {
    let (mut nodes, _closed_port) = start_nodes(1).await;
    let address = nodes[0].network.get_local_address();
    let other_source = TcpSocket::new_v4().unwrap();
    other_source.bind((Ipv4Addr::new(127, 0, 0, 2), 0).into()).unwrap();
    let mut oldest_socket = other_source.connect(address).await.unwrap();
    let mut sockets = Vec::new();
    for _ in 0..SPARE_HANDSHAKE_COUNT + 20 {
        sockets.push(TcpStream::connect(address).await.unwrap());
    }
    open_channel(&mut nodes, 2, Channel::Control).await;
    timeout(TIMEOUT, wait_for_close(&mut sockets[0])).await.unwrap();
    // An older socket is still open, so the closed one was evicted and did not time out.
    timeout(Duration::from_millis(100), wait_for_close(&mut oldest_socket)).await.unwrap_err();
}

#[test]
fn reconnections_are_rate_limited() {
    let start = Instant::now();
    let link = Link::new(get_bank(1), get_bank(0), get_secrets(0, 0).transport_key.get_public_key(), "");
    let granted_count = (0..1000).filter_map(|_| link.acquire_lease(Channel::Control)).count() as u32;
    let refilled_count = start.elapsed().div_duration_f64(CONNECTION_INTERVAL) as u32;
    assert!((CONNECTION_BURST_COUNT..=CONNECTION_BURST_COUNT + refilled_count).contains(&granted_count));
    std::thread::sleep(CONNECTION_INTERVAL);
    assert!(link.acquire_lease(Channel::Control).is_some());
}
