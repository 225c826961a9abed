//! The commands `bench`, `run`, `create`, `strategy` and `merge`.

use std::{
    collections::BTreeSet,
    fmt,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use meridel_client::get_unix_ms;
use meridel_types::{MAX_BANK_WAITING_COUNT, MAX_VOTER_COUNT};

use crate::{
    cluster::{Cluster, ClusterOptions, ClusterPlan, MemberOptions, read_strategy},
    load::{GRACE_US, HaltPolicy, MessageFormat, Schedule, Workload, WorkloadOptions},
    report::Record,
    scenario::{Fault, Scenario, parse_seconds, validate_faults},
    session::{Session, SessionOptions},
    timeline::EventLog,
};

pub const READY_TIMEOUT: Duration = Duration::from_secs(180);
/// The time that a process needs between readiness and a shared time zero.
const START_MARGIN_MS: u64 = 5000;

/// Where the load goes, and what is kept of it.
#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Target")]
pub struct TargetOptions {
    /// Drives the running cluster of this directory, instead of starting one.
    #[arg(long, value_name = "DIRECTORY", conflicts_with = "ClusterOptions")]
    cluster: Option<PathBuf>,
    /// Creates the new cluster here and keeps it, with the logs of its nodes.
    #[arg(long, value_name = "DIRECTORY", conflicts_with = "cluster")]
    keep: Option<PathBuf>,
    /// Sends only the load of these bank indexes, such as 0-9,12.
    #[arg(long, requires = "cluster", value_parser = parse_banks)]
    banks: Option<BTreeSet<usize>>,
    /// Time zero in Unix milliseconds, for processes that share the load.
    #[arg(long, requires = "cluster")]
    start_at_ms: Option<u64>,
    /// Writes the record that `merge` reads.
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    /// The memory for batches that are signed ahead of their time.
    #[arg(long, default_value_t = 1024)]
    lookahead_mib: u32,
    /// Each client has its own connections, and runs on one thread [default: one for each 13,000 batches/s, or 3,250 in a new cluster].
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=8))]
    clients_per_bank: Option<u8>,
}

fn parse_banks(text: &str) -> Result<BTreeSet<usize>> {
    let mut banks = BTreeSet::new();
    for range in text.split(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        let (first, last): (usize, usize) = (first.parse()?, last.parse()?);
        ensure!(first <= last && last < MAX_VOTER_COUNT, "{range} is not an ascending range of bank indexes");
        banks.extend(first..=last);
    }
    Ok(banks)
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Faults")]
pub struct FaultOptions {
    /// SECONDS:ACTION:TARGET[:LABEL], with the actions and targets of a scenario. Repeatable.
    #[arg(long = "fault", value_name = "FAULT")]
    faults: Vec<Fault>,
    /// Excludes banks at this interval, and readmits them one interval later.
    #[arg(long, value_parser = parse_seconds)]
    churn_interval_s: Option<Duration>,
    /// How many banks each step of the churn changes at once; 8 is an accusation storm.
    #[arg(long, default_value_t = 1, requires = "churn_interval_s")]
    churn_group: usize,
}

/// What `bench` and `run` have in common once their inputs are read.
struct Run<'a> {
    target: &'a TargetOptions,
    duration_us: u64,
    faults: FaultOptions,
    history_path: Option<&'a Path>,
    drops_refused: bool,
    gateways: Option<GatewayPlan>,
    /// For each bank.
    waiting_count: u16,
    members: MemberOptions,
    /// The allowance that the load needs, or 0 to leave it as it is.
    daily_bytes: u64,
    /// By bank index, unless `--clients-per-bank` is set.
    client_counts: Vec<usize>,
}

struct GatewayPlan {
    program: PathBuf,
    banks: Vec<usize>,
    format: MessageFormat,
}

