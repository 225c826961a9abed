//! One lane as this node holds it: the uncommitted end of the owner's stream of batches.

use std::collections::VecDeque;

use meridel_types::{Hash, SignedBatch};

use super::references::References;
use crate::LaneData;

pub(crate) const LENGTH_PREFIX_BYTES: usize = 4;

#[derive(Clone, Debug)]
pub(super) struct Record {
    pub batch: SignedBatch,
    pub end: u64,
    /// The hash of the lane up to `end`.
    pub hash: Hash,
    pub verified_us: u64,
}

impl Record {
    pub fn get_start(&self) -> u64 {
        self.end - (LENGTH_PREFIX_BYTES + self.batch.get_encoded_length()) as u64
    }
}

/// Covers the signature too, because a block's payload hash does.
#[doc(hidden)]
pub fn extend_hash(prefix_hash: &Hash, signing_digest: &Hash, batch: &SignedBatch) -> Hash {
    Hash::digest_parts(&[&prefix_hash.0, &signing_digest.0, &batch.get_signature().0])
}

/// Multiply-shift hashing: two hashes that were chosen without the salt collide with probability 2^-31.
#[doc(hidden)]
pub fn compute_checksum(hash: &Hash, salt: &[u8]) -> u32 {
    let read_word = |bytes: &[u8]| u128::from_le_bytes(std::array::from_fn(|index| bytes[index]));
    (read_word(&hash.0).wrapping_mul(read_word(salt) | 1) >> 96) as u32
}

/// The positions ascend in this order: `start`, `resolved_end`, `ordered_end`, the verified end, `received_end`.
#[derive(Debug)]
pub(super) struct Lane {
    /// Increases whenever the held bytes are dropped for others.
    generation: u32,
    start: u64,
    start_hash: Hash,
    records: VecDeque<Record>,
    /// The bytes up to `received_end` that no verification job has taken.
    unverified: Vec<u8>,
    received_end: u64,
    is_verifying: bool,
    /// Every batch up to here has been through a committed block.
    resolved_end: u64,
    /// The newest committed positions, which may not adjoin `resolved_end` yet.
    committed: std::ops::Range<u64>,
    /// Every batch up to here has been through a block of the current branch.
    ordered_end: u64,
    /// No block that this node has yet to rebuild needs the bytes up to here.
    used_end: u64,
    pub references: References,
    /// A block that this node has skipped may have used the bytes up to here.
    skipped_end: u64,
}

impl Lane {
    pub fn new(start: u64, start_hash: Hash, generation: u32) -> Self {
        Self {
            generation,
            start,
            start_hash,
            records: VecDeque::new(),
            unverified: Vec::new(),
            received_end: start,
            is_verifying: false,
            resolved_end: start,
            committed: start..start,
            ordered_end: start,
            used_end: start,
            references: References::default(),
            skipped_end: start,
        }
    }

    pub fn get_generation(&self) -> u32 {
        self.generation
    }

    pub fn get_start(&self) -> u64 {
        self.start
    }

    pub fn get_resolved_end(&self) -> u64 {
        self.resolved_end
    }

    pub fn get_ordered_end(&self) -> u64 {
        self.ordered_end
    }

    pub fn get_verified_end(&self) -> u64 {
        self.records.back().map_or(self.start, |record| record.end)
    }

    pub fn get_received_end(&self) -> u64 {
        self.received_end
    }

    pub fn get_used_end(&self) -> u64 {
        self.used_end
    }

    pub fn get_verified_hash(&self) -> Hash {
        self.records.back().map_or(self.start_hash, |record| record.hash)
    }

    /// Returns the hash at `position`, if a held batch starts or ends there.
    pub fn find_hash(&self, position: u64) -> Option<Hash> {
        let index = self.records.binary_search_by_key(&position, |record| record.end).ok();
        index.map(|index| self.records[index].hash).or((position == self.start).then_some(self.start_hash))
    }

    /// Returns the records that end after `position`.
    pub fn list_records(&self, position: u64) -> impl Iterator<Item = &Record> {
        self.records.range(self.records.partition_point(|record| record.end <= position)..)
    }

    /// Returns true if `batch` is uncommitted here, or if an incomplete batch starts with `prefix`.
    pub fn carries_batch(&self, batch: &SignedBatch, prefix: &[u8]) -> bool {
        self.unverified.starts_with(prefix)
            || self
                .list_records(self.resolved_end)
                .any(|record| record.batch.get_content_hash() == batch.get_content_hash())
    }

    fn get_unused_start(&self) -> u64 {
        self.start.max(self.used_end).max(self.skipped_end)
    }

    /// Returns the held bytes that no block has used.
    pub fn count_unused_bytes(&self) -> u64 {
        self.received_end.saturating_sub(self.get_unused_start())
    }

    /// Returns true if a complete batch is held that no block has used.
    pub fn has_unused_batch(&self, max_batch_bytes: usize) -> bool {
        self.get_verified_end() > self.get_unused_start()
            || self.is_verifying
            || self.measure_unverified(1, max_batch_bytes) > 0
    }

