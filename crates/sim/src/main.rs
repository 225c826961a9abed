//! The command line of the simulator. `crates/sim/run` builds it with simulated signatures.

mod search_command;
mod tail_command;

use std::{num::NonZero, process::ExitCode, time::Instant};

use clap::{Args, Parser, builder::RangedU64ValueParser};
use meridel_sim::{
    CampaignOptions, CampaignReport, LoadOptions, MILLISECOND_US, PacketCost, SECOND_US, ScheduleOptions,
    run_campaign, run_load, run_schedule,
};
use meridel_types::HAS_SIMULATED_SIGNATURES;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PROGRESS_INTERVAL: u64 = 50_000;

/// Deterministic simulation of Meridel replicas under faults.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Runs many schedules. Fails on a violation, or if a required state is never reached.
    Campaign(CampaignArguments),
    /// Runs open-loop load with production settings on limited links, and prints measurements.
    Load(LoadArguments),
    /// Searches for the strategies of faulty members that cost honest banks most. Fails on a violation.
    Search(search_command::SearchArguments),
    /// Runs strategy files under load. Fails if honest banks lose a tenth of it, or their p99 triples.
    Strategy(search_command::StrategyArguments),
    /// Injects one fault under load, and prints the waits that it causes.
    Tail(tail_command::TailArguments),
    /// Runs one schedule and prints every event.
    Replay {
        seed: u64,
        #[command(flatten)]
        schedule: ScheduleArguments,
    },
}

#[derive(Args)]
struct ScheduleArguments {
    /// The number of voters in every schedule [default: drawn from the seed]
    #[arg(long, value_parser = RangedU64ValueParser::<usize>::new().range(4..=1000))]
    voters: Option<usize>,
    /// Takes the cluster, its faulty voters and the mix of actions from this seed, to repeat a rare failure.
    #[arg(long)]
    plan_seed: Option<u64>,
    /// Omits the additional runs with unequal sites, wide-area load or 31 voters, as the regression tests do.
    #[arg(long)]
    no_wide_area: bool,
}

#[derive(Args)]
struct CampaignArguments {
    #[arg(long, default_value_t = 1_000_000)]
    schedules: u64,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// [default: the number of cores]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Stops after this many failed schedules.
    #[arg(long, default_value_t = 10)]
    max_failures: usize,
    /// Passes even if a required state is never reached, as in a short campaign.
    #[arg(long)]
    allow_unreached: bool,
    #[command(flatten)]
    schedule: ScheduleArguments,
}

