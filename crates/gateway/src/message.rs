//! From the body of a request to a payment.

use std::collections::HashSet;

use meridel_api::web::parse_json;
use meridel_client::{Client, get_unix_ms};
use meridel_iso20022::{
    Directory, FileFormat, OriginalMessage, ParseOptions, Reason, Rejection, parse_payment_file,
};
use meridel_types::{BankId, Batch, Currency, Date, ErrorCode, Transfer, Uetr};
use serde::{Deserialize, Deserializer};

use crate::journal::Payment;

pub(crate) struct Message {
    pub payment: Payment,
    pub format: FileFormat,
    pub ignored_columns: Vec<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonPayment {
    batch_id: String,
    date: Date,
    #[serde(default)]
    atomic: bool,
    transfers: Vec<JsonTransfer>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonTransfer {
    #[serde(deserialize_with = "deserialize_bic")]
    creditor: BankId,
    currency: Currency,
    /// In minor units.
    amount: u64,
    reference: Option<String>,
    uetr: Option<String>,
}

fn deserialize_bic<'de, D: Deserializer<'de>>(deserializer: D) -> Result<BankId, D::Error> {
    BankId::normalize(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}

pub(crate) fn parse_json_message(
    client: &Client,
    bytes: &[u8],
    expires_at_ms: u64,
) -> Result<Message, Rejection> {
    let JsonPayment { batch_id, date, atomic, transfers } = parse_json(bytes).map_err(convert_error)?;
    let mut uetrs = HashSet::new();
    let convert_transfer = |(index, JsonTransfer { creditor, currency, amount, reference, uetr })| {
        let uetr: Option<Uetr> = uetr
            .map(|text| text.to_ascii_lowercase().parse())
            .transpose()
            .map_err(|error| Reason::Malformed.with(format!("transfers[{index}].uetr: {error}")))?;
        if let Some(uetr) = uetr.filter(|&uetr| !uetrs.insert(uetr)) {
            return Err(Reason::DuplicateTransfer.with(format!("transfers[{index}] repeats UETR {uetr}")));
        }
        Ok(Transfer { creditor, currency, amount, reference, uetr })
    };
    let transfers = transfers.into_iter().enumerate().map(convert_transfer).collect::<Result<_, _>>()?;
    let batch = Batch { expires_at_ms, ..client.build_batch(&batch_id, date, atomic, transfers) };
    batch.validate().map_err(convert_error)?;
    let payment = Payment { original: OriginalMessage::from_batch(&batch), batch, result: None };
    Ok(Message { payment, format: FileFormat::Csv, ignored_columns: Vec::new() })
}

pub(crate) fn parse_file_message(
    client: &Client,
    bytes: &[u8],
    options: &ParseOptions,
    directory: &Directory,
    expires_at_ms: u64,
) -> Result<Message, Rejection> {
    let file = parse_payment_file(bytes, options, directory)?;
    file.check_settlement_date(get_unix_ms())?;
    let batch = file.build_batch(client.get_verifier().get_chain_id(), client.get_bank(), expires_at_ms)?;
    batch.validate().map_err(convert_error)?;
    let payment = Payment { batch, original: file.original, result: None };
    Ok(Message { payment, format: file.format, ignored_columns: file.ignored_columns })
}

fn convert_error(error: meridel_types::Error) -> Rejection {
    let reason = if error.code == ErrorCode::TooManyTransfers { Reason::TooLarge } else { Reason::Malformed };
    reason.with(error.message)
}
