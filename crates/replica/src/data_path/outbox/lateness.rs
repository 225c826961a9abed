//! Times the placements, and finds those that are late and the debtors that starve.

use meridel_types::{BankId, SignedBatch};

use super::{
    ClassState, Entry, EntryId, MAX_COMMIT_GAP_US, MIN_OUTAGE_US, Outbox, State, carriers::QUEUE_MEMORY_US,
    entries::Debtor,
};
use crate::SizeClass;

/// A placement is late once one that is this much younger, beyond the usual latency, has committed.
const OVERTAKING_MARGIN_US: u64 = 40_000;
/// Overtaking is no evidence while a backlog is this old: lanes then have queues, and a copy would lengthen them.
const MAX_HEDGED_BACKLOG_US: u64 = 50_000;
/// Without such evidence a placement gets this many view timeouts, for each started multiple of `BYTES_PER_TIMEOUT`.
pub(super) const TIMEOUT_COUNT: u64 = 2;
const BYTES_PER_TIMEOUT: u64 = 64 << 10;
/// The least timeout while lanes have queues. On full links of 10 Mbit/s, one of 31 lanes can take this long for a
/// few batches.
pub(crate) const QUEUED_TIMEOUT_US: u64 = 2_500_000;
const HANDOFF_BYTES_PER_TIMEOUT: u64 = 1 << 20;
/// An uplink of 0.5 Mbit/s. While the own lane advances, a large batch there may take the time of its copies on that.
const MAX_UPLOAD_US_PER_BYTE: u64 = 16;
const MIN_GROWTH_BYTES: u64 = 16 << 10;
const MAX_DOUBLING_COUNT: u32 = 4;

impl Outbox {
    /// Nothing is late for a wait that a view change or a halt explains.
    pub fn restart_timers(&mut self, now_us: u64) {
        self.timers_started_us = now_us;
    }

    /// A view that has committed until its end explains no wait. Short terms would otherwise stop the timers for ever.
    pub fn enter_view(&mut self, now_us: u64) {
        self.release_postponed(u64::MAX, now_us);
        if now_us >= self.last_commit_us + MAX_COMMIT_GAP_US {
            self.restart_timers(now_us);
        }
    }

    /// Runs before each review. No carrier is to blame for an outage, or for a pause of this node.
    /// Returns true after such a pause.
    pub fn excuse_outage(&mut self, is_view_stalled: bool, now_us: u64) -> bool {
        self.outage_allowance.record_activity(now_us);
        let has_paused = now_us >= self.backlog_reviewed_us + MIN_OUTAGE_US;
        let is_stopped = is_view_stalled && now_us >= self.last_commit_us + MAX_COMMIT_GAP_US;
        if self.has_lanes && (is_stopped || has_paused) {
            self.last_outage_us = now_us;
        }
        has_paused
    }

    pub fn record_own_large_progress(&mut self, time_us: u64) {
        self.own_large_progress_us = time_us;
    }

    /// Returns the time since which the longest-waiting debtor has had small batches, and no commit.
    pub fn find_unserved_since_us(&self) -> Option<u64> {
        let debtors = self.entries.get_debtors().values();
        debtors.filter(|debtor| debtor.active_counts[0] > 0).map(|debtor| debtor.unserved_since_us).min()
    }

    /// Returns the age of the oldest small placement.
    pub fn measure_wait_us(&self, now_us: u64) -> Option<u64> {
        let (placed_us, _) =
            self.classes[0].placements.iter().find(|placement| self.find_placed(placement).is_some())?;
        Some(now_us - self.timers_started_us.max(*placed_us))
    }

    /// Returns the time that the slowest uplink needs for all placements at `carrier`.
    pub fn estimate_upload_us(&self, carrier: BankId) -> u64 {
        let open_bytes = SizeClass::ALL.map(|class| self.carriers.get_open_bytes(carrier, class));
        open_bytes.iter().sum::<u64>() * MAX_UPLOAD_US_PER_BYTE
    }

    /// Returns the large entry with the oldest placement among those that wait for no predecessor.
    pub fn find_oldest_large_entry(&self) -> Option<EntryId> {
        let is_orderable = |placement: &&_| {
            self.find_placed(placement).is_some_and(|(entry, _)| entry.awaited_key.is_none())
        };
        self.classes[SizeClass::Large as usize].placements.iter().find(is_orderable).map(|(_, id)| *id)
    }

    /// Returns when this node has placed the content of `batch`, if that is small.
    pub fn find_small_placement_us(&self, batch: &SignedBatch) -> Option<u64> {
        let entry = self.entries.find_entry(&self.entries.find_content(batch.get_content_hash())?)?;
        let State::Placed { placed_us, .. } = entry.state else { return None };
        (SizeClass::from_batch(batch) == SizeClass::Small).then_some(placed_us)
    }

