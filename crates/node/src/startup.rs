//! Starts a node from its configuration file, and stops it on a signal.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use meridel_api::{
    ApiContext, COMMAND_CAPACITY, CredentialReloader, LogWriter, RuntimeThread, listen_for_reloads, start_api,
};
use meridel_keystore::{FoundingRecord, read_genesis, read_node_keys};
use meridel_network::{Network, NetworkStage};
use meridel_replica::{Interceptor, Replica, ReplicaConfig};
use meridel_storage::DiskStore;
use meridel_types::KeyHandle;
use tokio::{
    runtime::Handle,
    signal::unix::{SignalKind, signal},
    sync::{mpsc, oneshot},
};
use tracing::{error, info, warn};

use crate::{
    NodeConfig, StageMode,
    client_stage::ClientStage,
    clock::Clock,
    driver::{Driver, DriverParts, StageThreads},
    executor::{Executor, MIN_JOB_BYTES},
    logging::install_subscriber,
    pool::Pool,
};

/// File descriptors for the store, for spare peer handshakes, and for members that are admitted later.
const RESERVED_FILE_COUNT: u64 = 640;
const API_LISTENER_COUNT: u64 = 2;
/// For each member, two connections, and two handshakes in each direction.
const FILES_PER_MEMBER: u64 = 6;
/// HTTP gets three of eight cores, so that clients without credentials cannot take those of the votes.
const MAX_HTTP_THREAD_COUNT: usize = 4;
/// `mi_option_purge_delay`, for which the bindings have no constant.
const PURGE_DELAY_OPTION: libmimalloc_sys::mi_option_t = 15;
/// Free memory returns to the kernel this often. With the default of 1 s, a busy node faults the same pages in again each second.
const PURGE_DELAY_MS: std::ffi::c_long = 10_000;

/// Runs a node on the calling thread until SIGTERM or SIGINT, or until it fails. SIGHUP and `meridel reload`
/// reload its tokens and its HTTP certificate. The thread must not belong to a Tokio runtime. If there is an
/// `interceptor`, every peer message passes through it.
pub fn run_node(config_path: &Path, interceptor: Option<Box<dyn Interceptor>>) -> Result<()> {
    delay_purges();
    let config = NodeConfig::read(config_path)?;
    let log_writer = LogWriter::start().context("cannot start the log thread")?;
    install_subscriber(config.log, log_writer.clone());
    restrict_huge_pages();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(run_until_signal(config_path, config, interceptor));
    match &result {
        Ok(()) => info!("node stopped"),
        Err(error) => error!(cause = format!("{error:#}"), "node failed"),
    }
    log_writer.finish();
    result
}

fn restrict_huge_pages() {
    // Huge pages for the whole heap more than double the resident memory (journal/peer-network.md). In
    // the kernel's mode `madvise`, only the duplicate table's filters get them.
    let huge_page_mode = std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled");
    if !huge_page_mode.is_ok_and(|mode| mode.contains("[madvise]"))
        && let Err(error) = rustix::thread::disable_transparent_huge_pages(true)
    {
        warn!(%error, "cannot disable transparent huge pages");
    }
}

fn delay_purges() {
    // SAFETY: the call only writes the option's value, and no other thread is running yet.
    #[allow(unsafe_code)]
    unsafe {
        libmimalloc_sys::mi_option_set(PURGE_DELAY_OPTION, PURGE_DELAY_MS);
    }
}

async fn run_until_signal(
    config_path: &Path,
    config: NodeConfig,
    interceptor: Option<Box<dyn Interceptor>>,
) -> Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let mut reloads = listen_for_reloads()?;
    let mut wait_for_signal = async || {
        let signal_name = tokio::select! {
            _ = terminate.recv() => "SIGTERM",
            _ = interrupt.recv() => "SIGINT",
        };
        info!(signal = signal_name, "node stopping");
    };
    let (mut driver, mut reloader) = tokio::select! {
        () = wait_for_signal() => return Ok(()),
        result = start_driver(config, interceptor) => result?,
    };
    let (runtime, config_path) = (Handle::current(), config_path.to_owned());
    // A credential file may be on a volume that hangs.
    let serve_reloads = move || {
        while let Some(reload) = reloads.blocking_recv() {
            let _runtime = runtime.enter();
            let config =
                meridel_api::read_file_with_timeout(&config_path, |path| Ok(NodeConfig::read(path)?.api));
            reload.report_result(&reloader.reload_credentials(config));
        }
    };
    std::thread::Builder::new()
        .name("reload".into())
        .spawn(serve_reloads)
        .context("cannot start the reload thread")?;
    tokio::select! {
        biased;
        () = wait_for_signal() => Ok(()),
        error = driver.run_until_failure() => Err(error),
    }
}

