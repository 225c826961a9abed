//! One send budget for all payload of a node, because its connections share one link.
//!
//! Payload that the link cannot carry within a round trip waits here, where votes pass it and a view
//! change can cancel it. A probe follows the payload, and its acknowledgment frees the budget.
//! See docs/architecture.md#flow-control.

mod measurement;
mod rate;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use meridel_types::{BankId, Hash};

use crate::{Message, Output, fragments::Fragmenter};
use measurement::Measurements;
use rate::{Departure, MinRoundTrip, RateEstimator};

/// The queue that urgent payload may build on the link, and that bulk may.
const URGENT_QUEUE_US: u64 = 20_000;
const BULK_QUEUE_US: u64 = 12_000;
/// On a slow link a block must still outweigh the votes on it.
const BLOCK_BURST_BYTES: usize = 64 << 10;
/// Bulk gets at least one part in this many of a link that blocks would fill.
const BULK_SHARE: u64 = 8;
/// For this long after a block, catch-up gets only that part. Any member can ask for it without end.
const BLOCK_MEMORY_US: u64 = 100_000;
/// For this long, the bytes of a stalled peer still count against catch-up.
const SYNC_MEMORY_US: u64 = 1_000_000;
/// A peer whose acknowledgment is this late gets no more, and its bytes no longer count in the budget.
const STALLED_DELAY_US: u64 = 100_000;
/// Smaller messages share a probe.
const PROBED_BYTES: u64 = 2 << 10;
const MAX_QUEUED_BYTES_PER_PEER: u64 = 8 << 20;
const MAX_SYNC_MESSAGES_PER_PEER: usize = 2;
/// Padding counts as waste at its recipient.
const MAX_PADDING_BYTES: usize = 96 << 10;
const MAX_MEASURED_VOTER_COUNT: usize = 96;
/// Catch-up replaces an older block.
const MAX_BLOCK_AGE_US: u64 = 1_000_000;

/// In order of priority, except that the two bulk classes take turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Traffic {
    Block,
    Work,
    /// Bulk for a peer that catches up. It alone outlasts its view.
    Sync,
    /// Bulk that no block waits for: large batches, and work for the voters that watch it.
    Background,
}

#[derive(Debug)]
enum Content {
    Whole(Message),
    Fragments(Fragmenter),
}

#[derive(Debug)]
struct Queued {
    recipient: BankId,
    content: Content,
    byte_count: u64,
    queued_us: u64,
}

/// The bytes before one probe.
#[derive(Debug)]
struct Flight {
    token: u64,
    byte_count: u64,
    sent_us: u64,
    /// When the oldest flight to any peer was sent, as of `sent_us`.
    oldest_sent_us: u64,
}

#[derive(Debug, Default)]
struct Path {
    flights: VecDeque<Flight>,
    unprobed_bytes: u64,
    queued_bytes: u64,
    last_probe_us: u64,
    /// The peer reassembles one message at a time.
    is_fragmenting: bool,
    min_round_trip: MinRoundTrip,
}

impl Path {
    fn is_stalled(&self, stalled_before_us: u64) -> bool {
        self.flights.front().is_some_and(|flight| flight.sent_us < stalled_before_us)
    }
}

#[derive(Debug)]
pub(crate) struct Uplink {
    /// Tokens cannot be guessed, so a peer can acknowledge only what it has received.
    token_seed: [u8; 32],
    token_count: u64,
    rate: RateEstimator,
    /// The median round trip of pings, which includes the delay of busy hosts.
    round_trip_us: u64,
    paths: BTreeMap<BankId, Path>,
    /// The peers with flights.
    busy_peers: BTreeSet<BankId>,
    queues: [VecDeque<Queued>; 4],
    is_sync_next: bool,
    /// When bulk may exceed the budget.
    next_bulk_us: u64,
    sync_limited_until_us: u64,
    measurements: Measurements,
    /// The newest probe of each peer that this node has yet to acknowledge.
    due_acknowledgments: BTreeMap<BankId, u64>,
}