impl TargetOptions {
    fn open_cluster(&self, plan: &ClusterPlan) -> Result<Arc<Cluster>> {
        match &self.cluster {
            Some(directory) => Cluster::open(directory, self.banks.clone().map(Vec::from_iter)),
            None => Cluster::create(plan, self.keep.as_deref()),
        }
    }

    fn get_lookahead_bytes(&self) -> u64 {
        u64::from(self.lookahead_mib) << 20
    }
}

impl Run<'_> {
    fn validate(&self, cluster: &Cluster) -> Result<()> {
        let FaultOptions { faults, churn_group, .. } = &self.faults;
        validate_faults(faults, cluster.get_voter_count())?;
        if let Some(fault) = faults.iter().find(|fault| !cluster.is_local && fault.action.needs_process()) {
            anyhow::bail!(
                "the action {} needs the node's process, which --cluster does not control",
                fault.action
            );
        }
        ensure!(
            (1..=cluster.get_voter_count()).contains(churn_group),
            "--churn-group must be 1 to the voter count"
        );
        Ok(())
    }

    fn execute(
        self,
        cluster: Arc<Cluster>,
        build_schedule: impl FnOnce(&Cluster) -> Result<Schedule>,
    ) -> Result<Record> {
        let Self { target, duration_us, history_path, drops_refused, .. } = self;
        self.validate(&cluster)?;
        let schedule = build_schedule(&cluster)?;
        let time_left_ms =
            target.start_at_ms.map(|start_ms| start_ms.saturating_sub(get_unix_ms() + START_MARGIN_MS));
        cluster.start(time_left_ms.map_or(READY_TIMEOUT, |time_ms| {
            Duration::from_millis(time_ms / 2).max(Duration::from_secs(1))
        }))?;
        cluster.ensure_allowance(self.daily_bytes)?;
        cluster.register_members(self.members)?;
        if let Some(GatewayPlan { program, banks, format }) = &self.gateways {
            cluster.start_gateways(program, banks, *format)?;
        }
        if self.waiting_count > 0 {
            let count = cluster.fill_queues(self.waiting_count.into(), duration_us)?;
            eprintln!("{count} transfers wait");
        }
        let options = SessionOptions {
            client_counts: &Vec::from_iter(
                self.client_counts.iter().map(|count| target.clients_per_bank.map_or(*count, usize::from)),
            ),
            duration_us,
            halt_policy: HaltPolicy::Report,
            drops_refused,
            history_path,
            start_unix_ms: target.start_at_ms,
        };
        let mut session = Session::start(Arc::clone(&cluster), schedule, &options)?;
        let events = Arc::clone(&session.events);
        events.add_event(format!(
            "load of {} banks on {} voters",
            cluster.banks.len(),
            cluster.get_voter_count()
        ));
        let last_us = self.faults.faults.iter().map(|fault| fault.at_us).fold(duration_us, u64::max);
        let (labels, churn) = thread::scope(|scope| {
            let churn = scope.spawn(|| self.run_churn(&cluster, &events));
            let labels = cluster.apply_faults(&self.faults.faults, &events, last_us + GRACE_US);
            (labels, churn.join().expect("the churn does not panic"))
        });
        if labels.is_err() {
            session.stop_scheduling();
        }
        let drained = session.drain_load()?;
        let record = drained.build_record(labels?)?;
        target.record.iter().try_for_each(|path| record.write(path))?;
        churn.context("the churn stopped early")?;
        Ok(record)
    }

    /// A step that is late starts at once. The last exclusions are readmitted only if time remains.
    fn run_churn(&self, cluster: &Cluster, events: &EventLog) -> Result<()> {
        let Some(interval) = self.faults.churn_interval_s else { return Ok(()) };
        let candidates: Vec<_> = (0..cluster.get_voter_count()).rev().collect();
        let is_cancelled = || events.clock.get_us() > self.duration_us + GRACE_US;
        for step_index in 0.. {
            let time_us = events.clock.get_us().max(interval.as_micros() as u64 * (step_index as u64 + 1));
            if time_us >= self.duration_us {
                break;
            }
            events.clock.sleep_until(time_us, || false);
            events.add_event(cluster.run_churn_step(
                &candidates,
                self.faults.churn_group,
                step_index,
                &is_cancelled,
            )?);
        }
        Ok(())
    }
}

