//! The readable identifiers of an invalid JSON payment, under which it may have been paid before.

use std::fmt;

use meridel_iso20022::{OriginalTransaction, Rejection};
use meridel_types::MAX_TRANSFER_COUNT;
use serde::{
    Deserialize, Deserializer,
    de::{SeqAccess, Visitor},
};
use serde_json::value::RawValue;

#[derive(Deserialize)]
struct Header {
    batch_id: String,
}

#[derive(Deserialize)]
struct Body<'a> {
    #[serde(borrow)]
    transfers: &'a RawValue,
}

#[derive(Deserialize)]
struct IdentifiedTransfer {
    uetr: String,
}

/// Stops at the limit on transfers, so that a long array takes no memory.
struct TransferVisitor<'a>(&'a mut Vec<OriginalTransaction>);

impl<'de> Visitor<'de> for TransferVisitor<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an array")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<(), A::Error> {
        while self.0.len() < MAX_TRANSFER_COUNT
            && let Some(element) = elements.next_element::<&RawValue>()?
        {
            let transfer = serde_json::from_str(element.get()).ok();
            let uetr =
                transfer.and_then(|IdentifiedTransfer { uetr }| uetr.to_ascii_lowercase().parse().ok());
            self.0.push(OriginalTransaction { uetr, ..OriginalTransaction::default() });
        }
        Ok(())
    }
}

pub(crate) fn add_json_identifiers(rejection: Rejection, text: &str) -> Rejection {
    if rejection.original.is_some() {
        return rejection;
    }
    let mut transactions = Vec::new();
    if let Ok(Body { transfers }) = serde_json::from_str(text) {
        _ = transfers.deserialize_seq(TransferVisitor(&mut transactions));
    }
    let batch_id = serde_json::from_str(text).ok().map(|Header { batch_id }| batch_id);
    rejection.add_batch_id(batch_id.as_deref()).add_transactions(transactions)
}
