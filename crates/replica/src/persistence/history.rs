//! All access to the stored entries and epoch links. A read that needs the gap, a damaged page or a slow archive
//! fails with [`StoreError::Missing`].

use std::{ops::Range, sync::Arc};

use meridel_ledger::Ledger;
use meridel_types::{Certificate, Entry, EpochLink, ExecutedEntry, Hash, HistoryPage, merkle::Frontier};

use crate::{
    EntryRange, Fallible, History, HistoryPrefix, RepairStep, StoreError, StoredRange,
    persistence::store::ignore_missing_data,
};

/// A page is read on the thread that votes, so it must take only a few milliseconds.
pub(crate) const PAGE_BYTES: usize = 256 << 10;

/// What the reads of the history have cost since the store was opened.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ReadCost {
    pub time_us: u64,
    /// The reads that have failed only because the archive is slow, so that a retry gets further.
    pub timeout_count: u64,
}

pub(crate) struct HistoryReader<'a, H> {
    history: &'a H,
    size: u64,
}

impl<'a, H: History> HistoryReader<'a, H> {
    pub(super) fn new(history: &'a H, size: u64) -> Self {
        Self { history, size }
    }

    /// Returns the number of entries, including those of the gap.
    pub fn get_size(&self) -> u64 {
        self.size
    }

    pub fn get_gap(&self) -> Option<Range<u64>> {
        self.history.get_history_gap()
    }

    /// Returns true if [`HistoryWriter::open_gap`] can extend the history to `size`.
    pub fn can_open_gap(&self, size: u64) -> bool {
        size > self.size && self.history.can_skip_history()
    }

    pub fn count_damaged_pages(&self) -> u64 {
        self.history.count_damaged_pages()
    }

    /// Counts the entries and pages that keep this history from being a full copy of `committed_size` entries.
    pub fn count_defects(&self, committed_size: u64) -> u64 {
        self.history.count_gap_entries()
            + self.history.count_damaged_pages()
            + u64::from(self.history.has_unreadable_pages())
            + committed_size.saturating_sub(self.size)
    }

    pub fn get_read_cost(&self) -> ReadCost {
        ReadCost {
            time_us: self.history.get_read_time_us(),
            timeout_count: self.history.count_archive_timeouts(),
        }
    }

    /// Returns true if a read that has failed since `earlier` may succeed without a repair or a download.
    pub fn is_failure_temporary(&self, earlier: ReadCost) -> bool {
        let has_timed_out =
            self.history.count_archive_timeouts() > earlier.timeout_count || self.history.is_archive_hung();
        has_timed_out || (self.count_damaged_pages() == 0 && self.get_gap().is_none())
    }

    pub fn read_entry(&self, position: u64) -> Fallible<Entry> {
        let entry = self.history.read_entries(position, position + 1, 1)?.pop();
        Ok(entry.ok_or_else(|| StoreError::Failed(format!("entry {position} is missing")))?)
    }

    /// Returns the link that closes `epoch`.
    pub fn read_epoch_link(&self, epoch: u64) -> Fallible<EpochLink> {
        Ok(self.history.read_epoch_link(epoch)?)
    }

    /// Returns the bytes of `range` up to the first that this node lacks.
    pub fn read_stored_bytes(&self, range: StoredRange) -> Fallible<Vec<u8>> {
        Ok(self.history.read_stored_bytes(range)?)
    }

    pub fn build_frontier(&self, size: u64) -> Fallible<Frontier> {
        Ok(self.history.build_frontier(size)?)
    }

    pub fn build_inclusion_path(&self, position: u64, size: u64) -> Fallible<Vec<Hash>> {
        Ok(self.history.build_inclusion_path(position, size)?)
    }

    pub fn build_consistency_proof(&self, old_size: u64, new_size: u64) -> Fallible<Vec<Hash>> {
        Ok(self.history.build_consistency_proof(old_size, new_size)?)
    }

    /// Proves the first `size` entries against all stored ones. Returns `None` if the gap, damage or a hung archive
    /// hides their end.
    pub fn build_prefix(&self, size: u64) -> Fallible<Option<HistoryPrefix>> {
        ignore_missing_data(HistoryPrefix::from_source(self.history, size, self.size).map_err(Into::into))
    }

