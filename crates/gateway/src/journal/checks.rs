//! Whether a payment may be signed, and its result if not. Only the verified history and its ledger
//! time decide that, never a local clock.

use std::{collections::HashSet, sync::Arc, time::Duration};

use anyhow::{Result, bail};
use meridel_iso20022::{OriginalMessage, PaymentStatus, Reason, Rejection, StatusReport};
use meridel_types::{Batch, DAY_MS, Date, Entry, EntryBody, Error, Hash, LedgerCommitment, Receipt};

use super::{
    Journal,
    history::{self, OrderedBatch, RETENTION_MS},
    keys::Table,
    records::Records,
    transaction_ids::{find_pending_copy, find_settled_copies, record_signed_ids},
};
use crate::{
    identity::{Fingerprint, derive_transaction_uetr, normalize_batch_id},
    message::Payment,
    result::{Duplicate, PaymentResult, Refusal, is_conflict, list_settled_transfers, mark_duplicates},
};

/// Bounds how long a mistyped year occupies the gateway.
const MAX_HOLD_DAYS: u64 = 366;
/// The wait for the history before an unreadable message is refused.
const REJECTION_SCAN_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub enum Verdict {
    /// No later check refuses the payment while a copy with the given expiry can settle.
    Sign,
    /// The payment's window has not begun.
    Hold(Rejection),
    /// Pass it to [`Journal::resolve_finding`].
    Stop(Finding),
}

#[derive(Debug)]
pub enum Finding {
    /// The entry at `position` has ordered this payment.
    Retry {
        position: u64,
    },
    /// The entry at `position` took the id. Before `reserved_until_ms`, the ledger too records a conflict.
    Conflict {
        position: u64,
        reserved_until_ms: u64,
        /// Only the date differs.
        is_copy: bool,
    },
    Duplicates(Vec<Duplicate>),
    /// The ledger would settle both copies, so the payment has no result until the other has one.
    PendingCopy(Duplicate),
    Refusal(Rejection),
}

impl Finding {
    /// Whether an entry holds the same transfers under the same id.
    fn is_copy(&self) -> bool {
        matches!(self, Self::Retry { .. } | Self::Conflict { is_copy: true, .. })
    }
}

impl Journal {
    /// Checks a payment that expires at `expires_at_ms`. The history must be indexed up to a fresh
    /// read with `ledger_time_ms`. The check is queued at once, so that several share a commit.
    pub fn check_payment(
        &self,
        payment: &Arc<Payment>,
        ledger_time_ms: u64,
        expires_at_ms: u64,
    ) -> impl Future<Output = Result<Verdict, Error>> + use<> {
        let payment = Arc::clone(payment);
        self.database
            .run_operation(move |records| check_payment(records, &payment, ledger_time_ms, expires_at_ms))
    }

    /// Returns the receipt of a payment that the index already holds, if every transfer settled. That
    /// needs no quorum, since no later entry can change its report.
    pub async fn find_complete_receipt(&self, payment: &Arc<Payment>) -> Result<Option<Receipt>> {
        let (payment, transfer_count) = (Arc::clone(payment), payment.batch.transfers.len());
        let find = move |records: Records| find_id_use(records, &payment);
        let Some(Finding::Retry { position }) = self.database.run_operation(find).await? else {
            return Ok(None);
        };
        let receipt = self.client.get_receipt(position).await?;
        Ok((list_settled_transfers(&receipt.entry).count() == transfer_count).then_some(receipt))
    }

    /// `ledger` is that of the check. It takes long if the payment is older than the index.
    pub async fn resolve_finding(
        &self,
        payment: &Arc<Payment>,
        mut finding: Finding,
        ledger: LedgerCommitment,
    ) -> Result<PaymentResult> {
        let is_indexed = payment.batch.get_window_ms().start + RETENTION_MS >= ledger.time_ms;
        if !is_indexed && !matches!(finding, Finding::Retry { .. }) {
            finding = self.search_date_window(payment, ledger).await?.unwrap_or(finding);
        }
        Ok(PaymentResult::Refused(match finding {
            Finding::Retry { position } => {
                return Ok(PaymentResult::Ordered(self.client.get_receipt(position).await?));
            }
            Finding::Conflict { position, .. } => {
                refuse_conflict(&payment.batch, &self.client.get_receipt(position).await?)
            }
            Finding::Duplicates(duplicates) => Refusal::from_duplicates(&payment.batch, duplicates),
            Finding::PendingCopy(copy) => bail!("transfer {} {copy}", copy.transfer_index + 1),
            Finding::Refusal(rejection) => Refusal::from_rejection(rejection),
        }))
    }

