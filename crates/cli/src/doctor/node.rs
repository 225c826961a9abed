//! The checks of `--node-config`. They run in a child process, because the node and the client can belong to different
//! users, and root must become each of them.

use std::{
    io::{self, BufRead, BufReader, Write},
    net::{SocketAddr, TcpListener},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use meridel_api::{DiskSpace, check_api_config, web::load_certificate};
use meridel_keystore::{FoundingRecord, NodeKeys, get_key_path, read_genesis, read_node_keys, read_token};
use meridel_node::NodeConfig;
use meridel_storage::StoreSummary;
use meridel_types::{BankId, Hash, KeyRole, Member};
use serde::{Deserialize, Serialize};

use super::{
    Check, Checks, DoctorArguments, Finding, Level, NO_RECORD_DETAIL, PROBE_TIMEOUT, check_hsm, warn_if,
};
use crate::{
    backup::{check_completeness, check_identity, check_store, is_empty_directory},
    exit::{send_child_request, stop_at_end_of_input},
    key_history::UsedKeys,
    output::write_stdout,
    privileged_ports::check_privileged_ports,
};

const MAX_SYNC_TIME: Duration = Duration::from_millis(20);

/// What the client has learned, for the child to compare the node with.
#[derive(Serialize, Deserialize)]
pub struct LedgerFacts {
    pub bank: BankId,
    pub chain_id: Hash,
    pub member: Option<Member>,
    /// Only for a standby.
    pub used_keys: Option<Result<UsedKeys, String>>,
}

/// The child. It reads one line of [`LedgerFacts`], and writes one line of checks.
pub struct NodeChecker(Child);

impl NodeChecker {
    pub fn start() -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command
            .args(std::env::args_os().skip(1))
            .arg("--node-checks")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped());
        Ok(Self(command.spawn().context("cannot start the checks of the node")?))
    }

    pub(super) fn run_checks(mut self, facts: &LedgerFacts) -> Result<Vec<Check>> {
        let (Some(input), Some(output)) = (self.0.stdin.take(), self.0.stdout.take()) else {
            unreachable!("both are pipes")
        };
        let _token_write = send_child_request(input, &serde_json::to_string(facts)?)?;
        // An HSM's module may print too.
        let lines = Vec::from_iter(BufReader::new(output).split(b'\n').map_while(Result::ok));
        let status = self.0.wait()?;
        let checks = lines.iter().find_map(|line| serde_json::from_slice(line).ok());
        checks.with_context(|| format!("the checks of the node ended with {status}"))
    }
}

/// Runs the child.
pub fn serve_node_checks(path: &Path, arguments: &DoctorArguments) -> Result<()> {
    // The input closes at once if the client's configuration is unusable, and later if the parent stops.
    let Some(line) = io::stdin().lines().next() else { return Ok(()) };
    thread::spawn(stop_at_end_of_input);
    let mut checks = Checks::default();
    check_node(&mut checks, path, &serde_json::from_str(&line?)?, arguments);
    write_stdout(format!("\n{}\n", serde_json::to_string(&checks.0)?).as_bytes())
}

fn check_node(checks: &mut Checks, path: &Path, facts: &LedgerFacts, arguments: &DoctorArguments) {
    let member = facts.member.as_ref();
    // The registered addresses are those of the other site.
    let describe =
        |config: &NodeConfig| check_node_config(config, facts, member.filter(|_| !arguments.standby));
    let Some(config) = checks.add_step("node_config", NodeConfig::read(path), describe) else { return };
    if let Err(error) = check_privileged_ports(&config) {
        checks.add_check("ports", Err(error));
    }
    let keys = if let Some(used_keys) = &facts.used_keys {
        checks.add_check("listeners", check_standby_listeners(&config));
        check_standby_keys(&config, used_keys, member)
    } else {
        checks.add_check("founding", check_founding_record(&config, facts.chain_id));
        check_node_keys(&config, member)
    };
    checks.add_check("node_keys", keys);
    // A standby without a backup creates its data directory at its first start.
    let directory =
        config.data_directory.ancestors().find(|directory| !arguments.standby || directory.exists());
    checks.add_check("disk", check_disk(directory.unwrap_or(Path::new("."))));
    if let Some(directory) = config.storage.get_archive_path(config.bank, facts.chain_id) {
        checks.add_check("archive", check_archive(directory));
    }
    if arguments.verify_data && arguments.standby && is_empty_directory(&config.data_directory) {
        checks.add_check(
            "data",
            warn_if(true, "no backup is restored, so the standby must fetch the whole history".into()),
        );
    } else if arguments.verify_data {
        let describe = |StoreSummary { ledger_size, log_record_count, .. }| {
            (
                Level::Ok,
                format!("{ledger_size} checkpointed entries and {log_record_count} log records are intact"),
            )
        };
        let summary = check_store(&config.data_directory, &config.storage).and_then(|summary| {
            check_identity(&config.data_directory, &summary, &config)?;
            check_completeness(&config.data_directory, &summary).map(|()| summary)
        });
        checks.add_check("data", summary.map(describe));
    }
}

