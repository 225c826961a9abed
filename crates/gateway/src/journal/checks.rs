//! Whether a payment may be signed, and its result if not. Only the verified history and its ledger
//! time decide that, never a local clock.

use std::{collections::HashSet, sync::Arc};

use anyhow::Result;
use meridel_iso20022::{OriginalMessage, OriginalTransaction, Reason, Rejection, generate_batch_id};
use meridel_types::{DAY_MS, Date, Entry, EntryBody, Error, LedgerCommitment};

use super::{
    Journal,
    claims::{allocate_sequence, insert_claim, is_pending, record_signature},
    history::{list_ordered_batches, record_entry},
    known::{IdClaim, KnownReader},
    records::Records,
    retention::RETENTION_MS,
};
use crate::{
    classification::{
        Classification, Duplicate, Known, KnownBatch, Status, classify_message, list_duplicates,
    },
    identity::{Identity, SimilarPolicy, compute_signed_hash, normalize_batch_id},
    message::Payment,
    result::Refusal,
};

/// Bounds how long a mistyped year occupies the gateway.
const MAX_HOLD_DAYS: u64 = 366;

/// One check of a payment, against `ledger`.
#[derive(Clone)]
pub(crate) struct Attempt {
    pub payment: Arc<Payment>,
    /// `None` for `meridel submit`.
    pub sequence: Option<u64>,
    pub ledger: LedgerCommitment,
    pub expires_at_ms: u64,
    /// Only an entry of the ledger decides a suspended payment.
    pub is_suspended: bool,
}

#[derive(Debug)]
pub(crate) enum Verdict {
    /// No later check refuses the payment while this copy can settle.
    Sign,
    Wait(Delay),
    /// The entry at `position` has ordered this payment.
    Retry {
        position: u64,
    },
    Refuse(Refusal),
}

/// Why a payment is neither signed nor refused now.
#[derive(Debug)]
pub(crate) enum Delay {
    /// Its window has not begun.
    Early(Rejection),
    /// Another message with the same payment has no result. `sequence` is that of the gateway's.
    Behind {
        cause: String,
        sequence: Option<u64>,
    },
    Withdrawn,
    /// It comes from a backup, after which it may have been withdrawn.
    Suspended,
}

impl Journal {
    /// The history must be indexed up to the ledger of `attempt`, from a fresh read. The check is queued
    /// at once, so that several share a commit.
    pub(crate) fn check_payment(
        &self,
        attempt: Attempt,
    ) -> impl Future<Output = Result<Verdict, Error>> + use<> {
        self.database.run_operation(move |records| check_payment(records, &attempt))
    }

    /// Gives a message without an id of its own the first generated id that cannot lock it out: one that
    /// is free, or under which these transfers moved money. The table then decides by their identifiers.
    pub(crate) async fn assign_batch_id(&self, mut payment: Payment) -> Result<Payment, Error> {
        let OriginalMessage { has_generated_id, transactions, .. } = &payment.original;
        let is_identified = |transaction: &OriginalTransaction| {
            transaction.uetr.is_some() || transaction.get_payment_id().is_some()
        };
        if !has_generated_id || !transactions.iter().all(is_identified) {
            return Ok(payment);
        }
        let (transfers_hash, transfer_count) = (payment.compute_content().transfers_hash, transactions.len());
        let is_used_up = move |(_, batch): &(_, KnownBatch)| {
            batch.content.transfers_hash != transfers_hash
                || matches!(batch.status, Status::Ordered { rejected_count, .. } if rejected_count == transfer_count)
        };
        let assign = move |records: Records| loop {
            let batches = list_ordered_batches(records, &payment.batch.batch_id)?;
            if batches.is_empty() || !batches.iter().all(is_used_up) {
                return Ok(payment);
            }
            payment.batch.batch_id = generate_batch_id(&payment.batch.batch_id);
            payment.original.message_id = payment.batch.batch_id.clone();
        };
        self.database.run_operation(assign).await
    }

