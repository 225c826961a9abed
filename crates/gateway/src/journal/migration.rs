//! Converts a journal of version 1, which had plain tables and no checksums, or of version 2, which had
//! no claims. The index of the history is read again, since neither held the content of each transfer.
//! Version 3 kept a withdrawal only as a result, and the usage of a token only for one day.
//! Version 4 stored no requests, so nothing shows that its pending payments were read correctly.
//! Version 5 applied a withdrawal neither to the copies of its payment, nor to a leg without its terms,
//! and did not count the batches of a replaced journal against a token.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use borsh::BorshDeserialize;
use meridel_iso20022::{Reason, SettlementWindow};
use meridel_types::{Batch, EntryBody, Receipt, Signature, SignedBatch, Uetr, decode};
use rusqlite::Row;

use super::{
    claims::{Claim, get_deletion_ms, insert_claim, prepare_claim},
    converted_usage::mark_unscanned_usage,
    ended_transfers::{CONVERSION_MARGIN_MS, advance_ending_sequence, record_withdrawn_transfers},
    index::record_transaction_ids,
    keys::{Table, get_final_number},
    lost_signatures::mark_lost_signatures,
    own_withdrawals::record_own_withdrawal,
    payments::{
        StoredPayment, insert_payment, list_payments, load_payment, read_payment, read_result_time_ms,
        record_result,
    },
    pending::{Decision, Event, Expiry, apply_event, apply_to_all, is_pending},
    records::Records,
    signatures::{SignedCopies, record_signature},
    token_usage::store_usage,
    unreported_withdrawals::stop_copies,
    withdrawals::{
        list_all_withdrawn_ids, mark_uncancelled_withdrawals, mark_unreported_withdrawals,
        record_unpublished_withdrawal,
    },
};
use crate::{
    classification::Duplicate,
    identity::{SimilarPolicy, compute_signed_hash},
    message::{Payment, Priority},
    result::{PaymentResult, Refusal},
};

const DROP_TABLES: &str = "DROP TABLE owner; DROP TABLE payments; DROP TABLE results;
    DROP TABLE history_cursor; DROP TABLE holders; DROP TABLE holder_uetrs; DROP TABLE uetrs;";

#[derive(BorshDeserialize)]
enum OldResult {
    Ordered(Receipt),
    NeverOrdered,
    /// The transfer index, the UETR, and the batch id and position of the other batch.
    Duplicates(Vec<(usize, Uetr, String, Option<u64>)>),
}

/// Runs after [`migrate_version_4`], in its transaction.
pub(super) fn migrate_version_5(records: Records, stored_version: u32) -> Result<()> {
    advance_ending_sequence(records)?;
    let (mut reported, mut unreported) = (BTreeSet::new(), Vec::new());
    for batch_id in list_all_withdrawn_ids(records)? {
        let mut withdrawn = list_payments(records, &batch_id)?;
        withdrawn.retain(StoredPayment::is_withdrawn);
        unreported.extend(mark_unreported_withdrawals(records, &batch_id, &withdrawn)?);
        for StoredPayment { sequence, payment, .. } in withdrawn {
            let batch_id = payment.batch.batch_id.clone();
            reported.insert((read_result_time_ms(records, &batch_id)?, sequence, batch_id));
        }
    }
    // The withdrawal of a copy ends nothing more, which only the earlier ending of its original shows.
    for (time_ms, sequence, batch_id) in reported {
        let payment = read_payment(records, &batch_id)?.payment;
        // The position is unknown, and no later check precedes it.
        record_withdrawn_transfers(
            records,
            sequence,
            &payment,
            0,
            time_ms.saturating_sub(CONVERSION_MARGIN_MS),
        )?;
        record_own_withdrawal(records, &payment)?;
    }
    // These come last, since one may be of a copy, and must not make its withdrawn original count as ended already.
    stop_copies(records, &unreported, stored_version >= 5)?;
    mark_unscanned_usage(records)
}

/// Runs after the conversion of any earlier version, in its transaction.
pub(super) fn migrate_version_4(records: Records) -> Result<()> {
    for table in [Table::UnreviewedReadings, Table::SuspectReadings] {
        let marks = records.list_prefix::<String>(&table.build_key(&[]))?;
        marks.iter().try_for_each(|(key, _)| records.remove_key(key))?;
    }
    records.remove_key(&Table::FirstJournal.build_key(&[]))?;
    mark_uncancelled_withdrawals(records)?;
    for (table, event) in [
        (Table::Suspended, Event::Restore),
        (Table::WithdrawalRequests, Event::Decide(Decision::Withdrawal)),
        (Table::Unverified, Event::Upgrade),
    ] {
        for (key, ()) in records.list_prefix(&table.build_key(&[]))? {
            apply_event(records, get_final_number(&key), event.clone())?;
            records.remove_key(&key)?;
        }
    }
    apply_to_all(records, &Event::Upgrade).map(drop)
}

