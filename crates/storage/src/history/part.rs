//! Consecutive entries, with the nodes of the Merkle tree that they complete.

use std::ops::Range;

use meridel_types::{
    Entry, Hash,
    merkle::{self, Frontier, ProofSource},
};

use super::{
    RecentNodes, Stream, StreamState, decode_entry,
    records::Records,
    tree::{STORED_LEVEL, locate_stored_node},
};
use crate::{
    checksum::get_array,
    error::{Error, Result},
};

/// A longer entry is followed by its leaf hash, so that the path of a neighbour need not hash it.
const MAX_UNHASHED_BYTES: u64 = 4096;
/// The most offsets in one read.
const MAX_RANGE_COUNT: u64 = 1024;

fn get_encoded_length(record_length: u64) -> u64 {
    if record_length > MAX_UNHASHED_BYTES { record_length - 32 } else { record_length }
}

pub fn compute_record_length(encoded_length: u64) -> u64 {
    if encoded_length > MAX_UNHASHED_BYTES { encoded_length + 32 } else { encoded_length }
}

/// The inverse of [`select_record_parts`].
pub fn split_record(record: &[u8]) -> (&[u8], &[u8]) {
    record.split_at(get_encoded_length(record.len() as u64) as usize)
}

/// Returns the parts whose concatenation is the stored form of an entry.
pub fn select_record_parts<'a>(encoded: &'a [u8], leaf_hash: &'a Hash) -> [&'a [u8]; 2] {
    [encoded, if encoded.len() as u64 > MAX_UNHASHED_BYTES { &leaf_hash.0 } else { &[] }]
}

pub struct Part {
    /// The history before the first entry.
    pub base: Frontier,
    pub entries: Records,
    pub tree: Stream,
    pub recent_nodes: RecentNodes,
}

impl Part {
    pub fn new(base: Frontier, [data, offsets, tree]: [Stream; 3]) -> Self {
        Self { base, entries: Records { data, offsets }, tree, recent_nodes: RecentNodes::default() }
    }

    /// See [`Stream::create_snapshot`].
    pub fn create_snapshot(&self) -> Self {
        let streams = [&self.entries.data, &self.entries.offsets, &self.tree].map(Stream::create_snapshot);
        Self { recent_nodes: self.recent_nodes.clone(), ..Self::new(self.base.clone(), streams) }
    }

    /// Must run before the first append. `frontier` is that of all entries up to the end of the part.
    pub fn set_peaks(&mut self, frontier: &Frontier) {
        self.recent_nodes = RecentNodes::from_peaks(frontier.get_size(), frontier.get_peaks().to_vec());
    }

    /// Forgets all entries, and continues from `base`. The files stay.
    pub fn reset(&mut self, base: Frontier) {
        for stream in [&mut self.entries.data, &mut self.entries.offsets, &mut self.tree] {
            *stream = Stream::new(stream.files.clone(), &StreamState::default());
        }
        self.set_peaks(&base);
        self.base = base;
    }

    pub fn get_start(&self) -> u64 {
        self.base.get_size()
    }

    pub fn get_end(&self) -> u64 {
        self.get_start() + self.entries.get_count()
    }

    pub fn append_entry(&mut self, encoded: &[u8], leaf_hash: Hash) {
        self.append_entry_with_nodes(encoded, leaf_hash, &mut &[][..]);
    }

    /// `known_nodes` is as for [`RecentNodes::push`].
    pub fn append_entry_with_nodes(&mut self, encoded: &[u8], leaf_hash: Hash, known_nodes: &mut &[Hash]) {
        self.entries.append(&select_record_parts(encoded, &leaf_hash));
        self.recent_nodes.push(leaf_hash, known_nodes, |node| self.tree.append(&node.0));
    }

    /// `positions` must not start before the part.
    fn read_ranges(&self, positions: Range<u64>) -> Result<Vec<Range<u64>>> {
        let start = self.get_start();
        self.entries.read_ranges(positions.start - start..positions.end.saturating_sub(start))
    }

    pub fn read_range(&self, position: u64) -> Result<Range<u64>> {
        Ok(self.read_ranges(position..position + 1)?.remove(0))
    }

    /// Passes encoded entries to `visit`, and stops after at least one once they reach `max_bytes`.
    /// Returns their bytes.
    pub fn visit_entries(
        &self,
        mut positions: Range<u64>,
        max_bytes: u64,
        mut visit: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<u64> {
        let mut byte_count = 0;
        loop {
            let end = positions.end.min(positions.start.saturating_add(MAX_RANGE_COUNT));
            let mut ranges = self.read_ranges(positions.start..end)?;
            let last_index = ranges.iter().position(|range| {
                byte_count += get_encoded_length(range.end - range.start);
                byte_count >= max_bytes
            });
            ranges.truncate(last_index.map_or(usize::MAX, |index| index + 1));
            self.entries.visit_ranges(&ranges, |record| visit(split_record(record).0))?;
            positions.start = end;
            if last_index.is_some() || positions.is_empty() {
                return Ok(byte_count);
            }
        }
    }

    pub fn read_entry(&self, position: u64) -> Result<Entry> {
        let Range { start, end } = self.read_range(position)?;
        decode_entry(&self.entries.data.read(start..start + get_encoded_length(end - start))?)
    }

    fn compute_subtree_hash(&self, positions: Range<u64>) -> Result<Hash> {
        let is_short = |range: &Range<u64>| range.end - range.start <= MAX_UNHASHED_BYTES;
        let mut frontier = merkle::Frontier::default();
        for ranges in self.read_ranges(positions)?.chunk_by(|left, right| is_short(left) && is_short(right)) {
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
}

impl ProofSource for Part {
    type Error = Error;

    fn get_subtree_hash(&self, level: u32, index: u64) -> Result<Hash> {
        let (start, end) = (self.get_start(), self.get_end());
        let describe = || format!("subtree {index} of level {level} is outside entries {start}..{end}");
        if index >= end.checked_shr(level).unwrap_or(0) {
            return Err(Error::Failed(describe()));
        }
        let positions = index << level..(index + 1) << level;
        match self.recent_nodes.get(level, index) {
            Some(hash) => Ok(hash),
            None if positions.end <= start => {
                self.base.find_peak(level, index).ok_or_else(|| Error::Missing(describe()))
            }
            None if level >= STORED_LEVEL => {
                Ok(Hash(get_array(&self.tree.read(locate_stored_node(start, level, index))?, 0)))
            }
            None if positions.start >= start => self.compute_subtree_hash(positions),
            None => Ok(merkle::hash_children(
                &self.get_subtree_hash(level - 1, 2 * index)?,
                &self.get_subtree_hash(level - 1, 2 * index + 1)?,
            )),
        }
    }
}
