//! An immutable file of records, sorted by key.
//!
//! The keys are uniform, so a key's top bits select its bucket and no search is needed. The file
//! has one descriptor for each bucket, which includes a Bloom filter, and then the records.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{BatchKey, BatchRecord};

use crate::{
    checksum::{CHECKSUM_BYTES, compute_checksum, get_array, seal_block, verify_block},
    error::{Error, Location, Result},
    file_system::{Directory, File, Mode, format_numbered_name},
};

pub const RUN_PREFIX: &str = "run";
/// 16 filter bits for each record, which give about 0.1% false positives.
const RECORDS_PER_BUCKET: u64 = 32;
const FILTER_BYTES: usize = 64;
/// The filter, the first record's index, the record count, the records' checksum and its own.
const DESCRIPTOR_BYTES: usize = FILTER_BYTES + 4 + 4 + 4 + CHECKSUM_BYTES;
/// The key, the content key, the position and the end day.
const RECORD_BYTES: usize = 16 + 16 + 8 + 4;
/// The number of buckets in one sequential read or write.
const STEP_BUCKETS: u64 = 256;

/// A [`BatchKey`] under the table's secret permutation.
pub type Key = u128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RunInfo {
    pub id: u64,
    pub record_count: u64,
    pub bucket_count: u64,
    /// The first day on which no record is live.
    pub end_day: u32,
}

impl RunInfo {
    pub fn format_name(&self) -> String {
        format_numbered_name(RUN_PREFIX, self.id)
    }

    fn get_bucket(&self, key: Key) -> u64 {
        (((key >> 64) * u128::from(self.bucket_count)) >> 64) as u64
    }

    fn get_address(&self, bucket: u64) -> u64 {
        self.id << 32 | bucket
    }

    fn get_record_offset(&self, index: u64) -> u64 {
        self.bucket_count * DESCRIPTOR_BYTES as u64 + index * RECORD_BYTES as u64
    }

    pub fn get_file_length(&self) -> u64 {
        self.get_record_offset(self.record_count)
    }

    fn is_filter_resident(&self, max_filter_bytes: u64) -> bool {
        self.bucket_count * FILTER_BYTES as u64 <= max_filter_bytes
    }
}

/// A Bloom filter in one cache line. A key sets one bit in each word.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub struct Filter([u64; 8]);

impl Filter {
    pub fn from_key(key: Key) -> Self {
        Self(std::array::from_fn(|word| 1 << ((key as u64) >> (16 + 6 * word) & 63)))
    }

    fn contains(&self, other: &Self) -> bool {
        self.0.iter().zip(other.0).fold(0, |missing, (word, bits)| missing | (bits & !word)) == 0
    }
}

struct Descriptor {
    filter: Filter,
    records: Range<u64>,
    records_checksum: u32,
}

fn decode_record(bytes: &[u8]) -> (Key, BatchRecord) {
    let record = BatchRecord {
        content_key: BatchKey(get_array(bytes, 16)),
        position: u64::from_le_bytes(get_array(bytes, 32)),
        end_day: u32::from_le_bytes(get_array(bytes, 40)),
    };
    (Key::from_le_bytes(get_array(bytes, 0)), record)
}

pub struct Run {
    pub info: RunInfo,
    file: File,
    /// Empty if the filters are read from the file.
    filters: Vec<Filter>,
}

impl Run {
    /// Loads the filters if they take at most `max_filter_bytes`.
    pub fn open(directory: &Directory, info: RunInfo, max_filter_bytes: u64) -> Result<Self> {
        let name = info.format_name();
        let file = directory.try_open(&name, Mode::Read)?.ok_or_else(|| {
            Error::Damaged(Location::Table, format!("{name} is missing from {}", directory.path.display()))
        })?;
        let mut run = Self { info, file, filters: Vec::new() };
        if run.file.get_length()? != info.get_file_length() {
            return Err(run.build_damage("a wrong length"));
        }
        if info.is_filter_resident(max_filter_bytes) {
            run.filters.reserve_exact(info.bucket_count as usize);
            for buckets in run.split_buckets() {
                run.filters.extend(run.read_descriptors(buckets)?.iter().map(|descriptor| descriptor.filter));
            }
        }
        Ok(run)
    }

    fn build_damage(&self, defect: &str) -> Error {
        Error::Damaged(Location::Table, format!("{} has {defect}", self.file.path.display()))
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        if self.file.try_read(offset, buffer)? { Ok(()) } else { Err(self.build_damage("a wrong length")) }
    }

    /// Returns the ranges of buckets for reading the run in order.
    pub fn split_buckets(&self) -> impl Iterator<Item = Range<u64>> + use<> {
        let count = self.info.bucket_count;
        (0..count).step_by(STEP_BUCKETS as usize).map(move |start| start..count.min(start + STEP_BUCKETS))
    }

    fn decode_descriptor(&self, bucket: u64, block: &[u8]) -> Result<Descriptor> {
        let content = verify_block(self.info.get_address(bucket), block).ok_or_else(|| {
            self.build_damage(&format!("a wrong checksum in the descriptor of bucket {bucket}"))
        })?;
        let get_field = |index: usize| u32::from_le_bytes(get_array(content, FILTER_BYTES + 4 * index));
        let start = u64::from(get_field(0));
        Ok(Descriptor {
            filter: Filter(std::array::from_fn(|word| u64::from_le_bytes(get_array(content, 8 * word)))),
            records: start..start + u64::from(get_field(1)),
            records_checksum: get_field(2),
        })
    }

