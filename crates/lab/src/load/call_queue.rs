//! Bounds the operations that one client runs at once.
//!
//! A running call costs processor time while it waits, for its timers and its repetitions. Without a bound, a
//! backlog slows the client's thread, which lengthens the backlog. See journal/bugs/generator-collapse.md.

use std::collections::VecDeque;

/// Over 400 ms of what one client's thread can send.
const MAX_RUNNING_COUNT: usize = 16_384;

pub struct CallQueue<T> {
    running_count: usize,
    waiting: VecDeque<T>,
}

impl<T> Default for CallQueue<T> {
    fn default() -> Self {
        Self { running_count: 0, waiting: VecDeque::new() }
    }
}

impl<T> CallQueue<T> {
    /// Returns `call` if it may start now.
    pub fn admit_call(&mut self, call: T) -> Option<T> {
        if self.running_count == MAX_RUNNING_COUNT {
            self.waiting.push_back(call);
            return None;
        }
        self.running_count += 1;
        Some(call)
    }

    /// Runs when a call has ended. Returns the oldest waiting one, which starts in its place.
    pub fn finish_call(&mut self) -> Option<T> {
        let next = self.waiting.pop_front();
        self.running_count -= usize::from(next.is_none());
        next
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_beyond_the_limit_start_in_their_order_as_others_end() {
        let mut queue = CallQueue::default();
        for _ in 0..2 {
            let started = (0..MAX_RUNNING_COUNT + 3).filter_map(|call| queue.admit_call(call));
            assert!(started.eq(0..MAX_RUNNING_COUNT));
            let successors = (0..MAX_RUNNING_COUNT + 3).filter_map(|_| queue.finish_call());
            assert!(successors.eq(MAX_RUNNING_COUNT..MAX_RUNNING_COUNT + 3));
        }
    }
}
