//! An append-only byte stream in checksummed pages, split into segment files.
//!
//! Only whole pages reach the files; the manifest holds the rest. So a write never touches a block
//! that a checkpoint covers, and recovery is a truncation.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    ops::Range,
    sync::{Arc, Mutex, PoisonError, Weak},
};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{ArchiveReader, HISTORY_DIRECTORY};
use crate::{
    StoreOptions,
    checksum::{CHECKSUM_BYTES, seal_block, verify_block},
    error::{Error, Location, Result},
    file_system::{AlignedBuffer, BLOCK_BYTES, Directory, File, Mode, format_numbered_name},
    manifest::Identity,
};

pub const PAGE_DATA_BYTES: usize = BLOCK_BYTES - CHECKSUM_BYTES;
const MAX_OPEN_FILES: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum StreamKind {
    Entries,
    EntryOffsets,
    Tree,
    Links,
    LinkOffsets,
    SuffixEntries,
    SuffixOffsets,
    SuffixTree,
}

impl StreamKind {
    pub const ALL: [Self; 8] = [
        Self::Entries,
        Self::EntryOffsets,
        Self::Tree,
        Self::Links,
        Self::LinkOffsets,
        Self::SuffixEntries,
        Self::SuffixOffsets,
        Self::SuffixTree,
    ];
    pub const PREFIX: [Self; 3] = [Self::Entries, Self::EntryOffsets, Self::Tree];
    pub const LINKS: [Self; 2] = [Self::Links, Self::LinkOffsets];
    pub const SUFFIX: [Self; 3] = [Self::SuffixEntries, Self::SuffixOffsets, Self::SuffixTree];

    pub fn get_prefix(self) -> &'static str {
        [
            "entries",
            "entry-offsets",
            "tree",
            "links",
            "link-offsets",
            "suffix-entries",
            "suffix-offsets",
            "suffix-tree",
        ][self as usize]
    }
}

/// A stream at a checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StreamState {
    pub page_count: u64,
    /// Less than a page.
    pub tail: Vec<u8>,
}

/// The names and page addresses of one stream's files.
#[derive(Clone)]
pub struct StreamFiles {
    pub kind: StreamKind,
    pub directory: Directory,
    /// Where sealed segments are if they are not in `directory`.
    pub archive: Option<Directory>,
    pub segment_pages: u64,
    /// Segments that were opened in advance, because the node may delete them.
    pub pinned_segments: BTreeMap<u64, File>,
}

impl StreamFiles {
    pub fn new(
        kind: StreamKind,
        root: &Directory,
        identity: &Identity,
        options: &StoreOptions,
    ) -> Result<Self> {
        // The other streams hold 2% of the bytes, and every receipt needs several of their pages.
        let archive = options
            .get_archive_path(identity.bank, identity.chain_id)
            .filter(|_| kind == StreamKind::Entries);
        Ok(Self {
            kind,
            directory: root.join(HISTORY_DIRECTORY),
            archive: archive.map(|path| root.with_path(&path)).transpose()?,
            segment_pages: identity.history_segment_pages,
            pinned_segments: BTreeMap::new(),
        })
    }

    pub fn format_name(&self, segment: u64) -> String {
        format_numbered_name(self.kind.get_prefix(), segment)
    }

    pub fn list_local_segments(&self) -> Result<Vec<u64>> {
        self.directory.list_numbers(self.kind.get_prefix())
    }

    fn get_address(&self, page: u64) -> u64 {
        (self.kind as u64) << 60 | page
    }

    fn get_offset(&self, page: u64) -> u64 {
        page % self.segment_pages * BLOCK_BYTES as u64
    }

    fn build_damage(&self, page: u64, message: String) -> Error {
        Error::Damaged(Location::Page(self.kind, page), message)
    }

    /// An absent sealed segment of entries usually means an archive that is not mounted or not
    /// configured. That must not count as damage, whose repair would fetch the whole archive again.
    fn build_missing_error(&self, segment: u64, page_count: u64) -> Error {
        let message =
            format!("{} is missing from {}", self.format_name(segment), self.directory.path.display());
        if self.kind != StreamKind::Entries || segment >= page_count / self.segment_pages {
            return self.build_damage(segment * self.segment_pages, message);
        }
        Error::Io(match &self.archive {
            Some(archive) => format!(
                "{message} and from {}; restore the file, or mount the archive's volume; if that is mounted, look beneath its mount point",
                archive.path.display()
            ),
            None => format!("{message}; restore the file, or set archive_directory if it was archived"),
        })
    }

    pub fn open_segment(&self, segment: u64, page_count: u64) -> Result<File> {
        let pinned = self.pinned_segments.get(&segment).cloned();
        pinned.map_or_else(|| self.open_with_mode(segment, page_count, Mode::Read), Ok)
    }

