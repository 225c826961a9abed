//! A run: an immutable file of entries in the order of their keys, with a section for each table.
//!
//! The footer lists each section's index blocks, and these list its data blocks, each under its last key.
//! Most values are in value files, which no merge rewrites.

use std::{fs::File, sync::Arc};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::decode;

use super::{
    block::{BlockCache, BlockHandle, copy_blocks, read_block},
    entry::{EntryRanges, Kind, read_entry, read_number, write_number},
    files::{FileKind, Files},
    filter::{Filter, FilterLocation, KeyHash, Line},
};
use crate::journal::keys::is_hashed;

const RUN_DAMAGE: &str = "the index of the records is damaged";

/// What the manifest holds of a run.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct RunName {
    pub id: u64,
    /// The last block of the file.
    pub footer: BlockHandle,
    /// The number of merges that have led to it.
    pub level: u8,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Footer {
    pub sections: Vec<Section>,
    pub value_files: Vec<ValueFile>,
    pub entry_count: u64,
    pub tombstone_count: u64,
    /// The size of the inline values that a merge may move to a value file.
    pub separable_bytes: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Section {
    pub first_key: Vec<u8>,
    pub search_key_count: u64,
    pub filter: FilterLocation,
    /// With their last keys. It is not empty.
    pub index_blocks: Vec<(Vec<u8>, BlockHandle)>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct ValueFile {
    pub id: u64,
    pub length: u64,
    pub value_count: u64,
    /// The entries of this run that point into it.
    pub pointer_count: u64,
}

/// The location of a value.
#[derive(Clone, Copy)]
pub struct Pointer {
    /// In `Footer::value_files`.
    pub file_index: usize,
    pub block: BlockHandle,
    /// In the decoded block.
    pub start: usize,
    pub length: usize,
}

impl Pointer {
    pub fn encode_into(self, output: &mut Vec<u8>) {
        let [file_index, start, length] =
            [self.file_index, self.start, self.length].map(|number| number as u64);
        for number in [file_index, self.block.offset, self.block.length.into(), start, length] {
            write_number(output, number);
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let mut offset = 0;
        let mut read = || read_number(bytes, &mut offset);
        Ok(Self {
            file_index: read()? as usize,
            block: BlockHandle { offset: read()?, length: read()? as u32 },
            start: read()? as usize,
            length: read()? as usize,
        })
    }
}

pub struct Run {
    pub name: RunName,
    pub footer: Footer,
    files: Files,
    file: File,
    /// By section.
    filters: Vec<Filter>,
    /// By table. A table without a section has an index past their end.
    section_indexes: [u8; 256],
}

impl Run {
    pub fn open(files: &Files, name: RunName) -> Result<Self> {
        let file = files.open_file(FileKind::Run, name.id)?;
        let footer: Footer =
            decode(&read_block(&file, FileKind::Run.get_block_file_id(name.id), name.footer)?)?;
        let mut section_indexes = [u8::MAX; 256];
        for (index, section) in (0..u8::MAX).zip(&footer.sections) {
            section_indexes[usize::from(*section.first_key.first().context(RUN_DAMAGE)?)] = index;
        }
        let filters = footer.sections.iter().map(|section| Filter::new(section.filter)).collect();
        Ok(Self { name, footer, files: files.clone(), file, filters, section_indexes })
    }

    pub fn get_length(&self) -> u64 {
        self.name.footer.offset + u64::from(self.name.footer.length)
    }

    fn get_block_file_id(&self) -> u64 {
        FileKind::Run.get_block_file_id(self.name.id)
    }

    pub fn find_section(&self, table: u8) -> Option<&Section> {
        self.footer.sections.get(usize::from(self.section_indexes[usize::from(table)]))
    }

    pub fn find_last_key(&self, table: u8) -> Option<&[u8]> {
        Some(&self.find_section(table)?.index_blocks.last()?.0)
    }

    /// See [`Filter::find_line`].
    pub fn find_filter_line(&self, table: u8, hash: KeyHash) -> Option<&Line> {
        self.filters.get(usize::from(self.section_indexes[usize::from(table)]))?.find_line(hash)
    }

    /// Whether the run may have a key from `start` on in its table, and with the search key of `hash`.
    pub fn may_contain(&self, start: &[u8], hash: Option<KeyHash>) -> Result<bool> {
        let index = usize::from(self.section_indexes[usize::from(start[0])]);
        let (Some(filter), Some(section)) = (self.filters.get(index), self.footer.sections.get(index)) else {
            return Ok(false);
        };
        let is_past_end =
            || section.index_blocks.last().is_none_or(|(last_key, _)| start > last_key.as_slice());
        // Ascending keys are mostly past the section's end, which shows without a cache miss. Random ones are not.
        if !is_hashed(start) && is_past_end() {
            return Ok(false);
        }
        hash.map_or(Ok(true), |hash| filter.may_contain(hash, &self.file, self.get_block_file_id()))
    }

    /// Returns a cursor at the first key from `start` on in its table, if there is one.
    pub fn seek<'a>(&'a self, start: &[u8], cache: &'a BlockCache) -> Result<Option<RunCursor<'a>>> {
        let Some(Section { index_blocks, .. }) = self.find_section(start[0]) else { return Ok(None) };
        let skip_count = index_blocks.partition_point(|(last_key, _)| last_key.as_slice() < start);
        let Some(((_, handle), later_blocks)) = index_blocks[skip_count..].split_first() else {
            return Ok(None);
        };
        let index = self.seek_in_block(*handle, start, cache)?;
        let data = self.seek_in_block(decode(index.get_value())?, start, cache)?;
        Ok(Some(RunCursor { run: self, cache, later_blocks, index, data }))
    }

    /// The block must have a key from `start` on.
    fn seek_in_block(&self, handle: BlockHandle, start: &[u8], cache: &BlockCache) -> Result<BlockCursor> {
        let file_id = self.get_block_file_id();
        let bytes = cache.load_block((file_id, handle.offset), || read_block(&self.file, file_id, handle))?;
        let mut entry = read_entry(&bytes, 0)?.context(RUN_DAMAGE)?;
        while &bytes[entry.key.clone()] < start {
            entry = read_entry(&bytes, entry.value.end)?.context(RUN_DAMAGE)?;
        }
        Ok(BlockCursor { bytes, entry })
    }

    pub fn get_value_file(&self, pointer: Pointer) -> Result<ValueFile> {
        self.footer.value_files.get(pointer.file_index).copied().context(RUN_DAMAGE)
    }

    pub fn read_value(&self, pointer: Pointer, cache: &BlockCache) -> Result<Vec<u8>> {
        let id = self.get_value_file(pointer)?.id;
        let file_id = FileKind::Values.get_block_file_id(id);
        let read = || read_block(&self.files.open_file(FileKind::Values, id)?, file_id, pointer.block);
        let block = cache.load_block((file_id, pointer.block.offset), read)?;
        Ok(block
            .get(pointer.start..)
            .and_then(|bytes| bytes.get(..pointer.length))
            .context(RUN_DAMAGE)?
            .into())
    }

    /// Returns the files that it needs, with their lengths.
    pub fn list_files(&self) -> impl Iterator<Item = ((FileKind, u64), u64)> {
        let value_files =
            self.footer.value_files.iter().map(|file| ((FileKind::Values, file.id), file.length));
        value_files.chain([((FileKind::Run, self.name.id), self.get_length())])
    }
}

/// Fails if the file is damaged.
pub fn copy_file(source: &Files, target: &Files, (kind, id): (FileKind, u64), length: u64) -> Result<()> {
    copy_blocks(
        source.open_file(kind, id)?,
        target.create_file(kind, id)?,
        kind.get_block_file_id(id),
        length,
    )
}

struct BlockCursor {
    bytes: Arc<Vec<u8>>,
    entry: EntryRanges,
}

impl BlockCursor {
    fn get_value(&self) -> &[u8] {
        &self.bytes[self.entry.value.clone()]
    }

    /// Returns false at the last entry.
    fn advance(&mut self) -> Result<bool> {
        Ok(read_entry(&self.bytes, self.entry.value.end)?.map(|entry| self.entry = entry).is_some())
    }
}

/// An entry of a section.
pub struct RunCursor<'a> {
    pub run: &'a Run,
    cache: &'a BlockCache,
    later_blocks: &'a [(Vec<u8>, BlockHandle)],
    index: BlockCursor,
    data: BlockCursor,
}

impl RunCursor<'_> {
    pub fn get_key(&self) -> &[u8] {
        &self.data.bytes[self.data.entry.key.clone()]
    }

    pub fn get_stored_value(&self) -> (Kind, &[u8]) {
        (self.data.entry.kind, self.data.get_value())
    }

    /// Returns `None` for a tombstone.
    pub fn read_value(&self) -> Result<Option<Vec<u8>>> {
        match self.get_stored_value() {
            (Kind::Tombstone, _) => Ok(None),
            (Kind::Inline, bytes) => Ok(Some(bytes.into())),
            (Kind::Pointer, bytes) => self.run.read_value(Pointer::decode(bytes)?, self.cache).map(Some),
        }
    }

    /// Returns false at the last entry of the section.
    pub fn advance(&mut self) -> Result<bool> {
        if self.data.advance()? {
            return Ok(true);
        }
        if !self.index.advance()? {
            let Some(((_, handle), later_blocks)) = self.later_blocks.split_first() else { return Ok(false) };
            (self.index, self.later_blocks) =
                (self.run.seek_in_block(*handle, &[], self.cache)?, later_blocks);
        }
        self.data = self.run.seek_in_block(decode(self.index.get_value())?, &[], self.cache)?;
        Ok(true)
    }
}
