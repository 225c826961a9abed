//! Converts the withdrawals of version 5 whose report is gone, since a correction has taken its id or its retention
//! has ended. Only the message's hashes remain. See journal/bugs/withdrawal-without-report.md.

use anyhow::Result;
use foldhash::{HashMap, HashSet};
use meridel_types::{Batch, CancellationKey, CancelledBatch, Hash, Uetr, compute_transfers_hash};

use super::{
    StoredPayment,
    ended_transfers::{CONVERSION_MARGIN_MS, record_unreported_ending},
    history::find_scan_time_ms,
    index::{build_cancellation_key, list_entry_times, map_cancellation_times},
    payments::{list_payments, read_payment},
    pending::{Event, apply_event, list_pending},
    records::Records,
    retention::RETENTION_MS,
};
use crate::{
    identity::{BatchContent, TransferKey},
    message::Payment,
};

/// Finds the withdrawn messages that a transfer repeats. Its values are indexes of messages.
#[derive(Default)]
struct WithdrawalIndex {
    by_hash: HashMap<Hash, Vec<usize>>,
    by_derived_uetr: HashMap<Uetr, Vec<usize>>,
}

impl WithdrawalIndex {
    fn new(messages: &[(String, BatchContent)]) -> Self {
        let mut result = Self::default();
        for (index, (_, content)) in messages.iter().enumerate() {
            result.by_hash.entry(content.transfers_hash).or_default().push(index);
            for &(_, uetr) in &content.derived_uetrs {
                result.by_derived_uetr.entry(uetr).or_default().push(index);
            }
        }
        result
    }

    fn list_by_hash(&self, batch: &Batch) -> Vec<usize> {
        let hashes =
            [false, true].map(|atomic| compute_transfers_hash(&Batch { atomic, ..batch.clone() }, false));
        hashes.iter().filter_map(|hash| self.by_hash.get(hash)).flatten().copied().collect()
    }

    /// Returns the keys of the transfers of `payment`, by the message that they repeat. A hash covers the stated UETRs
    /// of a whole message, so it identifies them if that message is all of `payment`, or one of its transfers.
    fn find_repeated_keys(&self, payment: &Payment) -> HashMap<usize, Vec<TransferKey>> {
        let (whole, mut repeated) = (self.list_by_hash(&payment.batch), HashMap::<_, Vec<_>>::default());
        let mut single = Batch { transfers: Vec::new(), ..payment.batch.clone() };
        for (transfer, (key, derived)) in
            std::iter::zip(&payment.batch.transfers, payment.compute_identity().transfers)
        {
            let uetrs = transfer.uetr.into_iter().chain(derived.map(|derived| derived.current));
            let mut indexes = HashSet::from_iter(
                uetrs.filter_map(|uetr| self.by_derived_uetr.get(&uetr)).flatten().copied(),
            );
            if key.has_own_uetr {
                single.transfers = vec![transfer.clone()];
                indexes.extend(self.list_by_hash(&single).iter().chain(&whole));
            }
            indexes.into_iter().for_each(|index| repeated.entry(index).or_default().push(key));
        }
        repeated
    }
}

