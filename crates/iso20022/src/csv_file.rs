//! CSV batches as spreadsheets and people save them.

use std::borrow::Cow;

use meridel_types::{Date, MAX_REFERENCE_BYTES, MAX_TRANSFER_COUNT};

use crate::{
    BankName, BusinessTimeZone, Directory, FileFormat, FileTransfer, OriginalMessage, OriginalTransaction,
    ParseOptions, PaymentFile, Reason, Rejection, SettlementWindow, ZoneReadings,
    csv_amount::{infer_decimal_mark, is_scientific_notation, is_split_amount, parse_csv_amount},
    csv_columns::{
        Column, IgnoredColumns, OPTIONAL_COLUMNS, REQUIRED_COLUMNS, check_unknown_columns,
        list_ignored_columns,
    },
    csv_merging::MergeDetector,
    csv_rows::{Row, read_rows},
    directory::reject_unknown_bank,
    payment_file::{TransferList, check_batch_id, check_transfer_count, merge_value, parse_uetr},
    rejection::quote_excerpt,
};

const DELIMITERS: [u8; 3] = *b",;\t";
const MAX_TITLE_ROW_COUNT: usize = 50;
const MAX_LINE_BYTES: usize = 64 << 10;
const MAX_COLUMN_COUNT: usize = 256;
/// For a value of the whole batch, which every later row is compared with.
const MAX_BATCH_VALUE_BYTES: usize = 512;
const MAX_REPORTED_ROW_COUNT: usize = 10;

struct Header {
    delimiter: u8,
    row: Row,
    columns: Vec<Column>,
    /// For each column, whether its name is blank.
    is_unnamed: Vec<bool>,
}

impl Header {
    /// Finds the first row that names the required columns, with any delimiter.
    fn find(text: &str, ignored_columns: &IgnoredColumns) -> Result<Self, Rejection> {
        let candidates = DELIMITERS.into_iter().flat_map(|delimiter| {
            read_rows(text, delimiter).take(MAX_TITLE_ROW_COUNT + 1).map(move |row| {
                let cells = row.cells.iter().take(MAX_COLUMN_COUNT + 1).enumerate();
                let is_unnamed = cells.clone().map(|(_, cell)| cell.trim().is_empty()).collect();
                let columns =
                    cells.map(|(index, cell)| ignored_columns.classify_column(index, cell)).collect();
                Self { delimiter, row, columns, is_unnamed }
            })
        });
        let best = candidates.min_by_key(|header| (header.list_missing_columns().len(), header.row.number));
        let header = best.ok_or_else(|| Reason::Malformed.with("the file is empty"))?;
        header
            .validate()
            .map_err(|rejection| rejection.add_location(format_args!("row {}", header.row.number)))?;
        Ok(header)
    }

