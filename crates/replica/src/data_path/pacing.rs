//! The leader's credit and block interval. Every voter follows them from the time that blocks take to be
//! prepared, which shows any bottleneck that a quorum shares. So a new leader starts with current values.

use crate::{
    Settings,
    data_path::{
        lanes::{MIN_CREDIT_BYTES, Quorums},
        link_probe::{FAST_LINK_BYTES_PER_US, LinkProber},
        load_meter::{LoadLimits, LoadMeter},
        outbox::MIN_OUTAGE_US,
        timing::Timing,
        window::Window,
    },
};

/// The credit stops growing when a prepare certificate takes this much longer than a round trip.
const TARGET_QUEUE_US: u64 = 40_000;
/// On a link that has proven fast, the copies of an idle lane's send window take it at most this long.
const IDLE_WINDOW_US: u64 = 40_000;
/// A voter whose own credit is this many times the granted one expects more from the leader.
const WITHHELD_CREDIT_FACTOR: u64 = 8;
/// A send window of this many times the grant has grown without a queue, so a leader's bursts explain any present one.
const UNUSED_WINDOW_FACTOR: u64 = 2;
/// From this round trip on, waiting for each certificate costs more than overlapping blocks does.
pub(crate) const WIDE_AREA_ROUND_TRIP_US: u64 = 8_000;
/// A block costs each node time in proportion to the voters. See journal/routing.md.
pub(crate) const INTERVAL_PER_VOTER_US: u64 = 150;
/// A commit vote then shares the packet of a later prepare vote.
const BLOCKS_PER_PREPARE_TIME: u64 = 3;
/// Without lanes, two blocks overlap while the prepare time is at most half this many times the distance.
const OVERLAP_DISTANCE_FACTOR: u64 = 8;
/// While most links have this queue, blocks get rarer until each voter's votes and status are a small part of one.
const TARGET_LINK_QUEUE_US: u64 = 6_000;
const EFFICIENT_BYTES_PER_VOTER: u64 = 1_800;
/// In blocks for each 100 s.
const MIN_BLOCK_RATE: u64 = 1_600;
const MAX_BLOCK_RATE: u64 = 20_000;
const WIDE_AREA_DEPTH: u64 = 12;
/// Overlapping small blocks on a local network costs more than it gains. Large ones overlap sending and executing.
const LARGE_BLOCK_BYTES: usize = 96 << 10;
const LARGE_BLOCK_DEPTH: u64 = 3;
/// With more voters, a relay needs most of a block's time, so consecutive blocks overlap on different relays.
const VOTERS_PER_OVERLAPPING_BLOCK: u64 = 400;

#[derive(Debug)]
pub(crate) struct Pacing {
    quorums: Quorums,
    load: LoadMeter,
    prober: LinkProber,
    has_lanes: bool,
    credit: Window,
    block_rate: Window,
    /// Most lanes have a queue.
    is_congested: bool,
    /// The credit in the leader's newest cut.
    granted_bytes: u64,
    /// The time of the last prepare certificate, and the credit then.
    certified_us: u64,
    certified_credit_bytes: u64,
    last_prepare_us: u64,
    smoothed_prepare_us: u64,
    /// Inbound and outbound together.
    smoothed_link_queue_us: u64,
    last_block_bytes: usize,
    smoothed_block_bytes: u64,
}

impl Pacing {
    pub fn new(quorums: Quorums, has_lanes: bool) -> Self {
        let max_bytes = quorums.compute_max_credit_bytes(0);
        let credit = Window::new(MIN_CREDIT_BYTES, max_bytes / 4, max_bytes);
        Self {
            quorums,
            load: LoadMeter::default(),
            prober: LinkProber::default(),
            has_lanes,
            granted_bytes: credit.get_size(),
            credit,
            block_rate: Window::new(MIN_BLOCK_RATE, MAX_BLOCK_RATE, MAX_BLOCK_RATE),
            smoothed_block_bytes: 0,
            is_congested: false,
            certified_us: 0,
            certified_credit_bytes: 0,
            last_prepare_us: 0,
            smoothed_prepare_us: 0,
            smoothed_link_queue_us: 0,
            last_block_bytes: 0,
        }
    }

    /// Keeps what has been measured, which a change of one voter does not outdate.
    pub fn enter_epoch(&mut self, quorums: Quorums, has_lanes: bool) {
        if has_lanes != self.has_lanes {
            *self = Self::new(quorums, has_lanes);
        }
        self.quorums = quorums;
    }

    fn get_voter_count(&self) -> u64 {
        self.quorums.voter_count as u64
    }

    pub fn has_lanes(&self) -> bool {
        self.has_lanes
    }

    pub fn get_credit_bytes(&self) -> u64 {
        self.credit.get_size()
    }

    pub fn compute_limits(&self) -> LoadLimits {
        let bytes_per_us = if self.prober.is_link_fast() { FAST_LINK_BYTES_PER_US } else { 0 };
        LoadLimits {
            idle_window_bytes: bytes_per_us * IDLE_WINDOW_US / self.get_voter_count(),
            ..self.load.with_min_rate(bytes_per_us).compute_limits(self.quorums)
        }
    }

    pub fn get_prober_mut(&mut self) -> &mut LinkProber {
        &mut self.prober
    }

    pub fn get_granted_bytes(&self) -> u64 {
        self.granted_bytes
    }

