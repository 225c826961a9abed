//! Finds out whether a slow batch waits because of a halt. Nodes keep such a batch and do not answer.

use std::{
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use meridel_client::{Client, ClientError};
use meridel_types::{EntryBody, ErrorCode, Receipt, SignedBatch};
use tokio::time::sleep;

use crate::timeline::lock;

/// Below the client's least hedge delay, so that a halt does not send a batch to a second node.
const CHECK_INTERVAL: Duration = Duration::from_millis(300);
const NODE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HaltPolicy {
    /// A halt ends the operation.
    Report,
    /// The batch waits for the end of the halt.
    Wait,
}

pub enum HaltFinding {
    Ordered(Box<Receipt>),
    /// The ledger is halted at this size, and has no entry for the batch.
    Absent {
        ledger_size: u64,
    },
}

pub struct HaltWatch {
    policy: HaltPolicy,
    next_read_time: Mutex<Instant>,
    is_halted: AtomicBool,
}

impl HaltWatch {
    pub fn new(policy: HaltPolicy) -> Self {
        Self { policy, next_read_time: Mutex::new(Instant::now()), is_halted: AtomicBool::new(false) }
    }

    /// Never returns while the ledger runs. Nodes are asked in turn, from the one of `first_index` on.
    pub async fn wait_for_halt(
        &self,
        client: &Client,
        batch: &SignedBatch,
        first_index: usize,
    ) -> HaltFinding {
        if self.policy == HaltPolicy::Wait {
            return std::future::pending().await;
        }
        let members = &client.get_genesis().members;
        let mut node_index = first_index;
        loop {
            sleep(CHECK_INTERVAL).await;
            // Boxed, to keep the future of the usual call small.
            if Box::pin(self.is_halt_likely(client)).await {
                let node = client.with_entry_node(members[node_index].bank).without_failover();
                if let Some(finding) = Box::pin(find_batch(node.with_timeout(NODE_TIMEOUT), batch)).await {
                    return finding;
                }
                node_index = (node_index + 1) % members.len();
            }
        }
    }

    /// Reads the status for all slow batches, at most once in each interval.
    async fn is_halt_likely(&self, client: &Client) -> bool {
        if self.start_read()
            && let Ok(status) = client.get_status().await
        {
            self.is_halted.store(status.halted, Ordering::Relaxed);
        }
        self.is_halted.load(Ordering::Relaxed)
    }

    fn start_read(&self) -> bool {
        let (mut next_read_time, now) = (lock(&self.next_read_time), Instant::now());
        (now >= *next_read_time).then(|| *next_read_time = now + CHECK_INTERVAL).is_some()
    }
}

/// A node that has served a fresh read holds every entry up to it, so its lookup is conclusive. The
/// history check verifies that word later.
async fn find_batch(node: Client, batch: &SignedBatch) -> Option<HaltFinding> {
    let status = node.get_status().await.ok().filter(|status| status.halted)?;
    let is_submitted = |receipt: &Receipt| {
        matches!(&receipt.entry.body, EntryBody::Batch { batch: ordered, .. }
            if ordered.get_content_hash() == batch.get_content_hash())
    };
    let receipt = match node.find_receipt(batch.debtor, &batch.batch_id).await {
        Ok(receipt) if is_submitted(&receipt) => Some(receipt),
        // The id is taken. Only a submission finds the entry of a conflict.
        Ok(_) => node.submit_batch(batch).await.ok(),
        Err(ClientError::Refused { error, .. }) if error.code == ErrorCode::NotFound => None,
        Err(_) => return None,
    };
    let absent = HaltFinding::Absent { ledger_size: status.ledger_size };
    Some(receipt.map_or(absent, |receipt| HaltFinding::Ordered(Box::new(receipt))))
}