#[derive(Args)]
struct LoadArguments {
    #[arg(long, default_value_t = 31, value_parser = RangedU64ValueParser::<usize>::new().range(4..=1000))]
    voters: usize,
    /// Node i is at site i modulo this count. Sites are 15 ms apart, and their nodes 0.5 ms.
    #[arg(long, default_value = "5")]
    sites: NonZero<usize>,
    /// Each node's uplink and downlink in Mbit/s, or 0 for no limit.
    #[arg(long, default_value_t = 100)]
    mbit: u64,
    /// The indexes of the nodes whose links have --slow-mbit.
    #[arg(long, value_delimiter = ',')]
    slow_nodes: Vec<usize>,
    #[arg(long, default_value = "20")]
    slow_mbit: NonZero<u64>,
    /// Processor time in percent of the reference machine's: 200 is half as fast.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(..=100_000))]
    processor_cost: u64,
    /// The microseconds that a packet takes of one further core at each end, or 0 for no such core.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u64).range(..=100_000))]
    packet_us: u64,
    /// The nanoseconds that each byte adds to --packet-us.
    #[arg(long, default_value_t = 8, requires = "packet_us", value_parser = clap::value_parser!(u64).range(..=100_000))]
    packet_byte_ns: u64,
    /// Executes blocks of this size as jobs, and sends previews of those that are four times as large.
    #[arg(long)]
    execution_job_bytes: Option<u64>,
    /// The indexes of the nodes that crash when the load starts.
    #[arg(long, value_delimiter = ',')]
    dead_nodes: Vec<usize>,
    /// Use the data path without lanes at any number of voters.
    #[arg(long)]
    relays: bool,
    /// Excludes one voter by a proof in each interval of this many seconds.
    #[arg(long)]
    exclusion_interval: Option<NonZero<u64>>,
    /// Batches per second, over all banks.
    #[arg(long, default_value_t = 2_000)]
    rate: u64,
    /// The transfers in each batch.
    #[arg(long, default_value = "10")]
    transfers: NonZero<usize>,
    /// Gives every transfer the longest reference and no UETR. 32 such transfers have the bytes of ten usual batches.
    #[arg(long)]
    long_references: bool,
    /// The Zipf exponent of the banks' shares. With 4, one bank sends 92%.
    #[arg(long, default_value_t = 1.0)]
    skew: f64,
    /// The seconds of load.
    #[arg(long, default_value = "10")]
    duration: NonZero<u64>,
    /// The most seconds to wait for answers after the load.
    #[arg(long, default_value_t = 10)]
    drain: u64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

impl LoadArguments {
    fn build_options(self) -> Result<LoadOptions, String> {
        if let Some(node) = self.slow_nodes.iter().chain(&self.dead_nodes).find(|&&node| node >= self.voters)
        {
            return Err(format!("node index {node} must be below --voters {}", self.voters));
        }
        if (0..self.voters).all(|node| self.dead_nodes.contains(&node)) {
            return Err("--dead-nodes must leave one node running".into());
        }
        if !(0.0..=20.0).contains(&self.skew) {
            return Err(format!("--skew is {}, expected 0 to 20", self.skew));
        }
        Ok(LoadOptions {
            voter_count: self.voters,
            site_count: self.sites.get(),
            link_mbit_s: Some(self.mbit).filter(|&mbit| mbit > 0),
            slow_nodes: self.slow_nodes,
            slow_link_mbit_s: self.slow_mbit.get(),
            processor_cost_percent: self.processor_cost,
            packet_cost: (self.packet_us > 0)
                .then_some(PacketCost { packet_ns: 1_000 * self.packet_us, byte_ns: self.packet_byte_ns }),
            min_execution_job_bytes: self.execution_job_bytes,
            dead_nodes: self.dead_nodes,
            batches_per_s: self.rate,
            transfer_count: self.transfers.get(),
            has_long_references: self.long_references,
            skew: self.skew,
            duration_s: self.duration.get(),
            drain_s: self.drain,
            vote_routing: self.relays.then_some(meridel_replica::VoteRouting::Relays),
            exclusion_interval_s: self.exclusion_interval,
            seed: self.seed,
        })
    }
}

impl ScheduleArguments {
    fn build_options(&self, is_traced: bool) -> ScheduleOptions {
        ScheduleOptions {
            voter_count: self.voters,
            plan_seed: self.plan_seed,
            has_wide_area: !self.no_wide_area,
            is_traced,
            ..ScheduleOptions::default()
        }
    }
}

fn print_report(report: &CampaignReport, elapsed_s: f64) {
    for (name, count) in report.coverage.list_counts() {
        println!("{count:>14}  {name}");
    }
    let (recovery_us, seed) = report.slowest_recovery;
    println!(
        "{} schedules, {} events and {} simulated seconds in {elapsed_s:.0} s, with {} signatures",
        report.schedule_count,
        report.event_count,
        report.simulated_us / SECOND_US,
        if HAS_SIMULATED_SIGNATURES { "simulated" } else { "real" },
    );
    println!("longest wait after healing: {} ms (seed {seed})", recovery_us / MILLISECOND_US);
    for (seed, violation) in &report.failures {
        println!("FAILED seed {seed}: {:.400}", violation.to_string());
    }
}

fn run_campaign_command(arguments: &CampaignArguments) -> bool {
    let options = CampaignOptions {
        seeds: arguments.first_seed..arguments.first_seed.saturating_add(arguments.schedules),
        thread_count: arguments.threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get),
        max_failure_count: arguments.max_failures,
        schedule: arguments.schedule.build_options(false),
    };
    let start = Instant::now();
    let report = run_campaign(&options, |report, failure| {
        if let Some((seed, violation)) = failure {
            eprintln!("seed {seed} fails the check {:?}", violation.check);
        }
        if report.schedule_count % PROGRESS_INTERVAL == 0 {
            eprintln!("{} schedules, {} failed", report.schedule_count, report.failures.len());
        }
    });
    print_report(&report, start.elapsed().as_secs_f64());
    let unreached = report.coverage.list_unreached();
    if !unreached.is_empty() {
        println!("never reached: {}", unreached.join(", "));
    }
    report.failures.is_empty() && (unreached.is_empty() || arguments.allow_unreached)
}

fn replay_schedule(seed: u64, arguments: &ScheduleArguments) -> bool {
    tracing_subscriber::fmt().without_time().with_max_level(tracing::Level::TRACE).init();
    let report = run_schedule(seed, &arguments.build_options(true));
    match &report.violation {
        Some(violation) => println!("FAILED seed {seed}: {violation}"),
        None => println!("seed {seed} passed: {} events, digest {:016x}", report.event_count, report.digest),
    }
    report.violation.is_none()
}

fn run_load_command(arguments: LoadArguments) -> bool {
    let report = arguments
        .build_options()
        .and_then(|options| run_load(&options).map_err(|violation| violation.to_string()));
    report.inspect(|report| print!("{report}")).inspect_err(|error| println!("FAILED: {error}")).is_ok()
}

fn report_error(result: Result<bool, Box<dyn std::error::Error>>) -> bool {
    result.inspect_err(|error| println!("FAILED: {error}")).unwrap_or(false)
}

fn main() -> ExitCode {
    let has_passed = match Command::parse() {
        Command::Campaign(arguments) => run_campaign_command(&arguments),
        Command::Load(arguments) => run_load_command(arguments),
        Command::Search(arguments) => report_error(search_command::run_search_command(arguments)),
        Command::Strategy(arguments) => report_error(search_command::run_strategy_command(arguments)),
        Command::Tail(arguments) => report_error(tail_command::run_tail_command(arguments)),
        Command::Replay { seed, schedule } => replay_schedule(seed, &schedule),
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
