//! A scenario directory: accounts, a trace of client calls, and faults. See docs/lab.md.

mod fault;

use std::{collections::HashMap, fs, path::Path};

use anyhow::{Context, Result, ensure};
use meridel_types::{BankId, Batch, Currency, Date, GenesisAccount, Hash, MAX_VOTER_COUNT, Transfer};
use serde::Deserialize;

pub use self::fault::*;
use crate::load::{BatchSigner, Call, Class, Operation, Schedule, estimate_batch_bytes, prepare_schedule};

const CHUNK_LINE_COUNT: usize = 64;

#[derive(Debug, Deserialize)]
struct Settings {
    voters: usize,
    fault_bound: Option<u16>,
    #[serde(default)]
    faults: Vec<Fault>,
}

#[derive(Deserialize)]
struct AccountRow {
    bank: usize,
    currency: Currency,
    balance: i64,
    credit_limit: u64,
}

#[derive(Debug, PartialEq, Eq, Hash, Deserialize)]
struct TraceTransfer {
    creditor: usize,
    currency: Currency,
    amount: u64,
}

#[derive(Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
enum TraceCall {
    Submit {
        batch_id: String,
        #[serde(default)]
        atomic: bool,
        transfers: Vec<TraceTransfer>,
    },
    Read {
        currency: Currency,
    },
}

#[derive(Debug, Deserialize)]
struct TraceLine {
    #[serde(skip)]
    index: usize,
    #[serde(skip)]
    first_attempt_us: Option<u64>,
    at_us: u64,
    bank: usize,
    node: Option<usize>,
    #[serde(flatten)]
    call: TraceCall,
}

#[derive(Debug)]
pub struct Trace(Vec<TraceLine>);

#[derive(Debug)]
pub struct Scenario {
    pub voter_count: usize,
    pub fault_bound: Option<u16>,
    pub accounts: Vec<GenesisAccount>,
    pub faults: Vec<Fault>,
    pub trace: Trace,
}

fn parse_file<T>(directory: &Path, name: &str, parse: impl FnOnce(&str) -> Result<T>) -> Result<T> {
    let path = directory.join(name);
    let text = fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
    parse(text.trim_start_matches('\u{feff}')).with_context(|| format!("{} is invalid", path.display()))
}

impl Scenario {
    pub fn read(directory: &Path) -> Result<Self> {
        let Settings { voters, fault_bound, faults } =
            parse_file(directory, "scenario.json", parse_settings)?;
        Ok(Self {
            voter_count: voters,
            fault_bound,
            faults,
            accounts: parse_file(directory, "accounts.csv", |text| parse_accounts(text, voters))?,
            trace: parse_file(directory, "trace.jsonl", |text| parse_trace(text, voters))?,
        })
    }
}

fn parse_settings(text: &str) -> Result<Settings> {
    let settings: Settings = serde_json::from_str(text)?;
    ensure!(
        settings.voters <= MAX_VOTER_COUNT,
        "voters is {}; the limit is {MAX_VOTER_COUNT}",
        settings.voters
    );
    validate_faults(&settings.faults, settings.voters)?;
    Ok(settings)
}

fn parse_accounts(text: &str, bank_count: usize) -> Result<Vec<GenesisAccount>> {
    let reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_reader(text.as_bytes());
    let convert_row = |row: csv::Result<AccountRow>| {
        let AccountRow { bank, currency, balance, credit_limit } = row?;
        ensure!(bank < bank_count, "an account has bank {bank}, expected below {bank_count}");
        Ok(GenesisAccount { bank: BankId::from_devnet_index(bank), currency, balance, credit_limit })
    };
    reader.into_deserialize().map(convert_row).collect()
}

fn parse_trace(text: &str, bank_count: usize) -> Result<Trace> {
    let mut lines: Vec<TraceLine> = Vec::new();
    for (index, text) in text.lines().enumerate().filter(|(_, text)| !text.trim().is_empty()) {
        let previous_us = lines.last().map_or(0, |line| line.at_us);
        let line =
            parse_line(text, bank_count, previous_us).with_context(|| format!("line {}", index + 1))?;
        lines.push(TraceLine { index, ..line });
    }
    let mut first_attempts = HashMap::new();
    for TraceLine { index, first_attempt_us, at_us, bank, call, .. } in &mut lines {
        if matches!(call, TraceCall::Submit { .. }) {
            let (first_index, first_us) = *first_attempts.entry((*bank, &*call)).or_insert((*index, *at_us));
            *first_attempt_us = (first_index != *index).then_some(first_us);
        }
    }
    Ok(Trace(lines))
}

fn convert_transfers(transfers: &[TraceTransfer], get_bank_id: impl Fn(usize) -> BankId) -> Vec<Transfer> {
    let convert = |&TraceTransfer { creditor, currency, amount }: &TraceTransfer| Transfer {
        creditor: get_bank_id(creditor),
        currency,
        amount,
        reference: None,
        uetr: None,
    };
    transfers.iter().map(convert).collect()
}

fn parse_line(text: &str, bank_count: usize, previous_us: u64) -> Result<TraceLine> {
    let line: TraceLine = serde_json::from_str(text)?;
    ensure!(
        (previous_us..=MAX_TIME_US).contains(&line.at_us),
        "at_us is {}, expected {previous_us} to {MAX_TIME_US}: the trace must be sorted by time",
        line.at_us
    );
    ensure!(line.bank.max(line.node.unwrap_or(0)) < bank_count, "bank and node must be below {bank_count}");
    if let TraceCall::Submit { batch_id, transfers, .. } = &line.call {
        // Higher indexes would wrap around to the identifiers of members.
        ensure!(transfers.iter().all(|transfer| transfer.creditor < 20_000), "creditor must be below 20000");
        let batch = Batch::new(
            Hash::ZERO,
            BankId::from_devnet_index(line.bank),
            batch_id,
            Date(0),
            convert_transfers(transfers, BankId::from_devnet_index),
            0,
        );
        batch.validate()?;
    }
    Ok(line)
}

