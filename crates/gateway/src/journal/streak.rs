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
        // A resolution is no batch of the bank, and ends no streak.
        let Some(batch) = entry.as_batch() else { continue };
        let signer_id = batch.signer.map(|signer| signer.id);
        if signer_id != streak.map(|streak| streak.signer_id) {
            streak = signer_id.map(|signer_id| Streak { signer_id, start: *position });
        }
    }
    if let Some((position, _)) = entries.last().filter(|(position, _)| *position >= end) {
        records.put_value(&Table::Streak.build_key(&[]), &(streak, position + 1))?;
    }
    Ok(streak)
}

#[cfg(test)]
mod tests {
    use meridel_types::{Batch, BatchResult, BatchSigner, EntryBody, testing::TestConsortium};

    use super::{super::records::run_with_records, *};

    /// The end of a streak makes the journal forget signatures, which the ledger would still order.
    #[test]
    fn resolution_ends_no_streak() {
        let consortium = TestConsortium::new(4, 1);
        let signer = Some(BatchSigner { id: 7, requires_streak: false });
        let batch = Batch { signer, ..consortium.build_batch(0, "a", &[(1, 5)]) }
            .sign(&consortium.secrets[0].payment_key);
        let bodies = [
            EntryBody::Batch { batch, result: BatchResult::Expired },
            EntryBody::Resolution { transfers: Vec::new() },
        ];
        let entries =
            Vec::from_iter(std::iter::zip(0.., bodies.map(|body| Entry { epoch: 0, time_ms: 0, body })));
        let streak = run_with_records(|records| update_streak(records, &entries).unwrap());
        assert_eq!(streak, Some(Streak { signer_id: 7, start: 0 }));
    }
}
