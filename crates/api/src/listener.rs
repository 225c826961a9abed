//! A TCP listener whose connections are bounded by a [`ConnectionTable`].

use std::{io::Write, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::Context;
use meridel_tls as tls;
use meridel_types::{Error, ErrorCode, PublicKey};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};
use tokio_rustls::TlsAcceptor;

use crate::connection_table::{ConnectionPermit, ConnectionTable};

const BACKLOG: i32 = 1024;
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);
const MAX_DISCARDED_BYTES: u64 = 128 << 20;
pub(crate) const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) trait Transport: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Transport for T {}

pub(crate) struct Listener {
    socket: TcpListener,
    is_tls: bool,
    table: Arc<ConnectionTable>,
}

pub(crate) fn build_connection_limit_error() -> Error {
    ErrorCode::Overloaded.with("too many connections are already open")
}

impl Listener {
    /// Registers the socket with the current runtime.
    pub(crate) fn bind(
        address: SocketAddr,
        is_tls: bool,
        table: Arc<ConnectionTable>,
    ) -> anyhow::Result<Self> {
        let bind_socket = || {
            let socket =
                socket2::Socket::new(socket2::Domain::for_address(address), socket2::Type::STREAM, None)?;
            socket.set_reuse_address(true)?;
            if address.is_ipv6() {
                // `[::]` then includes IPv4, whatever the host's default.
                socket.set_only_v6(false)?;
            }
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
            table,
        })
    }

    pub(crate) fn get_address(&self) -> std::io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Returns the next connection within the limits. The others are closed at once, on a plain
    /// listener after the bytes of `encode_refusal`.
    pub(crate) async fn accept(
        &self,
        encode_refusal: fn(Error) -> Vec<u8>,
    ) -> (TcpStream, Arc<ConnectionPermit>) {
        loop {
            // A flood of connections must leave the thread to its other tasks.
            tokio::task::yield_now().await;
            match self.socket.accept().await {
                Ok((socket, remote)) => match self.table.add_connection(remote.ip(), self.is_tls).await {
                    Some(permit) => return (socket, Arc::new(permit)),
                    None if self.is_tls => {
                        tracing::debug!(%remote, "refused a connection: too many are open")
                    }
                    None => {
                        let refusal = encode_refusal(build_connection_limit_error());
                        let _ = socket.into_std().and_then(|mut socket| socket.write(&refusal));
                    }
                },
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an API connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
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
