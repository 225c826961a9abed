//! A TCP listener that bounds its connections, in total and for each remote address.

use std::{
    collections::HashMap,
    io::Write,
    net::{IpAddr, SocketAddr},
    sync::{Arc, Weak},
    time::Duration,
};

use anyhow::Context;
use meridel_network::tls;
use meridel_types::{Error, ErrorCode, PublicKey};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore},
};
use tokio_rustls::TlsAcceptor;

use crate::{
    Limits,
    memory::{MemoryPool, Quota},
};

const BACKLOG: i32 = 1024;
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);
const MAX_DISCARDED_BYTES: u64 = 128 << 20;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) trait Transport: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Transport for T {}

/// What all connections from one remote address share.
struct Client {
    connection_permits: Arc<Semaphore>,
    quota: Arc<Quota>,
}

/// Counts one connection against the limits until it is dropped.
pub(crate) struct ConnectionPermit {
    client: Arc<Client>,
    _permits: [OwnedSemaphorePermit; 2],
}

impl ConnectionPermit {
    pub(crate) fn get_quota(&self) -> Arc<Quota> {
        Arc::clone(&self.client.quota)
    }
}

pub(crate) struct Listener {
    socket: TcpListener,
    is_tls: bool,
    limits: Limits,
    connection_permits: Arc<Semaphore>,
    pool: Arc<MemoryPool>,
    clients: HashMap<IpAddr, Weak<Client>>,
}

impl Listener {
    /// Registers the socket with the current runtime.
    pub(crate) fn bind(address: SocketAddr, is_tls: bool, limits: Limits) -> anyhow::Result<Self> {
        let bind_socket = || {
            let socket =
                socket2::Socket::new(socket2::Domain::for_address(address), socket2::Type::STREAM, None)?;
            socket.set_reuse_address(true)?;
            socket.set_nonblocking(true)?;
            // Accepted sockets inherit both options.
            socket.set_tcp_nodelay(true)?;
            socket.set_tcp_keepalive(&socket2::TcpKeepalive::new().with_time(KEEPALIVE_TIME))?;
            socket.bind(&address.into())?;
            socket.listen(BACKLOG)?;
            TcpListener::from_std(socket.into())
        };
        Ok(Self {
            socket: bind_socket().with_context(|| format!("cannot listen on {address}"))?,
            is_tls,
            limits,
            connection_permits: Arc::new(Semaphore::new(limits.max_connections)),
            pool: MemoryPool::new(limits.max_total_bytes),
            clients: HashMap::new(),
        })
    }

    pub(crate) fn get_address(&self) -> std::io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Returns the next connection within the limits. The others are closed at once, on a plain
    /// listener after the bytes of `encode_refusal`.
    pub(crate) async fn accept(
        &mut self,
        encode_refusal: fn(Error) -> Vec<u8>,
    ) -> (TcpStream, ConnectionPermit) {
        loop {
            match self.socket.accept().await {
                Ok((socket, remote)) => match self.acquire_permit(remote.ip()) {
                    Some(permit) => return (socket, permit),
                    None if self.is_tls => {
                        tracing::debug!(%remote, "refused a connection: too many are open")
                    }
                    None => {
                        let limit = self.limits.max_connections;
                        let error =
                            ErrorCode::Overloaded.with(format!("{limit} connections are already open"));
                        let _ = socket.into_std().and_then(|mut socket| socket.write(&encode_refusal(error)));
                    }
                },
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an API connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    fn acquire_permit(&mut self, address: IpAddr) -> Option<ConnectionPermit> {
        let total_permit = Arc::clone(&self.connection_permits).try_acquire_owned().ok()?;
        // All clients of a plain listener share the loopback address, so each connection counts as one.
        let known_client = self.clients.get(&address).and_then(Weak::upgrade).filter(|_| self.is_tls);
        let client = known_client.unwrap_or_else(|| {
            let client = Arc::new(Client {
                connection_permits: Arc::new(Semaphore::new(self.limits.max_connections_per_address)),
                quota: Quota::new(Arc::clone(&self.pool)),
            });
            self.clients.retain(|_, client| client.strong_count() > 0);
            self.clients.insert(address, Arc::downgrade(&client));
            client
        });
        let address_permit = Arc::clone(&client.connection_permits).try_acquire_owned().ok()?;
        Some(ConnectionPermit { client, _permits: [total_permit, address_permit] })
    }
}

/// Runs the TLS handshake if there is an `acceptor`. Also returns the key that the client proved, if any.
pub(crate) async fn open_transport(
    socket: TcpStream,
    acceptor: Option<TlsAcceptor>,
    timeout: Duration,
) -> Option<(Box<dyn Transport>, Option<PublicKey>)> {
    let Some(acceptor) = acceptor else { return Some((Box::new(socket), None)) };
    let result = tokio::time::timeout(timeout, acceptor.accept(socket)).await.ok()?;
    let stream = result.inspect_err(|error| tracing::debug!(%error, "an API TLS handshake failed")).ok()?;
    let key = tls::get_peer_key(stream.get_ref().1);
    Some((Box::new(stream), key))
}

/// Ends the output and discards the input. Closing a socket with unread input would reset the
/// connection, and the client could lose the reason of its refusal.
pub(crate) async fn wait_for_client_close(mut transport: impl Transport) -> std::io::Result<()> {
    transport.shutdown().await?;
    tokio::io::copy(&mut transport.take(MAX_DISCARDED_BYTES), &mut tokio::io::sink()).await.map(drop)
}
