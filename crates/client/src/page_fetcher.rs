//! Fetches a reader's next page in the background, and leaves a node whose pages are slow.

use std::time::{Duration, Instant};

use tokio::task::JoinHandle;

use crate::{Client, ClientError, NodeFailure};

/// A correct node ends a page before this size only at the limit, or at the end of an epoch or of its history.
const MIN_FULL_PAGE_BYTES: usize = 128 << 10;
/// A reader goes on with the next voter once one page, or the short pages of a node together, took this long.
const NODE_SWITCH_DELAY: Duration = Duration::from_millis(500);

pub(crate) fn is_short_page(entries: &impl borsh::BorshSerialize) -> bool {
    borsh::object_length(entries).is_ok_and(|length| length < MIN_FULL_PAGE_BYTES)
}

pub(crate) struct PageFetcher<T> {
    client: Client,
    fetch: Option<JoinHandle<(Result<T, ClientError>, Duration)>>,
    short_page_duration: Duration,
}

impl<T: Send + 'static> PageFetcher<T> {
    pub fn new(client: Client) -> Self {
        Self { client, fetch: None, short_page_duration: Duration::ZERO }
    }

    /// Does nothing while a fetch is unfinished.
    pub fn start_fetch<F>(&mut self, fetch: impl FnOnce(Client) -> F)
    where
        F: Future<Output = Result<T, ClientError>> + Send + 'static,
    {
        if self.fetch.is_none() {
            let (fetch, start_time) = (fetch(self.client.clone()), Instant::now());
            self.fetch = Some(tokio::spawn(async move { (fetch.await, start_time.elapsed()) }));
        }
    }

    /// Returns the page and the time that it took, or `None` if no fetch was started.
    pub async fn finish_fetch(&mut self) -> Result<Option<(T, Duration)>, ClientError> {
        let Some(fetch) = &mut self.fetch else { return Ok(None) };
        let result = fetch.await;
        self.fetch = None;
        let (result, duration) = result.map_err(|error| match error.try_into_panic() {
            Ok(panic) => std::panic::resume_unwind(panic),
            // The runtime is shutting down, and has cancelled the fetch before the caller.
            Err(error) => {
                let failure = NodeFailure::Connection(error.to_string());
                ClientError::Unknown { failures: vec![(self.client.get_bank(), failure)] }
            }
        })?;
        Ok(Some((result?, duration)))
    }

    /// Valid pages cause no failover, however small or slow they are.
    pub fn switch_node_if_slow(&mut self, duration: Duration, is_short: impl FnOnce() -> bool) {
        let total_duration = self.short_page_duration + duration;
        if total_duration >= NODE_SWITCH_DELAY {
            (self.client, self.short_page_duration) = (self.client.with_next_entry_node(), Duration::ZERO);
        } else if is_short() {
            self.short_page_duration = total_duration;
        }
    }
}

impl<T> Drop for PageFetcher<T> {
    fn drop(&mut self) {
        if let Some(fetch) = &self.fetch {
            fetch.abort();
        }
    }
}
