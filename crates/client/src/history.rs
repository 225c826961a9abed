//! Verified history, page by page.

use std::sync::Arc;

use meridel_types::{
    ErrorCode, HistoryPage, LedgerCommitment,
    api::{Request, Response},
    merkle::Frontier,
};
use tokio::task::JoinHandle;

use crate::{Client, ClientError, NodeFailure, hedging::CallKind, node::Node};

const PAGE_LIMIT: u64 = 4096;

type PageResult = Result<(HistoryPage, Frontier), ClientError>;

impl Client {
    /// Returns 1 to `limit` entries from `position` on. An empty page proves nothing, so it is
    /// never accepted: `position` must be below a ledger size that the caller has verified.
    pub(crate) async fn fetch_page(&self, position: u64, limit: u32) -> PageResult {
        self.call_with_failover(CallKind::Lookup, |node| async move {
            let page =
                self.request_page(&node, position, limit).await.map_err(NodeFailure::convert_not_found)?;
            page.ok_or_else(|| NodeFailure::from_invalid_answer(format!("the page at {position} is empty")))
        })
        .await
    }

    /// Returns verified entries from `position` on, if the first node that answers has any. It needs
    /// no quorum. `None` proves nothing, because that node may lag or lie.
    pub async fn poll_history(&self, position: u64) -> Result<Option<HistoryPage>, ClientError> {
        let attempt = |node: Arc<Node>| async move {
            match self.request_page(&node, position, PAGE_LIMIT as u32).await {
                Err(failure) if failure.has_code(ErrorCode::NotFound) => Ok(None),
                result => result,
            }
        };
        Ok(self.call_with_failover(CallKind::Lookup, attempt).await?.map(|(page, _)| page))
    }

    async fn request_page(
        &self,
        node: &Node,
        position: u64,
        limit: u32,
    ) -> Result<Option<(HistoryPage, Frontier)>, NodeFailure> {
        let Response::History(mut page) = node.call(&Request::GetHistory { position, limit }).await? else {
            return Err(NodeFailure::from_unexpected_response());
        };
        if page.frontier.get_size() != position || page.entries.len() > limit as usize {
            let message = format!("the page does not hold at most {limit} entries from position {position}");
            return Err(NodeFailure::from_invalid_answer(message));
        }
        if page.entries.is_empty() {
            return Ok(None);
        }
        page.certificate = self.verify_certificate(node, &page.certificate).await?;
        let frontier = page.verify_inclusion().map_err(NodeFailure::InvalidAnswer)?;
        self.apply_key_replacements(&page.entries).await;
        Ok(Some((page, frontier)))
    }

    /// Reads every entry from `position` to the end of `ledger`, which comes from a verified read.
    pub fn read_history(&self, position: u64, ledger: LedgerCommitment) -> HistoryReader {
        HistoryReader {
            client: self.clone(),
            position,
            end: ledger.size,
            ledger,
            frontier: None,
            prefetch: None,
        }
    }

    /// Returns the position after the last of the first `ledger_size` entries whose time is before
    /// `time_ms`. So an entry from while ledger time was ahead belongs with the entries that follow it.
    pub async fn find_position_by_time(&self, time_ms: u64, ledger_size: u64) -> Result<u64, ClientError> {
        // A reset turns time back at an epoch boundary, so only one epoch can be bisected.
        let (mut start, mut end) = (0, ledger_size);
        for link in self.fetch_links_before(self.inner.verifier.get_newest_epoch()).await?.iter().rev() {
            let first_position = link.certificate.header.ledger.size;
            if first_position < end
                && self.get_committed_receipt(first_position).await?.entry.time_ms < time_ms
            {
                start = first_position + 1;
                break;
            }
            end = end.min(first_position);
        }
        while start < end {
            let middle = start.midpoint(end);
            if self.get_committed_receipt(middle).await?.entry.time_ms < time_ms {
                start = middle + 1;
            } else {
                end = middle;
            }
        }
        Ok(start)
    }
}

/// Yields consecutive verified pages, and fetches the next while the caller handles one.
pub struct HistoryReader {
    client: Client,
    position: u64,
    end: u64,
    ledger: LedgerCommitment,
    frontier: Option<Frontier>,
    prefetch: Option<JoinHandle<PageResult>>,
}

impl HistoryReader {
    /// Stops before position `end`, if that is earlier than the end of the ledger.
    #[must_use]
    pub fn with_end(mut self, end: u64) -> Self {
        self.end = self.end.min(end);
        self
    }

    /// Returns the position of the next entry.
    pub fn get_position(&self) -> u64 {
        self.position
    }

    /// Returns the root of the history before the next entry, once a page was read.
    pub fn compute_root(&self) -> Option<meridel_types::Hash> {
        self.frontier.as_ref().map(Frontier::compute_root)
    }

    fn start_fetch(&self) -> Option<JoinHandle<PageResult>> {
        let (client, position) = (self.client.clone(), self.position);
        let limit = self.end.saturating_sub(position).min(PAGE_LIMIT) as u32;
        (limit > 0).then(|| tokio::spawn(async move { client.fetch_page(position, limit).await }))
    }

    /// Returns `None` at the end. After an error, the same page can be asked for again.
    pub async fn read_page(&mut self) -> Result<Option<HistoryPage>, ClientError> {
        let Some(fetch) = self.prefetch.take().or_else(|| self.start_fetch()) else { return Ok(None) };
        let (page, frontier) = fetch.await.expect("the fetch is aborted only on drop")?;
        let is_continuous = self.frontier.as_ref().is_none_or(|previous| *previous == page.frontier);
        let is_last = frontier.get_size() == self.ledger.size;
        if !is_continuous || (is_last && frontier.compute_root() != self.ledger.history_root) {
            let (start, end) = (self.position, frontier.get_size());
            return Err(ClientError::Inconsistent(format!(
                "the page of positions {start}..{end} contradicts another certified root"
            )));
        }
        self.position = frontier.get_size();
        self.frontier = Some(frontier);
        self.prefetch = self.start_fetch();
        Ok(Some(page))
    }
}

impl Drop for HistoryReader {
    fn drop(&mut self) {
        if let Some(fetch) = &self.prefetch {
            fetch.abort();
        }
    }
}
