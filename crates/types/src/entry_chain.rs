//! The certified positions of each member's entries, with which it reads them without those of the other members.
//! Rule: docs/formats.md#entry-chains.

use std::{ops::Range, sync::Arc};

use crate::{
    BankId, Certificate, Entry, EntryBody, Error, Hash, LeafPath, StateSummary, decode, encode, merkle,
};

/// The tags of [`EntryBody`].
const BATCH_TAG: u8 = 0;
const RESOLUTION_TAG: u8 = 3;
/// An entry's `epoch` and `time_ms` precede its tag.
const TAG_OFFSET: usize = 16;
/// The tag, the length of the signed batch, `version` and `chain_id` precede `debtor`.
const DEBTOR_OFFSET: usize = TAG_OFFSET + 1 + 4 + 1 + 32;
/// The first bytes of a batch's entry, which include its debtor.
pub const ENTRY_HEAD_BYTES: usize = DEBTOR_OFFSET + 12;

define_formats! {
    /// A hash chain over the maximal ranges of consecutive positions of one member's entries.
    #[derive(Copy)]
    pub struct EntryChain {
        /// Covers the ranges before the last one.
        pub previous_hash: Hash,
        pub last_start: u64,
        pub last_end: u64,
    }

    /// The preimage of `StateSummary::rules_hash` from rules version 5 on.
    pub struct EntryChainSummary {
        /// Covers the version of the rules and their other state.
        pub other_rules_hash: Hash,
        /// No chain has an earlier position.
        pub start_position: u64,
        /// The positions of the applied motions `reset_time` from `start_position` on.
        pub reset_positions: Vec<u64>,
        /// The Merkle root of `(BankId, EntryChain)`, by member index.
        pub chains_root: Hash,
    }

    /// A member's chain in a committed state, which need not be the newest.
    pub struct EntryChainProof {
        pub certificate: Arc<Certificate>,
        pub state: StateSummary,
        pub summary: EntryChainSummary,
        pub chain: EntryChain,
        pub path: LeafPath,
    }

    /// The answer to `Request::GetEntryRanges`. Only a list that reproduces `proof.chain` is known to be true.
    pub struct EntryRangePage {
        pub proof: EntryChainProof,
        /// The root of the history before the request's `position`.
        pub start_root: Hash,
        /// The consistency proofs from the request's `position` and `ledger_size` to the certified history.
        pub consistency_proofs: [Vec<Hash>; 2],
        /// The start and the end of each range of the member's entries from `position` to `next_position`.
        pub ranges: Vec<(u64, u64)>,
        pub next_position: u64,
    }
}

impl Default for EntryChain {
    fn default() -> Self {
        Self { previous_hash: Hash::ZERO, last_start: 0, last_end: 0 }
    }
}

impl EntryChain {
    /// `positions` must not be empty, or start before `last_end`.
    #[inline]
    pub fn push_range(&mut self, positions: Range<u64>) {
        if positions.start != self.last_end {
            let [start, end] = [self.last_start, self.last_end].map(u64::to_le_bytes);
            self.previous_hash =
                Hash::digest_parts(&[b"meridel/entry-chain/1\0", &self.previous_hash.0, &start, &end]);
            self.last_start = positions.start;
        }
        self.last_end = positions.end;
    }
}

impl EntryChainSummary {
    pub fn compute_hash(&self) -> Hash {
        Hash::digest_value("meridel/entry-chains/1", self)
    }
}

impl EntryChainProof {
    /// Checks everything except the certificate itself.
    pub fn verify_chain(&self, bank: BankId) -> Result<(), Error> {
        let Self { certificate, state, summary, chain, path } = self;
        let leaf_hash = merkle::hash_leaf(&encode(&(bank, chain)));
        ensure!(
            state.compute_root() == certificate.header.ledger.state_root
                && summary.compute_hash() == state.rules_hash
                && path.compute_root(leaf_hash, state.member_count) == Some(summary.chains_root),
            InvalidProof,
            "the entry chain is not the certified one of {bank}"
        );
        Ok(())
    }
}

impl Entry {
    /// Returns the members whose chains have this entry: the debtor of a batch, or that of each resolved transfer.
    pub fn list_debtors(&self) -> impl Iterator<Item = BankId> {
        let batch_debtor =
            if let EntryBody::Batch { batch, .. } = &self.body { Some(batch.debtor) } else { None };
        batch_debtor.into_iter().chain(self.get_resolved_transfers().iter().map(|queued| queued.debtor))
    }

    /// Returns true if [`Self::has_encoded_debtor`] needs more than the first [`ENTRY_HEAD_BYTES`] of an entry.
    pub fn needs_whole_encoding(head: &[u8]) -> bool {
        head.get(TAG_OFFSET) == Some(&RESOLUTION_TAG)
    }

    /// Returns true if [`Self::list_debtors`] of the `encoded` entry has `bank`. It decodes no batch.
    pub fn has_encoded_debtor(encoded: &[u8], bank: BankId) -> bool {
        match encoded.get(TAG_OFFSET) {
            Some(&BATCH_TAG) => encoded.get(DEBTOR_OFFSET..).is_some_and(|mut rest| {
                borsh::BorshDeserialize::deserialize(&mut rest).is_ok_and(|debtor: BankId| debtor == bank)
            }),
            Some(&RESOLUTION_TAG) => {
                decode::<Self>(encoded).is_ok_and(|entry| entry.list_debtors().any(|debtor| debtor == bank))
            }
            _ => false,
        }
    }
}
