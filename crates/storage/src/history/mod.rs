//! The committed entries, their Merkle tree and the epoch links.
//!
//! Entries are in the prefix, which starts at position 0. After a state sync, new ones go to the
//! suffix. The prefix grows through the gap between them, then absorbs the suffix, so that its
//! files end up the same as on any other node.

mod archive;
mod archive_reader;
mod damage;
mod link_copy;
mod part;
mod read_watchdog;
mod records;
mod repair;
mod scrubber;
mod stream;
mod tree;

use std::ops::Range;

pub use archive::{Archiver, archive_for_free_space, count_due_segments};
pub use archive_reader::ArchiveReader;
use borsh::{BorshDeserialize, BorshSerialize};
pub use damage::Damage;
pub use link_copy::{LINK_COPY_DIRECTORY, reconcile_copies};
use meridel_replica::StoredRange;
use meridel_types::{
    Entry, EpochLink, ExecutedEntry, Hash, LedgerCommitment, encode,
    merkle::{self, Frontier, ProofSource},
};
pub use part::Part;
use records::Records;
pub use repair::Repair;
pub use scrubber::Scrubber;
pub use stream::{Chunk, Stream, StreamFiles, StreamKind, StreamState, StreamWriter};
use tree::EdgeRoots;
pub use tree::RecentNodes;

use crate::{
    StoreOptions,
    error::{Error, Result, decode_checked},
    file_system::Directory,
    manifest::Manifest,
};

pub const HISTORY_DIRECTORY: &str = "history";
pub const STREAM_COUNT: usize = StreamKind::ALL.len();

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryState {
    /// In the order of [`StreamKind::ALL`].
    pub streams: [StreamState; STREAM_COUNT],
    /// The history before the suffix. Its size is 0 if there is no suffix.
    pub suffix_base: Frontier,
    /// The history up to the ends of the prefix and of the suffix, so that no damaged page can
    /// prevent a start. Format version 1 has none.
    pub frontiers: Option<[Frontier; 2]>,
}

pub struct History {
    prefix: Part,
    suffix: Part,
    links: Records,
    /// True if there has been a suffix since the opening. The durable manifest may name its files.
    has_used_suffix: bool,
    edge_roots: EdgeRoots,
}

pub fn decode_entry(encoded: &[u8]) -> Result<Entry> {
    decode_checked(encoded, "an entry, whose file `meridel doctor --verify-data` names")
}

impl History {
    /// Returns the history as of `manifest`, for reading. It touches no file.
    pub fn new(root: &Directory, manifest: &Manifest, options: &StoreOptions) -> Result<Self> {
        let build_stream = |kind| -> Result<Stream> {
            let files = StreamFiles::new(kind, root, &manifest.identity, options)?;
            Ok(Stream::new(files, &manifest.history.streams[kind as usize]))
        };
        let build_part = |base, [data, offsets, tree]: [StreamKind; 3]| -> Result<Part> {
            Ok(Part::new(base, [build_stream(data)?, build_stream(offsets)?, build_stream(tree)?]))
        };
        let suffix_base = &manifest.history.suffix_base;
        Ok(Self {
            prefix: build_part(Frontier::default(), StreamKind::PREFIX)?,
            suffix: build_part(suffix_base.clone(), StreamKind::SUFFIX)?,
            links: Records {
                data: build_stream(StreamKind::Links)?,
                offsets: build_stream(StreamKind::LinkOffsets)?,
            },
            edge_roots: EdgeRoots::default(),
            has_used_suffix: suffix_base.get_size() > 0,
        })
    }

    /// Returns the history as of `manifest`, for appending, and discards anything later.
    pub fn recover(
        root: &Directory,
        manifest: &Manifest,
        options: &StoreOptions,
        damage: &Damage,
    ) -> Result<Self> {
        let mut history = Self::new(root, manifest, options)?;
        for (Stream { files, .. }, state) in history.get_streams().into_iter().zip(&manifest.history.streams)
        {
            if StreamKind::LINKS.contains(&files.kind) {
                reconcile_copies(root, files, 0..state.page_count)?;
            }
            files.check_segments(state.page_count).or_else(|error| damage.schedule_repair(error))?;
            files.truncate(state.page_count)?;
        }
        let [prefix, suffix] =
            manifest.history.frontiers.clone().map_or_else(|| history.compute_frontiers(), Ok)?;
        history.prefix.set_peaks(&prefix);
        history.suffix.set_peaks(&suffix);
        Ok(history)
    }

    /// Returns [`HistoryState::frontiers`] for a manifest that has none.
    pub fn compute_frontiers(&mut self) -> Result<[Frontier; 2]> {
        Ok([self.prefix.compute_frontier()?, self.suffix.compute_frontier()?])
    }

