//! The one path from the bytes of a payment file to a batch.

use std::{collections::HashSet, fmt};

use meridel_types::{
    BankId, Batch, Currency, Date, Hash, MAX_BATCH_ID_CHARACTERS, MAX_REFERENCE_BYTES, MAX_TRANSFER_COUNT,
    Transfer, Uetr, find_whole_number,
};
use serde::{Deserialize, Serialize};

use crate::{
    BankName, BusinessTimeZone, Directory, Reason, Rejection, SettlementWindow, TextEncoding, ZoneReadings,
    csv_file,
    directory::{check_signer, reject_unknown_bank},
    pacs_file,
    rejection::quote_excerpt,
    text_decoding::{decode_text, needs_encoding_option},
};

/// Callers should stop reading a file or a request body past this size.
pub const MAX_FILE_BYTES: usize = 64 << 20;

/// Values from the caller. One that the file also states must be equal to it.
#[derive(Clone, Debug, Default)]
pub struct ParseOptions {
    pub batch_id: Option<String>,
    pub date: Option<Date>,
    pub atomic: Option<bool>,
    /// The default is the file's own declaration, else UTF-8.
    pub encoding: Option<TextEncoding>,
    pub business_time_zone: BusinessTimeZone,
    /// Never changes a reading. See [`ZoneReadings`].
    pub host_time_zone: Option<BusinessTimeZone>,
    /// CSV columns that the caller declares to hold no instruction.
    pub ignored_columns: Vec<String>,
    /// The elements and attributes of an unknown envelope that the caller declares to carry a live instruction.
    pub envelope_elements: Vec<String>,
    /// For a test ledger.
    pub accepts_test_messages: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FileFormat {
    Csv,
    Pacs008,
    Pacs009,
    Pacs004,
}

/// The identifiers that a pacs.002 answer repeats.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OriginalMessage {
    pub message_id: String,
    /// The `MsgId`, such as `NONREF`, if `message_id` replaces it. Version 0.1.0 took it as the batch id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub placeholder_id: Option<String>,
    /// Whether the message has no id of its own, so that `message_id` comes from its transactions.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_generated_id: bool,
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
    /// The `OrgnlUETR` of a return, whose own `uetr` derives from it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub returned_uetr: Option<Uetr>,
    /// Set only for a report, by [`OriginalMessage::add_transfers`], or if it is readable in a refused message.
    #[serde(skip)]
    pub terms: Option<TransferTerms>,
}

/// What a transfer pays, which a report repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct TransferTerms {
    pub creditor: BankId,
    pub currency: Currency,
    /// In minor units.
    pub amount: u64,
    /// `None` for a code that is no currency.
    #[serde(skip)]
    pub exponent: Option<u8>,
}

impl OriginalTransaction {
    /// Returns the sender's own name of the payment: `TxId`, else `InstrId` with `EndToEndId`. Senders
    /// reuse such names, so it identifies a payment only together with its other fields.
    /// UETRs in the ledger are derived from this text, so it must never change.
    pub fn get_payment_id(&self) -> Option<String> {
        let select = |identifier: &Option<String>| identifier.clone().filter(|text| !is_placeholder(text));
        let format_id = |text: String| format!("TxId \"{}\"", find_whole_number(&text).unwrap_or(&text));
        select(&self.transaction_id).map(format_id).or_else(|| {
            let end_to_end_id = select(&self.end_to_end_id).unwrap_or_default();
            Some(format!("InstrId \"{}\" with EndToEndId \"{end_to_end_id}\"", select(&self.instruction_id)?))
        })
    }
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
    /// Whether a transaction has the `SttlmPrty` URGT.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_urgent: bool,
    pub transfers: Vec<FileTransfer>,
    /// The CSV columns that are not read: those that the caller declared, and unknown ones that are empty.
    pub ignored_columns: Vec<String>,
    /// The element that marks the message as a test, with its value.
    #[serde(skip)]
    pub test_marker: Option<String>,
    #[serde(skip_serializing_if = "SettlementWindow::is_unrestricted")]
    pub window: SettlementWindow,
    /// Without a `business_time_zone`: its window in each zone that may be the bank's.
    #[serde(skip)]
    pub zone_readings: ZoneReadings,
    /// Whether its bytes have this text only with [`ParseOptions::encoding`].
    #[serde(skip)]
    pub needs_encoding_option: bool,
    #[serde(skip)]
    pub original: OriginalMessage,
}

