//! Whether a payment may be signed, and its result if not. Only the verified history and its ledger
//! time decide that. A local clock can only postpone a refusal.

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
};

use anyhow::Result;
use meridel_client::compute_confirmed_time_ms;
use meridel_iso20022::{OriginalMessage, OriginalTransaction, Reason, Rejection, generate_batch_id};
use meridel_types::{DAY_MS, Date, Entry, EntryBody, Error, Hash, LedgerCommitment};

use super::{
    Journal,
    claims::{
        Claim, allocate_sequence, get_deletion_ms, insert_claim, is_pending, record_declaration,
        record_signature, update_expiry,
    },
    earlier_readings::{has_suspect_reading, has_unconfirmed_reading},
    history::{list_ordered_batches, record_entries},
    keys::{Table, get_final_number},
    known::{IdClaim, KnownReader},
    payments::read_payment,
    records::Records,
    restore::{
        LOST_CORRECTION_CAUSE, is_suspended, may_be_lost_correction, may_have_lost_signature, verify_by_copy,
    },
    retention::{is_older_than_index, schedule_deletion},
    withdrawals::{find_withdrawn_generated_id, has_withdrawal_request, is_withdrawn},
};
use crate::{
    classification::{
        Classification, Duplicate, Known, KnownBatch, Status, classify_message, list_duplicates,
    },
    identity::{BatchContent, Identity, SimilarPolicy, compute_signed_hash, normalize_batch_id},
    message::Payment,
    result::Refusal,
};

/// Bounds how long a mistyped year occupies the gateway.
pub(super) const MAX_HOLD_DAYS: u64 = 366;

/// One check of a payment, against `ledger`.
#[derive(Clone)]
pub(crate) struct Attempt {
    pub payment: Arc<Payment>,
    /// `None` for `meridel submit`.
    pub sequence: Option<u64>,
    pub ledger: LedgerCommitment,
    /// Applies unless the journal has an expiry for the payment.
    pub expires_at_ms: u64,
    /// Whether the payment key can sign, and no barrier precedes the payment. If not, the check records no signature.
    pub has_key: bool,
}

#[derive(Debug)]
pub(crate) enum Verdict {
    /// No later check refuses the payment while this copy can settle. An expiry of 0 overrides the stored one.
    Sign {
        expires_at_ms: u64,
    },
    Wait(Delay),
    /// The entry at `position` has ordered this payment.
    Retry {
        position: u64,
    },
    Refuse(Refusal),
    /// The refusal is final only once no signature of the replaced journal can settle.
    Revoke(Refusal),
}

/// Why a payment is neither signed nor refused now.
#[derive(Debug)]
pub(crate) enum Delay {
    /// Its window has not begun.
    Early(Rejection),
    /// Only a ledger time that is ahead has closed its date window.
    TimeAhead(Rejection),
    /// Another message with the same payment has no result. `sequence` is that of the gateway's.
    Behind { cause: String, sequence: Option<u64> },
    /// Like `Behind`, and this check has ended the suspension of the payment `blocker`.
    BehindResumed { blocker: u64 },
    /// The gateway's payment was withdrawn since the start of the round.
    Withdrawn,
    /// Its withdrawal is requested, and not confirmed yet.
    WithdrawalRequested,
    /// It comes from a backup, after which it may have been withdrawn, or from a journal without checksums.
    Suspended,
    /// An earlier release may have misread its file, or that of a payment before it.
    SuspectReading,
    /// Nothing but `Attempt::has_key` keeps it from being signed.
    NoKey { expires_at_ms: u64 },
}

impl Delay {
    pub const TIME_AHEAD_CAUSE: &str = "the ledger's date is past the date window, but ahead of the clocks here and at a node; run `meridel doctor`";
}

