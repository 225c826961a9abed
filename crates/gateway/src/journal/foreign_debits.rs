//! Counts the bank's settled batches that this journal lacks. Unless the bank also pays through a library
//! or another journal, each one shows that somebody else has its payment key.

use std::time::Duration;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{Date, Entry, Error, Hash};

use super::{
    Journal,
    claims::has_claim,
    keys::{Table, get_final_number},
    payments::find_payment,
    records::Records,
    retention::{PRUNED_PER_OPERATION, RETENTION_MS, schedule_deletion},
    token_usage::{add_foreign_totals, add_foreign_usage, add_token_totals, find_foreign_usage_start},
};
use crate::{
    identity::compute_signed_hash,
    message::{Origin, Totals, sum_amounts},
};

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The counter is in the journal, since a scan of `meridel submit` may be the one that finds such a batch.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct ForeignDebits {
    /// Earlier entries are counted, or precede the journal.
    next_position: u64,
    count: u64,
}

fn find_debits(records: Records) -> Result<Option<ForeignDebits>> {
    records.find_value(&Table::ForeignDebits.build_key(&[]))
}

/// Returns the position after the last foreign debit, or that from which on the journal counts them.
pub(super) fn find_foreign_end(records: Records) -> Result<Option<u64>> {
    Ok(find_debits(records)?.map(|debits| debits.next_position))
}

fn read_count(records: Records) -> Result<u64> {
    Ok(find_debits(records)?.map_or(0, |debits| debits.count))
}

/// Returns the count. In a journal that has none yet, it starts with the entry at `position`.
pub(super) fn start_counting(records: Records, position: u64) -> Result<u64> {
    if let Some(debits) = find_debits(records)? {
        return Ok(debits.count);
    }
    let debits = ForeignDebits { next_position: position, count: 0 };
    records.put_value(&Table::ForeignDebits.build_key(&[]), &debits).map(|()| 0)
}

/// A batch that has moved money, or has queued a transfer.
pub(super) struct Debit {
    position: u64,
    time_ms: u64,
    batch_id: String,
    signed_hash: Hash,
    /// Of the transfers that were not rejected. `None` for a library's batch, which no token has sent.
    totals: Option<Totals>,
}

pub(super) fn list_debits(entries: &[(u64, Entry)]) -> Vec<Debit> {
    let convert = |&(position, ref entry): &(u64, Entry)| {
        let batch = entry.as_batch().filter(|_| entry.count_outcomes().count_unrejected() > 0)?;
        let records = std::iter::zip(&batch.transfers, entry.find_outcomes()?);
        let unrejected = records.filter(|(_, outcome)| !outcome.is_rejected()).map(|(transfer, _)| transfer);
        Some(Debit {
            position,
            time_ms: entry.time_ms,
            batch_id: batch.batch_id.clone(),
            signed_hash: compute_signed_hash(batch),
            totals: batch.history_check.is_some().then(|| sum_amounts(unrejected)),
        })
    };
    entries.iter().filter_map(convert).collect()
}

/// Adds the totals of `debit`, which an earlier release has indexed, if another journal has signed it. A retry that
/// followed its entry has claimed it without a charge. Only an estimate shows that order, so it counts for that token alone.
pub(super) fn add_lost_usage(records: Records, debit: &Debit) -> Result<()> {
    let Debit { time_ms, batch_id, signed_hash, totals: Some(totals), .. } = debit else { return Ok(()) };
    let day = Date::from_unix_ms(*time_ms);
    if !has_claim(records, batch_id, *signed_hash)? {
        return add_foreign_totals(records, day, totals.clone());
    }
    match find_payment(records, batch_id)?.and_then(|stored| stored.payment.origin.clone()) {
        Some(Origin { token, accepted_at_ms, is_charged: false, .. }) if accepted_at_ms > *time_ms => {
            add_token_totals(records, token.as_bytes(), day, totals.clone())
        }
        _ => Ok(()),
    }
}

fn log_debit(position: u64, batch_id: &str) {
    tracing::warn!(position, batch_id, "another client has debited the bank");
}

/// Counts the bank's debits of a scan, which are in their order, and returns the total.
pub(super) fn count_foreign_debits(records: Records, scanned: &[Debit]) -> Result<u64> {
    let Some(stored) = find_debits(records)? else { return Ok(0) };
    let (mut debits, mut unlogged_keys) = (stored, Vec::new());
    let usage_start = find_foreign_usage_start(records)?.unwrap_or(u64::MAX);
    for &Debit { position, time_ms, ref batch_id, signed_hash, ref totals } in scanned {
        let (is_new, totals) =
            (position >= stored.next_position, totals.as_ref().filter(|_| position >= usage_start));
        if (!is_new && totals.is_none()) || has_claim(records, batch_id, signed_hash)? {
            continue;
        }
        if let Some(totals) = totals {
            add_foreign_usage(records, position, Date::from_unix_ms(time_ms), totals.clone())?;
        }
        if is_new {
            debits = ForeignDebits { next_position: position + 1, count: debits.count + 1 };
            // This process may be `meridel submit`, and the gateway's alert refers to the gateway's log.
            if records.find_value::<String>(&Table::Release.build_key(&[]))?.is_some() {
                let key = Table::UnloggedDebits.build_number_key(position, &[]);
                records.put_value(&key, batch_id)?;
                unlogged_keys.push(key);
            } else {
                log_debit(position, batch_id);
            }
        }
    }
    if let Some(last) = scanned.last() {
        schedule_deletion(records, Table::DelayedDeletions, last.time_ms + RETENTION_MS, &unlogged_keys)?;
    }
    if debits != stored {
        records.put_value(&Table::ForeignDebits.build_key(&[]), &debits)?;
    }
    Ok(debits.count)
}

/// Logs some of the unlogged debits. Returns the count once none is left.
fn log_stored_debits(records: Records) -> Result<Option<u64>> {
    let (start, end) = (Table::UnloggedDebits.build_key(&[]), [Table::UnloggedDebits as u8 + 1]);
    let unlogged = records.list_range::<String>(&start, &end, PRUNED_PER_OPERATION)?;
    for (key, batch_id) in &unlogged {
        log_debit(get_final_number(key), batch_id);
        records.remove_key(key)?;
    }
    (unlogged.len() < PRUNED_PER_OPERATION).then(|| read_count(records)).transpose()
}

impl Journal {
    pub(crate) async fn read_foreign_debit_count(&self) -> Result<u64, Error> {
        self.database.run_operation(read_count).await
    }

    /// Logs each foreign debit, whichever process has found it.
    pub(crate) async fn log_foreign_debits(self) {
        let mut scans = self.scans.subscribe();
        loop {
            match self.database.run_operation(log_stored_debits).await {
                Ok(Some(count)) => {
                    while self.get_foreign_debit_count() <= count {
                        // The journal holds the sender, so the channel stays open.
                        let _ = scans.changed().await;
                    }
                }
                Ok(None) => {}
                Err(_) => tokio::time::sleep(RETRY_DELAY).await,
            }
        }
    }
}