/// Parses CSV, pacs.008, pacs.009 or pacs.004. It returns either every transfer or none.
pub fn parse_payment_file(
    bytes: &[u8],
    options: &ParseOptions,
    directory: &Directory,
) -> Result<PaymentFile, Rejection> {
    if bytes.len() > MAX_FILE_BYTES {
        return Err(Reason::TooLarge.with(format!("the file exceeds the limit of {MAX_FILE_BYTES} bytes")));
    }
    let parse_text = |text: &str| match text.trim_start().starts_with('<') {
        true => pacs_file::parse_pacs(text, options, directory),
        false => csv_file::parse_csv(text, options, directory),
    };
    let result = decode_text(bytes, options.encoding).and_then(|text| {
        let needs_encoding_option = needs_encoding_option(bytes, options.encoding, &text);
        Ok(PaymentFile { needs_encoding_option, ..parse_text(&text)? })
    });
    result.map_err(|rejection| rejection.add_batch_id(options.batch_id.as_deref()))
}

impl FileTransfer {
    /// Returns `None` if its creditor is not resolved.
    pub(crate) fn find_terms(&self, directory: &Directory) -> Option<TransferTerms> {
        let &Self { creditor: BankName::Bic(creditor), currency, amount, .. } = self else { return None };
        Some(TransferTerms { creditor, currency, amount, exponent: directory.find_exponent(currency) })
    }
}

impl PaymentFile {
    /// Completes a file with the result of reading its instructions.
    pub(crate) fn apply_instructions(
        mut self,
        check: Result<(), Rejection>,
        window: Result<SettlementWindow, Rejection>,
    ) -> Result<Self, Rejection> {
        self.window.is_unreadable = window.is_err();
        match check.and(window.map(|window| self.window = window)).and_then(|()| self.check_payment_ids()) {
            Ok(()) => Ok(self),
            Err(rejection) => {
                let original = Some(Box::new(self.original.clone()));
                Err(Rejection { original, file: Some(Box::new(self)), ..rejection })
            }
        }
    }

    fn check_payment_ids(&self) -> Result<(), Rejection> {
        let mut payments = HashSet::new();
        for (transfer, transaction) in std::iter::zip(&self.transfers, &self.original.transactions) {
            let FileTransfer { creditor, currency, amount, reference, uetr } = transfer;
            if let (None, Some(payment_id)) = (uetr, transaction.get_payment_id())
                && !payments.insert((payment_id.clone(), creditor, currency, amount, reference))
            {
                return Err(Reason::RepeatedIdentifier.with(format!(
                    "{payment_id} occurs twice in the file, with the same creditor, amount and reference"
                )));
            }
        }
        Ok(())
    }

    /// Builds the batch for `debtor` to sign. The file must have been parsed with that bank's ledger.
    /// The batch can settle only inside the settlement window.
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
            atomic: self.atomic,
            not_before_ms: Some(self.window.get_earliest_ms()).filter(|&time_ms| time_ms > 0),
            ..Batch::new(
                chain_id,
                debtor,
                &self.batch_id,
                self.window.select_batch_date(self.date),
                self.transfers.iter().map(convert_transfer).collect::<Result<_, _>>()?,
                expires_at_ms.min(self.window.get_latest_ms()),
            )
        })
    }
}

impl OriginalMessage {
    pub fn is_iso_message(&self) -> bool {
        self.message_name != NOT_PROVIDED
    }

    /// Adds the UETR and the terms of the transfer that each transaction became.
    pub fn add_transfers(&mut self, transfers: &[Transfer], directory: &Directory) {
        for (transaction, transfer) in std::iter::zip(&mut self.transactions, transfers) {
            let &Transfer { creditor, currency, amount, uetr, .. } = transfer;
            let exponent = directory.find_exponent(currency);
            (transaction.uetr, transaction.terms) =
                (uetr, Some(TransferTerms { creditor, currency, amount, exponent }));
        }
    }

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
            placeholder_id: None,
            has_generated_id: false,
            message_name: NOT_PROVIDED.into(),
            transactions: transactions.collect(),
        }
    }
}

/// The ISO 20022 convention for a mandatory identifier that has no value.
pub(crate) const NOT_PROVIDED: &str = "NOTPROVIDED";

/// Returns a batch id for a message that has none. Retries depend on it, so it must never change.
pub fn generate_batch_id(source: &str) -> String {
    Hash::digest_value("meridel/generated-batch-id/1", &source).to_string()[..32].into()
}

/// Whether a sender wrote `identifier` only to fill a mandatory element.
pub(crate) fn is_placeholder(identifier: &str) -> bool {
    let letters: String = identifier.chars().filter(|character| character.is_alphanumeric()).collect();
    [NOT_PROVIDED, "NONREF"].iter().any(|placeholder| letters.eq_ignore_ascii_case(placeholder))
}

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
            return Err(Reason::RepeatedIdentifier.with(format!("UETR {uetr} occurs twice in the file")));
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

pub fn check_batch_id(batch_id: &str) -> Result<(), Rejection> {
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
        Some(current) if *current != value => Err(Reason::Malformed
            .with(format!(
                "{name} is {}, but was already given as {}; one file is one batch with one {name}",
                quote_excerpt(&value.to_string()),
                quote_excerpt(&current.to_string()),
            ))
            .mark_option_dependent()),
        _ => {
            *current = Some(value);
            Ok(())
        }
    }
}
