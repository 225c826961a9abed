//! Finds the entry in which the gateway or `meridel submit` paid a batch with derived UETRs. The ledger
//! takes those UETRs as content, so it records a retry without them as a conflict.

use crate::{Batch, BatchResult, Entry, EntryBody, Transfer};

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
            && first.trade == batch.trade
            && get_shape(first) == get_shape(batch)
            && std::iter::zip(&first.transfers, &batch.transfers).all(is_copy)
    }
}
