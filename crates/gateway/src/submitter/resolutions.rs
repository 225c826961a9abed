//! Releases the copies that are held behind waiting transfers, whichever client has queued those. A check at
//! intervals would instead make every other payment wait for a fresh read.

use std::{sync::Arc, time::Duration};

use meridel_types::Error;
use tokio::time::sleep;

use super::Submitter;

const SCAN_INTERVAL: Duration = Duration::from_millis(500);

impl Submitter {
    pub(super) async fn follow_resolutions(self: Arc<Self>) {
        loop {
            sleep(SCAN_INTERVAL).await;
            // The rounds report a failure of the ledger or of the journal.
            let _ = self.end_resolution_waits().await;
        }
    }

    async fn end_resolution_waits(&self) -> Result<(), Error> {
        let waits = self.lock_queue().list_resolution_waits();
        if !waits.is_empty() {
            self.reader.scan_history().await?;
            for wait in self.driver.journal.select_ended_waits(waits).await? {
                self.update_queue(|queue| queue.end_resolution_wait(&wait));
            }
        }
        Ok(())
    }
}
