//! Finds a page of a statement without reading the rest of its period.
//!
//! A segment ends with a sample of its movements' keys. They are optional, so segments without them keep their format.

use std::ops::Range;

use itertools::Itertools;
use meridel_client::Movement;
use meridel_types::Currency;

use crate::{
    error::Result,
    records::{Record, StoredMovement, Table, build_movement_prefix, encode_position},
    snapshot::{MOVEMENT_KEY_BYTES, MOVEMENT_PREFIX_BYTES, Part, Snapshot, decode_movement},
};

/// The number of movements of one currency from a sample to the next.
const SAMPLE_INTERVAL: u64 = 1024;

/// A merge by an earlier release copies the samples of its inputs, so each names its segment.
fn encode_segment_positions(positions: &Range<u64>) -> Vec<u8> {
    [encode_position(positions.start), encode_position(positions.end)].concat()
}

fn replace_table(key: &[u8], table: Table) -> Record {
    [&[table as u8], &key[1..]].concat()
}

/// Collects the samples while a segment is written.
#[derive(Default)]
pub(crate) struct Sampler {
    prefix: [u8; MOVEMENT_PREFIX_BYTES],
    movement_count: u64,
    keys: Vec<[u8; MOVEMENT_KEY_BYTES]>,
}

impl Sampler {
    /// Returns false for a sample of another segment, which must not be written.
    pub fn visit_record(&mut self, record: &[u8]) -> bool {
        if let Some((prefix, key)) = record.first_chunk().zip(record.first_chunk())
            && record[0] == Table::Movements as u8
        {
            let is_same_currency = std::mem::replace(&mut self.prefix, *prefix) == *prefix;
            self.movement_count = if is_same_currency { self.movement_count + 1 } else { 1 };
            if self.movement_count.is_multiple_of(SAMPLE_INTERVAL) {
                self.keys.push(*key);
            }
        }
        record.first() != Some(&(Table::Samples as u8))
    }

    /// Returns the last records of the segment of `positions`.
    pub fn into_records(self, positions: &Range<u64>) -> impl Iterator<Item = Record> + use<> {
        let suffix = encode_segment_positions(positions);
        self.keys.into_iter().map(move |key| [&replace_table(&key, Table::Samples)[..], &suffix].concat())
    }
}

impl Part {
    fn scan_keys(&self, keys: Range<Record>) -> impl Iterator<Item = Result<Record>> + use<'_> {
        self.read_records(&keys.start)
            .take_while(move |record| record.as_ref().map_or(true, |record| *record < keys.end))
    }

    /// Returns the number of movements in `keys`, up to `max_count`, and the key of the next one.
    fn count_keys(&self, keys: Range<Record>, max_count: u64) -> Result<(u64, Option<Record>)> {
        let mut count = 0;
        for record in self.scan_keys(keys) {
            let mut key = record?;
            if count == max_count {
                key.truncate(MOVEMENT_KEY_BYTES);
                return Ok((count, Some(key)));
            }
            count += 1;
        }
        Ok((count, None))
    }

    /// Like [`Self::count_keys`], but reads no movement between two samples.
    fn skip_keys(
        &self,
        Range { mut start, end }: Range<Record>,
        max_count: u64,
    ) -> Result<(u64, Option<Record>)> {
        let suffix = encode_segment_positions(&self.get_positions());
        let mut samples = self
            .scan_keys(replace_table(&start, Table::Samples)..replace_table(&end, Table::Samples))
            .filter_map_ok(|record| Some(replace_table(record.strip_suffix(&suffix[..])?, Table::Movements)));
        let mut count = 0;
        if let Some(first) = samples.next().transpose()? {
            count = match self.count_keys(start..first.clone(), max_count)? {
                (count, None) => count,
                result => return Ok(result),
            };
            start = first;
            for sample in samples.take(((max_count - count) / SAMPLE_INTERVAL) as usize) {
                (start, count) = (sample?, count + SAMPLE_INTERVAL);
            }
        }
        self.count_keys(start..end, max_count - count).map(|(rest, key)| (count + rest, key))
    }
}