/// Stops the copies of `messages`, each of which has its batch id, among the pending payments.
/// `has_cancellations` is false for a journal of 0.4.0 or before, whose entries name no message in the index.
pub(super) fn stop_copies(
    records: Records,
    messages: &[(String, BatchContent)],
    has_cancellations: bool,
) -> Result<()> {
    if messages.is_empty() {
        return Ok(());
    }
    let (index, cancellation_times_ms) = (WithdrawalIndex::new(messages), map_cancellation_times(records)?);
    let old_withdrawals = if has_cancellations { Vec::new() } else { list_entry_times(records, "W/")? };
    let index_start_ms = find_scan_time_ms(records)?.unwrap_or(u64::MAX).saturating_sub(RETENTION_MS);
    for (sequence, pending) in list_pending(records)? {
        let payment = read_payment(records, &pending.batch_id)?.payment;
        let accepted_at_ms = payment.origin.as_ref().map_or(0, |origin| origin.accepted_at_ms);
        for (message_index, keys) in index.find_repeated_keys(&payment) {
            let (batch_id, content) = &messages[message_index];
            let find_acceptance = |stored: &StoredPayment| {
                Some((stored.sequence, stored.payment.origin.as_ref()?.accepted_at_ms))
            };
            let correction = list_payments(records, batch_id)?.iter().filter_map(find_acceptance).min();
            let key = CancellationKey::new(payment.batch.debtor, batch_id, content.transfers_hash);
            let entry_key = build_cancellation_key(&CancelledBatch::from_key(key, content.date));
            // The withdrawal precedes its correction, so it is no later than the bank's last one before that.
            let find_last_time_ms = || {
                let end_ms = correction?.1 + CONVERSION_MARGIN_MS;
                old_withdrawals.iter().map(|&(_, time_ms)| time_ms).filter(|&time_ms| time_ms <= end_ms).max()
            };
            // A key has no earliest time, so several messages can share it, and any of its entries can be this one's.
            let times_ms =
                cancellation_times_ms.get(&entry_key).copied().or_else(|| Some([find_last_time_ms()?; 2]));
            let times_ms =
                times_ms.map(|times_ms| times_ms.map(|time_ms| time_ms.saturating_sub(CONVERSION_MARGIN_MS)));
            let ending = correction.zip(times_ms.map(|[first_ms, _]| first_ms));
            if let Some(((end_sequence, _), time_ms)) = ending {
                record_unreported_ending(
                    records,
                    (batch_id, content),
                    (sequence, &payment),
                    &keys,
                    end_sequence,
                    time_ms,
                )?;
            }
            if ending.is_none_or(|(_, first_ms)| accepted_at_ms > first_ms)
                && accepted_at_ms <= times_ms.map_or(index_start_ms, |[_, last_ms]| last_ms)
                && correction.is_none_or(|(end_sequence, _)| sequence < end_sequence)
                && payment.compute_content().earliest_ms == content.earliest_ms
            {
                // It may as well be the original of the withdrawn message, or follow it, so its sender decides.
                apply_event(records, sequence, Event::Restore)?;
            }
        }
    }
    Ok(())
}

#[cfg(test)]
pub(super) mod tests {
    use meridel_iso20022::{OriginalMessage, SettlementWindow};
    use meridel_types::{
        BatchResult, Cancellation, Entry, EntryBody,
        testing::{TEST_TIME_MS, TestConsortium},
    };

    use super::*;
    use crate::{
        journal::{
            ended_transfers::find_ended_repetition,
            history::record_entries,
            migration::migrate_version_5,
            payments::insert_payment,
            pending::{Pending, is_pending_and},
            records::run_with_records,
            withdrawals::record_unpublished_withdrawal,
        },
        message::Origin,
    };

    /// Each transfer has the amount 5, and its number as the transaction id and with `has_uetrs` as its UETR.
    fn build_payment(batch_id: &str, numbers: &[u8], has_uetrs: bool, accepted_at_s: u64) -> Payment {
        let mut batch = TestConsortium::new(4, 1).build_batch(0, batch_id, &vec![(1, 5); numbers.len()]);
        for (transfer, number) in std::iter::zip(&mut batch.transfers, numbers).filter(|_| has_uetrs) {
            transfer.uetr = Some(format!("00000000-0000-4000-8000-{number:012x}").parse().unwrap());
        }
        let mut original = OriginalMessage::from_batch(&batch);
        for (transaction, number) in std::iter::zip(&mut original.transactions, numbers) {
            transaction.transaction_id = Some(number.to_string());
        }
        let origin = Some(Origin::new(String::new(), TEST_TIME_MS + 1000 * accepted_at_s, false));
        Payment { origin, ..Payment::from_message(batch, original, SettlementWindow::default()) }
    }

    /// Indexes the cancellation of `withdrawn` as 0.5.0 has signed it.
    pub fn index_cancellation(records: Records, position: u64, withdrawn: &Payment, time_ms: u64) {
        let Batch { chain_id, debtor, date, .. } = withdrawn.batch;
        let cancellation = Cancellation { batches: vec![CancelledBatch::from_withdrawal(&withdrawn.batch)] };
        let batch = Batch::build_cancellation(chain_id, debtor, date, u64::MAX, cancellation, None);
        let batch = batch.sign(&TestConsortium::new(4, 1).secrets[0].payment_key);
        let body = EntryBody::Batch { batch, result: BatchResult::Executed(Vec::new()) };
        record_entries(records, &[(position, Entry { epoch: 0, time_ms, body })]).unwrap();
    }