impl Journal {
    /// The history must be indexed up to the ledger of `attempt`, from a fresh read. The check is queued
    /// at once, so that several share a commit.
    pub(crate) fn check_payment(
        &self,
        attempt: Attempt,
    ) -> impl Future<Output = Result<Verdict, Error>> + use<> {
        let (client, end_ms) = (self.client.clone(), attempt.payment.batch.get_window_ms().end);
        let check = self.database.run_operation(move |records| check_payment(records, &attempt));
        async move {
            Ok(match check.await? {
                // A wrong local clock alone must not postpone a result, and neither must one node.
                Verdict::Wait(Delay::TimeAhead(rejection))
                    if Box::pin(client.fetch_node_clock_ms())
                        .await
                        .is_ok_and(|clock_ms| clock_ms >= end_ms) =>
                {
                    Verdict::Refuse(Refusal::from_rejection(rejection))
                }
                verdict => verdict,
            })
        }
    }

    /// Gives a message without an id of its own the first generated id that cannot lock it out: one that
    /// is free, or under which these transfers moved money or were withdrawn. The table then decides by
    /// their identifiers.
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
        let assign = move |records: Records| {
            let mut message = payment.compute_identity();
            let key = Table::GeneratedIds.build_id_key(&message.batch_id, &transfers_hash.0);
            let stored_count: u32 = records.find_value(&key)?.unwrap_or(0);
            message.placeholder_id = None;
            if let Some(batch_id) = find_withdrawn_generated_id(records, &message, transfers_hash)? {
                message.batch_id = batch_id;
            }
            for skip_count in 0.. {
                let batches = list_ordered_batches(records, &message.batch_id)?;
                if is_withdrawn(records, &message)? || !batches.iter().all(is_used_up) {
                    break;
                }
                if batches.is_empty() && skip_count >= stored_count {
                    let mut claims = KnownReader::new(records, None).list_id_claims(&message)?;
                    claims.retain(|claim| claim.status.is_some());
                    if claims.is_empty()
                        || claims.iter().any(|claim| claim.content.transfers_hash == transfers_hash)
                    {
                        break;
                    }
                }
                if skip_count >= stored_count {
                    // The id becomes free when its claim ends or its entry is pruned. A retry must not return to it.
                    records.put_value(&key, &(skip_count + 1))?;
                    schedule_deletion(
                        records,
                        Table::DelayedDeletions,
                        get_deletion_ms(&payment) + MAX_HOLD_DAYS * DAY_MS,
                        std::slice::from_ref(&key),
                    )?;
                }
                message.batch_id = generate_batch_id(&message.batch_id);
            }
            (payment.original.message_id, payment.batch.batch_id) =
                (message.batch_id.clone(), message.batch_id);
            Ok(payment)
        };
        self.database.run_operation(assign).await
    }

    /// Returns the form of a message under which its batch id is known, else `payment`, and a refusal if
    /// only an earlier form shows that it repeats a transfer. See [`crate::message::Message::earlier_forms`].
    pub(crate) async fn select_form(
        &self,
        payment: Payment,
        earlier_forms: Vec<Payment>,
        ledger_time_ms: u64,
    ) -> Result<(Payment, Option<Refusal>), Error> {
        let select = move |records: Records| {
            let (mut duplicates, mut current_count) = (BTreeMap::new(), None);
            for form in std::iter::once(&payment).chain(&earlier_forms) {
                let message = form.compute_identity();
                let known = KnownReader::new(records, Some(ledger_time_ms)).read_known(&message, true)?;
                let classification = classify_message(&message, &known);
                // An earlier release may have chosen that form wrongly, so it confirms nothing.
                if let Classification::Retry(KnownBatch {
                    status: Status::Open { sequence: Some(sequence), .. },
                    ..
                }) = classification
                    && current_count.is_some()
                    && has_unconfirmed_reading(records, *sequence)?
                {
                    continue;
                }
                if matches!(classification, Classification::Retry(_)) || is_withdrawn(records, &message)? {
                    return Ok((form.clone(), None));
                }
                if !matches!(classification, Classification::Conflict(_)) {
                    for duplicate in list_duplicates(&message, &known) {
                        duplicates.entry(duplicate.transfer_index).or_insert(duplicate);
                    }
                }
                current_count.get_or_insert(duplicates.len());
            }
            let is_refused = Some(duplicates.len()) > current_count;
            Ok((payment, is_refused.then(|| Refusal::from_duplicates(duplicates.into_values().collect()))))
        };
        self.database.run_operation(select).await
    }

    /// Returns the position of a copy in the index, and its number of rejected transfers.
    pub(crate) async fn find_ordered_copy(&self, message: Identity) -> Result<Option<(u64, usize)>, Error> {
        let find = move |records: Records| KnownReader::new(records, None).find_ordered_copy(&message);
        self.database.run_operation(find).await
    }

    /// Returns the refusal of `message` if the index has other content under its id.
    pub(crate) async fn find_ordered_conflict(&self, message: Identity) -> Result<Option<Refusal>, Error> {
        let find = move |records: Records| {
            let mut batches = KnownReader::new(records, None).read_batches(&message)?;
            batches.retain(|batch| matches!(batch.status, Status::Ordered { .. }));
            Ok(match classify_message(&message, &Known { batches, ..Known::default() }) {
                Classification::Conflict(batch) => Some(Refusal::from_conflict(batch)),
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
            record_entries(records, &entries)?;
            let mut reader = KnownReader::new(records, ledger_time_ms);
            reader.own_sequences =
                reader.list_open_copies(&message)?.iter().map(|copy| copy.sequence).collect();
            let verdict =
                convert_classification(classify_message(&message, &reader.read_known(&message, true)?));
            Ok(verdict.filter(|verdict| !matches!(verdict, Verdict::Wait(_))))
        };
        self.database.run_operation(find).await
    }

    /// Returns the position of a copy of a payment that is older than the index. The history must be indexed.
    pub(crate) async fn search_pruned_copy(&self, payment: &Payment) -> Result<Option<u64>> {
        let ledger = self.scans.borrow().indexed.expect("the caller has scanned the history");
        let entries = self.search_date_window(payment, ledger).await?;
        if entries.is_empty() {
            return Ok(None);
        }
        Ok(match self.find_earlier_use(payment.compute_identity(), Some(ledger.time_ms), entries).await? {
            Some(Verdict::Retry { position }) => Some(position),
            _ => None,
        })
    }

    /// Returns the related entries in the date window of a payment that is older than the index. That takes long.
    pub(crate) async fn search_date_window(
        &self,
        payment: &Payment,
        ledger: LedgerCommitment,
    ) -> Result<Vec<(u64, Entry)>> {
        let window_ms = payment.batch.get_window_ms();
        if !is_older_than_index(&payment.batch, ledger.time_ms) {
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
        let mut related = Vec::new();
        for range in self
            .list_ranges_before_resets(window_ms, start)
            .await?
            .into_iter()
            .chain(std::iter::once(start..end))
        {
            let mut reader = self.client.read_history(range.start, ledger).with_end(range.end);
            while let Some(entries) = self.read_own_entries(&mut reader).await? {
                related.extend(entries.into_iter().filter(is_related));
            }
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
    let &Attempt { ref payment, sequence, ledger, has_key, .. } = attempt;
    let (verdict, SignatureRecords { unclaimed, declared_hash }) = find_verdict(records, attempt)?;
    match verdict {
        Verdict::Sign { expires_at_ms } if !has_key => Ok(Verdict::Wait(Delay::NoKey { expires_at_ms })),
        Verdict::Sign { expires_at_ms } => {
            let select =
                |stored_ms: Option<u64>| stored_ms.filter(|_| expires_at_ms > 0).or(Some(expires_at_ms));
            let store = |sequence| update_expiry(records, sequence, select);
            let expires_at_ms = sequence.map_or(Ok(None), store)?.unwrap_or(expires_at_ms);
            if let Some(message) = unclaimed {
                insert_claim(records, payment, &message, allocate_sequence(records)?)?;
            }
            if let Some(signed_hash) = declared_hash {
                record_declaration(records, payment, signed_hash)?;
            }
            // The history check in the batch ends with the day.
            let day_start_ms = Date::from_unix_ms(ledger.time_ms).get_start_ms();
            record_signature(
                records,
                payment,
                expires_at_ms.clamp(day_start_ms, day_start_ms + DAY_MS - 1),
                ledger.size,
            )?;
            Ok(Verdict::Sign { expires_at_ms })
        }
        // The expiry counts from the end of the hold.
        Verdict::Wait(Delay::Behind { sequence: blocker, .. }) => {
            sequence.map(|sequence| update_expiry(records, sequence, |_| None)).transpose()?;
            Ok(match blocker {
                Some(blocker) if sequence.is_some() && verify_by_copy(records, blocker, payment)? => {
                    Verdict::Wait(Delay::BehindResumed { blocker })
                }
                _ => verdict,
            })
        }
        Verdict::Refuse(refusal)
            if sequence.is_none() && may_be_lost_correction(records, payment, ledger.time_ms, None)? =>
        {
            let cause = format!("{LOST_CORRECTION_CAUSE}: {}", refusal.message);
            Ok(Verdict::Wait(Delay::Behind { cause, sequence: None }))
        }
        // The replaced journal may have known that they differ, and the ledger does not compare similar payments.
        Verdict::Refuse(refusal)
            if refusal.has_possible_duplicate()
                && may_have_lost_signature(records, payment, ledger.time_ms, None)? =>
        {
            Ok(Verdict::Revoke(refusal))
        }
        _ => Ok(verdict),
    }
}

/// What a signature adds to the journal.
#[derive(Default)]
struct SignatureRecords {
    /// The payment's identity, if it has no claim yet.
    unclaimed: Option<Identity>,
    /// The signed hash of its first open copy, if that has `SimilarPolicy::Allow`. A retry declares nothing.
    declared_hash: Option<Hash>,
}

/// Changes no record.
fn find_verdict(records: Records, attempt: &Attempt) -> Result<(Verdict, SignatureRecords)> {
    let &Attempt { ref payment, sequence, ledger, expires_at_ms, .. } = attempt;
    let (ledger_time_ms, wait) =
        (ledger.time_ms, |delay| Ok((Verdict::Wait(delay), SignatureRecords::default())));
    if let Some(sequence) = sequence
        && !is_pending(records, sequence)?
    {
        return wait(Delay::Withdrawn);
    }
    let (mut message, signed_hash) = (payment.compute_identity(), compute_signed_hash(&payment.batch));
    let mut reader = KnownReader::new(records, Some(ledger_time_ms));
    // The ledger orders only one of the copies that spell the id alike, so they share their claim.
    let mut copies = reader.list_open_copies(&message)?;
    copies.retain(|copy| copy.claim.batch_id == message.batch_id);
    let accepted =
        copies.iter().find(|copy| matches!(copy.status, Some(Status::Open { sequence: Some(_), .. })));
    let accepted_sequence = sequence.or(accepted.map(|copy| copy.sequence));
    // A retry through `meridel submit` does not extend the expiry of the gateway's payment, unless that is suspended.
    let stored_ms = match accepted_sequence {
        Some(sequence) if !is_suspended(records, sequence)? => {
            update_expiry(records, sequence, std::convert::identity)?
        }
        _ => None,
    };
    let expires_at_ms = expires_at_ms.min(stored_ms.unwrap_or(u64::MAX));
    reader.end_sequence = accepted_sequence.unwrap_or(u64::MAX);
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
        // To the ledger another spelling is another id, and only a settled transfer keeps this copy from paying.
        Classification::Retry(&KnownBatch {
            ref batch_id,
            status: Status::Ordered { rejected_count, .. },
            ..
        }) => !may_settle || *batch_id == message.batch_id || rejected_count < message.transfers.len(),
        Classification::Conflict(batch) => {
            matches!(batch.status, Status::Ordered { .. }) && batch.batch_id == message.batch_id
        }
        _ => false,
    };
    // The first entry has rejected the payment, so a new copy must only take this spelling from the signed ones.
    let is_rejected =
        matches!(classification, Classification::Retry(KnownBatch { status: Status::Ordered { .. }, .. }));
    let expires_at_ms = if is_rejected { 0 } else { expires_at_ms };
    if !is_decided {
        if accepted_sequence.map_or(Ok(false), |sequence| has_withdrawal_request(records, sequence))? {
            return wait(Delay::WithdrawalRequested);
        }
        if sequence.map_or(Ok(false), |sequence| has_suspect_reading(records, sequence))? {
            return wait(Delay::SuspectReading);
        }
        if sequence.map_or(Ok(false), |sequence| is_suspended(records, sequence))? {
            return wait(Delay::Suspended);
        }
    }
    let timing = check_times(payment, ledger_time_ms);
    let is_behind = matches!(classification, Classification::Behind(..));
    let is_conflict = matches!(classification, Classification::Conflict(_));
    let verdict = match (convert_classification(classification).filter(|_| is_decided || !may_settle), timing)
    {
        (Some(verdict), _) if is_decided || is_conflict => verdict,
        _ if is_withdrawn(records, &message)? => match may_settle {
            true => {
                let cause = format!(
                    "batch {:?} was withdrawn, but a signed copy or correction with its transfers may still settle",
                    message.batch_id
                );
                Verdict::Wait(Delay::Behind { cause, sequence: None })
            }
            false => Verdict::Refuse(Refusal::from_withdrawal()),
        },
        // It can never be paid, so it must not keep the identifiers of its other transfers.
        (Some(_), Timing::Late(rejection) | Timing::Unorderable(rejection)) if is_behind => {
            let convert = |duplicate: Duplicate| Duplicate {
                reason: rejection.reason,
                detail: format!("{rejection}; {}", duplicate.detail),
                ..duplicate
            };
            Verdict::Refuse(Refusal::from_duplicates(
                list_duplicates(&message, &known).into_iter().map(convert).collect(),
            ))
        }
        (Some(verdict), _) => verdict,
        (None, Timing::Due) => Verdict::Sign { expires_at_ms },
        (None, Timing::Early(rejection)) => Verdict::Wait(Delay::Early(rejection)),
        (None, Timing::TimeAhead(rejection)) => Verdict::Wait(Delay::TimeAhead(rejection)),
        // The copy was signed for another statement of the times. It decides within its own expiry.
        (None, Timing::Late(_)) if may_settle => Verdict::Sign { expires_at_ms },
        // Until the day of its signature ends, an expired copy can still be ordered, and then uses up the id.
        (None, Timing::Late(_))
            if reader.find_signature_end_ms(signed_hash)?.map(Date::from_unix_ms)
                == Some(Date::from_unix_ms(ledger_time_ms)) =>
        {
            Verdict::Sign { expires_at_ms }
        }
        (None, Timing::Late(rejection) | Timing::Unorderable(rejection)) => {
            Verdict::Refuse(Refusal::from_rejection(rejection))
        }
    };
    // In another time zone, the same message has other limits than those that the gateway has accepted.
    let get_limits_ms = |content: &BatchContent| (content.earliest_ms, content.latest_ms.unwrap_or(u64::MAX));
    if let Some(&IdClaim { sequence: accepted_sequence, status: Some(status), ref content, .. }) = accepted
        && sequence.is_none()
        && !is_decided
        && (!matches!(verdict, Verdict::Sign { .. })
            || (content.stated_times.is_some()
                && message.content.as_ref().map(get_limits_ms) != Some(get_limits_ms(content)))
            || has_due_predecessor(records, attempt, accepted_sequence)?)
    {
        let cause = format!("batch {:?} {status} in the gateway", message.batch_id);
        return wait(Delay::Behind { cause, sequence: Some(accepted_sequence) });
    }
    let has_claim = sequence.is_some() || copies.iter().any(|copy| copy.claim.signed_hash == signed_hash);
    let (first_policy, first_hash) = copies.first().map_or((payment.similar_policy, signed_hash), |copy| {
        (copy.claim.similar_policy, copy.claim.signed_hash)
    });
    let declared_hash = (first_policy == SimilarPolicy::Allow).then_some(first_hash);
    Ok((verdict, SignatureRecords { unclaimed: (!has_claim).then_some(message), declared_hash }))
}

/// Whether the gateway must order another payment before its payment `sequence`, of which `attempt` is a
/// retry. A batch of `meridel submit` names no predecessor, so it would pass that payment.
fn has_due_predecessor(records: Records, attempt: &Attempt, sequence: u64) -> Result<bool> {
    let priority = read_payment(records, &attempt.payment.batch.batch_id)?.payment.priority;
    let [start, end] = [0, sequence].map(|sequence| Table::Pending.build_number_key(sequence, &[]));
    for (key, (batch_id, _)) in
        records.list_range::<(String, Option<u64>)>(&start, &end, usize::MAX)?.iter().rev()
    {
        let sequence = get_final_number(key);
        let claim: Option<Claim> = records.find_value(&Table::Claims.build_number_key(sequence, &[]))?;
        if claim.is_some_and(|claim| claim.earliest_ms > attempt.ledger.time_ms) {
            continue;
        }
        let earlier = Attempt {
            payment: read_payment(records, batch_id)?.payment,
            sequence: Some(sequence),
            ..attempt.clone()
        };
        if earlier.payment.priority != priority {
            continue;
        }
        let is_due = match find_verdict(records, &earlier)?.0 {
            Verdict::Sign { .. } => true,
            Verdict::Retry { .. } => false,
            _ => {
                let (is_suspended, time_ms) = (is_suspended(records, sequence)?, attempt.ledger.time_ms);
                earlier.payment.is_barrier(is_suspended, time_ms, compute_confirmed_time_ms(time_ms))
            }
        };
        if is_due {
            return Ok(true);
        }
    }
    Ok(false)
}

enum Timing {
    Due,
    Early(Rejection),
    /// Its latest time has passed.
    Late(Rejection),
    /// Its date is outside the ledger's window, or its earliest time is too distant.
    Unorderable(Rejection),
    /// Its date window has ended in ledger time, but not by the local clock. A refusal would not be final:
    /// after a reset of ledger time, any copy that a library has signed can be ordered again.
    TimeAhead(Rejection),
}

fn check_times(payment: &Payment, ledger_time_ms: u64) -> Timing {
    let Payment { batch, window, .. } = payment;
    match window.check_time(ledger_time_ms) {
        Err(rejection) if window.get_earliest_ms() > ledger_time_ms + MAX_HOLD_DAYS * DAY_MS => {
            Timing::Unorderable(
                rejection.reason.with(format!("{rejection}, over {MAX_HOLD_DAYS} days earlier")),
            )
        }
        Err(_) if (ledger_time_ms + 1..batch.get_window_ms().start).contains(&window.get_earliest_ms()) => {
            Timing::Unorderable(Reason::Expired.with(format!(
                "the date is {}, expected at most one day after {}, when the payment is due",
                batch.date,
                Date::from_unix_ms(window.get_earliest_ms())
            )))
        }
        Err(rejection) if window.get_earliest_ms() > ledger_time_ms => Timing::Early(rejection),
        Err(rejection) => Timing::Late(rejection),
        Ok(()) if batch.get_window_ms().contains(&ledger_time_ms) => Timing::Due,
        Ok(()) => {
            let rejection = Reason::Expired.with(format!(
                "the date is {}, expected a date from five days before to one day after the ledger's date {}",
                batch.date,
                Date::from_unix_ms(ledger_time_ms)
            ));
            let unconfirmed_ms = compute_confirmed_time_ms(ledger_time_ms) + 1..=ledger_time_ms;
            match unconfirmed_ms.contains(&batch.get_window_ms().end) {
                true => Timing::TimeAhead(rejection),
                false => Timing::Unorderable(rejection),
            }
        }
    }
}