    fn list_missing_columns(&self) -> Vec<&'static str> {
        REQUIRED_COLUMNS.into_iter().filter(|name| self.find_index(name).is_none()).collect()
    }

    fn validate(&self) -> Result<(), Rejection> {
        if self.columns.len() > MAX_COLUMN_COUNT {
            return Err(Reason::TooLarge.with(format!("the header has more than {MAX_COLUMN_COUNT} columns")));
        }
        let missing_columns = self.list_missing_columns();
        if !missing_columns.is_empty() {
            return Err(Reason::Malformed.with(format!(
                "the header has no column {}; expected a header such as creditor,currency,amount,reference",
                missing_columns.join(", ")
            )));
        }
        let is_repeated =
            |&name: &_| self.columns.iter().filter(|&&column| column == Column::Read(name)).count() > 1;
        match REQUIRED_COLUMNS.into_iter().chain(OPTIONAL_COLUMNS).find(is_repeated) {
            Some(name) => Err(Reason::Malformed.with(format!("the header has the column {name} twice"))),
            None => Ok(()),
        }
    }

    fn find_index(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| matches!(column, Column::Read(other) if *other == name))
    }

    fn find_cell<'a>(&self, row: &'a Row, name: &str) -> Option<&'a str> {
        row.find_cell(self.find_index(name)?)
    }

    fn find_batch_cell<'a>(&self, row: &'a Row, name: &str) -> Result<Option<&'a str>, Rejection> {
        match self.find_cell(row, &name.replace('_', "")) {
            Some(cell) if cell.len() > MAX_BATCH_VALUE_BYTES => {
                Err(Reason::Malformed.with(format!("{name} has more than {MAX_BATCH_VALUE_BYTES} bytes")))
            }
            cell => Ok(cell),
        }
    }

    fn get_cell<'a>(&self, row: &'a Row, name: &str) -> Result<&'a str, Rejection> {
        self.find_cell(row, name).ok_or_else(|| Reason::Malformed.with(format!("{name} is empty")))
    }

    fn read_window(&self, rows: &[Row], zone: &BusinessTimeZone) -> Result<SettlementWindow, Rejection> {
        let mut window = SettlementWindow::default();
        for row in rows {
            let Some(cell) = self.find_cell(row, "valuedate") else { continue };
            parse_date("value_date", cell)
                .map(|date| window.add_value_date(date, zone, "value_date"))
                .and_then(|()| window.check_consistency())
                .map_err(|rejection| rejection.add_location(format_args!("row {}", row.number)))?;
        }
        Ok(window)
    }

    /// Refuses a transfer above the header, which would otherwise be skipped as a title.
    fn check_title_row(&self, row: &Row, directory: &Directory) -> Result<(), Rejection> {
        let indexes = REQUIRED_COLUMNS.map(|name| self.find_index(name));
        let is_transfer = |cells: Vec<Cow<str>>| match indexes.map(|index| Some(cells.get(index?)?.trim())) {
            [Some(creditor), Some(currency), Some(amount)] => {
                amount.starts_with(|first: char| first.is_ascii_digit())
                    && directory.resolve_currency(currency).is_ok()
                    && matches!(directory.resolve_cell(creditor), Some(BankName::Bic(_)))
            }
            _ => false,
        };
        if row.split_lines(self.delimiter.into()).any(is_transfer) {
            let cause =
                format!("row {}: a transfer is above the header in row {}", row.number, self.row.number);
            return Err(Reason::Malformed.with(cause));
        }
        Ok(())
    }

    /// Refuses an unquoted `1250,50` or `1,250` in a row that omits a later cell, and so has no extra one.
    fn check_split_amount(&self, row: &Row, exponent: u8) -> Result<(), Rejection> {
        let mut cells = row.cells.iter().skip(self.find_index("amount").unwrap_or(0));
        let (Some(amount), Some(next)) = (cells.next(), cells.next()) else { return Ok(()) };
        let (amount, next) = (amount.trim_start(), next.trim_end());
        let joined = format!("{amount},{next}");
        if self.delimiter == b',' && row.text.contains(&joined) && is_split_amount(amount, next, exponent) {
            return Err(Reason::AmbiguousAmount.with(format!(
                "the amount and the next cell are ambiguous: {} may be one number or two cells; \
                 write the amount with a decimal point and no separator, such as 1250.00, or quote it",
                quote_excerpt(&joined)
            )));
        }
        Ok(())
    }

    /// Refuses a row whose cells may not be the ones that its author meant.
    fn check_row_shape(&self, row: &Row) -> Result<(), Rejection> {
        let reject = |cause: &str| Err(Reason::Malformed.with(cause));
        let has_no_column = |(index, cell): (usize, &str)| match self.is_unnamed.get(index) {
            Some(&is_unnamed) => self.delimiter == b',' && index > 0 && is_unnamed && !cell.trim().is_empty(),
            // Even an empty extra cell may be the result of a comma in an amount.
            None => self.delimiter == b',' || !cell.trim().is_empty(),
        };
        if row.cells.iter().enumerate().any(has_no_column) {
            return reject(
                "the row has more cells than the header has columns, so it is ambiguous; \
                 quote an amount or a reference that contains the delimiter",
            );
        }
        let ends_in_amount = self.find_index("amount") == Some(row.cells.len() - 1);
        if row.is_unterminated && ends_in_amount && row.cells.len() < self.columns.len() {
            return reject("the file ends within the row, so its amount may be truncated");
        }
        Ok(())
    }

    /// Returns the decimal mark that the amounts show, else the one that the delimiter implies.
    fn infer_file_mark(&self, rows: &[Row]) -> Option<char> {
        let mut marks = rows.iter().filter_map(|row| infer_decimal_mark(self.find_cell(row, "amount")?));
        match (marks.next(), self.delimiter) {
            (Some(first), _) => marks.all(|mark| mark == first).then_some(first),
            (None, b',') => Some('.'),
            (None, b';') => Some(','),
            (None, _) => None,
        }
    }
}

/// Accepts the forms that have one reading: `2027-01-08`, `2027/01/08` and `08.01.2027`.
pub(crate) fn parse_date(column_name: &str, text: &str) -> Result<Date, Rejection> {
    let iso_text = match text.split('.').collect::<Vec<_>>()[..] {
        [day, month, year] => format!("{year}-{month:0>2}-{day:0>2}"),
        _ => text.replace('/', "-"),
    };
    iso_text.parse().map_err(|_| {
        Reason::Malformed.with(format!(
            "{column_name} {} is ambiguous or invalid; write it as YYYY-MM-DD",
            quote_excerpt(text)
        ))
    })
}

