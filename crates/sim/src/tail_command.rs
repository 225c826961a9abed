//! The command `tail`.

use std::{error::Error, num::NonZero, path::PathBuf};

use clap::Args;
use meridel_adversary::strategy::Strategy;
use meridel_replica::Settings;
use meridel_sim::{LoadOptions, NoiseOptions, TailFault, TailOptions, run_tail};
use rayon::prelude::*;

use crate::LoadArguments;

#[derive(Args)]
pub struct TailArguments {
    #[arg(value_enum)]
    fault: TailFault,
    #[arg(long, value_name = "FILE", required_if_eq("fault", "strategy"))]
    strategy: Option<PathBuf>,
    /// The seconds of load before the fault. --duration is the time after it.
    #[arg(long, default_value_t = 2)]
    warmup: u64,
    /// The length of a partition, and the time for which a site that restarts is down.
    #[arg(long, default_value_t = 4_000)]
    outage_ms: u64,
    /// The one-way delay between sites. With --sites equal to --voters, it applies to every link.
    #[arg(long, default_value_t = 15)]
    delay_ms: u64,
    /// Each sync takes up to this long.
    #[arg(long, default_value_t = 5_000)]
    max_sync_us: u64,
    /// The batches in proposed, uncommitted blocks at each wave of a storm.
    #[arg(long, default_value_t = 300)]
    in_flight: u64,
    /// A setting of every replica, such as min_view_timeout_ms=50. The value is JSON.
    #[arg(long = "setting", value_name = "NAME=VALUE")]
    settings: Vec<String>,
    /// The number of runs, with consecutive seeds from --seed.
    #[arg(long, default_value_t = 1)]
    runs: u64,
    /// [default: the number of cores]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Also prints the timeline of views, the stages of the batches, and the counters.
    #[arg(long)]
    details: bool,
    #[command(flatten)]
    noise: NoiseOptions,
    #[command(flatten)]
    load: LoadArguments,
}

fn parse_settings(pairs: &[String]) -> Result<Settings, Box<dyn Error>> {
    let mut fields = serde_json::Map::new();
    for pair in pairs {
        let (name, value) =
            pair.split_once('=').ok_or(format!("--setting is {pair}, expected NAME=VALUE"))?;
        fields.insert(name.into(), value.parse().map_err(|error| format!("--setting {pair}: {error}"))?);
    }
    Ok(serde_json::from_value(fields.into())?)
}

/// Returns false if a run violated a check.
pub fn run_tail_command(arguments: TailArguments) -> Result<bool, Box<dyn Error>> {
    let options = TailOptions {
        load: arguments.load.build_options()?,
        fault: arguments.fault,
        strategy: arguments.strategy.as_deref().map(Strategy::read).transpose()?,
        warmup_s: arguments.warmup,
        outage_ms: arguments.outage_ms,
        delay_ms: arguments.delay_ms,
        max_sync_us: arguments.max_sync_us,
        in_flight_count: arguments.in_flight,
        settings: parse_settings(&arguments.settings)?,
        noise: arguments.noise,
    };
    rayon::ThreadPoolBuilder::new().num_threads(arguments.threads.map_or(0, NonZero::get)).build_global()?;
    let seeds = options.load.seed..options.load.seed.saturating_add(arguments.runs);
    let run_seed = |seed| {
        run_tail(&TailOptions { load: LoadOptions { seed, ..options.load.clone() }, ..options.clone() })
    };
    let results: Vec<_> = seeds.clone().into_par_iter().map(run_seed).collect();
    for (seed, result) in std::iter::zip(seeds, &results) {
        match result {
            Ok(report) => {
                arguments.details.then(|| println!("{}", report.details.join("\n")));
                println!("seed {seed}: {report}");
            }
            Err(violation) => println!("FAILED seed {seed}: {violation}"),
        }
    }
    Ok(results.iter().all(Result::is_ok))
}