#[derive(Debug, clap::Args)]
pub struct BenchArguments {
    /// How long operations are scheduled.
    #[arg(long, default_value = "10", value_parser = parse_seconds)]
    duration_s: Duration,
    /// Writes one JSON line for each operation, about 250 bytes each.
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Only these bank indexes pay, such as 0-2, and they share the whole --rate.
    #[arg(long, value_parser = parse_banks, conflicts_with = "banks")]
    debtors: Option<BTreeSet<usize>>,
    /// Starts a gateway for each paying bank, and sends it each batch as a message of this format.
    #[arg(long, value_name = "FORMAT")]
    gateway: Option<MessageFormat>,
    /// The `meridel` program that runs the gateways [default: this program].
    #[arg(long, value_name = "FILE", requires = "gateway")]
    gateway_program: Option<PathBuf>,
    /// Before time zero, each bank queues this many transfers that never settle.
    #[arg(long, value_name = "COUNT", default_value_t = 0, value_parser = clap::value_parser!(u16).range(..=MAX_BANK_WAITING_COUNT as i64))]
    waiting_transfers: u16,
    #[command(flatten)]
    workload: WorkloadOptions,
    #[command(flatten)]
    members: MemberOptions,
    #[command(flatten)]
    faults: FaultOptions,
    #[command(flatten)]
    new_cluster: ClusterOptions,
    #[command(flatten)]
    target: TargetOptions,
}

pub fn run_bench(arguments: BenchArguments) -> Result<Record> {
    let BenchArguments {
        duration_s,
        history,
        debtors,
        gateway,
        gateway_program,
        waiting_transfers: waiting_count,
        mut workload,
        members,
        faults,
        new_cluster,
        target,
    } = arguments;
    let duration_us = duration_s.as_micros() as u64;
    let cluster = target.open_cluster(&ClusterPlan::new(new_cluster))?;
    cluster.select_paying_members(members)?;
    let mut signer = cluster.build_signer(duration_us)?;
    if let Some(debtors) = &debtors {
        let bank_count = cluster.get_voter_count();
        ensure!(debtors.last() < Some(&bank_count), "--debtors must be below {bank_count}");
        signer.retain_banks(&Vec::from_iter(debtors.iter().copied()));
    }
    let program = gateway_program.map_or_else(std::env::current_exe, Ok)?;
    let gateways = gateway.map(|format| GatewayPlan { program, banks: signer.list_banks(), format });
    if gateways.is_some() {
        // A gateway refuses a repeated UETR without an entry, which the history cannot confirm.
        workload.repeated_uetr_share = 0.0;
    }
    let (history_path, drops_refused) = (history.as_deref(), workload.drop_refused);
    let workload = Workload::with_members(workload, cluster.get_genesis(), signer, members.paying_members)?;
    let workload = if debtors.is_some() { workload.with_whole_rate() } else { workload };
    let (daily_bytes, client_counts) = (
        workload.estimate_daily_bytes(duration_s.as_secs_f64()),
        workload.list_client_counts(cluster.is_local && gateways.is_none()),
    );
    Run {
        target: &target,
        duration_us,
        waiting_count,
        members,
        faults,
        history_path,
        drops_refused,
        gateways,
        daily_bytes,
        client_counts,
    }
    .execute(cluster, |_| Ok(workload.into_schedule(duration_us, target.get_lookahead_bytes())))
}

#[derive(Debug, clap::Args)]
pub struct RunArguments {
    /// A directory with scenario.json, accounts.csv and trace.jsonl.
    scenario_directory: PathBuf,
    /// Writes one JSON line for each trace line.
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    #[command(flatten)]
    new_cluster: ClusterOptions,
    #[command(flatten)]
    target: TargetOptions,
}

