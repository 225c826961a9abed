//! The flags that show which optional conditions a batch has.
//!
//! Each byte holds seven flags, and its highest bit means that another byte follows. Only the first byte
//! can be 0, so each set of flags has one encoding.

use std::io;

use borsh::BorshDeserialize;

const FLAGS_PER_BYTE: usize = 7;
const CONTINUATION_BIT: u8 = 0x80;

pub(crate) fn write_flags<const N: usize>(flags: [bool; N], writer: &mut impl io::Write) -> io::Result<()> {
    let mut bits = flags.iter().rev().fold(0u64, |bits, flag| bits << 1 | u64::from(*flag));
    while bits >= CONTINUATION_BIT.into() {
        writer.write_all(&[bits as u8 | CONTINUATION_BIT])?;
        bits >>= FLAGS_PER_BYTE;
    }
    writer.write_all(&[bits as u8])
}

pub(crate) fn read_flags<const N: usize>(reader: &mut impl io::Read) -> io::Result<[bool; N]> {
    let mut bits = 0u64;
    for shift in (0..N).step_by(FLAGS_PER_BYTE) {
        let byte = u8::deserialize_reader(reader)?;
        bits |= u64::from(byte & !CONTINUATION_BIT) << shift;
        if bits >> N != 0 || (byte == 0 && shift > 0) {
            break;
        }
        if byte & CONTINUATION_BIT == 0 {
            return Ok(std::array::from_fn(|index| bits >> index & 1 == 1));
        }
    }
    let message = "the condition flags name an unknown condition, or end in a byte of 0";
    Err(io::Error::new(io::ErrorKind::InvalidData, message))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_set_of_flags_has_exactly_one_encoding() {
        let mut encodings = std::collections::BTreeSet::new();
        for bytes in (0..=u16::MAX).map(u16::to_le_bytes) {
            let mut remainder = &bytes[..];
            let Ok(flags) = read_flags::<9>(&mut remainder) else { continue };
            let mut encoded = Vec::new();
            write_flags(flags, &mut encoded).unwrap();
            assert_eq!(encoded, bytes[..2 - remainder.len()]);
            assert_eq!(encoded.len(), 1 + usize::from(flags[7] || flags[8]));
            encodings.insert(encoded);
        }
        assert_eq!(encodings.len(), 1 << 9);
    }
}
