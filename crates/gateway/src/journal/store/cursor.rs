//! The newest entry of each key in several layers, in the order of the keys.

use anyhow::Result;
use smallvec::SmallVec;

use super::{
    entry::Kind,
    memtable::{MemoryEntries, MemoryEntry},
    run::RunCursor,
};

pub enum LayerCursor<'a> {
    Memory { entry: MemoryEntry<'a>, later: MemoryEntries<'a> },
    Run(RunCursor<'a>),
}

impl<'a> LayerCursor<'a> {
    pub fn from_entries(mut later: MemoryEntries<'a>) -> Option<Self> {
        Some(Self::Memory { entry: later.next()?, later })
    }

    pub fn get_key(&self) -> &[u8] {
        match self {
            Self::Memory { entry, .. } => entry.0,
            Self::Run(cursor) => cursor.get_key(),
        }
    }

    pub fn is_tombstone(&self) -> bool {
        match self {
            Self::Memory { entry, .. } => entry.1.is_none(),
            Self::Run(cursor) => cursor.get_stored_value().0 == Kind::Tombstone,
        }
    }

    /// Passes the value to `visit`, unless the entry is a tombstone.
    pub fn visit_value<T>(&self, visit: impl FnOnce(&[u8]) -> T) -> Result<Option<T>> {
        Ok(match self {
            Self::Memory { entry, .. } => entry.1.map(visit),
            Self::Run(cursor) => cursor.read_value()?.map(|value| visit(&value)),
        })
    }

    /// Returns false at the layer's last entry.
    fn advance(&mut self) -> Result<bool> {
        match self {
            Self::Memory { entry, later, .. } => Ok(later.next().map(|next| *entry = next).is_some()),
            Self::Run(cursor) => cursor.advance(),
        }
    }
}

/// Passes the cursor with the newest entry of each key to `visit`, while it returns true. `cursors` has the
/// newest layer first.
pub fn visit_entries<'a>(
    cursors: &mut SmallVec<[LayerCursor<'a>; 2]>,
    mut visit: impl FnMut(&LayerCursor<'a>) -> Result<bool>,
) -> Result<()> {
    let mut equal_indexes = SmallVec::<[usize; 8]>::new();
    while let Some(first) = cursors.first() {
        let mut min_key = first.get_key();
        equal_indexes.clear();
        equal_indexes.push(0);
        for (index, cursor) in cursors.iter().enumerate().skip(1) {
            let ordering = cursor.get_key().cmp(min_key);
            if ordering.is_lt() {
                min_key = cursor.get_key();
                equal_indexes.clear();
            }
            equal_indexes.extend(ordering.is_le().then_some(index));
        }
        if !visit(&cursors[equal_indexes[0]])? {
            break;
        }
        for &index in equal_indexes.iter().rev() {
            if !cursors[index].advance()? {
                cursors.remove(index);
            }
        }
    }
    Ok(())
}