impl Snapshot {
    /// Returns each part with the keys of its movements among `positions`, apart from those of an earlier part.
    fn list_key_ranges(
        &self,
        currency: Currency,
        positions: Range<u64>,
    ) -> impl Iterator<Item = (&Part, Range<Record>)> {
        let build_key =
            move |position| [&build_movement_prefix(currency)[..], &encode_position(position)].concat();
        let mut position = positions.start;
        self.parts.iter().filter_map(move |part| {
            let end = part.get_positions().end.min(positions.end);
            (position < end)
                .then(|| (&**part, build_key(std::mem::replace(&mut position, end))..build_key(end)))
        })
    }

    pub fn count_movements(&self, currency: Currency, positions: Range<u64>) -> Result<u64> {
        self.list_key_ranges(currency, positions)
            .map(|(part, keys)| Ok(part.skip_keys(keys, u64::MAX)?.0))
            .sum()
    }

    /// Returns the movements of `positions` that have `indexes` among them, each with the balance before it.
    pub fn list_indexed_movements(
        &self,
        currency: Currency,
        positions: Range<u64>,
        indexes: Range<u64>,
    ) -> Result<impl Iterator<Item = Result<(i64, Movement)>>> {
        let (mut key_ranges, mut skip_count, mut first) =
            (self.list_key_ranges(currency, positions), indexes.start, None);
        while first.is_none()
            && let Some((part, keys)) = key_ranges.next()
        {
            let (count, start) = part.skip_keys(keys.clone(), skip_count)?;
            (skip_count, first) = (skip_count - count, start.map(|start| (part, start..keys.end)));
        }
        let records = first.into_iter().chain(key_ranges).flat_map(|(part, keys)| part.scan_keys(keys));
        Ok(records.take((indexes.end - indexes.start) as usize).map_ok(|record| {
            let StoredMovement { balance_before, movement } = decode_movement(&record);
            (balance_before, movement)
        }))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use meridel_types::{
        BankId, Hash, encode,
        merkle::Frontier,
        testing::{TestConsortium, get_euro},
    };

    use super::*;
    use crate::{
        records::IndexState,
        segment::{Segment, format_segment_name, write_segment},
        snapshot::Storage,
    };

    /// A segment from before the samples, merged by that release with a later one, has samples for only a part of it.
    #[test]
    fn samples_of_another_segment_are_ignored() {
        let (genesis, bank) = (TestConsortium::new(4, 1).genesis, BankId::from_devnet_index(0));
        let build_key = |position| {
            [build_movement_prefix(get_euro()), encode_position(position).into(), vec![0; 4]].concat()
        };
        let mut state = IndexState::from_genesis(&genesis, bank);
        (0..5000).for_each(|_| state.frontier.push(Hash::ZERO));
        let foreign_samples = [10, 4000].map(|position| {
            [replace_table(&build_key(position), Table::Samples), encode_segment_positions(&(0..4500))]
                .concat()
        });
        let records = Vec::from_iter((0..5000).map(build_key).chain(foreign_samples));
        let directory = tempfile::tempdir().unwrap();
        let (owner, start) = ((Hash::ZERO, bank), (0, Hash::ZERO));
        write_segment(directory.path(), owner, start, &state, records.iter().cloned().map(Ok)).unwrap();
        let path = directory.path().join(format_segment_name(&(0..5000)));
        let segment = Segment::open(path, owner, &(0..5000)).unwrap().0;
        assert_eq!(segment.read_records(&encode(&(Table::Samples as u8))).count(), 4);
        let memory =
            Storage::Memory { records, start_frontier: Frontier::default(), leaf_hashes: Vec::new() };
        for storage in [Storage::File(segment), memory] {
            let snapshot = Snapshot::new(vec![Arc::new(Part::new(start, state.clone(), storage))], &state);
            assert_eq!(snapshot.count_movements(get_euro(), 5..4990).unwrap(), 4985);
        }
    }
}
