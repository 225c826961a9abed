//! `meridel gateway`.

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};

use crate::output::Output;

#[derive(Args)]
pub struct GatewayArguments {
    /// The gateway.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(subcommand)]
    action: Option<GatewayAction>,
}

#[derive(Subcommand)]
enum GatewayAction {
    /// Copy and verify the journal, also while the gateway runs
    Backup {
        /// A new directory. To restore it, make it the state_directory of client.toml
        output_directory: PathBuf,
    },
}

pub fn run_command(GatewayArguments { config, action }: &GatewayArguments, output: &Output) -> Result<()> {
    let Some(GatewayAction::Backup { output_directory }) = action else {
        return meridel_gateway::run_gateway(config);
    };
    let summary = meridel_gateway::run_backup(config, output_directory)?;
    output.print_result(&summary, || {
        let (path, payment_count) = (output_directory.display(), summary.pending_payments);
        format!("wrote {} bytes to {path}, with {payment_count} pending payments", summary.bytes)
    })
}
