//! How much the ledger has lately ordered of each debtor, on a clock that stands still during an outage.

use foldhash::HashMap;
use meridel_types::BankId;

/// The time whose bytes make a queue's window.
const WINDOW_MEMORY_US: u64 = 700_000;
/// The time over which shares are compared. It is short, so that a new leader is judged by its own blocks.
const SHARE_MEMORY_US: u64 = 200_000;
/// A longer time without a commit counts as this long.
const MAX_STEP_US: u64 = 150_000;
/// A few batches more or less say nothing about a share.
const SHARE_TOLERANCE_BYTES: usize = 2 << 10;

/// A sum in which bytes fade out, so that it holds about those of the last `MEMORY_US`.
#[derive(Clone, Copy, Debug, Default)]
struct RecentBytes<const MEMORY_US: u64> {
    byte_count: u64,
    clock_us: u64,
}

impl<const MEMORY_US: u64> RecentBytes<MEMORY_US> {
    fn get_bytes(&self, clock_us: u64) -> usize {
        (self.byte_count * MEMORY_US / (MEMORY_US + clock_us - self.clock_us)) as usize
    }

    fn add_bytes(&mut self, byte_count: usize, clock_us: u64) {
        *self = Self { byte_count: (self.get_bytes(clock_us) + byte_count) as u64, clock_us };
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct DebtorService {
    /// Only the batches that waited at this node.
    held: RecentBytes<WINDOW_MEMORY_US>,
    ordered: RecentBytes<SHARE_MEMORY_US>,
    served_us: u64,
    /// When the last large batch committed, and its size.
    large_commit: (u64, usize),
}

#[derive(Debug, Default)]
pub(crate) struct Service {
    clock_us: u64,
    last_commit_us: u64,
    debtors: HashMap<BankId, DebtorService>,
    total: RecentBytes<SHARE_MEMORY_US>,
    long_total: RecentBytes<WINDOW_MEMORY_US>,
}

impl Service {
    pub fn get_clock_us(&self) -> u64 {
        self.clock_us
    }

    /// Returns the bytes that have lately committed after waiting at this node.
    pub fn get_recent_bytes(&self, debtor: BankId) -> usize {
        self.debtors.get(&debtor).map_or(0, |service| service.held.get_bytes(self.clock_us))
    }

    /// Returns [`Self::get_recent_bytes`] as a rate, times `duration_us`.
    pub fn estimate_held_bytes(&self, debtor: BankId, duration_us: u64) -> usize {
        (self.get_recent_bytes(debtor) as u64 * duration_us / WINDOW_MEMORY_US) as usize
    }

    /// Returns the bytes of small batches that the ledger has lately ordered in `duration_us`.
    pub fn estimate_ordered_bytes(&self, duration_us: u64) -> usize {
        (self.total.get_bytes(self.clock_us) as u64 * duration_us / SHARE_MEMORY_US) as usize
    }

    /// Like [`Self::estimate_ordered_bytes`], over a time that a view change does not empty.
    pub fn estimate_demand_bytes(&self, duration_us: u64) -> usize {
        (self.long_total.get_bytes(self.clock_us) as u64 * duration_us / WINDOW_MEMORY_US) as usize
    }

    /// Returns true if no debtor has lately had much more ordered than `debtor`.
    pub fn has_fair_share(&self, debtor: BankId) -> bool {
        let get_bytes = |service: &DebtorService| service.ordered.get_bytes(self.clock_us);
        let own_bytes = self.debtors.get(&debtor).map_or(0, get_bytes);
        self.debtors.values().all(|service| get_bytes(service) <= own_bytes * 3 / 2 + SHARE_TOLERANCE_BYTES)
    }

    /// Returns when a batch of `debtor` last committed.
    pub fn get_served_us(&self, debtor: BankId) -> u64 {
        self.debtors.get(&debtor).map_or(0, |service| service.served_us)
    }

    /// Sums the recent bytes of the debtors that were served after `since_us`, up to `max_bytes` for each.
    pub fn count_round_bytes(&self, since_us: u64, max_bytes: usize) -> usize {
        let served = self.debtors.values().filter(|service| service.served_us > since_us);
        served.map(|service| max_bytes.min(service.ordered.byte_count as usize)).sum()
    }

    pub fn get_large_commit_us(&self, debtor: BankId) -> u64 {
        self.debtors.get(&debtor).map_or(0, |service| service.large_commit.0)
    }

    /// Sums the large batches that have committed after `since_us`, one for each debtor.
    pub fn count_large_bytes(&self, since_us: u64) -> usize {
        let commits = self.debtors.values().map(|service| service.large_commit);
        commits.filter(|(time_us, _)| *time_us > since_us).map(|(_, byte_count)| byte_count).sum()
    }

    pub fn record_large_commit(&mut self, debtor: BankId, byte_count: usize, now_us: u64) {
        self.debtors.entry(debtor).or_default().large_commit = (now_us, byte_count);
    }

    /// `held_bytes` is 0 unless the batch waited at this node.
    pub fn record_commit(&mut self, debtor: BankId, byte_count: usize, held_bytes: usize, now_us: u64) {
        self.clock_us += (now_us - std::mem::replace(&mut self.last_commit_us, now_us)).min(MAX_STEP_US);
        let service = self.debtors.entry(debtor).or_default();
        service.held.add_bytes(held_bytes, self.clock_us);
        service.ordered.add_bytes(byte_count, self.clock_us);
        service.served_us = now_us;
        self.total.add_bytes(byte_count, self.clock_us);
        self.long_total.add_bytes(byte_count, self.clock_us);
    }
}
