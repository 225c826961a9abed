//! When a call whose nodes are responsive, but have not answered it, asks one more node.
//!
//! A copy helps against a node that withholds the call, and only adds load if the whole cluster is
//! slow or has stopped. So the delay follows the observed latency, and only a few probing calls hedge
//! without evidence against their node. See journal/client.md.

use std::{
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use meridel_types::BankId;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::Instant,
};

const PROBING_CALL_COUNT: usize = 2;
/// Bounds how far a node can raise the delay by answering ever more slowly.
const MAX_DELAY_FACTOR: u32 = 8;
/// The interval between two hedges of a call doubles after this many, up to `MAX_INTERVAL`.
const HEDGES_PER_DOUBLING: u32 = 4;
/// In units of the delay. After it, a call hedges without any evidence.
const MAX_INTERVAL: u32 = 8;
/// The latency that a client assumes until it has measured one.
const INITIAL_LATENCY_PER_VOTER: Duration = Duration::from_millis(1);
/// Keeps a stalled large cluster from receiving f + 1 copies of every call.
const MAX_FORCED_HEDGE_COUNT: u32 = 16;
const SMOOTHING_DIVISOR: u32 = 8;

/// Calls of different kinds wait in different queues, so one says nothing about another.
#[derive(Clone, Copy)]
pub(crate) enum CallKind {
    Batch,
    /// Reads, proofs and motions.
    Control,
    /// Answered from the node's storage.
    Lookup,
}

struct Observations {
    mean_latency: Duration,
    mean_deviation: Duration,
    /// The start of the newest call that its entry node answered.
    newest_answered_start: Option<Instant>,
    /// The node that answered a hedge, if no entry node has answered since.
    fallback_node: Option<BankId>,
}

impl Observations {
    fn record_latency(&mut self, latency: Duration) {
        let smooth = |mean: Duration, sample| (mean * (SMOOTHING_DIVISOR - 1) + sample) / SMOOTHING_DIVISOR;
        self.mean_deviation = smooth(self.mean_deviation, self.mean_latency.abs_diff(latency));
        self.mean_latency = smooth(self.mean_latency, latency);
    }
}

/// What one client's calls of one kind share.
pub(crate) struct Hedging {
    min_delay: Duration,
    probes: Semaphore,
    observations: Mutex<Observations>,
}

impl Hedging {
    pub fn new(min_delay: Duration, voter_count: usize) -> Self {
        let observations = Observations {
            mean_latency: INITIAL_LATENCY_PER_VOTER * voter_count as u32,
            mean_deviation: Duration::ZERO,
            newest_answered_start: None,
            fallback_node: None,
        };
        Self { min_delay, probes: Semaphore::new(PROBING_CALL_COUNT), observations: Mutex::new(observations) }
    }

    fn lock_observations(&self) -> MutexGuard<'_, Observations> {
        self.observations.lock().expect("no holder panics")
    }

    pub fn compute_delay(&self) -> Duration {
        let observations = self.lock_observations();
        let delay = 2 * (observations.mean_latency + observations.mean_deviation);
        delay.clamp(self.min_delay, self.min_delay.saturating_mul(MAX_DELAY_FACTOR))
    }

    /// Leaves a call with a short timeout the time to hedge, however slow its entry node has become.
    pub fn compute_call_delay(&self, timeout: Duration) -> Duration {
        self.compute_delay().min(self.min_delay.max(timeout / 4))
    }

    /// Returns the age at which a call that has asked `asked_count` nodes asks another, whatever the delay.
    /// It asks f + 1 in the middle half of its timeout, so f nodes that withhold it cannot use that up.
    pub fn compute_forced_age(
        &self,
        timeout: Duration,
        asked_count: usize,
        fault_bound: u16,
    ) -> Option<Duration> {
        let (hedge_count, limit) =
            (asked_count.saturating_sub(1) as u32, MAX_FORCED_HEDGE_COUNT.min(fault_bound.into()));
        let first_age = (timeout / 4).max(self.min_delay.saturating_mul(4));
        (hedge_count < limit)
            .then(|| first_age.saturating_add(timeout / 2 / limit * hedge_count))
            .filter(|age| *age < timeout)
    }

    pub fn get_fallback_node(&self) -> Option<BankId> {
        self.lock_observations().fallback_node
    }

    pub fn record_entry_answer(&self, start_time: Instant, now: Instant) {
        let mut observations = self.lock_observations();
        observations.record_latency(now - start_time);
        observations.newest_answered_start = observations.newest_answered_start.max(Some(start_time));
        observations.fallback_node = None;
    }

    /// `latency` leaves out the wait for earlier nodes. `fallback_node` is set if one of those is still awaited.
    pub fn record_other_answer(&self, latency: Duration, fallback_node: Option<BankId>) {
        let mut observations = self.lock_observations();
        observations.record_latency(latency);
        observations.fallback_node = fallback_node.or(observations.fallback_node);
    }

    /// Returns true if a call that started after `time` has been answered.
    fn has_answer_after(&self, time: Instant) -> bool {
        self.lock_observations().newest_answered_start > Some(time)
    }
}

/// The hedges of one call.
pub(crate) struct HedgeTimer<'a> {
    hedging: &'a Hedging,
    attempt_time: Instant,
    hedge_count: u32,
    probe: Option<SemaphorePermit<'a>>,
}

