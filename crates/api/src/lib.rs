//! The client API of a node. See docs/api.md.
//!
//! The binary stream runs on the caller's runtime. HTTP and TLS handshakes run on threads of their
//! own, so that JSON and clients without credentials delay neither streams nor votes.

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
mod reload;
mod retry;
mod runtime_thread;
mod slots;
mod stream;
mod thread_times;
mod timed_read;
mod volumes;
pub mod web;

use std::{net::SocketAddr, path::PathBuf, sync::Arc};

use anyhow::Context;
pub use command::{COMMAND_CAPACITY, Command, Reply};
pub use config::*;
pub use log_writer::LogWriter;
use meridel_tls::{ClientAuthentication, Identity, build_server_config};
use meridel_types::{BankId, Error, Genesis, MemberRecord, SecretKey};
pub use reload::{ReloadRequest, listen_for_reloads, request_reload};
pub use runtime_thread::RuntimeThread;
use rustls::ServerConfig;
pub use timed_read::read_file_with_timeout;
use tokio::{
    sync::{mpsc, watch},
    task::JoinSet,
};
pub use volumes::DiskSpace;

use crate::{
    access::{AccessPolicy, Credentials, Grant, Role},
    budget::Budgets,
    connection_table::{ConnectionPermit, ConnectionTable},
    cost::ResponseSizes,
    listener::{Listener, build_connection_limit_error},
    metrics::Metrics,
    stream::StreamTls,
    volumes::Volumes,
    web::{HttpServer, ServerCertificate, TlsSlot},
};

/// What the API needs from its node.
#[derive(Clone, Debug)]
pub struct ApiContext {
    pub genesis: Arc<Genesis>,
    pub bank: BankId,
    pub transport_key: SecretKey,
    pub commands: mpsc::Sender<Command>,
    pub http_thread_count: usize,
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
    volumes: Volumes,
}

impl Shared {
    fn check_credentials(&self, credentials: &Credentials, required_role: Role) -> Result<Grant, Error> {
        self.access.borrow().check_credentials(credentials, required_role)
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
    _http_thread: RuntimeThread,
}

impl ApiHandle {
    /// Replaces the members whose access keys are accepted, also on open connections.
    pub fn set_members(&self, members: Arc<Vec<MemberRecord>>) {
        let access_keys = members.iter().map(|record| (record.member.access_key.key, record.member.bank));
        self.shared.access.send_modify(|policy| policy.access_keys = access_keys.collect());
        self.shared.response_sizes.set_members(&members);
    }

    /// While `is_unconfirmed`, every access key gets `unavailable`, also on open connections.
    pub fn set_members_unconfirmed(&self, is_unconfirmed: bool) {
        if self.shared.access.borrow().has_unconfirmed_keys != is_unconfirmed {
            self.shared.access.send_modify(|policy| policy.has_unconfirmed_keys = is_unconfirmed);
        }
    }

    /// Takes a call out of the node's queue. Fails if another member has lost its access since it sent the call.
    pub fn dequeue_call(&self, reply: &mut Reply) -> Result<(), Error> {
        match reply.take_ticket().and_then(|ticket| ticket.credentials) {
            Some(credentials) => self.shared.check_credentials(&credentials, Role::Client).map(drop),
            None => Ok(()),
        }
    }

