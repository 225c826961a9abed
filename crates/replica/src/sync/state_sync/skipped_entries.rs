//! Derives the duplicate table's records for the entries below a snapshot, without executing them.

use std::iter::Peekable;

use meridel_types::{BatchKey, BatchResult, Entry, EntryBody, ExecutedEntry, Hash, derive_index_updates};

use crate::{EncodedEntries, Fallible, TableReader};

/// Decoded entries are stored and freed in groups that stay in the processor's cache.
const ENTRIES_PER_GROUP: usize = 32;

/// An entry with its encoding and its leaf hash.
type EntryParts<'a> = ((Entry, &'a [u8]), Hash);

pub(crate) struct SkippedEntries<'a> {
    next_position: u64,
    remaining: Peekable<Box<dyn Iterator<Item = EntryParts<'a>> + 'a>>,
}

fn find_conflict_key(entry: &Entry) -> Option<BatchKey> {
    match &entry.body {
        EntryBody::Batch { batch, result: BatchResult::Conflict } => Some(batch.get_id_key()),
        _ => None,
    }
}

impl<'a> SkippedEntries<'a> {
    /// The verified `entries` start at `first_position`, and have the encodings `encoded`.
    pub fn new(
        first_position: u64,
        entries: Vec<Entry>,
        encoded: &'a EncodedEntries,
        leaf_hashes: Vec<Hash>,
    ) -> Self {
        let parts: Box<dyn Iterator<Item = _>> =
            Box::new(entries.into_iter().zip(encoded.iter()).zip(leaf_hashes));
        Self { next_position: first_position, remaining: parts.peekable() }
    }

    /// Returns the next entries with their records, or `None` at the end. `table` must hold all earlier groups: only
    /// a conflict depends on it, and each conflict starts a group.
    pub fn take_group(&mut self, table: &impl TableReader) -> Fallible<Option<Vec<ExecutedEntry>>> {
        let mut group = Vec::with_capacity(ENTRIES_PER_GROUP);
        while group.len() < ENTRIES_PER_GROUP
            && let Some(((entry, encoded), leaf_hash)) = self
                .remaining
                .next_if(|((entry, _), _)| group.is_empty() || find_conflict_key(entry).is_none())
        {
            let previous = find_conflict_key(&entry).map_or(Ok(None), |key| table.find_batch_record(&key))?;
            let previous = previous.filter(|record| record.is_live(entry.time_ms));
            let index_updates = derive_index_updates(&entry, self.next_position, previous);
            self.next_position += 1;
            group.push(ExecutedEntry { entry, encoded: encoded.to_vec(), leaf_hash, index_updates });
        }
        Ok((!group.is_empty()).then_some(group))
    }
}
