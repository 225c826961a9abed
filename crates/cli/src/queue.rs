//! `meridel queue`, and the options of `meridel submit` that let a payment wait.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::{Args, Subcommand, ValueEnum};
use meridel_client::{ClientConfig, QueueListing};
use meridel_gateway::{driver::Driver, journal::Journal, message::Priority, queueing::QueueOptions};
use meridel_iso20022::{Reason, Rejection, parse_amount};
use meridel_types::{Currency, Genesis, QueuedTransfer, TradeTerms};

use crate::{
    connect::{ClientArguments, parse_currency, refresh_members},
    describe::{describe_batch_status, describe_trade, describe_transfer, format_name, format_time},
    failure::{NotWithdrawableError, SubmitFailure},
    output::Output,
    receipt::ReceiptSummary,
    submit::locate_journal,
};

#[derive(Clone, Copy, ValueEnum)]
enum PriorityArgument {
    Normal,
    Urgent,
}

#[derive(Args)]
pub struct QueueingArguments {
    /// Let a transfer that lacks funds wait in the ledger until it settles or expires
    #[arg(long)]
    queue: bool,
    /// An urgent transfer waits ahead of the normal ones [default: by SttlmPrty, else normal]
    #[arg(long, requires = "queue")]
    priority: Option<PriorityArgument>,
    /// Settle the file's one transfer only together with its creditor's leg of this trade
    #[arg(long, value_name = "ID", requires_all = ["receive_currency", "receive_amount"])]
    trade_id: Option<String>,
    /// The currency of the creditor's leg
    #[arg(long, value_name = "CODE", value_parser = parse_currency, requires = "trade_id")]
    receive_currency: Option<Currency>,
    /// The amount of the creditor's leg, such as 110.00
    #[arg(long, value_name = "AMOUNT", requires = "trade_id")]
    receive_amount: Option<String>,
}

impl QueueingArguments {
    /// `find_exponent` returns the number of decimals of a currency that can be settled.
    pub fn build_options(
        &self,
        find_exponent: impl Fn(Currency) -> Option<u8>,
    ) -> Result<QueueOptions, Rejection> {
        let mut trade = None;
        if let (Some(trade_id), Some(receive_currency), Some(amount)) =
            (self.trade_id.clone(), self.receive_currency, &self.receive_amount)
        {
            let exponent = find_exponent(receive_currency).ok_or_else(|| {
                Reason::UnsupportedCurrency.with(format!(
                    "--receive-currency is {receive_currency}, which the ledger does not settle"
                ))
            })?;
            let receive_amount = parse_amount(amount, exponent)
                .map_err(|rejection| rejection.reason.with(format!("--receive-amount: {rejection}")))?;
            trade = Some(TradeTerms { trade_id, receive_currency, receive_amount });
        }
        let priority = self.priority.map(|priority| match priority {
            PriorityArgument::Normal => Priority::Normal,
            PriorityArgument::Urgent => Priority::Urgent,
        });
        Ok(QueueOptions { can_wait: self.queue, priority, trade })
    }
}

#[derive(Subcommand)]
pub enum QueueCommand {
    /// List the own bank's waiting transfers, fresh and verified
    List(ClientArguments),
    /// Cancel the waiting transfers of one of the own bank's batches
    Cancel {
        #[command(flatten)]
        client: ClientArguments,
        #[arg(long, value_name = "ID", allow_hyphen_values = true)]
        batch_id: String,
    },
}

pub async fn run_command(command: QueueCommand, output: &Output) -> Result<()> {
    match command {
        QueueCommand::List(arguments) => list_queue(arguments, output).await,
        QueueCommand::Cancel { client, batch_id } => cancel_batch(client, &batch_id, output).await,
    }
}

fn describe_waiting_transfer(genesis: &Genesis, queued: &QueuedTransfer) -> String {
    let kind = queued
        .trade
        .as_ref()
        .map_or_else(|| format_name(queued.priority), |trade| describe_trade(genesis, trade));
    let end = match queued.outcome.is_final() {
        true => format!("ends as {}", format_name(queued.outcome)),
        false => format!("until {}", format_time(queued.expires_at_ms)),
    };
    format!(
        "position {}, batch {:?}, transfer {}: {}, {kind}, {end}\n",
        queued.batch_position,
        queued.batch_id,
        u32::from(queued.transfer_index) + 1,
        describe_transfer(genesis, &queued.transfer),
    )
}

async fn list_queue(arguments: ClientArguments, output: &Output) -> Result<()> {
    let client = arguments.open_client()?;
    let read = client.read_queue(client.get_bank()).await?;
    refresh_members(&client).await;
    output.print_result(&QueueListing::new(client.get_bank(), &read), || {
        let lines = read.queue.iter().map(|queued| describe_waiting_transfer(client.get_genesis(), queued));
        format!(
            "{}waiting transfers: {}, ledger size {}",
            String::from_iter(lines),
            read.queue.len(),
            read.ledger.size
        )
    })
}

async fn cancel_batch(arguments: ClientArguments, batch_id: &str, output: &Output) -> Result<()> {
    let config = ClientConfig::read(&arguments.config)?;
    ensure!(config.payment_key.is_some(), "payment_key is not configured; nothing was cancelled");
    let client = arguments.call.open_client(&config)?;
    let (journal_path, _temporary_directory) = locate_journal(&client)?;
    let (journal, journal_exit) =
        Journal::open(&client, &journal_path, None).context("nothing was cancelled")?;
    let driver = Driver::new(client.clone(), journal);
    let timeout = Duration::from_secs(arguments.call.timeout_s);
    let result = driver.cancel_queued_transfers(batch_id, &client, timeout).await;
    // The failure of the journal is the cause of a missing answer, and does not change a present one.
    let closure = driver.into_journal().close(journal_exit).await;
    let status = result.map_err(|error| {
        anyhow!(SubmitFailure::Unknown(format!(
            "{:#}\nBatch {batch_id:?} may still settle. Run this command again.",
            closure.err().unwrap_or(error)
        )))
    })?;
    let status = status.ok_or_else(|| NotWithdrawableError(batch_id.into()))?;
    refresh_members(&client).await;
    output.print_result(&ReceiptSummary::from_status(&status), || {
        describe_batch_status(client.get_genesis(), &status)
    })
}
