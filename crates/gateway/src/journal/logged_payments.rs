//! Finds the payments of a version 1 journal that SQLite's write-ahead log has covered since their acceptance.
//! The log's checksums are the only redundancy that a payment without UETRs has in that version.
//!
//! That a row's page is in the log is not enough: SQLite may have copied it there from a damaged main file.

use std::{fs, io::ErrorKind};

use anyhow::{Context, Result};
use rusqlite::{Connection, OpenFlags};

/// Returns the row id from which on every payment was inserted after the start of the log.
pub(super) fn find_first_logged_id(connection: &Connection) -> Result<Option<i64>> {
    let path = connection.path().context("its path is not UTF-8")?;
    Ok(if has_complete_log(path)? {
        Some(0)
    } else {
        find_last_checkpointed_id(path).and_then(|id| id.checked_add(1))
    })
}

/// Whether the log starts with the creation of the journal, which alone writes the table `owner`.
fn has_complete_log(path: &str) -> Result<bool> {
    let directory =
        tempfile::tempdir_in(std::path::Path::new(path).parent().context("it has no directory")?)?;
    let empty_path = directory.path().join("empty");
    Connection::open(&empty_path)?.execute_batch("PRAGMA journal_mode = WAL")?;
    match fs::copy(format!("{path}-wal"), directory.path().join("empty-wal")) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        result => result.context("cannot copy its write-ahead log")?,
    };
    Ok(Connection::open(&empty_path)?.query_row("SELECT 1 FROM owner", [], |_| Ok(())).is_ok())
}

/// Reads the main file without its log. Returns `None` if an interrupted checkpoint has left it inconsistent.
fn find_last_checkpointed_id(path: &str) -> Option<i64> {
    let uri =
        format!("file:{}?immutable=1", path.replace('%', "%25").replace('?', "%3F").replace('#', "%23"));
    let main_file =
        Connection::open_with_flags(uri, OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI)
            .ok()?;
    let verdict: String = main_file.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0)).ok()?;
    main_file
        .query_row("SELECT coalesce(max(id), 0) FROM payments", [], |row| row.get(0))
        .ok()
        .filter(|_| verdict == "ok")
}
