//! The bank's movements from a cursor. What the index lacks comes from the nodes, so a feed never
//! waits for the index to be built.

use std::{sync::Arc, time::Duration};

use meridel_client::{Movement, list_page_movements};
use meridel_types::BankId;
use serde::Serialize;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    Freshness, HistoryIndex,
    error::{IndexError, Result},
    index::{build_cursor_error, run_blocking},
    snapshot::Snapshot,
};

/// Bounds how long a node that lags, or withholds entries, delays a caller that waits.
const FRESH_READ_INTERVAL: Duration = Duration::from_secs(1);
/// Keeps a caller with a steady stream of movements from costing the ledger a read for each page.
const FIRST_READ_DELAY: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug)]
pub struct FeedQuery {
    /// The index holds only its own bank's movements. Those of another bank come from the nodes.
    pub bank: BankId,
    /// The first position. The first cursor is 0.
    pub cursor: u64,
    /// The page ends with the entry that brings it to this many movements, counting the debits that
    /// `credits_only` leaves out.
    pub limit: usize,
    pub credits_only: bool,
    /// The page also ends after reading from the nodes for this long.
    pub scan_timeout: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct MovementPage {
    /// Every movement from the query's cursor to just before `cursor`.
    pub movements: Vec<Movement>,
    pub cursor: u64,
    /// The size of the ledger, or a lower bound without a fresh read.
    pub ledger_size: u64,
    /// True if `cursor` has reached the ledger size of a fresh read.
    pub complete: bool,
}

impl FeedQuery {
    pub fn new(bank: BankId, cursor: u64) -> Self {
        Self { bank, cursor, limit: 10_000, credits_only: false, scan_timeout: None }
    }
}

struct PageBuilder {
    query: FeedQuery,
    movements: Vec<Movement>,
    cursor: u64,
}

impl PageBuilder {
    fn is_full(&self) -> bool {
        self.movements.len() >= self.query.limit.max(1)
    }

    /// Adds `movements`, which are all those from the cursor to `end`, while the page has room.
    fn add_movements(&mut self, movements: impl Iterator<Item = Result<Movement>>, end: u64) -> Result<()> {
        for movement in movements {
            let movement = movement?;
            // A cursor is a position, so the movements of one entry stay together.
            if self.is_full() && movement.position >= self.cursor {
                return Ok(());
            }
            self.cursor = movement.position + 1;
            self.movements.push(movement);
        }
        self.cursor = end;
        Ok(())
    }

    fn finish(mut self, ledger_size: u64, is_fresh: bool) -> MovementPage {
        self.movements.retain(|movement| movement.amount > 0 || !self.query.credits_only);
        let Self { movements, cursor, .. } = self;
        MovementPage { movements, cursor, ledger_size, complete: is_fresh && cursor == ledger_size }
    }
}

impl HistoryIndex {
    async fn start_page(&self, query: FeedQuery, snapshot: Arc<Snapshot>) -> Result<PageBuilder> {
        let mut page = PageBuilder { query, movements: Vec::new(), cursor: query.cursor };
        let end = snapshot.get_size();
        if query.bank != self.client.get_bank() || query.cursor >= end {
            return Ok(page);
        }
        run_blocking(move || {
            let movements =
                snapshot.list_movements(snapshot.state.balances.keys().copied(), query.cursor..end);
            page.add_movements(movements, end).map(|()| page)
        })
        .await
    }

    async fn read_indexed_page(&self, query: FeedQuery, snapshot: Arc<Snapshot>) -> Result<MovementPage> {
        let ledger_size = snapshot.get_size();
        Ok(self.start_page(query, snapshot).await?.finish(ledger_size, false))
    }

    /// Returns true if a node proves that `snapshot` is a prefix of its history. It needs no quorum.
    async fn is_confirmed_by_node(&self, snapshot: &Snapshot) -> bool {
        let Ok(Some(mut page)) = self.client.poll_history(snapshot.get_size().saturating_sub(1)).await else {
            return false;
        };
        page.frontier.push(page.entries[0].compute_leaf_hash());
        page.frontier == snapshot.state.frontier
    }

    /// Returns `None` if the index may be of another history. Entries below `stored_size` need a new proof in any case.
    async fn read_proven_page(&self, query: FeedQuery, stored_size: u64) -> Result<Option<MovementPage>> {
        // A segment can join the index at any time, so the page is read from the snapshot that was checked.
        let snapshot = self.get_snapshot();
        let is_proven = query.cursor >= snapshot.get_size()
            || (query.cursor >= stored_size && self.ends_with_certified_page(&snapshot))
            || self.is_confirmed_by_node(&snapshot).await;
        if !is_proven {
            return Ok(None);
        }
        self.read_indexed_page(query, snapshot).await.map(Some)
    }

    async fn read_fresh_page(&self, query: FeedQuery) -> Result<MovementPage> {
        let (read, snapshot) = self.read_fresh_state().await?;
        if query.cursor > read.ledger.size {
            return Err(build_cursor_error(query.cursor, read.ledger.size));
        }
        if query.cursor < snapshot.get_size() {
            self.check_continuity(&snapshot.state, read.ledger).await?;
        }
        let mut page = self.start_page(query, snapshot).await?;
        let (mut reader, start_time) = (self.client.read_history(page.cursor, read.ledger), Instant::now());
        while !page.is_full()
            && query.scan_timeout.is_none_or(|timeout| start_time.elapsed() < timeout)
            && let Some(entries) = reader.read_page().await?
        {
            page.add_movements(
                list_page_movements(query.bank, &entries).into_iter().map(Ok),
                reader.get_position(),
            )?;
        }
        Ok(page.finish(read.ledger.size, true))
    }

    /// `Freshness::AllowStale` yields nothing for another bank.
    pub async fn read_feed(&self, query: FeedQuery, freshness: Freshness) -> Result<MovementPage> {
        self.retry_after_damage(|| async {
            if freshness == Freshness::Fresh {
                return self.read_fresh_page(query).await;
            }
            match self.poll_pages().await {
                // The index cannot grow, and would hide every later movement.
                Err(IndexError::Io { .. }) => return self.read_fresh_page(query).await,
                result => result?,
            }
            self.read_indexed_page(query, self.get_snapshot()).await
        })
        .await
    }

    /// Returns the next movements as soon as one node has proven them, or an empty page from a fresh
    /// read after `timeout`.
    pub async fn wait_for_movements(&self, query: FeedQuery, timeout: Duration) -> Result<MovementPage> {
        let deadline = Instant::now() + timeout;
        let follow_index = async {
            let (mut query, stored_size) = (query, self.get_size());
            loop {
                self.wait_for_growth(query.cursor).await;
                let Some(page) =
                    self.retry_after_damage(|| self.read_proven_page(query, stored_size)).await?
                else {
                    // A fresh read reports the divergence, or answers if that node only lags.
                    return std::future::pending().await;
                };
                if !page.movements.is_empty() {
                    return Ok(page);
                }
                query.cursor = page.cursor;
            }
        };
        let repeat_fresh_reads = async {
            let mut query = query;
            sleep(timeout.min(FIRST_READ_DELAY)).await;
            loop {
                let page = self.read_feed(query, Freshness::Fresh).await?;
                if !page.movements.is_empty() || Instant::now() >= deadline {
                    return Ok(page);
                }
                query.cursor = page.cursor;
                if page.complete {
                    sleep_until(deadline.min(Instant::now() + FRESH_READ_INTERVAL)).await;
                }
            }
        };
        tokio::select! {
            page = follow_index, if query.bank == self.client.get_bank() => page,
            page = repeat_fresh_reads => page,
        }
    }
}
