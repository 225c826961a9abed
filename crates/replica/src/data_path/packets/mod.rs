//! Decides when each peer gets a packet of the data path, and measures how long those wait in queues.
//!
//! A packet costs more than its bytes, so whatever is not urgent waits for the next prepare vote.

mod contents;

use std::collections::{BTreeMap, VecDeque};

pub(crate) use contents::{LaneSchedule, compute_spacing_us};
use meridel_types::{BankId, SignedBatch};

use crate::{
    Message, Status,
    data_path::{
        drain::Drain,
        timing::{LeastDelay, select_reached_value},
    },
    timers::MAX_TICK_GAP_US,
};

/// An older sample counts as an empty queue.
const MAX_SAMPLE_AGE_US: u64 = 500_000;
/// A status that is older than the newest one by more than this shows that the peer has stated a false time.
const MAX_REORDERING_US: u64 = 3_000_000;
const MEDIAN_INTERVAL_US: u64 = 2_000;
const MAX_SAMPLED_VOTER_COUNT: usize = 63;
/// While bulk is sent without other traffic, one voter is asked for a sample in each interval.
const PROBE_INTERVAL_US: u64 = 2_000;
const MIN_PROBED_AGE_US: u64 = 40_000;
/// Covers the difference between a near and a far voter.
const STALL_MARGIN_US: u64 = 20_000;
const STALL_MEMORY_US: u64 = 3_000_000;
const MAX_UNECHOED_COUNT: usize = 64;
/// The copies of a single batch are a burst too, so only one of this many times the target queue shrinks a window.
const BURST_DIVISOR: u64 = 4;

#[derive(Debug, Default)]
struct Path {
    sent_us: u64,
    received_us: u64,
    /// The peer's clock in its newest status.
    peer_sent_us: u64,
    inbound_delay: LeastDelay,
    /// From a status of this node to the peer's status that echoes it.
    echo_delay: LeastDelay,
    /// When the statuses left that the peer has not echoed, the oldest first.
    unechoed_us: VecDeque<u64>,
    inbound_queue_us: u64,
    outbound_queue_us: u64,
    /// The parts of `inbound_queue_us`, and of the queue that the peer reports, that are a longer route. They stay
    /// local, or an idle node would hide the queue that a busy one holds.
    inbound_route_us: u64,
    outbound_route_us: u64,
    is_stalled: bool,
    /// When its last two stalls stop counting. A single one predicts no other.
    stalls_expire_us: [u64; 2],
    needs_reply: bool,
    handoffs: Vec<SignedBatch>,
}

impl Path {
    /// Returns how long the oldest status that `status` does not echo has been in queues, at least. The peer's own
    /// samples miss a burst: none arrives while it lasts, and the last one behind it has hardly waited.
    fn measure_unechoed_queue_us(&mut self, status: &Status, now_us: u64) -> u64 {
        let compute_delay_us = |sent_us: u64| i128::from(status.sent_us) - i128::from(sent_us);
        while let Some(sent_us) = self.unechoed_us.pop_front_if(|sent_us| *sent_us <= status.echo_us) {
            if sent_us == status.echo_us {
                self.echo_delay.record_sample(compute_delay_us(sent_us), now_us);
            }
        }
        let oldest_us = self.unechoed_us.front();
        oldest_us.map_or(0, |sent_us| self.echo_delay.measure_excess_us(compute_delay_us(*sent_us), now_us))
    }
}

/// What is due for one peer.
#[derive(Debug)]
struct Packet {
    recipient: BankId,
    /// Without the epoch and the lanes.
    status: Status,
    handoffs: Vec<SignedBatch>,
}

#[derive(Debug, Default)]
pub(crate) struct Packets {
    paths: BTreeMap<BankId, Path>,
    due_us: BTreeMap<BankId, u64>,
    /// Messages that wait for the next packet, each with the recipients that still lack it.
    held: Vec<(Vec<BankId>, Message)>,
    sampled_voters: Vec<BankId>,
    /// Inbound and outbound.
    median_queues_us: (u64, u64),
    next_median_us: u64,
    drain: Drain,
    next_stall_check_us: u64,
    /// The median time of the voters' last packets, and since when it has risen without a gap.
    last_median_us: u64,
    active_since_us: u64,
    next_probe_us: u64,
    probe_count: usize,
    /// When the last tick ran, if work waited then.
    tick_us: Option<u64>,
    turn_delay_us: u64,
    /// The value of `LaneSchedule::takes_lane_data` that the peers have last been told.
    has_taken_lane_data: bool,
}

