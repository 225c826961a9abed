//! Times this node's oldest large batch, so that a leader which leaves it out is replaced.

use super::{Staging, downloads::LEVEL_US_PER_BYTE};
use crate::{
    SizeClass,
    data_path::{
        context::{Context, PeerView},
        lanes::MAX_LARGE_BATCH_BYTES,
        outbox::{EntryId, Outbox},
    },
};

/// Covers the leader's download of another origin's batch, of which this node sees nothing.
pub(super) const MIN_ALLOWANCE_US: u64 = 2_000_000;
/// The own upload to the leader stops the timer. The leader can slow that too, so only down to 0.8 Mbit/s.
const MAX_UPLOAD_US_PER_BYTE: u64 = 10;

/// The transfers that can explain the wait of a large batch.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct TransferProgress {
    /// The bytes of all batches that this run has committed.
    pub committed_bytes: u64,
    pub is_uploading_to_leader: bool,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct BatchTimer {
    id: EntryId,
    /// The greatest binary logarithm that the number of its holders has reached. Each increase restarts the timer.
    level: u32,
    started_us: u64,
    first_started_us: u64,
    /// `TransferProgress::committed_bytes` at the first start.
    committed_bytes: u64,
    /// The most bytes that have been ahead of the batch, with its own.
    backlog_bytes: u64,
}

impl Staging {
    pub fn restart_timer(&mut self) {
        (self.timer, self.unroutable_since_us) = (None, None);
    }

    /// Returns how long the oldest large batch has made no progress, beyond the time that its bytes and those ahead
    /// of it explain. The leader chooses the latter, so they count only up to the size of one batch.
    pub fn measure_wait_us(
        &mut self,
        outbox: &Outbox,
        TransferProgress { committed_bytes, is_uploading_to_leader }: TransferProgress,
        peers: &impl PeerView,
        context: &Context,
    ) -> u64 {
        let now_us = context.timing.now_us;
        // No transfer explains this wait, and the other voters watch only small batches.
        if !context.has_leader_route(peers) && outbox.has_backlog(SizeClass::Large) {
            let wait_us = now_us - *self.unroutable_since_us.get_or_insert(now_us);
            self.record_overdue_entry(
                outbox.find_queued_large_entry().filter(|_| wait_us >= MIN_ALLOWANCE_US),
                context,
            );
            return wait_us;
        }
        self.unroutable_since_us = None;
        self.timer = self.timer.filter(|timer| outbox.find_batch(&timer.id).is_some()).or_else(|| {
            Some(BatchTimer {
                id: outbox.find_oldest_large_entry()?,
                level: 0,
                started_us: now_us,
                first_started_us: now_us,
                committed_bytes,
                backlog_bytes: 0,
            })
        });
        let is_leader_deferred = self.find_deferred_requester(now_us) == Some(context.leader);
        let Some(timer) = &mut self.timer else { return 0 };
        if let Some(offer) = self.offers.iter().find(|offer| offer.id == timer.id) {
            let level = (self.sources.list_voting_holders(&offer.hash, context).len() + 1).ilog2();
            if level > timer.level {
                (timer.level, timer.started_us) = (level, now_us);
            }
        }
        let own_bytes = outbox.find_batch(&timer.id).map_or(0, |batch| batch.get_encoded_length() as u64);
        if timer.level == 0 && (is_uploading_to_leader || is_leader_deferred) {
            timer.started_us = now_us.min(timer.first_started_us + MAX_UPLOAD_US_PER_BYTE * own_bytes);
        }
        let listed = self.sources.get_holdings(context.leader).iter();
        let listed_bytes: u64 = listed.map(|holding| u64::from(holding.byte_count)).sum();
        timer.backlog_bytes = (own_bytes + listed_bytes + committed_bytes - timer.committed_bytes)
            .clamp(timer.backlog_bytes, MAX_LARGE_BATCH_BYTES as u64);
        let allowance_us = MIN_ALLOWANCE_US + LEVEL_US_PER_BYTE * timer.backlog_bytes;
        let (id, wait_us) = (timer.id, (now_us - timer.started_us).saturating_sub(allowance_us));
        self.record_overdue_entry((wait_us > 0).then_some(id), context);
        wait_us
    }
}
