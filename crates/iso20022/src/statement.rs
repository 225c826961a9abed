//! The statement of one account, written in one pass over its movements and in constant memory.

use std::{
    io::{self, Write},
    ops::Range,
    str::FromStr,
};

use meridel_types::{BankId, Currency, Hash};
use serde::{Deserialize, Serialize};

use crate::{
    BusinessTimeZone, Movement,
    camt053::{CamtWriter, VERSION_2, VERSION_8},
    csv_statement::CsvWriter,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StatementFormat {
    /// camt.053.001.08.
    Camt053,
    /// camt.053.001.02, the only version in which many accounting tools find the counterparty.
    Camt053v2,
    Csv,
}

impl FromStr for StatementFormat {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "camt053" | "camt.053" => Ok(Self::Camt053),
            "camt053v2" => Ok(Self::Camt053v2),
            "csv" => Ok(Self::Csv),
            _ => Err(format!("the statement format is {text:?}, expected camt053, camt053v2 or csv")),
        }
    }
}

/// One of the camt.053 messages of a statement that is too long for one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StatementPage {
    number: u32,
    size: u32,
}

impl StatementPage {
    /// About 90 MB.
    pub const DEFAULT_SIZE: u32 = 50_000;
    /// `PgNb` has five digits.
    const MAX_NUMBER: u32 = 99_999;

    /// Returns `None` for a whole statement. `size` is the number of entries on each page but the last.
    pub fn from_options(
        format: StatementFormat,
        number: Option<u32>,
        size: Option<u32>,
    ) -> Result<Option<Self>, String> {
        match (number, size.unwrap_or(Self::DEFAULT_SIZE)) {
            (None, _) if size.is_none() => Ok(None),
            _ if format == StatementFormat::Csv => Err("only camt.053 has pages".into()),
            (Some(number @ 1..=Self::MAX_NUMBER), size @ 1..) => Ok(Some(Self { number, size })),
            _ => {
                Err(format!("expected a page from 1 to {}, and a page size of at least 1", Self::MAX_NUMBER))
            }
        }
    }

    pub fn get_number(self) -> u32 {
        self.number
    }

    /// Returns the indexes of its entries in the statement.
    pub fn get_indexes(self) -> Range<u64> {
        let [start, end] =
            [self.number - 1, self.number].map(|count| u64::from(count) * u64::from(self.size));
        start..end
    }
}

/// The account and the period. With the movements, it determines every byte of a statement.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StatementHeader {
    pub chain_id: Hash,
    pub bank: BankId,
    pub currency: Currency,
    pub exponent: u8,
    /// The balance in minor units after every entry before `start_ms`.
    pub opening_balance: i64,
    /// The credit limit of an interim balance in minor units, or 0 to state none. A closing balance has none.
    pub credit_limit: u64,
    /// The first ledger time in the period.
    pub start_ms: u64,
    /// The first ledger time after the period.
    pub end_ms: u64,
    /// False if the period is still open, and `end_ms` only follows the current ledger time.
    pub is_final: bool,
    /// Whether a reset of ledger time has added entries to the period after its end.
    pub is_replacement: bool,
    /// The entries of all banks in the period.
    pub positions: Range<u64>,
    /// The zone of every date and time in the statement.
    pub time_zone: BusinessTimeZone,
    pub page: Option<StatementPage>,
}

impl StatementHeader {
    pub(crate) fn get_last_ms(&self) -> u64 {
        self.end_ms.saturating_sub(1).max(self.start_ms)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct StatementSummary {
    pub opening_balance: i64,
    pub closing_balance: i64,
    pub credit_count: u64,
    pub debit_count: u64,
    pub credit_sum: i128,
    pub debit_sum: i128,
}

enum Backend<W: Write> {
    Camt053(Box<CamtWriter<W>>),
    Csv(Box<CsvWriter<W>>),
}

/// Buffers its output. The output is complete only after [`StatementWriter::finish`].
pub struct StatementWriter<W: Write> {
    header: StatementHeader,
    summary: StatementSummary,
    last_position: u64,
    /// Also counts the entries on other pages.
    entry_count: u64,
    backend: Backend<W>,
}

pub(crate) fn build_input_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, message)
}

