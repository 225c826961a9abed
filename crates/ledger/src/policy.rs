//! What the motions of rules version 2 change besides the members and the accounts.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{BankId, VotingKey};

use crate::{DEFAULT_DAILY_BYTES, time_resets::TimeReset};

/// A replaced voting key, for whose statements the bank still answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RetiredKey {
    pub key: VotingKey,
    pub last_epoch: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Policy {
    pub default_daily_bytes: u64,
    pub daily_bytes: BTreeMap<BankId, u64>,
    /// The oldest first.
    pub retired_keys: BTreeMap<BankId, Vec<RetiredKey>>,
    /// The oldest first.
    pub time_resets: Vec<TimeReset>,
    /// The ledger time at which the next epoch starts, if the closing block has a reset.
    pub next_time_ms: Option<u64>,
    /// A motion that expires before this time may have executed, although its record is deleted.
    pub min_motion_expiry_ms: u64,
    /// The ledger time at which rules version 1 ended. They kept no record of an expired motion.
    pub upgrade_time_ms: u64,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            default_daily_bytes: DEFAULT_DAILY_BYTES,
            daily_bytes: BTreeMap::new(),
            retired_keys: BTreeMap::new(),
            time_resets: Vec::new(),
            next_time_ms: None,
            min_motion_expiry_ms: 0,
            upgrade_time_ms: 0,
        }
    }
}

impl Policy {
    pub fn get_daily_bytes(&self, bank: BankId) -> u64 {
        self.daily_bytes.get(&bank).copied().unwrap_or(self.default_daily_bytes)
    }

    /// Returns the earliest expiry with which a motion of `version` without a record has never executed.
    pub fn get_min_expiry_ms(&self, version: u8) -> u64 {
        self.min_motion_expiry_ms.max(if version == 1 { self.upgrade_time_ms } else { 0 })
    }

    /// Returns one key at most, so that a forged proof costs the same however many there are.
    pub fn find_retired_key(&self, bank: BankId, epoch: u64) -> Option<VotingKey> {
        let keys = self.retired_keys.get(&bank)?;
        keys.get(keys.partition_point(|retired| retired.last_epoch < epoch)).map(|retired| retired.key)
    }
}
