//! The rows of the journal in SQLite, which detects no damage itself, and a write-back cache of them.
//!
//! The checksum of a row covers its key, its value and the key of the next row. So a verified row also
//! proves that no key lies between it and the next, and the cache answers for that whole interval. A change
//! touches only cached intervals, so SQLite is up to date for all others. The row with the empty key
//! precedes all others. See journal/gateway-journal.md.

use std::{collections::BTreeMap, ops::Bound};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{decode, encode};
use rusqlite::{Connection, params};
use smallvec::SmallVec;

/// About 30 MB. A payment touches 25 rows, and needs them in three commits.
const MAX_CACHED_ROW_COUNT: usize = 100_000;
const INDEX_DAMAGE: &str = "the index of the records is damaged";

pub(super) type Key = SmallVec<[u8; 48]>;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) enum Value {
    Empty,
    Inline(Vec<u8>),
    Blob { id: i64, checksum: u32 },
}

pub(super) struct Row {
    pub value: Value,
    /// Empty at the end of the table.
    pub next_key: Key,
}

/// It is valid until another connection commits.
#[derive(Default)]
pub(super) struct RowCache {
    pub fjall: Option<super::fjall_store::FjallStore>,
    rows: BTreeMap<Key, Row>,
    /// The keys that are not written yet, and whether SQLite has a row for each.
    changes: BTreeMap<Key, bool>,
}

fn compute_checksum(key: &[u8], value: &[u8], next_key: &[u8]) -> [u8; 4] {
    let mut input = SmallVec::<[u8; 512]>::new();
    for part in [key, value, next_key] {
        input.extend_from_slice(&(part.len() as u32).to_le_bytes());
        input.extend_from_slice(part);
    }
    crc32fast::hash(&input).to_le_bytes()
}

fn decode_row(key: &[u8], body: &[u8], next_key: &[u8]) -> Result<Row> {
    let parts = body.split_last_chunk();
    let (value, _) = parts
        .filter(|(value, checksum)| **checksum == compute_checksum(key, value, next_key))
        .context("a record is damaged or missing")?;
    Ok(Row { value: decode(value)?, next_key: Key::from_slice(next_key) })
}

/// Verifies the stored rows from the predecessor of `start` on, and passes them to `visit` while it returns true.
pub(super) fn read_rows(
    connection: &Connection,
    start: &[u8],
    mut visit: impl FnMut(Key, Row) -> Result<bool>,
) -> Result<()> {
    let query = "SELECT key, body FROM records
        WHERE key >= (SELECT max(key) FROM records WHERE key < ?) ORDER BY key";
    let mut statement = connection.prepare_cached(query)?;
    let convert =
        |row: &rusqlite::Row| Ok((Key::from_slice(row.get_ref(0)?.as_blob()?), row.get::<_, Vec<u8>>(1)?));
    let mut results = statement.query_map([start], convert)?;
    let (mut key, mut body) = results.next().context("a record is missing")??;
    ensure!(key.as_slice() < start, INDEX_DAMAGE);
    loop {
        let (next_key, next_body) = results.next().transpose()?.unwrap_or_default();
        ensure!(next_key.is_empty() || next_key.as_slice() >= start, INDEX_DAMAGE);
        let row = decode_row(&key, &body, &next_key)?;
        if !visit(key, row)? || next_key.is_empty() {
            return Ok(());
        }
        (key, body) = (next_key, next_body);
    }
}

impl RowCache {
    pub fn create_first_row(&mut self) {
        self.rows.insert(Key::new(), Row { value: Value::Empty, next_key: Key::new() });
        self.changes.insert(Key::new(), false);
    }

    /// Passes the last row before `key` to `visit`, with its key.
    fn visit_predecessor<T>(
        &mut self,
        connection: &Connection,
        key: &[u8],
        visit: impl FnOnce(&Key, &mut Row) -> T,
    ) -> Result<T> {
        let last = self.rows.range_mut::<[u8], _>((Bound::Unbounded, Bound::Excluded(key))).next_back();
        if let Some((other, row)) =
            last.filter(|(_, row)| row.next_key.is_empty() || row.next_key.as_slice() >= key)
        {
            return Ok(visit(other, row));
        }
        let mut stored = None;
        read_rows(connection, key, |other, row| Ok(stored.replace((other, row)).is_some()))?;
        let (other, mut row) = stored.context(INDEX_DAMAGE)?;
        let result = visit(&other, &mut row);
        ensure!(self.rows.insert(other, row).is_none(), INDEX_DAMAGE);
        Ok(result)
    }

