use meridel_replica::Channel;
use meridel_tls as tls;
use meridel_types::Hash;
use tokio::io::AsyncReadExt;

use super::harness::*;
use crate::{BootstrapKey, NetworkConfig, PeerOverride, handshake::Preamble};

/// Starts bank 0, which knows bank 1 but cannot dial it.
fn start_listening_node() -> ([TestNode; 1], ClosedPort) {
    let (mut node, closed_port) = (TestNode::start(0), ClosedPort::bind());
    node.set_members(&[node.record.clone(), build_record(&get_secrets(1, 0), closed_port.address)], 0);
    ([node], closed_port)
}

#[tokio::test]
async fn only_the_registered_transport_key_of_a_peer_is_accepted() {
    let (mut nodes, _closed_port) = start_listening_node();
    let target = nodes[0].record.clone();
    let mut other_role = get_secrets(1, 0);
    other_role.transport_key = other_role.access_key.clone();
    for secrets in [get_secrets(2, 0), get_secrets(1, 1), get_secrets(0, 0), other_role] {
        let result = run_during(&mut nodes, open_raw_channel(&target, &secrets, Channel::Control)).await;
        assert!(result.is_err(), "accepted {secrets:?}");
    }
    run_during(&mut nodes, open_raw_channel(&target, &get_secrets(1, 0), Channel::Control)).await.unwrap();
}

#[tokio::test]
async fn dialer_refuses_a_listener_with_another_key() {
    let (mut node, listener) = (TestNode::start(0), bind_listener().await);
    node.set_members(&[build_record(&get_secrets(1, 0), listener.local_addr().unwrap())], 0);
    let identity = tls::Identity::new(&get_secrets(2, 0).transport_key);
    let config = tls::build_server_config(&identity, tls::ClientAuthentication::Required);
    let (socket, _) = listener.accept().await.unwrap();
    let error =
        tokio_rustls::TlsAcceptor::from(std::sync::Arc::new(config)).accept(socket).await.unwrap_err();
    assert!(error.to_string().contains("received fatal alert"), "{error}");
}

#[tokio::test]
async fn other_chain_version_or_channel_gets_no_verdict() {
    let (mut nodes, _closed_port) = start_listening_node();
    let target = nodes[0].record.clone();
    let (mut other_version, mut other_channel) = (Preamble::new(CHAIN_ID, 1), Preamble::new(CHAIN_ID, 1));
    other_version.protocol_version += 1;
    other_channel.channel_index = 2;
    for preamble in [Preamble::new(Hash::ZERO, 1), other_version, other_channel] {
        let mut stream =
            run_during(&mut nodes, dial_raw(&target, &get_secrets(1, 0), preamble)).await.unwrap();
        assert!(run_during(&mut nodes, stream.read_u8()).await.is_err(), "accepted {preamble:?}");
    }
}

/// Release 0.5.0 has rules 4 and peer protocol 5.
#[tokio::test]
async fn node_with_older_rules_gets_no_verdict() {
    let (mut nodes, _closed_port) = start_listening_node();
    let (target, mut preamble) = (nodes[0].record.clone(), Preamble::new(CHAIN_ID, 1));
    preamble.protocol_version = 5;
    let mut stream = run_during(&mut nodes, dial_raw(&target, &get_secrets(1, 0), preamble)).await.unwrap();
    assert!(run_during(&mut nodes, stream.read_u8()).await.is_err(), "accepted {preamble:?}");
}

#[tokio::test]
async fn replaced_key_is_disconnected_and_its_successor_connects() {
    let mut nodes = start_connected_nodes(3).await;
    let mut successor = TestNode::start_with(&get_secrets(1, 1), NetworkConfig::default());
    let members = [nodes[0].record.clone(), successor.record.clone(), nodes[2].record.clone()];
    nodes[1].network.send_message(&[get_bank(0)], &build_ping(1));
    nodes[1].network.flush_queues();
    nodes[0].set_members(&members, 1);
    assert!(!nodes[0].is_connected(1));
    run_until(&mut nodes, |nodes| !nodes[1].is_connected(0)).await;
    assert!(
        run_during(&mut nodes, open_raw_channel(&members[0], &get_secrets(1, 0), Channel::Control))
            .await
            .is_err()
    );

    successor.set_members(&members, 1);
    nodes.push(successor);
    run_until(&mut nodes, |nodes| nodes[3].is_connected(0) && nodes[0].is_connected(1)).await;
    nodes[3].network.send_message(&[get_bank(0)], &build_ping(2));
    run_until(&mut nodes, |nodes| !nodes[0].messages.is_empty()).await;
    assert_eq!(nodes[0].messages, [(get_bank(1), build_ping(2))]);
    assert_eq!(nodes[0].get_connection_history(2), [true]);
}

#[tokio::test]
async fn key_removed_during_its_handshake_is_not_adopted() {
    let (mut nodes, _closed_port) = start_listening_node();
    let (target, secrets) = (nodes[0].record.clone(), get_secrets(1, 0));
    let mut control = open_raw_channel(&target, &secrets, Channel::Control).await.unwrap();
    let _payload = open_raw_channel(&target, &secrets, Channel::Payload).await.unwrap();
    let closed_port = ClosedPort::bind();
    nodes[0].set_members(&[build_record(&get_secrets(1, 1), closed_port.address)], 1);
    run_during(&mut nodes, wait_for_close(&mut control)).await;
    assert_eq!(nodes[0].connection_events, []);
}

#[tokio::test]
async fn new_address_is_dialed() {
    let ([node], closed_port) = start_listening_node();
    let mut nodes = [node, TestNode::start(1)];
    nodes[1].set_members(&[build_record(&get_secrets(0, 0), closed_port.address)], 0);
    let members = [nodes[1].record.clone()];
    nodes[0].set_members(&members, 1);
    run_until(&mut nodes, |nodes| nodes[0].is_connected(1) && nodes[1].is_connected(0)).await;
}

#[tokio::test]
async fn bootstrap_key_applies_only_before_its_epoch() {
    let closed_port = ClosedPort::bind();
    let mut peer = TestNode::start_with(&get_secrets(1, 1), NetworkConfig::default());
    let bootstrap = BootstrapKey { transport_key: peer.record.member.transport_key.key, epoch: 5 };
    let peer_override =
        PeerOverride { address: Some(peer.record.member.addresses.peer.clone()), bootstrap: Some(bootstrap) };
    let config = NetworkConfig { peers: [(get_bank(1), peer_override)].into(), ..NetworkConfig::default() };
    let mut node = TestNode::start_with(&get_secrets(0, 0), config);
    peer.set_members(&[node.record.clone()], 5);
    let members = [build_record(&get_secrets(1, 0), closed_port.address)];
    node.set_members(&members, 4);
    let mut nodes = [node, peer];
    run_until(&mut nodes, |nodes| nodes[0].is_connected(1)).await;
    nodes[0].set_members(&members, 5);
    assert!(!nodes[0].is_connected(1));
}
