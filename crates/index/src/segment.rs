//! An immutable file of sorted records: a static B-tree with a checksum for each block.
//! docs/history.md has the format.

use std::{
    fs::{File, Metadata},
    io::{self, BufWriter, Write},
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::SystemTime,
};

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use meridel_types::{BankId, Hash, decode, encode};

use crate::{
    chain::Boundary,
    error::{IndexError, Result, convert_io_error},
    paging::Sampler,
    records::{IndexState, MAX_KEY_BYTES, Record},
    temporary_files::create_temporary_file,
};

const TARGET_BLOCK_BYTES: usize = 4096;
const MAX_BLOCK_BYTES: usize = 1 << 20;
/// The length of the body, and the checksum.
const BLOCK_HEADER_BYTES: usize = 8;
const WRITE_BUFFER_BYTES: usize = 256 << 10;
/// A smaller segment that a power loss damages is read from the nodes again in milliseconds.
const MIN_SYNCED_BYTES: u64 = 1 << 20;
/// A writer syncs this often, so that no sync of the gateway's journal waits for the dirty pages of a large merge.
const SYNC_INTERVAL_BYTES: u64 = 4 << 20;

/// The chain and the bank.
pub(crate) type Owner = (Hash, BankId);

#[derive(BorshSerialize, BorshDeserialize)]
struct Footer {
    root_offset: u64,
    start_root: Hash,
    state: IndexState,
}

pub(crate) fn format_segment_name(positions: &Range<u64>) -> String {
    format!("{:015}-{:015}.segment", positions.start, positions.end)
}

pub(crate) fn parse_segment_name(name: &str) -> Option<Range<u64>> {
    let (start, end) = name.strip_suffix(".segment")?.split_once('-')?;
    Some(start.parse().ok()?..end.parse().ok()?)
        .filter(|positions| !positions.is_empty() && format_segment_name(positions) == name)
}

/// Makes a block invalid in any other segment, and at any other offset.
#[derive(Clone, Copy)]
struct ChecksumSeed(u32);

impl ChecksumSeed {
    fn new(owner: Owner, positions: &Range<u64>) -> Self {
        Self(crc32fast::hash(&encode(&(owner, positions.start, positions.end))))
    }

    fn compute_checksum(self, offset: u64, body: &[u8]) -> u32 {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.0);
        hasher.update(&offset.to_le_bytes());
        hasher.update(body);
        hasher.finalize()
    }
}

#[derive(Default)]
struct OpenBlock {
    body: Vec<u8>,
    first_key: Vec<u8>,
    previous: Record,
}

struct TreeWriter<'a> {
    output: BufWriter<&'a File>,
    seed: ChecksumSeed,
    offset: u64,
    /// By height. The leaves are at 0.
    open_blocks: Vec<OpenBlock>,
}

impl TreeWriter<'_> {
    fn write_block(&mut self, body: &[u8]) -> io::Result<u64> {
        let offset = self.offset;
        self.output.write_all(&encode(&(body.len() as u32, self.seed.compute_checksum(offset, body))))?;
        self.output.write_all(body)?;
        self.offset += (BLOCK_HEADER_BYTES + body.len()) as u64;
        if self.offset / SYNC_INTERVAL_BYTES > offset / SYNC_INTERVAL_BYTES {
            self.output.flush()?;
            self.output.get_ref().sync_data()?;
        }
        Ok(offset)
    }

    fn add_record(&mut self, height: usize, record: Record) -> io::Result<()> {
        if height == self.open_blocks.len() {
            self.open_blocks.push(OpenBlock::default());
        }
        if self.open_blocks[height].body.len() >= TARGET_BLOCK_BYTES {
            self.close_block(height)?;
        }
        let block = &mut self.open_blocks[height];
        if block.body.is_empty() {
            block.body.push(height as u8);
            let key_length = if height == 0 { MAX_KEY_BYTES } else { record.len() - size_of::<u64>() };
            block.first_key = record.iter().take(key_length).copied().collect();
        }
        let pairs = std::iter::zip(&block.previous, &record).take(MAX_KEY_BYTES);
        let shared_length = pairs.take_while(|(previous, byte)| previous == byte).count();
        let suffix_length = u16::try_from(record.len() - shared_length).map_err(io::Error::other)?;
        block.body.push(shared_length as u8);
        block.body.extend(suffix_length.to_le_bytes());
        block.body.extend(&record[shared_length..]);
        block.previous = record;
        Ok(())
    }

    fn close_block(&mut self, height: usize) -> io::Result<()> {
        let OpenBlock { body, first_key, .. } = std::mem::take(&mut self.open_blocks[height]);
        let offset = self.write_block(&body)?;
        self.add_record(height + 1, [&first_key[..], &offset.to_le_bytes()].concat())
    }

    fn finish(mut self, start_root: Hash, state: &IndexState) -> io::Result<u64> {
        let mut height = 0;
        while height + 1 < self.open_blocks.len() {
            self.close_block(height)?;
            height += 1;
        }
        let root = self.open_blocks.pop().map_or(vec![0], |block| block.body);
        let footer = Footer { root_offset: self.write_block(&root)?, start_root, state: state.clone() };
        let footer_offset = self.write_block(&encode(&footer))?;
        self.output.write_all(&footer_offset.to_le_bytes())?;
        self.output.flush().map(|()| self.offset)
    }
}

