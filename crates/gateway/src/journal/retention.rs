//! Deletes the index and the claims after their retention, by ledger time.

use anyhow::Result;
use meridel_types::DAY_MS;

use super::{keys::Table, records::Records};

/// How long the identifiers of an ordered batch are remembered.
pub(super) const RETENTION_MS: u64 = 90 * DAY_MS;
/// Bounds the time for which pruning delays new payments.
pub(super) const PRUNED_PER_OPERATION: usize = 16;
/// A record that the history cannot restore is deleted only this long after a run that found it expired.
/// So it survives ledger time that jumps ahead and is reset.
const DELETION_DELAY_MS: u64 = 30 * DAY_MS;

/// Returns whether more are due.
pub(super) fn delete_delayed_records(records: Records, ledger_time_ms: u64) -> Result<bool> {
    let key = Table::DeletionMark.build_key(&[]);
    if let Some(mark_ms) =
        records.find_value::<u64>(&key)?.filter(|&mark_ms| mark_ms <= ledger_time_ms + DAY_MS)
    {
        if ledger_time_ms < mark_ms + DELETION_DELAY_MS {
            return Ok(false);
        }
        if delete_records(records, Table::DelayedDeletions, mark_ms)? == PRUNED_PER_OPERATION {
            return Ok(true);
        }
    }
    records.put_value(&key, &ledger_time_ms).map(|()| false)
}

pub(super) fn delete_records(records: Records, table: Table, end_ms: u64) -> Result<usize> {
    let [start, end] = [0, end_ms].map(|time_ms| table.build_number_key(time_ms, &[]));
    let deletions: Vec<(_, Vec<Vec<u8>>)> = records.list_range(&start, &end, PRUNED_PER_OPERATION)?;
    for (key, keys) in &deletions {
        keys.iter().chain([key]).try_for_each(|key| records.remove_key(key))?;
    }
    Ok(deletions.len())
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