fn check_node_config(config: &NodeConfig, facts: &LedgerFacts, member: Option<&Member>) -> Result<Finding> {
    let genesis = read_genesis(&config.genesis)?;
    let chain_id = genesis.compute_chain_id();
    ensure!(
        (config.bank, chain_id) == (facts.bank, facts.chain_id),
        "it is for {} on chain {chain_id}, unlike client.toml",
        config.bank
    );
    config.storage.validate()?;
    for path in config.api.operator_token.iter().chain(&config.api.client_tokens) {
        read_token(path)?;
    }
    check_api_config(&config.api, &genesis, config.bank)?;
    config.api.http_certificate.as_ref().map(load_certificate).transpose()?;
    let listeners = [config.network.listen, config.api.stream_listen, config.api.http_listen];
    let registered =
        member.map(|Member { addresses, .. }| [&addresses.peer, &addresses.stream, &addresses.http]);
    for (listener, address) in std::iter::zip(listeners, registered.into_iter().flatten()) {
        if !address.ends_with(&format!(":{}", listener.port())) {
            return warn_if(true, format!("the node listens on {listener}, but is registered as {address}"));
        }
    }
    Ok((Level::Ok, format!("listens on {}", listeners.map(|listener| listener.to_string()).join(", "))))
}

/// A failover cannot be taken back, so the standby must be able to start. It may run already, and hold its ports.
fn check_standby_listeners(config: &NodeConfig) -> Result<Finding> {
    let listeners = [config.network.listen, config.api.stream_listen, config.api.http_listen];
    for (index, listener) in listeners.iter().enumerate() {
        TcpListener::bind((listener.ip(), 0))
            .with_context(|| format!("this host cannot listen on {listener}"))?;
        ensure!(
            !listeners[..index]
                .iter()
                .any(|other| is_covered(listener, other) || is_covered(other, listener)),
            "two listeners use port {}",
            listener.port()
        );
    }
    Ok((Level::Ok, "this host has the listeners' addresses".into()))
}

/// Returns true if a listener on `other` also takes `address`. `[::]` takes the addresses of IPv4 too.
fn is_covered(address: &SocketAddr, other: &SocketAddr) -> bool {
    let is_wildcard = other.ip().is_unspecified() && (other.is_ipv6() || address.is_ipv4());
    address.port() != 0 && address.port() == other.port() && (is_wildcard || address.ip() == other.ip())
}

/// The node runs with an archive that is missing or unwritable, but does not start with one that it cannot list.
fn check_archive(directory: PathBuf) -> Result<Finding> {
    let (sender, receiver) = mpsc::channel();
    // The volume may hang.
    thread::spawn(move || {
        let (path, parent) = (directory.display(), directory.parent().unwrap_or(&directory));
        let check_volume = |path| check_disk(path).or_else(|error| warn_if(true, format!("{error:#}")));
        sender.send(match directory.read_dir() {
            Ok(_) => check_volume(&directory),
            Err(error) if error.kind() != std::io::ErrorKind::NotFound => {
                Err(anyhow!("cannot list {path}: {error}"))
            }
            Err(_) if meridel_storage::is_mount_point(parent).unwrap_or(false) => check_volume(parent),
            Err(_) => warn_if(
                true,
                format!("{path} is missing, so nothing is archived; mount its volume, and create it there if it is new"),
            ),
        })
    });
    receiver
        .recv_timeout(PROBE_TIMEOUT)
        .unwrap_or_else(|_| warn_if(true, format!("no answer within {PROBE_TIMEOUT:?}")))
}

fn has_voting_key(keys: &NodeKeys, member: &Member) -> bool {
    let registered_key = member.voting_key.key;
    keys.voting_keys.iter().any(|key| key.get_public_key() == registered_key)
        || keys
            .hsm_voting_keys
            .iter()
            .any(|key| key.format_public_key() == hex::encode(registered_key.as_bytes()))
}

