//! Moves a client's small batches to another node while its own is slow.
//!
//! One node's latency cannot tell a slow node from a slow cluster. So a *comparison* times a few batches at the
//! entry node, and copies of the batches between them at a rival. See journal/slow-entry-node.md.

use std::{collections::VecDeque, time::Duration};

use meridel_types::BankId;
use tokio::time::Instant;

/// A larger batch is neither copied nor moved. Nodes have the same limit for a small batch.
const MAX_BATCH_BYTES: usize = 8 << 10;
/// Below what a node accepts from another member's clients.
const MOVED_BYTES_PER_S: f64 = 2e6;
const MOVED_BURST: Duration = Duration::from_millis(100);
/// The least time between two timed batches, so that a comparison spans several stalls of a busy host.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(25);
/// The number of samples of each node.
const SAMPLE_COUNT: usize = 16;
/// The batches leave the entry node if its tail latency is this many times the rival's, and return to the
/// own node unless its tail is the second factor times the substitute's. The margin applies to both.
const MOVE_FACTOR: f64 = 1.5;
const RETURN_FACTOR: f64 = 1.15;
const MARGIN: Duration = Duration::from_millis(10);
/// The pause between comparisons doubles within these limits, until the entry node has become slower again.
const PAUSE_LIMITS: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(32));

/// Identifies the samples of one comparison, or of the time between two.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Round(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sample {
    /// The caller passes the call's latency to [`EntrySelector::record_entry_latency`].
    Entry(Round),
    /// The caller also sends the batch to this node, and passes that latency to [`EntrySelector::record_rival_latency`].
    Rival(Round, BankId),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Selection {
    /// The node to ask first, instead of the own one.
    pub substitute: Option<BankId>,
    pub sample: Option<Sample>,
}

struct Comparison {
    rival: BankId,
    started_count: usize,
    rival_latencies: VecDeque<Duration>,
}

pub(crate) struct EntrySelector {
    /// No comparison starts while the own node's tail latency is below this.
    min_latency: Duration,
    own_node: Option<BankId>,
    substitute: Option<BankId>,
    round: Round,
    /// The newest `SAMPLE_COUNT` of this round.
    entry_latencies: VecDeque<Duration>,
    comparison: Option<Comparison>,
    /// The number of other voters that have been rivals.
    rival_count: usize,
    /// The entry node's tail latency in the last comparison.
    compared_latency: Duration,
    pause: Duration,
    compared_time: Instant,
    next_sample_time: Instant,
    /// When the budget of moved bytes has paid for all earlier ones.
    paid_time: Instant,
}

/// Returns the second highest of `SAMPLE_COUNT` latencies.
fn find_tail_latency(latencies: &VecDeque<Duration>) -> Option<Duration> {
    let mut sorted = Vec::from_iter(latencies.iter().copied());
    sorted.sort_unstable();
    (sorted.len() >= SAMPLE_COUNT).then(|| sorted[sorted.len() - 2])
}

impl EntrySelector {
    pub fn new(min_latency: Duration, now: Instant) -> Self {
        Self {
            min_latency,
            own_node: None,
            substitute: None,
            round: Round(0),
            entry_latencies: VecDeque::new(),
            comparison: None,
            rival_count: 0,
            compared_latency: Duration::ZERO,
            pause: PAUSE_LIMITS.0,
            compared_time: now,
            next_sample_time: now,
            paid_time: now,
        }
    }

    /// Routes a batch of `byte_count`. `list_rivals` returns the other voters.
    pub fn select_node(
        &mut self,
        own_node: BankId,
        byte_count: usize,
        list_rivals: impl FnOnce() -> Vec<BankId>,
        now: Instant,
    ) -> Selection {
        self.own_node = Some(own_node);
        let is_over_budget = self.substitute.is_some() && self.paid_time > now + MOVED_BURST;
        if byte_count > MAX_BATCH_BYTES || is_over_budget {
            return Selection::default();
        }
        if self.substitute.is_some() {
            self.paid_time =
                self.paid_time.max(now) + Duration::from_secs_f64(byte_count as f64 / MOVED_BYTES_PER_S);
        }
        let mut selection = Selection { substitute: self.substitute, sample: None };
        if now < self.next_sample_time {
            return selection;
        }
        self.next_sample_time = now + SAMPLE_INTERVAL;
        if self.comparison.is_none()
            && let Some(rival) = self.select_rival(own_node, list_rivals, now)
        {
            self.start_round(Some(Comparison { rival, started_count: 0, rival_latencies: VecDeque::new() }));
        }
        selection.sample = match &mut self.comparison {
            None => Some(Sample::Entry(self.round)),
            Some(comparison) => {
                comparison.started_count += 1;
                match comparison.started_count {
                    count if count % 2 == 0 && count <= 2 * SAMPLE_COUNT => {
                        Some(Sample::Rival(self.round, comparison.rival))
                    }
                    // A call that its caller drops gives no sample, so later ones may stand in for it.
                    _ => Some(Sample::Entry(self.round)),
                }
            }
        };
        selection
    }

