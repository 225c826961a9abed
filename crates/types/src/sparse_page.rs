//! A page of the history in which the roots of subtrees replace the entries that the client has not selected.

use std::ops::Range;

use crate::{
    Entry, Error, Hash,
    merkle::{Frontier, ProofSource},
};

pub const MAX_SELECTED_RANGE_COUNT: usize = 1024;
const MAX_ITEM_COUNT: usize = 16_384;
/// The bytes for which a subtree counts toward the size of a page, since a store may hash entries for it.
const SUBTREE_COST_BYTES: usize = 256;

define_formats! {
    /// Selects entries of `start..end`, to be proven against the history of `ledger_size` entries.
    pub struct SparseQuery {
        pub start: u64,
        pub end: u64,
        /// The start and the end of each selected range, ascending.
        #[borsh(deserialize_with = "crate::bounded::read_list::<MAX_SELECTED_RANGE_COUNT, _, _>")]
        #[serde(deserialize_with = "crate::bounded::parse_list::<MAX_SELECTED_RANGE_COUNT, _, _>")]
        pub ranges: Vec<(u64, u64)>,
        pub ledger_size: u64,
    }

    pub enum SparseItem {
        Entry(Entry),
        /// The complete subtree over the next 2^`level` entries.
        Subtree { level: u8, root: Hash },
    }

    /// It may end before the query's `end`.
    pub struct SparsePage {
        /// The history before the first item.
        pub frontier: Frontier,
        #[borsh(deserialize_with = "crate::bounded::read_list::<MAX_ITEM_COUNT, _, _>")]
        #[serde(deserialize_with = "crate::bounded::parse_list::<MAX_ITEM_COUNT, _, _>")]
        pub items: Vec<SparseItem>,
        pub ledger_size: u64,
        /// Links the history up to the last item to that of `ledger_size` entries.
        pub consistency_proof: Vec<Hash>,
    }
}

impl SparseQuery {
    pub fn validate(&self) -> Result<(), Error> {
        let bounds = self.ranges.iter().flat_map(|&(start, end)| [start, end]);
        ensure!(
            [self.start].into_iter().chain(bounds).chain([self.end, self.ledger_size]).is_sorted()
                && self.ranges.iter().all(|(start, end)| start < end),
            Malformed,
            "ranges must be non-empty and ascending from start to end, which is at most ledger_size"
        );
        Ok(())
    }
}

impl SparsePage {
    /// Answers a valid `query`. `read_entries(positions, max_bytes)` returns the first of `positions` and those that
    /// follow it within about `max_bytes`. The page ends once it has about `max_bytes`.
    pub fn build<S: ProofSource>(
        query: &SparseQuery,
        source: &S,
        read_entries: impl Fn(Range<u64>, usize) -> Result<Vec<Entry>, S::Error>,
        max_bytes: usize,
    ) -> Result<Self, S::Error> {
        let (mut items, mut position, mut byte_count) = (Vec::new(), query.start, 0);
        for &(start, end) in query.ranges.iter().chain([&(query.end, query.end)]) {
            while position < start {
                let level = position.trailing_zeros().min((start - position).ilog2());
                let root = source.get_subtree_hash(level, position >> level)?;
                items.push(SparseItem::Subtree { level: level as u8, root });
                (position, byte_count) = (position + (1 << level), byte_count + SUBTREE_COST_BYTES);
            }
            if start < end && byte_count < max_bytes {
                let entries = read_entries(start..end, max_bytes - byte_count)?;
                position += entries.len() as u64;
                byte_count += borsh::object_length(&entries).unwrap_or(max_bytes);
                items.extend(entries.into_iter().map(SparseItem::Entry));
            }
            if position < end || byte_count >= max_bytes {
                break;
            }
        }
        Ok(Self {
            frontier: source.build_frontier(query.start)?,
            items,
            ledger_size: query.ledger_size,
            consistency_proof: source.build_consistency_proof(position, query.ledger_size)?,
        })
    }

    /// Checks that the page starts where `query` does, ends within it, and has each selected entry up to its end.
    /// Returns its entries by position, and the frontier after it. The caller must check that frontier's root.
    pub fn unpack_entries(&self, query: &SparseQuery) -> Result<(Vec<(u64, Entry)>, Frontier), Error> {
        self.frontier.validate()?;
        let (mut frontier, mut entries, mut ranges) = (self.frontier.clone(), Vec::new(), &query.ranges[..]);
        let start = query.start;
        ensure!(frontier.get_size() == start, InvalidProof, "the page does not start at position {start}");
        for item in &self.items {
            let position = frontier.get_size();
            ranges = &ranges[ranges.partition_point(|&(_, end)| end <= position)..];
            let gap_length = ranges.first().map_or(query.end, |&(start, _)| start).saturating_sub(position);
            match *item {
                SparseItem::Entry(ref entry) if position < query.end => {
                    frontier.push(entry.compute_leaf_hash());
                    entries.push((position, entry.clone()));
                }
                SparseItem::Subtree { level, root }
                    if gap_length.checked_ilog2() >= Some(level.into())
                        && position.trailing_zeros() >= level.into() =>
                {
                    frontier.push_subtree(level.into(), root)
                }
                _ => {
                    let message =
                        format!("the item at position {position} hides a selected entry, or does not fit");
                    return Err(crate::ErrorCode::InvalidProof.with(message));
                }
            }
        }
        Ok((entries, frontier))
    }
}