    /// Returns true if the leader's grant limits a lane whose send window is `window_bytes`, although neither this
    /// node's certificates nor most of its links show a queue. The leader then delays its own cuts, or has the slowest
    /// link. Where the least credit fills the links, the send window is below it.
    pub fn is_credit_withheld(&self, window_bytes: u64, timing: &Timing) -> bool {
        self.credit.get_size() >= WITHHELD_CREDIT_FACTOR * self.granted_bytes
            && window_bytes >= self.granted_bytes
            && self.smoothed_prepare_us < timing.round_trip_us + TARGET_QUEUE_US / 4
            && (self.smoothed_link_queue_us < TARGET_QUEUE_US / 4
                || window_bytes >= UNUSED_WINDOW_FACTOR * self.granted_bytes)
    }

    pub fn set_congested(&mut self, is_congested: bool) {
        self.is_congested = is_congested;
    }

    pub fn record_grant(&mut self, credit_bytes: u32) {
        self.granted_bytes = credit_bytes.into();
    }

    pub fn get_prepare_us(&self) -> u64 {
        self.smoothed_prepare_us
    }

    pub fn get_last_prepare_us(&self) -> u64 {
        self.last_prepare_us
    }

    pub fn record_prepared_block(&mut self, wait_us: u64, byte_count: usize, timing: &Timing) {
        self.smoothed_link_queue_us =
            (15 * self.smoothed_link_queue_us + timing.inbound_queue_us + timing.outbound_queue_us) / 16;
        self.prober.record_work(timing);
        self.load.record_block(byte_count as u64, timing.now_us);
        self.credit.set_max(self.compute_limits().max_credit_bytes);
        // An outage is no queue, and its backlog needs the credit at once. Slower links halve it each time.
        if timing.now_us >= std::mem::replace(&mut self.certified_us, timing.now_us) + MIN_OUTAGE_US {
            self.credit.raise_size(self.certified_credit_bytes / 2);
        }
        self.certified_credit_bytes = self.credit.get_size();
        (self.last_prepare_us, self.last_block_bytes) = (wait_us, byte_count);
        self.smoothed_block_bytes = (3 * self.smoothed_block_bytes + byte_count as u64) / 4;
        self.smoothed_prepare_us = (7 * self.smoothed_prepare_us + wait_us) / 8;
    }

    /// Runs while a block of the current view has waited `unprepared_us` for its certificate.
    pub fn adjust_credit(&mut self, unprepared_us: u64, timing: &Timing) {
        let wait_us = unprepared_us.max(self.last_prepare_us);
        if self.has_lanes {
            self.credit.mark_limiting();
            let queue_us = wait_us.saturating_sub(timing.round_trip_us);
            let target_us = self.compute_limits().delay_tolerance * TARGET_QUEUE_US;
            self.credit.adjust(timing.now_us, timing.round_trip_us, queue_us, target_us);
            let is_efficient =
                self.smoothed_block_bytes >= EFFICIENT_BYTES_PER_VOTER * self.get_voter_count();
            let link_queue_us = match (is_efficient, self.is_congested) {
                (true, _) => 0,
                (false, true) => timing.inbound_queue_us.max(timing.outbound_queue_us),
                // Busy processors delay packets too.
                (false, false) => timing.inbound_queue_us / 2,
            };
            self.block_rate.mark_limiting();
            self.block_rate.adjust(timing.now_us, timing.round_trip_us, link_queue_us, TARGET_LINK_QUEUE_US);
        }
    }

    /// Returns the blocks in each prepare time without lanes, if they overlap. Overlap hides distance, and only adds
    /// work where processors or links explain that time. See journal/relays-option-c.md.
    fn count_overlapping_blocks(&self, timing: &Timing) -> Option<u64> {
        let count = OVERLAP_DISTANCE_FACTOR * timing.round_trip_us / self.smoothed_prepare_us.max(1);
        (!self.has_lanes && timing.round_trip_us >= WIDE_AREA_ROUND_TRIP_US && count > 1)
            .then_some(count.min(BLOCKS_PER_PREPARE_TIME))
    }

    /// Returns the least time between two blocks.
    pub fn choose_interval_us(&self, settings: &Settings, timing: &Timing) -> u64 {
        let mut interval_us = INTERVAL_PER_VOTER_US * self.get_voter_count();
        if self.has_lanes && timing.round_trip_us >= WIDE_AREA_ROUND_TRIP_US {
            // Bursts lengthen the prepare time, so only a queue on the link may lengthen the interval much.
            let max_us = timing.inbound_queue_us.max(timing.round_trip_us / 2);
            let prepare_us = self.smoothed_prepare_us.max(timing.round_trip_us);
            interval_us = interval_us.max(max_us.min(prepare_us / BLOCKS_PER_PREPARE_TIME));
        } else if let Some(block_count) = self.count_overlapping_blocks(timing) {
            // The interval thus grows with any queue that more blocks cause.
            interval_us = interval_us.max(self.smoothed_prepare_us.max(timing.round_trip_us) / block_count);
        }
        let is_stretched = self.block_rate.get_size() < MAX_BLOCK_RATE;
        let stretched_us = u64::from(is_stretched) * 100_000_000 / self.block_rate.get_size();
        settings.block_interval_us.unwrap_or(interval_us.max(stretched_us))
    }

    /// Returns how many blocks may lack their prepare certificate.
    pub fn choose_depth(&self, settings: &Settings, timing: &Timing) -> u64 {
        let depth = match self.has_lanes {
            true if timing.round_trip_us >= WIDE_AREA_ROUND_TRIP_US => WIDE_AREA_DEPTH,
            true if self.last_block_bytes >= LARGE_BLOCK_BYTES => LARGE_BLOCK_DEPTH,
            _ => {
                (self.get_voter_count() / VOTERS_PER_OVERLAPPING_BLOCK)
                    .max(self.count_overlapping_blocks(timing).unwrap_or(0))
                    + 1
            }
        };
        settings.window.unwrap_or(depth).max(1)
    }
}
