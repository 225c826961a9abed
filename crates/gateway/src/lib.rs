//! Runs inside a bank, signs its payments and returns verified results, so that a core banking
//! system needs no cryptography. See docs/gateway.md.
//!
//! A payment is in the journal before it is signed, and is submitted until it has a result. The
//! ledger settles equal content at most once, so a crash at any point neither loses nor repeats it.

mod config;
mod database;
pub mod journal;
pub mod lookup;
mod message;
mod payments;
mod queries;
mod report;
mod routes;
mod submitter;
mod uetrs;

use std::{
    fs::{File, TryLockError},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use meridel_api::{
    Limits,
    web::{HttpServer, TokenDigest, load_certificate},
};
use meridel_client::{Client, ClientConfig, get_unix_ms};
use meridel_iso20022::{Directory, MAX_FILE_BYTES};
use meridel_types::DAY_MS;
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::Semaphore,
    time::{Instant, sleep},
};

pub use crate::submitter::search_date_window;
use crate::{config::GatewayConfig, journal::Journal, submitter::Submitter};

const WORKER_THREAD_COUNT: usize = 4;
/// Parsing takes several times the size of a file in memory.
const MAX_PARSER_COUNT: usize = 4;
/// Requests that read the history at the same time.
const MAX_SCAN_COUNT: usize = 8;
const PRUNE_INTERVAL: Duration = Duration::from_secs(3600);
/// Bounds the history that a payment must scan before it is signed.
const SCAN_INTERVAL: Duration = Duration::from_secs(10);
/// The time that a killed predecessor gets to release the journal.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);

struct Gateway {
    config: GatewayConfig,
    tokens: Vec<TokenDigest>,
    read_tokens: Vec<TokenDigest>,
    client: Client,
    genesis_directory: Arc<Directory>,
    journal: Journal,
    submitter: Submitter,
    parser_permits: Semaphore,
    scan_permits: Semaphore,
}

/// Runs a gateway until SIGINT or SIGTERM. Prints `ready` and its URL once it listens.
pub fn run_gateway(config_path: &Path) -> Result<()> {
    let _ = tracing_subscriber::fmt().with_writer(std::io::stderr).log_internal_errors(false).try_init();
    let config = GatewayConfig::read(config_path)?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(WORKER_THREAD_COUNT)
        .enable_all()
        .build()?;
    let result = runtime.block_on(serve_gateway(config));
    runtime.shutdown_timeout(Duration::from_secs(1));
    result
}

async fn serve_gateway(config: GatewayConfig) -> Result<()> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let (tokens, read_tokens) = (read_tokens(&config.tokens)?, read_tokens(&config.read_tokens)?);
    let client = open_client(&config.client)?;
    let (journal, journal_exit) = Journal::open(&client)?;
    let _lock = lock_journal(&client).await?;
    let server = bind_server(&config)?;
    let submitter = Submitter::new(client.clone(), journal.clone());
    for batch in journal.list_pending_batches().await? {
        submitter.track_batch(&batch);
    }
    tracing::info!(pending_payments = submitter.get_backlog().payment_count, "opened the journal");
    tokio::spawn(prune_periodically(journal.clone(), config.retention_days));
    tokio::spawn(scan_periodically(journal.clone()));
    let scheme = if config.certificate.is_some() { "https" } else { "http" };
    println!("ready {scheme}://{}", server.get_address()?);
    let gateway = Gateway {
        genesis_directory: Arc::new(Directory::from_genesis(client.get_genesis(), client.get_bank())),
        parser_permits: Semaphore::new(MAX_PARSER_COUNT),
        scan_permits: Semaphore::new(MAX_SCAN_COUNT),
        config,
        tokens,
        read_tokens,
        client,
        journal,
        submitter,
    };
    tokio::select! {
        () = server.serve(routes::build_router(Arc::new(gateway))) => Ok(()),
        result = journal_exit => result?.context("the journal failed"),
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

/// Keeps a second gateway from submitting the same journal. `meridel submit` needs no lock.
async fn lock_journal(client: &Client) -> Result<File> {
    let path = Journal::get_path(client)?.with_extension("lock");
    let file = File::create(&path).with_context(|| format!("cannot create {}", path.display()))?;
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => sleep(LOCK_TIMEOUT / 100).await,
            Err(TryLockError::WouldBlock) => bail!("another process runs a gateway with {}", path.display()),
            Err(TryLockError::Error(error)) => bail!("cannot lock {}: {error}", path.display()),
        }
    }
}

fn read_tokens(paths: &[PathBuf]) -> Result<Vec<TokenDigest>> {
    paths.iter().map(|path| TokenDigest::read(path)).collect()
}

fn open_client(path: &Path) -> Result<Client> {
    let mut config = ClientConfig::read(path)?;
    ensure!(config.payment_key.is_some(), "{} names no payment_key", path.display());
    config.operator_token = None;
    Ok(Client::new(config.load_options(config.load_verifier()?)?)?)
}

fn bind_server(config: &GatewayConfig) -> Result<HttpServer> {
    let limits = Limits {
        // One core banking system may be the only client.
        max_connections_per_address: 512,
        max_connection_bytes: MAX_FILE_BYTES,
        max_total_bytes: 8 * MAX_FILE_BYTES,
        ..Limits::default()
    };
    HttpServer::bind(config.listen, config.certificate.as_ref().map(load_certificate).transpose()?, limits)
}

async fn prune_periodically(journal: Journal, retention_days: u32) {
    let retention_ms = u64::from(retention_days) * DAY_MS;
    while journal.prune_payments(get_unix_ms().saturating_sub(retention_ms)).await.is_ok() {
        sleep(PRUNE_INTERVAL).await;
    }
}

async fn scan_periodically(journal: Journal) {
    loop {
        if let Err(error) = journal.scan_history().await {
            tracing::warn!(reason = ?error.to_string(), "cannot scan the history");
        }
        sleep(SCAN_INTERVAL).await;
    }
}
