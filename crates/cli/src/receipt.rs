//! `meridel receipt` and `meridel verify`.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Result};
use clap::Args;
use meridel_client::{Client, ClientConfig, Verifier};
use meridel_keystore::read_genesis;
use meridel_types::{
    BankId, BatchStatus, Decision, EntryBody, Genesis, Membership, Outcome, QueuedTransfer, RECEIPT_VERSION,
    Receipt, ReceiptFile,
};
use serde::Serialize;

use crate::{
    connect::{ClientArguments, refresh_members},
    describe::{describe_entry, get_result_name},
    files::{OutputFile, check_version, read_json},
    output::Output,
};

/// What a verified receipt states.
#[derive(Serialize)]
pub struct ReceiptSummary<'a> {
    /// `receipt`, `conflict` or `expired`.
    result: &'static str,
    position: u64,
    epoch: u64,
    time_ms: u64,
    signer_count: usize,
    #[serde(flatten)]
    body: BodySummary<'a>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum BodySummary<'a> {
    Batch { debtor: BankId, batch_id: &'a str, outcomes: Vec<Outcome> },
    Governance { decision: &'a Decision },
    Resolution { transfers: &'a [QueuedTransfer] },
}

impl<'a> ReceiptSummary<'a> {
    /// Has the newest outcomes instead of those in the receipt.
    pub fn from_status(status: &'a BatchStatus) -> Self {
        let mut summary = Self::new(&status.receipt);
        if let BodySummary::Batch { outcomes, .. } = &mut summary.body {
            *outcomes = status.list_statuses().map(|status| status.outcome).collect();
        }
        summary
    }

    pub fn new(receipt: &'a Receipt) -> Self {
        let (result, body) = match &receipt.entry.body {
            EntryBody::Batch { batch, result } => {
                let outcomes = receipt.entry.find_outcomes().unwrap_or_default().to_vec();
                (
                    get_result_name(result),
                    BodySummary::Batch { debtor: batch.debtor, batch_id: &batch.batch_id, outcomes },
                )
            }
            EntryBody::Resolution { transfers } => ("receipt", BodySummary::Resolution { transfers }),
            EntryBody::Proof { decision, .. } | EntryBody::Motion { decision, .. } => {
                ("receipt", BodySummary::Governance { decision })
            }
        };
        Self {
            result,
            position: receipt.position,
            epoch: receipt.entry.epoch,
            time_ms: receipt.entry.time_ms,
            signer_count: receipt.certificate.votes.signers.count(),
            body,
        }
    }
}

/// Does nothing without a `file`.
pub async fn write_receipt(
    client: &Client,
    file: Option<OutputFile>,
    receipt: &Receipt,
    omit_epoch_links: bool,
    output: &Output,
) -> Result<()> {
    let Some(file) = file else { return Ok(()) };
    let epoch_links = client.fetch_links_before(if omit_epoch_links { 0 } else { receipt.entry.epoch }).await;
    output.check_write(epoch_links.context("cannot fetch the epoch links for the receipt file").and_then(
        |epoch_links| {
            file.write_json(&ReceiptFile { version: RECEIPT_VERSION, receipt: receipt.clone(), epoch_links })
        },
    ))
}

#[derive(Args)]
pub struct ReceiptArguments {
    #[command(flatten)]
    client: ClientArguments,
    /// The position in the ledger
    #[arg(long, required_unless_present = "batch_id", conflicts_with = "batch_id")]
    position: Option<u64>,
    /// The id of a batch whose date window has not ended
    #[arg(long, value_name = "ID")]
    batch_id: Option<String>,
    /// The debtor of that batch [default: the own bank]
    #[arg(long, value_name = "BIC", value_parser = BankId::normalize, requires = "batch_id")]
    debtor: Option<BankId>,
    /// Write the receipt to this file
    #[arg(long, value_name = "OUT")]
    output: Option<PathBuf>,
    /// Leave the epoch links out of the receipt file
    #[arg(long, requires = "output")]
    omit_epoch_links: bool,
}

pub async fn fetch_receipt(arguments: ReceiptArguments, output: &Output) -> Result<()> {
    let client = arguments.client.open_client()?;
    let receipt_file = arguments.output.as_deref().map(OutputFile::open).transpose()?;
    let receipt = match (arguments.position, &arguments.batch_id) {
        (Some(position), _) => client.get_receipt(position).await,
        (None, batch_id) => {
            let debtor = arguments.debtor.unwrap_or(client.get_bank());
            client.find_receipt(debtor, batch_id.as_deref().unwrap_or_default()).await
        }
    };
    let receipt = receipt.context("no receipt was found, which does not prove that there is none")?;
    write_receipt(&client, receipt_file, &receipt, arguments.omit_epoch_links, output).await?;
    refresh_members(&client).await;
    output.print_result(&ReceiptSummary::new(&receipt), || {
        describe_entry(client.get_genesis(), receipt.position, &receipt.entry)
    })
}

#[derive(Args)]
pub struct VerifyArguments {
    /// The receipt file
    receipt: PathBuf,
    /// The genesis.json of the ledger
    #[arg(long, value_name = "FILE", required_unless_present = "config", conflicts_with = "config")]
    genesis: Option<PathBuf>,
    /// A client.toml, whose genesis and stored epoch links verify a receipt without links
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

pub fn verify_receipt(arguments: VerifyArguments, output: &Output) -> Result<()> {
    let path = &arguments.receipt;
    let file: ReceiptFile = read_json(path, "receipt")?;
    check_version(path, file.version, RECEIPT_VERSION)?;
    let verifier = match &arguments.config {
        Some(config) => ClientConfig::read(config)?.load_verifier()?,
        None => Verifier::new(Arc::new(read_genesis(&arguments.genesis.unwrap_or_default())?), None)?,
    };
    let membership =
        verify_file(&file, &verifier).with_context(|| format!("{} is NOT valid", path.display()))?;
    print_valid_receipt(verifier.get_genesis(), &file.receipt, &membership, output)
}

fn verify_file(file: &ReceiptFile, verifier: &Verifier) -> Result<Arc<Membership>> {
    if !file.epoch_links.is_empty() {
        return Ok(file.verify(verifier.get_genesis())?);
    }
    let membership = verifier
        .get_membership(file.receipt.entry.epoch)
        .context("the file has no epoch links, so it needs --config with a client that has seen its epoch")?;
    file.receipt.verify(&membership)?;
    Ok(membership)
}

fn print_valid_receipt(
    genesis: &Genesis,
    receipt: &Receipt,
    membership: &Membership,
    output: &Output,
) -> Result<()> {
    #[derive(Serialize)]
    struct Verification<'a> {
        valid: bool,
        voter_count: usize,
        quorum: usize,
        #[serde(flatten)]
        summary: ReceiptSummary<'a>,
    }

    let (voter_count, quorum) = (membership.get_voter_count(), membership.get_quorum());
    let summary = ReceiptSummary::new(receipt);
    let signer_count = summary.signer_count;
    output.print_result(&Verification { valid: true, voter_count, quorum, summary }, || {
        let entry = describe_entry(genesis, receipt.position, &receipt.entry);
        format!("valid: signed by {signer_count} of {voter_count} voters (quorum {quorum})\n{entry}")
    })
}
