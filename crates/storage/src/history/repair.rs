//! Rewrites damaged pages in place. See docs/storage.md#repair-in-place.
//!
//! Pages of offsets and of the tree are derived from the entries. Pages of entries come from peers,
//! and are checked against this node's own tree, so the peer needs nothing but those bytes.
//!
//! An attempt reads through the streams' overlays. When it meets another damaged page, that page is
//! derived or requested, and the attempt is repeated. Derived pages are kept, and the pages from peers double
//! between two attempts, so that all attempts together cost about as much as the last.

use std::{collections::BTreeMap, io, ops::Range, sync::mpsc, thread};

use borsh::BorshDeserialize;
use meridel_replica::{RepairStep, StoredRange};
use meridel_types::{
    Entry, Hash,
    merkle::{Frontier, ProofSource, hash_children, hash_leaf},
};

use super::{
    Damage, History, Part, Stream, StreamKind,
    damage::Page,
    part::{compute_record_length, select_record_parts, split_record},
    records::OFFSET_BYTES,
    stream::PAGE_DATA_BYTES,
    tree::{STORED_LEVEL, locate_stored_node},
};
use crate::error::{Error, Location, Result};

const PAGE_BYTES: u64 = PAGE_DATA_BYTES as u64;
const MAX_REQUEST_PAGES: u64 = 8;
/// Bounds the time of one step.
const MAX_DERIVED_PAGE_COUNT: usize = 64;
/// Bounds the memory of the pages that are derived for one page of entries, over many steps.
const MAX_KEPT_PAGE_COUNT: usize = 1 << 16;
const MAX_ENTRY_BYTES: u64 = 16 << 20;

fn get_page_bytes(page: u64) -> Range<u64> {
    page * PAGE_BYTES..(page + 1) * PAGE_BYTES
}

fn build_dependency_error() -> Error {
    Error::Missing("the repair depends on too many other damaged pages".into())
}

/// Returns the first of `range` that satisfies `is_reached`, or its end.
fn find_first(mut range: Range<u64>, is_reached: impl Fn(u64) -> bool) -> u64 {
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end);
        if is_reached(middle) { range.end = middle } else { range.start = middle + 1 }
    }
    range.start
}

/// Reads a stream without touching a page before its bytes are needed.
struct PageReader<'a> {
    stream: &'a Stream,
    offset: u64,
    unread: io::Cursor<Vec<u8>>,
    error: Option<Error>,
}

impl io::Read for PageReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unread.position() == self.unread.get_ref().len() as u64 {
            let end = get_page_bytes(self.offset / PAGE_BYTES).end.min(self.stream.get_length());
            let bytes = self.stream.read(self.offset..end).map_err(|error| self.error = Some(error));
            self.unread = io::Cursor::new(bytes.map_err(|()| io::ErrorKind::Other)?);
        }
        self.unread.read(buffer).inspect(|byte_count| self.offset += *byte_count as u64)
    }
}

/// The tree of a part, with the nodes that `is_recomputed` selects hashed from their children.
struct RecomputedTree<'a, F> {
    part: &'a Part,
    is_recomputed: F,
}

impl<F: Fn(u32, u64) -> bool> ProofSource for RecomputedTree<'_, F> {
    type Error = Error;

    fn get_subtree_hash(&self, level: u32, index: u64) -> Result<Hash> {
        if (index + 1) << level <= self.part.get_start() || !(self.is_recomputed)(level, index) {
            return self.part.get_subtree_hash(level, index);
        }
        if let Some(level) = level.checked_sub(1) {
            let left = self.get_subtree_hash(level, 2 * index)?;
            return Ok(hash_children(&left, &self.get_subtree_hash(level, 2 * index + 1)?));
        }
        let record = self.part.entries.data.read(self.part.read_range(index)?)?;
        let (encoded, stored_hash) = split_record(&record);
        let leaf_hash = hash_leaf(encoded);
        if select_record_parts(encoded, &leaf_hash) != [encoded, stored_hash] {
            return Err(Error::Failed(format!("entry {index} does not match its stored leaf hash")));
        }
        Ok(leaf_hash)
    }
}

impl Part {
    /// Returns the entry that holds byte `offset`, or an earlier one if offsets are damaged.
    fn find_position(&self, offset: u64) -> u64 {
        let is_reached = |position| self.read_range(position).map_or(true, |bytes| bytes.end > offset);
        find_first(self.get_start()..self.get_end(), is_reached)
    }

