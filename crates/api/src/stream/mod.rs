//! The pipelined binary stream.

mod calls;
mod connection;
mod frames;

use std::{io, sync::Arc};

use meridel_types::{
    Error, ErrorCode,
    api::{ClientFrame, STREAM_PREAMBLE},
    decode,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    runtime::Handle,
    task::JoinSet,
    time::{Instant, timeout, timeout_at},
};
use tokio_rustls::TlsAcceptor;

use self::{connection::Connection, frames::encode_refusal};
use crate::{
    Shared,
    access::{Credentials, Role, TokenDigest},
    budget::PacedTransport,
    connection_table::ConnectionPermit,
    listener::{Listener, Transport, open_transport, wait_for_client_close},
    metrics::Interface,
};

/// The largest frame that a client without a role may send.
const MAX_AUTHENTICATE_BYTES: usize = 512;

#[derive(Clone)]
pub(crate) struct StreamTls {
    pub(crate) acceptor: TlsAcceptor,
    /// Handshakes run here, so that a client without credentials costs the streams' thread only an accept.
    pub(crate) handshake_runtime: Handle,
}

pub(crate) async fn serve_streams(listener: Listener, tls: Option<StreamTls>, shared: Arc<Shared>) {
    let mut connections = JoinSet::new();
    loop {
        let (socket, permit) = listener.accept(encode_refusal).await;
        while connections.try_join_next().is_some() {}
        connections.spawn(serve_stream(socket, permit, tls.clone(), Arc::clone(&shared)));
    }
}

async fn serve_stream(
    socket: TcpStream,
    permit: Arc<ConnectionPermit>,
    tls: Option<StreamTls>,
    shared: Arc<Shared>,
) -> Option<()> {
    let handshake = {
        let (acceptor, permit, shared) =
            (tls.as_ref().map(|tls| tls.acceptor.clone()), Arc::clone(&permit), Arc::clone(&shared));
        async move { permit.run_until_eviction(run_handshake(socket, acceptor, &permit, &shared)).await? }
    };
    let (transport, credentials) = match tls {
        Some(tls) => tls.handshake_runtime.spawn(handshake).await.ok()??,
        None => handshake.await?,
    };
    let _stream_count = shared.metrics.count_stream();
    let transport = Box::new(PacedTransport::new(transport, Arc::clone(&permit)));
    Connection::new(Arc::clone(&shared), transport, credentials, permit).run().await;
    Some(())
}

/// Returns an authenticated stream.
async fn run_handshake(
    socket: TcpStream,
    acceptor: Option<TlsAcceptor>,
    permit: &ConnectionPermit,
    shared: &Shared,
) -> Option<(Box<dyn Transport>, Credentials)> {
    let handshake_timeout = shared.limits.get_handshake_timeout();
    let (deadline, is_tls) = (Instant::now() + handshake_timeout, acceptor.is_some());
    let (mut transport, key) = open_transport(socket, acceptor, handshake_timeout).await?;
    let mut credentials = Credentials { is_tls, is_forwarded: false, key, token: None };
    transport.write_all(&STREAM_PREAMBLE).await.ok()?;
    transport.flush().await.ok()?;
    let result =
        timeout_at(deadline, read_handshake(&mut transport, &mut credentials, shared)).await.ok()?.ok()?;
    match result.and_then(|()| shared.authorize_connection(permit, &credentials, Role::Client)) {
        Ok(()) => Some((transport, credentials)),
        Err(error) => {
            shared.metrics.count_error(Interface::Stream, error.code);
            let close = async {
                transport.write_all(&encode_refusal(error)[STREAM_PREAMBLE.len()..]).await?;
                wait_for_client_close(transport).await
            };
            let _ = timeout(handshake_timeout, close).await;
            None
        }
    }
}

/// Reads the preamble and, from a client that has no role yet, its token.
async fn read_handshake(
    transport: &mut Box<dyn Transport>,
    credentials: &mut Credentials,
    shared: &Shared,
) -> io::Result<Result<(), Error>> {
    let mut preamble = [0; STREAM_PREAMBLE.len()];
    transport.read_exact(&mut preamble).await?;
    if let Err(error) = check_preamble(preamble) {
        return Ok(Err(error));
    }
    if shared.check_credentials(credentials, Role::Client).is_ok() {
        return Ok(Ok(()));
    }
    let length = transport.read_u32_le().await? as usize;
    if let Some(frame) = [0; MAX_AUTHENTICATE_BYTES].get_mut(..length) {
        transport.read_exact(frame).await?;
        if let Ok(ClientFrame::Authenticate { operator_token }) = decode(frame) {
            credentials.token = Some(TokenDigest::new(&operator_token));
        }
    }
    Ok(Ok(()))
}

fn check_preamble([name @ .., version]: [u8; 8]) -> Result<(), Error> {
    let [expected_name @ .., expected_version] = STREAM_PREAMBLE;
    if name != expected_name {
        return Err(ErrorCode::Malformed.with("this port serves the binary stream; the preamble is missing"));
    }
    if version != expected_version {
        let message = format!("stream version is {version}, expected {expected_version}");
        return Err(ErrorCode::UnsupportedVersion.with(message));
    }
    Ok(())
}
