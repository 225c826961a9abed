//! Clients whose only node replaces its transport key, or whose bank replaces its access key.

use std::{path::Path, sync::Arc};

use meridel_client::{Client, ClientConfig, NodeEndpoint, Verifier};
use meridel_keystore::KeyFile;
use meridel_tls as tls;
use meridel_types::{testing::derive_secrets, *};
use tokio::{net::TcpListener, sync::watch};

use crate::{
    mock_ledger::MockLedger,
    mock_node::{MockCluster, get_bank},
};

/// Node 0 behind TLS, and a bank whose `[[nodes]]` lists nothing else.
struct Site {
    cluster: MockCluster,
    directory: tempfile::TempDir,
    stream: String,
    /// The node's transport key, and the access key that it accepts. A change closes its connections.
    node_secrets: watch::Sender<MemberSecrets>,
}

fn derive_new_secrets() -> MemberSecrets {
    derive_secrets(0, 1, SignatureScheme::Ed25519)
}

fn replace_access_key(directory: &Path) -> SecretKey {
    let key = KeyFile::generate(get_bank(0), KeyRole::Access, SignatureScheme::Ed25519);
    key.write(&directory.join("new.key")).unwrap();
    std::fs::rename(directory.join("new.key"), directory.join("access.key")).unwrap();
    key.to_secret_key()
}

impl Site {
    /// Without `can_reach_members`, the addresses in genesis refuse connections, as behind a firewall.
    async fn start(can_reach_members: bool) -> Self {
        let mut cluster = MockCluster::start(4).await;
        let unused_socket = tokio::net::TcpSocket::new_v4().unwrap();
        unused_socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let mut genesis = Genesis::clone(&cluster.consortium.genesis);
        let directory = tempfile::tempdir().unwrap();
        let access_key = replace_access_key(directory.path());
        let build_secrets = |index: usize| {
            let access_key = access_key.clone();
            watch::Sender::new(MemberSecrets { access_key, ..cluster.consortium.secrets[index].clone() })
        };
        let node_secrets = build_secrets(0);
        let stream = start_tls_node(&cluster, 0, node_secrets.clone()).await;
        for (index, member) in genesis.members.iter_mut().enumerate() {
            member.addresses.stream = unused_socket.local_addr().unwrap().to_string();
            if can_reach_members && index > 0 {
                member.addresses.stream = start_tls_node(&cluster, index, build_secrets(index)).await;
            }
        }
        // The port stays reserved until the test ends.
        tokio::spawn(async move { (std::future::pending::<()>().await, unused_socket) });
        cluster.consortium.chain_id = genesis.compute_chain_id();
        cluster.consortium.genesis = Arc::new(genesis);
        cluster.lock_state().ledger = MockLedger::new(cluster.consortium.clone());
        Self { cluster, directory, stream, node_secrets }
    }

    fn open_verifier(&self) -> Arc<Verifier> {
        Verifier::new(Arc::clone(&self.cluster.consortium.genesis), Some(self.directory.path())).unwrap()
    }

    fn open_client(&self, verifier: Arc<Verifier>) -> Client {
        let path = self.directory.path().join("client.toml");
        let text =
            "genesis = 'unused'\nbank = 'B001ZZT0'\naccess_key = 'access.key'\nprotect_loopback = true";
        std::fs::write(&path, text).unwrap();
        let nodes = vec![NodeEndpoint { bank: get_bank(0), stream: self.stream.clone() }];
        let config = ClientConfig { nodes, ..ClientConfig::read(&path).unwrap() };
        Client::new(config.load_options(verifier).unwrap()).unwrap()
    }

    /// Reads the member list through the plain listeners, which need no key.
    async fn read_members(&self, verifier: Arc<Verifier>) {
        let options = meridel_client::ClientOptions { verifier, ..self.cluster.build_options() };
        Client::new(options).unwrap().get_members().await.unwrap();
    }

    fn approve_rotation(&self) -> SignedMotion {
        let (bank, role) = (get_bank(0), KeyRole::Transport);
        let key = ProvenKey::new(bank, role, &derive_new_secrets().transport_key);
        self.cluster.consortium.approve_motion(MotionAction::ReplaceKey { bank, role, key }, u128::MAX)
    }

    fn restart_node_with_new_key(&self) {
        self.node_secrets.send_modify(|secrets| secrets.transport_key = derive_new_secrets().transport_key);
    }

    fn rotate_transport_key(&self) {
        let item = Item::Motion(Box::new(self.approve_rotation()));
        self.cluster.lock_state().ledger.submit_item(&item).unwrap();
        self.restart_node_with_new_key();
    }
}

