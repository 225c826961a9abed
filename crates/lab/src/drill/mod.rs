//! Drills: a named fault under load, with conditions that must hold and targets that are measured.

mod catalog;
mod churn;
mod context;
mod flaky_links;
mod floor;
mod liars;
mod limited_links;
mod outages;
mod slow_nodes;
mod storm;
mod strategy;
mod wide_area;

use std::{collections::BTreeMap, fmt, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use meridel_adversary::strategy::{Coalition, Strategy};
use serde::Serialize;

pub use self::catalog::DrillName;
use self::context::{Condition, Drill, Findings, Target, select_seconds};
use crate::{
    cluster::{Cluster, ClusterOptions, Labels, read_strategy},
    command::READY_TIMEOUT,
    load::{HaltPolicy, Workload, WorkloadOptions},
    report::{Record, Report, round_figure},
    scenario::{MAX_TIME_US, parse_seconds},
    session::{Session, SessionOptions},
};

/// The load lasts as long as the script, so only a few seconds are signed ahead.
const LOOKAHEAD_BYTES: u64 = 32 << 20;
/// A script holds about this many states at most, which bounds the allowance that its load needs.
const STEP_COUNT: f64 = 4.0;

#[derive(Debug, clap::Args)]
pub struct DrillArguments {
    name: DrillName,
    #[command(flatten)]
    options: DrillOptions,
}

#[derive(Debug, clap::Args)]
pub struct DrillOptions {
    /// How long each state is held [default: 5; flaky-links: 600; limited-links, strategy: 90; saturated-links, slow-site: 20].
    #[arg(long, value_parser = parse_seconds)]
    duration_s: Option<Duration>,
    /// The fault-free time before the first fault.
    #[arg(long, default_value = "5", value_parser = parse_seconds)]
    warmup_s: Duration,
    /// How long any one step may take.
    #[arg(long, default_value = "60", value_parser = parse_seconds)]
    timeout_s: Duration,
    /// Also fails if a speed target is missed.
    #[arg(long)]
    assert_targets: bool,
    /// Creates the cluster here and keeps it, with the logs of its nodes.
    #[arg(long, value_name = "DIRECTORY")]
    keep: Option<PathBuf>,
    /// Storm: the one-way delay of every link, which keeps batches in flight. --sites replaces it.
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(..=10_000))]
    link_delay_ms: u64,
    /// Storm: the batches in proposed, uncommitted blocks at each wave [default: 0.15 s of --rate].
    #[arg(long)]
    in_flight: Option<u64>,
    /// Storm: the time in which all flags must land.
    #[arg(long, default_value = "2", value_parser = parse_seconds)]
    storm_window_s: Duration,
    /// Churn: the epoch changes that the node misses.
    #[arg(long, default_value_t = 100, value_parser = clap::builder::RangedU64ValueParser::<usize>::from(2..=100_000))]
    epochs: usize,
    /// Strategy: the file with the rules and the placement of the faulty members.
    #[arg(long, value_name = "FILE", required_if_eq("name", "strategy"), value_parser = parse_strategy)]
    strategy: Option<Strategy>,
    #[command(flatten)]
    workload: WorkloadOptions,
    #[command(flatten)]
    new_cluster: ClusterOptions,
}

fn parse_strategy(path: &str) -> Result<Strategy, String> {
    read_strategy(path.as_ref()).map_err(|error| format!("{error:#}"))
}

#[derive(Debug, Serialize)]
pub struct DrillReport {
    pub drill: DrillName,
    pub passed: bool,
    pub conditions: Vec<Condition>,
    pub targets: Vec<Target>,
    pub figures: BTreeMap<String, f64>,
    #[serde(flatten)]
    pub report: Report,
}

fn start_session(name: DrillName, options: &DrillOptions) -> Result<(Session, Coalition)> {
    let mut workload = options.workload.clone();
    ensure!(workload.rate > 0.0, "a drill needs a --rate above 0");
    workload.read_rate.get_or_insert(workload.rate / 10.0);
    // A stale read is most likely from another node than the one that gave the receipt.
    workload.read_any_node = true;
    let cluster = Cluster::create(&name.plan_cluster(options), options.keep.as_deref())?;
    ensure!(cluster.get_fault_bound() > 0, "a drill needs a --fault-bound above 0");
    let (duration_us, drops_refused) =
        (MAX_TIME_US, workload.drop_refused || name == DrillName::SaturatedLinks);
    workload.validate(cluster.get_voter_count())?;
    cluster.start(READY_TIMEOUT)?;
    let duration = options.duration_s.unwrap_or(name.get_default_duration()) + options.timeout_s;
    let duration_s = STEP_COUNT * duration.as_secs_f64();
    let (mut coalition, mut signer) = (Coalition::default(), cluster.build_signer(duration_us)?);
    if name == DrillName::Strategy {
        coalition = strategy::prepare_coalition(&cluster, options)?;
        signer.retain_banks(&cluster.list_honest_banks(&coalition));
    }
    let workload = Workload::new(workload, cluster.get_genesis(), signer)?;
    cluster.ensure_allowance(workload.estimate_daily_bytes(duration_s))?;
    let client_counts = &workload.list_client_counts(cluster.is_local);
    let schedule = workload.into_schedule(duration_us, LOOKAHEAD_BYTES);
    let options = SessionOptions {
        client_counts,
        duration_us,
        halt_policy: HaltPolicy::Wait,
        drops_refused,
        history_path: None,
        start_unix_ms: None,
    };
    Ok((Session::start(cluster, schedule, &options)?, coalition))
}

