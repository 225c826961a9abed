//! The final result of a payment, and the status of each of its transfers.

use std::{collections::HashMap, fmt};

use meridel_iso20022::{OriginalMessage, PaymentStatus, Reason, Rejection, StatusReport};
use meridel_types::{Batch, BatchResult, Entry, EntryBody, Outcome, Receipt, Transfer, Uetr};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug)]
pub enum PaymentResult {
    /// The receipt may be that of an earlier copy, with another date or spelling of the id.
    Ordered(Receipt),
    Refused(Refusal),
}

/// Why no transfer of a message was paid through it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refusal {
    pub reason: Reason,
    pub message: String,
    pub duplicates: Vec<Duplicate>,
}

/// A transfer that another batch has paid, or may still pay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Duplicate {
    pub transfer_index: usize,
    pub batch_id: String,
    /// `None` while that batch is pending.
    pub position: Option<u64>,
}

impl fmt::Display for Duplicate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { batch_id, position, .. } = self;
        match position {
            Some(position) => write!(formatter, "settled at position {position}, in batch {batch_id:?}"),
            None => write!(formatter, "is pending in batch {batch_id:?}"),
        }
    }
}

/// Returns the transfers that the entry settled, with their indexes.
pub(crate) fn list_settled_transfers(entry: &Entry) -> impl Iterator<Item = (usize, &Transfer)> {
    let (transfers, outcomes) = match &entry.body {
        EntryBody::Batch { batch, result: BatchResult::Executed(outcomes) } => {
            (&batch.transfers[..], &outcomes[..])
        }
        _ => (&[][..], &[][..]),
    };
    transfers.iter().enumerate().filter(|(index, _)| outcomes.get(*index) == Some(&Outcome::Settled))
}

impl Refusal {
    pub fn from_rejection(Rejection { reason, message, .. }: Rejection) -> Self {
        Self { reason, message, duplicates: Vec::new() }
    }

    pub(crate) fn from_duplicates(batch: &Batch, duplicates: Vec<Duplicate>) -> Self {
        let describe = |first: &Duplicate| format!(": transfer {} {first}", first.transfer_index + 1);
        let message = format!(
            "{} of {} transfers are duplicates, so none was submitted{}",
            duplicates.len(),
            batch.transfers.len(),
            duplicates.first().map_or(String::new(), describe)
        );
        Self { reason: Reason::DuplicateTransfer, message, duplicates }
    }

    /// Refuses `batch` because of the batch `other_id`, which has the same id. `others` are the transfers
    /// that it settled at `position`, or all of its transfers while it is pending.
    pub(crate) fn from_conflict<'a>(
        batch: &Batch,
        other_id: &str,
        position: Option<u64>,
        others: impl Iterator<Item = &'a Transfer>,
    ) -> Self {
        let get_key = |transfer: &Transfer| {
            (transfer.creditor, transfer.currency, transfer.amount, transfer.reference.clone())
        };
        let mut candidates = HashMap::<_, Vec<Option<Uetr>>>::new();
        others.for_each(|other| candidates.entry(get_key(other)).or_default().push(other.uetr));
        let find_duplicate = |(transfer_index, transfer): (usize, &Transfer)| {
            let uetrs = candidates.get_mut(&get_key(transfer))?;
            let is_same =
                |uetr: &Option<Uetr>| uetr.zip(transfer.uetr).is_none_or(|(left, right)| left == right);
            uetrs.swap_remove(uetrs.iter().position(is_same)?);
            Some(Duplicate { transfer_index, batch_id: other_id.into(), position })
        };
        Self {
            reason: Reason::DuplicateMessage,
            message: format!("batch id {other_id:?} was already used with another date or other transfers"),
            duplicates: batch.transfers.iter().enumerate().filter_map(find_duplicate).collect(),
        }
    }

    pub fn to_rejection(&self) -> Rejection {
        self.reason.with(&self.message)
    }
}

impl PaymentResult {
    pub(crate) fn get_receipt(&self) -> Option<&Receipt> {
        if let Self::Ordered(receipt) = self { Some(receipt) } else { None }
    }

    /// Whether the payment has used up its batch id.
    pub(crate) fn holds_batch_id(&self) -> bool {
        self.get_receipt().is_some_and(|receipt| !is_conflict(&receipt.entry))
    }

    pub(crate) fn build_report(&self, original: OriginalMessage) -> StatusReport {
        let refusal = match self {
            Self::Ordered(receipt) => {
                return StatusReport::from_entry(original, receipt.position, &receipt.entry);
            }
            Self::Refused(refusal) => refusal,
        };
        let original = Some(Box::new(original));
        let mut report = StatusReport::from_rejection(&Rejection { original, ..refusal.to_rejection() });
        if refusal.reason == Reason::DuplicateTransfer {
            let detail = "not submitted, because another transfer is a duplicate".into();
            report.statuses.fill(PaymentStatus::Rejected { reason: Reason::Other, detail });
        }
        mark_duplicates(&mut report, &refusal.duplicates);
        report
    }
}

pub(crate) fn is_conflict(entry: &Entry) -> bool {
    matches!(entry.body, EntryBody::Batch { result: BatchResult::Conflict, .. })
}

/// A sender takes AM05 for "paid", and any other rejection for "not paid".
pub(crate) fn mark_duplicates(report: &mut StatusReport, duplicates: &[Duplicate]) {
    for duplicate in duplicates {
        let detail = format!("the payment {duplicate}");
        report.statuses[duplicate.transfer_index] = match duplicate.position {
            Some(_) => PaymentStatus::Rejected { reason: Reason::DuplicateTransfer, detail },
            None => PaymentStatus::Pending { detail },
        };
    }
}
