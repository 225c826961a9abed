//! Detects cells that two stray quotation marks have merged, such as ditto or inch marks. The result is
//! valid CSV, so only the values show that the author meant the marks as text.

use crate::{
    BankName, Directory, Reason, Rejection,
    csv_amount::is_number,
    csv_columns::{Column, REQUIRED_COLUMNS},
    csv_file::{parse_boolean, parse_date},
    csv_rows::Row,
    payment_file::parse_uetr,
};

/// Longer text is no bank, amount or date. This bounds the work for each reading of a row.
const MAX_VALUE_BYTES: usize = 256;

pub(crate) struct MergeDetector<'a> {
    delimiter: char,
    column_count: usize,
    /// The index and name of each column that holds no free text.
    typed_columns: Vec<(usize, &'static str)>,
    /// In the order of `REQUIRED_COLUMNS`.
    required_indexes: [usize; 3],
    directory: &'a Directory,
}

/// What a line states if the quotation marks that span its line breaks are text.
#[derive(Clone, Copy)]
struct LineFields {
    /// Whether it has a cell for each required column.
    is_complete: bool,
    /// For each of `REQUIRED_COLUMNS`.
    has_value: [bool; 3],
}

fn reject_merge(cause: &str) -> Result<(), Rejection> {
    Err(Reason::Malformed.with(format!(
        "a quotation mark is not closed, so a cell {cause}; to write a quotation mark at the start of a \
         cell, enclose the cell in quotation marks, and double each one inside it"
    )))
}

impl<'a> MergeDetector<'a> {
    /// `columns` includes the required ones.
    pub(crate) fn new(columns: &[Column], delimiter: u8, directory: &'a Directory) -> Self {
        let typed_columns = columns.iter().enumerate().filter_map(|(index, column)| match *column {
            Column::Read("reference" | "transactionid" | "batchid") | Column::Ignored | Column::Unknown => {
                None
            }
            Column::Read(name) => Some((index, name)),
        });
        let find_index = |name| columns.iter().position(|&column| column == Column::Read(name));
        Self {
            delimiter: delimiter.into(),
            column_count: columns.len(),
            typed_columns: typed_columns.collect(),
            required_indexes: REQUIRED_COLUMNS.map(|name| find_index(name).expect("the header is valid")),
            directory,
        }
    }

    fn is_value(&self, column_name: &str, cell: &str) -> bool {
        if cell.len() > MAX_VALUE_BYTES {
            return false;
        }
        match (column_name, cell.trim()) {
            (_, "") => !REQUIRED_COLUMNS.contains(&column_name),
            // Without its spaces and in upper case, many a phrase has the form of a BIC.
            ("creditor" | "debtor", text) => match self.directory.resolve_cell(text) {
                Some(BankName::Bic(bank)) => {
                    self.directory.is_member(bank) || text.starts_with(&bank.to_string())
                }
                _ => false,
            },
            ("currency", text) => self.directory.resolve_currency(text).is_ok(),
            ("amount", text) => is_number(text),
            ("uetr", text) => parse_uetr(text).is_ok(),
            ("atomic", text) => parse_boolean(text).is_ok(),
            (_, text) => parse_date(column_name, text).is_ok(),
        }
    }

    fn read_line_fields(&self, cells: &[&str]) -> LineFields {
        let is_complete = self.required_indexes.iter().all(|&index| index < cells.len());
        let fields = self.required_indexes.map(|index| cells.get(index).copied().unwrap_or_default());
        let [has_creditor, has_currency, has_amount] =
            std::array::from_fn(|index| self.is_value(REQUIRED_COLUMNS[index], fields[index]));
        let has_value = [has_creditor, has_currency, has_amount && is_complete];
        // Prose has a space after a comma, as in `Invoices 17, 18, 19`, but so do all cells of some files.
        let is_transfer = has_currency
            && has_amount
            && ((has_creditor && !fields[1].contains(char::is_lowercase))
                || cells[1..].iter().all(|cell| cell.starts_with(' ')));
        let is_prose = |index: usize| fields[index].starts_with(' ') && !is_transfer;
        LineFields {
            is_complete,
            has_value: std::array::from_fn(|index| has_value[index] && !is_prose(index)),
        }
    }

    /// Refuses a row in which two lines state a creditor, a currency or an amount. The names in a header
    /// count as all three.
    pub(crate) fn check_merged_rows(&self, row: &Row, is_header: bool) -> Result<(), Rejection> {
        if !row.cells.as_slice().contains('\n') {
            return Ok(());
        }
        let mut lines = row.split_lines(self.delimiter);
        let first_cells = lines.next().unwrap_or_default();
        let mut is_stated =
            self.read_line_fields(&first_cells).has_value.map(|has_value| has_value || is_header);
        for cells in lines {
            let LineFields { is_complete, has_value } = self.read_line_fields(&cells);
            let indexes = (0..3).filter(|&index| has_value[index]);
            // One BIC or number may be part of a text, so the line must also have the shape of a row.
            let has_row_shape = || {
                let blank_count =
                    self.required_indexes.iter().filter(|&&index| cells[index].is_empty()).count();
                (blank_count > 1 || [first_cells.len(), cells.len()] == [self.column_count; 2])
                    && !cells.iter().any(|cell| cell.starts_with(' '))
            };
            let is_row = is_complete && (indexes.clone().count() > 1 || has_row_shape());
            for index in indexes.filter(|_| is_row) {
                if std::mem::replace(&mut is_stated[index], true) {
                    return reject_merge("contains the following rows");
                }
            }
        }
        Ok(())
    }

    /// Refuses a row with too few cells that states another valid payment if one cell is split.
    pub(crate) fn check_merged_cells(&self, row: &Row) -> Result<(), Rejection> {
        let missing_count = self.column_count.saturating_sub(row.cells.len());
        for (first_index, cell) in row.cells.iter().enumerate() {
            let added_count = cell.matches(self.delimiter).count();
            if !(1..=missing_count).contains(&added_count) {
                continue;
            }
            let written_cell = format!("\"{cell}\"");
            let parts = Vec::from_iter(written_cell.split(self.delimiter));
            let get_cell = |index| row.cells.get(index).unwrap_or_default();
            let get_split_cell = |index: usize| match index.checked_sub(first_index) {
                None => get_cell(index),
                Some(offset) => parts.get(offset).copied().unwrap_or_else(|| get_cell(index - added_count)),
            };
            if self.typed_columns.iter().all(|&(index, name)| self.is_value(name, get_split_cell(index)))
                && self.typed_columns.iter().any(|&(index, _)| get_split_cell(index) != get_cell(index))
            {
                return reject_merge(&format!(
                    "may contain the following cells (if not, write all {} cells of the row)",
                    self.column_count
                ));
            }
        }
        Ok(())
    }
}
