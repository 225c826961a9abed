//! Decodes, hashes and verifies lane data. A job needs nothing of the replica, so any thread can run it.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use meridel_ledger::Ledger;
use meridel_types::{Hash, SignedBatch, TableKeyHasher};

use super::lane::{LENGTH_PREFIX_BYTES, extend_hash};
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
    /// When the job went to the driver. `None` if it runs inline.
    pub(crate) issued_us: Option<u64>,
    /// The lane's hash before each slice, and its bytes.
    pub(super) slices: Vec<Slice<(Hash, Vec<u8>)>>,
}

#[derive(Debug)]
pub struct VerificationResult {
    pub(super) epoch: u64,
    pub(crate) issued_us: Option<u64>,
    /// The batches up to the first invalid one, each with the lane's hash after it.
    pub(super) slices: Vec<Slice<Vec<(SignedBatch, Hash)>>>,
}

/// A share of a job. Parts run in parallel, so that no single thread limits the rate of a lane.
#[derive(Debug)]
pub struct VerificationPart {
    shared: Arc<SplitJob>,
    index: usize,
    pieces: Vec<Piece>,
}

#[derive(Debug)]
struct SplitJob {
    job: VerificationJob,
    /// By part.
    results: Vec<OnceLock<Vec<VerifiedPiece>>>,
}

/// The index of a slice, and a range of its bytes that begins with a batch.
type Piece = (usize, Range<usize>);

#[derive(Debug)]
struct VerifiedPiece {
    slice_index: usize,
    /// The batches up to the first invalid one, each with its signing digest.
    batches: Vec<(SignedBatch, Hash)>,
    is_complete: bool,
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
        let pieces = Vec::from_iter(self.slices.iter().map(|slice| 0..slice.content.1.len()).enumerate());
        let verified = self.verify_pieces(&pieces);
        self.join_pieces(verified.into_iter())
    }

    /// Returns at least one part. All but the last have `part_length` batches.
    pub fn split(self, part_length: usize) -> Vec<VerificationPart> {
        let (mut parts, mut pieces, mut batch_count) = (Vec::new(), Vec::new(), 0);
        for (slice_index, Slice { content: (_, bytes), .. }) in self.slices.iter().enumerate() {
            let (mut start, mut end) = (0, 0);
            while end < bytes.len() {
                let length =
                    bytes[end..].first_chunk().map_or(0, |length| u32::from_le_bytes(*length) as usize);
                end = bytes.len().min(end + LENGTH_PREFIX_BYTES + length);
                batch_count += 1;
                if batch_count % part_length == 0 || end == bytes.len() {
                    pieces.push((slice_index, std::mem::replace(&mut start, end)..end));
                }
                if batch_count % part_length == 0 {
                    parts.push(std::mem::take(&mut pieces));
                }
            }
        }
        if !pieces.is_empty() || parts.is_empty() {
            parts.push(pieces);
        }
        let shared =
            Arc::new(SplitJob { job: self, results: parts.iter().map(|_| OnceLock::new()).collect() });
        let build_part = |(index, pieces)| VerificationPart { shared: Arc::clone(&shared), index, pieces };
        parts.into_iter().enumerate().map(build_part).collect()
    }

    fn verify_pieces(&self, pieces: &[Piece]) -> Vec<VerifiedPiece> {
        let decode_piece = |(slice_index, range): &Piece| {
            let Slice { lane, content: (_, bytes), .. } = &self.slices[*slice_index];
            self.decode_batches(lane.class, &bytes[range.clone()])
        };
        let decoded = Vec::from_iter(pieces.iter().map(decode_piece));
        let forged = find_forged_batches(&self.ledger, decoded.iter().flatten().map(|(batch, _)| batch));
        let mut first_index = 0;
        let truncate_piece = |((slice_index, range), mut batches): (&Piece, Vec<(SignedBatch, Hash)>)| {
            let forged_index = forged.iter().find_map(|index| index.checked_sub(first_index));
            first_index += batches.len();
            batches.truncate(forged_index.unwrap_or(usize::MAX));
            let byte_count: usize =
                batches.iter().map(|(batch, _)| LENGTH_PREFIX_BYTES + batch.get_encoded_length()).sum();
            VerifiedPiece { slice_index: *slice_index, batches, is_complete: byte_count == range.len() }
        };
        std::iter::zip(pieces, decoded).map(truncate_piece).collect()
    }

    /// `pieces` are in the order of their bytes. Nothing counts after a slice's first invalid batch.
    fn join_pieces(self, pieces: impl Iterator<Item = VerifiedPiece>) -> VerificationResult {
        let (mut pieces, mut slices) = (pieces.peekable(), Vec::new());
        for (index, Slice { lane, generation, content: (mut hash, _) }) in self.slices.into_iter().enumerate()
        {
            let (mut batches, mut is_complete) = (Vec::new(), true);
            while let Some(piece) = pieces.next_if(|piece| piece.slice_index == index) {
                if is_complete {
                    batches.extend(piece.batches);
                    is_complete = piece.is_complete;
                }
            }
            for (batch, digest) in &mut batches {
                hash = extend_hash(&hash, digest, batch);
                *digest = hash;
            }
            slices.push(Slice { lane, generation, content: batches });
        }
        VerificationResult {
            issued_us: self.issued_us,
            epoch: self.ledger.get_membership().get_epoch(),
            slices,
        }
    }
}