impl Uplink {
    pub fn new(token_seed: [u8; 32]) -> Self {
        Self {
            token_seed,
            token_count: 0,
            rate: RateEstimator::default(),
            round_trip_us: 0,
            paths: BTreeMap::new(),
            busy_peers: BTreeSet::new(),
            queues: Default::default(),
            is_sync_next: false,
            next_bulk_us: 0,
            sync_limited_until_us: 0,
            measurements: Measurements::default(),
            due_acknowledgments: BTreeMap::new(),
        }
    }

    /// Returns what the link is estimated to send in `duration_us`.
    pub fn estimate_bytes(&self, duration_us: u64) -> usize {
        (self.rate.get_bytes_per_ms() * duration_us / 1000) as usize
    }

    pub fn estimate_duration_us(&self, byte_count: usize) -> u64 {
        byte_count as u64 * 1000 / self.rate.get_bytes_per_ms()
    }

    fn compute_bulk_budget_bytes(&self) -> u64 {
        self.estimate_bytes(self.rate.find_base_us().unwrap_or(self.round_trip_us) + BULK_QUEUE_US) as u64
    }

    pub fn compute_budget_bytes(&self) -> u64 {
        (self.estimate_bytes(self.rate.find_base_us().unwrap_or(0).max(self.round_trip_us) + URGENT_QUEUE_US)
            + BLOCK_BURST_BYTES) as u64
    }

    /// Returns the time before which a message must have been sent for its recipient to count as stalled.
    /// It uses the median round trip, because a peer can inflate its own.
    fn compute_stall_time_us(&self, now_us: u64) -> u64 {
        now_us.saturating_sub(
            self.round_trip_us + STALLED_DELAY_US + self.estimate_duration_us(2 * BLOCK_BURST_BYTES),
        )
    }

    fn get_moving_paths(&self, now_us: u64) -> impl Iterator<Item = &Path> {
        let stalled_before_us = self.compute_stall_time_us(now_us);
        self.busy_peers
            .iter()
            .map(|bank| &self.paths[bank])
            .filter(move |path| !path.is_stalled(stalled_before_us))
    }

    fn count_in_flight_bytes(&self, now_us: u64) -> u64 {
        self.get_moving_paths(now_us).flat_map(|path| &path.flights).map(|flight| flight.byte_count).sum()
    }

    /// Returns how many more bytes of blocks would leave at once.
    pub fn compute_free_bytes(&self, now_us: u64) -> usize {
        let stalled_before_us = self.compute_stall_time_us(now_us);
        let waiting = self.queues[Traffic::Block as usize]
            .iter()
            .filter(|queued| !self.paths[&queued.recipient].is_stalled(stalled_before_us));
        let used_bytes =
            self.count_in_flight_bytes(now_us) + waiting.map(|queued| queued.byte_count).sum::<u64>();
        self.compute_budget_bytes().saturating_sub(used_bytes) as usize
    }

    pub fn is_stalled(&self, bank: BankId, now_us: u64) -> bool {
        let stalled_before_us = self.compute_stall_time_us(now_us);
        self.paths.get(&bank).is_some_and(|path| path.is_stalled(stalled_before_us))
    }

    pub fn has_queued(&self, traffic: Traffic, bank: BankId) -> bool {
        self.queues[traffic as usize].iter().any(|queued| queued.recipient == bank)
    }

    /// Returns true until `bank` has acknowledged all but the last fragments of its catch-up.
    pub fn is_carrying_bulk(&self, bank: BankId) -> bool {
        let flights = self.paths.get(&bank).into_iter().flat_map(|path| &path.flights);
        self.has_queued(Traffic::Sync, bank)
            || flights.map(|flight| flight.byte_count).sum::<u64>() > BLOCK_BURST_BYTES as u64
    }

    /// Returns true while anything waits for the budget or for an acknowledgment.
    pub fn is_busy(&self) -> bool {
        !self.busy_peers.is_empty() || self.queues.iter().any(|queue| !queue.is_empty())
    }

