//! `meridel prove-balance` and `meridel verify-balance`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use meridel_client::{compute_confirmed_time_ms, list_page_movements};
use meridel_keystore::read_genesis;
use meridel_types::{
    BankId, Currency, Date, EpochChain, EpochLink, Genesis, HistoryPage, LedgerCommitment, ReadProof,
    ReadQuery, encode,
};
use serde::{Deserialize, Serialize};

use crate::{
    connect::{ClientArguments, parse_currency},
    describe::{format_money, format_time},
    files::{OutputFile, check_version, read_json},
    output::Output,
};

const PROOF_VERSION: u8 = 1;
/// Keeps the JSON form below the limit of [`read_json`].
const MAX_HISTORY_BYTES: usize = 32 << 20;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct BalanceProof {
    version: u8,
    currency: Currency,
    query: ReadQuery,
    read: ReadProof,
    /// The links that close the epochs before that of `read`.
    epoch_links: Vec<EpochLink>,
    closing: Option<Closing>,
}

/// Leads from the certified balance back to the end of a period.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Closing {
    /// The first ledger time after the period.
    end_ms: u64,
    /// From an entry before `end_ms`, or from position 0, to the end of the certified history.
    pages: Vec<HistoryPage>,
}

#[derive(Serialize)]
struct ProvenBalance {
    bank: BankId,
    currency: Currency,
    balance: i64,
    /// The balance is that after the entries before this position.
    end_position: u64,
    /// The end of the period of a closing balance.
    end_ms: Option<u64>,
    /// The ledger time of the certified state.
    ledger_time_ms: u64,
}

impl Closing {
    fn check_has_ended(&self, ledger: &LedgerCommitment) -> Result<()> {
        let time_ms = compute_confirmed_time_ms(ledger.time_ms);
        ensure!(
            self.end_ms <= time_ms,
            "the period ends at {}, after the confirmed ledger time {}",
            format_time(self.end_ms),
            format_time(time_ms)
        );
        Ok(())
    }

    /// Returns the position after the last entry before `end_ms`, where a statement ends too.
    fn verify_end_position(&self, ledger: &LedgerCommitment) -> Result<u64> {
        self.check_has_ended(ledger)?;
        let start_position = self.pages.first().map_or(ledger.size, |page| page.frontier.get_size());
        // The final root authenticates every entry, so the pages' own certificates need no check.
        let mut frontier = None;
        for page in &self.pages {
            ensure!(frontier.is_none_or(|frontier| frontier == page.frontier), "the pages have a gap");
            frontier = Some(page.verify_inclusion()?);
        }
        ensure!(
            frontier
                .is_none_or(|end| (end.get_size(), end.compute_root()) == (ledger.size, ledger.history_root)),
            "the pages do not end with the certified history"
        );
        let entries = std::iter::zip(start_position.., self.pages.iter().flat_map(|page| &page.entries));
        match entries.filter(|(_, entry)| entry.time_ms < self.end_ms).last() {
            Some((position, _)) => Ok(position + 1),
            None if start_position == 0 => Ok(0),
            None => anyhow::bail!("the pages start at position {start_position}, after the period"),
        }
    }
}

impl BalanceProof {
    fn verify(&self, genesis: &Genesis) -> Result<ProvenBalance> {
        let Self { currency, ref read, .. } = *self;
        let mut chain = EpochChain::new(genesis)?;
        chain.extend(&self.epoch_links)?;
        read.verify(&self.query, chain.get_newest())?;
        let (leaf, _) = read.accounts.as_ref().context("the read has no accounts")?;
        let (bank, ledger) = (leaf.bank, &read.certificate.header.ledger);
        let account = leaf.accounts.iter().find(|account| account.currency == currency);
        let account = account.with_context(|| format!("{bank} has no {currency} account"))?;
        let (mut balance, mut end_position) = (i128::from(account.balance), ledger.size);
        if let Some(closing) = &self.closing {
            end_position = closing.verify_end_position(ledger)?;
            balance -= (closing.pages.iter().flat_map(|page| list_page_movements(bank, page)))
                .filter(|movement| movement.currency == currency && movement.position >= end_position)
                .map(|movement| i128::from(movement.amount))
                .sum::<i128>();
        }
        Ok(ProvenBalance {
            bank,
            currency,
            balance: balance.try_into().with_context(|| format!("the balance {balance} is out of range"))?,
            end_position,
            end_ms: self.closing.as_ref().map(|closing| closing.end_ms),
            ledger_time_ms: ledger.time_ms,
        })
    }
}

