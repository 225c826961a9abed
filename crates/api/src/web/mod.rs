//! The HTTP server that the node and the gateway share: connection limits, timeouts, TLS, JSON
//! errors and the guards against requests that a web page makes in a user's browser.

mod body;
mod browser;
mod certificate;
mod error;

use std::{convert::Infallible, net::SocketAddr, sync::Arc, time::Duration};

use axum::{
    Router,
    http::{HeaderMap, header::AUTHORIZATION},
    response::{IntoResponse, Response},
};
use hyper::service::{Service, service_fn};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use meridel_types::{Error, PublicKey};
pub use rustls::ServerConfig;
use tokio::{net::TcpStream, sync::watch, task::JoinSet, time::Instant};
use tokio_io_timeout::TimeoutStream;
use tokio_rustls::TlsAcceptor;

pub use self::{body::*, certificate::*, error::*};
pub use crate::access::TokenDigest;
use crate::{
    Limits,
    budget::{Budgets, PacedTransport},
    connection_table::{ConnectionPermit, ConnectionTable},
    listener::{Listener, build_connection_limit_error, open_transport, wait_for_client_close},
};

/// Bounds the request line and the headers.
const MAX_BUFFER_BYTES: usize = 64 << 10;

/// The connection of a request, available as a request extension.
#[derive(Clone, Debug)]
pub struct ConnectionInfo {
    pub is_tls: bool,
    /// The key whose possession the client proved in the TLS handshake.
    pub client_key: Option<PublicKey>,
    limits: Limits,
    pub(crate) permit: Arc<ConnectionPermit>,
}

impl ConnectionInfo {
    /// Counts the connection as one of the listener's own bank, to which anonymous ones give way.
    pub fn assign_to_own_bank(&self) -> Result<(), Error> {
        self.permit.assign_client(None).then_some(()).ok_or_else(build_connection_limit_error)
    }
}

/// An HTTP/1.1 listener.
pub struct HttpServer {
    listener: Listener,
    tls: TlsSlot,
    limits: Limits,
    /// Until the head of the next request is complete.
    idle_timeout: Duration,
}

/// The TLS configuration that a server uses for new connections.
#[derive(Clone, Debug)]
pub struct TlsSlot(watch::Sender<Option<Arc<ServerConfig>>>);

impl TlsSlot {
    /// Fails if the listener would change between plain HTTP and TLS.
    pub fn replace_config(&self, tls: Option<ServerConfig>) -> anyhow::Result<()> {
        anyhow::ensure!(tls.is_some() == self.0.borrow().is_some(), "turning TLS on or off needs a restart");
        self.0.send_replace(tls.map(Arc::new));
        Ok(())
    }
}

impl HttpServer {
    /// Binds `address` in the current runtime, and refuses plain HTTP off loopback.
    pub fn bind(address: SocketAddr, tls: Option<ServerConfig>, limits: Limits) -> anyhow::Result<Self> {
        Self::bind_with_budgets(address, tls, limits, None)
    }

    pub(crate) fn bind_with_budgets(
        address: SocketAddr,
        tls: Option<ServerConfig>,
        limits: Limits,
        budgets: Option<Arc<Budgets>>,
    ) -> anyhow::Result<Self> {
        limits.validate()?;
        anyhow::ensure!(
            tls.is_some() || address.ip().is_loopback(),
            "{address} is not on loopback, so it needs TLS"
        );
        let listener = Listener::bind(address, tls.is_some(), ConnectionTable::new(limits, budgets))?;
        Ok(Self {
            listener,
            tls: TlsSlot(watch::Sender::new(tls.map(Arc::new))),
            limits,
            idle_timeout: limits.get_transfer_timeout(),
        })
    }

    #[must_use]
    pub fn with_idle_timeout(self, idle_timeout: Duration) -> Self {
        Self { idle_timeout, ..self }
    }

    pub fn get_tls_slot(&self) -> TlsSlot {
        self.tls.clone()
    }

    pub fn get_address(&self) -> std::io::Result<SocketAddr> {
        self.listener.get_address()
    }

    /// Serves `router` until the future is dropped, which closes every connection.
    pub async fn serve(self, router: Router) {
        // Builds each handler's service now instead of at every request.
        let router = router.with_state(());
        let mut connections = JoinSet::new();
        loop {
            let (socket, permit) = self.listener.accept(error::encode_refusal).await;
            while connections.try_join_next().is_some() {}
            let acceptor = self.tls.0.borrow().clone().map(TlsAcceptor::from);
            let connection = serve_connection(
                socket,
                Arc::clone(&permit),
                acceptor,
                self.limits,
                self.idle_timeout,
                router.clone(),
            );
            connections.spawn(async move { permit.run_until_eviction(connection).await });
        }
    }
}

async fn serve_connection(
    socket: TcpStream,
    permit: Arc<ConnectionPermit>,
    acceptor: Option<TlsAcceptor>,
    limits: Limits,
    idle_timeout: Duration,
    router: Router,
) -> Option<()> {
    let is_tls = acceptor.is_some();
    let (transport, client_key) = open_transport(socket, acceptor, limits.get_handshake_timeout()).await?;
    let mut transport = TimeoutStream::new(PacedTransport::new(transport, Arc::clone(&permit)));
    transport.set_write_timeout(Some(limits.get_transfer_timeout()));
    let info = ConnectionInfo { is_tls, client_key, limits, permit };
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |request| {
        let (router, info) = (router.clone(), info.clone());
        async move { Ok::<_, Infallible>(serve_request(&router, &info, request).await) }
    });
    let parts = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(idle_timeout)
        .max_buf_size(MAX_BUFFER_BYTES)
        .serve_connection(TokioIo::new(Box::pin(transport)), service)
        .without_shutdown()
        .await
        .ok()?;
    let close = wait_for_client_close(parts.io.into_inner());
    tokio::time::timeout(limits.get_handshake_timeout(), close).await.ok()?.ok()
}

/// The steps around every handler. As layers of the router, each would cost several allocations.
async fn serve_request(
    router: &TowerToHyperService<Router>,
    connection: &ConnectionInfo,
    mut request: hyper::Request<hyper::body::Incoming>,
) -> Response {
    connection.permit.set_idle_since(None);
    let (method, uri) = (request.method().clone(), request.uri().clone());
    let result = async {
        browser::refuse_foreign_pages(connection, &request)?;
        error::refuse_invalid_query(&method, &uri)?;
        request.extensions_mut().insert(connection.clone());
        let Ok(response) = router.call(request).await;
        body::reserve_response(connection, &method, response).await
    };
    let mut response = error::convert_error_to_json(&method, &uri, result.await.into_response()).await;
    browser::add_security_headers(&mut response);
    connection.permit.set_idle_since(Some(Instant::now()));
    response
}

/// Returns the token of an `Authorization: Bearer` header.
pub fn find_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}