    /// Drops the message for a recipient whose queue is full.
    pub fn enqueue_message(
        &mut self,
        traffic: Traffic,
        recipients: &[BankId],
        message: &Message,
        now_us: u64,
    ) {
        let byte_count = message.compute_encoded_length() as u64;
        let queue = &mut self.queues[traffic as usize];
        for &recipient in recipients {
            let path = self.paths.entry(recipient).or_default();
            let is_full = path.queued_bytes >= MAX_QUEUED_BYTES_PER_PEER
                || (traffic == Traffic::Sync
                    && queue.iter().filter(|queued| queued.recipient == recipient).count()
                        >= MAX_SYNC_MESSAGES_PER_PEER);
            if !is_full {
                path.queued_bytes += byte_count;
                let content = Content::Whole(message.clone());
                queue.push_back(Queued { recipient, content, byte_count, queued_us: now_us });
            }
        }
    }

    fn cancel_messages(&mut self, traffic: Traffic, is_cancelled: impl Fn(&Queued) -> bool) {
        self.queues[traffic as usize].retain(|queued| {
            let Some(path) = self.paths.get_mut(&queued.recipient).filter(|_| is_cancelled(queued)) else {
                return true;
            };
            path.queued_bytes -= queued.byte_count;
            if let Content::Fragments(_) = queued.content {
                path.is_fragmenting = false;
            }
            false
        });
    }

    pub fn cancel_view_traffic(&mut self) {
        for traffic in [Traffic::Block, Traffic::Work, Traffic::Background] {
            self.cancel_messages(traffic, |_| true);
        }
    }

    /// A new connection carries none of the old one's bytes.
    pub fn reset_path(&mut self, bank: BankId) {
        for traffic in [Traffic::Block, Traffic::Work, Traffic::Sync, Traffic::Background] {
            self.cancel_messages(traffic, |queued| queued.recipient == bank);
        }
        self.paths.remove(&bank);
        self.busy_peers.remove(&bank);
    }

    pub fn handle_probe(&mut self, sender: BankId, token: u64) {
        self.due_acknowledgments.insert(sender, token);
    }

    /// Returns false if no probe had this token. `fault_bound` is set if `sender` is a voter: the delays
    /// of other members do not count.
    pub fn handle_acknowledgment(
        &mut self,
        sender: BankId,
        token: u64,
        fault_bound: Option<usize>,
        now_us: u64,
    ) -> bool {
        let Some(Path { flights, min_round_trip, .. }) = self.paths.get_mut(&sender) else { return false };
        let Some(index) = flights.iter().position(|flight| flight.token == token) else { return false };
        let Flight { sent_us, oldest_sent_us, .. } = flights[index];
        let byte_count = flights.drain(..=index).map(|flight| flight.byte_count).sum();
        if flights.is_empty() {
            self.busy_peers.remove(&sender);
        }
        let delay = min_round_trip.record_sample(now_us - sent_us, now_us);
        self.rate.record_departure(
            Departure { byte_count, sent_us, left_us: now_us - delay.base_us },
            oldest_sent_us,
        );
        if let Some(fault_bound) = fault_bound {
            self.rate.record_delay(sender, delay, fault_bound, now_us);
        }
        true
    }

    /// A ping shows a path's round trip without payload.
    pub fn record_round_trip(&mut self, bank: BankId, sample_us: u64, median_us: u64, now_us: u64) {
        self.round_trip_us = median_us;
        self.paths.entry(bank).or_default().min_round_trip.record_sample(sample_us, now_us);
    }

    /// Returns the time that the blocks which were queued up to `queued_us` have lost on the way to `bank`,
    /// if they have arrived.
    pub fn find_arrival_delay_us(&self, bank: BankId, queued_us: u64, now_us: u64) -> Option<u64> {
        let path = self.paths.get(&bank)?;
        let is_queued = |queued: &Queued| queued.recipient == bank && queued.queued_us <= queued_us;
        let is_pending = path.flights.front().is_some_and(|flight| flight.sent_us <= queued_us)
            || self.queues[Traffic::Block as usize].iter().any(is_queued);
        (!is_pending).then(|| (now_us - queued_us).saturating_sub(path.min_round_trip.get_us()))
    }

    pub fn is_reduced(&self) -> bool {
        self.rate.is_reduced()
    }

