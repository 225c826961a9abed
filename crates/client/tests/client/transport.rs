use std::sync::Arc;

use meridel_client::{Client, ClientOptions, NodeEndpoint, Verifier};
use meridel_tls as tls;
use meridel_types::{Addresses, MotionAction, api::ClientFrame};
use tokio::{
    io,
    net::{TcpListener, TcpStream},
    sync::watch,
};

use crate::mock_node::{MockCluster, get_bank, wait_until};

/// Serves node 0 over TLS with the transport key of bank `key_index`, to the access key of bank 0.
async fn start_tls_listener(cluster: &MockCluster, key_index: usize) -> NodeEndpoint {
    let identity = tls::Identity::new(&cluster.consortium.secrets[key_index].transport_key);
    let config = tls::build_server_config(&identity, tls::ClientAuthentication::Required);
    let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(config));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = NodeEndpoint { bank: get_bank(0), stream: listener.local_addr().unwrap().to_string() };
    let cluster = cluster.clone();
    tokio::spawn(async move {
        let stream = acceptor.accept(listener.accept().await?.0).await?;
        let expected_key = cluster.consortium.secrets[0].access_key.get_public_key();
        assert_eq!(tls::get_peer_key(stream.get_ref().1), Some(expected_key));
        cluster.serve_stream(0, stream).await
    });
    endpoint
}

#[tokio::test]
async fn tls_presents_the_access_key_and_pins_the_transport_key() {
    let cluster = MockCluster::start(4).await;
    let connect = async |key_index| {
        let options = ClientOptions {
            access_key: Some(cluster.consortium.secrets[0].access_key.clone()),
            nodes: vec![start_tls_listener(&cluster, key_index).await],
            protect_loopback: true,
            ..cluster.build_options()
        };
        Client::new(options).unwrap().without_failover().get_status().await
    };
    assert_eq!(connect(0).await.unwrap().voter_count, 4);
    let error = connect(1).await.unwrap_err();
    assert!(error.to_string().contains("transport key"), "{error}");
}

#[tokio::test]
async fn operator_token_reaches_only_its_own_node() {
    let cluster = MockCluster::start(4).await;
    let operator_tokens = vec![(get_bank(1), "secret".into())];
    let client = Client::new(ClientOptions { operator_tokens, ..cluster.build_options() }).unwrap();
    for index in 0..4 {
        client.with_entry_node(get_bank(index)).get_status().await.unwrap();
    }
    let state = cluster.lock_state();
    let authenticated =
        state.frames.iter().filter(|(_, frame)| matches!(frame, ClientFrame::Authenticate { .. }));
    assert_eq!(authenticated.map(|(index, _)| *index).collect::<Vec<_>>(), [1]);
}

#[tokio::test]
async fn changed_address_is_followed_and_kept() {
    let cluster = MockCluster::start(4).await;
    let mut genesis = meridel_types::Genesis::clone(&cluster.consortium.genesis);
    for (member, endpoint) in std::iter::zip(&mut genesis.members, &cluster.endpoints) {
        member.addresses.stream = endpoint.stream.clone();
    }
    let mut consortium = cluster.consortium.clone();
    (consortium.chain_id, consortium.genesis) = (genesis.compute_chain_id(), Arc::new(genesis));
    cluster.lock_state().ledger = crate::mock_ledger::MockLedger::new(consortium.clone());
    let directory = tempfile::tempdir().unwrap();
    let open_client = || {
        let verifier = Verifier::new(Arc::clone(&consortium.genesis), Some(directory.path())).unwrap();
        Client::new(ClientOptions::new(verifier, get_bank(2))).unwrap()
    };
    let client = open_client();
    assert_eq!(client.list_nodes(), [2, 3, 0, 1].map(|index| cluster.endpoints[index].clone()));

    let stream = cluster.start_listener(2).await;
    let addresses = Addresses { stream: stream.clone(), ..consortium.genesis.members[2].addresses.clone() };
    cluster.lock_state().ledger.pass_motion(MotionAction::ChangeAddresses { bank: get_bank(2), addresses });
    client.get_status().await.unwrap();
    wait_until(|| client.list_nodes()[0].stream == stream).await;
    assert_eq!(open_client().list_nodes()[0].stream, stream);
}

/// Forwards to `target`. Once `generation` changes, the earlier connections discard all data.
async fn start_dropping_proxy(target: String, generation: watch::Receiver<u32>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let (mut server, mut generation) =
                (TcpStream::connect(&target).await.unwrap(), generation.clone());
            generation.mark_unchanged();
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = generation.changed() => drop(io::copy(&mut client, &mut io::sink()).await),
                    _ = io::copy_bidirectional(&mut client, &mut server) => {}
                }
            });
        }
    });
    address
}

#[tokio::test]
async fn connection_that_a_proxy_dropped_silently_is_replaced() {
    let cluster = MockCluster::start(4).await;
    let generation = watch::Sender::new(0);
    let stream = start_dropping_proxy(cluster.endpoints[0].stream.clone(), generation.subscribe()).await;
    let nodes = vec![NodeEndpoint { bank: get_bank(0), stream }];
    let client = Client::new(ClientOptions { nodes, ..cluster.build_options() }).unwrap();
    client.submit_batch(&cluster.sign_batch("before")).await.unwrap();
    generation.send_replace(1);
    assert_eq!(client.submit_batch(&cluster.sign_batch("after")).await.unwrap().position, 1);
}
