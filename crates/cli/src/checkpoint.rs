//! `meridel checkpoint`: the voters of one epoch, as a starting point for another client.

use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;
use meridel_types::{EpochCheckpoint, Hash};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{
    connect::ClientArguments,
    files::{OutputFile, check_version, read_json},
    output::Output,
};

const CHECKPOINT_FILE_VERSION: u8 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct CheckpointFile {
    version: u8,
    checkpoint: EpochCheckpoint,
}

#[derive(Subcommand)]
pub enum CheckpointCommand {
    /// Write the current voters, fresh and verified, and print their hash
    Export {
        #[command(flatten)]
        client: ClientArguments,
        /// The checkpoint file to write
        #[arg(long, value_name = "OUT")]
        output: PathBuf,
    },
    /// Store a checkpoint in the client's state directory (offline)
    Import {
        #[command(flatten)]
        client: ClientArguments,
        file: PathBuf,
        /// The hash that the export printed, from a source that you trust as much as genesis
        #[arg(long)]
        hash: Hash,
    },
}

pub async fn run_command(command: CheckpointCommand, output: &Output) -> Result<()> {
    let (epoch, hash) = match command {
        CheckpointCommand::Export { client, output: path } => {
            let membership = client.open_client()?.read_state(None, false).await?.membership;
            let file = CheckpointFile {
                version: CHECKPOINT_FILE_VERSION,
                checkpoint: membership.build_checkpoint(),
            };
            OutputFile::open(&path)?.write_json(&file)?;
            (membership.get_epoch(), membership.get_hash())
        }
        CheckpointCommand::Import { client, file: path, hash } => {
            let file: CheckpointFile = read_json(&path, "checkpoint")?;
            check_version(&path, file.version, CHECKPOINT_FILE_VERSION)?;
            client.open_client()?.get_verifier().import_checkpoint(&file.checkpoint, hash)?;
            (file.checkpoint.epoch, hash)
        }
    };
    output.print_result(&json!({ "epoch": epoch, "hash": hash }), || {
        format!("checkpoint of epoch {epoch}: {hash}")
    })
}