    /// `start` must be at most the size of the history of `certificate`, all of which must be stored.
    pub fn build_page(
        &self,
        start: u64,
        limit: u64,
        max_bytes: usize,
        certificate: Arc<Certificate>,
    ) -> Fallible<HistoryPage> {
        let size = certificate.header.ledger.size;
        let end = size.min(start.saturating_add(limit));
        let entries =
            if start < end { self.history.read_entries(start, end, max_bytes)? } else { Vec::new() };
        let consistency_proof = self.build_consistency_proof(start + entries.len() as u64, size)?;
        Ok(HistoryPage { frontier: self.build_frontier(start)?, entries, consistency_proof, certificate })
    }

    /// Proves the first entries of the non-empty `positions` against the history of `size` stored entries.
    pub fn build_range(&self, positions: Range<u64>, size: u64, max_bytes: usize) -> Fallible<EntryRange> {
        let frontier = self.build_frontier(positions.start)?;
        let entries = self.history.read_encoded_entries(positions.start, positions.end, max_bytes)?;
        let consistency_proof = self.build_consistency_proof(positions.start + entries.len() as u64, size)?;
        Ok(EntryRange { frontier, entries, consistency_proof, size, newer_commit: None })
    }

    /// Returns the first position of the duplicate window of `ledger`, unless the gap hides it. The last entry of
    /// `ledger` must be stored.
    pub fn find_window_start(&self, ledger: &Ledger) -> Fallible<Option<u64>> {
        self.search_window_start(ledger, |position| Ok(self.read_entry(position)?.time_ms))
    }

    /// Like [`Self::find_window_start`], with `read_time_ms` as the source of the entries' times.
    pub fn search_window_start(
        &self,
        ledger: &Ledger,
        mut read_time_ms: impl FnMut(u64) -> Fallible<u64>,
    ) -> Fallible<Option<u64>> {
        let window = ledger.get_duplicate_window(read_time_ms(self.size - 1)?);
        let gap_end = self.get_gap().map_or(0, |gap| gap.end);
        let (mut low, mut high) = (window.start_range.start.max(gap_end), window.start_range.end - 1);
        while low < high {
            let middle = low.midpoint(high);
            if read_time_ms(middle)? < window.start_ms { low = middle + 1 } else { high = middle }
        }
        Ok((gap_end == 0 || low > gap_end).then_some(low))
    }
}

pub(crate) struct HistoryWriter<'a, H> {
    history: &'a mut H,
    size: &'a mut u64,
}

impl<'a, H: History> HistoryWriter<'a, H> {
    pub(super) fn new(history: &'a mut H, size: &'a mut u64) -> Self {
        Self { history, size }
    }

    /// Appends committed `entries` with their records of the duplicate table, and returns the position of the first.
    pub fn append_entries(&mut self, entries: &[ExecutedEntry]) -> Fallible<u64> {
        self.history.append_entries(entries)?;
        Ok(std::mem::replace(self.size, *self.size + entries.len() as u64))
    }

    /// Like [`Self::append_entries`]. The store may keep `entries`, which complete the interior `tree_nodes`.
    pub fn append_shared_entries(
        &mut self,
        entries: &Arc<Vec<ExecutedEntry>>,
        tree_nodes: &[Hash],
    ) -> Fallible<u64> {
        self.history.append_shared_entries(entries, tree_nodes)?;
        Ok(std::mem::replace(self.size, *self.size + entries.len() as u64))
    }

    /// Appends the link that closes the next epoch.
    pub fn append_epoch_link(&mut self, link: &EpochLink) -> Fallible {
        Ok(self.history.append_epoch_link(link)?)
    }

    /// Skips the entries up to the size of `frontier`. [`HistoryReader::can_open_gap`] must be true for that size.
    pub fn open_gap(&mut self, frontier: &Frontier) -> Fallible {
        self.history.skip_history(frontier)?;
        *self.size = frontier.get_size();
        Ok(())
    }

    /// Stores the first `entries` of the gap, and returns true if they close it. Only a checkpoint makes them durable.
    pub fn fill_gap(&mut self, entries: &[Entry]) -> Fallible<bool> {
        self.history.fill_history_gap(entries)?;
        Ok(self.history.get_history_gap().is_none())
    }

    /// Works on the damaged pages for a few milliseconds.
    pub fn advance_repair(&mut self) -> Fallible<RepairStep> {
        Ok(self.history.advance_repair()?)
    }

    /// Passes on a peer's unverified answer to [`RepairStep::Needs`].
    pub fn supply_stored_bytes(&mut self, range: StoredRange, bytes: &[u8]) {
        self.history.supply_stored_bytes(range, bytes);
    }

    /// Turns to the next damaged page.
    pub fn postpone_repair(&mut self) {
        self.history.postpone_repair();
    }
}
