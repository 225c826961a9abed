//! The thread that accepts, dials and runs handshakes.

use std::{
    cmp::Reverse,
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    thread::{self, JoinHandle},
    time::Duration,
};

use foldhash::HashMap;
use meridel_replica::Channel;
use meridel_tls::{self as tls, ClientAuthentication, Identity};
use meridel_types::{Hash, PublicKey};
use parking_lot::RwLock;
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream, lookup_host},
    runtime,
    sync::{mpsc, oneshot},
    task::{AbortHandle, JoinSet},
    time::{Instant, sleep, sleep_until, timeout},
};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tracing::{debug, warn};

use crate::{
    NetworkConfig,
    handshake::{MAX_HEARTBEAT_INTERVAL_S, Outcome, Preamble, exchange_preambles},
    link::{CHANNELS, Link},
};

const LISTEN_BACKLOG: u32 = 4096;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Incoming handshakes in progress, beyond two for each peer.
pub(crate) const SPARE_HANDSHAKE_COUNT: usize = 128;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// Peers that start together refuse each other briefly, which is not worth a warning.
const SILENT_FAILURE_COUNT: u32 = 6;
const OUTCOME_CAPACITY: usize = 256;
/// The heartbeat interval grows by a second for this many peers, which caps the heartbeat rate.
const PEERS_PER_HEARTBEAT_SECOND: usize = 100;
/// Timeouts and retry delays grow by their base value for this many peers, because a node that starts
/// or falls behind has handshakes with all of them at once.
const PEERS_PER_TIMEOUT: usize = 250;

struct Shared {
    chain_id: Hash,
    identity: Identity,
    acceptor: TlsAcceptor,
    link_timeout_ms: u32,
    connect_timeout: Duration,
    links: RwLock<HashMap<PublicKey, Arc<Link>>>,
    outcomes: mpsc::Sender<Outcome>,
}

/// Dropping it closes the listener and ends the thread.
pub(crate) struct Connector {
    pub local_address: SocketAddr,
    shared: Arc<Shared>,
    runtime: runtime::Handle,
    thread: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Connector {
    pub(crate) fn start(
        config: &NetworkConfig,
        chain_id: Hash,
        identity: Identity,
    ) -> io::Result<(Self, mpsc::Receiver<Outcome>)> {
        let listener = bind_listener(config.listen)?.into_std()?;
        let local_address = listener.local_addr()?;
        let (outcomes, receiver) = mpsc::channel(OUTCOME_CAPACITY);
        let shared = Arc::new(Shared {
            chain_id,
            acceptor: Arc::new(tls::build_server_config(&identity, ClientAuthentication::Required)).into(),
            identity,
            link_timeout_ms: config.link_timeout_ms.get(),
            connect_timeout: config.get_connect_timeout(),
            links: RwLock::default(),
            outcomes,
        });
        // The blocking threads resolve host names.
        let runtime = runtime::Builder::new_current_thread().enable_all().max_blocking_threads(32).build()?;
        let handle = runtime.handle().clone();
        let listener = {
            let _context = handle.enter();
            TcpListener::from_std(listener)?
        };
        handle.spawn(Arc::clone(&shared).accept_connections(listener));
        let (stop_sender, stop_receiver) = oneshot::channel();
        let thread = thread::Builder::new().name("connector".into()).spawn(move || {
            let _ = runtime.block_on(stop_receiver);
            // A name lookup in progress must not delay the exit.
            runtime.shutdown_background();
        })?;
        Ok((Self { local_address, shared, runtime: handle, thread: Some((stop_sender, thread)) }, receiver))
    }

    /// Replaces the peers that may connect.
    pub(crate) fn set_links<'a>(&self, links: impl Iterator<Item = &'a Arc<Link>>) {
        *self.shared.links.write() = links.map(|link| (link.transport_key, Arc::clone(link))).collect();
    }

    /// Keeps both channels of `link` connected until the result is dropped.
    pub(crate) fn start_dialers(&self, link: &Arc<Link>) -> JoinSet<()> {
        let mut dialers = JoinSet::new();
        for channel in CHANNELS {
            dialers.spawn_on(
                Arc::clone(&self.shared).maintain_channel(Arc::clone(link), channel),
                &self.runtime,
            );
        }
        dialers
    }
}

impl Drop for Connector {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.thread.take() {
            drop(stop_sender);
            let _ = thread.join();
        }
    }
}

fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    if address.is_ipv6() {
        // `[::]` then includes IPv4, whatever the host's default.
        rustix::net::sockopt::set_ipv6_v6only(&socket, false)?;
    }
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// The incoming handshakes in progress, oldest first, with their source addresses.
#[derive(Default)]
struct PendingHandshakes(Vec<(IpAddr, AbortHandle)>);

impl PendingHandshakes {
    /// Aborts the oldest handshake of the source with the most, so that a flood evicts only itself.
    fn make_room(&mut self, max_count: usize) {
        self.0.retain(|(_, handshake)| !handshake.is_finished());
        if self.0.len() < max_count {
            return;
        }
        let mut counts = HashMap::<IpAddr, usize>::default();
        self.0.iter().for_each(|(source, _)| *counts.entry(*source).or_default() += 1);
        if let Some(index) = (0..self.0.len()).min_by_key(|&index| Reverse(counts[&self.0[index].0])) {
            self.0.remove(index).1.abort();
        }
    }
}

