//! Times this node's oldest large batch, so that a leader which leaves it out is replaced.

use crate::{
    Replica, SizeClass, Store,
    data_path::{lanes::MAX_LARGE_BATCH_BYTES, outbox::EntryId},
};

/// Covers the leader's download of another origin's batch, of which this node sees nothing.
const MIN_ALLOWANCE_US: u64 = 2_000_000;
/// One level of the tree on links of 4 Mbit/s.
const ALLOWANCE_US_PER_BYTE: u64 = 4;
/// The own upload to the leader stops the timer. The leader can slow that too, so only down to 0.8 Mbit/s.
pub(super) const MAX_UPLOAD_US_PER_BYTE: u64 = 10;

#[derive(Clone, Copy, Debug)]
pub(super) struct BatchTimer {
    id: EntryId,
    /// The greatest binary logarithm that the number of its holders has reached. Each increase restarts the timer.
    level: u32,
    started_us: u64,
    first_started_us: u64,
    /// `Peers::committed_bytes` at the first start.
    committed_bytes: u64,
    /// The most bytes that have been ahead of it or its own.
    backlog_bytes: u64,
}

impl<S: Store> Replica<S> {
    pub(crate) fn restart_large_batch_timer(&mut self) {
        (self.staging.timer, self.staging.unroutable_since_us) = (None, None);
    }

    /// Returns how long the oldest large batch has made no progress, beyond the time that its bytes and those ahead
    /// of it explain. The leader chooses the latter, so they count only up to the size of one batch.
    pub(crate) fn measure_large_batch_wait_us(&mut self) -> u64 {
        let has_route = self.has_leader_route();
        let (now_us, committed_bytes, staging) =
            (self.now.monotonic_us, self.peers.committed_bytes, &mut self.staging);
        // No transfer explains this wait, and the other voters watch only small batches.
        if !has_route && self.outbox.has_backlog(SizeClass::Large) {
            return now_us - *staging.unroutable_since_us.get_or_insert(now_us);
        }
        staging.unroutable_since_us = None;
        staging.timer =
            staging.timer.filter(|timer| self.outbox.find_batch(&timer.id).is_some()).or_else(|| {
                let id = self.outbox.find_oldest_large_entry()?;
                Some(BatchTimer {
                    id,
                    level: 0,
                    started_us: now_us,
                    first_started_us: now_us,
                    committed_bytes,
                    backlog_bytes: 0,
                })
            });
        let Some(timer) = &mut staging.timer else { return 0 };
        if let Some((hash, ..)) = staging.offers.iter().find(|(_, id, _)| *id == timer.id) {
            let mut holders = staging.sources.list_holders(hash);
            holders.retain(|bank| self.epoch.membership.find_index(*bank).is_some());
            let level = (holders.len() + 1).ilog2();
            if level > timer.level {
                (timer.level, timer.started_us) = (level, now_us);
            }
        }
        let own_bytes =
            self.outbox.find_batch(&timer.id).map_or(0, |batch| batch.get_encoded_length() as u64);
        if timer.level == 0 && self.bulk.has_queued(self.view.leader) {
            timer.started_us = now_us.min(timer.first_started_us + MAX_UPLOAD_US_PER_BYTE * own_bytes);
        }
        let listed_bytes: u64 = staging
            .sources
            .get_holdings(self.view.leader)
            .iter()
            .map(|held| u64::from(held.byte_count))
            .sum();
        timer.backlog_bytes = (own_bytes + listed_bytes + committed_bytes - timer.committed_bytes)
            .clamp(timer.backlog_bytes, MAX_LARGE_BATCH_BYTES as u64);
        (now_us - timer.started_us)
            .saturating_sub(MIN_ALLOWANCE_US + ALLOWANCE_US_PER_BYTE * timer.backlog_bytes)
    }
}
