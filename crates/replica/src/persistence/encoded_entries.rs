//! Entries as they are stored and hashed, so that a download passes through servers undecoded.

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{Entry, Error, decode, encode};

/// The encodings of consecutive entries. Those from a peer are arbitrary bytes until they are proven.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EncodedEntries {
    lengths: Vec<u32>,
    bytes: Vec<u8>,
}

impl EncodedEntries {
    pub fn from_entries(entries: &[Entry]) -> Self {
        entries.iter().map(encode).collect()
    }

    pub fn push(&mut self, encoded: &[u8]) {
        self.lengths.push(u32::try_from(encoded.len()).expect("an entry fits into a message"));
        self.bytes.extend_from_slice(encoded);
    }

    pub fn len(&self) -> usize {
        self.lengths.len()
    }

    pub fn is_empty(&self) -> bool {
        self.lengths.is_empty()
    }

    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    /// Returns true if [`Self::iter`] yields [`Self::len`] encodings, which cover all bytes.
    pub fn is_well_formed(&self) -> bool {
        self.lengths.iter().map(|length| u64::from(*length)).sum::<u64>() == self.bytes.len() as u64
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut remaining = &self.bytes[..];
        self.lengths.iter().map_while(move |length| remaining.split_off(..*length as usize))
    }

    pub fn decode_entries(&self) -> Result<Vec<Entry>, Error> {
        self.iter().map(decode).collect()
    }
}

impl<T: AsRef<[u8]>> FromIterator<T> for EncodedEntries {
    fn from_iter<I: IntoIterator<Item = T>>(encodings: I) -> Self {
        let mut entries = Self::default();
        encodings.into_iter().for_each(|encoded| entries.push(encoded.as_ref()));
        entries
    }
}

#[cfg(test)]
mod tests {
    use meridel_types::merkle::{Frontier, hash_leaf};

    use super::*;
    use crate::EntryRange;

    #[test]
    fn a_range_verifies_only_with_the_proven_boundaries() {
        let mut frontier = Frontier::default();
        [&b"ab"[..], b"c"].into_iter().for_each(|encoded| frontier.push(hash_leaf(encoded)));
        let is_valid = |lengths: &[u32], bytes: &[u8]| {
            let entries = EncodedEntries { lengths: lengths.to_vec(), bytes: bytes.to_vec() };
            let range = EntryRange { entries, size: 2, ..EntryRange::default() };
            range.verify((2, frontier.compute_root())).is_ok()
        };
        assert!(is_valid(&[2, 1], b"abc"));
        assert!(!is_valid(&[1, 2], b"abc"));
        assert!(!is_valid(&[2, 1], b"abcd"));
        assert!(!is_valid(&[2, 1, u32::MAX], b"abc"));
    }
}
