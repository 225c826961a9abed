//! The journal's copy of the bank's streak in the ledger: its last batches, as far as they name one signer.
//! See docs/formats.md#streaks.

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::Entry;

use super::{keys::Table, records::Records};

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Streak {
    pub signer_id: u64,
    /// The position of its first entry that a scan has seen. So no two streaks are equal.
    pub start: u64,
}

/// The streak, and the end of the entries that it covers.
type StreakRecord = (Option<Streak>, u64);

fn read_record(records: Records) -> Result<StreakRecord> {
    Ok(records.find_value(&Table::Streak.build_key(&[]))?.unwrap_or_default())
}

pub(super) fn find_streak(records: Records) -> Result<Option<Streak>> {
    Ok(read_record(records)?.0)
}

/// Applies the bank's `entries` of a scan, before which the index has no gap. Returns the streak.
pub(super) fn update_streak(records: Records, entries: &[(u64, Entry)]) -> Result<Option<Streak>> {
    let (mut streak, end) = read_record(records)?;
    // Another process may have scanned further, and a rebuild of the index starts over.
    for (position, entry) in entries.iter().filter(|(position, _)| *position >= end) {
        let signer_id = entry.as_batch().and_then(|batch| batch.signer).map(|signer| signer.id);
        if signer_id != streak.map(|streak| streak.signer_id) {
            streak = signer_id.map(|signer_id| Streak { signer_id, start: *position });
        }
    }
    if let Some((position, _)) = entries.last().filter(|(position, _)| *position >= end) {
        records.put_value(&Table::Streak.build_key(&[]), &(streak, position + 1))?;
    }
    Ok(streak)
}
