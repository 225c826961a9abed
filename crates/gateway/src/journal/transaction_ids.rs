//! Recognizes a payment that has a UETR in one message, and only its transaction id in another. To the
//! ledger those are two UETRs, so the journal notes the transaction id of each transfer that it signs.

use anyhow::Result;
use meridel_types::{Hash, Uetr};

use super::{
    checks::compute_signed_hash,
    history::{self, RETENTION_MS},
    keys::Table,
    records::Records,
};
use crate::{identity::derive_transaction_uetr, message::Payment, result::Duplicate};

/// A signed transfer that is the same payment as one of the checked message.
struct SignedCopy {
    uetr: Uetr,
    transfer_index: usize,
    batch_id: String,
    signed_hash: Hash,
}

/// Returns for each transfer with a transaction id the UETR derived from that, its UETR and its index.
fn list_identifiers(payment: &Payment) -> Vec<(Uetr, Uetr, usize)> {
    let pairs = std::iter::zip(&payment.batch.transfers, &payment.original.transactions).enumerate();
    let mut identifiers = Vec::from_iter(pairs.filter_map(|(index, (transfer, transaction))| {
        let derived = derive_transaction_uetr(transaction, payment.window.value_date, transfer)?;
        Some((derived, transfer.uetr?, index))
    }));
    identifiers.sort_unstable();
    identifiers
}

pub(super) fn record_signed_ids(records: Records, payment: &Payment) -> Result<()> {
    let (batch, signed_hash) = (&payment.batch, compute_signed_hash(&payment.batch, &payment.fingerprint));
    let build_key = |(derived, uetr, _): (Uetr, Uetr, _)| {
        Table::TransactionIds.build_key(&[&derived.0, &uetr.0, &signed_hash.0])
    };
    let keys = Vec::from_iter(list_identifiers(payment).into_iter().map(build_key));
    keys.iter().try_for_each(|key| records.put_value(key, &batch.batch_id))?;
    history::schedule_deletion(records, batch.get_window_ms().end + RETENTION_MS, &keys)
}

/// Two transfers with UETRs of their own are two payments, whatever their transaction ids.
fn list_signed_copies(records: Records, identifiers: &[(Uetr, Uetr, usize)]) -> Result<Vec<SignedCopy>> {
    let mut copies = Vec::new();
    for &(derived, own_uetr, transfer_index) in identifiers {
        let suffix: &[u8] = if own_uetr == derived { &[] } else { &derived.0 };
        for (key, batch_id) in records.list_prefix(&Table::TransactionIds.build_key(&[&derived.0, suffix]))? {
            let (_, _, uetr, signed_hash): (u8, Uetr, Uetr, Hash) = meridel_types::decode(&key)?;
            copies.extend((uetr != own_uetr).then_some(SignedCopy {
                uetr,
                transfer_index,
                batch_id,
                signed_hash,
            }));
        }
    }
    Ok(copies)
}

/// Returns the transfers that have settled, under their UETR or as a copy with another one.
pub(super) fn find_settled_copies(records: Records, payment: &Payment) -> Result<Vec<Duplicate>> {
    let (transfers, identifiers) = (payment.batch.transfers.iter().enumerate(), list_identifiers(payment));
    let own = transfers.filter_map(|(index, transfer)| Some((transfer.uetr?, index)));
    // The history shows a derived UETR, whichever journal signed it.
    let derived = identifiers
        .iter()
        .filter(|(derived, uetr, _)| derived != uetr)
        .map(|&(derived, _, index)| (derived, index));
    let signed =
        list_signed_copies(records, &identifiers)?.into_iter().map(|copy| (copy.uetr, copy.transfer_index));
    let mut duplicates = history::find_duplicates(records, own.chain(derived).chain(signed).collect())?;
    duplicates.dedup_by_key(|duplicate| duplicate.transfer_index);
    Ok(duplicates)
}

/// Returns a transfer whose copy with another UETR can still settle at `ledger_time_ms`.
pub(super) fn find_pending_copy(
    records: Records,
    payment: &Payment,
    ledger_time_ms: u64,
) -> Result<Option<Duplicate>> {
    for SignedCopy { transfer_index, batch_id, signed_hash, .. } in
        list_signed_copies(records, &list_identifiers(payment))?
    {
        if records.find_value(&Table::Signed.build_key(&[&signed_hash.0]))? >= Some(ledger_time_ms) {
            return Ok(Some(Duplicate { transfer_index, batch_id, position: None }));
        }
    }
    Ok(None)
}
