//! Finds the entry in which the gateway or `meridel submit` paid a batch with derived UETRs. The ledger
//! takes those UETRs as content, so it records a retry without them as a conflict.

use crate::{Batch, BatchResult, Entry, EntryBody, HistoryPage, Transfer};

const PAGE_LIMIT: u32 = 4096;

impl Entry {
    /// Returns true for a conflict that derived UETRs alone may have caused.
    pub fn is_ambiguous_conflict(&self) -> bool {
        matches!(&self.body, EntryBody::Batch { batch, result: BatchResult::Conflict }
            if batch.transfers.iter().any(|transfer| transfer.uetr.is_none()))
    }

    /// Returns true if this entry took the id of `batch`, and its content differs at most by derived UETRs.
    pub fn is_copy_with_derived_uetrs(&self, batch: &Batch) -> bool {
        let EntryBody::Batch { batch: first, result } = &self.body else { return false };
        let is_copy = |(first, transfer): (&Transfer, &Transfer)| {
            let uetr = transfer.uetr.or(first.uetr.filter(|uetr| uetr.is_derived()));
            *first == Transfer { uetr, ..transfer.clone() }
        };
        let get_shape = |batch: &Batch| (batch.debtor, batch.date, batch.atomic, batch.transfers.len());
        *result != BatchResult::Conflict
            && first.batch_id == batch.batch_id
            && get_shape(first) == get_shape(batch)
            && std::iter::zip(&first.transfers, &batch.transfers).all(is_copy)
    }
}

/// Returns the position of a copy of `batch` with derived UETRs. It reads each of the first `ledger_size`
/// entries whose time is in the batch's date window. `read_page(position, limit)` must return an entry or more.
pub async fn search_derived_copy<E, F: Future<Output = Result<HistoryPage, E>>>(
    batch: &Batch,
    ledger_size: u64,
    read_page: impl Fn(u64, u32) -> F,
) -> Result<Option<u64>, E> {
    let (window_ms, mut position) = (batch.get_window_ms(), 0);
    while position < ledger_size {
        // A page's certificate is of its entries' epoch, within which time does not decrease.
        let prefix = read_page(position, 1).await?.certificate.header.ledger;
        let mut end = prefix.size;
        if prefix.time_ms < window_ms.start {
            position = end;
        }
        while position < end {
            let middle = position.midpoint(end);
            if read_page(middle, 1).await?.entries[0].time_ms < window_ms.start {
                position = middle + 1;
            } else {
                end = middle;
            }
        }
        while position < prefix.size {
            let entries = read_page(position, PAGE_LIMIT).await?.entries;
            if let Some(index) = entries.iter().position(|entry| entry.is_copy_with_derived_uetrs(batch)) {
                return Ok(Some(position + index as u64));
            }
            let is_past_window = entries.iter().any(|entry| entry.time_ms >= window_ms.end);
            position = if is_past_window { prefix.size } else { position + entries.len() as u64 };
        }
    }
    Ok(None)
}
