//! Fills, streams and times this node's two lanes.

use std::{collections::BTreeMap, sync::Arc};

use meridel_types::{Hash, SignedBatch};

use super::{Lane, Lanes, MIN_CREDIT_BYTES, REPEAT_INTERVAL_US, Sender, UNRESOLVED_CREDIT_COUNT};
use crate::{LaneData, LaneId, SizeClass};

impl Lanes {
    pub(super) fn list_own_lanes(&self) -> impl Iterator<Item = (&Sender, &Lane)> {
        std::iter::zip(&self.senders, self.lanes.iter().skip(2 * self.own_index))
    }

    pub(super) fn list_own_lanes_mut(&mut self) -> impl Iterator<Item = (&mut Sender, &mut Lane)> {
        std::iter::zip(&mut self.senders, self.lanes.iter_mut().skip(2 * self.own_index))
    }

    pub fn has_own_work(&self) -> bool {
        self.list_own_lanes().any(|(_, lane)| lane.get_resolved_end() < lane.get_received_end())
    }

    pub fn has_own_large_work(&self) -> bool {
        self.count_unresolved_bytes(LaneId::new(self.own_index, SizeClass::Large)) > 0
    }

    /// Returns when a quorum last received more of the own large lane.
    pub fn get_large_progress_us(&self) -> u64 {
        self.senders.get(SizeClass::Large as usize).map_or(0, |sender| sender.progress_us)
    }

    /// Returns how much longer than another lane the own small one may be, because its uplink has room.
    pub fn get_preferred_bytes(&self) -> u64 {
        self.senders.first().map_or(0, Sender::get_preferred_bytes)
    }

    pub fn get_window_bytes(&self, class: SizeClass) -> u64 {
        self.senders.get(class as usize).map_or(0, Sender::get_window_bytes)
    }

    /// Returns when a send window has last held a queue.
    pub fn find_held_us(&self) -> u64 {
        self.senders.iter().map(Sender::get_held_us).max().unwrap_or(0)
    }

    /// Returns true if only a send window that is about to multiply can limit the own lane.
    pub fn is_ramping(&self, class: SizeClass, credit_bytes: u64) -> bool {
        self.list_own_lanes().nth(class as usize).is_some_and(|(sender, lane)| {
            sender.is_window_ramping()
                && lane.get_received_end() < lane.get_ordered_end() + credit_bytes.max(MIN_CREDIT_BYTES)
        })
    }

    /// Returns true if the send window and `credit_bytes` allow one more batch in the own lane.
    pub fn has_capacity(&self, class: SizeClass, credit_bytes: u64) -> bool {
        self.list_own_lanes().nth(class as usize).is_some_and(|(sender, lane)| {
            let max_end = sender
                .compute_window_end(lane)
                .min(lane.get_ordered_end() + credit_bytes.max(MIN_CREDIT_BYTES))
                .min(lane.get_start() + UNRESOLVED_CREDIT_COUNT * self.max_credit_bytes);
            lane.get_received_end() < max_end
        })
    }

    /// `batch` must be verified.
    pub fn append_batch(&mut self, batch: SignedBatch, now_us: u64) {
        if let Some((sender, lane)) = self.list_own_lanes_mut().nth(SizeClass::from_batch(&batch) as usize) {
            sender.append_batch(&batch, lane, now_us);
            lane.append_batch(batch, now_us);
        }
    }

    /// Returns the voters that have not been sent all that they may get now.
    pub fn list_waiting_voters(&self) -> impl Iterator<Item = usize> {
        let voter_count = if self.has_own_work() { self.quorums.voter_count } else { 0 };
        (0..voter_count).filter(|voter| {
            self.list_own_lanes().any(|(sender, lane)| sender.find_sendable(*voter, lane).is_some())
        })
    }

    /// Returns true if a cut names bytes of an own lane that `voter` has not been sent.
    pub fn has_unsent_named_bytes(&self, voter: usize) -> bool {
        self.senders.iter().any(|sender| sender.has_unsent_named_bytes(voter))
    }

    /// Returns true at intervals while an own lane is uncommitted. Replies then reveal losses and missed commits.
    pub fn is_reminder_due(&mut self, now_us: u64) -> bool {
        let is_due = now_us >= self.next_reminder_us;
        if is_due || !self.has_own_work() {
            self.next_reminder_us = now_us + REPEAT_INTERVAL_US;
        }
        is_due && self.has_own_work()
    }

    /// Returns the data that `voters` may get now, each message with its recipients.
    pub fn take_data(&mut self, voters: &[usize], now_us: u64) -> Vec<(Vec<usize>, Arc<LaneData>)> {
        let (epoch, mut messages) = (self.epoch, Vec::new());
        for (sender, lane) in self.list_own_lanes_mut() {
            let mut groups = BTreeMap::<_, Vec<usize>>::new();
            for &voter in voters {
                if let Some(positions) = sender.find_sendable(voter, lane) {
                    let prefix_hash = sender.record_sent(voter, &positions, lane, now_us);
                    let end = sender.queue_references(voter, &positions);
                    if positions.start < end || prefix_hash.is_some() {
                        groups.entry((positions.start, end, prefix_hash)).or_default().push(voter);
                    }
                }
            }
            messages.extend(groups.into_iter().map(|((start, end, prefix_hash), recipients)| {
                (recipients, Arc::new(sender.build_data(epoch, start..end, prefix_hash)))
            }));
        }
        messages
    }

    pub fn restart_timers(&mut self) {
        self.senders.iter_mut().for_each(Sender::restart_expectation);
    }

    /// Returns how long the leader has kept an own lane of `class` below the least credit's pace.
    pub fn measure_wait_us(&mut self, class: SizeClass, now_us: u64) -> Option<u64> {
        let (sender, lane) = self.list_own_lanes_mut().nth(class as usize)?;
        sender.measure_wait_us(lane, MIN_CREDIT_BYTES, now_us)
    }

    /// Drops an own lane's batches, which their origins place again. This ends any disagreement about it.
    pub fn restart_own_lane(&mut self, class: SizeClass) {
        self.generation = self.generation.wrapping_add(1);
        let (own_index, quorums, generation) = (self.own_index, self.quorums, self.generation);
        if let Some((sender, lane)) = self.list_own_lanes_mut().nth(class as usize) {
            let start = lane.get_received_end() + 1;
            *lane = Lane::new(start, Hash::ZERO, generation);
            *sender = Sender::new(class, start, own_index, quorums);
        }
    }
}
