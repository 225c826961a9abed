//! The `meridel-lab` binary. It is also the node program of the clusters that it starts.

use std::{fmt::Display, io::Write, path::PathBuf, process::ExitCode};

use anyhow::{Result, ensure};
use clap::Parser;
use meridel_lab::{command, drill, link::build_link_proxy, report::Report};
use meridel_replica::Interceptor;
use serde::Serialize;

/// Load, faults and history checks on real Meridel nodes.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// Prints one JSON document. Progress always goes to stderr.
    #[arg(long, global = true, help_heading = "Output")]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Sends Poisson load, and checks the history. Fails on a violation or an unanswered operation.
    Bench(command::BenchArguments),
    /// Replays a scenario with its faults, and checks the history.
    Run(command::RunArguments),
    /// Injects a named fault under load, asserts its conditions, and checks the history.
    Drill(drill::DrillArguments),
    /// Writes a cluster directory for a list of hosts, and starts nothing.
    Create(command::CreateArguments),
    /// Writes a strategy into a cluster directory, for the faulty nodes that run with --link-proxy.
    Strategy(command::StrategyArguments),
    /// Combines and cross-checks the records of several load processes.
    Merge(command::MergeArguments),
    /// Runs one gateway.
    Gateway {
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Runs one node.
    Node {
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Applies the link faults and the lying behavior in link-faults.json beside the configuration.
        #[arg(long)]
        link_proxy: bool,
    },
}

fn print_output(output: &(impl Serialize + Display), is_json: bool) -> Result<()> {
    let text = if is_json { serde_json::to_string(output)? } else { output.to_string() };
    Ok(writeln!(std::io::stdout(), "{text}")?)
}

fn print_report(report: &Report, is_json: bool) -> Result<()> {
    print_output(report, is_json)?;
    let failures = report.list_failures();
    ensure!(failures.is_empty(), "the run has {}", failures.join(", "));
    Ok(())
}

fn run_command(Arguments { json, command }: Arguments) -> Result<()> {
    match command {
        Command::Bench(arguments) => print_report(&command::run_bench(arguments)?.into(), json),
        Command::Run(arguments) => print_output(&Report::from(command::run_scenario(arguments)?), json),
        Command::Merge(arguments) => print_report(&command::merge_records(&arguments)?.into(), json),
        Command::Create(arguments) => print_output(&command::create_cluster(arguments)?, json),
        Command::Strategy(arguments) => print_output(&command::schedule_strategy(&arguments)?, json),
        Command::Drill(arguments) => {
            let report = drill::run_drill(arguments)?;
            print_output(&report, json)?;
            ensure!(report.passed, "the drill failed: {}", report.list_failures().join("; "));
            Ok(())
        }
        Command::Gateway { config } => meridel_gateway::run_gateway(&config),
        Command::Node { config, link_proxy } => {
            let proxy = link_proxy.then(|| build_link_proxy(&config)).transpose()?;
            meridel_node::run_node(&config, proxy.map(|proxy| Box::new(proxy) as Box<dyn Interceptor>))
        }
    }
}

fn main() -> ExitCode {
    match run_command(Arguments::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
