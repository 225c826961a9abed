//! What the store keeps in SQLite: the log, the manifest and the attachments. SQLite detects no damage
//! itself, so each is a block with a checksum, and the rows of the log are numbered without a gap.

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{decode, encode};
use rusqlite::{Connection, params};

use super::{
    block::{decode_block, encode_block},
    run::RunName,
};

const SCHEMA: &str = "
    CREATE TABLE manifest (id INTEGER PRIMARY KEY, block BLOB NOT NULL) STRICT;
    CREATE TABLE log (number INTEGER PRIMARY KEY, block BLOB NOT NULL) STRICT;
    CREATE TABLE attachments (id INTEGER PRIMARY KEY, block BLOB NOT NULL) STRICT;";

/// In the addresses of blocks, these stand for the tables.
const MANIFEST_FILE_ID: u64 = 0;
const LOG_FILE_ID: u64 = 1;
const ATTACHMENT_FILE_ID: u64 = 2;
/// A commit writes several pages whatever its size, so compressing less saves nothing.
const MIN_COMPRESSED_BYTES: usize = 8 << 10;
const VALUE_DAMAGE: &str = "a value is damaged or missing";

#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    /// The last row of the log that the runs cover.
    pub flushed_count: u64,
    /// The oldest first.
    pub runs: Vec<RunName>,
}

pub fn has_table(connection: &Connection, name: &str) -> Result<bool> {
    Ok(connection.prepare("SELECT 1 FROM sqlite_schema WHERE type = 'table' AND name = ?")?.exists([name])?)
}

pub fn create_tables(connection: &Connection) -> Result<()> {
    Ok(connection.execute_batch(SCHEMA)?)
}

pub fn read_manifest(connection: &Connection) -> Result<Manifest> {
    let mut statement = connection.prepare_cached("SELECT block FROM manifest WHERE id = 0")?;
    let block: Vec<u8> =
        statement.query_row([], |row| row.get(0)).context("its manifest is damaged or missing")?;
    Ok(decode(&decode_block((MANIFEST_FILE_ID, 0), &block)?)?)
}

pub fn write_manifest(connection: &Connection, manifest: &Manifest) -> Result<()> {
    let block = encode_block((MANIFEST_FILE_ID, 0), &encode(manifest), false);
    connection.prepare_cached("REPLACE INTO manifest VALUES (0, ?)")?.execute([block])?;
    Ok(())
}

/// Passes the rows after `last_number` to `visit`, and returns the number of the last one.
pub fn read_rows(
    connection: &Connection,
    mut last_number: u64,
    mut visit: impl FnMut(&[u8]) -> Result<()>,
) -> Result<u64> {
    let mut statement =
        connection.prepare_cached("SELECT block FROM log WHERE number > ? ORDER BY number")?;
    let mut rows = statement.query([last_number.cast_signed()])?;
    while let Some(row) = rows.next()? {
        last_number += 1;
        visit(&decode_block((LOG_FILE_ID, last_number), row.get_ref(0)?.as_blob()?)?)?;
    }
    Ok(last_number)
}

pub fn append_row(connection: &Connection, number: u64, changes: &[u8]) -> Result<()> {
    let block = encode_block((LOG_FILE_ID, number), changes, changes.len() >= MIN_COMPRESSED_BYTES);
    connection
        .prepare_cached("INSERT INTO log VALUES (?, ?)")?
        .execute(params![number.cast_signed(), block])?;
    Ok(())
}

pub fn delete_rows(connection: &Connection, last_number: u64) -> Result<()> {
    // Zeroing the rows would double the writes. They hold no attachment, and their numbers never return.
    connection.pragma_update(None, "secure_delete", false)?;
    connection.execute("DELETE FROM log WHERE number <= ?", [last_number.cast_signed()])?;
    Ok(connection.pragma_update(None, "secure_delete", true)?)
}

/// The record of a value that is written once, enters no run, and is zeroed when it is deleted.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Attachment {
    id: i64,
    pub length: u64,
    /// The checksum of the block, since SQLite uses an id again.
    checksum: [u8; 4],
}

impl Attachment {
    pub fn insert(connection: &Connection, value: &[u8]) -> Result<Self> {
        let block = encode_block((ATTACHMENT_FILE_ID, 0), value, value.len() >= MIN_COMPRESSED_BYTES);
        let id = connection.prepare_cached("INSERT INTO attachments (block) VALUES (?)")?.insert([&block])?;
        Ok(Self {
            id,
            length: value.len() as u64,
            checksum: *block.last_chunk().expect("a block has a checksum"),
        })
    }

    pub fn read(&self, connection: &Connection) -> Result<Vec<u8>> {
        let mut statement = connection.prepare_cached("SELECT block FROM attachments WHERE id = ?")?;
        let block: Vec<u8> = statement.query_row([self.id], |row| row.get(0)).context(VALUE_DAMAGE)?;
        ensure!(block.ends_with(&self.checksum), VALUE_DAMAGE);
        decode_block((ATTACHMENT_FILE_ID, 0), &block)
    }

    pub fn delete(&self, connection: &Connection) -> Result<()> {
        let row_count =
            connection.prepare_cached("DELETE FROM attachments WHERE id = ?")?.execute([self.id])?;
        ensure!(row_count == 1, VALUE_DAMAGE);
        Ok(())
    }
}
