//! One node as the client sees it: its connection, which is opened on demand and reopened.

use std::{
    io,
    net::SocketAddr,
    path::PathBuf,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use meridel_keystore::KeyFile;
use meridel_tls as tls;
use meridel_types::{
    BankId, KeyRole, PublicKey, SecretKey,
    api::{Request, Response},
    is_loopback_address,
};
use tokio::{
    net::{TcpStream, lookup_host},
    task::AbortHandle,
    time::{Instant, timeout},
};
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::{
    NodeFailure,
    connection::{Connection, Liveness, MAX_SOCKET_BACKLOG_BYTES},
    download::{CallId, FrameProgress},
};

/// For the name lookup, TCP and TLS together.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(250);
/// The least time between two connection attempts. Requests in between fail at once.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);

/// Everything that determines a connection.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Target {
    pub bank: BankId,
    pub address: String,
    /// `None` if no verified member list names the bank. Only loopback is then reachable.
    pub transport_key: Option<PublicKey>,
    /// The stored member list, for error messages.
    pub members_path: Option<PathBuf>,
    pub operator_token: Option<String>,
    pub protect_loopback: bool,
}

/// The key that a client presents to every node.
pub(crate) struct AccessKey {
    pub bank: BankId,
    pub path: Option<PathBuf>,
    pub key: Mutex<SecretKey>,
}

impl AccessKey {
    /// Reads the file for each connection, so that a rotation needs no restart.
    fn read_key(&self) -> SecretKey {
        let file = self.path.as_ref().map(|path| KeyFile::read_with_owner(path, self.bank, KeyRole::Access));
        let mut key = self.key.lock().expect("no holder panics");
        match file {
            Some(Ok(file)) => *key = file.to_secret_key(),
            Some(Err(error)) => tracing::debug!("keeping the previous access key: {error}"),
            None => {}
        }
        key.clone()
    }
}

struct OpenConnection {
    connection: Arc<Connection>,
    task: AbortHandle,
    start_time: Instant,
}

impl Drop for OpenConnection {
    fn drop(&mut self) {
        self.task.abort();
    }
}

pub(crate) struct Node {
    pub target: Target,
    access_key: Option<Arc<AccessKey>>,
    open: Mutex<Option<OpenConnection>>,
    was_silent: AtomicBool,
    /// Held while epoch links are fetched from this node, so that each page is fetched once.
    pub link_fetch: tokio::sync::Mutex<()>,
}

impl Node {
    pub fn new(target: Target, access_key: Option<Arc<AccessKey>>) -> Arc<Self> {
        Arc::new(Self {
            target,
            access_key,
            open: Mutex::default(),
            was_silent: AtomicBool::new(false),
            link_fetch: tokio::sync::Mutex::default(),
        })
    }

    pub fn get_bank(&self) -> BankId {
        self.target.bank
    }

    /// Returns the unverified response. An error response becomes a refusal.
    pub async fn call(&self, request: &Request) -> Result<Response, NodeFailure> {
        match self.get_connection().call(request).await? {
            Response::Error(error) => Err(NodeFailure::Refusal(error)),
            response => Ok(response),
        }
    }

    /// See [`Connection::check_liveness`].
    pub fn check_liveness(&self, now: Instant, interval: Duration) -> Liveness {
        let liveness = self.get_connection().check_liveness(now, interval);
        self.was_silent.store(liveness == Liveness::Silent, Ordering::Relaxed);
        liveness
    }

    /// See [`Connection::compute_check_delay`].
    pub fn compute_check_delay(&self, now: Instant, interval: Duration) -> Duration {
        self.get_connection().compute_check_delay(now, interval)
    }

    /// See [`Connection::measure_frame`].
    pub fn measure_frame(&self, call_id: CallId, now: Instant) -> Option<FrameProgress> {
        self.open.lock().expect("no holder panics").as_ref()?.connection.measure_frame(call_id, now)
    }

    pub fn is_downloading(&self) -> bool {
        self.open
            .lock()
            .expect("no holder panics")
            .as_ref()
            .is_some_and(|open| open.connection.is_downloading())
    }

    /// See [`Connection::abandon_frame`].
    pub fn abandon_frame(&self, call_id: CallId) {
        if let Some(open) = &*self.open.lock().expect("no holder panics") {
            open.connection.abandon_frame(call_id);
        }
    }

    /// Returns the result of the last check.
    pub fn was_silent(&self) -> bool {
        self.was_silent.load(Ordering::Relaxed)
    }

