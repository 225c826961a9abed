//! Keeps two journals of one bank from paying one UETR twice.
//!
//! A journal knows its own pending batches and the history that it has read. So its check misses only
//! batches that another journal got ordered since, and any such batch makes the check stale.
//!
//! Rule: docs/payment-files.md#several-journals. Test: tests/batches.rs.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{BankId, Error, ErrorCode, Hash, UetrCheck, encode};

/// A bank's newest batches with a UETR check.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct NewestBatches {
    journal_id: u32,
    /// The ledger size after the newest batch, which is of `journal_id`.
    own_size: u64,
    /// The ledger size after the newest batch of any other journal.
    other_size: u64,
}

impl NewestBatches {
    fn get_required_size(&self, journal_id: u32) -> u64 {
        if journal_id == self.journal_id { self.other_size } else { self.own_size }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Journals(BTreeMap<BankId, NewestBatches>);

impl Journals {
    /// A check that is stale stays stale in every later state.
    pub fn validate_check(&self, debtor: BankId, check: UetrCheck) -> Result<(), Error> {
        let required_size =
            self.0.get(&debtor).map_or(0, |newest| newest.get_required_size(check.journal_id));
        if check.ledger_size >= required_size {
            return Ok(());
        }
        Err(ErrorCode::StaleUetrCheck.with(format!(
            "the UETRs were checked at ledger size {}, but another journal of {debtor} has a batch at position {}",
            check.ledger_size,
            required_size - 1
        )))
    }

    pub fn record_batch(&mut self, debtor: BankId, journal_id: u32, position: u64) {
        let newest = self.0.entry(debtor).or_default();
        let other_size = newest.get_required_size(journal_id);
        *newest = NewestBatches { journal_id, own_size: position + 1, other_size };
    }

    pub fn compute_hash(&self) -> Hash {
        Hash::digest_parts(&[b"meridel/journals/1\0", &encode(self)])
    }
}
