//! `meridel doctor`: checks of one bank's set-up. It changes nothing.

use std::{
    io::Write,
    net::{SocketAddr, TcpListener},
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use futures_util::{StreamExt, stream};
use meridel_api::{DiskSpace, check_api_config, web::load_certificate};
use meridel_client::{Client, ClientConfig, get_unix_ms};
use meridel_keystore::{
    CLIENT_HSM_TIMEOUT, NodeKeys, StoredKey, get_key_path, get_role_name, read_genesis, read_node_keys,
    read_token,
};
use meridel_node::NodeConfig;
use meridel_storage::StoreSummary;
use meridel_types::{
    BankId, KeyRole, Member,
    api::{MemberState, NodePhase, NodeStatus},
    health::{MAX_LEDGER_LEAD_MS, Problem},
};
use serde::Serialize;
use serde_json::json;

use crate::{
    backup::{check_completeness, check_identity, check_store},
    connect::ClientArguments,
    describe::{describe_halt, describe_membership, format_banks, format_name, format_time},
    key_history::UsedKeys,
    output::Output,
    privileged_ports::check_privileged_ports,
};

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const CONCURRENT_PROBE_COUNT: usize = 128;
const MAX_CLOCK_OFFSET_MS: u64 = 1000;
/// Two correct clocks can differ by this much. See docs/guarantees.md#assumptions.
const FAULTY_CLOCK_OFFSET_MS: i128 = 60_000;
const MAX_SYNC_TIME: Duration = Duration::from_millis(20);

#[derive(Args)]
pub struct DoctorArguments {
    #[command(flatten)]
    client: ClientArguments,
    /// The node.toml, to check the node's configuration, keys and disk too
    #[arg(long, value_name = "FILE")]
    node_config: Option<PathBuf>,
    /// Also read the whole data directory, and check every checksum
    #[arg(long, requires = "node_config")]
    verify_data: bool,
    /// Check a second site before its failover: its node need not run, and must hold none of the keys in force
    #[arg(long, requires = "node_config")]
    standby: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Level {
    Ok,
    Warning,
    Error,
}

#[derive(Serialize)]
struct Check {
    name: &'static str,
    level: Level,
    detail: String,
}

/// A finding that is not an error. An error is the `Err` of a check.
type Finding = (Level, String);

fn warn_if(condition: bool, detail: String) -> Result<Finding> {
    Ok((if condition { Level::Warning } else { Level::Ok }, detail))
}

#[derive(Default)]
struct Checks(Vec<Check>);

impl Checks {
    fn add_check(&mut self, name: &'static str, result: Result<Finding>) {
        let (level, detail) = result.unwrap_or_else(|error| {
            (if error.is::<FirstReleaseNode>() { Level::Warning } else { Level::Error }, format!("{error:#}"))
        });
        self.0.push(Check { name, level, detail });
    }

    /// Records a step whose value later checks need.
    fn add_step<T>(
        &mut self,
        name: &'static str,
        result: Result<T>,
        describe: impl FnOnce(&T) -> Result<Finding>,
    ) -> Option<T> {
        let value = result.map_err(|error| self.add_check(name, Err(error))).ok()?;
        self.add_check(name, describe(&value));
        Some(value)
    }
}

pub async fn run_doctor(arguments: DoctorArguments, output: &Output) -> Result<()> {
    let mut checks = Checks::default();
    let opened = ClientConfig::read(&arguments.client.config)
        .map_err(Into::into)
        // The node that runs for the bank of a standby has another token.
        .map(|config| ClientConfig {
            operator_token: config.operator_token.filter(|_| !arguments.standby),
            ..config
        })
        .and_then(|config| Ok((arguments.client.call.open_client(&config)?, config)));
    let describe_client = |(client, config): &(Client, ClientConfig)| {
        let detail = format!("{} on chain {}", config.bank, client.get_verifier().get_chain_id());
        let is_stateless = config.state_directory.is_none();
        warn_if(
            is_stateless,
            detail + if is_stateless { "; without state_directory it forgets epochs" } else { "" },
        )
    };
    if let Some((client, config)) = checks.add_step("client_config", opened, describe_client) {
        let member = check_cluster(&mut checks, &client, arguments.standby).await;
        checks.add_check(
            "client_keys",
            check_client_keys(&config, &client, member.as_ref(), arguments.standby).await,
        );
        if let Some(path) = &arguments.node_config {
            check_node(&mut checks, path, &client, member.as_ref(), &arguments).await;
        }
    }
    let error_count = checks.0.iter().filter(|check| check.level == Level::Error).count();
    output.print_result(&json!({ "healthy": error_count == 0, "checks": checks.0 }), || {
        let describe = |Check { name, level, detail }: &Check| {
            format!("{:<8}{name}: {}", format_name(level), detail.replace('\n', "\n        "))
        };
        checks.0.iter().map(describe).collect::<Vec<_>>().join("\n")
    })?;
    ensure!(error_count == 0, "{error_count} of {} checks failed", checks.0.len());
    Ok(())
}

/// Such a node is no fault before an upgrade.
#[derive(Debug, thiserror::Error)]
#[error("it runs version 0.1.0, whose status only the `doctor` of 0.1.0 can check")]
struct FirstReleaseNode;

impl FirstReleaseNode {
    /// With this, 0.1.0 closes a stream that requests the status in the current encoding.
    const REFUSAL: &str = "closed by the node: invalid binary encoding: Unexpected variant tag";
}

async fn probe_node(client: &Client, bank: BankId) -> Result<NodeStatus> {
    let status = match client.with_entry_node(bank).with_timeout(PROBE_TIMEOUT).get_node_status().await {
        Err(error) if error.to_string().contains(FirstReleaseNode::REFUSAL) => bail!(FirstReleaseNode),
        result => result?,
    };
    let expected = (bank, client.get_verifier().get_chain_id());
    ensure!(
        (status.bank, status.chain_id) == expected,
        "the address belongs to {} on chain {}",
        status.bank,
        status.chain_id
    );
    Ok(status)
}

/// Probes every node that the client knows. `convert` runs as soon as a node's answer arrives.
pub async fn probe_nodes<T>(client: &Client, convert: fn(NodeStatus) -> T) -> Vec<(BankId, Result<T>)> {
    let probe = |bank| async move { (bank, probe_node(client, bank).await.map(convert)) };
    let probes = client.list_nodes().into_iter().map(|endpoint| probe(endpoint.bank));
    stream::iter(probes).buffered(CONCURRENT_PROBE_COUNT).collect().await
}

pub async fn collect_node_statuses(client: &Client) -> Vec<(BankId, Result<NodeStatus>)> {
    probe_nodes(client, |status| status).await
}

/// Returns how far this machine's clock is ahead of the node's.
pub fn measure_clock_offset_ms(status: &NodeStatus) -> i128 {
    i128::from(get_unix_ms()) - i128::from(status.clock_ms)
}

/// The encoding of a status has no peer's clock. `offsets_ms` come from [`measure_clock_offset_ms`].
pub fn set_clock_offsets(status: &mut NodeStatus, offsets_ms: impl Iterator<Item = (BankId, i128)>) {
    let is_voter =
        |bank| bank == status.bank || status.peers.iter().any(|peer| peer.bank == bank && peer.is_voter);
    let voter_offsets_ms = offsets_ms.filter(|(bank, _)| is_voter(*bank));
    status.local.clock_offsets_ms = voter_offsets_ms.map(|(bank, offset_ms)| (bank, -offset_ms)).collect();
}

/// Returns the bank's current record. Without a read it is the newest certified one, unless a node is in a later epoch.
async fn check_cluster(checks: &mut Checks, client: &Client, is_standby: bool) -> Option<Member> {
    let own_bank = client.get_bank();
    let read = client.with_timeout(PROBE_TIMEOUT).read_state(None, true).await.map_err(Into::into);
    let read = checks.add_step("ledger", read, |read| match &read.halt {
        Some(halt) => Err(anyhow!(describe_halt(halt))),
        None => {
            let detail =
                format!("epoch {}: {}", read.membership.get_epoch(), describe_membership(&read.membership));
            warn_if(read.membership.get_exclusions_left() == 0, detail)
        }
    });
    let certified = match read {
        Some(_) => None,
        None => Some(client.with_timeout(PROBE_TIMEOUT).fetch_certified_members().await),
    };
    let probes = probe_nodes(client, |status| (status.epoch, measure_clock_offset_ms(&status))).await;
    let claimed_epochs = probes.iter().flat_map(|(_, probe)| probe).map(|(epoch, _)| *epoch);
    let newest_epoch = claimed_epochs.fold(client.get_verifier().get_newest_epoch(), u64::max);
    let offsets =
        Vec::from_iter(probes.into_iter().map(|(bank, probe)| (bank, probe.map(|(_, offset_ms)| offset_ms))));
    if !is_standby
        && let Some(mut status) =
            checks.add_step("own_node", probe_node(client, own_bank).await, check_own_node)
    {
        set_clock_offsets(
            &mut status,
            offsets.iter().filter_map(|(bank, offset)| Some((*bank, *offset.as_ref().ok()?))),
        );
        checks.add_check("quorum", check_quorum(&status, &offsets));
        let commit_detail = format!("the node last committed a block {} s ago", status.commit_age_ms / 1000);
        checks.add_check("progress", report_problem(status.find_stall(), commit_detail));
        checks.add_check("history_copies", check_history_copies(&status));
    }
    let membership = client.get_verifier().get_newest_membership();
    checks.add_check("peers", check_peers(&offsets, |bank| membership.find_index(bank).is_some()));
    let other_offsets =
        offsets.into_iter().filter(|(bank, _)| *bank != own_bank && membership.find_index(*bank).is_some());
    let offset_ms = compute_median(other_offsets.flat_map(|(_, offset)| offset));
    checks.add_check("clock", check_clock(offset_ms));
    if let Some(read) = &read {
        // If this machine's clock is behind, the check above names that cause.
        let clock_ms = i128::from(get_unix_ms()) - offset_ms.unwrap_or(0).min(0);
        checks.add_check("ledger_time", check_ledger_time(read.ledger.time_ms, clock_ms));
    }
    let certified = certified.filter(|list| list.epoch >= newest_epoch).map(|list| list.members.clone());
    let records = read.map(|read| read.members).or(certified)?;
    records.into_iter().map(|record| record.member).find(|member| member.bank == own_bank)
}

fn check_own_node(status: &NodeStatus) -> Result<Finding> {
    let disconnected: Vec<_> = status
        .peers
        .iter()
        .filter(|peer| peer.is_voter && !peer.is_connected)
        .map(|peer| peer.bank)
        .collect();
    let detail =
        format!("{}; disconnected voters: {}", format_name(status.phase), format_banks(disconnected.clone()));
    ensure!(
        status.phase != NodePhase::Recovering || disconnected.len() < usize::from(status.fault_bound),
        "{detail}\nif they run, and have changed their transport keys or addresses since epoch {}, append the \
         output of another bank's `meridel members --bootstrap` to node.toml, and restart the node",
        status.epoch
    );
    status.check_readiness().map_err(|error| anyhow!("{}; {detail}", error.message))?;
    warn_if(!disconnected.is_empty() || status.excluded.contains(&status.bank), detail)
}

fn report_problem(problem: Option<Problem>, ok_detail: String) -> Result<Finding> {
    let Some(Problem { is_critical, title, reason, .. }) = problem else { return Ok((Level::Ok, ok_detail)) };
    ensure!(!is_critical, "{title}: {reason}");
    Ok((Level::Warning, format!("{title}: {reason}")))
}

/// A voter reports a wrong clock only as `lagging`, and only once it would refuse most leaders' blocks.
fn check_quorum(status: &NodeStatus, offsets: &[(BankId, Result<i128>)]) -> Result<Finding> {
    let (level, detail) = report_problem(status.find_quorum_problem(), status.describe_available_voters())?;
    let peers = status.peers.iter().filter(|peer| peer.is_voter).map(|peer| (peer.bank, peer.state));
    let states = Vec::from_iter(peers.chain([(status.bank, status.state)]));
    let is_counted = |bank: &BankId| states.contains(&(*bank, MemberState::Voting));
    let running = offsets
        .iter()
        .filter(|(bank, _)| is_counted(bank) || states.contains(&(*bank, MemberState::Lagging)));
    let offsets_ms = running.filter_map(|(bank, offset)| Some((*bank, *offset.as_ref().ok()?)));
    let agreeing = find_agreeing_clocks(offsets_ms.clone().map(|(_, offset_ms)| offset_ms));
    let faulty = Vec::from_iter(offsets_ms.filter(|(_, offset_ms)| !agreeing.contains(offset_ms)));
    if faulty.is_empty() {
        return Ok((level, detail));
    }
    let banks = format_banks(faulty.iter().map(|(bank, _)| *bank));
    warn_if(
        status.count_available_voters()
            <= usize::from(status.quorum) + faulty.iter().filter(|(bank, _)| is_counted(bank)).count(),
        format!(
            "{detail}; but these count as faulty, because their clocks are over {FAULTY_CLOCK_OFFSET_MS} ms off: {banks}"
        ),
    )
}

fn check_history_copies(status: &NodeStatus) -> Result<Finding> {
    let mut detail =
        format!("{} of {} voters report the whole history", status.full_copy_count, status.voter_count);
    let peer_states = status.peers.iter().filter(|peer| peer.is_voter).map(|peer| peer.state);
    let states = peer_states.chain(status.is_voter.then_some(status.state));
    let starting_count = states.filter(|state| *state == MemberState::Recovering).count();
    if starting_count > 0 {
        detail += &format!(", and {starting_count} cannot tell until a quorum has answered them");
    }
    ensure!(
        status.full_copy_count > status.fault_bound,
        "{detail}; replace no disk that still works until f + 1 report it"
    );
    Ok((Level::Ok, detail))
}

/// A member without a vote need not run a node.
fn check_peers(probes: &[(BankId, Result<i128>)], is_voter: impl Fn(BankId) -> bool) -> Result<Finding> {
    let failures = probes.iter().filter_map(|(bank, result)| Some((*bank, result.as_ref().err()?)));
    let mut detail =
        format!("{} of {} nodes give their status", probes.len() - failures.clone().count(), probes.len());
    for (bank, error) in failures.clone() {
        detail += &format!(
            "\n{bank}{}: {error}",
            if is_voter(bank) { "" } else { " (no voter, so it needs no node)" }
        );
    }
    warn_if(failures.map(|(bank, _)| bank).any(&is_voter), detail)
}

/// Returns the range that holds the most of `times_ms` that can all be right. Two clocks can each be
/// near the median, and yet too far from each other to vote together.
pub fn find_agreeing_clocks(times_ms: impl Iterator<Item = i128> + Clone) -> RangeInclusive<i128> {
    let ranges = times_ms.clone().map(|start_ms| start_ms..=start_ms + FAULTY_CLOCK_OFFSET_MS);
    ranges
        .max_by_key(|range| times_ms.clone().filter(|time_ms| range.contains(time_ms)).count())
        .unwrap_or(0..=0)
}

/// A minority of wrong clocks cannot move the median.
fn compute_median(offsets_ms: impl Iterator<Item = i128>) -> Option<i128> {
    let mut offsets_ms: Vec<_> = offsets_ms.collect();
    offsets_ms.sort_unstable();
    offsets_ms.get(offsets_ms.len() / 2).copied()
}

fn check_ledger_time(ledger_time_ms: u64, clock_ms: i128) -> Result<Finding> {
    let (time, lead_ms) = (format_time(ledger_time_ms), i128::from(ledger_time_ms) - clock_ms);
    ensure!(
        lead_ms <= MAX_LEDGER_LEAD_MS.into(),
        "ledger time is {time}, {} s ahead of the clocks, because the voters' clocks were once ahead; \
         new batches and motions expire or are refused\n\
         next step: correct the clocks, and pass the motion `reset-time {ledger_time_ms}` (docs/runbooks.md)",
        lead_ms / 1000
    );
    Ok((Level::Ok, time))
}

fn check_clock(median_offset_ms: Option<i128>) -> Result<Finding> {
    let Some(offset_ms) = median_offset_ms else {
        return warn_if(true, "no other node gives its status, so there is no clock to compare with".into());
    };
    let detail =
        format!("this machine's clock differs by {offset_ms:+} ms from the median of the other nodes");
    ensure!(
        offset_ms.unsigned_abs() <= MAX_CLOCK_OFFSET_MS.into(),
        "{detail}; the limit is {MAX_CLOCK_OFFSET_MS} ms"
    );
    Ok((Level::Ok, detail))
}

const NO_RECORD_DETAIL: &str = "readable, but no current member record is available to compare with";

/// Has the token sign, if the key is in one.
fn check_hsm(key: &StoredKey) -> Result<()> {
    Ok(key.to_hsm_key(CLIENT_HSM_TIMEOUT).map_or(Ok(()), |key| key.check_signing())?)
}

async fn check_client_keys(
    config: &ClientConfig,
    client: &Client,
    member: Option<&Member>,
    is_standby: bool,
) -> Result<Finding> {
    let Some(member) = member else { return warn_if(true, NO_RECORD_DETAIL.into()) };
    let keys = [
        (&config.payment_key, KeyRole::Payment, &member.payment_key),
        (&config.access_key, KeyRole::Access, &member.access_key),
    ];
    let mut detail = "the configured keys are private and match the member record";
    for (path, role, registered) in keys {
        let Some(path) = path else { continue };
        let key = StoredKey::read_with_role(path, role)?;
        let is_registered = key.format_public_key() == registered.key.to_string();
        let is_standby_key = is_standby && role == KeyRole::Payment && !is_registered;
        if is_standby_key {
            fetch_used_keys(client)
                .await?
                .require_unused(&path.display().to_string(), &hex::decode(key.format_public_key())?)?;
            detail =
                "the configured keys are private; the payment key is the standby's own, and not in force yet";
        }
        ensure!(
            is_registered || is_standby_key,
            "{} is not the registered {} key {}; install that key, or pass the motion `replace-key` for this one",
            path.display(),
            get_role_name(role),
            registered.key
        );
        check_hsm(&key)?;
    }
    Ok((Level::Ok, detail.into()))
}

async fn fetch_used_keys(client: &Client) -> Result<UsedKeys> {
    UsedKeys::fetch(client, &client.read_state(None, false).await?).await
}

async fn check_node(
    checks: &mut Checks,
    path: &Path,
    client: &Client,
    member: Option<&Member>,
    arguments: &DoctorArguments,
) {
    // The registered addresses are those of the other site.
    let describe =
        |config: &NodeConfig| check_node_config(config, client, member.filter(|_| !arguments.standby));
    let Some(config) = checks.add_step("node_config", NodeConfig::read(path), describe) else { return };
    if let Err(error) = check_privileged_ports(&config) {
        checks.add_check("ports", Err(error));
    }
    let keys = if arguments.standby {
        checks.add_check("listeners", check_standby_listeners(&config));
        check_standby_keys(&config, client, member).await
    } else {
        check_node_keys(&config, member)
    };
    checks.add_check("node_keys", keys);
    // A standby without a backup creates its data directory at its first start.
    let directory =
        config.data_directory.ancestors().find(|directory| !arguments.standby || directory.exists());
    checks.add_check("disk", check_disk(directory.unwrap_or(Path::new("."))));
    if let Some(directory) =
        config.storage.get_archive_path(config.bank, client.get_verifier().get_chain_id())
    {
        checks.add_check("archive", check_archive(directory));
    }
    let has_no_files = match std::fs::read_dir(&config.data_directory) {
        Ok(mut entries) => {
            entries.all(|entry| entry.is_ok_and(|entry| entry.file_name() == meridel_storage::LOST_AND_FOUND))
        }
        Err(error) => error.kind() == std::io::ErrorKind::NotFound,
    };
    if arguments.verify_data && arguments.standby && has_no_files {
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

fn check_node_config(config: &NodeConfig, client: &Client, member: Option<&Member>) -> Result<Finding> {
    let genesis = read_genesis(&config.genesis)?;
    let chain_id = genesis.compute_chain_id();
    let expected = (client.get_bank(), client.get_verifier().get_chain_id());
    ensure!(
        (config.bank, chain_id) == expected,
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
async fn check_standby_keys(
    config: &NodeConfig,
    client: &Client,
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
    let used_keys = fetch_used_keys(client).await?;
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
fn clock_check_ignores_a_minority_of_wrong_clocks() {
    assert!(check_clock(compute_median([3, -60_000, 5].into_iter())).is_ok());
    assert!(check_clock(compute_median([3, -60_000, -60_010].into_iter())).is_err());
}

#[test]
fn only_a_voter_without_a_node_is_a_warning() {
    let [voter, agent] = ["AAAADEFF", "BBBBDEFF"].map(|bank| bank.parse::<BankId>().unwrap());
    for (absent_bank, is_warning) in [(voter, true), (agent, false)] {
        let probes = [voter, agent].map(|bank| (bank, (bank != absent_bank).then_some(0).context("refused")));
        let (level, detail) = check_peers(&probes, |bank| bank == voter).unwrap();
        assert_eq!(level == Level::Warning, is_warning, "{detail}");
        assert!(detail.contains(&absent_bank.to_string()), "{detail}");
    }
}

#[test]
fn ledger_time_is_ahead_from_60_s() {
    assert_eq!([60_000, 60_001].map(|time_ms| check_ledger_time(time_ms, 0).is_ok()), [true, false]);
}

#[test]
fn a_clock_near_the_median_can_disagree_with_the_others() {
    assert_eq!(find_agreeing_clocks([15_000, 0, 0, 70_000].into_iter()), 0..=60_000);
    assert_eq!(find_agreeing_clocks([30_000, -30_000, 30_000, -30_000].into_iter()), -30_000..=30_000);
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
