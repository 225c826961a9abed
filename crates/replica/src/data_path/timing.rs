//! The measured delays that the components share. Each is a median or a quorum value over the voters,
//! so no f of them can move it past a correct one.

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
