//! The result of a payment, and the status of each of its transfers.

use meridel_iso20022::{OriginalMessage, PaymentStatus, Reason, Rejection, StatusReport};
use meridel_types::{BatchResult, BatchStatus, Entry, EntryBody, OutcomeCounts, Receipt};
use serde::{Deserialize, Serialize};

use crate::classification::{Duplicate, KnownBatch, Status};

#[derive(Clone, Debug)]
pub enum PaymentResult {
    /// The receipt may be that of an earlier copy, with another date or spelling of the id. The result is final
    /// unless a transfer waits, and [`crate::driver::Driver::build_report`] adds the resolutions that the journal has.
    Ordered(BatchStatus),
    Refused(Refusal),
}

/// Why no transfer of a message was paid through it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refusal {
    pub reason: Reason,
    pub message: String,
    duplicates: Vec<Duplicate>,
    /// Whether ledger time had ended the date window, which a reset can reopen for a library's copy.
    #[serde(default)]
    pub(crate) is_past_date_window: bool,
    /// For DU01: the id as the ledger has it, and the time until which it does.
    #[serde(skip)]
    pub(crate) reserved_id: Option<(String, u64)>,
}

/// Returns the reason of a whole message. It is AM05 only if every duplicate has settled.
fn select_reason(reasons: impl Iterator<Item = Reason>) -> Reason {
    let rank_reason =
        |reason: &Reason| (*reason != Reason::DuplicateTransfer, *reason != Reason::PossibleDuplicate);
    reasons.max_by_key(rank_reason).unwrap_or(Reason::RepeatedIdentifier)
}

impl Refusal {
    pub fn from_rejection(Rejection { reason, message, .. }: Rejection) -> Self {
        Self { reason, message, duplicates: Vec::new(), is_past_date_window: false, reserved_id: None }
    }

    pub(crate) fn from_withdrawal() -> Self {
        Self::from_rejection(Reason::Withdrawn.with("the payment was withdrawn before it was sent"))
    }

    pub(crate) fn from_duplicates(duplicates: Vec<Duplicate>) -> Self {
        let reason = select_reason(duplicates.iter().map(|duplicate| duplicate.reason));
        let first = duplicates.iter().find(|duplicate| duplicate.reason == reason);
        let mut message = first.map_or(String::new(), |first| format!("{first}; "));
        message += &format!("this message pays nothing, because of {} such transfers", duplicates.len());
        if reason == Reason::PossibleDuplicate {
            message += "; if they are new payments, send it again with --allow-similar or allow_similar=true";
        }
        Self { duplicates, ..Self::from_rejection(reason.with(message)) }
    }

    pub(crate) fn from_conflict(KnownBatch { batch_id, content, status }: &KnownBatch) -> Self {
        let message = format!("batch id {batch_id:?} was already used for other content, which {status}");
        let reserved_id =
            matches!(status, Status::Ordered { .. }).then(|| (batch_id.clone(), content.window_end_ms));
        Self { reserved_id, ..Self::from_rejection(Reason::DuplicateMessage.with(message)) }
    }

    pub(crate) fn add_cause(self, rejection: &Rejection) -> Self {
        Self { message: format!("{}; it is also invalid: {rejection}", self.message), ..self }
    }

    pub fn to_rejection(&self) -> Rejection {
        self.reason.with(&self.message)
    }
}

impl PaymentResult {
    pub(crate) fn get_receipt(&self) -> Option<&Receipt> {
        if let Self::Ordered(status) = self { Some(&status.receipt) } else { None }
    }

    pub(crate) fn count_outcomes(&self) -> OutcomeCounts {
        if let Self::Ordered(status) = self { status.count_outcomes() } else { OutcomeCounts::default() }
    }

    /// Whether its entry has queued a transfer, which may have ended since.
    pub(crate) fn has_queued_transfer(&self) -> bool {
        self.get_receipt().is_some_and(|receipt| receipt.entry.count_queued_transfers() > 0)
    }

    /// Returns the `status` of the report on a payment of `transfer_count` transfers.
    pub(crate) fn get_status_name(&self, transfer_count: usize) -> &'static str {
        let OutcomeCounts { settled_count, waiting_count, .. } = self.count_outcomes();
        format_status(settled_count, waiting_count, transfer_count)
    }

    /// Whether the payment has used up its batch id.
    pub(crate) fn holds_batch_id(&self) -> bool {
        self.get_receipt().is_some_and(|receipt| !is_conflict(&receipt.entry))
    }

    /// Whether it is an entry of which no transfer has settled or waits.
    pub(crate) fn is_wholly_rejected(&self) -> bool {
        matches!(self, Self::Ordered(status) if status.count_outcomes().count_unrejected() == 0)
    }

    pub(crate) fn has_rejected_transfer(&self) -> bool {
        let unrejected_count = self.count_outcomes().count_unrejected();
        let batch = self.get_receipt().map(|receipt| receipt.entry.as_batch());
        batch.is_none_or(|batch| batch.is_some_and(|batch| unrejected_count < batch.transfers.len()))
    }

    /// `current_duplicates` are the table's matches now. They can only show that a rejected transfer has
    /// settled through another message, or name the payment that has its UETR.
    pub(crate) fn build_report(
        &self,
        original: OriginalMessage,
        current_duplicates: &[Duplicate],
    ) -> StatusReport {
        let (mut report, duplicates) = match self {
            Self::Ordered(status) => (StatusReport::from_status(original, status), &[][..]),
            Self::Refused(refusal) => {
                let rejection = Rejection { original: Some(Box::new(original)), ..refusal.to_rejection() };
                (StatusReport::from_rejection(&rejection), &refusal.duplicates[..])
            }
        };
        if matches!(
            report.group_status,
            Some(PaymentStatus::Rejected { reason: Reason::DuplicateMessage, .. })
        ) {
            return report;
        }
        if !duplicates.is_empty() {
            let detail = "not submitted, because another transfer is a duplicate".into();
            report.statuses.fill(PaymentStatus::Rejected { reason: Reason::Other, detail });
        }
        let stored = duplicates.iter().map(|duplicate| (duplicate, true));
        for (duplicate, is_stored) in
            stored.chain(current_duplicates.iter().map(|duplicate| (duplicate, false)))
        {
            let Some(PaymentStatus::Rejected { reason, detail }) =
                report.statuses.get_mut(duplicate.transfer_index)
            else {
                continue;
            };
            if is_stored || [Reason::DuplicateTransfer, *reason].contains(&duplicate.reason) {
                (*reason, *detail) = (duplicate.reason, duplicate.detail.clone());
            }
        }
        let get_reason = |duplicate: &Duplicate| match report.statuses.get(duplicate.transfer_index) {
            Some(PaymentStatus::Rejected { reason, .. }) => Some(*reason),
            _ => None,
        };
        let group_reason = select_reason(duplicates.iter().filter_map(get_reason));
        if let (Some(PaymentStatus::Rejected { reason, .. }), [_, ..]) =
            (&mut report.group_status, duplicates)
        {
            *reason = group_reason;
        }
        report
    }
}

pub(crate) fn format_status(
    settled_count: usize,
    waiting_count: usize,
    transfer_count: usize,
) -> &'static str {
    match settled_count {
        _ if waiting_count > 0 => "pending",
        0 => "rejected",
        _ if settled_count < transfer_count => "partially_settled",
        _ => "settled",
    }
}

pub(crate) fn is_conflict(entry: &Entry) -> bool {
    matches!(entry.body, EntryBody::Batch { result: BatchResult::Conflict, .. })
}