impl Shared {
    async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        let mut handshakes = PendingHandshakes::default();
        loop {
            let (socket, address) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    warn!(%error, "cannot accept a peer connection");
                    sleep(MAX_RETRY_DELAY).await;
                    continue;
                }
            };
            handshakes.make_room(CHANNELS.len() * self.links.read().len() + SPARE_HANDSHAKE_COUNT);
            let shared = Arc::clone(&self);
            let handshake = tokio::spawn(async move {
                if let Err(error) = shared.run_handshake(shared.answer_peer(socket)).await {
                    debug!(%address, %error, "refused a peer connection");
                }
            });
            handshakes.0.push((address.ip(), handshake.abort_handle()));
        }
    }

    async fn answer_peer(&self, socket: TcpStream) -> io::Result<Outcome> {
        self.configure_socket(&socket)?;
        let stream = self.acceptor.accept(socket).await?;
        let key = tls::get_peer_key(stream.get_ref().1).ok_or(io::ErrorKind::PermissionDenied)?;
        let link = self.links.read().get(&key).cloned();
        let link = link.ok_or_else(|| io::Error::other(format!("transport key {key} belongs to no peer")))?;
        exchange_preambles(stream.into(), &link, None, self.build_preamble()).await
    }

    async fn maintain_channel(self: Arc<Self>, link: Arc<Link>, channel: Channel) {
        loop {
            // Boxed, so that a connected channel does not keep the memory of a handshake.
            Box::pin(self.connect_channel(&link, channel)).await;
            link.wait_for_state(channel, false).await;
            // The arbiter goes first, which usually saves a duplicate handshake.
            sleep(if link.is_arbiter { MIN_RETRY_DELAY } else { 3 * MIN_RETRY_DELAY }).await;
        }
    }

    /// Returns once the channel is connected, by either side.
    async fn connect_channel(&self, link: &Arc<Link>, channel: Channel) {
        let (mut retry_delay, mut attempt_count, mut last_warning) = (MIN_RETRY_DELAY, 0_u32, String::new());
        while !link.is_connected(channel) {
            let next_attempt = Instant::now()
                + (self.get_timeout_factor() * retry_delay).mul_f64(rand::random_range(0.75..1.0));
            let address = link.address.lock().clone();
            let result = self.run_handshake(self.dial_peer(link, channel, &address, attempt_count)).await;
            if link.is_connected(channel) {
                return;
            }
            attempt_count = attempt_count.saturating_add(1);
            if let Err(error) = result
                && attempt_count > SILENT_FAILURE_COUNT
                && error.to_string() != last_warning
            {
                warn!(peer = %link.bank, address, %error, "cannot connect to a peer");
                last_warning = error.to_string();
            }
            if channel == Channel::Payload && !link.is_connected(Channel::Control) {
                // One channel is enough to find out when an unreachable peer returns.
                link.wait_for_state(Channel::Control, true).await;
                retry_delay = MIN_RETRY_DELAY;
            } else {
                sleep_until(next_attempt).await;
                retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
            }
        }
    }

    async fn dial_peer(
        &self,
        link: &Arc<Link>,
        channel: Channel,
        address: &str,
        attempt: u32,
    ) -> io::Result<Outcome> {
        // Attempts rotate through the host's addresses, so that one without an answer blocks no other.
        let mut candidates: Vec<SocketAddr> = lookup_host(address).await?.collect();
        // A resolver that rotates its answers too could otherwise yield one address every time.
        candidates.sort_unstable();
        let index = (attempt as usize).checked_rem(candidates.len()).ok_or(io::ErrorKind::NotFound)?;
        let limit = self.get_timeout_factor() * self.connect_timeout;
        let socket = timeout(limit, TcpStream::connect(candidates[index]))
            .await
            .map_err(|_| io::Error::other(format!("no TCP answer within {limit:?}")))??;
        self.configure_socket(&socket)?;
        let config = tls::build_client_config(Some(&self.identity), link.transport_key);
        let stream = TlsConnector::from(Arc::new(config)).connect(tls::get_server_name(), socket).await?;
        exchange_preambles(stream.into(), link, Some(channel), self.build_preamble()).await
    }

    async fn run_handshake(&self, handshake: impl Future<Output = io::Result<Outcome>>) -> io::Result<()> {
        let limit = self.get_timeout_factor() * (self.connect_timeout + HANDSHAKE_TIMEOUT);
        let outcome = timeout(limit, handshake)
            .await
            .map_err(|_| io::Error::other(format!("no handshake within {limit:?}")))??;
        self.outcomes.send(outcome).await.map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    fn configure_socket(&self, socket: &TcpStream) -> io::Result<()> {
        socket.set_nodelay(true)?;
        // This also ends a connection whose peer has stopped reading (tcp(7)).
        let timeout_ms = self.link_timeout_ms.saturating_mul(self.get_timeout_factor());
        Ok(rustix::net::sockopt::set_tcp_user_timeout(socket, timeout_ms)?)
    }

    fn get_timeout_factor(&self) -> u32 {
        self.links.read().len().div_ceil(PEERS_PER_TIMEOUT).max(1) as u32
    }

    fn build_preamble(&self) -> Preamble {
        let interval_s = self.links.read().len().div_ceil(PEERS_PER_HEARTBEAT_SECOND);
        Preamble::new(self.chain_id, interval_s.min(MAX_HEARTBEAT_INTERVAL_S.into()) as u8)
    }
}