impl<'a> HedgeTimer<'a> {
    pub fn new(hedging: &'a Hedging, now: Instant) -> Self {
        Self { hedging, attempt_time: now, hedge_count: 0, probe: None }
    }

    pub fn record_attempt(&mut self, now: Instant) {
        self.attempt_time = now;
    }

    fn compute_due_time(&self, delay: Duration) -> Instant {
        let interval = 2u32.saturating_pow(self.hedge_count / HEDGES_PER_DOUBLING).min(MAX_INTERVAL);
        self.attempt_time + delay * interval
    }

    /// Returns true if the call should ask one more node now. The caller sets `has_cause` if the fallback node
    /// is untried, or if no attempt is running.
    pub fn is_hedge_due(&mut self, now: Instant, delay: Duration, has_cause: bool) -> bool {
        now >= self.compute_due_time(delay)
            && (has_cause
                || self.is_hedge_overdue(now, delay)
                || self.hedging.has_answer_after(self.attempt_time + delay / 2)
                || self.try_become_probe())
    }

    /// Returns true if the call should ask one more node without any evidence against the awaited ones.
    pub fn is_hedge_overdue(&self, now: Instant, delay: Duration) -> bool {
        now >= self.attempt_time + delay * MAX_INTERVAL
    }

    pub fn count_hedge(&mut self) {
        self.hedge_count += 1;
    }

    fn try_become_probe(&mut self) -> bool {
        self.probe = self.probe.take().or_else(|| self.hedging.probes.try_acquire().ok());
        self.probe.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DELAY: Duration = Duration::from_millis(500);

    /// Returns the times of the hedges in the first 20 delays, in units of `DELAY`.
    fn list_hedge_times(timer: &mut HedgeTimer<'_>) -> Vec<u32> {
        let start_time = timer.attempt_time;
        let is_hedge = |&count: &u32| {
            let now = start_time + DELAY * count;
            let is_due = timer.is_hedge_due(now, DELAY, false);
            if is_due {
                timer.count_hedge();
                timer.record_attempt(now);
            }
            is_due
        };
        (1..=20).filter(is_hedge).collect()
    }

    fn start_probes(hedging: &Hedging, now: Instant) -> Vec<HedgeTimer<'_>> {
        let mut probes: Vec<_> = (0..PROBING_CALL_COUNT).map(|_| HedgeTimer::new(hedging, now)).collect();
        for probe in &mut probes {
            assert_eq!(list_hedge_times(probe), [1, 2, 3, 4, 6, 8, 10, 12, 16, 20]);
        }
        probes
    }

    #[test]
    fn only_probes_hedge_early_during_a_stall() {
        let (hedging, now) = (Hedging::new(DELAY, 31), Instant::now());
        let mut probes = start_probes(&hedging, now);
        assert_eq!(list_hedge_times(&mut HedgeTimer::new(&hedging, now)), [8, 16]);
        probes.pop();
        assert_eq!(list_hedge_times(&mut HedgeTimer::new(&hedging, now))[0], 1);
    }

    #[test]
    fn call_hedges_once_a_later_call_is_answered() {
        let (hedging, now) = (Hedging::new(DELAY, 31), Instant::now());
        let _probes = start_probes(&hedging, now);
        hedging.record_entry_answer(now, now + DELAY);
        assert_eq!(list_hedge_times(&mut HedgeTimer::new(&hedging, now))[0], 8);
        hedging.record_entry_answer(now + DELAY, now + DELAY);
        assert_eq!(list_hedge_times(&mut HedgeTimer::new(&hedging, now)), [1, 9, 17]);
    }

    #[test]
    fn delay_follows_the_latency_within_its_bounds() {
        assert_eq!(Hedging::new(DELAY, 1000).compute_delay(), Duration::from_secs(2));
        let (hedging, now) = (Hedging::new(DELAY, 31), Instant::now());
        for (latency_ms, expected_ms) in [(10, 500), (800, 1600), (60_000, 4000), (10, 500)] {
            (0..200).for_each(|_| hedging.record_entry_answer(now, now + Duration::from_millis(latency_ms)));
            assert!(hedging.compute_delay().as_millis().abs_diff(expected_ms) <= 1);
        }
    }

    #[test]
    fn call_asks_one_more_than_f_nodes_well_before_its_timeout() {
        let (hedging, timeout) = (Hedging::new(DELAY, 31), Duration::from_secs(10));
        let ages: Vec<_> = (1..).map_while(|count| hedging.compute_forced_age(timeout, count, 7)).collect();
        assert_eq!((ages.len(), ages[0]), (7, timeout / 4));
        assert!(ages[6] < timeout * 3 / 4);
        assert_eq!(hedging.compute_forced_age(DELAY, 1, 7), None);
    }

    #[test]
    fn answer_of_the_entry_node_clears_the_fallback_node() {
        let (hedging, now, bank) = (Hedging::new(DELAY, 31), Instant::now(), BankId::from_devnet_index(1));
        hedging.record_other_answer(DELAY, Some(bank));
        hedging.record_other_answer(DELAY, None);
        assert_eq!(hedging.get_fallback_node(), Some(bank));
        hedging.record_entry_answer(now, now);
        assert_eq!(hedging.get_fallback_node(), None);
    }
}