    /// Adds the free space of `directory` to the metrics and to the console's problems.
    pub fn watch_disk_space(&self, name: &'static str, directory: PathBuf) -> std::io::Result<()> {
        self.shared.volumes.watch_directory(name, directory)
    }
}

#[derive(Clone)]
pub struct CredentialReloader {
    shared: Arc<Shared>,
    /// The last configuration that could be read.
    config: ApiConfig,
    bank: BankId,
    transport_key: SecretKey,
    http_tls: TlsSlot,
}

impl CredentialReloader {
    /// Reads the tokens and the HTTP certificate again, and returns the failures. No failure delays a
    /// revocation: afterwards only the tokens that could be read are accepted, also on open connections.
    pub fn reload_credentials(&mut self, config: anyhow::Result<ApiConfig>) -> Vec<anyhow::Error> {
        let mut failures = Vec::new();
        match config {
            Ok(config) => self.config = config,
            Err(error) => failures.push(error.context("the previous list of credential files stays in use")),
        }
        let mut new_policy = AccessPolicy::load(&self.config, &self.shared.genesis, self.bank, &mut failures);
        self.shared.access.send_modify(|policy| {
            new_policy.access_keys = std::mem::take(&mut policy.access_keys);
            new_policy.has_unconfirmed_keys = policy.has_unconfirmed_keys;
            *policy = new_policy;
        });
        failures.extend(self.reload_certificate().context("the previous certificate stays in use").err());
        self.shared.metrics.set_reload_failed(!failures.is_empty());
        failures
    }

    fn reload_certificate(&self) -> anyhow::Result<()> {
        let certificate = self.config.http_certificate.as_ref().map(ServerCertificate::read).transpose()?;
        certificate.iter().try_for_each(ServerCertificate::check_validity)?;
        let expiry_s = certificate.as_ref().map(ServerCertificate::get_expiry_s);
        self.http_tls.replace_config(build_http_tls(&self.config, certificate, &self.transport_key))?;
        self.shared.metrics.set_certificate_expiry(expiry_s);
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

fn build_http_tls(
    config: &ApiConfig,
    certificate: Option<ServerCertificate>,
    transport_key: &SecretKey,
) -> Option<ServerConfig> {
    certificate
        .map(|certificate| certificate.config)
        .or_else(|| build_pinned_tls(config, config.http_listen, transport_key))
}

fn load_start_policy(config: &ApiConfig, genesis: &Genesis, bank: BankId) -> anyhow::Result<AccessPolicy> {
    config.limits.validate()?;
    let mut failures = Vec::new();
    let policy = AccessPolicy::load(config, genesis, bank, &mut failures);
    access::TokenDigest::check_start_failures(failures).map(|()| policy)
}

/// Fails if [`start_api`] would refuse the limits or the tokens of `config`.
pub fn check_api_config(config: &ApiConfig, genesis: &Genesis, bank: BankId) -> anyhow::Result<()> {
    load_start_policy(config, genesis, bank).map(drop)
}

/// Binds both listeners and starts to serve them. No access key is accepted before the first
/// call of [`ApiHandle::set_members`].
pub async fn start_api(config: ApiConfig, context: ApiContext) -> anyhow::Result<ApiHandle> {
    let limits = config.limits;
    let ApiContext { genesis, bank, transport_key, commands, http_thread_count } = context;
    let policy = load_start_policy(&config, &genesis, bank)?;
    let budgets = Budgets::new(&limits, genesis.fault_bound);
    let shared = Arc::new(Shared {
        response_sizes: ResponseSizes::new(&genesis),
        genesis,
        commands,
        access: watch::Sender::new(policy),
        limits,
        metrics: Metrics::new(),
        last_probe: Default::default(),
        volumes: Volumes::default(),
    });
    let certificate = config.http_certificate.as_ref().map(ServerCertificate::read).transpose()?;
    // The voter must start: this certificate serves only HTTP clients.
    if let Err(error) = certificate.iter().try_for_each(ServerCertificate::check_validity) {
        tracing::warn!(%error, "clients will refuse api.http_certificate");
    }
    shared.metrics.set_certificate_expiry(certificate.as_ref().map(ServerCertificate::get_expiry_s));
    let http_tls = build_http_tls(&config, certificate, &transport_key);

    let http_thread =
        RuntimeThread::spawn("http", http_thread_count).context("cannot start the HTTP thread")?;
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
        reloader: CredentialReloader { shared: Arc::clone(&shared), config, bank, transport_key, http_tls },
        shared,
        _stream_task: stream_task,
        _http_thread: http_thread,
    })
}
