//! `meridel doctor`: checks of one bank's set-up. It changes nothing.

mod node;

use std::{ops::RangeInclusive, path::PathBuf, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use futures_util::{StreamExt, stream};
use meridel_client::{Client, ClientConfig, get_unix_ms};
use meridel_keystore::{CLIENT_HSM_TIMEOUT, KeyFile, StoredKey, get_role_name};
use meridel_types::{
    BankId, KeyRole, Member,
    api::{MemberState, NodePhase, NodeStatus},
    health::{MAX_LEDGER_LEAD_MS, Problem},
};
use serde::{Deserialize, Serialize};
use serde_json::json;

use self::node::{LedgerFacts, NodeChecker, serve_node_checks};
use crate::{
    connect::ClientArguments,
    describe::{describe_halt, describe_membership, format_banks, format_name, format_time},
    key_history::UsedKeys,
    output::Output,
};

pub const NODE_CHECKS_ARGUMENT: &str = "node_checks";
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const CONCURRENT_PROBE_COUNT: usize = 128;
const MAX_CLOCK_OFFSET_MS: u64 = 1000;
/// Two correct clocks can differ by this much. See docs/guarantees.md#assumptions.
const FAULTY_CLOCK_OFFSET_MS: i128 = 60_000;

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
    /// Be the child process that checks the node
    #[arg(id = NODE_CHECKS_ARGUMENT, long = "node-checks", hide = true, requires = "node_config")]
    is_node_checker: bool,
    #[arg(skip)]
    node_checker: Option<NodeChecker>,
}

impl DoctorArguments {
    /// Call this before the process gives up root's privileges.
    pub fn start_node_checker(&mut self) -> Result<()> {
        if self.node_config.is_some() && !self.is_node_checker {
            self.node_checker = Some(NodeChecker::start()?);
        }
        Ok(())
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Level {
    Ok,
    Warning,
    Error,
}

#[derive(Serialize, Deserialize)]
struct Check {
    name: String,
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
        let (level, detail) = result.unwrap_or_else(|error| (Level::Error, format!("{error:#}")));
        self.0.push(Check { name: name.into(), level, detail });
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

pub async fn run_doctor(mut arguments: DoctorArguments, output: &Output) -> Result<()> {
    if let Some(path) = arguments.node_config.as_ref().filter(|_| arguments.is_node_checker) {
        return serve_node_checks(path, &arguments);
    }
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
        checks.add_check("time_zone", check_time_zone(&config));
        let member = check_cluster(&mut checks, &client, arguments.standby).await;
        checks.add_check(
            "client_keys",
            check_client_keys(&config, &client, member.as_ref(), arguments.standby).await,
        );
        if let Some(checker) = arguments.node_checker.take() {
            let used_keys = match arguments.standby {
                true => Some(fetch_used_keys(&client).await.map_err(|error| format!("{error:#}"))),
                false => None,
            };
            let (bank, chain_id) = (client.get_bank(), client.get_verifier().get_chain_id());
            match checker.run_checks(&LedgerFacts { bank, chain_id, member, used_keys }) {
                Ok(node_checks) => checks.0.extend(node_checks),
                Err(error) => checks.add_check("node_config", Err(error)),
            }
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

fn check_time_zone(config: &ClientConfig) -> Result<Finding> {
    let Some(zone) = &config.business_time_zone else {
        let detail = "client.toml has no business_time_zone, so a value date begins at 00:00 UTC, which in New York is \
                      the evening before; set it, if only to UTC";
        return warn_if(true, detail.into());
    };
    Ok((Level::Ok, format!("business_time_zone is {zone}")))
}

async fn probe_node(client: &Client, bank: BankId) -> Result<NodeStatus> {
    let status = client.with_entry_node(bank).with_timeout(PROBE_TIMEOUT).get_node_status().await?;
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
    let members = client.get_verifier().get_member_list();
    let has_node =
        members.members.iter().all(|record| record.member.bank != own_bank || record.member.has_node());
    if !is_standby
        && has_node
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
    if status.are_clocks_split() {
        return warn_if(
            true,
            format!("{detail}; only a trusted time source can show which clocks are wrong"),
        );
    }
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
    for path in &config.old_access_keys {
        KeyFile::read_with_owner(path, config.bank, KeyRole::Access)
            .context("the messages to a key in old_access_keys cannot be read")?;
    }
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

#[test]
fn clock_check_ignores_a_minority_of_wrong_clocks() {
    assert!(check_clock(compute_median([3, -60_000, 5].into_iter())).is_ok());
    assert!(check_clock(compute_median([3, -60_000, -60_010].into_iter())).is_err());
}

#[test]
fn only_a_voter_without_a_node_is_a_warning() {
    let [voter, agent] = ["AAAADEFF", "BBBBDEFF"].map(|bank| bank.parse::<BankId>().unwrap());
    for (absent_bank, is_warning) in [(voter, true), (agent, false)] {
        let probes = [voter, agent]
            .map(|bank| (bank, (bank != absent_bank).then_some(0).ok_or_else(|| anyhow!("refused"))));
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
