//! An immutable file of records, sorted by key.
//!
//! The keys are uniform, so a key's top bits select its bucket and no search is needed. The file has
//! the buckets' descriptors, the records' fingerprints, and the records. The first two are its filter.

use std::{ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    Key,
    filter::{Address, BUCKET_BYTES, Bucket, Filter, Fingerprint, RECORDS_PER_BUCKET, get_fingerprint},
    summary::Summary,
};
use crate::{
    checksum::{CHECKSUM_BYTES, get_array, seal_block, verify_block},
    error::{Error, Location, Result},
    file_system::{Directory, File, Mode, format_numbered_name},
};

pub const RUN_PREFIX: &str = "run";
const DESCRIPTOR_BYTES: usize = BUCKET_BYTES + CHECKSUM_BYTES;
/// The number of buckets in one sequential read or write.
const STEP_BUCKETS: usize = 512;
/// The number of fingerprints under one checksum.
const BLOCK_FINGERPRINTS: u64 = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    Batch,
    Uetr,
}

impl Kind {
    pub const ALL: [Self; 2] = [Self::Batch, Self::Uetr];

    /// A record starts with its key and its end day. A batch's continues with its content key and position.
    pub const fn get_record_bytes(self) -> usize {
        match self {
            Self::Batch => 16 + 4 + 16 + 8,
            Self::Uetr => 16 + 4,
        }
    }
}

#[inline]
pub fn get_key(record: &[u8]) -> Key {
    Key::from_le_bytes(get_array(record, 0))
}