/// A payment whose identifier a spreadsheet has rounded would be paid again.
fn parse_identifier(column: &str, cell: &str) -> Result<String, Rejection> {
    if cell.contains('+') && is_scientific_notation(cell) {
        return Err(Reason::Malformed.with(format!(
            "{column} {} was rounded by a spreadsheet; format the column as text",
            quote_excerpt(cell)
        )));
    }
    Ok(cell.to_owned())
}

pub(crate) fn parse_boolean(text: &str) -> Result<bool, Rejection> {
    match text.to_ascii_lowercase().as_str() {
        "true" | "yes" | "1" => Ok(true),
        "false" | "no" | "0" => Ok(false),
        _ => {
            Err(Reason::Malformed.with(format!("atomic is {}, expected true or false", quote_excerpt(text))))
        }
    }
}

struct BatchReader<'a> {
    header: &'a Header,
    directory: &'a Directory,
    merge_detector: MergeDetector<'a>,
    decimal_mark: Option<char>,
    batch_id: Option<String>,
    date: Option<Date>,
    atomic: Option<bool>,
    debtor: Option<BankName>,
    list: TransferList,
}

impl BatchReader<'_> {
    fn resolve_bank(&self, cell: &str, reason: Reason) -> Result<BankName, Rejection> {
        self.directory.resolve_cell(cell).ok_or_else(|| reject_unknown_bank(reason, cell))
    }

    fn read_batch_cells(&mut self, row: &Row) -> Result<(), Rejection> {
        if let Some(cell) = self.header.find_batch_cell(row, "batch_id")? {
            merge_value("batch_id", &mut self.batch_id, parse_identifier("batch_id", cell)?)?;
        }
        if let Some(cell) = self.header.find_cell(row, "date") {
            merge_value("date", &mut self.date, parse_date("date", cell)?)?;
        }
        if let Some(cell) = self.header.find_cell(row, "atomic") {
            merge_value("atomic", &mut self.atomic, parse_boolean(cell)?)?;
        }
        if let Some(cell) = self.header.find_batch_cell(row, "debtor")? {
            let debtor = self.resolve_bank(cell, Reason::UnknownDebtor)?;
            self.directory.check_debtor(&debtor)?;
            merge_value("debtor", &mut self.debtor, debtor)?;
        }
        Ok(())
    }

    fn read_row(&mut self, row: &Row) -> Result<(), Rejection> {
        let header = self.header;
        self.merge_detector.check_merged_rows(row, false)?;
        self.merge_detector.check_merged_cells(row)?;
        header.check_row_shape(row)?;
        self.read_batch_cells(row)?;
        self.list.add_transfer(self.read_transfer(row)?)
    }

    fn read_transfer(&self, row: &Row) -> Result<FileTransfer, Rejection> {
        let header = self.header;
        let creditor = self.resolve_bank(header.get_cell(row, "creditor")?, Reason::UnknownCreditor)?;
        let (currency, exponent) = self.directory.resolve_currency(header.get_cell(row, "currency")?)?;
        header.check_split_amount(row, exponent)?;
        Ok(FileTransfer {
            creditor,
            currency,
            amount: parse_csv_amount(header.get_cell(row, "amount")?, exponent, self.decimal_mark)?,
            reference: header.find_cell(row, "reference").map(str::to_owned),
            uetr: header.find_cell(row, "uetr").map(parse_uetr).transpose()?,
        })
    }

    fn add_identifiers(&self, rejection: Rejection, rows: &[Row]) -> Rejection {
        let describe_row = |row: &Row| {
            let (transfer, find_cell) =
                (self.read_transfer(row).ok(), |name| self.header.find_cell(row, name));
            OriginalTransaction {
                terms: transfer.as_ref().and_then(|transfer| transfer.find_terms(self.directory)),
                end_to_end_id: find_cell("reference")
                    .filter(|text| text.len() <= MAX_REFERENCE_BYTES)
                    .map(str::to_owned),
                transaction_id: find_cell("transactionid")
                    .and_then(|cell| parse_identifier("transaction_id", cell).ok()),
                uetr: find_cell("uetr").and_then(|cell| parse_uetr(cell).ok()),
                ..OriginalTransaction::default()
            }
        };
        let stated_id = rows.iter().find_map(|row| self.header.find_cell(row, "batchid"));
        let transactions = rows.iter().take(MAX_TRANSFER_COUNT).map(describe_row).collect();
        rejection
            .add_batch_id(stated_id)
            .add_batch_id(self.batch_id.as_deref())
            .add_transactions(transactions)
    }

    /// Reads every row, so that one refusal names several invalid rows.
    fn read_transfers(&mut self, rows: &[Row]) -> Result<(), Rejection> {
        let rejections: Vec<Rejection> = rows
            .iter()
            .filter_map(|row| {
                let rejection = self.read_row(row).err()?.add_location(format_args!("row {}", row.number));
                // A stray quotation mark shifts the cells, and so is the cause of the row's other errors.
                Some(row.check_quoting().err().unwrap_or(rejection))
            })
            .collect();
        let Some(first) = rejections.first() else { return Ok(()) };
        let mut lines: Vec<String> =
            rejections.iter().take(MAX_REPORTED_ROW_COUNT).map(Rejection::to_string).collect();
        if rejections.len() > lines.len() {
            lines.push(format!("{} more rows are invalid", rejections.len() - lines.len()));
        }
        let depends_on_options = rejections.iter().all(|rejection| rejection.depends_on_options);
        Err(Rejection { depends_on_options, ..first.reason.with(lines.join("\n")) })
    }
}