async fn start_tls_node(
    cluster: &MockCluster,
    index: usize,
    secrets: watch::Sender<MemberSecrets>,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, cluster) = (listener.local_addr().unwrap().to_string(), cluster.clone());
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let (cluster, mut changes) = (cluster.clone(), secrets.subscribe());
            let MemberSecrets { transport_key, access_key, .. } = changes.borrow().clone();
            let config = tls::build_server_config(
                &tls::Identity::new(&transport_key),
                tls::ClientAuthentication::Required,
            );
            tokio::spawn(async move {
                if let Ok(stream) = tokio_rustls::TlsAcceptor::from(Arc::new(config)).accept(socket).await
                    && tls::get_peer_key(stream.get_ref().1) == Some(access_key.get_public_key())
                {
                    tokio::select! {
                        biased;
                        _ = changes.changed() => {}
                        _ = cluster.serve_stream(index, stream) => {}
                    }
                }
            });
        }
    });
    address
}

#[tokio::test]
async fn idle_client_uses_the_member_list_of_another_client_or_process() {
    for is_same_process in [true, false] {
        let site = Site::start(false).await;
        let verifier = site.open_verifier();
        let idle_client = site.open_client(Arc::clone(&verifier));
        idle_client.get_status().await.unwrap();
        site.rotate_transport_key();
        site.read_members(if is_same_process { verifier } else { site.open_verifier() }).await;
        assert_eq!(idle_client.get_status().await.unwrap().epoch, 1);
    }
}

#[tokio::test]
async fn new_key_of_the_only_node_is_read_from_the_other_members() {
    let site = Site::start(true).await;
    site.rotate_transport_key();
    assert_eq!(site.open_client(site.open_verifier()).get_status().await.unwrap().epoch, 1);
}

#[tokio::test]
async fn new_key_of_the_only_node_is_taken_from_the_entry_of_its_motion() {
    for is_submitter in [true, false] {
        let site = Site::start(false).await;
        let client = site.open_client(site.open_verifier());
        if is_submitter {
            client.submit_motion(&site.approve_rotation()).await.unwrap();
        } else {
            site.cluster.build_client().submit_motion(&site.approve_rotation()).await.unwrap();
            client.poll_history(0).await.unwrap();
        }
        site.restart_node_with_new_key();
        assert_eq!(site.open_client(site.open_verifier()).get_status().await.unwrap().epoch, 1);
    }
}

#[tokio::test]
async fn member_list_with_a_damaged_epoch_is_replaced() {
    let site = Site::start(false).await;
    let action = MotionAction::ChangeAddresses {
        bank: get_bank(3),
        addresses: site.cluster.consortium.genesis.members[2].addresses.clone(),
    };
    site.cluster.lock_state().ledger.pass_motion(action);
    site.read_members(site.open_verifier()).await;
    let path = site.open_verifier().get_directory().unwrap().join("members.bin");
    let mut bytes = std::fs::read(&path).unwrap();
    // The epoch follows the version and the chain id.
    bytes[1 + 32 + 2] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    site.rotate_transport_key();
    site.read_members(site.open_verifier()).await;
    assert_eq!(site.open_client(site.open_verifier()).get_status().await.unwrap().epoch, 2);
}

#[tokio::test]
async fn transport_key_error_names_the_member_list() {
    let site = Site::start(false).await;
    site.cluster.lock_state().ledger.submit_item(&Item::Motion(Box::new(site.approve_rotation()))).unwrap();
    // The stored list now has a key that the node lacks, like the list of another chain.
    site.read_members(site.open_verifier()).await;
    let path = site.open_verifier().get_directory().unwrap().join("members.bin");
    let error = site.open_client(site.open_verifier()).get_node_status().await.unwrap_err();
    assert!(error.to_string().contains(path.to_str().unwrap()), "{error}");
}

#[tokio::test]
async fn member_list_is_used_unless_it_names_another_chain() {
    let site = Site::start(false).await;
    site.cluster.lock_state().ledger.submit_item(&Item::Motion(Box::new(site.approve_rotation()))).unwrap();
    site.read_members(site.open_verifier()).await;
    let path = site.open_verifier().get_directory().unwrap().join("members.bin");
    let list = site.open_verifier().get_member_list();
    assert_eq!(std::fs::read(&path).unwrap(), encode(&(2u8, site.open_verifier().get_chain_id(), &*list)));
    std::fs::write(&path, encode(&(1u8, &*list))).unwrap();
    assert_eq!(site.open_verifier().get_member_list(), list);
    std::fs::write(&path, encode(&(2u8, Hash::ZERO, &*list))).unwrap();
    let get_key = |list: &meridel_client::MemberList| list.members[0].member.transport_key.key;
    let genesis_key = site.cluster.consortium.genesis.members[0].transport_key.key;
    assert_ne!(get_key(&list), genesis_key);
    assert_eq!(get_key(&site.open_verifier().get_member_list()), genesis_key);
}

#[tokio::test]
async fn replaced_access_key_file_needs_no_restart() {
    let site = Site::start(false).await;
    let client = site.open_client(site.open_verifier());
    client.get_status().await.unwrap();
    let access_key = replace_access_key(site.directory.path());
    site.node_secrets.send_modify(|secrets| secrets.access_key = access_key);
    client.get_status().await.unwrap();
}
