//! A cache of the batches that a block has skipped because their predecessor was missing.
//!
//! A chain spreads over lanes, so its batches reach the leader out of order. The cut that brings a
//! predecessor names its successors again. If they have left the cache, their origin places them again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use meridel_types::{BatchKey, SignedBatch};

use super::lane::Record;
use crate::LaneId;

/// The age limit also bounds the cache by what the ledger orders in this time.
const MAX_AGE_US: u64 = 1_000_000;

/// A lane, and the end of a record in it.
type Position = (LaneId, u64);

#[derive(Debug, Default)]
pub(super) struct Parking {
    records: BTreeMap<Position, (Record, BatchKey)>,
    by_predecessor: BTreeSet<(BatchKey, Position)>,
    arrivals: VecDeque<(u64, Position)>,
}

impl Parking {
    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub fn find_record(&self, position: Position) -> Option<&Record> {
        self.records.get(&position).map(|(record, _)| record)
    }

    pub fn insert_record(&mut self, lane: LaneId, record: Record, predecessor: BatchKey, now_us: u64) {
        let position = (lane, record.end);
        self.remove_record(position);
        self.records.insert(position, (record, predecessor));
        self.by_predecessor.insert((predecessor, position));
        self.arrivals.push_back((now_us, position));
    }

    pub fn remove_record(&mut self, position: Position) {
        if let Some((_, predecessor)) = self.records.remove(&position) {
            self.by_predecessor.remove(&(predecessor, position));
        }
    }

    pub fn drop_expired_records(&mut self, now_us: u64) {
        while let Some((_, position)) =
            self.arrivals.pop_front_if(|(time_us, _)| now_us >= *time_us + MAX_AGE_US)
        {
            self.remove_record(position);
        }
    }

    /// Returns the records that follow `batches` directly or through each other, up to about `max_bytes`.
    /// A batch whose predecessor is neither among all those nor `is_ordered` is skipped, as its successors would be.
    pub fn collect_successors<'a>(
        &self,
        batches: impl Iterator<Item = &'a SignedBatch>,
        is_ordered: impl Fn(&BatchKey) -> bool,
        max_bytes: usize,
    ) -> Vec<(LaneId, &Record)> {
        let (mut keys, mut blocked_keys) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for batch in batches {
            match batch.get_predecessor_key().filter(|key| !is_ordered(key)) {
                Some(predecessor) => blocked_keys.entry(predecessor).or_default().push(batch.get_id_key()),
                None => keys.push(batch.get_id_key()),
            }
        }
        let (mut successors, mut visited, mut byte_count) = (Vec::new(), BTreeSet::new(), 0);
        let first_position = (LaneId { owner: 0, class: crate::SizeClass::Small }, 0);
        while let Some(key) = keys.pop() {
            // Any number of batches can share an id.
            if !visited.insert(key) {
                continue;
            }
            keys.extend(blocked_keys.remove(&key).into_iter().flatten());
            let waiting =
                self.by_predecessor.range((key, first_position)..).take_while(|(other, _)| *other == key);
            for &(_, position) in waiting {
                if byte_count >= max_bytes {
                    return successors;
                }
                let record = &self.records[&position].0;
                byte_count += record.batch.get_encoded_length();
                keys.push(record.batch.get_id_key());
                successors.push((position.0, record));
            }
        }
        successors
    }
}