impl VerificationPart {
    /// The part that ends last returns the job's result.
    pub fn run(self) -> Option<VerificationResult> {
        _ = self.shared.results[self.index].set(self.shared.job.verify_pieces(&self.pieces));
        let SplitJob { job, results } = Arc::into_inner(self.shared)?;
        let take_pieces = |result: OnceLock<_>| result.into_inner().expect("every part of a job runs");
        Some(job.join_pieces(results.into_iter().flat_map(take_pieces)))
    }
}

#[cfg(test)]
mod tests {
    use meridel_types::{Signature, encode, testing::TestConsortium};

    use super::*;

    const BATCH_COUNT: usize = 7;

    #[test]
    fn parts_in_any_order_yield_each_lane_s_batches_before_its_first_invalid_one() {
        let consortium = TestConsortium::new(4, 1);
        let ledger = Ledger::new(Arc::clone(&consortium.genesis)).unwrap();
        let batches = Vec::from_iter(
            (0..BATCH_COUNT).map(|index| consortium.sign_batch(0, &index.to_string(), &[(1, 1)])),
        );
        let mut hash = Hash::ZERO;
        let expected = Vec::from_iter(batches.iter().map(|batch| {
            hash = extend_hash(&hash, &batch.compute_signing_digest(), batch);
            (batch.clone(), hash)
        }));
        let forged = encode(&SignedBatch::new((*batches[0]).clone(), Signature([1; 64])));
        // A forgery, bytes that are no batch, and a length beyond the end.
        for invalid in [forged, encode(&vec![7_u8; 90]), vec![u8::MAX; LENGTH_PREFIX_BYTES]] {
            for valid_count in 0..=BATCH_COUNT {
                let build_slice = |owner, valid_count| {
                    let mut frames = Vec::from_iter(batches.iter().map(encode));
                    frames.insert(valid_count, invalid.clone());
                    let lane = LaneId::new(owner, SizeClass::Small);
                    Slice { lane, generation: 0, content: (Hash::ZERO, frames.concat()) }
                };
                let slices = vec![build_slice(0, valid_count), build_slice(1, BATCH_COUNT)];
                let job =
                    VerificationJob { ledger: ledger.clone(), key_hasher: None, issued_us: None, slices };
                let mut results = vec![job.clone().run()];
                for part_length in [1, 2, 3, BATCH_COUNT + 1, 100] {
                    let mut parts = job.clone().split(part_length);
                    let middle = parts.len() / 2;
                    parts.rotate_left(middle);
                    results.extend(parts.into_iter().filter_map(VerificationPart::run));
                }
                assert_eq!(results.len(), 6);
                for result in results {
                    let contents = Vec::from_iter(result.slices.into_iter().map(|slice| slice.content));
                    assert_eq!(contents, [&expected[..valid_count], &expected[..]]);
                }
            }
        }
    }
}
