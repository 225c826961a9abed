//! The commands `search` and `strategy`.

use std::{
    error::Error,
    fs,
    num::NonZero,
    path::{Path, PathBuf},
};

use clap::Args;
use meridel_adversary::strategy::Strategy;
use meridel_sim::{Evaluator, Finding, Impact, Search};
use rayon::prelude::*;

use crate::LoadArguments;

/// The size must not depend on the thread count, or the findings would.
const GENERATION_SIZE: usize = 96;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

#[derive(Args)]
pub struct SearchArguments {
    /// Strategy files from which the search continues.
    #[arg(value_name = "FILE")]
    files: Vec<PathBuf>,
    /// The search ends with the generation that reaches this number of simulated runs.
    #[arg(long, default_value_t = 5_000)]
    evaluations: u64,
    /// Leaves out the actions whose names contain this text, such as handover-request.
    #[arg(long, value_name = "ACTION", value_delimiter = ',')]
    without: Vec<String>,
    /// Writes each finding to a strategy file here, after every generation.
    #[arg(long, value_name = "DIRECTORY")]
    output: Option<PathBuf>,
    /// The number of findings to print.
    #[arg(long, default_value_t = 20)]
    top: usize,
    #[command(flatten)]
    evaluation: EvaluationArguments,
}

#[derive(Args)]
pub struct StrategyArguments {
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    /// Also prints the measurements of each run.
    #[arg(long)]
    details: bool,
    #[command(flatten)]
    evaluation: EvaluationArguments,
}

#[derive(Args)]
struct EvaluationArguments {
    /// [default: the number of cores]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    #[command(flatten)]
    load: LoadArguments,
}

impl EvaluationArguments {
    fn build_evaluator(self) -> Result<Evaluator> {
        rayon::ThreadPoolBuilder::new().num_threads(self.threads.map_or(0, NonZero::get)).build_global()?;
        let evaluator = Evaluator::new(self.load.build_options()?)?;
        println!("fault-free: {}", evaluator.baseline.total);
        Ok(evaluator)
    }
}

fn read_strategies(paths: &[PathBuf]) -> Result<Vec<Strategy>> {
    let read =
        |path: &PathBuf| Strategy::read(path).map_err(|error| format!("{}: {error}", path.display()).into());
    paths.iter().map(read).collect()
}

fn format_name(finding: &Finding) -> String {
    Vec::from_iter(finding.strategy.list_action_names()).join("+")
}

fn describe_finding(finding: &Finding) -> String {
    let result =
        finding.result.as_ref().map_or_else(|violation| format!("FAILED: {violation}"), Impact::to_string);
    format!("{result:.400}, after {} evaluations", finding.evaluation_count)
}

fn write_findings(search: &Search<'_>, directory: &Path) -> Result<()> {
    fs::create_dir_all(directory)?;
    for finding in search.list_findings() {
        let strategy = Strategy { description: describe_finding(finding), ..finding.strategy.clone() };
        fs::write(directory.join(format_name(finding) + ".json"), strategy.to_string())?;
    }
    Ok(())
}

/// Returns false if a run violated a check.
pub fn run_search_command(arguments: SearchArguments) -> Result<bool> {
    let (strategies, seed) = (read_strategies(&arguments.files)?, arguments.evaluation.load.seed);
    let evaluator = arguments.evaluation.build_evaluator()?;
    let mut search = Search::new(&evaluator, seed, arguments.without);
    search.add_strategies(strategies);
    while search.evaluation_count < arguments.evaluations {
        search.run_generation(GENERATION_SIZE);
        arguments.output.iter().try_for_each(|directory| write_findings(&search, directory))?;
        let best = search
            .list_findings()
            .first()
            .map(|best| format!("{}: {}", format_name(best), describe_finding(best)));
        eprintln!("{} evaluations; best: {}", search.evaluation_count, best.as_deref().unwrap_or("none"));
    }
    let findings = search.list_findings();
    println!("{} findings in {} evaluations with seed {seed}", findings.len(), search.evaluation_count);
    for finding in findings.iter().take(arguments.top) {
        println!(
            "{:6.2}  {}\n        {}",
            finding.compute_damage(),
            format_name(finding),
            describe_finding(finding)
        );
    }
    Ok(findings.iter().all(|finding| finding.result.is_ok()))
}

/// Returns true if the honest banks kept their share and their p99 against every strategy.
pub fn run_strategy_command(arguments: StrategyArguments) -> Result<bool> {
    let strategies = read_strategies(&arguments.files)?;
    let evaluator = arguments.evaluation.build_evaluator()?;
    let results: Vec<_> =
        strategies.par_iter().with_max_len(1).map(|strategy| evaluator.run_strategy(strategy)).collect();
    for (path, result) in std::iter::zip(&arguments.files, &results) {
        match result {
            Ok((impact, report)) => {
                println!(
                    "{:6}  {}: {impact}",
                    if impact.is_tolerated() { "ok" } else { "MISSED" },
                    path.display()
                );
                arguments.details.then(|| print!("{report}"));
            }
            Err(violation) => println!("FAILED  {}: {violation}", path.display()),
        }
    }
    Ok(results.iter().all(|result| result.as_ref().is_ok_and(|(impact, _)| impact.is_tolerated())))
}
