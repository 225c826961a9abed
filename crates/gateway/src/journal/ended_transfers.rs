//! A withdrawal or a cancellation ends every copy of its transfers that was accepted before its entry. For such a
//! message, the ended transfers count as if they were still open. See journal/payment-identity.md.

mod other_journals;
mod time_resets;

use std::{collections::BTreeSet, ops::Range};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashSet;
use meridel_client::get_unix_ms;
use meridel_types::{Batch, CancelledBatch, Entry, Error, Outcome, decode, encode, normalize_batch_id};

pub(super) use self::other_journals::PublishedTransfers;
use self::{
    other_journals::is_withdrawn_elsewhere,
    time_resets::{TimeReset, list_time_resets},
};
use super::{
    Journal, StoredPayment,
    claims::{get_deletion_ms, read_next_sequence},
    index::list_unpaid_transfers,
    keys::{Table, get_final_number},
    legs::has_other_leg,
    own_withdrawals::insert_own_cancellations,
    payments::read_payment,
    pending::{Decision, Event, apply_event, find_pending},
    records::{PreparedRecords, Records},
    retention::{RETENTION_MS, put_until, schedule_deletion},
    signatures::find_signed_ledger_size,
};
use crate::{
    classification::{Known, KnownTransfer, Repetition, Status, find_repetition},
    identity::{BatchContent, Identity, TransferKey, compute_signed_hash},
    ledger_time::check_ledger_time,
    message::Payment,
};

/// Version 5 of the journal did not record which messages it had accepted before an ending, and the estimated time of
/// an acceptance lags by the duration of a read. A message within this time of such an ending goes on as a correction.
pub(super) const CONVERSION_MARGIN_MS: u64 = 1000;

/// The entry that has ended a transfer unpaid, and what it shows about the messages that preceded it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Ending {
    position: u64,
    time_ms: u64,
    /// The earliest time of the ended payment.
    earliest_ms: u64,
    /// From the first claim after a withdrawn payment, to the journal's next one when it indexed the entry.
    sequences: Range<u64>,
    /// Whether this journal has requested the entry, so that no client had its confirmation before the scan.
    is_requested: bool,
    /// Whether version 5 of the journal has indexed the entry, so that the end of `sequences` proves nothing.
    is_converted: bool,
}

/// When a message was accepted.
struct Acceptance {
    /// That of its first claim.
    sequence: Option<u64>,
    /// The ledger size of a fresh read that followed it.
    ledger_size: Option<u64>,
    /// The gateway's estimate of ledger time.
    time_ms: Option<u64>,
}

impl Ending {
    /// Returns the time that replaces `time_ms` if that was ahead: the `to_ms` of its reset, and until then the
    /// local clock. No payment is signed while that clock applies, so it only postpones the end of a copy.
    fn find_corrected_time_ms(&self, resets: &[TimeReset]) -> Option<u64> {
        let entry_time_ms = self.time_ms + if self.is_converted { CONVERSION_MARGIN_MS } else { 0 };
        let is_cause = |reset: &&TimeReset| {
            self.position < reset.end_position && reset.ahead_ms.contains(&entry_time_ms)
        };
        let reset_ms = resets.iter().filter(is_cause).map(|reset| reset.to_ms).min();
        reset_ms.or_else(|| check_ledger_time(self.time_ms).is_err().then(get_unix_ms))
    }

    fn covers_copy(&self, acceptance: &Acceptance, earliest_ms: u64, resets: &[TimeReset]) -> bool {
        let corrected_ms = self.find_corrected_time_ms(resets);
        let end_ms = corrected_ms.unwrap_or(self.time_ms);
        // A corrected time can precede the entry, so a message from before the scan counts as a copy.
        let is_scan_decisive = self.is_requested || (corrected_ms.is_some() && !self.is_converted);
        let &Acceptance { sequence, ledger_size, time_ms } = acceptance;
        // The estimate decides only about another client's entry, for a message that no earlier check has seen.
        let is_before = ledger_size.is_some_and(|size| size <= self.position)
            || (sequence.is_some_and(|sequence| sequence < self.sequences.end)
                && (is_scan_decisive || time_ms.is_some_and(|time_ms| time_ms <= end_ms)));
        is_before
            && sequence.is_none_or(|sequence| sequence >= self.sequences.start)
            && earliest_ms.max(end_ms) == self.earliest_ms.max(end_ms)
    }
}