    /// Returns the first key from `start` on, or the empty key if there is none.
    pub fn find_next_key(&mut self, connection: &Connection, start: &[u8]) -> Result<Key> {
        self.visit_predecessor(connection, start, |_, row| row.next_key.clone())
    }

    /// Passes the row of `key`, which the previous row names, to `visit`.
    pub fn visit_row<T>(
        &mut self,
        connection: &Connection,
        key: &[u8],
        visit: impl FnOnce(&mut Row) -> T,
    ) -> Result<T> {
        let mut successor = Key::from_slice(key);
        successor.push(0);
        self.visit_predecessor(connection, &successor, |other, row| {
            (other.as_slice() == key).then(|| visit(row))
        })?
        .context(INDEX_DAMAGE)
    }

    pub fn find_value(&mut self, connection: &Connection, key: &[u8]) -> Result<Option<Value>> {
        let is_present = self.find_next_key(connection, key)?.as_slice() == key;
        is_present.then(|| self.visit_row(connection, key, |row| row.value.clone())).transpose()
    }

    /// Returns the value that it replaces.
    pub fn insert_row(&mut self, connection: &Connection, key: &[u8], value: Value) -> Result<Option<Value>> {
        let link_row = |other: &Key, row: &mut Row| {
            (row.next_key.as_slice() != key)
                .then(|| (other.clone(), std::mem::replace(&mut row.next_key, key.into())))
        };
        let link = self.visit_predecessor(connection, key, link_row)?;
        self.changes.entry(key.into()).or_insert(link.is_none());
        let Some((predecessor, next_key)) = link else {
            return self.visit_row(connection, key, |row| Some(std::mem::replace(&mut row.value, value)));
        };
        self.changes.entry(predecessor).or_insert(true);
        self.rows.insert(key.into(), Row { value, next_key });
        Ok(None)
    }

    /// Returns the value that it removes.
    pub fn remove_row(&mut self, connection: &Connection, key: &[u8]) -> Result<Option<Value>> {
        if self.find_next_key(connection, key)?.as_slice() != key {
            return Ok(None);
        }
        let next_key = self.visit_row(connection, key, |row| row.next_key.clone())?;
        let unlink_row = |other: &Key, row: &mut Row| {
            row.next_key = next_key;
            other.clone()
        };
        for changed_key in [self.visit_predecessor(connection, key, unlink_row)?, key.into()] {
            self.changes.entry(changed_key).or_insert(true);
        }
        Ok(self.rows.remove(key).map(|row| row.value))
    }

    /// Writes each changed row once, in the order of the keys.
    pub fn write_changes(&mut self, connection: &Connection) -> Result<()> {
        if self.changes.is_empty() {
            return Ok(());
        }
        let mut insert = connection.prepare_cached("INSERT INTO records VALUES (?1, ?2)")?;
        let mut update = connection.prepare_cached("UPDATE records SET body = ?2 WHERE key = ?1")?;
        let mut delete = connection.prepare_cached("DELETE FROM records WHERE key = ?")?;
        for (key, is_stored) in std::mem::take(&mut self.changes) {
            let row_count = match self.rows.get(&key) {
                Some(Row { value, next_key }) => {
                    let mut body = encode(value);
                    body.extend(compute_checksum(&key, &body, next_key));
                    if is_stored { &mut update } else { &mut insert }
                        .execute(params![key.as_slice(), body])?
                }
                None if is_stored => delete.execute([key.as_slice()])?,
                None => continue,
            };
            ensure!(row_count == 1, INDEX_DAMAGE);
        }
        Ok(())
    }

    /// Bounds the memory, also within a long transaction.
    pub fn evict_if_full(&mut self, connection: &Connection) -> Result<()> {
        if self.rows.len() + self.changes.len() > MAX_CACHED_ROW_COUNT {
            self.write_changes(connection)?;
            self.rows.clear();
        }
        Ok(())
    }
}
