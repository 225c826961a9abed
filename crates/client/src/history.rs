//! Verified history, page by page.

use std::sync::Arc;

use meridel_types::{
    ErrorCode, HistoryPage, LedgerCommitment,
    api::{Request, Response},
    merkle::Frontier,
};

use crate::{
    Client, ClientError, NodeFailure,
    hedging::CallKind,
    node::Node,
    page_fetcher::{PageFetcher, is_short_page},
};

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
            fetcher: PageFetcher::new(self.clone()),
            position,
            end: ledger.size,
            ledger,
            frontier: None,
        }
    }

    /// Returns the position after the last of the first `ledger_size` entries whose time is before
    /// `time_ms`. So an entry from while ledger time was ahead belongs with the entries that follow it.
    pub async fn find_position_by_time(&self, time_ms: u64, ledger_size: u64) -> Result<u64, ClientError> {
        // A reset turns time back at an epoch boundary, so only one epoch can be bisected.
        let (mut start, mut end) = (0, ledger_size);
        for (link, may_be_reset) in self.list_possible_resets().await?.iter().rev() {
            let LedgerCommitment { size: first_position, time_ms: closing_ms, .. } =
                link.certificate.header.ledger;
            if first_position < end
                && (*may_be_reset || closing_ms < time_ms)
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

    /// Whether ledger time had reached `end_ms` before the entry that precedes `end_position`, where a
    /// period ends. A reset has then added entries to a period that had ended.
    pub async fn has_reopened_period(&self, end_ms: u64, end_position: u64) -> Result<bool, ClientError> {
        let links = self.fetch_links_before(self.inner.verifier.get_newest_epoch()).await?;
        let mut closing_states = links.iter().map(|link| link.certificate.header.ledger);
        Ok(closing_states.any(|ledger| ledger.size < end_position && ledger.time_ms >= end_ms))
    }
}

/// Yields consecutive verified pages, and fetches the next while the caller handles one.
pub struct HistoryReader {
    fetcher: PageFetcher<(HistoryPage, Frontier)>,
    position: u64,
    end: u64,
    ledger: LedgerCommitment,
    frontier: Option<Frontier>,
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

    fn start_fetch(&mut self) {
        let (position, limit) =
            (self.position, self.end.saturating_sub(self.position).min(PAGE_LIMIT) as u32);
        if limit > 0 {
            self.fetcher.start_fetch(|client| async move { client.fetch_page(position, limit).await });
        }
    }

    /// Returns `None` at the end. After an error, the same page can be asked for again.
    pub async fn read_page(&mut self) -> Result<Option<HistoryPage>, ClientError> {
        self.start_fetch();
        let Some(((page, frontier), duration)) = self.fetcher.finish_fetch().await? else { return Ok(None) };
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
        let prefix = page.certificate.header.ledger;
        let is_end_of_epoch = prefix.is_closing() && prefix.size == self.position;
        self.fetcher.switch_node_if_slow(duration, || !is_end_of_epoch && is_short_page(&page.entries));
        self.start_fetch();
        Ok(Some(page))
    }
}
