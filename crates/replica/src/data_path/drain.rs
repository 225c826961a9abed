//! Tells a longer route from a queue. A delay above the least one is a queue while some window holds it at its target,
//! or while it changes. One that stays the same although every window has yielded to it is the route's.

/// No window reacts to less.
const MIN_DELAY_US: u64 = 4_000;
/// In each interval, a window that yields shrinks by a third or more.
const MIN_INTERVAL_US: u64 = 1_000_000;
const ROUND_TRIPS_PER_INTERVAL: u64 = 4;
/// The least delays of two intervals are the same if they differ by at most this much.
const TOLERANCE_US: u64 = 2_000;

#[derive(Clone, Copy, Debug)]
struct Interval {
    start_us: u64,
    min_delay_us: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Drain {
    previous: Option<Interval>,
    current: Option<Interval>,
}

impl Drain {
    /// Returns since when `delay_us` has been that of a longer route. The caller then takes a new least delay.
    /// `find_held_us` returns the latest [`Window::get_held_us`](super::window::Window::get_held_us) on the link.
    pub fn record_delay(
        &mut self,
        delay_us: u64,
        find_held_us: impl FnOnce() -> u64,
        round_trip_us: u64,
        now_us: u64,
    ) -> Option<u64> {
        if delay_us < MIN_DELAY_US {
            *self = Self::default();
            return None;
        }
        let next = Interval { start_us: now_us, min_delay_us: delay_us };
        let current = self.current.get_or_insert(next);
        current.min_delay_us = current.min_delay_us.min(delay_us);
        if now_us < current.start_us + MIN_INTERVAL_US.max(ROUND_TRIPS_PER_INTERVAL * round_trip_us) {
            return None;
        }
        let ended = std::mem::replace(current, next);
        let previous = self.previous.replace(ended)?;
        if previous.min_delay_us.abs_diff(ended.min_delay_us) > TOLERANCE_US
            || find_held_us() > previous.start_us
        {
            return None;
        }
        *self = Self::default();
        Some(previous.start_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_constant_delay_that_no_window_holds_is_a_longer_route() {
        // The delay and the last hold at each time, both in ms, and when the first longer route is found.
        type Case = (&'static str, fn(u64) -> u64, fn(u64) -> u64, Option<u64>);
        let cases: [Case; 7] = [
            ("a longer route", |_| 60, |_| 0, Some(2_000)),
            (
                "with a queue that drains first",
                |now_ms| 60 + 1_500_u64.saturating_sub(now_ms),
                |_| 0,
                Some(3_000),
            ),
            ("jitter", |_| 3, |_| 0, None),
            ("a queue at a window's target", |_| 14, |now_ms| now_ms, None),
            ("a queue that grows", |now_ms| 60 + now_ms / 100, |_| 0, None),
            ("a queue that drains slowly", |now_ms| 500 - now_ms / 100, |_| 0, None),
            ("bursts", |now_ms| now_ms % 900, |_| 0, None),
        ];
        for (name, get_delay_ms, get_held_ms, expected_ms) in cases {
            let mut drain = Drain::default();
            let found_ms = (0..20_000).step_by(10).find(|&now_ms| {
                let find_held_us = || 1000 * get_held_ms(now_ms);
                drain.record_delay(1000 * get_delay_ms(now_ms), find_held_us, 30_000, 1000 * now_ms).is_some()
            });
            assert_eq!(found_ms, expected_ms, "{name}");
        }
    }
}
