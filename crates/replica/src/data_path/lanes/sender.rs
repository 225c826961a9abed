//! Streams one of the node's own lanes to the other voters, and times the leader's service of it.

use meridel_types::{Hash, SignedBatch};

use super::{
    Forwarding, Quorums, VoterMap,
    lane::Lane,
    referenced::{DueReference, ReferencedBatches},
};
use crate::{
    LaneData, LaneStatus, MAX_DIRECT_BATCH_BYTES, SizeClass,
    data_path::{
        load_meter::LoadLimits,
        timing::{Timing, select_reached_value},
        window::Window,
    },
};

/// By class, the median queueing delay to the voters at which the window stops growing. Large batches yield.
pub(super) const TARGET_QUEUE_US: [u64; 2] = [14_000, 10_000];
/// A handoff costs at least this much, so a lane whose uplink has a shorter queue keeps its owner's batches.
const PREFERENCE_QUEUE_US: u64 = 4_000;
const USUAL_INTERVAL_US: u64 = 20_000;
/// The delays of busy processors vary widely.
const TURN_DELAY_COUNT: u64 = 8;
/// Lane data and its acknowledgment each wait for a packet, which takes up to one and a half block intervals.
const ACKNOWLEDGMENT_INTERVAL_COUNT: u64 = 3;
const MIN_WINDOW_BYTES: u64 = 1 << 10;
/// The least windows of all lanes of a class together. The controller shares a link unevenly and takes
/// jitter for a queue, and a lane with less would take seconds for a few batches.
const MIN_TOTAL_BYTES: u64 = 30 << 10;
/// By class, the first windows of all lanes together, so that a link gets the same burst however many voters there are.
const INITIAL_TOTAL_BYTES: [u64; 2] = [128 << 10, 32 << 10];
/// Beyond its window, a slow peer gets what blocks have named, up to this many windows.
const MAX_WINDOWS_IN_FLIGHT: u64 = 4;
const MIN_IN_FLIGHT_BYTES: u64 = 64 << 10;
const MAX_MESSAGE_BYTES: u64 = 512 << 10;
/// A whole window for every voter at once drains before the next is sent, so most samples would miss its queue.
/// A node also passes on only whole messages of a forwarded batch.
pub(super) const LARGE_MESSAGES_PER_WINDOW: u64 = 4;
/// Bounds what a peer gains by claiming losses.
const MIN_REWIND_INTERVAL_US: u64 = 100_000;

#[derive(Clone, Copy, Debug, Default)]
struct Cursor {
    /// `None` until the peer has been sent a prefix hash.
    sent_end: Option<u64>,
    /// Where the last prefix hash has started the peer.
    restart_position: u64,
    received_end: u64,
    resolved_end: u64,
    /// A position, and the time by which it had been sent. A later echo must acknowledge it.
    marker: Option<(u64, u64)>,
    next_rewind_us: u64,
    is_paused: bool,
    /// A connection has closed with data in flight. The peer's next status says where to continue.
    is_interrupted: bool,
}

#[derive(Debug)]
pub(super) struct Sender {
    class: SizeClass,
    /// The encoding of the lane from `bytes_start` on.
    bytes: Vec<u8>,
    bytes_start: u64,
    referenced: ReferencedBatches,
    /// By voter index. The own one is unused.
    cursors: Vec<Cursor>,
    own_index: usize,
    window: Window,
    /// The first size of `window`, unless the link has proven fast.
    initial_bytes: u64,
    /// Multiplies the target delays of `window` and of `preference`.
    delay_tolerance: u64,
    /// How much longer than another lane this one may be before its owner hands off.
    preference: Window,
    /// A quorum has received the lane up to here.
    quorum_end: u64,
    /// The value of `quorum_end` when the window was last adjusted.
    counted_end: u64,
    /// Since when the window has been full without an acknowledgment.
    full_since_us: Option<u64>,
    /// When `quorum_end` last rose.
    pub progress_us: u64,
    /// The end of what cuts have named, which every voter needs now.
    named_end: u64,
    /// A position that the leader must order next, and since when.
    expectation: Option<(u64, u64)>,
}

