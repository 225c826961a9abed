//! Without lanes, finds that the leader has left out a small batch although no backlog explains it.
//!
//! The regular limit of three timeouts allows for a queue at the leader. A leader that proposes nothing has none,
//! and one that fills its blocks with its own bank's batches has made it.

use meridel_types::Item;

use crate::{Replica, Store, ordering::chain::BlockKey};

/// The time until a proposal, in percent of the view timeout, while no block is under way.
const IDLE_LIMIT_PERCENT: u64 = 100;
/// The same, while blocks are padded. A correct leader whose bank dominates a busy ledger may thus end its term early.
const PADDED_LIMIT_PERCENT: u64 = 60;
/// A block is padded if the leader's own batches are most of it, and exceed this size.
const MIN_PADDING_BYTES: usize = 16 << 10;

/// The state of one view.
#[derive(Debug, Default)]
pub(crate) struct Omissions {
    /// The newest placement of this node that a block has. The leader takes an origin's small batches in order.
    proposed_placement_us: u64,
    /// When a block was last under way, and when the last padded one arrived.
    busy_us: u64,
    padded_us: u64,
}

impl<S: Store> Replica<S> {
    /// Runs for each block of the current view.
    pub(crate) fn record_proposed_batches(&mut self, key: BlockKey) {
        let Some(block) = self.chain.find_block(key).filter(|_| !self.has_lanes() && !self.is_leader())
        else {
            return;
        };
        let (omissions, mut leader_bytes) = (&mut self.view.omissions, 0);
        for batch in block.proposal.payload.items.iter().filter_map(Item::as_batch) {
            if batch.debtor == self.view.leader {
                leader_bytes += batch.get_encoded_length();
            }
            let placed_us = self.outbox.find_small_placement_us(batch).unwrap_or(0);
            omissions.proposed_placement_us = omissions.proposed_placement_us.max(placed_us);
        }
        omissions.busy_us = self.now.monotonic_us;
        if leader_bytes > MIN_PADDING_BYTES.max(block.byte_count / 2) {
            omissions.padded_us = omissions.padded_us.max(block.received_us);
        }
    }

    /// Returns the wait of the oldest small batch that no block has, in percent of its limit.
    pub(crate) fn measure_omission_percent(&mut self) -> u64 {
        if self.has_lanes() || self.is_leader() {
            return 0;
        }
        let (now_us, timeout_us) = (self.now.monotonic_us, self.compute_base_timeout_us().max(1));
        let omissions = &mut self.view.omissions;
        // A faulty relay may have withheld the blocks.
        if self.pacemaker.is_awaiting_commit() || self.catch_up.is_behind {
            omissions.busy_us = now_us;
        }
        let Some(since_us) = self.outbox.find_wait_start_us(omissions.proposed_placement_us) else {
            return 0;
        };
        let compute_percent =
            |since_us: u64, limit_percent| (now_us - since_us) * 100 * 100 / (timeout_us * limit_percent);
        let padded_since_us = if omissions.padded_us > since_us { since_us } else { now_us };
        compute_percent(since_us.max(omissions.busy_us), IDLE_LIMIT_PERCENT)
            .max(compute_percent(padded_since_us, PADDED_LIMIT_PERCENT))
    }
}
