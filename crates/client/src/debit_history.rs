//! The verified entries of which the client's bank is a debtor, without a download of the other banks' entries.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use meridel_types::{
    Entry, Hash, LedgerCommitment, MAX_SELECTED_RANGE_COUNT, SparseQuery,
    api::{Request, Response},
    merkle::{self, Frontier},
};

use crate::{
    ChainCheckpoint, Client, ClientError, HistoryReader, NodeFailure,
    hedging::CallKind,
    node::Node,
    page_fetcher::{PageFetcher, is_short_page},
};

/// Covers the positions from the size of `frontier` to [`DebitReader::get_position`].
pub struct DebitPage {
    pub frontier: Frontier,
    /// By position: each entry of which the bank is a debtor, each reset of time, and possibly others.
    pub entries: Vec<(u64, Entry)>,
}

/// Yields consecutive verified pages, and fetches the next while the caller handles one.
pub struct DebitReader(Source);

enum Source {
    /// The rules have no entry chains, and the nodes may know no sparse pages.
    Whole(HistoryReader),
    Sparse(SparseReader),
}

struct SparseReader {
    fetcher: PageFetcher<(DebitPage, Frontier)>,
    position: u64,
    end: u64,
    ledger: LedgerCommitment,
    /// The selected ranges that end after `position`.
    ranges: VecDeque<Range<u64>>,
    root: Option<Hash>,
    checkpoint: ChainCheckpoint,
}

impl Client {
    /// Reads the bank's entries of `positions`, up to the end of `ledger` at most, which must be verified.
    /// `checkpoint` is from an earlier reader of this bank. Without one, a node scans from the start of the chains.
    pub async fn read_debits(
        &self,
        positions: Range<u64>,
        ledger: LedgerCommitment,
        checkpoint: Option<ChainCheckpoint>,
    ) -> Result<DebitReader, ClientError> {
        let (position, end) = (positions.start, positions.end.min(ledger.size));
        if position >= end || !self.refresh_rule_set().await.has_entry_chains {
            return Ok(DebitReader(Source::Whole(self.read_history(position, ledger).with_end(end))));
        }
        let (ranges, checkpoint) = self.list_entry_ranges(position, ledger, checkpoint).await?;
        let (fetcher, ranges) = (PageFetcher::new(self.clone()), ranges.into());
        Ok(DebitReader(Source::Sparse(SparseReader {
            fetcher,
            position,
            end,
            ledger,
            ranges,
            root: None,
            checkpoint,
        })))
    }

    /// Returns a page that is not empty, and the frontier after it.
    async fn request_sparse_page(
        &self,
        node: Arc<Node>,
        query: &SparseQuery,
        ledger: LedgerCommitment,
    ) -> Result<(DebitPage, Frontier), NodeFailure> {
        let request = Request::GetSparseHistory(Box::new(query.clone()));
        let Response::SparseHistory(mut page) = node.call(&request).await? else {
            return Err(NodeFailure::from_unexpected_response());
        };
        let (entries, frontier) = page.unpack_entries(query).map_err(NodeFailure::InvalidAnswer)?;
        let (old_size, new_size) = (frontier.get_size(), ledger.size);
        if old_size == query.start {
            return Err(NodeFailure::from_invalid_answer(format!("the page at {old_size} is empty")));
        }
        // The download was started for an earlier ledger.
        if page.ledger_size != new_size {
            let request = Request::GetConsistencyProof { old_size, new_size };
            let Response::ConsistencyProof(proof) = node.call(&request).await? else {
                return Err(NodeFailure::from_unexpected_response());
            };
            page.consistency_proof = proof;
        }
        let prefix = (old_size, frontier.compute_root());
        merkle::verify_consistency(prefix, (new_size, ledger.history_root), &page.consistency_proof)
            .map_err(NodeFailure::InvalidAnswer)?;
        Ok((DebitPage { frontier: page.frontier, entries }, frontier))
    }
}

impl SparseReader {
    fn start_fetch(&mut self) {
        let (start, ledger) = (self.position, self.ledger);
        let end =
            self.ranges.get(MAX_SELECTED_RANGE_COUNT).map_or(self.end, |range| range.start.min(self.end));
        if start >= end {
            return;
        }
        let ranges = self.ranges.iter().take_while(|range| range.start < end);
        self.fetcher.start_fetch(|client| {
            let ranges = ranges.map(|range| (range.start.max(start), range.end.min(end))).collect();
            let query = SparseQuery { start, end, ranges, ledger_size: ledger.size };
            async move {
                let attempt = |node| async {
                    client
                        .request_sparse_page(node, &query, ledger)
                        .await
                        .map_err(NodeFailure::convert_not_found)
                };
                client.call_with_failover(CallKind::Lookup, attempt).await
            }
        });
    }

    async fn read_page(&mut self) -> Result<Option<DebitPage>, ClientError> {
        self.start_fetch();
        let Some(((page, frontier), duration)) = self.fetcher.finish_fetch().await? else { return Ok(None) };
        (self.position, self.root) = (frontier.get_size(), Some(frontier.compute_root()));
        self.ranges.drain(..self.ranges.partition_point(|range| range.end <= self.position));
        self.fetcher.switch_node_if_slow(duration, || is_short_page(&page.entries));
        self.start_fetch();
        Ok(Some(page))
    }
}

impl DebitReader {
    /// Returns the position after the last page.
    pub fn get_position(&self) -> u64 {
        match &self.0 {
            Source::Whole(reader) => reader.get_position(),
            Source::Sparse(reader) => reader.position,
        }
    }

    /// Returns the root of the history before that position, once a page was read.
    pub fn compute_root(&self) -> Option<Hash> {
        match &self.0 {
            Source::Whole(reader) => reader.compute_root(),
            Source::Sparse(reader) => reader.root,
        }
    }

    /// Returns the checkpoint for a reader that continues this one, once this one is at the end of its ledger.
    pub fn find_checkpoint(&self) -> Option<ChainCheckpoint> {
        match &self.0 {
            Source::Sparse(reader) if reader.position == reader.ledger.size => Some(reader.checkpoint),
            _ => None,
        }
    }

    /// Returns `None` at the end. After an error, the same page can be asked for again.
    pub async fn read_page(&mut self) -> Result<Option<DebitPage>, ClientError> {
        match &mut self.0 {
            Source::Whole(reader) => Ok(reader.read_page().await?.map(DebitPage::from)),
            Source::Sparse(reader) => reader.read_page().await,
        }
    }
}

impl From<meridel_types::HistoryPage> for DebitPage {
    fn from(page: meridel_types::HistoryPage) -> Self {
        Self { entries: (page.frontier.get_size()..).zip(page.entries).collect(), frontier: page.frontier }
    }
}
