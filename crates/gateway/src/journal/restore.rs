//! What a new or restored journal cannot know: the withdrawals and the signatures of the one that it replaces.

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{Date, Entry, EntryBody, Error, PublicKey};

use super::{Journal, keys::Table, payments::read_payment, records::Records};
use crate::message::Payment;

/// The part of a fresh read that decides whether a signed batch can still be ordered.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct LedgerView {
    pub time_ms: u64,
    pub payment_key: PublicKey,
}

impl Journal {
    /// The gateway that wrote a restored backup has stopped by the first read, or has another key.
    pub(crate) async fn record_first_read(&self, view: LedgerView) -> Result<(), Error> {
        let record = move |records: Records| match find_first_read(records)? {
            Some(None) => records.put_value(&Table::Restore.build_key(&[]), &Some(view)),
            _ => Ok(()),
        };
        self.database.run_operation(record).await
    }
}

fn find_first_read(records: Records) -> Result<Option<Option<LedgerView>>> {
    records.find_value(&Table::Restore.build_key(&[]))
}

pub(super) fn mark_backup(records: Records) -> Result<()> {
    records.remove_key(&Table::FirstJournal.build_key(&[]))?;
    records.put_value(&Table::Restore.build_key(&[]), &None::<LedgerView>)
}

/// Keeps the gateway from paying a pending payment until it is sent again.
pub(super) fn suspend_payment(records: Records, sequence: u64) -> Result<()> {
    records.put_value(&Table::Suspended.build_number_key(sequence, &[]), &())
}

/// Like [`suspend_payment`], but any message with the same transfers ends it.
pub(super) fn mark_unverified(records: Records, sequence: u64) -> Result<()> {
    records.put_value(&Table::Unverified.build_number_key(sequence, &[]), &())
}

pub(super) fn is_suspended(records: Records, sequence: u64) -> Result<bool> {
    let find_mark = |table: Table| records.find_value::<()>(&table.build_number_key(sequence, &[]));
    Ok(find_mark(Table::Suspended)?.or(find_mark(Table::Unverified)?).is_some())
}

pub(super) fn remove_suspension(records: Records, sequence: u64) -> Result<()> {
    [Table::Suspended, Table::Unverified]
        .into_iter()
        .try_for_each(|table| records.remove_key(&table.build_number_key(sequence, &[])))
}

/// Compares an unverified payment with `copy`, which waits behind it. Returns whether that ends its suspension.
pub(super) fn verify_by_copy(records: Records, sequence: u64, copy: &Payment) -> Result<bool> {
    let key = Table::Unverified.build_number_key(sequence, &[]);
    if records.find_value::<()>(&key)?.is_some()
        && let Some((batch_id, _)) =
            records.find_value::<(String, Option<u64>)>(&Table::Pending.build_number_key(sequence, &[]))?
        && read_payment(records, &batch_id)?.payment.compute_content().transfers_hash
            == copy.compute_content().transfers_hash
    {
        records.remove_key(&key)?;
        return Ok(!is_suspended(records, sequence)?);
    }
    Ok(false)
}

pub(super) fn mark_new_journal(records: Records) -> Result<()> {
    mark_backup(records)?;
    records.put_value(&Table::FirstJournal.build_key(&[]), &None::<u64>)
}

/// Notes whether another journal has signed one of the bank's `entries` before this one's first scan.
pub(super) fn detect_earlier_journal(
    records: Records,
    ledger_size: u64,
    entries: &[(u64, Entry)],
) -> Result<()> {
    let key = Table::FirstJournal.build_key(&[]);
    let Some(first_size) = records.find_value::<Option<u64>>(&key)? else { return Ok(()) };
    let is_earlier = |(position, entry): &(u64, Entry)| {
        *position < first_size.unwrap_or(ledger_size)
            && matches!(&entry.body, EntryBody::Batch { batch, .. } if batch.history_check.is_some())
    };
    match first_size {
        _ if entries.iter().any(is_earlier) => records.remove_key(&key),
        None => records.put_value(&key, &Some(ledger_size)),
        Some(_) => Ok(()),
    }
}

/// Whether a copy that only the replaced journal has recorded could still settle. Its history
/// check ends with the day, and its signature with the key.
pub(super) fn may_have_lost_signature(records: Records, payment: &Payment, view: LedgerView) -> Result<bool> {
    if records.find_value::<Option<u64>>(&Table::FirstJournal.build_key(&[]))?.is_some() {
        return Ok(false);
    }
    Ok(find_first_read(records)?.map(|first| first.unwrap_or(view)).is_some_and(|first| {
        first.payment_key == view.payment_key
            && Date::from_unix_ms(first.time_ms) == Date::from_unix_ms(view.time_ms)
            && payment.window.get_earliest_ms() <= first.time_ms
            && view.time_ms <= payment.get_last_ms()
    }))
}