    /// Converts a journal that lacks the report of `withdrawn`. With `has_entry`, its index has that withdrawal at
    /// second 10. Returns whether each of `pending` is an ended copy, and whether it is suspended.
    fn convert_journal(withdrawn: &Payment, has_entry: bool, pending: &[Payment]) -> Vec<(bool, bool)> {
        run_with_records(|records| {
            record_unpublished_withdrawal(records, withdrawn).unwrap();
            if has_entry {
                index_cancellation(records, 0, withdrawn, TEST_TIME_MS + 10_000);
            }
            index_cancellation(records, 1, &build_payment("unrelated", &[6], true, 0), TEST_TIME_MS + 18_000);
            for payment in pending {
                insert_payment(records, payment, &payment.compute_identity(), None).unwrap();
            }
            migrate_version_5(records, 5).unwrap();
            let read_state = |(sequence, payment): (u64, &Payment)| {
                let repetition =
                    find_ended_repetition(records, payment, &payment.compute_identity(), Some(sequence));
                (
                    repetition.unwrap().is_some(),
                    is_pending_and(records, sequence, Pending::is_suspended).unwrap(),
                )
            };
            (0..).zip(pending).map(read_state).collect()
        })
    }

    #[test]
    fn withdrawal_whose_id_a_correction_has_taken_ends_only_its_earlier_copies() {
        for (withdrawn_numbers, copy_numbers) in [(&[1][..], &[1][..]), (&[1, 2], &[1, 2]), (&[1], &[3, 1])] {
            for has_uetrs in [true, false] {
                let pending = [
                    ("copy", copy_numbers, 1),
                    ("equal-amounts", &[8, 9][..withdrawn_numbers.len()], 2),
                    ("after-withdrawal", withdrawn_numbers, 15),
                    ("original", &[1, 7], 20),
                    ("after-correction", withdrawn_numbers, 0),
                ];
                let pending =
                    pending.map(|(id, numbers, time_s)| build_payment(id, numbers, has_uetrs, time_s));
                assert_eq!(
                    convert_journal(
                        &build_payment("original", withdrawn_numbers, has_uetrs, 0),
                        true,
                        &pending
                    ),
                    [true, false, false, false, false].map(|is_ended| (is_ended, false)),
                    "{copy_numbers:?} {has_uetrs}"
                );
            }
        }
    }

    #[test]
    fn payment_between_two_withdrawals_with_one_key_is_suspended() {
        for has_correction in [true, false] {
            run_with_records(|records| {
                let withdrawn = build_payment("original", &[1], true, 0);
                record_unpublished_withdrawal(records, &withdrawn).unwrap();
                index_cancellation(records, 0, &withdrawn, TEST_TIME_MS + 10_000);
                index_cancellation(records, 1, &withdrawn, TEST_TIME_MS + 20_000);
                let pending = [("between", 1, 15), ("afterwards", 1, 25), ("original", 2, 30)];
                for &(batch_id, number, time_s) in &pending[..2 + usize::from(has_correction)] {
                    let payment = build_payment(batch_id, &[number], true, time_s);
                    insert_payment(records, &payment, &payment.compute_identity(), None).unwrap();
                }
                migrate_version_5(records, 5).unwrap();
                let is_suspended =
                    |sequence| is_pending_and(records, sequence, Pending::is_suspended).unwrap();
                assert_eq!([0, 1].map(is_suspended), [true, false], "{has_correction}");
            });
        }
    }

    #[test]
    fn withdrawal_whose_report_was_pruned_suspends_a_possible_copy() {
        let withdrawn = build_payment("original", &[1], true, 0);
        let pending = [
            ("copy", 1, 1),
            ("other", 2, 1),
            ("after-withdrawal", 1, 15),
            ("original", 3, 20),
            ("after-correction", 1, 25),
        ];
        let pending =
            pending.map(|(batch_id, number, time_s)| build_payment(batch_id, &[number], true, time_s));
        for (has_entry, pending, expected) in [
            (true, &pending[..3], &[true, false, false][..]),
            (false, &pending[..3], &[true, false, true]),
            (false, &pending[..], &[true, false, true, false, false]),
        ] {
            let expected = Vec::from_iter(expected.iter().map(|&is_suspended| (false, is_suspended)));
            assert_eq!(convert_journal(&withdrawn, has_entry, pending), expected, "{has_entry}");
        }
    }
}