    /// Entries delimit themselves, so their offsets follow from parsing them.
    fn derive_offset_page(&self, page: u64) -> Result<Vec<u8>> {
        let bytes = get_page_bytes(page);
        let indexes = bytes.start / OFFSET_BYTES..bytes.end.div_ceil(OFFSET_BYTES);
        let (mut offset, mut ends) = (self.entries.read_start(indexes.start)?, Vec::new());
        for index in indexes {
            let mut reader =
                PageReader { stream: &self.entries.data, offset, unread: Default::default(), error: None };
            if let Err(error) = Entry::deserialize_reader(&mut io::Read::take(&mut reader, MAX_ENTRY_BYTES)) {
                return Err(reader
                    .error
                    .unwrap_or(Error::Failed(format!("cannot decode record {index}: {error}"))));
            }
            offset += compute_record_length(reader.offset - offset);
            ends.extend(offset.to_le_bytes());
        }
        Ok(ends[(bytes.start % OFFSET_BYTES) as usize..][..PAGE_DATA_BYTES].to_vec())
    }

    fn derive_tree_page(&self, page: u64) -> Result<Vec<u8>> {
        let (bytes, start) = (get_page_bytes(page), self.get_start());
        let locate = |level, index| locate_stored_node(start, level, index);
        let is_recomputed = |level, index| level >= STORED_LEVEL && locate(level, index).end > bytes.start;
        let tree = RecomputedTree { part: self, is_recomputed };
        let groups = start >> STORED_LEVEL..self.get_end() >> STORED_LEVEL;
        let first_group =
            find_first(groups.start + 1..groups.end, |group| locate(STORED_LEVEL, group).start > bytes.start)
                - 1;
        let nodes = (first_group..groups.end).flat_map(|group| {
            (0..=group.trailing_ones()).map(move |height| (STORED_LEVEL + height, group >> height))
        });
        let mut data = Vec::new();
        for (level, index) in nodes.take_while(|&(level, index)| locate(level, index).start < bytes.end) {
            let skipped_count = bytes.start.saturating_sub(locate(level, index).start) as usize;
            if is_recomputed(level, index) {
                data.extend(&tree.get_subtree_hash(level, index)?.0[skipped_count..]);
            }
        }
        data.truncate(PAGE_DATA_BYTES);
        Ok(data)
    }

    /// Checks the entries of a group of leaves against the tree, and returns where their bytes end.
    fn verify_group(&self, group: u64) -> Result<u64> {
        let (start, end) = (group << STORED_LEVEL, self.get_end().min((group + 1) << STORED_LEVEL));
        let mut actual = RecomputedTree { part: self, is_recomputed: |_, _| true }.get_peaks(start, end)?;
        let mut expected = self.get_peaks(start, end)?;
        // A derived page of the tree depends on the unverified entries, unlike the nodes in memory.
        if !self.tree.overlay.is_empty() && end - start == 1 << STORED_LEVEL {
            let (mut level, mut index) = (STORED_LEVEL, group);
            while self.recent_nodes.get(level, index).is_none() {
                (level, index) = (level + 1, index / 2);
            }
            let is_ancestor = |level: u32, index: u64| level < STORED_LEVEL || index == start >> level;
            actual.push(
                RecomputedTree { part: self, is_recomputed: is_ancestor }.get_subtree_hash(level, index)?,
            );
            expected.push(self.get_subtree_hash(level, index)?);
        }
        if actual != expected {
            return Err(Error::Failed(format!("entries {start}..{end} do not match the Merkle tree")));
        }
        Ok(self.read_range(end - 1)?.end)
    }

    /// Fails with [`Error::Failed`] if `segment` of the entries is of another ledger, whose checksums match too.
    /// It checks the first group of leaves that starts in the segment.
    pub fn check_segment_origin(&self, segment: u64) -> Result<()> {
        let files = &self.entries.data.files;
        let position = match (segment * files.segment_pages * PAGE_BYTES).checked_sub(1) {
            Some(previous_byte) => self.find_position(previous_byte) + 1,
            None => self.get_start(),
        };
        let group = position.div_ceil(1 << STORED_LEVEL);
        if group << STORED_LEVEL >= self.get_end() {
            return Ok(());
        }
        self.verify_group(group).map(drop).map_err(|error| match error {
            Error::Failed(cause) => Error::Failed(format!(
                "{} or its offsets or tree are of another ledger: {cause}; stop the node, and copy the \
                 file from a backup or another member",
                files.format_name(segment)
            )),
            error => error,
        })
    }