pub(super) fn migrate_version_3(records: Records) -> Result<()> {
    for (key, (day, used)) in records.list_prefix(&Table::TokenUsage.build_key(&[]))? {
        store_usage(records, &key[1..], day, &used)?;
        records.remove_key(&key)?;
    }
    // Suspended payments show that this version has restored the journal.
    for (key, ()) in records.list_prefix(&Table::Suspended.build_key(&[]))? {
        if is_pending(records, get_final_number(&key))? {
            mark_lost_signatures(records)?;
        }
    }
    complete_payments(records)
}

pub(super) fn migrate_version_2(records: Records) -> Result<()> {
    complete_payments(records)?;
    records.remove_key(&Table::Cursor.build_key(&[]))
}

/// Adds the withdrawals and the claims. Version 3 lacks claims, and entries in its index, if `meridel submit`
/// converted it under a running gateway of version 2.
fn complete_payments(records: Records) -> Result<()> {
    let pruned_until_ms = records.find_value(&Table::DeletionMark.build_key(&[]))?.unwrap_or(0);
    let (mut start, end) = (Table::Payments.build_key(&[]), [Table::Payments as u8 + 1]);
    while let Some((key, record)) = records.list_range(&start, &end, 1)?.pop() {
        let stored = load_payment(records, record)?;
        let &StoredPayment { sequence, ref payment, ref result } = &stored;
        if stored.is_withdrawn() {
            record_unpublished_withdrawal(records, payment)?;
        }
        if result.as_ref().is_none_or(PaymentResult::holds_batch_id)
            && records.find_value::<Claim>(&Table::Claims.build_number_key(sequence, &[]))?.is_none()
        {
            insert_claim(records, payment, &prepare_claim(payment, &payment.compute_identity()), sequence)?;
            if let Some(receipt) = result.as_ref().and_then(PaymentResult::get_receipt) {
                record_transaction_ids(records, payment, receipt)?;
            }
            if get_deletion_ms(payment) >= pruned_until_ms {
                records.remove_key(&Table::Cursor.build_key(&[]))?;
            }
        }
        start = [&key[..], &[0]].concat();
    }
    Ok(())
}

/// Returns the chain id and the bank that own the journal.
pub(super) fn migrate_version_1(records: Records) -> Result<(String, String)> {
    let connection = records.get_connection();
    let verdict: String = connection.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
    ensure!(verdict == "ok", "it is damaged: {verdict}");
    let owner = connection.query_row("SELECT chain_id, bank FROM owner", [], |row| row.try_into())?;
    let query = "SELECT batch, original, result, finished_at_ms, batch_id
        FROM payments LEFT JOIN results ON payment = id ORDER BY id";
    connection
        .prepare(query)?
        .query_and_then([], |row| migrate_payment(records, row))?
        .collect::<Result<()>>()?;
    connection.execute_batch(DROP_TABLES)?;
    Ok(owner)
}

fn migrate_payment(records: Records, row: &Row) -> Result<()> {
    let (batch, original, result, finished_at_ms, batch_id): (
        Vec<u8>,
        String,
        Option<Vec<u8>>,
        Option<i64>,
        String,
    ) = row.try_into()?;
    let migrate = || {
        let payment = Payment {
            batch: decode(&batch)?,
            original: serde_json::from_str(&original)?,
            window: SettlementWindow::default(),
            similar_policy: SimilarPolicy::RefuseOnSameDate,
            priority: Priority::Normal,
            origin: None,
            delivery: None,
        };
        let batch = &payment.batch;
        let has_same_shape = batch.transfers.len() == payment.original.transactions.len();
        ensure!(batch.batch_id == batch_id && has_same_shape, "its batch is damaged");
        ensure!(result.is_some() == finished_at_ms.is_some(), "its result is damaged");
        let expiry = Expiry { time_ms: batch.expires_at_ms, provisional_start: None };
        let sequence = insert_payment(records, &payment, &payment.compute_identity(), Some(expiry))?;
        match result.as_deref().map(decode).transpose()? {
            Some(result) => {
                let result = convert_result(batch, result)?;
                let local_time_ms = finished_at_ms.unwrap_or(0).cast_unsigned();
                let time_ms = result.get_receipt().map_or(local_time_ms, |receipt| receipt.entry.time_ms);
                record_result(records, sequence, &payment, result, time_ms)
            }
            None => {
                let is_signed = find_reservation(records, batch)?;
                let may_be_signed =
                    is_signed.unwrap_or(batch.transfers.iter().all(|transfer| transfer.uetr.is_none()));
                if may_be_signed {
                    let copy = SignedCopies {
                        last_ms: batch.expires_at_ms,
                        ledger_size: u64::MAX,
                        ..Default::default()
                    };
                    record_signature(records, compute_signed_hash(batch), batch.get_window_ms().end, copy)
                } else {
                    Ok(())
                }
            }
        }
    };
    migrate().with_context(|| format!("cannot convert the payment {batch_id:?}"))
}

