//! Without lanes, finds that the leader has left out a small batch although no backlog explains it.
//!
//! The regular limit of three timeouts allows for a queue at the leader. A leader that proposes nothing, or only
//! small blocks, has none, and one that fills its blocks with its own bank's batches has made it.

use meridel_types::{BankId, Item};

use crate::data_path::{leader_budgets::MIN_BLOCK_BYTES, outbox::Outbox, timing::Timing};

/// The time until a proposal, in percent of the view timeout, while no block is under way.
const IDLE_LIMIT_PERCENT: u64 = 100;
/// The same, while blocks are padded or small. A correct leader whose bank dominates a busy ledger may thus end its
/// term early.
const UNQUEUED_LIMIT_PERCENT: u64 = 60;
/// A block is padded if the leader's own batches are most of it, and exceed this size.
const MIN_PADDING_BYTES: usize = 16 << 10;

/// A block of the current view.
pub(crate) struct ProposedBlock<'a> {
    pub leader: BankId,
    pub items: &'a [Item],
    pub byte_count: usize,
    /// This node's `target_block_bytes`, which stands for the leader's.
    pub target_bytes: usize,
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
    /// The arrival of the view's first block, or of the last one that a queue at the leader may have filled.
    full_us: Option<u64>,
}

/// Returns `wait_us` in percent of a limit, which is `limit_percent` of the view timeout.
fn convert_to_percent(wait_us: u64, limit_percent: u64, timing: &Timing) -> u64 {
    wait_us * 100 * 100 / (timing.timeout_us.max(1) * limit_percent)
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
        if self.full_us.is_none() || block.byte_count >= block.target_bytes.min(MIN_BLOCK_BYTES as usize / 2)
        {
            self.full_us = Some(now_us);
        }
        if leader_bytes > MIN_PADDING_BYTES.max(block.byte_count / 2) {
            self.padded_us = self.padded_us.max(block.received_us);
        }
    }

    /// Returns the wait of the oldest small batch that no block has, in percent of its limit.
    pub fn measure_percent(&mut self, outbox: &Outbox, is_block_under_way: bool, timing: &Timing) -> u64 {
        let now_us = timing.now_us;
        if is_block_under_way {
            self.busy_us = now_us;
        }
        let Some(since_us) = outbox.find_wait_start_us(self.proposed_placement_us) else { return 0 };
        let compute_percent =
            |since_us: u64, limit_percent| convert_to_percent(now_us - since_us, limit_percent, timing);
        let padded_since_us = if self.padded_us > since_us { since_us } else { now_us };
        compute_percent(since_us.max(self.busy_us), IDLE_LIMIT_PERCENT)
            .max(compute_percent(padded_since_us, UNQUEUED_LIMIT_PERCENT))
    }

    /// Like [`Self::measure_percent`], for the time in which no block was full. That excludes `distance_us`, and
    /// counts only once it exceeds `min_wait_us`.
    pub fn measure_throttling_percent(
        &self,
        outbox: &Outbox,
        distance_us: u64,
        min_wait_us: u64,
        timing: &Timing,
    ) -> u64 {
        let starts_us = outbox.find_wait_start_us(self.proposed_placement_us).zip(self.full_us);
        let wait_us = starts_us.map_or(0, |(since_us, full_us)| timing.now_us - since_us.max(full_us));
        let wait_us = Some(wait_us.saturating_sub(distance_us)).filter(|wait_us| *wait_us > min_wait_us);
        convert_to_percent(wait_us.unwrap_or(0), UNQUEUED_LIMIT_PERCENT, timing)
    }
}
