//! `meridel submit`.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use meridel_client::{Client, ClientConfig, ClientError, get_unix_ms};
use meridel_gateway::journal::{Duplicate, Journal, Withheld, has_uetrs, reject_duplicates};
use meridel_iso20022::{
    Directory, FileFormat, MAX_FILE_BYTES, ParseOptions, PaymentFile, Reason, Rejection, StatusReport,
    format_amount, parse_payment_file,
};
use meridel_types::{Batch, BatchResult, Date, EntryBody, ErrorCode, Halt, Outcome, Receipt, SignedBatch};
use serde_json::json;

use crate::{
    connect::{CONFIG_VARIABLE, CallArguments, refresh_members},
    describe::{describe_entry, describe_halt},
    failure::SubmitFailure,
    files::{OutputFile, read_bounded},
    output::{Output, print_note},
    receipt::{ReceiptSummary, write_receipt},
};

/// How often a submission without an answer checks whether the ledger is halted.
const HALT_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Each further check follows a batch from another journal of the bank.
const MAX_UETR_CHECK_COUNT: u32 = 32;

#[derive(Args)]
pub struct SubmitArguments {
    /// The payments: CSV, pacs.008 or pacs.009
    file: PathBuf,
    /// The bank's client.toml
    #[arg(long, value_name = "FILE", env = CONFIG_VARIABLE, required_unless_present = "dry_run")]
    config: Option<PathBuf>,
    /// The batch id, unless the file states it. The same id, date and content settle at most once
    #[arg(long, value_name = "ID")]
    batch_id: Option<String>,
    /// The batch date, unless the file states it
    #[arg(long, value_name = "YYYY-MM-DD")]
    date: Option<Date>,
    /// Reject every transfer if one fails
    #[arg(long)]
    atomic: bool,
    /// Write the receipt to this file
    #[arg(long, value_name = "OUT")]
    receipt: Option<PathBuf>,
    /// Leave the epoch links out of the receipt file
    #[arg(long, requires = "receipt")]
    omit_epoch_links: bool,
    /// Write a pacs.002 status report to this file
    #[arg(long, value_name = "OUT")]
    pacs002: Option<PathBuf>,
    /// The time after signing from which the batch is recorded as expired
    #[arg(long, value_name = "SECONDS", default_value_t = 3600)]
    expires_in_s: u32,
    /// Print the parsed file, and sign and send nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    call: CallArguments,
}

pub async fn submit_file(arguments: SubmitArguments, output: &Output) -> Result<()> {
    let bytes = read_bounded(&arguments.file, MAX_FILE_BYTES)?;
    let options = ParseOptions {
        batch_id: arguments.batch_id.clone(),
        date: arguments.date,
        atomic: arguments.atomic,
        ..ParseOptions::default()
    };
    let Some(config_path) = arguments.config.as_deref().filter(|_| !arguments.dry_run) else {
        return print_dry_run(&arguments.file, &bytes, &options, output);
    };
    let client = arguments.call.open_client(&ClientConfig::read(config_path)?)?;
    if let Some(bank) = arguments.call.node {
        let is_known = client.list_nodes().iter().any(|endpoint| endpoint.bank == bank);
        ensure!(is_known, "--node is {bank}, but the client knows no such node; nothing was submitted");
    }
    let input_path = arguments.file.canonicalize().unwrap_or_default();
    for path in arguments.receipt.iter().chain(&arguments.pacs002) {
        let is_input = path.canonicalize().is_ok_and(|path| path == input_path);
        ensure!(!is_input, "cannot write {}: it is the payment file, which a retry needs", path.display());
    }
    let receipt_file = arguments.receipt.as_deref().map(OutputFile::open).transpose()?;
    let report_file = arguments.pacs002.as_deref().map(OutputFile::open).transpose()?;
    let write_report = |report: StatusReport| {
        report_file.map_or(Ok(()), |file| file.write_bytes(report.to_xml(get_unix_ms()).as_bytes()))
    };

    let refusal_context = || format!("nothing from {} was submitted", arguments.file.display());
    let (file, batch) = match prepare_payment(&client, &bytes, &options, arguments.expires_in_s).await {
        Ok(payment) => payment,
        Err(error) => {
            error.downcast_ref().map(StatusReport::from_rejection).map_or(Ok(()), write_report)?;
            return Err(error.context(refusal_context()));
        }
    };
    let PaymentFile { original, format, .. } = file;
    let journal =
        has_uetrs(&batch).then(|| Journal::open(&client)).transpose().with_context(refusal_context)?;
    let journal = journal.map(|(journal, _exit)| journal);
    let result = match &journal {
        Some(journal) => submit_through_journal(&client, journal, &batch, format).await,
        None => wait_for_receipt(&client, &batch).await.map(Ok),
    };
    let receipt = match result {
        Ok(Ok(receipt)) => receipt,
        Ok(Err(duplicates)) => {
            let (rejection, report) = reject_duplicates(original, &duplicates);
            write_report(report)?;
            return Err(rejection).with_context(refusal_context);
        }
        Err(missing) => {
            warn_on_error(write_report(StatusReport::from_pending(original, &missing.cause)));
            return missing.report(&batch, output);
        }
    };
    if let Some(journal) = journal {
        warn_on_error(journal.record_receipt(&receipt).await.map_err(Into::into));
    }
    let outcome = report_receipt(&client, &receipt, output);
    write_report(StatusReport::from_entry(original, receipt.position, &receipt.entry))
        .and(write_receipt(&client, receipt_file, &receipt, arguments.omit_epoch_links).await)
        .context("the batch has a receipt, which submitting the same file again returns")?;
    refresh_members(&client).await;
    outcome
}

