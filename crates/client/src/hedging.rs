//! When a call without an answer asks one more node.
//!
//! One call asks one more node after each `delay`. If thousands of calls did so through an outage,
//! their copies would overload the cluster when it returns (journal/client.md). So only a few
//! probing calls keep that pace. The others back off, and follow the probes to a node that answers.

use std::{sync::Mutex, time::Duration};

use meridel_types::BankId;
use tokio::sync::{Semaphore, SemaphorePermit};

const PROBING_CALL_COUNT: usize = 16;
/// The longest interval between two hedges of a call, in units of `delay`.
const MAX_INTERVAL: u32 = 8;

/// What the calls of one client share.
pub(crate) struct Hedging {
    pub delay: Duration,
    probes: Semaphore,
    /// The node that last answered a hedged call before its entry node did.
    helper: Mutex<Option<BankId>>,
}

impl Hedging {
    pub fn new(delay: Duration) -> Self {
        Self { delay, probes: Semaphore::new(PROBING_CALL_COUNT), helper: Mutex::default() }
    }

    pub fn get_helper(&self) -> Option<BankId> {
        *self.helper.lock().expect("no holder panics")
    }

    pub fn set_helper(&self, bank: BankId) {
        *self.helper.lock().expect("no holder panics") = Some(bank);
    }
}

/// The hedges of one call, counted in ticks of `delay`.
#[derive(Default)]
pub(crate) struct HedgeTimer<'a> {
    tick_count: u32,
    next_hedge_tick: u32,
    probe: Option<SemaphorePermit<'a>>,
    has_followed_helper: bool,
}

impl<'a> HedgeTimer<'a> {
    pub fn has_ticked(&self) -> bool {
        self.tick_count > 0
    }

    /// Returns true if the call asks one more node at this tick.
    pub fn handle_tick(&mut self, hedging: &'a Hedging, is_helper_untried: bool) -> bool {
        self.tick_count += 1;
        if self.tick_count >= self.next_hedge_tick {
            self.next_hedge_tick = self.tick_count + (self.tick_count + 1).min(MAX_INTERVAL);
            return true;
        }
        self.probe = self.probe.take().or_else(|| hedging.probes.try_acquire().ok());
        self.probe.is_some() || (is_helper_untried && !std::mem::replace(&mut self.has_followed_helper, true))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_hedge_ticks<'a>(timer: &mut HedgeTimer<'a>, hedging: &'a Hedging, helper_tick: u32) -> Vec<u32> {
        (1..=24).filter(|&tick| timer.handle_tick(hedging, tick >= helper_tick)).collect()
    }

    #[test]
    fn probes_keep_the_pace_and_other_calls_back_off() {
        let hedging = Hedging::new(Duration::from_millis(500));
        let mut probes: Vec<_> = (0..PROBING_CALL_COUNT).map(|_| HedgeTimer::default()).collect();
        for probe in &mut probes {
            assert_eq!(list_hedge_ticks(probe, &hedging, u32::MAX).len(), 24);
        }
        assert_eq!(list_hedge_ticks(&mut HedgeTimer::default(), &hedging, u32::MAX), [1, 3, 7, 15, 23]);
        assert_eq!(list_hedge_ticks(&mut HedgeTimer::default(), &hedging, 9), [1, 3, 7, 9, 15, 23]);
        probes.pop();
        assert_eq!(list_hedge_ticks(&mut HedgeTimer::default(), &hedging, u32::MAX).len(), 24);
    }
}
