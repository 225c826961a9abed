//! One node as the client sees it: its connection, which is opened on demand and reopened.

use std::{
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use meridel_network::tls;
use meridel_types::{
    BankId, PublicKey, SecretKey,
    api::{Request, Response},
};
use tokio::{net::TcpStream, task::AbortHandle, time::Instant};
use tokio_rustls::TlsConnector;

use crate::{
    NodeFailure,
    connection::{Connection, Liveness},
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// The least time between two connection attempts. Requests in between fail at once.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);

/// Everything that determines a connection.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Target {
    pub bank: BankId,
    pub address: String,
    /// `None` if no verified member list names the bank. Only loopback is then reachable.
    pub transport_key: Option<PublicKey>,
    pub operator_token: Option<String>,
    pub protect_loopback: bool,
}

/// Any other host name gets TLS even if it resolves to loopback, as a machine's own name often does.
pub(crate) fn is_loopback_address(address: &str) -> bool {
    address.starts_with("localhost:")
        || address.parse::<std::net::SocketAddr>().is_ok_and(|address| address.ip().is_loopback())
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
    access_key: Option<SecretKey>,
    open: Mutex<Option<OpenConnection>>,
    was_silent: AtomicBool,
    /// Held while epoch links are fetched from this node, so that each page is fetched once.
    pub link_fetch: tokio::sync::Mutex<()>,
}

impl Node {
    pub fn new(target: Target, access_key: Option<SecretKey>) -> Arc<Self> {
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

async fn run_connection(connection: Arc<Connection>, target: Target, access_key: Option<SecretKey>) {
    let Err(error) = connect_and_run(&connection, &target, access_key.as_ref()).await;
    connection.close(format!("connection to {} failed: {error}", target.address));
}

async fn connect_and_run(
    connection: &Connection,
    target: &Target,
    access_key: Option<&SecretKey>,
) -> io::Result<std::convert::Infallible> {
    let mut socket = tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect(&target.address)).await??;
    socket.set_nodelay(true)?;
    if !target.protect_loopback
        && is_loopback_address(&target.address)
        && socket.peer_addr()?.ip().is_loopback()
    {
        let (reader, writer) = socket.split();
        return Err(connection.run(reader, writer).await);
    }
    let transport_key = target.transport_key.ok_or_else(|| {
        io::Error::other(format!("no verified member list has the transport key of {}", target.bank))
    })?;
    let access_key = access_key.ok_or_else(|| io::Error::other("access_key is required for TLS"))?;
    let config = tls::build_client_config(Some(&tls::Identity::new(access_key)), transport_key);
    let handshake = TlsConnector::from(Arc::new(config)).connect(tls::get_server_name(), socket);
    let (reader, writer) = tokio::io::split(tokio::time::timeout(CONNECT_TIMEOUT, handshake).await??);
    Err(connection.run(reader, writer).await)
}
