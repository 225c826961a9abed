//! The state behind `uetr_check` in rules version 1. It serves only to replay entries of those rules.
//!
//! A check was stale once another journal of the debtor had a batch at or after its `ledger_size`.

use std::{collections::BTreeMap, io};

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{BankId, Error, ErrorCode, Hash, SignedBatch, UetrCheck, encode};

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
    /// Decodes the value whose leading count has been read.
    pub fn read_after_count(count: u32, reader: &mut impl io::Read) -> io::Result<Self> {
        Self::deserialize_reader(&mut io::Read::chain(&count.to_le_bytes()[..], reader))
    }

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

    pub fn record_batch(&mut self, batch: &SignedBatch, position: u64) {
        let Some(UetrCheck { journal_id, .. }) = batch.uetr_check else { return };
        let newest = self.0.entry(batch.debtor).or_default();
        let other_size = newest.get_required_size(journal_id);
        *newest = NewestBatches { journal_id, own_size: position + 1, other_size };
    }

    pub fn compute_hash(&self) -> Hash {
        Hash::digest_parts(&[b"meridel/journals/1\0", &encode(self)])
    }
}