    /// Looks for an earlier use in the entries of the payment's date window.
    async fn search_date_window(
        &self,
        payment: &Arc<Payment>,
        ledger: LedgerCommitment,
    ) -> Result<Option<Finding>> {
        let (batch, window_ms) = (&payment.batch, payment.batch.get_window_ms());
        let start = self.client.find_position_by_time(window_ms.start, ledger.size).await?;
        let end = self.client.find_position_by_time(window_ms.end, ledger.size).await?;
        let uetrs: HashSet<_> = batch.transfers.iter().filter_map(|transfer| transfer.uetr).collect();
        let is_related = |(_, entry): &(u64, Entry)| {
            matches!(&entry.body, EntryBody::Batch { batch: other, .. }
                if normalize_batch_id(&other.batch_id) == normalize_batch_id(&batch.batch_id)
 || payment.original.placeholder_id.as_ref() == Some(&other.batch_id)
                    || other.transfers.iter().any(|transfer| transfer.uetr.is_some_and(|uetr| uetrs.contains(&uetr))))
        };
        let (mut reader, mut related) = (self.client.read_history(start, ledger).with_end(end), Vec::new());
        while let Some(entries) = self.read_own_entries(&mut reader).await? {
            related.extend(entries.into_iter().filter(is_related));
        }
        // One operation, since pruning would delete these entries again.
        let payment = Arc::clone(payment);
        let find = move |records: Records| {
            related
                .iter()
                .try_for_each(|(position, entry)| history::record_entry(records, *position, entry))?;
            find_earlier_use(records, &payment)
        };
        Ok(self.database.run_operation(find).await?)
    }

    /// Returns the result that a receipt gives, or `None` if the payment must be checked again: a
    /// conflict may be with an earlier copy that has another date.
    pub async fn resolve_receipt(&self, receipt: Receipt) -> Result<Option<PaymentResult>> {
        let EntryBody::Batch { batch, .. } = &receipt.entry.body else { return Ok(None) };
        // Another batch may have paid a rejected transfer since the check.
        if list_settled_transfers(&receipt.entry).count() < batch.transfers.len() {
            self.index_history(receipt.certificate.header.ledger).await?;
        }
        Ok((!is_conflict(&receipt.entry)).then_some(PaymentResult::Ordered(receipt)))
    }

    /// Returns the status of each transfer. A rejected one that another batch has paid, even later,
    /// is marked as a duplicate. `payment` is `None` for a message that gave no batch.
    pub async fn build_report(
        &self,
        original: &OriginalMessage,
        payment: Option<&Arc<Payment>>,
        result: &PaymentResult,
    ) -> Result<StatusReport, Error> {
        let mut report = result.build_report(original.clone());
        let is_rejected = |index: usize| matches!(report.statuses[index], PaymentStatus::Rejected { .. });
        if !(0..report.statuses.len()).any(is_rejected) {
            return Ok(report);
        }
        let transactions = original.transactions.iter().enumerate();
        let uetrs =
            transactions.filter_map(|(index, transaction)| Some((transaction.uetr?, index))).collect();
        let payment = payment.cloned();
        let find = move |records: Records| match payment {
            Some(payment) => find_settled_copies(records, &payment),
            None => history::find_duplicates(records, uetrs),
        };
        let mut duplicates = self.database.run_operation(find).await?;
        duplicates.retain(|duplicate| is_rejected(duplicate.transfer_index));
        mark_duplicates(&mut report, &duplicates);
        Ok(report)
    }

