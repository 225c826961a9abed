//! Writes a run and its value file.

use std::fs::File;

use anyhow::Result;
use foldhash::HashMap;
use meridel_types::encode;

use super::{
    block::{BlockHandle, BlockWriter},
    entry::{Kind, write_entry},
    files::{FileKind, Files, NewRunFile},
    filter::{FilterBuilder, KeyHash},
    run::{Footer, Pointer, Run, RunName, Section, ValueFile},
};
use crate::journal::keys::{Placement, get_placement, get_search_key};

const KEY_BLOCK_BYTES: usize = if cfg!(test) { 256 } else { 4 << 10 };
/// Larger than a block of keys, since the records of neighbouring payments compress well together.
const VALUE_BLOCK_BYTES: usize = if cfg!(test) { 1 << 10 } else { 32 << 10 };
/// A pointer takes about half of this.
const MIN_SEPARATED_VALUE_BYTES: usize = 24;

/// Whether the value belongs in a value file, if the run has one.
pub fn is_separable(key: &[u8], value: &[u8]) -> bool {
    value.len() >= MIN_SEPARATED_VALUE_BYTES && get_placement(key) == Placement::ValueFile
}

/// A durable run that no manifest names yet.
pub struct NewRun {
    pub run: Run,
    /// See [`NewRunFile`].
    pub lock: File,
}

pub struct RunWriter {
    files: Files,
    new_file: NewRunFile,
    writer: BlockWriter,
    footer: Footer,
    /// By the id of a value file.
    value_file_indexes: HashMap<u64, usize>,
    values: Option<ValueWriter>,
    section: Option<SectionWriter>,
    pointer_buffer: Vec<u8>,
}

struct ValueWriter {
    writer: BlockWriter,
    file_index: usize,
}

struct SectionWriter {
    filter: FilterBuilder,
    search_key_count: u64,
    last_hash: Option<KeyHash>,
    first_key: Vec<u8>,
    last_key: Vec<u8>,
    data: Vec<u8>,
    index: Vec<u8>,
    index_blocks: Vec<(Vec<u8>, BlockHandle)>,
}

impl SectionWriter {
    fn write_blocks(&mut self, writer: &mut BlockWriter, min_bytes: usize) -> Result<()> {
        if self.data.len() >= min_bytes {
            let handle = writer.append_block(&self.data, true)?;
            write_entry(&mut self.index, &self.last_key, Kind::Inline, &encode(&handle));
            self.data.clear();
        }
        if self.index.len() >= min_bytes {
            self.index_blocks.push((self.last_key.clone(), writer.append_block(&self.index, true)?));
            self.index.clear();
        }
        Ok(())
    }
}

/// Collects values until they fill a block.
#[derive(Default)]
pub struct ValueBlock {
    bytes: Vec<u8>,
    lengths: Vec<usize>,
}

impl ValueBlock {
    /// Returns whether the block is full.
    pub fn add_value(&mut self, value: &[u8]) -> bool {
        self.bytes.extend_from_slice(value);
        self.lengths.push(value.len());
        self.bytes.len() >= VALUE_BLOCK_BYTES
    }
}

impl RunWriter {
    pub fn new(files: Files, new_file: NewRunFile) -> Result<Self> {
        Ok(Self {
            writer: BlockWriter::new(
                new_file.file.try_clone()?,
                FileKind::Run.get_block_file_id(new_file.id),
            ),
            files,
            new_file,
            footer: Footer::default(),
            value_file_indexes: HashMap::default(),
            values: None,
            section: None,
            pointer_buffer: Vec::new(),
        })
    }

    /// Returns the index under which pointers name `file`.
    pub fn add_value_file(&mut self, file: ValueFile) -> usize {
        *self.value_file_indexes.entry(file.id).or_insert_with(|| {
            self.footer.value_files.push(ValueFile { pointer_count: 0, ..file });
            self.footer.value_files.len() - 1
        })
    }

    /// Appends `block` to the run's own value file and clears it. Returns a pointer for each of its values.
    pub fn write_values(&mut self, block: &mut ValueBlock) -> Result<Vec<Pointer>> {
        if block.lengths.is_empty() {
            return Ok(Vec::new());
        }
        let id = self.new_file.id;
        let values = match self.values.take() {
            Some(values) => values,
            None => ValueWriter {
                writer: BlockWriter::new(
                    self.files.create_file(FileKind::Values, id)?,
                    FileKind::Values.get_block_file_id(id),
                ),
                file_index: self.add_value_file(ValueFile {
                    id,
                    length: 0,
                    value_count: 0,
                    pointer_count: 0,
                }),
            },
        };
        let ValueWriter { writer, file_index } = self.values.insert(values);
        let (handle, mut end) = (writer.append_block(&block.bytes, true)?, 0);
        let file = &mut self.footer.value_files[*file_index];
        (file.length, file.value_count) =
            (writer.get_length(), file.value_count + block.lengths.len() as u64);
        block.bytes.clear();
        let build_pointer = |length| {
            end += length;
            Pointer { file_index: *file_index, block: handle, start: end - length, length }
        };
        Ok(block.lengths.drain(..).map(build_pointer).collect())
    }

    /// Starts the next table. The filter is less exact with more than `max_key_count` search keys.
    pub fn start_section(&mut self, max_key_count: u64) -> Result<()> {
        self.finish_section()?;
        self.section = Some(SectionWriter {
            filter: FilterBuilder::new(max_key_count),
            search_key_count: 0,
            last_hash: None,
            first_key: Vec::new(),
            last_key: Vec::new(),
            data: Vec::new(),
            index: Vec::new(),
            index_blocks: Vec::new(),
        });
        Ok(())
    }

