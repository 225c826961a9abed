//! The bytes that each bank may add to the history.

use std::collections::BTreeMap;

use meridel_types::{BankId, BatchResult, DAY_MS, Outcome, SignedBatch};

const INITIAL_DAILY_BYTES: u64 = 4 << 30;
const MINUTE_MS: u64 = 60_000;
/// The daily allowance divided by this is the allowance of a minute for what does not settle.
const UNSETTLED_DIVISOR: u64 = 64;
const DUPLICATE_UETR_BYTES: u64 = 4096;
const QUEUED_BYTES: u64 = 400;

/// The bytes of one day or minute.
#[derive(Clone, Copy, Default)]
struct Counter {
    period: u64,
    byte_count: u64,
}

impl Counter {
    fn get_count(self, period: u64) -> u64 {
        if period == self.period { self.byte_count } else { 0 }
    }

    fn add_bytes(&mut self, period: u64, byte_count: u64) {
        *self = Self { period, byte_count: self.get_count(period) + byte_count };
    }
}

#[derive(Clone, Copy, Default)]
struct Usage {
    all: Counter,
    unsettled: Counter,
}

#[derive(Default)]
pub(crate) struct Allowances {
    /// `None` has the default.
    daily_bytes: BTreeMap<Option<BankId>, u64>,
    usages: BTreeMap<BankId, Usage>,
}

impl Allowances {
    pub fn set_daily_bytes(&mut self, bank: Option<BankId>, daily_bytes: u64) {
        self.daily_bytes.insert(bank, daily_bytes);
    }

    fn get_usage(&self, bank: BankId) -> (Usage, u64) {
        let daily_bytes = self.daily_bytes.get(&Some(bank)).or(self.daily_bytes.get(&None));
        (
            self.usages.get(&bank).copied().unwrap_or_default(),
            daily_bytes.copied().unwrap_or(INITIAL_DAILY_BYTES),
        )
    }

    pub fn is_half_used(&self, bank: BankId, time_ms: u64) -> bool {
        let (usage, daily_bytes) = self.get_usage(bank);
        2 * u128::from(usage.all.get_count(time_ms / DAY_MS)) >= u128::from(daily_bytes)
    }

    pub fn is_used_up(&self, bank: BankId, time_ms: u64) -> bool {
        let (usage, daily_bytes) = self.get_usage(bank);
        usage.all.get_count(time_ms / DAY_MS) >= daily_bytes
            || usage.unsettled.get_count(time_ms / MINUTE_MS) >= (daily_bytes / UNSETTLED_DIVISOR).max(1)
    }

    pub fn charge_batch(&mut self, batch: &SignedBatch, result: &BatchResult, time_ms: u64) {
        let byte_count = batch.get_encoded_length() as u64;
        let unsettled_bytes = match result {
            BatchResult::Executed(outcomes) => {
                let unsettled_count = outcomes.iter().filter(|outcome| **outcome != Outcome::Settled).count();
                let duplicate_count =
                    outcomes.iter().filter(|outcome| **outcome == Outcome::DuplicateUetr).count();
                byte_count * unsettled_count as u64 / outcomes.len().max(1) as u64
                    + duplicate_count as u64 * DUPLICATE_UETR_BYTES
            }
            _ if batch.transfers.is_empty() => 0,
            BatchResult::Conflict | BatchResult::Expired => byte_count,
        };
        let queued_bytes = match result {
            BatchResult::Executed(outcomes) => {
                QUEUED_BYTES * outcomes.iter().filter(|outcome| **outcome == Outcome::Queued).count() as u64
            }
            BatchResult::Conflict | BatchResult::Expired => 0,
        };
        let usage = self.usages.entry(batch.debtor).or_default();
        usage.all.add_bytes(time_ms / DAY_MS, byte_count + queued_bytes);
        usage.unsettled.add_bytes(time_ms / MINUTE_MS, unsettled_bytes + queued_bytes);
    }
}
