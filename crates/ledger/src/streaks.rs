//! Each bank's last batches, as far as they name one signer. A signer that knows its own batches can so make
//! sure that its history check has missed no other. Rule: docs/formats.md#streaks. Test: tests/streaks.rs.

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{Batch, Error, ErrorCode, Hash};

use crate::{
    hashed::{Hashed, StatePart},
    shared_tree::SharedMap,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Streak {
    signer_id: Option<u64>,
    /// The position after the bank's last batch before it.
    start: u64,
    /// The position after its last batch.
    end: u64,
}

/// By debtor. A bank without a batch under version 4 has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Streaks(SharedMap<Streak>);

impl StatePart for Streaks {
    fn compute_hash(&self) -> Hash {
        Hash::digest_value("meridel/streaks/1", &self.0.compute_root())
    }
}

impl Hashed<Streaks> {
    /// Whether `batch` has the signer of each of the debtor's batches that its history check lacks.
    pub fn covers_check(&self, batch: &Batch) -> bool {
        let (Some(signer), Some(check)) = (batch.signer, batch.history_check) else { return false };
        self.0.get(batch.debtor).is_none_or(|streak| {
            check.ledger_size >= if streak.signer_id == Some(signer.id) { streak.start } else { streak.end }
        })
    }

    pub fn check_batch(&self, batch: &Batch) -> Result<(), Error> {
        if batch.signer.is_some_and(|signer| signer.requires_streak) && !self.covers_check(batch) {
            return Err(ErrorCode::StaleHistoryCheck.with(
                "signer.requires_streak is set, and the debtor has a batch of another signer from history_check.ledger_size on",
            ));
        }
        Ok(())
    }

    pub fn record_batch(&mut self, batch: &Batch, position: u64) {
        let (signer_id, streak) =
            (batch.signer.map(|signer| signer.id), self.edit_value().0.edit_value(batch.debtor));
        let start = if signer_id == streak.signer_id { streak.start } else { streak.end };
        *streak = Streak { signer_id, start, end: position + 1 };
    }
}
