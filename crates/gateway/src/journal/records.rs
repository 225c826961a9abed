//! An ordered map in SQLite that detects damage, which SQLite itself does not.
//!
//! The checksum of a row covers its key, its value and the key of the next row. A read verifies the
//! rows from the predecessor of its range on, so it detects a row that is altered, missing or
//! unreachable. The row with the empty key precedes all others. See journal/gateway-journal.md.

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{decode, encode};
use rusqlite::{Connection, params};

/// Longer values are stored apart, since SQLite reads a whole row to compare its key.
const MAX_INLINE_BYTES: usize = 256;

const SCHEMA: &str = "
    CREATE TABLE records (key BLOB PRIMARY KEY, body BLOB NOT NULL) STRICT, WITHOUT ROWID;
    CREATE TABLE blobs (id INTEGER PRIMARY KEY, bytes BLOB NOT NULL) STRICT;";

#[derive(BorshSerialize, BorshDeserialize)]
enum Value {
    Empty,
    Inline(Vec<u8>),
    Blob { id: i64, checksum: u32 },
}

struct Row {
    key: Vec<u8>,
    value: Value,
}

/// Consecutive verified rows.
struct Span {
    predecessor: Row,
    rows: Vec<Row>,
    /// Empty at the end of the table.
    next_key: Vec<u8>,
}

fn compute_checksum(key: &[u8], value: &[u8], next_key: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    for part in [key, value, next_key] {
        hasher.update(&(part.len() as u32).to_le_bytes());
        hasher.update(part);
    }
    hasher.finalize().to_le_bytes()
}

fn encode_body(key: &[u8], value: &Value, next_key: &[u8]) -> Vec<u8> {
    let mut body = encode(value);
    body.extend(compute_checksum(key, &body, next_key));
    body
}

fn decode_row(key: Vec<u8>, body: &[u8], next_key: &[u8]) -> Result<Row> {
    let parts = body.split_last_chunk();
    let (value, _) = parts
        .filter(|(value, checksum)| **checksum == compute_checksum(&key, value, next_key))
        .context("a record is damaged or missing")?;
    Ok(Row { key, value: decode(value)? })
}

/// The map, within a transaction.
#[derive(Clone, Copy)]
pub(crate) struct Records<'a>(pub &'a Connection);

