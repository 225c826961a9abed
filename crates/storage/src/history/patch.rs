//! Rewrites damaged pages of entries in place, from entries that the replica fetches again.

use std::ops::Range;

use meridel_types::{Entry, encode, merkle};

use super::{
    Part, Stream, StreamFiles, StreamState, StreamWriter, part::select_record_parts, stream::PAGE_DATA_BYTES,
    tree::STORED_LEVEL,
};
use crate::error::{Error, Result};

pub struct Patch {
    /// The entries that are still needed. They end with a group of leaves, so that the stored tree
    /// yields the root that proves them, and no later proof reads them.
    pub positions: Range<u64>,
    /// Where the first of them starts in the stream.
    offset: u64,
    damaged_bytes: Range<u64>,
    pages: Stream,
    writer: StreamWriter,
}

/// Returns the first position of `part` whose bytes satisfy `is_reached`, or the end of `part`.
fn find_position(part: &Part, is_reached: impl Fn(&Range<u64>) -> bool) -> Result<u64> {
    let (mut low, mut high) = (0, part.get_end());
    while low < high {
        let middle = low.midpoint(high);
        if is_reached(&part.entries.read_ranges(middle..middle + 1)?[0]) {
            high = middle
        } else {
            low = middle + 1
        }
    }
    Ok(low)
}

impl Patch {
    /// Returns `None` if `damaged_pages`, which are in one segment, hold any of the newest entries
    /// of `prefix`. A start needs those.
    pub fn plan(prefix: &Part, damaged_pages: Range<u64>) -> Result<Option<Self>> {
        let page_bytes = PAGE_DATA_BYTES as u64;
        let damaged_bytes = damaged_pages.start * page_bytes..damaged_pages.end * page_bytes;
        let start = find_position(prefix, |bytes| bytes.end > damaged_bytes.start)?;
        let end = find_position(prefix, |bytes| bytes.start >= damaged_bytes.end)?
            .next_multiple_of(1 << STORED_LEVEL);
        if end >= prefix.get_end() {
            return Ok(None);
        }
        let files = &prefix.entries.data.files;
        let is_local = files.list_local_segments()?.contains(&(damaged_pages.start / files.segment_pages));
        let directory =
            files.archive.clone().filter(|_| !is_local).unwrap_or_else(|| files.directory.clone());
        let files = StreamFiles { directory, ..files.clone() };
        Ok(Some(Self {
            positions: start..end,
            offset: prefix.entries.read_ranges(start..start + 1)?[0].start,
            damaged_bytes,
            pages: Stream::new(
                files.clone(),
                &StreamState { page_count: damaged_pages.start, tail: Vec::new() },
            ),
            writer: StreamWriter::new(files),
        }))
    }

    /// Takes the first of `positions`. The pages are durable once `positions` is empty.
    pub fn write_entries(&mut self, entries: &[Entry]) -> Result<()> {
        let end = self.positions.start + entries.len() as u64;
        if end > self.positions.end {
            return Err(Error::Failed(format!(
                "{} entries exceed the gap {:?}",
                entries.len(),
                self.positions
            )));
        }
        for encoded in entries.iter().map(encode) {
            for bytes in select_record_parts(&encoded, &merkle::hash_leaf(&encoded)) {
                let to_index = |offset: u64| bytes.len().min(offset.saturating_sub(self.offset) as usize);
                self.pages
                    .append(&bytes[to_index(self.damaged_bytes.start)..to_index(self.damaged_bytes.end)]);
                self.offset += bytes.len() as u64;
            }
        }
        if let Some(chunk) = self.pages.take_chunk(0) {
            self.writer.write(&chunk)?;
        }
        self.positions.start = end;
        if self.positions.is_empty() { self.writer.sync() } else { Ok(()) }
    }
}