impl Sender {
    pub fn new(class: SizeClass, start: u64, own_index: usize, quorums: Quorums) -> Self {
        let [min_bytes, initial_bytes] = [MIN_TOTAL_BYTES, INITIAL_TOTAL_BYTES[class as usize]]
            .map(|total_bytes| MIN_WINDOW_BYTES.max(total_bytes / quorums.voter_count as u64));
        Self {
            class,
            bytes: Vec::new(),
            bytes_start: start,
            referenced: ReferencedBatches::default(),
            cursors: vec![Cursor::default(); quorums.voter_count],
            own_index,
            initial_bytes,
            delay_tolerance: 1,
            window: Window::new(min_bytes, initial_bytes, quorums.compute_max_credit_bytes(0))
                .with_ramp(class == SizeClass::Small),
            preference: Window::new(MIN_WINDOW_BYTES, MIN_WINDOW_BYTES, quorums.compute_max_credit_bytes(0))
                .with_ramp(true),
            quorum_end: start,
            counted_end: start,
            full_since_us: None,
            progress_us: 0,
            named_end: start,
            expectation: None,
        }
    }

    pub fn translate_voters(&mut self, own_index: usize, voter_map: &VoterMap) {
        self.cursors = voter_map.translate_values(std::mem::take(&mut self.cursors), 1, Cursor::default);
        self.cursors.iter_mut().for_each(|cursor| cursor.next_rewind_us = 0);
        self.own_index = own_index;
    }

    fn get_end(&self) -> u64 {
        self.bytes_start + self.bytes.len() as u64
    }

    pub fn get_quorum_end(&self, lane: &Lane) -> u64 {
        self.quorum_end.max(lane.get_resolved_end())
    }

    /// Returns the position below which the window allows a further batch to start.
    pub fn compute_window_end(&self, lane: &Lane) -> u64 {
        let direct_bytes = self.referenced.count_direct_bytes(self.get_quorum_end(lane), self.get_end());
        self.get_end() + self.window.get_size() - direct_bytes
    }

    pub fn get_window_bytes(&self) -> u64 {
        self.window.get_size()
    }

    pub fn get_held_us(&self) -> u64 {
        self.window.get_held_us()
    }

    pub fn get_preferred_bytes(&self) -> u64 {
        self.preference.get_size() - MIN_WINDOW_BYTES
    }

    /// A batch far beyond the window takes several round trips, which no sample of the delay has covered yet.
    pub fn is_window_ramping(&self) -> bool {
        self.window.is_ramping()
            && self.get_end().saturating_sub(self.quorum_end) <= self.window.get_size() * 3 / 2
    }

    pub fn set_limits(&mut self, limits: &LoadLimits) {
        self.window.set_max(limits.max_credit_bytes);
        if self.class == SizeClass::Small {
            self.window.set_initial(self.initial_bytes.max(limits.idle_window_bytes));
            self.delay_tolerance = limits.delay_tolerance;
        }
        self.window.set_jitter_tolerance(limits.are_links_fast);
        self.preference.set_max(limits.max_credit_bytes);
    }

    pub fn adjust_window(&mut self, lane: &Lane, interval_us: u64, timing: &Timing) {
        // Only acknowledged bytes say anything about the delay at this size.
        let quorum_end = self.get_quorum_end(lane);
        let counted_end = std::mem::replace(&mut self.counted_end, quorum_end);
        let acknowledged_bytes = self.referenced.count_direct_bytes(counted_end, quorum_end);
        if quorum_end > counted_end {
            self.progress_us = timing.now_us;
        }
        self.referenced.drop_through(lane.get_start());
        if 2 * self.referenced.count_direct_bytes(counted_end, self.get_end()) >= self.window.get_size() {
            self.window.allow_growth(acknowledged_bytes);
        }
        let target_queue_us = self.delay_tolerance * TARGET_QUEUE_US[self.class as usize];
        // No status may leave while the lanes wait for each other, so only its late acknowledgment shows a burst.
        let timely_us = timing.round_trip_us
            + ACKNOWLEDGMENT_INTERVAL_COUNT * interval_us
            + target_queue_us
            + TURN_DELAY_COUNT * timing.turn_delay_us;
        if self
            .full_since_us
            .take_if(|_| quorum_end > counted_end)
            .is_some_and(|since_us| timing.now_us > since_us + timely_us)
        {
            self.window.pause_ramp(timing.now_us);
        }
        if self.get_end() - quorum_end >= self.window.get_size() {
            self.full_since_us.get_or_insert(timing.now_us);
            self.window.mark_full();
            self.window.mark_exhausted();
        }
        if self.get_end() - lane.get_resolved_end() >= self.preference.get_size() {
            self.preference.allow_growth(acknowledged_bytes);
            self.preference.mark_full();
        }
        // A leader that omits this lane leaves its uplink idle too.
        if lane
            .list_records(lane.get_resolved_end())
            .next()
            .is_some_and(|first| timing.now_us > first.verified_us + timing.timeout_us)
        {
            self.preference.reset_size();
        }
        self.preference.adjust(
            timing.now_us,
            timing.round_trip_us,
            timing.outbound_queue_us,
            self.delay_tolerance * PREFERENCE_QUEUE_US,
        );
        // A packet leaves once in each block interval, and its own bytes are no standing queue.
        let target_us = target_queue_us * interval_us.max(USUAL_INTERVAL_US) / USUAL_INTERVAL_US;
        // A status waits for a turn of both processors, which no smaller window shortens.
        let queue_us = timing.outbound_queue_us.saturating_sub(TURN_DELAY_COUNT * timing.turn_delay_us);
        self.window.adjust(timing.now_us, timing.round_trip_us, queue_us, target_us);
    }

