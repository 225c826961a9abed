//! The measured delays that the components share. Each is a median or a quorum value over the voters,
//! so no f of them can move it past a correct one.

/// The least delay rises by one part in this many, to follow clock drift.
const DRIFT_DIVISOR: u64 = 2_000;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Timing {
    pub now_us: u64,
    /// The round trip without queues within which a quorum is reached.
    pub round_trip_us: u64,
    /// The queueing delays from the voters to this node, and back.
    pub inbound_queue_us: u64,
    pub outbound_queue_us: u64,
    /// How late this node's timers usually fire. Its peers' processors are taken to be as busy.
    pub turn_delay_us: u64,
    /// The view timeout without its backoff.
    pub timeout_us: u64,
}

/// Returns the greatest value that `count` of `values` have reached, or 0 if there are fewer.
pub(crate) fn select_reached_value(values: impl Iterator<Item = u64>, count: usize) -> u64 {
    let mut values = Vec::from_iter(values);
    let index = values.len().checked_sub(count.max(1));
    index.map_or(0, |index| *values.select_nth_unstable(index).1)
}

/// The least one-way delay of a path, with the offset between the clocks, and when it was seen.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LeastDelay(Option<(i128, u64)>);

impl LeastDelay {
    /// Returns the part of `delay_us` that is above the least delay.
    pub fn measure_excess_us(&self, delay_us: i128, now_us: u64) -> u64 {
        let least_us = self.0.map(|(us, seen_us)| us + i128::from((now_us - seen_us) / DRIFT_DIVISOR));
        least_us.map_or(0, |least_us| (delay_us - least_us).clamp(0, u32::MAX.into()) as u64)
    }

    /// Returns the queueing delay of the sample.
    pub fn record_sample(&mut self, delay_us: i128, now_us: u64) -> u64 {
        let excess_us = self.measure_excess_us(delay_us, now_us);
        if excess_us == 0 {
            self.0 = Some((delay_us, now_us));
        }
        excess_us
    }
}
