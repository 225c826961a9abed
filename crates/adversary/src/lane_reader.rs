//! Decodes the batches of a lane from its messages.

use meridel_replica::{LaneData, extend_hash};
use meridel_types::{Hash, SignedBatch, decode};

/// A longer length prefix shows that the reader has started inside a batch.
const MAX_BATCH_BYTES: usize = 2 << 20;

/// Returns the hash of a lane after `batch`.
pub fn extend_lane_hash(prefix_hash: &Hash, batch: &SignedBatch) -> Hash {
    extend_hash(prefix_hash, &batch.compute_signing_digest(), batch)
}

pub struct LaneBatch {
    pub batch: SignedBatch,
    pub end: u64,
    /// The lane's hash at `end`, if the reader has seen all bytes since a prefix hash.
    pub hash: Option<Hash>,
}

#[derive(Default)]
pub struct LaneReader {
    end: u64,
    /// The bytes before `end` that complete no batch yet, and the lane's hash before them.
    partial: Vec<u8>,
    hash: Option<Hash>,
}

impl LaneReader {
    /// Returns the batches that `data` completes.
    pub fn read_batches(&mut self, data: &LaneData) -> Vec<LaneBatch> {
        if data.prefix_hash.is_some() || data.start > self.end {
            *self = Self { end: data.start, partial: Vec::new(), hash: data.prefix_hash };
        }
        let new_bytes = data.bytes.get((self.end - data.start) as usize..).unwrap_or_default();
        let Some(end) = self.end.checked_add(new_bytes.len() as u64) else { return Vec::new() };
        self.partial.extend(new_bytes);
        self.end = end;
        let (mut batches, mut rest) = (Vec::new(), &self.partial[..]);
        while let Some(prefix) = rest.first_chunk() {
            let length = prefix.len() + u32::from_le_bytes(*prefix) as usize;
            if (rest.len() + 1..=MAX_BATCH_BYTES).contains(&length) {
                break;
            }
            let Some(batch) = rest.get(..length).and_then(|bytes| decode(bytes).ok()) else {
                (rest, self.hash) = (&[], None);
                break;
            };
            (rest, self.hash) = (&rest[length..], self.hash.map(|hash| extend_lane_hash(&hash, &batch)));
            batches.push(LaneBatch { batch, end: end - rest.len() as u64, hash: self.hash });
        }
        let read_count = self.partial.len() - rest.len();
        self.partial.drain(..read_count);
        batches
    }
}
