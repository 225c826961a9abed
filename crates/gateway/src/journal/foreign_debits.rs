//! Counts the bank's settled batches that this journal lacks. Unless the bank also pays through a library
//! or another journal, each one shows that somebody else has its payment key.

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{Entry, Hash};

use super::{claims::has_claim, keys::Table, records::Records};
use crate::identity::compute_signed_hash;

/// The counter is in the journal, since a scan of `meridel submit` may be the one that finds such a batch.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct ForeignDebits {
    /// Earlier entries are counted, or precede the journal.
    next_position: u64,
    count: u64,
}

fn find_debits(records: Records) -> Result<Option<ForeignDebits>> {
    records.find_value(&Table::ForeignDebits.build_key(&[]))
}

/// Returns the count. In a journal that has none yet, it starts with the entry at `position`.
pub(super) fn start_counting(records: Records, position: u64) -> Result<u64> {
    if let Some(debits) = find_debits(records)? {
        return Ok(debits.count);
    }
    let debits = ForeignDebits { next_position: position, count: 0 };
    records.put_value(&Table::ForeignDebits.build_key(&[]), &debits).map(|()| 0)
}

/// The position, the batch id and the signed hash of a batch that has moved money, or has queued a transfer.
type Debit = (u64, String, Hash);

pub(super) fn list_debits(entries: &[(u64, Entry)]) -> Vec<Debit> {
    let convert = |(position, entry): &(u64, Entry)| {
        let batch = entry.as_batch().filter(|_| entry.count_outcomes().count_unrejected() > 0)?;
        Some((*position, batch.batch_id.clone(), compute_signed_hash(batch)))
    };
    entries.iter().filter_map(convert).collect()
}

/// Counts the bank's debits of a scan, which are in their order, and returns the total.
pub(super) fn count_foreign_debits(records: Records, scanned: &[Debit]) -> Result<u64> {
    let Some(stored) = find_debits(records)? else { return Ok(0) };
    let mut debits = stored;
    for (position, batch_id, signed_hash) in
        scanned.iter().filter(|(position, ..)| *position >= stored.next_position)
    {
        if !has_claim(records, batch_id, *signed_hash)? {
            tracing::warn!(position, batch_id, "another client has debited the bank");
            debits = ForeignDebits { next_position: position + 1, count: debits.count + 1 };
        }
    }
    if debits != stored {
        records.put_value(&Table::ForeignDebits.build_key(&[]), &debits)?;
    }
    Ok(debits.count)
}