    /// Returns since when the oldest small placement after `time_us` has been timed.
    pub fn find_wait_start_us(&self, time_us: u64) -> Option<u64> {
        let placements = &self.classes[SizeClass::Small as usize].placements;
        let mut later =
            placements.range(placements.partition_point(|(placed_us, _)| *placed_us <= time_us)..);
        let (placed_us, _) = later.find(|placement| self.find_placed(placement).is_some())?;
        Some(self.timers_started_us.max(*placed_us))
    }

    /// Returns the late placements, the newest first, and avoids their carriers. The caller repeats or removes each.
    pub fn collect_late_entries(&mut self, timeout_us: u64, now_us: u64) -> Vec<EntryId> {
        let mut late = Vec::new();
        for class in SizeClass::ALL {
            while self.classes[class as usize]
                .placements
                .front()
                .is_some_and(|first| self.find_placed(first).is_none())
            {
                self.classes[class as usize].placements.pop_front();
            }
            let is_old = |debtor| self.measure_backlog_age_us(class, debtor) >= MAX_HEDGED_BACKLOG_US;
            if self.carriers.is_congested(class, now_us)
                || self.classes[class as usize].backlog.list_keys().into_iter().any(is_old)
            {
                self.classes[class as usize].queued_until_us = now_us + QUEUE_MEMORY_US;
            }
            let ClassState { placements, resolved_placement_us, smoothed_latency_us, .. } =
                &self.classes[class as usize];
            let has_queue = now_us < self.classes[class as usize].queued_until_us;
            let margin_us = smoothed_latency_us + OVERTAKING_MARGIN_US;
            for placement in placements {
                let since_us = placement.0.max(self.timers_started_us).max(self.last_outage_us);
                let is_overtaken = class == SizeClass::Small && *resolved_placement_us > since_us + margin_us;
                let Some((entry @ Entry { state: State::Placed { clock_us, .. }, .. }, carrier)) =
                    self.find_placed(placement)
                else {
                    continue;
                };
                // A series of view changes must not hide a lost batch while others commit.
                let age_us = self.measure_age_us(&entry.batch, placement.0, *clock_us).max(now_us - since_us);
                if !is_overtaken && age_us < TIMEOUT_COUNT * timeout_us {
                    break;
                }
                // A carrier cannot excuse itself while the others have no queue.
                let is_queued = has_queue
                    && (carrier == self.own_bank || self.carriers.has_queue(carrier, class, now_us));
                let (is_overtaken, min_wait_us) =
                    if is_queued { (false, QUEUED_TIMEOUT_US) } else { (is_overtaken, 0) };
                // A large batch gets more time only while its carrier's lane grows.
                let byte_count = entry.batch.get_encoded_length() as u64;
                // A handoff would share the full uplink, and then fill another.
                if (carrier, class) == (self.own_bank, SizeClass::Large)
                    && self.has_lanes
                    && now_us < self.own_large_progress_us + QUEUED_TIMEOUT_US
                    && age_us < byte_count * self.carriers.get_count() as u64 * MAX_UPLOAD_US_PER_BYTE
                {
                    continue;
                }
                let grown_bytes = if carrier == self.own_bank {
                    u64::MAX
                } else {
                    self.carriers.get_large_growth_bytes(carrier)
                };
                let size_factor = 1
                    + (byte_count / BYTES_PER_TIMEOUT)
                        .min(grown_bytes / MIN_GROWTH_BYTES + byte_count / HANDOFF_BYTES_PER_TIMEOUT);
                let wait_us = min_wait_us.max(TIMEOUT_COUNT * timeout_us * size_factor)
                    << ((entry.attempt_count - 1) / 2).min(MAX_DOUBLING_COUNT);
                late.extend((is_overtaken || age_us >= wait_us).then_some((placement.1, carrier)));
            }
        }
        self.slow_carriers = self.list_slow_carriers();
        late.iter().for_each(|(_, carrier)| self.carriers.avoid_carrier(*carrier, now_us));
        late.into_iter().rev().map(|(id, _)| id).collect()
    }

    /// Returns the oldest orderable small batch of the own bank, and of one other, if the debtor has had no commit for `timeout_us`.
    pub fn find_starved_entries(&self, timeout_us: u64, now_us: u64) -> Vec<EntryId> {
        let is_starved = |debtor: &Debtor| {
            debtor.active_counts[0] > 0
                && now_us >= debtor.unserved_since_us.max(self.timers_started_us) + timeout_us
        };
        let starved = self.entries.get_debtors().iter().filter(|(_, debtor)| is_starved(debtor));
        let (own, others): (Vec<_>, Vec<_>) = starved.partition(|(bank, _)| **bank == self.own_bank);
        let other = others.into_iter().min_by_key(|(_, debtor)| debtor.unserved_since_us);
        let find_oldest = |(bank, _): (&BankId, _)| {
            let entries = self.entries.list_entries().filter(|(_, Entry { batch, awaited_key, .. })| {
                batch.debtor == *bank
                    && SizeClass::from_batch(batch) == SizeClass::Small
                    && awaited_key.is_none()
            });
            entries.min_by_key(|(_, entry)| entry.sequence).map(|(id, _)| id)
        };
        own.into_iter().chain(other).filter_map(find_oldest).collect()
    }
}
