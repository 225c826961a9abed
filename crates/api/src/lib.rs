//! The client API of a node. See docs/api.md.
//!
//! The binary stream runs on the caller's runtime, beside the replica. HTTP and TLS handshakes
//! run on a thread of their own, so that JSON and clients without credentials do not delay votes.

mod access;
mod budget;
mod command;
mod config;
mod connection_table;
mod cost;
mod http;
mod listener;
mod log_writer;
mod memory;
mod metrics;
mod stream;
pub mod web;

use std::{net::SocketAddr, sync::Arc};

use anyhow::Context;
pub use command::{COMMAND_CAPACITY, Command, Reply};
pub use config::*;
pub use log_writer::LogWriter;
use meridel_network::tls::{ClientAuthentication, Identity, build_server_config};
use meridel_types::{BankId, Error, Genesis, MemberRecord, SecretKey};
use rustls::ServerConfig;
use tokio::{
    runtime::{Builder, Handle},
    sync::{mpsc, oneshot, watch},
    task::JoinSet,
};

use crate::{
    access::{AccessPolicy, Credentials, Grant, Role},
    budget::Budgets,
    connection_table::{ConnectionPermit, ConnectionTable},
    cost::ResponseSizes,
    listener::{Listener, build_connection_limit_error},
    metrics::Metrics,
    stream::StreamTls,
    web::{HttpServer, TlsSlot},
};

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
    access: watch::Sender<AccessPolicy>,
    response_sizes: ResponseSizes,
    limits: Limits,
    metrics: Metrics,
    last_probe: http::LastProbe,
}

impl Shared {
    fn check_credentials(&self, credentials: &Credentials, required_role: Role) -> Result<Grant, Error> {
        let grant = self.access.borrow().check_credentials(credentials)?;
        grant.role.require(required_role).map(|()| grant)
    }

    /// Checks the credentials, and counts the connection against the limits of their owner.
    fn authorize_connection(
        &self,
        permit: &ConnectionPermit,
        credentials: &Credentials,
        required_role: Role,
    ) -> Result<(), Error> {
        let grant = self.check_credentials(credentials, required_role)?;
        permit.assign_client(grant.other_member).then_some(()).ok_or_else(build_connection_limit_error)
    }
}

/// A running API. Dropping it closes the listeners and every connection.
pub struct ApiHandle {
    pub stream_address: SocketAddr,
    pub http_address: SocketAddr,
    pub reloader: CredentialReloader,
    shared: Arc<Shared>,
    _stream_task: JoinSet<()>,
    _http_thread: HttpThread,
}

impl ApiHandle {
    /// Replaces the members whose access keys are accepted, also on open connections.
    pub fn set_members(&self, members: Arc<Vec<MemberRecord>>) {
        let access_keys = members.iter().map(|record| (record.member.access_key.key, record.member.bank));
        self.shared.access.send_modify(|policy| policy.access_keys = access_keys.collect());
        self.shared.response_sizes.set_members(&members);
    }
}

#[derive(Clone)]
pub struct CredentialReloader {
    access: watch::Sender<AccessPolicy>,
    bank: BankId,
    transport_key: SecretKey,
    http_tls: TlsSlot,
}

impl CredentialReloader {
    /// Reads the tokens and the HTTP certificate of `config` again. A token that is gone stops
    /// working on open connections too. After an error, nothing has changed.
    pub fn reload_credentials(&self, config: &ApiConfig) -> anyhow::Result<()> {
        let mut new_policy = AccessPolicy::load(config, self.bank)?;
        self.http_tls.replace_config(build_http_tls(config, &self.transport_key)?)?;
        self.access.send_modify(|policy| {
            new_policy.access_keys = std::mem::take(&mut policy.access_keys);
            *policy = new_policy;
        });
        Ok(())
    }
}

fn build_pinned_tls(
    config: &ApiConfig,
    address: SocketAddr,
    transport_key: &SecretKey,
) -> Option<ServerConfig> {
    let build_config = || build_server_config(&Identity::new(transport_key), ClientAuthentication::Optional);
    config.is_protected(address).then(build_config)
}

fn build_http_tls(config: &ApiConfig, transport_key: &SecretKey) -> anyhow::Result<Option<ServerConfig>> {
    match &config.http_certificate {
        Some(files) => web::load_certificate(files).map(Some),
        None => Ok(build_pinned_tls(config, config.http_listen, transport_key)),
    }
}

/// Binds both listeners and starts to serve them. No access key is accepted before the first
/// call of [`ApiHandle::set_members`].
pub async fn start_api(config: ApiConfig, context: ApiContext) -> anyhow::Result<ApiHandle> {
    let limits = config.limits;
    limits.validate()?;
    let ApiContext { genesis, bank, transport_key, commands } = context;
    let budgets = Budgets::new(&limits, genesis.fault_bound);
    let shared = Arc::new(Shared {
        response_sizes: ResponseSizes::new(&genesis),
        genesis,
        commands,
        access: watch::Sender::new(AccessPolicy::load(&config, bank)?),
        limits,
        metrics: Metrics::new(),
        last_probe: Default::default(),
    });
    let http_tls = build_http_tls(&config, &transport_key)?;

    let http_thread = HttpThread::spawn().context("cannot start the HTTP thread")?;
    let http_server = {
        let _runtime = http_thread.runtime.enter();
        HttpServer::bind_with_budgets(config.http_listen, http_tls, limits, Some(Arc::clone(&budgets)))
            .context("api.http_listen")?
    };
    let stream_tls = build_pinned_tls(&config, config.stream_listen, &transport_key).map(|tls| StreamTls {
        acceptor: Arc::new(tls).into(),
        handshake_runtime: http_thread.runtime.clone(),
    });
    let listener = Listener::bind(
        config.stream_listen,
        stream_tls.is_some(),
        ConnectionTable::new(limits, Some(budgets)),
    )
    .context("api.stream_listen")?;
    let (stream_address, http_address) = (listener.get_address()?, http_server.get_address()?);

    let http_tls = http_server.get_tls_slot();
    http_thread.runtime.spawn(http_server.serve(http::build_router(Arc::clone(&shared))));
    let mut stream_task = JoinSet::new();
    stream_task.spawn(stream::serve_streams(listener, stream_tls, Arc::clone(&shared)));
    tracing::info!(%bank, %stream_address, %http_address, "the API is listening");
    Ok(ApiHandle {
        stream_address,
        http_address,
        reloader: CredentialReloader { access: shared.access.clone(), bank, transport_key, http_tls },
        shared,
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
