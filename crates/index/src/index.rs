//! The handle of an index, and how it follows the ledger.

use std::{
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    time::Duration,
};

use meridel_client::{Client, ClientError, VerifiedRead, compute_confirmed_time_ms};
use meridel_types::{BankId, HistoryPage, LedgerCommitment};
use serde::Serialize;
use tokio::{
    sync::Mutex,
    time::{Instant, sleep, sleep_until},
};

use crate::{
    confirmation::Confirmation,
    error::{IndexError, Result},
    merge::Merger,
    records::IndexState,
    snapshot::{Part, Snapshot},
    store::{Store, remove_replaced_index},
};

/// Changes with the format of a segment, and with the records that an entry yields.
const FORMAT_VERSION: u32 = 2;
/// Records in memory. One takes about 60 bytes, or up to 400 for a movement.
const MAX_BUFFERED_RECORD_COUNT: usize = 200_000;
/// Each part in memory costs every query a search.
const MAX_BUFFERED_PART_COUNT: usize = 512;
/// How often a follower polls a node, and writes its records for other processes.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(200);
/// How often a node is polled while a caller waits for movements.
const POLL_INTERVAL: Duration = Duration::from_millis(5);
const POLL_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds how far a node that withholds entries can make a follower lag.
const FRESH_READ_INTERVAL: Duration = Duration::from_secs(5);
/// Bounds each request of a repair, which may follow a query that needs no quorum.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(5);
/// A disk that damages the segments which replace damaged ones gets an error.
const MAX_REPAIR_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Freshness {
    /// The answer covers every entry that was committed before the call. That needs a quorum.
    Fresh,
    /// The answer covers what the index and the first node that answers hold, and may lack later entries.
    AllowStale,
}

impl Freshness {
    pub fn from_allow_stale(allow_stale: bool) -> Self {
        if allow_stale { Self::AllowStale } else { Self::Fresh }
    }
}

/// The prefix of the history of which an answer omits nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Coverage {
    pub ledger_size: u64,
    /// Without a fresh read, the time of the last entry.
    pub ledger_time_ms: u64,
    /// True if a fresh read has shown that the prefix was the whole history.
    pub is_fresh: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct IndexStatus {
    pub directory: PathBuf,
    pub entry_count: u64,
    pub segment_count: usize,
    pub byte_count: u64,
}

/// A snapshot that holds at least `coverage`.
pub(crate) struct View {
    pub snapshot: Arc<Snapshot>,
    pub coverage: Coverage,
    pub read: Option<VerifiedRead>,
}

struct Shared {
    store: Arc<Store>,
    /// Lets concurrent queries fetch each page once. A poll does not take it, so no query delays one.
    catch_up_lock: Mutex<()>,
    /// The earliest time of the next poll. It is locked during a poll.
    poll_time: Mutex<Instant>,
    merger: Mutex<Merger>,
    /// Set if the client has no state directory.
    temporary_directory: Option<tempfile::TempDir>,
}

/// The index of the client's bank. Clones are cheap and share their state.
#[derive(Clone)]
pub struct HistoryIndex {
    pub(crate) client: Client,
    max_lag: u64,
    shared: Arc<Shared>,
}

pub(crate) async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down.
        Err(Err(_)) => std::future::pending().await,
    }
}

/// Tells blocking work that its caller has gone.
pub(crate) struct CallerHandle(Weak<()>);

impl CallerHandle {
    pub fn check_is_waiting(&self) -> Result<(), ClientError> {
        self.0.upgrade().map(drop).ok_or_else(|| ClientError::Output("the caller has gone".into()))
    }
}

/// Like [`run_blocking`], for long work that ends early if the future is dropped.
pub(crate) async fn run_cancellable<T: Send + 'static>(
    work: impl FnOnce(CallerHandle) -> T + Send + 'static,
) -> T {
    let caller = Arc::new(());
    let handle = CallerHandle(Arc::downgrade(&caller));
    run_blocking(move || work(handle)).await
}

fn format_directory_name(format_version: u32, bank: BankId) -> String {
    format!("history-{format_version}-{bank}")
}

