//! Tells an owner's withdrawal of a complete large batch from a restart that an outage has caused.

use std::collections::BTreeSet;

use meridel_types::BankId;

/// A correct owner restarts a lane with a complete batch if an outage keeps that from being ordered.
#[derive(Debug, Default)]
pub(crate) struct Withdrawals {
    /// The peers whose connection has closed since they last dropped such a batch.
    disconnected: BTreeSet<BankId>,
}

impl Withdrawals {
    pub fn record_disconnection(&mut self, bank: BankId) {
        self.disconnected.insert(bank);
    }

    /// Runs when `owner` drops a complete, unused batch. Returns true if a closed connection explains that.
    pub fn try_excuse(&mut self, owner: BankId) -> bool {
        self.disconnected.remove(&owner)
    }
}