fn print_balance(genesis: &Genesis, proven: &ProvenBalance, output: &Output) -> Result<()> {
    output.print_result(proven, || {
        let time = match proven.end_ms {
            Some(end_ms) => format!("when the period ended at {}", format_time(end_ms)),
            None => format!("at {}", format_time(proven.ledger_time_ms)),
        };
        let amount = format_money(genesis, proven.currency, proven.balance);
        format!("valid: {} had {amount} {time} (ledger size {})", proven.bank, proven.end_position)
    })
}

#[derive(Args)]
pub struct ProveArguments {
    #[command(flatten)]
    client: ClientArguments,
    /// The currency code, such as EUR
    #[arg(long, value_name = "CODE", value_parser = parse_currency)]
    currency: Currency,
    /// The owner of the account [default: the own bank]
    #[arg(long, value_name = "BIC", value_parser = BankId::normalize)]
    bank: Option<BankId>,
    /// Prove the closing balance of this day in business_time_zone [default: the current balance]
    #[arg(long, value_name = "YYYY-MM-DD")]
    closing_date: Option<Date>,
    /// The file to write
    #[arg(long, value_name = "OUT")]
    output: PathBuf,
}

pub async fn prove_balance(arguments: ProveArguments, output: &Output) -> Result<()> {
    let client = arguments.client.open_client()?;
    let file = OutputFile::open(&arguments.output)?;
    let (bank, currency) = (arguments.bank.unwrap_or(client.get_bank()), arguments.currency);
    let read = client.read_state(Some(bank), false).await?;
    read.find_account(bank, currency)?;
    let mut closing = None;
    if let Some(date) = arguments.closing_date {
        let end_ms = arguments.client.read_time_zone()?.get_period_ms(date, date).end;
        let closing = closing.insert(Closing { end_ms, pages: Vec::new() });
        closing.check_has_ended(&read.ledger)?;
        let end_position = client.find_position_by_time(end_ms, read.ledger.size).await?;
        let mut reader = client.read_history(end_position.saturating_sub(1), read.ledger);
        let mut byte_count = 0;
        while let Some(page) = reader.read_page().await? {
            byte_count += encode(&page).len();
            ensure!(
                byte_count <= MAX_HISTORY_BYTES,
                "the history since {date} exceeds {} MiB; omit --closing-date to prove the current balance",
                MAX_HISTORY_BYTES >> 20
            );
            closing.pages.push(page);
        }
    }
    let proof = BalanceProof {
        version: PROOF_VERSION,
        currency,
        query: read.query,
        read: ReadProof::clone(&read.proof),
        epoch_links: client.fetch_links_before(read.certificate.header.epoch).await?,
        closing,
    };
    let proven = proof.verify(client.get_genesis())?;
    file.write_json(&proof)?;
    print_balance(client.get_genesis(), &proven, output)
}

#[derive(Args)]
pub struct VerifyArguments {
    /// The file of `meridel prove-balance`
    proof: PathBuf,
    /// The genesis.json of the ledger
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
}

pub fn verify_balance(arguments: &VerifyArguments, output: &Output) -> Result<()> {
    let path = &arguments.proof;
    let proof: BalanceProof = read_json(path, "balance proof")?;
    check_version(path, proof.version, PROOF_VERSION)?;
    let genesis = read_genesis(&arguments.genesis)?;
    let proven = proof.verify(&genesis).with_context(|| format!("{} is NOT valid", path.display()))?;
    print_balance(&genesis, &proven, output)
}
