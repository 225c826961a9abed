//! A Bloom filter that reads one word for each lookup.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The filter passes 1 in 200 absent hashes at its capacity, and more beyond it. One thread at a time may insert
/// while others look up earlier hashes.
#[derive(Debug)]
pub struct BloomFilter(Box<[AtomicU64]>);

const HASHES_PER_WORD: usize = 4;

impl BloomFilter {
    pub fn new(capacity: usize) -> Self {
        Self((0..=capacity / HASHES_PER_WORD).map(|_| AtomicU64::new(0)).collect())
    }

    /// Returns the index of the word, which ascends with `hash`, and the four bits in it.
    #[inline]
    pub fn compute_address(hash: u64, word_count: usize) -> (usize, u64) {
        let index = (u128::from(hash) * word_count as u128) >> 64;
        (index as usize, [12, 18, 24, 30].iter().fold(0, |bits, shift| bits | 1 << (hash >> shift & 63)))
    }

    #[inline]
    fn locate_bits(&self, hash: u64) -> (&AtomicU64, u64) {
        let (index, bits) = Self::compute_address(hash, self.0.len());
        (&self.0[index], bits)
    }

    #[inline]
    pub fn insert(&self, hash: u64) {
        let (word, bits) = self.locate_bits(hash);
        word.store(word.load(Relaxed) | bits, Relaxed);
    }

    #[inline]
    pub fn may_contain(&self, hash: u64) -> bool {
        let (word, bits) = self.locate_bits(hash);
        word.load(Relaxed) & bits == bits
    }
}

impl Default for BloomFilter {
    fn default() -> Self {
        Self::new(0)
    }
}

impl Clone for BloomFilter {
    fn clone(&self) -> Self {
        Self(self.0.iter().map(|word| word.load(Relaxed).into()).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filter_passes_every_inserted_hash_and_few_others() {
        let hash = |number: u32| {
            u64::from_le_bytes(*crate::Hash::digest_value("", &number).0.first_chunk().unwrap())
        };
        for (capacity, expected) in [(0, 20_000..20_001), (10_000, 60..160)] {
            let filter = BloomFilter::new(capacity);
            (0..10_000).for_each(|number| filter.insert(hash(number)));
            assert!((0..10_000).all(|number| filter.may_contain(hash(number))));
            let pass_count = (10_000..30_000).filter(|number| filter.may_contain(hash(*number))).count();
            assert!(expected.contains(&pass_count), "{pass_count} absent hashes pass");
        }
    }
}