    /// Returns the end of the pages of entries, from `page` on, whose overlay is verified.
    fn verify_entry_pages(&self, page: u64) -> Result<u64> {
        let position = self.find_position(get_page_bytes(page).start);
        let (mut group, mut end) = (position >> STORED_LEVEL, page);
        while self.entries.data.overlay.contains_key(&end) {
            match self.verify_group(group) {
                Ok(end_offset) => end = end.max(end_offset / PAGE_BYTES),
                Err(error) if end == page => return Err(error),
                Err(_) => break,
            }
            group += 1;
        }
        Ok(end)
    }

    /// Runs `attempt`, and derives the pages of offsets and of the tree that it needs. Returns `None` at the end
    /// of a step, after which `needed` holds the pages that are still to be derived.
    fn run_with_derived_pages<T>(
        &mut self,
        needed: &mut Vec<Page>,
        attempt: impl Fn(&Self) -> Result<T>,
    ) -> Result<Option<T>> {
        for _ in 0..2 * MAX_DERIVED_PAGE_COUNT {
            let error = match needed.last().copied() {
                None => match attempt(self) {
                    Err(error) => error,
                    success => return success.map(Some),
                },
                Some((kind, page)) => match self.derive_page((kind, page)) {
                    Ok(data) => {
                        self.get_stream_mut(kind).overlay.insert(page, data);
                        needed.pop();
                        continue;
                    }
                    Err(error) => error,
                },
            };
            match error {
                Error::Damaged(Location::Page(kind, page), _) if kind != self.entries.data.files.kind => {
                    needed.push((kind, page));
                }
                error => return Err(error),
            }
        }
        let page_count = needed.len() + self.entries.offsets.overlay.len() + self.tree.overlay.len();
        if page_count > MAX_KEPT_PAGE_COUNT { Err(build_dependency_error()) } else { Ok(None) }
    }

    fn derive_page(&self, (kind, page): Page) -> Result<Vec<u8>> {
        if kind == self.tree.files.kind { self.derive_tree_page(page) } else { self.derive_offset_page(page) }
    }

    /// Returns the history up to the end of the part, from its files alone.
    pub fn compute_frontier(&mut self) -> Result<Frontier> {
        let frontier =
            self.run_with_derived_pages(&mut Vec::new(), |part| part.build_frontier(part.get_end()));
        self.clear_derived_pages();
        frontier?.ok_or_else(build_dependency_error)
    }

    fn clear_derived_pages(&mut self) {
        self.entries.offsets.overlay.clear();
        self.tree.overlay.clear();
    }

    fn get_stream_mut(&mut self, kind: StreamKind) -> &mut Stream {
        let streams = [&mut self.entries.data, &mut self.entries.offsets, &mut self.tree];
        streams.into_iter().find(|stream| stream.files.kind == kind).expect("the stream is of this part")
    }
}

/// The pages that the verification of a page of entries has derived so far. They depend on unverified entries,
/// so none is written.
#[derive(Default)]
struct DerivedPages {
    offsets: BTreeMap<u64, Vec<u8>>,
    tree: BTreeMap<u64, Vec<u8>>,
    needed: Vec<Page>,
}

/// The repair of one page at a time.
#[derive(Default)]
pub struct Repair {
    /// The page whose turn it is.
    cursor: Option<Page>,
    /// The page of `cursor`, or one that it depends on.
    target: Option<Page>,
    /// Unverified pages of entries.
    candidates: BTreeMap<u64, Vec<u8>>,
    /// Valid until a candidate is rejected.
    derived: DerivedPages,
    /// Up to this many candidates, the damaged pages after the last request are fetched before the next attempt.
    min_candidate_count: usize,
    last_requested_page: u64,
    /// Whether an attempt has needed the first page of `request`.
    is_request_needed: bool,
    /// The bytes that the target waits for, and their first page.
    request: Option<(StoredRange, u64)>,
    /// Set while another thread runs a step, and has the other fields.
    running_step: Option<mpsc::Receiver<(Repair, Result<RepairStep>)>>,
}

