//! The log's files: prewriting, recycling and erasing them.
//!
//! Nothing is written to a segment before its successor durably exists. So data in the last
//! segment proves that a later one was lost.

use std::ops::Range;

use super::{BLOCK_SECTORS, Header, LOG_DIRECTORY, LogScan, SECTOR_BYTES};
use crate::{
    error::Result,
    file_system::{AlignedBuffer, BLOCK_BYTES, Directory, File, Mode, format_numbered_name},
    manifest::Identity,
};

const PREFIX: &str = "segment";

#[derive(Clone)]
pub struct Segments {
    directory: Directory,
    pub sector_count: u64,
}

/// The directory's temporary file, on its way to become a segment.
pub struct PartialSegment {
    file: File,
    written_count: u64,
}

fn format_name(segment: u64) -> String {
    format_numbered_name(PREFIX, segment)
}

impl Segments {
    pub fn new(root: &Directory, identity: &Identity) -> Self {
        Self { directory: root.join(LOG_DIRECTORY), sector_count: identity.log_segment_sectors }
    }

    pub fn get_segment_bytes(&self) -> usize {
        self.sector_count as usize * SECTOR_BYTES
    }

    /// Returns the segment after the last one that must exist when the log ends at `end`.
    pub fn get_required_end(&self, end: u64) -> u64 {
        end.div_ceil(self.sector_count) + 1
    }

    pub fn open_for_writing(&self, segment: u64) -> Result<File> {
        self.directory.open(&format_name(segment), Mode::DurableWrite)
    }

    /// Returns `None` if the segment is missing or short.
    pub fn read(&self, segment: u64) -> Result<Option<Vec<u8>>> {
        let Some(file) = self.directory.try_open(&format_name(segment), Mode::DirectRead)? else {
            return Ok(None);
        };
        let mut buffer = AlignedBuffer::default();
        let bytes = buffer.get_slice(self.get_segment_bytes());
        Ok(file.try_read(0, bytes)?.then(|| bytes.to_vec()))
    }

    /// Creates the directory and segments of empty sectors.
    pub fn prewrite(&self, segments: Range<u64>) -> Result<()> {
        if segments.is_empty() {
            return Ok(());
        }
        self.directory.create()?;
        for segment in segments {
            self.prewrite_part(&mut None, segment, u64::MAX)?;
        }
        Ok(())
    }

    /// Continues to prewrite `segment` up to `position`. Returns true if it is complete, and exists.
    pub fn prewrite_part(
        &self,
        partial: &mut Option<PartialSegment>,
        segment: u64,
        position: u64,
    ) -> Result<bool> {
        let PartialSegment { file, written_count } = match partial {
            Some(partial) => partial,
            None => partial
                .insert(PartialSegment { file: self.directory.create_temporary_file()?, written_count: 0 }),
        };
        let end = (position - segment * self.sector_count).min(self.sector_count);
        if *written_count < end {
            let mut bytes = vec![0; (end - *written_count) as usize * SECTOR_BYTES];
            Header::default().encode_sectors(*written_count, &mut bytes, &mut &[][..]);
            file.write_through(*written_count * SECTOR_BYTES as u64, &bytes)?;
            *written_count = end;
        }
        if end == self.sector_count {
            self.directory.persist_temporary_file(file, &format_name(segment))?;
            *partial = None;
        }
        Ok(partial.is_none())
    }

    /// Renames `retired` to the start of `free` and deletes those that do not fit there.
    /// Returns the new end of the segments.
    pub fn recycle(&self, retired: Range<u64>, mut free: Range<u64>) -> Result<u64> {
        if retired.is_empty() {
            return Ok(free.start);
        }
        for name in retired.map(format_name) {
            match free.next() {
                Some(segment) => self.directory.rename(&name, &self.directory, &format_name(segment))?,
                None => self.directory.remove(&name)?,
            }
        }
        self.directory.sync()?;
        Ok(free.start)
    }

    pub fn copy_to(&self, destination: &Directory) -> Result<()> {
        for name in self.directory.list_numbers(PREFIX)?.into_iter().map(format_name) {
            let bytes = self.directory.read_file(&name)?.unwrap_or_default();
            destination.replace_file(&name, |file| file.write(0, &bytes))?;
        }
        Ok(())
    }

    /// Erases everything after the end of the log, so that no later group can be completed by a
    /// sector from before this opening, and makes the rest durable. Returns the usable segments.
    pub fn trim(&self, scan: &LogScan) -> Result<Range<u64>> {
        self.directory.create()?;
        for segment in self.directory.list_numbers(PREFIX)? {
            if !scan.segments.contains(&segment) {
                self.directory.remove(&format_name(segment))?;
            }
        }
        let mut buffer = AlignedBuffer::default();
        for positions in &scan.dirty_ranges {
            let index = positions.start % self.sector_count;
            let block_count = (positions.end - positions.start) / BLOCK_SECTORS;
            let bytes = buffer.get_slice(block_count as usize * BLOCK_BYTES);
            Header::default().encode_sectors(index, bytes, &mut &[][..]);
            let file = self.open_for_writing(positions.start / self.sector_count)?;
            file.write(index * SECTOR_BYTES as u64, bytes)?;
        }
        // A killed process may have left its last group, or a rename, visible but not durable.
        for segment in
            scan.last_group.start / self.sector_count..scan.last_group.end.div_ceil(self.sector_count)
        {
            if scan.segments.contains(&segment) {
                self.open_for_writing(segment)?.sync()?;
            }
        }
        self.directory.sync()?;
        let end = scan.segments.end.max(self.get_required_end(scan.last_group.end + 1));
        self.prewrite(scan.segments.end..end)?;
        Ok(scan.segments.start..end)
    }
}