    /// The first measurement is due whether or not this node `needs_estimate`.
    pub fn is_measurement_due(&self, needs_estimate: bool, now_us: u64) -> bool {
        self.measurements.is_due(needs_estimate, self.rate.get_bytes_per_ms(), now_us)
    }

    /// Sends padding in one burst, outside the budget.
    pub fn measure_link(&mut self, mut voters: Vec<BankId>, now_us: u64, outputs: &mut Vec<Output>) {
        voters.retain(|bank| !self.is_stalled(*bank, now_us));
        voters.truncate(MAX_MEASURED_VOTER_COUNT);
        if !voters.is_empty() {
            let byte_count = self.measurements.start_measurement(self.rate.get_bytes_per_ms(), now_us);
            let padding_bytes = (byte_count / voters.len()).min(MAX_PADDING_BYTES);
            outputs.push(Output::Send {
                recipients: voters.clone(),
                message: Message::Padding(vec![0; padding_bytes]),
            });
            for bank in voters {
                self.paths.entry(bank).or_default().unprobed_bytes += padding_bytes as u64;
                self.send_probe(bank, now_us, now_us, outputs);
            }
        }
    }

    /// Returns true if the link has shown that it sends `byte_count` within `duration_us` for long.
    pub fn can_sustain(&self, byte_count: usize, duration_us: u64) -> bool {
        byte_count as u64 * 1000 <= self.rate.get_sustained_bytes_per_ms() * duration_us
    }

    /// Sends the acknowledgments that are due, and what the budget allows.
    pub fn release_messages(&mut self, now_us: u64, outputs: &mut Vec<Output>) {
        for (bank, token) in std::mem::take(&mut self.due_acknowledgments) {
            push_message(outputs, bank, Message::Acknowledgment { token });
        }
        if !self.is_busy() {
            return;
        }
        self.cancel_messages(Traffic::Block, |queued| now_us > queued.queued_us + MAX_BLOCK_AGE_US);
        let mut used_bytes = self.count_in_flight_bytes(now_us);
        let mut recipients = BTreeSet::new();
        let stalled_before_us = self.compute_stall_time_us(now_us);
        if !self.queues[Traffic::Block as usize].is_empty() {
            self.sync_limited_until_us = now_us + BLOCK_MEMORY_US;
        }
        let urgent_bytes = self.compute_budget_bytes();
        for traffic in [Traffic::Block, Traffic::Work] {
            while used_bytes < urgent_bytes
                && let Some((bank, byte_count)) = self.release_message(traffic, now_us, outputs)
            {
                used_bytes += byte_count;
                recipients.insert(bank);
            }
        }
        while (used_bytes < self.compute_bulk_budget_bytes() || now_us >= self.next_bulk_us)
            && let Some((bank, byte_count)) = self.release_bulk(now_us, outputs)
        {
            self.next_bulk_us = now_us + 1 + BULK_SHARE * self.estimate_duration_us(byte_count as usize);
            used_bytes += byte_count;
            recipients.insert(bank);
        }
        recipients.retain(|bank| self.paths[bank].unprobed_bytes >= PROBED_BYTES);
        // A probe or its acknowledgment may have been lost.
        recipients.extend(self.busy_peers.iter().filter(|bank| {
            let path = &self.paths[bank];
            let stalled_us = path.last_probe_us - path.flights[0].sent_us;
            path.is_stalled(stalled_before_us)
                && now_us > path.last_probe_us + stalled_us.clamp(STALLED_DELAY_US, 500_000)
        }));
        let oldest_sent_us =
            self.get_moving_paths(now_us).map(|path| path.flights[0].sent_us).fold(now_us, u64::min);
        recipients.into_iter().for_each(|bank| self.send_probe(bank, oldest_sent_us, now_us, outputs));
    }

