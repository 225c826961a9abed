//! An ordered map of typed values that detects a record that is altered, missing or unreachable.

use std::{
    cell::{RefCell, RefMut},
    io,
};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{decode, encode};
use rusqlite::Connection;

use super::rows::{RowCache, Value, read_rows};

/// Longer values are stored apart, since SQLite reads a whole row to compare its key.
const MAX_INLINE_BYTES: usize = 256;

const SCHEMA: &str = "
    CREATE TABLE records (key BLOB PRIMARY KEY, body BLOB NOT NULL) STRICT, WITHOUT ROWID;
    CREATE TABLE blobs (id INTEGER PRIMARY KEY, bytes BLOB NOT NULL) STRICT;";

/// The last field of a value, which journals before version 4 lack.
pub(super) struct Trailing<T>(pub Option<T>);

impl<T: BorshSerialize> BorshSerialize for Trailing<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.iter().try_for_each(|value| value.serialize(writer))
    }
}

impl<T: BorshDeserialize> BorshDeserialize for Trailing<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes)?;
        (!bytes.is_empty()).then(|| T::try_from_slice(&bytes)).transpose().map(Self)
    }
}

/// The map, within a transaction. Call `write_changes` before the commit.
#[derive(Clone, Copy)]
pub(super) struct Records<'a>(pub &'a Connection, pub &'a RefCell<RowCache>);

impl<'a> Records<'a> {
    pub fn create_tables(self) -> Result<()> {
        self.0.execute_batch(SCHEMA)?;
        self.1.borrow_mut().create_first_row();
        Ok(())
    }

