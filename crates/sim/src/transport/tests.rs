use meridel_replica::Progress;

use super::*;
use crate::{ClusterConfig, PacketCost, RuleAction, SECOND_US, get_bank};

const LATENCY_US: u64 = 400;
const BULK_BYTES: u64 = 300 * PACKET_BYTES;
/// 300 packets of 1,500 bytes at 10 Mbit/s.
const BULK_US: u64 = 360 * MILLISECOND_US;

/// Returns paused nodes with the given uplinks and downlinks, so that only the test sends and nobody reads.
fn build_cluster(rates_mbit_s: [(u64, u64); 4]) -> Cluster {
    let config =
        ClusterConfig { site_count: Some(4), max_latency_us: LATENCY_US, ..ClusterConfig::new(4, 1) };
    let mut cluster = Cluster::new(config, 1);
    cluster.add_rule(RuleAction::Drop, |_| true);
    cluster.start().unwrap();
    for (node, (uplink, downlink)) in rates_mbit_s.into_iter().enumerate() {
        cluster.pause_node(node);
        let (uplink_mbit_s, downlink_mbit_s) = (Some(uplink), Some(downlink));
        cluster.set_capacity(node, Capacity { uplink_mbit_s, downlink_mbit_s, processor_cost_percent: 0 });
    }
    cluster
}

fn send_bytes(
    cluster: &mut Cluster,
    sender: NodeIndex,
    recipient: NodeIndex,
    channel: Channel,
    byte_count: u64,
) -> StreamId {
    let message = Message::Ping { id: 0, progress: Progress::default() };
    cluster.queue_frame(Envelope { sender, recipient, message }, Framing { channel, byte_count });
    cluster.flush_streams(sender);
    StreamId::new(sender, recipient, channel)
}

/// Asserts that all bytes of the stream have been received within 3 ms after `expected_us`, and not 2 ms before.
#[track_caller]
fn assert_reception_time(cluster: &mut Cluster, id: StreamId, expected_us: u64) {
    for (time_us, is_complete) in
        [(expected_us - 2 * MILLISECOND_US, false), (expected_us + 3 * MILLISECOND_US, true)]
    {
        cluster.run_for(time_us - cluster.now_us).unwrap();
        let stream = cluster.get_stream(id);
        assert_eq!(stream.received_offset == stream.queued_offset, is_complete, "at {time_us} us");
    }
}

#[test]
fn the_slower_link_sets_the_transfer_time() {
    for (uplink, downlink) in [(10, 10), (10, 1_000), (1_000, 10)] {
        let mut cluster = build_cluster([(uplink, downlink); 4]);
        let id = send_bytes(&mut cluster, 0, 1, Channel::Payload, BULK_BYTES);
        assert_reception_time(&mut cluster, id, BULK_US);
        assert_eq!(
            (cluster.get_usage(0).uplink_bytes, cluster.get_usage(1).downlink_bytes),
            (450_000, 450_000)
        );
    }
}

#[test]
fn streams_share_an_uplink_and_a_downlink_equally() {
    for paths in [[(0, 1), (0, 2)], [(1, 0), (2, 0)]] {
        let mut cluster = build_cluster([(10, 10), (1_000, 1_000), (1_000, 1_000), (1_000, 1_000)]);
        let long = send_bytes(&mut cluster, paths[0].0, paths[0].1, Channel::Payload, 2 * BULK_BYTES);
        let short = send_bytes(&mut cluster, paths[1].0, paths[1].1, Channel::Payload, BULK_BYTES);
        assert_reception_time(&mut cluster, short, 2 * BULK_US);
        assert_reception_time(&mut cluster, long, 3 * BULK_US);
    }
}

#[test]
fn a_control_message_waits_for_one_packet_of_the_payload_channel() {
    let mut cluster = build_cluster([(10, 10); 4]);
    send_bytes(&mut cluster, 0, 1, Channel::Payload, BULK_BYTES);
    let id = send_bytes(&mut cluster, 0, 1, Channel::Control, 100);
    assert_reception_time(&mut cluster, id, 2 * MILLISECOND_US);
}

#[test]
fn a_recipient_that_does_not_read_fills_the_send_queue() {
    let mut cluster = build_cluster([(1_000, 1_000); 4]);
    for _ in 0..10 {
        send_bytes(&mut cluster, 0, 1, Channel::Control, 1 << 20);
        cluster.run_for(SECOND_US).unwrap();
    }
    assert_eq!(cluster.get_usage(0).dropped_count, 5);
}

#[test]
fn a_throttled_sender_stops_at_the_receive_window_and_continues_afterwards() {
    let mut cluster = build_cluster([(1_000, 1_000); 4]);
    cluster.resume_node(1).unwrap();
    cluster.throttle_peer(1, get_bank(0), Channel::Payload, SECOND_US);
    let id = send_bytes(&mut cluster, 0, 1, Channel::Payload, 3 * SOCKET_BUFFER_BYTES);
    cluster.run_for(SECOND_US - 1).unwrap();
    let stream = cluster.get_stream(id);
    assert_eq!((stream.sent_offset, stream.read_offset), (SOCKET_BUFFER_BYTES, 0));
    cluster.run_for(30 * MILLISECOND_US).unwrap();
    assert_eq!(cluster.get_stream(id).read_offset, 3 * SOCKET_BUFFER_BYTES);
}

#[test]
fn a_closed_connection_delivers_only_messages_that_have_left() {
    let mut cluster = build_cluster([(10, 10); 4]);
    send_bytes(&mut cluster, 0, 1, Channel::Payload, 100);
    let id = send_bytes(&mut cluster, 0, 1, Channel::Payload, BULK_BYTES);
    cluster.set_partition(&[0], true);
    cluster.run_for(2 * BULK_US).unwrap();
    let mut inputs = Vec::new();
    cluster.read_streams(1, &mut inputs);
    assert_eq!((inputs.len(), cluster.get_stream(id).frames.len()), (1, 0));
    assert!(cluster.get_usage(0).uplink_bytes < 2 * PACKET_BYTES);
}

#[test]
fn packets_of_both_directions_queue_for_one_core() {
    // The size of each message, whether node 0 sends or receives the last one, and its expected packets and arrival.
    for (byte_count, is_sent, expected_count, expected_ms) in
        [(100, true, 3, 41), (100, false, 3, 31), (60_001, false, 6, 63)]
    {
        let mut cluster = build_cluster([(10_000, 10_000); 4]);
        cluster.config.packet_cost = Some(PacketCost { packet_ns: 10_000_000, byte_ns: 10 });
        (1..3).for_each(|peer| _ = send_bytes(&mut cluster, 0, peer, Channel::Control, byte_count));
        let (sender, recipient) = if is_sent { (0, 3) } else { (3, 0) };
        let id = send_bytes(&mut cluster, sender, recipient, Channel::Control, byte_count);
        assert_reception_time(&mut cluster, id, expected_ms * MILLISECOND_US);
        assert_eq!(cluster.get_usage(0).packet_count, expected_count);
    }
}