pub fn run_drill(DrillArguments { name, mut options }: DrillArguments) -> Result<DrillReport> {
    ensure!(name == DrillName::Strategy || options.strategy.is_none(), "--strategy needs the drill strategy");
    name.set_default_links(&mut options.new_cluster);
    let (mut session, coalition) = start_session(name, &options)?;
    let cluster = Arc::clone(&session.cluster);
    let mut findings = run_script(name, &options, &session, &coalition);
    session.stop_scheduling();
    let drained = session.drain_load()?;
    let mut targets = Vec::new();
    for (text, limit, measure) in findings.measures.drain(..) {
        let measured = round_figure(measure(drained.get_statistics()));
        match limit {
            Some(limit) => targets.push(Target { text, measured, limit, met: measured <= limit }),
            None => drop(findings.figures.insert(text, measured)),
        }
    }
    let record = drained.build_record(Labels::new())?;
    let mut conditions = list_final_conditions(&cluster, &record, &findings);
    let report = Report::from(record);
    let results = findings.report_checks.into_iter().map(|check| check(&report));
    let report_conditions = results.map(|(passed, text)| Condition { text, passed });
    conditions.splice(..0, findings.conditions.into_iter().chain(report_conditions));
    if options.assert_targets {
        conditions.extend(
            targets
                .iter()
                .map(|target| Condition { text: format!("target: {}", target.text), passed: target.met }),
        );
    }
    let passed = conditions.iter().all(|condition| condition.passed);
    Ok(DrillReport { drill: name, passed, conditions, targets, figures: findings.figures, report })
}

/// A script that cannot go on is a failed condition, and the history is still checked.
fn run_script(name: DrillName, options: &DrillOptions, session: &Session, coalition: &Coalition) -> Findings {
    let Session { cluster, events, load, .. } = session;
    let duration = options.duration_s.unwrap_or(name.get_default_duration());
    let drill = Drill { cluster, events, load, options, coalition, duration, findings: Default::default() };
    let (voter_count, fault_bound) = (cluster.get_voter_count(), cluster.get_fault_bound());
    events.add_event(format!(
        "{} batches/s on {voter_count} voters, fault bound {fault_bound}",
        options.workload.rate
    ));
    std::thread::sleep(options.warmup_s);
    if let Err(error) = drill.wait_for_receipt().and_then(|()| name.run_script(&drill)) {
        drill.require(false, format!("{error:#}"));
    }
    drill.findings.into_inner()
}

fn list_final_conditions(cluster: &Cluster, record: &Record, findings: &Findings) -> Vec<Condition> {
    let Record { statistics, check, ledger, nodes, crashes, .. } = record;
    let Findings { guilty, suspects, .. } = findings;
    let receipt_count: u64 = statistics.seconds.iter().map(|second| second.receipt_count).sum();
    let is_current = |bank: &usize| {
        nodes
            .get(bank)
            .is_some_and(|node| (node.epoch, node.ledger_size) == (ledger.epoch, ledger.ledger_size))
    };
    let lagging: Vec<_> = cluster.list_honest_nodes().into_iter().filter(|bank| !is_current(bank)).collect();
    let is_exclusion_exact = guilty.iter().all(|bank| ledger.excluded.contains(bank))
        && ledger.excluded.iter().all(|bank| guilty.contains(bank) || suspects.contains(bank));
    let conditions = [
        (check.violations.count() == 0, "the history check finds no violation".into()),
        (check.is_conservation_checked, "the final balances are read and checked".into()),
        (statistics.sum_classes(|totals| totals.unanswered_count) == 0, "every operation is answered".into()),
        (
            receipt_count == check.batch_count
                || (findings.has_foreign_batches && receipt_count < check.batch_count),
            format!("{receipt_count} receipts for {} batches in the history", check.batch_count),
        ),
        (is_exclusion_exact, format!("exactly the guilty are excluded: {:?}", ledger.excluded)),
        (!ledger.halted, "the ledger is not halted".into()),
        (lagging.is_empty(), format!("every live honest node has the whole history; behind: {lagging:?}")),
        (crashes.is_empty(), "no node crashed".into()),
    ];
    conditions.into_iter().map(|(passed, text)| Condition { text, passed }).collect()
}

impl DrillReport {
    pub fn list_failures(&self) -> Vec<&str> {
        self.conditions
            .iter()
            .filter(|condition| !condition.passed)
            .map(|condition| &*condition.text)
            .collect()
    }
}

impl fmt::Display for DrillReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "\n{}\n", self.report)?;
        for Condition { text, passed } in &self.conditions {
            writeln!(formatter, "{:12} {text}", if *passed { "ok" } else { "FAILED" })?;
        }
        for (name, value) in &self.figures {
            writeln!(formatter, "{:12} {name}: {value}", "measured")?;
        }
        for Target { text, measured, limit, met } in &self.targets {
            writeln!(
                formatter,
                "{:12} {text}: {measured} (at most {limit})",
                if *met { "target met" } else { "MISSED" }
            )?;
        }
        write!(formatter, "{}", if self.passed { "passed" } else { "FAILED" })
    }
}
