//! The pipelined binary stream. It runs on the replica's thread, so that a request crosses no thread.

mod calls;
mod connection;
mod frames;

use std::{io, sync::Arc};

use meridel_types::{
    Error, ErrorCode, PublicKey,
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
    access::Role,
    listener::{ConnectionPermit, Listener, Transport, open_transport, wait_for_client_close},
    memory::Reservation,
    metrics::Interface,
};

/// The largest frame that a client without a role may send.
const MAX_AUTHENTICATE_BYTES: usize = 512;

#[derive(Clone)]
pub(crate) struct StreamTls {
    pub(crate) acceptor: TlsAcceptor,
    /// Handshakes run here, so that a client without credentials costs the replica's thread only an accept.
    pub(crate) handshake_runtime: Handle,
}

pub(crate) async fn serve_streams(mut listener: Listener, tls: Option<StreamTls>, shared: Arc<Shared>) {
    let mut connections = JoinSet::new();
    loop {
        let (socket, permit) = listener.accept(encode_refusal).await;
        while connections.try_join_next().is_some() {}
        connections.spawn(serve_stream(socket, permit, tls.clone(), Arc::clone(&shared)));
    }
}

async fn serve_stream(
    socket: TcpStream,
    permit: ConnectionPermit,
    tls: Option<StreamTls>,
    shared: Arc<Shared>,
) -> Option<()> {
    let handshake = run_handshake(socket, tls.as_ref().map(|tls| tls.acceptor.clone()), Arc::clone(&shared));
    let (transport, role, access_key) = match tls {
        Some(tls) => tls.handshake_runtime.spawn(handshake).await.ok()??,
        None => handshake.await?,
    };
    let _stream_count = shared.metrics.count_stream();
    let memory = Reservation::new(permit.get_quota(), shared.limits.max_connection_bytes);
    Connection::new(Arc::clone(&shared), transport, role, memory).run(access_key).await;
    Some(())
}

/// Returns an authenticated stream, its role, and the access key on which the role rests, if any.
async fn run_handshake(
    socket: TcpStream,
    acceptor: Option<TlsAcceptor>,
    shared: Arc<Shared>,
) -> Option<(Box<dyn Transport>, Role, Option<PublicKey>)> {
    let handshake_timeout = shared.limits.get_handshake_timeout();
    let (deadline, is_tls) = (Instant::now() + handshake_timeout, acceptor.is_some());
    let (mut transport, key) = open_transport(socket, acceptor, handshake_timeout).await?;
    let connection_role = shared.access.get_connection_role(is_tls, key);
    transport.write_all(&STREAM_PREAMBLE).await.ok()?;
    transport.flush().await.ok()?;
    match timeout_at(deadline, read_handshake(&mut transport, connection_role, &shared)).await.ok()?.ok()? {
        Ok(role) => Some((transport, role, key.filter(|_| connection_role == Role::Client))),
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
    role: Role,
    shared: &Shared,
) -> io::Result<Result<Role, Error>> {
    let mut preamble = [0; STREAM_PREAMBLE.len()];
    transport.read_exact(&mut preamble).await?;
    if let Err(error) = check_preamble(preamble) {
        return Ok(Err(error));
    }
    let Err(error) = role.require(Role::Client) else { return Ok(Ok(role)) };
    let length = transport.read_u32_le().await? as usize;
    let mut buffer = [0; MAX_AUTHENTICATE_BYTES];
    let Some(frame) = buffer.get_mut(..length) else { return Ok(Err(error)) };
    transport.read_exact(frame).await?;
    Ok(match decode(frame) {
        Ok(ClientFrame::Authenticate { operator_token }) => shared.access.check_token(&operator_token),
        _ => Err(error),
    })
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
