//! The committed entries, their Merkle tree and the epoch links.

mod archive;
mod records;
mod stream;
mod tree;

use std::ops::Range;

pub use archive::Archiver;
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{
    Entry, EpochLink, ExecutedEntry, Hash, encode,
    merkle::{self, ProofSource},
};
use records::Records;
pub use stream::{Chunk, Stream, StreamFiles, StreamKind, StreamState, StreamWriter};
pub use tree::RecentNodes;
use tree::{STORED_LEVEL, read_stored_node};

use crate::{
    StoreOptions,
    checksum::get_array,
    error::{Error, Result, decode_checked},
    file_system::Directory,
    manifest::Manifest,
};

pub const HISTORY_DIRECTORY: &str = "history";
/// A longer entry is followed by its leaf hash, so that the path of a neighbour need not hash it.
const MAX_UNHASHED_BYTES: u64 = 4096;
/// The most offsets in one read.
const MAX_RANGE_COUNT: u64 = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryState {
    /// In the order of [`StreamKind::ALL`].
    pub streams: [StreamState; 5],
}

pub struct History {
    entries: Records,
    links: Records,
    tree: Stream,
    recent_nodes: RecentNodes,
}

fn get_encoded_length(record_length: u64) -> u64 {
    if record_length > MAX_UNHASHED_BYTES { record_length - 32 } else { record_length }
}

pub fn decode_entry(encoded: &[u8]) -> Result<Entry> {
    decode_checked(encoded, "an entry")
}

impl History {
    /// Returns the history as of `manifest`, for reading. It touches no file.
    pub fn new(root: &Directory, manifest: &Manifest, options: &StoreOptions) -> Result<Self> {
        let build_stream = |kind| -> Result<Stream> {
            let files = StreamFiles::new(kind, root, &manifest.identity, options)?;
            Ok(Stream::new(files, &manifest.history.streams[kind as usize]))
        };
        Ok(Self {
            entries: Records {
                data: build_stream(StreamKind::Entries)?,
                offsets: build_stream(StreamKind::EntryOffsets)?,
            },
            links: Records {
                data: build_stream(StreamKind::Links)?,
                offsets: build_stream(StreamKind::LinkOffsets)?,
            },
            tree: build_stream(StreamKind::Tree)?,
            recent_nodes: RecentNodes::default(),
        })
    }

    /// Returns the history as of `manifest`, for appending, and discards anything later.
    pub fn recover(root: &Directory, manifest: &Manifest, options: &StoreOptions) -> Result<Self> {
        let mut history = Self::new(root, manifest, options)?;
        for (stream, state) in history.get_streams().into_iter().zip(&manifest.history.streams) {
            stream.files.truncate(state.page_count)?;
        }
        let size = history.get_size();
        history.recent_nodes = RecentNodes::from_peaks(size, history.get_peaks(0, size)?);
        Ok(history)
    }

    /// Returns the streams in the order of [`StreamKind::ALL`].
    pub fn get_streams(&self) -> [&Stream; 5] {
        [&self.entries.data, &self.entries.offsets, &self.tree, &self.links.data, &self.links.offsets]
    }

    pub fn get_streams_mut(&mut self) -> [&mut Stream; 5] {
        let Self { entries, links, tree, .. } = self;
        [&mut entries.data, &mut entries.offsets, tree, &mut links.data, &mut links.offsets]
    }

    pub fn get_size(&self) -> u64 {
        self.entries.get_count()
    }

    pub fn get_link_count(&self) -> u64 {
        self.links.get_count()
    }

    pub fn get_byte_count(&self) -> u64 {
        self.get_streams().map(Stream::get_length).iter().sum()
    }

    pub fn append_entry(&mut self, entry: &ExecutedEntry) {
        let has_hash = entry.encoded.len() as u64 > MAX_UNHASHED_BYTES;
        self.entries.append(&[&entry.encoded, if has_hash { &entry.leaf_hash.0 } else { &[] }]);
        self.recent_nodes.push(entry.leaf_hash, |node| self.tree.append(&node.0));
    }

