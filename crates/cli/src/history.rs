//! `meridel history`, `feed` and `lookup`.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{ArgGroup, Args};
use meridel_client::{Movement, MovementSource};
use meridel_gateway::lookup::{Lookup, LookupRequest, run_lookup};
use meridel_index::{FeedQuery, HistoryIndex, LookupKey, TransferMatch};
use meridel_types::{BankId, Date, Entry, Genesis, Uetr};
use serde::Serialize;

use crate::{
    connect::{ClientArguments, refresh_members},
    describe::{describe_transfer, format_money, format_name, format_time, summarize_entry},
    index::{FreshnessArguments, STALE_NOTE, run_with_progress, save_index},
    output::Output,
};

#[derive(Args)]
pub struct HistoryArguments {
    #[command(flatten)]
    client: ClientArguments,
    /// The first position [default: so that the list ends at the newest entry]
    #[arg(long, value_name = "POSITION")]
    from: Option<u64>,
    /// The most entries to list
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..=100_000))]
    limit: u64,
}

#[derive(Serialize)]
struct PositionedEntry {
    position: u64,
    #[serde(flatten)]
    entry: Entry,
}

#[derive(Serialize)]
struct HistoryReport {
    entries: Vec<PositionedEntry>,
    next_position: u64,
    ledger_size: u64,
}

pub async fn show_history(arguments: HistoryArguments, output: &Output) -> Result<()> {
    let client = arguments.client.open_client()?;
    let ledger = client.read_state(None, false).await?.ledger;
    let start = arguments.from.unwrap_or(ledger.size.saturating_sub(arguments.limit));
    ensure!(start <= ledger.size, "--from {start} is past the ledger size {}", ledger.size);
    let mut reader = client.read_history(start, ledger).with_end(start + arguments.limit);
    let mut entries = Vec::new();
    while let Some(page) = reader.read_page().await? {
        let positioned = std::iter::zip(page.frontier.get_size().., page.entries);
        entries.extend(positioned.map(|(position, entry)| PositionedEntry { position, entry }));
    }
    refresh_members(&client).await;
    let report = HistoryReport { entries, next_position: reader.get_position(), ledger_size: ledger.size };
    output.print_result(&report, || {
        let summarize =
            |item: &PositionedEntry| summarize_entry(client.get_genesis(), item.position, &item.entry) + "\n";
        let lines: String = report.entries.iter().map(summarize).collect();
        format!("{lines}next position {}, ledger size {}", report.next_position, report.ledger_size)
    })
}

#[derive(Args)]
pub struct FeedArguments {
    #[command(flatten)]
    client: ClientArguments,
    /// The cursor that the previous call printed
    #[arg(long, default_value_t = 0)]
    cursor: u64,
    /// Stop after the entry that brings the list to this many movements
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    limit: u64,
    /// The owner of the accounts [default: the own bank]
    #[arg(long, value_name = "BIC", value_parser = BankId::normalize, conflicts_with = "allow_stale")]
    bank: Option<BankId>,
    /// Leave out the debits
    #[arg(long)]
    credits: bool,
    /// Wait this long for a movement, if there is none
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..=86_400), conflicts_with = "allow_stale")]
    wait_s: Option<u64>,
    #[command(flatten)]
    freshness: FreshnessArguments,
}

pub async fn show_feed(arguments: FeedArguments, output: &Output) -> Result<()> {
    let client = arguments.client.open_client()?;
    let index = HistoryIndex::open(client.clone())?;
    let query = FeedQuery {
        limit: arguments.limit as usize,
        credits_only: arguments.credits,
        ..FeedQuery::new(arguments.bank.unwrap_or(client.get_bank()), arguments.cursor)
    };
    let page = match arguments.wait_s {
        Some(wait_s) => index.wait_for_movements(query, Duration::from_secs(wait_s)).await?,
        None => index.read_feed(query, arguments.freshness.get_freshness()).await?,
    };
    output.print_result(&page, || {
        let describe = |movement| describe_movement(client.get_genesis(), movement) + "\n";
        let lines: String = page.movements.iter().map(describe).collect();
        let note = if arguments.freshness.allow_stale { STALE_NOTE } else { "" };
        format!("{lines}cursor {}, ledger size {}{note}", page.cursor, page.ledger_size)
    })?;
    save_index(&index, &arguments.freshness).await;
    Ok(())
}

