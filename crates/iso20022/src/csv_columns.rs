//! The classification of CSV columns. A column that is neither read nor declared as ignored refuses
//! its file, because it may say whether, when or how much to pay.

use std::collections::HashSet;

use crate::{Reason, Rejection, csv_rows::Row, rejection::quote_excerpt};

/// The header names, in lower case and without spaces or punctuation.
pub(crate) const REQUIRED_COLUMNS: [&str; 3] = ["creditor", "currency", "amount"];
pub(crate) const OPTIONAL_COLUMNS: [&str; 8] =
    ["reference", "uetr", "transactionid", "batchid", "date", "valuedate", "debtor", "atomic"];

const SYNONYMS: [(&str, &str); 8] = [
    ("txid", "transactionid"),
    ("intrbksttlmdt", "valuedate"),
    ("settlementdate", "valuedate"),
    ("executiondate", "valuedate"),
    ("requestedexecutiondate", "valuedate"),
    ("paymentdate", "valuedate"),
    ("valuta", "valuedate"),
    ("valutadatum", "valuedate"),
];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Column {
    /// One of `REQUIRED_COLUMNS` or `OPTIONAL_COLUMNS`.
    Read(&'static str),
    Ignored,
    Unknown,
}

/// A name without a letter or digit, such as `%`, is kept, so that it matches only itself.
fn normalize_name(name: &str) -> String {
    let normalized: String =
        name.chars().filter(|character| character.is_alphanumeric()).flat_map(char::to_lowercase).collect();
    if normalized.is_empty() { name.trim().to_owned() } else { normalized }
}

/// Returns the name of a column in messages and in `ignore_columns`.
fn format_column_name(index: usize, header_cell: &str) -> String {
    match header_cell.trim() {
        "" => format!("column {}", index + 1),
        name => name.to_owned(),
    }
}

/// The columns that the caller declares to hold no instruction.
pub(crate) struct IgnoredColumns(HashSet<String>);

impl IgnoredColumns {
    pub(crate) fn new(names: &[String]) -> Result<Self, Rejection> {
        let names: Vec<String> = names.iter().map(|name| normalize_name(name)).collect();
        match names.iter().find(|name| REQUIRED_COLUMNS.contains(&name.as_str())) {
            Some(name) => Err(Reason::Malformed.with(format!(
                "the column {name} is required, so --ignore-column and ignore_columns cannot name it"
            ))),
            None => Ok(Self(names.into_iter().collect())),
        }
    }

    /// Synonyms apply last, so that ignoring `payment_date` does not ignore `value_date`.
    pub(crate) fn classify_column(&self, index: usize, header_cell: &str) -> Column {
        let name = normalize_name(&format_column_name(index, header_cell));
        if self.0.contains(&name) {
            return Column::Ignored;
        }
        let name = SYNONYMS.iter().find(|(synonym, _)| *synonym == name).map_or(&*name, |(_, name)| name);
        let mut read_names = REQUIRED_COLUMNS.into_iter().chain(OPTIONAL_COLUMNS);
        read_names.find(|other| *other == name).map_or(Column::Unknown, Column::Read)
    }
}

/// Data frames and spreadsheets export increasing row numbers in a first column without a name.
fn has_row_numbers(header: &Row, rows: &[Row]) -> bool {
    let numbers: Option<Vec<u64>> = rows.iter().map(|row| row.find_cell(0)?.parse().ok()).collect();
    matches!(header.find_cell(0), None | Some("#"))
        && numbers.is_some_and(|numbers| numbers.is_sorted_by(|left, right| left < right))
}

/// Returns the index and name of each column that is not read, except blank padding.
fn list_unread_columns(header: &Row, columns: &[Column], rows: &[Row]) -> Vec<(usize, String)> {
    let first_index = usize::from(has_row_numbers(header, rows));
    (first_index..columns.len())
        .filter(|&index| !matches!(columns[index], Column::Read(_)))
        .filter(|&index| std::iter::once(header).chain(rows).any(|row| row.find_cell(index).is_some()))
        .map(|index| (index, format_column_name(index, &header.cells[index])))
        .collect()
}

pub(crate) fn list_ignored_columns(header: &Row, columns: &[Column], rows: &[Row]) -> Vec<String> {
    list_unread_columns(header, columns, rows).into_iter().map(|(_, name)| name).collect()
}

/// Refuses a value in an unknown column. The message also names the unknown columns that are empty,
/// because the next export may fill them.
pub(crate) fn check_unknown_columns(header: &Row, columns: &[Column], rows: &[Row]) -> Result<(), Rejection> {
    let mut unknown_columns = list_unread_columns(header, columns, rows);
    unknown_columns.retain(|&(index, _)| columns[index] == Column::Unknown);
    if !rows.iter().any(|row| unknown_columns.iter().any(|&(index, _)| row.find_cell(index).is_some())) {
        return Ok(());
    }
    let names: Vec<String> = unknown_columns.iter().map(|(_, name)| quote_excerpt(name)).collect();
    Err(Reason::Malformed.with(format!(
        "row {}: these columns are not known, and may say whether, when or how much to pay: {}; \
         remove each one that does not, or name it in --ignore-column, or in ignore_columns of the \
         configuration or the request",
        header.number,
        names.join(", ")
    )))
}
