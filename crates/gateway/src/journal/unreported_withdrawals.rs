//! Converts the withdrawals of version 5 whose report is gone, since a correction has taken its id or its retention
//! has ended. Only the message's hashes remain. See journal/bugs/withdrawal-without-report.md.

use anyhow::Result;
use foldhash::{HashMap, HashSet};
use meridel_types::{Batch, DAY_MS, Hash, Uetr, compute_transfers_hash};

use super::{
    StoredPayment,
    ended_transfers::{CONVERSION_MARGIN_MS, record_unreported_ending},
    history::find_scan_time_ms,
    index::list_record_times_ms,
    keys::Table,
    payments::{list_payments, read_payment},
    pending::{Event, apply_event, list_pending},
    records::Records,
};
use crate::{
    config::MIN_RETENTION_DAYS,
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

/// Stops the copies of `messages`, each of which has its batch id, among the pending payments and `withdrawn_ids`.
pub(super) fn stop_copies(
    records: Records,
    messages: &[(String, BatchContent)],
    withdrawn_ids: impl Iterator<Item = String>,
) -> Result<()> {
    if messages.is_empty() {
        return Ok(());
    }
    let (index, record_times_ms) = (WithdrawalIndex::new(messages), list_record_times_ms(records)?);
    let pruned_until_ms = compute_pruned_until_ms(records)?;
    for copy_id in
        list_pending(records)?.into_iter().map(|(_, pending)| pending.batch_id).chain(withdrawn_ids)
    {
        let StoredPayment { sequence, payment, result } = read_payment(records, &copy_id)?;
        let accepted_at_ms = payment.origin.as_ref().map_or(0, |origin| origin.accepted_at_ms);
        for (message_index, keys) in index.find_repeated_keys(&payment) {
            let (batch_id, content) = &messages[message_index];
            let corrections = list_payments(records, batch_id)?;
            let find_acceptance = |stored: &StoredPayment| {
                Some((stored.sequence, stored.payment.origin.as_ref()?.accepted_at_ms))
            };
            if let Some((end_sequence, end_ms)) = corrections.iter().filter_map(find_acceptance).min() {
                // The withdrawal precedes its correction, so it is no later than the bank's last record before that.
                let earlier_times_ms =
                    record_times_ms.iter().filter(|&&time_ms| time_ms <= end_ms + CONVERSION_MARGIN_MS);
                let time_ms = earlier_times_ms.max().unwrap_or(&end_ms).saturating_sub(CONVERSION_MARGIN_MS);
                record_unreported_ending(
                    records,
                    (batch_id, content),
                    (sequence, &payment),
                    &keys,
                    end_sequence,
                    time_ms,
                )?;
            } else if result.is_none()
                && accepted_at_ms < pruned_until_ms
                && payment.compute_content().earliest_ms == content.earliest_ms
            {
                // It is as likely to be the original or the correction of the withdrawn message, so its sender decides.
                apply_event(records, sequence, Event::Restore)?;
            }
        }
    }
    Ok(())
}

/// Returns a time from which on no report has been deleted by its retention.
fn compute_pruned_until_ms(records: Records) -> Result<u64> {
    let (start, end) = (Table::Finished.build_key(&[]), [Table::Finished as u8 + 1]);
    let oldest = records.list_range::<String>(&start, &end, 1)?.pop();
    let oldest_ms = oldest
        .and_then(|(key, _)| key[start.len()..].first_chunk().copied())
        .map_or(u64::MAX, u64::from_be_bytes);
    let scan_time_ms = find_scan_time_ms(records)?.unwrap_or(u64::MAX);
    Ok(oldest_ms.min(scan_time_ms.saturating_sub(u64::from(MIN_RETENTION_DAYS) * DAY_MS)))
}

#[cfg(test)]
mod tests {
    use meridel_iso20022::{OriginalMessage, SettlementWindow};
    use meridel_types::{
        BatchResult, Entry, EntryBody,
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

    /// Converts a journal that has withdrawn `withdrawn` at second 10, and lacks its report. Returns whether each of
    /// `pending` is an ended copy, and whether it is suspended.
    fn convert_journal(withdrawn: &Payment, pending: &[Payment]) -> Vec<(bool, bool)> {
        run_with_records(|records| {
            record_unpublished_withdrawal(records, withdrawn).unwrap();
            let consortium = TestConsortium::new(4, 1);
            let batch = consortium.build_batch(0, "C/1", &[]).sign(&consortium.secrets[0].payment_key);
            let body = EntryBody::Batch { batch, result: BatchResult::Executed(Vec::new()) };
            record_entries(records, &[(0, Entry { epoch: 0, time_ms: TEST_TIME_MS + 10_000, body })])
                .unwrap();
            for payment in pending {
                insert_payment(records, payment, &payment.compute_identity(), None).unwrap();
            }
            migrate_version_5(records).unwrap();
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
                    convert_journal(&build_payment("original", withdrawn_numbers, has_uetrs, 0), &pending),
                    [true, false, false, false, false].map(|is_ended| (is_ended, false)),
                    "{copy_numbers:?} {has_uetrs}"
                );
            }
        }
    }

    #[test]
    fn withdrawal_whose_report_was_pruned_suspends_a_possible_copy() {
        let pending = [build_payment("copy", &[1], true, 1), build_payment("other", &[2], true, 1)];
        let states = convert_journal(&build_payment("original", &[1], true, 0), &pending);
        assert_eq!(states, [(false, true), (false, false)]);
    }
}