    fn release_bulk(&mut self, now_us: u64, outputs: &mut Vec<Output>) -> Option<(BankId, u64)> {
        self.is_sync_next = !self.is_sync_next;
        let mut classes = [Traffic::Sync, Traffic::Background];
        classes.rotate_left(self.is_sync_next.into());
        // Peers also stall because catch-up has filled this link, and must then not make room for more.
        let flights = self.busy_peers.iter().flat_map(|bank| &self.paths[bank].flights);
        let recent_bytes: u64 = flights
            .filter(|flight| now_us < flight.sent_us + SYNC_MEMORY_US)
            .map(|flight| flight.byte_count)
            .sum();
        let is_full = now_us < self.sync_limited_until_us || recent_bytes >= self.compute_budget_bytes();
        let is_sync_limited = is_full && now_us < self.next_bulk_us;
        let mut classes = classes.into_iter().filter(|traffic| *traffic != Traffic::Sync || !is_sync_limited);
        classes.find_map(|traffic| self.release_message(traffic, now_us, outputs))
    }

    /// Sends the oldest message, or its next fragment, whose recipient keeps up. Peers that catch up
    /// take turns. Copies of a large batch complete one after another, so that a view change cancels few.
    fn release_message(
        &mut self,
        traffic: Traffic,
        now_us: u64,
        outputs: &mut Vec<Output>,
    ) -> Option<(BankId, u64)> {
        let is_bulk = matches!(traffic, Traffic::Sync | Traffic::Background);
        let stalled_before_us = self.compute_stall_time_us(now_us);
        let queue = &mut self.queues[traffic as usize];
        let index = queue.iter().position(|queued| {
            let path = &self.paths[&queued.recipient];
            let is_started = matches!(queued.content, Content::Fragments(_));
            !path.is_stalled(stalled_before_us) && (!is_bulk || is_started || !path.is_fragmenting)
        })?;
        let queued = &mut queue[index];
        let (bank, path) = (queued.recipient, self.paths.get_mut(&queued.recipient)?);
        if let Content::Whole(message) = &queued.content
            && is_bulk
            && Fragmenter::is_needed(queued.byte_count)
        {
            queued.content = Content::Fragments(Fragmenter::new(message));
            path.is_fragmenting = true;
        }
        let (message, byte_count) = match &mut queued.content {
            Content::Fragments(fragmenter) => fragmenter.take_fragment(),
            Content::Whole(message) => (message.clone(), queued.byte_count),
        };
        queued.byte_count -= byte_count;
        if queued.byte_count == 0 {
            path.is_fragmenting &= !matches!(queue.remove(index)?.content, Content::Fragments(_));
        } else if traffic == Traffic::Sync {
            queue.make_contiguous()[index..].rotate_left(1);
        }
        path.queued_bytes -= byte_count;
        path.unprobed_bytes += byte_count;
        push_message(outputs, bank, message);
        Some((bank, byte_count))
    }

    fn send_probe(&mut self, bank: BankId, oldest_sent_us: u64, now_us: u64, outputs: &mut Vec<Output>) {
        self.token_count += 1;
        let hash = Hash::digest_parts(&[&self.token_seed, &self.token_count.to_le_bytes()]);
        let token = u64::from_le_bytes(std::array::from_fn(|index| hash.0[index]));
        let path = self.paths.entry(bank).or_default();
        let byte_count = std::mem::take(&mut path.unprobed_bytes);
        // Repeated probes replace each other, apart from the first, which a slow peer may yet answer.
        if byte_count == 0
            && path.flights.iter().rev().take_while(|flight| flight.byte_count == 0).count() > 1
        {
            path.flights.pop_back();
        }
        path.flights.push_back(Flight { token, byte_count, sent_us: now_us, oldest_sent_us });
        path.last_probe_us = now_us;
        self.busy_peers.insert(bank);
        push_message(outputs, bank, Message::Probe { token });
    }
}

/// Joins consecutive copies of a block, which the driver then encodes once.
fn push_message(outputs: &mut Vec<Output>, recipient: BankId, message: Message) {
    match (outputs.last_mut(), &message) {
        (
            Some(Output::Send { recipients, message: Message::Proposal(previous) }),
            Message::Proposal(proposal),
        ) if std::sync::Arc::ptr_eq(previous, proposal) => recipients.push(recipient),
        _ => outputs.push(Output::Send { recipients: vec![recipient], message }),
    }
}