    /// Returns the node to compare with, if a comparison is due.
    fn select_rival(
        &mut self,
        own_node: BankId,
        list_rivals: impl FnOnce() -> Vec<BankId>,
        now: Instant,
    ) -> Option<BankId> {
        let latency = find_tail_latency(&self.entry_latencies)?;
        let is_slow = latency > self.min_latency;
        let has_worsened = is_slow && latency > self.compared_latency.mul_f64(MOVE_FACTOR);
        if now < self.compared_time + if has_worsened { PAUSE_LIMITS.0 } else { self.pause } {
            return None;
        }
        if has_worsened {
            self.pause = PAUSE_LIMITS.0;
        } else if self.substitute.is_some() {
            return Some(own_node);
        }
        let mut rivals = if is_slow { list_rivals() } else { return None };
        rivals.retain(|bank| Some(*bank) != self.substitute);
        let rival = *rivals.get(self.rival_count.checked_rem(rivals.len())?)?;
        self.rival_count += 1;
        Some(rival)
    }

    fn start_round(&mut self, comparison: Option<Comparison>) {
        (self.round, self.comparison) = (Round(self.round.0 + 1), comparison);
        self.entry_latencies.clear();
    }

    pub fn record_entry_latency(&mut self, round: Round, latency: Duration, now: Instant) {
        // A comparison keeps its first samples, which are of the same time as the rival's.
        let is_full = self.entry_latencies.len() == SAMPLE_COUNT;
        if round == self.round && !(is_full && self.comparison.is_some()) {
            self.entry_latencies.truncate(SAMPLE_COUNT - 1);
            self.entry_latencies.push_front(latency);
            self.conclude_comparison(now);
        }
    }

    /// `latency` is `None` if the rival has given no valid receipt in time.
    pub fn record_rival_latency(&mut self, round: Round, latency: Option<Duration>, now: Instant) {
        if let Some(comparison) = self.comparison.as_mut().filter(|_| round == self.round) {
            comparison.rival_latencies.push_back(latency.unwrap_or(Duration::from_secs(3600)));
            self.conclude_comparison(now);
        }
    }

    fn conclude_comparison(&mut self, now: Instant) {
        let Some(Comparison { rival, rival_latencies, .. }) = &self.comparison else { return };
        let latencies = find_tail_latency(&self.entry_latencies).zip(find_tail_latency(rival_latencies));
        let Some((entry_latency, rival_latency)) = latencies else { return };
        let is_own = Some(*rival) == self.own_node;
        let is_rival_better = match is_own {
            true => rival_latency <= entry_latency.mul_f64(RETURN_FACTOR) + MARGIN,
            false => entry_latency > rival_latency.mul_f64(MOVE_FACTOR) + MARGIN,
        };
        if is_rival_better {
            self.substitute = Some(*rival).filter(|_| !is_own);
        }
        self.compared_latency = if is_rival_better { rival_latency } else { entry_latency };
        (self.compared_time, self.pause) = (now, PAUSE_LIMITS.1.min(2 * self.pause));
        self.start_round(None);
    }

