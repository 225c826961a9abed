//! Spreads the batches that have left a slow node over other voters, each of which takes only a few
//! thousand a second from another member. See journal/slow-entry-node.md.

use std::time::Duration;

use meridel_types::BankId;
use tokio::time::Instant;

/// These keep a client below what a node's default budgets give to one other member.
const MIN_BATCH_TIME: Duration = Duration::from_micros(400);
const RESPONSE_BYTES_PER_S: f64 = 2e6;
const RECEIPT_OVERHEAD_BYTES: usize = 400;
const MAX_DEBT: Duration = Duration::from_millis(100);
/// The open batches of one node. The limit starts low, so that a node that withholds batches gets few.
const WINDOW_LIMITS: (usize, usize) = (64, 512);
/// Bounds the connections in a large cluster.
const MAX_NODE_COUNT: usize = 32;
/// A node that has not answered yet is preferred to one with this many times the lowest mean latency.
const UNKNOWN_LATENCY_FACTOR: u32 = 2;
/// A node that fails a batch is suspended, for a time that doubles within these limits.
const SUSPENSION_LIMITS: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(64));
const SMOOTHING_DIVISOR: u32 = 32;
/// A chain counts as too fast for at most this long after its last batch.
const MAX_CHAIN_DEBT: Duration = Duration::from_secs(1);

/// Returns the part of a substitute's rate that one batch takes.
fn compute_batch_time(byte_count: usize) -> Duration {
    MIN_BATCH_TIME
        .max(Duration::from_secs_f64((byte_count + RECEIPT_OVERHEAD_BYTES) as f64 / RESPONSE_BYTES_PER_S))
}

/// The rate of a client's chained batches, in relation to that of one substitute.
pub(crate) struct ChainRate {
    paid_time: Instant,
}

impl ChainRate {
    pub fn new(now: Instant) -> Self {
        Self { paid_time: now }
    }

    pub fn record_batch(&mut self, byte_count: usize, now: Instant) {
        self.paid_time = (self.paid_time.max(now) + compute_batch_time(byte_count)).min(now + MAX_CHAIN_DEBT);
    }

    pub fn fits_one_substitute(&self, now: Instant) -> bool {
        self.paid_time <= now + MAX_DEBT
    }
}

struct Substitute {
    bank: BankId,
    /// When the node's rate has paid for all earlier batches.
    paid_time: Instant,
    open_count: usize,
    window: usize,
    /// `None` until the node has answered since its last suspension.
    mean_latency: Option<Duration>,
    resume_time: Instant,
    suspension: Duration,
}

impl Substitute {
    fn has_rate(&self, now: Instant) -> bool {
        self.paid_time <= now + MAX_DEBT
    }

    fn has_capacity(&self, now: Instant) -> bool {
        self.has_rate(now) && self.open_count < self.window && self.resume_time <= now
    }

    fn suspend(&mut self, now: Instant) {
        (self.window, self.mean_latency) = (WINDOW_LIMITS.0, None);
        self.resume_time = now + self.suspension;
        self.suspension = SUSPENSION_LIMITS.1.min(2 * self.suspension);
    }
}

#[derive(Default)]
pub(crate) struct Substitutes {
    nodes: Vec<Substitute>,
}

impl Substitutes {
    /// Starts a move with no knowledge of `first` and `others`. Batches of an earlier move stay open.
    pub fn set_nodes(&mut self, first: BankId, others: &[BankId], now: Instant) {
        let banks = std::iter::once(first).chain(others.iter().copied().filter(|bank| *bank != first));
        let build_node = |bank| Substitute {
            bank,
            paid_time: now,
            open_count: self.nodes.iter().find(|node| node.bank == bank).map_or(0, |node| node.open_count),
            window: WINDOW_LIMITS.0,
            mean_latency: None,
            resume_time: now,
            suspension: SUSPENSION_LIMITS.0,
        };
        self.nodes = banks.take(MAX_NODE_COUNT).map(build_node).collect();
    }

    /// Returns `first` unless it is slow or full, or else the quickest node with capacity. The caller ends with [`Self::release_node`].
    /// A batch of a chain can only go to `first`, because other nodes lack its predecessor.
    pub fn reserve_node(
        &mut self,
        first: BankId,
        byte_count: usize,
        is_chained: bool,
        now: Instant,
    ) -> Option<BankId> {
        let is_usable = |node: &Substitute| match is_chained {
            true => node.bank == first && node.has_rate(now),
            false => node.has_capacity(now),
        };
        let unknown_latency =
            self.find_quickest_node().map_or(Duration::ZERO, |(lowest, _)| UNKNOWN_LATENCY_FACTOR * lowest);
        let usable = self.nodes.iter_mut().filter(|node| is_usable(node));
        let node = usable.min_by_key(|node| {
            let latency = node.mean_latency.unwrap_or(unknown_latency);
            (node.bank != first || latency > unknown_latency, latency)
        })?;
        node.paid_time = node.paid_time.max(now) + compute_batch_time(byte_count);
        node.open_count += 1;
        Some(node.bank)
    }

    fn find_node(&mut self, bank: BankId) -> Option<&mut Substitute> {
        self.nodes.iter_mut().find(|node| node.bank == bank)
    }

