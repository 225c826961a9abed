//! Follows the ledger while a payment of the journal has waiting transfers, and announces the payments that end.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use meridel_index::HistoryIndex;
use meridel_types::{BatchStatus, Error};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use crate::{driver::Driver, monitoring::Monitor};

/// Bounds the fresh reads on a busy ledger, whose history grows all the time.
const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(50);
/// Bounds the delay that a node which withholds entries can cause.
const MAX_SCAN_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct QueueWatcher {
    driver: Driver,
    monitor: Arc<Monitor>,
    /// The number of payments with waiting transfers. It is sent whenever a payment has ended.
    waiting_count: watch::Sender<usize>,
}

impl QueueWatcher {
    /// `index` shows when the history grows.
    pub fn start(driver: Driver, index: HistoryIndex, monitor: Arc<Monitor>) -> Arc<Self> {
        let watcher = Arc::new(Self { driver, monitor, waiting_count: watch::Sender::new(0) });
        tokio::spawn(Arc::clone(&watcher).follow_ledger(index));
        watcher
    }

    pub fn count_waiting_payments(&self) -> usize {
        *self.waiting_count.borrow()
    }

    /// Returns once the index of the journal shows that no transfer of `status` waits.
    pub async fn wait_until_final(&self, status: &mut BatchStatus) -> Result<(), Error> {
        let mut changes = self.waiting_count.subscribe();
        loop {
            self.driver.journal.update_status(status).await?;
            if status.is_final() {
                return Ok(());
            }
            // Nothing announces the end of another client's batch.
            let _ = timeout(MAX_SCAN_INTERVAL, changes.changed()).await;
        }
    }

    async fn follow_ledger(self: Arc<Self>, index: HistoryIndex) {
        let mut ledger_size = 0;
        loop {
            let start = Instant::now();
            // The rounds report a failure of the ledger or of the journal.
            match self.scan_history(&index, ledger_size).await {
                Ok(size) => ledger_size = size,
                Err(_) => sleep(MAX_SCAN_INTERVAL).await,
            }
            sleep(MIN_SCAN_INTERVAL.saturating_sub(start.elapsed())).await;
        }
    }

    /// Reports the last scan's changes, and scans again once the ledger exceeds `ledger_size`. Returns its new size.
    async fn scan_history(&self, index: &HistoryIndex, ledger_size: u64) -> Result<u64> {
        let changes = self.driver.journal.take_queue_changes().await?;
        for stored in &changes.finished {
            stored.result.iter().for_each(|result| self.monitor.record_final_result(&stored.payment, result));
        }
        self.waiting_count.send_if_modified(|count| {
            *count = changes.waiting_count;
            !changes.finished.is_empty()
        });
        // A request that is cancelled while it stores a result announces nothing.
        let queued_payment = timeout(MAX_SCAN_INTERVAL, self.driver.journal.wait_for_queued_payment());
        if changes.waiting_count == 0 {
            let _ = queued_payment.await;
            return Ok(ledger_size);
        }
        tokio::select! {
            _ = queued_payment => {}
            () = index.wait_for_growth(ledger_size) => {}
        }
        let ledger = self.driver.read_ledger().await?.ledger;
        self.driver.journal.index_history(ledger).await.map(|()| ledger.size)
    }
}