    fn borrow_cache(self) -> Result<RefMut<'a, RowCache>> {
        let mut cache = self.1.borrow_mut();
        cache.evict_if_full(self.0).map(|()| cache)
    }

    pub fn write_changes(self) -> Result<()> {
        self.1.borrow_mut().write_changes(self.0)
    }

    pub fn find_value<T: BorshDeserialize>(self, key: &[u8]) -> Result<Option<T>> {
        if let Some(fjall) = &mut self.1.borrow_mut().fjall {
            return Ok(fjall.find_value(key)?.map(|bytes| decode(&bytes)).transpose()?);
        }
        self.borrow_cache()?.find_value(self.0, key)?.map(|value| self.load_value(value)).transpose()
    }

    /// Returns the records whose keys start with `prefix`, in the order of their keys.
    pub fn list_prefix<T: BorshDeserialize>(self, prefix: &[u8]) -> Result<Vec<(Vec<u8>, T)>> {
        self.list_records(prefix, |key, _| key.starts_with(prefix))
    }

    /// Returns the first `limit` records with a key in `start..end`.
    pub fn list_range<T: BorshDeserialize>(
        self,
        start: &[u8],
        end: &[u8],
        limit: usize,
    ) -> Result<Vec<(Vec<u8>, T)>> {
        self.list_records(start, |key, record_count| key < end && record_count < limit)
    }

    /// Reads every stored record, and fails if one is damaged or missing.
    pub fn verify_all(self) -> Result<()> {
        read_rows(self.0, &[0], |_, row| self.load_bytes(row.value).map(|_| true))
    }

    pub fn put_value(self, key: &[u8], value: &impl BorshSerialize) -> Result<()> {
        if let Some(fjall) = &mut self.1.borrow_mut().fjall {
            return fjall.set_value(key, Some(encode(value)));
        }
        let value = self.store_value(encode(value))?;
        self.delete_blob(self.borrow_cache()?.insert_row(self.0, key, value)?)
    }

    pub fn remove_key(self, key: &[u8]) -> Result<()> {
        if let Some(fjall) = &mut self.1.borrow_mut().fjall {
            return fjall.set_value(key, None);
        }
        self.delete_blob(self.borrow_cache()?.remove_row(self.0, key)?)
    }

    /// Reads from `start` on while `is_included` holds for a key and the number of records before it.
    fn list_records<T: BorshDeserialize>(
        self,
        start: &[u8],
        is_included: impl Fn(&[u8], usize) -> bool,
    ) -> Result<Vec<(Vec<u8>, T)>> {
        if let Some(fjall) = &mut self.1.borrow_mut().fjall {
            let records = fjall.list_records(start, is_included)?;
            return records.into_iter().map(|(key, bytes)| Ok((key, decode(&bytes)?))).collect();
        }
        let (mut cache, mut records) = (self.borrow_cache()?, Vec::new());
        let mut key = cache.find_next_key(self.0, start)?;
        while !key.is_empty() && is_included(&key, records.len()) {
            let (value, next_key) =
                cache.visit_row(self.0, &key, |row| (row.value.clone(), row.next_key.clone()))?;
            records.push((std::mem::replace(&mut key, next_key).into_vec(), self.load_value(value)?));
        }
        Ok(records)
    }

    fn load_value<T: BorshDeserialize>(self, value: Value) -> Result<T> {
        Ok(decode(&self.load_bytes(value)?)?)
    }

    fn load_bytes(self, value: Value) -> Result<Vec<u8>> {
        Ok(match value {
            Value::Empty => Vec::new(),
            Value::Inline(bytes) => bytes,
            Value::Blob { id, checksum } => {
                let mut statement = self.0.prepare_cached("SELECT bytes FROM blobs WHERE id = ?")?;
                let bytes: Vec<u8> =
                    statement.query_row([id], |row| row.get(0)).context("a value is damaged or missing")?;
                ensure!(crc32fast::hash(&bytes) == checksum, "a value is damaged");
                bytes
            }
        })
    }

    fn store_value(self, bytes: Vec<u8>) -> Result<Value> {
        Ok(match bytes.len() {
            0 => Value::Empty,
            1..=MAX_INLINE_BYTES => Value::Inline(bytes),
            _ => {
                let id = self.0.prepare_cached("INSERT INTO blobs (bytes) VALUES (?)")?.insert([&bytes])?;
                Value::Blob { id, checksum: crc32fast::hash(&bytes) }
            }
        })
    }

    fn delete_blob(self, value: Option<Value>) -> Result<()> {
        let Some(Value::Blob { id, .. }) = value else { return Ok(()) };
        let row_count = self.0.prepare_cached("DELETE FROM blobs WHERE id = ?")?.execute([id])?;
        ensure!(row_count == 1, "a value is damaged or missing");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeMap, fs, os::unix::fs::FileExt};

    use meridel_types::Hash;

    use super::*;
    use crate::journal::database::DAMAGE_SETTINGS;

    const KEY_COUNT: u32 = 96;

    fn build_key(number: u32) -> Vec<u8> {
        Hash::digest_value("key", &number).0[..12].into()
    }

    /// Fails if any read fails, and panics if one returns something other than `expected`.
    fn compare_records(records: Records, expected: &BTreeMap<Vec<u8>, Vec<u8>>, context: &str) -> Result<()> {
        // Every key is tried, so that an error for one cannot hide a wrong result for another.
        let mut result = Ok(());
        for key in (0..KEY_COUNT).map(build_key) {
            let compare =
                |value: Option<Vec<u8>>| assert_eq!(value.as_ref(), expected.get(&key), "{context}");
            result = result.and(records.find_value(&key).map(compare));
        }
        assert_eq!(&BTreeMap::from_iter(records.list_range(&[0], &[0xff; 13], usize::MAX)?), expected);
        result
    }

    #[test]
    fn cached_and_stored_records_agree_with_a_map() {
        let (connection, cache, mut expected) =
            (Connection::open_in_memory().unwrap(), RefCell::default(), BTreeMap::new());
        let records = Records(&connection, &cache);
        records.create_tables().unwrap();
        for step in 0..20_000u32 {
            let [choice, number, length, ..] = Hash::digest_value("step", &step).0;
            let key = build_key(u32::from(number) % KEY_COUNT);
            match choice {
                0..90 => {
                    records.remove_key(&key).unwrap();
                    expected.remove(&key);
                }
                90..180 => {
                    let value = vec![step as u8; 2 * usize::from(length)];
                    records.put_value(&key, &value).unwrap();
                    expected.insert(key, value);
                }
                180..210 => assert_eq!(records.find_value(&key).unwrap().as_ref(), expected.get(&key)),
                210..240 => {
                    let range = expected
                        .range(key.clone()..)
                        .take(3)
                        .map(|(key, value)| (key.clone(), value.clone()));
                    assert_eq!(records.list_range(&key, &[0xff; 13], 3).unwrap(), Vec::from_iter(range));
                }
                _ => {
                    records.write_changes().unwrap();
                    compare_records(Records(&connection, &RefCell::default()), &expected, "stored").unwrap();
                    if length < 200 {
                        cache.take();
                    }
                }
            }
        }
    }

    #[test]
    fn a_flipped_bit_in_any_byte_gives_an_error_or_the_right_result() {
        let directory = tempfile::tempdir().unwrap();
        let (path, mut expected) = (directory.path().join("records"), BTreeMap::new());
        let connection = Connection::open(&path).unwrap();
        // Small pages give a small file interior, overflow and free pages.
        connection.execute_batch(&format!("PRAGMA page_size = 512; {DAMAGE_SETTINGS} BEGIN")).unwrap();
        let cache = RefCell::default();
        let records = Records(&connection, &cache);
        records.create_tables().unwrap();
        for step in 0..4 * KEY_COUNT {
            let [choice, number, ..] = Hash::digest_value("step", &step).0;
            let key = build_key(u32::from(number) % KEY_COUNT);
            if choice < 80 {
                records.remove_key(&key).unwrap();
                expected.remove(&key);
            } else {
                let value = vec![step as u8; if choice > 248 { 700 } else { usize::from(choice % 8) }];
                records.put_value(&key, &value).unwrap();
                expected.insert(key, value);
            }
            // Writing each change leaves freed space, as in a journal that has run for long.
            records.write_changes().unwrap();
        }
        connection.execute_batch("COMMIT").unwrap();
        compare_records(records, &expected, "without damage").unwrap();
        drop(connection);

        let (original, mut error_count) = (fs::read(&path).unwrap(), 0);
        let file = fs::File::options().write(true).open(&path).unwrap();
        for (offset, &byte) in (0u64..).zip(&original) {
            let bit = 1 << (Hash::digest_value("bit", &offset).0[0] % 8);
            file.write_all_at(&[byte ^ bit], offset).unwrap();
            let connection = Connection::open(&path).unwrap();
            let result = connection.execute_batch(&format!("{DAMAGE_SETTINGS} BEGIN")).map_err(Into::into);
            let context = format!("offset {offset}");
            let result = result.and_then(|()| {
                compare_records(Records(&connection, &RefCell::default()), &expected, &context)
            });
            error_count += usize::from(result.is_err());
            file.write_all_at(&[byte], offset).unwrap();
        }
        assert!(error_count > original.len() / 5, "{error_count} errors in {} bytes", original.len());
    }
}
