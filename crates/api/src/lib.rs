//! The client API of a node. See docs/api.md.
//!
//! The binary stream runs on the caller's runtime, beside the replica. HTTP and TLS handshakes
//! run on a thread of their own, so that JSON and clients without credentials do not delay votes.

mod access;
mod command;
mod config;
mod http;
mod listener;
mod memory;
mod metrics;
mod stream;
pub mod web;

use std::{collections::BTreeSet, net::SocketAddr, sync::Arc};

use anyhow::Context;
pub use command::{COMMAND_CAPACITY, Command, Reply};
pub use config::*;
use meridel_network::tls::{ClientAuthentication, Identity, build_server_config};
use meridel_types::{BankId, Genesis, MemberRecord, PublicKey, SecretKey};
use tokio::{
    runtime::{Builder, Handle},
    sync::{mpsc, oneshot, watch},
    task::JoinSet,
};

use crate::{access::AccessPolicy, listener::Listener, metrics::Metrics, stream::StreamTls, web::HttpServer};

/// What the API needs from its node.
#[derive(Clone, Debug)]
pub struct ApiContext {
    pub genesis: Arc<Genesis>,
    pub bank: BankId,
    pub transport_key: SecretKey,
    pub commands: mpsc::Sender<Command>,
}

/// What every connection of both listeners uses.
struct Shared {
    genesis: Arc<Genesis>,
    commands: mpsc::Sender<Command>,
    access: AccessPolicy,
    limits: Limits,
    metrics: Metrics,
    last_probe: http::LastProbe,
}

/// A running API. Dropping it closes the listeners and every connection.
#[derive(Debug)]
pub struct ApiHandle {
    pub stream_address: SocketAddr,
    pub http_address: SocketAddr,
    access_keys: watch::Sender<BTreeSet<PublicKey>>,
    _stream_task: JoinSet<()>,
    _http_thread: HttpThread,
}

impl ApiHandle {
    /// Replaces the members whose access keys are accepted, also on open connections.
    pub fn set_members(&self, members: Arc<Vec<MemberRecord>>) {
        self.access_keys.send_replace(members.iter().map(|record| record.member.access_key.key).collect());
    }
}

/// Binds both listeners and starts to serve them. No access key is accepted before the first
/// call of [`ApiHandle::set_members`].
pub async fn start_api(config: ApiConfig, context: ApiContext) -> anyhow::Result<ApiHandle> {
    let limits = config.limits;
    limits.validate()?;
    let (access_keys, access_key_receiver) = watch::channel(BTreeSet::new());
    let access = AccessPolicy::load(&config, access_key_receiver)?;
    let ApiContext { genesis, bank, transport_key, commands } = context;
    let shared = Arc::new(Shared {
        genesis,
        commands,
        access,
        limits,
        metrics: Metrics::new(),
        last_probe: Default::default(),
    });
    let build_tls = |address| {
        let build_config =
            || build_server_config(&Identity::new(&transport_key), ClientAuthentication::Optional);
        config.is_protected(address).then(build_config)
    };
    let http_tls = match &config.http_certificate {
        Some(files) => Some(web::load_certificate(files)?),
        None => build_tls(config.http_listen),
    };

    let http_thread = HttpThread::spawn().context("cannot start the HTTP thread")?;
    let http_server = {
        let _runtime = http_thread.runtime.enter();
        HttpServer::bind(config.http_listen, http_tls, limits).context("api.http_listen")?
    };
    let stream_tls = build_tls(config.stream_listen).map(|tls| StreamTls {
        acceptor: Arc::new(tls).into(),
        handshake_runtime: http_thread.runtime.clone(),
    });
    let listener =
        Listener::bind(config.stream_listen, stream_tls.is_some(), limits).context("api.stream_listen")?;
    let (stream_address, http_address) = (listener.get_address()?, http_server.get_address()?);

    http_thread.runtime.spawn(http_server.serve(http::build_router(Arc::clone(&shared))));
    let mut stream_task = JoinSet::new();
    stream_task.spawn(stream::serve_streams(listener, stream_tls, shared));
    tracing::info!(%bank, %stream_address, %http_address, "the API is listening");
    Ok(ApiHandle {
        stream_address,
        http_address,
        access_keys,
        _stream_task: stream_task,
        _http_thread: http_thread,
    })
}

/// A thread that runs a runtime until this value is dropped.
#[derive(Debug)]
struct HttpThread {
    runtime: Handle,
    _stop_sender: oneshot::Sender<()>,
}

impl HttpThread {
    fn spawn() -> std::io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (stop_sender, stop_receiver) = oneshot::channel();
        let thread = Self { runtime: runtime.handle().clone(), _stop_sender: stop_sender };
        std::thread::Builder::new().name("http".into()).spawn(move || runtime.block_on(stop_receiver))?;
        Ok(thread)
    }
}