impl Repair {
    pub fn advance(&mut self, history: &mut History, damage: &Damage) -> Result<RepairStep> {
        if let Some(receiver) = &self.running_step {
            return match receiver.try_recv() {
                Ok((repair, result)) => {
                    *self = repair;
                    result
                }
                Err(mpsc::TryRecvError::Empty) => Ok(RepairStep::Working),
                Err(mpsc::TryRecvError::Disconnected) => {
                    Err(Error::Failed("the repair thread has stopped".into()))
                }
            };
        }
        if let Some((kind, segment)) = damage.find_unscanned_segment() {
            history.get_streams()[kind as usize].close_files();
            return self.run_step(history, damage, kind, move |_, part, damage| {
                damage.advance_scan(part.get_stream_mut(kind), segment).map(|()| RepairStep::Working)
            });
        }
        damage.remove_obsolete_markers()?;
        if let Some((range, _)) = self.request {
            return Ok(RepairStep::Needs(range));
        }
        if self.target.is_none() {
            self.cursor = damage.find_next_page(self.cursor);
            self.target = self.cursor;
        }
        let Some((kind, page)) = self.target else { return Ok(RepairStep::Complete) };
        self.run_step(history, damage, kind, move |repair, part, damage| {
            repair.attempt_target(part, damage, (kind, page))
        })
    }

    /// Runs `step` on the part of stream `kind`. If it can reach the archive, which may hang, another thread runs
    /// it on a snapshot. That stays valid, because the prefix only grows.
    fn run_step(
        &mut self,
        history: &mut History,
        damage: &Damage,
        kind: StreamKind,
        step: impl FnOnce(&mut Self, &mut Part, &Damage) -> Result<RepairStep> + Send + 'static,
    ) -> Result<RepairStep> {
        let part = if StreamKind::SUFFIX.contains(&kind) { &mut history.suffix } else { &mut history.prefix };
        if part.entries.data.archive_reader.is_none() {
            return step(self, part, damage);
        }
        let (mut repair, mut part, damage) = (std::mem::take(self), part.create_snapshot(), damage.clone());
        let (sender, receiver) = mpsc::channel();
        self.running_step = Some(receiver);
        (thread::Builder::new().name("store-repair".into()))
            .spawn(move || {
                let result = step(&mut repair, &mut part, &damage);
                _ = sender.send((repair, result));
            })
            .map(|_| RepairStep::Working)
            .map_err(|error| Error::Io(format!("cannot start thread store-repair: {error}")))
    }

    fn attempt_target(&mut self, part: &mut Part, damage: &Damage, (kind, page): Page) -> Result<RepairStep> {
        let stream = part.get_stream_mut(kind);
        if page >= stream.get_page_count() || stream.read_page(page).is_ok() {
            damage.remove_page((kind, page));
            self.select_next_target();
            return Ok(RepairStep::Working);
        }
        let entry_kind = part.entries.data.files.kind;
        if let Some(next_page) = self.find_prefetch_page(damage, entry_kind) {
            self.is_request_needed = false;
            return self.request_pages(part, damage, next_page);
        }
        self.min_candidate_count = 0;
        std::mem::swap(&mut part.entries.data.overlay, &mut self.candidates);
        let result = self.rewrite_target(part, damage, (kind, page));
        std::mem::swap(&mut part.entries.data.overlay, &mut self.candidates);
        part.clear_derived_pages();
        match result {
            Ok(step) => Ok(step),
            Err(error @ Error::Damaged(Location::Page(_, needed), _)) => {
                damage.schedule_repair(error)?;
                if kind == entry_kind {
                    (self.min_candidate_count, self.is_request_needed) = (2 * self.candidates.len(), true);
                    self.request_pages(part, damage, needed)
                } else {
                    self.target = Some((entry_kind, needed));
                    Ok(RepairStep::Working)
                }
            }
            Err(Error::Missing(_)) => {
                self.select_next_target();
                Ok(RepairStep::Blocked)
            }
            Err(error) => Err(error),
        }
    }

    fn find_prefetch_page(&self, damage: &Damage, kind: StreamKind) -> Option<u64> {
        let mut page = self.last_requested_page;
        while self.candidates.len() < self.min_candidate_count {
            let is_later = |next: &Page| next.0 == kind && next.1 > page;
            page = damage.find_next_page(Some((kind, page))).filter(is_later)?.1;
            if !self.candidates.contains_key(&page) {
                return Some(page);
            }
        }
        None
    }