    /// Stores what continues the lane, unless it would hold more than `max_bytes`. Returns the number of new bytes.
    pub fn receive_data(&mut self, data: &LaneData, max_bytes: u64) -> usize {
        let end = data.start + data.bytes.len() as u64;
        if !(data.start..end).contains(&self.received_end) || end - self.start > max_bytes {
            return 0;
        }
        let new_bytes = &data.bytes[(self.received_end - data.start) as usize..];
        self.unverified.extend_from_slice(new_bytes);
        self.received_end = end;
        new_bytes.len()
    }

    fn drop_first_record(&mut self) {
        let record = self.records.pop_front().expect("the caller has checked that a record is held");
        (self.start, self.start_hash) = (record.end, record.hash);
        self.resolved_end = self.resolved_end.max(self.start);
        self.ordered_end = self.ordered_end.max(self.start);
    }

    /// Returns the size of the next complete batches, about `target_bytes`, unless a job has the previous ones.
    /// A length above `max_batch_bytes` counts as complete, so that the job rejects it.
    pub fn measure_unverified(&self, target_bytes: usize, max_batch_bytes: usize) -> usize {
        let mut offset = 0;
        while !self.is_verifying
            && offset < target_bytes
            && let Some((length, rest)) = self.unverified[offset..].split_first_chunk()
        {
            match u32::from_le_bytes(*length) as usize {
                length if length > max_batch_bytes => offset += LENGTH_PREFIX_BYTES,
                length if length <= rest.len() => offset += LENGTH_PREFIX_BYTES + length,
                _ => break,
            }
        }
        offset
    }

    pub fn take_unverified(&mut self, target_bytes: usize, max_batch_bytes: usize) -> Option<Vec<u8>> {
        let offset = self.measure_unverified(target_bytes, max_batch_bytes);
        (offset > 0).then(|| {
            self.is_verifying = true;
            let rest = self.unverified.split_off(offset);
            std::mem::replace(&mut self.unverified, rest)
        })
    }

    /// Ends a job. If it has rejected a batch, nothing after that one stays, and the result is the bytes dropped.
    pub fn finish_verification(&mut self, batches: Vec<(SignedBatch, Hash)>, now_us: u64) -> u64 {
        self.is_verifying = false;
        batches.into_iter().for_each(|(batch, hash)| self.push_record(batch, hash, now_us));
        let verified_end = self.get_verified_end();
        if verified_end + self.unverified.len() as u64 == self.received_end {
            return 0;
        }
        self.unverified = Vec::new();
        std::mem::replace(&mut self.received_end, verified_end) - verified_end
    }

    fn push_record(&mut self, batch: SignedBatch, hash: Hash, verified_us: u64) {
        let end = self.get_verified_end() + (LENGTH_PREFIX_BYTES + batch.get_encoded_length()) as u64;
        self.records.push_back(Record { batch, end, hash, verified_us });
    }

    /// Appends a verified batch to the node's own lane.
    pub fn append_batch(&mut self, batch: SignedBatch, now_us: u64) {
        let hash = extend_hash(&self.get_verified_hash(), &batch.compute_signing_digest(), &batch);
        self.push_record(batch, hash, now_us);
        self.received_end = self.get_verified_end();
        self.used_end = self.received_end;
    }

    pub fn rewind_ordered_end(&mut self) {
        self.ordered_end = self.resolved_end;
    }

    /// Counts held positions that a block has named. A leader cannot make this pass over a batch.
    pub fn record_ordered(&mut self, start: u64, end: u64) {
        if start <= self.ordered_end && end <= self.get_verified_end() {
            self.ordered_end = self.ordered_end.max(end);
        }
    }

    /// `end` may be a lie, so it counts only up to `max_bytes` beyond what has arrived.
    pub fn record_used(&mut self, end: u64, max_bytes: u64) {
        self.used_end = self.used_end.max(end.min(self.received_end + max_bytes));
    }

    /// Runs after blocks that this node has skipped. No later block needs the bytes before `kept_start`.
    pub fn record_skip(&mut self, kept_start: u64) {
        (self.skipped_end, self.used_end) = (self.received_end, self.used_end.max(kept_start));
        self.raise_resolved_end(0);
    }

    /// Counts held positions that a committed block has named.
    pub fn record_committed(&mut self, start: u64, end: u64) {
        if end <= self.get_verified_end() {
            if end > self.committed.end {
                self.committed = if start <= self.committed.end { self.committed.start } else { start }..end;
            }
            self.raise_resolved_end(if start <= self.resolved_end { end } else { 0 });
        }
    }

    /// Takes the word of the owner, or of more than f voters, that the lane is committed up to `position`.
    pub fn raise_resolved_end(&mut self, position: u64) {
        self.resolved_end = self.resolved_end.max(position.min(self.get_verified_end()));
        if self.committed.start <= self.resolved_end {
            self.resolved_end = self.resolved_end.max(self.committed.end);
        }
        self.ordered_end = self.ordered_end.max(self.resolved_end);
        while self.records.front().is_some_and(|record| record.end <= self.resolved_end.min(self.used_end)) {
            self.drop_first_record();
        }
    }
}
