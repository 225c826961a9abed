//! Submits each journaled batch until it has a final result, whether or not a caller still waits.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use meridel_client::{Client, ClientError, get_unix_ms};
use meridel_types::{Batch, EntryBody, ErrorCode, SignedBatch};
use tokio::sync::watch;

use crate::journal::{Journal, PaymentResult};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub(crate) enum Progress {
    /// Holds the reason why there is no result yet.
    Pending(String),
    /// The result is in the journal.
    Finished(PaymentResult),
}

/// What the gateway holds in memory for batches without a result.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Backlog {
    pub payment_count: usize,
    pub transfer_count: usize,
}

#[derive(Default)]
struct Submissions {
    by_batch_id: HashMap<String, watch::Receiver<Progress>>,
    transfer_count: usize,
}

#[derive(Clone)]
pub(crate) struct Submitter {
    client: Client,
    journal: Journal,
    submissions: Arc<Mutex<Submissions>>,
}

impl Submitter {
    pub fn new(client: Client, journal: Journal) -> Self {
        Self { client, journal, submissions: Arc::default() }
    }

    pub fn get_backlog(&self) -> Backlog {
        let submissions = self.lock_submissions();
        Backlog { payment_count: submissions.by_batch_id.len(), transfer_count: submissions.transfer_count }
    }

    /// Starts to submit a batch of the journal, unless that is under way. Starting again just after
    /// a submission has finished is harmless, because it gets the same result.
    pub fn track_batch(&self, batch: &Batch) -> watch::Receiver<Progress> {
        let mut submissions = self.lock_submissions();
        if let Some(progress) = submissions.by_batch_id.get(&batch.batch_id) {
            return progress.clone();
        }
        let (sender, progress) = watch::channel(Progress::Pending("no receipt has arrived yet".into()));
        submissions.by_batch_id.insert(batch.batch_id.clone(), progress.clone());
        submissions.transfer_count += batch.transfers.len();
        tokio::spawn(self.clone().finish_batch(batch.clone(), sender));
        progress
    }

    async fn finish_batch(self, batch: Batch, progress: watch::Sender<Progress>) {
        let (batch_id, transfer_count) = (batch.batch_id.clone(), batch.transfers.len());
        let mut delay = MIN_RETRY_DELAY;
        let result = loop {
            match self.submit_batch(&batch).await {
                Ok(result) => break result,
                Err(error) => {
                    let reason = format!("{error:#}");
                    tracing::warn!(?batch_id, ?reason, "the payment is still pending");
                    progress.send_replace(Progress::Pending(reason));
                }
            }
            tokio::time::sleep(delay).await;
            delay = MAX_RETRY_DELAY.min(2 * delay);
        };
        // A failed journal stops the gateway, and the next start submits the batch again.
        if self.journal.record_result(batch, result.clone(), get_unix_ms()).await.is_ok() {
            let mut submissions = self.lock_submissions();
            submissions.by_batch_id.remove(&batch_id);
            submissions.transfer_count -= transfer_count;
            progress.send_replace(Progress::Finished(result));
        }
    }

    async fn submit_batch(&self, batch: &Batch) -> anyhow::Result<PaymentResult> {
        let batch = match self.journal.sign_batch(batch, None).await? {
            Ok(batch) => batch,
            Err(duplicates) => return Ok(PaymentResult::Duplicates(duplicates)),
        };
        match self.client.submit_batch(&batch).await {
            Ok(receipt) => Ok(PaymentResult::Ordered(receipt)),
            Err(error)
                if error.get_code() == Some(ErrorCode::OutsideDateWindow)
                    && get_unix_ms() >= batch.get_window_ms().end =>
            {
                Ok(search_date_window(&self.client, &batch).await?.ok_or(error)?)
            }
            Err(error) => Err(error.into()),
        }
    }

    fn lock_submissions(&self) -> MutexGuard<'_, Submissions> {
        self.submissions.lock().expect("no holder of the lock panics")
    }
}

/// Searches the verified history for a batch that the duplicate table may have forgotten.
/// Returns `None` if it is absent, but can still be ordered.
pub async fn search_date_window(
    client: &Client,
    batch: &SignedBatch,
) -> Result<Option<PaymentResult>, ClientError> {
    let (window_ms, ledger) = (batch.get_window_ms(), client.read_state(None, false).await?.ledger);
    let start = client.find_position_by_time(window_ms.start, ledger.size).await?;
    let end = client.find_position_by_time(window_ms.end, ledger.size).await?;
    let mut reader = client.read_history(start, ledger).with_end(end);
    while let Some(page) = reader.read_page().await? {
        for (position, entry) in std::iter::zip(page.frontier.get_size().., &page.entries) {
            if matches!(&entry.body, EntryBody::Batch { batch: ordered, .. }
                if ordered.get_content_hash() == batch.get_content_hash())
            {
                return Ok(Some(PaymentResult::Ordered(client.get_receipt(position).await?)));
            }
        }
    }
    Ok((ledger.time_ms >= window_ms.end).then_some(PaymentResult::NeverOrdered))
}