/// Two nodes with one voting key sign conflicting votes, which is proof for an exclusion.
fn check_standby_keys(
    config: &NodeConfig,
    used_keys: &Result<UsedKeys, String>,
    member: Option<&Member>,
) -> Result<Finding> {
    let (keys, directory) =
        (read_node_keys(&config.key_directory, config.bank)?, config.key_directory.display());
    let member = member.context("no current member record is available to compare with")?;
    ensure!(keys.voting_keys.len() + keys.hsm_voting_keys.len() > 0, "{directory} holds no voting*.key");
    ensure!(
        !has_voting_key(&keys, member),
        "{directory} holds the voting key in force; a standby needs its own, or starting it gets the bank excluded"
    );
    ensure!(
        keys.transport_key.get_public_key() != member.transport_key.key,
        "{directory} holds the transport key in force; a standby needs its own"
    );
    keys.hsm_voting_keys.iter().try_for_each(check_hsm)?;
    let used_keys = used_keys.as_ref().map_err(|error| anyhow!("{error}"))?;
    used_keys.require_unused(
        &format!("the transport key in {directory}"),
        &keys.transport_key.get_public_key().0,
    )?;
    let name = format!("a voting key in {directory}");
    for key in &keys.voting_keys {
        used_keys.require_unused(&name, key.get_public_key().as_bytes())?;
    }
    for key in &keys.hsm_voting_keys {
        used_keys.require_unused(&name, &hex::decode(key.format_public_key())?)?;
    }
    Ok((Level::Ok, "the keys are private, and none of them was ever registered".into()))
}

/// The node writes a missing record at its start, unless its key directory is read-only.
fn check_founding_record(config: &NodeConfig, chain_id: Hash) -> Result<Finding> {
    let record = FoundingRecord::new(&config.key_directory, config.bank, chain_id);
    if record.has_file()? {
        return Ok((Level::Ok, "the key directory records this chain".into()));
    }
    let path = record.get_path();
    warn_if(
        true,
        format!(
            "nothing keeps `init` from founding this chain again; run `touch {}`, and add that file to every copy of the keys",
            path.display()
        ),
    )
}

fn check_node_keys(config: &NodeConfig, member: Option<&Member>) -> Result<Finding> {
    let keys = read_node_keys(&config.key_directory, config.bank)?;
    let Some(member) = member else { return warn_if(true, NO_RECORD_DETAIL.into()) };
    let directory = config.key_directory.display();
    if keys.transport_key.get_public_key() != member.transport_key.key {
        bail!("transport.key in {directory} is not the registered key {}", member.transport_key.key);
    }
    ensure!(has_voting_key(&keys, member), "no voting*.key in {directory} is the registered voting key");
    keys.hsm_voting_keys.iter().try_for_each(check_hsm)?;
    if get_key_path(&config.key_directory, KeyRole::Governance).exists() {
        return warn_if(true, format!("governance.key is in {directory}; move it to an offline machine"));
    }
    Ok((Level::Ok, "the keys are private and match the member record".into()))
}

fn check_disk(data_directory: &Path) -> Result<Finding> {
    let context = || format!("cannot use {}", data_directory.display());
    let space = DiskSpace::measure(data_directory).with_context(context)?;
    let sync_time = measure_sync_time(data_directory).with_context(context)?;
    let detail = format!("{}; a sync takes {sync_time:.1?}", space.describe());
    warn_if(space.is_low() || sync_time > MAX_SYNC_TIME, detail)
}

/// Returns the median of several synced writes to a file without a name.
fn measure_sync_time(directory: &Path) -> std::io::Result<Duration> {
    let mut file = tempfile::tempfile_in(directory)?;
    let mut durations = [Duration::ZERO; 9];
    for duration in &mut durations {
        let start_time = Instant::now();
        file.write_all(&[0; 4096])?;
        file.sync_data()?;
        *duration = start_time.elapsed();
    }
    durations.sort_unstable();
    Ok(durations[durations.len() / 2])
}

#[test]
fn a_wildcard_covers_only_its_port_and_families() {
    let cases = [
        ("10.0.0.1:1", "0.0.0.0:1", true),
        ("10.0.0.1:1", "[::]:1", true),
        ("[::1]:1", "0.0.0.0:1", false),
        ("10.0.0.1:1", "10.0.0.2:1", false),
        ("10.0.0.1:1", "0.0.0.0:2", false),
        ("10.0.0.1:0", "10.0.0.1:0", false),
    ];
    for (address, other, expected) in cases {
        assert_eq!(
            is_covered(&address.parse().unwrap(), &other.parse().unwrap()),
            expected,
            "{address}, {other}"
        );
    }
}
