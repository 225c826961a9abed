//! Statements as CSV, with a running balance.

use std::io::{self, Write};

use jiff::tz::Offset;
use serde::Serialize;

use crate::{
    Movement, MovementSource, StatementHeader, format_amount,
    xml_writer::{convert_time, format_time},
};

const BUFFER_BYTES: usize = 64 << 10;
/// East Asian versions of spreadsheets may also accept the full-width forms.
const FORMULA_PREFIXES: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];

#[derive(Default, Serialize)]
struct StatementRow {
    r#type: &'static str,
    time: String,
    position: Option<u64>,
    transfer_index: Option<usize>,
    counterparty: String,
    currency: String,
    amount: String,
    balance: String,
    batch_id: String,
    reference: String,
    uetr: String,
}

/// Whether a spreadsheet may drop `character` from the start of a cell. Rust escapes every character
/// that has no glyph of its own, such as a control, format or combining character.
fn is_skippable(character: char) -> bool {
    matches!(character, ' ' | '"') || (!character.is_ascii_graphic() && character.escape_debug().len() > 1)
}

/// Puts an apostrophe before whatever a spreadsheet could evaluate as a formula, also where a
/// spreadsheet that splits at semicolons or tabs would start a cell.
fn escape_formulas(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for segment in text.split_inclusive([';', '\t', '\r', '\n']) {
        // An apostrophe is escaped too, so that the original text can be recovered.
        let content = segment.trim_start_matches(is_skippable);
        if content.starts_with(FORMULA_PREFIXES) || content.starts_with('\'') {
            escaped.push('\'');
        }
        escaped.push_str(segment);
    }
    escaped
}

pub(crate) struct CsvWriter<W: Write> {
    header: StatementHeader,
    output: csv::Writer<W>,
}

impl<W: Write> CsvWriter<W> {
    pub(crate) fn new(header: StatementHeader, output: W) -> io::Result<Self> {
        let output = csv::WriterBuilder::new().buffer_capacity(BUFFER_BYTES).from_writer(output);
        let mut writer = Self { header, output };
        let row = writer.build_row("opening_balance", writer.header.start_ms, writer.header.opening_balance);
        writer.output.serialize(row)?;
        Ok(writer)
    }

    fn build_row(&self, r#type: &'static str, time_ms: u64, balance: i64) -> StatementRow {
        let time = match self.header.time_zone.get_offset(time_ms) {
            Offset::UTC => format_time(time_ms),
            offset => format!("{:.3}", convert_time(time_ms).display_with_offset(offset)),
        };
        StatementRow {
            r#type,
            time,
            currency: self.header.currency.to_string(),
            balance: format_amount(balance, self.header.exponent),
            ..StatementRow::default()
        }
    }

    pub(crate) fn write_entry(&mut self, movement: &Movement, balance: i64) -> io::Result<()> {
        let is_debit = movement.amount < 0;
        let mut row = self.build_row(if is_debit { "debit" } else { "credit" }, movement.time_ms, balance);
        row.position = Some(movement.position);
        row.amount = format_amount(movement.amount, self.header.exponent);
        match &movement.source {
            MovementSource::Transfer {
                debtor,
                creditor,
                batch_id,
                transfer_index,
                reference,
                uetr,
                batch_position,
                ..
            } => {
                (row.position, row.transfer_index) = (Some(*batch_position), Some(*transfer_index));
                row.counterparty = if is_debit { creditor } else { debtor }.to_string();
                row.batch_id = escape_formulas(batch_id);
                row.reference = escape_formulas(reference.as_deref().unwrap_or_default());
                row.uetr = uetr.map(|uetr| uetr.to_string()).unwrap_or_default();
            }
            MovementSource::Funding { note, .. } => {
                row.r#type = "funding";
                row.reference = escape_formulas(note);
            }
        }
        Ok(self.output.serialize(row)?)
    }

    pub(crate) fn finish(mut self, closing_balance: i64) -> io::Result<()> {
        let row_type = if self.header.is_final { "closing_balance" } else { "interim_balance" };
        let row = self.build_row(row_type, self.header.get_last_ms(), closing_balance);
        self.output.serialize(row)?;
        self.output.flush()
    }
}