    /// Returns the answer to a message that the parser refused. Its payments may have settled before,
    /// in a valid form or under a version that accepted it.
    pub async fn resolve_rejection(&self, mut rejection: Rejection) -> Result<(PaymentResult, StatusReport)> {
        let file = rejection.file.take();
        if let Some(payment) =
            file.and_then(|file| Payment::from_file(&self.client, &file).ok()).map(Arc::new)
        {
            let (ledger, candidate) = (self.scan_history().await?, Arc::clone(&payment));
            let finding =
                self.database.run_operation(move |records| find_id_use(records, &candidate)).await?;
            let finding = finding.filter(Finding::is_copy);
            let result = self
                .resolve_finding(&payment, finding.unwrap_or(Finding::Refusal(rejection)), ledger)
                .await?;
            let report = self.build_report(&payment.original, Some(&payment), &result).await?;
            return Ok((result, report));
        }
        let original = StatusReport::from_rejection(&rejection).original;
        if original.transactions.iter().any(|transaction| transaction.uetr.is_some()) {
            // No version has accepted these bytes, so they are refused also while no node answers.
            let _ = tokio::time::timeout(REJECTION_SCAN_TIMEOUT, self.scan_history()).await;
        }
        let result = PaymentResult::Refused(Refusal::from_rejection(rejection));
        let report = self.build_report(&original, None, &result).await?;
        Ok((result, report))
    }
}

/// `receipt` is that of the batch that took the id.
pub(super) fn refuse_conflict(batch: &Batch, receipt: &Receipt) -> Refusal {
    let other_id = match &receipt.entry.body {
        EntryBody::Batch { batch: other, .. } => &other.batch_id,
        _ => &batch.batch_id,
    };
    let settled = list_settled_transfers(&receipt.entry).map(|(_, transfer)| transfer);
    Refusal::from_conflict(batch, other_id, Some(receipt.position), settled)
}

pub(super) fn compute_signed_hash(batch: &Batch, fingerprint: &Fingerprint) -> Hash {
    Hash::digest_value("meridel/signed-batch/1", &(&batch.batch_id, batch.date, fingerprint.get_hash()))
}

pub(super) fn build_signed_key(batch: &Batch, fingerprint: &Fingerprint) -> Vec<u8> {
    Table::Signed.build_key(&[&compute_signed_hash(batch, fingerprint).0])
}

/// Notes that a copy of the payment may be at a node until `expires_at_ms`.
pub(super) fn record_signature(records: Records, payment: &Payment, expires_at_ms: u64) -> Result<()> {
    let (key, end_ms) =
        (build_signed_key(&payment.batch, &payment.fingerprint), payment.batch.get_window_ms().end);
    let (stored_ms, last_ms) = (records.find_value::<u64>(&key)?, expires_at_ms.min(end_ms - 1));
    if stored_ms < Some(last_ms) {
        records.put_value(&key, &last_ms)?;
        history::schedule_deletion(records, end_ms, &[key])?;
        record_signed_ids(records, payment)?;
    }
    Ok(())
}

/// Indexes the transaction ids that the entry of a payment does not hold as UETRs: those of a batch
/// that version 0.1.0 built. Its journal has no value date, so both candidates count.
pub(super) fn record_transaction_ids(records: Records, payment: &Payment, receipt: &Receipt) -> Result<()> {
    let Receipt { position, entry, .. } = receipt;
    let transfers = list_settled_transfers(entry).filter(|(_, transfer)| transfer.uetr.is_none());
    let uetrs = transfers.flat_map(|(index, transfer)| {
        let dates: [Option<Date>; 2] = [payment.window.value_date, Some(payment.batch.date)];
        dates.map(|date| derive_transaction_uetr(payment.original.transactions.get(index)?, date, transfer))
    });
    let keys = history::record_uetrs(records, *position, uetrs.flatten())?;
    history::schedule_deletion(records, entry.time_ms + RETENTION_MS, &keys)
}

