use std::time::Duration;

use meridel_replica::Channel;
use tokio::{io::copy_bidirectional, net::TcpStream, sync::watch, time::sleep};

use super::harness::*;
use crate::{
    NetworkConfig, PeerOverride,
    frame::{FrameDecoder, HEARTBEAT_FRAME, encode_frame},
};

#[test]
fn frames_decode_the_same_at_every_split() {
    let messages = [build_ping(1), build_ping(2)];
    let frames = messages.iter().flat_map(|message| [encode_frame(message).unwrap(), HEARTBEAT_FRAME]);
    let bytes = frames.collect::<Vec<_>>().concat();
    for chunk_bytes in 1..=bytes.len() {
        let (mut decoder, mut decoded) = (FrameDecoder::new(Channel::Control), Vec::new());
        for chunk in bytes.chunks(chunk_bytes) {
            decoder.decode_bytes(chunk, &mut |message, _| decoded.push(message)).unwrap();
        }
        assert_eq!(decoded, messages);
    }
}

#[tokio::test]
async fn simultaneous_dials_connect_once_and_deliver_in_order() {
    let mut nodes = start_connected_nodes(6).await;
    let recipients: Vec<_> = (1..6).map(get_bank).collect();
    let controls: Vec<_> = (0..200).map(build_ping).collect();
    let payloads: Vec<_> = (0..40).map(|tag| build_payload(tag, 1 << (tag % 20))).collect();
    controls.iter().chain(&payloads).for_each(|message| nodes[0].network.send_message(&recipients, message));
    run_until(&mut nodes, |nodes| nodes[1..].iter().all(|node| node.messages.len() == 240)).await;
    for node in &nodes[1..] {
        assert!(node.messages.iter().all(|(sender, _)| *sender == get_bank(0)));
        let messages = node.messages.iter().map(|(_, message)| message.clone());
        let channels: (Vec<_>, Vec<_>) =
            messages.partition(|message| message.get_channel() == Channel::Control);
        assert!(channels.0 == controls && channels.1 == payloads);
        assert_eq!(node.connection_events.len(), 5);
    }
}

#[tokio::test]
async fn control_overtakes_the_largest_payload() {
    let mut nodes = start_connected_nodes(2).await;
    let limit_bytes = Channel::Payload.get_max_message_bytes();
    let payload = build_payload(1, limit_bytes);
    for message in [&build_payload(2, limit_bytes + 1), &payload, &build_ping(1)] {
        nodes[0].network.send_message(&[get_bank(1)], message);
    }
    run_until(&mut nodes, |nodes| nodes[1].messages.len() == 2).await;
    assert!(nodes[1].messages == [(get_bank(0), build_ping(1)), (get_bank(0), payload)]);
    assert_eq!(nodes[0].network.get_counters().messages_dropped, 1);
}

#[tokio::test]
async fn restarted_peer_reconnects_in_either_role() {
    for restarted_index in [0, 1] {
        let mut nodes = start_connected_nodes(2).await;
        let survivor_index = 1 - restarted_index;
        // The survivor cannot dial, so the restarted peer must.
        let closed_port = ClosedPort::bind();
        let survivor_members = [build_record(&get_secrets(restarted_index, 0), closed_port.address)];
        nodes[survivor_index].set_members(&survivor_members, 0);
        nodes.remove(restarted_index);
        run_until(&mut nodes, |nodes| !nodes[0].is_connected(restarted_index)).await;

        let mut restarted = TestNode::start(restarted_index);
        restarted.set_members(&[nodes[0].record.clone()], 0);
        nodes.push(restarted);
        // A handshake that the old peer left in flight can make the survivor report a connection
        // briefly, so only a message shows that it has reached the new one.
        run_until(&mut nodes, |nodes| nodes[1].is_connected(survivor_index)).await;
        nodes[1].network.send_message(&[get_bank(survivor_index)], &build_ping(0));
        run_until(&mut nodes, |nodes| {
            nodes[0].is_connected(restarted_index) && !nodes[0].messages.is_empty()
        })
        .await;
        nodes[0].network.send_message(&[get_bank(restarted_index)], &build_ping(1));
        run_until(&mut nodes, |nodes| !nodes[1].messages.is_empty()).await;
        assert_eq!(nodes[1].messages, [(get_bank(survivor_index), build_ping(1))]);
    }
}

