//! `meridel devnet`.

use std::{collections::BTreeSet, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::Args;
use meridel_devnet::{Devnet, DevnetOptions};
use meridel_types::{SignatureScheme, select_default_scheme};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    describe::describe_membership,
    output::{Output, print_note},
};

pub const DEFAULT_VOTER_COUNT: usize = 31;
const READY_TIMEOUT: Duration = Duration::from_secs(300);
const PROCESS_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Args)]
pub struct DevnetArguments {
    /// Holds genesis.json, and each bank's keys, configuration and data
    #[arg(long, value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The number of voters of a new cluster [default: 31]
    #[arg(long, value_name = "N")]
    voters: Option<usize>,
    /// The fault bound of a new cluster [default: max(1, (N - 1) / 4)]
    #[arg(long, value_name = "F")]
    fault_bound: Option<u16>,
    /// The first of 3 ports for each node of a new cluster [default: free ports]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// The voting signatures of a new cluster: ed25519 or bls12381 [default: by voter count]
    #[arg(long, value_name = "SCHEME")]
    signature_scheme: Option<SignatureScheme>,
}

/// Takes over SIGINT and SIGTERM at once, and returns a future that waits for either.
pub fn listen_for_stop_signal() -> Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Starts every node from this executable, and waits until every voter can vote.
pub async fn start_cluster(devnet: &Arc<Devnet>) -> Result<()> {
    devnet.start_all(&std::env::current_exe().context("cannot locate the meridel executable")?)?;
    let devnet = Arc::clone(devnet);
    tokio::task::spawn_blocking(move || devnet.wait_until_ready(READY_TIMEOUT)).await?
}

pub async fn run_devnet(arguments: DevnetArguments, output: &Output) -> Result<()> {
    let stop_signal = listen_for_stop_signal()?;
    let devnet = Arc::new(open_cluster(&arguments)?);
    let result = tokio::select! {
        biased;
        () = stop_signal => Ok(()),
        result = supervise_cluster(&devnet, output) => result,
    };
    result.and(devnet.stop_all())
}

fn open_cluster(arguments: &DevnetArguments) -> Result<Devnet> {
    let DevnetArguments { directory, voters, fault_bound, base_port, signature_scheme } = arguments;
    let voter_count = voters.unwrap_or(DEFAULT_VOTER_COUNT);
    let options = DevnetOptions {
        fault_bound: *fault_bound,
        base_port: *base_port,
        signature_scheme: signature_scheme.unwrap_or(select_default_scheme(voter_count)),
        ..DevnetOptions::with_voter_count(voter_count)
    };
    let devnet = Devnet::open_or_create(directory, &options)?;
    let genesis = devnet.get_genesis();
    ensure!(
        voters.is_none_or(|count| count == genesis.members.len())
            && fault_bound.is_none_or(|bound| bound == genesis.fault_bound)
            && signature_scheme.is_none_or(|scheme| scheme == genesis.signature_scheme),
        "{} holds a cluster with {} voters, fault bound {} and {} signatures; omit those options to reopen it, \
         or use another directory",
        directory.display(),
        genesis.members.len(),
        genesis.fault_bound,
        genesis.signature_scheme
    );
    let first_address = &genesis.members[0].addresses.peer;
    if base_port.is_some_and(|port| !first_address.ends_with(&format!(":{port}"))) {
        print_note(&format!(
            "warning: --base-port is ignored: genesis fixes the ports, from {first_address} on"
        ));
    }
    Ok(devnet)
}

/// A node that exits is reported and left down, because users kill nodes to try out faults.
async fn supervise_cluster(devnet: &Arc<Devnet>, output: &Output) -> Result<()> {
    print_note(&format!("genesis: {}", describe_membership(&devnet.get_genesis().build_membership()?)));
    start_cluster(devnet).await?;
    print_readiness(devnet, output)?;
    let mut exited_banks = BTreeSet::new();
    loop {
        tokio::time::sleep(PROCESS_POLL_INTERVAL).await;
        for node in devnet.get_nodes() {
            if !node.is_running() && exited_banks.insert(node.get_bank()) {
                let (log_path, config_path) = (node.get_log_path(), node.get_config_path());
                print_note(&format!(
                    "warning: the node of {} has exited; see {}, and start it with `meridel node --config {}`",
                    node.get_bank(),
                    log_path.display(),
                    config_path.display()
                ));
            }
        }
    }
}

fn print_readiness(devnet: &Devnet, output: &Output) -> Result<()> {
    let first_node = devnet.get_node(0);
    output.print_progress(&format!(
        "ready: {} nodes; console http://{}/; try `meridel status --config {}`",
        devnet.get_nodes().len(),
        first_node.get_member().addresses.http,
        first_node.get_client_config_path().display()
    ))?;
    if !output.is_json() {
        return Ok(());
    }
    let describe_node = |node: &meridel_devnet::Node| {
        let (bank, addresses) = (node.get_bank(), &node.get_member().addresses);
        json!({ "bank": bank, "pid": node.get_pid(), "addresses": addresses })
    };
    let nodes: Vec<_> = devnet.get_nodes().iter().map(describe_node).collect();
    output.print_result(&json!({ "ready": true, "nodes": nodes }), String::new)
}