impl TraceLine {
    fn build_operation(&self, signer: &BatchSigner) -> Operation {
        let Self { index: line, first_attempt_us, at_us: scheduled_us, bank, node, .. } = *self;
        let (class, call) = match &self.call {
            TraceCall::Submit { batch_id, atomic, transfers } => {
                let transfers = convert_transfers(transfers, |index| signer.get_bank_id(index));
                (Class::Batch, Call::Submit(signer.sign_batch(bank, batch_id.clone(), *atomic, transfers)))
            }
            TraceCall::Read { currency } => (Class::Read, Call::Read(*currency)),
        };
        Operation { line, class, scheduled_us, first_attempt_us, bank, node: node.unwrap_or(bank), call }
    }

    fn count_transfers(&self) -> usize {
        match &self.call {
            TraceCall::Submit { transfers, .. } => transfers.len(),
            TraceCall::Read { .. } => 0,
        }
    }
}

impl Trace {
    pub fn get_duration_us(&self) -> u64 {
        self.0.last().map_or(0, |line| line.at_us)
    }

    /// Keeps the lines of the banks that `signer` can sign for.
    pub fn into_schedule(self, signer: BatchSigner, lookahead_bytes: u64) -> Schedule {
        let (mut lines, banks) = (self.0, signer.list_banks());
        lines.retain(|line| banks.binary_search(&line.bank).is_ok());
        let total_bytes: f64 = lines.iter().map(|line| estimate_batch_bytes(line.count_transfers())).sum();
        let chunk_count = lines.len().div_ceil(CHUNK_LINE_COUNT) as u64;
        let lookahead_count = (chunk_count as f64 * lookahead_bytes as f64 / total_bytes) as u64;
        prepare_schedule(chunk_count, lookahead_count, move |index| {
            let chunk = lines[index as usize * CHUNK_LINE_COUNT..].iter().take(CHUNK_LINE_COUNT);
            chunk.map(|line| line.build_operation(&signer)).collect()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SUBMIT: &str = r#""op":"submit","bank":3,"batch_id":"b-17","transfers":[{"creditor":7,"currency":"EUR","amount":5}]}"#;

    fn read_scenario(settings: &str, accounts: &str, trace: &str) -> Result<Scenario> {
        let directory = tempfile::tempdir()?;
        for (name, text) in [("scenario.json", settings), ("accounts.csv", accounts), ("trace.jsonl", trace)]
        {
            fs::write(directory.path().join(name), text)?;
        }
        Scenario::read(directory.path())
    }

    #[test]
    fn reads_files_with_byte_order_marks_and_crlf() {
        let settings = r#"{"voters":4,"note":"ignored","faults":[
            {"at_us":5000000,"action":"kill","target":"leader","label":"a"},
            {"at_us":5500000,"action":"restart_old_disk","target":"a"}]}"#;
        let read = r#"{"at_us":2,"op":"read","bank":3,"currency":"EUR","node":1}"#;
        let trace = format!("\u{feff}{{\"at_us\":1,{SUBMIT}\r\n{read}\r\n{{\"at_us\":9,{SUBMIT}\r\n\r\n");
        let accounts = "\u{feff}bank,currency,balance,credit_limit\r\n3, EUR, -5, 10\r\n";
        let scenario = read_scenario(settings, accounts, &trace).unwrap();
        let expected: Vec<Fault> =
            ["5:kill:leader:a", "5.5:restart_old_disk:a"].map(|text| text.parse().unwrap()).into();
        assert_eq!(scenario.faults, expected);
        assert_eq!(
            (scenario.accounts[0].bank.to_string(), scenario.accounts[0].balance),
            ("B004ZZT0".into(), -5)
        );
        let lines: Vec<_> =
            scenario.trace.0.iter().map(|line| (line.index, line.node, line.first_attempt_us)).collect();
        assert_eq!(lines, [(0, None, None), (1, Some(1), None), (2, None, Some(1))]);
    }

    #[test]
    fn names_the_cause_of_invalid_input() {
        let (settings, header) = (r#"{"voters":4}"#, "bank,currency,balance,credit_limit\n");
        let build_settings = |fields: &str| format!(r#"{{"voters":4,"faults":[{{"at_us":0,{fields}}}]}}"#);
        let line = format!("{{\"at_us\":5,{SUBMIT}\n");
        for (settings, accounts, trace, expected) in [
            (&*build_settings(r#""action":"kill","target":"b""#), header, "", "\"b\" is no earlier label"),
            (&build_settings(r#""action":"kill","target":4"#), header, "", "target is 4"),
            (&build_settings(r#""action":"burn","target":1"#), header, "", "unknown variant `burn`"),
            (settings, &format!("{header}4,EUR,1,0"), "", "bank 4"),
            (settings, header, &format!("{line}{}", line.replace("us\":5", "us\":4")), "line 2: at_us is 4"),
            (settings, header, &line.replace("amount\":5", "amount\":0"), "amount is 0"),
            (settings, header, &line.replace("bank\":3", "bank\":4"), "below 4"),
        ] {
            let message = format!("{:#}", read_scenario(settings, accounts, trace).unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    }
}