#[inline]
pub fn get_end_day(record: &[u8]) -> u32 {
    u32::from_le_bytes(get_array(record, 16))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RunInfo {
    pub id: u64,
    pub kind: Kind,
    pub record_count: u64,
    /// The number of records that the filter has room for. A merge knows only this bound in advance.
    capacity: u64,
    /// The first day on which no record is live.
    pub end_day: u32,
}

impl RunInfo {
    pub fn format_name(&self) -> String {
        format_numbered_name(RUN_PREFIX, self.id)
    }

    fn get_bucket_count(&self) -> u64 {
        self.capacity.div_ceil(RECORDS_PER_BUCKET).max(1)
    }

    #[inline]
    pub fn get_address(&self, key: Key) -> Address {
        Address::new(key, self.get_bucket_count())
    }

    /// Makes a block invalid in any other run and at any other offset.
    fn get_checksum_address(&self, offset: u64) -> u64 {
        self.id.wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ offset
    }

    /// `index` is the first of a block, or `capacity`.
    fn get_fingerprint_offset(&self, index: u64) -> u64 {
        self.get_bucket_count() * DESCRIPTOR_BYTES as u64
            + 2 * index
            + index.div_ceil(BLOCK_FINGERPRINTS) * CHECKSUM_BYTES as u64
    }

    /// A checksum follows the records of each bucket.
    fn get_record_offset(&self, bucket: u64, record_index: u64) -> u64 {
        self.get_fingerprint_offset(self.capacity)
            + record_index * self.kind.get_record_bytes() as u64
            + bucket * CHECKSUM_BYTES as u64
    }

    /// Returns the offsets of a bucket's records and their checksum.
    pub fn get_extent(&self, index: usize, bucket: &Bucket) -> Range<u64> {
        let (index, first) = (index as u64, u64::from(bucket.first_record));
        self.get_record_offset(index, first)
            ..self.get_record_offset(index + 1, first + u64::from(bucket.record_count))
    }

    pub fn get_file_length(&self) -> u64 {
        self.get_record_offset(self.get_bucket_count(), self.record_count)
    }

    pub fn get_filter_bytes(&self) -> u64 {
        Filter::compute_byte_count(self.get_bucket_count(), self.record_count)
    }
}

pub struct Run {
    pub info: RunInfo,
    /// The filter that the run shares with others.
    pub summary: Option<Arc<Summary>>,
    file: File,
}

impl Run {
    pub fn open(directory: &Directory, info: RunInfo) -> Result<Self> {
        let name = info.format_name();
        let file = directory.try_open(&name, Mode::Read)?.ok_or_else(|| {
            Error::Damaged(Location::Table, format!("{name} is missing from {}", directory.path.display()))
        })?;
        let run = Self { info, summary: None, file };
        if run.file.get_length()? != info.get_file_length() {
            return Err(run.build_damage("a wrong length"));
        }
        Ok(run)
    }

    fn build_damage(&self, defect: &str) -> Error {
        Error::Damaged(Location::Table, format!("{} has {defect}", self.file.path.display()))
    }

    fn read(&self, extent: &Range<u64>) -> Result<Vec<u8>> {
        let mut bytes = vec![0; (extent.end - extent.start) as usize];
        if self.file.try_read(extent.start, &mut bytes)? {
            Ok(bytes)
        } else {
            Err(self.build_damage("a wrong length"))
        }
    }

    fn verify<'a>(&self, offset: u64, block: &'a [u8]) -> Result<&'a [u8]> {
        verify_block(self.info.get_checksum_address(offset), block)
            .ok_or_else(|| self.build_damage(&format!("a wrong checksum in the block at offset {offset}")))
    }

    pub fn has_summary_of(&self, other: &Self) -> bool {
        self.summary.as_ref().zip(other.summary.as_ref()).is_some_and(|(own, other)| Arc::ptr_eq(own, other))
    }

    /// Returns the ranges of buckets for reading the run in order.
    pub fn split_buckets(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let count = self.info.get_bucket_count() as usize;
        (0..count).step_by(STEP_BUCKETS).map(move |start| start..count.min(start + STEP_BUCKETS))
    }

    fn get_descriptor_extent(buckets: Range<usize>) -> Range<u64> {
        (buckets.start * DESCRIPTOR_BYTES) as u64..(buckets.end * DESCRIPTOR_BYTES) as u64
    }

    pub fn read_descriptors(&self, buckets: Range<usize>) -> Result<Vec<Bucket>> {
        let extent = Self::get_descriptor_extent(buckets);
        let decode_descriptor =
            |(offset, block)| Ok(Bucket::decode(&get_array(self.verify(offset, block)?, 0)));
        let bytes = self.read(&extent)?;
        extent
            .step_by(DESCRIPTOR_BYTES)
            .zip(bytes.chunks_exact(DESCRIPTOR_BYTES))
            .map(decode_descriptor)
            .collect()
    }

    /// Passes the fingerprints to `visit` in parts, with the padding up to the capacity.
    pub fn scan_fingerprints(&self, mut visit: impl FnMut(&[Fingerprint])) -> Result<()> {
        for start in (0..self.info.capacity).step_by(BLOCK_FINGERPRINTS as usize) {
            let end = self.info.capacity.min(start + BLOCK_FINGERPRINTS);
            let extent = self.info.get_fingerprint_offset(start)..self.info.get_fingerprint_offset(end);
            visit(self.verify(extent.start, &self.read(&extent)?)?.as_chunks().0);
        }
        Ok(())
    }

    pub fn load_filter(&self) -> Result<Filter> {
        let mut filter =
            Filter::allocate(self.info.get_bucket_count(), self.info.record_count).map_err(|error| {
                Error::Failed(format!("cannot allocate the filter of {}: {error}", self.file.path.display()))
            })?;
        let (buckets, mut fingerprints) = filter.get_parts_mut();
        for range in self.split_buckets() {
            let descriptors = self.read_descriptors(range.clone())?;
            std::iter::zip(&mut buckets[range], descriptors)
                .for_each(|(encoded, bucket)| *encoded = bucket.encode());
        }
        self.scan_fingerprints(|part| {
            let count = part.len().min(fingerprints.len());
            fingerprints
                .split_off_mut(..count)
                .expect("count is within the slice")
                .copy_from_slice(&part[..count]);
        })?;
        Ok(filter)
    }

    /// Returns the records of a non-empty range of buckets, one after another.
    pub fn read_records(&self, buckets: Range<usize>) -> Result<Vec<u8>> {
        let descriptors = buckets.clone().zip(self.read_descriptors(buckets)?);
        let extents: Vec<_> =
            descriptors.map(|(index, bucket)| self.info.get_extent(index, &bucket)).collect();
        let start = extents[0].start;
        let (mut bytes, mut length) = (self.read(&(start..extents[extents.len() - 1].end))?, 0);
        for extent in extents {
            let offset = (extent.start - start) as usize;
            let byte_count = self.verify(extent.start, &bytes[offset..(extent.end - start) as usize])?.len();
            bytes.copy_within(offset..offset + byte_count, length);
            length += byte_count;
        }
        bytes.truncate(length);
        Ok(bytes)
    }

    /// Starts to read `extent` from the device, and does not wait for it.
    pub fn prefetch(&self, extent: &Range<u64>) {
        self.file.prefetch(extent.start, extent.end - extent.start);
    }

    pub fn prefetch_descriptor(&self, bucket: usize) {
        self.prefetch(&Self::get_descriptor_extent(bucket..bucket + 1));
    }

    /// Returns the record of `key` in the bucket at `extent`.
    pub fn find_record(&self, extent: &Range<u64>, key: Key) -> Result<Option<Vec<u8>>> {
        let block = self.read(extent)?;
        let mut records = self.verify(extent.start, &block)?.chunks_exact(self.info.kind.get_record_bytes());
        Ok(records.find(|record| get_key(record) == key).map(<[u8]>::to_vec))
    }
}