    fn finish_section(&mut self) -> Result<()> {
        let Some(mut section) = self.section.take().filter(|section| !section.first_key.is_empty()) else {
            return Ok(());
        };
        section.write_blocks(&mut self.writer, 1)?;
        let SectionWriter { filter, search_key_count, first_key, index_blocks, .. } = section;
        let filter = filter.write_pages(&mut self.writer)?;
        self.footer.sections.push(Section { first_key, search_key_count, filter, index_blocks });
        Ok(())
    }

    /// `None` adds a tombstone. Keys must ascend.
    pub fn add_inline(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        let Some(value) = value else {
            self.footer.tombstone_count += 1;
            return self.add_entry(key, Kind::Tombstone, &[]);
        };
        if is_separable(key, value) {
            self.footer.separable_bytes += value.len() as u64;
        }
        self.add_entry(key, Kind::Inline, value)
    }

    pub fn add_pointer(&mut self, key: &[u8], pointer: Pointer) -> Result<()> {
        self.footer.value_files[pointer.file_index].pointer_count += 1;
        let mut buffer = std::mem::take(&mut self.pointer_buffer);
        buffer.clear();
        pointer.encode_into(&mut buffer);
        self.add_entry(key, Kind::Pointer, &buffer).map(|()| self.pointer_buffer = buffer)
    }

    fn add_entry(&mut self, key: &[u8], kind: Kind, value: &[u8]) -> Result<()> {
        let section = self.section.as_mut().expect("the caller has started a section");
        assert!(section.last_key.as_slice() < key, "the keys of a run must ascend");
        if section.first_key.is_empty() {
            section.first_key = key.into();
        }
        key.clone_into(&mut section.last_key);
        let hash = KeyHash::new(get_search_key(key));
        if section.last_hash.replace(hash) != Some(hash) {
            section.filter.insert_hash(hash);
            section.search_key_count += 1;
        }
        self.footer.entry_count += 1;
        write_entry(&mut section.data, key, kind, value);
        section.write_blocks(&mut self.writer, KEY_BLOCK_BYTES)
    }

    /// Syncs both files and their directory.
    pub fn finish_run(mut self, level: u8) -> Result<NewRun> {
        self.finish_section()?;
        let footer = self.writer.append_block(&encode(&self.footer), true)?;
        self.values.iter_mut().try_for_each(|values| values.writer.sync_file())?;
        self.writer.sync_file()?;
        self.files.sync_directory()?;
        let NewRunFile { id, file } = self.new_file;
        Ok(NewRun { run: Run::open(&self.files, RunName { id, footer, level })?, lock: file })
    }
}

/// An entry's value on its way into a run.
pub enum NewValue<'a> {
    Tombstone,
    Inline(&'a [u8]),
    Pointer(Pointer),
}

/// Moves values to the value file in the order of their keys. An entry waits until its value's block is written.
pub struct SeparatingWriter {
    writer: RunWriter,
    separates_values: bool,
    block: ValueBlock,
    waiting: Vec<(Vec<u8>, WaitingValue)>,
}

enum WaitingValue {
    InBlock,
    Inline(Option<Vec<u8>>),
    Pointer(Pointer),
}

/// Bounds the entries that wait for a block that fills slowly.
const MAX_WAITING_COUNT: usize = 1 << 16;

impl SeparatingWriter {
    pub fn new(writer: RunWriter, separates_values: bool) -> Self {
        Self { writer, separates_values, block: ValueBlock::default(), waiting: Vec::new() }
    }

    pub fn add_value_file(&mut self, file: ValueFile) -> usize {
        self.writer.add_value_file(file)
    }

    pub fn start_section(&mut self, max_key_count: u64) -> Result<()> {
        self.write_waiting()?;
        self.writer.start_section(max_key_count)
    }

    pub fn add_entry(&mut self, key: &[u8], value: NewValue) -> Result<()> {
        let mut is_full = self.waiting.len() >= MAX_WAITING_COUNT;
        let value = match (value, self.waiting.is_empty()) {
            (NewValue::Inline(bytes), _) if self.separates_values && is_separable(key, bytes) => {
                is_full |= self.block.add_value(bytes);
                WaitingValue::InBlock
            }
            (NewValue::Tombstone, true) => return self.writer.add_inline(key, None),
            (NewValue::Inline(bytes), true) => return self.writer.add_inline(key, Some(bytes)),
            (NewValue::Pointer(pointer), true) => return self.writer.add_pointer(key, pointer),
            (NewValue::Tombstone, false) => WaitingValue::Inline(None),
            (NewValue::Inline(bytes), false) => WaitingValue::Inline(Some(bytes.into())),
            (NewValue::Pointer(pointer), false) => WaitingValue::Pointer(pointer),
        };
        self.waiting.push((key.into(), value));
        if is_full { self.write_waiting() } else { Ok(()) }
    }

    fn write_waiting(&mut self) -> Result<()> {
        let mut pointers = self.writer.write_values(&mut self.block)?.into_iter();
        self.waiting.drain(..).try_for_each(|(key, value)| match value {
            WaitingValue::InBlock => {
                self.writer.add_pointer(&key, pointers.next().expect("the block has it"))
            }
            WaitingValue::Inline(bytes) => self.writer.add_inline(&key, bytes.as_deref()),
            WaitingValue::Pointer(pointer) => self.writer.add_pointer(&key, pointer),
        })
    }

    pub fn finish_run(mut self, level: u8) -> Result<NewRun> {
        self.write_waiting()?;
        self.writer.finish_run(level)
    }
}
