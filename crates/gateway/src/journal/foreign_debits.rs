//! Counts the bank's settled batches that this journal lacks. Unless the bank also pays through a library
//! or another journal, each one shows that somebody else has its payment key.

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::Entry;

use super::{claims::has_claim, keys::Table, records::Records};

/// It is in the journal, since a scan of `meridel submit` may be the one that finds such a batch.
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

/// Counts the bank's `entries` of a scan, which are in their order, and returns the total.
pub(super) fn count_foreign_debits(records: Records, entries: &[(u64, Entry)]) -> Result<u64> {
    let Some(stored) = find_debits(records)? else { return Ok(0) };
    let mut debits = stored;
    for (position, entry) in entries.iter().filter(|(position, _)| *position >= stored.next_position) {
        let Some(batch) = entry.as_batch().filter(|_| entry.count_settled_transfers() > 0) else { continue };
        if !has_claim(records, batch)? {
            tracing::warn!(position, batch_id = batch.batch_id, "another client has debited the bank");
            debits = ForeignDebits { next_position: position + 1, count: debits.count + 1 };
        }
    }
    if debits != stored {
        records.put_value(&Table::ForeignDebits.build_key(&[]), &debits)?;
    }
    Ok(debits.count)
}
