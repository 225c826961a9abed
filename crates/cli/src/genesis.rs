//! `meridel genesis`. The result depends on no file order or row order, so every bank derives the same.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use meridel_iso20022::Directory;
use meridel_keystore::{read_genesis, read_member, write_genesis};
use meridel_types::{
    BankId, Currency, CurrencyDefinition, GENESIS_VERSION, Genesis, GenesisAccount,
    compute_default_fault_bound,
};
use serde_json::json;

use crate::{
    connect::parse_currency,
    describe::{describe_member, describe_membership, format_money},
    motion_action::parse_signed_amount,
    output::Output,
};

const ACCOUNT_COLUMNS: [&str; 4] = ["bank", "currency", "balance", "credit_limit"];

#[derive(Subcommand)]
pub enum GenesisCommand {
    /// Derive genesis from the member files and the opening accounts, and print its fingerprint
    Create(CreateArguments),
    /// Verify a genesis file, and print its members, money and fingerprint
    Inspect { file: PathBuf },
}

#[derive(Args)]
pub struct CreateArguments {
    /// The member.json of every voter, in any order
    #[arg(required = true, value_name = "MEMBER_FILE")]
    members: Vec<PathBuf>,
    /// The name of the ledger
    #[arg(long)]
    name: String,
    /// A CSV file with the columns bank,currency,balance,credit_limit, in major units such as 1250.00
    #[arg(long, value_name = "FILE")]
    accounts: PathBuf,
    /// A currency without opening accounts; repeatable. None can be added later
    #[arg(long = "currency", value_name = "CODE", value_parser = parse_currency)]
    currencies: Vec<Currency>,
    /// The number of faulty voters tolerated. It never changes [default: max(1, (n - 1) / 4)]
    #[arg(long, value_name = "F")]
    fault_bound: Option<u16>,
    /// The genesis file to create
    #[arg(long, value_name = "OUT")]
    output: PathBuf,
}

pub fn run_command(command: GenesisCommand, output: &Output) -> Result<()> {
    let genesis = match command {
        GenesisCommand::Create(arguments) => {
            let genesis = build_genesis(&arguments)?;
            write_genesis(&arguments.output, &genesis)?;
            genesis
        }
        GenesisCommand::Inspect { file } => read_genesis(&file)?,
    };
    print_genesis(&genesis, output)
}

fn find_iso_exponent(currency: Currency) -> Result<u8> {
    Directory::without_ledger()
        .find_exponent(currency)
        .with_context(|| format!("{currency} is not an ISO 4217 currency"))
}

fn build_genesis(arguments: &CreateArguments) -> Result<Genesis> {
    let mut members =
        arguments.members.iter().map(|path| read_member(path)).collect::<Result<Vec<_>, _>>()?;
    members.sort_by_key(|member| member.bank);
    if let Some(pair) = members.windows(2).find(|pair| pair[0].bank == pair[1].bank) {
        bail!("two member files name {}", pair[0].bank);
    }
    let mut accounts = read_accounts(&arguments.accounts)
        .with_context(|| format!("cannot use {}", arguments.accounts.display()))?;
    accounts.sort_by_key(|account| (account.bank, account.currency));
    let mut codes: Vec<_> =
        accounts.iter().map(|account| account.currency).chain(arguments.currencies.clone()).collect();
    codes.sort_unstable();
    codes.dedup();
    let define_currency = |code| Ok(CurrencyDefinition { code, exponent: find_iso_exponent(code)? });
    let genesis = Genesis {
        version: GENESIS_VERSION,
        name: arguments.name.clone(),
        fault_bound: arguments.fault_bound.unwrap_or(compute_default_fault_bound(members.len())),
        signature_scheme: members[0].voting_key.key.get_scheme(),
        currencies: codes.into_iter().map(define_currency).collect::<Result<_>>()?,
        members,
        accounts,
    };
    genesis.verify()?;
    Ok(genesis)
}

fn read_accounts(path: &Path) -> Result<Vec<GenesisAccount>> {
    let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_path(path)?;
    let header: Vec<_> = reader.headers()?.iter().map(str::to_ascii_lowercase).collect();
    ensure!(header == ACCOUNT_COLUMNS, "the header is {header:?}, expected {}", ACCOUNT_COLUMNS.join(","));
    let mut accounts = Vec::new();
    for record in reader.records() {
        let record = record?;
        if record.iter().any(|cell| !cell.is_empty()) {
            let describe_row = || format!("row {:?}", record.iter().collect::<Vec<_>>().join(","));
            accounts.push(parse_account(&record).with_context(describe_row)?);
        }
    }
    Ok(accounts)
}

fn parse_account(record: &csv::StringRecord) -> Result<GenesisAccount> {
    let currency = parse_currency(&record[1])?;
    let exponent = find_iso_exponent(currency)?;
    let parse_cell = |text| parse_signed_amount(text, exponent);
    Ok(GenesisAccount {
        bank: BankId::normalize(&record[0])?,
        currency,
        balance: parse_cell(&record[2])?,
        credit_limit: parse_cell(&record[3])?.try_into().ok().context("credit_limit is negative")?,
    })
}

fn print_genesis(genesis: &Genesis, output: &Output) -> Result<()> {
    let membership = genesis.build_membership()?;
    let mut totals: BTreeMap<_, i128> =
        genesis.currencies.iter().map(|currency| (currency.code, 0)).collect();
    for account in &genesis.accounts {
        *totals.entry(account.currency).or_default() += i128::from(account.balance);
    }
    let totals: Vec<_> =
        totals.into_iter().map(|(currency, total)| format_money(genesis, currency, total)).collect();
    let report = json!({
        "fingerprint": membership.get_chain_id(),
        "name": genesis.name,
        "voter_count": membership.get_voter_count(),
        "fault_bound": genesis.fault_bound,
        "quorum": membership.get_quorum(),
        "exclusions_left": membership.get_exclusions_left(),
        "signature_scheme": genesis.signature_scheme,
        "opening_totals": totals,
    });
    output.print_result(&report, || {
        let members: String = genesis.members.iter().map(|member| format!("\n  {}", describe_member(member))).collect();
        let warning = if membership.get_exclusions_left() == 0 { "\nwarning: the first exclusion halts this ledger" } else { "" };
        format!(
            "ledger {:?}, {} signatures{members}\nopening balances in total: {}\n{}{warning}\nfingerprint: {}",
            genesis.name,
            genesis.signature_scheme,
            totals.join(", "),
            describe_membership(&membership),
            membership.get_chain_id()
        )
    })
}