impl HistoryIndex {
    /// Opens the index in the client's state directory, or a temporary one if it has none.
    pub fn open(client: Client) -> Result<Self> {
        if let Some(directory) = client.get_verifier().get_directory().map(Path::to_path_buf) {
            return Ok(Self::open_directory(client, &directory, None));
        }
        let directory = tempfile::tempdir().map_err(crate::error::convert_io_error(&std::env::temp_dir()))?;
        let path = directory.path().to_path_buf();
        Ok(Self::open_directory(client, &path, Some(directory)))
    }

    fn open_directory(client: Client, parent: &Path, temporary_directory: Option<tempfile::TempDir>) -> Self {
        let bank = client.get_bank();
        let store = Store::open(
            parent.join(format_directory_name(FORMAT_VERSION, bank)),
            (client.get_verifier().get_chain_id(), bank),
            IndexState::from_genesis(client.get_genesis(), bank),
        );
        let shared = Shared {
            store: Arc::new(store),
            catch_up_lock: Mutex::default(),
            poll_time: Mutex::new(Instant::now()),
            merger: Mutex::default(),
            temporary_directory,
        };
        Self { client, max_lag: u64::MAX, shared: Arc::new(shared) }
    }

    /// Returns a clone that uses other connections. `client` must be of the same bank and chain.
    #[must_use]
    pub fn with_client(&self, client: Client) -> Self {
        Self { client, ..self.clone() }
    }

    /// Returns a clone whose queries index at most `entry_count` entries. If more are missing, a fresh
    /// lookup fails with [`IndexError::Behind`], and a statement is read from the nodes.
    #[must_use]
    pub fn with_max_lag(&self, entry_count: u64) -> Self {
        Self { max_lag: entry_count, ..self.clone() }
    }

    pub fn get_client(&self) -> &Client {
        &self.client
    }

    pub fn is_temporary(&self) -> bool {
        self.shared.temporary_directory.is_some()
    }

    /// Returns the number of entries that are indexed without a gap.
    pub fn get_size(&self) -> u64 {
        self.get_snapshot().get_size()
    }

    pub fn get_status(&self) -> IndexStatus {
        let snapshot = self.get_snapshot();
        let segments = snapshot.parts.iter().filter_map(|part| part.get_segment());
        IndexStatus {
            directory: self.shared.store.directory.clone(),
            entry_count: snapshot.get_size(),
            segment_count: segments.clone().count(),
            byte_count: segments.map(|segment| segment.byte_count).sum(),
        }
    }

    pub(crate) fn get_snapshot(&self) -> Arc<Snapshot> {
        self.shared.store.get_snapshot()
    }

    pub(crate) fn ends_with_certified_page(&self, snapshot: &Snapshot) -> bool {
        self.shared.store.ends_with_certified_page(snapshot)
    }

    pub(crate) fn report_divergence(&self, cause: String) -> IndexError {
        self.shared.store.report_divergence(cause)
    }

