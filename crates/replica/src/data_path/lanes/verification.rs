//! Decodes, hashes and verifies lane data. A job needs nothing of the replica, so any thread can run it.

use meridel_ledger::Ledger;
use meridel_types::{Hash, SignedBatch, TableKeyHasher};

use super::lane::extend_hash;
use crate::{LaneId, SizeClass};

/// Consecutive batches of one lane.
#[derive(Clone, Debug)]
pub(super) struct Slice<T> {
    pub lane: LaneId,
    pub generation: u32,
    pub content: T,
}

#[derive(Clone, Debug)]
pub struct VerificationJob {
    pub(super) ledger: Ledger,
    pub(crate) key_hasher: Option<TableKeyHasher>,
    /// The lane's hash before each slice, and its bytes.
    pub(super) slices: Vec<Slice<(Hash, Vec<u8>)>>,
}

#[derive(Debug)]
pub struct VerificationResult {
    pub(super) epoch: u64,
    /// The batches up to the first invalid one, each with the lane's hash after it.
    pub(super) slices: Vec<Slice<Vec<(SignedBatch, Hash)>>>,
}

/// Returns the ascending indexes of the batches that their debtor's payment key did not sign.
pub(crate) fn find_forged_batches<'a>(
    ledger: &'a Ledger,
    batches: impl Iterator<Item = &'a SignedBatch>,
) -> Vec<usize> {
    meridel_types::find_forged_batches(batches, |debtor| ledger.find_payment_key(debtor))
}

impl VerificationJob {
    pub fn count_bytes(&self) -> usize {
        self.slices.iter().map(|slice| slice.content.1.len()).sum()
    }

    fn decode_batches(&self, class: SizeClass, mut bytes: &[u8]) -> Vec<(SignedBatch, Hash)> {
        std::iter::from_fn(|| borsh::BorshDeserialize::deserialize(&mut bytes).ok())
            .take_while(|batch| {
                SizeClass::from_batch(batch) == class && self.ledger.validate_batch(batch).is_ok()
            })
            .map(|batch: SignedBatch| {
                // Fills the batch's cache, which saves the ordering thread the hashing.
                _ = self.key_hasher.map(|hasher| batch.get_table_keys(&hasher));
                let digest = batch.compute_signing_digest();
                (batch, digest)
            })
            .collect()
    }

    pub fn run(self) -> VerificationResult {
        let decoded = Vec::from_iter(
            self.slices.iter().map(|slice| self.decode_batches(slice.lane.class, &slice.content.1)),
        );
        let forged = find_forged_batches(&self.ledger, decoded.iter().flatten().map(|(batch, _)| batch));
        let (mut slices, mut first_index) = (Vec::new(), 0);
        for (Slice { lane, generation, content: (mut hash, _) }, mut batches) in
            std::iter::zip(self.slices, decoded)
        {
            let forged_index = forged.iter().find_map(|index| index.checked_sub(first_index));
            first_index += batches.len();
            batches.truncate(forged_index.unwrap_or(usize::MAX));
            for (batch, digest) in &mut batches {
                hash = extend_hash(&hash, digest, batch);
                *digest = hash;
            }
            slices.push(Slice { lane, generation, content: batches });
        }
        VerificationResult { epoch: self.ledger.get_membership().get_epoch(), slices }
    }
}
