//! The command line of the simulator. `crates/sim/run` builds it with simulated signatures.

use std::{num::NonZero, process::ExitCode, time::Instant};

use clap::{Args, Parser, builder::RangedU64ValueParser};
use meridel_sim::{
    CampaignOptions, CampaignReport, MILLISECOND_US, SECOND_US, ScheduleOptions, run_campaign, run_schedule,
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

impl ScheduleArguments {
    fn build_options(&self, is_traced: bool) -> ScheduleOptions {
        ScheduleOptions { voter_count: self.voters, is_traced, ..ScheduleOptions::default() }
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

fn main() -> ExitCode {
    let has_passed = match Command::parse() {
        Command::Campaign(arguments) => run_campaign_command(&arguments),
        Command::Replay { seed, schedule } => replay_schedule(seed, &schedule),
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
