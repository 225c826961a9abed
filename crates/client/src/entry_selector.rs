//! Moves a client's small batches to another node while its own is slow.
//!
//! One node's latency cannot tell a slow node from a slow cluster. So a *comparison* times a few batches at the
//! entry node, and copies of the batches between them at a rival. See journal/slow-entry-node.md.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use meridel_types::BankId;
use tokio::time::Instant;

use crate::substitutes::{ChainRate, Substitutes};

/// A larger batch is neither copied nor moved. Nodes have the same limit for a small batch.
const MAX_BATCH_BYTES: usize = 8 << 10;
/// The least time between two timed batches, so that a comparison spans several stalls of a busy host.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(25);
/// The number of samples of each node.
const SAMPLE_COUNT: usize = 16;
/// The batches leave the entry node if its tail latency is this many times the rival's, and return to the
/// own node unless its tail is the second factor times the substitute's. The margin applies to both.
const MOVE_FACTOR: f64 = 1.5;
const RETURN_FACTOR: f64 = 1.15;
/// A comparison ends early if two batches that are older than a copy stay open for this many times its latency.
const OVERTAKE_FACTOR: u32 = 2;
const MARGIN: Duration = Duration::from_millis(10);
/// The pause between comparisons doubles within these limits, until the entry node has become slower again.
const PAUSE_LIMITS: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(32));
/// The longest hedge delay.
const MIN_OVERTAKEN_WAIT: Duration = Duration::from_secs(4);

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

/// The caller passes it to [`EntrySelector::end_call`], also if it drops the call.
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
    /// The start and the latency of each answered copy that has not yet been compared with the open batches.
    answered_copies: Vec<(Instant, Duration)>,
}

/// What the selector knows of a batch.
#[derive(Clone, Copy)]
pub(crate) struct BatchShape {
    pub byte_count: usize,
    pub is_chained: bool,
}