fn compute_content_hash(batch: &Batch) -> meridel_types::Hash {
    SignedBatch::new(batch.clone(), Signature([0; 64])).get_content_hash()
}

/// Only a batch with UETRs had a reservation, whose hash also shows damage to the batch. Returns whether
/// the reserved batch was signed.
fn find_reservation(records: Records, batch: &Batch) -> Result<Option<bool>> {
    let query = "SELECT is_signed FROM holders WHERE content_hash = ?";
    let mut statement = records.get_connection().prepare_cached(query)?;
    if let Some(is_signed) = statement.query_map([compute_content_hash(batch).0], |row| row.get(0))?.next() {
        return Ok(Some(is_signed?));
    }
    let has_uetr = batch.transfers.iter().any(|transfer| transfer.uetr.is_some());
    let query = "SELECT 1 FROM holders WHERE batch_id = ? AND release_at_ms = ? AND position IS NULL";
    let release_at_ms = batch.expires_at_ms.min(batch.get_window_ms().end).cast_signed();
    let is_damaged = has_uetr
        && records.get_connection().prepare_cached(query)?.exists((&batch.batch_id, release_at_ms))?;
    ensure!(!is_damaged, "its batch is damaged");
    Ok(None)
}

fn convert_result(batch: &Batch, result: OldResult) -> Result<PaymentResult> {
    Ok(PaymentResult::Refused(match result {
        OldResult::Ordered(receipt) => {
            receipt.verify_inclusion().context("its receipt is damaged")?;
            let is_own = matches!(&receipt.entry.body, EntryBody::Batch { batch: ordered, .. }
                if ordered.get_content_hash() == compute_content_hash(batch));
            ensure!(is_own, "its batch is damaged");
            return Ok(PaymentResult::Ordered(Receipt::into(receipt)));
        }
        OldResult::NeverOrdered => Refusal::from_rejection(
            Reason::Expired.with("the date window ended before the batch was ordered"),
        ),
        OldResult::Duplicates(duplicates) => {
            // That version compared only the UETR. The index tells whether the payment is the same.
            let convert = |(transfer_index, _, batch_id, _): (usize, _, String, _)| {
                let detail = format!("a payment with this UETR was in batch {batch_id:?}");
                let duplicate = Duplicate { transfer_index, reason: Reason::RepeatedIdentifier, detail };
                (transfer_index < batch.transfers.len()).then_some(duplicate)
            };
            Refusal::from_duplicates(duplicates.into_iter().filter_map(convert).collect())
        }
    }))
}

#[cfg(test)]
mod tests {
    use meridel_iso20022::OriginalMessage;
    use meridel_types::{TradeTerms, testing::TestConsortium};

    use super::*;
    use crate::{
        journal::{
            ended_transfers::find_ended_repetition, pending::remove_pending, records::run_with_records,
            unreported_withdrawals::tests::index_cancellation, withdrawals::is_withdrawn,
        },
        message::Origin,
    };

    fn build_leg(batch_id: &str, accepted_at_ms: u64) -> Payment {
        let mut batch = TestConsortium::new(4, 1).build_batch(0, batch_id, &[(1, 5)]);
        batch.transfers[0].uetr = Some("00000000-0000-4000-8000-000000000001".parse().unwrap());
        let receive_currency = "USD".parse().unwrap();
        batch.trade =
            Some(Box::new(TradeTerms { trade_id: "FX".into(), receive_currency, receive_amount: 6 }));
        let origin = Some(Origin::new(String::new(), accepted_at_ms, false));
        let original = OriginalMessage::from_batch(&batch);
        Payment { origin, ..Payment::from_message(batch, original, SettlementWindow::default()) }
    }