    pub fn append_link(&mut self, link: &EpochLink) {
        self.links.append(&[&encode(link)]);
    }

    pub fn read_link(&self, epoch: u64) -> Result<EpochLink> {
        let ranges = self.links.read_ranges(epoch..epoch.saturating_add(1))?;
        decode_checked(&self.links.data.read(ranges[0].clone())?, "an epoch link")
    }

    /// Passes encoded entries to `visit`, and stops after at least one once they reach `max_bytes`.
    pub fn visit_entries(
        &self,
        mut positions: Range<u64>,
        max_bytes: u64,
        mut visit: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let mut byte_count = 0;
        loop {
            let end = positions.end.min(positions.start.saturating_add(MAX_RANGE_COUNT));
            let mut ranges = self.entries.read_ranges(positions.start..end)?;
            let last_index = ranges.iter().position(|range| {
                byte_count += get_encoded_length(range.end - range.start);
                byte_count >= max_bytes
            });
            ranges.truncate(last_index.map_or(usize::MAX, |index| index + 1));
            let visit_record =
                |record: &[u8]| visit(&record[..get_encoded_length(record.len() as u64) as usize]);
            self.entries.visit_ranges(&ranges, visit_record)?;
            positions.start = end;
            if last_index.is_some() || positions.is_empty() {
                return Ok(());
            }
        }
    }

    /// Passes every position from `start` on, and its encoded entry, to `visit`, in bounded memory.
    pub fn scan_entries(&self, start: u64, mut visit: impl FnMut(u64, &[u8]) -> Result<()>) -> Result<()> {
        let mut position = start;
        while position < self.get_size() {
            self.visit_entries(position..self.get_size(), 1 << 20, |encoded| {
                position += 1;
                visit(position - 1, encoded)
            })?;
        }
        Ok(())
    }

    pub fn read_entry(&self, position: u64) -> Result<Entry> {
        let Range { start, end } = self.entries.read_ranges(position..position + 1)?.remove(0);
        decode_entry(&self.entries.data.read(start..start + get_encoded_length(end - start))?)
    }

    fn compute_subtree_hash(&self, positions: Range<u64>) -> Result<Hash> {
        let is_short = |range: &Range<u64>| range.end - range.start <= MAX_UNHASHED_BYTES;
        let mut frontier = merkle::Frontier::default();
        for ranges in
            self.entries.read_ranges(positions)?.chunk_by(|left, right| is_short(left) && is_short(right))
        {
            if is_short(&ranges[0]) {
                self.entries.visit_ranges(ranges, |encoded| {
                    frontier.push(merkle::hash_leaf(encoded));
                    Ok(())
                })?;
            } else {
                let end = ranges[0].end;
                frontier.push(Hash(get_array(&self.entries.data.read(end - 32..end)?, 0)));
            }
        }
        Ok(frontier.compute_root())
    }

    /// Rewrites the stored tree from the entries. The result is the same byte for byte.
    pub fn rebuild_tree(&self) -> Result<()> {
        let files = &self.tree.files;
        files.truncate(0)?;
        let mut stream = Stream::new(files.clone(), &StreamState::default());
        let (mut writer, mut nodes) = (StreamWriter::new(files.clone()), RecentNodes::default());
        self.scan_entries(0, |_, encoded| {
            nodes.push(merkle::hash_leaf(encoded), |node| stream.append(&node.0));
            stream.take_chunk(0).map_or(Ok(()), |chunk| writer.write(&chunk))
        })?;
        writer.sync()
    }
}

impl ProofSource for History {
    type Error = Error;

    fn get_subtree_hash(&self, level: u32, index: u64) -> Result<Hash> {
        let size = self.get_size();
        if index >= size.checked_shr(level).unwrap_or(0) {
            return Err(Error::Failed(format!(
                "subtree {index} of level {level} exceeds the {size} entries"
            )));
        }
        match self.recent_nodes.get(level, index) {
            Some(hash) => Ok(hash),
            None if level >= STORED_LEVEL => read_stored_node(&self.tree, level, index),
            None => self.compute_subtree_hash(index << level..(index + 1) << level),
        }
    }
}