async fn start_driver(
    mut config: NodeConfig,
    interceptor: Option<Box<dyn Interceptor>>,
) -> Result<(Driver, CredentialReloader)> {
    let (bank, data_directory) = (config.bank, &config.data_directory);
    let genesis = Arc::new(read_genesis(&config.genesis)?);
    let chain_id = genesis.compute_chain_id();
    let keys = read_node_keys(&config.key_directory, bank)?;
    // `init` of 0.4.0 and earlier wrote no record.
    if let Err(error) = FoundingRecord::new(&config.key_directory, bank, chain_id).write_file() {
        warn!(%error, "the key directory has no record of this chain; `meridel doctor` names the remedy");
    }
    let hsm_timeout = Duration::from_millis(config.hsm.timeout_ms.get().into());
    let hsm_keys: Vec<_> =
        keys.hsm_voting_keys.iter().filter_map(|key| key.to_hsm_key(hsm_timeout)).map(Arc::new).collect();
    // A replacement key is thus ready when its epoch begins.
    hsm_keys.iter().for_each(|key| key.connect());
    let external_keys = hsm_keys.iter().map(|key| KeyHandle::External(Arc::clone(key) as _));
    let reserved_count = RESERVED_FILE_COUNT + FILES_PER_MEMBER * genesis.members.len() as u64;
    config.api.limits.fit_file_limit(reserved_count, API_LISTENER_COUNT)?;

    // The channel holds at most one value for each sync that the replica has requested.
    let (sync_sender, syncs) = mpsc::unbounded_channel();
    let on_synced = move |result| _ = sync_sender.send(result);
    let archive_directory = config.storage.get_archive_path(bank, chain_id);
    info!(?data_directory, ?archive_directory, "opening the store");
    // A volume can hang. A signal then ends the process, which the opening survives like a crash.
    let ((store_sender, opened_store), directory) = (oneshot::channel(), data_directory.clone());
    std::thread::Builder::new()
        .name("store-open".into())
        .spawn(move || {
            _ = store_sender.send(DiskStore::open(directory, chain_id, bank, config.storage, on_synced))
        })
        .context("cannot start the thread that opens the store")?;
    let (store, recovered) = opened_store
        .await?
        .with_context(|| format!("cannot open the data directory {}", data_directory.display()))?;
    let clock = Clock::new()?;
    let core_count = std::thread::available_parallelism()?.get();
    let has_threads = config.stages.has_threads(core_count);
    let executor = has_threads.then(|| Executor::start(store.get_table_reader(), core_count));
    let executor = executor.transpose().context("cannot start the executor thread")?;
    config.replica.min_execution_job_bytes = executor.as_ref().map(|_| MIN_JOB_BYTES);
    let replica_config = ReplicaConfig {
        genesis: Arc::clone(&genesis),
        bank,
        voting_keys: keys.voting_keys.into_iter().map(KeyHandle::Memory).chain(external_keys).collect(),
        transport_key: keys.transport_key.clone(),
        random_seed: rand::random(),
        settings: config.replica,
    };
    let replica = Replica::new(replica_config, store, recovered, clock.get_now())?;

    let listen_address = config.network.listen;
    let network = Network::start(config.network, chain_id, bank, &keys.transport_key)
        .with_context(|| format!("cannot listen for peers on {listen_address}"))?;
    let (command_sender, commands) = mpsc::channel(COMMAND_CAPACITY);
    let http_thread_count = if has_threads { (core_count * 3 / 8).min(MAX_HTTP_THREAD_COUNT) } else { 1 };
    let context = ApiContext {
        genesis,
        bank,
        transport_key: keys.transport_key.clone(),
        commands: command_sender,
        http_thread_count,
    };
    let spawn_threads = || {
        anyhow::Ok(StageThreads {
            stream: RuntimeThread::spawn("stream", 1).context("cannot start the stream thread")?,
            network: RuntimeThread::spawn("network", 1).context("cannot start the network thread")?,
            is_network_pinned: config.stages == StageMode::Threads,
        })
    };
    let threads = has_threads.then(spawn_threads).transpose()?;
    let stream_runtime =
        threads.as_ref().map_or_else(Handle::current, |threads| threads.stream.runtime.clone());
    let pool = Pool::start(core_count).context("cannot start the verifier threads")?;
    let clients = ClientStage::start(&stream_runtime, commands, pool.clone())?;
    let api = stream_runtime.spawn(start_api(config.api, context)).await??;
    api.watch_disk_space("data", data_directory.clone())?;
    archive_directory.into_iter().try_for_each(|directory| api.watch_disk_space("archive", directory))?;
    info!(
        version = env!("CARGO_PKG_VERSION"),
        %bank,
        %chain_id,
        peer_address = %network.get_local_address(),
        stream_address = %api.stream_address,
        http_address = %api.http_address,
        "node started"
    );
    let transport_key = keys.transport_key.get_public_key();
    let reloader = api.reloader.clone();
    let parts = DriverParts {
        network: NetworkStage::new(network),
        api,
        replica,
        clients,
        threads,
        syncs,
        pool,
        executor,
        clock,
        transport_key,
        hsm_keys,
        interceptor,
    };
    Ok((Driver::new(parts), reloader))
}