#[tokio::test]
async fn idle_link_stays_connected() {
    let mut nodes = start_connected_nodes(2).await;
    run_during(&mut nodes, sleep(Duration::from_secs(8))).await;
    assert_eq!(nodes[0].get_connection_history(1), [true]);
    assert!(nodes[0].messages.is_empty());
}

/// The next heartbeats would otherwise take up to 2 s, for which the peer may not wait any more.
#[tokio::test]
async fn heartbeats_leave_at_the_end_of_a_pause() {
    let mut nodes = start_connected_nodes(2).await;
    run_during(&mut nodes, sleep(Duration::from_millis(300))).await;
    let sent_bytes = nodes[0].network.get_counters().bytes_sent;
    sleep(Duration::from_millis(1200)).await;
    run_until(&mut nodes, |_| true).await;
    assert!(nodes[0].network.get_counters().bytes_sent > sent_bytes);
}

#[tokio::test]
async fn silent_connection_behind_a_proxy_is_replaced() {
    let (proxy, closed_port) = (bind_listener().await, ClosedPort::bind());
    let proxy_override =
        PeerOverride { address: Some(proxy.local_addr().unwrap().to_string()), bootstrap: None };
    let config = NetworkConfig { peers: [(get_bank(1), proxy_override)].into(), ..NetworkConfig::default() };
    let mut nodes = [TestNode::start_with(&get_secrets(0, 0), config), TestNode::start(1)];
    let target = nodes[1].network.get_local_address();
    let freeze = watch::Sender::new(());
    let freeze_source = freeze.clone();
    tokio::spawn(async move {
        while let Ok((mut incoming, _)) = proxy.accept().await {
            let mut frozen = freeze_source.subscribe();
            let mut outgoing = TcpStream::connect(target).await.unwrap();
            tokio::spawn(async move {
                tokio::select! {
                    _ = copy_bidirectional(&mut incoming, &mut outgoing) => {}
                    _ = frozen.changed() => sleep(TIMEOUT).await,
                }
            });
        }
    });
    let members = [0, 1].map(|index| build_record(&get_secrets(index, 0), closed_port.address));
    nodes.iter_mut().for_each(|node| node.set_members(&members, 0));
    run_until(&mut nodes, |nodes| nodes[0].is_connected(1) && nodes[1].is_connected(0)).await;

    freeze.send_replace(());
    run_until(&mut nodes, |nodes| {
        nodes[0].network.send_message(&[get_bank(1)], &build_payload(1, 0));
        std::thread::sleep(Duration::from_millis(1));
        nodes[0].get_connection_history(1).len() >= 3 && !nodes[1].messages.is_empty()
    })
    .await;
    assert_eq!(nodes[0].get_connection_history(1)[..3], [true, false, true]);
}

#[tokio::test]
async fn a_throttled_channel_is_not_read_and_loses_nothing() {
    let mut nodes = start_connected_nodes(3).await;
    nodes[0].network.throttle_peer(get_bank(1), Channel::Payload, TIMEOUT * 2);
    let payloads: Vec<_> = (0..4).map(|tag| build_payload(tag, 1 << 20)).collect();
    for message in payloads.iter().chain([&build_ping(1)]) {
        nodes[1].network.send_message(&[get_bank(0)], message);
    }
    nodes[2].network.send_message(&[get_bank(0)], &build_payload(9, 100));
    run_until(&mut nodes, |nodes| nodes[0].messages.len() >= 2).await;
    run_during(&mut nodes, sleep(Duration::from_millis(500))).await;
    let mut received = std::mem::take(&mut nodes[0].messages);
    received.sort_by_key(|(sender, _)| *sender);
    assert!(received == [(get_bank(1), build_ping(1)), (get_bank(2), build_payload(9, 100))]);
    assert!(nodes[0].network.get_counters().bytes_received < 64 << 10);
    assert_eq!(nodes[0].get_connection_history(1), [true]);

    // The newest duration holds, and its end needs no further byte from the sender.
    nodes[0].network.throttle_peer(get_bank(1), Channel::Payload, Duration::from_millis(200));
    run_until(&mut nodes, |nodes| nodes[0].messages.len() == payloads.len()).await;
    assert!(nodes[0].messages.iter().map(|(_, message)| message).eq(&payloads));
}
