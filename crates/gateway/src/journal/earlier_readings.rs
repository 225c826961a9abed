//! Pending payments whose files an earlier release has parsed. The journal holds no file, so one that shows
//! a trace of a known error of those parsers is suspended until this release reads its file alike.
//! So are the payments that would otherwise pass it.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::Result;
use meridel_iso20022::{BusinessTimeZone, Directory};
use meridel_types::{BankId, Error, MemberRecord};

use super::{
    Journal, StoredPayment,
    keys::{Table, get_final_number},
    known::KnownReader,
    payments::read_payment,
    records::Records,
};
use crate::message::{Payment, overrides_alias};

impl Journal {
    /// Reviews each such payment once, and passes the sequence numbers of the newly suspended ones to `callback`.
    /// `members` and `ledger_time_ms` must be from a fresh read, up to which the history is indexed.
    pub(crate) async fn review_earlier_readings(
        &self,
        members: Arc<[MemberRecord]>,
        ledger_time_ms: u64,
        directory: Arc<Directory>,
        zone: BusinessTimeZone,
        callback: impl FnOnce(Vec<u64>) + Send + 'static,
    ) -> Result<(), Error> {
        let review = move |records: Records| {
            let mut suspended = Vec::new();
            // By `Priority`: the first and the last time of each suspended payment.
            let mut periods_ms = [BTreeSet::new(), BTreeSet::new()];
            for (key, batch_id) in records.list_prefix::<String>(&Table::UnreviewedReadings.build_key(&[]))? {
                let (sequence, payment) = (get_final_number(&key), read_payment(records, &batch_id)?.payment);
                records.remove_key(&key)?;
                // Its entry decides it, and no later payment can pass it.
                if KnownReader::new(records, None).find_ordered_copy(&payment.compute_identity())?.is_some() {
                    continue;
                }
                let periods_ms = &mut periods_ms[payment.priority as usize];
                let (due_ms, last_ms) =
                    (payment.window.get_earliest_ms().max(ledger_time_ms), payment.get_last_ms());
                let follows_suspended = due_ms <= last_ms
                    && periods_ms.range(..=(due_ms, u64::MAX)).any(|&(_, other_ms)| due_ms <= other_ms);
                if follows_suspended
                    || payment.window.has_misread_time(payment.batch.date, &zone)
                    || has_merged_rows(&payment, &directory, &members)
                    || pays_former_alias_owner(&payment, &members)
                {
                    records.put_value(&Table::SuspectReadings.build_number_key(sequence, &[]), &batch_id)?;
                    suspended.push(sequence);
                    periods_ms.insert((due_ms, last_ms));
                }
            }
            Ok(suspended)
        };
        self.database.run_with_callback(review, callback).await
    }
}

/// A CSV cell that has merged two rows holds a line break, a currency cell and a creditor cell.
fn has_merged_rows(payment: &Payment, directory: &Directory, members: &[MemberRecord]) -> bool {
    let is_currency = |cell: &str| {
        cell.to_ascii_uppercase().parse().is_ok_and(|currency| directory.find_exponent(currency).is_some())
    };
    let is_bank = |cell: &str| {
        BankId::normalize(&String::from_iter(cell.split_whitespace())).is_ok()
            || members.iter().flat_map(|record| &record.member.aliases).any(|alias| alias == cell)
    };
    let is_merged = |text: &String| {
        let cells = (text.split(['\n', '\r', ',', ';', '\t']))
            .map(|cell| cell.trim_matches(|character: char| character.is_whitespace() || character == '"'));
        text.contains(['\n', '\r'])
            && text.matches([',', ';', '\t']).count() >= 2
            && cells.clone().any(is_currency)
            && cells.clone().any(is_bank)
    };
    let mut texts = (payment.original.transactions.iter())
        .flat_map(|transaction| [&transaction.end_to_end_id, &transaction.transaction_id])
        .flatten();
    !payment.original.is_iso_message() && texts.any(is_merged)
}

/// Earlier releases resolved a name by the aliases of genesis, even if a later member had taken it over.
fn pays_former_alias_owner(payment: &Payment, members: &[MemberRecord]) -> bool {
    (0..members.len()).any(|index| {
        let owner = &members[index..=index];
        !owner[0].member.aliases.is_empty()
            && payment.batch.transfers.iter().any(|transfer| transfer.creditor == owner[0].member.bank)
            && members[index + 1..].iter().any(|later| overrides_alias(&later.member, owner))
    })
}

/// Call it in a conversion.
pub(super) fn mark_earlier_readings(records: Records) -> Result<()> {
    let pending = records.list_prefix::<(String, Option<u64>)>(&Table::Pending.build_key(&[]))?;
    pending.iter().try_for_each(|(key, (batch_id, _))| {
        records.put_value(&Table::UnreviewedReadings.build_number_key(get_final_number(key), &[]), batch_id)
    })
}

fn has_mark(records: Records, table: Table, sequence: u64) -> Result<bool> {
    Ok(records.find_value::<String>(&table.build_number_key(sequence, &[]))?.is_some())
}

pub(super) fn has_suspect_reading(records: Records, sequence: u64) -> Result<bool> {
    has_mark(records, Table::SuspectReadings, sequence)
}

/// Whether the payment is suspect, or may still become so.
pub(super) fn has_unconfirmed_reading(records: Records, sequence: u64) -> Result<bool> {
    Ok(has_suspect_reading(records, sequence)? || has_mark(records, Table::UnreviewedReadings, sequence)?)
}

pub(super) fn remove_reading_marks(records: Records, sequence: u64) -> Result<()> {
    [Table::UnreviewedReadings, Table::SuspectReadings]
        .into_iter()
        .try_for_each(|table| records.remove_key(&table.build_number_key(sequence, &[])))
}

/// Confirms the reading of `stored` unless `retry` has other limits. A retry only states the same times.
pub(super) fn confirm_reading(records: Records, stored: &StoredPayment, retry: &Payment) -> Result<()> {
    let get_limits_ms =
        |payment: &Payment| (payment.window.get_earliest_ms(), payment.window.get_latest_ms());
    if stored.payment.window.has_time_of_day() && get_limits_ms(&stored.payment) != get_limits_ms(retry) {
        return Ok(());
    }
    remove_reading_marks(records, stored.sequence)
}
