//! What a new or restored journal cannot know: the withdrawals and the signatures of the one that it replaces.

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{Date, Entry, EntryBody, Error, PublicKey};

use super::{Journal, keys::Table, known::KnownReader, readings::is_unverified, records::Records};
use crate::{classification::Status, message::Payment};

pub(crate) const LOST_CORRECTION_CAUSE: &str = "this message may have been signed before the journal was restored, so withdraw the suspended payment first";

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

    /// Call it once the index has an entry that revokes every signature from before the restore.
    pub(crate) async fn forget_lost_signatures(&self) -> Result<(), Error> {
        self.database
            .run_operation(|records: Records| records.remove_key(&Table::Restore.build_key(&[])))
            .await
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

pub(super) fn is_suspended(records: Records, sequence: u64) -> Result<bool> {
    Ok(records.find_value::<()>(&Table::Suspended.build_number_key(sequence, &[]))?.is_some()
        || is_unverified(records, sequence)?)
}

/// Reverses [`suspend_payment`].
pub(super) fn remove_suspension(records: Records, sequence: u64) -> Result<()> {
    records.remove_key(&Table::Suspended.build_number_key(sequence, &[]))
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
/// check ends with the day, and its signature with the key. `payment_key` is `None` if it was not read.
pub(super) fn may_have_lost_signature(
    records: Records,
    payment: &Payment,
    time_ms: u64,
    payment_key: Option<PublicKey>,
) -> Result<bool> {
    if records.find_value::<Option<u64>>(&Table::FirstJournal.build_key(&[]))?.is_some() {
        return Ok(false);
    }
    let Some(first) = find_first_read(records)? else { return Ok(false) };
    let first_ms = first.map_or(time_ms, |first| first.time_ms);
    Ok(first.zip(payment_key).is_none_or(|(first, key)| first.payment_key == key)
        && Date::from_unix_ms(first_ms) == Date::from_unix_ms(time_ms)
        && payment.window.get_earliest_ms() <= first_ms
        && time_ms <= payment.get_last_ms())
}

/// Whether a suspended payment has the identifiers of `payment`, which may have replaced it after the backup.
pub(super) fn may_be_lost_correction(
    records: Records,
    payment: &Payment,
    time_ms: u64,
    payment_key: Option<PublicKey>,
) -> Result<bool> {
    if may_have_lost_signature(records, payment, time_ms, payment_key)? {
        let known =
            KnownReader::new(records, Some(time_ms)).read_known(&payment.compute_identity(), false)?;
        let transfer_statuses = known.transfers.values().flatten().map(|transfer| transfer.status);
        for status in known.batches.iter().map(|batch| batch.status).chain(transfer_statuses) {
            if let Status::Open { sequence: Some(sequence), .. } = status
                && is_suspended(records, sequence)?
            {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use meridel_iso20022::{OriginalMessage, SettlementWindow};
    use meridel_types::{Batch, BatchResult, DAY_MS, HistoryCheck, testing::TestConsortium};

    use super::*;

    #[derive(Debug, PartialEq)]
    enum JournalKind {
        Restored,
        Replacement,
        First,
    }

    #[test]
    fn lost_signature_is_excluded_only_if_none_can_settle() {
        use JournalKind::*;
        let consortium = TestConsortium::new(4, 1);
        let batch = consortium.build_batch(0, "rent", &[(1, 5)]);
        let build_view = |day_count: u64, key_index: usize| LedgerView {
            time_ms: batch.date.get_start_ms() + day_count * DAY_MS + 1,
            payment_key: consortium.secrets[key_index].payment_key.get_public_key(),
        };
        for (kind, is_held, day_count, key_index, expected) in [
            (Restored, false, 0, 0, false),
            (Restored, true, 0, 0, true),
            (Restored, false, 1, 0, true),
            (Restored, false, 0, 1, true),
            (Replacement, false, 0, 0, false),
            (Replacement, true, 0, 0, true),
            (First, false, 0, 0, true),
        ] {
            let (connection, cache) = (rusqlite::Connection::open_in_memory().unwrap(), Default::default());
            let records = Records(&connection, &cache);
            records.create_tables().unwrap();
            if kind == Restored { mark_backup(records) } else { mark_new_journal(records) }.unwrap();
            if kind == Replacement {
                let history_check = Some(HistoryCheck { ledger_size: 0, date: batch.date });
                let batch = Batch { history_check, ..batch.clone() }.sign(&consortium.secrets[0].payment_key);
                let body = EntryBody::Batch { batch, result: BatchResult::Expired };
                detect_earlier_journal(records, 1, &[(0, Entry { epoch: 0, time_ms: 0, body })]).unwrap();
            }
            records.put_value(&Table::Restore.build_key(&[]), &Some(build_view(0, 0))).unwrap();
            let window = is_held
                .then(|| SettlementWindow::from_value_date(Date(batch.date.0 + 1), &Default::default()));
            let payment = Payment::from_message(
                batch.clone(),
                OriginalMessage::from_batch(&batch),
                window.unwrap_or_default(),
            );
            let LedgerView { time_ms, payment_key } = build_view(day_count, key_index);
            assert_eq!(
                !may_have_lost_signature(records, &payment, time_ms, Some(payment_key)).unwrap(),
                expected,
                "{:?}",
                (kind, is_held, day_count, key_index)
            );
        }
    }
}
