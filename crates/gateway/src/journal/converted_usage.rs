//! Version 5 of the journal kept no totals of other journals' batches, so one that it has restored or created lacks
//! the usage of that day. The first charge on the day of the conversion reads those entries again.

use std::ops::Range;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{DAY_MS, Date, LedgerCommitment};

use super::{
    Journal,
    foreign_debits::{add_lost_usage, find_foreign_end, list_debits},
    history::{find_scan_position, find_scan_time_ms},
    index::EntryTime,
    keys::Table,
    lost_signatures::find_mark,
    own_entries::select_own_entries,
    records::{Records, Trailing},
    retention::schedule_deletion,
    token_usage::start_usage_gap,
};

/// The indexed entries whose totals are missing, if they are from `day`.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct UnscannedUsage {
    day: Date,
    positions: Range<u64>,
}

fn build_key() -> Vec<u8> {
    Table::UnscannedUsage.build_key(&[])
}

pub(super) fn find_unscanned_usage(records: Records) -> Result<Option<UnscannedUsage>> {
    records.find_value(&build_key())
}

/// Call it in the conversion.
pub(super) fn mark_unscanned_usage(records: Records) -> Result<()> {
    let day = find_scan_time_ms(records)?.map(Date::from_unix_ms);
    let end = find_scan_position(records)?.min(find_foreign_end(records)?.unwrap_or(u64::MAX));
    // While the signatures of a replaced journal are not revoked, its usage can still grow on a later day.
    let has_lost_signatures = find_mark(records)?.is_some();
    start_usage_gap(records, day.filter(|_| !has_lost_signatures), end)?;
    let Some((day, last_position)) = day.zip(end.checked_sub(1)) else { return Ok(()) };
    // Most journals have met no other client on that day, which their own next entry shows.
    let (start, table_end) =
        (Table::Entries.build_number_key(last_position, &[]), [Table::Entries as u8 + 1]);
    let next_entry = records.list_range::<EntryTime>(&start, &table_end, 1)?.pop();
    if matches!(next_entry, Some((_, Trailing(Some(time_ms)))) if time_ms < day.get_start_ms()) {
        return Ok(());
    }
    records.put_value(&build_key(), &UnscannedUsage { day, positions: 0..end })?;
    schedule_deletion(records, Table::DelayedDeletions, day.get_start_ms() + DAY_MS, &[build_key()])
}

impl Journal {
    /// Adds the totals of `unscanned`, and resumes after an interruption. `ledger` is from a fresh read.
    pub(super) async fn scan_usage(&self, unscanned: UnscannedUsage, ledger: LedgerCommitment) -> Result<()> {
        let UnscannedUsage { day, positions: Range { start, end } } = unscanned;
        let today = Date::from_unix_ms(ledger.time_ms);
        if today <= day {
            let start = self.client.find_position_by_time(today.get_start_ms(), end).await?.max(start);
            let mut reader = self.client.read_history(start, ledger).with_end(end);
            while let Some(page) = reader.read_page().await? {
                let debits = list_debits(&select_own_entries(self.client.get_bank(), page));
                let remaining = UnscannedUsage { day, positions: reader.get_position()..end };
                let record = move |records: Records| {
                    debits.iter().try_for_each(|debit| add_lost_usage(records, debit))?;
                    records.put_value(&build_key(), &remaining)
                };
                self.database.run_operation(record).await?;
            }
        }
        Ok(self.database.run_operation(|records| records.remove_key(&build_key())).await?)
    }
}