/// Writes the sorted `records` of the positions from `start` to the size of `state`.
pub(crate) fn write_segment(
    directory: &Path,
    owner: Owner,
    (start, start_root): Boundary,
    state: &IndexState,
    records: impl Iterator<Item = Result<Record>>,
) -> Result<()> {
    let (positions, convert_error) = (start..state.get_size(), convert_io_error(directory));
    meridel_keystore::create_state_directory(directory)
        .map_err(|error| convert_error(io::Error::other(error)))?;
    let file = create_temporary_file(directory).map_err(&convert_error)?;
    let mut writer = TreeWriter {
        output: BufWriter::with_capacity(WRITE_BUFFER_BYTES, file.as_file()),
        seed: ChecksumSeed::new(owner, &positions),
        offset: 0,
        open_blocks: Vec::new(),
    };
    let mut sampler = Sampler::default();
    for record in records.filter_ok(|record| sampler.visit_record(record)) {
        writer.add_record(0, record?).map_err(&convert_error)?;
    }
    sampler
        .into_records(&positions)
        .try_for_each(|record| writer.add_record(0, record))
        .map_err(&convert_error)?;
    let needs_sync = writer.finish(start_root, state).map_err(&convert_error)? >= MIN_SYNCED_BYTES;
    let publish = || {
        if needs_sync {
            file.as_file().sync_data()?;
        }
        file.persist(directory.join(format_segment_name(&positions)))?;
        if needs_sync { File::open(directory)?.sync_all() } else { Ok(()) }
    };
    publish().map_err(convert_error)
}

/// The inode and the modification time.
type FileVersion = (u64, Option<SystemTime>);

fn get_file_version(metadata: &Metadata) -> FileVersion {
    (metadata.ino(), metadata.modified().ok())
}

pub(crate) struct Segment {
    pub path: PathBuf,
    pub byte_count: u64,
    file: File,
    /// From when the file was opened.
    file_version: FileVersion,
    seed: ChecksumSeed,
    root_offset: u64,
    is_damaged: AtomicBool,
}

impl Segment {
    /// Returns the segment, the root at its start, and the state at its end.
    pub fn open(path: PathBuf, owner: Owner, positions: &Range<u64>) -> Result<(Self, Hash, IndexState)> {
        let file = File::open(&path).map_err(convert_io_error(&path))?;
        let metadata = file.metadata().map_err(convert_io_error(&path))?;
        let (byte_count, file_version) = (metadata.len(), get_file_version(&metadata));
        let seed = ChecksumSeed::new(owner, positions);
        let segment =
            Self { path, byte_count, file, file_version, seed, root_offset: 0, is_damaged: false.into() };
        let mut footer_offset = [0; 8];
        segment.read_bytes(&mut footer_offset, byte_count.saturating_sub(8))?;
        let Footer { root_offset, start_root, state } =
            decode(&segment.read_block(u64::from_le_bytes(footer_offset))?)
                .map_err(|error| segment.report_damage(error.message))?;
        Ok((Self { root_offset, ..segment }, start_root, state))
    }

    /// Returns false if `path` was replaced or overwritten, as when a deleted index is built again.
    pub fn is_file_unchanged(&self) -> bool {
        self.path.metadata().is_ok_and(|metadata| get_file_version(&metadata) == self.file_version)
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }

    /// Makes the next reload delete the file.
    pub fn report_damage(&self, cause: String) -> IndexError {
        self.is_damaged.store(true, Relaxed);
        IndexError::Damaged { path: self.path.clone(), cause }
    }

    fn read_bytes(&self, buffer: &mut [u8], offset: u64) -> Result<()> {
        let result = self.file.read_exact_at(buffer, offset);
        result.map_err(|error| self.report_damage(format!("cannot read at offset {offset}: {error}")))
    }

    fn read_block(&self, offset: u64) -> Result<Vec<u8>> {
        let mut header = [0; BLOCK_HEADER_BYTES];
        self.read_bytes(&mut header, offset)?;
        let (length, checksum): (u32, u32) = decode(&header).expect("the header has 8 bytes");
        let mut body = vec![0; (length as usize).min(MAX_BLOCK_BYTES)];
        self.read_bytes(&mut body, offset + BLOCK_HEADER_BYTES as u64)?;
        if body.is_empty() || self.seed.compute_checksum(offset, &body) != checksum {
            return Err(self.report_damage(format!("the block at offset {offset} fails its checksum")));
        }
        Ok(body)
    }

