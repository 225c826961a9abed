//! Bounds the batches that go to further nodes because a responsive node refused or delays them.
//!
//! One node's answers cannot tell a saturated cluster from a node that lies. The other nodes' answers
//! can: the window grows while they are quick, and shrinks if they are slow or refuse too. See
//! journal/limited-links.md.

use std::{
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use tokio::time::Instant;

const MIN_SIZE: usize = 4;

struct State {
    size: usize,
    used_count: usize,
    /// The last time at which a permit was taken or returned.
    activity_time: Instant,
    /// The last sign that the other nodes are overloaded too.
    congestion_time: Option<Instant>,
    /// False from a sign of congestion until the next good answer.
    is_growing: bool,
    /// The last answer to a call without a permit.
    direct_answer_time: Option<Instant>,
    /// The node that a call with a new permit asks first.
    node_index: Option<usize>,
}

pub(crate) struct FailoverWindow {
    /// An answer is slow after this time, and congestion closes the window for as long.
    pub interval: Duration,
    state: Mutex<State>,
}

pub(crate) enum Admission<'a> {
    Granted(FailoverPermit<'a>),
    /// The window is full, and growing.
    Pending,
    Congested,
}

pub(crate) struct FailoverPermit<'a> {
    window: &'a FailoverWindow,
    start_time: Instant,
    pub node_index: Option<usize>,
}

impl FailoverWindow {
    pub fn new(interval: Duration) -> Self {
        let state = State {
            size: MIN_SIZE,
            used_count: 0,
            activity_time: Instant::now(),
            congestion_time: None,
            is_growing: true,
            direct_answer_time: None,
            node_index: None,
        };
        Self { interval, state: Mutex::new(state) }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    pub fn request_permit(&self, now: Instant) -> Admission<'_> {
        let mut state = self.lock_state();
        let is_inactive = now >= state.activity_time + self.interval;
        if is_inactive && state.used_count == 0 {
            state.size = MIN_SIZE;
        }
        if state.congestion_time.is_some_and(|time| now < time + self.interval) {
            return Admission::Congested;
        }
        if state.used_count >= state.size {
            state.is_growing &= !is_inactive;
            return if state.is_growing { Admission::Pending } else { Admission::Congested };
        }
        Admission::Granted(self.create_permit(&mut state, now))
    }

    /// Exceeds the window if it is full or closed.
    pub fn force_permit(&self, now: Instant) -> FailoverPermit<'_> {
        self.create_permit(&mut self.lock_state(), now)
    }

    fn create_permit(&self, state: &mut State, now: Instant) -> FailoverPermit<'_> {
        (state.used_count, state.activity_time) = (state.used_count + 1, now);
        FailoverPermit { window: self, start_time: now, node_index: state.node_index }
    }

    pub fn record_direct_answer(&self, now: Instant) {
        self.lock_state().direct_answer_time = Some(now);
    }
}

impl FailoverPermit<'_> {
    /// Takes the answer of the node at `node_index`, and the time since the call last asked a node.
    pub fn record_answer(&self, now: Instant, node_index: Option<usize>, latency: Duration) {
        let mut state = self.window.lock_state();
        // A slow answer is still better than none from the entry node.
        if latency > self.window.interval && state.direct_answer_time > Some(self.start_time) {
            // That node may be slow on purpose.
            state.node_index = node_index.map(|index| index + 1).or(state.node_index);
            drop(state);
            return self.record_congestion(now);
        }
        state.node_index = node_index.or(state.node_index);
        state.is_growing = true;
        state.size += usize::from(2 * state.used_count >= state.size || state.size < 2 * MIN_SIZE);
    }

    /// The calls that were in flight together halve the window once.
    pub fn record_congestion(&self, now: Instant) {
        let mut state = self.window.lock_state();
        state.is_growing = false;
        if state.congestion_time < Some(self.start_time) {
            (state.size, state.congestion_time) = (MIN_SIZE.max(state.size / 2), Some(now));
        }
    }
}

impl Drop for FailoverPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.window.lock_state();
        (state.used_count, state.activity_time) = (state.used_count - 1, Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_secs(500);

    fn fill_window(window: &FailoverWindow, now: Instant) -> Vec<FailoverPermit<'_>> {
        let take_permit = || match window.request_permit(now) {
            Admission::Granted(permit) => Some(permit),
            _ => None,
        };
        std::iter::from_fn(take_permit).collect()
    }

    /// Answers a full window, and returns its size.
    fn answer_round(window: &FailoverWindow, now: Instant, latency: Duration) -> usize {
        let permits = fill_window(window, now);
        permits.iter().for_each(|permit| permit.record_answer(now, Some(1), latency));
        permits.len()
    }

    #[test]
    fn slow_answers_shrink_the_window_only_while_the_entry_node_answers() {
        let (window, now) = (FailoverWindow::new(INTERVAL), Instant::now());
        let sizes =
            [Duration::ZERO, 2 * INTERVAL, Duration::ZERO].map(|time| answer_round(&window, now, time));
        assert_eq!(sizes, [4, 8, 16]);
        window.record_direct_answer(now + Duration::from_secs(1));
        assert_eq!(answer_round(&window, now, 2 * INTERVAL), 32);
        assert!(matches!(window.request_permit(now), Admission::Congested));
        assert_eq!(window.lock_state().size, 16);
        let permits = fill_window(&window, now + INTERVAL);
        assert_eq!(permits[0].node_index, Some(2));
        assert!(matches!(window.request_permit(now + INTERVAL), Admission::Congested));
    }

    #[test]
    fn full_window_without_answers_is_congested_and_an_unused_one_is_reset() {
        let (window, now) = (FailoverWindow::new(INTERVAL), Instant::now());
        answer_round(&window, now, Duration::ZERO);
        let permits = fill_window(&window, now);
        assert!(matches!(window.request_permit(now), Admission::Pending));
        assert!(matches!(window.request_permit(now + INTERVAL), Admission::Congested));
        drop(permits);
        assert_eq!(fill_window(&window, now + 2 * INTERVAL).len(), MIN_SIZE);
    }
}