/// Names the batch's position, if `position` is that of a resolution.
fn describe_origin(position: u64, batch_position: u64) -> String {
    if position == batch_position { String::new() } else { format!(", queued at position {batch_position}") }
}

fn describe_movement(genesis: &Genesis, movement: &Movement) -> String {
    let source = match &movement.source {
        MovementSource::Transfer {
            debtor,
            creditor,
            batch_id,
            reference,
            has_message,
            batch_position,
            ..
        } => {
            let origin = describe_origin(movement.position, *batch_position);
            let reference = reference.as_ref().map_or(String::new(), |text| format!(", reference {text:?}"));
            let message = if *has_message { ", with a message" } else { "" };
            format!("from {debtor} to {creditor}, batch {batch_id:?}{origin}{reference}{message}")
        }
        MovementSource::Funding { note, .. } => format!("by motion, note {note:?}"),
    };
    let amount = format_money(genesis, movement.currency, movement.amount);
    format!("position {}, {}: {amount} {source}", movement.position, format_time(movement.time_ms))
}

#[derive(Args)]
#[command(group(ArgGroup::new("key").required(true)))]
pub struct LookupArguments {
    #[command(flatten)]
    client: ClientArguments,
    #[arg(group = "key", value_parser = |text: &str| text.trim().to_ascii_lowercase().parse::<Uetr>())]
    uetr: Option<Uetr>,
    /// Find the transfers with exactly this reference
    #[arg(long, group = "key", value_name = "TEXT", allow_hyphen_values = true)]
    reference: Option<String>,
    /// Find the transfers of any bank's batches with exactly this id
    #[arg(long, group = "key", value_name = "ID", allow_hyphen_values = true)]
    batch_id: Option<String>,
    /// The first day to search, in the configuration's business_time_zone [default: the whole history]
    #[arg(long, value_name = "YYYY-MM-DD")]
    since: Option<Date>,
    /// The next_cursor that the previous call printed
    #[arg(long, default_value_t = 0)]
    cursor: u64,
    #[command(flatten)]
    freshness: FreshnessArguments,
}

pub async fn find_transfers(arguments: LookupArguments, output: &Output) -> Result<()> {
    let LookupArguments { uetr, reference, batch_id, since, cursor, freshness, .. } = arguments;
    let key = uetr
        .map(LookupKey::Uetr)
        .or(reference.map(LookupKey::Reference))
        .or(batch_id.map(LookupKey::BatchId));
    let request = LookupRequest {
        key: key.expect("the group is required"),
        since,
        cursor,
        freshness: freshness.get_freshness(),
    };
    let (client, time_zone) = (arguments.client.open_client()?, arguments.client.read_time_zone()?);
    let index = HistoryIndex::open(client.clone())?;
    let lookup = run_with_progress(&index, run_lookup(&index, request, &time_zone)).await?;
    output.print_result(&lookup, || {
        let describe = |TransferMatch {
                            position,
                            debtor,
                            batch_id,
                            batch_position,
                            transfer,
                            outcome,
                            ..
                        }: &TransferMatch| {
            let origin = describe_origin(*position, *batch_position);
            let (transfer, outcome) =
                (describe_transfer(client.get_genesis(), transfer), format_name(outcome));
            format!("position {position}, batch {batch_id:?} of {debtor}{origin}: {transfer}: {outcome}\n")
        };
        let Lookup { key, page, .. } = &lookup;
        let key = match key {
            LookupKey::Uetr(uetr) => format!("UETR {uetr}"),
            LookupKey::Reference(reference) => format!("reference {reference:?}"),
            LookupKey::BatchId(batch_id) => format!("batch id {batch_id:?}"),
        };
        format!(
            "{}transfers with {key}{}: {}{}{}",
            String::from_iter(page.transfers.iter().map(describe)),
            since.map_or(String::new(), |since| format!(" since {since}")),
            page.transfers.len(),
            page.next_cursor.map_or(String::new(), |cursor| format!("; continue with --cursor {cursor}")),
            if page.coverage.is_fresh { "" } else { STALE_NOTE }
        )
    })?;
    save_index(&index, &freshness).await;
    Ok(())
}