    #[test]
    fn withdrawal_of_version_5_covers_its_leg_without_terms_and_its_earlier_copies() {
        run_with_records(|records| {
            let payments =
                [("leg", 10), ("copy", 20), ("afterwards", 2990)].map(|(id, time_ms)| build_leg(id, time_ms));
            for payment in &payments {
                insert_payment(records, payment, &payment.compute_identity(), None).unwrap();
            }
            record_unpublished_withdrawal(records, &payments[0]).unwrap();
            // Version 5 stored only the result, here with the ledger time 3000. The estimate of the last acceptance lags.
            let refusal = serde_json::to_vec(&Refusal::from_withdrawal()).unwrap();
            records.put_value(&Table::Results.build_id_key("leg", b"leg"), &(3000u64, 1u8, refusal)).unwrap();
            remove_pending(records, 0).unwrap();
            let outright = payments[0].find_form_without_terms().unwrap();
            let list_stopped = || {
                let is_ended = |sequence: u64| {
                    let copy = &payments[sequence as usize];
                    find_ended_repetition(records, copy, &copy.compute_identity(), Some(sequence))
                        .unwrap()
                        .is_some()
                };
                [
                    is_withdrawn(records, &outright, &outright.compute_identity()).unwrap(),
                    is_ended(1),
                    is_ended(2),
                ]
            };
            assert_eq!(list_stopped(), [false; 3]);
            migrate_version_5(records, 5).unwrap();
            assert_eq!(list_stopped(), [true, true, false]);
        });
    }

    #[test]
    fn withdrawal_of_a_copy_under_version_5_ends_no_correction_whatever_the_ids() {
        // In the third case, another journal has withdrawn the original under another spelling. In the last, the
        // first message is a copy that a payment with its id has replaced, and the third is a copy of the second.
        for (ids, is_ended) in [
            (["a", "b", "c"], false),
            (["b", "a", "c"], false),
            (["7", "a", "c"], false),
            (["replaced", "a", "c"], true),
        ] {
            check_correction(ids, is_ended);
        }
    }

    #[test]
    #[should_panic(expected = r#"["b", "a", "b"]"#)]
    fn known_issue_the_upgrade_ends_a_correction_under_the_id_of_its_original() {
        check_correction(["b", "a", "b"], false);
    }

    /// `ids` are those of an original and its copy, which version 5 has withdrawn, and of a correction between the two.
    fn check_correction(ids: [&str; 3], is_ended: bool) {
        run_with_records(|records| {
            let [original, copy, correction] =
                [(0, 10), (1, 20), (2, 9000)].map(|(index, time_ms)| build_leg(ids[index], time_ms));
            let refusal = serde_json::to_vec(&Refusal::from_withdrawal()).unwrap();
            let mut replacement = None;
            for (payment, time_ms) in [(&original, 5000u64), (&copy, 15_000)] {
                let sequence = insert_payment(records, payment, &payment.compute_identity(), None).unwrap();
                let mut spelling = payment.clone();
                spelling.batch.batch_id = spelling.batch.batch_id.replace('7', "007");
                record_unpublished_withdrawal(records, &spelling).unwrap();
                index_cancellation(records, sequence, payment, time_ms);
                remove_pending(records, sequence).unwrap();
                let batch_id = &payment.batch.batch_id;
                if batch_id == "replaced" {
                    let mut other = build_leg(batch_id, 6000);
                    other.batch.transfers[0].uetr = None;
                    other.batch.transfers[0].amount += 1;
                    replacement = Some(other);
                } else if batch_id != ids[2] {
                    let key = Table::Results.build_id_key(batch_id, batch_id.as_bytes());
                    records.put_value(&key, &(time_ms, 1u8, &refusal)).unwrap();
                }
            }
            if let Some(other) = replacement {
                insert_payment(records, &other, &other.compute_identity(), None).unwrap();
            }
            let identity = correction.compute_identity();
            let sequence = insert_payment(records, &correction, &identity, None).unwrap();
            migrate_version_5(records, 5).unwrap();
            let repetition = find_ended_repetition(records, &correction, &identity, Some(sequence));
            assert_eq!(repetition.unwrap().is_some(), is_ended, "{ids:?}");
        });
    }
}
