//! Splits CSV text into rows and cells.

use std::borrow::Cow;

use csv::StringRecord;

use crate::{Reason, Rejection, csv_amount::is_number, rejection::quote_excerpt};

/// Bounds the readings of a row at 31.
const MAX_VARIED_CELL_COUNT: usize = 4;

pub(crate) struct Row {
    /// The row number that a spreadsheet shows.
    pub number: usize,
    pub cells: StringRecord,
    /// The row as written, with its quotation marks.
    pub text: String,
    /// Whether the file ends in this row, without a line break.
    pub is_unterminated: bool,
}

impl Row {
    /// Returns the trimmed cell, unless it is blank.
    pub(crate) fn find_cell(&self, index: usize) -> Option<&str> {
        self.cells.get(index).map(str::trim).filter(|cell| !cell.is_empty())
    }

    /// Returns the readings of the lines. In each, the quotation marks of some cells are text. Only a cell with
    /// a line break, or one that holds the delimiter and is no number, differs between them.
    pub(crate) fn list_readings(
        &self,
        delimiter: char,
    ) -> impl Iterator<Item = impl Iterator<Item = Vec<Cow<'_, str>>>> {
        let cell_count = self
            .cells
            .iter()
            .filter(|cell| is_ambiguous(cell, delimiter))
            .take(MAX_VARIED_CELL_COUNT + 1)
            .count();
        (usize::from(cell_count > 0)..1 << cell_count)
            .map(move |split_mask| self.split_cells(delimiter, split_mask))
    }

    /// Returns the lines of all readings.
    pub(crate) fn split_lines(&self, delimiter: char) -> impl Iterator<Item = Vec<Cow<'_, str>>> {
        self.list_readings(delimiter).flatten()
    }

    /// Returns the cells of each line. The closing quotation mark of a cell that is split stays in it.
    /// `split_mask` has a bit for each of the first ambiguous cells, and one for the rest without a line break.
    fn split_cells(&self, delimiter: char, split_mask: usize) -> impl Iterator<Item = Vec<Cow<'_, str>>> {
        let mut bit_indexes = (0..MAX_VARIED_CELL_COUNT).fuse();
        let mut parts = self.cells.iter().flat_map(move |cell| {
            let is_split = is_ambiguous(cell, delimiter)
                && match bit_indexes.next() {
                    Some(index) => split_mask >> index & 1 == 1,
                    None => cell.contains('\n') || split_mask >> MAX_VARIED_CELL_COUNT == 1,
                };
            let end = cell.rfind([delimiter, '\n']).filter(|_| is_split).map_or(0, |offset| offset + 1);
            let last_part = if is_split { format!("{}\"", &cell[end..]).into() } else { cell.into() };
            // `None` stands for a line break.
            let parts = cell[..end].split_inclusive([delimiter, '\n']).flat_map(|part| {
                std::iter::once(Some(part[..part.len() - 1].into()))
                    .chain(part.ends_with('\n').then_some(None))
            });
            parts.chain([Some(last_part)])
        });
        std::iter::from_fn(move || {
            Some(Vec::from_iter(parts.by_ref().map_while(|part| part))).filter(|cells| !cells.is_empty())
        })
    }

    /// Refuses a quoted cell that RFC 4180 does not allow, from which the reader drops quotation marks.
    pub(crate) fn check_quoting(&self) -> Result<(), Rejection> {
        let mut remainder = self.text.trim_start_matches('\n');
        for (index, cell) in self.cells.iter().enumerate() {
            let byte_count = measure_written_cell(remainder, cell).ok_or_else(|| {
                Reason::Malformed.with(format!(
                    "row {}: a quotation mark is not closed at the end of column {}: {}; \
                     enclose the whole cell in quotation marks, and double each one inside it",
                    self.number,
                    index + 1,
                    quote_excerpt(remainder.trim_end())
                ))
            })?;
            remainder = remainder.get(byte_count + 1..).unwrap_or_default();
        }
        Ok(())
    }
}

fn is_ambiguous(cell: &str, delimiter: char) -> bool {
    cell.contains('\n') || (cell.contains(delimiter) && !is_number(cell.trim_matches(' ')))
}

/// Returns the length of `cell` as it is written at the start of `text`, or `None` if `text` is not
/// its exact encoding. White space may follow the closing quotation mark.
fn measure_written_cell(text: &str, cell: &str) -> Option<usize> {
    let Some(quoted_text) = text.strip_prefix('"') else { return Some(cell.len()) };
    let content = cell.trim_end();
    let suffix = quoted_text.strip_prefix(&content.replace('"', "\"\""))?;
    let (closing, remainder) = suffix.split_at_checked(cell.len() - content.len() + 1)?;
    (closing.trim() == "\"").then_some(text.len() - remainder.len())
}

/// Iterates over the rows that have content. `text` has only `\n` line breaks.
pub(crate) fn read_rows(text: &str, delimiter: u8) -> impl Iterator<Item = Row> {
    let mut reader = csv::ReaderBuilder::new()
        .has_headers(false)
        .flexible(true)
        .delimiter(delimiter)
        .from_reader(text.as_bytes());
    let (mut number, mut cells) = (0, StringRecord::new());
    std::iter::from_fn(move || {
        loop {
            let start = reader.position().byte() as usize;
            let remainder = &text.as_bytes()[start..];
            number += 1 + remainder.iter().take_while(|&&byte| byte == b'\n').count();
            if !reader.read_record(&mut cells).expect("a flexible reader of UTF-8 in memory cannot fail") {
                return None;
            }
            if cells.iter().any(|cell| !cell.trim().is_empty()) {
                let end = reader.position().byte() as usize;
                let is_unterminated = end == text.len() && !text.ends_with('\n');
                let (cells, text) = (std::mem::take(&mut cells), text[start..end].to_owned());
                return Some(Row { number, cells, text, is_unterminated });
            }
        }
    })
}
