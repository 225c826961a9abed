//! Runs inside a bank, signs its payments and returns verified results, so that a core banking
//! system needs no cryptography. See docs/gateway.md.
//!
//! A payment is in the journal before it is signed, and is submitted until it has a result. The
//! ledger settles equal content at most once, so a crash at any point neither loses nor repeats it.

mod balances;
mod blocking_pool;
pub mod cancellation;
mod classification;
mod config;
mod copy_budget;
mod credentials;
mod delivery;
pub mod driver;
mod history_service;
mod http;
mod identity;
pub mod journal;
mod ledger_time;
pub mod lookup;
pub mod message;
mod monitoring;
mod queue_watcher;
pub mod queueing;
pub mod result;
mod scheduler;
mod screening;
mod submitter;
mod token_limits;

use std::{
    fs::File,
    io::Write,
    os::fd::AsFd,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use meridel_api::{
    Limits, LogWriter, listen_for_reloads,
    web::{HttpServer, ServerConfig},
};
use meridel_client::{Client, ClientConfig};
use meridel_iso20022::{BusinessTimeZone, MAX_FILE_BYTES};
use meridel_types::DAY_MS;
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::watch,
    time::sleep,
};

use crate::{
    balances::BalanceGauges,
    blocking_pool::BlockingPool,
    config::GatewayConfig,
    copy_budget::CopyBudget,
    credentials::{Credentials, serve_reloads},
    driver::Driver,
    history_service::HistoryService,
    journal::{BackupSummary, GatewayLock, Journal, Staging},
    message::FileParser,
    monitoring::Monitor,
    queue_watcher::QueueWatcher,
    submitter::Submitter,
};

const WORKER_THREAD_COUNT: usize = 6;
/// Parsing takes several times the size of a file in memory.
const MAX_PARSER_COUNT: usize = 4;
/// Longer than that of the usual load balancers, which answer 502 if the server closes a connection that they reuse.
const IDLE_TIMEOUT: Duration = Duration::from_secs(620);
/// File descriptors for the journal, the index, the statements and name lookups.
const RESERVED_FILE_COUNT: u64 = 256;
/// A connection to each member's node for payments, the feed and lookups, and an attempt at a second address.
const FILES_PER_MEMBER: u64 = 4;
const PRUNE_INTERVAL: Duration = Duration::from_secs(3600);

struct Gateway {
    config: GatewayConfig,
    credentials: watch::Sender<Credentials>,
    monitor: Arc<Monitor>,
    balances: Arc<BalanceGauges>,
    journal_path: PathBuf,
    client: Client,
    driver: Driver,
    submitter: Arc<Submitter>,
    business_time_zone: BusinessTimeZone,
    /// Stands in until the first scan, since a rise from 0 would fire the alert.
    initial_foreign_debit_count: u64,
    /// The settings that apply to every request.
    parse_options: meridel_iso20022::ParseOptions,
    parsers: BlockingPool,
    copies: CopyBudget,
    file_parser: Arc<FileParser>,
    history: HistoryService,
    queue_watcher: Arc<QueueWatcher>,
}

/// Runs a gateway until SIGINT or SIGTERM. Prints `ready` and its URL once it listens.
/// SIGHUP and `meridel reload` reload its tokens and its certificate.
pub fn run_gateway(config_path: &Path) -> Result<()> {
    let log_writer = LogWriter::start().context("cannot start the log thread")?;
    let subscriber_writer = log_writer.clone();
    let _ = tracing_subscriber::fmt()
        .with_target(false)
        .with_writer(move || subscriber_writer.clone())
        .try_init();
    let result = run_runtime(config_path);
    log_writer.finish();
    result
}

/// Returns the `client.toml` that the gateway's configuration names.
pub fn read_client_config_path(config_path: &Path) -> Result<PathBuf> {
    Ok(GatewayConfig::read(config_path)?.client)
}

/// Copies the journal into the new directory `output_directory`, also while the gateway runs.
pub fn create_backup(config_path: &Path, output_directory: &Path) -> Result<BackupSummary> {
    let (path, staging) = (locate_journal(config_path)?, Staging::create(output_directory)?);
    Journal::create_backup(&path, staging.get_state_path(), output_directory)
}

/// Like [`create_backup`], for a program. SIGINT and SIGTERM remove the partial copy.
pub fn run_backup(config_path: &Path, output_directory: &Path) -> Result<BackupSummary> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(async {
        let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let (path, staging) = (locate_journal(config_path)?, Staging::create(output_directory)?);
        let (state, output_directory) = (staging.get_state_path(), output_directory.to_owned());
        tokio::select! {
            result = tokio::task::spawn_blocking(move || Journal::create_backup(&path, state, &output_directory)) => return result?,
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
        anyhow::bail!("the backup was interrupted by a signal")
    });
    runtime.shutdown_background();
    result
}

fn locate_journal(config_path: &Path) -> Result<PathBuf> {
    let client_config = ClientConfig::read(&read_client_config_path(config_path)?)?;
    Journal::locate(&*client_config.load_verifier()?, client_config.bank)
}