fn reject_missing_value(name: &str, flag: &str) -> Rejection {
    Reason::Malformed
        .with(format!(
            "{name} is missing: add a {name} column or pass {flag}; \
         it has no default, because a default would turn a repeated upload into a second payment. \
         If this file was sent before, it may have been paid: send it again with that {name}"
        ))
        .mark_option_dependent()
}

pub(crate) fn parse_csv(
    text: &str,
    options: &ParseOptions,
    directory: &Directory,
) -> Result<PaymentFile, Rejection> {
    // The same table must give the same batch on every platform, also with line breaks in a cell.
    // The reader would skip a second byte-order mark, which `Row::text` must not have either.
    let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace('\r', "\n");
    if let Some(index) = text.lines().position(|line| line.len() > MAX_LINE_BYTES) {
        return Err(
            Reason::TooLarge.with(format!("line {} exceeds the limit of {MAX_LINE_BYTES} bytes", index + 1))
        );
    }
    let header = Header::find(&text, &IgnoredColumns::new(&options.ignored_columns)?)?;
    let rows = read_rows(&text, header.delimiter).filter(|row| row.number > header.row.number);
    let rows = Vec::from_iter(rows.take(MAX_TRANSFER_COUNT + 1));
    let mut reader = BatchReader {
        header: &header,
        directory,
        merge_detector: MergeDetector::new(&header.columns, header.delimiter, directory),
        decimal_mark: header.infer_file_mark(&rows),
        batch_id: options.batch_id.clone(),
        date: options.date,
        atomic: options.atomic,
        debtor: None,
        list: TransferList::default(),
    };
    read_file(&text, &mut reader, &rows, options).map_err(|rejection| {
        if rejection.file.is_some() { rejection } else { reader.add_identifiers(rejection, &rows) }
    })
}

fn read_file(
    text: &str,
    reader: &mut BatchReader,
    rows: &[Row],
    options: &ParseOptions,
) -> Result<PaymentFile, Rejection> {
    let header = reader.header;
    reader
        .merge_detector
        .check_merged_rows(&header.row, true)
        .map_err(|rejection| rejection.add_location(format_args!("row {}", header.row.number)))?;
    read_rows(text, header.delimiter)
        .take_while(|row| row.number < header.row.number)
        .try_for_each(|row| header.check_title_row(&row, reader.directory))?;
    check_transfer_count(rows.len())?;
    reader.read_transfers(rows)?;
    let batch_id = reader.batch_id.clone().ok_or_else(|| reject_missing_value("batch_id", "--batch-id"))?;
    check_batch_id(&batch_id)?;
    let transfers = std::mem::take(&mut reader.list.transfers);
    let references = transfers.iter().map(|transfer| (&transfer.reference, transfer.uetr));
    let mut original = OriginalMessage::from_references(&batch_id, references);
    for (transaction, row) in std::iter::zip(&mut original.transactions, rows) {
        transaction.transaction_id = header
            .find_cell(row, "transactionid")
            .map(|cell| parse_identifier("transaction_id", cell))
            .transpose()?;
    }
    let file = PaymentFile {
        format: FileFormat::Csv,
        original,
        batch_id,
        date: reader.date.ok_or_else(|| reject_missing_value("date", "--date"))?,
        debtor: None,
        atomic: reader.atomic.unwrap_or(false),
        is_urgent: false,
        transfers,
        test_marker: None,
        window: SettlementWindow::default(),
        zone_readings: ZoneReadings::collect(options, reader.directory, None, |zone| {
            header.read_window(rows, zone).ok()
        }),
        needs_encoding_option: false,
        ignored_columns: list_ignored_columns(&header.row, &header.columns, rows),
    };
    file.apply_instructions(
        std::iter::once(&header.row)
            .chain(rows)
            .try_for_each(Row::check_quoting)
            .and_then(|()| check_unknown_columns(&header.row, &header.columns, rows)),
        header.read_window(rows, &options.business_time_zone),
    )
}
