//! The store as an ordered map of typed values.

use std::{cell::RefCell, io};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{decode, encode};
use rusqlite::Connection;

use super::store::Store;

/// The last field of a value, which journals before version 4 lack.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Trailing<T>(pub Option<T>);

impl<T> Default for Trailing<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T: BorshSerialize> BorshSerialize for Trailing<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.iter().try_for_each(|value| value.serialize(writer))
    }
}

impl<T: BorshDeserialize> BorshDeserialize for Trailing<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let Encoded(bytes) = Encoded::deserialize_reader(reader)?;
        (!bytes.is_empty()).then(|| T::try_from_slice(&bytes)).transpose().map(Self)
    }
}

/// The end of a value, as its bytes.
pub(super) struct Encoded(Vec<u8>);

impl Encoded {
    pub fn new(value: &impl BorshSerialize) -> Self {
        Self(encode(value))
    }

    pub fn get_length(&self) -> usize {
        self.0.len()
    }
}

impl BorshSerialize for Encoded {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.0)
    }
}

impl BorshDeserialize for Encoded {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes).map(|_| Self(bytes))
    }
}

/// Records that the caller of an operation has encoded, which takes that work off the journal's one thread.
#[derive(Default)]
pub(super) struct PreparedRecords {
    bytes: Vec<u8>,
    /// The offsets of each record's key, its value and its end.
    offsets: Vec<[usize; 3]>,
}

impl PreparedRecords {
    pub fn add_record(&mut self, key: &[u8], value: &impl BorshSerialize) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(key);
        value.serialize(&mut self.bytes).expect("encoding into memory fails only above 2^32 elements");
        self.offsets.push([start, start + key.len(), self.bytes.len()]);
    }

    pub fn list_records(&self) -> impl ExactSizeIterator<Item = (&[u8], &[u8])> {
        self.offsets.iter().map(|&[key, value, end]| (&self.bytes[key..value], &self.bytes[value..end]))
    }
}

/// The map, within a transaction.
#[derive(Clone, Copy)]
pub(super) struct Records<'a> {
    connection: &'a Connection,
    store: &'a RefCell<Store>,
}

impl<'a> Records<'a> {
    pub fn new(connection: &'a Connection, store: &'a RefCell<Store>) -> Self {
        Self { connection, store }
    }

    /// For the tables of version 1.
    pub fn get_connection(self) -> &'a Connection {
        self.connection
    }

    pub fn find_value<T: BorshDeserialize>(self, key: &[u8]) -> Result<Option<T>> {
        self.store.borrow().find_value(self.connection, key, |bytes| Ok(decode(bytes)?))
    }

    /// Returns the length of the encoded value.
    pub fn find_value_length(self, key: &[u8]) -> Result<Option<u64>> {
        self.store.borrow().find_value_length(key)
    }

    /// Returns the records whose keys start with `prefix`, in the order of their keys.
    pub fn list_prefix<T: BorshDeserialize>(self, prefix: &[u8]) -> Result<Vec<(Vec<u8>, T)>> {
        let mut records = Vec::new();
        self.store.borrow().visit_prefix(self.connection, prefix, |key, bytes| {
            records.push((key.into(), decode(bytes)?));
            Ok(())
        })?;
        Ok(records)
    }

    /// Returns the first `limit` records of the table of `start` with a key in `start..end`.
    pub fn list_range<T: BorshDeserialize>(
        self,
        start: &[u8],
        end: &[u8],
        limit: usize,
    ) -> Result<Vec<(Vec<u8>, T)>> {
        let mut records = Vec::new();
        if limit > 0 {
            self.store.borrow_mut().visit_range(self.connection, start, end, |key, bytes| {
                records.push((key.into(), decode(bytes)?));
                Ok(records.len() < limit)
            })?;
        }
        Ok(records)
    }

    pub fn put_value(self, key: &[u8], value: &impl BorshSerialize) -> Result<()> {
        self.store.borrow_mut().set_value(self.connection, key, Some(&encode(value)))
    }

    /// `suffix` completes each key.
    pub fn put_prepared(self, prepared: &PreparedRecords, suffix: &[u8]) -> Result<()> {
        let (mut store, mut key) = (self.store.borrow_mut(), Vec::new());
        prepared.list_records().try_for_each(|(key_start, value)| {
            key_start.clone_into(&mut key);
            key.extend_from_slice(suffix);
            store.set_value(self.connection, &key, Some(value))
        })
    }

    pub fn remove_key(self, key: &[u8]) -> Result<()> {
        self.store.borrow_mut().set_value(self.connection, key, None)
    }
}

/// Runs `test` on an empty journal.
#[cfg(test)]
pub(super) fn run_with_records<T>(test: impl FnOnce(Records) -> T) -> T {
    let (directory, connection) = (tempfile::tempdir().unwrap(), Connection::open_in_memory().unwrap());
    let files = super::store::Files::new(&directory.path().join("journal"));
    let mut store = Store::new(files, Default::default(), std::sync::Arc::new(|| ()));
    store.create_tables(&connection, 0).unwrap();
    test(Records::new(&connection, &RefCell::new(store)))
}