    pub fn append_batch(&mut self, batch: &SignedBatch, lane: &Lane, now_us: u64) {
        let unused_bytes = (lane.get_start() - self.bytes_start) as usize;
        if 2 * unused_bytes >= self.bytes.len() {
            self.bytes.drain(..unused_bytes);
            self.bytes_start = lane.get_start();
        }
        let (start, offset) = (self.get_end(), self.bytes.len());
        borsh::to_writer(&mut self.bytes, batch).expect("a batch has fewer than 2^32 bytes");
        if batch.get_encoded_length() > MAX_DIRECT_BATCH_BYTES {
            self.referenced.push_batch(start, self.bytes[offset..].to_vec(), now_us);
        }
    }

    pub fn record_named(&mut self, end: u64) {
        if end <= self.get_end() {
            self.named_end = self.named_end.max(end);
        }
    }

    pub fn has_unsent_named_bytes(&self, voter: usize) -> bool {
        self.cursors[voter].sent_end.unwrap_or(0) < self.named_end
    }

    /// Runs when a connection to `voter` opens or closes.
    pub fn reset_cursor(&mut self, voter: usize, lane: &Lane) {
        let sent_end = self.cursors[voter].sent_end.filter(|sent_end| *sent_end > lane.get_start());
        self.cursors[voter] = Cursor { sent_end, is_interrupted: sent_end.is_some(), ..Cursor::default() };
    }

    pub fn set_paused(&mut self, voter: usize, is_paused: bool) {
        self.cursors[voter].is_paused = is_paused;
    }

    pub fn record_status(&mut self, voter: usize, status: &LaneStatus, echo_us: u64, now_us: u64) {
        let (end, cursor) = (self.get_end(), &mut self.cursors[voter]);
        let Some(sent_end) = cursor.sent_end else { return };
        // A position beyond the end is of an earlier start of this node.
        let filter_position = |position: u64| if position <= end { position } else { 0 };
        cursor.received_end = filter_position(status.received_end);
        cursor.resolved_end = filter_position(status.resolved_end);
        let is_lost = |(position, sent_us)| echo_us > sent_us && cursor.received_end < position;
        if std::mem::take(&mut cursor.is_interrupted)
            || (cursor.marker.is_some_and(is_lost) && now_us >= cursor.next_rewind_us)
        {
            cursor.next_rewind_us = now_us + MIN_REWIND_INTERVAL_US;
            (cursor.sent_end, cursor.marker) = (Some(cursor.received_end), None);
        } else if cursor.marker.is_none_or(|(position, _)| cursor.received_end >= position) {
            cursor.marker = Some((sent_end, now_us));
        }
    }

    /// Updates the quorum's end, and returns the position that more than f voters have seen commit.
    pub fn count_acknowledgments(&mut self, quorums: Quorums) -> u64 {
        let others = self.cursors.iter().enumerate().filter(|(voter, _)| *voter != self.own_index);
        let cursors = others.map(|(_, cursor)| cursor);
        let quorum_end =
            select_reached_value(cursors.clone().map(|cursor| cursor.received_end), quorums.quorum - 1);
        self.quorum_end = self.quorum_end.max(quorum_end);
        select_reached_value(cursors.map(|cursor| cursor.resolved_end), quorums.fault_bound + 1)
    }

