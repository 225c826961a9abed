//! `meridel proof`: two conflicting statements of one voter, as a file that verifies offline.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use clap::{Args, Subcommand};
use meridel_client::Client;
use meridel_keystore::read_genesis;
use meridel_types::{
    BankId, Decision, DismissalReason, EntryBody, EpochChain, EpochLink, EquivocationProof, MemberStatus,
    Statement,
};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{
    connect::ClientArguments,
    describe::format_name,
    files::{OutputFile, check_version, read_json},
    motion::report_decision,
    output::Output,
};

const PROOF_FILE_VERSION: u8 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProofFile {
    version: u8,
    pub proof: EquivocationProof,
    /// Lead from genesis to an epoch in which the offender votes with the key that signed, or beyond it.
    #[serde(default)]
    epoch_links: Vec<EpochLink>,
}

#[derive(Subcommand)]
pub enum ProofCommand {
    /// Write the proof that excluded a bank, or whose refusal halted the ledger
    Export(ExportArguments),
    /// Check a proof file offline
    Verify {
        file: PathBuf,
        /// The genesis.json of the ledger
        #[arg(long, value_name = "FILE")]
        genesis: PathBuf,
    },
    /// Submit a proof file, and verify its receipt. It excludes the offender, or halts the ledger
    Submit {
        #[command(flatten)]
        client: ClientArguments,
        file: PathBuf,
    },
}

#[derive(Args)]
pub struct ExportArguments {
    #[command(flatten)]
    client: ClientArguments,
    /// The offender
    #[arg(long, value_name = "BIC", value_parser = BankId::normalize, required_unless_present = "position")]
    bank: Option<BankId>,
    /// The position of the proof, for a bank that has been readmitted since
    #[arg(long, conflicts_with = "bank")]
    position: Option<u64>,
    /// The proof file to write
    #[arg(long, value_name = "OUT")]
    output: PathBuf,
}

pub async fn run_command(command: ProofCommand, output: &Output) -> Result<()> {
    match command {
        ProofCommand::Export(arguments) => export_proof(arguments, output).await,
        ProofCommand::Verify { file, genesis } => verify_proof(&file, &genesis, output),
        ProofCommand::Submit { client, file } => {
            let client = client.open_client()?;
            let result = client.submit_proof(&read_proof_file(&file)?.proof).await;
            report_decision(&client, result, None, output).await
        }
    }
}

pub fn read_proof_file(path: &Path) -> Result<ProofFile> {
    let file: ProofFile = read_json(path, "proof")?;
    check_version(path, file.version, PROOF_FILE_VERSION)?;
    Ok(file)
}

fn describe_proof(proof: &EquivocationProof) -> String {
    let Statement { epoch, view, height, kind, block_hash, .. } = proof.first.statement;
    format!(
        "{} signed two {} statements in epoch {epoch}, view {view}, height {height}:\n  block {block_hash}\n  block {}",
        proof.offender,
        format_name(kind),
        proof.second.statement.block_hash
    )
}

async fn find_proof_position(client: &Client, bank: BankId) -> Result<u64> {
    let read = client.read_state(None, true).await?;
    let status = read.members.iter().find(|record| record.member.bank == bank).map(|record| record.status);
    let refusal = read.halt.iter().flat_map(|halt| &halt.refusals).find(|refusal| refusal.bank == bank);
    let last_position = match (status, refusal) {
        (Some(MemberStatus::Excluded { position }), _) => position,
        (_, Some(refusal)) => refusal.position,
        _ => bail!("{bank} is neither excluded nor refused"),
    };
    // A refused exclusion is applied by a later motion, and no batch lies between the two.
    for position in (0..=last_position).rev() {
        match client.get_committed_receipt(position).await?.entry.body {
            EntryBody::Proof { proof, .. } if proof.offender == bank => return Ok(position),
            EntryBody::Motion { motion, decision: Decision::Applied { .. } | Decision::Refused(_) }
                if motion.motion.action == (meridel_types::MotionAction::Exclude { bank }) =>
            {
                break;
            }
            EntryBody::Batch { .. } => break,
            _ => {}
        }
    }
    bail!(
        "the exclusion of {bank} (position {last_position}) was asked for by a motion, so there is no proof"
    )
}

async fn export_proof(arguments: ExportArguments, output: &Output) -> Result<()> {
    let client = arguments.client.open_client()?;
    let output_file = OutputFile::open(&arguments.output)?;
    let meridel_types::Receipt { position, entry, .. } = match arguments.bank {
        Some(bank) => client.get_committed_receipt(find_proof_position(&client, bank).await?).await?,
        None => client.get_receipt(arguments.position.unwrap_or_default()).await?,
    };
    let EntryBody::Proof { proof, .. } = entry.body else {
        bail!("the entry at position {position} is not a proof")
    };
    let epoch_links = client.fetch_links_before(entry.epoch).await?;
    let file = ProofFile { version: PROOF_FILE_VERSION, proof: *proof, epoch_links };
    output_file.write_json(&file)?;
    output.print_result(&json!({ "position": position, "proof": file.proof }), || {
        format!("position {position}: {}\nwrote {}", describe_proof(&file.proof), arguments.output.display())
    })
}

fn verify_proof(path: &Path, genesis_path: &Path, output: &Output) -> Result<()> {
    let file = read_proof_file(path)?;
    let genesis = read_genesis(genesis_path)?;
    let mut chain = EpochChain::new(&genesis)?;
    let context = || format!("{} is NOT a valid proof", path.display());
    chain.extend(&file.epoch_links).with_context(context)?;
    file.proof.check_conflict(genesis.compute_chain_id()).with_context(context)?;
    // The offender may have replaced the key since.
    let first_membership = genesis.build_membership()?;
    let added_voters = file.epoch_links.iter().flat_map(|link| &link.delta.added);
    let mut voters = first_membership.get_voters().chain(added_voters);
    if !voters.any(|voter| voter.bank == file.proof.offender && file.proof.is_signed_with(&voter.key)) {
        return Err(DismissalReason::InvalidSignature).with_context(context);
    }
    let report =
        json!({ "valid": true, "offender": file.proof.offender, "epoch": chain.get_newest().get_epoch() });
    output.print_result(&report, || format!("valid: {}", describe_proof(&file.proof)))
}