/// For a side effect whose failure must not hide the result of the batch.
fn warn_on_error(result: Result<()>) {
    if let Err(error) = result {
        print_note(&format!("warning: {error:#}"));
    }
}

fn warn_about_ignored_columns(file: &PaymentFile) {
    if !file.ignored_columns.is_empty() {
        print_note(&format!("warning: these columns are ignored: {:?}", file.ignored_columns));
    }
}

fn print_dry_run(path: &Path, bytes: &[u8], options: &ParseOptions, output: &Output) -> Result<()> {
    let directory = Directory::without_ledger();
    let file = parse_payment_file(bytes, options, &directory)
        .with_context(|| format!("{} is refused", path.display()))?;
    warn_about_ignored_columns(&file);
    output.print_result(&file, || {
        let debtor = file.debtor.as_ref().map_or("the signing bank".into(), ToString::to_string);
        let mut text = format!("batch {:?} of {debtor}, dated {} (not submitted)", file.batch_id, file.date);
        for (number, transfer) in (1..).zip(&file.transfers) {
            let amount =
                format_amount(transfer.amount, directory.find_exponent(transfer.currency).unwrap_or(0));
            text +=
                &format!("\n  transfer {number}: {amount} {} to {}", transfer.currency, transfer.creditor);
        }
        text
    })
}

/// Asks for the member list only if the file names a bank that genesis does not know.
async fn parse_for_ledger(client: &Client, bytes: &[u8], options: &ParseOptions) -> Result<PaymentFile> {
    let directory = Directory::from_genesis(client.get_genesis(), client.get_bank());
    match parse_payment_file(bytes, options, &directory) {
        Err(rejection @ Rejection { reason: Reason::UnknownCreditor | Reason::UnknownDebtor, .. }) => {
            let members = client.get_members().await.with_context(|| {
                format!("by genesis, {rejection}, and the current member list is unavailable")
            })?;
            Ok(parse_payment_file(bytes, options, &directory.with_members(&members))?)
        }
        result => Ok(result?),
    }
}

async fn prepare_payment(
    client: &Client,
    bytes: &[u8],
    options: &ParseOptions,
    expires_in_s: u32,
) -> Result<(PaymentFile, SignedBatch)> {
    let file = parse_for_ledger(client, bytes, options).await?;
    file.check_settlement_date(get_unix_ms())?;
    warn_about_ignored_columns(&file);
    let expires_at_ms = get_unix_ms() + 1000 * u64::from(expires_in_s);
    let batch = file.build_batch(client.get_verifier().get_chain_id(), client.get_bank(), expires_at_ms)?;
    Ok((file, client.sign_batch(batch)?))
}