    fn read_descriptors(&self, buckets: Range<u64>) -> Result<Vec<Descriptor>> {
        let mut bytes = vec![0; (buckets.end - buckets.start) as usize * DESCRIPTOR_BYTES];
        self.read(buckets.start * DESCRIPTOR_BYTES as u64, &mut bytes)?;
        let blocks = buckets.zip(bytes.chunks_exact(DESCRIPTOR_BYTES));
        blocks.map(|(bucket, block)| self.decode_descriptor(bucket, block)).collect()
    }

    /// Reads the records of a non-empty sequence of adjacent buckets.
    fn read_records(&self, descriptors: &[Descriptor]) -> Result<Vec<(Key, BatchRecord)>> {
        let (start, end) = (descriptors[0].records.start, descriptors[descriptors.len() - 1].records.end);
        let get_offset = |index: u64| (index - start) as usize * RECORD_BYTES;
        let mut bytes = vec![0; get_offset(end)];
        self.read(self.info.get_record_offset(start), &mut bytes)?;
        for Descriptor { records, records_checksum, .. } in descriptors {
            if compute_checksum(0, &bytes[get_offset(records.start)..get_offset(records.end)])
                != *records_checksum
            {
                return Err(self.build_damage(&format!("a wrong checksum in records {records:?}")));
            }
        }
        Ok(bytes.chunks_exact(RECORD_BYTES).map(decode_record).collect())
    }

    pub fn read_buckets(&self, buckets: Range<u64>) -> Result<Vec<(Key, BatchRecord)>> {
        self.read_records(&self.read_descriptors(buckets)?)
    }

    /// Returns false if the filter in memory rules `key` out. `bits` is `Filter::from_key(key)`.
    #[inline]
    pub fn may_contain(&self, key: Key, bits: &Filter) -> bool {
        self.filters.get(self.info.get_bucket(key) as usize).is_none_or(|filter| filter.contains(bits))
    }

    pub fn find(&self, key: Key, bits: &Filter) -> Result<Option<BatchRecord>> {
        let (bucket, mut block) = (self.info.get_bucket(key), [0; DESCRIPTOR_BYTES]);
        self.read(bucket * DESCRIPTOR_BYTES as u64, &mut block)?;
        let descriptor = self.decode_descriptor(bucket, &block)?;
        if !descriptor.filter.contains(bits) {
            return Ok(None);
        }
        Ok(self.read_records(&[descriptor])?.into_iter().find(|pair| pair.0 == key).map(|pair| pair.1))
    }
}

/// Writes a run from records in ascending order of key.
pub struct RunBuilder {
    run: Run,
    has_resident_filters: bool,
    bucket: u64,
    bucket_start: u64,
    filter: Filter,
    /// The bytes that are not written yet.
    descriptors: Vec<u8>,
    records: Vec<u8>,
}

impl RunBuilder {
    /// `max_record_count` must be below 2^32.
    pub fn new(directory: &Directory, id: u64, max_record_count: u64, max_filter_bytes: u64) -> Result<Self> {
        let bucket_count = max_record_count.div_ceil(RECORDS_PER_BUCKET).max(1);
        let info = RunInfo { id, record_count: 0, bucket_count, end_day: 0 };
        let has_resident_filters = info.is_filter_resident(max_filter_bytes);
        let filters = Vec::with_capacity(if has_resident_filters { bucket_count as usize } else { 0 });
        Ok(Self {
            run: Run { info, file: directory.create_file(&info.format_name())?, filters },
            has_resident_filters,
            bucket: 0,
            bucket_start: 0,
            filter: Filter::default(),
            descriptors: Vec::new(),
            records: Vec::new(),
        })
    }

    pub fn push(&mut self, key: Key, record: &BatchRecord) -> Result<()> {
        while self.bucket < self.run.info.get_bucket(key) {
            self.finish_bucket()?;
        }
        self.filter.0.iter_mut().zip(Filter::from_key(key).0).for_each(|(word, bits)| *word |= bits);
        self.records.extend_from_slice(&key.to_le_bytes());
        self.records.extend_from_slice(&record.content_key.0);
        self.records.extend_from_slice(&record.position.to_le_bytes());
        self.records.extend_from_slice(&record.end_day.to_le_bytes());
        self.run.info.record_count += 1;
        self.run.info.end_day = self.run.info.end_day.max(record.end_day);
        Ok(())
    }

    fn finish_bucket(&mut self) -> Result<()> {
        let (info, filter) = (self.run.info, std::mem::take(&mut self.filter));
        let count = info.record_count - self.bucket_start;
        let checksum =
            compute_checksum(0, &self.records[self.records.len() - count as usize * RECORD_BYTES..]);
        let start = self.descriptors.len();
        self.descriptors.extend(filter.0.map(u64::to_le_bytes).as_flattened());
        let fields = [self.bucket_start as u32, count as u32, checksum, 0];
        self.descriptors.extend(fields.map(u32::to_le_bytes).as_flattened());
        seal_block(info.get_address(self.bucket), &mut self.descriptors[start..]);
        if self.has_resident_filters {
            self.run.filters.push(filter);
        }
        (self.bucket, self.bucket_start) = (self.bucket + 1, info.record_count);
        if self.bucket.is_multiple_of(STEP_BUCKETS) || self.bucket == info.bucket_count {
            let descriptor_offset = self.bucket * DESCRIPTOR_BYTES as u64 - self.descriptors.len() as u64;
            self.run.file.write_through(descriptor_offset, &self.descriptors)?;
            self.run.file.write_through(info.get_file_length() - self.records.len() as u64, &self.records)?;
            self.descriptors.clear();
            self.records.clear();
        }
        Ok(())
    }

    /// Syncs the file, but not its directory.
    pub fn finish(mut self) -> Result<Run> {
        while self.bucket < self.run.info.bucket_count {
            self.finish_bucket()?;
        }
        self.run.file.sync()?;
        Ok(self.run)
    }
}