pub(crate) struct EntrySelector {
    /// No comparison starts while the own node's tail latency is below this.
    min_latency: Duration,
    own_node: Option<BankId>,
    /// The entry node, if it is not the own one. `substitutes` takes what exceeds its capacity.
    substitute: Option<BankId>,
    substitutes: Substitutes,
    chain_rate: ChainRate,
    round: Round,
    /// The newest `SAMPLE_COUNT` of this round.
    entry_latencies: VecDeque<Duration>,
    /// The start times of the timed batches that are open at the entry node.
    open_times: BTreeSet<Instant>,
    /// The entry node's last known tail latency.
    usual_latency: Option<Duration>,
    comparison: Option<Comparison>,
    /// The number of other voters that have been rivals.
    rival_count: usize,
    /// The entry node's tail latency in the last comparison.
    compared_latency: Duration,
    pause: Duration,
    compared_time: Instant,
    next_sample_time: Instant,
    /// How long the batches stay away from the own node. It doubles with each move that soon follows a return,
    /// because a node can be quick for copies and slow under the bank's whole load.
    absence: Duration,
    /// The last move from or to the own node.
    moved_time: Option<Instant>,
    /// When another node last answered a link that the own node had held for long.
    overtaken_time: Option<Instant>,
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
            substitutes: Substitutes::default(),
            chain_rate: ChainRate::new(now),
            round: Round(0),
            entry_latencies: VecDeque::new(),
            open_times: BTreeSet::new(),
            usual_latency: None,
            comparison: None,
            rival_count: 0,
            compared_latency: Duration::ZERO,
            pause: PAUSE_LIMITS.0,
            compared_time: now,
            next_sample_time: now,
            absence: PAUSE_LIMITS.0,
            moved_time: None,
            overtaken_time: None,
        }
    }

    /// `list_rivals` returns the other voters.
    pub fn select_node(
        &mut self,
        own_node: BankId,
        BatchShape { byte_count, is_chained }: BatchShape,
        list_rivals: impl Fn() -> Vec<BankId>,
        now: Instant,
    ) -> Selection {
        self.own_node = Some(own_node);
        if byte_count > MAX_BATCH_BYTES {
            return Selection::default();
        }
        if is_chained {
            self.chain_rate.record_batch(byte_count, now);
        }
        self.conclude_comparison(&list_rivals, now);
        let substitute = self
            .substitute
            .and_then(|first| self.substitutes.reserve_node(first, byte_count, is_chained, now));
        let mut selection = Selection { substitute, sample: None };
        if now < self.next_sample_time || substitute.is_some() != self.substitute.is_some() {
            return selection;
        }
        self.next_sample_time = now + SAMPLE_INTERVAL;
        if self.comparison.is_none()
            && let Some(rival) = self.select_rival(own_node, list_rivals, now)
        {
            let (rival_latencies, answered_copies) = Default::default();
            self.start_round(Some(Comparison { rival, started_count: 0, rival_latencies, answered_copies }));
        }
        let rival = self.comparison.as_mut().and_then(|comparison| {
            comparison.started_count += 1;
            // A call that its caller drops gives no sample, so later ones may stand in for it.
            (comparison.started_count % 2 == 0 && comparison.started_count <= 2 * SAMPLE_COUNT)
                .then_some(comparison.rival)
        });
        self.open_times.extend(rival.is_none().then_some(now));
        selection.sample =
            Some(rival.map_or(Sample::Entry(self.round), |bank| Sample::Rival(self.round, bank)));
        selection
    }

    /// `start_time` is the time of the selection.
    pub fn end_call(&mut self, selection: Selection, start_time: Instant) {
        if let Some(Sample::Entry(_)) = selection.sample {
            self.open_times.remove(&start_time);
        }
        if let Some(bank) = selection.substitute {
            self.substitutes.release_node(bank);
        }
    }

    /// One late batch may have a cause of its own, so this returns the start of the second oldest.
    fn find_open_time(&self) -> Option<Instant> {
        self.open_times.iter().nth(1).copied()
    }

    /// Returns `None` for a client with few batches. A node can be slow before its first answer, so open ones count.
    fn find_usual_latency(&self) -> Option<Duration> {
        let has_samples = self.open_times.len() + self.entry_latencies.len() >= SAMPLE_COUNT;
        self.usual_latency.or(has_samples.then_some(self.min_latency))
    }

    /// Returns a substitute for a batch that was sent to the own node and is still open, if the batches have left
    /// that node. The caller ends with [`Self::end_call`].
    pub fn select_detour(&mut self, shape: BatchShape, now: Instant) -> Option<BankId> {
        let first = self.substitute.filter(|_| shape.byte_count <= MAX_BATCH_BYTES && !shape.is_chained)?;
        self.substitutes.reserve_node(first, shape.byte_count, false, now)
    }

    /// Returns the node to compare with, if a comparison is due.
    fn select_rival(
        &mut self,
        own_node: BankId,
        list_rivals: impl FnOnce() -> Vec<BankId>,
        now: Instant,
    ) -> Option<BankId> {
        let tail_latency = find_tail_latency(&self.entry_latencies);
        self.usual_latency = tail_latency.or(self.usual_latency);
        // A node that has stopped gives no latencies, so the age of its open batches counts too.
        let max_age = self.find_usual_latency()?.mul_f64(MOVE_FACTOR);
        let latency =
            tail_latency.max(self.find_open_time().map(|time| now - time).filter(|age| *age > max_age))?;
        let is_slow = latency > self.min_latency;
        let has_worsened = is_slow && latency > self.compared_latency.mul_f64(MOVE_FACTOR);
        if now < self.compared_time + if has_worsened { PAUSE_LIMITS.0 } else { self.pause } {
            return None;
        }
        if has_worsened {
            self.pause = PAUSE_LIMITS.0;
        } else if self.substitute.is_some() {
            return self.moved_time.is_none_or(|time| now >= time + self.absence).then_some(own_node);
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

    pub fn record_entry_latency(&mut self, round: Round, latency: Duration) {
        // A comparison keeps its first samples, which are of the same time as the rival's.
        let is_full = self.entry_latencies.len() == SAMPLE_COUNT;
        if round == self.round && !(is_full && self.comparison.is_some()) {
            self.entry_latencies.truncate(SAMPLE_COUNT - 1);
            self.entry_latencies.push_front(latency);
        }
    }

    /// `latency` is `None` if the rival has given no valid receipt in time.
    pub fn record_rival_latency(&mut self, round: Round, latency: Option<Duration>, now: Instant) {
        if let Some(comparison) = self.comparison.as_mut().filter(|_| round == self.round) {
            comparison.rival_latencies.push_back(latency.unwrap_or(Duration::from_secs(3600)));
            comparison.answered_copies.extend(latency.map(|latency| (now - latency, latency)));
        }
    }

    /// Returns the latency of a copy that has overtaken the entry node's open batches. The wait after its
    /// receipt keeps the end of a stall of the whole cluster from looking like that.
    fn find_overtaking_latency(&mut self, now: Instant) -> Option<Duration> {
        let (open_time, min_latency) = (self.find_open_time(), self.min_latency);
        let is_due = |(time, latency): &mut (Instant, Duration)| {
            now >= *time + OVERTAKE_FACTOR * min_latency.max(*latency)
        };
        let copies = self.comparison.as_mut()?.answered_copies.extract_if(.., is_due);
        let overtaking = copies.filter(|(time, _)| open_time.is_some_and(|open_time| open_time < *time));
        overtaking.map(|(_, latency)| latency).max()
    }

    fn conclude_comparison(&mut self, list_rivals: impl FnOnce() -> Vec<BankId>, now: Instant) {
        let overtaking_latency = self.find_overtaking_latency(now);
        let Some(Comparison { rival, rival_latencies, .. }) = &self.comparison else { return };
        let latencies = find_tail_latency(&self.entry_latencies).zip(find_tail_latency(rival_latencies));
        let (is_rival_better, latency) = match (overtaking_latency, latencies) {
            (Some(latency), _) => (true, latency),
            (None, None) => return,
            (None, Some((entry_latency, rival_latency))) => {
                let is_better = match Some(*rival) == self.own_node {
                    true => rival_latency <= entry_latency.mul_f64(RETURN_FACTOR) + MARGIN,
                    false => entry_latency > rival_latency.mul_f64(MOVE_FACTOR) + MARGIN,
                };
                (is_better, if is_better { rival_latency } else { entry_latency })
            }
        };
        // A faster chain would alternate between two nodes, and each batch would wait for a commit at the other.
        if is_rival_better && (self.substitute.is_some() || self.chain_rate.fits_one_substitute(now)) {
            self.move_batches(*rival, &list_rivals(), now);
        }
        (self.compared_latency, self.usual_latency) = (latency, Some(latency));
        (self.compared_time, self.pause) = (now, PAUSE_LIMITS.1.min(2 * self.pause));
        self.start_round(None);
    }

    fn move_batches(&mut self, bank: BankId, rivals: &[BankId], now: Instant) {
        let substitute = Some(bank).filter(|bank| Some(*bank) != self.own_node);
        if substitute.is_some() {
            self.substitutes.set_nodes(bank, rivals, now);
        }
        self.set_substitute(substitute, now);
    }

    fn set_substitute(&mut self, substitute: Option<BankId>, now: Instant) {
        if self.substitute.is_none() {
            let is_repeated = self.moved_time.is_some_and(|time| now < time + PAUSE_LIMITS.1);
            self.absence = if is_repeated { PAUSE_LIMITS.1.min(2 * self.absence) } else { PAUSE_LIMITS.0 };
        }
        if self.substitute.is_none() || substitute.is_none() {
            self.moved_time = Some(now);
        }
        (self.substitute, self.compared_time) = (substitute, now);
        self.open_times.clear();
        self.start_round(None);
    }

    /// Runs when the own node answers no ping, and `answering_node` does. Each call
    /// would find that node by itself, but a busy client's calls would overload it.
    pub fn record_silence(
        &mut self,
        answering_node: BankId,
        list_rivals: impl FnOnce() -> Vec<BankId>,
        now: Instant,
    ) {
        if self.substitute.is_none()
            && self.find_usual_latency().is_some()
            && let rivals = list_rivals()
            && rivals.contains(&answering_node)
        {
            self.move_batches(answering_node, &rivals, now);
        }
    }

    /// Runs when `answering_node` has answered a link of a chain that was sent to the own node at `start_time`.
    ///
    /// No comparison finds a node that delays a chain, since a rival lacks the predecessor of each copy. One long wait
    /// can be an outage of the ledger, so the batches move at the second.
    pub fn record_overtaken_link(
        &mut self,
        start_time: Instant,
        answering_node: BankId,
        list_rivals: impl FnOnce() -> Vec<BankId>,
        now: Instant,
    ) {
        if now < start_time + MIN_OVERTAKEN_WAIT || self.overtaken_time.is_some_and(|time| start_time < time)
        {
            return;
        }
        let is_repeated =
            self.overtaken_time.replace(now).is_some_and(|time| start_time < time + MIN_OVERTAKEN_WAIT);
        if is_repeated && self.chain_rate.fits_one_substitute(now) {
            self.record_silence(answering_node, list_rivals, now);
        }
    }

    /// `latency` is `None` if `substitute` has refused a batch for lack of capacity, or another node has answered before it.
    pub fn record_moved_result(&mut self, substitute: BankId, latency: Option<Duration>, now: Instant) {
        if self.substitutes.record_result(substitute, latency, now) && self.substitute == Some(substitute) {
            self.set_substitute(self.substitutes.find_quickest_node().map(|(_, bank)| bank), now);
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
        /// The chained batches that follow each batch of [`Self::send_batches`].
        chained_count: usize,
    }

    impl Simulation {
        fn new() -> Self {
            let now = Instant::now();
            Self {
                selector: EntrySelector::new(Duration::from_millis(100), now),
                now,
                copy_count: 0,
                chained_count: 0,
            }
        }

        fn select_node(&mut self, byte_count: usize) -> Selection {
            let shape = BatchShape { byte_count, is_chained: false };
            self.selector.select_node(get_bank(0), shape, || (1..4).map(get_bank).collect(), self.now)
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
                let selection @ Selection { substitute, sample } = self.select_node(600);
                self.selector.end_call(selection, self.now);
                for _ in 0..self.chained_count {
                    let shape = BatchShape { byte_count: 300, is_chained: true };
                    let list_rivals = || (1..4).map(get_bank).collect();
                    let chained = self.selector.select_node(get_bank(0), shape, list_rivals, self.now);
                    self.selector.end_call(chained, self.now);
                }
                entry_index = substitute.map_or(0, find_index);
                match sample {
                    Some(Sample::Entry(round)) => {
                        self.selector.record_entry_latency(round, get_latency(entry_index).unwrap())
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
    fn a_chain_moves_only_while_one_substitute_can_take_all_of_it() {
        let mut simulation = Simulation::new();
        // 10,000, 3,000 and 2,000 chained batches a second.
        for (chained_count, expected_move) in [(50, false), (15, false), (10, true)] {
            simulation.chained_count = chained_count;
            let entry_index =
                simulation.send_batches(40, |index, _| Some(if index == 0 { 400 } else { 100 }));
            assert_eq!(entry_index != 0, expected_move, "{chained_count}");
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
        simulation.selector.record_moved_result(get_bank(2), None, simulation.now);
        assert_eq!(simulation.select_node(600).substitute, Some(get_bank(1)));
        simulation.selector.record_moved_result(get_bank(1), None, simulation.now);
        assert_eq!(simulation.select_node(600).substitute, None);
    }

    #[test]
    fn large_batches_and_those_beyond_all_substitutes_capacity_stay_at_the_own_node() {
        let mut simulation = move_batches();
        simulation.now += SAMPLE_INTERVAL;
        assert_eq!(simulation.select_node(MAX_BATCH_BYTES + 1), Selection::default());
        let banks = Vec::from_iter((0..1_000).filter_map(|_| simulation.select_node(1_000).substitute));
        assert_eq!(banks, [1, 2, 3].map(|index| [get_bank(index); 64]).concat());
    }

    /// Sends batches with the latency of `get_latency_ms`, and reports each only once that has passed.
    /// Returns the times in ms at which the entry node changed.
    fn list_move_times(duration_s: u64, get_latency_ms: impl Fn(bool, u64, bool) -> u64) -> Vec<u64> {
        let mut simulation = Simulation::new();
        let (mut open_calls, mut move_times) = (Vec::<(Instant, Instant, Selection)>::new(), Vec::new());
        for time_ms in (0..1000 * duration_s).step_by(BATCH_INTERVAL.as_millis() as usize) {
            simulation.now += BATCH_INTERVAL;
            let (now, selector) = (simulation.now, &mut simulation.selector);
            for (start_time, _, selection) in open_calls.extract_if(.., |call| call.1 <= now) {
                selector.end_call(selection, start_time);
                match selection.sample {
                    Some(Sample::Entry(round)) => selector.record_entry_latency(round, now - start_time),
                    Some(Sample::Rival(round, _)) => {
                        selector.record_rival_latency(round, Some(now - start_time), now)
                    }
                    None => {}
                }
            }
            let selection = simulation.select_node(600);
            let is_moved = simulation.selector.substitute.is_some();
            move_times.extend((is_moved == (move_times.len() % 2 == 0)).then_some(time_ms));
            let is_own = match selection.sample {
                Some(Sample::Rival(_, bank)) => bank == get_bank(0),
                _ => selection.substitute.is_none(),
            };
            open_calls.push((
                now,
                now + Duration::from_millis(get_latency_ms(is_own, time_ms, is_moved)),
                selection,
            ));
        }
        move_times
    }

    #[test]
    fn batches_leave_a_stopped_node_before_it_answers_but_stay_through_a_stall_of_the_cluster() {
        let get_stalled_ms = |time_ms| if (2_000..3_000).contains(&time_ms) { 3_090 - time_ms } else { 90 };
        let times =
            list_move_times(3, |is_own, time_ms, _| if is_own { get_stalled_ms(time_ms) } else { 90 });
        assert!(matches!(times[..], [2_000..2_500]), "{times:?}");
        let times = list_move_times(6, |is_own, time_ms, _| get_stalled_ms(time_ms) + 30 * u64::from(is_own));
        assert!(times.is_empty(), "{times:?}");
    }

    #[test]
    fn batches_leave_a_node_that_is_slow_from_the_start() {
        let times = list_move_times(2, |is_own, _, _| if is_own { 3_000 } else { 90 });
        assert!(matches!(times[..], [..1_000]), "{times:?}");
    }

    #[test]
    fn returns_to_a_node_that_is_slow_only_under_load_become_rare() {
        let times = list_move_times(120, |is_own, _, is_moved| if is_own && !is_moved { 600 } else { 90 });
        assert!((5..=19).contains(&times.len()), "{times:?}");
    }

    #[test]
    fn a_silent_own_node_is_left_at_once_by_a_busy_client_only() {
        for (duration_s, expected_substitute) in [(0, None), (1, Some(get_bank(2)))] {
            let mut simulation = Simulation::new();
            simulation.send_batches(duration_s, |_, _| Some(90));
            simulation.selector.record_silence(
                get_bank(2),
                || (1..4).map(get_bank).collect(),
                simulation.now,
            );
            assert_eq!(simulation.select_node(600).substitute, expected_substitute);
        }
    }

    #[test]
    fn a_chain_leaves_a_node_at_which_it_is_overtaken_twice_in_a_row() {
        // The start and the end of each overtaken link in seconds, and whether the batches move.
        for (waits_s, expected) in [
            (&[(0, 8), (9, 17)][..], true),
            (&[(0, 8), (1, 8), (3, 9)], false),
            (&[(0, 8), (20, 28)], false),
            (&[(0, 3), (4, 7), (8, 11)], false),
        ] {
            let mut simulation = Simulation::new();
            simulation.send_batches(1, |_, _| Some(20));
            let origin = simulation.now;
            for (start_s, end_s) in waits_s {
                let [start_time, now] =
                    [start_s, end_s].map(|seconds| origin + Duration::from_secs(*seconds));
                let list_rivals = || (1..4).map(get_bank).collect();
                simulation.selector.record_overtaken_link(start_time, get_bank(2), list_rivals, now);
            }
            assert_eq!(simulation.selector.substitute, expected.then(|| get_bank(2)), "{waits_s:?}");
        }
    }
}