    fn get_connection(&self) -> Arc<Connection> {
        let mut open = self.open.lock().expect("no holder panics");
        if let Some(OpenConnection { connection, start_time, task }) = &*open
            && (!task.is_finished() || start_time.elapsed() < RECONNECT_INTERVAL)
        {
            return Arc::clone(connection);
        }
        let connection = Connection::new(self.target.operator_token.as_deref());
        let task = tokio::spawn(run_connection(
            Arc::clone(&connection),
            self.target.clone(),
            self.access_key.clone(),
        ));
        *open = Some(OpenConnection {
            connection: Arc::clone(&connection),
            task: task.abort_handle(),
            start_time: Instant::now(),
        });
        connection
    }
}

async fn run_connection(connection: Arc<Connection>, target: Target, access_key: Option<Arc<AccessKey>>) {
    let Err(error) = connect_and_run(&connection, &target, access_key.as_ref()).await;
    connection.close(format!("connection to {} failed: {error}", target.address));
}

async fn connect_and_run(
    connection: &Connection,
    target: &Target,
    access_key: Option<&Arc<AccessKey>>,
) -> io::Result<std::convert::Infallible> {
    let stream = timeout(CONNECT_TIMEOUT, async {
        let addresses = lookup_host(&target.address).await?;
        race_addresses(addresses, |address| open_stream(address, target, access_key)).await
    });
    Err(match stream.await?? {
        Stream::Plain(mut socket) => {
            let (reader, writer) = socket.split();
            connection.run(reader, writer).await
        }
        Stream::Tls(stream) => {
            let (reader, writer) = tokio::io::split(stream);
            connection.run(reader, writer).await
        }
    })
}

enum Stream {
    Plain(TcpStream),
    Tls(Box<TlsStream<TcpStream>>),
}

async fn open_stream(
    address: SocketAddr,
    target: &Target,
    access_key: Option<&Arc<AccessKey>>,
) -> io::Result<Stream> {
    let socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    // Without this option, a large request only seems faster than it is.
    _ = socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MAX_SOCKET_BACKLOG_BYTES);
    if !target.protect_loopback && is_loopback_address(&target.address) && address.ip().is_loopback() {
        return Ok(Stream::Plain(socket));
    }
    let transport_key = target.transport_key.ok_or_else(|| {
        io::Error::other(format!("no verified member list has the transport key of {}", target.bank))
    })?;
    let identity = match access_key.cloned() {
        Some(key) => Some(tls::Identity::new(&tokio::task::spawn_blocking(move || key.read_key()).await?)),
        None if target.operator_token.is_some() => None,
        None => {
            return Err(io::Error::other("access_key is required for TLS, or a client_token of this node"));
        }
    };
    let config = tls::build_client_config(identity.as_ref(), transport_key);
    let stream = TlsConnector::from(Arc::new(config)).connect(tls::get_server_name(), socket).await;
    Ok(Stream::Tls(Box::new(stream.map_err(|error| describe_handshake_error(error, target))?)))
}

/// Names the member list if the server has another key. The file has no chain id, so a foreign one is accepted.
fn describe_handshake_error(error: io::Error, target: &Target) -> io::Error {
    match (error.get_ref().and_then(|cause| cause.downcast_ref()), &target.members_path) {
        (Some(tokio_rustls::rustls::Error::General(cause)), Some(path)) => io::Error::other(format!(
            "{cause} (the member list {} may be missing, outdated or of another chain)",
            path.display()
        )),
        _ => error,
    }
}

/// Returns the first stream that opens. The next address is tried as soon as one fails or is slow, so
/// that an address without an answer, or with another server, hides no other (RFC 8305).
async fn race_addresses<T, F: Future<Output = io::Result<T>>>(
    addresses: impl Iterator<Item = SocketAddr>,
    open: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let (mut addresses, mut attempts) = (addresses.fuse(), FuturesUnordered::new());
    let mut last_error = io::Error::other("the name has no address");
    loop {
        attempts.extend(addresses.next().map(&open));
        match timeout(NEXT_ADDRESS_DELAY, attempts.next()).await {
            Ok(Some(Ok(stream))) => return Ok(stream),
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) => return Err(last_error),
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn silent_and_failing_addresses_hide_no_later_one() {
        let open = async |address: SocketAddr| match address.port() {
            1 => std::future::pending().await,
            2 => Err(io::Error::other("another server")),
            port => Ok(port),
        };
        let race = |ports: &'static [u16]| {
            race_addresses(ports.iter().map(|&port| ([127, 0, 0, 1], port).into()), open)
        };
        assert_eq!(race(&[1, 2, 1, 3, 4]).await.unwrap(), 3);
        assert_eq!(race(&[2, 2]).await.unwrap_err().to_string(), "another server");
    }
}
