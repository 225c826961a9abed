//! Gives the nodes of a new cluster a long certified history. `benchmarks/rejoin` and `benchmarks/history` run it.

#[path = "../tests/history/mod.rs"]
mod history;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Parser;
use meridel_client::get_unix_ms;
use meridel_devnet::{Devnet, DevnetOptions};
use meridel_types::DAY_MS;

use crate::history::{Period, write_history};

#[derive(Parser)]
struct Arguments {
    /// From `meridel-lab create`. No node may have run.
    directory: PathBuf,
    /// Creates a devnet of this many voters in `directory` first.
    #[arg(long)]
    create: Option<usize>,
    /// How many nodes get the history, from the first on.
    #[arg(long)]
    nodes: usize,
    /// Epochs before the duplicate window, each of which replaces a voting key.
    #[arg(long, default_value_t = 0)]
    old_epochs: u64,
    /// Batches in the duplicate window.
    #[arg(long)]
    batches: u64,
}

fn main() -> Result<()> {
    let Arguments { directory, create, nodes, old_epochs, batches } = Arguments::parse();
    let devnet = match create {
        Some(voter_count) => Devnet::create(&directory, &DevnetOptions::with_voter_count(voter_count))?,
        None => Devnet::open(&directory)?,
    };
    let now_ms = get_unix_ms();
    let voter_count = devnet.get_nodes().len();
    ensure!((1..=voter_count).contains(&nodes), "--nodes is {nodes}, expected 1 to {voter_count}");
    ensure!(old_epochs == 0 || voter_count > 4, "--old-epochs needs more than 4 voters");
    let periods = [
        Period { time_ms: now_ms - 30 * DAY_MS, epoch_count: old_epochs, ..Period::default() },
        Period { time_ms: now_ms, batch_count: batches, ..Period::default() },
    ];
    write_history(&devnet, nodes, &periods);
    Ok(())
}