    /// Returns the position of a copy in the index of which every transfer settled.
    pub(crate) async fn find_settled_copy(&self, message: Identity) -> Result<Option<u64>, Error> {
        let find = move |records: Records| {
            let known = Known {
                batches: KnownReader::new(records, None).read_batches(&message)?,
                ..Known::default()
            };
            Ok(match classify_message(&message, &known) {
                Classification::Retry(batch) => match batch.status {
                    Status::Ordered { position, rejected_count: 0 } => Some(position),
                    _ => None,
                },
                _ => None,
            })
        };
        self.database.run_operation(find).await
    }

    pub(crate) async fn list_duplicates(&self, message: Identity) -> Result<Vec<Duplicate>, Error> {
        let list = move |records: Records| {
            Ok(list_duplicates(&message, &KnownReader::new(records, None).read_known(&message, true)?))
        };
        self.database.run_operation(list).await
    }

    /// Returns the table's answer to a message that will not be signed, unless it is a new payment.
    /// `entries` are added to the index first, in the same operation, since pruning would delete them again.
    pub(crate) async fn find_earlier_use(
        &self,
        message: Identity,
        ledger_time_ms: Option<u64>,
        entries: Vec<(u64, Entry)>,
    ) -> Result<Option<Verdict>, Error> {
        let find = move |records: Records| {
            entries.iter().try_for_each(|(position, entry)| record_entry(records, *position, entry))?;
            let mut reader = KnownReader::new(records, ledger_time_ms);
            reader.own_sequences =
                reader.list_open_copies(&message)?.iter().map(|copy| copy.sequence).collect();
            let verdict =
                convert_classification(classify_message(&message, &reader.read_known(&message, true)?));
            Ok(verdict.filter(|verdict| !matches!(verdict, Verdict::Wait(_))))
        };
        self.database.run_operation(find).await
    }

    /// Returns the related entries in the date window of a payment that is older than the index. That takes long.
    pub(crate) async fn search_date_window(
        &self,
        payment: &Payment,
        ledger: LedgerCommitment,
    ) -> Result<Vec<(u64, Entry)>> {
        let window_ms = payment.batch.get_window_ms();
        if window_ms.start + RETENTION_MS >= ledger.time_ms {
            return Ok(Vec::new());
        }
        let start = self.client.find_position_by_time(window_ms.start, ledger.size).await?;
        let end = self.client.find_position_by_time(window_ms.end, ledger.size).await?;
        let Identity { batch_id, placeholder_id, transfers, .. } = payment.compute_identity();
        let derived =
            transfers.iter().filter_map(|(_, derived)| *derived).flat_map(|derived| derived.to_array());
        let uetrs: HashSet<_> = transfers.iter().filter_map(|(key, _)| key.uetr).chain(derived).collect();
        let is_related = |(_, entry): &(u64, Entry)| {
            let EntryBody::Batch { batch, .. } = &entry.body else { return false };
            normalize_batch_id(&batch.batch_id) == normalize_batch_id(&batch_id)
                || placeholder_id.as_ref() == Some(&batch.batch_id)
                || batch
                    .transfers
                    .iter()
                    .any(|transfer| transfer.uetr.is_some_and(|uetr| uetrs.contains(&uetr)))
        };
        let (mut reader, mut related) = (self.client.read_history(start, ledger).with_end(end), Vec::new());
        while let Some(entries) = self.read_own_entries(&mut reader).await? {
            related.extend(entries.into_iter().filter(is_related));
        }
        Ok(related)
    }
}

fn wait_behind(cause: String, status: Status) -> Verdict {
    let sequence = if let Status::Open { sequence, .. } = status { sequence } else { None };
    Verdict::Wait(Delay::Behind { cause, sequence })
}

/// Returns `None` for a new payment.
fn convert_classification(classification: Classification) -> Option<Verdict> {
    Some(match classification {
        Classification::Retry(batch) => match batch.status {
            Status::Ordered { position, .. } => Verdict::Retry { position },
            status => wait_behind(format!("batch {:?} {status}", batch.batch_id), status),
        },
        Classification::Conflict(batch) => Verdict::Refuse(Refusal::from_conflict(batch)),
        Classification::Duplicates(duplicates) => Verdict::Refuse(Refusal::from_duplicates(duplicates)),
        Classification::Behind(duplicate, status) => wait_behind(duplicate.to_string(), status),
        Classification::New => return None,
    })
}

