//! The newest outcomes of a batch whose transfers may wait. See docs/queue.md.

use std::collections::BTreeMap;

use crate::{Entry, Outcome, Receipt};

define_formats! {
    /// An outcome, with the entry that states it.
    #[derive(Copy)]
    pub struct TransferStatus {
        pub outcome: Outcome,
        pub position: u64,
        pub time_ms: u64,
    }
}

/// The number of transfers in each of the three states that an outcome can mean.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OutcomeCounts {
    pub settled_count: usize,
    pub waiting_count: usize,
    pub rejected_count: usize,
}

impl FromIterator<Outcome> for OutcomeCounts {
    fn from_iter<I: IntoIterator<Item = Outcome>>(outcomes: I) -> Self {
        let mut counts = Self::default();
        for outcome in outcomes {
            counts.settled_count += usize::from(outcome.is_settled());
            counts.waiting_count += usize::from(!outcome.is_final());
            counts.rejected_count += usize::from(outcome.is_rejected());
        }
        counts
    }
}

impl OutcomeCounts {
    /// Returns the number of transfers that have settled or may still settle.
    pub fn count_unrejected(&self) -> usize {
        self.settled_count + self.waiting_count
    }
}

/// By transfer index: the final statuses that resolutions have given to queued transfers of one batch.
pub type Resolved = BTreeMap<u16, TransferStatus>;

/// A batch's receipt, with what is known of the resolutions after it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BatchStatus {
    pub receipt: Receipt,
    pub resolved: Resolved,
}

impl From<Receipt> for BatchStatus {
    fn from(receipt: Receipt) -> Self {
        Self { receipt, resolved: Resolved::new() }
    }
}

impl BatchStatus {
    /// Applies the verified `entry` at `position`. Only a resolution of this batch's transfers has an effect.
    pub fn apply_entry(&mut self, position: u64, entry: &Entry) {
        for transfer in entry.get_resolved_transfers() {
            if transfer.batch_position == self.receipt.position {
                let status = TransferStatus { outcome: transfer.outcome, position, time_ms: entry.time_ms };
                self.resolved.insert(transfer.transfer_index, status);
            }
        }
    }

    /// Returns the newest status of each transfer. A conflict and an expired batch have none.
    pub fn list_statuses(&self) -> impl Iterator<Item = TransferStatus> {
        let Receipt { position, entry, .. } = &self.receipt;
        std::iter::zip(0.., entry.find_outcomes().unwrap_or_default()).map(|(index, &outcome)| {
            let first = TransferStatus { outcome, position: *position, time_ms: entry.time_ms };
            self.resolved.get(&index).copied().unwrap_or(first)
        })
    }

    /// Counts the newest outcomes.
    pub fn count_outcomes(&self) -> OutcomeCounts {
        self.list_statuses().map(|status| status.outcome).collect()
    }

    /// Whether no transfer waits.
    pub fn is_final(&self) -> bool {
        self.count_outcomes().waiting_count == 0
    }
}

impl Entry {
    /// Counts the outcomes of an executed batch or of a resolution.
    pub fn count_outcomes(&self) -> OutcomeCounts {
        self.list_transfers(0).map(|record| record.outcome).collect()
    }

    /// Counts the transfers that this entry puts in a queue.
    pub fn count_queued_transfers(&self) -> usize {
        self.count_outcomes().waiting_count
    }
}
