//! Exactly once: the entries of each batch id, compared after an external sort.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::BatchKey;

use super::{Spool, ViolationKind, Violations};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum IdUse {
    /// A client was told that no entry before `position` holds the content.
    Absent,
    /// Executed or expired.
    First,
    Conflict,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct IdRecord {
    pub id_key: BatchKey,
    pub position: u64,
    pub id_use: IdUse,
    pub content: BatchKey,
}

/// Assumes that no id is reused after its window of at least five days has ended.
pub fn check_duplicates(records: Spool<IdRecord>, violations: &mut Violations) -> io::Result<()> {
    let mut entries: Vec<IdRecord> = Vec::new();
    for record in records.into_sorted()? {
        let record = record?;
        let IdRecord { position, id_use, .. } = record;
        if entries.first().is_some_and(|first| first.id_key != record.id_key) {
            entries.clear();
        }
        let is_repeated = entries.iter().any(|earlier| earlier.content == record.content);
        if id_use == IdUse::Absent {
            violations.require(!is_repeated, ViolationKind::Halt, || {
                format!("a batch reported as halted at ledger size {position} has an entry")
            });
            continue;
        }
        let is_expected = !is_repeated && entries.is_empty() == (id_use == IdUse::First);
        violations.require(is_expected, ViolationKind::ExactlyOnce, || {
            let positions: Vec<_> = entries.iter().map(|earlier| earlier.position).collect();
            format!("position {position} is recorded as {id_use:?}, and its batch id is at {positions:?}")
        });
        entries.push(record);
    }
    Ok(())
}
