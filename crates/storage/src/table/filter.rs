//! A run's filter, which rules out all but 1 in 60,000 absent keys with 22 bits for each record.
//!
//! Each bucket has a bitmap of its occupied slots, which rules out 78% in one cache line. For the
//! rest, the slot's rank leads to the few records that can hold the key, and each has a fingerprint.

use std::{io, ops::Range};

use memmap2::{Advice, MmapMut};

use super::Key;
use crate::checksum::get_array;

pub const RECORDS_PER_BUCKET: u64 = 32;
const SLOT_BITS: u32 = 7;
pub const BUCKET_BYTES: usize = 16 + 4 + 4;

pub type EncodedBucket = [u8; BUCKET_BYTES];
pub type Fingerprint = [u8; 2];

/// Where a key belongs in a run. The order of addresses is that of their keys.
#[derive(Clone, Copy)]
pub struct Address {
    pub bucket: usize,
    slot: usize,
}

impl Address {
    #[inline]
    pub fn new(key: Key, bucket_count: u64) -> Self {
        let index = (((key >> 64) * u128::from(bucket_count << SLOT_BITS)) >> 64) as usize;
        Self { bucket: index >> SLOT_BITS, slot: index % (1 << SLOT_BITS) }
    }

    /// As [`Bucket::is_occupied`], and reads only one byte.
    #[inline]
    pub fn is_occupied_in(self, bucket: &EncodedBucket) -> bool {
        bucket[self.slot / 8] >> (self.slot % 8) & 1 == 1
    }
}

/// Takes other bits of the key than its address.
#[inline]
pub fn get_fingerprint(key: Key) -> Fingerprint {
    (key as u16).to_le_bytes()
}

#[derive(Clone, Copy, Default)]
pub struct Bucket {
    /// One bit for each slot that has a record.
    pub occupancy: u128,
    pub first_record: u32,
    pub record_count: u32,
}

impl Bucket {
    #[inline]
    pub fn decode(bytes: &EncodedBucket) -> Self {
        let [first_record, record_count] =
            [16, 20].map(|offset| u32::from_le_bytes(get_array(bytes, offset)));
        Self { occupancy: u128::from_le_bytes(get_array(bytes, 0)), first_record, record_count }
    }

    pub fn encode(&self) -> EncodedBucket {
        let mut bytes = [0; BUCKET_BYTES];
        bytes[..16].copy_from_slice(&self.occupancy.to_le_bytes());
        bytes[16..]
            .copy_from_slice([self.first_record, self.record_count].map(u32::to_le_bytes).as_flattened());
        bytes
    }

    pub fn insert(&mut self, address: Address) {
        self.occupancy |= 1 << address.slot;
        self.record_count += 1;
    }

    #[inline]
    pub fn is_occupied(&self, address: Address) -> bool {
        self.occupancy >> address.slot & 1 == 1
    }

    /// Returns the records that can be in an occupied slot: each other occupied slot has at least one.
    #[inline]
    pub fn get_candidates(&self, address: Address) -> Range<usize> {
        let occupancy = self.occupancy;
        let lower_count = (occupancy & ((1 << address.slot) - 1)).count_ones();
        let higher_count = (occupancy >> address.slot).count_ones() - 1;
        (self.first_record + lower_count) as usize
            ..(self.first_record + self.record_count - higher_count) as usize
    }
}

/// Returns zeroed memory. Without huge pages nearly every probe would miss the TLB too.
pub fn allocate_huge_pages(byte_count: u64) -> io::Result<MmapMut> {
    let memory = MmapMut::map_anon(byte_count as usize)?;
    let _ = memory.advise(Advice::HugePage);
    Ok(memory)
}

/// The encoded buckets, and then a fingerprint for each record.
pub struct Filter {
    memory: MmapMut,
    bucket_count: usize,
}

impl Filter {
    pub fn compute_byte_count(bucket_count: u64, record_count: u64) -> u64 {
        bucket_count * BUCKET_BYTES as u64 + record_count * size_of::<Fingerprint>() as u64
    }

    pub fn allocate(bucket_count: u64, record_count: u64) -> io::Result<Self> {
        let memory = allocate_huge_pages(Self::compute_byte_count(bucket_count, record_count))?;
        Ok(Self { memory, bucket_count: bucket_count as usize })
    }

    #[inline]
    pub fn get_parts(&self) -> (&[EncodedBucket], &[Fingerprint]) {
        let (buckets, fingerprints) = self.memory.split_at(self.bucket_count * BUCKET_BYTES);
        (buckets.as_chunks().0, fingerprints.as_chunks().0)
    }

    pub fn get_parts_mut(&mut self) -> (&mut [EncodedBucket], &mut [Fingerprint]) {
        let (buckets, fingerprints) = self.memory.split_at_mut(self.bucket_count * BUCKET_BYTES);
        (buckets.as_chunks_mut().0, fingerprints.as_chunks_mut().0)
    }
}
