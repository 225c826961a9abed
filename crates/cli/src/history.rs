//! `meridel history`, `feed` and `lookup`.

use anyhow::{Result, ensure};
use clap::Args;
use meridel_client::{Movement, MovementSource};
use meridel_gateway::lookup::{Lookup, TransferMatch, look_up_uetr};
use meridel_types::{BankId, Date, Entry, Genesis, Uetr};
use serde::Serialize;

use crate::{
    connect::{ClientArguments, refresh_members},
    describe::{describe_transfer, format_money, format_name, format_time, summarize_entry},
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
    #[arg(long, value_name = "BIC", value_parser = BankId::normalize)]
    bank: Option<BankId>,
}

#[derive(Serialize)]
struct FeedReport {
    movements: Vec<Movement>,
    cursor: u64,
    ledger_size: u64,
    /// True if `cursor` has reached `ledger_size`.
    complete: bool,
}

pub async fn show_feed(arguments: FeedArguments, output: &Output) -> Result<()> {
    let client = arguments.client.open_client()?;
    let mut feed = client.open_feed(arguments.bank.unwrap_or(client.get_bank()), arguments.cursor).await?;
    let (mut movements, limit) = (Vec::new(), arguments.limit as usize);
    while movements.len() < limit
        && let Some(page) = feed.read_page().await?
    {
        movements.extend(page.movements);
    }
    // A cursor is a position, so the movements of one entry stay together.
    let cursor = movements.get(limit - 1).map_or(feed.get_cursor(), |last| last.position + 1);
    movements.retain(|movement| movement.position < cursor);
    let ledger_size = feed.get_end_state().ledger.size;
    refresh_members(&client).await;
    let report = FeedReport { movements, cursor, ledger_size, complete: cursor == ledger_size };
    output.print_result(&report, || {
        let describe = |movement| describe_movement(client.get_genesis(), movement) + "\n";
        let lines: String = report.movements.iter().map(describe).collect();
        format!("{lines}cursor {cursor}, ledger size {ledger_size}")
    })
}

fn describe_movement(genesis: &Genesis, movement: &Movement) -> String {
    let source = match &movement.source {
        MovementSource::Transfer { debtor, creditor, batch_id, reference, .. } => {
            let reference = reference.as_ref().map_or(String::new(), |text| format!(", reference {text:?}"));
            format!("from {debtor} to {creditor}, batch {batch_id:?}{reference}")
        }
        MovementSource::Funding { note, .. } => format!("by motion, note {note:?}"),
    };
    let amount = format_money(genesis, movement.currency, movement.amount);
    format!("position {}, {}: {amount} {source}", movement.position, format_time(movement.time_ms))
}

#[derive(Args)]
pub struct LookupArguments {
    #[command(flatten)]
    client: ClientArguments,
    #[arg(value_parser = |text: &str| text.trim().to_ascii_lowercase().parse::<Uetr>())]
    uetr: Uetr,
    /// The first day to search, in the configuration's business_time_zone [default: 7 days ago]
    #[arg(long, value_name = "YYYY-MM-DD")]
    since: Option<Date>,
}

pub async fn find_transfers(arguments: LookupArguments, output: &Output) -> Result<()> {
    let client = arguments.client.open_client()?;
    let lookup =
        look_up_uetr(&client, arguments.uetr, arguments.since, &arguments.client.read_time_zone()?).await?;
    refresh_members(&client).await;
    output.print_result(&lookup, || {
        let describe =
            |TransferMatch { position, debtor, batch_id, transfer, outcome, .. }: &TransferMatch| {
                let (transfer, outcome) =
                    (describe_transfer(client.get_genesis(), transfer), format_name(outcome));
                format!("position {position}, batch {batch_id:?} of {debtor}: {transfer}: {outcome}\n")
            };
        let Lookup { uetr, since, transfers } = &lookup;
        let lines: String = transfers.iter().map(describe).collect();
        format!("{lines}transfers with UETR {uetr} since {since}: {}", transfers.len())
    })
}
