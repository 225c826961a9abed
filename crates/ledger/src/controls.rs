//! A bank's freeze of its own debits, and the suspension of a member by a quorum.
//!
//! The two states are in the member's leaf of the account tree, so a read of its accounts proves them.
//!
//! Rule: docs/membership.md#freezes-and-suspensions. Test: tests/controls.rs.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{
    BankId, Controls, Date, Error, ErrorCode, Hash, MAX_DAILY_UNFREEZE_COUNT, MotionAction, Outcome,
};

use crate::hashed::StatePart;

/// Returns the outcome of a transfer that the controls stop. `creditor` is `None` for a bank that is no member.
#[inline]
pub(crate) fn find_blocked_outcome(debtor: Controls, creditor: Option<Controls>) -> Option<Outcome> {
    if debtor.is_frozen() {
        return Some(Outcome::DebtorFrozen);
    }
    (debtor.is_suspended || creditor.is_some_and(|creditor| creditor.is_suspended))
        .then_some(Outcome::MemberSuspended)
}

/// The number of each bank's unfreezes on the last ledger day that has one.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct UnfreezeCounts(BTreeMap<BankId, (Date, u8)>);

impl UnfreezeCounts {
    fn get_count(&self, bank: BankId, time_ms: u64) -> u8 {
        self.0
            .get(&bank)
            .filter(|(date, _)| *date == Date::from_unix_ms(time_ms))
            .map_or(0, |(_, count)| *count)
    }

    pub fn record_unfreeze(&mut self, bank: BankId, time_ms: u64) {
        let count = self.get_count(bank, time_ms).saturating_add(1);
        self.0.insert(bank, (Date::from_unix_ms(time_ms), count));
    }

    /// The thief of a governance key must not use up the unfreezes of its replacement, which needs a quorum.
    pub fn reset_count(&mut self, bank: BankId) {
        self.0.remove(&bank);
    }

    /// Refuses a freeze or an unfreeze that would change nothing, or exceed the day's limit. Neither needs a
    /// quorum, so an entry for each would let one bank fill the history. `controls` are those of the named bank.
    pub fn check_action(&self, action: &MotionAction, controls: Controls, time_ms: u64) -> Result<(), Error> {
        let message = match (action, controls.freeze_position) {
            (MotionAction::Freeze { bank }, Some(position)) => {
                format!("{bank} is already frozen, since position {position}")
            }
            (MotionAction::Unfreeze { bank, .. }, None) => format!("{bank} is not frozen"),
            (&MotionAction::Unfreeze { bank, position }, Some(expected)) if position != expected => {
                format!("position is {position}, and the freeze of {bank} in force is at position {expected}")
            }
            (&MotionAction::Unfreeze { bank, .. }, _)
                if self.get_count(bank, time_ms) >= MAX_DAILY_UNFREEZE_COUNT =>
            {
                format!(
                    "{bank} has ended {MAX_DAILY_UNFREEZE_COUNT} freezes on this ledger day; submit it again after 00:00 UTC"
                )
            }
            _ => return Ok(()),
        };
        Err(ErrorCode::InvalidMotion.with(message))
    }
}

impl StatePart for UnfreezeCounts {
    fn compute_hash(&self) -> Hash {
        Hash::digest_value("meridel/unfreeze-counts/1", self)
    }
}
