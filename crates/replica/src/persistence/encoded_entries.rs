//! Entries as they are stored and hashed, so that a download passes through servers undecoded.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{Entry, Error, Hash, TableKeyHasher, decode, encode, merkle::hash_leaf};

/// The encodings of consecutive entries. Those from a peer are arbitrary bytes until they are proven.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EncodedEntries {
    lengths: Vec<u32>,
    /// Shared, so that a clone copies only the lengths.
    bytes: Arc<Vec<u8>>,
}

impl EncodedEntries {
    pub fn from_entries(entries: &[Entry]) -> Self {
        entries.iter().map(encode).collect()
    }

    pub fn push(&mut self, encoded: &[u8]) {
        self.lengths.push(u32::try_from(encoded.len()).expect("an entry fits into a message"));
        Arc::make_mut(&mut self.bytes).extend_from_slice(encoded);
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

    pub(crate) fn compute_leaf_hashes(&self) -> Vec<Hash> {
        self.iter().map(hash_leaf).collect()
    }
}

/// Proven entries, with all that can be derived from them without a ledger.
#[derive(Clone, Debug, Default)]
pub(crate) struct DecodedEntries {
    pub encoded: EncodedEntries,
    pub entries: Vec<Entry>,
    pub leaf_hashes: Vec<Hash>,
}

impl DecodedEntries {
    /// `leaf_hashes` must be those of `encoded`. With `key_hasher`, each batch caches its table keys.
    pub fn new(
        encoded: EncodedEntries,
        leaf_hashes: Vec<Hash>,
        key_hasher: Option<TableKeyHasher>,
    ) -> Result<Self, Error> {
        let entries = encoded.decode_entries()?;
        if let Some(hasher) = key_hasher {
            entries.iter().filter_map(Entry::as_batch).for_each(|batch| _ = batch.get_table_keys(&hasher));
        }
        Ok(Self { encoded, entries, leaf_hashes })
    }

    pub fn from_entries(entries: &[Entry]) -> Self {
        let encoded = EncodedEntries::from_entries(entries);
        Self { leaf_hashes: encoded.compute_leaf_hashes(), encoded, entries: entries.to_vec() }
    }

    pub fn from_encoded(encoded: EncodedEntries) -> Result<Self, Error> {
        let leaf_hashes = encoded.compute_leaf_hashes();
        Self::new(encoded, leaf_hashes, None)
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn skip_first(&mut self, count: usize) {
        if count > 0 {
            self.encoded = self.encoded.iter().skip(count).collect();
            self.entries.drain(..count.min(self.entries.len()));
            self.leaf_hashes.drain(..count.min(self.leaf_hashes.len()));
        }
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
            let entries = EncodedEntries { lengths: lengths.to_vec(), bytes: bytes.to_vec().into() };
            let range = EntryRange { entries, size: 2, ..EntryRange::default() };
            range.verify((2, frontier.compute_root())).is_ok()
        };
        assert!(is_valid(&[2, 1], b"abc"));
        assert!(!is_valid(&[1, 2], b"abc"));
        assert!(!is_valid(&[2, 1], b"abcd"));
        assert!(!is_valid(&[2, 1, u32::MAX], b"abc"));
    }
}
