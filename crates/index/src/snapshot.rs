//! An immutable view of a prefix of the history. Its reads block on the disk, and take no lock.

use std::{ops::Range, sync::Arc};

use itertools::{Either, Itertools};
use meridel_client::Movement;
use meridel_types::{Currency, Hash, decode, merkle::Frontier};

use crate::{
    chain::{Boundary, compute_boundary},
    error::Result,
    records::{
        IndexState, POSITION_BYTES, Record, StoredMovement, build_movement_prefix, build_time_prefix,
        decode_position, encode_position,
    },
    segment::Segment,
};

/// The table and the currency of a movement's record.
pub(crate) const MOVEMENT_PREFIX_BYTES: usize = 4;
pub(crate) const MOVEMENT_KEY_BYTES: usize = MOVEMENT_PREFIX_BYTES + POSITION_BYTES + size_of::<u32>();

pub(crate) enum Storage {
    /// A buffer's hashes yield the root at any position, so it can continue a segment that ends inside it.
    Memory {
        records: Vec<Record>,
        start_frontier: Frontier,
        leaf_hashes: Vec<Hash>,
    },
    File(Segment),
}

/// The records of the positions from `start` to `end`.
pub(crate) struct Part {
    pub start: Boundary,
    pub end: Boundary,
    pub state: IndexState,
    pub storage: Storage,
}

impl Part {
    pub fn new(start: Boundary, state: IndexState, storage: Storage) -> Self {
        Self { start, end: compute_boundary(&state.frontier), state, storage }
    }

    pub fn get_positions(&self) -> Range<u64> {
        self.start.0..self.end.0
    }

    pub fn get_segment(&self) -> Option<&Segment> {
        match &self.storage {
            Storage::Memory { .. } => None,
            Storage::File(segment) => Some(segment),
        }
    }

    /// Whether the part holds the entry after `prefix`, and shows that it has the same history up to there.
    pub fn continues_prefix(&self, prefix: Boundary) -> bool {
        match &self.storage {
            Storage::Memory { start_frontier, leaf_hashes, .. }
                if (self.start.0 + 1..self.end.0).contains(&prefix.0) =>
            {
                let mut frontier = start_frontier.clone();
                leaf_hashes[..(prefix.0 - self.start.0) as usize]
                    .iter()
                    .for_each(|hash| frontier.push(*hash));
                compute_boundary(&frontier) == prefix
            }
            _ => self.start == prefix,
        }
    }

    pub fn count_buffered_records(&self) -> usize {
        match &self.storage {
            Storage::Memory { records, .. } => records.len(),
            Storage::File(_) => 0,
        }
    }

    pub fn read_records(&self, key: &[u8]) -> impl Iterator<Item = Result<Record>> + use<'_> {
        match &self.storage {
            Storage::Memory { records, .. } => {
                let start = records.partition_point(|record| record[..] < *key);
                Either::Left(records[start..].iter().cloned().map(Ok))
            }
            Storage::File(segment) => Either::Right(segment.read_records(key)),
        }
    }
}

/// Merges sorted iterators by their records from `key_offset` on. An error comes first.
pub(crate) fn merge_records(
    iterators: impl Iterator<Item = impl Iterator<Item = Result<Record>>>,
    key_offset: usize,
) -> impl Iterator<Item = Result<Record>> {
    iterators.kmerge_by(move |left, right| match (left, right) {
        (Ok(left), Ok(right)) => left[key_offset..] < right[key_offset..],
        (left, _) => left.is_err(),
    })
}

#[derive(Clone)]
pub(crate) struct Snapshot {
    /// The parts cover every position below the size of `state`, in order. A buffered one may overlap its predecessor.
    pub parts: Vec<Arc<Part>>,
    pub state: IndexState,
}

impl Snapshot {
    /// `parts` must be a chain, since a query compares only `state` with the ledger.
    pub fn new(parts: Vec<Arc<Part>>, initial_state: &IndexState) -> Self {
        Self { state: parts.last().map_or(initial_state, |part| &part.state).clone(), parts }
    }

    pub fn get_size(&self) -> u64 {
        self.state.get_size()
    }

    /// Returns the records with `prefix` from `prefix + suffix` on, of which none is before `start`.
    fn scan_prefix(
        &self,
        prefix: Record,
        suffix: &[u8],
        start: u64,
    ) -> impl Iterator<Item = Result<Record>> + use<'_> {
        let (key, mut previous) = ([&prefix, suffix].concat(), Record::new());
        let parts = self.parts.iter().filter(move |part| part.state.get_size() > start);
        let records = parts.flat_map(move |part| {
            let prefix = prefix.clone();
            part.read_records(&key)
                .take_while(move |record| record.as_ref().map_or(true, |record| record.starts_with(&prefix)))
        });
        // Overlapping parts repeat records.
        records.filter_ok(move |record| {
            let is_new = *record > previous;
            if is_new {
                previous.clone_from(record);
            }
            is_new
        })
    }

    fn scan_positions(&self, prefix: Record, positions: Range<u64>) -> impl Iterator<Item = Result<Record>> {
        let end = [&prefix[..], &encode_position(positions.end.min(self.get_size()))].concat();
        self.scan_prefix(prefix, &encode_position(positions.start), positions.start)
            .take_while(move |record| record.as_ref().map_or(true, |record| *record < end))
    }

    /// Returns the positions of the entries that may have the identifier of `prefix`.
    pub fn list_positions(&self, prefix: Record, positions: Range<u64>) -> impl Iterator<Item = Result<u64>> {
        self.scan_positions(prefix, positions).map_ok(|record| decode_position(&record))
    }

    /// Returns the movements in `currencies`, in the order of the ledger.
    pub fn list_movements(
        &self,
        currencies: impl Iterator<Item = Currency>,
        positions: Range<u64>,
    ) -> impl Iterator<Item = Result<Movement>> {
        let scans = currencies
            .map(move |currency| self.scan_positions(build_movement_prefix(currency), positions.clone()));
        merge_records(scans, MOVEMENT_PREFIX_BYTES).map_ok(|record| decode_movement(&record).movement)
    }

    /// Returns the balance after the first `size` entries, which the snapshot must cover.
    pub fn find_balance(&self, currency: Currency, size: u64) -> Result<i64> {
        let next = self.scan_positions(build_movement_prefix(currency), size..u64::MAX).next().transpose()?;
        let last_balance = self.state.balances.get(&currency).copied().unwrap_or_default();
        Ok(next.map_or(last_balance, |record| decode_movement(&record).balance_before))
    }

    /// Equals [`meridel_client::Client::find_position_by_time`].
    pub fn find_position_by_time(&self, time_ms: u64, ledger_size: u64) -> Result<u64> {
        let mut end = ledger_size;
        for &run in self.state.time_runs.iter().rev().filter(|run| run.start < ledger_size) {
            if run.first_time_ms < time_ms {
                let next = self.scan_prefix(build_time_prefix(run), &time_ms.to_be_bytes(), run.start).next();
                return Ok(next.transpose()?.map_or(end, |record| decode_position(&record).min(end)));
            }
            end = run.start;
        }
        Ok(0)
    }
}

pub(crate) fn decode_movement(record: &[u8]) -> StoredMovement {
    decode(&record[MOVEMENT_KEY_BYTES..]).expect("the record has passed its checksum")
}
