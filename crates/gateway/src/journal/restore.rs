//! What a journal from a backup cannot know: the withdrawals and the signatures after that backup.

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{Date, Error, PublicKey};

use super::{Journal, keys::Table, records::Records};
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
    records.put_value(&Table::Restore.build_key(&[]), &None::<LedgerView>)
}

/// Keeps the gateway from paying a pending payment until it is sent again.
pub(super) fn suspend_payment(records: Records, sequence: u64) -> Result<()> {
    records.put_value(&Table::Suspended.build_number_key(sequence, &[]), &())
}

pub(super) fn is_suspended(records: Records, sequence: u64) -> Result<bool> {
    Ok(records.find_value::<()>(&Table::Suspended.build_number_key(sequence, &[]))?.is_some())
}

/// Whether a copy that was signed between the backup and the restore could still settle. Its history
/// check ends with the day, and its signature with the key.
pub(super) fn may_have_lost_signature(records: Records, payment: &Payment, view: LedgerView) -> Result<bool> {
    Ok(find_first_read(records)?.map(|first| first.unwrap_or(view)).is_some_and(|first| {
        first.payment_key == view.payment_key
            && Date::from_unix_ms(first.time_ms) == Date::from_unix_ms(view.time_ms)
            && payment.window.get_earliest_ms() <= first.time_ms
            && view.time_ms <= payment.get_last_ms()
    }))
}
