//! Deletes the index and the claims after their retention, by ledger time.

use std::io;

use anyhow::Result;
use borsh::BorshSerialize;
use meridel_types::{Batch, DAY_MS, Date};

use super::{
    keys::Table,
    records::{PreparedRecords, Records},
};

/// How long the identifiers of an ordered batch are remembered.
pub(super) const RETENTION_MS: u64 = 90 * DAY_MS;
/// An operation of pruning ends with the batch that reaches this many records, which bounds the wait of a payment.
pub(super) const PRUNED_PER_OPERATION: usize = 512;
/// A record that the history cannot restore is deleted only after runs on this many days have found it
/// expired. A jump of ledger time counts as one day, so the record survives until the reset.
const DELETION_DELAY_DAYS: u32 = 30;

/// Whether an entry of `batch` may have been pruned by `ledger_time_ms`.
pub(super) fn is_older_than_index(batch: &Batch, ledger_time_ms: u64) -> bool {
    batch.get_window_ms().start + RETENTION_MS < ledger_time_ms
}

/// Returns whether more are due.
pub(super) fn delete_delayed_records(records: Records, ledger_time_ms: u64) -> Result<bool> {
    let (mark_key, days_key) = (Table::DeletionMark.build_key(&[]), Table::DeletionDays.build_key(&[]));
    let date = Date::from_unix_ms(ledger_time_ms);
    if let Some(mark_ms) =
        records.find_value::<u64>(&mark_key)?.filter(|&mark_ms| mark_ms <= ledger_time_ms + DAY_MS)
    {
        let (last_date, day_count) =
            records.find_value(&days_key)?.unwrap_or((Date::from_unix_ms(mark_ms), 0));
        if day_count < DELETION_DELAY_DAYS {
            if date != last_date {
                records.put_value(&days_key, &(date, day_count + u32::from(date > last_date)))?;
            }
            return Ok(false);
        }
        if delete_records(records, Table::DelayedDeletions, mark_ms)? {
            return Ok(true);
        }
    }
    records.remove_key(&days_key)?;
    records.put_value(&mark_key, &ledger_time_ms).map(|()| false)
}

/// Returns whether more may be due.
pub(super) fn delete_records(records: Records, table: Table, end_ms: u64) -> Result<bool> {
    let ([mut start, end], mut key_count) =
        ([0, end_ms].map(|time_ms| table.build_number_key(time_ms, &[])), 0);
    while key_count < PRUNED_PER_OPERATION {
        let Some((key, keys)) = records.list_range::<Vec<Vec<u8>>>(&start, &end, 1)?.pop() else {
            return Ok(false);
        };
        keys.iter().chain([&key]).try_for_each(|key| records.remove_key(key))?;
        (start, key_count) = (key, key_count + keys.len() + 1);
    }
    Ok(true)
}

/// `table` is `Deletions` or `DelayedDeletions`.
pub(super) fn schedule_deletion(
    records: Records,
    table: Table,
    time_ms: u64,
    keys: &[Vec<u8>],
) -> Result<()> {
    keys.first()
        .map_or(Ok(()), |first_key| records.put_value(&table.build_number_key(time_ms, first_key), &keys))
}

/// Puts `prepared` with `suffix`, and schedules their deletion as [`schedule_deletion`] does.
pub(super) fn put_until(
    records: Records,
    table: Table,
    time_ms: u64,
    prepared: &PreparedRecords,
    suffix: &[u8],
) -> Result<()> {
    let Some((first_key, _)) = prepared.list_records().next() else { return Ok(()) };
    records.put_prepared(prepared, suffix)?;
    records
        .put_value(&table.build_key(&[&time_ms.to_be_bytes(), first_key, suffix]), &KeyList(prepared, suffix))
}

/// Is encoded like the vector of the keys, each with the suffix.
struct KeyList<'a>(&'a PreparedRecords, &'a [u8]);

impl BorshSerialize for KeyList<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self(prepared, suffix) = self;
        (prepared.list_records().len() as u32).serialize(writer)?;
        prepared.list_records().try_for_each(|(key, _)| {
            ((key.len() + suffix.len()) as u32).serialize(writer)?;
            writer.write_all(key).and_then(|()| writer.write_all(suffix))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::{super::records::run_with_records, *};

    #[test]
    fn operation_ends_with_the_batch_that_reaches_its_number_of_keys() {
        run_with_records(|records| {
            for time_ms in 1..=3u64 {
                let mut prepared = PreparedRecords::default();
                (0..PRUNED_PER_OPERATION as u64)
                    .for_each(|index| prepared.add_record(&Table::Entries.build_number_key(index, &[]), &()));
                put_until(records, Table::Deletions, time_ms, &prepared, &time_ms.to_be_bytes()).unwrap();
            }
            for (has_more, batch_count) in [(true, 2), (true, 1), (false, 1)] {
                assert_eq!(delete_records(records, Table::Deletions, 3).unwrap(), has_more);
                let remaining = records.list_prefix::<()>(&Table::Entries.build_key(&[])).unwrap();
                assert_eq!(remaining.len(), batch_count * PRUNED_PER_OPERATION);
            }
        });
    }
}