    /// Returns the streams in the order of [`StreamKind::ALL`].
    pub fn get_streams(&self) -> [&Stream; STREAM_COUNT] {
        let Self { prefix, suffix, links, .. } = self;
        [
            &prefix.entries.data,
            &prefix.entries.offsets,
            &prefix.tree,
            &links.data,
            &links.offsets,
            &suffix.entries.data,
            &suffix.entries.offsets,
            &suffix.tree,
        ]
    }

    pub fn get_streams_mut(&mut self) -> [&mut Stream; STREAM_COUNT] {
        let Self { prefix, suffix, links, .. } = self;
        [
            &mut prefix.entries.data,
            &mut prefix.entries.offsets,
            &mut prefix.tree,
            &mut links.data,
            &mut links.offsets,
            &mut suffix.entries.data,
            &mut suffix.entries.offsets,
            &mut suffix.tree,
        ]
    }

    /// Valid after `take_chunk(0)` on every stream.
    pub fn get_state(&self) -> Result<HistoryState> {
        let [prefix, suffix] = self.get_parts().map(|part| part.build_frontier(part.get_end()));
        Ok(HistoryState {
            streams: self.get_streams().map(Stream::get_state),
            suffix_base: self.suffix.base.clone(),
            frontiers: Some([prefix?, suffix?]),
        })
    }

    pub fn get_parts(&self) -> [&Part; 2] {
        [&self.prefix, &self.suffix]
    }

    /// Applies [`Part::check_segment_origin`] to every segment of the prefix, and compares the root in the
    /// first link with the tree.
    pub fn check_origin(&self) -> Result<()> {
        let entries = &self.prefix.entries.data;
        (0..entries.get_page_count().div_ceil(entries.files.segment_pages))
            .try_for_each(|segment| self.prefix.check_segment_origin(segment))?;
        if self.get_link_count() == 0 {
            return Ok(());
        }
        let LedgerCommitment { size, history_root, .. } = self.read_link(0)?.certificate.header.ledger;
        // A state sync stores links before their entries, and can leave a gap.
        if self.get_gap().is_none()
            && size <= self.get_size()
            && self.build_frontier(size)?.compute_root() != history_root
        {
            return Err(Error::Failed(format!(
                "the first epoch link does not match the first {size} entries, so {} is of another ledger; \
                 stop the node, delete that file and start the node",
                self.links.data.files.format_name(0)
            )));
        }
        Ok(())
    }

    fn has_suffix(&self) -> bool {
        self.suffix.get_start() > 0
    }

    pub fn has_used_suffix(&self) -> bool {
        self.has_used_suffix
    }

    pub fn get_size(&self) -> u64 {
        self.prefix.get_end().max(self.suffix.get_end())
    }

    pub fn get_gap(&self) -> Option<Range<u64>> {
        Some(self.prefix.get_end()..self.suffix.get_start()).filter(|gap| !gap.is_empty())
    }

    /// Returns the position from which no entry is missing.
    pub fn get_complete_start(&self) -> u64 {
        self.get_gap().map_or(0, |gap| gap.end)
    }

    pub fn get_link_count(&self) -> u64 {
        self.links.get_count()
    }

    pub fn get_byte_count(&self) -> u64 {
        self.get_streams().map(Stream::get_length).iter().sum()
    }

    /// `tree_nodes` is empty, or has the interior nodes that `entries` complete.
    pub fn append_entries(&mut self, entries: &[ExecutedEntry], mut tree_nodes: &[Hash]) {
        let part = if self.has_suffix() { &mut self.suffix } else { &mut self.prefix };
        for entry in entries {
            part.append_entry_with_nodes(&entry.encoded, entry.leaf_hash, &mut tree_nodes);
        }
    }

    pub fn open_gap(&mut self, frontier: &Frontier) -> Result<()> {
        let (size, end) = (self.get_size(), frontier.get_size());
        if self.has_used_suffix || end <= size {
            return Err(Error::Failed(format!(
                "gap {size}..{end} is empty, or is not the first since the opening"
            )));
        }
        self.suffix.reset(frontier.clone());
        self.has_used_suffix = true;
        Ok(())
    }

    pub fn fill_gap(&mut self, entries: &[Entry]) -> Result<()> {
        let gap = self.get_gap().unwrap_or_default();
        if entries.len() as u64 > gap.end - gap.start {
            return Err(Error::Failed(format!("{} entries exceed the gap {gap:?}", entries.len())));
        }
        for encoded in entries.iter().map(encode) {
            self.prefix.append_entry(&encoded, merkle::hash_leaf(&encoded));
        }
        Ok(())
    }

