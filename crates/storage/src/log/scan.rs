//! Reads the log, and decides whether it ends in a torn write or in damage.

use std::ops::Range;

use super::{BLOCK_SECTORS, Header, LogStart, SECTOR_BYTES, Segments};
use crate::error::{Result, decode_checked};

pub struct LogScan {
    /// The records of all complete groups, up to the first that is not.
    pub records: Vec<Vec<u8>>,
    /// The positions of the last complete group. The log continues at its end.
    pub last_group: Range<u64>,
    /// Why synced records may be missing.
    pub damage: Option<String>,
    /// The consecutive segments that exist.
    pub(super) segments: Range<u64>,
    /// Blocks after the end that hold a new or invalid sector. No range spans two segments.
    pub(super) dirty_ranges: Vec<Range<u64>>,
}

impl LogScan {
    pub fn has_torn_tail(&self) -> bool {
        !self.dirty_ranges.is_empty()
    }
}

enum Probe {
    Complete(Vec<u8>, Range<u64>),
    /// A valid sector of the group was never written, so the group was never synced.
    Unsynced,
    Invalid(u64),
}

struct Image {
    first_segment: u64,
    sector_count: u64,
    segments: Vec<Vec<u8>>,
}

impl Image {
    fn get_end(&self) -> u64 {
        (self.first_segment + self.segments.len() as u64) * self.sector_count
    }

    fn decode_sector(&self, position: u64) -> Option<(Header, &[u8])> {
        let segment = &self.segments[(position / self.sector_count - self.first_segment) as usize];
        let index = position % self.sector_count;
        Header::decode_sector(index, &segment[index as usize * SECTOR_BYTES..][..SECTOR_BYTES])
    }

    fn probe_group(&self, start: u64, tag: u64) -> Probe {
        let (mut payload, mut header, mut invalid_position) = (Vec::new(), None, None);
        let mut position = start;
        while position < start + header.map_or(BLOCK_SECTORS, Header::get_sector_count) {
            if position >= self.get_end() {
                return Probe::Unsynced;
            }
            match self.decode_sector(position) {
                None => invalid_position = invalid_position.or(Some(position)),
                Some((found, part)) if found.tag == tag && *header.get_or_insert(found) == found => {
                    payload.extend_from_slice(part);
                }
                Some(_) => return Probe::Unsynced,
            }
            position += 1;
        }
        payload.truncate(header.unwrap_or_default().payload_length as usize);
        invalid_position.map_or(Probe::Complete(payload, start..position), Probe::Invalid)
    }

    /// A group starts at the end of the previous one, or at the next segment.
    fn read_group_after(&self, end: u64) -> Probe {
        match self.probe_group(end, end) {
            Probe::Unsynced => self.probe_group(end.next_multiple_of(self.sector_count), end),
            probe => probe,
        }
    }

    /// Inspects the sectors after the end of the log for evidence of lost groups.
    fn inspect_tail(&self, scan: &mut LogScan) {
        let end = scan.last_group.end;
        for block in (end..self.get_end()).step_by(BLOCK_SECTORS as usize) {
            let positions = block..block + BLOCK_SECTORS;
            let get_tag = |position| self.decode_sector(position).map_or(end, |(header, _)| header.tag);
            let highest_tag = positions.clone().map(get_tag).max().unwrap_or(0);
            if highest_tag > end && scan.damage.is_none() {
                scan.damage =
                    Some(format!("the log ends at sector {end} but was synced up to {highest_tag}"));
            }
            match scan.dirty_ranges.last_mut() {
                _ if highest_tag < end => {}
                Some(last) if last.end == block && block % self.sector_count != 0 => last.end = positions.end,
                _ => scan.dirty_ranges.push(positions),
            }
        }
    }

    /// Returns true if the last segment holds part of a group that follows `end`.
    fn is_last_segment_used(&self, end: u64) -> bool {
        let start = self.get_end().saturating_sub(self.sector_count).max(end);
        (start..self.get_end())
            .any(|position| self.decode_sector(position).is_some_and(|(h, _)| h.tag >= end))
    }
}

/// Reads the log from `start` and changes nothing.
pub fn scan_log(segments: &Segments, start: LogStart) -> Result<LogScan> {
    let sector_count = segments.sector_count;
    let mut image =
        Image { first_segment: start.position / sector_count, sector_count, segments: Vec::new() };
    while let Some(bytes) = segments.read(image.get_end() / sector_count)? {
        image.segments.push(bytes);
    }
    let mut scan = LogScan {
        records: Vec::new(),
        last_group: start.position..start.position,
        damage: None,
        segments: image.first_segment..image.get_end() / sector_count,
        dirty_ranges: Vec::new(),
    };
    loop {
        match image.read_group_after(scan.last_group.end) {
            Probe::Complete(payload, positions) => {
                scan.records.extend(decode_checked::<Vec<Vec<u8>>>(&payload, "a group of log records")?);
                scan.last_group = positions;
            }
            Probe::Unsynced => break,
            Probe::Invalid(position) => {
                let (segment, index) = (position / sector_count, position % sector_count);
                scan.damage = Some(format!("sector {index} of log segment {segment} has a wrong checksum"));
                break;
            }
        }
    }
    image.inspect_tail(&mut scan);
    let end = scan.last_group.end;
    if scan.segments.end < segments.get_required_end(end) || image.is_last_segment_used(end) {
        scan.damage.get_or_insert(format!("log segment {} is missing or truncated", scan.segments.end));
    }
    if scan.records.len() < start.skipped_count as usize {
        scan.damage.get_or_insert(format!("the synced group after log sector {end} is missing"));
    }
    scan.records.drain(..scan.records.len().min(start.skipped_count as usize));
    Ok(scan)
}
