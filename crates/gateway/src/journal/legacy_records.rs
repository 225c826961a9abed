//! The records of journal versions 2 to 4: one SQLite table, in which the checksum of a row covers its key, its
//! value and the key of the next row. The row with the empty key precedes all others.

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{decode, encode};
use rusqlite::{Connection, params};

use super::{
    keys::Table,
    store::{NewValue, Store, has_table},
};

const INDEX_DAMAGE: &str = "the index of the records is damaged";

#[derive(BorshSerialize, BorshDeserialize)]
enum Value {
    Empty,
    Inline(Vec<u8>),
    Blob { id: i64, checksum: u32 },
}

struct Row {
    key: Vec<u8>,
    value: Value,
    /// Empty at the end of the table.
    next_key: Vec<u8>,
}

impl Row {
    fn encode_body(&self) -> Vec<u8> {
        let (mut body, mut hasher) = (encode(&self.value), crc32fast::Hasher::new());
        for part in [&self.key, &body, &self.next_key] {
            hasher.update(&(part.len() as u32).to_le_bytes());
            hasher.update(part);
        }
        body.extend(hasher.finalize().to_le_bytes());
        body
    }

    fn decode(key: Vec<u8>, body: &[u8], next_key: Vec<u8>) -> Option<Self> {
        let row = Self { key, value: decode(body.split_last_chunk::<4>()?.0).ok()?, next_key };
        (row.encode_body() == body).then_some(row)
    }

    fn write(&self, connection: &Connection) -> Result<()> {
        let mut statement = connection.prepare_cached("REPLACE INTO records VALUES (?, ?)")?;
        Ok(statement.execute(params![self.key, self.encode_body()]).map(drop)?)
    }
}

pub(super) fn exists(connection: &Connection) -> Result<bool> {
    has_table(connection, "records")
}

/// Verifies the rows from the predecessor of `start` on, and passes them to `visit` while it returns true.
fn read_rows(
    connection: &Connection,
    start: &[u8],
    mut visit: impl FnMut(Row) -> Result<bool>,
) -> Result<()> {
    let query = "SELECT key, body FROM records
        WHERE key >= (SELECT max(key) FROM records WHERE key < ?) ORDER BY key";
    let mut statement = connection.prepare_cached(query)?;
    let mut results = statement.query_map([start], |row| <(Vec<u8>, Vec<u8>)>::try_from(row))?;
    let (mut key, mut body) = results.next().context("a record is missing")??;
    ensure!(key.as_slice() < start, INDEX_DAMAGE);
    loop {
        let (next_key, next_body) = results.next().transpose()?.unwrap_or_default();
        ensure!(next_key.is_empty() || (next_key.as_slice() >= start && next_key > key), INDEX_DAMAGE);
        let row = Row::decode(key, &body, next_key.clone()).context("a record is damaged or missing")?;
        if !visit(row)? || next_key.is_empty() {
            return Ok(());
        }
        (key, body) = (next_key, next_body);
    }
}

fn load_bytes(connection: &Connection, value: Value) -> Result<Vec<u8>> {
    Ok(match value {
        Value::Empty => Vec::new(),
        Value::Inline(bytes) => bytes,
        Value::Blob { id, checksum } => {
            let mut statement = connection.prepare_cached("SELECT bytes FROM blobs WHERE id = ?")?;
            let bytes: Vec<u8> =
                statement.query_row([id], |row| row.get(0)).context("a value is damaged or missing")?;
            ensure!(crc32fast::hash(&bytes) == checksum, "a value is damaged");
            bytes
        }
    })
}

/// Passes the records whose keys start with `prefix` to `visit`. With an empty one, it verifies every row.
pub(super) fn visit_prefix(
    connection: &Connection,
    prefix: &[u8],
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<()>,
) -> Result<()> {
    let start = prefix.max(&[0]);
    read_rows(connection, start, |Row { key, value, next_key }| {
        if key.as_slice() >= start {
            visit(&key, &load_bytes(connection, value)?)?;
        }
        Ok(next_key.starts_with(prefix))
    })
}

pub(super) fn read_commit_count(connection: &Connection) -> Result<u64> {
    let mut count = 0;
    visit_prefix(connection, &Table::CommitCount.build_key(&[]), |_, value| {
        Ok(decode(value).map(|value| count = value)?)
    })?;
    Ok(count)
}

/// Only for a short `value`, whose key has no long one.
pub(super) fn put_value(connection: &Connection, key: &[u8], value: &[u8]) -> Result<()> {
    let mut last = None;
    read_rows(connection, &[key, &[0]].concat(), |row| Ok(last.replace(row).is_some()))?;
    let mut last = last.context(INDEX_DAMAGE)?;
    let value = if value.is_empty() { Value::Empty } else { Value::Inline(value.into()) };
    let row = Row { key: key.into(), value, next_key: std::mem::replace(&mut last.next_key, key.into()) };
    if last.key != key {
        last.write(connection)?;
    }
    row.write(connection)
}

/// Verifies every record and writes it to a run of the empty `store`, then drops the old tables, if there are any.
pub(super) fn move_records(connection: &Connection, store: &mut Store) -> Result<()> {
    if !exists(connection)? {
        return Ok(());
    }
    let count_rows = |table: u8| {
        let mut statement =
            connection.prepare_cached("SELECT count(*) FROM records WHERE key >= ? AND key < ?")?;
        statement.query_row([[table], [table.saturating_add(1)]], |row| row.get(0).map(i64::cast_unsigned))
    };
    let row_counts = (0..=u8::MAX).map(count_rows).collect::<Result<Vec<_>, _>>()?;
    store.import_records(connection, row_counts.iter().sum(), |writer| {
        let mut last_table = None;
        visit_prefix(connection, &[], |key, value| {
            if last_table.replace(key[0]) != Some(key[0]) {
                writer.start_section(row_counts[usize::from(key[0])])?;
            }
            if key[0] == Table::CommitCount as u8 {
                Ok(())
            } else {
                writer.add_entry(key, NewValue::Inline(value))
            }
        })
    })?;
    // Zeroing the tables would copy the whole journal into the write-ahead log. They hold no request.
    Ok(connection.execute_batch(
        "PRAGMA secure_delete = OFF; DROP TABLE records; DROP TABLE blobs; PRAGMA secure_delete = ON",
    )?)
}

#[cfg(test)]
pub(super) fn create_tables(connection: &Connection) {
    let schema = "CREATE TABLE records (key BLOB PRIMARY KEY, body BLOB NOT NULL) STRICT, WITHOUT ROWID;
        CREATE TABLE blobs (id INTEGER PRIMARY KEY, bytes BLOB NOT NULL) STRICT;";
    connection.execute_batch(schema).unwrap();
    Row { key: Vec::new(), value: Value::Empty, next_key: Vec::new() }.write(connection).unwrap();
}
