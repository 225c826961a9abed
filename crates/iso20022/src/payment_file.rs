//! The one path from the bytes of a payment file to a batch.

use std::{collections::HashSet, fmt};

use meridel_types::{
    BATCH_VERSION, BankId, Batch, Currency, Date, Hash, MAX_BATCH_ID_CHARACTERS, MAX_REFERENCE_BYTES,
    MAX_TRANSFER_COUNT, Transfer, Uetr,
};
use serde::{Deserialize, Serialize};

use crate::{
    BankName, Directory, Reason, Rejection, csv_file,
    directory::{check_signer, reject_unknown_bank},
    pacs_file,
    rejection::quote_excerpt,
    text_decoding::decode_text,
};

/// Callers should stop reading a file or a request body past this size.
pub const MAX_FILE_BYTES: usize = 64 << 20;

/// How long before UTC a day begins in the easternmost time zone.
const MAX_UTC_OFFSET_MS: u64 = 14 * 3_600_000;

/// Values from the caller. One that the file also states must be equal to it.
#[derive(Clone, Debug, Default)]
pub struct ParseOptions {
    pub batch_id: Option<String>,
    pub date: Option<Date>,
    pub atomic: bool,
}

/// A pacs.009 cover payment shares its UETR with a pacs.008, so a UETR is unique only in its family.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FileFormat {
    Csv,
    Pacs008,
    Pacs009,
}

/// The identifiers that a pacs.002 answer repeats.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OriginalMessage {
    pub message_id: String,
    /// Such as `pacs.009.001.08`.
    pub message_name: String,
    pub transactions: Vec<OriginalTransaction>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OriginalTransaction {
    pub instruction_id: Option<String>,
    pub end_to_end_id: Option<String>,
    pub transaction_id: Option<String>,
    pub uetr: Option<Uetr>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct FileTransfer {
    pub creditor: BankName,
    pub currency: Currency,
    /// In minor units.
    pub amount: u64,
    pub reference: Option<String>,
    pub uetr: Option<Uetr>,
}

/// A valid payment file. Its JSON form is the output of `meridel submit --dry-run`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct PaymentFile {
    pub format: FileFormat,
    pub batch_id: String,
    pub date: Date,
    /// `None` for CSV, whose debtor is the signing bank.
    pub debtor: Option<BankName>,
    pub atomic: bool,
    pub transfers: Vec<FileTransfer>,
    /// The CSV columns that have no meaning here. Show them: one may be a misspelled name.
    pub ignored_columns: Vec<String>,
    /// The latest `IntrBkSttlmDt`.
    #[serde(skip)]
    pub settlement_date: Option<Date>,
    #[serde(skip)]
    pub original: OriginalMessage,
}

/// Parses CSV, pacs.008 or pacs.009. It returns either every transfer or none.
pub fn parse_payment_file(
    bytes: &[u8],
    options: &ParseOptions,
    directory: &Directory,
) -> Result<PaymentFile, Rejection> {
    if bytes.len() > MAX_FILE_BYTES {
        return Err(Reason::TooLarge.with(format!("the file exceeds the limit of {MAX_FILE_BYTES} bytes")));
    }
    let text = decode_text(bytes)?;
    if text.trim_start().starts_with('<') {
        pacs_file::parse_pacs(&text, options, directory)
    } else {
        csv_file::parse_csv(&text, options, directory)
    }
}

impl PaymentFile {
    /// Refuses a message that would settle early, since nothing queues. The date has no time zone,
    /// so it counts as begun once it has begun anywhere.
    pub fn check_settlement_date(&self, now_ms: u64) -> Result<(), Rejection> {
        let is_future = |date: &Date| date.get_start_ms() > now_ms + MAX_UTC_OFFSET_MS;
        let Some(date) = self.settlement_date.filter(is_future) else { return Ok(()) };
        let message = format!("IntrBkSttlmDt is {date}, but a batch settles at once; submit it on that day");
        let original = Some(Box::new(self.original.clone()));
        Err(Rejection { original, ..Reason::FutureSettlementDate.with(message) })
    }

