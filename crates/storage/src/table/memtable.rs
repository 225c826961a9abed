//! The records of one kind since the last checkpoint.
//!
//! Records are appended in the format of a run. An index of 4 bytes for each leads to them, so a lookup
//! or an insertion touches one cache line at random. Keys are uniform, and serve as their own hash.

use super::{
    Key,
    lookup::{PASS_KEY_COUNT, split_passes},
    run::get_key,
};

const LINE_SLOTS: usize = 16;
/// The index doubles when its lines hold this many records on average.
const MAX_LINE_LOAD: usize = 14;

/// Slots fill from the first. A slot is 0, or has a record's number from 1 in its low bits and a tag of its
/// key in the others. A record whose line is full goes to the next line.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Line([u32; LINE_SLOTS]);

pub struct Memtable<const RECORD_BYTES: usize> {
    records: Vec<[u8; RECORD_BYTES]>,
    /// The number of lines is a power of two.
    lines: Vec<Line>,
}

impl<const RECORD_BYTES: usize> Memtable<RECORD_BYTES> {
    /// Growing a large index stalls the caller for milliseconds, so `capacity` should cover a checkpoint interval.
    pub fn new(capacity: usize) -> Self {
        let line_count = capacity.div_ceil(MAX_LINE_LOAD).next_power_of_two();
        Self { records: Vec::with_capacity(capacity), lines: vec![Line::default(); line_count] }
    }

    /// Removes all records. It keeps the memory, whose pages are mapped already, unless that exceeds `capacity`.
    pub fn clear(&mut self, capacity: usize) {
        if self.records.capacity() > capacity {
            *self = Self::new(capacity);
        } else if !self.records.is_empty() {
            self.records.clear();
            self.lines.fill(Line::default());
        }
    }

    pub fn count_records(&self) -> usize {
        self.records.len()
    }

    fn get_number_mask(&self) -> u32 {
        (self.lines.len() * LINE_SLOTS - 1) as u32
    }

    /// The order of lines is that of their keys.
    fn get_line_index(&self, key: Key) -> usize {
        (((key >> 64) * self.lines.len() as u128) >> 64) as usize
    }

    /// The highest bit is set, so that no tag matches an empty slot.
    fn get_tag(&self, key: Key) -> u32 {
        (key as u32 | 1 << 31) & !self.get_number_mask()
    }

    /// Loads the lines of `keys` in a loop so tight that many cache misses are in flight at once.
    fn load_lines(&self, keys: impl Iterator<Item = Key>) {
        std::hint::black_box(keys.fold(0, |sum, key| sum ^ self.lines[self.get_line_index(key)].0[0]));
    }

    /// Returns the index of the key's record, or else that of the first line with room for it.
    #[inline]
    fn search(&self, key: Key) -> Result<usize, usize> {
        let (mask, tag, mut line_index) =
            (self.get_number_mask(), self.get_tag(key), self.get_line_index(key));
        loop {
            let Line(slots) = &self.lines[line_index];
            // Without an early exit, the comparison compiles to vector instructions.
            if slots.iter().fold(false, |has_tag, slot| has_tag | (slot & !mask == tag))
                && let Some(index) = (slots.iter().filter(|slot| **slot & !mask == tag))
                    .map(|slot| (slot & mask) as usize - 1)
                    .find(|index| get_key(&self.records[*index]) == key)
            {
                return Ok(index);
            }
            if slots[LINE_SLOTS - 1] == 0 {
                return Err(line_index);
            }
            line_index = (line_index + 1) & (self.lines.len() - 1);
        }
    }

    #[inline]
    pub fn find(&self, key: Key) -> Option<&[u8; RECORD_BYTES]> {
        self.search(key).ok().map(|index| &self.records[index])
    }

    /// Passes the record of each key that has one to `visit`, with the key's index.
    pub fn visit_records(&self, keys: &[Key], mut visit: impl FnMut(usize, &[u8])) {
        for (start, keys) in split_passes(keys) {
            self.load_lines(keys.iter().copied());
            for (index, key) in std::iter::zip(start.., keys) {
                self.find(*key).into_iter().for_each(|record| visit(index, record));
            }
        }
    }

    /// Each record replaces any earlier one with the same key.
    pub fn insert_all(&mut self, records: &[[u8; RECORD_BYTES]]) {
        for records in records.chunks(PASS_KEY_COUNT) {
            self.load_lines(records.iter().map(|record| get_key(record)));
            records.iter().for_each(|record| self.insert(*record));
        }
    }

    #[inline]
    fn insert(&mut self, record: [u8; RECORD_BYTES]) {
        if self.records.len() == self.lines.len() * MAX_LINE_LOAD {
            self.double_capacity();
        }
        let key = get_key(&record);
        match self.search(key) {
            Ok(index) => self.records[index] = record,
            Err(line_index) => {
                self.records.push(record);
                let slot = self.get_tag(key) | self.records.len() as u32;
                let Line(slots) = &mut self.lines[line_index];
                slots[slots.iter().map(|slot| slot >> 31).fold(0, u32::wrapping_add) as usize] = slot;
            }
        }
    }

    #[cold]
    fn double_capacity(&mut self) {
        let previous = std::mem::replace(self, Self::new(2 * self.records.len()));
        previous.records.into_iter().for_each(|record| self.insert(record));
    }

    /// Returns the records in ascending order of key.
    pub fn sort_records(&self) -> Vec<[u8; RECORD_BYTES]> {
        let mask = self.get_number_mask();
        let (mut indexes, mut count) = (vec![0; self.records.len() + LINE_SLOTS], 0);
        for Line(slots) in &self.lines {
            indexes[count..][..LINE_SLOTS].copy_from_slice(slots);
            count += slots.iter().filter(|slot| **slot != 0).count();
        }
        let mut records =
            Vec::from_iter(indexes[..count].iter().map(|slot| self.records[(slot & mask) as usize - 1]));
        // Each record is a few positions from its own, so an insertion sort takes linear time.
        for mut index in 1..records.len() {
            let record = records[index];
            while index > 0 && get_key(&records[index - 1]) > get_key(&record) {
                records[index] = records[index - 1];
                index -= 1;
            }
            records[index] = record;
        }
        records
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Few distinct high and low bits make lines overflow and wrap around, and tags collide.
        #[test]
        fn a_memtable_equals_an_ordered_map(
            capacity in 0..100_usize,
            rounds in prop::collection::vec(prop::collection::vec((0..4_u8, 0..60_u8, any::<u8>()), 0..300), 3),
        ) {
            let build_key = |high: u8, middle: u8| Key::from(high * 85) << 120 | Key::from(middle) << 40;
            let mut memtable = Memtable::<17>::new(capacity);
            for writes in rounds {
                let mut expected = BTreeMap::new();
                for (high, middle, value) in writes {
                    let (key, mut record) = (build_key(high, middle), [value; 17]);
                    record[..16].copy_from_slice(&key.to_le_bytes());
                    prop_assert_eq!(memtable.find(key), expected.get(&key));
                    memtable.insert(record);
                    expected.insert(key, record);
                }
                prop_assert!(expected.iter().all(|(key, record)| memtable.find(*key) == Some(record)));
                prop_assert_eq!(memtable.sort_records(), Vec::from_iter(expected.into_values()));
                memtable.clear(capacity);
            }
        }
    }
}