impl Packets {
    pub fn set_voters(&mut self, other_voters: &[BankId], own_bank: BankId) {
        let (earlier, later): (Vec<_>, Vec<_>) = other_voters.iter().partition(|bank| **bank < own_bank);
        self.sampled_voters = later.into_iter().chain(earlier).take(MAX_SAMPLED_VOTER_COUNT).collect();
    }

    /// A new connection may lead to a restarted process, with another clock.
    pub fn reset_path(&mut self, bank: BankId) {
        self.paths.remove(&bank);
    }

    /// Returns the inbound and the outbound queueing delay.
    pub fn get_median_queues_us(&self) -> (u64, u64) {
        self.median_queues_us
    }

    pub fn get_turn_delay_us(&self) -> u64 {
        self.turn_delay_us
    }

    /// Runs at each tick.
    pub fn record_tick(&mut self, has_work: bool, now_us: u64) {
        let previous_us = std::mem::replace(&mut self.tick_us, has_work.then_some(now_us));
        let delay_us =
            previous_us.map_or(0, |previous_us| (now_us - previous_us).saturating_sub(MAX_TICK_GAP_US));
        self.turn_delay_us = (7 * self.turn_delay_us + delay_us.min(MAX_SAMPLE_AGE_US)) / 8;
    }

    pub fn update_medians(&mut self, now_us: u64) {
        if now_us < self.next_median_us {
            return;
        }
        self.next_median_us = now_us + MEDIAN_INTERVAL_US;
        let paths = self.sampled_voters.iter().filter_map(|bank| self.paths.get(bank));
        let paths = paths.filter(|path| now_us < path.received_us + MAX_SAMPLE_AGE_US);
        let count = self.sampled_voters.len() / 2 + 1;
        self.median_queues_us = (
            select_reached_value(
                paths.clone().map(|path| path.inbound_queue_us - path.inbound_route_us),
                count,
            ),
            select_reached_value(paths.map(|path| path.outbound_queue_us), count),
        );
    }

    /// Returns since when the median delays have been those of a longer route, and then stops counting them as queues.
    /// No minority of the voters can cause that.
    pub fn detect_longer_route(
        &mut self,
        find_held_us: impl FnOnce() -> u64,
        round_trip_us: u64,
        now_us: u64,
    ) -> Option<u64> {
        let delay_us = self.median_queues_us.0 + self.median_queues_us.1;
        let start_us = self.drain.record_delay(delay_us, find_held_us, round_trip_us, now_us)?;
        for path in self.paths.values_mut() {
            // Later samples lower each of these to the least.
            (path.inbound_route_us, path.outbound_route_us) = (path.inbound_queue_us, u64::MAX);
            path.echo_delay = LeastDelay::default();
        }
        Some(start_us)
    }

    /// Every voter sends a packet for each block, and at least in each `spacing_us` while blocks follow each other.
    /// One whose last packet is much older than that of most others has stalled.
    pub fn detect_stalls(&mut self, spacing_us: u64, now_us: u64) {
        if now_us < self.next_stall_check_us {
            return;
        }
        self.next_stall_check_us = now_us + MEDIAN_INTERVAL_US;
        let paths = self.sampled_voters.iter().filter_map(|bank| self.paths.get(bank));
        let median_us =
            select_reached_value(paths.map(|path| path.received_us), self.sampled_voters.len() / 2 + 1);
        // After a gap in the blocks, the first packets of all voters are still on their way.
        let limit_us = spacing_us + STALL_MARGIN_US;
        if median_us > std::mem::replace(&mut self.last_median_us, median_us) + limit_us {
            self.active_since_us = median_us;
        }
        for path in self.paths.values_mut() {
            let is_stalled = path.received_us.max(self.active_since_us) + limit_us < median_us;
            if is_stalled && !path.is_stalled {
                path.stalls_expire_us = [path.stalls_expire_us[1], now_us + STALL_MEMORY_US];
            }
            path.is_stalled = is_stalled;
        }
    }

    /// Returns true during a stall of `bank`, and for a while after its second.
    pub fn is_stalling(&self, bank: BankId, now_us: u64) -> bool {
        self.paths.get(&bank).is_some_and(|path| path.is_stalled || now_us < path.stalls_expire_us[0])
    }