/// Why a signed batch has no receipt.
struct MissingReceipt {
    cause: String,
    /// The refusal of more than f voters.
    refusal: Option<ErrorCode>,
    /// From a verified read.
    halt: Option<Halt>,
}

async fn find_halt(client: &Client) -> Option<Halt> {
    client.get_status().await.ok()?.halt
}

async fn submit_through_journal(
    client: &Client,
    journal: &Journal,
    batch: &Batch,
    format: FileFormat,
) -> Result<Result<Receipt, Vec<Duplicate>>, MissingReceipt> {
    // This attempt sent nothing, but an earlier one may have.
    let convert_error = |error: anyhow::Error| {
        let cause = format!("{error:#}");
        let halt = if let Ok(Withheld::Halted(halt)) = error.downcast() { Some(halt) } else { None };
        MissingReceipt { cause, refusal: None, halt }
    };
    let mut check_count = 0;
    loop {
        let signed = match journal.sign_batch(batch, Some(format)).await.map_err(convert_error)? {
            Ok(signed) => signed,
            Err(duplicates) => return Ok(Err(duplicates)),
        };
        check_count += 1;
        match wait_for_receipt(client, &signed).await {
            Err(MissingReceipt { refusal: Some(ErrorCode::StaleUetrCheck), .. })
                if check_count < MAX_UETR_CHECK_COUNT => {}
            result => return result.map(Ok),
        }
    }
}

async fn wait_for_receipt(client: &Client, batch: &SignedBatch) -> Result<Receipt, MissingReceipt> {
    let wait_for_halt = async {
        loop {
            tokio::time::sleep(HALT_POLL_INTERVAL).await;
            if let Some(halt) = find_halt(client).await {
                return halt;
            }
        }
    };
    let error = tokio::select! {
        result = client.submit_batch(batch) => match result {
            Ok(receipt) => return Ok(receipt),
            Err(error) => error,
        },
        halt = wait_for_halt => {
            return Err(MissingReceipt { cause: "the ledger is halted".into(), refusal: None, halt: Some(halt) });
        }
    };
    let refusal = matches!(error, ClientError::Refused { .. }).then(|| error.get_code()).flatten();
    let halt = if refusal == Some(ErrorCode::Halted) { find_halt(client).await } else { None };
    Err(MissingReceipt { cause: error.to_string(), refusal, halt })
}

impl MissingReceipt {
    fn report(self, batch: &SignedBatch, output: &Output) -> Result<()> {
        let Self { cause, refusal, halt } = self;
        let summary = json!({
            "result": "unknown",
            "batch_id": batch.batch_id,
            "position": null,
            "epoch": null,
            "outcomes": null,
            "cause": cause,
            "refusal": refusal,
            "halted": halt.is_some(),
            "halt_reason": halt.as_ref().map(Halt::to_string),
        });
        output.print_result(&summary, || format!("batch {:?}: unknown", batch.batch_id))?;
        let halt = halt.map_or(String::new(), |halt| describe_halt(&halt) + "\n");
        let advice = match refusal {
            Some(ErrorCode::OutsideDateWindow) => {
                "If an earlier copy was submitted, look for it with `meridel feed` before you pay again."
            }
            _ => {
                "The batch may still settle. Submit the same file, batch id and date again: it settles at most once."
            }
        };
        Err(SubmitFailure::Unknown(format!("{cause}\n{halt}{advice}")).into())
    }
}

fn report_receipt(client: &Client, receipt: &Receipt, output: &Output) -> Result<()> {
    output.print_result(&ReceiptSummary::new(receipt), || {
        let is_rejected = |outcome: &Outcome| *outcome != Outcome::Settled;
        describe_entry(client.get_genesis(), receipt.position, &receipt.entry, is_rejected)
    })?;
    match &receipt.entry.body {
        EntryBody::Batch { batch, result: BatchResult::Conflict } => Err(SubmitFailure::Conflict(format!(
            "batch id {:?} was already used with another date or content; nothing from this file settled",
            batch.batch_id
        )))?,
        EntryBody::Batch { result: BatchResult::Expired, .. } => Err(SubmitFailure::Expired(
            "the batch was ordered after its expiry and nothing settled; submit it under a new batch id"
                .into(),
        ))?,
        _ => Ok(()),
    }
}