    pub(crate) async fn run_store<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Store) -> T + Send + 'static,
    ) -> T {
        let store = Arc::clone(&self.shared.store);
        run_blocking(move || work(&store)).await
    }

    /// Writes the buffered records, for other processes and for the next start.
    async fn flush_records(&self) -> Result<()> {
        self.run_store(|store| {
            store.flush_records()?;
            for version in 1..FORMAT_VERSION {
                let directory = store.directory.with_file_name(format_directory_name(version, store.owner.1));
                remove_replaced_index(&directory, store.get_snapshot().get_size())
                    .unwrap_or_else(|error| tracing::warn!("{error}"));
            }
            Result::<()>::Ok(())
        })
        .await?;
        if let Ok(mut merger) = self.shared.merger.try_lock() {
            merger.start_merges(&self.shared.store).await;
        }
        Ok(())
    }

    /// Writes the buffered records, and completes the merges that are due unless another process does
    /// them. A program that does not run [`Self::follow_ledger`] calls this before it exits.
    pub async fn save_records(&self) -> Result<()> {
        self.flush_records().await?;
        self.shared.merger.lock().await.complete_merges(&self.shared.store).await;
        Ok(())
    }

    async fn append_page(&self, base: &Snapshot, page: HistoryPage) -> Result<()> {
        // During a long update, the flush also finds what other processes have written meanwhile.
        let buffered = base.parts.iter().filter(|part| part.get_segment().is_none());
        if buffered.clone().count() >= MAX_BUFFERED_PART_COUNT
            || buffered.map(|part| part.count_buffered_records()).sum::<usize>() >= MAX_BUFFERED_RECORD_COUNT
        {
            self.flush_records().await?;
        }
        let state = base.state.clone();
        self.run_store(move |store| store.append_page(state, &page)).await
    }

    /// Returns a snapshot that covers `ledger`, which must be verified.
    async fn catch_up(&self, ledger: LedgerCommitment) -> Result<Arc<Snapshot>> {
        let (mut guard, mut reader) = (None, self.client.read_history(0, ledger));
        loop {
            let snapshot = self.get_snapshot();
            if snapshot.get_size() >= ledger.size {
                return self.check_root(&snapshot.state, ledger).map(|()| snapshot);
            }
            if ledger.size - snapshot.get_size() > self.max_lag {
                return Err(IndexError::Behind {
                    entry_count: snapshot.get_size(),
                    ledger_size: ledger.size,
                });
            }
            if guard.is_none() {
                guard = Some(self.shared.catch_up_lock.lock().await);
                continue;
            }
            if reader.get_position() != snapshot.get_size() {
                reader = self.client.read_history(snapshot.get_size(), ledger);
            }
            if let Some(page) = reader.read_page().await? {
                self.append_page(&snapshot, page).await?;
            }
        }
    }

    /// A shorter snapshot is checked against the page that follows it.
    fn check_root(&self, state: &IndexState, ledger: LedgerCommitment) -> Result<()> {
        if state.get_size() == ledger.size && state.frontier.compute_root() != ledger.history_root {
            return Err(
                self.report_divergence(format!("the first {} entries have another root", ledger.size))
            );
        }
        Ok(())
    }

    /// Checks that the entries before `state` are a prefix of `ledger`, if that is longer.
    pub(crate) async fn check_continuity(&self, state: &IndexState, ledger: LedgerCommitment) -> Result<()> {
        let size = state.get_size();
        let page = self.client.read_history(size, ledger).with_end(size + 1).read_page().await?;
        if page.is_some_and(|page| page.frontier != state.frontier) {
            return Err(self.report_divergence(format!("the first {size} entries have another root")));
        }
        Ok(())
    }

    /// Indexes one page, if the first node to answer has one. Returns the certified prefix that the page
    /// belongs to, if entries may follow the page.
    async fn poll_page(&self) -> Result<Option<LedgerCommitment>> {
        let snapshot = self.get_snapshot();
        let client = self.client.with_timeout(POLL_TIMEOUT);
        let Some(page) = client.poll_history(snapshot.get_size()).await? else { return Ok(None) };
        let (ledger, size) =
            (page.certificate.header.ledger, snapshot.get_size() + page.entries.len() as u64);
        self.append_page(&snapshot, page).await?;
        // The next epoch may have entries.
        Ok((ledger.size > size || ledger.is_closing()).then_some(ledger))
    }

    /// Like [`Self::poll_page`], at a rate that does not depend on the number of callers.
    async fn poll_in_turn(&self) -> Result<Option<LedgerCommitment>> {
        let mut poll_time = self.shared.poll_time.lock().await;
        sleep_until(*poll_time).await;
        let result = self.poll_page().await;
        *poll_time =
            Instant::now() + if matches!(result, Ok(Some(_))) { Duration::ZERO } else { POLL_INTERVAL };
        result
    }

    /// Indexes the entries that the first node to answer holds, unless they exceed `max_lag`.
    pub(crate) async fn poll_pages(&self) -> Result<()> {
        let index = self.with_client(self.client.with_timeout(POLL_TIMEOUT));
        while let Some(ledger) = ignore_client_error(self.poll_page().await)? {
            // Unlike a poll, a catch-up leaves a node whose pages are short or slow.
            match index.catch_up(ledger).await {
                Ok(_) => {}
                Err(IndexError::Behind { .. }) => break,
                Err(error) => return ignore_client_error(Err(error)),
            }
        }
        Ok(())
    }

    /// Returns once more than `size` entries are indexed, and polls a node until then.
    pub async fn wait_for_growth(&self, size: u64) {
        let mut snapshots = self.shared.store.snapshot.subscribe();
        let poll_forever = async {
            loop {
                if self.poll_in_turn().await.is_err() {
                    sleep(FOLLOW_INTERVAL).await;
                }
            }
        };
        tokio::select! {
            biased;
            _ = snapshots.wait_for(|snapshot| snapshot.get_size() > size) => {}
            () = poll_forever => {}
        }
    }

    /// Keeps the index near the end of the ledger until the future is dropped. Errors are logged.
    pub async fn follow_ledger(self) {
        loop {
            if let Err(error) = self.repair_after_divergence(self.follow_for_interval().await).await {
                tracing::error!("the history index cannot follow the ledger: {error}");
                sleep(FRESH_READ_INTERVAL).await;
                // The operator may have deleted the directory. The next error reports a failure.
                let _ = self.run_store(Store::reload_segments).await;
            }
        }
    }

    /// Polls for one interval, and then catches up with a fresh read, from which no node can hide entries.
    async fn follow_for_interval(&self) -> Result<()> {
        let deadline = Instant::now() + FRESH_READ_INTERVAL;
        while Instant::now() < deadline {
            if ignore_client_error(self.poll_in_turn().await)?.is_none() {
                self.flush_records().await?;
                sleep(FOLLOW_INTERVAL).await;
            }
        }
        let result = self.with_max_lag(u64::MAX).open_view(Freshness::Fresh).await.map(drop);
        if let Err(IndexError::Client(error)) = &result {
            tracing::warn!("the history index may be behind: {error}");
        }
        ignore_client_error(result)
    }

    /// Returns a fresh read with the bank's accounts, and a snapshot from before that read.
    pub(crate) async fn read_fresh_state(&self) -> Result<(VerifiedRead, Arc<Snapshot>)> {
        let snapshot = self.get_snapshot();
        let read = self.client.read_state(Some(self.client.get_bank()), false).await?;
        self.check_end(&snapshot.state, read.ledger).map(|()| (read, snapshot))
    }

    /// `ledger` must be from a fresh read that began after `state` was indexed.
    fn check_end(&self, state: &IndexState, ledger: LedgerCommitment) -> Result<()> {
        let (size, ledger_size) = (state.get_size(), ledger.size);
        if size > ledger_size {
            return Err(
                self.report_divergence(format!("it has {size} entries, and the ledger {ledger_size}"))
            );
        }
        self.check_root(state, ledger)
    }

    /// Like [`Self::check_end`], and also for a longer `ledger`.
    async fn check_prefix(&self, state: &IndexState, ledger: LedgerCommitment) -> Result<()> {
        self.check_end(state, ledger)?;
        self.check_continuity(state, ledger).await
    }

    pub(crate) async fn open_view(&self, freshness: Freshness) -> Result<View> {
        if freshness == Freshness::AllowStale {
            self.poll_pages().await?;
            let snapshot = self.get_snapshot();
            let coverage = Coverage {
                ledger_size: snapshot.get_size(),
                ledger_time_ms: snapshot.state.time_ms,
                is_fresh: false,
            };
            return Ok(View { snapshot, coverage, read: None });
        }
        let (read, _) = self.read_fresh_state().await?;
        let coverage =
            Coverage { ledger_size: read.ledger.size, ledger_time_ms: read.ledger.time_ms, is_fresh: true };
        // The clock is read first, since the catch-up can take long.
        let confirmed_ms = compute_confirmed_time_ms(read.ledger.time_ms);
        let snapshot = self.catch_up(read.ledger).await?;
        // Segments that have joined the chain since the read can end after it, so no root has checked them.
        if snapshot.get_size() > read.ledger.size && !self.ends_with_certified_page(&snapshot) {
            self.check_prefix(&snapshot.state, self.client.read_state(None, false).await?.ledger).await?;
        }
        // A stale statement ends at the last entry in any case, and an idle ledger then causes no write.
        let time_ms = confirmed_ms.min(snapshot.state.time_ms);
        self.shared.store.set_confirmation(Confirmation { ledger_size: read.ledger.size, time_ms });
        Ok(View { snapshot, coverage, read: Some(read) })
    }

    /// Indexes every entry that `freshness` requires.
    pub async fn update_index(&self, freshness: Freshness) -> Result<Coverage> {
        Ok(self.repair_after_divergence(self.open_view(freshness).await).await?.coverage)
    }

    /// Reads every segment, and deletes the damaged ones for the next update to replace. Returns their number.
    pub async fn remove_damaged_segments(&self) -> Result<usize> {
        let snapshot = self.get_snapshot();
        let is_damaged = |part: &&Arc<Part>| part.read_records(&[]).any(|record| record.is_err());
        let damaged_count = run_blocking(move || snapshot.parts.iter().filter(is_damaged).count()).await;
        self.run_store(Store::reload_segments).await.map(|()| damaged_count)
    }

    /// Compares the root at the end of the index with the certified ledger, which vouches for every segment.
    pub async fn verify_segment_roots(&self) -> Result<()> {
        let check = async {
            let (read, snapshot) = self.read_fresh_state().await?;
            self.check_continuity(&snapshot.state, read.ledger).await
        };
        self.repair_after_divergence(check.await).await
    }

    /// Deletes the segments that a fresh read contradicts. One node cannot show that, since the other
    /// history may be its own.
    async fn remove_foreign_segments(&self) -> Result<()> {
        let index = self.with_client(self.client.with_timeout(REPAIR_TIMEOUT));
        // Each deletion can uncover another chain.
        for _ in 0..MAX_REPAIR_COUNT {
            let snapshot = self.get_snapshot();
            let ledger = index.client.read_state(None, false).await?.ledger;
            let mut kept_count = snapshot.parts.len();
            while let Some(part) = snapshot.parts[..kept_count].last() {
                match index.check_prefix(&part.state, ledger).await {
                    Err(IndexError::Diverged { .. }) => kept_count -= 1,
                    Err(error) => return Err(error),
                    Ok(()) => break,
                }
            }
            if kept_count == snapshot.parts.len() {
                break;
            }
            self.run_store(move |store| store.discard_parts(&snapshot.parts[kept_count..])).await?;
        }
        Ok(())
    }

    /// Returns `result`, and repairs the index if that is a divergence. The call still fails, because the ledger
    /// may have lost what its caller has read before.
    async fn repair_after_divergence<T>(&self, result: Result<T>) -> Result<T> {
        if matches!(result, Err(IndexError::Diverged { .. }))
            && let Err(error) = Box::pin(self.remove_foreign_segments()).await
        {
            tracing::warn!("cannot repair the history index: {error}");
        }
        result
    }

    /// Runs `query`, and again after each damaged segment that it finds has been deleted.
    pub(crate) async fn retry_after_damage<T, F: Future<Output = Result<T>>>(
        &self,
        query: impl Fn() -> F,
    ) -> Result<T> {
        let max_attempt_count = self.get_snapshot().parts.len() + MAX_REPAIR_COUNT;
        for _ in 1..max_attempt_count {
            match query().await {
                Err(error @ IndexError::Damaged { .. }) => {
                    tracing::warn!("{error}; its entries are read again")
                }
                result => return self.repair_after_divergence(result).await,
            }
            self.run_store(Store::reload_segments).await?;
        }
        query().await
    }
}

/// Unreachable nodes leave the index as it is.
fn ignore_client_error<T: Default>(result: Result<T>) -> Result<T> {
    match result {
        Err(IndexError::Client(error)) if !matches!(error, ClientError::Inconsistent(_)) => Ok(T::default()),
        result => result,
    }
}

pub(crate) fn build_cursor_error(cursor: u64, ledger_size: u64) -> IndexError {
    let message = format!("cursor {cursor} is past the ledger size {ledger_size}");
    ClientError::Invalid(meridel_types::ErrorCode::NotFound.with(message)).into()
}
