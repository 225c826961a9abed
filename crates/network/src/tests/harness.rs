use std::{
    future::poll_fn,
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    task::Poll,
    time::Duration,
};

use meridel_replica::{Channel, Fragment, Message, Progress};
use meridel_tls as tls;
use meridel_types::{
    BankId, Hash, MemberRecord, MemberSecrets, MemberStatus, SignatureScheme,
    testing::{build_test_member, derive_secrets},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream},
    time::timeout,
};
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::{Network, NetworkConfig, NetworkEvent, handshake::Preamble};

pub const CHAIN_ID: Hash = Hash([7; 32]);
pub const TIMEOUT: Duration = Duration::from_secs(40);

pub fn get_bank(index: usize) -> BankId {
    BankId::from_devnet_index(index)
}

pub fn get_secrets(index: usize, generation: u64) -> MemberSecrets {
    derive_secrets(index, generation, SignatureScheme::Ed25519)
}

pub fn build_record(secrets: &MemberSecrets, address: SocketAddr) -> MemberRecord {
    let mut member = build_test_member(secrets);
    member.addresses.peer = address.to_string();
    MemberRecord { member, status: MemberStatus::Voter }
}

pub fn build_ping(id: u64) -> Message {
    Message::Ping { id, progress: Progress::default() }
}

/// Builds a payload message of `size_bytes`, or the smallest one.
pub fn build_payload(tag: u8, size_bytes: usize) -> Message {
    let build_message =
        |bytes| Message::Fragment(Arc::new(Fragment { offset: tag.into(), is_last: true, bytes }));
    build_message(vec![tag; size_bytes.saturating_sub(build_message(Vec::new()).compute_encoded_length())])
}

/// A port that is bound but not listening, so that connections to it are refused.
pub struct ClosedPort {
    pub address: SocketAddr,
    _socket: TcpSocket,
}

impl ClosedPort {
    pub fn bind() -> Self {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        Self { address: socket.local_addr().unwrap(), _socket: socket }
    }
}

pub async fn bind_listener() -> TcpListener {
    TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap()
}

pub struct TestNode {
    pub network: Network,
    pub record: MemberRecord,
    pub messages: Vec<(BankId, Message)>,
    pub connection_events: Vec<(BankId, bool)>,
    pub discarded_bytes: usize,
}

impl TestNode {
    pub fn start(index: usize) -> Self {
        Self::start_with(&get_secrets(index, 0), NetworkConfig::default())
    }

    pub fn start_with(secrets: &MemberSecrets, config: NetworkConfig) -> Self {
        let config = NetworkConfig { listen: (Ipv4Addr::LOCALHOST, 0).into(), ..config };
        let network = Network::start(config, CHAIN_ID, secrets.bank, &secrets.transport_key).unwrap();
        let record = build_record(secrets, network.get_local_address());
        Self { network, record, messages: Vec::new(), connection_events: Vec::new(), discarded_bytes: 0 }
    }

    pub fn set_members(&mut self, members: &[MemberRecord], epoch: u64) {
        let mut events = Vec::new();
        self.network.set_members(members, epoch, &mut events);
        self.record_events(events);
    }

    pub fn is_connected(&self, index: usize) -> bool {
        self.get_connection_history(index).last() == Some(&true)
    }

    pub fn get_connection_history(&self, index: usize) -> Vec<bool> {
        let events = self.connection_events.iter().filter(|(peer, _)| *peer == get_bank(index));
        events.map(|&(_, is_connected)| is_connected).collect()
    }

    fn record_events(&mut self, events: Vec<NetworkEvent>) {
        for event in events {
            match event {
                NetworkEvent::Message { sender, message } => self.messages.push((sender, message)),
                NetworkEvent::DiscardedBytes { byte_count, .. } => self.discarded_bytes += byte_count,
                NetworkEvent::Connection { peer, is_connected } => {
                    let mut earlier_events = self.connection_events.iter().rev();
                    let was_connected =
                        earlier_events.find(|event| event.0 == peer).is_some_and(|event| event.1);
                    assert_ne!(is_connected, was_connected, "connection events of {peer} must alternate");
                    self.connection_events.push((peer, is_connected));
                }
            }
        }
    }
}

/// Drives `nodes` until `condition` holds. It is checked after every round.
pub async fn run_until(nodes: &mut [TestNode], mut condition: impl FnMut(&mut [TestNode]) -> bool) {
    let rounds = poll_fn(|context| {
        for node in nodes.iter_mut() {
            let mut events = Vec::new();
            node.network.poll_events(context, &mut events);
            node.record_events(events);
        }
        let is_done = condition(nodes);
        nodes.iter_mut().for_each(|node| node.network.flush_queues());
        if is_done { Poll::Ready(()) } else { Poll::Pending }
    });
    if timeout(TIMEOUT, rounds).await.is_err() {
        let describe = |node: &TestNode| (node.connection_events.clone(), node.network.get_counters());
        panic!("timeout; events and counters: {:?}", nodes.iter().map(describe).collect::<Vec<_>>());
    }
}

/// Drives `nodes` until `future` completes.
pub async fn run_during<T>(nodes: &mut [TestNode], future: impl Future<Output = T>) -> T {
    tokio::select! {
        output = future => output,
        () = run_until(nodes, |_| false) => unreachable!("the condition is false"),
    }
}

pub async fn start_connected_nodes(node_count: usize) -> Vec<TestNode> {
    let mut nodes: Vec<_> = (0..node_count).map(TestNode::start).collect();
    let members: Vec<_> = nodes.iter().map(|node| node.record.clone()).collect();
    nodes.iter_mut().for_each(|node| node.set_members(&members, 0));
    run_until(&mut nodes, |nodes| {
        (0..node_count)
            .all(|index| (0..node_count).all(|peer| peer == index || nodes[index].is_connected(peer)))
    })
    .await;
    nodes
}

pub type RawStream = TlsStream<TcpStream>;

/// Dials `target` with `secrets`, sends `preamble`, and returns the stream after the answer.
pub async fn dial_raw(
    target: &MemberRecord,
    secrets: &MemberSecrets,
    preamble: Preamble,
) -> io::Result<RawStream> {
    let identity = tls::Identity::new(&secrets.transport_key);
    let config = tls::build_client_config(Some(&identity), target.member.transport_key.key);
    let socket = TcpStream::connect(&target.member.addresses.peer).await?;
    socket.set_nodelay(true)?;
    let mut stream = TlsConnector::from(Arc::new(config)).connect(tls::get_server_name(), socket).await?;
    let mut bytes = meridel_types::encode(&preamble);
    stream.write_all(&bytes).await?;
    stream.flush().await?;
    stream.read_exact(&mut bytes).await?;
    Ok(stream)
}

/// Opens one channel to a `target` that is the arbiter.
pub async fn open_raw_channel(
    target: &MemberRecord,
    secrets: &MemberSecrets,
    channel: Channel,
) -> io::Result<RawStream> {
    let mut preamble = Preamble::new(CHAIN_ID, 30);
    preamble.channel_index = channel as u8;
    let mut stream = dial_raw(target, secrets, preamble).await?;
    match stream.read_u8().await? {
        1 => Ok(stream),
        _ => Err(io::ErrorKind::AlreadyExists.into()),
    }
}

/// Returns once the other side has closed or reset the stream.
pub async fn wait_for_close(stream: &mut (impl AsyncReadExt + Unpin)) {
    while stream.read(&mut [0; 1024]).await.is_ok_and(|byte_count| byte_count > 0) {}
}
