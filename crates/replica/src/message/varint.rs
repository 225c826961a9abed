//! LEB128 for the positions and times that every packet carries.

use std::io::{Error, ErrorKind, Read, Result, Write};

use borsh::BorshDeserialize;

pub(super) fn write(value: &u64, writer: &mut impl Write) -> Result<()> {
    let (mut bytes, mut length, mut rest) = ([0; 10], 0, *value);
    while rest >= 0x80 {
        (bytes[length], length, rest) = (rest as u8 | 0x80, length + 1, rest >> 7);
    }
    bytes[length] = rest as u8;
    writer.write_all(&bytes[..=length])
}

/// Accepts only the shortest encoding.
pub(super) fn read(reader: &mut impl Read) -> Result<u64> {
    let mut value = 0;
    for shift in (0..64).step_by(7) {
        let byte = u8::deserialize_reader(reader)?;
        if (byte == 0 && shift > 0) || (shift == 63 && byte > 1) {
            break;
        }
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(value);
        }
    }
    Err(Error::new(ErrorKind::InvalidData, "a variable-length integer is padded or exceeds 64 bits"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_value_has_one_encoding() {
        for (value, length) in [(0, 1), (127, 1), (128, 2), (1 << 35, 6), (u64::MAX, 10)] {
            let mut bytes = Vec::new();
            write(&value, &mut bytes).unwrap();
            assert_eq!((read(&mut &bytes[..]).unwrap(), bytes.len()), (value, length));
        }
        for bytes in [&[0x80, 0][..], &[0x80], &[0xff; 10]] {
            assert!(read(&mut &bytes[..]).is_err(), "{bytes:?}");
        }
    }
}
