//! Records of any length, addressed by index.

use std::ops::Range;

use super::stream::Stream;
use crate::{
    checksum::get_array,
    error::{Error, Result},
};

pub const OFFSET_BYTES: u64 = 8;

pub struct Records {
    pub data: Stream,
    /// The end of each record in `data`.
    pub offsets: Stream,
}

impl Records {
    pub fn get_count(&self) -> u64 {
        self.offsets.get_length() / OFFSET_BYTES
    }

    /// Appends the concatenation of `parts` as one record.
    pub fn append(&mut self, parts: &[&[u8]]) {
        parts.iter().for_each(|part| self.data.append(part));
        self.offsets.append(&self.data.get_length().to_le_bytes());
    }

    /// Returns where the record starts in `data`, without reading where it ends.
    pub fn read_start(&self, index: u64) -> Result<u64> {
        let Some(previous) = index.checked_sub(1) else { return Ok(0) };
        let end = self.offsets.read(previous * OFFSET_BYTES..index * OFFSET_BYTES)?;
        Ok(u64::from_le_bytes(get_array(&end, 0)))
    }

    /// Returns the range in `data` of each record.
    pub fn read_ranges(&self, indexes: Range<u64>) -> Result<Vec<Range<u64>>> {
        let count = self.get_count();
        if indexes.is_empty() || indexes.end > count {
            let name = self.data.files.kind.get_prefix();
            return Err(Error::Failed(format!("{indexes:?} is not a non-empty range of the {count} {name}")));
        }
        let bytes =
            self.offsets.read(indexes.start.saturating_sub(1) * OFFSET_BYTES..indexes.end * OFFSET_BYTES)?;
        let ends = bytes.chunks_exact(OFFSET_BYTES as usize).map(|end| u64::from_le_bytes(get_array(end, 0)));
        let offsets: Vec<u64> = (indexes.start == 0).then_some(0).into_iter().chain(ends).collect();
        if !offsets.is_sorted() {
            return Err(Error::Failed(format!("the offsets of records {indexes:?} decrease")));
        }
        Ok(offsets.windows(2).map(|pair| pair[0]..pair[1]).collect())
    }

    /// Passes each of the adjacent `ranges` to `visit`, with one read for all.
    pub fn visit_ranges(
        &self,
        ranges: &[Range<u64>],
        mut visit: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let (Some(first), Some(last)) = (ranges.first(), ranges.last()) else { return Ok(()) };
        let bytes = self.data.read(first.start..last.end)?;
        let get_record = |range: &Range<u64>| {
            &bytes[(range.start - first.start) as usize..(range.end - first.start) as usize]
        };
        ranges.iter().try_for_each(|range| visit(get_record(range)))
    }
}
