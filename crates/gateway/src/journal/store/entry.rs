//! The encoding of a key with its value, which the log and the blocks of runs share.

use std::ops::Range;

use anyhow::{Context, Result, bail};
use smallvec::SmallVec;

const ENTRY_DAMAGE: &str = "a record is damaged";

pub type Key = SmallVec<[u8; 48]>;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// The key is deleted, whatever older runs hold.
    Tombstone = 0,
    Inline = 1,
    /// The value's bytes are the location of the value in a value file.
    Pointer = 2,
}

/// An entry within a buffer.
#[derive(Clone)]
pub struct EntryRanges {
    pub key: Range<usize>,
    pub kind: Kind,
    pub value: Range<usize>,
}

pub fn write_number(output: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        output.push(number as u8 | 0x80);
        number >>= 7;
    }
    output.push(number as u8);
}

/// Reads the LEB128 number at `offset`, and advances that.
pub fn read_number(bytes: &[u8], offset: &mut usize) -> Result<u64> {
    let mut number = 0;
    for shift in (0..64).step_by(7) {
        let byte = *bytes.get(*offset).context(ENTRY_DAMAGE)?;
        *offset += 1;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(number);
        }
    }
    bail!(ENTRY_DAMAGE)
}

/// Returns the range of the value in `output`.
pub fn write_entry(output: &mut Vec<u8>, key: &[u8], kind: Kind, value: &[u8]) -> Range<usize> {
    write_number(output, key.len() as u64);
    write_number(output, (value.len() as u64) << 2 | kind as u64);
    output.extend_from_slice(key);
    output.extend_from_slice(value);
    output.len() - value.len()..output.len()
}

/// Returns `None` at the end of `bytes`. The next entry starts at the end of this one's value.
pub fn read_entry(bytes: &[u8], mut offset: usize) -> Result<Option<EntryRanges>> {
    if offset == bytes.len() {
        return Ok(None);
    }
    let (key_length, header) = (read_number(bytes, &mut offset)?, read_number(bytes, &mut offset)?);
    let kind =
        *[Kind::Tombstone, Kind::Inline, Kind::Pointer].get(header as usize & 3).context(ENTRY_DAMAGE)?;
    let key_end = offset.saturating_add(key_length as usize);
    let end = key_end.saturating_add((header >> 2) as usize);
    if key_length == 0 || end > bytes.len() {
        bail!(ENTRY_DAMAGE);
    }
    Ok(Some(EntryRanges { key: offset..key_end, kind, value: key_end..end }))
}