impl Journal {
    /// Call it before the cancellation of the batch at `position` is sent, which names `batches`. `time_ms` is
    /// from a fresh read.
    pub(crate) async fn record_cancellation_request(
        &self,
        position: u64,
        batches: Vec<CancelledBatch>,
        time_ms: u64,
    ) -> Result<(), Error> {
        let record = move |records: Records| {
            insert_own_cancellations(records, &batches)?;
            let key = Table::CancellationRequests.build_number_key(position, &[]);
            records.put_value(&key, &())?;
            schedule_deletion(records, Table::DelayedDeletions, time_ms + RETENTION_MS, &[key])
        };
        self.database.run_operation(record).await
    }

    /// Decides the withdrawal of each pending payment that the end of `original` has ended, as its next check
    /// would, and returns those payments.
    pub(crate) async fn withdraw_copies(&self, original: &Payment) -> Result<Vec<StoredPayment>, Error> {
        let keys = original.compute_identity().transfers.into_iter().map(|(key, _)| key);
        let identifiers = HashSet::from_iter(keys.flat_map(|key| key.list_related_identifiers()));
        let withdraw = move |records: Records| {
            let (mut sequences, mut copies) = (BTreeSet::new(), Vec::new());
            for identifier in identifiers {
                let prefix = Table::ClaimedTransfers.build_key(&[&encode(&identifier)]);
                let claims = records.list_prefix::<TransferKey>(&prefix)?;
                sequences.extend(claims.iter().map(|(key, _)| get_final_number(key)));
            }
            for sequence in sequences {
                let Some(pending) = find_pending(records, sequence)? else { continue };
                let stored = read_payment(records, &pending.batch_id)?;
                if is_ended_copy(records, sequence, &stored.payment)? {
                    apply_event(records, sequence, Event::Decide(Decision::Withdrawal))?;
                    copies.push(stored);
                }
            }
            Ok(copies)
        };
        self.database.run_operation(withdraw).await
    }
}

fn build_hold_key(payment: &Payment, message: &Identity) -> Vec<u8> {
    let stated_times = message.content.as_ref().and_then(|content| content.stated_times);
    Table::FirstHolds.build_key(&[&compute_signed_hash(&payment.batch).0, &encode(&stated_times)])
}

/// The same for either value of `atomic` and every spelling of the id.
fn build_form_key(batch: &Batch, message: &Identity) -> Vec<u8> {
    let form = Batch { atomic: false, batch_id: normalize_batch_id(&batch.batch_id).into(), ..batch.clone() };
    let stated_times = message.content.as_ref().and_then(|content| content.stated_times);
    Table::HeldForms.build_key(&[&compute_signed_hash(&form).0, &encode(&stated_times)])
}

/// Its record exists once a file of `meridel submit` has waited, which can then reach the gateway as a new payment.
fn build_submit_hold_key() -> Vec<u8> {
    Table::HeldForms.build_key(&[])
}

/// Returns the ledger size of the first check that has held the message.
pub(super) fn find_first_hold(
    records: Records,
    payment: &Payment,
    message: &Identity,
) -> Result<Option<u64>> {
    records.find_value(&build_hold_key(payment, message))
}

/// `sequence` is `None` for `meridel submit`, and `ledger_size` is from a fresh read.
pub(super) fn record_hold(
    records: Records,
    payment: &Payment,
    message: &Identity,
    sequence: Option<u64>,
    ledger_size: u64,
) -> Result<()> {
    if payment.origin.is_none() {
        records.put_value(&build_submit_hold_key(), &())?;
    }
    let outright = payment.find_form_without_terms();
    let form_keys = outright
        .iter()
        .chain([payment])
        .map(|form| [build_form_key(&form.batch, message), encode(&sequence)].concat());
    for key in form_keys.chain([build_hold_key(payment, message)]) {
        if records.find_value_length(&key)?.is_none() {
            records.put_value(&key, &ledger_size)?;
            schedule_deletion(records, Table::DelayedDeletions, get_deletion_ms(payment), &[key])?;
        }
    }
    Ok(())
}

/// Makes the checks of all present claims search for ended transfers. Returns the next sequence number.
pub(super) fn advance_ending_sequence(records: Records) -> Result<u64> {
    let sequence = read_next_sequence(records)?;
    records.put_value(&Table::EndingSequence.build_key(&[]), &sequence).map(|()| sequence)
}

/// Adds the record of the resolution at `position` to `prepared`, if that has ended a transfer unpaid.
pub(super) fn add_resolution_ending(
    records: Records,
    prepared: &mut PreparedRecords,
    position: u64,
    entry: &Entry,
) -> Result<()> {
    if entry.get_resolved_transfers().iter().any(|queued| !queued.outcome.is_settled()) {
        let key = Table::ResolutionSequences.build_number_key(position, &[]);
        prepared.add_record(&key, &advance_ending_sequence(records)?);
    }
    Ok(())
}

