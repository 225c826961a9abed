//! A Bloom filter that answers from one cache line, and is wrong for 1 in 10,000 absent keys.
//! Its pages are read when a search first needs them, so opening a run reads none.

use std::{
    fs::File,
    sync::{
        OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use twox_hash::XxHash3_64;

use super::block::{BLOCK_OVERHEAD_BYTES, BlockHandle, BlockWriter, read_block, read_block_part};

const LINE_BYTES: usize = 64;
const KEYS_PER_LINE: u64 = 21;
const LINES_PER_PAGE: u64 = if cfg!(test) { 4 } else { 256 };
const LINES_PER_SEGMENT: usize = if cfg!(test) { 2 } else { 8 };
/// The filters of about 20 million single payments. Beyond it, each search reads a segment of the page.
const MAX_RESIDENT_BYTES: usize = 512 << 20;
/// The part of that which only small filters get. A search costs as much in a small run as in a large one.
const SMALL_FILTER_BYTES: usize = 160 << 20;
/// Includes every table of a run that has merged 64 memtables.
const MAX_SMALL_LINE_COUNT: u64 = (8 << 20) / LINE_BYTES as u64;

static RESIDENT_BYTES: AtomicUsize = AtomicUsize::new(0);

#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct Line([u64; LINE_BYTES / 8]);

impl Line {
    /// `mask` is from [`KeyHash::build_mask`].
    pub fn contains(&self, mask: &Self) -> bool {
        std::iter::zip(self.0, mask.0).fold(0, |missing, (word, bit)| missing | (bit & !word)) == 0
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct KeyHash(u64);

impl KeyHash {
    pub fn new(bytes: &[u8]) -> Self {
        Self(XxHash3_64::oneshot(bytes))
    }

    pub fn select_line(self, line_count: u64) -> u64 {
        ((u128::from(self.0) * u128::from(line_count)) >> 64) as u64
    }

    /// Returns one bit for each word of a line.
    pub fn build_mask(self) -> Line {
        let bits = self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16;
        Line(std::array::from_fn(|index| 1 << ((bits >> (6 * index)) & 63)))
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct FilterLocation {
    offset: u64,
    line_count: u64,
}

pub struct FilterBuilder(Vec<Line>);

impl FilterBuilder {
    pub fn new(max_key_count: u64) -> Self {
        Self(vec![Line([0; _]); (max_key_count / KEYS_PER_LINE + 1) as usize])
    }

    pub fn insert_hash(&mut self, hash: KeyHash) {
        let index = hash.select_line(self.0.len() as u64) as usize;
        std::iter::zip(&mut self.0[index].0, hash.build_mask().0).for_each(|(word, bit)| *word |= bit);
    }

    pub fn write_pages(self, writer: &mut BlockWriter) -> Result<FilterLocation> {
        let location = FilterLocation { offset: writer.get_length(), line_count: self.0.len() as u64 };
        for page in self.0.chunks(LINES_PER_PAGE as usize) {
            let lines = Vec::from_iter(page.iter().map(|line| line.0.map(u64::to_le_bytes)));
            writer.append_block(lines.as_flattened().as_flattened(), false)?;
        }
        Ok(location)
    }
}

/// What memory holds of a page that was read and verified.
enum Page {
    Lines(Box<[Line]>),
    /// One for each segment, so that a search reads and verifies only that.
    Checksums(Box<[u32]>),
}

pub struct Filter {
    location: FilterLocation,
    pages: Box<[OnceLock<Page>]>,
    /// A page stays in memory if all filters together have less.
    max_resident_bytes: usize,
}

fn decode_line(bytes: &[u8; LINE_BYTES]) -> Line {
    Line(std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index])))
}

impl Filter {
    pub fn new(location: FilterLocation) -> Self {
        let page_count = location.line_count.div_ceil(LINES_PER_PAGE);
        let reserved_bytes = if location.line_count > MAX_SMALL_LINE_COUNT { SMALL_FILTER_BYTES } else { 0 };
        let pages = (0..page_count).map(|_| OnceLock::new()).collect();
        Self { location, pages, max_resident_bytes: MAX_RESIDENT_BYTES - reserved_bytes }
    }

    /// Returns the line that decides on `hash`, if it is in memory. This does not read it.
    pub fn find_line(&self, hash: KeyHash) -> Option<&Line> {
        let index = hash.select_line(self.location.line_count);
        let Page::Lines(lines) = self.pages[(index / LINES_PER_PAGE) as usize].get()? else { return None };
        Some(&lines[(index % LINES_PER_PAGE) as usize])
    }

    pub fn may_contain(&self, hash: KeyHash, file: &File, file_id: u64) -> Result<bool> {
        let line = match self.find_line(hash) {
            Some(line) => *line,
            None => self.read_line(hash.select_line(self.location.line_count), file, file_id)?,
        };
        Ok(line.contains(&hash.build_mask()))
    }

    fn read_line(&self, index: u64, file: &File, file_id: u64) -> Result<Line> {
        let (page_index, line_index) = (index / LINES_PER_PAGE, (index % LINES_PER_PAGE) as usize);
        let line_count = LINES_PER_PAGE.min(self.location.line_count - page_index * LINES_PER_PAGE) as usize;
        let page_offset = self.location.offset + page_index * compute_page_length(LINES_PER_PAGE as usize);
        let slot = &self.pages[page_index as usize];
        if let Some(Page::Checksums(checksums)) = slot.get() {
            let (segment_index, mut buffer) =
                (line_index / LINES_PER_SEGMENT, [[0; LINE_BYTES]; LINES_PER_SEGMENT]);
            let start = segment_index * LINES_PER_SEGMENT;
            let bytes = buffer[..LINES_PER_SEGMENT.min(line_count - start)].as_flattened_mut();
            read_block_part(file, page_offset, start * LINE_BYTES, bytes, checksums[segment_index])?;
            return Ok(decode_line(&buffer[line_index - start]));
        }
        let handle = BlockHandle { offset: page_offset, length: compute_page_length(line_count) as u32 };
        let bytes = read_block(file, file_id, handle)?;
        let (lines, is_resident) =
            (bytes.as_chunks().0, RESIDENT_BYTES.load(Ordering::Relaxed) < self.max_resident_bytes);
        let page = match is_resident {
            true => Page::Lines(lines.iter().map(decode_line).collect()),
            false => {
                Page::Checksums(bytes.chunks(LINES_PER_SEGMENT * LINE_BYTES).map(crc32fast::hash).collect())
            }
        };
        if slot.set(page).is_ok() && is_resident {
            RESIDENT_BYTES.fetch_add(bytes.len(), Ordering::Relaxed);
        }
        Ok(decode_line(&lines[line_index]))
    }
}

fn compute_page_length(line_count: usize) -> u64 {
    (line_count * LINE_BYTES + BLOCK_OVERHEAD_BYTES) as u64
}

impl Drop for Filter {
    fn drop(&mut self) {
        for page in &self.pages {
            if let Some(Page::Lines(lines)) = page.get() {
                RESIDENT_BYTES.fetch_sub(size_of_val(&**lines), Ordering::Relaxed);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn search_past_the_memory_limit_reads_and_verifies_only_its_segment() {
        // The last page and its last segment are short.
        const KEY_COUNT: u64 = (2 * LINES_PER_PAGE + 2) * KEYS_PER_LINE;
        let (file, mut builder) = (tempfile::tempfile().unwrap(), FilterBuilder::new(KEY_COUNT));
        let hashes = Vec::from_iter((0..2 * KEY_COUNT).map(|number| KeyHash::new(&number.to_le_bytes())));
        hashes[..KEY_COUNT as usize].iter().for_each(|&hash| builder.insert_hash(hash));
        let mut writer = BlockWriter::new(file.try_clone().unwrap(), 7);
        let location = builder.write_pages(&mut writer).unwrap();
        writer.sync_file().unwrap();
        let (resident, mut filter) = (Filter::new(location), Filter::new(location));
        filter.max_resident_bytes = 0;
        let search_hashes = |filter: &Filter| {
            Vec::from_iter(hashes.iter().map(|&hash| filter.may_contain(hash, &file, 7).ok()))
        };
        let expected = search_hashes(&resident);
        assert!(expected[..KEY_COUNT as usize].iter().all(|&result| result == Some(true)));
        assert!(expected.contains(&Some(false)));
        assert_eq!(search_hashes(&filter), expected);
        assert!(hashes.iter().all(|&hash| filter.find_line(hash).is_none()));

        file.write_all_at(&[0; 32], location.offset + 16).unwrap();
        let is_in_first_segment =
            |hash: &KeyHash| hash.select_line(location.line_count) < LINES_PER_SEGMENT as u64;
        let expected = std::iter::zip(&hashes, expected)
            .map(|(hash, result)| result.filter(|_| !is_in_first_segment(hash)));
        assert_eq!(search_hashes(&filter), Vec::from_iter(expected));
    }
}