    /// Runs when `substitute` has refused a batch for lack of capacity, or another node has answered before it.
    pub fn record_failure(&mut self, substitute: BankId, now: Instant) {
        if self.substitute.take_if(|bank| *bank == substitute).is_some() {
            self.compared_time = now;
            self.start_round(None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BATCH_INTERVAL: Duration = Duration::from_millis(5);

    fn get_bank(index: usize) -> BankId {
        BankId::from_devnet_index(index)
    }

    struct Simulation {
        selector: EntrySelector,
        now: Instant,
        copy_count: usize,
    }

    impl Simulation {
        fn new() -> Self {
            let now = Instant::now();
            Self { selector: EntrySelector::new(Duration::from_millis(100), now), now, copy_count: 0 }
        }

        fn select_node(&mut self, byte_count: usize) -> Selection {
            self.selector.select_node(get_bank(0), byte_count, || (1..4).map(get_bank).collect(), self.now)
        }

        /// Sends batches for `duration_s`, and returns the index of the last entry node. `get_latency_ms` takes a
        /// node's index and the time in ms, and returns `None` for a node that does not answer.
        fn send_batches(
            &mut self,
            duration_s: u64,
            get_latency_ms: impl Fn(usize, u64) -> Option<u64>,
        ) -> usize {
            let mut entry_index = 0;
            for time_ms in (0..1000 * duration_s).step_by(BATCH_INTERVAL.as_millis() as usize) {
                self.now += BATCH_INTERVAL;
                let find_index = |bank| (0..4).find(|index| get_bank(*index) == bank).unwrap();
                let get_latency = |index| get_latency_ms(index, time_ms).map(Duration::from_millis);
                let Selection { substitute, sample } = self.select_node(600);
                entry_index = substitute.map_or(0, find_index);
                match sample {
                    Some(Sample::Entry(round)) => {
                        self.selector.record_entry_latency(round, get_latency(entry_index).unwrap(), self.now)
                    }
                    Some(Sample::Rival(round, bank)) => {
                        self.copy_count += 1;
                        self.selector.record_rival_latency(round, get_latency(find_index(bank)), self.now)
                    }
                    None => {}
                }
            }
            entry_index
        }
    }

    #[test]
    fn batches_move_only_to_a_node_that_is_much_quicker() {
        // The latency of each node, and the expected entry node after 10 s.
        for (latencies_ms, expected_index) in [
            ([Some(400), Some(100), Some(100), Some(100)], 1),
            ([Some(400), None, Some(400), Some(100)], 3),
            ([Some(160), Some(100), Some(100), Some(100)], 0),
            ([Some(90), Some(10), Some(10), Some(10)], 0),
            ([Some(400), None, None, None], 0),
        ] {
            assert_eq!(
                Simulation::new().send_batches(10, |index, _| latencies_ms[index]),
                expected_index,
                "{latencies_ms:?}"
            );
        }
    }

    #[test]
    fn stalls_count_only_if_the_other_nodes_do_not_share_them() {
        for (stalled_count, expected_index) in [(1, 1), (4, 0)] {
            let get_latency_ms =
                |index, time_ms| Some(if index < stalled_count && time_ms % 400 < 100 { 500 } else { 90 });
            assert_eq!(Simulation::new().send_batches(10, get_latency_ms), expected_index, "{stalled_count}");
        }
    }

    #[test]
    fn a_quick_cluster_gets_no_copies_and_a_slow_one_few() {
        for (latency_ms, expected_count) in [(100, 0), (3_000, 9 * SAMPLE_COUNT)] {
            let mut simulation = Simulation::new();
            simulation.send_batches(150, |_, _| Some(latency_ms));
            assert_eq!(simulation.copy_count, expected_count, "{latency_ms}");
        }
    }

    fn move_batches() -> Simulation {
        let mut simulation = Simulation::new();
        assert_eq!(simulation.send_batches(2, |index, _| Some(if index == 0 { 400 } else { 100 })), 1);
        simulation
    }

    #[test]
    fn batches_leave_a_substitute_that_is_no_longer_needed_or_has_become_slow() {
        for (latencies_ms, expected_index) in
            [([110, 100, 100, 100], 0), ([400, 400, 100, 100], 3), ([140, 100, 100, 100], 1)]
        {
            assert_eq!(
                move_batches().send_batches(5, |index, _| Some(latencies_ms[index])),
                expected_index,
                "{latencies_ms:?}"
            );
        }
        let mut simulation = move_batches();
        simulation.selector.record_failure(get_bank(2), simulation.now);
        assert_eq!(simulation.select_node(600).substitute, Some(get_bank(1)));
        simulation.selector.record_failure(get_bank(1), simulation.now);
        assert_eq!(simulation.select_node(600).substitute, None);
    }

    #[test]
    fn large_batches_and_bytes_beyond_the_budget_stay_at_the_own_node() {
        let mut simulation = move_batches();
        simulation.now += SAMPLE_INTERVAL;
        assert_eq!(simulation.select_node(MAX_BATCH_BYTES + 1), Selection::default());
        let moved_count = (0..1_000).filter(|_| simulation.select_node(1_000).substitute.is_some()).count();
        assert_eq!(moved_count, 201);
    }
}