fn check_payment(records: Records, attempt: &Attempt) -> Result<Verdict> {
    let &Attempt { ref payment, sequence, ledger, expires_at_ms, is_suspended } = attempt;
    let ledger_time_ms = ledger.time_ms;
    if let Some(sequence) = sequence
        && !is_pending(records, sequence)?
    {
        return Ok(Verdict::Wait(Delay::Withdrawn));
    }
    let (mut message, signed_hash) = (payment.compute_identity(), compute_signed_hash(&payment.batch));
    let mut reader = KnownReader::new(records, Some(ledger_time_ms));
    // The ledger orders only one of the copies that spell the id alike, so they share their claim.
    let mut copies = reader.list_open_copies(&message)?;
    copies.retain(|copy| copy.claim.batch_id == message.batch_id);
    let accepted =
        copies.iter().find(|copy| matches!(copy.status, Some(Status::Open { sequence: Some(_), .. })));
    reader.end_sequence = sequence.or(accepted.map(|copy| copy.sequence)).unwrap_or(u64::MAX);
    reader.own_sequences = copies.iter().map(|copy| copy.sequence).chain(sequence).collect();
    let mut may_settle = reader.may_settle(signed_hash)?;
    for IdClaim { claim, .. } in &copies {
        may_settle |= reader.may_settle(claim.signed_hash)?;
        if claim.similar_policy == SimilarPolicy::Allow {
            message.similar_policy = SimilarPolicy::Allow;
        }
    }
    let known = reader.read_known(&message, true)?;
    let classification = classify_message(&message, &known);
    // A copy at a node can still settle, so only the ledger can reject the payment, unless it has the id.
    let is_decided = match classification {
        Classification::Retry(batch) => matches!(batch.status, Status::Ordered { .. }),
        Classification::Conflict(batch) => {
            matches!(batch.status, Status::Ordered { .. }) && batch.batch_id == message.batch_id
        }
        _ => false,
    };
    if is_suspended && !is_decided {
        return Ok(Verdict::Wait(Delay::Suspended));
    }
    let verdict = convert_classification(classification).filter(|_| is_decided || !may_settle);
    let verdict = verdict.unwrap_or_else(|| check_times(payment, ledger_time_ms, may_settle));
    match (&verdict, accepted.filter(|_| sequence.is_none()).and_then(|copy| copy.status)) {
        (Verdict::Sign, _) => {
            if sequence.is_none() && copies.iter().all(|copy| copy.claim.signed_hash != signed_hash) {
                insert_claim(records, payment, &message, allocate_sequence(records)?)?;
            }
            // The history check in the batch ends with the day.
            let end_of_day_ms = Date::from_unix_ms(ledger_time_ms).get_start_ms() + DAY_MS - 1;
            record_signature(records, payment, expires_at_ms.min(end_of_day_ms))?;
        }
        (Verdict::Wait(_) | Verdict::Refuse(_), Some(status)) if !is_decided => {
            return Ok(wait_behind(format!("batch {:?} {status} in the gateway", message.batch_id), status));
        }
        _ => {}
    }
    Ok(verdict)
}

fn check_times(payment: &Payment, ledger_time_ms: u64, may_settle: bool) -> Verdict {
    let Payment { batch, window, .. } = payment;
    let refuse = |rejection| Verdict::Refuse(Refusal::from_rejection(rejection));
    match window.check_time(ledger_time_ms) {
        Err(rejection) if window.get_earliest_ms() > ledger_time_ms + MAX_HOLD_DAYS * DAY_MS => {
            refuse(rejection.reason.with(format!("{rejection}, over {MAX_HOLD_DAYS} days earlier")))
        }
        Err(rejection) if window.get_earliest_ms() > ledger_time_ms => Verdict::Wait(Delay::Early(rejection)),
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