    /// Returns the positions that `voter` may be sent now.
    pub fn find_sendable(&self, voter: usize, lane: &Lane) -> Option<std::ops::Range<u64>> {
        let (cursor, window_bytes) = (&self.cursors[voter], self.window.get_size());
        if cursor.is_paused || cursor.is_interrupted || voter == self.own_index {
            return None;
        }
        let (start, base) = match cursor.sent_end {
            Some(sent_end) if sent_end >= lane.get_start() => {
                (sent_end, cursor.received_end.max(cursor.restart_position))
            }
            // The peer has fallen behind the commits, and its link is still full.
            Some(sent_end) if cursor.received_end < sent_end => return None,
            _ => (lane.get_start(), lane.get_start()),
        };
        let direct_end = match self.referenced.find_run(base) {
            // A status that lacks their bytes rewinds the cursor, which repeats the references. The peer can take
            // later direct bytes only once it holds these.
            Some(run) if start >= run.start => return (start < run.end).then_some(start..run.end),
            Some(run) => run.start,
            None => self.get_end(),
        };
        let mut window_end = base.min(self.get_quorum_end(lane)) + window_bytes;
        if self.class == SizeClass::Large {
            window_end =
                window_end.min(start + MIN_WINDOW_BYTES.max(window_bytes / LARGE_MESSAGES_PER_WINDOW));
        }
        let max_end = base + MIN_IN_FLIGHT_BYTES.max(MAX_WINDOWS_IN_FLIGHT * window_bytes);
        let end = window_end.max(self.named_end).min(max_end).min(direct_end).min(start + MAX_MESSAGE_BYTES);
        (start < end).then_some(start..end)
    }

    /// Marks `positions` as sent, and returns the hash that must precede them.
    pub fn record_sent(
        &mut self,
        voter: usize,
        positions: &std::ops::Range<u64>,
        lane: &Lane,
        now_us: u64,
    ) -> Option<Hash> {
        let cursor = &mut self.cursors[voter];
        let is_continuation = cursor.sent_end.replace(positions.end) == Some(positions.start);
        if !is_continuation {
            cursor.restart_position = positions.start;
        }
        if cursor.marker.is_none_or(|(position, _)| cursor.received_end >= position) {
            cursor.marker = Some((positions.end, now_us));
        }
        lane.find_hash(positions.start).filter(|_| !is_continuation)
    }

    /// Notes that `voter` needs the references of `positions`, and returns the end of the direct bytes there.
    pub fn queue_references(&mut self, voter: usize, positions: &std::ops::Range<u64>) -> u64 {
        if self.referenced.queue_recipient(voter, positions) { positions.start } else { positions.end }
    }

    pub fn take_references(
        &mut self,
        forwarding: &Forwarding,
        quorum: usize,
        now_us: u64,
    ) -> Vec<DueReference> {
        self.referenced.backdate_batches(|id| forwarding.find_start_us(id));
        let others = self.cursors.iter().enumerate().filter(|(voter, _)| *voter != self.own_index);
        self.referenced.take_due(others.map(|(_, cursor)| cursor.received_end), quorum - 1, now_us)
    }

    pub fn build_data(
        &self,
        epoch: u64,
        positions: std::ops::Range<u64>,
        prefix_hash: Option<Hash>,
    ) -> LaneData {
        let offsets =
            (positions.start - self.bytes_start) as usize..(positions.end - self.bytes_start) as usize;
        LaneData {
            epoch,
            class: self.class,
            start: positions.start,
            prefix_hash,
            bytes: self.bytes[offsets].to_vec(),
        }
    }

    pub fn restart_expectation(&mut self) {
        self.expectation = None;
    }

    /// Returns how long the leader has left unordered the next `pace_bytes` that a quorum holds.
    pub fn measure_wait_us(&mut self, lane: &Lane, pace_bytes: u64, now_us: u64) -> Option<u64> {
        let ordered_end = lane.get_ordered_end();
        self.expectation.take_if(|(position, _)| ordered_end >= *position);
        if self.expectation.is_none() {
            let held = lane.list_records(ordered_end).take_while(|record| record.end <= self.quorum_end);
            let due = held.take_while(|record| record.get_start() < ordered_end + pace_bytes);
            self.expectation = due.last().map(|record| (record.end, now_us));
        }
        self.expectation.map(|(_, since_us)| now_us - since_us)
    }
}
