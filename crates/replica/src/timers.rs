//! The deadlines at which the replica must be polled again.

/// The resolution of the timers while anything is outstanding. An idle replica wakes only to ping.
pub(crate) const TICK_US: u64 = 10_000;
/// While work waits, a longer gap between two ticks is this node's own pause.
pub(crate) const MAX_TICK_GAP_US: u64 = 2 * TICK_US;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Timer {
    /// Pings, the view timers and the review of waiting work.
    Tick,
    Silence,
    Monitor,
    Staging,
    Proposal,
    EntryFetch,
    PageRepair,
    TableRestore,
    Receipts,
    Serving,
    Certificates,
    Deliveries,
    Pulls,
    Aggregates,
    Bulk,
    Chunks,
    /// Must stay the last, because it gives the size of the table.
    Packets,
}

/// One deadline for each [`Timer`], in `monotonic_us`.
#[derive(Debug, Default)]
pub(crate) struct TimerTable {
    deadlines_us: [Option<u64>; Timer::Packets as usize + 1],
}

impl TimerTable {
    /// `None` stops `timer`.
    pub fn set_deadline(&mut self, timer: Timer, deadline_us: Option<u64>) {
        self.deadlines_us[timer as usize] = deadline_us;
    }

    /// Makes `timer` expire at `deadline_us`, unless it already expires earlier.
    pub fn limit_deadline(&mut self, timer: Timer, deadline_us: u64) {
        let current_us = self.deadlines_us[timer as usize].get_or_insert(deadline_us);
        *current_us = deadline_us.min(*current_us);
    }

    pub fn has_expired(&self, timer: Timer, now_us: u64) -> bool {
        self.deadlines_us[timer as usize].is_some_and(|deadline_us| now_us >= deadline_us)
    }

    /// Returns the earliest deadline, or `u64::MAX` if no timer runs.
    pub fn get_next_deadline_us(&self) -> u64 {
        self.deadlines_us.into_iter().flatten().fold(u64::MAX, u64::min)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_earliest_running_timer_gives_the_next_deadline() {
        let mut timers = TimerTable::default();
        timers.set_deadline(Timer::Packets, Some(30));
        for (deadline_us, expected_us) in [(20, 20), (25, 20), (10, 10)] {
            timers.limit_deadline(Timer::Tick, deadline_us);
            assert_eq!(timers.get_next_deadline_us(), expected_us);
        }
        assert_eq!([9, 10].map(|now_us| timers.has_expired(Timer::Tick, now_us)), [false, true]);
        timers.set_deadline(Timer::Tick, None);
        assert_eq!((timers.get_next_deadline_us(), timers.has_expired(Timer::Tick, 40)), (30, false));
    }
}
