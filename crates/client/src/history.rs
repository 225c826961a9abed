//! Verified history, page by page.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use meridel_types::{
    ErrorCode, HistoryPage, LedgerCommitment,
    api::{Request, Response},
    merkle::Frontier,
};
use tokio::task::JoinHandle;

use crate::{Client, ClientError, NodeFailure, hedging::CallKind, node::Node};

const PAGE_LIMIT: u64 = 4096;
/// A correct node ends a page before this size only at the limit, or at the end of an epoch or of its history.
const MIN_FULL_PAGE_BYTES: usize = 128 << 10;
/// A reader goes on with the next voter once one page, or the short pages of a node together, took this long.
const NODE_SWITCH_DELAY: Duration = Duration::from_millis(500);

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
            short_page_duration: Duration::ZERO,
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
    client: Client,
    position: u64,
    end: u64,
    ledger: LedgerCommitment,
    frontier: Option<Frontier>,
    prefetch: Option<JoinHandle<(PageResult, Duration)>>,
    short_page_duration: Duration,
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

    fn start_fetch(&self) -> Option<JoinHandle<(PageResult, Duration)>> {
        let (client, position) = (self.client.clone(), self.position);
        let limit = self.end.saturating_sub(position).min(PAGE_LIMIT) as u32;
        let start_time = Instant::now();
        (limit > 0).then(|| {
            tokio::spawn(async move { (client.fetch_page(position, limit).await, start_time.elapsed()) })
        })
    }

    /// Valid pages cause no failover, however small or slow they are.
    fn switch_node_if_slow(&mut self, page: &HistoryPage, duration: Duration) {
        let total_duration = self.short_page_duration + duration;
        if total_duration >= NODE_SWITCH_DELAY {
            (self.client, self.short_page_duration) = (self.client.with_next_entry_node(), Duration::ZERO);
            return;
        }
        let prefix = page.certificate.header.ledger;
        let is_end_of_epoch = prefix.is_closing() && prefix.size == self.position;
        if !is_end_of_epoch
            && borsh::object_length(&page.entries).is_ok_and(|length| length < MIN_FULL_PAGE_BYTES)
        {
            self.short_page_duration = total_duration;
        }
    }

    /// Returns `None` at the end. After an error, the same page can be asked for again.
    pub async fn read_page(&mut self) -> Result<Option<HistoryPage>, ClientError> {
        let Some(fetch) = self.prefetch.take().or_else(|| self.start_fetch()) else { return Ok(None) };
        let (result, duration) = fetch.await.map_err(|error| match error.try_into_panic() {
            Ok(panic) => std::panic::resume_unwind(panic),
            // The runtime is shutting down, and has cancelled the fetch before the caller.
            Err(error) => {
                let failure = NodeFailure::Connection(error.to_string());
                ClientError::Unknown { failures: vec![(self.client.get_bank(), failure)] }
            }
        })?;
        let (page, frontier) = result?;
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
        self.switch_node_if_slow(&page, duration);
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
