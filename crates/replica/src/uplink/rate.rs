//! Estimates the rate of this node's uplink from acknowledgments. See journal/flow-control.md.

use std::collections::{BTreeMap, VecDeque};

use meridel_types::BankId;

/// 100 Mbit/s, until acknowledgments show more or less.
const INITIAL_BYTES_PER_MS: u64 = 12_500;
/// 1 Mbit/s. A slower link gets a longer queue.
const MIN_BYTES_PER_MS: u64 = 125;
/// A common shaper passes this much at the speed of the wire, which says nothing about its rate.
pub(super) const SHAPER_BURST_BYTES: u64 = 128 << 10;
/// Acknowledgments are not timed more exactly.
const MIN_SAMPLE_US: u64 = 10_000;
/// More than the burst of a generous shaper.
const SUSTAINED_BYTES: u64 = 1 << 20;
const KEPT_DEPARTURE_COUNT: usize = 256;
const CONGESTED_DELAY_US: u64 = 60_000;
/// A full link shows its rate only over a time that is long beside its queue.
const LONG_SAMPLE_US: u64 = 400_000;
/// In a large cluster a round cannot wait for f + 1 voters.
const MAX_IGNORED_VOTER_COUNT: usize = 32;

/// One measured round trip, split into the path's recent minimum and the rest.
#[derive(Clone, Copy, Debug)]
pub(super) struct Delay {
    pub base_us: u64,
    pub queueing_us: u64,
}

/// Acknowledged bytes, and the times between which they passed the link.
#[derive(Clone, Copy, Debug)]
pub(super) struct Departure {
    pub byte_count: u64,
    pub sent_us: u64,
    /// The time of the acknowledgment, less the path's round trip.
    pub left_us: u64,
}

#[derive(Debug)]
pub(super) struct RateEstimator {
    bytes_per_ms: u64,
    /// The median round trip without queueing.
    base_us: Option<u64>,
    /// The highest rate since the last congestion that has lasted for `SUSTAINED_BYTES`.
    sustained_bytes_per_ms: u64,
    departures: VecDeque<Departure>,
    reduced_us: u64,
    /// The highest rate that a sample of this round has shown.
    round_bytes_per_ms: u64,
    round_delays: BTreeMap<BankId, Delay>,
}

impl Default for RateEstimator {
    fn default() -> Self {
        Self {
            bytes_per_ms: INITIAL_BYTES_PER_MS,
            base_us: None,
            sustained_bytes_per_ms: 0,
            departures: VecDeque::new(),
            reduced_us: 0,
            round_bytes_per_ms: 0,
            round_delays: BTreeMap::new(),
        }
    }
}

impl RateEstimator {
    pub fn get_bytes_per_ms(&self) -> u64 {
        self.bytes_per_ms
    }

    pub fn is_reduced(&self) -> bool {
        self.bytes_per_ms < INITIAL_BYTES_PER_MS
    }

    pub fn get_sustained_bytes_per_ms(&self) -> u64 {
        self.sustained_bytes_per_ms
    }

    pub fn find_base_us(&self) -> Option<u64> {
        self.base_us
    }

    /// The link has carried at least the bytes that were sent after `start_us` and had left with these.
    pub fn record_departure(&mut self, departure: Departure, start_us: u64) {
        self.departures.truncate(KEPT_DEPARTURE_COUNT - 1);
        self.departures.push_front(departure);
        let oldest_us = self.departures.back().map_or(start_us, |oldest| oldest.sent_us);
        let long_start_us = oldest_us.max(departure.left_us.saturating_sub(LONG_SAMPLE_US)).min(start_us);
        for start_us in [departure.sent_us, start_us, long_start_us] {
            let is_within =
                |other: &&Departure| other.sent_us >= start_us && other.left_us <= departure.left_us;
            let byte_count: u64 =
                self.departures.iter().filter(is_within).map(|other| other.byte_count).sum();
            let elapsed_us = (departure.left_us - start_us).max(MIN_SAMPLE_US);
            let proven_bytes_per_ms = byte_count.saturating_sub(SHAPER_BURST_BYTES) * 1000 / elapsed_us;
            self.bytes_per_ms = self.bytes_per_ms.max(proven_bytes_per_ms);
            self.round_bytes_per_ms = self.round_bytes_per_ms.max(byte_count * 1000 / elapsed_us);
            if byte_count >= SUSTAINED_BYTES {
                self.sustained_bytes_per_ms = self.sustained_bytes_per_ms.max(proven_bytes_per_ms);
            }
        }
    }

    /// Lowers the estimate after a round in which three in four voters, and more than `fault_bound`, saw a
    /// queue. Busy hosts delay some of them, and only this node's own link delays them all.
    pub fn record_delay(&mut self, voter: BankId, delay: Delay, fault_bound: usize, now_us: u64) {
        let fault_bound = fault_bound.min(MAX_IGNORED_VOTER_COUNT);
        // An earlier message says nothing about the current estimate.
        if now_us < self.reduced_us + delay.base_us + delay.queueing_us {
            return;
        }
        self.round_delays.insert(voter, delay);
        let congested = self.round_delays.values().filter(|delay| delay.queueing_us > CONGESTED_DELAY_US);
        let (congested_count, voter_count) = (congested.count(), self.round_delays.len());
        let is_congested = congested_count > fault_bound && 4 * congested_count >= 3 * voter_count;
        let is_clear = voter_count > fault_bound && voter_count - congested_count > fault_bound.min(2);
        if !(is_congested || is_clear) {
            return;
        }
        if is_congested {
            self.bytes_per_ms = self
                .round_bytes_per_ms
                .clamp(self.bytes_per_ms / 16, self.bytes_per_ms)
                .max(MIN_BYTES_PER_MS);
            (self.reduced_us, self.sustained_bytes_per_ms) = (now_us, 0);
        }
        let mut bases: Vec<_> = self.round_delays.values().map(|delay| delay.base_us).collect();
        self.base_us = Some(*bases.select_nth_unstable(voter_count / 2).1);
        self.round_delays.clear();
        self.round_bytes_per_ms = 0;
    }
}

/// The minimum of the samples of the last 5 to 10 s, so that it follows a longer route.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct MinRoundTrip {
    period: u64,
    current_us: Option<u64>,
    previous_us: Option<u64>,
}

impl MinRoundTrip {
    const PERIOD_US: u64 = 5_000_000;

    pub fn get_us(&self) -> u64 {
        self.current_us.into_iter().chain(self.previous_us).min().unwrap_or(0)
    }

    pub fn record_sample(&mut self, sample_us: u64, now_us: u64) -> Delay {
        if std::mem::replace(&mut self.period, now_us / Self::PERIOD_US) != self.period {
            self.previous_us = self.current_us.take();
        }
        self.current_us = Some(self.current_us.map_or(sample_us, |current_us| current_us.min(sample_us)));
        Delay { base_us: self.get_us(), queueing_us: sample_us - self.get_us() }
    }
}