    /// Returns false if a status that is newer by up to `MAX_REORDERING_US` has already arrived.
    pub fn record_status(&mut self, sender: BankId, status: &Status, now_us: u64) -> bool {
        let path = self.paths.entry(sender).or_default();
        match path.peer_sent_us.saturating_sub(status.sent_us) {
            0 => {}
            1..=MAX_REORDERING_US => return false,
            _ => (path.inbound_delay, path.echo_delay) = Default::default(),
        }
        let delay_us = i128::from(now_us) - i128::from(status.sent_us);
        path.inbound_queue_us = path.inbound_delay.record_sample(delay_us, now_us);
        path.inbound_route_us = path.inbound_route_us.min(path.inbound_queue_us);
        path.outbound_route_us = path.outbound_route_us.min(status.queue_us);
        path.outbound_queue_us = (path.measure_unechoed_queue_us(status, now_us) / BURST_DIVISOR)
            .max((status.queue_us - path.outbound_route_us).min(u32::MAX.into()));
        (path.peer_sent_us, path.received_us) = (status.sent_us, now_us);
        true
    }

    pub fn schedule_packet(&mut self, bank: BankId, time_us: u64) {
        self.due_us.entry(bank).and_modify(|due_us| *due_us = time_us.min(*due_us)).or_insert(time_us);
    }

    /// Schedules a packet for `spacing_us` after the last one, which is at once on an idle path.
    pub fn schedule_spaced_packet(&mut self, bank: BankId, spacing_us: u64) {
        self.schedule_packet(bank, self.paths.get(&bank).map_or(0, |path| path.sent_us + spacing_us));
    }

    pub fn request_reply(&mut self, bank: BankId, spacing_us: u64) {
        self.schedule_spaced_packet(bank, spacing_us);
        self.paths.entry(bank).or_default().needs_reply = true;
    }

    /// Keeps the medians current while this node sends bulk.
    pub fn probe_next_voter(&mut self, now_us: u64) {
        if now_us < self.next_probe_us || self.sampled_voters.is_empty() {
            return;
        }
        (self.next_probe_us, self.probe_count) = (now_us + PROBE_INTERVAL_US, self.probe_count + 1);
        let bank = self.sampled_voters[self.probe_count % self.sampled_voters.len()];
        if self.paths.get(&bank).is_none_or(|path| now_us >= path.sent_us + MIN_PROBED_AGE_US) {
            self.request_reply(bank, 0);
        }
    }

    /// The caller schedules a packet for each recipient.
    pub fn hold_message(&mut self, recipients: Vec<BankId>, message: Message) {
        self.held.push((recipients, message));
    }

    pub fn drop_handoffs(&mut self, is_lost: impl Fn(BankId) -> bool) {
        self.paths.iter_mut().filter(|(bank, _)| is_lost(**bank)).for_each(|(_, path)| path.handoffs.clear());
    }

    pub fn expedite_packets(&mut self) {
        self.due_us.values_mut().for_each(|due_us| *due_us = 0);
    }

    pub fn find_deadline_us(&self) -> Option<u64> {
        self.due_us.values().copied().min()
    }