impl<W: Write> StatementWriter<W> {
    pub fn new(format: StatementFormat, header: StatementHeader, output: W) -> io::Result<Self> {
        let StatementHeader { start_ms, end_ms, opening_balance, .. } = header;
        if end_ms < start_ms {
            return Err(build_input_error(format!("end_ms {end_ms} is before start_ms {start_ms}")));
        }
        let backend = match format {
            StatementFormat::Camt053 => {
                Backend::Camt053(Box::new(CamtWriter::new(&VERSION_8, header.clone(), output)?))
            }
            StatementFormat::Camt053v2 => {
                Backend::Camt053(Box::new(CamtWriter::new(&VERSION_2, header.clone(), output)?))
            }
            StatementFormat::Csv => Backend::Csv(Box::new(CsvWriter::new(header.clone(), output)?)),
        };
        let summary = StatementSummary {
            opening_balance,
            closing_balance: opening_balance,
            credit_count: 0,
            debit_count: 0,
            credit_sum: 0,
            debit_sum: 0,
        };
        Ok(Self { header, summary, last_position: 0, entry_count: 0, backend })
    }

    /// Adds the bank's next movement of the period. One in another currency is skipped.
    pub fn add_movement(&mut self, movement: &Movement) -> io::Result<()> {
        let &Movement { position, time_ms, currency, amount, .. } = movement;
        if currency != self.header.currency {
            return Ok(());
        }
        let period_ms = self.header.start_ms..self.header.end_ms;
        if !period_ms.contains(&time_ms) || position < self.last_position {
            return Err(build_input_error(format!(
                "the movement at position {position} and time_ms {time_ms} is outside the period \
                 {period_ms:?} or precedes position {}",
                self.last_position
            )));
        }
        self.last_position = position;
        let (index, summary) = (self.entry_count, &mut self.summary);
        let indexes = self.header.page.map_or(0..u64::MAX, StatementPage::get_indexes);
        self.entry_count += 1;
        if index >= indexes.end {
            return Ok(());
        }
        summary.closing_balance = summary.closing_balance.checked_add(amount).ok_or_else(|| {
            build_input_error(format!(
                "the balance overflows at position {position}; opening_balance is wrong"
            ))
        })?;
        if index < indexes.start {
            summary.opening_balance = summary.closing_balance;
            return Ok(());
        }
        if amount < 0 {
            summary.debit_count += 1;
            summary.debit_sum -= i128::from(amount);
        } else {
            summary.credit_count += 1;
            summary.credit_sum += i128::from(amount);
        }
        match &mut self.backend {
            Backend::Camt053(writer) => writer.write_entry(movement),
            Backend::Csv(writer) => writer.write_entry(movement, summary.closing_balance),
        }
    }

    /// Replaces the movements of earlier pages that were not added, which precede `index` and leave `balance`.
    pub fn skip_to_index(&mut self, index: u64, balance: i64) {
        if index > self.entry_count {
            (self.entry_count, self.summary.opening_balance, self.summary.closing_balance) =
                (index, balance, balance);
        }
    }

    /// Replaces the movements of later pages that were not added. The period has `movement_count`.
    pub fn skip_to_end(&mut self, movement_count: u64) {
        self.entry_count = self.entry_count.max(movement_count);
    }

    /// Returns the number of pages that the movements so far fill, or `None` for a whole statement.
    pub fn count_pages(&self) -> Option<u64> {
        Some(self.entry_count.div_ceil(self.header.page?.size.into()).max(1))
    }

    /// Completes and flushes the output. The summary of a page covers only that page.
    pub fn finish(self) -> io::Result<StatementSummary> {
        let is_last_page = self.header.page.is_none_or(|page| self.entry_count <= page.get_indexes().end);
        match self.backend {
            Backend::Camt053(writer) => writer.finish(&self.summary, is_last_page)?,
            Backend::Csv(writer) => writer.finish(self.summary.closing_balance)?,
        }
        Ok(self.summary)
    }
}