fn plan_scenario(scenario: &Scenario, options: ClusterOptions) -> Result<ClusterPlan> {
    ensure!(
        options.voters.is_none() && options.fault_bound.is_none(),
        "scenario.json sets the voters and the fault bound; leave out --voters and --fault-bound"
    );
    let options =
        ClusterOptions { voters: Some(scenario.voter_count), fault_bound: scenario.fault_bound, ..options };
    Ok(ClusterPlan { accounts: Some(scenario.accounts.clone()), ..ClusterPlan::new(options) })
}

pub fn run_scenario(arguments: RunArguments) -> Result<Record> {
    let RunArguments { scenario_directory, history, new_cluster, target } = arguments;
    let scenario = Scenario::read(&scenario_directory)?;
    let cluster = target.open_cluster(&plan_scenario(&scenario, new_cluster)?)?;
    let genesis = cluster.get_genesis();
    ensure!(
        genesis.members.len() == scenario.voter_count
            && genesis.accounts == scenario.accounts
            && scenario.fault_bound.is_none_or(|fault_bound| fault_bound == genesis.fault_bound),
        "the cluster's genesis is not the scenario's; write it with `meridel-lab create --scenario`"
    );
    let Scenario { trace, mut faults, .. } = scenario;
    // Of several processes, the one that drives bank 0 applies the faults.
    faults.retain(|_| cluster.banks.contains(&0));
    let (duration_us, faults) =
        (trace.get_duration_us(), FaultOptions { faults, churn_interval_s: None, churn_group: 1 });
    Run {
        target: &target,
        duration_us,
        faults,
        history_path: history.as_deref(),
        drops_refused: false,
        gateways: None,
        waiting_count: 0,
        members: MemberOptions::default(),
        daily_bytes: 0,
        client_counts: vec![1; cluster.get_voter_count()],
    }
    .execute(cluster, |cluster| {
        Ok(trace.into_schedule(cluster.build_signer(duration_us)?, target.get_lookahead_bytes()))
    })
}

#[derive(Debug, clap::Args)]
pub struct CreateArguments {
    #[arg(long)]
    directory: PathBuf,
    /// Bank i is on host i % the number of hosts [default: loopback]. --voters defaults to that number.
    #[arg(long, value_delimiter = ',', value_name = "HOST,...")]
    hosts: Vec<String>,
    /// Each node of a host takes three ports from here [default: 7400, or free ones on loopback].
    #[arg(long)]
    base_port: Option<u16>,
    /// Takes the voters, the fault bound and the accounts from this scenario directory.
    #[arg(long, value_name = "DIRECTORY")]
    scenario: Option<PathBuf>,
    #[command(flatten)]
    new_cluster: ClusterOptions,
}

#[derive(serde::Serialize)]
struct CreatedNode {
    bank: usize,
    host: String,
    config: PathBuf,
}

/// The text form of a cluster is one line for each node: bank index, host and the path of node.toml.
#[derive(serde::Serialize)]
pub struct CreatedCluster {
    nodes: Vec<CreatedNode>,
}

impl fmt::Display for CreatedCluster {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_node =
            |CreatedNode { bank, host, config }: &_| format!("{bank} {host} {}", config.display());
        self.nodes.iter().map(format_node).join("\n").fmt(formatter)
    }
}

