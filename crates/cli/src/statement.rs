//! `meridel statement`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use meridel_client::{Statement, StatementQuery};
use meridel_index::HistoryIndex;
use meridel_iso20022::{StatementFormat, StatementPage};
use meridel_types::{BankId, Currency, Date};

use crate::{
    connect::{ClientArguments, parse_currency},
    describe::format_money,
    files::OutputFile,
    index::{FreshnessArguments, run_with_progress, save_index},
    output::Output,
};

#[derive(Args)]
pub struct StatementArguments {
    #[command(flatten)]
    client: ClientArguments,
    /// The currency code, such as EUR
    #[arg(long, value_name = "CODE", value_parser = parse_currency)]
    currency: Currency,
    /// The first day, in the configuration's business_time_zone
    #[arg(long, value_name = "YYYY-MM-DD")]
    from: Date,
    /// The last day [default: the first]
    #[arg(long, value_name = "YYYY-MM-DD")]
    to: Option<Date>,
    /// camt053 (version 8), camt053v2 or csv
    #[arg(long, default_value = "camt053")]
    format: StatementFormat,
    /// Write only this page of a camt.053, counted from 1
    #[arg(long, value_name = "N")]
    page: Option<u32>,
    /// The entries on a page [default: 50000]
    #[arg(long, value_name = "N", requires = "page")]
    page_size: Option<u32>,
    /// The file to write
    #[arg(long, value_name = "OUT")]
    output: PathBuf,
    /// The owner of the account [default: the own bank]
    #[arg(long, value_name = "BIC", value_parser = BankId::normalize, conflicts_with = "allow_stale")]
    bank: Option<BankId>,
    #[command(flatten)]
    freshness: FreshnessArguments,
}

pub async fn write_statement(arguments: StatementArguments, output: &Output) -> Result<()> {
    let StatementArguments { currency, from, to, format, .. } = arguments;
    let page = StatementPage::from_options(format, arguments.page, arguments.page_size)
        .map_err(anyhow::Error::msg)?;
    let client = arguments.client.open_client()?;
    let time_zone = arguments.client.read_time_zone()?;
    let period_ms = time_zone.get_period_ms(from, to.unwrap_or(from));
    let query = StatementQuery {
        bank: arguments.bank.unwrap_or(client.get_bank()),
        currency,
        period_ms,
        time_zone,
        format,
        page,
    };
    let file = OutputFile::open(&arguments.output)?;
    let index = HistoryIndex::open(client.clone())?;
    let (freshness, writer) = (arguments.freshness.get_freshness(), file.get_file().try_clone()?);
    let statement = run_with_progress(&index, index.write_statement(&query, freshness, writer)).await?;
    file.finish()?;
    output.print_result(&statement, || {
        let Statement { summary, is_final, is_replacement, page_count, .. } = statement;
 let pages = arguments.page.zip(page_count).map_or(String::new(), |(page, count)| format!(" (page {page} of {count})"));
        let format = |amount: i128| format_money(client.get_genesis(), currency, amount);
        format!(
            "opening balance: {}\ncredits: {}, total {}\ndebits: {}, total {}\n{} balance: {}\nwrote {}{pages}{}{}",
            format(summary.opening_balance.into()),
            summary.credit_count,
            format(summary.credit_sum),
            summary.debit_count,
            format(summary.debit_sum),
            if is_final { "closing" } else { "interim" },
            format(summary.closing_balance.into()),
            arguments.output.display(),
            if is_final { "" } else { " (interim: ledger time has not passed the end of the period)" },
            if is_replacement {
                " (it replaces any earlier one: a reset of ledger time has reopened the period)"
            } else {
                ""
            }
        )
    })?;
    save_index(&index, &arguments.freshness).await;
    Ok(())
}
