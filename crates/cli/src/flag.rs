//! `meridel flag`. Both commands need the operator token of the node.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use meridel_types::{
    Accusation, BankId,
    api::{FlagList, FlagRecord, FlagSource, Verdict},
};

use crate::{
    connect::ClientArguments,
    describe::{format_name, format_time},
    failure::convert_node_error,
    output::Output,
    proof::read_proof_file,
};

#[derive(Subcommand)]
pub enum FlagCommand {
    /// Accuse a voter, and print the verdict. Only a valid proof leads to an exclusion
    Raise(RaiseArguments),
    /// List the node's newest proven and dismissed flags, and their totals
    List(ClientArguments),
}

#[derive(Args)]
pub struct RaiseArguments {
    #[command(flatten)]
    client: ClientArguments,
    #[arg(value_name = "BIC", value_parser = BankId::normalize)]
    accused: BankId,
    /// A proof file with two conflicting statements of the accused
    #[arg(long, value_name = "FILE")]
    proof: Option<PathBuf>,
}

pub async fn run_command(command: FlagCommand, output: &Output) -> Result<()> {
    match command {
        FlagCommand::Raise(arguments) => raise_flag(arguments, output).await,
        FlagCommand::List(arguments) => {
            let list = arguments.open_node_client().await?.list_flags().await?;
            output.print_result(&list, || describe_list(&list))
        }
    }
}

async fn raise_flag(arguments: RaiseArguments, output: &Output) -> Result<()> {
    let accused = arguments.accused;
    let accusation = match &arguments.proof {
        Some(path) => Accusation::from(&read_proof_file(path)?.proof),
        None => Accusation { accused, evidence: None },
    };
    ensure!(accusation.accused == accused, "the proof is against {}, not {accused}", accusation.accused);
    let result = arguments.client.open_node_client().await?.raise_flag(accusation).await;
    let advice = "The node may have the flag. Run the command again.";
    let record = result.map_err(|error| convert_node_error(error, advice))?;
    output.print_result(&record, || describe_flag(&record))
}

fn describe_flag(record: &FlagRecord) -> String {
    let source = match record.source {
        FlagSource::Monitor(peer) => format!("the monitor, on traffic from {peer}"),
        FlagSource::Operator => "an operator".into(),
        FlagSource::Peer(peer) => peer.to_string(),
    };
    let verdict = match record.verdict {
        Verdict::Proven => "PROVEN".into(),
        Verdict::Dismissed(reason) => format!("dismissed ({}): {reason}", format_name(reason)),
    };
    format!(
        "{}: flag against {} by {source}: {verdict}",
        format_time(record.time_ms),
        record.accusation.accused
    )
}

fn describe_list(list: &FlagList) -> String {
    let lines: String =
        list.dismissed.iter().chain(&list.proven).map(|record| describe_flag(record) + "\n").collect();
    let counts = list
        .dismissed_counts
        .iter()
        .map(|(reason, count)| format!(", {count} dismissed as {}", format_name(reason)));
    format!("{lines}since the node started: {} proven{}", list.proven_count, counts.collect::<String>())
}
