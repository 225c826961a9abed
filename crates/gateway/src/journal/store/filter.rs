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

use super::block::{BLOCK_OVERHEAD_BYTES, BlockHandle, BlockWriter, read_block};

const LINE_BYTES: usize = 64;
const KEYS_PER_LINE: u64 = 21;
const LINES_PER_PAGE: u64 = if cfg!(test) { 2 } else { 256 };
/// The filters of about 20 million single payments. A page beyond it is read for each search.
const MAX_RESIDENT_BYTES: usize = 512 << 20;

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

pub struct Filter {
    location: FilterLocation,
    pages: Box<[OnceLock<Box<[Line]>>]>,
}

impl Filter {
    pub fn new(location: FilterLocation) -> Self {
        let page_count = location.line_count.div_ceil(LINES_PER_PAGE);
        Self { location, pages: (0..page_count).map(|_| OnceLock::new()).collect() }
    }

    /// Returns the line that decides on `hash`, if it is in memory. This does not read it.
    pub fn find_line(&self, hash: KeyHash) -> Option<&Line> {
        let index = hash.select_line(self.location.line_count);
        Some(&self.pages[(index / LINES_PER_PAGE) as usize].get()?[(index % LINES_PER_PAGE) as usize])
    }

    pub fn may_contain(&self, hash: KeyHash, file: &File, file_id: u64) -> Result<bool> {
        if let Some(line) = self.find_line(hash) {
            return Ok(line.contains(&hash.build_mask()));
        }
        let index = hash.select_line(self.location.line_count);
        let (slot, page) = (
            &self.pages[(index / LINES_PER_PAGE) as usize],
            self.read_page(index / LINES_PER_PAGE, file, file_id)?,
        );
        let (result, byte_count) =
            (page[(index % LINES_PER_PAGE) as usize].contains(&hash.build_mask()), size_of_val(&*page));
        if RESIDENT_BYTES.load(Ordering::Relaxed) < MAX_RESIDENT_BYTES && slot.set(page).is_ok() {
            RESIDENT_BYTES.fetch_add(byte_count, Ordering::Relaxed);
        }
        Ok(result)
    }

    #[cold]
    fn read_page(&self, page_index: u64, file: &File, file_id: u64) -> Result<Box<[Line]>> {
        let compute_length = |line_count: u64| line_count * LINE_BYTES as u64 + BLOCK_OVERHEAD_BYTES as u64;
        let line_count = LINES_PER_PAGE.min(self.location.line_count - page_index * LINES_PER_PAGE);
        let offset = self.location.offset + page_index * compute_length(LINES_PER_PAGE);
        let bytes =
            read_block(file, file_id, BlockHandle { offset, length: compute_length(line_count) as u32 })?;
        let (words, _) = bytes.as_chunks();
        Ok(words.as_chunks().0.iter().map(|words| Line(words.map(u64::from_le_bytes))).collect())
    }
}

impl Drop for Filter {
    fn drop(&mut self) {
        let byte_count = self.pages.iter().filter_map(OnceLock::get).map(|page| size_of_val(&**page)).sum();
        RESIDENT_BYTES.fetch_sub(byte_count, Ordering::Relaxed);
    }
}
