//! Each bank's last batches, as far as they name one signer. A signer that knows its own batches can so make
//! sure that its history check has missed no other. Rule: docs/formats.md#streaks. Test: tests/streaks.rs.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{BankId, Batch, Error, ErrorCode, Hash};

use crate::hashed::{Hashed, StatePart};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Streak {
    signer_id: u64,
    /// The position of its first batch.
    start: u64,
}

/// By debtor. A bank whose last batch names no signer has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Streaks(BTreeMap<BankId, Streak>);

impl Streaks {
    fn find_streak(&self, bank: BankId) -> Option<&Streak> {
        self.0.get(&bank)
    }
}

impl StatePart for Streaks {
    fn compute_hash(&self) -> Hash {
        Hash::digest_value("meridel/streaks/1", self)
    }
}

impl Hashed<Streaks> {
    /// Whether `batch` has the signer of each of the debtor's batches that its history check lacks.
    pub fn covers_check(&self, batch: &Batch) -> bool {
        let (Some(signer), Some(check)) = (batch.signer, batch.history_check) else { return false };
        self.find_streak(batch.debtor)
            .is_some_and(|streak| streak.signer_id == signer.id && streak.start <= check.ledger_size)
    }

    pub fn check_batch(&self, batch: &Batch) -> Result<(), Error> {
        if batch.signer.is_some_and(|signer| signer.requires_streak) && !self.covers_check(batch) {
            return Err(ErrorCode::StaleHistoryCheck.with(
                "signer.requires_streak is set, and the debtor has no streak of signer.id that starts by history_check.ledger_size",
            ));
        }
        Ok(())
    }

    /// Changes the state only if the signer changes.
    pub fn record_batch(&mut self, batch: &Batch, position: u64) {
        let signer_id = batch.signer.map(|signer| signer.id);
        if signer_id != self.find_streak(batch.debtor).map(|streak| streak.signer_id) {
            let Streaks(streaks) = self.edit_value();
            match signer_id {
                Some(signer_id) => streaks.insert(batch.debtor, Streak { signer_id, start: position }),
                None => streaks.remove(&batch.debtor),
            };
        }
    }
}
