//! Detects cells that two stray quotation marks have merged, such as ditto or inch marks. The result is
//! valid CSV, so only the values show that the author meant the marks as text.

use std::{borrow::Cow, cell::Cell};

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
/// A row can have dozens of readings, so the size of a file does not bound the work.
const MAX_EXAMINED_LINE_COUNT: usize = 2_000_000;

pub(crate) struct MergeDetector<'a> {
    delimiter: char,
    column_count: usize,
    /// The index and name of each column that holds no free text.
    typed_columns: Vec<(usize, &'static str)>,
    /// In the order of `REQUIRED_COLUMNS`.
    required_indexes: [usize; 3],
    directory: &'a Directory,
    /// The lines in all readings of the rows below the header so far.
    examined_line_count: Cell<usize>,
}

/// How well the cell of a line fits a required column.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum FieldMatch {
    Invalid,
    /// Valid, but common in prose too: after a space, or a phrase that has the form of a BIC.
    Weak,
    Exact,
}

fn count_valid_fields(fields: &[FieldMatch; 3]) -> usize {
    fields.iter().filter(|&&field| field != FieldMatch::Invalid).count()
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
            examined_line_count: Cell::new(0),
        }
    }

    fn is_value(&self, column_name: &str, cell: &str) -> bool {
        if cell.len() > MAX_VALUE_BYTES {
            return false;
        }
        match (column_name, cell.trim()) {
            (_, "") => !REQUIRED_COLUMNS.contains(&column_name),
            ("creditor" | "debtor", text) => {
                matches!(self.directory.resolve_cell(text), Some(BankName::Bic(_)))
            }
            ("currency", text) => self.directory.resolve_currency(text).is_ok(),
            ("amount", text) => is_number(text),
            ("uetr", text) => parse_uetr(text).is_ok(),
            ("atomic", text) => parse_boolean(text).is_ok(),
            (_, text) => parse_date(column_name, text).is_ok(),
        }
    }

    /// Returns a result for each of `REQUIRED_COLUMNS`.
    fn match_fields(&self, cells: &[Cow<str>]) -> [FieldMatch; 3] {
        std::array::from_fn(|index| {
            let cell = cells.get(self.required_indexes[index]).map_or("", |cell| cell);
            let is_phrase = || {
                matches!(self.directory.resolve_cell(cell), Some(BankName::Bic(bank))
                    if !self.directory.is_member(bank) && !cell.starts_with(&bank.to_string()))
            };
            match REQUIRED_COLUMNS[index] {
                name if !self.is_value(name, cell) => FieldMatch::Invalid,
                "amount" if !self.is_complete(cells) => FieldMatch::Invalid,
                "creditor" if is_phrase() => FieldMatch::Weak,
                _ if cell.starts_with(' ') => FieldMatch::Weak,
                _ => FieldMatch::Exact,
            }
        })
    }

    fn is_complete(&self, cells: &[Cow<str>]) -> bool {
        self.required_indexes.iter().all(|&index| index < cells.len())
    }

    /// Whether a line can be a row even though few of its cells, or of those in `first_cells`, are valid.
    fn has_row_shape(&self, first_cells: &[Cow<str>], cells: &[Cow<str>], fields: [FieldMatch; 3]) -> bool {
        let is_valid = |index| {
            std::iter::zip(self.required_indexes, fields)
                .any(|(other, field)| other == index && field != FieldMatch::Invalid)
        };
        // Prose has a space after a comma, as in `Invoices 17, 18, 19`.
        let is_prose =
            cells.iter().enumerate().any(|(index, cell)| cell.starts_with(' ') && !is_valid(index));
        let indexes = self.required_indexes.into_iter();
        !is_prose
            && (count_valid_fields(&fields) > 1
                || indexes.filter(|&index| cells[index].is_empty()).count() > 1
                || [first_cells.len(), cells.len()] == [self.column_count; 2])
    }

    /// Refuses a row in which two lines state a creditor, a currency or an amount. The names in a header
    /// count as all three.
    pub(crate) fn check_merged_rows(&self, row: &Row, is_header: bool) -> Result<(), Rejection> {
        if !row.cells.as_slice().contains('\n') {
            return Ok(());
        }
        let line_count = if is_header { 0 } else { row.text.matches('\n').count() };
        row.list_readings(self.delimiter).try_for_each(|lines| {
            self.examined_line_count.update(|count| count + line_count);
            if self.examined_line_count.get() > MAX_EXAMINED_LINE_COUNT {
                return Err(Reason::TooLarge.with("the file's quoted cells have too many line breaks"));
            }
            self.check_lines(lines, is_header)
        })
    }

    fn check_lines<'row>(
        &self,
        mut lines: impl Iterator<Item = Vec<Cow<'row, str>>>,
        is_header: bool,
    ) -> Result<(), Rejection> {
        let first_cells = lines.next().unwrap_or_default();
        let mut stated = if is_header { [FieldMatch::Exact; 3] } else { self.match_fields(&first_cells) };
        let is_first_line_a_row =
            !stated.contains(&FieldMatch::Invalid) && self.has_row_shape(&first_cells, &first_cells, stated);
        for cells in lines.filter(|cells| self.is_complete(cells)) {
            let fields = self.match_fields(&cells);
            let repeats: [_; 3] = std::array::from_fn(|index| stated[index].min(fields[index]));
            let is_merged = match count_valid_fields(&repeats) {
                0 => false,
                3 => true,
                // A sentence such as `Via Verdi, 17` may end here.
                2 if !cells.iter().any(|cell| cell.starts_with(' ') && cell.ends_with('"')) => true,
                _ => {
                    self.has_row_shape(&first_cells, &cells, fields)
                        && (repeats.contains(&FieldMatch::Exact) || is_first_line_a_row)
                }
            };
            if is_merged {
                return reject_merge("contains the following rows");
            }
            stated = std::cmp::max_by_key(fields, stated, count_valid_fields);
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
