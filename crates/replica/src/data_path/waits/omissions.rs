//! Without lanes, finds that the leader has left out a small batch although no backlog explains it.
//!
//! The regular limit of three timeouts allows for a queue at the leader. A leader that proposes nothing has none,
//! and one that fills its blocks with its own bank's batches has made it.

use meridel_types::{BankId, Item};

use crate::data_path::{outbox::Outbox, timing::Timing};

/// The time until a proposal, in percent of the view timeout, while no block is under way.
const IDLE_LIMIT_PERCENT: u64 = 100;
/// The same, while blocks are padded. A correct leader whose bank dominates a busy ledger may thus end its term early.
const PADDED_LIMIT_PERCENT: u64 = 60;
/// A block is padded if the leader's own batches are most of it, and exceed this size.
const MIN_PADDING_BYTES: usize = 16 << 10;

/// A block of the current view.
pub(crate) struct ProposedBlock<'a> {
    pub leader: BankId,
    pub items: &'a [Item],
    pub byte_count: usize,
    pub received_us: u64,
}

/// A follower's state in one view.
#[derive(Debug, Default)]
pub(super) struct Omissions {
    /// The newest placement of this node that a block has. The leader takes an origin's small batches in order.
    proposed_placement_us: u64,
    /// When a block was last under way, and when the last padded one arrived.
    busy_us: u64,
    padded_us: u64,
}

impl Omissions {
    pub fn record_block(&mut self, block: &ProposedBlock, outbox: &Outbox, now_us: u64) {
        let mut leader_bytes = 0;
        for batch in block.items.iter().filter_map(Item::as_batch) {
            if batch.debtor == block.leader {
                leader_bytes += batch.get_encoded_length();
            }
            let placed_us = outbox.find_small_placement_us(batch).unwrap_or(0);
            self.proposed_placement_us = self.proposed_placement_us.max(placed_us);
        }
        self.busy_us = now_us;
        if leader_bytes > MIN_PADDING_BYTES.max(block.byte_count / 2) {
            self.padded_us = self.padded_us.max(block.received_us);
        }
    }

    /// Returns the wait of the oldest small batch that no block has, in percent of its limit.
    pub fn measure_percent(&mut self, outbox: &Outbox, is_block_under_way: bool, timing: &Timing) -> u64 {
        let (now_us, timeout_us) = (timing.now_us, timing.timeout_us.max(1));
        if is_block_under_way {
            self.busy_us = now_us;
        }
        let Some(since_us) = outbox.find_wait_start_us(self.proposed_placement_us) else { return 0 };
        let compute_percent =
            |since_us: u64, limit_percent| (now_us - since_us) * 100 * 100 / (timeout_us * limit_percent);
        let padded_since_us = if self.padded_us > since_us { since_us } else { now_us };
        compute_percent(since_us.max(self.busy_us), IDLE_LIMIT_PERCENT)
            .max(compute_percent(padded_since_us, PADDED_LIMIT_PERCENT))
    }
}
