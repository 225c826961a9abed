//! Reads the entries of one bank from the verified history.

use std::{collections::BTreeMap, ops::Range};

use anyhow::Result;
use meridel_client::{Client, HistoryReader};
use meridel_types::{BankId, Entry, EntryBody, HistoryPage, LedgerCommitment};

/// Returns the batches of `bank` and the resolutions of its transfers, with their positions. Each resolution
/// loses the transfers of the other banks.
pub(super) fn select_own_entries(bank: BankId, page: HistoryPage) -> Vec<(u64, Entry)> {
    let select = |(position, mut entry): (u64, Entry)| {
        let is_own = match &mut entry.body {
            EntryBody::Batch { batch, .. } => batch.debtor == bank,
            EntryBody::Resolution { transfers } => {
                transfers.retain(|queued| queued.debtor == bank);
                !transfers.is_empty()
            }
            EntryBody::Proof { .. } | EntryBody::Motion { .. } => false,
        };
        is_own.then_some((position, entry))
    };
    std::iter::zip(page.frontier.get_size().., page.entries).filter_map(select).collect()
}

/// Reads a range that the index does not continue. It goes on past the end until each transfer that was queued in
/// the range has its resolution, since that transfer would otherwise seem to wait for ever.
pub(super) struct RangeReader {
    bank: BankId,
    reader: HistoryReader,
    later_reader: HistoryReader,
    /// The number of waiting transfers, by the position of their batch.
    waiting_counts: BTreeMap<u64, usize>,
}

impl RangeReader {
    pub fn new(client: &Client, positions: Range<u64>, ledger: LedgerCommitment) -> Self {
        Self {
            bank: client.get_bank(),
            reader: client.read_history(positions.start, ledger).with_end(positions.end),
            later_reader: client.read_history(positions.end, ledger),
            waiting_counts: BTreeMap::new(),
        }
    }

    /// Returns the bank's entries of the next page.
    pub async fn read_entries(&mut self) -> Result<Option<Vec<(u64, Entry)>>> {
        let (page, is_in_range) = match self.reader.read_page().await? {
            None if !self.waiting_counts.is_empty() => (self.later_reader.read_page().await?, false),
            page => (page, true),
        };
        let Some(mut entries) = page.map(|page| select_own_entries(self.bank, page)) else { return Ok(None) };
        entries.retain(|(_, entry)| is_in_range || entry.as_batch().is_none());
        for (position, entry) in &entries {
            self.waiting_counts.insert(*position, entry.count_queued_transfers());
            for queued in entry.get_resolved_transfers() {
                self.waiting_counts.entry(queued.batch_position).and_modify(|count| *count -= 1);
            }
        }
        self.waiting_counts.retain(|_, count| *count > 0);
        Ok(Some(entries))
    }
}