    pub fn release_node(&mut self, bank: BankId) {
        if let Some(node) = self.find_node(bank) {
            node.open_count = node.open_count.saturating_sub(1);
        }
    }

    /// Returns the node with the lowest mean latency, among those that have answered.
    pub fn find_quickest_node(&self) -> Option<(Duration, BankId)> {
        self.nodes.iter().filter_map(|node| Some((node.mean_latency?, node.bank))).min()
    }

    /// `latency` is `None` if the node has failed the batch. Returns true if this suspends the node.
    pub fn record_result(&mut self, bank: BankId, latency: Option<Duration>, now: Instant) -> bool {
        // The batches that were open at a suspension say nothing new.
        let Some(node) = self.find_node(bank).filter(|node| node.resume_time <= now) else { return false };
        let Some(latency) = latency else {
            node.suspend(now);
            return true;
        };
        node.window = WINDOW_LIMITS.1.min(node.window + 1);
        let mean = node.mean_latency.unwrap_or(latency);
        node.mean_latency = Some((mean * (SMOOTHING_DIVISOR - 1) + latency) / SMOOTHING_DIVISOR);
        false
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    fn get_bank(index: usize) -> BankId {
        BankId::from_devnet_index(index)
    }

    fn build_substitutes(count: usize, now: Instant) -> Substitutes {
        let mut substitutes = Substitutes::default();
        substitutes.set_nodes(get_bank(0), &Vec::from_iter((0..count).map(get_bank)), now);
        substitutes
    }

    /// Offers `rate` batches a second to `count` nodes for 3 s. Returns how many each node got, and last how
    /// many found none. A node without a latency fails each batch after 500 ms.
    fn send_batches(count: usize, rate: usize, get_latency_ms: impl Fn(usize) -> Option<u64>) -> Vec<usize> {
        let start_time = Instant::now();
        let (mut substitutes, mut counts) = (build_substitutes(count, start_time), vec![0; count + 1]);
        let mut open_indexes = BTreeMap::<u64, Vec<usize>>::new();
        for time_ms in 0..3_000 {
            let now = start_time + Duration::from_millis(time_ms);
            for index in open_indexes.remove(&time_ms).unwrap_or_default() {
                substitutes.release_node(get_bank(index));
                substitutes.record_result(
                    get_bank(index),
                    get_latency_ms(index).map(Duration::from_millis),
                    now,
                );
            }
            for _ in 0..rate / 1_000 {
                let bank = substitutes.reserve_node(get_bank(0), 200, false, now);
                let index = (0..count).find(|index| Some(get_bank(*index)) == bank);
                counts[index.unwrap_or(count)] += 1;
                if let Some(index) = index {
                    open_indexes
                        .entry(time_ms + get_latency_ms(index).unwrap_or(500))
                        .or_default()
                        .push(index);
                }
            }
        }
        counts
    }

    #[test]
    fn a_high_rate_spreads_and_no_node_gets_more_than_its_budget() {
        let counts = send_batches(30, 37_000, |_| Some(100));
        assert!(counts[..30].iter().all(|count| *count <= 7_751), "{counts:?}");
        assert!(counts[30] < 37_000 * 3 / 50, "{counts:?}");
        let counts = send_batches(2, 37_000, |_| Some(100));
        assert!(counts[..2].iter().all(|count| (6_500..=7_751).contains(count)), "{counts:?}");
    }

    #[test]
    fn a_low_rate_stays_at_the_first_node() {
        assert_eq!(send_batches(3, 1_000, |_| Some(50)), [3_000, 0, 0, 0]);
    }

    #[test]
    fn a_slow_or_failing_node_gets_few_batches() {
        for (slow_index, latency_ms) in [(1, None), (1, Some(400)), (0, Some(400))] {
            let counts =
                send_batches(8, 10_000, |index| if index == slow_index { latency_ms } else { Some(100) });
            assert!((1..=2 * WINDOW_LIMITS.0).contains(&counts[slow_index]), "{latency_ms:?}: {counts:?}");
            assert!(counts[8] < 1_000, "{latency_ms:?}: {counts:?}");
        }
    }

    #[test]
    #[should_panic(expected = "stayed at the slow node")]
    fn known_issue_a_chain_moves_at_most_2500_batches_a_second() {
        let start_time = Instant::now();
        let (mut substitutes, mut unmoved_count) = (build_substitutes(30, start_time), 0);
        // A gateway's 10,000 payments a second for 1 s, each of which is answered at once.
        for index in 0..10_000 {
            let now = start_time + index * Duration::from_micros(100);
            match substitutes.reserve_node(get_bank(0), 300, true, now) {
                Some(bank) => substitutes.release_node(bank),
                None => unmoved_count += 1,
            }
        }
        assert_eq!(unmoved_count, 0, "batches of the chain stayed at the slow node");
    }

    #[test]
    fn a_chain_uses_only_the_first_node() {
        let now = Instant::now();
        let mut substitutes = build_substitutes(3, now);
        let banks = std::iter::from_fn(|| substitutes.reserve_node(get_bank(1), 600, true, now));
        assert_eq!(Vec::from_iter(banks), [get_bank(1); 201]);
    }
}