    fn rewrite_target(&mut self, part: &mut Part, damage: &Damage, (kind, page): Page) -> Result<RepairStep> {
        if kind != part.entries.data.files.kind {
            let mut needed = Vec::new();
            let Some(data) =
                part.run_with_derived_pages(&mut needed, |part| part.derive_page((kind, page)))?
            else {
                return self.schedule_dependencies(part, damage, needed);
            };
            return part.get_stream_mut(kind).files.rewrite_pages(page, &data).map(|()| RepairStep::Working);
        }
        part.entries.data.read_page(page)?;
        let DerivedPages { offsets, tree, mut needed } = std::mem::take(&mut self.derived);
        (part.entries.offsets.overlay, part.tree.overlay) = (offsets, tree);
        let result = part.run_with_derived_pages(&mut needed, |part| part.verify_entry_pages(page));
        if let Err(Error::Failed(cause)) = result {
            tracing::warn!(cause, "a peer supplied wrong bytes for a damaged page");
            part.entries.data.overlay.clear();
            return Ok(RepairStep::Rejected);
        }
        let [offsets, tree] = [&mut part.entries.offsets.overlay, &mut part.tree.overlay].map(std::mem::take);
        self.derived = DerivedPages { offsets, tree, needed };
        let Some(end) = result? else { return Ok(RepairStep::Working) };
        // Offsets that were derived across an earlier, unverified page could shift true entries.
        if let Some(&first) = part.entries.data.overlay.keys().next()
            && first < page
            && !self.derived.offsets.is_empty()
        {
            self.target = Some((kind, first));
            return Ok(RepairStep::Working);
        }
        let Stream { files, overlay, .. } = &mut part.entries.data;
        let verified: Vec<_> = overlay.extract_if(page..end, |_, _| true).collect();
        for run in
            verified.chunk_by(|(left, _), (right, _)| left + 1 == *right && right % files.segment_pages > 0)
        {
            files.rewrite_pages(run[0].0, &Vec::from_iter(run.iter().flat_map(|(_, data)| data).copied()))?;
            run.iter().for_each(|(page, _)| damage.remove_page((kind, *page)));
        }
        // The remaining candidates belong to a group that the next page needs too.
        self.target = overlay.keys().find(|next| **next >= end).map(|next| (kind, *next)).or(self.target);
        Ok(RepairStep::Working)
    }

    /// No read may have met the damaged pages that the target depends on. In ascending order, each needs few others.
    fn schedule_dependencies(
        &mut self,
        part: &Part,
        damage: &Damage,
        mut pages: Vec<Page>,
    ) -> Result<RepairStep> {
        for stream in [&part.entries.offsets, &part.tree] {
            pages.extend(stream.overlay.keys().map(|page| (stream.files.kind, *page)));
        }
        pages.retain(|page| !damage.contains_page(*page));
        if pages.is_empty() {
            return Err(build_dependency_error());
        }
        for (kind, page) in pages {
            let message = format!("page {page} of {} is damaged", kind.get_prefix());
            damage.schedule_repair(Error::Damaged(Location::Page(kind, page), message))?;
        }
        *self = Self::default();
        Ok(RepairStep::Working)
    }

    fn request_pages(&mut self, part: &Part, damage: &Damage, page: u64) -> Result<RepairStep> {
        let (kind, offset) = (part.entries.data.files.kind, get_page_bytes(page).start);
        let position = part.find_position(offset);
        let pages = (page..page + MAX_REQUEST_PAGES).take_while(|page| damage.contains_page((kind, *page)));
        let range = StoredRange {
            position,
            offset: offset - part.entries.read_start(position - part.get_start())?,
            length: (pages.count() * PAGE_DATA_BYTES) as u32,
        };
        (self.request, self.last_requested_page) = (Some((range, page)), page);
        Ok(RepairStep::Needs(range))
    }

    /// Keeps the whole pages among `bytes`, if they answer the open request. Without one, it stays open for another peer.
    pub fn supply_bytes(&mut self, range: StoredRange, bytes: &[u8]) {
        let is_answer =
            |(requested, _): &mut (StoredRange, u64)| *requested == range && bytes.len() >= PAGE_DATA_BYTES;
        if let Some((_, page)) = self.request.take_if(is_answer) {
            let pages = bytes.chunks_exact(PAGE_DATA_BYTES).take(range.length as usize / PAGE_DATA_BYTES);
            // The derived pages depend on the earlier candidates.
            std::iter::zip(page.., pages)
                .for_each(|(page, data)| _ = self.candidates.entry(page).or_insert(data.into()));
        }
    }

    /// The current target gets its next turn after all other damaged pages, unless it may not need the open request.
    pub fn select_next_target(&mut self) {
        if self.request.take().is_some() && !self.is_request_needed {
            self.min_candidate_count = 0;
        } else {
            *self = Self { cursor: self.cursor, ..Self::default() };
        }
    }
}