impl Records<'_> {
    pub fn create_tables(self) -> Result<()> {
        self.0.execute_batch(SCHEMA)?;
        self.insert_row(&[], &Value::Empty, &[])
    }

    pub fn find_value<T: BorshDeserialize>(self, key: &[u8]) -> Result<Option<T>> {
        self.read_key(key)?.rows.pop().map(|row| self.load_value(row.value)).transpose()
    }

    /// Returns the records whose keys start with `prefix`, in the order of their keys.
    pub fn list_prefix<T: BorshDeserialize>(self, prefix: &[u8]) -> Result<Vec<(Vec<u8>, T)>> {
        self.load_rows(self.read_span(prefix, |key, _| key.starts_with(prefix))?)
    }

    /// Returns the first `limit` records with a key in `start..end`.
    pub fn list_range<T: BorshDeserialize>(
        self,
        start: &[u8],
        end: &[u8],
        limit: usize,
    ) -> Result<Vec<(Vec<u8>, T)>> {
        self.load_rows(self.read_span(start, |key, row_count| key < end && row_count < limit)?)
    }

    /// Reads every record, and fails if one is damaged or missing.
    pub fn verify_all(self) -> Result<()> {
        const ROWS_PER_READ: usize = 4096;
        let mut start = vec![0];
        while !start.is_empty() {
            let span = self.read_span(&start, |_, row_count| row_count < ROWS_PER_READ)?;
            span.rows.into_iter().try_for_each(|row| self.load_bytes(row.value).map(drop))?;
            start = span.next_key;
        }
        Ok(())
    }

    pub fn put_value(self, key: &[u8], value: &impl BorshSerialize) -> Result<()> {
        let Span { predecessor, rows, next_key } = self.read_key(key)?;
        let value = self.store_value(encode(value))?;
        if let Some(row) = rows.first() {
            self.delete_blob(&row.value)?;
            return self.update_row(key, &value, &next_key);
        }
        self.update_row(&predecessor.key, &predecessor.value, key)?;
        self.insert_row(key, &value, &next_key)
    }

    pub fn remove_key(self, key: &[u8]) -> Result<()> {
        let Span { predecessor, rows, next_key } = self.read_key(key)?;
        let Some(row) = rows.first() else { return Ok(()) };
        self.delete_blob(&row.value)?;
        self.update_row(&predecessor.key, &predecessor.value, &next_key)?;
        self.change_row("DELETE FROM records WHERE key = ?", [key])
    }

    fn read_key(self, key: &[u8]) -> Result<Span> {
        self.read_span(key, |other, _| other == key)
    }

    /// Reads from `start` on while `is_included` holds for a key and the number of rows before it.
    fn read_span(self, start: &[u8], is_included: impl Fn(&[u8], usize) -> bool) -> Result<Span> {
        let query = "SELECT key, body FROM records
            WHERE key >= (SELECT max(key) FROM records WHERE key < ?) ORDER BY key";
        let mut statement = self.0.prepare_cached(query)?;
        let mut results = statement.query_map([start], |row| <(Vec<u8>, Vec<u8>)>::try_from(row))?;
        let (mut key, mut body) = results.next().context("a record is missing")??;
        let mut rows = Vec::new();
        loop {
            let (next_key, next_body) = results.next().transpose()?.unwrap_or_default();
            ensure!((key.as_slice() < start) == rows.is_empty(), "the index of the records is damaged");
            rows.push(decode_row(key, &body, &next_key)?);
            ensure!(
                next_key.is_empty() || next_key.as_slice() >= start,
                "the index of the records is damaged"
            );
            if next_key.is_empty() || !is_included(&next_key, rows.len() - 1) {
                return Ok(Span { predecessor: rows.remove(0), rows, next_key });
            }
            (key, body) = (next_key, next_body);
        }
    }

    fn load_rows<T: BorshDeserialize>(self, span: Span) -> Result<Vec<(Vec<u8>, T)>> {
        span.rows.into_iter().map(|row| Ok((row.key, self.load_value(row.value)?))).collect()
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

    fn delete_blob(self, value: &Value) -> Result<()> {
        let Value::Blob { id, .. } = value else { return Ok(()) };
        self.change_row("DELETE FROM blobs WHERE id = ?", [id])
    }

    fn insert_row(self, key: &[u8], value: &Value, next_key: &[u8]) -> Result<()> {
        self.change_row("INSERT INTO records VALUES (?, ?)", params![key, encode_body(key, value, next_key)])
    }

    fn update_row(self, key: &[u8], value: &Value, next_key: &[u8]) -> Result<()> {
        let body = encode_body(key, value, next_key);
        self.change_row("UPDATE records SET body = ? WHERE key = ?", params![body, key])
    }

    fn change_row(self, statement: &str, values: impl rusqlite::Params) -> Result<()> {
        let row_count = self.0.prepare_cached(statement)?.execute(values)?;
        ensure!(row_count == 1, "the index of the records is damaged");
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
    fn a_flipped_bit_in_any_byte_gives_an_error_or_the_right_result() {
        let directory = tempfile::tempdir().unwrap();
        let (path, mut expected) = (directory.path().join("records"), BTreeMap::new());
        let connection = Connection::open(&path).unwrap();
        // Small pages give a small file interior, overflow and free pages.
        connection.execute_batch(&format!("PRAGMA page_size = 512; {DAMAGE_SETTINGS} BEGIN")).unwrap();
        let records = Records(&connection);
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
            let result = result.and_then(|()| compare_records(Records(&connection), &expected, &context));
            error_count += usize::from(result.is_err());
            file.write_all_at(&[byte], offset).unwrap();
        }
        assert!(error_count > original.len() / 5, "{error_count} errors in {} bytes", original.len());
    }
}