fn find_id_use(records: Records, payment: &Payment) -> Result<Option<Finding>> {
    let batch = &payment.batch;
    let ordered = history::list_ordered_batches(records, &batch.batch_id)?;
    // Several batches have the id only if another client, or version 0.1.0, used it again.
    let copies = ordered.iter().filter(|other| other.fingerprint.is_same_payment(&payment.fingerprint));
    let rank_copy = |copy: &&OrderedBatch| {
        let has_same_date = copy.window_end_ms == batch.get_window_ms().end;
        (copy.has_settled_transfer, has_same_date, copy.batch_id == batch.batch_id)
    };
    let build_conflict = |other: &OrderedBatch, is_copy| {
        let reserved_until_ms = if other.batch_id == batch.batch_id { other.window_end_ms } else { 0 };
        Finding::Conflict { position: other.position, reserved_until_ms, is_copy }
    };
    Ok(match copies.max_by_key(rank_copy) {
        Some(copy) if payment.matches_date(copy.window_end_ms) => {
            Some(Finding::Retry { position: copy.position })
        }
        Some(copy) => Some(build_conflict(copy, true)),
        None => find_placeholder_copy(records, payment)?
            .or(ordered.last().map(|other| build_conflict(other, false))),
    })
}

/// Finds a copy that version 0.1.0 ordered under the message's placeholder `MsgId`. With another date,
/// equal transfers may be a repetition or a new payment, so they are neither paid nor confirmed.
fn find_placeholder_copy(records: Records, payment: &Payment) -> Result<Option<Finding>> {
    let Some(placeholder_id) = &payment.original.placeholder_id else { return Ok(None) };
    let mut copies = history::list_ordered_batches(records, placeholder_id)?;
    copies.retain(|copy| copy.has_settled_transfer && copy.fingerprint.is_same_payment(&payment.fingerprint));
    let retry = copies.iter().find(|copy| copy.window_end_ms == payment.batch.get_window_ms().end);
    let conflict = copies.last().map(|copy| Finding::Conflict {
        position: copy.position,
        reserved_until_ms: 0,
        is_copy: true,
    });
    Ok(retry.map(|copy| Finding::Retry { position: copy.position }).or(conflict))
}

fn find_earlier_use(records: Records, payment: &Payment) -> Result<Option<Finding>> {
    if let Some(finding) = find_id_use(records, payment)? {
        return Ok(Some(finding));
    }
    let duplicates = find_settled_copies(records, payment)?;
    Ok((!duplicates.is_empty()).then_some(Finding::Duplicates(duplicates)))
}

fn check_payment(
    records: Records,
    payment: &Payment,
    ledger_time_ms: u64,
    expires_at_ms: u64,
) -> Result<Verdict> {
    let signed_until_ms = records.find_value(&build_signed_key(&payment.batch, &payment.fingerprint))?;
    // A copy at a node can still settle, so only the ledger can reject the payment.
    let may_settle = signed_until_ms >= Some(ledger_time_ms);
    let verdict = match find_earlier_use(records, payment)? {
        Some(finding) if finding.is_copy() || !may_settle => Verdict::Stop(finding),
        _ => check_times(payment, ledger_time_ms, may_settle),
    };
    if matches!(verdict, Verdict::Sign) {
        if !may_settle && let Some(copy) = find_pending_copy(records, payment, ledger_time_ms)? {
            return Ok(Verdict::Stop(Finding::PendingCopy(copy)));
        }
        record_signature(records, payment, expires_at_ms)?;
    }
    Ok(verdict)
}

fn check_times(payment: &Payment, ledger_time_ms: u64, may_settle: bool) -> Verdict {
    let Payment { batch, window, .. } = payment;
    let refuse = |rejection| Verdict::Stop(Finding::Refusal(rejection));
    match window.check_time(ledger_time_ms) {
        Err(rejection) if window.get_earliest_ms() > ledger_time_ms + MAX_HOLD_DAYS * DAY_MS => {
            refuse(rejection.reason.with(format!("{rejection}, over {MAX_HOLD_DAYS} days earlier")))
        }
        Err(rejection) if window.get_earliest_ms() > ledger_time_ms => Verdict::Hold(rejection),
        // The copy was signed for another statement of the times. It decides within its own expiry.
        Err(_) if may_settle => Verdict::Sign,
        Err(rejection) => refuse(rejection),
        Ok(()) if batch.get_window_ms().contains(&ledger_time_ms) => Verdict::Sign,
        Ok(()) => refuse(Reason::Expired.with(format!(
            "the date is {}, expected a date from five days before to one day after the ledger's date {}",
            batch.date,
            Date::from_unix_ms(ledger_time_ms)
        ))),
    }
}