    /// Builds the batch for `debtor` to sign. The file must have been parsed with that bank's ledger.
    pub fn build_batch(
        &self,
        chain_id: Hash,
        debtor: BankId,
        expires_at_ms: u64,
    ) -> Result<Batch, Rejection> {
        let convert_transfer = |transfer: &FileTransfer| match &transfer.creditor {
            &BankName::Bic(creditor) => {
                let FileTransfer { currency, amount, reference, uetr, .. } = transfer.clone();
                Ok(Transfer { creditor, currency, amount, reference, uetr })
            }
            BankName::Other(identifier) => Err(reject_unknown_bank(Reason::UnknownCreditor, identifier)),
        };
        self.debtor.as_ref().map_or(Ok(()), |named| check_signer(named, debtor))?;
        Ok(Batch {
            version: BATCH_VERSION,
            chain_id,
            debtor,
            batch_id: self.batch_id.clone(),
            date: self.date,
            atomic: self.atomic,
            transfers: self.transfers.iter().map(convert_transfer).collect::<Result<_, _>>()?,
            expires_at_ms,
            uetr_check: None,
        })
    }
}

impl OriginalMessage {
    /// Describes a batch that came from no ISO 20022 message.
    pub fn from_batch(batch: &Batch) -> Self {
        let transfers = batch.transfers.iter().map(|transfer| (&transfer.reference, transfer.uetr));
        Self::from_references(&batch.batch_id, transfers)
    }

    pub(crate) fn from_references<'a>(
        batch_id: &str,
        transfers: impl Iterator<Item = (&'a Option<String>, Option<Uetr>)>,
    ) -> Self {
        let transactions = transfers.map(|(reference, uetr)| OriginalTransaction {
            end_to_end_id: reference.clone(),
            uetr,
            ..OriginalTransaction::default()
        });
        Self {
            message_id: batch_id.into(),
            message_name: NOT_PROVIDED.into(),
            transactions: transactions.collect(),
        }
    }
}

/// The ISO 20022 convention for a mandatory identifier that has no value.
pub(crate) const NOT_PROVIDED: &str = "NOTPROVIDED";

/// Collects transfers, and checks the rules that both formats share.
#[derive(Default)]
pub(crate) struct TransferList {
    pub(crate) transfers: Vec<FileTransfer>,
    uetrs: HashSet<Uetr>,
}

impl TransferList {
    pub(crate) fn add_transfer(&mut self, transfer: FileTransfer) -> Result<(), Rejection> {
        let reference_length = transfer.reference.as_ref().map_or(0, String::len);
        if reference_length > MAX_REFERENCE_BYTES {
            return Err(Reason::Malformed.with(format!(
                "the reference has {reference_length} bytes; the limit is {MAX_REFERENCE_BYTES}"
            )));
        }
        if let Some(uetr) = transfer.uetr.filter(|&uetr| !self.uetrs.insert(uetr)) {
            return Err(Reason::DuplicateTransfer.with(format!("UETR {uetr} occurs twice in the file")));
        }
        self.transfers.push(transfer);
        Ok(())
    }
}

pub(crate) fn check_transfer_count(transfer_count: usize) -> Result<(), Rejection> {
    match transfer_count {
        0 => Err(Reason::Malformed.with("the file has no transfer")),
        1..=MAX_TRANSFER_COUNT => Ok(()),
        _ => Err(Reason::TooLarge.with(format!(
            "the file has more than {MAX_TRANSFER_COUNT} transfers; split it into batches with their own batch_id"
        ))),
    }
}

pub(crate) fn check_batch_id(batch_id: &str) -> Result<(), Rejection> {
    let has_valid_length = (1..=MAX_BATCH_ID_CHARACTERS).contains(&batch_id.chars().count());
    if has_valid_length && !batch_id.chars().any(char::is_control) {
        return Ok(());
    }
    Err(Reason::Malformed.with(format!(
        "batch_id {} must have 1 to {MAX_BATCH_ID_CHARACTERS} characters and no control character",
        quote_excerpt(batch_id)
    )))
}

pub(crate) fn parse_uetr(text: &str) -> Result<Uetr, Rejection> {
    text.to_ascii_lowercase().parse().map_err(|_| {
        Reason::Malformed.with(format!("UETR {} is not a UUID with hyphens", quote_excerpt(text)))
    })
}

/// Sets a value of the whole batch, which every source must state alike.
pub(crate) fn merge_value<T: PartialEq + fmt::Display>(
    name: &str,
    current: &mut Option<T>,
    value: T,
) -> Result<(), Rejection> {
    match current {
        Some(current) if *current != value => Err(Reason::Malformed.with(format!(
            "{name} is {}, but was already given as {}; one file is one batch with one {name}",
            quote_excerpt(&value.to_string()),
            quote_excerpt(&current.to_string()),
        ))),
        _ => {
            *current = Some(value);
            Ok(())
        }
    }
}
