//! What follows the TLS handshake: a preamble from each side, the dialer's first, and then the
//! arbiter's verdict.
//!
//! Both sides dial, so that a restarted node reconnects at once and one correct address per pair
//! suffices. The verdict picks one connection per channel before any message is sent, so simultaneous
//! dials lose nothing.

use std::{io, sync::Arc};

use meridel_replica::{Channel, PEER_PROTOCOL_VERSION};
use meridel_types::Hash;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tokio_rustls::TlsStream;

use crate::{
    frame::build_protocol_error,
    link::{CHANNELS, Lease, Link},
};

/// The last byte is the version of the preamble and the framing.
const MAGIC: [u8; 8] = *b"MRDPEER\x01";
const VERDICT_REFUSED: u8 = 0;
const VERDICT_ACCEPTED: u8 = 1;
pub(crate) const MAX_HEARTBEAT_INTERVAL_S: u8 = 30;

#[derive(Clone, Copy, Debug, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub(crate) struct Preamble {
    magic: [u8; 8],
    pub protocol_version: u8,
    chain_id: Hash,
    pub channel_index: u8,
    /// The connection uses the longer of the two sides' intervals.
    heartbeat_interval_s: u8,
}

const PREAMBLE_BYTES: usize = 43;

impl Preamble {
    pub(crate) fn new(chain_id: Hash, heartbeat_interval_s: u8) -> Self {
        Self {
            magic: MAGIC,
            protocol_version: PEER_PROTOCOL_VERSION,
            chain_id,
            channel_index: 0,
            heartbeat_interval_s,
        }
    }

    fn check_match(&self, expected: &Self) -> io::Result<Channel> {
        let problem = if self.magic != expected.magic {
            "the peer does not use this version of the framing".into()
        } else if self.protocol_version != expected.protocol_version {
            format!(
                "the peer's protocol version is {}, expected {}",
                self.protocol_version, expected.protocol_version
            )
        } else if self.chain_id != expected.chain_id {
            format!("the peer's chain id is {}, expected {}", self.chain_id, expected.chain_id)
        } else {
            match CHANNELS.get(usize::from(self.channel_index)) {
                Some(&channel) if self.channel_index == expected.channel_index => return Ok(channel),
                _ => format!("the peer names channel {}", self.channel_index),
            }
        };
        Err(build_protocol_error(problem))
    }
}

/// An authenticated connection on its way from the connector thread to the node's thread.
#[derive(Debug)]
pub(crate) struct Established {
    pub socket: std::net::TcpStream,
    pub tls: rustls::Connection,
    pub lease: Lease,
    pub heartbeat_interval_s: u8,
}

#[derive(Debug)]
pub(crate) enum Outcome {
    Established(Box<Established>),
    /// The arbiter already has a connection for the channel, or a side is beyond its rate limit.
    Refused(Arc<Link>, Channel),
}

/// `dialed_channel` is `None` on the accepting side.
pub(crate) async fn exchange_preambles(
    mut stream: TlsStream<TcpStream>,
    link: &Arc<Link>,
    dialed_channel: Option<Channel>,
    mut own: Preamble,
) -> io::Result<Outcome> {
    if let Some(channel) = dialed_channel {
        own.channel_index = channel as u8;
        send_bytes(&mut stream, &meridel_types::encode(&own)).await?;
    }
    let mut bytes = [0; PREAMBLE_BYTES];
    stream.read_exact(&mut bytes).await.map_err(|error| {
        io::Error::other(format!("no preamble; the peer may not know this node's transport key: {error}"))
    })?;
    let theirs: Preamble = borsh::from_slice(&bytes)?;
    if dialed_channel.is_none() {
        // Sent even on a mismatch, so that the dialer can report the cause.
        own.channel_index = theirs.channel_index;
        send_bytes(&mut stream, &meridel_types::encode(&own)).await?;
    }
    let channel = theirs.check_match(&own)?;
    let Some(lease) = exchange_verdict(&mut stream, link, channel).await? else {
        return Ok(Outcome::Refused(Arc::clone(link), channel));
    };
    let (socket, tls) = split_stream(stream);
    let heartbeat_interval_s =
        own.heartbeat_interval_s.max(theirs.heartbeat_interval_s).clamp(1, MAX_HEARTBEAT_INTERVAL_S);
    Ok(Outcome::Established(Box::new(Established {
        socket: socket.into_std()?,
        tls,
        lease,
        heartbeat_interval_s,
    })))
}

async fn exchange_verdict(
    stream: &mut TlsStream<TcpStream>,
    link: &Arc<Link>,
    channel: Channel,
) -> io::Result<Option<Lease>> {
    if !link.is_arbiter {
        let is_accepted = stream.read_u8().await? == VERDICT_ACCEPTED;
        return Ok(if is_accepted { link.acquire_lease(channel) } else { None });
    }
    let lease = link.acquire_lease(channel);
    send_bytes(stream, &[if lease.is_some() { VERDICT_ACCEPTED } else { VERDICT_REFUSED }]).await?;
    Ok(lease)
}

async fn send_bytes(stream: &mut TlsStream<TcpStream>, bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}

fn split_stream(stream: TlsStream<TcpStream>) -> (TcpStream, rustls::Connection) {
    match stream {
        TlsStream::Client(stream) => {
            let (socket, tls) = stream.into_inner();
            (socket, tls.into())
        }
        TlsStream::Server(stream) => {
            let (socket, tls) = stream.into_inner();
            (socket, tls.into())
        }
    }
}