    fn open_with_mode(&self, segment: u64, page_count: u64, mode: Mode) -> Result<File> {
        for directory in std::iter::once(&self.directory).chain(&self.archive) {
            if let Some(file) = directory.try_open(&self.format_name(segment), mode)? {
                return Ok(file);
            }
        }
        Err(self.build_missing_error(segment, page_count))
    }

    /// Returns verified pages of one segment, with their checksums.
    pub fn read_pages(&self, file: &File, pages: Range<u64>) -> Result<Vec<u8>> {
        let mut bytes = vec![0; (pages.end - pages.start) as usize * BLOCK_BYTES];
        self.read_into_buffer(file, pages, &mut bytes).map(|()| bytes)
    }

    /// Checks synced pages of one segment as the device holds them, which the page cache could hide.
    pub fn check_device_pages(
        &self,
        pages: Range<u64>,
        page_count: u64,
        buffer: &mut AlignedBuffer,
    ) -> Result<()> {
        let file = self.open_with_mode(pages.start / self.segment_pages, page_count, Mode::DirectRead)?;
        let (offset, length) =
            (self.get_offset(pages.start), (pages.end - pages.start) as usize * BLOCK_BYTES);
        let result = self.read_into_buffer(&file, pages, buffer.get_slice(length));
        result.inspect_err(|_| file.evict_range(0, offset + length as u64))
    }

    fn read_into_buffer(&self, file: &File, pages: Range<u64>, bytes: &mut [u8]) -> Result<()> {
        if !file.try_read(self.get_offset(pages.start), bytes)? {
            let first_missing =
                pages.start - pages.start % self.segment_pages + file.get_length()? / BLOCK_BYTES as u64;
            return Err(self.build_damage(
                first_missing.max(pages.start),
                format!("{} is truncated", file.path.display()),
            ));
        }
        for (page, block) in pages.zip(bytes.chunks_exact(BLOCK_BYTES)) {
            if verify_block(self.get_address(page), block).is_none() {
                let (offset, path) = (self.get_offset(page), file.path.display());
                return Err(self.build_damage(
                    page,
                    format!("the page at offset {offset} of {path} has a wrong checksum"),
                ));
            }
        }
        Ok(())
    }

    /// Passes the verified pages of `segment` to `visit`, in parts, with their offsets in the file.
    pub fn scan_segment(
        &self,
        segment: u64,
        page_count: u64,
        mut visit: impl FnMut(u64, &[u8]) -> Result<()>,
    ) -> Result<()> {
        const STEP_PAGES: u64 = 256;
        let file = self.open_segment(segment, page_count)?;
        let end = page_count.min((segment + 1) * self.segment_pages);
        for page in (segment * self.segment_pages..end).step_by(STEP_PAGES as usize) {
            visit(self.get_offset(page), &self.read_pages(&file, page..end.min(page + STEP_PAGES))?)?;
        }
        Ok(())
    }

    /// Overwrites whole pages of one segment, durably, also in the archive.
    pub fn rewrite_pages(&self, first_page: u64, data: &[u8]) -> Result<()> {
        let segment = first_page / self.segment_pages;
        let mut files = self.clone();
        if let Some(archive) = &self.archive
            && !self.list_local_segments()?.contains(&segment)
            && archive.list_numbers(self.kind.get_prefix())?.contains(&segment)
        {
            files.directory = archive.clone();
        }
        let mut writer = StreamWriter { has_new_file: true, ..StreamWriter::new(files) };
        writer.write(&Chunk { kind: self.kind, first_page, data: data.to_vec() })?;
        writer.sync()
    }

    /// Checks that the segments of the first `page_count` pages exist, and that the last page is valid.
    pub fn check_segments(&self, page_count: u64) -> Result<()> {
        let local = self.list_local_segments()?;
        let archived = self.archive.as_ref().map(|archive| archive.list_numbers(self.kind.get_prefix()));
        let archived = archived.transpose()?.unwrap_or_default();
        let is_missing = |segment: &u64| {
            let is_sealed = *segment < page_count / self.segment_pages;
            local.binary_search(segment).is_err() && !(is_sealed && archived.binary_search(segment).is_ok())
        };
        if let Some(segment) = (0..page_count.div_ceil(self.segment_pages)).find(is_missing) {
            return Err(self.build_missing_error(segment, page_count));
        }
        if !page_count.is_multiple_of(self.segment_pages) {
            let file = self.open_segment(page_count / self.segment_pages, page_count)?;
            self.read_pages(&file, page_count - 1..page_count)?;
        }
        Ok(())
    }

