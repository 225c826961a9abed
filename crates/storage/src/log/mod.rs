//! The write-ahead log.
//!
//! The records of one sync form a group. A group fills whole blocks of a prewritten segment, so a
//! sync changes no metadata and never rewrites a block that holds synced data. Each 512-byte
//! sector has its own checksum. A power loss leaves every sector valid, either old or new, which
//! tells a torn write from damage even in the last group. A position counts sectors.

mod allocator;
mod scan;
mod segments;
mod writer;

use allocator::Allocator;
pub use allocator::Releaser;
use borsh::{BorshDeserialize, BorshSerialize};
pub use scan::{LogScan, scan_log};
pub use segments::Segments;
pub use writer::{GroupWriter, Log, MAX_WRITE_DELAY};

use crate::{
    checksum::{CHECKSUM_BYTES, get_array, seal_block, verify_block},
    file_system::BLOCK_BYTES,
    manifest::Identity,
};

pub const LOG_DIRECTORY: &str = "log";
pub const SECTOR_BYTES: usize = 512;
const BLOCK_SECTORS: u64 = (BLOCK_BYTES / SECTOR_BYTES) as u64;
const HEADER_BYTES: usize = 8 + 4;
const SECTOR_PAYLOAD_BYTES: usize = SECTOR_BYTES - HEADER_BYTES - CHECKSUM_BYTES;

/// The first record that a checkpoint does not replace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogStart {
    /// The end of the group before the one that holds the record.
    pub position: u64,
    /// The number of earlier records in its group.
    pub skipped_count: u64,
}

impl LogStart {
    /// The log starts in segment 1, because tag 0 marks an empty sector.
    pub fn new(identity: &Identity) -> Self {
        Self { position: identity.log_segment_sectors, skipped_count: 0 }
    }
}

/// The header of a sector, which is the same throughout a group.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Header {
    /// The end of the previous group. It proves that the log was synced up to there, and it is
    /// below the start of the log in a recycled sector.
    tag: u64,
    payload_length: u32,
}

impl Header {
    fn get_sector_count(self) -> u64 {
        u64::from(self.payload_length).div_ceil(SECTOR_PAYLOAD_BYTES as u64).next_multiple_of(BLOCK_SECTORS)
    }

    /// Fills `sectors`, which begin at `first_index` in their segment, and advances `payload`.
    fn encode_sectors(self, first_index: u64, sectors: &mut [u8], payload: &mut &[u8]) {
        for (index, sector) in (first_index..).zip(sectors.chunks_exact_mut(SECTOR_BYTES)) {
            let (part, rest) = payload.split_at(payload.len().min(SECTOR_PAYLOAD_BYTES));
            *payload = rest;
            sector[..8].copy_from_slice(&self.tag.to_le_bytes());
            sector[8..HEADER_BYTES].copy_from_slice(&self.payload_length.to_le_bytes());
            sector[HEADER_BYTES..][..part.len()].copy_from_slice(part);
            sector[HEADER_BYTES + part.len()..].fill(0);
            seal_block(index, sector);
        }
    }

    /// Returns the header and the payload of a valid sector.
    fn decode_sector(index: u64, sector: &[u8]) -> Option<(Self, &[u8])> {
        let content = verify_block(index, sector)?;
        let tag = u64::from_le_bytes(get_array(content, 0));
        let payload_length = u32::from_le_bytes(get_array(content, 8));
        Some((Self { tag, payload_length }, &content[HEADER_BYTES..]))
    }
}