fn run_runtime(config_path: &Path) -> Result<()> {
    let config = GatewayConfig::read(config_path)?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(WORKER_THREAD_COUNT)
        .enable_all()
        .build()?;
    let result = runtime.block_on(serve_gateway(config_path, config));
    runtime.shutdown_timeout(Duration::from_secs(1));
    result
}

async fn serve_gateway(config_path: &Path, config: GatewayConfig) -> Result<()> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let reloads = listen_for_reloads()?;
    let (credentials, tls) = Credentials::read(&config)?;
    let (credentials, monitor) = (watch::Sender::new(credentials), Arc::new(Monitor::new()));
    let client_config = ClientConfig { operator_token: None, ..ClientConfig::read(&config.client)? };
    let business_time_zone = config.select_time_zone(&client_config)?;
    let client_config =
        ClientConfig { business_time_zone: Some(business_time_zone.clone()), ..client_config };
    let client = Client::new(client_config.load_options(client_config.load_verifier()?)?)?;
    let journal_path = Journal::get_path(&client)?;
    let lock = GatewayLock::acquire(&journal_path)?;
    let (journal, journal_exit) = Journal::open(&client, &journal_path, Some(&lock))?;
    let history = HistoryService::start(&client_config, client.get_verifier())?;
    let server = bind_server(&config, tls, client.get_genesis().members.len())?;
    let reload =
        serve_reloads(reloads, config_path, config.clone(), credentials.clone(), server.get_tls_slot());
    let validity_ms = 1000 * u64::from(config.expires_in_s);
    let mut parse_options = client_config.build_parse_options();
    parse_options.ignored_columns.extend_from_slice(&config.ignore_columns);
    let start_submitter = async {
        journal.record_parse_options(&parse_options).await?;
        let driver = Driver::new(client.clone(), journal.clone());
        Submitter::start(client.clone(), config.client.clone(), driver, validity_ms, Arc::clone(&monitor))
            .await
    };
    let submitter = match start_submitter.await {
        Ok(submitter) => submitter,
        Err(error) => return Err(journal.close(journal_exit).await.err().unwrap_or(error)),
    };
    let scheduler::Backlog { due, held } = submitter.lock_queue().get_backlog();
    tracing::info!(pending_payments = due.payment_count + held.payment_count, "opened the journal");
    tokio::spawn(prune_periodically(journal.clone(), Arc::clone(&submitter), config.retention_days));
    let initial_foreign_debit_count = journal.read_foreign_debit_count().await?;
    tokio::spawn(journal.clone().log_foreign_debits());
    let scheme = if config.certificate.is_some() { "https" } else { "http" };
    let ready_line = format!("ready {scheme}://{}\n", server.get_address()?);
    // Standard output may be a full pipe. A descriptor of its own keeps the lock of `io::stdout` free.
    let mut stdout = File::from(std::io::stdout().as_fd().try_clone_to_owned()?);
    std::thread::spawn(move || stdout.write_all(ready_line.as_bytes()));
    let driver = Driver::new(client.clone(), journal);
    let gateway = Arc::new(Gateway {
        queue_watcher: QueueWatcher::start(driver.clone(), history.feed_index.clone(), Arc::clone(&monitor)),
        parsers: BlockingPool::new(MAX_PARSER_COUNT),
        file_parser: Arc::new(FileParser::new(client.clone())),
        copies: CopyBudget::new(),
        business_time_zone,
        parse_options,
        history,
        config,
        credentials,
        monitor,
        balances: BalanceGauges::start(client.clone()),
        initial_foreign_debit_count,
        journal_path,
        driver,
        client,
        submitter,
    });
    tokio::spawn(http::verify_stored_requests(Arc::clone(&gateway)));
    tokio::select! {
        () = server.serve(http::build_router(gateway)) => Ok(()),
        result = journal_exit => result?,
        () = reload => Ok(()),
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

fn bind_server(config: &GatewayConfig, tls: Option<ServerConfig>, member_count: usize) -> Result<HttpServer> {
    let mut limits = Limits {
        max_connections: config.max_connections,
        // One core banking system may be the only client.
        max_connections_per_address: config.max_connections.div_ceil(2),
        max_connection_bytes: MAX_FILE_BYTES,
        max_total_bytes: 8 * MAX_FILE_BYTES,
        ..Limits::default()
    };
    limits.fit_file_limit(RESERVED_FILE_COUNT + FILES_PER_MEMBER * member_count as u64, 1)?;
    Ok(HttpServer::bind(config.listen, tls, limits)?.with_idle_timeout(IDLE_TIMEOUT))
}

/// Prunes by a ledger time that the local clock does not contradict, so neither deletes anything alone.
async fn prune_periodically(journal: Journal, submitter: Arc<Submitter>, retention_days: u32) {
    journal.wait_for_first_scan().await;
    loop {
        let time_ms = submitter.reader.get_time().wait_for_time_ms().await;
        let cutoff_ms = time_ms.saturating_sub(u64::from(retention_days) * DAY_MS);
        if let Err(error) = journal.prune_history(time_ms).await.and(journal.prune_payments(cutoff_ms).await)
        {
            tracing::warn!(reason = ?error.message, "cannot prune the journal");
        }
        sleep(PRUNE_INTERVAL).await;
    }
}