    /// Removes all pages from `page_count` on.
    pub fn truncate(&self, page_count: u64) -> Result<()> {
        for segment in self.list_local_segments()? {
            if segment * self.segment_pages >= page_count {
                self.directory.remove(&self.format_name(segment))?;
            } else if segment == page_count / self.segment_pages {
                let file = self.directory.open(&self.format_name(segment), Mode::Write)?;
                if file.get_length()? > self.get_offset(page_count) {
                    file.truncate(self.get_offset(page_count))?;
                }
            }
        }
        Ok(())
    }
}

/// The data of whole pages on its way to a [`StreamWriter`].
pub struct Chunk {
    pub kind: StreamKind,
    first_page: u64,
    pub data: Vec<u8>,
}

/// Appends in memory and reads from anywhere.
pub struct Stream {
    pub files: StreamFiles,
    /// The data that replaces damaged pages during one attempt of a repair.
    pub overlay: BTreeMap<u64, Vec<u8>>,
    /// The number of pages before `tail`.
    page_count: u64,
    tail: Vec<u8>,
    /// Each chunk is readable from its file once the writer has dropped it.
    queued_chunks: VecDeque<Weak<Chunk>>,
    /// The most recently used comes first.
    open_files: Mutex<VecDeque<(u64, File)>>,
    /// If set, it reads the segments that are not local.
    pub archive_reader: Option<ArchiveReader>,
}

impl Stream {
    pub fn new(files: StreamFiles, state: &StreamState) -> Self {
        let StreamState { page_count, tail } = state.clone();
        let (overlay, queued_chunks, open_files) = Default::default();
        Self { files, overlay, page_count, tail, queued_chunks, open_files, archive_reader: None }
    }

    /// Returns a reader of the present content for another thread. It waits for the archive without a timeout.
    pub fn create_snapshot(&self) -> Self {
        Self { queued_chunks: self.queued_chunks.clone(), ..Self::new(self.files.clone(), &self.get_state()) }
    }

    /// Valid after `take_chunk(0)`.
    pub fn get_state(&self) -> StreamState {
        StreamState { page_count: self.page_count, tail: self.tail.clone() }
    }

    pub fn get_page_count(&self) -> u64 {
        self.page_count
    }

    pub fn get_length(&self) -> u64 {
        self.page_count * PAGE_DATA_BYTES as u64 + self.tail.len() as u64
    }

    pub fn append(&mut self, bytes: &[u8]) {
        self.tail.extend_from_slice(bytes);
    }

    /// Returns the whole pages that were not taken yet, if they amount to `min_bytes`.
    pub fn take_chunk(&mut self, min_bytes: usize) -> Option<Arc<Chunk>> {
        if self.tail.len() < min_bytes.max(PAGE_DATA_BYTES) {
            return None;
        }
        let page_count = self.tail.len() / PAGE_DATA_BYTES;
        // Room for a chunk like this one saves the copies of a growing vector.
        let mut rest = Vec::with_capacity(self.tail.len().min(min_bytes) * 2);
        rest.extend(self.tail.drain(page_count * PAGE_DATA_BYTES..));
        let data = mem::replace(&mut self.tail, rest);
        let chunk = Arc::new(Chunk { kind: self.files.kind, first_page: self.page_count, data });
        self.page_count += page_count as u64;
        while self.queued_chunks.pop_front_if(|chunk| chunk.strong_count() == 0).is_some() {}
        self.queued_chunks.push_back(Arc::downgrade(&chunk));
        Some(chunk)
    }

    /// Closes the segments, so that the space of an archived one is freed, and a replaced one is read by its name.
    pub fn close_files(&self) -> VecDeque<(u64, File)> {
        mem::take(&mut self.open_files.lock().unwrap_or_else(PoisonError::into_inner))
    }

    pub fn read_page(&self, page: u64) -> Result<Vec<u8>> {
        self.read(page * PAGE_DATA_BYTES as u64..(page + 1) * PAGE_DATA_BYTES as u64)
    }