    /// Returns the records from `key` on. They end after the first error.
    pub fn read_records(&self, key: &[u8]) -> impl Iterator<Item = Result<Record>> + use<'_> {
        let key = key.to_vec();
        let first = self.find_leaf(&key);
        let blocks = std::iter::successors(Some(first), |previous| {
            let (offset, body) = previous.as_ref().ok().filter(|(offset, _)| *offset < self.root_offset)?;
            let offset = offset + (BLOCK_HEADER_BYTES + body.len()) as u64;
            Some(self.read_block(offset).map(|body| (offset, body)))
        });
        let leaves = blocks.filter(|block| block.as_ref().map_or(true, |(_, body)| body[0] == 0));
        leaves
            .map_ok(|(_, body)| decode_records(body))
            .flatten_ok()
            .skip_while(move |record| record.as_ref().is_ok_and(|record| *record < key))
    }

    /// Returns the offset and the body of the last leaf that starts before `key`, or of the first leaf.
    fn find_leaf(&self, key: &[u8]) -> Result<(u64, Vec<u8>)> {
        let (mut offset, mut body) = (self.root_offset, self.read_block(self.root_offset)?);
        while body[0] > 0 {
            for (index, record) in decode_records(body).enumerate() {
                match record.split_last_chunk() {
                    Some((first_key, child)) if index == 0 || first_key < key => {
                        offset = u64::from_le_bytes(*child)
                    }
                    _ => break,
                }
            }
            body = self.read_block(offset)?;
        }
        Ok((offset, body))
    }
}

fn decode_records(body: Vec<u8>) -> impl Iterator<Item = Record> {
    let (mut offset, mut record) = (1, Vec::new());
    std::iter::from_fn(move || {
        let (&[shared_length, low, high], rest) = body.get(offset..)?.split_first_chunk()?;
        let suffix = rest.get(..u16::from_le_bytes([low, high]).into())?;
        record.truncate(shared_length.into());
        record.extend(suffix);
        offset += 3 + suffix.len();
        Some(record.clone())
    })
}

#[cfg(test)]
mod tests {
    use meridel_types::testing::TestConsortium;

    use super::*;

    #[test]
    fn writer_syncs_after_each_interval_of_bytes() {
        // It accepts every write and fails every sync.
        let file = File::options().write(true).open("/dev/null").unwrap();
        let mut writer = TreeWriter {
            output: BufWriter::new(&file),
            seed: ChecksumSeed(0),
            offset: 0,
            open_blocks: Vec::new(),
        };
        let body = [0; (1 << 20) - BLOCK_HEADER_BYTES];
        let synced_mebibytes = Vec::from_iter((1..=10).filter(|_| writer.write_block(&body).is_err()));
        assert_eq!(synced_mebibytes, [4, 8]);
    }

    /// Returns a segment of `record_count` records, of which several share each key.
    fn create_segment(directory: &Path, record_count: u32) -> (PathBuf, Owner, Vec<Record>) {
        let (genesis, bank) = (TestConsortium::new(4, 1).genesis, BankId::from_devnet_index(0));
        let build_record = |index: u32| {
            [
                &(index / 5 * 2).to_be_bytes()[..],
                &[7; 14],
                &index.to_be_bytes(),
                &vec![1; index as usize % 300],
            ]
            .concat()
        };
        let (owner, records) = ((Hash::ZERO, bank), Vec::from_iter((0..record_count).map(build_record)));
        let state = IndexState::from_genesis(&genesis, bank);
        write_segment(directory, owner, (0, Hash::ZERO), &state, records.iter().cloned().map(Ok)).unwrap();
        (directory.join(format_segment_name(&(0..0))), owner, records)
    }

    #[test]
    fn seek_equals_a_search_of_the_records_at_every_height() {
        for record_count in [0, 1, 80, 30_000] {
            let directory = tempfile::tempdir().unwrap();
            let (path, owner, records) = create_segment(directory.path(), record_count);
            let (segment, ..) = Segment::open(path, owner, &(0..0)).unwrap();
            assert_eq!(segment.read_records(&[]).collect::<Result<Vec<_>>>().unwrap(), records);
            for number in 0..record_count / 2 + 2 {
                let key = [&number.to_be_bytes()[..], &[7; 12]].concat();
                let expected = records.get(records.partition_point(|record| *record < key));
                assert_eq!(segment.read_records(&key).next().transpose().unwrap().as_ref(), expected);
            }
        }
    }

    #[test]
    fn every_flipped_byte_and_every_truncation_is_detected() {
        let directory = tempfile::tempdir().unwrap();
        let (path, owner, _) = create_segment(directory.path(), 100);
        let original = std::fs::read(&path).unwrap();
        let read_all = |owner| {
            Segment::open(path.clone(), owner, &(0..0))?
                .0
                .read_records(&[])
                .try_for_each(|record| record.map(drop))
        };
        read_all(owner).unwrap();
        assert!(read_all((Hash::ZERO, BankId::from_devnet_index(1))).is_err());
        let file = File::options().write(true).open(&path).unwrap();
        for (offset, byte) in std::iter::zip(0.., &original) {
            file.write_all_at(&[byte ^ 1 << (offset % 8)], offset).unwrap();
            assert!(matches!(read_all(owner), Err(IndexError::Damaged { .. })), "offset {offset}");
            file.write_all_at(&[*byte], offset).unwrap();
        }
        for length in (0..original.len() as u64).rev() {
            file.set_len(length).unwrap();
            assert!(matches!(read_all(owner), Err(IndexError::Damaged { .. })), "length {length}");
        }
    }
}
