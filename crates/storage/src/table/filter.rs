//! A run's filter, which rules out all but 1 in 60,000 absent keys with 22 bits for each record.
//!
//! Each bucket has a bitmap of its occupied slots, which rules out 78% in one cache line. For the
//! rest, the slot's rank leads to the few records that can hold the key, and each has a fingerprint.

use std::ops::Range;

use super::keys::Key;

pub const RECORDS_PER_BUCKET: u64 = 32;
const SLOT_BITS: u32 = 7;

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
}

/// Takes other bits of the key than its address.
pub fn get_fingerprint(key: Key) -> u16 {
    key as u16
}

#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct Bucket {
    /// One bit for each slot that has a record.
    pub occupancy: [u64; 2],
    pub first_record: u32,
    pub record_count: u32,
}

impl Bucket {
    pub fn insert(&mut self, address: Address) {
        self.occupancy[address.slot / 64] |= 1 << (address.slot % 64);
        self.record_count += 1;
    }

    #[inline]
    pub fn is_occupied(&self, address: Address) -> bool {
        self.occupancy[address.slot / 64] >> (address.slot % 64) & 1 == 1
    }

    /// Returns the records that can be in an occupied slot: each other occupied slot has at least one.
    pub fn get_candidates(&self, address: Address) -> Range<usize> {
        let occupancy = u128::from(self.occupancy[1]) << 64 | u128::from(self.occupancy[0]);
        let lower_count = (occupancy & ((1 << address.slot) - 1)).count_ones();
        let higher_count = (occupancy >> address.slot).count_ones() - 1;
        (self.first_record + lower_count) as usize
            ..(self.first_record + self.record_count - higher_count) as usize
    }
}

pub struct Filter {
    pub buckets: Vec<Bucket>,
    /// One for each record.
    pub fingerprints: Vec<u16>,
}

impl Filter {
    pub fn compute_byte_count(bucket_count: u64, record_count: u64) -> u64 {
        bucket_count * size_of::<Bucket>() as u64 + record_count * size_of::<u16>() as u64
    }
}