    pub fn read(&self, range: Range<u64>) -> Result<Vec<u8>> {
        if range.start > range.end || range.end > self.get_length() {
            let (name, length) = (self.files.kind.get_prefix(), self.get_length());
            return Err(Error::Failed(format!(
                "bytes {range:?} are outside {name}, which has {length} bytes"
            )));
        }
        let (page_bytes, length) = (PAGE_DATA_BYTES as u64, (range.end - range.start) as usize);
        let mut output = Vec::with_capacity(length);
        let copy_from = |first_page: u64, data: &[u8], output: &mut Vec<u8>| {
            let data = &data[(range.start + output.len() as u64 - first_page * page_bytes) as usize..];
            output.extend_from_slice(&data[..data.len().min(length - output.len())]);
        };
        // Chunks are written in order, so everything before the first live one is in the files.
        let mut chunks: Vec<_> = self.queued_chunks.iter().rev().map_while(Weak::upgrade).collect();
        chunks.reverse();
        let written_count = chunks.first().map_or(self.page_count, |chunk| chunk.first_page);
        while output.len() < length {
            let page = (range.start + output.len() as u64) / page_bytes;
            if page >= self.page_count {
                copy_from(self.page_count, &self.tail, &mut output);
            } else if page >= written_count {
                let chunk = &chunks[chunks.partition_point(|chunk| chunk.first_page <= page) - 1];
                copy_from(chunk.first_page, &chunk.data, &mut output);
            } else if let Some(data) = self.overlay.get(&page) {
                copy_from(page, data, &mut output);
            } else {
                let segment_end = (page + 1).next_multiple_of(self.files.segment_pages);
                let end = range.end.div_ceil(page_bytes).min(written_count).min(segment_end);
                let end = self.overlay.range(page..end).next().map_or(end, |(replaced, _)| *replaced);
                for (page, block) in (page..).zip(self.read_pages(page..end)?.chunks_exact(BLOCK_BYTES)) {
                    copy_from(page, &block[..PAGE_DATA_BYTES], &mut output);
                }
            }
        }
        Ok(output)
    }

    fn read_pages(&self, pages: Range<u64>) -> Result<Vec<u8>> {
        let segment = pages.start / self.files.segment_pages;
        let mut open_files = self.open_files.lock().unwrap_or_else(PoisonError::into_inner);
        let index = open_files.iter().position(|(open, _)| *open == segment);
        let file = match (index.and_then(|index| open_files.remove(index)), &self.archive_reader) {
            (Some((_, file)), _) => file,
            (None, Some(reader)) if segment < self.page_count / self.files.segment_pages => {
                match self.files.directory.try_open(&self.files.format_name(segment), Mode::Read)? {
                    Some(file) => file,
                    None => return reader.read_pages(&self.files, pages),
                }
            }
            (None, _) => match self.files.open_segment(segment, self.page_count) {
                Err(Error::Damaged(_, message)) => return Err(self.files.build_damage(pages.start, message)),
                file => file?,
            },
        };
        // A damaged file is not kept open, because its repair may create another under its name.
        let bytes = self.files.read_pages(&file, pages)?;
        open_files.truncate(MAX_OPEN_FILES - 1);
        open_files.push_front((segment, file));
        Ok(bytes)
    }
}

pub struct StreamWriter {
    pub files: StreamFiles,
    /// The segment that was written since the last sync.
    unsynced: Option<(u64, File)>,
    has_new_file: bool,
}

impl StreamWriter {
    pub fn new(files: StreamFiles) -> Self {
        Self { files, unsynced: None, has_new_file: false }
    }

    pub fn write(&mut self, chunk: &Chunk) -> Result<()> {
        let (mut page, mut data) = (chunk.first_page, chunk.data.as_slice());
        while !data.is_empty() {
            let (segment, index) = (page / self.files.segment_pages, page % self.files.segment_pages);
            let page_count = (data.len() / PAGE_DATA_BYTES).min((self.files.segment_pages - index) as usize);
            let (part, rest) = data.split_at(page_count * PAGE_DATA_BYTES);
            let mut blocks = vec![0; page_count * BLOCK_BYTES];
            let pairs = part.chunks_exact(PAGE_DATA_BYTES).zip(blocks.chunks_exact_mut(BLOCK_BYTES));
            for (page, (content, block)) in (page..).zip(pairs) {
                block[..PAGE_DATA_BYTES].copy_from_slice(content);
                seal_block(self.files.get_address(page), block);
            }
            if let Some((_, sealed)) = self.unsynced.take_if(|(open, _)| *open != segment) {
                sealed.sync()?;
            }
            // The repair of a deleted segment writes a new file, which must get the later pages too.
            if self.unsynced.as_ref().map_or(Ok(false), |(_, file)| file.is_deleted())? {
                (self.unsynced, self.has_new_file) = (None, true);
            }
            let (_, file) = match &mut self.unsynced {
                Some(entry) => entry,
                slot => slot.insert((
                    segment,
                    self.files.directory.open(&self.files.format_name(segment), Mode::Write)?,
                )),
            };
            self.has_new_file |= index == 0;
            file.write_through(self.files.get_offset(page), &blocks)?;
            (page, data) = (page + page_count as u64, rest);
        }
        Ok(())
    }

    pub fn sync(&mut self) -> Result<()> {
        if let Some((_, file)) = self.unsynced.take() {
            file.sync()?;
        }
        if mem::take(&mut self.has_new_file) { self.files.directory.sync() } else { Ok(()) }
    }
}