    /// If the gap is closed, copies about `max_bytes` of the suffix to the prefix. It drops the
    /// suffix once the prefix holds all of it.
    pub fn absorb_suffix(&mut self, max_bytes: u64) -> Result<()> {
        if !self.has_suffix() || self.get_gap().is_some() {
            return Ok(());
        }
        let Self { prefix, suffix, .. } = self;
        if prefix.get_end() < suffix.get_end() {
            suffix.visit_entries(prefix.get_end()..suffix.get_end(), max_bytes, |encoded| {
                prefix.append_entry(encoded, merkle::hash_leaf(encoded));
                Ok(())
            })?;
        }
        if prefix.get_end() == suffix.get_end() {
            suffix.reset(Frontier::default());
        }
        Ok(())
    }

    pub fn append_link(&mut self, link: &EpochLink) {
        self.links.append(&[&encode(link)]);
    }

    pub fn read_link(&self, epoch: u64) -> Result<EpochLink> {
        let ranges = self.links.read_ranges(epoch..epoch.saturating_add(1))?;
        decode_checked(&self.links.data.read(ranges[0].clone())?, "an epoch link")
    }

    fn select_part(&self, position: u64) -> &Part {
        if self.has_suffix() && position >= self.suffix.get_start() { &self.suffix } else { &self.prefix }
    }

    /// Passes encoded entries to `visit`, and stops after at least one once they reach `max_bytes`.
    pub fn visit_entries(
        &self,
        positions: Range<u64>,
        max_bytes: u64,
        mut visit: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let positions = match self.get_gap() {
            Some(gap) if gap.contains(&positions.start) => {
                return Err(Error::Missing(format!("entry {} is in the gap {gap:?}", positions.start)));
            }
            Some(gap) if positions.start < gap.start => positions.start..positions.end.min(gap.start),
            _ => positions,
        };
        let split = self.suffix.get_start();
        if positions.start >= split || positions.end <= split {
            return self.select_part(positions.start).visit_entries(positions, max_bytes, visit).map(drop);
        }
        let byte_count = self.prefix.visit_entries(positions.start..split, max_bytes, &mut visit)?;
        if byte_count < max_bytes {
            self.suffix.visit_entries(split..positions.end, max_bytes - byte_count, visit)?;
        }
        Ok(())
    }

    /// Passes each of `positions`, and its encoded entry, to `visit`, in bounded memory.
    pub fn scan_entries(
        &self,
        positions: Range<u64>,
        mut visit: impl FnMut(u64, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let mut position = positions.start;
        while position < positions.end {
            self.visit_entries(position..positions.end, 1 << 20, |encoded| {
                position += 1;
                visit(position - 1, encoded)
            })?;
        }
        Ok(())
    }

    pub fn read_entry(&self, position: u64) -> Result<Entry> {
        self.select_part(position).read_entry(position)
    }

    /// Appends the bytes of `range` to `bytes`, up to the gap, the end of the history or the first error.
    pub fn read_stored_bytes(&self, range: StoredRange, bytes: &mut Vec<u8>) -> Result<()> {
        let part = self.select_part(range.position);
        if range.position >= part.get_end() {
            return Ok(());
        }
        let part_bytes = part.entries.data.get_length();
        let start = part.entries.read_start(range.position - part.get_start())?.saturating_add(range.offset);
        let end = start.saturating_add(range.length.into()).min(part_bytes);
        for offset in (start..end).step_by(stream::PAGE_DATA_BYTES) {
            bytes.extend(part.entries.data.read(offset..end.min(offset + stream::PAGE_DATA_BYTES as u64))?);
        }
        // Once the gap is closed, the suffix continues the prefix.
        let (position, offset) = (part.get_end(), start.saturating_sub(part_bytes));
        let length = range.length - end.saturating_sub(start) as u32;
        if length == 0 {
            Ok(())
        } else {
            self.read_stored_bytes(StoredRange { position, offset, length }, bytes)
        }
    }
}

impl ProofSource for History {
    type Error = Error;

    fn get_subtree_hash(&self, level: u32, index: u64) -> Result<Hash> {
        let is_in_prefix = index < self.prefix.get_end().checked_shr(level).unwrap_or(0);
        let part = if is_in_prefix || !self.has_suffix() { &self.prefix } else { &self.suffix };
        part.get_subtree_hash(level, index)
    }

    fn compute_edge_root(&self, start: u64, end: u64) -> Result<Hash> {
        self.edge_roots.get_or_compute(start..end, || Ok(merkle::fold_peaks(&self.get_peaks(start, end)?)))
    }
}
