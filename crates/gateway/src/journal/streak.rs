//! The journal's copy of the bank's streak in the ledger: its last batches, as far as they name one signer.
//! See docs/formats.md#streaks.

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::Entry;

use super::{keys::Table, records::Records};

/// The batches that one signer has added, or may add, since the bank's last other batch.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Streak {
    pub signer_id: u64,
    /// The position after the last other batch that a scan has seen. So each such batch changes it.
    pub start: u64,
}

/// The bank's last batches, as far as they have one signer or none.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LastBatches {
    pub signer_id: Option<u64>,
    start: u64,
    /// The position after the last one.
    end: u64,
}

impl LastBatches {
    pub fn get_streak(self, signer_id: u64) -> Streak {
        Streak { signer_id, start: if self.signer_id == Some(signer_id) { self.start } else { self.end } }
    }

    pub fn continues_streak(self, streak: Streak) -> bool {
        self.get_streak(streak.signer_id) == streak
    }
}

pub(super) fn read_last_batches(records: Records) -> Result<LastBatches> {
    Ok(records.find_value(&Table::Streak.build_key(&[]))?.unwrap_or_default())
}

/// Applies the bank's `entries` of a scan, before which the index has no gap.
pub(super) fn update_last_batches(records: Records, entries: &[(u64, Entry)]) -> Result<LastBatches> {
    let stored = read_last_batches(records)?;
    let mut last = stored;
    // Another process may have scanned further, and a rebuild of the index starts over.
    for (position, entry) in entries.iter().filter(|(position, _)| *position >= stored.end) {
        // A resolution is no batch of the bank, and ends no streak.
        let Some(batch) = entry.as_batch() else { continue };
        let signer_id = batch.signer.map(|signer| signer.id);
        let start = if signer_id == last.signer_id { last.start } else { last.end };
        last = LastBatches { signer_id, start, end: position + 1 };
    }
    if last.end > stored.end {
        records.put_value(&Table::Streak.build_key(&[]), &last)?;
    }
    Ok(last)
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
        let streak =
            run_with_records(|records| update_last_batches(records, &entries).unwrap().get_streak(7));
        assert_eq!(streak, Streak { signer_id: 7, start: 0 });
    }
}
