//! The command line of the model checker. `crates/model/run` builds it with simulated signatures.

use std::{num::NonZero, process::ExitCode, sync::Mutex, time::Instant};

use clap::{Parser, builder::PossibleValuesParser};
use meridel_model::{Check, list_checks};

/// Explores every state of small Meridel clusters.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// The models to check [default: all]
    #[arg(value_parser = PossibleValuesParser::new(list_checks().iter().map(|check| check.name)))]
    models: Vec<String>,
    /// How many models run at once.
    #[arg(long, default_value = "4")]
    threads: NonZero<usize>,
}

fn run_check(check: &Check) -> bool {
    let start = Instant::now();
    let result = check.run();
    match &result {
        Ok(report) => println!(
            "{}: passed, {} states, {} transitions, {:.1} s",
            check.name,
            report.state_count,
            report.transition_count,
            start.elapsed().as_secs_f64()
        ),
        Err(failure) => println!("{}: FAILED, {failure}", check.name),
    }
    result.is_ok()
}

fn main() -> ExitCode {
    let Arguments { models, threads } = Arguments::parse();
    let is_selected = |check: &Check| models.is_empty() || models.iter().any(|name| name == check.name);
    let queue = Mutex::new(list_checks().into_iter().filter(is_selected));
    let take_check = || queue.lock().expect("taking a check does not panic").next();
    let count_failures = || std::iter::from_fn(take_check).filter(|check| !run_check(check)).count();
    let has_passed = std::thread::scope(|scope| {
        let workers: Vec<_> = (0..threads.get()).map(|_| scope.spawn(count_failures)).collect();
        workers.into_iter().all(|worker| matches!(worker.join(), Ok(0)))
    });
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
