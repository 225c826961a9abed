//! What makes two messages, or two transfers, the same payment.
//!
//! Derived UETRs are in the ledger and fingerprints in journals, so neither computation may change.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_iso20022::{OriginalTransaction, find_whole_number};
use meridel_types::{Batch, Date, Hash, Transfer, Uetr};

/// The UUID version for custom layouts. A bank's own UETRs have version 4.
const DERIVED_VERSION: u8 = 8;

/// Returns the form in which batch ids are compared: `0009408`, `9408` and `9408.0` are one id.
pub(crate) fn normalize_batch_id(batch_id: &str) -> &str {
    find_whole_number(batch_id).unwrap_or(batch_id)
}

fn derive_uetr(domain: &str, name: impl BorshSerialize, transfer: &Transfer) -> Uetr {
    let hash = Hash::digest_value(domain, &(name, transfer.creditor, transfer.currency, transfer.amount));
    let mut bytes: [u8; 16] = std::array::from_fn(|index| hash.0[index]);
    bytes[6] = DERIVED_VERSION << 4 | bytes[6] & 0x0f;
    bytes[8] = 0x80 | bytes[8] & 0x3f;
    Uetr(bytes)
}

fn is_derived(uetr: &Uetr) -> bool {
    uetr.0[6] >> 4 == DERIVED_VERSION
}

/// Returns the UETR under which the ledger settles a transaction id only once.
pub(crate) fn derive_transaction_uetr(
    transaction: &OriginalTransaction,
    value_date: Option<Date>,
    transfer: &Transfer,
) -> Option<Uetr> {
    Some(derive_uetr("meridel/transaction-uetr/1", (transaction.get_payment_id()?, value_date), transfer))
}

/// Derives the UETRs under which the ledger settles each transfer of a message only once, however
/// a spreadsheet saved its numeric id. To the ledger, each spelling is another batch id.
#[derive(Default)]
pub(crate) struct RowUetrs {
    /// The number of earlier equal rows. A row's index would change when a row is inserted above it.
    row_counts: HashMap<Uetr, u64>,
}

impl RowUetrs {
    pub fn derive_uetr(&mut self, batch_id: &str, transfer: &Transfer) -> Option<Uetr> {
        let reference = transfer.reference.as_deref().map(|text| find_whole_number(text).unwrap_or(text));
        let row = derive_uetr("meridel/row/1", (find_whole_number(batch_id)?, reference), transfer);
        let row_count = self.row_counts.entry(row).or_default();
        *row_count += 1;
        Some(derive_uetr("meridel/row-uetr/1", (row, *row_count), transfer))
    }
}

/// The content of a batch without its id and date, which a repeated message may state differently.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Fingerprint {
    complete: Hash,
    without_derived_uetrs: Hash,
}

impl Fingerprint {
    pub fn from_batch(batch: &Batch) -> Self {
        let compute_hash = |includes_derived: bool| {
            let select_fields = |transfer| {
                let &Transfer { creditor, currency, amount, ref reference, uetr } = transfer;
                let uetr = uetr.filter(|uetr| includes_derived || !is_derived(uetr));
                (creditor, currency, amount, reference, uetr)
            };
            let transfers: Vec<_> = batch.transfers.iter().map(select_fields).collect();
            Hash::digest_value("meridel/fingerprint/1", &(batch.atomic, transfers))
        };
        let complete = compute_hash(true);
        let has_derived =
            batch.transfers.iter().any(|transfer| transfer.uetr.as_ref().is_some_and(is_derived));
        Self { complete, without_derived_uetrs: if has_derived { compute_hash(false) } else { complete } }
    }

    /// Derived UETRs count only if both batches have them. Version 0.1.0 and the libraries derive none.
    pub fn is_same_payment(&self, other: &Self) -> bool {
        [other.complete, other.without_derived_uetrs].contains(&self.complete)
            || self.without_derived_uetrs == other.complete
    }

    pub fn get_hash(&self) -> Hash {
        self.complete
    }
}

#[cfg(test)]
mod tests {
    use meridel_types::testing::TestConsortium;

    use super::*;

    #[test]
    fn only_whole_numbers_lose_their_zeros() {
        let cases =
            [("0009408", "9408"), ("9408.0", "9408"), ("09408,00", "9408"), ("000", "0"), ("90", "90")];
        for (batch_id, expected) in cases {
            assert_eq!(normalize_batch_id(batch_id), expected);
        }
        for batch_id in ["007-A", "1.10", "1.000", "1.", ".0", "0٣"] {
            assert_eq!(normalize_batch_id(batch_id), batch_id);
        }
    }

    #[test]
    fn derived_uetrs_never_change() {
        let transfer = &TestConsortium::new(4, 1).build_batch(0, "id", &[(1, 5)]).transfers[0];
        let text = |text: &str| Some(text.to_owned());
        let transactions = [
            OriginalTransaction { transaction_id: text("TX \"ü\""), ..OriginalTransaction::default() },
            OriginalTransaction { instruction_id: text("I"), end_to_end_id: text("E"), ..Default::default() },
        ];
        let uetrs = [
            derive_transaction_uetr(&transactions[0], Some(Date(20_000)), transfer),
            derive_transaction_uetr(&transactions[1], None, transfer),
            RowUetrs::default().derive_uetr("007", transfer),
        ];
        assert_eq!(
            uetrs.map(|uetr| uetr.unwrap().to_string()),
            [
                "8e5a7001-bcb0-824f-bc67-ddbe37ba809d",
                "1b0a8f23-a6c1-893c-8b29-7d99465e887d",
                "12826fbe-d337-8111-bc6d-fdcad84549ac"
            ]
        );
    }
}