    /// Returns the packets that are due, in the order of their recipients, and the held messages for those.
    fn take_due_packets(&mut self, now_us: u64) -> (Vec<Packet>, Vec<(Vec<BankId>, Message)>) {
        let mut packets = Vec::new();
        for (recipient, _) in self.due_us.extract_if(.., |_, due_us| *due_us <= now_us) {
            let path = self.paths.entry(recipient).or_default();
            path.sent_us = now_us;
            if path.unechoed_us.len() < MAX_UNECHOED_COUNT {
                path.unechoed_us.push_back(now_us);
            }
            let status = Status {
                sent_us: now_us,
                echo_us: path.peer_sent_us,
                queue_us: path.inbound_queue_us,
                needs_reply: std::mem::take(&mut path.needs_reply),
                ..Status::default()
            };
            packets.push(Packet { recipient, status, handoffs: std::mem::take(&mut path.handoffs) });
        }
        let mut released = Vec::new();
        if !packets.is_empty() {
            let is_due =
                |bank: &mut BankId| packets.binary_search_by_key(bank, |packet| packet.recipient).is_ok();
            for (recipients, message) in &mut self.held {
                released.push((recipients.extract_if(.., is_due).collect(), message.clone()));
            }
            self.held.retain(|(recipients, _)| !recipients.is_empty());
        }
        (packets, released)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_bank(index: usize) -> BankId {
        BankId::from_devnet_index(index)
    }

    #[test]
    fn a_minority_cannot_move_the_medians() {
        // The voters of six that report and cause a queue of 50 ms, and the expected medians.
        for (delayed_count, expected_us) in [(0, 0), (3, 0), (4, 50_000)] {
            let mut packets = Packets::default();
            packets.set_voters(&Vec::from_iter((1..7).map(get_bank)), get_bank(0));
            for index in 1..7 {
                let (offset_us, queue_us) =
                    (index as u64 * 1_000_000, 50_000 * u64::from(index <= delayed_count));
                let first = Status { sent_us: offset_us, ..Status::default() };
                let second = Status { sent_us: offset_us + 60_000 - queue_us, queue_us, ..first };
                assert!(packets.record_status(get_bank(index), &first, 0));
                assert!(packets.record_status(get_bank(index), &second, 60_000));
                assert!(!packets.record_status(get_bank(index), &first, 60_000));
            }
            packets.update_medians(60_000);
            let (inbound_us, outbound_us) = packets.get_median_queues_us();
            assert!(inbound_us.abs_diff(expected_us) < 100, "{inbound_us} with {delayed_count} delayed");
            assert_eq!(outbound_us, expected_us);
        }
    }

    #[test]
    fn a_status_that_the_peer_does_not_echo_shows_a_queue() {
        // What the peer echoes at 100 ms, of the statuses at 1 and 40 ms on a path of 10 ms, and the expected queue.
        for (echo_us, expected_us) in [(1_000, 49_960 / BURST_DIVISOR), (40_000, 0)] {
            let (mut packets, bank, offset_us) = (Packets::default(), get_bank(1), 7_000_000);
            for (sent_us, reply_us, echo_us) in [(1_000, 11_000, 1_000), (40_000, 100_000, echo_us)] {
                packets.schedule_packet(bank, sent_us);
                packets.take_due_packets(sent_us);
                let status = Status { sent_us: offset_us + reply_us, echo_us, ..Status::default() };
                packets.record_status(bank, &status, reply_us + 10_000);
            }
            assert!(packets.paths[&bank].outbound_queue_us.abs_diff(expected_us) < 10, "{:?}", packets.paths);
        }
    }

    #[test]
    fn a_false_time_hides_later_statuses_only_within_the_reordering_limit() {
        for (ahead_us, is_accepted) in
            [(0, true), (MAX_REORDERING_US, false), (MAX_REORDERING_US + 1, true), (u64::MAX, true)]
        {
            let (mut packets, bank) = (Packets::default(), get_bank(1));
            assert!(packets.record_status(bank, &Status { sent_us: ahead_us, ..Status::default() }, 0));
            assert_eq!(packets.record_status(bank, &Status::default(), 0), is_accepted, "{ahead_us} us");
            assert_eq!(packets.paths[&bank].inbound_queue_us, 0, "{ahead_us} us");
        }
    }

    #[test]
    fn a_held_message_leaves_with_each_recipient_s_next_packet() {
        let (mut packets, [near, far]) = (Packets::default(), [1, 2].map(get_bank));
        packets.hold_message(vec![near, far], Message::Site(None));
        packets.schedule_packet(near, 1_000);
        packets.schedule_packet(far, 9_000);
        packets.schedule_packet(far, 5_000);
        for (now_us, expected) in [(999, vec![]), (1_000, vec![near]), (5_000, vec![far]), (9_000, vec![])] {
            let (_, released) = packets.take_due_packets(now_us);
            assert_eq!(Vec::from_iter(released.into_iter().flat_map(|(recipients, _)| recipients)), expected);
        }
        packets.schedule_spaced_packet(far, 10_000);
        assert_eq!(packets.find_deadline_us(), Some(15_000));
    }

    #[test]
    fn a_voter_is_stalling_during_a_gap_and_after_its_second() {
        // The voters of six that send nothing in the given 10 ms steps, the last step, and the expected result.
        let cases: [(usize, &[std::ops::Range<u64>], u64, bool); 6] = [
            (1, &[10..12, 30..32], 50, false),
            (1, &[10..20, 90..99], 19, true),
            (1, &[10..20, 90..99], 50, false),
            (1, &[10..20, 30..40], 50, true),
            (1, &[10..20, 30..40], 400, false),
            (6, &[10..20, 30..40], 50, false),
        ];
        for (silent_count, gaps, last_step, expected) in cases {
            let mut packets = Packets::default();
            packets.set_voters(&Vec::from_iter((1..7).map(get_bank)), get_bank(0));
            for step in 0..=last_step {
                let first_index =
                    if gaps.iter().any(|gap| gap.contains(&step)) { 1 + silent_count } else { 1 };
                // The first voter's packet is the last to arrive.
                for index in (first_index..7).rev() {
                    let now_us = 10_000 * step + 1_000 * (7 - index as u64);
                    packets.record_status(
                        get_bank(index),
                        &Status { sent_us: now_us, ..Status::default() },
                        now_us,
                    );
                    packets.detect_stalls(15_000, now_us);
                }
            }
            let is_stalling = packets.is_stalling(get_bank(1), 10_000 * (last_step + 1));
            assert_eq!(is_stalling, expected, "{silent_count} {gaps:?} {last_step}");
        }
    }
}
