//! Why a resolution has ended nothing. While that reason holds, a block costs one comparison for each account with a queue.

use foldhash::HashMap;
use meridel_types::Currency;

use crate::accounts::Accounts;

/// Valid until a list of waiting transfers changes, or the epoch ends.
#[derive(Debug)]
pub(super) struct WakeConditions {
    /// The last ledger time at which no transfer has expired.
    last_time_ms: u64,
    /// By member index and currency: the least funds with which a transfer may settle.
    min_funds: HashMap<(usize, Currency), i128>,
    /// An overflow can end with any debit, so it makes each block resolve.
    has_overflow: bool,
}

impl WakeConditions {
    pub fn new(last_time_ms: u64) -> Self {
        Self { last_time_ms, min_funds: HashMap::default(), has_overflow: false }
    }

    pub fn wake_at_funds(&mut self, member_index: usize, currency: Currency, funds: i128) {
        let min_funds = self.min_funds.entry((member_index, currency)).or_insert(funds);
        *min_funds = funds.min(*min_funds);
    }

    pub fn record_overflow(&mut self) {
        self.has_overflow = true;
    }

    pub fn has_met_condition(&self, accounts: &Accounts, time_ms: u64) -> bool {
        self.has_overflow
            || time_ms > self.last_time_ms
            || self.min_funds.iter().any(|(&(member_index, currency), &min_funds)| {
                accounts.find_funds(member_index, currency) >= Some(min_funds)
            })
    }
}