/// Records that the entry at `position` has withdrawn the gateway's payment `sequence`.
pub(super) fn record_withdrawn_transfers(
    records: Records,
    sequence: u64,
    payment: &Payment,
    position: u64,
    time_ms: u64,
) -> Result<()> {
    // The withdrawal of a copy follows that of its original, and must not end a correction between the two.
    if is_ended_copy(records, sequence, payment)? {
        return Ok(());
    }
    let pending = find_pending(records, sequence)?;
    let ending = Ending {
        position,
        time_ms,
        earliest_ms: payment.window.get_earliest_ms(),
        sequences: sequence + 1..advance_ending_sequence(records)?,
        is_requested: pending.as_ref().is_some_and(|pending| pending.has_withdrawal_request()),
        is_converted: pending.is_none(),
    };
    let keys = Vec::from_iter(payment.compute_identity().transfers.into_iter().map(|(key, _)| key));
    store_withdrawn_keys(records, &ending, &payment.batch.batch_id, &keys, (sequence, payment))
}

/// Records that an earlier release has withdrawn the message `batch_id` by `time_ms`, and before it accepted the
/// payment `end_sequence`. `keys` are those of its transfers that `copy` repeats, which has its sequence number.
pub(super) fn record_unreported_ending(
    records: Records,
    (batch_id, content): (&str, &BatchContent),
    copy: (u64, &Payment),
    keys: &[TransferKey],
    end_sequence: u64,
    time_ms: u64,
) -> Result<()> {
    let ending = Ending {
        position: 0,
        time_ms,
        earliest_ms: content.earliest_ms,
        sequences: 0..end_sequence,
        is_requested: false,
        is_converted: true,
    };
    store_withdrawn_keys(records, &ending, batch_id, keys, copy)
}

/// The records last as long as the claim of `payment`.
fn store_withdrawn_keys(
    records: Records,
    ending: &Ending,
    batch_id: &str,
    keys: &[TransferKey],
    (sequence, payment): (u64, &Payment),
) -> Result<()> {
    let mut prepared = PreparedRecords::default();
    for (index, key) in (0u32..).zip(keys) {
        for identifier in key.list_identifiers() {
            let record_key = Table::WithdrawnKeys.build_key(&[&encode(&identifier), &index.to_be_bytes()]);
            prepared.add_record(&record_key, &(ending, batch_id, key));
        }
    }
    let suffix = [&sequence.to_be_bytes(), batch_id.as_bytes()].concat();
    put_until(records, Table::DelayedDeletions, get_deletion_ms(payment), &prepared, &suffix)
}

fn is_ended_copy(records: Records, sequence: u64, payment: &Payment) -> Result<bool> {
    let repetition = find_ended_repetition(records, payment, &payment.compute_identity(), Some(sequence))?;
    Ok(matches!(repetition, Some(Repetition::Copy)))
}