/// The next bytes of one part of a run's file.
struct Section {
    offset: u64,
    bytes: Vec<u8>,
    /// The length of the blocks in `bytes` that have their checksum.
    sealed_length: usize,
}

impl Section {
    fn new(offset: u64) -> Self {
        Self { offset, bytes: Vec::new(), sealed_length: 0 }
    }

    fn seal_block(&mut self, info: &RunInfo) {
        self.bytes.extend([0; CHECKSUM_BYTES]);
        let address = info.get_checksum_address(self.offset + self.sealed_length as u64);
        seal_block(address, &mut self.bytes[self.sealed_length..]);
        self.sealed_length = self.bytes.len();
    }

    /// Writes the blocks, all of which must be sealed.
    fn write_blocks(&mut self, file: &File) -> Result<()> {
        file.write_through(self.offset, &self.bytes)?;
        (self.offset, self.sealed_length) = (self.offset + self.bytes.len() as u64, 0);
        self.bytes.clear();
        Ok(())
    }
}

/// Writes a run from records in ascending order of key.
pub struct RunBuilder {
    run: Run,
    bucket_index: usize,
    bucket: Bucket,
    fingerprint_count: u64,
    descriptors: Section,
    fingerprints: Section,
    records: Section,
}

impl RunBuilder {
    /// `capacity` bounds the number of records, and must be below 2^32.
    pub fn new(directory: &Directory, id: u64, kind: Kind, capacity: u64) -> Result<Self> {
        let info = RunInfo { id, kind, record_count: 0, capacity, end_day: 0 };
        Ok(Self {
            run: Run { info, summary: None, file: directory.create_file(&info.format_name())? },
            bucket_index: 0,
            bucket: Bucket::default(),
            fingerprint_count: 0,
            descriptors: Section::new(0),
            fingerprints: Section::new(info.get_fingerprint_offset(0)),
            records: Section::new(info.get_record_offset(0, 0)),
        })
    }

    // Inlined, it copies a record of constant length.
    #[inline(always)]
    pub fn push(&mut self, record: &[u8]) -> Result<()> {
        let key = get_key(record);
        let address = self.run.info.get_address(key);
        while self.bucket_index < address.bucket {
            self.finish_bucket()?;
        }
        self.bucket.insert(address);
        self.records.bytes.extend_from_slice(record);
        self.run.info.record_count += 1;
        self.run.info.end_day = self.run.info.end_day.max(get_end_day(record));
        self.push_fingerprint(get_fingerprint(key))
    }

    #[inline]
    fn push_fingerprint(&mut self, fingerprint: Fingerprint) -> Result<()> {
        self.fingerprints.bytes.extend(fingerprint);
        self.fingerprint_count += 1;
        if self.fingerprint_count.is_multiple_of(BLOCK_FINGERPRINTS)
            || self.fingerprint_count == self.run.info.capacity
        {
            self.fingerprints.seal_block(&self.run.info);
            self.fingerprints.write_blocks(&self.run.file)?;
        }
        Ok(())
    }

    fn finish_bucket(&mut self) -> Result<()> {
        let Run { info, file, .. } = &self.run;
        let next = Bucket { first_record: info.record_count as u32, ..Bucket::default() };
        self.descriptors.bytes.extend(std::mem::replace(&mut self.bucket, next).encode());
        self.bucket_index += 1;
        for section in [&mut self.descriptors, &mut self.records] {
            section.seal_block(info);
            if self.bucket_index.is_multiple_of(STEP_BUCKETS)
                || self.bucket_index as u64 == info.get_bucket_count()
            {
                section.write_blocks(file)?;
            }
        }
        Ok(())
    }

    /// Syncs the file, but not its directory.
    pub fn finish(mut self) -> Result<Run> {
        while (self.bucket_index as u64) < self.run.info.get_bucket_count() {
            self.finish_bucket()?;
        }
        while self.fingerprint_count < self.run.info.capacity {
            self.push_fingerprint([0; 2])?;
        }
        self.run.file.sync()?;
        Ok(self.run)
    }
}
