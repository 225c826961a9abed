//! The gateway's history index. Lookups and statements have their own threads, connections and
//! permits, so that they delay neither the feed nor payments.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use meridel_client::{Client, ClientConfig, Verifier};
use meridel_index::{HistoryIndex, IndexError};
use meridel_iso20022::Rejection;
use meridel_types::{Error, ErrorCode, Transfer, Uetr};
use tokio::{
    runtime::{Builder, Handle},
    sync::{OwnedSemaphorePermit, Semaphore},
    task::JoinSet,
};

use crate::http::convert_client_error;

const QUERY_THREAD_COUNT: usize = 2;
/// A lookup holds up to 20 MB.
const MAX_LOOKUP_COUNT: usize = 16;
const LOOKUP_QUEUE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_RETURN_CHECK_COUNT: usize = 16;
const RETURN_CHECK_TIMEOUT: Duration = Duration::from_secs(5);
/// Statements in temporary files that their clients have yet to read.
const MAX_STATEMENT_COUNT: usize = 16;
const MAX_FEED_COUNT: usize = 64;
/// A query indexes this many entries in a few seconds. With more, it does not wait for the index.
const MAX_LAG_ENTRY_COUNT: u64 = 200_000;

pub(crate) struct HistoryService {
    pub feed_index: HistoryIndex,
    query_index: HistoryIndex,
    query_runtime: Handle,
    feed_permits: Arc<Semaphore>,
    lookup_permits: Arc<Semaphore>,
    statement_permits: Arc<Semaphore>,
    return_permits: Semaphore,
}

pub(crate) fn convert_index_error(error: IndexError) -> Error {
    match error {
        IndexError::Client(error) => convert_client_error(error),
        error => ErrorCode::Unavailable.with(error.to_string()),
    }
}

fn build_overload_error(count: usize, requests: &str) -> Error {
    ErrorCode::Overloaded.with(format!("{count} {requests} are already in progress"))
}

impl HistoryService {
    /// Opens the index, and follows the ledger in the background.
    pub fn start(config: &ClientConfig, verifier: &Arc<Verifier>) -> Result<Self> {
        let options =
            ClientConfig { payment_key: None, ..config.clone() }.load_options(Arc::clone(verifier))?;
        let feed_index = HistoryIndex::open(Client::new(options.clone())?)?.with_max_lag(MAX_LAG_ENTRY_COUNT);
        let query_index = feed_index.with_client(Client::new(options)?);
        let runtime = Builder::new_multi_thread().worker_threads(QUERY_THREAD_COUNT).enable_all().build()?;
        // It lives as long as the process, since a runtime cannot be dropped inside another.
        let query_runtime = Box::leak(Box::new(runtime)).handle().clone();
        tokio::spawn(feed_index.clone().follow_ledger());
        let [feed_permits, lookup_permits, statement_permits] =
            [MAX_FEED_COUNT, MAX_LOOKUP_COUNT, MAX_STATEMENT_COUNT]
                .map(|count| Arc::new(Semaphore::new(count)));
        Ok(Self {
            feed_index,
            query_index,
            query_runtime,
            feed_permits,
            lookup_permits,
            statement_permits,
            return_permits: Semaphore::new(MAX_RETURN_CHECK_COUNT),
        })
    }

    /// Runs `query` on the query threads. Dropping the future cancels it.
    pub async fn run_query<T: Send + 'static, F: Future<Output = Result<T, Error>> + Send + 'static>(
        &self,
        query: impl FnOnce(HistoryIndex) -> F,
    ) -> Result<T, Error> {
        let mut tasks = JoinSet::new();
        tasks.spawn_on(query(self.query_index.clone()), &self.query_runtime);
        tasks.join_all().await.pop().expect("one task was spawned")
    }

    pub async fn check_return(
        &self,
        original_uetr: Uetr,
        transfer: Transfer,
    ) -> Result<Result<(), Rejection>> {
        // A return is a payment, so it waits for no lookup.
        let check = async {
            let _permit = self.return_permits.acquire().await;
            self.feed_index.check_return(original_uetr, &transfer).await.map_err(convert_index_error)
        };
        let result = tokio::time::timeout(RETURN_CHECK_TIMEOUT, check).await.ok();
        Ok(result
            .with_context(|| format!("the ledger has not answered within {RETURN_CHECK_TIMEOUT:?}"))??)
    }

    pub fn acquire_feed_permit(&self) -> Result<OwnedSemaphorePermit, Error> {
        let permit = Arc::clone(&self.feed_permits).try_acquire_owned();
        permit.map_err(|_| build_overload_error(MAX_FEED_COUNT, "feed requests"))
    }

    pub fn acquire_statement_permit(&self) -> Result<OwnedSemaphorePermit, Error> {
        let permit = Arc::clone(&self.statement_permits).try_acquire_owned();
        permit.map_err(|_| build_overload_error(MAX_STATEMENT_COUNT, "statements"))
    }

    /// Lookups are short, so a further one waits its turn.
    pub async fn acquire_lookup_permit(&self) -> Result<OwnedSemaphorePermit, Error> {
        let permit =
            tokio::time::timeout(LOOKUP_QUEUE_TIMEOUT, Arc::clone(&self.lookup_permits).acquire_owned());
        permit
            .await
            .ok()
            .and_then(Result::ok)
            .ok_or_else(|| build_overload_error(MAX_LOOKUP_COUNT, "lookups"))
    }
}