/// Returns how `message` repeats a transfer that has ended since its acceptance. `sequence` is that of its first claim.
pub(super) fn find_ended_repetition(
    records: Records,
    payment: &Payment,
    message: &Identity,
    sequence: Option<u64>,
) -> Result<Option<Repetition>> {
    // This is the only search for nearly every payment.
    if sequence >= Some(records.find_value(&Table::EndingSequence.build_key(&[]))?.unwrap_or(0))
        && payment.origin.is_some()
        && records.find_value_length(&build_submit_hold_key())?.is_none()
    {
        return Ok(None);
    }
    let signed_size = find_signed_ledger_size(records, compute_signed_hash(&payment.batch))?;
    let time_ms = payment.origin.as_ref().map(|origin| origin.accepted_at_ms);
    let mut acceptances = vec![Acceptance { sequence, ledger_size: signed_size, time_ms }];
    // A message that was refused and is sent again has one acceptance for each time.
    let form_key = build_form_key(&payment.batch, message);
    for (key, ledger_size) in records.list_prefix::<u64>(&form_key)? {
        let sequence = decode::<Option<u64>>(&key[form_key.len()..])?.or(sequence);
        acceptances.push(Acceptance { sequence, ledger_size: Some(ledger_size), time_ms: None });
    }
    if sequence.is_none() && acceptances.iter().all(|acceptance| acceptance.ledger_size.is_none()) {
        return Ok(None);
    }
    let is_ended_by = |ending: &Ending, batch_id: &str| {
        let (earliest_ms, resets) = (payment.window.get_earliest_ms(), list_time_resets(records)?);
        Ok(acceptances.iter().any(|acceptance| ending.covers_copy(acceptance, earliest_ms, &resets))
            && normalize_batch_id(batch_id) != normalize_batch_id(&message.batch_id))
    };
    if is_withdrawn_elsewhere(records, message, is_ended_by)? {
        return Ok(Some(Repetition::Copy));
    }
    let mut known = Known::default();
    let identifiers = message.transfers.iter().flat_map(|(key, _)| key.list_related_identifiers());
    for identifier in HashSet::from_iter(identifiers) {
        let withdrawn = records.list_prefix(&Table::WithdrawnKeys.build_key(&[&encode(&identifier)]))?;
        let mut ended: Vec<(Ending, String, TransferKey)> =
            withdrawn.into_iter().map(|(_, value)| value).collect();
        for (settlement, status) in list_unpaid_transfers(records, identifier)? {
            // A leg stops the copies with other terms however it has ended, since they would have been refused.
            if has_other_leg(records, &settlement.batch_id, message.trade.as_deref())? {
                known.other_leg_ids.push(settlement.batch_id.clone());
            } else if status.outcome != Outcome::Cancelled {
                continue;
            }
            let end =
                records.find_value(&Table::ResolutionSequences.build_number_key(status.position, &[]))?;
            let request_key = Table::CancellationRequests.build_number_key(settlement.position, &[]);
            let ending = Ending {
                position: status.position,
                time_ms: status.time_ms.saturating_sub(if end.is_some() { 0 } else { CONVERSION_MARGIN_MS }),
                earliest_ms: 0,
                // Version 5 of the journal stored none.
                sequences: 0..end.unwrap_or(u64::MAX),
                is_requested: records.find_value_length(&request_key)?.is_some(),
                is_converted: end.is_none(),
            };
            ended.push((ending, settlement.batch_id, settlement.key));
        }
        for (ending, batch_id, key) in ended {
            if is_ended_by(&ending, &batch_id)? {
                let status = Status::Open { sequence: None, is_held: false };
                known.transfers.entry(identifier).or_default().push(KnownTransfer { batch_id, key, status });
            }
        }
    }
    Ok(find_repetition(message, &known))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The message arrives 10 ms after another client's entry and before its scan, and the estimate lags by 20 ms.
    #[test]
    #[should_panic(expected = "the correction is withdrawn")]
    fn known_issue_a_prompt_correction_counts_as_a_copy() {
        let ending = Ending {
            position: 5,
            time_ms: 90_000,
            earliest_ms: 0,
            sequences: 0..2,
            is_requested: false,
            is_converted: false,
        };
        let acceptance = Acceptance { sequence: Some(1), ledger_size: None, time_ms: Some(90_010 - 20) };
        assert!(!ending.covers_copy(&acceptance, 0, &[]), "the correction is withdrawn");
    }

    /// Release 0.5.0 has accepted the copy 500 ms before the entry, whose time is 90_000.
    #[test]
    #[should_panic(expected = "the copy is paid")]
    fn known_issue_the_upgrade_pays_a_copy_from_the_second_before_its_withdrawal() {
        let time_ms = 90_000 - CONVERSION_MARGIN_MS;
        let ending = Ending {
            position: 0,
            time_ms,
            earliest_ms: 0,
            sequences: 1..2,
            is_requested: false,
            is_converted: true,
        };
        let acceptance = Acceptance { sequence: Some(1), ledger_size: None, time_ms: Some(89_500) };
        assert!(ending.covers_copy(&acceptance, 0, &[]), "the copy is paid");
    }

    /// The entry at position 5 has the time 90_000, and a reset at position 6 has corrected that to 20_000.
    #[test]
    fn ending_with_a_time_that_was_ahead_covers_only_earlier_copies() {
        let resets = [TimeReset { end_position: 6, ahead_ms: 90_000..90_001, to_ms: 20_000 }];
        for (is_converted, position, accepted_at_ms, earliest_ms, expected) in [
            (true, 5, 10_000, 0, true),
            (true, 5, 30_000, 0, false),
            (true, 5, 10_000, 30_000, false),
            (false, 5, 10_000, 15_000, true),
            (false, 5, 30_000, 0, true),
            (false, 5, 10_000, 30_000, false),
            // After the reset, the same time is correct.
            (true, 6, 30_000, 30_000, true),
            (false, 6, 30_000, 30_000, true),
        ] {
            let time_ms = 90_000 - if is_converted { CONVERSION_MARGIN_MS } else { 0 };
            let ending = Ending {
                position,
                time_ms,
                earliest_ms: 0,
                sequences: 0..2,
                is_requested: false,
                is_converted,
            };
            let acceptance =
                Acceptance { sequence: Some(1), ledger_size: None, time_ms: Some(accepted_at_ms) };
            let case = (is_converted, position, accepted_at_ms, earliest_ms);
            assert_eq!(ending.covers_copy(&acceptance, earliest_ms, &resets), expected, "{case:?}");
        }
    }
}