pub fn create_cluster(arguments: CreateArguments) -> Result<CreatedCluster> {
    let CreateArguments { directory, hosts, base_port, scenario, mut new_cluster } = arguments;
    ensure!(
        new_cluster.link_mbit_s.is_none(),
        "--link-mbit-s needs a cluster that bench, run or drill starts"
    );
    if let Some(host) = hosts.iter().duplicates().next() {
        bail!("--hosts repeats {host:?}, whose nodes would share ports; list it once and set --voters");
    }
    let plan = if let Some(scenario_directory) = scenario {
        plan_scenario(&Scenario::read(&scenario_directory)?, new_cluster)?
    } else {
        new_cluster.voters = new_cluster.voters.or((!hosts.is_empty()).then_some(hosts.len()));
        ClusterPlan::new(new_cluster)
    };
    let devnet = ClusterPlan { hosts, base_port, ..plan }.create_directory(&directory)?;
    let describe_node = |(index, node): (usize, &meridel_devnet::Node)| {
        let address = &node.get_member().addresses.peer;
        let host = address.rsplit_once(':').map_or("", |(host, _)| host).into();
        CreatedNode { bank: index, host, config: node.get_config_path() }
    };
    Ok(CreatedCluster { nodes: devnet.get_nodes().iter().enumerate().map(describe_node).collect() })
}

#[derive(Debug, clap::Args)]
pub struct StrategyArguments {
    file: PathBuf,
    #[arg(long, value_name = "DIRECTORY")]
    cluster: PathBuf,
    /// The index of the bank that leads at the start. The placement is relative to it.
    #[arg(long)]
    leader: usize,
    /// The epoch and the view at the start, which select the order of the next leaders.
    #[arg(long, default_value_t = 0)]
    epoch: u64,
    #[arg(long, default_value_t = 0)]
    view: u64,
    /// When the rules start to apply, in Unix milliseconds [default: now].
    #[arg(long)]
    start_at_ms: Option<u64>,
    /// How long the rules apply.
    #[arg(long, value_parser = parse_seconds)]
    duration_s: Duration,
}

/// Bank indexes. The text form has one line for each field.
#[derive(serde::Serialize)]
pub struct PlacedCoalition {
    faulty_voters: Vec<usize>,
    to_exclude: Vec<usize>,
    honest: Vec<usize>,
}

impl fmt::Display for PlacedCoalition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [faulty_voters, to_exclude, honest] =
            [&self.faulty_voters, &self.to_exclude, &self.honest].map(|banks| banks.iter().join(","));
        write!(formatter, "faulty_voters {faulty_voters}\nto_exclude {to_exclude}\nhonest {honest}")
    }
}

pub fn schedule_strategy(arguments: &StrategyArguments) -> Result<PlacedCoalition> {
    let (strategy, cluster) = (read_strategy(&arguments.file)?, Cluster::open(&arguments.cluster, None)?);
    let coalition = cluster.place_coalition(&strategy, arguments.epoch, arguments.view, arguments.leader)?;
    let start_ms = arguments.start_at_ms.unwrap_or_else(get_unix_ms);
    let end_ms = start_ms.saturating_add(arguments.duration_s.as_millis() as u64);
    cluster.schedule_strategy(&strategy, &coalition, start_ms..end_ms)?;
    Ok(PlacedCoalition {
        faulty_voters: cluster.find_indexes(&coalition.voters),
        to_exclude: cluster.find_indexes(&coalition.excluded),
        honest: cluster.list_honest_banks(&coalition),
    })
}

#[derive(Debug, clap::Args)]
pub struct MergeArguments {
    /// The files that --record wrote, one for each load process.
    #[arg(required = true)]
    records: Vec<PathBuf>,
    /// How far the wall clocks of the load processes may have differed when they began.
    #[arg(long, default_value_t = 1)]
    clock_tolerance_s: u16,
    /// Accepts records that do not cover every bank.
    #[arg(long)]
    partial: bool,
}

pub fn merge_records(arguments: &MergeArguments) -> Result<Record> {
    let mut merged = Record::read(&arguments.records[0])?;
    for path in &arguments.records[1..] {
        merged.merge(Record::read(path)?).with_context(|| format!("cannot merge {}", path.display()))?;
    }
    let missing: Vec<_> = (0..merged.bank_count).filter(|bank| !merged.banks.contains(bank)).collect();
    ensure!(arguments.partial || missing.is_empty(), "no record covers the banks {missing:?}; see --partial");
    merged.check_merged_order(arguments.clock_tolerance_s.into());
    Ok(merged)
}
